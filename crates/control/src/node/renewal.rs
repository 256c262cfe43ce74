//! Making the next epoch's seeds.
//!
//! A ceremony among all operators starts when our seeds are old, when our administrator says so, or
//! when t + 1 peers have started. One that cheats or is away can hold that up. So a moment later we also hold a
//! ceremony with each quorum that we are in, which seals the others' seeds to their inboxes. One quorum has no
//! faulty member, and the log takes whichever outcome comes first. Meanwhile the old epoch goes on.
//!
//! An *attempt* is tied to its participants' incarnations and the others' inboxes, and the log refuses its
//! outcome after any of those has changed. So we sign once for each attempt, and may drop the seeds of the
//! attempt before it that had the same participants.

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
    genesis::{NewEpoch, SignedEpoch},
    inbox::{Parcel, SignedParcels},
    ledger::{Entry, Ledger},
};
use std::{collections::BTreeMap, time::Duration};

/// The ceremony among all operators has so long to itself. That only saves work, since a quorum's is as safe.
const HEAD_START: Duration = Duration::from_secs(2);

pub(super) struct Renewal {
    /// When this process first saw the log's epoch.
    began: Instant,
    /// The epoch that has been called for.
    called: Option<SeedEpoch>,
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
    signed: Option<(NewEpoch, Vec<Parcel>)>,
}

/// Of the attempt that these operators would make now.
fn name_of_attempt(ledger: &Ledger, operators: &[OperatorId]) -> Digest {
    let participants = ledger.participants(operators.iter().copied());
    let absent = (ledger.recipients(operators), ledger.roster().serial());
    Digest::of(
        "ceremony attempt",
        &(ledger.next_epoch(), participants, absent),
    )
}

impl Renewal {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            called: None,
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
        let held = &self.epochs.held;
        let present = held.range(first..).next_back().map(|(_, it)| it);
        if present.is_none() && epoch > 0 {
            return;
        }
        let committee = self.context.committee;
        let me = self.context.me;
        let mut groups = vec![Vec::from_iter(committee.operators())];
        let is_new_roster = self.ledger.roster_history().awaits_confirmation();
        if self.context.host.now().since(due_since) >= HEAD_START {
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
            let attempt = Attempt {
                ceremony: Ceremony::new(committee, me, participants.clone(), epoch, draw)
                    .following(present)
                    .of_new_roster(is_new_roster)
                    .sealing_for(self.ledger.recipients(&participants)),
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
            let parcels = attempt.ceremony.parcels();
            let mut digests = vec![statement.digest(&roster.id())];
            if !parcels.is_empty() {
                digests.push(SignedParcels::digest(&parcels, &statement, &roster));
            }
            attempt.ceremony.sign(roster, digests, &self.context.key);
            attempt.signed = Some((statement, parcels));
            has_news = true;
        }
        if has_news {
            attempt.tell_peers(name, &self.endpoint);
        }
        if let Some(signatures) = attempt.ceremony.signatures(0)
            && let Some((statement, parcels)) = attempt.signed.take()
        {
            let seeds = SignedEpoch {
                statement,
                signatures,
            };
            let parcels = SignedParcels {
                parcels,
                signatures: attempt.ceremony.signatures(1).unwrap_or_default(),
            };
            self.submit(&Entry::Epoch(seeds, parcels));
        }
        Ok(())
    }
}
