//! What a party asks a gateway about its loads, and what it is told: rule D6.
//!
//! Honest operators that have listed the same round give the same answers, so a party believes t + 1
//! that are equal.

use super::{LiveLoad, LoadId, News, Run};
use bulkhead_primitives::{Digest, Shard, codec};
use serde::{Deserialize, Serialize};

/// An answer ends with the item that brings it to this size.
const PART_BYTES: usize = 256 << 10;

/// Some of a party's live loads, as one listing has left them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadsPart {
    /// The latest round whose loads are listed.
    pub round: u64,
    /// Those that listings after the asker's have made, by rising id.
    pub began: Vec<LiveLoad>,
    /// The last run of each older one that has had a run since, by rising id.
    pub runs: Vec<(LoadId, Run)>,
    /// The id to ask after, if there are more.
    pub more_after: Option<LoadId>,
    /// See [`Deployment::news_head`](crate::ledger::Deployment::news_head).
    pub news_head: Vec<u64>,
    /// The first and the last of the [unchained rounds](crate::ledger::Deployment::unchained_rounds).
    pub unchained: Option<(u64, u64)>,
    /// How many loads that rest the party may hold, if the pool has room.
    pub loads_max: u64,
}

impl LoadsPart {
    /// Adds as many of these as fit, for a party that has seen the listing of this round.
    pub fn fill(&mut self, live: &[LiveLoad], seen: u64) {
        let mut bytes = 0;
        for live in live {
            if live.load.posted_in.round >= seen {
                bytes += codec::encoded_bytes(live);
                self.began.push(live.clone());
            } else if let Some(run) = live.last_run.filter(|run| run.round > seen) {
                bytes += codec::encoded_bytes(&(live.load.id, run));
                self.runs.push((live.load.id, run));
            }
            if bytes >= PART_BYTES {
                self.more_after = Some(live.load.id);
                return;
            }
        }
    }
}

/// How many items there are up to the one that uses up the room.
fn length_within<T: Serialize>(items: &[T], left_bytes: &mut usize) -> usize {
    let mut length = 0;
    while length < items.len() && *left_bytes > 0 {
        *left_bytes = left_bytes.saturating_sub(codec::encoded_bytes(&items[length]));
        length += 1;
    }
    length
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewsQuestion {
    /// The party's intake shard in the first of the rounds. It has the same index in the others, and its
    /// records have the news.
    pub shard: Shard,
    /// Rounds that the party's news links to, and [`Self::ROUNDS_MAX`] at most.
    pub rounds: Vec<u64>,
    /// How many of the first round's ends and wins it has already.
    pub skip: u32,
}

impl NewsQuestion {
    pub const ROUNDS_MAX: usize = 256;

    /// Stands for it in a reply.
    pub fn name(&self) -> Digest {
        Digest::of("question for news", self)
    }
}

/// The news of the first few rounds that were asked for, in their order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewsPart {
    pub news: Vec<News>,
    /// Whether the last of them has more ends or wins.
    pub is_cut: bool,
    /// Those of their rounds whose records a disaster has lost. Their links are lost too. So for such a
    /// round, as for one in which the party has no news, there is empty news that links to the round before.
    pub lost: Vec<u64>,
}

impl NewsPart {
    /// No more is read once the news that has been read takes so much.
    pub const BYTES: usize = PART_BYTES;

    /// The answer to a question that skips so many, from the whole news of its rounds.
    pub fn of<'a>(all: impl IntoIterator<Item = &'a News>, skip: u32) -> Self {
        let mut part = Self::default();
        let mut left_bytes = PART_BYTES;
        let mut skip = skip as usize;
        for news in all {
            let ends = news.ends.get(skip..).unwrap_or_default();
            let wins = news.wins.get(skip.saturating_sub(news.ends.len())..);
            let wins = wins.unwrap_or_default();
            skip = 0;
            let some = News {
                round: news.round,
                earlier: news.earlier.clone(),
                ends: ends[..length_within(ends, &mut left_bytes)].to_vec(),
                wins: wins[..length_within(wins, &mut left_bytes)].to_vec(),
            };
            part.is_cut = some.ends.len() < ends.len() || some.wins.len() < wins.len();
            part.news.push(some);
            if left_bytes == 0 {
                break;
            }
        }
        part
    }
}
