//! A link that carries one question and its answer.

use crate::{Host, Incoming, Limits, LinkKind};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(10);
const QUESTION_BYTES_MAX: usize = 1 << 10;

impl Host {
    /// Puts a question about the [roster](LinkKind::Roster) to whoever is at an address.
    pub async fn ask_about_roster(
        &self,
        address: &str,
        question: Bytes,
        answer_bytes_max: usize,
    ) -> Option<Bytes> {
        // A stranger need not learn who asks.
        let key = SecretKey::generate(&mut self.rng());
        let limits = Limits {
            kind: LinkKind::Roster,
            frame_bytes: answer_bytes_max,
            queue_bytes: 0,
        };
        let asking = async {
            let mut link = self
                .connect(address, &key, key.public(), limits)
                .await
                .ok()?;
            link.sender.send(question);
            link.receiver.recv().await
        };
        self.timeout(TIMEOUT, asking).await?
    }

    /// The other end of that.
    pub async fn answer_about_roster(
        self,
        incoming: Incoming,
        answer: impl FnOnce(Bytes) -> Option<Bytes>,
    ) {
        let limits = Limits {
            kind: LinkKind::Roster,
            frame_bytes: QUESTION_BYTES_MAX,
            queue_bytes: 0,
        };
        let mut link = incoming.admit(limits);
        let answering = async {
            let question = link.receiver.recv().await?;
            link.sender.send(answer(question)?);
            // The caller hangs up once it has the answer.
            link.receiver.recv().await
        };
        self.timeout(TIMEOUT, answering).await;
    }
}
