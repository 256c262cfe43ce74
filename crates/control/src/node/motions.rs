//! Gathering five operators' approval of a motion.
//!
//! A node signs only what its own administrator has handed it, and a program only after compiling
//! and checking it itself. Peers exchange signatures and never motions, so no peer can make a node
//! compile or store anything. Approvals live in memory: after a restart the administrator approves
//! again.

use super::{Node, publishing::SHARDS_IN_A_FRAME};
use crate::message::Message;
use bulkhead_host::{Sender, Task};
use bulkhead_primitives::{
    Certificate, Committee, Digest, OperatorId, Signature, Statement, codec,
};
use bulkhead_protocol::{
    admin::{MOTION_BYTES_MAX, Reply},
    ledger::{Entry, Ledger, Rejection},
    motion::{Change, Motion},
};
use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::Pin,
    task::Poll,
};

const PENDING_MAX: usize = 1024;
const LISTENERS_MAX: usize = 8;
/// Any five approvals make a certificate, and each would take its own room in the log. So the
/// lowest numbered of the five submits at once, and the others only after this many heartbeats.
const HEARTBEATS_OF_DEFERENCE: u8 = 2;

type Verdict = Result<(), String>;

#[derive(Default)]
pub(super) struct Motions {
    pending: BTreeMap<Digest, Pending>,
    /// Each peer's latest approvals, unchecked, oldest first.
    heard: BTreeMap<OperatorId, VecDeque<(Digest, Signature)>>,
}

struct Pending {
    motion: Motion,
    listeners: VecDeque<Sender>,
    /// We have not signed while this runs.
    check: Option<Task<Verdict>>,
    /// Checked.
    approvals: BTreeMap<OperatorId, Signature>,
    /// Heartbeats since it had a quorum and its turn had come.
    ripe_heartbeats: u8,
    submitted: bool,
}

impl Pending {
    fn tell(&self, reply: &Reply) {
        for listener in &self.listeners {
            listener.send(codec::encode(reply));
        }
    }

    fn decline(&self, reason: String) {
        self.tell(&Reply::Declined {
            serial: self.motion.serial,
            reason,
        });
    }
}

impl Motions {
    /// Cancelling this loses nothing.
    pub async fn next_verdict(&mut self) -> (Digest, Verdict) {
        poll_fn(|context| {
            for (digest, pending) in &mut self.pending {
                if let Some(check) = &mut pending.check
                    && let Poll::Ready(verdict) = Pin::new(check).poll(context)
                {
                    pending.check = None;
                    return Poll::Ready((*digest, verdict));
                }
            }
            Poll::Pending
        })
        .await
    }

    pub fn status(&self) -> Vec<(u64, Vec<OperatorId>)> {
        self.pending
            .values()
            .map(|pending| {
                (
                    pending.motion.serial,
                    pending.approvals.keys().copied().collect(),
                )
            })
            .collect()
    }
}

fn check(motion: &Motion, committee: Committee) -> Verdict {
    if codec::encode(motion).len() > MOTION_BYTES_MAX {
        return Err(format!(
            "a motion may have {MOTION_BYTES_MAX} bytes at most; split it"
        ));
    }
    let Change::Deploy { program, .. } = &motion.change else {
        return Ok(());
    };
    if usize::from(program.shards) > SHARDS_IN_A_FRAME {
        return Err(format!(
            "a deployment may have {SHARDS_IN_A_FRAME} shards at most"
        ));
    }
    let engine = bulkhead_deployment::load(program).map_err(|error| error.to_string())?;
    let declared = engine.interface().committee;
    // The compiler has judged the program's secrecy for that many operators and no other number.
    if declared != committee {
        return Err(format!(
            "the program is for {} operators, not {}",
            declared.size(),
            committee.size()
        ));
    }
    Ok(())
}

/// Whether this operator's workers have the memory for the capacity that a motion states, if it
/// states one.
fn check_memory(change: &Change, ledger: &Ledger, workers: usize, worker_bytes: u64) -> Verdict {
    let (capacity, shards) = match change {
        Change::Deploy { program, .. } => (program.capacity, program.shards),
        Change::Limit {
            deployment,
            capacity: Some(capacity),
            ..
        } => {
            // A node that is behind in the log must not approve what it cannot judge.
            let deployment = ledger
                .deployment(*deployment)
                .ok_or(Rejection::UnknownDeployment.to_string())?;
            (*capacity, deployment.program.shards)
        }
        _ => return Ok(()),
    };
    let available_bytes =
        bulkhead_deployment::sizing::memory_for_a_shard(worker_bytes, workers, shards);
    if capacity.memory_bytes > available_bytes {
        return Err(format!(
            "the capacity needs {} MiB for each shard, and this operator's `memory_mib` leaves {} MiB for each; \
             state less with --memory, and an --auction-budget of a quarter of that at most",
            capacity.memory_bytes.div_ceil(1 << 20),
            available_bytes >> 20
        ));
    }
    Ok(())
}

impl Node {
    /// Gives the answer if there is one already.
    pub(super) fn approve(&mut self, motion: Motion, admin: &Sender) -> Option<Reply> {
        let digest = motion.digest(self.ledger.roster().genesis());
        let serial = motion.serial;
        if self.ledger.has_enacted(&digest) {
            return Some(Reply::Enacted { serial });
        }
        if self.motions.pending.len() == PENDING_MAX && !self.motions.pending.contains_key(&digest)
        {
            return Some(Reply::Declined {
                serial,
                reason: "too many motions are waiting already".into(),
            });
        }
        let worker_bytes = self.context.config.policy.memory_bytes();
        let workers = self.context.config.workers.len();
        if let Err(reason) = check_memory(&motion.change, &self.ledger, workers, worker_bytes) {
            return Some(Reply::Declined { serial, reason });
        }
        let pending = self.motions.pending.entry(digest).or_insert_with(|| {
            let copy = motion.clone();
            let committee = self.context.committee;

            let check = Some(self.context.host.compute(move || check(&copy, committee)));
            Pending {
                motion,
                listeners: VecDeque::new(),
                check,
                approvals: BTreeMap::new(),
                ripe_heartbeats: 0,
                submitted: false,
            }
        });
        pending.listeners.push_front(admin.clone());
        pending.listeners.truncate(LISTENERS_MAX);
        None
    }

    pub(super) fn judged(&mut self, digest: Digest, verdict: Verdict) {
        let Some(mut pending) = self.motions.pending.remove(&digest) else {
            return;
        };
        if let Err(reason) = verdict {
            pending.decline(reason);
            return;
        }
        // Any other rejection may pass once the log has taken an earlier motion.
        if let Err(Rejection::Invalid(reason)) = self.ledger.allows_change(&pending.motion.change) {
            pending.decline(reason.into());
            return;
        }
        let signature = self.context.key.sign(&digest);
        pending.approvals.insert(self.context.me, signature);
        self.endpoint
            .broadcast(&Message::Approvals(vec![(digest, signature)]));
        for (&peer, heard) in &self.motions.heard {
            let latest = heard.iter().rfind(|(other, _)| *other == digest);
            if let Some((_, signature)) = latest
                && self.ledger.roster().verify(peer, &digest, signature)
            {
                pending.approvals.insert(peer, *signature);
            }
        }
        self.motions.pending.insert(digest, pending);
        self.press_motions();
    }

    pub(super) fn hear_approvals(&mut self, from: OperatorId, approvals: Vec<(Digest, Signature)>) {
        let heard = self.motions.heard.entry(from).or_default();
        let mut news = false;
        for (digest, signature) in approvals.into_iter().take(PENDING_MAX) {
            match self.motions.pending.get_mut(&digest) {
                Some(pending) if pending.approvals.contains_key(&from) => {}
                Some(pending) if self.ledger.roster().verify(from, &digest, &signature) => {
                    pending.approvals.insert(from, signature);
                    news = true;
                }
                // A forgery. The rest of a cheater's message is not worth checking.
                Some(_) => break,
                None => heard.push_back((digest, signature)),
            }
        }
        heard.drain(..heard.len().saturating_sub(PENDING_MAX));
        if news {
            self.press_motions();
        }
    }

    /// Answers for the motions whose fate is settled, and submits those that are ready.
    pub(super) fn press_motions(&mut self) {
        let ledger = &self.ledger;
        let me = self.context.me;
        let quorum = self.context.committee.quorum();
        self.motions.pending.retain(|digest, pending| {
            if ledger.has_enacted(digest) {
                pending.tell(&Reply::Enacted {
                    serial: pending.motion.serial,
                });
                return false;
            }
            match ledger.allows_change(&pending.motion.change) {
                Err(Rejection::Invalid(reason)) => {
                    pending.decline(reason.into());
                    return false;
                }
                Err(_) => return true,
                Ok(()) => {}
            }
            let is_ready = pending.check.is_none() && pending.approvals.len() >= quorum;
            if !is_ready || pending.submitted {
                return true;
            }
            let is_lowest = pending.approvals.keys().next() == Some(&me);
            if is_lowest || pending.ripe_heartbeats >= HEARTBEATS_OF_DEFERENCE {
                let signatures = pending
                    .approvals
                    .iter()
                    .take(quorum)
                    .map(|(signer, signature)| (*signer, *signature));
                let certificate = Certificate {
                    statement: pending.motion.clone(),
                    signatures: signatures.collect(),
                };
                self.log.submit(codec::encode(&Entry::Motion(certificate)));
                pending.submitted = true;
            }
            true
        });
    }

    pub(super) fn repeat_approvals(&mut self) {
        let mut ours = Vec::new();
        for (digest, pending) in &mut self.motions.pending {
            let is_ripe = pending.approvals.len() >= self.context.committee.quorum()
                && self.ledger.allows_change(&pending.motion.change).is_ok();
            if is_ripe {
                pending.ripe_heartbeats = pending.ripe_heartbeats.saturating_add(1);
            }
            if let Some(signature) = pending.approvals.get(&self.context.me) {
                ours.push((*digest, *signature));
            }
        }
        if !ours.is_empty() {
            self.endpoint.broadcast(&Message::Approvals(ours));
            self.press_motions();
        }
    }

    pub(super) fn awaits_approvals(&self) -> bool {
        !self.motions.pending.is_empty()
    }
}
