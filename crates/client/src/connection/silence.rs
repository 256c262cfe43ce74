//! Leaving a gateway that is silent, unless it is merely slow.
//!
//! This is for what no other operator can tell us: a link that has died for this bidder alone, or so many
//! lost gateways that too few are left to give `directions`.

use super::{Connection, SILENCE, decode};
use crate::dial_budget::Urgency;
use bulkhead_host::Link;
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use rand::{RngExt, seq::SliceRandom};
use std::{convert::Infallible, ops::Range, time::Duration};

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
            let leave = async {
                if self.is_merely_slow().await {
                    return None;
                }
                self.redial(address, &mut urgency).await
            };
            let found = tokio::select! {
                biased;
                found = leave => found,
                never = self.ask_a_sibling(address) => match never {},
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

    /// If the gateways of several operators hang at once, too few may be left to give us directions. We then
    /// listen at a sibling. Overloaded workers look the same, and are spared the call while no bid is at stake.
    async fn ask_a_sibling(&self, present: &str) -> Infallible {
        while !self.rpc.is_overloaded() || self.is_close_far() {
            self.host.sleep(timing::RETRY).await;
        }
        let gateways = self.contact.gateways.iter().map(String::as_str);
        let mut others: Vec<&str> = gateways.filter(|address| *address != present).collect();
        others.shuffle(&mut self.host.rng());
        // Each is called once, since they may all be overloaded.
        for sibling in others {
            self.until_turn(Urgency::Pressing).await;
            let patience = self.step_timeout(SILENCE / 2);
            let tried = self.host.timeout(patience, self.try_gateway(sibling)).await;
            if let Some((mut link, Reply::Welcome(_) | Reply::CutOff)) = tried.flatten() {
                self.listen_for_directions(&mut link).await;
            }
        }
        std::future::pending().await
    }

    /// Ends with the link. Nothing else that comes here may pass for the silent gateway's answer.
    async fn listen_for_directions(&self, link: &mut Link) -> Option<()> {
        loop {
            if let Reply::Directions(directions) = decode(&link.receiver.recv().await?)? {
                self.hear_directions_aside(directions)?;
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
