//! The agent's side of the cluster: the only reader of rounds, and the only signer.
//!
//! This file gets the party admitted, and keeps its tasks running. [`reading`] and [`news`] bring the exchange's facts
//! into the store. [`sending`], `ordering` and [`standing`] sign.

pub mod account;
pub mod arrivals;
mod bid_files;
mod bids;
pub mod dozing;
mod drafts;
mod dropping;
mod feed;
mod listing;
pub mod loads;
pub mod lost_bids;
pub mod networks;
mod news;
mod ordering;
mod other_versions;
mod profiles;
mod reading;
mod restoring;
pub mod rounds;
pub mod sending;
pub mod standing;
pub mod status;
pub mod suspension;
pub mod terms;
mod tokens;
mod tombstones;
pub mod versions;

use crate::{
    model::{
        events::Event as Told,
        history::Summary,
        page::Page,
        problem::{Kind, Problem},
        program::Description,
        results::Results,
        state::{Change, State},
    },
    store::{Roll, Store},
};
use account::OwnAccount;
use anyhow::Result;
use arrivals::Arrivals;
use bulkhead_client::{Client, Config, Error, Event, Focus};
use bulkhead_host::Host;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Instant, Time, Window};
use bulkhead_protocol::{bidder::Calendar, ledger::OPEN_ROUNDS, timing};
use dozing::Attention;
use other_versions::OtherVersions;
use parking_lot::Mutex;
use profiles::ListedProfiles;
use reading::Wanted;
use standing::StandingBids;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    ops::Deref,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokens::TokenKeeper;
use tokio::sync::{RwLock, watch};
use tombstones::TombstoneKeeper;
use versions::Upgrade;

/// How long a request waits for the operators before it says that too few answer.
pub const TIMEOUT: Duration = Duration::from_secs(20);

/// Whose word a list is. The caller chooses, and the agent never gives one for the other.
#[derive(Clone, Copy)]
pub enum ListSource {
    /// A quorum of them, asked since the request came.
    Operators,
    /// What the agent has by now. It may be old, and it is all that there is in an outage.
    Unchecked,
}

/// For how long the agent runs.
#[derive(Clone, Copy, PartialEq)]
pub enum Duty {
    /// Until it is stopped. It bids by itself, and keeps ready to bid in an outage.
    Standing,
    /// For one command, which must sign nothing but what it is asked to.
    Errand,
}

/// The events of a page, by its market, its summary and the store's count of rewrites.
type DecodedPage = ((String, Summary, u64), Arc<[Told]>);

/// What the agent has from its first moment.
pub struct AgentContext {
    pub host: Host,
    pub store: Store,
    pub config: Config,
    pub arrivals: Arrivals,
    pub tokens: TokenKeeper,
    pub tombstones: TombstoneKeeper,
    pub account: Option<OwnAccount>,
    pub bidder: watch::Sender<Option<Arc<Bidder>>>,
    /// Tells whether the disk has room for all that a start writes. It blocks.
    pub could_start: OnceLock<Arc<dyn Fn() -> bool + Send + Sync>>,
    /// Why the webhook's last attempt has failed.
    pub webhook_failure: Mutex<Option<String>>,
    started: Instant,
    attention: Attention,
    /// Whether a quorum has said that it does not know the key.
    is_unknown: AtomicBool,
    /// Counts whatever changes a bid's status, and new links, since we may have missed such a thing.
    bids_revision: Arc<AtomicU64>,
    wanted: watch::Sender<Wanted>,
    last_page: Mutex<Option<DecodedPage>>,
    /// Held while a second client runs, since two for one market would open the same journals.
    other_market: tokio::sync::Mutex<()>,
}

/// What it has once the operators have welcomed it, as one version of the rule sees it.
pub struct Bidder {
    pub client: Client,
    pub description: Arc<Description>,
    /// That of this version. It names the owner's orders for it.
    pub first_round: u64,
    standing: Arc<StandingBids>,
    membership: Arc<Membership>,
}

/// What belongs to one version.
#[derive(Clone)]
struct Version {
    client: Client,
    description: Arc<Description>,
    standing: Arc<StandingBids>,
}

/// What all versions share: one party in one market.
pub struct Membership {
    pub host: Host,
    pub store: Store,
    pub upgrade: Upgrade,
    tombstones: TombstoneKeeper,
    attention: Attention,
    /// Those that have been needed so far, by their first rounds.
    versions: Mutex<BTreeMap<u64, Version>>,
    /// The first window whose results the agent is still waiting for. Those of earlier ones are in
    /// the store, or are fetched when they are asked for.
    pub awaited: watch::Sender<Window>,
    /// Names the cluster, the market and the party.
    market: String,
    focus: Focus,
    /// The window that took bids when the operators welcomed it.
    joined: Window,
    wanted: watch::Sender<Wanted>,
    other_versions: OtherVersions,
    empty_results: Mutex<BTreeMap<Window, Results>>,
    /// Shared while a bid is signed by hand. Standing bids are signed alone, so that they never replace one.
    signing: RwLock<()>,
    listed_profiles: ListedProfiles,
    known_terms: Mutex<terms::KnownTerms>,
    /// The window that was open when the party's rows were last asked for.
    loads_read_before: Mutex<Option<Window>>,
}

impl Deref for Bidder {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        &self.membership
    }
}

tokio::task_local! {
    /// The version that a request has named.
    pub static MEANT: String;
}

pub fn other_version() -> Problem {
    Problem::new(
        Kind::Outdated,
        "nothing was done, because that runs another version of the rule",
    )
}

/// Fails if the request has named another version than this.
fn check_meant(bidder: &Bidder) -> Result<(), Problem> {
    match MEANT.try_get() {
        Ok(meant) if meant != bidder.description.deployment => Err(other_version()),
        _ => Ok(()),
    }
}

/// In UTC, as RFC 3339 writes it.
fn format_time(time: Time) -> Result<String> {
    let time = jiff::Timestamp::from_microsecond(time.unix_micros.try_into()?)?;
    Ok(time.to_string())
}

impl AgentContext {
    /// `home` is the folder of the host's disk, if that is a real one.
    pub async fn open(host: Host, config: Config, home: Option<&Path>) -> Result<Self> {
        let store = Store::open(&host, config.first_key()).await?;
        let roll = home.map(|it| Roll::in_folder(it, config.first_key()));
        Self::on(host, config, store, roll.unwrap_or_default())
    }

    fn on(host: Host, config: Config, store: Store, roll: Roll) -> Result<Self> {
        Ok(Self {
            tokens: TokenKeeper::open(host.clone(), store.clone(), roll)?,
            tombstones: TombstoneKeeper::new(host.clone(), store.clone()),
            store,
            account: OwnAccount::of(&host, &config),
            started: host.now(),
            attention: Attention::new(&host),
            host,
            config,
            arrivals: Arrivals::default(),
            bidder: watch::Sender::new(None),
            is_unknown: AtomicBool::new(false),
            bids_revision: Arc::default(),
            wanted: watch::Sender::new(Wanted::NOTHING),
            last_page: Mutex::default(),
            could_start: OnceLock::new(),
            other_market: Default::default(),
            webhook_failure: Mutex::default(),
        })
    }

    /// Waits a little for the welcome, so that a script may be started together with the agent.
    pub async fn welcomed(&self) -> Result<Arc<Bidder>, Problem> {
        let mut bidder = self.bidder.subscribe();
        let welcomed = async { bidder.wait_for(Option::is_some).await.ok()?.clone() };
        if let Some(Some(bidder)) = self.host.timeout(TIMEOUT, welcomed).await {
            return Ok(bidder);
        }
        if let Some(account) = &self.account {
            account.check_no_removal_lost()?;
        }
        if self.is_unknown.load(Relaxed) {
            return Err(Problem::new(Kind::Unavailable, Error::Unknown.to_string()));
        }
        Err(Problem::unreachable())
    }

    /// Under the version of the earliest round that is open.
    pub async fn bidder(&self) -> Result<Arc<Bidder>, Problem> {
        let mut bidder = self.welcomed().await?;
        // The calendar may be ahead of the task that changes versions.
        let open = bidder.calendar().open.round;
        if bidder.client.rules().of(open).first_round > bidder.first_round {
            let present = self.host.timeout(TIMEOUT, bidder.under(open)).await;
            bidder = present.ok_or_else(Problem::unreachable)??;
        }
        check_meant(&bidder)?;
        Ok(bidder)
    }

    /// Under the version of this round.
    pub async fn bidder_in(&self, round: u64) -> Result<Arc<Bidder>, Problem> {
        let present = self.welcomed().await?;
        let bidder = self.host.timeout(TIMEOUT, present.under(round)).await;
        let bidder = bidder.ok_or_else(Problem::unreachable)??;
        // Nothing can be signed in a round that is over, so the present version may read any.
        let is_over = bidder.first_round < present.first_round;
        if !is_over || check_meant(&present).is_err() {
            check_meant(&bidder)?;
        }
        Ok(bidder)
    }

    /// Ends only if it cannot go on: the disk has failed, the account has replaced its keys, or the operators have
    /// certified two histories.
    pub async fn attend(&self, focus: Focus, duty: Duty) -> Result<Infallible> {
        loop {
            let client = self.join_when_admitted().await?;
            let Err(error) = tokio::select! {
                biased;
                error = self.restart_would_help(&client) => Err(error),
                outcome = end_with_key(&client) => outcome,
                outcome = Box::pin(self.serve(client.clone(), focus.clone(), duty)) => outcome,
            };
            // If the owner has removed a device from here, it must hear that this is done.
            if let (Some(Error::KeyReplaced), Some(account)) = (error.downcast_ref(), &self.account)
            {
                self.bidder.send_replace(None);
                account.at_rest().await;
            }
            // A new client can go on after a retired key. That ends each call under way with an error of its own.
            if !client.may_be_misled() {
                return Err(error);
            }
            self.bidder.send_replace(None);
            self.bids_revision.fetch_add(1, Relaxed);
        }
    }

    /// The key may be admitted at any time, so this keeps asking.
    async fn join_when_admitted(&self) -> Result<Client> {
        let revision = self.bids_revision.clone();
        let observer = Arc::new(move |_, event: Event| {
            if !matches!(event, Event::Resent { .. } | Event::Excerpt { .. }) {
                revision.fetch_add(1, Relaxed);
            }
        });
        let mut config = Config {
            observer: Some(observer),
            ..self.config.clone()
        };
        loop {
            let outcome = Client::start(self.host.clone(), config.clone()).await;
            let is_unknown = matches!(outcome, Err(Error::Unknown));
            let was_unknown = self.is_unknown.swap(is_unknown, Relaxed);
            if !is_unknown {
                let client = outcome?;
                match self.store.state().moves.get(&market_of(&client)) {
                    Some(successor) => config.deployment = successor.clone(),
                    None => return Ok(client),
                }
                continue;
            }
            if !was_unknown {
                tracing::warn!(
                    "waiting for the registrar or the administrators to admit this party to `{}`: {}",
                    config.deployment,
                    Error::Unknown
                );
            }
            if let Some(account) = &self.account {
                account.look_for_lost_key(&config).await?;
            }
            self.host.sleep(timing::HEARTBEAT).await;
        }
    }

    async fn serve(&self, client: Client, focus: Focus, duty: Duty) -> Result<Infallible> {
        let bidder = self.enter(&client, focus).await?;
        bidder.find_other_versions().await?;
        tokio::select! {
            biased;
            outcome = self.bid_under_each_version(bidder.clone(), duty) => outcome,
            outcome = bidder.read_on() => outcome,
            never = client.stay_ready_to_plan(), if duty == Duty::Standing => match never {},
            outcome = self.attend_other_versions(&bidder) => outcome,
            outcome = bidder.end_cancelled_drafts() => outcome,
        }
    }

    async fn bid_under_each_version(
        &self,
        mut bidder: Arc<Bidder>,
        duty: Duty,
    ) -> Result<Infallible> {
        loop {
            self.bidder.send_replace(Some(bidder.clone()));
            let round = tokio::select! {
                biased;
                round = bidder.await_next_version() => round,
                Err(error) = bidder.offer_successors() => return Err(error),
                Err(error) = self.keep_tombstones(&bidder) => return Err(error),
                Err(error) = bidder.place_standing_bids(), if duty == Duty::Standing => return Err(error),
                Err(error) = self.keep_backup(&bidder), if duty == Duty::Standing => return Err(error),
            };
            bidder = bidder.under(round).await?;
        }
    }

    async fn enter(&self, client: &Client, focus: Focus) -> Result<Arc<Bidder>> {
        let joined = client.calendar().await.open;
        let market = market_of(client);
        let ancestors = client.roster().lineage().0.iter();
        let entering = Change::Enter {
            market: market.clone(),
            first_round: client.welcome().since.round,
            lineage: ancestors
                .map(|it| it.first_void_round(joined.deployment))
                .collect(),
            position: Page::listing(joined.round).start(),
        };
        self.store.make(entering).await?;
        let editions = |state: &State| anyhow::Ok(state.market.give_editions(joined.round));
        self.store.change(editions).await?;
        let (round, stage) = self.store.state().market.history.next_stage();
        let unread = Window {
            round,
            stage,
            ..joined
        };
        let membership = Arc::new(Membership {
            host: self.host.clone(),
            store: self.store.clone(),
            upgrade: Upgrade::default(),
            tombstones: self.tombstones.clone(),
            attention: self.attention.clone(),
            versions: Mutex::default(),
            awaited: watch::Sender::new(reading::resume_at(unread, joined)),
            market,
            focus,
            joined,
            wanted: self.wanted.clone(),
            other_versions: OtherVersions::default(),
            empty_results: Mutex::default(),
            signing: RwLock::default(),
            listed_profiles: ListedProfiles::default(),
            known_terms: Mutex::default(),
            loads_read_before: Mutex::default(),
        });
        membership.under(client, joined.round).await
    }

    /// Ends once a write has failed and a new agent could start. Until then only this one can resend the sheets
    /// that are pending.
    async fn restart_would_help(&self, client: &Client) -> anyhow::Error {
        let error = tokio::select! {
            biased;
            error = client.stopped() => error.into(),
            error = self.store.failed() => error,
        };
        while let Some(could_start) = self.could_start.get().cloned()
            && !client.may_be_misled()
            && !self.host.compute(move || could_start()).await
        {
            self.host.sleep(timing::HEARTBEAT).await;
        }
        error
    }
}

/// Names the cluster, the market and the party.
fn market_of(client: &Client) -> String {
    let cluster = client.roster().origin().to_string();
    let party = client.party().to_word();
    format!("{cluster:.16}-d{}-p{party}", client.welcome().deployment)
}

/// Fails once the client's key is replaced. No operator answers it then, so whatever waits for one must watch this.
async fn end_with_key(client: &Client) -> Result<Infallible> {
    client.key_replaced().await;
    client.flush().await?;
    Err(Error::KeyReplaced.into())
}

impl Bidder {
    pub fn interface(&self) -> &Interface {
        self.client.engine().interface()
    }

    pub fn stages(&self) -> u8 {
        self.client.program().form.stages
    }

    pub fn window(&self, round: u64, stage: u8) -> Window {
        Window {
            deployment: self.client.welcome().deployment,
            round,
            stage,
        }
    }

    /// As the operators last told it.
    pub fn calendar(&self) -> Calendar {
        self.client
            .known_calendar()
            .expect("a bidder is made only once there is a calendar")
    }

    /// Set once the rule is retired.
    pub fn last_round(&self) -> Option<u64> {
        self.calendar().last_round
    }

    /// How much later than by the schedule a window closes, because of an outage.
    pub fn delay_of(&self, window: Window) -> Duration {
        self.calendar().delay_of(window)
    }

    /// When a window is due to close. One that is closed by hand has no time, and may close now.
    pub fn due_close(&self, window: Window) -> Time {
        match self.calendar().close_of(window) {
            Time::NEVER => self.client.exchange_time(),
            close => close,
        }
    }

    /// A revoked party gets no more receipts, so whatever it signed would stay pending until the close.
    fn check_not_revoked(&self) -> Result<(), Problem> {
        if self.client.is_revoked() {
            let reason = "nothing was sent, because the exchange has revoked this party; ask its administrators";
            return Err(Problem::new(Kind::Forbidden, reason));
        }
        Ok(())
    }

    /// For whatever has an input. The owner must have accepted the version that would release it.
    pub fn check_admitted(&self) -> Result<(), Problem> {
        self.check_not_revoked()?;
        let accepted = self.client.check_rule_accepted();
        accepted.map_err(|why| Problem::new(Kind::Conflict, format!("nothing was sent: {why}")))
    }

    /// Refuses a window that is known to be over, or that is too far ahead.
    pub async fn check_open(&self, window: Window) -> Result<(), Problem> {
        let open = || self.calendar().open;
        let is_ahead = || window.round >= open().round + OPEN_ROUNDS;
        if is_ahead() {
            self.host
                .timeout(TIMEOUT, self.calendar_for(window.round))
                .await
                .ok_or_else(Problem::unreachable)?;
        }
        let round = window.round;
        if let Some(last) = self.calendar().retired_before(round) {
            let reason =
                format!("round {round} will never open: the rule is retired after round {last}");
            return Err(Problem::new(Kind::Conflict, reason));
        }
        let open = open();
        let reason = if round < open.round {
            format!("round {round} has closed")
        } else if window < open {
            format!("this stage of round {round} has closed")
        } else if is_ahead() {
            format!("round {round} has not opened")
        } else {
            return Ok(());
        };
        Err(Problem::new(Kind::Conflict, reason))
    }

    /// Waits for a fresh calendar. If `round` is due to be open by the clock, that is one in which the
    /// round before has been agreed, since `status` offers rounds by the clock.
    async fn calendar_for(&self, round: u64) {
        let mut calendar = self.client.calendar().await;
        let is_within_reach = |open: Window| round < open.round + OPEN_ROUNDS;
        let is_due = || {
            self.client
                .current_window()
                .is_some_and(|(current, _)| is_within_reach(current))
        };
        while !is_within_reach(calendar.open) && is_due() {
            calendar = self.client.calendar_after(&calendar).await;
        }
    }
}
