//! Showing the administrator the motions that other operators have approved.
//!
//! A motion is fetched only when our administrator asks for it, and is passed on unread. So no peer can make this
//! node compile or store one, and it is approved only if the administrator hands it back.

use super::ControlNode;
use crate::message::ControlMessage;
use bulkhead_host::Sender;
use bulkhead_primitives::{Digest, OperatorId, codec};
use bulkhead_protocol::admin::Reply;
use bytes::Bytes;
use std::collections::{BTreeSet, VecDeque};

const WANTED_MAX: usize = 64;

/// The latest questions of the administrator's.
#[derive(Default)]
pub(super) struct Wanted(VecDeque<Question>);

struct Question {
    motion: Digest,
    admin: Sender,
    /// Each peer may answer once, and a false answer keeps out no other.
    unanswered: BTreeSet<OperatorId>,
}

impl ControlNode {
    /// Gives the answer if we have approved the motion ourselves.
    pub(super) fn fetch_motion(&mut self, motion: Digest, admin: &Sender) -> Option<Reply> {
        if let Some(encoded) = self.motions.encoded(&motion) {
            return Some(Reply::Proposal { motion, encoded });
        }
        let unanswered = self.motions.heard_approvers(&motion);
        for peer in &unanswered {
            self.endpoint
                .send(*peer, &ControlMessage::WantMotion(motion));
        }
        let wanted = &mut self.motions.wanted.0;
        wanted.retain(|it| it.motion != motion || !it.admin.is_same(admin));
        wanted.push_front(Question {
            motion,
            admin: admin.clone(),
            unanswered,
        });
        wanted.truncate(WANTED_MAX);
        None
    }

    pub(super) fn supply_motion(&self, peer: OperatorId, motion: Digest) {
        if let Some(encoded) = self.motions.encoded(&motion) {
            self.endpoint
                .send(peer, &ControlMessage::Motion { motion, encoded });
        }
    }

    pub(super) fn hear_motion(&mut self, peer: OperatorId, motion: Digest, encoded: Bytes) {
        for question in &mut self.motions.wanted.0 {
            if question.motion == motion && question.unanswered.remove(&peer) {
                let encoded = encoded.clone();
                let reply = Reply::Proposal { motion, encoded };
                question.admin.send(codec::encode(&reply));
            }
        }
    }
}
