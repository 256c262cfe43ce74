//! Whether this client may read the log and the records.

use crate::{Client, quorum_rpc::Answers};
use bulkhead_primitives::PublicKey;
use bulkhead_protocol::bidder::{Reply, Request};

impl Client {
    /// The key by which the operators know this client.
    pub fn public_key(&self) -> &PublicKey {
        self.0.key.public()
    }

    /// Whether the client's key is an operator's, or a motion has named it. The operators answer no other's
    /// questions about the log or a record.
    pub async fn is_auditor(&self) -> bool {
        let committee = self.committee();
        let is_answer = |reply: &Reply| matches!(reply, Reply::IsAuditor(_));
        let inquiry = self.0.rpc.ask_all(&Request::IsAuditor, is_answer);
        let judge = |answers: &Answers<Reply>| {
            let agreeing = answers
                .values()
                .filter(|it| ***it == Reply::IsAuditor(true));
            let agreeing = agreeing.count();
            if agreeing >= committee.one_honest() {
                return Some(true);
            }
            // Fewer could be cheaters, and operators that are behind in the log.
            (answers.len() - agreeing >= committee.quorum()).then_some(false)
        };
        inquiry.until(judge).await
    }
}
