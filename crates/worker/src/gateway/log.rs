//! Passing parties' questions about the log on to the control node.
//!
//! Each party has room for one question, and parties take turns. The control node is asked one
//! question at a time, whatever becomes of its asker, so nothing there grows with their number. The
//! feed is not used, since the seals that fix a window would wait in it behind old blocks.

use crate::{account::Account, process::Process};
use bulkhead_host::{Limits, LinkKind, Sender};
use bulkhead_primitives::{DeploymentId, Party, codec};
use bulkhead_protocol::{
    admin,
    bidder::Reply,
    log::{Answer, Question},
    timing,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::sync::Notify;

const LIMITS: Limits = Limits {
    kind: LinkKind::Audit,
    frame_bytes: admin::FRAME_BYTES_MAX,
    queue_bytes: 1 << 10,
};
/// A link on which more than this waits to be written gets no answer on top of it.
const UNWRITTEN_BYTES_MAX: usize = 64 << 10;

type Asker = (DeploymentId, Party);

#[derive(Default)]
pub struct LogQuestions {
    waiting: Mutex<Waiting>,
    asked: Notify,
}

#[derive(Default)]
struct Waiting {
    turns: VecDeque<Asker>,
    questions: BTreeMap<Asker, Asked>,
}

struct Asked {
    question: Question,
    account: Arc<Account>,
    link: Sender,
}

impl LogQuestions {
    /// A party's new question takes the place of its last, and keeps its turn.
    pub fn push(&self, question: Question, account: &Arc<Account>, link: &Sender) {
        let asker = (account.deployment, account.party);
        let asked = Asked {
            question,
            account: account.clone(),
            link: link.clone(),
        };
        let mut waiting = self.waiting.lock();
        if waiting.questions.insert(asker, asked).is_none() {
            waiting.turns.push_back(asker);
        }
        self.asked.notify_one();
    }

    fn pop(&self) -> Option<Asked> {
        let mut waiting = self.waiting.lock();
        let asker = waiting.turns.pop_front()?;
        waiting.questions.remove(&asker)
    }

    /// A question that gets no answer is dropped, and its party asks again.
    pub(super) async fn pass_on(self: Arc<Self>, process: Arc<Process>) {
        loop {
            let Some(asked) = self.pop() else {
                self.asked.notified().await;
                continue;
            };
            if asked.link.is_closed() || asked.link.unwritten_bytes() > UNWRITTEN_BYTES_MAX {
                continue;
            }
            let asking = ask_control_node(&process, asked.question);
            let answer = process.host.timeout(timing::LOG_ANSWER_TIMEOUT, asking);
            let Some(answer) = answer.await.flatten() else {
                process.host.sleep(timing::RETRY).await;
                continue;
            };
            let frame = codec::encode(&Reply::Log(asked.question, answer));
            asked.account.charge(frame.len());
            asked.link.send(frame);
        }
    }
}

async fn ask_control_node(process: &Process, question: Question) -> Option<Answer> {
    let Process {
        host, config, key, ..
    } = process;
    let connecting = host.connect(&config.control, key, key.public(), LIMITS);
    let mut link = connecting.await.ok()?;
    link.sender.send(codec::encode(&question));
    LIMITS.decode(&link.receiver.recv().await?).ok()
}
