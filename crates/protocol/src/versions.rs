//! How a bidder's process gets versions above all that its party has used: rules V1 to V6 of
//! `docs/protocol.md`.
//!
//! A process cannot know what earlier ones have signed. Its disk may be old or empty, and a cheater
//! may be hiding an unsaved sheet, to bring it out at the close. So before it first chooses a
//! version in a shard, it has a quorum of workers grant it a [`Reservation`]: a range of versions
//! with a number. A worker grants only rising numbers, and two quorums share an honest worker, so a
//! later process gets a higher range. This is the first phase of Paxos (Lamport, 1998).
//!
//! A worker's disk may be old or empty too. A number therefore begins with a height of the log,
//! and a worker grants only heights from its own start to its present one. Its start is an entry of
//! the log, and so above every height that it granted before it restarted.
//!
//! A process signs without asking anybody, so another may have reserved since. While its sheet is on
//! its way it has its range [confirmed](Confirming).
//!
//! Under a strict quota, a reservation also [draws](crate::draws) the rows that the process may sign.

use crate::{
    appeal::{Answer, Appeal, Grant},
    draws::{Draw, Need, Rows},
    incarnation::{Incarnation, KnownIncarnations, NewIncarnation, Scope},
    ledger::{Ledger, OPEN_ROUNDS},
};
use bulkhead_primitives::{
    Committee, Digest, OperatorId, Party, PublicKey, Roster, SecretKey, Signature, Signed,
};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

/// A version has 32 bits for a height, these for a count at that height, and [`RANGE_BITS`].
const COUNT_BITS: u32 = 16;
const RANGE_BITS: u32 = 16;
/// How many versions a process has for one slot of one window.
pub const RANGE: u64 = (1 << RANGE_BITS) - 1;

/// Random bytes with which all of one process's nonces begin.
pub type Mark = [u8; 8];

/// The versions that a quorum has granted to one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionRange {
    /// The version after which the [`RANGE`] begins.
    pub floor: u64,
    pub mark: Mark,
}

impl VersionRange {
    /// Whether a worker that has this start can have granted nothing higher before it.
    fn is_remembered_since(self, since: u64) -> bool {
        since <= self.floor >> (COUNT_BITS + RANGE_BITS)
    }
}

/// A range of versions in the party's intake shard of every window. The party signs it, so that no operator can
/// make one up and use up the party's versions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    number: u64,
    /// Tells the process that asks from an earlier one that asked for the same number.
    nonce: [u8; 16],
    draw: Option<Draw>,
    signature: Signature,
}

impl Reservation {
    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    /// The height of the log with which its number begins.
    pub fn height(&self) -> u64 {
        self.number >> COUNT_BITS
    }

    /// The version after which the [`RANGE`] begins.
    pub fn floor(&self) -> u64 {
        floor_of(self.number)
    }

    /// The rows that the process may sign once it is granted.
    pub fn draw(&self) -> Option<Draw> {
        self.draw
    }

    /// Whether it wants rows that another process may have drawn with `rival`, which may be made up.
    pub(crate) fn clashes_with(&self, rival: &Self) -> bool {
        let draws = self.draw.zip(rival.draw);
        self.mark() != rival.mark() && draws.is_some_and(|(own, other)| own.clashes_with(&other))
    }

    /// Otherwise a party could have a worker keep the draws of any number of stages.
    pub(crate) fn fits(&self, scope: Scope, ledger: &Ledger) -> bool {
        let (Some(draw), Scope::Shard { deployment, .. }) = (self.draw, scope) else {
            return true;
        };
        let deployment = ledger.deployment(deployment);
        deployment.is_some_and(|it| draw.stage < it.program.form.stages)
    }

    /// Whether the party with this key has asked for it, and no operator has made it up.
    #[must_use]
    pub fn verify(&self, roster: &Roster, scope: Scope, key: &PublicKey) -> bool {
        let digest =
            reservation_digest(roster.genesis(), scope, self.number, self.nonce, self.draw);
        key.verify(&digest, &self.signature)
    }

    /// That of the process which has asked for it.
    pub fn mark(&self) -> Mark {
        std::array::from_fn(|index| self.nonce[index])
    }

    /// Whether it is another process's, and higher. It may be made up.
    pub fn outranks(&self, range: VersionRange) -> bool {
        self.mark() != range.mark && self.floor() > range.floor
    }
}

fn floor_of(number: u64) -> u64 {
    number.saturating_mul(1 << RANGE_BITS)
}

/// What the party signs.
pub(crate) fn reservation_digest(
    genesis: &Digest,
    scope: Scope,
    number: u64,
    nonce: [u8; 16],
    draw: Option<Draw>,
) -> Digest {
    Digest::of(
        "reservation of versions",
        &(genesis, scope, number, nonce, draw),
    )
}

/// A worker's answer to a party that asks for a reservation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserved {
    pub scope: Scope,
    /// The last that this incarnation has granted to the party, but see [`Grants::rival`].
    pub granted: Option<Reservation>,
    /// Those with the party's furthest draws, from this incarnation or before.
    pub drawn: Vec<Reservation>,
    /// The lowest height that the worker grants.
    pub since: u64,
    /// The highest, which is that of its ledger.
    pub height: u64,
    pub incarnation: Incarnation,
    /// As in a [receipt](crate::receipt::Basis::Book).
    pub seen: Vec<Signed<NewIncarnation>>,
}

/// For each party, the highest grant, and the highest to any process but that one's. The same goes for
/// the furthest draw of each kind of row, in each window that may be open.
///
/// That is enough to show each process its highest rival, whatever it has reserved itself since.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HighestGrants {
    by_party: BTreeMap<Party, Vec<Reservation>>,
    count: usize,
}

/// The places of the grants that [`HighestGrants`] keeps. Of two equal ones, that is the earlier.
fn worth_keeping(grants: &[&Reservation]) -> BTreeSet<usize> {
    let mut places = BTreeSet::new();
    let mut keep_highest = |measure: &dyn Fn(&Reservation) -> Option<u64>| {
        let highest_but = |mark: Option<Mark>| {
            let others = (0..grants.len()).filter(|place| Some(grants[*place].mark()) != mark);
            let measured = others.filter_map(|it| Some((measure(grants[it])?, Reverse(it))));
            measured.max().map(|(_, Reverse(place))| place)
        };
        if let Some(highest) = highest_but(None) {
            places.insert(highest);
            places.extend(highest_but(Some(grants[highest].mark())));
        }
    };
    keep_highest(&|grant| Some(grant.number));

    let draws = grants.iter().filter_map(|grant| grant.draw);
    let windows: BTreeSet<_> = draws.map(|draw| draw.window()).collect();
    let latest_round = windows.last().map_or(0, |(round, _)| *round);
    for window in windows {
        if latest_round - window.0 >= OPEN_ROUNDS {
            continue;
        }
        for kind in 0..Rows::default().kinds().len() {
            keep_highest(&|grant| {
                let draw = grant.draw.filter(|draw| draw.window() == window)?;
                Some(draw.until.kinds()[kind])
            });
        }
    }
    places
}

impl HighestGrants {
    /// The highest number comes first.
    fn of(&self, party: Party) -> &[Reservation] {
        self.by_party.get(&party).map_or(&[], Vec::as_slice)
    }

    /// What we would keep of the party's with this one. `None` if that is not among them.
    fn with<'a>(&'a self, party: Party, grant: &'a Reservation) -> Option<Vec<&'a Reservation>> {
        let all: Vec<_> = self.of(party).iter().chain([grant]).collect();
        let places = worth_keeping(&all);
        let is_kept = places.contains(&(all.len() - 1));
        is_kept.then(|| places.into_iter().map(|place| all[place]).collect())
    }

    /// Whether it would show some process a higher rival than these do.
    pub fn is_news(&self, party: Party, grant: &Reservation) -> bool {
        self.with(party, grant).is_some()
    }

    /// False if it is no [news](Self::is_news).
    pub fn add(&mut self, party: Party, grant: &Reservation) -> bool {
        let Some(kept) = self.with(party, grant) else {
            return false;
        };
        let mut kept: Vec<Reservation> = kept.into_iter().cloned().collect();
        kept.sort_by_key(|grant| Reverse(grant.number));
        self.count = self.count + kept.len() - self.of(party).len();
        self.by_party.insert(party, kept);
        true
    }

    /// Of all parties together.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = (Party, &Reservation)> {
        self.by_party
            .iter()
            .flat_map(|(party, kept)| kept.iter().map(|grant| (*party, grant)))
    }

    /// Those of the parties that follow this one, or of the first.
    pub fn page(&self, after: Option<Party>) -> GrantPage {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut page = GrantPage::default();
        for (party, kept) in self.by_party.range((start, Bound::Unbounded)) {
            if page.grants.len() + kept.len() > GrantPage::GRANTS_MAX {
                page.next_after = page.grants.last().map(|(party, _)| *party);
                break;
            }
            let grants = kept.iter().map(|grant| (*party, grant.clone()));
            page.grants.extend(grants);
        }
        page
    }
}

/// Some of a worker's [`HighestGrants`], for one that has restarted. They may be made up.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantPage {
    pub grants: Vec<(Party, Reservation)>,
    /// `None` on the last page.
    pub next_after: Option<Party>,
}

impl GrantPage {
    pub const GRANTS_MAX: usize = 2048;

    /// Those that their parties have signed. Two forgeries would take the place of a party's true
    /// grants. A party that the ledger lacks was admitted after every incarnation that it shows.
    pub fn verified(mut self, scope: Scope, ledger: &Ledger) -> Vec<(Party, Reservation)> {
        let Scope::Shard { deployment, .. } = scope else {
            return Vec::new();
        };
        let deployment = ledger.deployment(deployment);
        self.grants.retain(|(party, grant)| {
            let admission = deployment.and_then(|it| it.admission(*party));
            grant.fits(scope, ledger)
                && admission.is_some_and(|it| grant.verify(ledger.roster(), scope, &it.key))
        });
        self.grants
    }
}

/// What one incarnation of a worker has granted in one shard.
#[derive(Clone)]
pub struct Grants {
    scope: Scope,
    operator: OperatorId,
    incarnation: Incarnation,
    since: u64,
    granted: HighestGrants,
}

impl Grants {
    /// The ledger must have the incarnation's announcement, and no earlier incarnation may still be
    /// able to grant without a bidder's learning that it has ended.
    pub fn new(
        scope: Scope,
        operator: OperatorId,
        incarnation: Incarnation,
        ledger: &Ledger,
    ) -> Self {
        Self {
            scope,
            operator,
            incarnation,
            since: ledger.height(),
            granted: HighestGrants::default(),
        }
    }

    /// The lowest height that it grants.
    pub fn start(&self) -> u64 {
        self.since
    }

    /// The answer for [`Confirming`], which shows the highest grant to any process but the range's.
    /// It may be one of those that are `known` from before this incarnation. [`Reserving`] must not
    /// hear that, or a grant that a replaced worker made would count again.
    pub fn rival(
        &mut self,
        party: Party,
        range: VersionRange,
        known: &HighestGrants,
        ledger: &Ledger,
    ) -> Option<Reserved> {
        let mut answer = self.answer(party, None, &HighestGrants::default(), ledger)?;
        let grants = if range.is_remembered_since(self.since) {
            &self.granted
        } else {
            known
        };
        let mut grants = grants.of(party).iter();
        answer.granted = grants.find(|grant| grant.mark() != range.mark).cloned();
        Some(answer)
    }

    /// Rule A3. `known` must have all that we have granted or recovered. If the answer is a grant, the
    /// appeal's reservation must be added to those, and synced, before it is sent.
    ///
    /// A height below our start is granted too. If it were an excuse, a cheater could always name a start
    /// that is higher. What we granted before our start is `known`, as it is for [`Self::rival`].
    pub fn answer_appeal(
        &mut self,
        appeal: &Appeal,
        known: &HighestGrants,
        ledger: &Ledger,
        key: &SecretKey,
    ) -> Option<Answer> {
        let Appeal { party, wanted, .. } = appeal;
        let roster = ledger.roster();
        // Our next incarnation will know nothing of heights above the log's.
        if wanted.height() > ledger.height() {
            return None;
        }
        let party_key = appeal.signer(ledger)?;
        // One that the party has not signed is passed over, since the asker would not accept it. Only a
        // party that cheats can have given it to us.
        let mut rivals = known.of(*party).iter();
        if let Some(rival) = rivals.find(|rival| appeal.is_outbid_by(rival, roster, party_key)) {
            return Some(Answer::Outbid(rival.clone()));
        }
        self.answer(*party, Some(wanted.clone()), known, ledger)?;
        let operators = roster.committee().operators();
        let incarnations = operators.map(|operator| ledger.incarnation(self.scope, operator));
        let grant = Grant {
            appeal: appeal.clone(),
            incarnations: incarnations.collect(),
        };
        Some(Answer::Granted(Signed::new(
            grant,
            roster,
            self.operator,
            key,
        )))
    }

    /// Grants what is wanted if it can. `known` is as for [`Self::answer_appeal`]. `None` once the
    /// incarnation has ended.
    pub fn answer(
        &mut self,
        party: Party,
        wanted: Option<Reservation>,
        known: &HighestGrants,
        ledger: &Ledger,
    ) -> Option<Reserved> {
        if ledger.incarnation(self.scope, self.operator) != self.incarnation {
            return None;
        }
        let last = self.granted.of(party).first().map(|last| last.number);
        let drawn = known.of(party).iter().filter(|grant| grant.draw.is_some());
        let drawn: Vec<Reservation> = drawn.cloned().collect();
        // Two processes that both signed the same rows could make their party overdraw.
        let wanted = wanted.filter(|wanted| !drawn.iter().any(|rival| wanted.clashes_with(rival)));
        // An earlier incarnation may have granted any height below ours, and the next one will
        // know nothing of heights above the log's.
        if let Some(wanted) = wanted
            && (self.since..=ledger.height()).contains(&wanted.height())
            && Some(wanted.number) > last
            && wanted.fits(self.scope, ledger)
        {
            self.granted.add(party, &wanted);
        }
        let operators = ledger.roster().committee().operators();
        let seen = operators.filter_map(|operator| ledger.announcement(self.scope, operator));
        Some(Reserved {
            scope: self.scope,
            granted: self.granted.of(party).first().cloned(),
            drawn,
            since: self.since,
            height: ledger.height(),
            incarnation: self.incarnation,
            seen: seen.cloned().collect(),
        })
    }
}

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
    /// The nonce must be fresh, and begin with the process's [`Mark`].
    pub fn new(roster: &Roster, key: &SecretKey, scope: Scope, nonce: [u8; 16]) -> Self {
        Self {
            roster: roster.clone(),
            key: key.clone(),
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

    /// Also draws rows. Once there is a [floor](Self::floor), [`Self::draw`] says which.
    pub fn drawing(mut self, need: Need) -> Self {
        self.set_need(need);
        self
    }

    /// Changes what we would draw if we asked now.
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
        if !rival.verify(&self.roster, self.scope, self.key.public()) {
            return Err(Forged);
        }
        need.from = need.from.max(taken.until);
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

    /// Once a quorum has granted a reservation: the version after which the [`RANGE`] begins.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        appeal::standing_quorum,
        fixtures::{bidder_key, ledger, operator_key, party, reservation, restart},
    };
    use bulkhead_primitives::Window;

    #[test]
    fn two_grants_show_every_process_its_highest_rival_in_any_order() {
        let signature = bidder_key(party(0)).sign(&Digest::ZERO);
        let grant = |choice: u32| Reservation {
            number: (choice % 3).into(),
            nonce: [(choice / 3 % 3) as u8; 16],
            draw: None,
            signature,
        };
        let highest_rival = |grants: &[Reservation], mark: u8| {
            let others = grants.iter().filter(|grant| grant.mark() != [mark; 8]);
            others.map(|grant| grant.number).max()
        };
        for choices in 0..9_u32.pow(4) {
            let all = [0, 1, 2, 3].map(|place| grant(choices / 9_u32.pow(place)));
            let mut kept = HighestGrants::default();
            for grant in &all {
                kept.add(party(0), grant);
            }
            let kept = kept.of(party(0));
            assert!(kept.len() <= 2 && kept.is_sorted_by(|a, b| a.number >= b.number));
            for mark in 0..4 {
                assert_eq!(highest_rival(kept, mark), highest_rival(&all, mark));
            }
        }
    }

    #[test]
    fn pages_are_bounded_and_leave_out_no_grant() {
        let signature = bidder_key(party(0)).sign(&Digest::ZERO);
        let mut all = HighestGrants::default();
        for number in 0..3_000 {
            // The first party has one, so that a page would end between two of another's.
            for mark in 0..if number == 0 { 1 } else { 2 } {
                let grant = Reservation {
                    number: 1,
                    nonce: [mark; 16],
                    draw: None,
                    signature,
                };
                all.add(Party { role: 0, number }, &grant);
            }
        }
        let mut copy = HighestGrants::default();
        let mut after = None;
        loop {
            let page = all.page(after);
            assert!(page.grants.len() <= GrantPage::GRANTS_MAX);
            for (party, grant) in &page.grants {
                assert!(copy.add(*party, grant));
            }
            after = page.next_after;
            if after.is_none() {
                break;
            }
        }
        assert_eq!(copy, all);
    }

    #[test]
    fn only_what_the_party_has_signed_for_this_shard_is_taken_from_a_page() {
        let ledger = ledger(1);
        let [here, elsewhere] = [0, 1].map(|index| Scope::of(Window::first(0).shard(index)));
        let grant = |signer, scope| {
            let digest = reservation_digest(ledger.roster().genesis(), scope, 1, [0; 16], None);
            Reservation {
                number: 1,
                nonce: [0; 16],
                draw: None,
                signature: bidder_key(party(signer)).sign(&digest),
            }
        };
        let grants = vec![
            (party(0), grant(9, here)),
            (party(0), grant(0, elsewhere)),
            (party(9), grant(9, here)),
            (party(0), grant(0, here)),
        ];
        let page = GrantPage {
            grants,
            next_after: None,
        };
        assert_eq!(page.verified(here, &ledger), [(party(0), grant(0, here))]);
    }

    #[test]
    fn an_appeal_heeds_no_start_that_only_cheaters_and_one_other_have_reached() {
        let ledger = ledger(1);
        let scope = Scope::of(Window::first(0).shard(0));
        let key = bidder_key(party(0));
        let mut reserving = Reserving::new(ledger.roster(), &key, scope, [0; 16]);
        let heights = [(1, 9), (2, 8), (3, 8), (1, 8), (1, 8), (9, 9), (9, 9)];
        for (operator, (since, height)) in (0..).zip(heights) {
            let answer = Reserved {
                scope,
                granted: None,
                drawn: Vec::new(),
                since,
                height,
                incarnation: 0,
                seen: Vec::new(),
            };
            reserving.hear(OperatorId(operator), &answer);
        }
        assert_eq!(reserving.ask_anew().unwrap().height(), 3);
        assert_eq!(reserving.appeal_anew().unwrap().height(), 3);
        assert_eq!(reserving.appeal_anew(), None);
    }

    #[test]
    fn a_replaced_worker_wins_no_appeal_either() {
        let shard = Window::first(0).shard(0);
        let behind = ledger(1);
        let mut ahead = behind.clone();
        ahead
            .apply(&restart(&behind, shard, OperatorId(0)))
            .unwrap();
        let roster = behind.roster();
        let wanted = reservation(&behind, shard, party(0), 0, 1);
        let appeal = Appeal::new(shard, party(0), wanted, roster, &bidder_key(party(0)));
        let mut grants = BTreeMap::new();
        for operator in (0..6).map(OperatorId) {
            assert_eq!(standing_quorum(&grants, roster), None);
            let known = if operator.0 == 1 { &ahead } else { &behind };
            let mut worker = Grants::new(Scope::of(shard), operator, 0, &behind);
            let key = operator_key(operator);
            let answer = worker.answer_appeal(&appeal, &HighestGrants::default(), known, &key);
            let Some(Answer::Granted(grant)) = answer else {
                panic!("no grant");
            };
            grants.insert(operator, grant);
        }
        assert!(appeal.is_won_by(&standing_quorum(&grants, roster).unwrap(), roster));
        let first_five: Vec<_> = grants.into_values().take(5).collect();
        assert!(!appeal.is_won_by(&first_five, roster));
    }

    #[test]
    fn a_grant_from_a_worker_that_has_been_replaced_does_not_count() {
        let shard = Window::first(0).shard(0);
        let scope = Scope::of(shard);
        let replaced = OperatorId(0);
        let behind = ledger(1);
        let mut ahead = behind.clone();
        ahead.apply(&restart(&behind, shard, replaced)).unwrap();

        let mut workers: Vec<Grants> = (0..6)
            .map(|number| Grants::new(scope, OperatorId(number), 0, &behind))
            .collect();
        let key = bidder_key(party(0));
        let mut reserving = Reserving::new(behind.roster(), &key, scope, [0; 16]);
        let mut ask = |reserving: &mut Reserving, number: u8, wanted: &Option<Reservation>| {
            let operator = OperatorId(number);
            let known = if operator == replaced {
                &behind
            } else {
                &ahead
            };
            let answer = workers[operator.index()].answer(
                party(0),
                wanted.clone(),
                &HighestGrants::default(),
                known,
            );
            reserving.hear(operator, &answer.unwrap());
        };
        for number in 0..5 {
            ask(&mut reserving, number, &None);
        }
        let wanted = reserving.ask_anew();
        for number in 0..5 {
            ask(&mut reserving, number, &wanted);
        }
        assert_eq!(reserving.floor(), None);
        ask(&mut reserving, 5, &wanted);
        assert!(reserving.floor().is_some());
    }
}
