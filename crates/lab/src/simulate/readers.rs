//! The promise that a sheet counts if a quorum of honest workers has taken it in time, saved or not.
//!
//! A worker has taken a sheet if it sights it unasked. It is held to that if the same process says its last word
//! after the window's last move, is the first of its operator to do so, and has no successor when the window is agreed.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use anyhow::{Result, ensure};
use bulkhead_intake::IntakeMessage;
use bulkhead_primitives::{OperatorId, Shard, Window};
use bulkhead_protocol::{
    feed::Feed,
    incarnation::{Incarnation, Scope},
    ledger::{Entry, Ledger, WindowState},
    record::Record,
    sheet::{Sheet, Stamp},
};
use bulkhead_worker::wire::Note;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Clones share what was seen. It outlives every crash.
#[derive(Clone, Default)]
pub struct ReaderChecker(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    /// By the count of moves, each operator's first last word: its incarnation, and what it had taken.
    taken: BTreeMap<(Shard, OperatorId, u64), (Incarnation, BTreeSet<Stamp>)>,
    /// Each operator's incarnation when the shard's window was agreed.
    last_incarnations: BTreeMap<(Shard, OperatorId), Incarnation>,
}

/// The checker's ear on one process.
#[derive(Default)]
struct Listener {
    checker: ReaderChecker,
    asked_about: BTreeSet<Stamp>,
    taken: BTreeMap<Shard, BTreeSet<Stamp>>,
    /// The first stamp of each group.
    groups: BTreeSet<Stamp>,
}

impl ReaderChecker {
    /// For an honest process that is just starting.
    pub fn listener(&self) -> Box<dyn Meddler> {
        Box::new(Listener {
            checker: self.clone(),
            ..Listener::default()
        })
    }

    pub fn check(&self, record: &Record, ledger: &Ledger) -> Result<()> {
        let seen = self.0.lock();
        let shard = record.shard();
        let committee = ledger.roster().committee();
        let moves = record.seals.first().map_or(0, |it| it.statement.moves);
        let mut readers = BTreeMap::<Stamp, usize>::new();
        for operator in committee.operators() {
            let last = seen.last_incarnations.get(&(shard, operator));
            let first = seen.taken.get(&(shard, operator, moves));
            let taken = first.filter(|(it, _)| Some(it) == last).map(|(_, it)| it);
            for stamp in taken.into_iter().flatten() {
                *readers.entry(*stamp).or_default() += 1;
            }
        }
        readers.retain(|_, count| *count >= committee.quorum());
        if !readers.is_empty() {
            tracing::info!(path = "quorum-had-read", sheets = readers.len());
        }
        let stamp_of = |sheet: &Sheet| sheet.stamp_in(ledger.roster());
        for stamp in record
            .sheets
            .iter()
            .chain(&record.struck_sheets)
            .map(stamp_of)
        {
            readers.remove(&stamp);
        }
        ensure!(
            readers.is_empty(),
            "{} sheets of {shard} are under no seal, though a quorum of honest workers took them in time",
            readers.len()
        );
        Ok(())
    }

    fn note_agreed_windows(&self, sealed: Window, ledger: &Ledger) {
        let Some(deployment) = ledger.deployment(sealed.deployment) else {
            return;
        };
        let mut seen = self.0.lock();
        // One seal can make several windows agreed.
        let is_agreed = |it: &Window| *it >= sealed && deployment.stand(*it) == WindowState::Agreed;
        for window in deployment.windows().filter(is_agreed) {
            for shard in deployment.sharding(window.round).shards_of(window) {
                for operator in ledger.roster().committee().operators() {
                    let incarnation = ledger.incarnation(Scope::of(shard), operator);
                    let last = seen.last_incarnations.entry((shard, operator));
                    last.or_insert(incarnation);
                }
            }
        }
    }
}

impl Listener {
    fn hear(&mut self, insider: &Insider, message: &Message) -> Option<()> {
        let ledger = insider.ledger.as_ref()?;
        match message {
            Message::Feed(_, Feed::Entry(Entry::Seal(held))) => {
                let window = held.seal.statement.shard.window;
                self.checker.note_agreed_windows(window, ledger);
            }
            Message::Note(Note::Intake(window, IntakeMessage::Sighting(group))) => {
                // Each group goes to every peer.
                if !self.groups.insert(*group.ids.first()?) {
                    return None;
                }
                let sharding = ledger.deployment(window.deployment)?.sharding(window.round);
                let is_signed_for =
                    |it: &Shard| group.check(*it, insider.me, ledger.roster()).is_some();
                let shard = sharding.shards_of(*window).find(is_signed_for)?;
                let unasked = group.ids.iter().filter(|it| !self.asked_about.contains(it));
                self.taken.entry(shard).or_default().extend(unasked);
            }
            Message::Note(Note::Intake(window, IntakeMessage::LastWord(word))) => {
                // A word does not say which of the process's shards it is for.
                let sharding = ledger.deployment(window.deployment)?.sharding(window.round);
                for shard in sharding.shards_of(*window) {
                    let mut seen = self.checker.0.lock();
                    let key = (shard, insider.me, word.moves);
                    let is_its =
                        ledger.incarnation(Scope::of(shard), insider.me) == word.incarnation;
                    let taken = self.taken.get(&shard).filter(|_| is_its);
                    // Another shard's word stands for an empty one, until a process that has taken sheets speaks.
                    let (incarnation, first) = seen
                        .taken
                        .entry(key)
                        .or_insert((word.incarnation, BTreeSet::new()));
                    if *incarnation == word.incarnation {
                        first.extend(taken.into_iter().flatten());
                    }
                }
            }
            _ => {}
        }
        Some(())
    }
}

impl Meddler for Listener {
    fn incoming(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Note(Note::Intake(_, IntakeMessage::WantSightings(stamps))) = &message {
            self.asked_about.extend(stamps);
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.hear(insider, &message);
        vec![message]
    }
}
