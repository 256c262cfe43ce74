//! How things stand: whether the cluster answers, and which window takes bids.

use super::{AgentContext, Bidder, suspension::Suspension};
use crate::model::{events::LostRound, history::Feed, state::Market, tokens::Colleague};
use bulkhead_primitives::{Committee, Time, Window};
use bulkhead_protocol::timing;
use serde::Serialize;
use std::sync::atomic::Ordering::Relaxed;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct Status {
    cluster: Reach,
    operators: Operators,
    /// Null until the operators have first answered, and again once a retired rule's last round is over.
    window: Option<OpenWindow>,
    /// The first round in which a load that is posted now can run. Null if this party may not post, or no such round will open.
    posting_round: Option<u64>,
    /// The first round that can have results for this party. Null until the operators have first answered.
    admitted_in_round: Option<u64>,
    /// Before this round, a device that has been removed from the account may have saved something. Usually 0.
    key_from_round: u64,
    /// Null unless the rule is retired. No round after this one will open.
    last_round: Option<u64>,
    /// The latest round in which this folder has signed. Null if all of that was settled before the agent started.
    last_signed_round: Option<u64>,
    /// The last window whose results can be asked for.
    latest_results: Option<PastWindow>,
    /// Changes whenever the status of some bid may have, and when a link to an operator is new. News of
    /// another folder's bid can be lost, so only a list shows which bids stand.
    bids_revision: u64,
    /// Changes whenever the party follows other auctions.
    following_revision: u64,
    /// It changes whenever a load may have.
    loads_revision: u64,
    /// The id of the latest award, or 0.
    latest_award: u64,
    /// False while the agent looks through rounds that it has missed, and until the operators have first answered.
    has_all_awards: bool,
    /// What the operators have lost in a disaster before this folder read it. No list has those awards.
    /// Results show such a stage with `"lost": true`. If it is the latest round, the terms of older loads are lost too,
    /// so those expire unsold and must be posted again. The agent asks for lost rounds again at each start.
    lost_rounds: Vec<LostRound>,
    /// The id of the latest event, or 0.
    latest_event: u64,
    /// The version of the rule that the earliest open round runs. Null until the operators have answered.
    deployment: Option<String>,
    /// A version that waits for the owner's acceptance. If it is the present one, nothing is sent until then.
    successor: Option<String>,
    /// The hash of the present rule, if it has taken the name of one that a refounding lost. Nothing is sent until the
    /// owner accepts it like a successor.
    unaccepted_rule: Option<String>,
    /// Null unless the registrar has ever suspended this party.
    suspension: Option<Suspension>,
    /// False for a party that was admitted by a bare key.
    has_account: bool,
    /// Whose token this request had. Null for the owner.
    colleague: Option<Colleague>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Reach {
    Connecting,
    Connected,
    /// Too few operators answer. Bids that are saved stay saved.
    Unreachable,
    /// The operators know no such deployment, or have not admitted this key to it.
    NotAdmitted,
    /// The administrators have revoked this party for good. It can send nothing more, and still read its results.
    Revoked,
}

#[derive(Serialize, ToSchema)]
struct Operators {
    total: usize,
    /// To how many there is a connection. One that hangs counts until its connection is given up.
    connected: usize,
    /// How many receipts save a bid, and how many signatures prove a result.
    needed: usize,
}

/// The stage and round that take bids now.
#[derive(Serialize, ToSchema)]
struct OpenWindow {
    round: u64,
    stage: u8,
    /// By the operators' clocks. Null if the operators close windows by hand.
    closes_in_ms: Option<u64>,
    /// How much later than by the schedule that is. It is 0 unless an outage has moved the close.
    close_moved_ms: u64,
}

#[derive(Serialize, ToSchema)]
struct PastWindow {
    round: u64,
    stage: u8,
}

impl AgentContext {
    pub fn status(&self, colleague: Option<Colleague>) -> Status {
        let bidder = self.bidder.borrow().clone();
        let bidder = bidder.as_deref();
        let cluster = match bidder {
            Some(bidder) if bidder.client.is_revoked() => Reach::Revoked,
            Some(bidder) if bidder.client.is_in_touch() => Reach::Connected,
            None if self.is_unknown.load(Relaxed) => Reach::NotAdmitted,
            None if self.host.now().since(self.started) < timing::STEP_TIMEOUT => Reach::Connecting,
            _ => Reach::Unreachable,
        };
        let has_all_awards = self.has_all_awards();
        let following_revision = bidder.map_or(0, Bidder::following_revision);
        let bids_revision = self.bids_revision.load(Relaxed);
        let operators = self.config.cluster.operators.len();
        let state = self.store.state();
        let Market { history, loads, .. } = &state.market;
        Status {
            cluster,
            operators: Operators {
                total: operators,
                connected: bidder.map_or(0, |bidder| bidder.client.reachable().len()),
                needed: Committee::of_size(operators).map_or(0, Committee::quorum),
            },
            window: bidder.and_then(Bidder::open_window),
            posting_round: bidder.and_then(Bidder::posting_round),
            admitted_in_round: bidder.map(|bidder| bidder.client.welcome().since.round),
            key_from_round: bidder.map_or(0, |bidder| bidder.client.first_round_of_key()),
            last_round: bidder.and_then(Bidder::last_round),
            last_signed_round: bidder.and_then(|bidder| bidder.client.last_signed_round()),
            latest_results: bidder
                .and_then(|bidder| bidder.awaited.borrow().previous(&*bidder.client.rules()))
                .map(|Window { round, stage, .. }| PastWindow { round, stage }),
            bids_revision,
            following_revision,
            // A load changes by a listing, or by a row in a sheet.
            loads_revision: loads.listed + bids_revision,
            latest_award: history.latest(Feed::Awards),
            has_all_awards,
            lost_rounds: history.lost().iter().cloned().collect(),
            latest_event: history.latest(Feed::Events),
            deployment: bidder.map(|bidder| bidder.description.deployment.clone()),
            successor: bidder
                .and_then(|bidder| bidder.upgrade.offer())
                .map(|offer| offer.deployment.clone()),
            unaccepted_rule: bidder
                .filter(|bidder| {
                    bidder.client.check_rule_accepted().is_err() && bidder.upgrade.offer().is_none()
                })
                .map(|bidder| bidder.description.hash.clone()),
            suspension: bidder.and_then(Bidder::suspension),
            has_account: self.account.is_some(),
            colleague,
        }
    }
}

impl Bidder {
    fn open_window(&self) -> Option<OpenWindow> {
        let (window, close) = self.client.current_window()?;
        let closes_in_ms = if close == Time::NEVER {
            None
        } else {
            Some(close.since(self.client.exchange_time()).as_millis() as u64)
        };
        let close_moved_ms = self.delay_of(window).as_millis() as u64;
        Some(OpenWindow {
            round: window.round,
            stage: window.stage,
            closes_in_ms,
            close_moved_ms,
        })
    }
}
