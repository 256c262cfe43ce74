//! Asking the operators about the log, as an administrator or as an auditor.

use crate::Client;
use bulkhead_host::Host;
use bulkhead_primitives::{OperatorId, PublicKey};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    log::{Answer, Question},
    timing,
};

/// A way to put questions about the log to some operators.
pub trait LogSource: Sync {
    /// Where the asker runs.
    fn host(&self) -> &Host;

    /// The operators' keys, as far as the asker has followed their changes.
    fn latest_keys(&self) -> Vec<PublicKey>;

    /// Who can be asked.
    fn log_operators(&self) -> Vec<OperatorId>;

    /// One operator's answer, which is not checked. It asks until one comes.
    fn ask_about_log(
        &self,
        operator: OperatorId,
        question: Question,
    ) -> impl Future<Output = Answer> + Send;
}

impl LogSource for Client {
    fn host(&self) -> &Host {
        &self.0.host
    }

    fn latest_keys(&self) -> Vec<PublicKey> {
        self.0.operators.cluster().keys()
    }

    fn log_operators(&self) -> Vec<OperatorId> {
        self.committee().operators().collect()
    }

    async fn ask_about_log(&self, operator: OperatorId, question: Question) -> Answer {
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Log(its, _) if *its == question);
        let request = Request::Log(question);
        let inquiry = self.0.rpc.ask([operator], &request, is_answer);
        // The gateway keeps a question until its turn, and each repeat may cost a large answer.
        let mut inquiry = inquiry.pausing(timing::RESEND_MIN..=timing::RESEND_MAX);
        loop {
            if let Reply::Log(_, answer) = &*inquiry.next().await.1 {
                return answer.clone();
            }
        }
    }
}
