//! Those who ask about published windows, as a gateway presents them.

use crate::watch::ShardReport;
use bulkhead_host::{Sender, TokenBucket};
use bulkhead_primitives::{DeploymentId, Party};
use bulkhead_protocol::{bidder::Reply, results::SignedHead};
use std::{sync::Arc, time::Duration};

/// A party, which pays for the work that it causes.
pub trait Account: Send + Sync {
    fn party(&self) -> Party;
    fn allowance(&self) -> &TokenBucket;
    fn charge(&self, bytes: usize);
    fn debt(&self) -> Duration;
    /// Sends a reply on all of the party's links.
    fn tell(&self, reply: &Reply);
}

/// Some of an asker's room in a queue, given back when it is dropped.
pub type Room = Box<dyn Send + Sync>;

/// A gateway of this operator, whose bidders wait for results.
pub trait Gateway: Send + Sync {
    fn report(&self, report: ShardReport);
    /// Follows reports that had only the operator's own signature.
    fn certify(&self, head: SignedHead);
    /// The account, on this worker, of a party that the gateway watches for.
    fn account(&self, deployment: DeploymentId, party: Party) -> Arc<dyn Account>;
    /// `None` for this worker's own gateway.
    fn link(&self) -> Option<&Sender>;
}

pub type Subscriber = Arc<dyn Gateway>;

impl dyn Gateway {
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        match (self.link(), other.link()) {
            (Some(link), Some(other)) => link.is_same(other),
            (link, other) => link.is_none() && other.is_none(),
        }
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.link().is_some_and(Sender::is_closed)
    }
}
