//! Answering questions about the log's past: the administrator's, and those that our gateways pass
//! on for parties.

use super::ControlNode;
use crate::endpoint::GatewayQuestion;
use bulkhead_consensus::BlockRef;
use bulkhead_host::Sender;
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    admin::Reply,
    log::{Answer, Question},
    timing,
};
use std::time::Duration;

const ADMIN_READERS_MAX: usize = 8;
/// After a read for a party, the next waits so many times as long as that took. So all parties
/// together get a sixteenth of the archive's time.
const REST_FACTOR: u32 = 15;
/// It waits at least this long, since each question also costs a handshake.
const REST_MIN: Duration = Duration::from_millis(25);
/// A read that calls for more has waited for a disk that hung, or in a process that was paused. No
/// party is the cause of that.
const REST_MAX: Duration = Duration::from_secs(5);
// A question that waits out one rest is still answered.
const _: () = assert!(2 * REST_MAX.as_secs() <= timing::LOG_ANSWER_TIMEOUT.as_secs());

impl ControlNode {
    pub(super) fn read_log_for_admin(&mut self, question: Question, admin: Sender) {
        self.admin_readers.retain(|reader| !reader.is_finished());
        if self.admin_readers.len() < ADMIN_READERS_MAX
            && let Some(answer) = self.read_log(question)
        {
            self.admin_readers.push(self.context.host.spawn(async move {
                admin.send(codec::encode(&Reply::Log(question, answer.await)));
            }));
        }
    }

    pub(super) fn read_log_for_gateway(&mut self, asked: GatewayQuestion) {
        let Some(answer) = self.read_log(asked.question) else {
            return;
        };
        let host = self.context.host.clone();
        // There is one turn, so the task before this one has ended.
        self.gateway_reader = Some(self.context.host.spawn(async move {
            let start = host.now();
            asked.answer.send(codec::encode(&answer.await)).ok();
            let took = host.now().since(start);
            host.sleep((took * REST_FACTOR).clamp(REST_MIN, REST_MAX))
                .await;
            drop(asked.turn);
        }));
    }

    fn read_log(&self, question: Question) -> Option<impl Future<Output = Answer> + use<>> {
        // An old disk would say that the log ends before windows that are published.
        if question != Question::Genesis && !self.rejoin.is_caught_up() {
            return None;
        }
        let genesis = self.genesis.clone();
        let tip = self.rejoin.applied_view();
        let history = self.log.history();
        let snapshot = self.checkpoints.latest().cloned();
        let piece = match question {
            Question::SnapshotPiece { image, number } => self.checkpoints.piece(image, number),
            _ => None,
        };
        Some(async move {
            match question {
                Question::Genesis => Answer::Genesis(genesis),
                Question::Snapshot => Answer::Snapshot(snapshot),
                Question::SnapshotPiece { .. } => Answer::SnapshotPiece(piece),
                Question::Lots { after, .. } => {
                    let stored = history.after(after).await;
                    let lots = stored.iter().map(codec::encode).collect();
                    Answer::Lots { tip, lots }
                }
                Question::Piece { after, view, top } => {
                    let blocks = history.ancestors(after, BlockRef { view, digest: top });
                    Answer::Piece(codec::encode(&blocks.await))
                }
            }
        })
    }
}
