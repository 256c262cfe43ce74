//! Showing an administrator that this node's log is not behind.
//!
//! An administrator of one operator reads only that operator's log, and a node that is cut off
//! cannot tell that it has missed something. So the node asks its peers anew for each command, and
//! answers once its ledger is as high as a quorum's. If five have seen a change enacted, an honest
//! one of them is in that quorum. Cheaters that overstate their heights are simply not needed.
//!
//! So an administrator must be told nothing that five have not seen, and a block can be final at one
//! node alone. The answer therefore also waits until a quorum is as high as we were when we were
//! asked, and each command asks once more before it reports. This is the write-back of an atomic
//! register (Attiya, Bar-Noy and Dolev, 1995).

use super::ControlNode;
use crate::message::ControlMessage;
use bulkhead_host::Sender;
use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::admin::Reply;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const SURVEYS_MAX: usize = 8;

/// The latest first.
#[derive(Default)]
pub(super) struct Surveys(VecDeque<Survey>);

struct Survey {
    nonce: u64,
    admin: Sender,
    /// The first that each peer has stated. Later ones could stay ahead of a busy log for ever.
    heights: BTreeMap<OperatorId, u64>,
    /// Our height when we were first asked.
    asked_at: u64,
    /// The peers that have stated at least that.
    level_with_us: BTreeSet<OperatorId>,
}

impl Surveys {
    fn find(&mut self, nonce: u64) -> Option<&mut Survey> {
        self.0.iter_mut().find(|survey| survey.nonce == nonce)
    }
}

impl ControlNode {
    /// The administrator repeats its request, which makes up for lost messages.
    pub(super) fn survey_heights(&mut self, nonce: u64, admin: Sender) {
        if let Some(survey) = self.surveys.find(nonce) {
            survey.admin = admin;
        } else {
            self.surveys.0.push_front(Survey {
                nonce,
                admin,
                heights: BTreeMap::new(),
                asked_at: self.ledger.height(),
                level_with_us: BTreeSet::new(),
            });
            self.surveys.0.truncate(SURVEYS_MAX);
        }
        self.endpoint
            .broadcast(&ControlMessage::WantHeight { nonce });
    }

    pub(super) fn tell_height(&self, to: OperatorId, nonce: u64) {
        // An old disk may lack a change that an earlier process has seen.
        if self.rejoin.is_caught_up() {
            let height = self.ledger.height();
            self.endpoint
                .send(to, &ControlMessage::Height { nonce, height });
        }
    }

    pub(super) fn hear_height(&mut self, from: OperatorId, nonce: u64, height: u64) {
        if let Some(survey) = self.surveys.find(nonce) {
            survey.heights.entry(from).or_insert(height);
            if height >= survey.asked_at {
                survey.level_with_us.insert(from);
            }
            self.end_surveys();
        }
    }

    /// Answers those in which a quorum is no higher than we are, and a quorum no lower than we were.
    pub(super) fn end_surveys(&mut self) {
        let ours = self.ledger.height();
        let quorum = self.context.committee.quorum();
        self.surveys.0.retain(|survey| {
            let level = survey.heights.values().filter(|theirs| **theirs <= ours);
            let is_over = level.count().min(survey.level_with_us.len()) + 1 >= quorum;
            if is_over {
                let nonce = survey.nonce;
                survey.admin.send(codec::encode(&Reply::CaughtUp { nonce }));
            }
            !is_over
        });
    }
}
