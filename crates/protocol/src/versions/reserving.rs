//! The bidder's side: getting a reservation from a quorum, and learning that it is still the highest.

use super::{
    COUNT_BITS, RANGE_BITS, Reservation, Reserved, VersionRange, floor_of, reservation_digest,
};
use crate::{
    draws::{Draw, Need},
    incarnation::{Incarnation, KnownIncarnations, Scope},
    ledger::FormerKey,
};
use bulkhead_primitives::{Committee, OperatorId, PublicKey, Roster, SecretKey};
use std::collections::BTreeMap;

/// How many of these incarnations are not known to have ended. A worker that has been replaced does
/// not know what its successor has granted.
fn count_standing(
    answered: &BTreeMap<OperatorId, Incarnation>,
    latest: &KnownIncarnations,
) -> usize {
    let standing = answered
        .iter()
        .filter(|(operator, incarnation)| latest.end_of(**operator, **incarnation).is_none());
    standing.count()
}

/// A bidder's attempt to get a reservation.
#[derive(Clone)]
pub struct Reserving {
    roster: Roster,
    key: SecretKey,
    former_keys: Vec<FormerKey>,
    scope: Scope,
    nonce: [u8; 16],
    /// The lowest and the highest height that each operator last said it grants.
    heights: BTreeMap<OperatorId, (u64, u64)>,
    /// The highest number that another attempt of the party's is known to have asked for.
    taken: u64,
    /// The same, but only of other processes.
    rivals: u64,
    /// Each number that we have asked for, and who has granted it in which incarnation. Grants of
    /// the earlier ones still count, or cheaters could keep us asking anew for ever.
    asked: BTreeMap<u64, Asked>,
    /// What we would draw if we asked now.
    need: Option<Need>,
    /// The number of our last appeal, or 0.
    appealed: u64,
    latest: KnownIncarnations,
}

struct Forged;

#[derive(Clone)]
struct Asked {
    draw: Option<Draw>,
    grants: BTreeMap<OperatorId, Incarnation>,
}

impl Reserving {
    /// The nonce must be fresh, and begin with the process's [`Mark`](super::Mark).
    pub fn new(roster: &Roster, key: &SecretKey, scope: Scope, nonce: [u8; 16]) -> Self {
        Self {
            roster: roster.clone(),
            key: key.clone(),
            former_keys: Vec::new(),
            scope,
            nonce,
            heights: BTreeMap::new(),
            taken: 0,
            rivals: 0,
            asked: BTreeMap::new(),
            need: None,
            appealed: 0,
            latest: KnownIncarnations::default(),
        }
    }

    /// Asks for no height below that at which the party has got our key. Its former keys' reservations are all
    /// lower, but their draws count.
    pub fn after(mut self, former_keys: &[FormerKey]) -> Self {
        let height = former_keys.last().map_or(0, |it| it.until_height);
        self.former_keys = former_keys.to_vec();
        self.rivals = height << COUNT_BITS;
        self.taken = self.rivals;
        self
    }

    /// What we would draw if we asked now. Once there is a [floor](Self::floor), [`Self::draw`] says which rows.
    pub fn set_need(&mut self, need: Need) {
        self.need = Some(need);
    }

    /// Whether the party's processes have drawn so much that the rows do not fit. We then ask no more.
    pub fn is_overdrawn(&self) -> bool {
        self.need.is_some_and(|need| need.is_over_ceiling())
    }

    pub fn incarnations(&self) -> &KnownIncarnations {
        &self.latest
    }

    pub fn hear(&mut self, operator: OperatorId, answer: &Reserved) {
        self.heights.insert(operator, (answer.since, answer.height));
        self.latest.hear(&answer.seen, self.scope, &self.roster);
        for rival in &answer.drawn {
            // No honest worker keeps a forgery, and each would cost us a check.
            if self.draw_beyond(rival).is_err() {
                break;
            }
        }
        let Some(granted) = &answer.granted else {
            return;
        };
        if granted.nonce == self.nonce {
            // An appeal may have had the same number, and another draw.
            if let Some(asked) = self.asked.get_mut(&granted.number)
                && asked.draw == granted.draw
            {
                asked.grants.insert(operator, answer.incarnation);
            }
            return;
        }
        self.outbid(granted);
    }

    /// Will draw beyond this one, if it is another process's and in our way.
    fn draw_beyond(&mut self, rival: &Reservation) -> Result<(), Forged> {
        let (Some(need), Some(taken)) = (&mut self.need, rival.draw) else {
            return Ok(());
        };
        if self.nonce.starts_with(&rival.mark()) || !need.draw().clashes_with(&taken) {
            return Ok(());
        }
        // Otherwise a cheater could use up the party's quota.
        if !rival.is_of_party(
            &self.roster,
            self.scope,
            self.key.public(),
            &self.former_keys,
        ) {
            return Err(Forged);
        }
        need.give_way_to(&taken);
        // Another draw needs another number, from workers and in an appeal alike.
        let last_asked = self.asked.keys().next_back().copied().unwrap_or(0);
        self.taken = self.taken.max(last_asked).max(self.appealed);
        self.rivals = self.rivals.max(self.appealed);
        Ok(())
    }

    /// Will ask for a number above this one, and for other rows, if the party has signed it.
    pub fn outbid(&mut self, granted: &Reservation) {
        if self.draw_beyond(granted).is_err() {
            return;
        }
        let is_rival = !self.nonce.starts_with(&granted.mark());
        let known = if is_rival { self.rivals } else { self.taken };
        if granted.number > known && granted.verify(&self.roster, self.scope, self.key.public()) {
            self.taken = self.taken.max(granted.number);
            if is_rival {
                self.rivals = granted.number;
            }
        }
    }

    /// What to ask for, if the answers show that what we last asked for will not do.
    pub fn ask_anew(&mut self) -> Option<Reservation> {
        let committee = self.roster.committee();
        if self.heights.len() < committee.quorum() || self.is_overdrawn() {
            return None;
        }
        let height = self.highest_start()?;
        let number = self.taken.saturating_add(1).max(height << COUNT_BITS);
        // Whoever has granted our appeal grants nothing below it.
        let number = number.max(self.appealed);
        if self.asked.range(number..).next().is_some() {
            return None;
        }
        Some(self.ask(number))
    }

    /// What to ask for before any answer, if this process has had a range with this floor. Most often
    /// nothing has changed since. If something has, the answers show that as they would under
    /// [`Self::ask_anew`].
    pub fn ask_above(&mut self, floor: u64) -> Reservation {
        self.taken = self.taken.max(floor >> RANGE_BITS);
        self.ask(self.taken.saturating_add(1))
    }

    fn ask(&mut self, number: u64) -> Reservation {
        let wanted = self.sign(number);
        let asked = Asked {
            draw: wanted.draw,
            grants: BTreeMap::new(),
        };
        self.asked.insert(number, asked);
        wanted
    }

    /// Whether some honest worker has answered. Until then there is nobody to appeal to.
    pub fn is_heard(&self) -> bool {
        self.heights.len() >= self.roster.committee().one_honest()
    }

    /// What to appeal for, unless our last appeal will still do. It is not raised for a start that is
    /// named later, or cheaters could keep it above the heights that honest workers have.
    pub fn appeal_anew(&mut self) -> Option<Reservation> {
        if self.appealed > self.rivals || self.is_overdrawn() {
            return None;
        }
        let height = self.highest_start();
        let lowest = height.unwrap_or(0) << COUNT_BITS;
        self.appealed = self.rivals.saturating_add(1).max(lowest);
        Some(self.sign(self.appealed))
    }

    /// The highest start that two honest operators have reached. Cheaters may keep the log's last entries
    /// from all but one, which then goes away. No worker that is up could heed an appeal at that height,
    /// and a later process of the party would have to go above what we have signed.
    fn highest_start(&self) -> Option<u64> {
        let operators = self.roster.committee().one_honest() + 1;
        let mut heights: Vec<u64> = self.heights.values().map(|(_, height)| *height).collect();
        heights.sort_unstable();
        let reached = *heights.iter().nth_back(operators - 1)?;
        let starts = self.heights.values().map(|(since, _)| *since);
        starts.filter(|since| *since <= reached).max()
    }

    pub(crate) fn sign(&self, number: u64) -> Reservation {
        let draw = self.need.map(|need| need.draw());
        let digest =
            reservation_digest(self.roster.genesis(), self.scope, number, self.nonce, draw);
        Reservation {
            number,
            nonce: self.nonce,
            draw,
            signature: self.key.sign(&digest),
        }
    }

    /// Once a quorum has granted a reservation: the version after which the [`RANGE`](super::RANGE) begins.
    pub fn floor(&self) -> Option<u64> {
        self.granted().map(|(number, _)| floor_of(*number))
    }

    /// The rows that came with that.
    pub fn draw(&self) -> Option<Draw> {
        self.granted().and_then(|(_, asked)| asked.draw)
    }

    fn granted(&self) -> Option<(&u64, &Asked)> {
        let quorum = self.roster.committee().quorum();
        let mut asked = self.asked.iter();
        asked.find(|(_, asked)| count_standing(&asked.grants, &self.latest) >= quorum)
    }
}

/// A bidder's attempt to learn that no other process had reserved above a range when a sheet was signed
/// under it. It must hear only answers that were given after that.
#[derive(Clone)]
pub struct Confirming {
    committee: Committee,
    scope: Scope,
    range: VersionRange,
    answered: BTreeMap<OperatorId, Incarnation>,
    /// Those among them that can have granted no higher range, in any incarnation.
    confirmed: BTreeMap<OperatorId, Incarnation>,
    /// The last that each has shown. It may be made up.
    rivals: BTreeMap<OperatorId, Reservation>,
    latest: KnownIncarnations,
}

impl Confirming {
    /// `latest` are announcements that have been checked before.
    pub fn new(
        committee: Committee,
        scope: Scope,
        range: VersionRange,
        latest: KnownIncarnations,
    ) -> Self {
        Self {
            committee,
            scope,
            range,
            answered: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            rivals: BTreeMap::new(),
            latest,
        }
    }

    pub fn incarnations(&self) -> &KnownIncarnations {
        &self.latest
    }

    pub fn hear(&mut self, operator: OperatorId, answer: &Reserved, roster: &Roster) {
        self.latest.hear(&answer.seen, self.scope, roster);
        self.answered.insert(operator, answer.incarnation);
        if let Some(granted) = &answer.granted
            && granted.outranks(self.range)
        {
            self.rivals.insert(operator, granted.clone());
            return;
        }
        // A worker may have forgotten what it granted below its start.
        if self.range.is_remembered_since(answer.since) {
            self.confirmed.insert(operator, answer.incarnation);
        }
    }

    /// Whether another process of the party with this key has asked for a higher range.
    pub fn has_rival(&self, roster: &Roster, key: &PublicKey) -> bool {
        let mut rivals = self.rivals.values();
        rivals.any(|rival| rival.verify(roster, self.scope, key))
    }

    /// Whether an honest worker has answered from every quorum that has granted a range.
    pub fn is_answered(&self) -> bool {
        count_standing(&self.answered, &self.latest) >= self.committee.quorum()
    }

    pub fn is_confirmed(&self) -> bool {
        count_standing(&self.confirmed, &self.latest) >= self.committee.quorum()
    }

    /// Whether so many cannot confirm the range that no quorum ever will.
    pub fn is_hopeless(&self) -> bool {
        self.answered.len() - self.confirmed.len() >= self.committee.one_honest()
    }
}
