//! Reading the party's loads and its news: rule D6 of `docs/protocol/inputs.md`.
//!
//! All of it follows from the log, so honest operators answer alike, and t + 1 equal answers are true.

use crate::{
    Client, Error,
    quorum_rpc::{Answers, repeated},
};
use bulkhead_protocol::{
    bidder::{Calendar, Reply, Request},
    load::{LiveLoad, LoadId, LoadsPart, News, NewsPart, NewsQuestion, Run},
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, ops::RangeInclusive};

/// How many questions for news are open at once.
const QUESTIONS_AT_ONCE: usize = 4;

/// What the listings after one round, up to a later one, have done to the party's loads.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LoadUpdate {
    /// The latest of those listings. It is the next `seen`.
    pub round: u64,
    /// The loads that they have made, and that are still live, by rising id.
    pub began: Vec<LiveLoad>,
    /// The last run of each older load that is live, and that they have listed.
    pub runs: Vec<(LoadId, Run)>,
    /// By rising round.
    pub news: Vec<News>,
    /// The rounds whose news a disaster may have lost, rising. If there are any, `began` has every live
    /// load, and any other may have ended there in whatever way.
    pub lost: Vec<u64>,
    /// Outside these rounds, every award that the party has made or won is in its news.
    pub unchained: Option<RangeInclusive<u64>>,
    /// How many loads with more than one round the party may hold, if the pool has room.
    pub loads_max: u64,
}

impl Client {
    /// All that has become of the party's loads, and of those that it has won, since the listing of
    /// round `seen`. With 0 that is everything. This waits until round `at_least` is listed.
    pub async fn loads_since(&self, seen: u64, at_least: u64) -> Result<LoadUpdate, Error> {
        let reading = async {
            let mut live = self.live_loads(seen, at_least.max(seen)).await;
            let mut found = self.news_since(seen, &live.news_head).await;
            if !found.lost.is_empty() {
                live = self.live_loads(0, live.round).await;
                found = self.news_since(seen, &live.news_head).await;
            }
            LoadUpdate {
                round: live.round,
                began: live.began,
                runs: live.runs,
                news: found.news,
                lost: found.lost,
                unchained: live.unchained.map(|(first, last)| first..=last),
                loads_max: live.loads_max,
            }
        };
        self.unless_key_replaced(reading).await
    }

    /// The party's news of one round that is listed. It is empty if there is none, or if a disaster has lost it.
    pub async fn news_of(&self, round: u64) -> Result<News, Error> {
        let reading = async {
            let question = self.next_question(&mut BTreeSet::from([round])).await;
            let (mut part, _) = self.news_in(question).await;
            part.news.pop().unwrap_or_default()
        };
        self.unless_key_replaced(reading).await
    }

    /// All the parts of one listing's.
    async fn live_loads(&self, seen: u64, at_least: u64) -> LoadsPart {
        let mut all = self.loads_part(seen, at_least, 0).await;
        while let Some(after) = all.more_after {
            let part = self.loads_part(seen, all.round, after).await;
            if part.round > all.round {
                all = self.loads_part(seen, part.round, 0).await;
                continue;
            }
            all.began.extend(part.began);
            all.runs.extend(part.runs);
            all.more_after = part.more_after;
        }
        all
    }

    async fn loads_part(&self, seen: u64, at_least: u64, after: LoadId) -> LoadsPart {
        let request = Request::Loads {
            at_least,
            seen,
            after,
        };
        self.believe(&request, move |reply| match reply {
            Reply::Loads {
                seen: since,
                after: from,
                part,
            } if (*since, *from) == (seen, after) && part.round >= at_least => Some(part),
            _ => None,
        })
        .await
    }

    /// Follows the links from the head of the party's news, back to this round.
    async fn news_since(&self, seen: u64, head: &[u64]) -> NewsPart {
        let mut known = BTreeSet::from_iter(head.iter().copied().filter(|round| *round > seen));
        let mut wanted = known.clone();
        let mut found = NewsPart::default();
        let mut asking = FuturesUnordered::new();
        loop {
            while asking.len() < QUESTIONS_AT_ONCE && !wanted.is_empty() {
                asking.push(self.news_in(self.next_question(&mut wanted).await));
            }
            let Some((part, unanswered)) = asking.next().await else {
                found.news.retain(|news| !news.is_empty());
                found.news.sort_by_key(|news| news.round);
                found.lost.sort_unstable();
                return found;
            };
            found.lost.extend(part.lost);
            wanted.extend(unanswered);
            for news in part.news {
                let earlier = news.earlier.iter().copied();
                wanted.extend(earlier.filter(|round| *round > seen && known.insert(*round)));
                found.news.push(news);
            }
        }
    }

    /// Takes the latest of these rounds whose news one shard has.
    async fn next_question(&self, wanted: &mut BTreeSet<u64>) -> NewsQuestion {
        let shard_in = |round| self.intake_shard(self.first_window(round));
        let latest = wanted.last().copied().unwrap_or_default();
        // The round after a retired rule's last has news, and never opens.
        self.sharding(latest.saturating_sub(1)).await;
        let shard = shard_in(latest);
        let mut rounds = Vec::new();
        while rounds.len() < NewsQuestion::ROUNDS_MAX
            && wanted
                .last()
                .is_some_and(|round| shard_in(*round).index == shard.index)
        {
            rounds.extend(wanted.pop_last());
        }
        NewsQuestion {
            shard,
            rounds,
            skip: 0,
        }
    }

    /// The whole news of the question's first few rounds, and the other rounds.
    async fn news_in(&self, mut question: NewsQuestion) -> (NewsPart, Vec<u64>) {
        let mut part = self.news_part(&question).await;
        let unanswered = question.rounds.split_off(part.news.len());
        while part.is_cut
            && let Some(cut) = part.news.last_mut()
        {
            question.rounds = vec![cut.round];
            question.skip = (cut.ends.len() + cut.wins.len()) as u32;
            let rest = self.news_part(&question).await;
            for more in rest.news {
                cut.ends.extend(more.ends);
                cut.wins.extend(more.wins);
            }
            part.is_cut = rest.is_cut;
        }
        (part, unanswered)
    }

    async fn news_part(&self, question: &NewsQuestion) -> NewsPart {
        let name = question.name();
        self.believe(&Request::News(question.clone()), move |reply| match reply {
            Reply::News { question, part } if *question == name => Some(part),
            _ => None,
        })
        .await
    }

    /// Waits until the loads that run in a round are in its listing. From then on, [`Self::auctions`]
    /// gives all of them.
    pub async fn await_listing(&self, round: u64) {
        let is_known = self.0.listed_with_loads.lock().contains_key(&round);
        let took_none = async || self.rule_of(round - 1).await.program.form.poster.is_none();
        if is_known
            || round == 0
            || (self.0.subscription.shards.knows(round - 1) && took_none().await)
        {
            return;
        }
        // The calendar comes unasked, so nobody is asked for most of a round. A gateway then keeps
        // the question until it has the answer.
        let mut calendar = self.current_calendar().await;
        while calendar.open.round < round && calendar.retired_before(round).is_none() {
            calendar = self.calendar_after(&calendar).await;
        }
        if calendar.retired_before(round).is_some() || took_none().await {
            return;
        }
        self.give_way_before(self.first_window(round)).await;
        let request = Request::Listed { round };
        let listed = self.believe(&request, move |reply| match reply {
            Reply::Listed {
                round: of,
                auctions,
            } if *of == round => Some(auctions),
            _ => None,
        });
        if let Some(auctions) = listed.await {
            self.0.listed_with_loads.lock().insert(round, auctions);
        }
    }

    /// The one that is known, or else the first to come.
    pub(crate) async fn current_calendar(&self) -> Calendar {
        match self.known_calendar() {
            Some(calendar) => calendar,
            None => self.calendar().await,
        }
    }

    /// Asks everyone until t + 1 give the same answer. `answer_in` finds that in a reply.
    async fn believe<T: Clone + PartialEq + 'static>(
        &self,
        request: &Request,
        answer_in: impl Fn(&Reply) -> Option<&T> + Copy + Send + Sync + 'static,
    ) -> T {
        // Fewer could all be cheaters, who would then hide an award, or make up a cancellation.
        let one_honest = self.committee().one_honest();
        let judge = |answers: &Answers<Reply>| {
            let given = answers.values().filter_map(|reply| answer_in(reply));
            repeated(given, one_honest).cloned()
        };
        let is_answer = move |reply: &Reply| answer_in(reply).is_some();
        let inquiry = self.0.rpc.ask_all(request, is_answer);
        let inquiry = inquiry.pausing(timing::RESEND_MIN..=timing::RESEND_MAX / 2);
        inquiry.until(judge).await
    }
}
