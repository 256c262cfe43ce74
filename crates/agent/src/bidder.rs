//! The agent's side of the cluster: getting admitted, following the calendar, and knowing what is
//! listed.

use crate::{
    archive::Archive, arrivals::Arrivals, page, problem::Problem, program::Description, results,
};
use anyhow::Result;
use axum::http::StatusCode;
use bulkhead_client::{Client, Config, Error, Event, Focus, Listing};
use bulkhead_host::Host;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Instant, Window};
use bulkhead_protocol::{
    bidder::{Calendar, Interest},
    ledger::OPEN_ROUNDS,
    timing,
};
use std::{
    convert::Infallible,
    io::{self, Write},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::watch;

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
    pub operators: usize,
    pub started: Instant,
    /// Whether a quorum has said that it does not know the key.
    pub is_unknown: AtomicBool,
    /// Counts whatever changes a bid's status, and new links, since we may have missed such a thing.
    pub bids_revision: Arc<AtomicU64>,
    pub arrivals: Arrivals,
    pub bidder: watch::Sender<Option<Arc<Bidder>>>,
}

/// What it has once the operators have welcomed it.
pub struct Bidder {
    pub host: Host,
    pub client: Client,
    pub description: Description,
    pub archive: Archive,
    pub focus: Focus,
    /// The first window whose results the agent is still waiting for. Those of earlier ones are in
    /// the archive, or are fetched when they are asked for.
    pub awaited: watch::Sender<Window>,
}

/// Writes as much as a start does, to a file that has no name.
fn try_a_start(home: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(home)?;
    file.write_all(page::as_one_file().as_bytes())?;
    file.sync_all()
}

impl AgentContext {
    pub fn new(host: Host, config: &Config) -> Self {
        let operators = config.cluster.operators.len();
        let started = host.now();
        Self {
            host,
            operators,
            started,
            is_unknown: AtomicBool::new(false),
            bids_revision: Arc::default(),
            arrivals: Arrivals::default(),
            bidder: watch::Sender::new(None),
        }
    }

    /// Waits a little for the welcome, so that a script may be started together with the agent.
    pub async fn bidder(&self) -> Result<Arc<Bidder>, Problem> {
        let mut bidder = self.bidder.subscribe();
        let welcomed = async { bidder.wait_for(Option::is_some).await.ok()?.clone() };
        if let Some(Some(bidder)) = self.host.timeout(TIMEOUT, welcomed).await {
            return Ok(bidder);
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
        let client = self.connect(config).await?;
        // One folder may serve in several deployments and clusters in turn, and with several keys.
        let cluster = client.roster().genesis().to_string();
        let deployment = client.welcome().deployment;
        let party = client.party().to_word();
        let archive = Archive::open(
            home.join(format!("archive-{}-d{deployment}-p{party}", &cluster[..16])),
            deployment,
            &focus,
        )?;
        let host = self.host.clone();
        let subject = client.clone();
        let description = host.compute(move || Description::of(&subject)).await?;
        let start = results::Start::find(&client, &archive).await?;
        let bidder = Arc::new(Bidder {
            host,
            client,
            description,
            archive,
            focus,
            awaited: watch::Sender::new(start.awaited),
        });
        self.bidder.send_replace(Some(bidder.clone()));
        tokio::select! {
            biased;
            error = self.restart_would_help(&bidder.client, home) => Err(error.into()),
            never = bidder.client.stay_ready() => Ok(never),
            outcome = bidder.follow_results(start.unread) => outcome,
        }
    }

    /// Ends once the journal has failed and a new agent could start. Until then only this one can
    /// resend the sheets that are pending.
    async fn restart_would_help(&self, client: &Client, home: &Path) -> Error {
        let error = client.stopped().await;
        loop {
            let home = home.to_owned();
            let tried = self.host.compute(move || try_a_start(&home)).await;
            if tried.is_ok() {
                return error;
            }
            self.host.sleep(timing::HEARTBEAT).await;
        }
    }

    /// The key may be admitted at any time, so this keeps asking.
    async fn connect(&self, config: Config) -> Result<Client, Error> {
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
            let outcome = Client::start(self.host.clone(), config.clone()).await;
            let is_unknown = matches!(outcome, Err(Error::Unknown));
            self.is_unknown.store(is_unknown, Relaxed);
            if !is_unknown {
                return outcome;
            }
            self.host.sleep(timing::HEARTBEAT).await;
        }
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
    fn calendar(&self) -> Calendar {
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

    /// Refuses a window that is known to be over, or that is too far ahead.
    pub async fn check_open(&self, window: Window) -> Result<(), Problem> {
        let open = || self.calendar().open;
        let is_ahead = || window.round >= open().round + OPEN_ROUNDS;
        if is_ahead() {
            self.host
                .timeout(TIMEOUT, self.client.calendar())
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

    /// All of an open round's auctions, as the operators list them now.
    pub async fn listing(&self, round: u64) -> Result<Listing, Problem> {
        let listing = self.client.auctions(round, Interest::All);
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
