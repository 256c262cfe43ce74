//! One party of a play, and when its client runs.
//!
//! A client holds a link to every operator, and its journals. If the limit on open files has room
//! for all, each party is *resident*: its client runs from start to end. If not, the less busy
//! parties are *visitors*, as an occasional bidder is in real life. A visitor waits for a turn,
//! starts its client from its own disk, does one thing and stops. That time counts in its wait for
//! results, and by the clock in its wait for receipts too.

use super::{Happening, Play};
use crate::departures::Departures;
use anyhow::Result;
use bulkhead_client::{Client, Config, Error};
use bulkhead_primitives::{Party, SecretKey};
use std::sync::{Arc, Weak};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// Two rounds' journals, and one more while pad keys or a folder are synced.
const JOURNALS: usize = 3;

/// How many clients fit in a limit on open files. An eighth of it is left for everything else.
pub fn clients_max(files_max: usize, operators: usize) -> usize {
    (files_max - files_max / 8) / (operators + JOURNALS)
}

pub(super) struct Member {
    pub party: Party,
    presence: Presence,
}

enum Presence {
    Resident(Arc<Visit>),
    Visitor {
        play: Arc<Play>,
        key: Box<SecretKey>,
        turns: Arc<Semaphore>,
        /// Errands that overlap share one visit, since two clients must not use one disk.
        current: Mutex<Weak<Visit>>,
    },
}

/// A running client. It stops when this and its clones are dropped.
pub(super) struct Visit {
    pub client: Client,
    pub departures: Departures,
    turn: Option<OwnedSemaphorePermit>,
}

impl Member {
    /// A resident, unless it is given turns to share.
    pub async fn join(
        play: Arc<Play>,
        party: Party,
        key: SecretKey,
        turns: Option<Arc<Semaphore>>,
    ) -> Result<Arc<Self>> {
        let presence = match turns {
            Some(turns) => Presence::Visitor {
                play,
                key: Box::new(key),
                turns,
                current: Mutex::default(),
            },
            None => Presence::Resident(Visit::begin(&play, party, key, None).await?),
        };
        Ok(Arc::new(Self { party, presence }))
    }

    pub fn resident(&self) -> Option<&Client> {
        match &self.presence {
            Presence::Resident(visit) => Some(&visit.client),
            Presence::Visitor { .. } => None,
        }
    }

    pub async fn visit(&self) -> Result<Arc<Visit>> {
        match &self.presence {
            Presence::Resident(visit) => Ok(visit.clone()),
            Presence::Visitor {
                play,
                key,
                turns,
                current,
            } => {
                let mut current = current.lock().await;
                if let Some(visit) = current.upgrade() {
                    return Ok(visit);
                }
                let turn = turns.clone().acquire_owned().await?;
                let key = SecretKey::clone(key);
                let visit = Visit::begin(play, self.party, key, Some(turn)).await?;
                *current = Arc::downgrade(&visit);
                Ok(visit)
            }
        }
    }
}

impl Visit {
    async fn begin(
        play: &Play,
        party: Party,
        key: SecretKey,
        turn: Option<OwnedSemaphorePermit>,
    ) -> Result<Arc<Self>> {
        let departures = Departures::default();
        let client = start_client(play, party, key, departures.clone()).await?;
        Ok(Arc::new(Self {
            client,
            departures,
            turn,
        }))
    }

    /// A visitor syncs its receipts before it goes, or its next client would send the sheets again.
    pub async fn wind_up(self: Arc<Self>) -> Result<()> {
        if self.turn.is_some() {
            self.client.flush().await?;
        }
        Ok(())
    }
}

async fn start_client(
    play: &Play,
    party: Party,
    key: SecretKey,
    departures: Departures,
) -> Result<Client> {
    let listener = play.listener.clone();
    let clock = play.host.clone();
    let config = Config {
        keep_rounds: 1,
        engine: Some(play.engine.clone()),
        checked: play.checked.clone(),
        observer: Some(Arc::new(move |party, event| {
            departures.note(&event, || clock.wall_clock());
            listener(Happening::Client { party, event })
        })),
        ..Config::new(play.cluster.clone(), play.program.name.clone(), key)
    };
    let host = (play.host_of)(party);
    loop {
        match Client::start(host.clone(), config.clone()).await {
            // The party is admitted, so those who deny it are behind.
            Err(Error::Unknown) => {}
            outcome => return Ok(outcome?),
        }
    }
}
