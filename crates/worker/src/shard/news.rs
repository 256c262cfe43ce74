//! Answering a party that asks for news which the ledger has forgotten: rule D6.

use crate::{account::Account, shard::local::LocalShard};
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{
    bidder::Reply,
    load::{News, NewsPart, NewsQuestion},
};
use bulkhead_records::news::NewsReader;
use std::sync::Arc;

/// What a question holds of its party's room while it is answered.
const QUESTION_ROOM_BYTES: u64 = 256 << 10;
/// What looking into one record costs, reckoned in bytes.
const LOOKUP_BYTES: usize = 512;

pub fn tell(local: &Arc<LocalShard>, account: Arc<Account>, question: NewsQuestion) {
    let Some(room) = account.try_room(QUESTION_ROOM_BYTES) else {
        return;
    };
    let host = &local.process.host;
    let local = local.clone();
    let telling = async move {
        let _room = room;
        let rounds = &question.rounds[..question.rounds.len().min(NewsQuestion::ROUNDS_MAX)];
        let mut reader = NewsReader::new(&local.records, account.clone(), rounds);
        let mut all = Vec::new();
        let mut lost = Vec::new();
        let mut bytes = 0;
        for &round in rounds {
            let mut news = News::default();
            if local.records.is_lost(first_window(&local, round)) {
                lost.push(round);
            } else if let Some(kept) = news_of(&local, &account, &mut reader, round).await {
                news = kept;
            } else {
                // A shorter answer would differ from those of the operators that have the record.
                return;
            }
            if news.is_empty() {
                news = link_to_round_before(&local, &account, round);
            }
            account.charge(LOOKUP_BYTES);
            bytes += codec::encoded_bytes(&news);
            all.push(news);
            if bytes >= NewsPart::BYTES {
                break;
            }
        }
        let part = NewsPart::of(&all, question.skip);
        lost.retain(|round| part.news.iter().any(|news| news.round == *round));
        account.tell(&Reply::News {
            question: question.name(),
            part: NewsPart { lost, ..part },
        });
    };
    host.spawn(telling).detach();
}

async fn news_of(
    local: &LocalShard,
    account: &Account,
    reader: &mut NewsReader<'_>,
    round: u64,
) -> Option<News> {
    if let Some(loads) = local
        .process
        .view()
        .deployment(local.deployment)
        .loads_of(round)
    {
        return Some(loads.news.get(&account.party).cloned().unwrap_or_default());
    }
    reader.news(first_window(local, round)).await
}

fn link_to_round_before(local: &LocalShard, account: &Account, round: u64) -> News {
    let view = local.process.view();
    let admission = view.deployment(local.deployment).admission(account.party);
    let could_have_earlier = admission.is_some_and(|it| it.since.round < round);
    News {
        round,
        earlier: Vec::from_iter(could_have_earlier.then(|| round - 1)),
        ..News::default()
    }
}

fn first_window(local: &LocalShard, round: u64) -> Window {
    Window {
        round,
        ..Window::first(local.deployment)
    }
}
