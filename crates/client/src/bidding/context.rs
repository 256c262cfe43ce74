//! What every part of the machine may know of the world, and may ask of it.

use super::{names::OrdersBySheet, records::JournalRecord};
use crate::{
    CheckedSignatures,
    known_shards::KnownShards,
    later_key::{FormerPadKeys, is_of_present_key},
    observer::Event,
    rule_versions::FetchedRules,
    sheet::SheetWithValues,
};
use bulkhead_host::Rng;
use bulkhead_primitives::{
    DeploymentId, Instant, LiveRoster, OperatorId, Party, SecretKey, SeedEpoch, Shard, Signed,
    Time, Window,
};
use bulkhead_protocol::{
    bidder::Request,
    incarnation::{NewIncarnation, Scope},
    ledger::FormerKey,
    sheet::{Header, SheetId},
    timing,
    versions::VersionRange,
};
use rand::RngExt;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// What never changes while a process bids.
pub(crate) struct Identity {
    pub key: SecretKey,
    pub former_keys: Vec<FormerKey>,
    /// Their sheets have the marks of these.
    pub former_secrets: Vec<SecretKey>,
    pub former_pad_keys: FormerPadKeys,
    pub party: Party,
    pub deployment: DeploymentId,
    /// How many shards the deployment began with.
    pub first_shards: u16,
    /// It knows the round of every call.
    pub shards: Arc<KnownShards>,
    pub rules: FetchedRules,
    pub roster: LiveRoster,
    pub checked: CheckedSignatures,
}

impl Identity {
    /// The ledger's height when the key replaced another, or 0.
    pub fn first_height(&self) -> u64 {
        self.former_keys.last().map_or(0, |it| it.until_height)
    }

    /// Whether our key has signed this sheet of the party's.
    pub fn has_signed(&self, header: &Header) -> bool {
        is_of_present_key(header, &self.former_keys, self.key.public())
    }

    /// Whether the party had another key when the round opened.
    pub fn is_later_key(&self, round: u64) -> bool {
        FormerKey::signing(&self.former_keys, round).is_some()
    }

    /// The party's intake shard.
    pub fn shard(&self, window: Window) -> Shard {
        self.shards
            .intake_shard(self.party, self.first_shards, window.round)
            .in_window(window)
    }

    pub fn scope_of(&self, range: VersionRange) -> Scope {
        Scope::Shard {
            deployment: self.deployment,
            index: range.shard,
        }
    }

    pub fn scope(&self, window: Window) -> Scope {
        Scope::of(self.shard(window))
    }
}

/// The driver sets the times before each step, and takes the effects after it.
pub(crate) struct Context {
    pub me: Arc<Identity>,
    pub now: Instant,
    pub wall_clock: Time,
    /// The same, as corrected by the operators' clocks.
    pub exchange_time: Time,
    /// How long it takes to hear from a quorum.
    pub round_trip: Duration,
    pub random: Rng,
    pub effects: Vec<Effect>,
}

/// Something for the driver to do once, in this order.
pub(crate) enum Effect {
    /// To the journal of this round.
    Append(u64, JournalRecord),
    /// Make all that has been appended durable, and then hand this back.
    Sync(Durable),
    /// To every operator, in one write.
    Submit {
        sheets: Vec<Arc<SheetWithValues>>,
        questions: Vec<Request>,
    },
    Resend(OperatorId, Vec<Arc<SheetWithValues>>),
    /// The operator has had to be sent something again on its present link.
    Overdue(OperatorId),
    Tell(OperatorId, Request),
    /// To the observer. Tickets learn their verdicts from this too.
    Report(Event),
    /// A sheet that has its fate already now stands in for this one.
    Followed(SheetId),
    /// t + 1 operators will not receipt this sheet.
    Objected(SheetId),
    Return(CallId, Result<Outcome, Rejection>),
}

/// What a sync is for.
#[derive(Clone)]
pub(crate) enum Durable {
    Sheets(Vec<Arc<SheetWithValues>>),
    /// What we were shown of the rivals of earlier processes' sheets.
    Rivalries,
}

/// Later calls have higher ones.
pub(crate) type CallId = u64;

/// The call that the machine makes of itself. It is below all others, so it makes no request's range fresh.
pub(crate) const OWN_CALL: CallId = 0;

/// How a call has ended. One that signs nothing has the default.
#[derive(Default)]
pub(crate) struct Outcome {
    pub orders_by_sheet: OrdersBySheet,
    pub is_repeat: bool,
}

/// Why a call has sent nothing.
pub(crate) enum Rejection {
    /// The index of each bad order, and what is wrong with it.
    Orders(Vec<(usize, String)>),
    NameTaken,
    Stale,
}

impl Rejection {
    pub(super) fn out_of_versions() -> Self {
        Self::of([0], "this process has run out of versions for the window")
    }

    pub(super) fn of(orders: impl IntoIterator<Item = usize>, reason: &str) -> Self {
        Self::Orders(
            orders
                .into_iter()
                .map(|order| (order, reason.into()))
                .collect(),
        )
    }
}

pub(crate) type JobId = u64;

/// Something for the driver to keep doing, for as long as the machine lists it.
#[derive(Clone)]
pub(crate) struct Job {
    pub id: JobId,
    pub work: Work,
}

#[derive(Clone)]
pub(crate) enum Work {
    /// Put this to every operator, and again at growing intervals and on each new link.
    Ask(Request),
    /// Read the party's sheets from a quorum, and hand back all but these.
    Read(Shard, BTreeSet<SheetId>),
    /// Hand back those of the party's present key.
    FetchPadKeys(SeedEpoch),
}

impl Context {
    pub(super) fn timeout(&self, least: Duration) -> Duration {
        timing::timeout(least, self.round_trip)
    }

    pub(super) fn job(&mut self, work: Work) -> Job {
        let id = self.random.random();
        Job { id, work }
    }

    pub(super) fn append(&mut self, round: u64, record: JournalRecord) {
        self.effects.push(Effect::Append(round, record));
    }

    pub(super) fn report(&mut self, event: Event) {
        self.effects.push(Effect::Report(event));
    }

    /// For an announcement that has just voided an answer of its signer's: see
    /// [`KnownIncarnations`](bulkhead_protocol::incarnation::KnownIncarnations). If this is lost, the
    /// next answer is void as well.
    pub(super) fn show_to_its_signer(&mut self, announcement: Option<&Signed<NewIncarnation>>) {
        if let Some(announcement) = announcement {
            let request = Request::Superseded(Box::new(announcement.clone()));
            self.effects
                .push(Effect::Tell(announcement.signer, request));
        }
    }
}
