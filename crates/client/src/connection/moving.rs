//! Leaving a gateway that answers: because it is cut off, or because our home is elsewhere.

use super::{Connection, decode};
use crate::dial_budget::Urgency;
use bulkhead_host::Link;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use rand::RngExt;
use std::time::Duration;

impl Connection {
    /// Waits until the present gateway says that it is cut off, and another does not. If the control
    /// node is down they all say so, and still take bids.
    pub(super) async fn better_gateway(&self, present: &str) -> (&str, Link) {
        let gateways = self.contact.gateways.iter().map(String::as_str);
        let others: Vec<&str> = gateways.filter(|address| *address != present).collect();
        if others.is_empty() {
            return std::future::pending().await;
        }
        let mut turn = self.host.rng().random_range(0..others.len());
        loop {
            self.cut_off.notified().await;
            // This also bounds how often a cheater can make us dial.
            self.host.sleep(timing::HEDGE).await;
            self.until_turn(Urgency::Pressing).await;
            turn += 1;
            let other = others[turn % others.len()];
            let tried = self
                .host
                .timeout(
                    self.step_timeout(timing::STEP_TIMEOUT),
                    self.try_gateway(other),
                )
                .await;
            if let Some((link, Reply::Welcome(_))) = tried.flatten() {
                return (other, link);
            }
            self.host.sleep(timing::BACKOFF_MAX).await;
        }
    }

    /// Waits until the present gateway is cut off and has left us waiting. Then it takes the next that
    /// knows us, even if that one is cut off too.
    pub(super) async fn next_gateway(&self, present: &str) -> (&str, Link) {
        let mut others: Vec<&str> = self.contact.gateways.iter().map(String::as_str).collect();
        let index = others.iter().position(|address| *address == present);
        others.rotate_left(index.unwrap_or(0));
        others.retain(|address| *address != present);
        if others.is_empty() {
            return std::future::pending().await;
        }
        let mut timeout = Duration::ZERO;
        loop {
            self.cut_off.notified().await;
            // This also bounds how often a cheater can make us dial.
            self.host.sleep(timing::HEDGE).await;
            if !self.rpc.take_reminder(self.operator) {
                continue;
            }
            self.let_answer().await;
            self.until_turn(Urgency::Pressing).await;
            // A silent gateway must not hold up the search, and a slow one gets longer each time.
            timeout = self
                .eager_pause()
                .max(self.step_timeout(timing::STEP_TIMEOUT).min(timeout * 2));
            for other in &others {
                let tried = self.host.timeout(timeout, self.try_gateway(other)).await;
                if let Some((link, Reply::Welcome(_) | Reply::CutOff)) = tried.flatten() {
                    return (other, link);
                }
            }
        }
    }

    /// Waits until the present gateway has read all that we have sent so far, and has had time to
    /// answer. Otherwise a long sheet on a slow line would begin anew at each gateway, for ever.
    async fn let_answer(&self) {
        let is_count = |reply: &Reply| matches!(reply, Reply::Links(_));
        let marker = self.rpc.probe([self.operator], &Request::Links, is_count);
        let pause = self.step_timeout(timing::STEP_TIMEOUT);
        marker.pausing(pause..=pause).next().await;
        // It is blurred, or the links to two operators could miss each other's good gateway for ever.
        let time = self.rpc.timeout(timing::HEDGE);
        let blurred = self.host.rng().random_range(time..=time * 2);
        self.host.sleep(blurred).await;
    }

    /// A link to a gateway, and its first answer to our hello. `None` if it serves another cluster,
    /// deployment or party.
    pub(super) async fn try_gateway(&self, address: &str) -> Option<(Link, Reply)> {
        let mut link = self.call(address).await?;
        link.sender.send(self.hello());
        let mut first = decode(&link.receiver.recv().await?)?;
        if let Reply::Roster(history) = &first {
            Box::pin(self.operators.learn(history)).await;
            first = decode(&link.receiver.recv().await?)?;
        }
        if self.is_for_another(&first) {
            return None;
        }
        Some((link, first))
    }

    /// As [`Self::reach_home`], whoever names the home. `None` if our link is to a machine that has rebooted.
    pub(super) async fn go_home(&self, present: &str) -> Option<(&str, Link)> {
        loop {
            tokio::select! {
                biased;
                home = self.reach_home(present) => return Some(home),
                // The call that is under way may be to the worker that is lost.
                is_elsewhere = self.follow_the_others(present) => {
                    tracing::info!(path = "directed", operator = %self.operator, is_elsewhere, "other operators name a later home");
                    if !is_elsewhere {
                        return None;
                    }
                }
            }
        }
    }

    /// Waits until our home is not at `present`, and has welcomed us on a new link. The present link
    /// serves meanwhile, so a home that is down, cut off or out of our reach costs no time.
    async fn reach_home(&self, present: &str) -> (&str, Link) {
        loop {
            let next_attempt = *self.home.next_attempt.lock();
            self.host.sleep_until(next_attempt).await;
            self.home_away_from(present).await;
            self.until_turn(Urgency::Optional).await;
            let address = self.home_away_from(present).await;
            // A cheater that sends us to and fro gets no more handshakes than one that hangs up.
            let pause = timing::BACKOFF_MAX..timing::BACKOFF_MAX * 2;
            *self.home.next_attempt.lock() = self.host.now() + self.host.rng().random_range(pause);
            let trying = self.try_gateway(address);
            let tried = self
                .host
                .timeout(self.step_timeout(timing::STEP_TIMEOUT), trying)
                .await;
            // A home that is cut off says so first. To go there would undo the search for a gateway that
            // works.
            if let Some((link, Reply::Welcome(_))) = tried.flatten() {
                tracing::debug!(path = "moved-home", operator = %self.operator, address, "moved to the worker that takes our sheets");
                return (address, link);
            }
        }
    }

    async fn home_away_from(&self, present: &str) -> &str {
        loop {
            let changed = self.home.changed.notified();
            let gateway = *self.home.gateway.lock();
            if let Some(index) = gateway
                && self.contact.gateways[index] != present
            {
                return &self.contact.gateways[index];
            }
            changed.await;
        }
    }

    /// Only an address that the cluster's description gives for this very operator is followed.
    /// Otherwise a cheater could aim all bidders at a victim, or at a service in their own networks.
    pub(super) fn note_home(&self, address: &str) {
        let index = self.index_of(address);
        *self.home.gateway.lock() = index;
        if index.is_some() {
            *self.home.remembered.lock() = index;
        }
        self.home.changed.notify_waiters();
    }

    pub(super) fn index_of(&self, address: &str) -> Option<usize> {
        self.contact.gateways.iter().position(|it| it == address)
    }
}
