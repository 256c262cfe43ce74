//! Fetching data that proves itself, from one operator after another.
//!
//! The data is checked against a hash or a certificate, so any operator will do as its source. It
//! is large, so we do not ask them all at once. A [`Fetch`] says who could have the data, and how
//! to get and check it. The [`Fetcher`] decides when to ask, in *laps*:
//!
//! 1. It asks one operator. If that attempt fails, it asks the next at once.
//! 2. If the fetch is [hedged](Overlap::HedgedAfter) and the attempt is slow, it asks the next as
//!    well. Earlier attempts keep running, and the first that succeeds ends them all.
//! 3. When nobody is left to ask, the lap is over. After a pause, those who failed get another
//!    turn, since they may be honest and have been behind or restarting.
//!
//! So a cheater gets one turn in a lap, never has two attempts under way, and cannot shorten the
//! pause. What one attempt may cost in bytes and in time is for the [`Fetch`] to bound.

use crate::Host;
use bulkhead_primitives::OperatorId;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use std::{collections::BTreeSet, future::pending, time::Duration};

/// One piece of data, and the way to get it from an operator.
///
/// Laps count from 1. A fetch may allow more time in later ones, so that a slow network is not
/// taken for a cheater for ever.
pub trait Fetch: Sync {
    /// The data, once it has been checked.
    type Data: Send;
    /// What choosing a source has learnt that its attempt needs.
    type Offer: Send;

    /// Whether a slow attempt is joined by another.
    fn overlap(&self) -> Overlap;

    /// How long to wait between laps.
    fn pause(&self) -> Duration;

    /// The next operator to ask, which must not be among `asked`. `None` ends the lap.
    fn choose(
        &self,
        lap: u32,
        asked: &BTreeSet<OperatorId>,
    ) -> impl Future<Output = Option<(OperatorId, Self::Offer)>> + Send;

    /// Gets the data from one operator, and checks it. `None` if it was false or did not come.
    fn attempt(
        &self,
        lap: u32,
        source: OperatorId,
        offer: Self::Offer,
    ) -> impl Future<Output = Option<Self::Data>> + Send;
}

/// Whether attempts may run side by side.
#[derive(Debug, Clone, Copy)]
pub enum Overlap {
    /// For data so large that we should hold only one copy. Each attempt must have a timeout of its
    /// own, or a silent source would stop the fetch.
    OneAtATime,
    /// Hedged requests (Dean and Barroso, 2013): one more operator is asked whenever the latest
    /// attempt has taken this long.
    HedgedAfter(Duration),
    /// For data so small that all may send it. Each attempt must have a timeout of its own, since
    /// the lap ends with the last.
    AllAtOnce,
}

/// The [`Fetch`] whose sources are known beforehand. `attempt` gets the lap and the source.
pub struct InOrder<Attempt> {
    pub sources: Vec<OperatorId>,
    pub overlap: Overlap,
    pub pause: Duration,
    pub attempt: Attempt,
}

impl<Attempt, Attempting, Data> Fetch for InOrder<Attempt>
where
    Attempt: Fn(u32, OperatorId) -> Attempting + Sync,
    Attempting: Future<Output = Option<Data>> + Send,
    Data: Send,
{
    type Data = Data;
    type Offer = ();

    fn overlap(&self) -> Overlap {
        self.overlap
    }

    fn pause(&self) -> Duration {
        self.pause
    }

    async fn choose(&self, _lap: u32, asked: &BTreeSet<OperatorId>) -> Option<(OperatorId, ())> {
        let source = self.sources.iter().find(|it| !asked.contains(it))?;
        Some((*source, ()))
    }

    async fn attempt(&self, lap: u32, source: OperatorId, (): ()) -> Option<Data> {
        (self.attempt)(lap, source).await
    }
}

/// Carries out a [`Fetch`]. Dropping it ends every attempt.
pub struct Fetcher<'a, F: Fetch> {
    host: &'a Host,
    fetch: &'a F,
    lap: u32,
    attempts: Attempts<'a, F::Data>,
}

impl<'a, F: Fetch> Fetcher<'a, F> {
    pub fn new(host: &'a Host, fetch: &'a F) -> Self {
        Self {
            host,
            fetch,
            lap: 1,
            attempts: Attempts {
                sources: BTreeSet::new(),
                running: FuturesUnordered::new(),
            },
        }
    }

    /// Goes round until some operator has given the data, however long that takes.
    pub async fn run(mut self) -> F::Data {
        loop {
            if let Some(data) = self.go_round().await {
                return data;
            }
            if let Some(data) = self.pause().await {
                return data;
            }
        }
    }

    /// Makes only the lap of this number, for a caller that has other work between laps. But if
    /// hedged attempts outlast the lap, further laps follow until none is under way.
    pub async fn run_lap(mut self, lap: u32) -> Option<F::Data> {
        self.lap = lap;
        self.run_until(|| true).await
    }

    /// Gives up after a lap if no attempt is under way, and there is no more hope.
    pub async fn run_until(mut self, is_hopeless: impl Fn() -> bool) -> Option<F::Data> {
        loop {
            if let Some(data) = self.go_round().await {
                return Some(data);
            }
            if self.attempts.sources.is_empty() && is_hopeless() {
                return None;
            }
            if let Some(data) = self.pause().await {
                return Some(data);
            }
        }
    }

    /// Waits for the next lap, unless an attempt succeeds first.
    async fn pause(&mut self) -> Option<F::Data> {
        let pause = self.host.sleep(self.fetch.pause());
        self.lap = self.lap.saturating_add(1);
        tokio::select! {
            biased;
            data = self.attempts.success() => Some(data),
            () = pause => None,
        }
    }

    async fn go_round(&mut self) -> Option<F::Data> {
        let fetch = self.fetch;
        let lap = self.lap;
        // An operator that is still at work on an earlier lap's attempt is not asked again.
        let mut asked = self.attempts.sources.clone();
        loop {
            let chosen = tokio::select! {
                biased;
                data = self.attempts.success() => return Some(data),
                chosen = fetch.choose(lap, &asked) => chosen,
            };
            let Some((source, offer)) = chosen else { break };
            asked.insert(source);
            self.attempts
                .start(source, fetch.attempt(lap, source, offer).boxed());

            let hedge = match fetch.overlap() {
                Overlap::AllAtOnce => continue,
                Overlap::OneAtATime => Box::pin(pending()),
                Overlap::HedgedAfter(delay) => self.host.sleep(delay),
            };
            tokio::select! {
                biased;
                outcome = self.attempts.next_outcome() => {
                    if let Some(data) = outcome {
                        return Some(data);
                    }
                }
                () = hedge => {}
            }
        }
        while matches!(fetch.overlap(), Overlap::AllAtOnce) && !self.attempts.sources.is_empty() {
            if let Some(data) = self.attempts.next_outcome().await {
                return Some(data);
            }
        }
        None
    }
}

/// The attempts that are under way.
struct Attempts<'a, Data> {
    sources: BTreeSet<OperatorId>,
    running: FuturesUnordered<BoxFuture<'a, (OperatorId, Option<Data>)>>,
}

impl<'a, Data: 'a> Attempts<'a, Data> {
    fn start(&mut self, source: OperatorId, attempt: BoxFuture<'a, Option<Data>>) {
        self.sources.insert(source);
        self.running
            .push(Box::pin(async move { (source, attempt.await) }));
    }

    /// Waits for an attempt to end, and for ever if none is under way. Cancelling loses nothing.
    async fn next_outcome(&mut self) -> Option<Data> {
        let Some((source, outcome)) = self.running.next().await else {
            return pending().await;
        };
        self.sources.remove(&source);
        outcome
    }

    /// Waits for an attempt to succeed. Cancelling loses nothing.
    async fn success(&mut self) -> Data {
        loop {
            if let Some(data) = self.next_outcome().await {
                return data;
            }
        }
    }
}
