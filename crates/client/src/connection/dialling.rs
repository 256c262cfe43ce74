//! Getting a link to some gateway of the operator, within the budget for handshakes.

use super::{Connection, LIMITS};
use crate::dial_budget::Urgency;
use bulkhead_host::Link;
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{io::ErrorKind, time::Duration};

impl Connection {
    /// Tries the next address. That attempt is never cut short, since a slow handshake may be all
    /// that the network allows. But its gateway may hang, so later addresses are tried beside it:
    /// one after another once it is overdue, each for a moment while the connection is eager, and any
    /// that the other operators name.
    pub(super) async fn connect<'a>(
        &'a self,
        addresses: &mut (impl Iterator<Item = &'a str> + Send),
    ) -> Option<(&'a str, Link)> {
        let first = addresses.next()?;
        let addresses = Mutex::new(addresses);
        let next = || addresses.lock().next();
        let overdue = async {
            let timeout = self.step_timeout(timing::STEP_TIMEOUT);
            self.host.sleep(timeout).await;
            loop {
                self.until_turn(Urgency::Pressing).await;
                let address = next()?;
                match self.host.timeout(timeout, self.dial(address)).await {
                    Some(Some(connected)) => return Some(connected),
                    // The first attempt would fail too.
                    Some(None) if address == first => return None,
                    _ => self.host.sleep(timing::BACKOFF_MAX).await,
                }
            }
        };
        let eager = async {
            let mut pause = self.host.sleep(self.eager_pause());
            // The first attempt has given our home its head start.
            let mut head_start = Duration::ZERO;
            loop {
                pause.await;
                self.unresponsive.of(self.operator).await;
                self.until_turn(Urgency::Pressing).await;
                pause = self.host.sleep(self.eager_pause());
                let dialled = self.dial_home_or(next()?, head_start, self.eager_pause());
                head_start = self.head_start();
                if let Some(connected) = dialled.await {
                    return Some(connected);
                }
            }
        };
        let directed = async {
            loop {
                if let (_, true) = self.until_directed().await
                    && let Some(home) = self.remembered_home().filter(|it| *it != first)
                    && let Some(connected) = self.dial(home).await
                {
                    return Some(connected);
                }
            }
        };
        tokio::select! {
            biased;
            connected = self.dial_home_or(first, self.head_start(), Duration::MAX) => connected,
            connected = overdue => connected,
            connected = eager => connected,
            connected = directed => connected,
        }
    }

    /// Gives our home a head start over the other gateway, as in Happy Eyeballs (RFC 8305). The other then
    /// has `timeout`.
    async fn dial_home_or<'a>(
        &'a self,
        other: &'a str,
        head_start: Duration,
        timeout: Duration,
    ) -> Option<(&'a str, Link)> {
        let dial_other = async { self.host.timeout(timeout, self.dial(other)).await? };
        let Some(home) = self.remembered_home().filter(|home| *home != other) else {
            return dial_other.await;
        };
        let mut dial_home = std::pin::pin!(self.dial(home));
        match self.host.timeout(head_start, &mut dial_home).await {
            Some(Some(connected)) => Some(connected),
            // It is there, and busy. If its bidders went round by a sibling, each would cost two handshakes.
            Some(None) if self.must_wait_for_home() => None,
            Some(None) => dial_other.await,
            None => tokio::select! {
                biased;
                Some(connected) = dial_home => Some(connected),
                connected = dial_other => connected,
            },
        }
    }

    fn remembered_home(&self) -> Option<&str> {
        let index = (*self.home.remembered.lock())?;
        Some(&self.contact.gateways[index])
    }

    fn head_start(&self) -> Duration {
        self.rpc.timeout(timing::HEDGE)
    }

    fn must_wait_for_home(&self) -> bool {
        let budget = self.budget.lock();
        budget.next_turn(Urgency::Pressing) > self.host.now() && !budget.is_used_up()
    }

    pub(super) async fn call(&self, address: &str) -> Option<Link> {
        let connecting = self
            .host
            .connect(address, &self.key, &self.contact.key, LIMITS);
        let outcome = connecting.await;
        self.budget
            .lock()
            .spend(&outcome, self.host.now(), &mut self.host.rng());
        // Somebody is there under another key, which may be the operator's new one.
        if let Err(error) = &outcome
            && matches!(
                error.kind(),
                ErrorKind::PermissionDenied | ErrorKind::InvalidData
            )
        {
            Box::pin(self.operators.learn_from(address)).await;
        }
        outcome.ok()
    }

    async fn dial<'a>(&self, address: &'a str) -> Option<(&'a str, Link)> {
        let dialled = self.host.now();
        let link = self.call(address).await?;
        // One round trip is TCP's, and one is TLS's.
        self.rpc
            .note_handshake(self.operator, self.host.now().since(dialled) / 2);
        Some((address, link))
    }
}
