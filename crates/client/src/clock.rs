//! The operators' time. Closes go by their clocks, and a bidder's own may be minutes off.
//!
//! It decides which window is shown as open, and never what counts.

use crate::Client;
use bulkhead_host::Host;
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use std::{
    convert::Infallible,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

const ASK_AGAIN: Duration = Duration::from_secs(3600);
/// If the wall clock gains or loses this much on the monotonic one, it has been set, or the machine has slept.
const JUMP: Duration = Duration::from_secs(1);

/// How far the operators' time is ahead of this machine's.
#[derive(Default)]
pub(crate) struct Offset {
    micros: AtomicI64,
}

impl Offset {
    pub fn now(&self, host: &Host) -> Time {
        let own = host.wall_clock().unix_micros;
        Time {
            unix_micros: own.saturating_add_signed(self.micros.load(Relaxed)),
        }
    }
}

/// The least that our clock can be off by, if an operator has `told` this time between two of our own.
fn least_offset(told: Time, asked: Time, answered: Time) -> i64 {
    let micros = |span: Duration| i64::try_from(span.as_micros()).unwrap_or(i64::MAX);
    micros(told.since(answered)) - micros(asked.since(told))
}

impl Client {
    /// This machine's time, as [corrected](Self::set_clock) by the operators'.
    pub fn exchange_time(&self) -> Time {
        self.0.subscription.clock.now(&self.0.host)
    }

    /// Waits until a quorum of operators have told their time. A clock that agrees with theirs is left as it is.
    pub async fn set_clock(&self) {
        let host = &self.0.host;
        let offset = loop {
            let patience = self.0.rpc.timeout(timing::STEP_TIMEOUT);
            let began = host.now();
            let offset = host.timeout(patience, self.ask_the_time()).await;
            // An answer that was long awaited, or lay unread during a pause, says little of the time.
            if let Some(offset) = offset.filter(|_| host.now().since(began) <= patience) {
                break offset;
            }
        };
        self.0.subscription.clock.micros.store(offset, Relaxed);
    }

    async fn ask_the_time(&self) -> i64 {
        let committee = self.committee();
        let asking =
            FuturesUnordered::from_iter(committee.operators().map(|it| self.offset_from(it)));
        let mut offsets: Vec<_> = asking.take(committee.quorum()).collect().await;
        offsets.sort_unstable();
        // The middle one of a quorum's lies between two honest ones.
        offsets[offsets.len() / 2]
    }

    async fn offset_from(&self, operator: OperatorId) -> i64 {
        let asked = self.0.host.wall_clock();
        // After a pause, the answers to an earlier question may still be waiting.
        let ours = self.0.host.rng().random();
        let is_answer = move |reply: &Reply| matches!(reply, Reply::Clock { question, .. } if *question == ours);
        let request = Request::Clock { question: ours };
        let (_, reply) = self.0.rpc.ask([operator], &request, is_answer).next().await;
        match *reply {
            Reply::Clock { time, .. } => least_offset(time, asked, self.0.host.wall_clock()),
            _ => 0,
        }
    }

    /// Sets the clock now, and again whenever it may have gone wrong.
    pub async fn keep_time(&self) -> Infallible {
        let host = &self.0.host;
        loop {
            let began = host.now();
            let wall_began = host.wall_clock();
            self.set_clock().await;
            let is_steady = || {
                let expected = wall_began + host.now().since(began);
                let wall = host.wall_clock();
                wall.since(expected).max(expected.since(wall)) < JUMP
            };
            while is_steady() && host.now().since(began) < ASK_AGAIN {
                host.sleep(timing::HEARTBEAT).await;
            }
        }
    }
}
