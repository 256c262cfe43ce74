//! Telling a party of its loads and its news: rule D6.

use crate::account::Account;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    ledger::Deployment,
    load::{LoadId, LoadsPart, NewsPart, NewsQuestion},
};

/// What looking at one load costs, reckoned in bytes.
const LOAD_BYTES: usize = 8;

/// The round that must be listed before this request has an answer, if it is such a request.
pub fn awaited_round(request: &Request) -> Option<u64> {
    match request {
        Request::Loads { at_least, .. } => Some(*at_least),
        Request::Listed { round } => Some(*round),
        _ => None,
    }
}

pub fn listed(deployment: &Deployment, round: u64) -> Option<Reply> {
    let auctions = deployment.loads_of(round).map(|loads| loads.listed());
    deployment
        .has_loads_for(round)
        .then_some(Reply::Listed { round, auctions })
}

/// `None` until the round `at_least` is listed.
pub fn live(
    deployment: &Deployment,
    at_least: u64,
    seen: u64,
    after: LoadId,
    asker: &Account,
) -> Option<Reply> {
    if !deployment.has_loads_for(at_least) {
        return None;
    }
    let mut round = deployment.last_listed_round();
    // Under a version of the rule that takes no loads, no listing follows.
    if !deployment.takes_loads(round) {
        round = round.max(at_least.min(deployment.first_future_round()));
    }
    let mut part = LoadsPart {
        round,
        news_head: deployment.news_head(asker.party).to_vec(),
        unchained: deployment.unchained_rounds().map(|it| it.into_inner()),
        loads_max: deployment.loads_max(asker.party, round),
        ..LoadsPart::default()
    };
    let live = deployment.live_loads(asker.party);
    let rest = &live[live.partition_point(|live| live.load.id <= after)..];
    asker.charge(rest.len() * LOAD_BYTES);
    part.fill(rest, seen);
    Some(Reply::Loads { seen, after, part })
}

/// `None` unless the ledger has all of it. The party's intake shard has older news in its records.
pub fn recent_news(
    deployment: &Deployment,
    question: &NewsQuestion,
    asker: &Account,
) -> Option<Reply> {
    let rounds = question.rounds.iter().take(NewsQuestion::ROUNDS_MAX);
    let news = rounds.map(|round| deployment.loads_of(*round)?.news.get(&asker.party));
    Some(Reply::News {
        question: question.name(),
        part: NewsPart::of(news.collect::<Option<Vec<_>>>()?, question.skip),
    })
}
