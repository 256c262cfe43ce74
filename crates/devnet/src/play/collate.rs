//! Putting together what each party heard.

use super::{Happening, Play, PlayedRound, crowd::CrowdRound, sending::Bidding};
use crate::report::Waits;
use anyhow::{Context, Result, ensure};
use bulkhead_client::{Client, Ending, Focus, Opened, Published};
use bulkhead_engine::Engine;
use bulkhead_language::interpreter::Verdict;
use bulkhead_primitives::{AuctionId, Party, Time, Window};
use bulkhead_workload::{Listing, ResultRow};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// What some parties sent and heard in one round.
#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    pub bidding: Bidding,
    pub stages: Vec<Heard>,
}

impl Part {
    /// Adds the part of other parties.
    pub fn add(&mut self, other: Self) {
        self.bidding = Bidding::sum(vec![std::mem::take(&mut self.bidding), other.bidding]);
        for (ours, theirs) in self.stages.iter_mut().zip(other.stages) {
            ours.results.extend(theirs.results);
            ours.lag.add(&theirs.lag);
        }
    }
}

/// One window's results.
#[derive(Serialize, Deserialize)]
pub(super) struct Heard {
    pub close: Time,
    /// For each client. The first has every auction.
    pub results: Vec<Hearing>,
    pub lag: Waits,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Hearing {
    party: Party,
    at: Time,
    pub published: Arc<Published>,
}

pub(super) async fn hear(
    play: Arc<Play>,
    client: Client,
    window: Window,
    focus: Focus,
) -> Result<Hearing> {
    let published = Arc::new(client.results(window, &focus).await?);
    let party = client.party();
    play.tell(Happening::Results {
        party,
        published: published.clone(),
    });
    // The clock is read last, so that the report shows no shorter a wait than the history.
    Ok(Hearing {
        party,
        at: play.host.wall_clock(),
        published,
    })
}

/// Fails if two parties were shown different things.
pub(super) fn collate(engine: &Engine, played: CrowdRound) -> Result<PlayedRound> {
    let CrowdRound {
        round,
        auctions,
        numbering,
        part: Part { bidding, stages },
    } = played;
    let mut figures = bidding.figures();
    let mut lines: BTreeMap<AuctionId, ResultRow> = BTreeMap::new();
    let mut waits: BTreeMap<AuctionId, Duration> = BTreeMap::new();
    let mut blamed = BTreeSet::new();
    for Heard {
        close,
        results,
        lag,
    } in &stages
    {
        figures.lag.add(lag);
        let first = &results[0].published;
        let mut views: BTreeMap<AuctionId, Vec<(&Hearing, &Opened)>> = BTreeMap::new();
        for hearing in results {
            figures.close_to_party.note(hearing.at.since(*close), 1);
            let head = &hearing.published.head.statement;
            ensure!(
                *head == first.head.statement,
                "two parties were shown different heads for {}",
                head.window
            );
            for it in hearing.published.results.iter() {
                views.entry(it.auction).or_default().push((hearing, it));
            }
        }
        for Listing { auction, .. } in &*auctions {
            ensure!(
                views.contains_key(auction),
                "auction {auction} of round {round} has no result"
            );
        }
        for (auction, views) in views {
            let verdict = verdict(engine, &views)
                .with_context(|| format!("auction {auction} of round {round}"))?;
            lines
                .entry(auction)
                .or_insert_with(|| ResultRow::new(round, auction))
                .record(engine.interface(), verdict);
            blamed.extend(&views[0].1.blamed);
            let wait = waits.entry(auction).or_default();
            for (hearing, _) in &views {
                *wait = hearing.at.since(*close).max(*wait);
            }
        }
    }
    let own: Vec<ResultRow> = auctions
        .iter()
        .filter_map(|listing| lines.remove(&listing.auction))
        .collect();
    figures.auctions = own.len() as u64;
    for wait in waits.values() {
        figures.close_to_result.note(*wait, 1);
    }
    let lines_elsewhere = lines.into_values().collect();
    Ok(PlayedRound {
        round,
        auctions,
        numbering,
        saved: bidding.saved,
        lines: own,
        lines_elsewhere,
        waits,
        blamed,
        figures,
    })
}

fn verdict(engine: &Engine, views: &[(&Hearing, &Opened)]) -> Result<Verdict> {
    let mut learnt = BTreeMap::new();
    let first = &views[0].1.ending;
    for (hearing, opened) in views {
        match (&opened.ending, first) {
            (Ending::Result { public, private }, Ending::Result { public: same, .. })
                if public == same =>
            {
                if let Some(outputs) = private {
                    learnt.insert(hearing.party, outputs.clone());
                }
            }
            (ending, first) => ensure!(ending == first, "two parties were shown different results"),
        }
    }
    Ok(match first {
        Ending::Abort { guilty } => Verdict::Abort { guilty: *guilty },
        Ending::Result { public, .. } => Verdict::Result {
            public: engine.public(public)?,
            private: learnt,
        },
    })
}
