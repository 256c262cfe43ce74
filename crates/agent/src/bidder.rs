//! The agent's side of the cluster: getting admitted, following the calendar, and knowing what is listed.

use crate::{archive::Archive, problem::Problem, program::Description};
use anyhow::Result;
use axum::http::StatusCode;
use bulkhead_client::{Client, Config, Error, Event, Focus, Listing};
use bulkhead_host::Host;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Time, Window};
use bulkhead_protocol::{
    bidder::{Calendar, Interest},
    ledger::OPEN_ROUNDS,
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::watch;

/// How long a request waits for the operators before it says that too few answer.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// How long a quorum may be silent before the status says so.
pub const SILENCE: Duration = Duration::from_secs(4);
const CALENDAR_PAUSE: Duration = Duration::from_secs(1);
/// A round may gain auctions while it is open.
const LISTING_AGE_MAX: Duration = Duration::from_secs(5);

/// What the agent has from its first moment.
pub struct Seat {
    pub host: Host,
    pub operators: usize,
    pub started: Time,
    /// Whether a quorum has said that it does not know the key.
    pub is_unknown: AtomicBool,
    /// Counts whatever changes a bid's status.
    pub bids_revision: Arc<AtomicU64>,
    pub bidder: watch::Sender<Option<Arc<Bidder>>>,
}

/// What it has once the operators have welcomed it.
pub struct Bidder {
    pub host: Host,
    pub client: Client,
    pub description: Description,
    pub archive: Archive,
    /// The latest, and when it was heard.
    calendar: Mutex<(Calendar, Time)>,
    listings: Mutex<BTreeMap<u64, (Arc<Listing>, Time)>>,
}

impl Seat {
    pub fn new(host: Host, config: &Config) -> Self {
        let (operators, started) = (config.cluster.operators.len(), host.now());
        let (is_unknown, bids_revision, bidder) = Default::default();
        Self { host, operators, started, is_unknown, bids_revision, bidder }
    }

    /// Waits a little for the welcome, so that a script may be started together with the agent.
    pub async fn bidder(&self) -> Result<Arc<Bidder>, Problem> {
        let mut bidder = self.bidder.subscribe();
        let welcomed = async { bidder.wait_for(Option::is_some).await.ok()?.clone() };
        self.host.timeout(PATIENCE, welcomed).await.flatten().ok_or_else(|| {
            match self.is_unknown.load(Relaxed) {
                true => Problem::new(StatusCode::SERVICE_UNAVAILABLE, Error::Unknown.to_string()),
                false => Problem::unreachable(),
            }
        })
    }

    pub async fn attend(&self, config: Config, home: &Path, focus: Focus) -> Result<Infallible> {
        let client = self.connect(config).await?;
        // One key may serve in several deployments and clusters in turn.
        let (cluster, deployment) = (client.roster().genesis().to_string(), client.welcome().deployment);
        let archive =
            Archive::open(home.join(format!("archive-{}-d{deployment}", &cluster[..16])), deployment)?;
        let (host, subject) = (self.host.clone(), client.clone());
        let description = host.compute(move || Description::of(&subject)).await?;
        let calendar = client.calendar().await;
        let open = calendar.open;
        let (calendar, listings) = (Mutex::new((calendar, host.now())), Mutex::default());
        let bidder = Arc::new(Bidder { host, client, description, archive, calendar, listings });
        self.bidder.send_replace(Some(bidder.clone()));
        tokio::select! {
            biased;
            never = bidder.follow_calendar() => Ok(never),
            never = bidder.stay_ready() => Ok(never),
            outcome = bidder.follow_results(open, &focus) => outcome,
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
        let config = Config { observer: Some(observer), ..config };
        loop {
            let outcome = Client::start(self.host.clone(), config.clone()).await;
            let is_unknown = matches!(outcome, Err(Error::Unknown));
            self.is_unknown.store(is_unknown, Relaxed);
            if !is_unknown {
                return outcome;
            }
            self.host.sleep(CALENDAR_PAUSE).await;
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
        Window { deployment: self.client.welcome().deployment, round, stage }
    }

    pub fn is_in_touch(&self) -> bool {
        let is_heard = self.host.now().since(self.calendar.lock().1) < CALENDAR_PAUSE + SILENCE;
        is_heard && self.client.reachable().len() >= self.client.committee().quorum()
    }

    /// The window to bid in, and when it closes. The clock may move on from the first that is not agreed, but
    /// only as far as the operators take bids. `None` once a retired rule's last round is over.
    pub fn current(&self) -> Option<(Window, Time)> {
        let calendar = self.calendar.lock().0.clone();
        let open = calendar.open;
        let stages = self.stages();
        if calendar.retired_before(open.round).is_some() {
            return None;
        }
        let mut window = open;
        while calendar.close_of(window, stages) <= self.host.now()
            && window.next(stages).round < open.round + OPEN_ROUNDS
            && calendar.retired_before(window.next(stages).round).is_none()
        {
            window = window.next(stages);
        }
        Some((window, calendar.close_of(window, stages)))
    }

    /// Set once the rule is retired.
    pub fn last_round(&self) -> Option<u64> {
        self.calendar.lock().0.last_round
    }

    /// How much later than by the schedule a window closes, because of an outage.
    pub fn delay_of(&self, window: Window) -> Duration {
        self.calendar.lock().0.delay_of(window, self.stages())
    }

    /// Refuses a window that is known to be over, or that is too far ahead.
    pub async fn check_open(&self, window: Window) -> Result<(), Problem> {
        let open = || self.calendar.lock().0.open;
        let is_ahead = || window.round >= open().round + OPEN_ROUNDS;
        if is_ahead() {
            self.host.timeout(PATIENCE, self.read_calendar()).await.ok_or_else(Problem::unreachable)?;
        }
        let round = window.round;
        if let Some(last) = self.calendar.lock().0.retired_before(round) {
            let reason = format!("round {round} will never open: the rule is retired after round {last}");
            return Err(Problem::new(StatusCode::CONFLICT, reason));
        }
        let reason = match open() {
            open if round < open.round => format!("round {round} has closed"),
            open if window < open => format!("this stage of round {round} has closed"),
            _ if is_ahead() => format!("round {round} has not opened"),
            _ => return Ok(()),
        };
        Err(Problem::new(StatusCode::CONFLICT, reason))
    }

    /// An open round's auctions. While the operators are out of reach, an old listing has to do.
    pub async fn listing(&self, round: u64) -> Result<Arc<Listing>, Problem> {
        let known = self.listings.lock().get(&round).cloned();
        let patience = match &known {
            Some((listing, at)) if self.host.now().since(*at) < LISTING_AGE_MAX || !self.is_in_touch() => {
                return Ok(listing.clone());
            }
            Some(_) => SILENCE,
            None => PATIENCE,
        };
        let Some(mut listing) = self.host.timeout(patience, self.client.auctions(round, Interest::All)).await
        else {
            return known.map(|(listing, _)| listing).ok_or_else(Problem::unreachable);
        };
        // An auction is never taken off the list, but the operators that answered this time may be behind.
        listing.extend(known.into_iter().flat_map(|(known, _)| Arc::unwrap_or_clone(known)));
        let listing = Arc::new(listing);
        if !listing.is_empty() {
            self.listings.lock().insert(round, (listing.clone(), self.host.now()));
        }
        Ok(listing)
    }

    async fn read_calendar(&self) {
        let heard = self.client.calendar().await;
        let mut calendar = self.calendar.lock();
        let open = heard.open.max(calendar.0.open);
        // A retirement is final, though the operators that answered this time may be behind.
        let last_round = calendar.0.last_round.or(heard.last_round);
        *calendar = (Calendar { open, last_round, ..heard }, self.host.now());
        self.listings.lock().retain(|round, _| *round >= open.round);
    }

    async fn follow_calendar(&self) -> Infallible {
        loop {
            self.host.sleep(CALENDAR_PAUSE).await;
            self.host.timeout(SILENCE, self.read_calendar()).await;
        }
    }

    /// Prepares for each window as it opens. Bids can then be signed even while the cluster is out of reach,
    /// and those that a lost disk held are shown again.
    async fn stay_ready(&self) -> Infallible {
        let mut ready = None;
        loop {
            let Some((window, _)) = self.current() else { return std::future::pending().await };
            let preparing = async {
                self.listing(window.round).await.ok()?;
                self.client.take_stock(window).await;
                Some(window)
            };
            if ready != Some(window) {
                ready = self.host.timeout(PATIENCE, preparing).await.flatten();
            }
            self.host.sleep(CALENDAR_PAUSE).await;
        }
    }
}
