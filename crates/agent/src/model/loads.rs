//! A party's loads, as the exchange has told of them.
//!
//! The operators run each load, and end it. They also refuse a reference from a poster that has not read how its last
//! load ended. So all that is left to decide here is whether a poster that *has* read an award means to tender again.

use super::{
    awards::Award,
    problem::{Kind, Problem},
    spreadsheet::{self, Cells},
};
use bulkhead_protocol::{
    load::{self, Ending, Obstacle, Reference, RowRefusal},
    network::NetworkName,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
};
use utoipa::ToSchema;

/// So many loads that have ended keep their parameters in memory. The events of the others still have them.
const ENDED_WHOLE_MAX: usize = 100_000;

pub const FIRST_COLUMNS: [&str; 13] = [
    "reference",
    "state",
    "cancel_requested",
    "round",
    "auction",
    "first_round",
    "last_round",
    "expires",
    "deployment",
    "every",
    "id",
    "reason",
    "network",
];

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// The poster's own name for it, which no other party sees.
    #[schema(value_type = String)]
    pub reference: Reference,
    /// What carriers know it by. Null until the next round is listed. A load that is posted again gets another.
    pub id: Option<u64>,
    /// The version of the rule under which it runs.
    pub deployment: String,
    /// Null once 100,000 later loads have ended.
    pub parameters: Value,
    pub span: Span,
    /// It is offered to this network alone. A load that is open to all has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub network: Option<NetworkName>,
    pub state: LoadState,
    /// Why it has expired, was refused or is unknown.
    pub reason: Option<String>,
    /// Its latest auction. Null before the first.
    pub run: Option<Run>,
    /// The round whose listing has ended it.
    pub ended_in: Option<u64>,
    /// It may still be awarded, until its state is `cancelled` or `expired`.
    pub cancel_requested: bool,
    /// Its last change is signed, but not saved yet.
    pub pending: bool,
    /// The request that has made it, as that round's list of loads has it. Null while one waits for the next listing.
    #[serde(default)]
    pub signed: Option<Signed>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Signed {
    pub round: u64,
    pub version: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Span {
    pub first_round: Option<u64>,
    /// How many rounds apart its runs are.
    pub every: Option<u32>,
    pub last_round: Option<u64>,
    /// It runs in no round that is due to close after this.
    #[schema(format = DateTime)]
    pub expires: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub round: u64,
    pub auction: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoadState {
    /// An earlier release left it in this folder. The exchange has it only once it is resumed.
    Draft,
    /// For its first auction, or its next.
    Waiting,
    /// Its auction takes bids, or has no result yet.
    Open,
    Awarded,
    Cancelled,
    Expired,
    /// The exchange has not made a load of it.
    Refused,
    /// It has had its one auction, under a rule that does not say whether that was awarded.
    Ran,
    /// It may have been awarded, and runs no more.
    Unknown,
}

/// A load that an earlier release was to go on posting by itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Draft {
    pub load: Load,
    pub inputs: Map<String, Value>,
    /// The first round for which another device may have cancelled it without that release knowing.
    pub unread_round: u64,
}

/// What the party has signed under one reference since the last listing.
#[derive(Default)]
pub struct Unlisted {
    /// That of the last row.
    pub round: u64,
    /// The last that was posted, and how far its poster had read.
    pub posted: Option<(Load, u64)>,
    pub is_cancelled: bool,
    pub is_pending: bool,
}

pub type UnlistedRows = BTreeMap<Reference, Unlisted>;

/// What the listings up to a round have done since the last that was read.
#[derive(Serialize, Deserialize)]
pub struct Listings {
    pub round: u64,
    /// The earliest first.
    pub ended: Vec<Load>,
    /// The ids and references of those that later ones have replaced.
    pub replaced: Vec<(u64, Reference)>,
    pub began: Vec<Load>,
    /// The latest runs of those that began earlier, by id.
    pub runs: Vec<(u64, Run)>,
    /// The last of those rounds whose ends a disaster has lost. `began` then has every live load.
    pub lost_in: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Loads {
    /// The last round whose listing has been read.
    pub listed: u64,
    /// The last round whose ends were lost before this folder had read them.
    lost_in: Option<u64>,
    /// The latest under each reference.
    latest: BTreeMap<Reference, Load>,
    /// Of every load that the party has had, by id.
    references: BTreeMap<u64, Reference>,
    /// The ids and references of those that have ended and still have their parameters, the earliest first.
    whole: VecDeque<(Option<u64>, Reference)>,
    pub drafts: BTreeMap<Reference, Draft>,
    /// The references that an earlier release has posted. Another device may have one as a draft, so no list shows them.
    pub posted_earlier: BTreeSet<Reference>,
    /// Cancellations that are in none of this market's news. No list shows one while an unread round may have awarded its load.
    pub unsettled: BTreeMap<Reference, Load>,
}

/// What posting a reference would do.
#[derive(Debug, PartialEq)]
pub enum Effect {
    New,
    /// It takes the place of a live load, unless that is awarded first. Then the operators refuse it.
    Replaces,
    /// The same, and it takes back a cancellation that is not listed yet.
    Revives,
    /// The freight may have a truck, so it is posted only on the owner's word. This says what became of it.
    TendersAgain(String),
}

impl LoadState {
    pub fn is_live(self) -> bool {
        matches!(self, Self::Waiting | Self::Open)
    }

    /// How strongly it speaks against posting the reference again.
    pub(super) fn gravity(self) -> u8 {
        match self {
            Self::Draft | Self::Waiting | Self::Open | Self::Expired | Self::Refused => 0,
            Self::Cancelled => 1,
            Self::Ran | Self::Unknown => 2,
            Self::Awarded => 3,
        }
    }

    /// Whether the load has ended, and has surely left its freight without a truck from here or elsewhere.
    fn is_unsold(self) -> bool {
        matches!(self, Self::Expired | Self::Refused)
    }
}

/// As in JSON.
impl fmt::Display for LoadState {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl From<load::Run> for Run {
    fn from(load::Run { round, auction }: load::Run) -> Self {
        Self { round, auction }
    }
}

impl Load {
    /// One that has no id yet.
    pub fn new(reference: Reference, deployment: String, parameters: Value, span: Span) -> Self {
        Self {
            reference,
            id: None,
            deployment,
            parameters,
            span,
            network: None,
            state: LoadState::Waiting,
            reason: None,
            run: None,
            ended_in: None,
            cancel_requested: false,
            pending: false,
            signed: None,
        }
    }

    /// That of a posting, which an earlier release ran without a load. `None` if the award names none.
    pub fn awarded_by(award: &Award) -> Option<Self> {
        let reference = Reference::new(award.reference.as_deref()?).ok()?;
        let deployment = award.deployment.clone();
        let parameters = award.parameters.clone();
        Some(Self {
            state: LoadState::Awarded,
            run: Some(Run {
                round: award.round,
                auction: award.auction,
            }),
            ..Self::new(reference, deployment, parameters, Span::default())
        })
    }

    /// As a round's listing has left it. `None` if another has taken its place, which is no end for its freight.
    pub fn ended(self, ending: Ending, round: u64) -> Option<Self> {
        let expired = |reason| (LoadState::Expired, Some(reason));
        let refused = |reason| (LoadState::Refused, Some(reason));
        let (state, reason) = match ending {
            Ending::Replaced => return None,
            Ending::Awarded(_) => (LoadState::Awarded, None),
            Ending::Cancelled => (LoadState::Cancelled, None),
            Ending::Ran => (LoadState::Ran, None),
            Ending::Expired(None) => expired("no round was left for it"),
            Ending::Expired(Some(Obstacle::NoRoom)) => {
                expired("your other loads filled your share of its last round")
            }
            Ending::Expired(Some(Obstacle::KeyTaken)) => {
                expired("another auction of its last round had the same key of persistent state")
            }
            Ending::Expired(Some(Obstacle::TooManyKeys)) => {
                expired("your quota has no room for another key of persistent state")
            }
            Ending::TermsSpent => expired("it has run with changed terms as often as a load may"),
            Ending::RunLost => (
                LoadState::Unknown,
                Some("the operators have lost the record of its last auction"),
            ),
            Ending::TermsLost => expired("the operators have lost its terms; post it again"),
            Ending::Retired => expired("the rule is retired"),
            Ending::NewVersion => expired("a new version of the rule has begun; post it again"),
            Ending::Revoked => expired("the exchange has revoked this party"),
            Ending::Refused(RowRefusal::Stale) => refused(
                "its load had just ended, or may have, so this has changed nothing; look whether that load was awarded",
            ),
            Ending::Refused(RowRefusal::TooManyLoads) => {
                refused("your quota has no room for more loads")
            }
            Ending::Refused(RowRefusal::Equivocated) => {
                refused("your key signed two different loads as one version")
            }
        };
        Some(Self {
            state,
            reason: reason.map(String::from),
            ended_in: Some(round),
            ..self
        })
    }

    /// `again` has the ids of the ended loads that the caller means to tender again. An id, unlike a flag, does not
    /// also cover the next load of the reference, so a request that is repeated after another award posts nothing.
    pub fn effect_of_posting(&self, again: &BTreeSet<u64>) -> Effect {
        let id = self.id.unwrap_or(0);
        let past = match self.state {
            LoadState::Draft if self.cancel_requested => "is being cancelled",
            LoadState::Waiting | LoadState::Open if self.cancel_requested => {
                return Effect::Revives;
            }
            LoadState::Waiting | LoadState::Open => return Effect::Replaces,
            LoadState::Draft | LoadState::Refused => return Effect::New,
            LoadState::Expired => "has expired",
            LoadState::Awarded => "has been awarded",
            LoadState::Cancelled => "has been cancelled",
            LoadState::Ran | LoadState::Unknown => "may have been awarded",
        };
        if again.contains(&id) {
            return Effect::New;
        }
        Effect::TendersAgain(format!(
            "load {} {past}; to tender it again, give `again={id}`",
            self.reference
        ))
    }

    /// Whether each of these lower-case words is in its reference or a parameter.
    pub fn has_words(&self, words: &[&str]) -> bool {
        let mut cells = vec![(String::new(), self.reference.to_string())];
        spreadsheet::flatten(String::new(), &self.parameters, &mut cells);
        let texts = Vec::from_iter(cells.iter().map(|(_, text)| text.to_lowercase()));
        let has = |word: &&str| texts.iter().any(|text| text.contains(word));
        words.iter().all(has)
    }

    /// Empty if it is open to all.
    pub fn network_text(&self) -> String {
        self.network
            .as_ref()
            .map(NetworkName::to_string)
            .unwrap_or_default()
    }

    pub fn cells(&self) -> Cells {
        let number = |it: Option<u64>| it.map(|it| it.to_string()).unwrap_or_default();
        let first = [
            self.reference.to_string(),
            self.state.to_string(),
            self.cancel_requested.to_string(),
            number(self.run.map(|run| run.round)),
            number(self.run.map(|run| run.auction.into())),
            number(self.span.first_round),
            number(self.span.last_round),
            self.span.expires.clone().unwrap_or_default(),
            self.deployment.clone(),
            number(self.span.every.map(u64::from)),
            number(self.id),
            self.reason.clone().unwrap_or_default(),
            self.network_text(),
        ];
        let mut cells = Vec::from_iter(FIRST_COLUMNS.map(String::from).into_iter().zip(first));
        spreadsheet::flatten("parameters".into(), &self.parameters, &mut cells);
        cells
    }
}

impl Loads {
    /// `None` unless the load is the party's own.
    pub fn has_live(&self) -> bool {
        self.latest.values().any(|it| it.state.is_live())
    }

    pub fn reference_of(&self, id: u64) -> Option<&str> {
        self.references.get(&id).map(Reference::as_str)
    }

    pub fn take_in(&mut self, listings: Listings) {
        self.listed = listings.round;
        for (id, reference) in listings.replaced {
            if self.latest.get(&reference).and_then(|it| it.id) == Some(id) {
                self.latest.remove(&reference);
            }
            self.references.insert(id, reference);
        }
        for load in listings.ended {
            self.put(load);
        }
        if let Some(round) = listings.lost_in {
            self.lost_in = Some(round);
            let still_live = BTreeSet::from_iter(listings.began.iter().map(|it| it.id));
            let is_gone = |load: &&Load| load.state.is_live() && !still_live.contains(&load.id);
            for load in Vec::from_iter(self.latest.values().filter(is_gone).cloned()) {
                self.put(Load {
                    state: LoadState::Unknown,
                    reason: Some("the operators have lost the record of its end".into()),
                    ended_in: Some(round),
                    ..load
                });
            }
        }
        for load in listings.began {
            self.put(load);
        }
        for (id, run) in listings.runs {
            let reference = self.references.get(&id);
            if let Some(load) = reference.and_then(|it| self.latest.get_mut(it)) {
                load.run = Some(run);
            }
        }
        for load in self.latest.values_mut().filter(|it| it.state.is_live()) {
            let is_open = load.run.is_some_and(|run| run.round == listings.round);
            load.state = if is_open {
                LoadState::Open
            } else {
                LoadState::Waiting
            };
        }
    }

    /// Why a reference that seems free is posted only on the owner's word, which is 0 among the ids of `again`.
    pub fn doubt_by_loss(&self, reference: &Reference, again: &BTreeSet<u64>) -> Option<String> {
        let round = self.lost_in.filter(|_| !again.contains(&0))?;
        let is_known = |load: &Load| !load.state.is_unsold() || load.ended_in > Some(round);
        (!self.latest.get(reference).is_some_and(is_known)).then(|| {
            format!(
                "the operators have lost how your loads ended in round {round}; \
                 if {reference} was not awarded or cancelled then, give `again=0`"
            )
        })
    }

    /// The draft that is to go on, if this load is only its last posting by an earlier release.
    pub fn draft_after(&self, load: &Load) -> Option<&Draft> {
        let draft = self.drafts.get(&load.reference)?;
        let last_round = load.span.last_round?;
        let goes_on = draft.load.span.last_round.is_none_or(|it| it > last_round);
        (load.span.first_round == Some(last_round) && goes_on).then_some(draft)
    }

    /// What resuming this load would post. `None` if it is no draft, and has none to follow it.
    pub fn to_resume(&self, load: &Load) -> Option<&Draft> {
        if load.state == LoadState::Draft {
            return self.drafts.get(&load.reference);
        }
        let is_running = load.state.is_live() && !load.cancel_requested;
        (self.draft_after(load)).filter(|it| is_running && !it.load.cancel_requested)
    }

    /// An end as its poster is to hear of it. `expired` would free freight that the owner may yet resume.
    pub fn as_told(&self, ended: &Load) -> Load {
        match self
            .draft_after(ended)
            .filter(|it| !it.load.cancel_requested)
        {
            Some(draft) if ended.state == LoadState::Expired => Load {
                id: ended.id,
                run: ended.run,
                ..draft.load.clone()
            },
            _ => ended.clone(),
        }
    }

    /// Takes a load as it is now.
    pub fn put(&mut self, load: Load) {
        let reference = load.reference.clone();
        self.references.extend(load.id.zip(Some(reference.clone())));
        // A row that is refused changes nothing. Above all, it must not hide the award for which it was refused.
        let before = self.latest.get(&reference);
        if load.state == LoadState::Refused
            && before.is_some_and(|it| it.state != LoadState::Refused)
        {
            return;
        }
        // A single run may be the last posting that the earlier release made of a draft.
        let is_single = load.span.first_round == load.span.last_round;
        let is_over = load.state == LoadState::Expired && self.draft_after(&load).is_none();
        if !is_single || is_over || !(load.state.is_live() || load.state.is_unsold()) {
            self.drafts.remove(&reference);
        }
        if !load.state.is_live() {
            self.whole.push_back((load.id, reference.clone()));
        }
        self.latest.insert(reference, load);
        if self.whole.len() > ENDED_WHOLE_MAX
            && let Some((id, reference)) = self.whole.pop_front()
            && let Some(old) = self.latest.get_mut(&reference).filter(|it| it.id == id)
        {
            old.parameters = Value::Null;
        }
    }

    /// The load under a reference, with what has been signed for it since the last listing.
    pub fn get(&self, reference: &Reference, unlisted: &UnlistedRows) -> Option<Load> {
        let listed = self.latest.get(reference);
        let draft = self.drafts.get(reference).map(|it| &it.load);
        let known = listed.filter(|it| it.state.is_live()).or(draft).or(listed);
        let Some(rows) = unlisted.get(reference).filter(|it| it.round >= self.listed) else {
            return known.cloned();
        };
        let ended_in = listed.filter(|it| it.state != LoadState::Refused);
        let ended_in = ended_in.and_then(|it| it.ended_in);
        // The operators will refuse a row whose poster had not read the end.
        let posted = rows.posted.as_ref();
        let posted = posted.filter(|(_, read)| ended_in <= Some(*read));
        let mut load = match (known, posted) {
            (Some(live), Some((new, _))) if live.state.is_live() => Load {
                id: live.id,
                state: live.state,
                run: live.run,
                ..new.clone()
            },
            (_, Some((new, _))) => new.clone(),
            (known, None) => known?.clone(),
        };
        if load.state.is_live() {
            load.cancel_requested = rows.is_cancelled;
            load.pending = rows.is_pending;
        }
        Some(load)
    }

    /// Whether the next listing will make another load of it.
    pub fn has_waiting_row(&self, reference: &Reference, unlisted: &UnlistedRows) -> bool {
        let rows = unlisted.get(reference);
        rows.is_some_and(|it| it.round >= self.listed && it.posted.is_some())
    }

    /// The references of those that are in auction in this round, by the auctions' numbers.
    pub fn running_in(&self, round: u64) -> BTreeMap<u32, Reference> {
        let running = self.latest.values().filter_map(|load| {
            let run = load
                .run
                .filter(|it| it.round == round && load.state.is_live())?;
            Some((run.auction, load.reference.clone()))
        });
        running.collect()
    }

    /// Every reference that may have a load. Some come twice.
    pub fn stored<'a>(&'a self, unlisted: &'a UnlistedRows) -> impl Iterator<Item = &'a Reference> {
        let references = self.latest.keys().chain(self.drafts.keys());
        references.chain(unlisted.keys())
    }

    pub fn find(&self, reference: &Reference, unlisted: &UnlistedRows) -> Result<Load, Problem> {
        let unknown = || {
            Problem::new(
                Kind::NotFound,
                format!("no load has the reference {reference}, so nothing was done"),
            )
        };
        self.get(reference, unlisted).ok_or_else(unknown)
    }

    /// By rising reference.
    pub fn all<'a>(
        &'a self,
        unlisted: &'a UnlistedRows,
    ) -> impl DoubleEndedIterator<Item = Load> + 'a {
        BTreeSet::from_iter(self.stored(unlisted))
            .into_iter()
            .filter_map(|reference| self.get(reference, unlisted))
    }

    /// Shows its cancellation, unless something graver has become known.
    pub fn settle(&mut self, reference: &Reference) {
        let cancelled = self.unsettled.remove(reference);
        if let Some(load) = cancelled.and_then(|it| self.ended_elsewhere(&it)) {
            self.put(load);
        }
    }

    /// What this market is to show of an end that came before its loads, or in another market. `None` if it knows
    /// as much already, or has had a load under that reference since.
    pub fn ended_elsewhere(&self, ended: &Load) -> Option<Load> {
        let draft = self.drafts.get(&ended.reference);
        // The owner may have added it since, under this version or a later one.
        let is_older = |draft: &Draft| {
            draft.load.deployment != ended.deployment || ended.ended_in < Some(draft.unread_round)
        };
        if ended.state == LoadState::Cancelled && draft.is_some_and(is_older) {
            return None;
        }
        let draft = draft.map(|it| &it.load);
        let is_as_good = |known: &Load| {
            let is_later = match known.state {
                LoadState::Refused => false,
                LoadState::Expired if draft.is_some() => false,
                _ => known.id.is_some(),
            };
            is_later || known.state.gravity() >= ended.state.gravity()
        };
        let known = self.latest.get(&ended.reference);
        (ended.state.gravity() > 0 && !known.is_some_and(is_as_good)).then(|| Load {
            id: None,
            ended_in: None,
            state: ended.state,
            reason: ended.reason.clone(),
            run: ended.run,
            ..draft.unwrap_or(ended).clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_lost_ends_no_reference_is_taken_for_free_unasked() {
        let live = |id: u64| Load {
            id: Some(id),
            ..Load::new(id.into(), "lane".into(), Value::Null, Span::default())
        };
        let listings = |round, began, lost_in| Listings {
            round,
            ended: Vec::new(),
            replaced: Vec::new(),
            began,
            runs: Vec::new(),
            lost_in,
        };
        let mut loads = Loads::default();
        let no_word = BTreeSet::new();
        loads.take_in(listings(1, vec![live(1), live(2)], None));
        assert_eq!(loads.doubt_by_loss(&3.into(), &no_word), None);

        loads.take_in(listings(9, vec![live(2)], Some(4)));
        let states = Vec::from_iter(loads.all(&UnlistedRows::new()).map(|it| it.state));
        assert_eq!(states, [LoadState::Unknown, LoadState::Waiting]);
        assert_eq!(loads.doubt_by_loss(&2.into(), &no_word), None);
        assert!(loads.doubt_by_loss(&3.into(), &no_word).is_some());
        assert_eq!(loads.doubt_by_loss(&3.into(), &[0].into()), None);
    }
}
