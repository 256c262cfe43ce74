//! What keeps a backup from reviving a standing bid or a token: rule RP5 of `docs/protocol/inputs.md`.
//!
//! No folder can tell by itself that it is a snapshot. So whatever ends here leaves a *tombstone* with the operators.
//! A folder reads those of every round that it has missed before it places a standing bid, or lets a colleague in.

use crate::{
    bidder::{AgentContext, Bidder, TIMEOUT},
    files,
    problem::Problem,
};
use anyhow::Result;
use bulkhead_client::Fate;
use bulkhead_host::Host;
use bulkhead_protocol::{series::Tombstone, timing};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{Mutex, watch};

/// In the [party's folder](AgentContext::party_folder).
const FILE: &str = "tombstones.json";
/// How many missed rounds are read at once.
const ROUNDS_AT_ONCE: usize = 32;
/// A removal holds in this folder at once. So in an outage its answer waits no longer than this for the operators.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Stored {
    /// `None` if the folder has nothing that could have ended, or has never reached the operators with it.
    position: Option<Position>,
    /// The names of what has ended here, until their tombstones are saved.
    unsent: BTreeSet<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Position {
    /// The cluster and the deployment whose rounds these are.
    market: String,
    /// The first round that may have a tombstone which has not been applied.
    round: u64,
}

pub struct Tombstones {
    file: PathBuf,
    stored: Arc<Mutex<Stored>>,
    /// How many are unsent.
    unsent: watch::Sender<usize>,
    /// The latest round that this process has read, with all before it.
    read: watch::Sender<Option<u64>>,
    /// Whether a token of this folder can have been revoked since it was written.
    may_be_behind: bool,
    /// Counts what the folder has been given to guard.
    additions: watch::Sender<()>,
}

impl Tombstones {
    pub fn open(party_folder: &Path) -> Result<Self> {
        let file = party_folder.join(FILE);
        let stored: Stored = files::read_checked_blocking(&file)?.unwrap_or_default();
        Ok(Self {
            file,
            unsent: watch::Sender::new(stored.unsent.len()),
            read: watch::Sender::new(None),
            may_be_behind: stored.position.is_some(),
            additions: watch::Sender::new(()),
            stored: Arc::new(Mutex::new(stored)),
        })
    }

    /// This must come before the thing's own removal, so that no crash leaves the one without the other.
    pub async fn add(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        self.change(|stored| stored.unsent.extend(names)).await
    }

    /// For a new standing bid or token.
    pub fn note_addition(&self) {
        self.additions.send_replace(());
    }

    pub async fn until_saved(&self) {
        let mut unsent = self.unsent.subscribe();
        unsent.wait_for(|count| *count == 0).await.ok();
    }

    /// Waits a little for [`Self::until_saved`], if the operators have ever answered.
    pub async fn give_time_to_save(&self, host: &Host) {
        if self.read.borrow().is_some() {
            host.timeout(PATIENCE, self.until_saved()).await;
        }
    }

    /// Whether all tombstones of the rounds before this one have been applied.
    pub fn has_read_before(&self, round: u64) -> bool {
        *self.read.borrow() >= Some(round)
    }

    /// Fails until this process knows which tokens have been revoked.
    pub async fn check_caught_up(&self, host: &Host) -> Result<(), Problem> {
        if !self.may_be_behind {
            return Ok(());
        }
        let mut read = self.read.subscribe();
        let reading = async { read.wait_for(Option::is_some).await.is_ok() };
        let has_read = host.timeout(TIMEOUT, reading).await;
        has_read.map(drop).ok_or_else(Problem::unreachable)
    }

    async fn change(&self, edit: impl FnOnce(&mut Stored)) -> Result<()> {
        let mut stored = self.stored.clone().lock_owned().await;
        let mut next = stored.clone();
        edit(&mut next);
        if next != *stored {
            stored = files::replace_checked(self.file.clone(), stored, next).await?;
        }
        self.unsent.send_replace(stored.unsent.len());
        Ok(())
    }

    async fn note_position(&self, market: &str, round: Option<u64>) -> Result<()> {
        let market = market.to_owned();
        let position = round.map(|round| Position { market, round });
        self.change(|stored| stored.position = position).await
    }

    /// Ends only if the disk fails.
    pub async fn keep(&self, context: &AgentContext, bidder: &Bidder) -> Result<Infallible> {
        tokio::select! {
            biased;
            outcome = self.keep_reading(context, bidder) => outcome,
            outcome = self.keep_sending(bidder) => outcome,
        }
    }

    async fn keep_sending(&self, bidder: &Bidder) -> Result<Infallible> {
        let client = &bidder.client;
        let mut unsent = self.unsent.subscribe();
        loop {
            unsent.wait_for(|count| *count > 0).await.ok();
            let names = self.stored.lock().await.unsent.clone();
            let tombstones = Vec::from_iter(names.iter().map(|it| client.tombstone_of(it)));
            let sending = async {
                let window = bidder.calendar().open;
                for ticket in client.send_tombstones(window, &tombstones).await.ok()? {
                    let verdict = ticket.verdict().await.ok()?;
                    (verdict.fate == Fate::Saved).then_some(())?;
                }
                Some(())
            };
            if sending.await.is_some() {
                let forget = |stored: &mut Stored| stored.unsent.retain(|it| !names.contains(it));
                self.change(forget).await?;
            } else {
                // Most often it was late, and goes into the next window.
                bidder.host.sleep(timing::HEARTBEAT).await;
            }
        }
    }

    async fn keep_reading(&self, context: &AgentContext, bidder: &Bidder) -> Result<Infallible> {
        let client = &bidder.client;
        let market = format!(
            "{}-d{}",
            client.roster().origin(),
            client.welcome().deployment
        );
        let position = self.stored.lock().await.position.clone();
        let position = position.filter(|it| it.market == market);
        let mut first = position.map_or(bidder.start.awaited.round, |it| it.round);
        let mut additions = self.additions.subscribe();
        loop {
            additions.mark_unchanged();
            let calendar = bidder.calendar();
            let open = calendar.open.round;
            let has_tokens = !context.tokens.is_empty().await;
            let has_standing_bids = !bidder.standing.is_empty().await;
            if has_tokens || has_standing_bids {
                // Where the results are read may no longer say where to begin, and a token must be known to need this.
                if first < open || has_tokens {
                    self.note_position(&market, Some(first)).await?;
                }
                let last = calendar.last_round.map_or(open, |it| it.min(open));
                let rounds = stream::iter(first.min(last)..=last);
                let mut found = rounds
                    .map(|it| client.tombstones(it))
                    .buffered(ROUNDS_AT_ONCE);
                while let Some(tombstones) = found.next().await {
                    apply(&tombstones, context, bidder).await?;
                }
                if first < open {
                    self.note_position(&market, Some(open)).await?;
                }
            } else {
                self.note_position(&market, None).await?;
            }
            first = open;
            if self.read.send_replace(Some(open)) != Some(open) {
                bidder.standing.look_again();
            }
            tokio::select! {
                biased;
                _ = client.calendar_after(&calendar) => {}
                _ = additions.changed() => {}
            }
        }
    }
}

async fn apply(found: &BTreeSet<Tombstone>, context: &AgentContext, bidder: &Bidder) -> Result<()> {
    if found.is_empty() {
        return Ok(());
    }
    let has_ended = |name: &str| found.contains(&bidder.client.tombstone_of(name));
    context.tokens.revoke_if(has_ended).await?;
    bidder.standing.supersede_if(has_ended).await
}
