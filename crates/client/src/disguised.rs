//! Requests that have the form of a hello.

use crate::Client;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::{Reply, Request};
use std::sync::Arc;

/// A gateway of protocol 12 answers with a welcome. So does each new link, so one or two show nothing.
const WELCOMES_MAX: usize = 4;

impl Client {
    /// For a request that has the form of a hello. `None` if the operator's release does not know it.
    pub(crate) async fn ask_by_hello(
        &self,
        operator: OperatorId,
        request: &Request,
        is_answer: impl Fn(&Reply) -> bool + Copy + Send + Sync + 'static,
    ) -> Option<Arc<Reply>> {
        let is_reply = move |reply: &Reply| is_answer(reply) || matches!(reply, Reply::Welcome(_));
        for _ in 0..WELCOMES_MAX {
            let (_, reply) = self.0.rpc.ask([operator], request, is_reply).next().await;
            if is_answer(&reply) {
                return Some(reply);
            }
        }
        None
    }
}
