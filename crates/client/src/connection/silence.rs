//! Leaving a gateway that is silent, unless it is merely slow.

use super::{Connection, SILENCE, decode};
use crate::dial_budget::Urgency;
use bulkhead_host::Link;
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use rand::RngExt;
use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// A gateway that is needed and says nothing, on a machine that answers, is taken for busy for so long.
const HANGS_AFTER: Range<Duration> = timing::SUSPECT_AFTER..timing::GIVE_UP_AFTER;
/// Or for so many times as long, if other operators are slow too.
const OVERLOAD_PATIENCE: u32 = 4;

impl Connection {
    /// Waits for a new link on which the gateway says that it has no other. A link that is only
    /// slow is thus not given up here, nor is the work that is queued on it, as long as its gateway
    /// still takes connections. If it does not, a sibling is tried beside it.
    pub(super) async fn replacement<'a>(&'a self, address: &'a str) -> (&'a str, Link) {
        *self.last_heard.lock() = self.host.now();
        let mut urgency = Urgency::Pressing;
        loop {
            if !self.unresponsive.includes(self.operator) {
                urgency = Urgency::Pressing;
            }
            self.until_turn(urgency).await;
            self.unresponsive.of(self.operator).await;
            // A link that is new needs time to answer, and one that brings anything is not dead.
            let silent_at = *self.last_heard.lock() + self.eager_pause();
            if self.host.now() < silent_at {
                self.host.sleep_until(silent_at).await;
                continue;
            }
            let mut standing_by = Box::pin(self.stand_by(address));
            let is_merely_slow = tokio::select! {
                biased;
                is_merely_slow = self.is_merely_slow() => is_merely_slow,
                sibling = &mut standing_by => return sibling,
            };
            if is_merely_slow {
                continue;
            }
            // A call to a worker that hangs can take longer than the move of its shard.
            let link = self.rpc.link(self.operator);
            let hangs = link.is_some_and(|it| it.is_acknowledged());
            let found = tokio::select! {
                biased;
                found = self.redial(address, &mut urgency) => found,
                Some(sibling) = OptionFuture::from(hangs.then_some(standing_by)) => Some(sibling),
            };
            if let Some(found) = found {
                return found;
            }
        }
    }

    /// A client calls the roll only once t + 1 operators have welcomed it. Until then nothing else
    /// would leave a gateway that hangs before its greeting runs out, so each sibling is called once.
    pub(super) async fn first_welcome_elsewhere(&self, present: &str) -> (&str, Link) {
        let is_stuck = || self.welcome.get().is_none() && self.rpc.link(self.operator).is_none();
        let gateways = self.contact.gateways.iter().map(String::as_str);
        let mut others = gateways.filter(|address| *address != present);
        let patience = self.step_timeout(SILENCE / 2);
        while is_stuck()
            && let Some(other) = others.next()
        {
            self.host.sleep(patience).await;
            self.until_turn(Urgency::Pressing).await;
            if is_stuck()
                && let Some(tried) = self.host.timeout(patience, self.try_gateway(other)).await
                && let Some((link, Reply::Welcome(_) | Reply::CutOff)) = tried
                && is_stuck()
            {
                return (other, link);
            }
        }
        std::future::pending().await
    }

    /// One attempt at a link that is the only one which its gateway has of ours.
    async fn redial<'a>(
        &'a self,
        address: &'a str,
        urgency: &mut Urgency,
    ) -> Option<(&'a str, Link)> {
        let pause = self.host.sleep(self.eager_pause());
        let gateways = self.contact.gateways.iter().map(String::as_str);
        let mut addresses = gateways.cycle().skip_while(|other| *other != address);
        if let Some((reached, mut link)) = self.connect(&mut addresses).await {
            let patience = self.step_timeout(timing::STEP_TIMEOUT);
            let counted = self.host.timeout(patience, self.count_links(&mut link));
            match counted.await.flatten() {
                Some(1) => return Some((reached, link)),
                Some(_) => {
                    // The gateway is there, and busy. More handshakes would not help it.
                    drop(link);
                    *urgency = Urgency::Optional;
                    self.host.sleep(SILENCE).await;
                }
                None => {}
            }
        }
        pause.await;
        None
    }

    /// Waits while the gateway's machine acknowledges what we send. True once the gateway has spoken or is
    /// needed no more. False if the machine falls silent too, or if the gateway seems to hang.
    async fn is_merely_slow(&self) -> bool {
        let heard = *self.last_heard.lock();
        // It is blurred, so that the bidders of a gateway that has stood still do not all call together.
        let patience = self.host.rng().random_range(HANGS_AFTER);
        let began = self.host.now();
        let seems_to_hang = || {
            let factor = if self.rpc.is_overloaded() {
                OVERLOAD_PATIENCE
            } else {
                1
            };
            self.host.now().since(began) >= patience * factor
        };
        let link = self.rpc.link(self.operator);
        let mut written = began;
        while let Some(link) = link.as_ref().filter(|it| it.is_acknowledged())
            && !seems_to_hang()
        {
            // Only what is written shows that a machine has lost power since.
            if self.host.now().since(written) >= timing::BACKOFF_MAX {
                written = self.host.now();
                link.send(codec::encode(&Request::KeepAlive));
            }
            self.host.sleep(timing::HEDGE).await;
            if *self.last_heard.lock() != heard || !self.unresponsive.includes(self.operator) {
                return true;
            }
        }
        false
    }

    /// Waits at a sibling until that one no longer names `present` as our home. The kernel of a worker
    /// that hangs acknowledges too, so only its operator can say that it has been replaced.
    async fn stand_by(&self, present: &str) -> (&str, Link) {
        // Overloaded workers look the same, and are spared the handshakes while no bid is at stake.
        while self.rpc.is_overloaded() && self.is_close_far() {
            self.host.sleep(timing::HEDGE).await;
        }
        let gateways = self.contact.gateways.iter().map(String::as_str);
        let mut others: Vec<&str> = gateways.filter(|address| *address != present).collect();
        let first = self.host.rng().random_range(0..others.len().max(1));
        others.rotate_left(first);
        let sound_siblings = AtomicUsize::new(0);
        let mut waits = FuturesUnordered::new();
        loop {
            // Each is called once, since they may all be overloaded.
            if sound_siblings.load(Relaxed) == 0
                && let Some(other) = others.pop()
            {
                waits.push(self.wait_at(other, present, &sound_siblings));
            }
            tokio::select! {
                biased;
                Some(outcome) = waits.next() => {
                    if let Some(found) = outcome {
                        return found;
                    }
                }
                () = self.host.sleep(self.eager_pause()) => {}
            }
        }
    }

    /// Whether there is time to give up a gateway that hangs in the usual way, and still to bid.
    fn is_close_far(&self) -> bool {
        let Some(calendar) = self.subscription.likely() else {
            return false;
        };
        let horizon = self.subscription.clock.now(&self.host) + timing::NEAR_CLOSE;
        let mut windows = self.rpc.first_awaited().into_iter().chain([calendar.open]);
        windows.all(|window| self.subscription.stays_open_until(window, horizon))
    }

    /// A sibling says that it is cut off once the worker that hangs has left it waiting too. It will still
    /// hear of the move, so we stay. But it may have lost its control node, so it does not count as sound.
    async fn wait_at<'a>(
        &self,
        sibling: &'a str,
        present: &str,
        sound_siblings: &AtomicUsize,
    ) -> Option<(&'a str, Link)> {
        self.until_turn(Urgency::Pressing).await;
        let (mut link, first) = self.try_gateway(sibling).await?;
        let is_cut_off = match first {
            Reply::Welcome(_) => false,
            Reply::CutOff => true,
            _ => return None,
        };
        if is_cut_off {
            self.greet(&mut link).await?;
        }
        sound_siblings.fetch_add(usize::from(!is_cut_off), Relaxed);
        let outcome = self.until_not_home(present, &mut link, is_cut_off).await;
        sound_siblings.fetch_sub(usize::from(!is_cut_off), Relaxed);
        outcome.map(|()| (sibling, link))
    }

    /// Listens to a sibling that has just welcomed us. `None` if it is lost, or its news may be stale.
    async fn until_not_home(
        &self,
        present: &str,
        link: &mut Link,
        mut is_cut_off: bool,
    ) -> Option<()> {
        // A gateway that is our home names none, so this marks the end of its news.
        link.sender.send(codec::encode(&Request::Links));
        let mut is_home = false;
        loop {
            let frame = link.receiver.recv().await?;
            match decode(&frame)? {
                Reply::Home(home) if home == present => is_home = true,
                Reply::Home(_) | Reply::Links(_) if is_cut_off && !is_home => return None,
                Reply::Home(home) => {
                    self.note_home(&home);
                    return Some(());
                }
                Reply::Links(_) if is_home => {}
                Reply::Links(_) => return Some(()),
                Reply::CutOff => is_cut_off = true,
                // It must not pass for the silent gateway's answer to the roll call, or we would stop standing by.
                Reply::Calendar(calendar) => self.subscription.hear(self.operator, calendar),
                reply => self.dispatch(reply, frame.len()).await?,
            }
        }
    }

    async fn count_links(&self, link: &mut Link) -> Option<u32> {
        self.greet(link).await?;
        link.sender.send(codec::encode(&Request::Links));
        loop {
            let frame = link.receiver.recv().await?;
            match decode(&frame)? {
                Reply::Links(count) => return Some(count),
                reply => self.dispatch(reply, frame.len()).await?,
            }
        }
    }
}
