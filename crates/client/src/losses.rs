//! Learning that a disaster has left a window without its record: rule G10.
//!
//! It proves nothing about the window. That may have had awards, and whoever read them in time holds them.

use crate::{
    quorum_rpc::{Answers, QuorumRpc},
    subscription::Subscription,
};
use bulkhead_host::Host;
use bulkhead_primitives::{Roster, Shard, Window};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use std::sync::Arc;

/// Ends only if a quorum say that the shard's record is lost.
pub(crate) async fn until_lost(
    host: &Host,
    rpc: &Arc<QuorumRpc<Reply>>,
    roster: &Roster,
    subscription: &Subscription,
    shard: Shard,
) {
    // Without a disaster, some honest operator has every record.
    if roster.lineage().genesis_of(shard.window).is_none() {
        subscription
            .until(|it| shard.window < it.first_since_disaster)
            .await;
    }
    // By then most readers have what they came for.
    host.sleep(timing::HEDGE).await;
    let request = Request::IsLost(shard);
    let is_answer = move |reply: &Reply| *reply == Reply::Lost(shard);
    let inquiry = rpc.ask_all(&request, is_answer).due_after(shard.window);
    // Fewer could be the operators with new disks, while the survivors still serve the record.
    let quorum = roster.committee().quorum();
    let judge = |answers: &Answers<Reply>| (answers.len() >= quorum).then_some(());
    Box::pin(inquiry.until(judge)).await;
}

impl crate::Client {
    /// Whether a refounding has lost the record with all that this party sent in an agreed window. Another of its
    /// folders may then have sent anything there.
    pub async fn are_sheets_lost(&self, window: Window) -> bool {
        let calendar = self.0.subscription.until(|_| true).await;
        let can_be_lost = window < calendar.first_since_disaster
            || self.roster().lineage().genesis_of(window).is_some();
        if !can_be_lost || window < self.welcome().since {
            return false;
        }
        let shard = self.intake_shard(window);
        let reading = Box::pin(self.0.own_sheets.in_record(shard));
        let sheets = self.0.own_sheets.unless_lost(shard, reading).await;
        sheets.is_none()
    }
}
