//! Learning that a disaster has left a window without its record: rule G10.
//!
//! It proves nothing about the window. That may have had awards, and whoever read them in time holds them.

use crate::{
    quorum_rpc::{Answers, QuorumRpc},
    subscription::Subscription,
};
use bulkhead_host::Host;
use bulkhead_primitives::{Roster, Shard};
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
