//! Tells the log what its entries do.
//!
//! The log runs ahead of the node, and has to judge blocks that may never become final. So it has a
//! ledger of its own.

use bulkhead_consensus::{Block, Bulk, Effect, Final, Judge, Trial};
use bulkhead_mpc_core::Template;
use bulkhead_primitives::{Digest, codec};
use bulkhead_protocol::account::AccountEntry;
use bulkhead_protocol::ledger::{Entry, Ledger, Rejection};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// A continuation without its positions.
const CONTINUATION_BYTES_MAX: usize = 128;
/// A stream, a template and a position.
const POSITION_BYTES_MAX: usize = 8;
/// Signatures are remembered for at least so many lots, or so many entries if those come first.
const CHECKED_LOTS: usize = 8;
const CHECKED_ENTRIES: usize = 4096;

/// The entries whose signatures held lately. An entry is judged when it comes, in a proposal, and
/// when it is final, and this has it checked only once.
#[derive(Clone, Default)]
pub(crate) struct CheckedEntries(Arc<Mutex<Generations>>);

#[derive(Default)]
struct Generations {
    newer: BTreeSet<Digest>,
    older: BTreeSet<Digest>,
    lots: usize,
}

impl Generations {
    fn age(&mut self) {
        self.older = std::mem::take(&mut self.newer);
        self.lots = 0;
    }
}

impl CheckedEntries {
    fn contains(&self, digest: &Digest) -> bool {
        let known = self.0.lock();
        known.newer.contains(digest) || known.older.contains(digest)
    }

    fn insert(&self, digest: Digest) {
        let mut known = self.0.lock();
        if known.newer.len() >= CHECKED_ENTRIES {
            known.age();
        }
        known.newer.insert(digest);
    }

    /// The same as [`Ledger::is_signed`].
    fn is_signed(&self, ledger: &Ledger, entry: &Entry) -> bool {
        let digest = digest(ledger, entry);
        if !self.contains(&digest) && !ledger.is_signed(entry) {
            return false;
        }
        self.insert(digest);
        true
    }

    /// The same as [`Ledger::apply`].
    pub fn apply(&self, ledger: &mut Ledger, entry: &Entry) -> Result<(), Rejection> {
        let digest = digest(ledger, entry);
        if self.contains(&digest) {
            return ledger.replay(entry);
        }
        ledger.apply(entry)?;
        self.insert(digest);
        Ok(())
    }
}

/// It covers the signatures too, and the keys. Otherwise an entry under a retired key would take
/// effect only where it had been checked in time.
fn digest(ledger: &Ledger, entry: &Entry) -> Digest {
    let root = match entry {
        Entry::Rotation(signed) => ledger.root(signed.rotation.operator),
        _ => None,
    };
    Digest::of("checked entry", &(ledger.roster().serial(), root, entry))
}

pub(crate) struct LedgerJudge {
    ledger: Ledger,
    checked: CheckedEntries,
}

impl LedgerJudge {
    pub fn new(ledger: Ledger, checked: CheckedEntries) -> Self {
        Self { ledger, checked }
    }

    fn copy(&self) -> Self {
        Self::new(self.ledger.clone(), self.checked.clone())
    }

    /// Gives the entry if it has taken effect. A cheater can put any bytes in a block.
    fn apply(&mut self, bytes: &[u8]) -> Option<Entry> {
        let entry = codec::decode(bytes).ok()?;
        self.checked.apply(&mut self.ledger, &entry).ok()?;
        Some(entry)
    }

    /// Of an entry that the ledger takes, and that came as so many bytes.
    fn effect_of(&self, entry: &Entry, bytes: usize) -> Effect {
        // Numbers can be padded. No honest operator does that, so the padder pays for it.
        if bytes > codec::encode(entry).len() {
            return Effect::Void;
        }
        match entry {
            Entry::Incarnation(announcement) => Effect::Unilateral(announcement.signer),
            Entry::Inbox(new) => Effect::Unilateral(new.signer),
            Entry::Seat(claim) => Effect::Unilateral(claim.signer),
            Entry::Release(new) => Effect::Unilateral(new.signer),
            Entry::MirrorDrop(drop) => Effect::Unilateral(drop.signer),
            // Each operator has one for each shard of each window, but could make it as long as it
            // likes.
            Entry::Continuation(vote) => {
                let deployment = self
                    .ledger
                    .deployment(vote.statement.shard.window.deployment);
                let streams = deployment.map_or(0, |it| usize::from(it.program.shape.streams()));
                let positions = streams * Template::all().count();
                if bytes > CONTINUATION_BYTES_MAX + positions * POSITION_BYTES_MAX {
                    Effect::Void
                } else {
                    Effect::Joint
                }
            }
            // The same holds for these.
            Entry::LoadsVote(vote) => {
                let shard = vote.statement.shard;
                let deployment = self.ledger.deployment(shard.window.deployment);
                let most = deployment.map_or(0, |it| it.report_pages_max(shard));
                if vote.statement.pages.len() as u64 > most {
                    Effect::Void
                } else {
                    Effect::Joint
                }
            }
            // An honest operator has signed each of these, or its digest, and each counts once.
            Entry::Motion(_)
            | Entry::Epoch(..)
            | Entry::Seal(_)
            | Entry::MoveClose(_)
            | Entry::LoadsPage(_)
            | Entry::Checkpoint(_)
            | Entry::Voucher(_) => Effect::Joint,
            // Each operator has one for each revocation and open shard, and the ledger bounds its length.
            Entry::PartySeal(_) | Entry::LaterKeySeal(_) => Effect::Joint,
            // The ledger bounds these by the registrar's budget, and by each account's allowance of changes.
            Entry::Account(_) | Entry::Network(_) | Entry::Decision(_) => Effect::Joint,
            // The ledger bounds their number. No allowance pays, since a thief could use that up.
            Entry::Rotation(_) | Entry::KeyChange(_) => Effect::Joint,
            // There is one for each cheater, ever.
            Entry::Evidence(_) => Effect::Joint,
            // So no node keeps or proposes one.
            Entry::Resumption(_) => Effect::Void,
        }
    }
}

impl Judge for LedgerJudge {
    fn follow(&mut self, next: &Final) {
        for bytes in next.entries() {
            self.apply(bytes);
        }
        let deployments = self.ledger.deployments().iter();
        let first_open: Vec<_> = deployments.map(|it| it.first_open()).collect();
        for window in first_open {
            self.ledger.forget_before(window);
        }
        let mut checked = self.checked.0.lock();
        checked.lots += 1;
        if checked.lots >= CHECKED_LOTS {
            checked.age();
        }
    }

    fn skip_to(&mut self, ledger: Ledger) {
        self.ledger = ledger;
    }

    fn effect(&self, bytes: &[u8]) -> Effect {
        let Ok(entry) = codec::decode(bytes) else {
            return Effect::Void;
        };
        let is_signed = || self.checked.is_signed(&self.ledger, &entry);
        let is_allowed = || self.ledger.allows(&entry).is_ok();
        // The cheaper test comes first, and only a quorum may make us judge a motion.
        let counts = match entry {
            _ if entry.is_dear_to_judge() => is_signed() && is_allowed(),
            _ => is_allowed() && is_signed(),
        };
        if !counts {
            return Effect::Void;
        }
        self.effect_of(&entry, bytes.len())
    }

    fn bulk(&self, bytes: &[u8]) -> Option<Bulk> {
        match codec::decode(bytes) {
            Ok(Entry::LoadsPage(_)) => Some(Bulk::Awaited),
            Ok(
                Entry::PartySeal(_)
                | Entry::LaterKeySeal(_)
                | Entry::Network(_)
                | Entry::Account(AccountEntry::Accepted(_) | AccountEntry::Backup(_)),
            ) => Some(Bulk::Background),
            _ => None,
        }
    }

    fn still_counts(&self, bytes: &[u8]) -> bool {
        let Ok(entry) = codec::decode(bytes) else {
            return false;
        };
        // A signature ceases to hold only when its key is replaced.
        let may_have_lapsed =
            self.ledger.roster().serial() > 0 || matches!(entry, Entry::Rotation(_));
        self.ledger.allows(&entry).is_ok()
            && (!may_have_lapsed || self.checked.is_signed(&self.ledger, &entry))
    }

    fn try_after(&self, ancestors: &[&Block]) -> Trial {
        let mut judge = self.copy();
        for bytes in ancestors.iter().flat_map(|block| &block.entries) {
            judge.apply(bytes);
        }
        // The consensus epoch has ended, so later blocks are kept as its proof and never count.
        if judge.ledger.epoch_ends() != self.ledger.epoch_ends() {
            return Box::new(|_| Effect::Void);
        }
        Box::new(move |bytes| match judge.apply(bytes) {
            Some(entry) => judge.effect_of(&entry, bytes.len()),
            None => Effect::Void,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_consensus::BlockRef;
    use bulkhead_mpc_core::StockCursor;
    use bulkhead_primitives::{Certificate, OperatorId, Window};
    use bulkhead_protocol::{
        circuits::CircuitsSerial,
        fixtures::{QUOTA, bidder_key, held_seal, ledger, motion, party, restart, sign},
        folder::Folder,
        incarnation::{NewIncarnation, Scope},
        input_schema::{Poster, SenderRole},
        load::LoadsVote,
        motion::{Bidder, Change, Schedule},
        roster::KeyChange,
        stock::Continuation,
    };

    const CHEATER: OperatorId = OperatorId(3);

    fn judge() -> LedgerJudge {
        LedgerJudge::new(ledger(1), CheckedEntries::default())
    }

    fn block(entries: &[&Entry]) -> Block {
        let parent = BlockRef {
            view: 0,
            digest: Digest::ZERO,
        };
        Block {
            view: 1,
            parent,
            entries: entries.iter().map(codec::encode).collect(),
        }
    }

    fn seal(judge: &LedgerJudge) -> Entry {
        Entry::Seal(held_seal(&judge.ledger, Window::first(0).shard(0), CHEATER))
    }

    #[test]
    fn an_entry_that_was_checked_before_its_key_was_retired_has_no_effect() {
        let mut judge = judge();
        let by_old_key = codec::encode(&restart(&judge.ledger, Window::first(0).shard(0), CHEATER));
        assert_eq!(judge.effect(&by_old_key), Effect::Unilateral(CHEATER));
        let change = KeyChange {
            serial: 1,
            operator: CHEATER,
            key: bidder_key(party(99)).public().clone(),
            newcomer: None,
        };
        let committee = judge.ledger.roster().committee();
        let votes = Vec::from_iter(
            committee
                .operators()
                .map(|it| sign(&judge.ledger, it, change.clone())),
        );
        let certificate = Certificate::gather(&change, &votes, committee).unwrap();
        judge
            .apply(&codec::encode(&Entry::KeyChange(certificate.into())))
            .unwrap();
        assert!(!judge.still_counts(&by_old_key));
        assert_eq!(judge.apply(&by_old_key), None, "the ledgers fork");
    }

    #[test]
    fn a_true_entry_is_free_once_and_only_without_padding() {
        let judge = judge();
        let retire = motion(&judge.ledger, Change::Retire { deployment: 0 });
        for entry in [retire, seal(&judge)] {
            let bytes = codec::encode(&entry);
            let mut trial = judge.try_after(&[]);
            assert_eq!(
                [trial(&bytes), trial(&bytes)],
                [Effect::Joint, Effect::Void]
            );
            assert_eq!(judge.try_after(&[&block(&[&entry])])(&bytes), Effect::Void);
            assert_eq!(judge.effect(&bytes), Effect::Joint);

            let padded = [&[bytes[0] | 0x80, 0], &bytes[1..]].concat();
            assert_eq!(codec::decode(&padded), Ok(entry));
            assert_eq!(judge.effect(&padded), Effect::Void);
            assert_eq!(judge.try_after(&[])(&padded), Effect::Void);
        }
    }

    #[test]
    fn party_seals_and_pages_of_loads_are_bulk_and_a_seal_is_not() {
        let judge = judge();
        let list = bulkhead_protocol::party_seal::PartySeal {
            shard: Window::first(0).shard(0),
            party: party(0),
            incarnation: 0,
            sheets: Vec::new(),
        };
        let list = Entry::PartySeal(sign(&judge.ledger, CHEATER, list));
        assert_eq!(judge.bulk(&codec::encode(&list)), Some(Bulk::Background));
        assert_eq!(judge.bulk(&codec::encode(&seal(&judge))), None);
        let page = Entry::LoadsPage(bulkhead_primitives::golden::sample());
        assert_eq!(judge.bulk(&codec::encode(&page)), Some(Bulk::Awaited));
    }

    #[test]
    fn a_forged_entry_is_void_although_its_true_twin_has_been_checked() {
        let judge = judge();
        let mut bytes = codec::encode(&seal(&judge)).to_vec();
        assert_eq!(judge.effect(&bytes), Effect::Joint);
        *bytes.last_mut().unwrap() ^= 1;
        assert_eq!(judge.effect(&bytes), Effect::Void);
        assert_eq!(judge.try_after(&[])(&bytes), Effect::Void);
    }

    #[test]
    fn a_restart_is_its_signers_to_pay_and_nothing_counts_after_an_epochs_end() {
        let judge = judge();
        let of_a_worker = restart(&judge.ledger, Window::first(0).shard(0), CHEATER);
        let announcement = NewIncarnation {
            scope: Scope::Control,
            incarnation: 1,
            nonce: [0; 16],
            folder: Some(Folder::FOUNDER),
        };
        let of_control = Entry::Incarnation(sign(&judge.ledger, CHEATER, announcement));
        for entry in [&of_a_worker, &of_control] {
            let effect = judge.effect(&codec::encode(entry));
            assert_eq!(effect, Effect::Unilateral(CHEATER));
        }
        let mut trial = judge.try_after(&[&block(&[&of_control])]);
        assert_eq!(trial(&codec::encode(&seal(&judge))), Effect::Void);
    }

    #[test]
    fn a_continuation_is_free_only_as_long_as_an_honest_one_can_be() {
        let judge = judge();
        let effect = |streams: u8| {
            let mut cursor = StockCursor::founding(Window::first(0));
            for (stream, template) in
                (0..streams).flat_map(|it| std::iter::repeat(it).zip(Template::all()))
            {
                cursor.positions.advance(stream, template, u64::MAX);
            }
            let vote = Continuation {
                shard: Window::first(0).shard(0),
                serial: CircuitsSerial(0),
                cursor,
            };
            let entry = Entry::Continuation(sign(&judge.ledger, CHEATER, vote));
            judge.effect(&codec::encode(&entry))
        };
        let streams = judge.ledger.deployments()[0].program.shape.streams();
        assert_eq!(effect(streams), Effect::Joint);
        assert_eq!(effect(streams + 1), Effect::Void);
    }

    #[test]
    fn a_vote_on_loads_is_free_only_as_long_as_an_honest_one_can_be() {
        let mut ledger = ledger(1);
        let mut program = Box::new(ledger.deployments()[0].program.clone());
        program.name = "postable".into();
        program.form.poster = Some(Poster {
            word: 0,
            role: SenderRole::Role(0),
            words_max: vec![u64::MAX],
        });
        let schedule = Schedule::BY_HAND;
        let bidders = vec![Bidder {
            party: party(0),
            key: bidder_key(party(0)).public().clone(),
            quota: QUOTA,
        }];
        for change in [
            Change::Deploy { program, schedule },
            Change::Admit {
                deployment: 1,
                bidders,
            },
        ] {
            ledger.apply(&motion(&ledger, change)).unwrap();
        }
        let shard = Window::first(1).shard(0);
        for signer in (0..5).map(OperatorId) {
            ledger
                .apply(&Entry::Seal(held_seal(&ledger, shard, signer)))
                .unwrap();
        }
        let judge = LedgerJudge::new(ledger, CheckedEntries::default());
        let effect = |pages| {
            let pages = vec![Digest::ZERO; pages];
            let vote = sign(&judge.ledger, CHEATER, LoadsVote { shard, pages });
            judge.effect(&codec::encode(&Entry::LoadsVote(vote)))
        };
        assert_eq!(
            [0, 1, 2].map(effect),
            [Effect::Joint, Effect::Joint, Effect::Void]
        );
    }
}
