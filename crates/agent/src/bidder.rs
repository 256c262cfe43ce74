//! The agent's side of the cluster: getting admitted, following the calendar, and knowing what is
//! listed.

use crate::{
    account::OwnAccount,
    archive::Archive,
    arrivals::Arrivals,
    awards::{AWARDS_FOLDER, Awards},
    consent::Rule,
    events::{Events, Webhook},
    files,
    following::Following,
    platform,
    postings::{PostingCache, loads::Loads},
    problem::Problem,
    profiles::ListedProfiles,
    program::Description,
    results,
    standing::StandingBids,
    successor::{self, Upgrade},
    tokens::{Site, TOKENS_FILE, Tokens},
    tombstones::Tombstones,
};
use anyhow::{Context, Result};
use axum::http::StatusCode;
use bulkhead_client::{Client, Config, Error, Event, Focus, Listing};
use bulkhead_host::Host;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Digest, Instant, Window};
use bulkhead_protocol::{bidder::Calendar, ledger::OPEN_ROUNDS, timing};
use serde_json::Value;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{RwLock, watch};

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

/// What the agent has from its first moment.
pub struct AgentContext {
    pub host: Host,
    pub home: PathBuf,
    /// In `home`. It has what belongs to this key under every version of the rule.
    pub party_folder: PathBuf,
    pub operators: usize,
    pub started: Instant,
    /// Whether a quorum has said that it does not know the key.
    pub is_unknown: AtomicBool,
    /// Counts whatever changes a bid's status, and new links, since we may have missed such a thing.
    pub bids_revision: Arc<AtomicU64>,
    pub arrivals: Arrivals,
    /// Under the version of the earliest round that is open.
    pub bidder: watch::Sender<Option<Arc<Bidder>>>,
    pub awards: Arc<Awards>,
    pub events: Arc<Events>,
    pub webhook: Webhook,
    pub loads: Arc<Loads>,
    pub tokens: Tokens,
    pub tombstones: Arc<Tombstones>,
    pub account: Option<OwnAccount>,
    /// For a client of a deployment that the folder has left. Only one at a time may have its journals.
    pub visitor: tokio::sync::Mutex<Config>,
    /// Set if other machines can reach the agent.
    pub site: OnceLock<Site>,
}

/// What it has once the operators have welcomed it, as one version of the rule sees it.
pub struct Bidder {
    pub client: Client,
    pub description: Arc<Description>,
    pub standing: Arc<StandingBids>,
    pub following: Arc<Following>,
    deployment: Arc<Deployment>,
}

/// What belongs to one version.
#[derive(Clone)]
struct Version {
    client: Client,
    description: Arc<Description>,
    standing: Arc<StandingBids>,
    following: Arc<Following>,
}

/// What all versions share.
pub struct Deployment {
    pub host: Host,
    pub awards: Arc<Awards>,
    pub loads: Arc<Loads>,
    pub upgrade: Upgrade,
    /// Those that have been needed so far, by their digests.
    versions: tokio::sync::Mutex<BTreeMap<Digest, Version>>,
    pub archive: Archive,
    pub focus: Focus,
    /// The first window whose results the agent is still waiting for. Those of earlier ones are in
    /// the archive, or are fetched when they are asked for.
    pub awaited: watch::Sender<Window>,
    pub start: results::Start,
    pub tombstones: Arc<Tombstones>,
    /// Shared while a bid is signed by hand. Standing bids are signed alone, so that they never replace one.
    pub signing: RwLock<()>,
    pub posting_cache: PostingCache,
    pub listed_profiles: ListedProfiles,
    pub events: Arc<Events>,
}

impl std::ops::Deref for Bidder {
    type Target = Deployment;

    fn deref(&self) -> &Deployment {
        &self.deployment
    }
}

/// The agent's stay in one cluster, until that is refounded.
struct Attendance<'a> {
    context: &'a AgentContext,
    config: &'a Config,
    home: &'a Path,
    focus: &'a Focus,
    client: OnceLock<Client>,
}

impl AgentContext {
    pub fn open(host: Host, config: &Config, home: &Path) -> Result<Self> {
        let operators = config.cluster.operators.len();
        let started = host.now();
        // One folder may serve with several parties in turn. Each goes by its first key.
        let first_key = config.former_keys.last().unwrap_or(&config.key);
        let key = first_key.public().to_string();
        let party_folder = home.join(format!("party-{}", &key[..16]));
        files::list_private_folder(&party_folder)?;
        let awards = Arc::new(Awards::open(party_folder.join(AWARDS_FOLDER))?);
        let events = Arc::new(Events::open(&party_folder, awards.clone())?);
        Ok(Self {
            account: OwnAccount::of(&host, config),
            visitor: Config {
                observer: None,
                ..config.clone()
            }
            .into(),
            host,
            home: home.into(),
            operators,
            started,
            is_unknown: AtomicBool::new(false),
            bids_revision: Arc::default(),
            arrivals: Arrivals::default(),
            bidder: watch::Sender::new(None),
            awards,
            loads: Arc::new(Loads::open(&party_folder, first_key, events.clone())?),
            webhook: Webhook::open(&party_folder, events.latest())?,
            events,
            tokens: Tokens::open(party_folder.join(TOKENS_FILE))?,
            tombstones: Arc::new(Tombstones::open(&party_folder)?),
            party_folder,
            site: OnceLock::new(),
        })
    }

    /// Waits a little for the welcome, so that a script may be started together with the agent.
    pub async fn bidder(&self) -> Result<Arc<Bidder>, Problem> {
        let bidder = self.welcomed().await?;
        successor::check_meant(&bidder)?;
        Ok(bidder)
    }

    /// Under the version of this round.
    pub async fn bidder_in(&self, round: u64) -> Result<Arc<Bidder>, Problem> {
        let present = self.welcomed().await?;
        let bidder = self.host.timeout(TIMEOUT, present.under(round)).await;
        let bidder = bidder.ok_or_else(Problem::unreachable)??;
        // Nothing can be signed in a round that is over, so the present version may read any.
        let is_over = bidder.first_round() < present.first_round();
        if !is_over || successor::check_meant(&present).is_err() {
            successor::check_meant(&bidder)?;
        }
        Ok(bidder)
    }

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
            return Err(Problem::new(
                StatusCode::SERVICE_UNAVAILABLE,
                Error::Unknown.to_string(),
            ));
        }
        Err(Problem::unreachable())
    }

    pub async fn attend(&self, config: Config, home: &Path, focus: Focus) -> Result<Infallible> {
        let revision = self.bids_revision.clone();
        let observer = Arc::new(move |_, event: Event| {
            if !matches!(event, Event::Resent { .. } | Event::Excerpt { .. }) {
                revision.fetch_add(1, Relaxed);
            }
        });
        let config = Config {
            observer: Some(observer),
            ..config
        };
        loop {
            let attendance = Attendance {
                context: self,
                config: &config,
                home,
                focus: &focus,
                client: OnceLock::new(),
            };
            let Err(error) = attendance.run().await;
            let needs_new_client = attendance.end();
            // If the owner has removed a device from here, it must hear that this is done.
            if let (Some(Error::KeyReplaced), Some(account)) = (error.downcast_ref(), &self.account)
            {
                self.bidder.send_replace(None);
                account.at_rest().await;
            }
            if !needs_new_client {
                return Err(error);
            }
            self.bidder.send_replace(None);
            *self.awards.bidder.lock() = Weak::new();
            self.bids_revision.fetch_add(1, Relaxed);
        }
    }

    /// Bids under each version of the rule in turn, while its rounds are open.
    async fn serve(&self, mut bidder: Arc<Bidder>) -> Result<Infallible> {
        loop {
            *self.awards.bidder.lock() = Arc::downgrade(&bidder);
            self.bidder.send_replace(Some(bidder.clone()));
            let round = tokio::select! {
                           biased;
                           round = bidder.await_next_version() => round,
                           Err(error) = bidder.offer_successors() => return Err(error),
                           Err(error) = bidder.follow_postings() => return Err(error),
                           Err(error) = bidder.place_standing_bids() => return Err(error),
            Err(error) = self.tombstones.keep(self, &bidder) => return Err(error),
                       };
            bidder = bidder.under(round).await?;
        }
    }

    /// Ends once the journal has failed and a new agent could start. Until then only this one can
    /// resend the sheets that are pending.
    async fn restart_would_help(&self, client: &Client, home: &Path) -> Error {
        let error = client.stopped().await;
        loop {
            let home = home.to_owned();
            if self
                .host
                .compute(move || platform::could_start(&home))
                .await
            {
                return error;
            }
            self.host.sleep(timing::HEARTBEAT).await;
        }
    }
}

impl Attendance<'_> {
    async fn run(&self) -> Result<Infallible> {
        let bidder = self.join_when_admitted().await?;
        let client = &bidder.client;
        tokio::select! {
            biased;
            error = self.context.restart_would_help(client, self.home) => Err(error.into()),
            outcome = end_with_key(client) => outcome,
            outcome = bidder.follow_results() => outcome,
            Err(error) = bidder.read_missed_rounds() => Err(error),
            never = client.keep_time() => match never {},
            never = client.stay_ready() => match never {},
            outcome = self.context.serve(bidder.clone()) => outcome,
        }
    }

    /// Says whether a new client can go on, after a retired key. That ends each call
    /// under way with an error of its own, so the first error does not show it.
    fn end(self) -> bool {
        self.client.get().is_some_and(Client::may_be_misled)
    }

    /// The key may be admitted at any time, so this keeps asking.
    async fn join_when_admitted(&self) -> Result<Arc<Bidder>> {
        let name = &self.config.deployment;
        loop {
            let outcome = self.join().await;
            let is_unknown = outcome
                .as_ref()
                .is_err_and(|it| matches!(it.downcast_ref(), Some(Error::Unknown)));
            let was_unknown = self.context.is_unknown.swap(is_unknown, Relaxed);
            if !is_unknown {
                return outcome;
            }
            if !was_unknown {
                tracing::warn!(
                    "waiting for the registrar or the administrators to admit this party to `{name}`: {}",
                    Error::Unknown
                );
            }
            if let Some(account) = &self.context.account {
                account.look_for_lost_key(self.config).await?;
            }
            self.context.host.sleep(timing::HEARTBEAT).await;
        }
    }

    async fn join(&self) -> Result<Arc<Bidder>> {
        let mut config = self.config.clone();
        let client = loop {
            let client = Client::start(self.context.host.clone(), config.clone()).await?;
            match accepted_in_format_12(&self.archive_folder(&client))? {
                Some(successor) => config.deployment = successor,
                None => break client,
            }
        };
        self.client.set(client.clone()).ok();
        let opening = Box::pin(self.open_bidder(client.clone()));
        tokio::select! {
            biased;
            Err(error) = end_with_key(&client) => Err(error),
            outcome = opening => outcome,
        }
    }

    /// One folder may serve in several deployments and clusters in turn, and with several keys.
    fn archive_folder(&self, client: &Client) -> PathBuf {
        let cluster = client.roster().origin().to_string();
        let deployment = client.welcome().deployment;
        let party = client.party().to_word();
        let name = format!("archive-{}-d{deployment}-p{party}", &cluster[..16]);
        self.home.join(name)
    }

    async fn open_bidder(&self, client: Client) -> Result<Arc<Bidder>> {
        let Self { context, focus, .. } = *self;
        let archive = Archive::open(
            self.archive_folder(&client),
            client.welcome().deployment,
            focus,
            client.roster().clone(),
        )?;
        let start = results::Start::find(&client, &archive).await?;
        let posting_cache = PostingCache::open(self.home, &client).await?;
        let deployment = Arc::new(Deployment {
            host: context.host.clone(),
            awards: context.awards.clone(),
            loads: context.loads.clone(),
            upgrade: Upgrade::default(),
            versions: Default::default(),
            archive,
            focus: focus.clone(),
            awaited: watch::Sender::new(start.awaited),
            start,
            tombstones: context.tombstones.clone(),
            signing: RwLock::default(),
            posting_cache,
            listed_profiles: ListedProfiles::default(),
            events: context.events.clone(),
        });
        let bidder = deployment.under(&client, start.open.round).await?;
        bidder.take_up_awards().await?;
        Ok(bidder)
    }
}

/// In format 12 a new version was another deployment, and the owner may have moved on to it.
pub(crate) fn accepted_in_format_12(archive: &Path) -> Result<Option<String>> {
    let accepted = files::read_checked_blocking::<Value>(&archive.join("successor.json"))?;
    let accepted = accepted.unwrap_or_default();
    let name = accepted
        .as_str()
        .or(accepted["rule"]["deployment"].as_str());
    Ok(name.map(str::to_owned))
}

/// Fails once the client's key is replaced. No operator answers it then, so whatever waits for one must watch this.
async fn end_with_key(client: &Client) -> Result<Infallible> {
    client.key_replaced().await;
    client.flush().await?;
    Err(Error::KeyReplaced.into())
}

impl Deployment {
    /// It waits for the operators only to fetch a version for the first time. Of a round that has not opened,
    /// it gives the latest that is known.
    async fn under(self: &Arc<Self>, client: &Client, round: u64) -> Result<Arc<Bidder>> {
        let rule = client.rules().of(round);
        let view = |version: &Version| {
            let Version {
                client,
                description,
                standing,
                following,
            } = version.clone();
            Arc::new(Bidder {
                client,
                description,
                standing,
                following,
                deployment: self.clone(),
            })
        };
        if let Some(version) = self.versions.lock().await.get(&rule.program) {
            return Ok(view(version));
        }
        let client = client.under_program(rule.program).await?;
        let description = describe(&self.host, &client).await?;
        let mut versions = self.versions.lock().await;
        if let Some(version) = versions.get(&rule.program) {
            return Ok(view(version));
        }
        let files = self.archive.files_of_version(rule.first_round);
        let former_rule = Rule::displace_in(&files, &client).await?;
        let version = Version {
            description: Arc::new(description),
            standing: Arc::new(StandingBids::open(files.standing_bids.clone())?),
            following: Arc::new(Following::open(files.following.clone(), &client)?),
            client,
        };
        let bidder = view(&version);
        bidder.void_for_loads().await?;
        bidder.take_files_from(&files, former_rule).await?;
        versions.insert(rule.program, version);
        Ok(bidder)
    }
}

pub async fn describe(host: &Host, client: &Client) -> Result<Description> {
    let subject = client.clone();
    let describing = host.compute(move || Description::of(&subject));
    describing
        .await
        .context("cannot describe the rule; it may need a newer release")
}

impl Bidder {
    /// The same under the version of this round.
    pub async fn under(&self, round: u64) -> Result<Arc<Self>> {
        Box::pin(self.deployment.under(&self.client, round)).await
    }

    /// The same, once that is certain. This waits for the round to open.
    pub async fn under_opened(&self, round: u64) -> Result<Arc<Self>> {
        self.client.sharding(round).await;
        self.under(round).await
    }

    /// The rounds of this version. The end is `None` until another follows.
    pub fn rounds(&self) -> (u64, Option<u64>) {
        let rules = self.client.rules();
        let mut versions = rules.versions().iter();
        let own = versions.find(|it| it.program == self.client.program_digest());
        (
            own.map_or(0, |it| it.first_round),
            versions.next().map(|it| it.first_round),
        )
    }

    pub fn first_round(&self) -> u64 {
        self.rounds().0
    }

    /// Gives the earliest open round, once that runs a later version.
    async fn await_next_version(&self) -> u64 {
        let mut calendar = self.calendar();
        while calendar.rules.of(calendar.open.round).first_round <= self.first_round() {
            calendar = self.client.calendar_after(&calendar).await;
        }
        calendar.open.round
    }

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

    /// A revoked party gets no more receipts, so whatever it signed would stay pending until the close.
    pub fn check_admitted(&self) -> Result<(), Problem> {
        if self.client.is_revoked() {
            let reason = "nothing was sent, because the exchange has revoked this party; ask its administrators";
            return Err(Problem::new(StatusCode::FORBIDDEN, reason));
        }
        let accepted = self.client.check_rule_accepted();
        accepted
            .map_err(|why| Problem::new(StatusCode::CONFLICT, format!("nothing was sent: {why}")))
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
            return Err(Problem::new(StatusCode::CONFLICT, reason));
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
        Err(Problem::new(StatusCode::CONFLICT, reason))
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

    /// An open round's followed auctions, as the operators list them now.
    pub async fn listing(&self, round: u64) -> Result<Listing, Problem> {
        let listing = self.client.followed_auctions(round);
        let listing = self.host.timeout(TIMEOUT, listing).await;
        listing.ok_or_else(Problem::unreachable)
    }

    /// Those of these auctions that are listed. It needs the operators only if it does not know them all.
    pub async fn listed_among(
        &self,
        round: u64,
        auctions: &[AuctionId],
    ) -> Result<Listing, Problem> {
        let listing = self.client.listed_among(round, auctions);
        let listing = self.host.timeout(TIMEOUT, listing).await;
        listing.ok_or_else(Problem::unreachable)
    }
}
