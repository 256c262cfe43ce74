//! The operator's side: which reservations a worker grants, and which it must remember.

use super::{Mark, Reservation, Reserved, VersionRange};
use crate::{
    appeal::{Answer, Appeal, Grant},
    draws::{Draw, Rows},
    incarnation::{Incarnation, Scope},
    ledger::{Deployment, Ledger, OPEN_ROUNDS},
};
use bulkhead_primitives::{OperatorId, Party, PublicKey, SecretKey, Signed};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

/// For each party, the highest grant, and the highest to any process but that one's. The same goes for
/// the furthest draw of each kind of row, in each window that may be open, for the round's own key
/// and for later ones.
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
    let stretch_of = |draw: &Draw| (draw.window(), draw.beside.is_some());
    let stretches: BTreeSet<_> = draws.map(|draw| stretch_of(&draw)).collect();
    let latest_round = stretches.last().map_or(0, |((round, _), _)| *round);
    for stretch @ ((round, _), _) in stretches {
        if latest_round - round >= OPEN_ROUNDS {
            continue;
        }
        for kind in 0..Rows::default().kinds().len() {
            keep_highest(&|grant| {
                let draw = grant.draw.filter(|draw| stretch_of(draw) == stretch)?;
                Some(draw.until.kinds()[kind])
            });
        }
    }
    places
}

impl HighestGrants {
    /// The highest number comes first.
    pub(super) fn of(&self, party: Party) -> &[Reservation] {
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
            grant.fits(*party, scope, ledger)
                && admission.is_some_and(|it| {
                    grant.is_of_party(ledger.roster(), scope, &it.key, &it.former_keys)
                })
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

    fn replacement_key<'a>(
        &self,
        party: Party,
        ledger: &'a Ledger,
    ) -> Option<(&'a PublicKey, u64)> {
        self.deployment(ledger)?.replacement_key(party)
    }

    fn deployment<'a>(&self, ledger: &'a Ledger) -> Option<&'a Deployment> {
        match self.scope {
            Scope::Shard { deployment, .. } => ledger.deployment(deployment),
            Scope::Control => None,
        }
    }

    /// The answer for [`super::Confirming`], which shows the highest grant to any process but the range's.
    /// It may be one of those that are `known` from before this incarnation. [`super::Reserving`] must not
    /// hear that, or a grant that a replaced worker made would count again.
    pub fn rival(
        &mut self,
        party: Party,
        range: VersionRange,
        known: &HighestGrants,
        ledger: &Ledger,
    ) -> Option<Reserved> {
        // The new key's grants may have pushed out the rivals of a former key's range. So only the agreed set
        // can tell whether a sheet under that range is contested.
        if let Some((_, first_height)) = self.replacement_key(party, ledger)
            && !range.is_remembered_since(first_height)
        {
            let deployment = self.deployment(ledger)?;
            if deployment.first_open().round < deployment.admission(party)?.first_round_of_key() {
                return None;
            }
        }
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
        if let Some(rival) = rivals.find(|rival| appeal.is_outbid_by(rival, ledger, party_key)) {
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
        // To its party, a change of key is like a restart of every worker.
        let replacement = self.replacement_key(party, ledger);
        let since = replacement.map_or(self.since, |(_, height)| height.max(self.since));
        // A sibling that lags may still relay for the former key, which must not take the new one's numbers.
        let wanted = wanted.filter(|wanted| {
            replacement.is_none_or(|(key, _)| wanted.verify(ledger.roster(), self.scope, key))
        });
        // An earlier incarnation may have granted any height below ours, and the next one will
        // know nothing of heights above the log's.
        if let Some(wanted) = wanted
            && (since..=ledger.height()).contains(&wanted.height())
            && Some(wanted.number) > last
            && wanted.fits(party, self.scope, ledger)
        {
            self.granted.add(party, &wanted);
        }
        let operators = ledger.roster().committee().operators();
        let seen = operators.filter_map(|operator| ledger.announcement(self.scope, operator));
        Some(Reserved {
            scope: self.scope,
            granted: self.granted.of(party).first().cloned(),
            drawn,
            since,
            height: ledger.height(),
            incarnation: self.incarnation,
            seen: seen.cloned().collect(),
        })
    }
}
