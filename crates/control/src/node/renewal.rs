//! Making the next epoch's seeds.
//!
//! A ceremony among all operators starts when our seeds are old, when our administrator says so, or
//! when t + 1 peers have started. One that cheats or is away can hold that up. So after a while we
//! also hold a ceremony with each quorum that we are in. One quorum has no faulty member, and the log
//! takes whichever outcome comes first. Meanwhile the old epoch goes on.
//!
//! An *attempt* is tied to its participants' incarnations, and the log refuses its outcome after any
//! of those has ended. So we sign once for each attempt, and may drop the seeds of the attempt
//! before it that had the same participants.

use super::ControlNode;
use crate::{
    Error,
    ceremony::{Ceremony, Draw},
    endpoint::Endpoint,
    message::{ControlMessage, Part},
};
use bulkhead_mpc_core::Holders;
use bulkhead_primitives::{Digest, Instant, OperatorId, SeedEpoch, Statement};
use bulkhead_protocol::{
    erasure::stand_in_seeds,
    genesis::{NewEpoch, SignedEpoch},
    ledger::{Entry, Ledger},
};
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// How long all operators are waited for when the seeds are merely old, which is enough for one to reboot. That is worth it, since
/// a seed that a quorum has made is on fewer disks at first.
const WAIT_FOR_ALL: Duration = Duration::from_secs(600);
/// The same while nobody can bid for want of seeds, or somebody else may have the present ones.
const WAIT_IF_URGENT: Duration = Duration::from_secs(10);

pub(super) struct Renewal {
    /// When this process first saw the log's epoch.
    began: Instant,
    /// The epoch that has been called for.
    called: Option<SeedEpoch>,
    /// The same, but only if administrators have done that.
    asked_for: Option<SeedEpoch>,
    /// Since when the called one has been the next one.
    due_since: Option<Instant>,
    /// The last attempt among all operators in which we saw each peer take part.
    callers: BTreeMap<OperatorId, Digest>,
    attempts: BTreeMap<Digest, Attempt>,
}

struct Attempt {
    participants: Vec<OperatorId>,
    ceremony: Ceremony,
    has_shown_commitments: bool,
    /// What we signed, until it is submitted.
    signed: Option<NewEpoch>,
}

/// Of the attempt that these operators would make now.
fn name_of_attempt(ledger: &Ledger, operators: &[OperatorId]) -> Digest {
    let participants = ledger.participants(operators.iter().copied());
    Digest::of(
        "ceremony attempt",
        &(ledger.next_epoch(), participants, ledger.roster().serial()),
    )
}

impl Renewal {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            called: None,
            asked_for: None,
            due_since: None,
            callers: BTreeMap::new(),
            attempts: BTreeMap::new(),
        }
    }

    pub fn is_under_way(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// In the ceremony among all operators.
    pub fn awaited(&self) -> Option<Vec<OperatorId>> {
        let attempts = self.attempts.values();
        let among_all = attempts.max_by_key(|attempt| attempt.participants.len())?;
        Some(among_all.ceremony.awaited())
    }
}

impl Attempt {
    fn tell_peers(&self, name: Digest, endpoint: &Endpoint) {
        for peer in self.ceremony.peers() {
            let message = ControlMessage::Renewing {
                attempt: name,
                part: self.ceremony.part_for(peer),
            };
            endpoint.send(peer, &message);
        }
    }
}

impl ControlNode {
    pub(super) fn epoch_began(&mut self, epoch: SeedEpoch) {
        tracing::info!(path = "new-epoch", epoch, "the log has fixed new seeds");
        self.renewal.began = self.context.host.now();
        self.renewal.due_since = None;
        self.renewal.attempts.clear();
        self.note_epoch_seen();
    }

    /// This needs no save of its own. Every start saves the vault as it announces itself, so only one
    /// restart can put a renewal off.
    pub(super) fn note_epoch_seen(&mut self) {
        let epoch = self.ledger.epoch();
        let seen = &mut self.vault.contents.epoch_seen;
        if seen.is_none_or(|(earlier, _)| earlier < epoch) {
            *seen = Some((epoch, self.context.host.wall_clock()));
        }
    }

    /// Only the wall clock outlasts a restart, and only the other one is never set back. To renew too
    /// early does no harm.
    fn age_of_seeds(&self) -> Duration {
        let host = &self.context.host;
        let in_this_process = host.now().since(self.renewal.began);
        match self.vault.contents.epoch_seen {
            Some((epoch, seen)) if epoch == self.ledger.epoch() => {
                in_this_process.max(host.wall_clock().since(seen))
            }
            _ => in_this_process,
        }
    }

    pub(super) fn call_for_epoch(&mut self, epoch: SeedEpoch) {
        self.renewal.called = Some(epoch);
        self.renewal.asked_for = Some(epoch);
        self.begin_attempts();
    }

    pub(super) fn keep_renewing(&mut self) {
        self.drop_void_attempts();
        for (name, attempt) in &self.renewal.attempts {
            attempt.tell_peers(*name, &self.endpoint);
        }
        self.begin_attempts();
    }

    fn drop_void_attempts(&mut self) {
        let ledger = &self.ledger;
        let attempts = &mut self.renewal.attempts;
        attempts.retain(|name, attempt| *name == name_of_attempt(ledger, &attempt.participants));
    }

    /// Since when the next epoch has been wanted, if it is.
    fn renewal_due_since(&mut self) -> Option<Instant> {
        let committee = self.context.committee;
        let now = self.context.host.now();
        let next = self.ledger.next_epoch();
        let age = self.age_of_seeds();
        let renewal = &mut self.renewal;
        let lifetime = Duration::from_secs(self.context.config.policy.epoch_s);
        let among_all = name_of_attempt(&self.ledger, &Vec::from_iter(committee.operators()));
        let callers = renewal.callers.values().filter(|it| **it == among_all);
        // One of t + 1 callers is honest, so cheaters alone cannot start a ceremony.
        let have_peers_begun = callers.count() >= committee.one_honest();
        // Their seeds are about as young as ours, so it is not for their age.
        if have_peers_begun && age + WAIT_FOR_ALL < lifetime {
            renewal.asked_for = Some(next);
        }
        if self.ledger.awaits_seeds()
            || self.ledger.roster_history().awaits_confirmation()
            || age >= lifetime
            || have_peers_begun
        {
            renewal.called = Some(next);
        }
        if renewal.called != Some(next) {
            return None;
        }
        Some(*renewal.due_since.get_or_insert(now))
    }

    /// Whether these epochs are gone for good, and we have all the seeds that are left. Only a
    /// refounding erases every epoch of a roster, when no survivor has one of their seeds.
    fn are_seeds_lost(&self, mut epochs: Range<SeedEpoch>) -> bool {
        let erased = &self.vault.contents.erased;
        let latest_left = (0..epochs.start).rfind(|it| !erased.contains(*it));
        epochs.all(|it| erased.contains(it))
            && latest_left.is_none_or(|it| self.epochs.held.contains_key(&it))
    }

    fn begin_attempts(&mut self) {
        let Some(due_since) = self.renewal_due_since() else {
            return;
        };
        // Until the log has this incarnation, an earlier one may have signed in the same attempt.
        if !self.rejoin.is_recorded() {
            return;
        }
        // The new seeds take over a part of the present ones, so a node that lacks those waits.
        // That part is the same in every epoch of one roster.
        let epoch = self.ledger.next_epoch();
        let confirmation = self.ledger.roster_history().confirmation.as_ref();
        let first = confirmation.map_or(0, |it| it.seeds.statement.epoch);
        let present = self
            .epochs
            .held
            .range(first..)
            .next_back()
            .map(|(_, it)| it);
        let is_lost = present.is_none() && epoch > 0;
        if is_lost && !self.are_seeds_lost(first..epoch) {
            return;
        }
        let committee = self.context.committee;
        let me = self.context.me;
        let mut groups = vec![Vec::from_iter(committee.operators())];
        let is_new_roster = self.ledger.roster_history().awaits_confirmation();
        let is_asked_for = self.renewal.asked_for == Some(epoch);
        let wait = if self.ledger.awaits_seeds() || is_new_roster || is_asked_for {
            WAIT_IF_URGENT
        } else {
            WAIT_FOR_ALL
        };
        if self.context.host.now().since(due_since) >= wait {
            // The holders of a seed are a quorum, and each quorum holds one.
            let quorums = Holders::including(committee, me);
            groups.extend(quorums.map(|quorum| quorum.members().collect()));
        }
        for participants in groups {
            let name = name_of_attempt(&self.ledger, &participants);
            if self.renewal.attempts.contains_key(&name) {
                continue;
            }
            let draw = Draw::new(committee, me, &mut self.context.host.rng());
            let latest = self.epochs.held.values().next_back();
            let stand_in = is_lost.then(|| stand_in_seeds(self.ledger.roster(), me, latest));
            // A stand-in's lasting parts are public, so the new seeds must keep their own.
            let keeps_own_lasting_parts = is_new_roster || stand_in.is_some();
            let attempt = Attempt {
                ceremony: Ceremony::new(committee, me, participants.clone(), epoch, draw)
                    .following(present.or(stand_in.as_ref()))
                    .of_new_roster(keeps_own_lasting_parts),
                participants,
                has_shown_commitments: false,
                signed: None,
            };
            attempt.tell_peers(name, &self.endpoint);
            self.renewal.attempts.insert(name, attempt);
        }
    }

    pub(super) async fn hear_renewal(
        &mut self,
        from: OperatorId,
        name: Digest,
        part: Part,
    ) -> Result<(), Error> {
        let everybody = Vec::from_iter(self.context.committee.operators());
        if name == name_of_attempt(&self.ledger, &everybody) {
            self.renewal.callers.insert(from, name);
        }
        // To sign in a void attempt could replace the seeds of a later one.
        self.drop_void_attempts();
        self.begin_attempts();
        let Some(attempt) = self.renewal.attempts.get_mut(&name) else {
            return Ok(());
        };
        // Later changes wait for the heartbeat. A cheater can cause any number, and our peers would
        // then have no room for what we say in the other attempts.
        let mut has_news = attempt.ceremony.hear(from, part) && !attempt.has_shown_commitments;
        attempt.has_shown_commitments |= has_news;
        if let Some(outcome) = attempt.ceremony.outcome() {
            let epoch = self.ledger.next_epoch();
            let roster = self.ledger.roster().clone();
            // Our signature says that we hold the new seeds, so they are synced before we sign.
            let signed_seeds = &mut self.vault.contents.signed_seeds;
            signed_seeds.insert((epoch, attempt.participants.clone()), outcome.seeds);
            self.vault.save().await?;
            let statement = NewEpoch {
                epoch,
                participants: self.ledger.participants(attempt.participants.clone()),
                seeds: outcome.commitments,
            };
            let digest = statement.digest(&roster.id());
            let signature = self.context.key.sign(&digest);
            attempt.ceremony.signed(roster, digest, signature);
            attempt.signed = Some(statement);
            has_news = true;
        }
        if has_news {
            attempt.tell_peers(name, &self.endpoint);
        }
        if let Some(signatures) = attempt.ceremony.signatures()
            && let Some(statement) = attempt.signed.take()
        {
            self.submit(&Entry::Epoch(SignedEpoch {
                statement,
                signatures,
            }));
        }
        Ok(())
    }
}
