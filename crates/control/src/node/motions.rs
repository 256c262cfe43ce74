//! Gathering five operators' approval of a motion.
//!
//! But for a new cluster's protocol, a node signs only what its own administrator has handed it, and a program only after compiling
//! and checking it itself. Peers exchange signatures, and a motion only [for an administrator to read](super::proposals), so no peer can make a node
//! compile or store anything. Approvals live in memory, and the ledger counts none from before a
//! restart. The administrator then approves again.
//!
//! What a node answers stays true. It *refuses* only while no approval of its own stands. Once it
//! has signed, it *declines* only for a reason that no later entry can undo, and else keeps waiting.
//!
//! A [rival](Ledger::rivals_enacted) ends an approval too. The node then judges the motion again, and
//! either signs it for the rounds that are left, or refuses it.

use super::{ControlNode, proposals::Wanted, publishing::SHARDS_IN_A_FRAME};
use crate::{message::ControlMessage, room::Room};
use bulkhead_deployment::{side_by_side, succession::Comparison};
use bulkhead_host::{Sender, Task};
use bulkhead_primitives::{Committee, Digest, OperatorId, Signed, codec};
use bulkhead_protocol::{
    admin::{MOTION_BYTES_MAX, Reply},
    ledger::{Entry, Ledger, Rejection},
    motion::{APPROVAL_ROUNDS, Approval, ApprovedMotion, Change, Motion, Program},
    release::ProtocolVersion,
    voucher::program_digest,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    future::poll_fn,
    pin::Pin,
    task::Poll,
};

const PENDING_MAX: usize = 1024;
const LISTENERS_MAX: usize = 8;
/// Any five approvals make an entry, and each would take its own room in the log. So the lowest
/// numbered of the five submits at once, and the others only after this many heartbeats.
const HEARTBEATS_OF_DEFERENCE: u32 = 2;
/// An entry may have been dropped, or have come at a moment when the ledger refused it. So it is
/// submitted again after this many heartbeats. The log ignores that while it has the entry waiting.
const HEARTBEATS_TO_RESUBMIT: u32 = 10;
/// An approval of a motion that we have not been handed is forgotten unless it comes again within so many.
const HEARTBEATS_REMEMBERED: u64 = 20;

type Verdict = Result<(), String>;

/// Whether a motion must leave every round within its window. Trials and benchmarks go beyond that on purpose.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TimeCheck {
    Wanted,
    Waived,
}

#[derive(Default)]
pub(super) struct Motions {
    pending: BTreeMap<Digest, Pending>,
    /// Each peer's latest approvals, unchecked, oldest first.
    heard: BTreeMap<OperatorId, VecDeque<Heard>>,
    heartbeats: u64,
    /// How many motions the ledger had when we last looked.
    enacted: u64,
    /// The latest attempts that we have refused, with the reasons. A repeat may be on its way.
    refused: VecDeque<(u64, String)>,
    pub wanted: Wanted,
}

struct Heard {
    approval: Signed<Approval>,
    heartbeat: u64,
}

struct Pending {
    motion: Motion,
    /// The latest requests for it: each one's attempt, and its link.
    listeners: VecDeque<(u64, Sender)>,
    time_check: TimeCheck,
    /// How many rounds were agreed when the administrator last asked for it.
    asked_at_round: u64,
    /// No approval of ours stands while this runs.
    check: Option<Task<Verdict>>,
    /// The count of rivals up to which that check holds.
    rivals_checked: u64,
    /// The first check allows for the other pending motions, and holds until any but those is enacted.
    is_checked_beside_others: bool,
    /// Each peer's latest approval that we had no use for, unchecked. The peer may be a block ahead.
    unused: BTreeMap<OperatorId, Signed<Approval>>,
    /// Checked. Those that have ended are dropped after each block.
    approvals: BTreeMap<OperatorId, Signed<Approval>>,
    /// What the ledger last said of it, and at which height. That takes a look at each party that it admits.
    allowed: Option<(u64, Result<(), Rejection>)>,
    /// For how many heartbeats the ledger would have taken it without a break. `None` if it would
    /// not now.
    ripe_heartbeats: Option<u32>,
    /// The approvals that we have submitted it with, while the ledger would take that entry.
    submitted: Option<Vec<Signed<Approval>>>,
}

impl Pending {
    fn new(motion: Motion, time_check: TimeCheck, ledger: &Ledger) -> Self {
        Self {
            time_check,
            asked_at_round: ledger.rounds_agreed(&motion.change),
            check: None,
            rivals_checked: ledger.rivals_enacted(&motion.change),
            is_checked_beside_others: true,
            motion,
            listeners: VecDeque::new(),
            unused: BTreeMap::new(),
            approvals: BTreeMap::new(),
            allowed: None,
            ripe_heartbeats: None,
            submitted: None,
        }
    }

    fn allowed_by(&mut self, ledger: &Ledger) -> Result<(), Rejection> {
        self.allowed
            .take_if(|(height, _)| *height != ledger.height());
        let judge = || (ledger.height(), ledger.allows_motion(&self.motion));
        self.allowed.get_or_insert_with(judge).1
    }

    fn tell(&self, reply: &Reply) {
        for (_, listener) in &self.listeners {
            listener.send(codec::encode(reply));
        }
    }

    /// Takes a peer's approval if it is the first of that peer's that counts. Returns false for a
    /// forgery.
    fn hear(&mut self, approval: Signed<Approval>, ledger: &Ledger) -> bool {
        if self.approvals.contains_key(&approval.signer)
            || !ledger.stands(&approval, &self.motion.change)
        {
            self.unused.insert(approval.signer, approval);
            return true;
        }
        let is_sound = approval.verify(ledger.roster());
        if is_sound {
            self.approvals.insert(approval.signer, approval);
        }
        is_sound
    }

    fn replace_ended_approvals(&mut self, ledger: &Ledger) {
        let change = &self.motion.change;
        self.approvals.retain(|_, it| ledger.stands(it, change));
        for approval in std::mem::take(&mut self.unused).into_values() {
            self.hear(approval, ledger);
        }
    }

    fn entry(&self, approvals: &[Signed<Approval>]) -> Entry {
        Entry::Motion(ApprovedMotion {
            motion: self.motion.clone(),
            approvals: approvals.to_vec(),
        })
    }
}

impl Motions {
    /// Cancelling this loses nothing.
    pub async fn next_verdict(&mut self) -> (Digest, Verdict) {
        poll_fn(|context| {
            for (id, pending) in &mut self.pending {
                if let Some(check) = &mut pending.check
                    && let Poll::Ready(verdict) = Pin::new(check).poll(context)
                {
                    pending.check = None;
                    return Poll::Ready((*id, verdict));
                }
            }
            Poll::Pending
        })
        .await
    }

    pub fn forget_word_of(&mut self, operator: OperatorId) {
        for pending in self.pending.values_mut() {
            pending.approvals.remove(&operator);
            pending.unused.remove(&operator);
            pending.submitted = None;
        }
    }

    /// Answers for the motions that the ledger has taken.
    fn remove_enacted(&mut self, ledger: &Ledger) {
        let mut foreseen = 0;
        self.pending.retain(|&id, pending| {
            if !ledger.has_enacted(&id) {
                return true;
            }
            pending.tell(&Reply::Enacted { motion: id });
            foreseen += u64::from(pending.check.is_none());
            false
        });
        let before = std::mem::replace(&mut self.enacted, ledger.motions_enacted());
        for pending in self.pending.values_mut() {
            // Of any motions that we have approved together, the last was checked beside all the rest.
            // No check has allowed for one that the others enacted without us.
            pending.is_checked_beside_others &= before + foreseen == self.enacted;
            if pending.is_checked_beside_others {
                pending.rivals_checked = ledger.rivals_enacted(&pending.motion.change);
            }
        }
    }

    pub fn status(&self) -> Vec<(Digest, Vec<OperatorId>)> {
        self.pending
            .iter()
            .map(|(id, pending)| (*id, pending.approvals.keys().copied().collect()))
            .collect()
    }

    /// The motions that we approve, and those that peers have lately said they do.
    pub fn proposals(&self, ledger: &Ledger) -> Vec<(Digest, Vec<OperatorId>)> {
        let mut approvers = BTreeMap::<Digest, Vec<OperatorId>>::new();
        for (peer, heard) in &self.heard {
            let motions = BTreeSet::from_iter(heard.iter().map(|it| it.approval.statement.motion));
            for motion in motions.into_iter().filter(|it| !ledger.has_enacted(it)) {
                approvers.entry(motion).or_default().push(*peer);
            }
        }
        approvers.extend(self.status());
        approvers.into_iter().collect()
    }

    /// How many of the [proposals](Self::proposals) our administrator has not handed us.
    pub fn count_awaiting_us(&self, ledger: &Ledger) -> u64 {
        let ids = self.proposals(ledger).into_iter().map(|(id, _)| id);
        ids.filter(|id| !self.pending.contains_key(id)).count() as u64
    }

    /// A peer repeats its approvals with each heartbeat while they stand.
    fn forget_unrepeated(&mut self) {
        self.heartbeats += 1;
        for heard in self.heard.values_mut() {
            heard.retain(|it| self.heartbeats - it.heartbeat <= HEARTBEATS_REMEMBERED);
        }
    }

    /// Of a motion that we have not approved.
    pub fn heard_approvers(&self, motion: &Digest) -> BTreeSet<OperatorId> {
        let approvals = self.heard.values().flatten().map(|it| &it.approval);
        let approvals = approvals.filter(|it| it.statement.motion == *motion);
        approvals.map(|it| it.signer).collect()
    }

    /// One that our administrator has handed us.
    pub fn encoded(&self, motion: &Digest) -> Option<Bytes> {
        Some(codec::encode(&self.pending.get(motion)?.motion))
    }

    /// Gives the reply to an attempt that we refuse, now and whenever it is repeated.
    fn refuse(&mut self, motion: Digest, attempt: u64, reason: String) -> Reply {
        if self.refused.iter().all(|(other, _)| *other != attempt) {
            tracing::info!(path = "motion-refused", %motion, reason, "this operator refuses a motion");
            self.refused.push_front((attempt, reason.clone()));
            self.refused.truncate(PENDING_MAX);
        }
        Reply::Refused {
            motion,
            attempt,
            reason,
        }
    }
}

/// `present` is the latest version of the rule that the motion is about, if the ledger has one.
fn check(motion: &Motion, committee: Committee, present: Option<&Program>) -> Verdict {
    if codec::encode(motion).len() > MOTION_BYTES_MAX {
        return Err(format!(
            "a motion may have {MOTION_BYTES_MAX} bytes at most; split it"
        ));
    }
    let shards = match &motion.change {
        Change::Reshard { shards, .. } => *shards,
        change => change.program().map_or(0, |it| it.shards),
    };
    if usize::from(shards) > SHARDS_IN_A_FRAME {
        return Err(format!(
            "a deployment may have {SHARDS_IN_A_FRAME} shards at most"
        ));
    }
    let Some(program) = motion.change.program() else {
        return Ok(());
    };
    let engine = bulkhead_deployment::recompile(program).map_err(|error| error.to_string())?;
    let declared = engine.interface().committee;
    // The compiler has judged the program's secrecy for that many operators and no other number.
    if declared != committee {
        return Err(format!(
            "the program is for {} operators, not {size}, so no honest operator approves it; \
             change its line to `committee {size} tolerating {};`",
            declared.size(),
            committee.faults(),
            size = committee.size()
        ));
    }
    if let Change::Succeed(succession) = &motion.change {
        // The ledger enacts it only after that very version.
        let followed = present.filter(|it| program_digest(it) == succession.follows);
        let followed = followed.ok_or("the rule has another version than the motion follows")?;
        let comparison = Comparison::new(followed, &engine);
        comparison
            .and_then(|it| it.check(succession))
            .map_err(|error| error.to_string())?;
    }
    Ok(())
}

impl ControlNode {
    /// Gives the answer if there is one already.
    pub(super) fn approve(
        &mut self,
        motion: Motion,
        attempt: u64,
        time_check: TimeCheck,
        admin: &Sender,
    ) -> Option<Reply> {
        let id = motion.id();
        if self.ledger.has_enacted(&id) {
            return Some(Reply::Enacted { motion: id });
        }
        // Until the log has this incarnation, an approval that an earlier one gave still stands.
        if !self.rejoin.is_recorded() {
            return None;
        }
        if matches!(motion.change, Change::Deploy { .. }) && self.awaits_first_raise() {
            return None;
        }
        let mut refused = self.motions.refused.iter();
        if let Some((_, reason)) = refused.find(|(other, _)| *other == attempt) {
            return Some(self.motions.refuse(id, attempt, reason.clone()));
        }
        if !self.motions.pending.contains_key(&id) {
            if self.motions.pending.len() == PENDING_MAX {
                let reason = "too many motions are waiting already".into();
                return Some(self.motions.refuse(id, attempt, reason));
            }
            let others = Vec::from_iter(self.motions.pending.values().map(|it| &it.motion.change));
            if let Err(reason) = self.has_room_for(&motion.change, &others) {
                return Some(self.motions.refuse(id, attempt, reason));
            }
            // The motions that are still being checked count as approved, so of any two the later sees the earlier.
            let pending = Pending {
                check: Some(self.start_check(motion.clone(), time_check, &others)),
                ..Pending::new(motion, time_check, &self.ledger)
            };
            self.motions.pending.insert(id, pending);
        }
        let pending = self.motions.pending.get_mut(&id)?;
        pending.listeners.push_front((attempt, admin.clone()));
        pending.listeners.truncate(LISTENERS_MAX);
        pending.asked_at_round = self.ledger.rounds_agreed(&pending.motion.change);
        self.sign_approvals([id]);
        None
    }

    fn start_check(
        &self,
        motion: Motion,
        time_check: TimeCheck,
        others: &[&Change],
    ) -> Task<Verdict> {
        let committee = self.context.committee;
        let mut beside = None;
        if time_check == TimeCheck::Wanted && side_by_side::bears_on_time(&motion.change) {
            let others = others.iter().copied();
            let others = others.filter(|it| it.deployment() == motion.change.deployment());
            beside = Some((self.ledger.clone(), Vec::from_iter(others.cloned())));
        }
        let mut present = None;
        if let Change::Succeed(succession) = &motion.change {
            present = self
                .ledger
                .deployment(succession.deployment)
                .map(|it| it.program.clone());
        }
        self.context.host.compute(move || {
            check(&motion, committee, present.as_ref())?;
            let Some((ledger, others)) = beside else {
                return Ok(());
            };
            side_by_side::check(&ledger, &others, &[motion.change])
                .map_err(|error| format!("{error:#}"))
        })
    }

    /// The one motion that takes no administrator: see [`Self::raise_a_new_cluster`].
    pub(super) fn approve_raise(&mut self, version: ProtocolVersion) {
        let motion = self.ledger.next_motion(Change::RaiseProtocol { version });
        let id = motion.id();
        if self.rejoin.is_recorded() && !self.motions.pending.contains_key(&id) {
            let pending = Pending::new(motion, TimeCheck::Waived, &self.ledger);
            self.motions.pending.insert(id, pending);
            self.judged(id, Ok(()));
        }
    }

    fn has_room_for(&self, change: &Change, others: &[&Change]) -> Verdict {
        let room = Room {
            ledger: &self.ledger,
            layout: &self.vault.contents.layout,
            workers: self.count_usable_workers(),
            worker: self.room_of_a_worker(),
            unpublished: &|deployment| self.unpublished(deployment).round,
            is_finished: &|deployment| self.is_finished(deployment),
        };
        room.check(change, others.to_vec())
    }

    fn sign_approvals(&mut self, motions: impl IntoIterator<Item = Digest>) {
        let new = Vec::from_iter(motions.into_iter().filter_map(|id| self.sign_approval(id)));
        if !new.is_empty() {
            self.endpoint.broadcast(&ControlMessage::Approvals(new));
        }
    }

    /// Gives our approval of a pending motion, or puts its end off. `None` if there is nothing new to say.
    fn sign_approval(&mut self, id: Digest) -> Option<Signed<Approval>> {
        let me = self.context.me;
        let pending = self.motions.pending.get_mut(&id)?;
        let change = &pending.motion.change;
        let age = self.ledger.rounds_agreed(change) - pending.asked_at_round;
        if pending.check.is_some() || age > APPROVAL_ROUNDS {
            return None;
        }
        // To sign now would vouch for room that a rival may have taken.
        if pending.rivals_checked != self.ledger.rivals_enacted(change) {
            self.check_again(id);
            return None;
        }
        let mut statement = self.ledger.approval(me, id, change);
        statement.last_round -= age;
        if pending.approvals.get(&me).map(|ours| ours.statement) == Some(statement) {
            return None;
        }
        let approval = Signed::new(statement, self.ledger.roster(), me, &self.context.key);
        if pending.approvals.insert(me, approval.clone()).is_none() {
            tracing::info!(path = "motion-approved", motion = %id, "this operator approves a motion");
        }
        Some(approval)
    }

    /// By itself this time, or two motions of which one still fits would both be refused.
    fn check_again(&mut self, id: Digest) {
        let Some(mut pending) = self.motions.pending.remove(&id) else {
            return;
        };
        let motion = pending.motion.clone();
        pending.rivals_checked = self.ledger.rivals_enacted(&motion.change);
        pending.is_checked_beside_others = false;
        pending.check = Some(match self.has_room_for(&motion.change, &[]) {
            Ok(()) => self.start_check(motion, pending.time_check, &[]),
            Err(reason) => self.context.host.compute(|| Err(reason)),
        });
        self.motions.pending.insert(id, pending);
    }

    pub(super) fn judged(&mut self, id: Digest, verdict: Verdict) {
        let Some(mut pending) = self.motions.pending.remove(&id) else {
            return;
        };
        let verdict = match pending.allowed_by(&self.ledger) {
            Err(Rejection::Invalid(reason)) => {
                let reason = reason.into();
                return pending.tell(&Reply::Declined { motion: id, reason });
            }
            // An approval would lie in wait for the day when the reason has gone.
            Err(Rejection::NotNow(reason)) => Err(reason.into()),
            // It gets its turn once the log has taken an earlier motion.
            Ok(()) | Err(_) => verdict,
        };
        if let Err(reason) = verdict {
            for (attempt, listener) in &pending.listeners {
                let reply = self.motions.refuse(id, *attempt, reason.clone());
                listener.send(codec::encode(&reply));
            }
            return;
        }
        for heard in self.motions.heard.values() {
            let mut approvals = heard.iter().map(|it| &it.approval);
            if let Some(latest) = approvals.rfind(|it| it.statement.motion == id) {
                pending.hear(latest.clone(), &self.ledger);
            }
        }
        self.motions.pending.insert(id, pending);
        self.sign_approvals([id]);
        self.press_motions();
    }

    pub(super) fn hear_approvals(&mut self, from: OperatorId, approvals: Vec<Signed<Approval>>) {
        let heard = self.motions.heard.entry(from).or_default();
        let mut news = false;
        let mut seen = BTreeSet::new();
        for approval in approvals.into_iter().take(PENDING_MAX) {
            // No honest message has a motion twice.
            if approval.signer != from || !seen.insert(approval.statement.motion) {
                break;
            }
            let Some(pending) = self.motions.pending.get_mut(&approval.statement.motion) else {
                let heartbeat = self.motions.heartbeats;
                heard.push_back(Heard {
                    approval,
                    heartbeat,
                });
                continue;
            };
            let known = pending.approvals.len();
            // After a forgery, the rest of a cheater's message is not worth checking.
            if !pending.hear(approval, &self.ledger) {
                break;
            }
            news |= pending.approvals.len() > known;
        }
        heard.drain(..heard.len().saturating_sub(PENDING_MAX));
        if news {
            self.press_motions();
        }
    }

    /// Answers for the motions whose fate is final, and submits those that are ready.
    pub(super) fn press_motions(&mut self) {
        let me = self.context.me;
        self.motions.remove_enacted(&self.ledger);
        let mut ended = Vec::new();
        for (&id, pending) in &self.motions.pending {
            let ours = pending.approvals.get(&me);
            if ours.is_some_and(|it| !self.ledger.stands(it, &pending.motion.change)) {
                ended.push(id);
            }
        }
        self.sign_approvals(ended);

        let ledger = &self.ledger;
        let quorum = self.context.committee.quorum();
        let mut is_rival_ahead = false;
        self.motions.pending.retain(|&id, pending| {
            let allowed = pending.allowed_by(ledger);
            if let Err(Rejection::Invalid(reason)) = allowed {
                let reason = reason.into();
                pending.tell(&Reply::Declined { motion: id, reason });
                return false;
            }
            pending.replace_ended_approvals(ledger);
            let change = &pending.motion.change;
            if !pending.approvals.contains_key(&me) {
                // Ours is yet to be given, or has lapsed since the administrator stopped asking.
                if pending.check.is_none() {
                    tracing::warn!(path = "approval-lapsed", motion = %id, "this operator's approval of a motion has lapsed, since too few others approved in time");
                }
                return pending.check.is_some();
            }
            if allowed.is_err() || pending.approvals.len() < quorum {
                pending.ripe_heartbeats = None;
                pending.submitted = None;
                return true;
            }
            // Of those that end each other's approvals, a second entry would only fill the log.
            let is_exclusive =
                !matches!(change, Change::List { .. }) && ledger.rivals_enacted(change) > 0;
            if is_exclusive && std::mem::replace(&mut is_rival_ahead, true) {
                pending.submitted = None;
                return true;
            }
            pending
                .submitted
                .take_if(|approvals| !ledger.quorum_stands(approvals, change));
            let ripe_heartbeats = *pending.ripe_heartbeats.get_or_insert(0);
            let is_lowest = pending.approvals.keys().next() == Some(&me);
            let is_our_turn = is_lowest || ripe_heartbeats >= HEARTBEATS_OF_DEFERENCE;
            if is_our_turn && pending.submitted.is_none() {
                let approvals: Vec<_> = pending.approvals.values().cloned().collect();
                self.log.submit(codec::encode(&pending.entry(&approvals)));
                pending.submitted = Some(approvals);
            }
            true
        });
    }

    pub(super) fn repeat_approvals(&mut self) {
        self.motions.forget_unrepeated();
        let mut ours = Vec::new();
        for pending in self.motions.pending.values_mut() {
            ours.extend(pending.approvals.get(&self.context.me).cloned());
            let Some(heartbeats) = &mut pending.ripe_heartbeats else {
                continue;
            };
            *heartbeats = heartbeats.wrapping_add(1);
            if heartbeats.is_multiple_of(HEARTBEATS_TO_RESUBMIT)
                && let Some(approvals) = &pending.submitted
            {
                self.log.submit(codec::encode(&pending.entry(approvals)));
            }
        }
        if !ours.is_empty() {
            self.endpoint.broadcast(&ControlMessage::Approvals(ours));
            self.press_motions();
        }
    }

    pub(super) fn awaits_approvals(&self) -> bool {
        !self.motions.pending.is_empty()
    }
}
