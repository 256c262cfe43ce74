//! The versions of the rule that the agent attends: all that have admitted the party.
//!
//! It bids under one of them. It reads the results of all, since another folder of the party, or this
//! one before its disk was lost, may have bid under any.

use crate::bidder::Bidder;
use std::sync::{Arc, Weak};
use tokio::sync::watch;

#[derive(Default)]
pub struct Versions(watch::Sender<Attended>);

#[derive(Default)]
struct Attended {
    bidders: Vec<Weak<Bidder>>,
    /// Whether the operators have said that there are no others.
    is_complete: bool,
}

impl Versions {
    pub fn add(&self, bidder: &Arc<Bidder>) {
        self.0
            .send_modify(|it| it.bidders.push(Arc::downgrade(bidder)));
    }

    pub fn note_complete(&self) {
        self.0.send_modify(|it| it.is_complete = true);
    }

    /// For when their cluster is given up.
    pub fn clear(&self) {
        self.0.send_replace(Attended::default());
    }

    pub fn so_far(&self) -> Vec<Arc<Bidder>> {
        self.0
            .borrow()
            .bidders
            .iter()
            .filter_map(Weak::upgrade)
            .collect()
    }

    /// Waits until all are found, but not for their results.
    pub async fn all(&self) -> Vec<Arc<Bidder>> {
        self.0.subscribe().wait_for(|it| it.is_complete).await.ok();
        self.so_far()
    }

    /// Whether all are found, and have no round left that the agent has missed.
    pub fn have_caught_up(&self) -> bool {
        let is_complete = self.0.borrow().is_complete;
        is_complete && self.so_far().iter().all(|it| it.has_caught_up())
    }

    pub fn named(&self, name: &str) -> Option<Arc<Bidder>> {
        self.so_far()
            .into_iter()
            .find(|it| it.description.deployment == name)
    }

    /// The successor of this name. If that leaves the party out, the rule's last version, once it admits the party.
    pub async fn await_next(&self, present: &Bidder, successor: &str) -> Arc<Bidder> {
        // Two versions may have one successor, so only the last is sure to descend from ours.
        let is_last = |it: &Arc<Bidder>| {
            it.client.welcome().deployment > present.client.welcome().deployment
                && it.calendar().successor.is_none()
        };
        let mut changes = self.0.subscribe();
        loop {
            let is_complete = changes.borrow_and_update().is_complete;
            if let Some(bidder) = self.named(successor) {
                return bidder;
            }
            if is_complete && let Some(last) = self.so_far().into_iter().find(is_last) {
                return last;
            }
            changes.changed().await.ok();
        }
    }

    pub async fn await_named(&self, name: &str) -> Arc<Bidder> {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(bidder) = self.named(name) {
                return bidder;
            }
            changes.changed().await.ok();
        }
    }
}
