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
    successor::{MEANT, Upgrade},
    tokens::{Site, TOKENS_FILE, Tokens},
    tombstones::Tombstones,
};
use anyhow::{Context, Result};
use axum::http::StatusCode;
use bulkhead_client::{Client, Config, Error, Event, Focus, Listing};
use bulkhead_host::Host;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Instant, Window};
use bulkhead_protocol::{bidder::Calendar, ledger::OPEN_ROUNDS, timing};
use futures::{StreamExt, channel::mpsc, stream::FuturesUnordered};
use std::{
    collections::BTreeSet,
    convert::Infallible,
    fmt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{RwLock, watch};

/// How long a request waits for the operators before it says that too few answer.
pub const TIMEOUT: Duration = Duration::from_secs(20);

/// Between attempts to join a successor that has not admitted this party yet.
const ADMISSION_RETRY: Duration = Duration::from_secs(10);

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
    /// Under the latest version of the rule that the owner has accepted.
    pub bidder: watch::Sender<Option<Arc<Bidder>>>,
    pub awards: Arc<Awards>,
    pub events: Arc<Events>,
    pub webhook: Webhook,
    pub loads: Arc<Loads>,
    pub tokens: Tokens,
    pub tombstones: Arc<Tombstones>,
    pub account: Option<OwnAccount>,
    /// Set if other machines can reach the agent.
    pub site: OnceLock<Site>,
}

/// What it has once the operators have welcomed it.
pub struct Bidder {
    pub host: Host,
    pub client: Client,
    pub awards: Arc<Awards>,
    pub loads: Arc<Loads>,
    pub upgrade: Upgrade,
    pub description: Description,
    pub archive: Archive,
    pub focus: Focus,
    /// The first window whose results the agent is still waiting for. Those of earlier ones are in
    /// the archive, or are fetched when they are asked for.
    pub awaited: watch::Sender<Window>,
    pub start: results::Start,
    pub standing: StandingBids,
    pub tombstones: Arc<Tombstones>,
    pub following: Following,
    /// Shared while a bid is signed by hand. Standing bids are signed alone, so that they never replace one.
    pub signing: RwLock<()>,
    pub posting_cache: PostingCache,
    pub listed_profiles: ListedProfiles,
    pub events: Arc<Events>,
}

/// The agent's stay in one cluster, until that is refounded.
struct Attendance<'a> {
    context: &'a AgentContext,
    config: &'a Config,
    home: &'a Path,
    focus: &'a Focus,
    /// One for each version of the rule.
    clients: parking_lot::Mutex<Vec<Client>>,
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
        if let Ok(meant) = MEANT.try_get() {
            return Ok(meant);
        }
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
                clients: Default::default(),
            };
            let Err(error) = attendance.run().await;
            let needs_new_clients = attendance.end();
            // If the owner has removed a device from here, it must hear that this is done.
            if let (Some(Error::KeyReplaced), Some(account)) = (error.downcast_ref(), &self.account)
            {
                self.bidder.send_replace(None);
                account.at_rest().await;
            }
            if !needs_new_clients {
                return Err(error);
            }
            self.bidder.send_replace(None);
            self.awards.versions.clear();
            self.bids_revision.fetch_add(1, Relaxed);
        }
    }

    /// Gives the successor's name, once the owner has accepted it.
    async fn serve(&self, bidder: &Arc<Bidder>) -> Result<String> {
        self.bidder.send_replace(Some(bidder.clone()));
        tokio::select! {
            biased;
            never = bidder.client.keep_time() => match never {},
            never = bidder.client.stay_ready() => match never {},
            name = bidder.offer_successor() => Ok(name),
            Err(error) = bidder.place_standing_bids() => Err(error),
            Err(error) = self.tombstones.keep(self, bidder) => Err(error),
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
        let configured = self.join_when_admitted(&self.config.deployment).await?;
        let (found, others) = mpsc::unbounded();
        let mut reading = others.map(|it| self.read(it)).buffer_unordered(usize::MAX);
        tokio::select! {
            biased;
            outcome = self.read(configured.clone()) => outcome,
            Some(outcome) = reading.next() => outcome,
            outcome = self.bid_from(configured.clone()) => outcome,
            outcome = self.join_others(&configured, found) => outcome,
        }
    }

    /// Says whether new clients can go on, after a retired key. That ends each call
    /// under way with an error of its own, so the first error does not show it.
    fn end(self) -> bool {
        let clients = self.clients.into_inner();
        clients.iter().any(|it| it.may_be_misled())
    }

    /// Follows one version's results, whether or not the owner bids under it.
    async fn read(&self, bidder: Arc<Bidder>) -> Result<Infallible> {
        tokio::select! {
            biased;
            error = self.context.restart_would_help(&bidder.client, self.home) => Err(error.into()),
            outcome = end_with_key(&bidder.client) => outcome,
            outcome = bidder.follow_results() => outcome,
            outcome = bidder.follow_postings() => outcome,
            Err(error) = bidder.read_missed_rounds() => Err(error),
        }
    }

    /// Bids under one version of the rule until the owner accepts the next, and then under that.
    async fn bid_from(&self, mut bidder: Arc<Bidder>) -> Result<Infallible> {
        loop {
            bidder.review_acceptance().await?;
            let name = match bidder.certain_successor()? {
                Some(name) => name,
                None => self.context.serve(&bidder).await?,
            };
            bidder = self.context.awards.versions.await_named(&name).await;
        }
    }

    /// Joins each other version that admits the party, now or later.
    async fn join_others(
        &self,
        configured: &Bidder,
        found: mpsc::UnboundedSender<Arc<Bidder>>,
    ) -> Result<Infallible> {
        let versions = &self.context.awards.versions;
        let mut accepted = configured.certain_successor()?;
        while let Some(name) = accepted {
            let bidder = self.join_when_admitted(&name).await?;
            accepted = bidder.certain_successor()?;
            found.unbounded_send(bidder)?;
        }

        let mut names = BTreeSet::from_iter(configured.client.other_versions().await);
        let mut unusable = BTreeSet::new();
        loop {
            for name in &names {
                if versions.named(name).is_some() || unusable.contains(name) {
                    continue;
                }
                match self.join(name).await {
                    Ok(bidder) => {
                        bidder.cancel_loads_if_before(configured).await?;
                        found.unbounded_send(bidder)?;
                    }
                    Err(error) if matches!(error.downcast_ref(), Some(Error::Unknown)) => {}
                    // Whatever is wrong with another version's rule, the present one goes on.
                    Err(error)
                        if error.is::<Undescribed>()
                            || matches!(error.downcast_ref(), Some(Error::Program(_))) =>
                    {
                        tracing::error!("{name}: {error:#}; it may need a newer release");
                        unusable.insert(name.clone());
                    }
                    Err(error) => return Err(error),
                }
            }
            versions.note_complete();

            let attended = versions.so_far();
            let mut successors = FuturesUnordered::new();
            for bidder in &attended {
                successors.push(bidder.await_successor());
            }
            let unjoined = loop {
                match successors.next().await {
                    Some(name) if versions.named(&name).is_some() || unusable.contains(&name) => {}
                    Some(name) => break name,
                    None => std::future::pending().await,
                }
            };
            if names.insert(unjoined) {
                continue;
            }
            // A version that leaves the party out does not tell it of its own successor.
            let known = names.len();
            names.extend(configured.client.other_versions().await);
            if names.len() == known {
                self.context.host.sleep(ADMISSION_RETRY).await;
            }
        }
    }

    /// The key may be admitted at any time, so this keeps asking.
    async fn join_when_admitted(&self, name: &str) -> Result<Arc<Bidder>> {
        loop {
            let outcome = self.join(name).await;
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

    async fn join(&self, name: &str) -> Result<Arc<Bidder>> {
        let config = Config {
            deployment: name.into(),
            ..self.config.clone()
        };
        let client = Client::start(self.context.host.clone(), config).await?;
        self.clients.lock().push(client.clone());
        let opening = Box::pin(self.open_bidder(client.clone()));
        tokio::select! {
            biased;
            Err(error) = end_with_key(&client) => Err(error),
            outcome = opening => outcome,
        }
    }

    async fn open_bidder(&self, client: Client) -> Result<Arc<Bidder>> {
        let Self {
            context,
            home,
            focus,
            ..
        } = *self;
        // One folder may serve in several deployments and clusters in turn, and with several keys.
        let cluster = client.roster().origin().to_string();
        let deployment = client.welcome().deployment;
        let party = client.party().to_word();
        let archive = Archive::open(
            home.join(format!("archive-{}-d{deployment}-p{party}", &cluster[..16])),
            deployment,
            focus,
            client.roster().clone(),
        )?;
        let host = context.host.clone();
        let subject = client.clone();
        let description = host
            .compute(move || Description::of(&subject))
            .await
            .context(Undescribed)?;
        let former_rule = Rule::displace_in(&archive, &client).await?;
        let standing = StandingBids::open(archive.standing_bids_file())?;
        let following = Following::open(archive.following_file(), &client)?;
        let start = results::Start::find(&client, &archive).await?;
        let posting_cache = PostingCache::open(self.home, &client).await?;
        let bidder = Arc::new(Bidder {
            host,
            client,
            awards: context.awards.clone(),
            loads: context.loads.clone(),
            upgrade: Upgrade::default(),
            description,
            archive,
            focus: focus.clone(),
            awaited: watch::Sender::new(start.awaited),
            start,
            standing,
            tombstones: context.tombstones.clone(),
            following,
            signing: RwLock::default(),
            posting_cache,
            listed_profiles: ListedProfiles::default(),
            events: context.events.clone(),
        });
        bidder.take_up_awards().await?;
        bidder.void_for_loads().await?;
        bidder.take_archive_from(former_rule).await?;
        context.awards.versions.add(&bidder);
        Ok(bidder)
    }
}

/// Fails once the client's key is replaced. No operator answers it then, so whatever waits for one must watch this.
async fn end_with_key(client: &Client) -> Result<Infallible> {
    client.key_replaced().await;
    client.flush().await?;
    Err(Error::KeyReplaced.into())
}

/// A rule that this release can run, but not explain to its owner.
#[derive(Debug)]
struct Undescribed;

impl fmt::Display for Undescribed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("cannot describe the rule")
    }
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
        self.calendar().delay_of(window, self.client.program())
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
