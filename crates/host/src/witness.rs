//! Evidence that nothing which was synced has gone missing from a disk.
//!
//! A disk cannot show that it is current, since a backup has everything that it would show. So a
//! *witness* is kept outside it, in memory that outlasts the process and ends with the boot. After
//! each sync that has succeeded, and before the caller hears of that, the witness notes how many
//! records the journal has, and their hash. When the journal is next opened, it must begin with
//! those records.
//!
//! That shows only that nothing was lost *while the witness watched*. So a node that has reason to
//! know that its disk is complete in some respect leaves an *attestation* with the witness. All
//! attestations are withdrawn as soon as a journal is missing, unknown, shorter or different. An
//! attestation that is still there speaks for the list of journals, and for each journal that this
//! process has opened. That they were withdrawn is noted as well, since such a disk is worse than
//! one of which nothing is known.
//!
//! A disk may also have been in use under another witness, as on another machine, and have lost
//! something there. Its journals would then only be longer than this witness knows them. So each
//! start leaves a journal under a new name, which every other witness finds unknown.
//!
//! A refounding writes the journals anew while the node is stopped, and leaves a journal that says so.
//! A witness that has never seen that one starts afresh, as after a reboot.
//!
//! No witness is no evidence: a node without one knows only what its own process has seen.

use crate::{DiskError, Host, backend::WitnessFile};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use std::{collections::BTreeMap, io};

/// Each entry has a slot of its own in the file. No slot spans two pages, so a process that is
/// killed has written all of it or none.
const SLOT_BYTES: usize = 128;

/// Of the journal that names the latest start. It is always watched.
const START_PREFIX: &str = "start-";
/// Of the journal that says that all others have been written anew.
const REWRITTEN_PREFIX: &str = "rewritten-";

/// The records of a journal so far, as the witness knows them.
#[derive(Clone, Default)]
pub(crate) struct Tally {
    records: u64,
    hasher: blake3::Hasher,
}

impl Tally {
    pub fn add(&mut self, record: &[u8]) {
        self.records += 1;
        self.hasher.update(&(record.len() as u64).to_le_bytes());
        self.hasher.update(record);
    }

    fn value(&self) -> Value {
        Value {
            number: self.records,
            hash: self.hasher.finalize().into(),
        }
    }
}

/// Compares a journal that is being opened with what the witness has seen of it.
pub(crate) struct Comparison {
    seen: Value,
    tally: Tally,
    has_matched: bool,
}

impl Comparison {
    pub fn add(&mut self, record: &[u8]) {
        self.tally.add(record);
        if self.tally.records == self.seen.number {
            self.has_matched = self.tally.value() == self.seen;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Journal = 1,
    Attestation = 2,
    Refutation = 3,
    Rewriting = 4,
}

/// The kind of an entry, and the hash of its name.
type Key = (Kind, [u8; 32]);

fn key(kind: Kind, name: &str) -> Key {
    (kind, blake3::hash(name.as_bytes()).into())
}

const REFUTATION: Key = (Kind::Refutation, [0; 32]);

/// A journal's number of records and their hash, or an attestation's number.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Value {
    number: u64,
    hash: [u8; 32],
}

struct Entry {
    slot: usize,
    value: Value,
    standing: Standing,
}

/// What this process has found of a journal.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unopened,
    /// It is being opened, or could not be.
    Opening,
    Compared,
}

#[derive(Default)]
pub(crate) struct Witness(Mutex<State>);

#[derive(Default)]
struct State {
    /// Which journals are watched. `None` until [`Host::call_witness`].
    watches: Option<fn(&str) -> bool>,
    file: Option<Box<dyn WitnessFile>>,
    entries: BTreeMap<Key, Entry>,
    free_slots: Vec<usize>,
}

impl Host {
    /// Takes up the witness of this node, or begins one. This must come before any journal that
    /// `watches` accepts is opened. `node` tells the nodes of one operator apart.
    pub async fn call_witness(
        &self,
        operator: &SecretKey,
        node: &str,
        watches: fn(&str) -> bool,
    ) -> Result<(), DiskError> {
        // A stranger who could foresee the file's name could take it first.
        let mut name = blake3::Hasher::new_derive_key("bulkhead witness");
        name.update(operator.expose_seed()).update(node.as_bytes());
        let disk = &self.backends().disk;
        let found = disk.witness_file(name.finalize().into()).await;
        let journals = self.journals().await?;
        self.shared.witness.take_up(found, watches, journals)
    }

    /// Has the next process on this disk begin a new witness, and so know nothing of the disk.
    pub async fn note_rewriting(&self) -> Result<(), DiskError> {
        let name = format!("{REWRITTEN_PREFIX}{:032x}", self.rng().random::<u128>());
        self.mark_journal(&name).await
    }

    /// Leaves the journal by which other witnesses know that they have missed this process. It must
    /// come after [`Self::call_witness`], and before the node promises anything.
    pub async fn note_start(&self) -> Result<(), DiskError> {
        let journals = self.journals().await?;
        let start = format!("{START_PREFIX}{:032x}", self.rng().random::<u128>());
        let (mut journal, _) = self.open_journal(&start).await?;
        // A journal without records would not be missed.
        journal.append(Bytes::from_static(b"started"));
        journal.sync().await?;
        for earlier in journals.iter().filter(|it| it.starts_with(START_PREFIX)) {
            self.destroy_journal(earlier).await?;
        }
        Ok(())
    }

    /// Says that the disk lacks nothing of `subject`, from this number on. What the numbers count
    /// is up to the caller. The least that has been attested stands.
    pub fn attest(&self, subject: &str, from: u64) {
        if self.attested(subject).is_some_and(|least| least <= from) {
            return;
        }
        let value = Value {
            number: from,
            ..Value::default()
        };
        let mut state = self.shared.witness.0.lock();
        // An attestation that is not written is only missed.
        state.set(key(Kind::Attestation, subject), value).ok();
    }

    /// What this node has [attested](Self::attest) since the boot, unless its disk has lost
    /// something since. Open the journals in question first.
    pub fn attested(&self, subject: &str) -> Option<u64> {
        let state = self.shared.witness.0.lock();
        let entry = state.entries.get(&key(Kind::Attestation, subject))?;
        Some(entry.value.number)
    }

    /// Whether the disk has been found not to be as this node left it, at any time since the boot.
    /// Only what has been attested after that makes up for it. Open the journals in question first.
    pub fn is_disk_refuted(&self) -> bool {
        let state = self.shared.witness.0.lock();
        state.entries.contains_key(&REFUTATION)
    }
}

fn failure(error: io::Error) -> DiskError {
    DiskError {
        journal: "*".into(),
        reason: format!("the witness can be neither written nor removed: {error}"),
        is_damage: false,
    }
}

fn is_watched(watches: fn(&str) -> bool, journal: &str) -> bool {
    journal.starts_with(START_PREFIX) || watches(journal)
}

impl Witness {
    fn take_up(
        &self,
        found: io::Result<(Box<dyn WitnessFile>, Vec<u8>)>,
        watches: fn(&str) -> bool,
        mut journals: Vec<String>,
    ) -> Result<(), DiskError> {
        let mut state = self.0.lock();
        state.watches = Some(watches);
        match found {
            Ok((file, slots)) => state.load(file, &slots),
            Err(error) => tracing::warn!(
                path = "witness-unavailable",
                %error,
                "this node has no witness for its disk, so its next start will count as a reboot"
            ),
        }
        for journal in journals
            .iter()
            .filter(|it| it.starts_with(REWRITTEN_PREFIX))
        {
            state.see_rewriting(journal).map_err(failure)?;
        }
        journals.retain(|journal| is_watched(watches, journal));
        state.compare_list(&journals).map_err(failure)
    }

    /// `None` if the journal is not watched.
    pub fn opening(&self, journal: &str) -> Result<Option<Box<Comparison>>, DiskError> {
        let mut state = self.0.lock();
        if !state
            .watches
            .is_some_and(|watches| is_watched(watches, journal))
        {
            return Ok(None);
        }
        let key = key(Kind::Journal, journal);
        let seen = state.entries.get(&key).map(|entry| entry.value);
        let seen = seen.unwrap_or_default();
        // Noted before it is made, so that a kill leaves no journal that the witness does not know.
        state.set(key, seen).map_err(failure)?;
        state.set_standing(key, Standing::Opening);
        Ok(Some(Box::new(Comparison {
            seen,
            tally: Tally::default(),
            has_matched: seen.number == 0,
        })))
    }

    /// All the journal's records have been read, and are durable.
    pub fn opened(
        &self,
        journal: &str,
        comparison: Option<Box<Comparison>>,
    ) -> Result<Option<Box<Tally>>, DiskError> {
        let Some(comparison) = comparison else {
            return Ok(None);
        };
        let mut state = self.0.lock();
        if !comparison.has_matched {
            state.withdraw().map_err(failure)?;
        }
        let key = key(Kind::Journal, journal);
        state.set(key, comparison.tally.value()).map_err(failure)?;
        state.set_standing(key, Standing::Compared);
        Ok(Some(Box::new(comparison.tally)))
    }

    pub fn synced(&self, journal: &str, tally: &Tally) -> Result<(), DiskError> {
        let key = key(Kind::Journal, journal);
        self.0.lock().set(key, tally.value()).map_err(failure)
    }

    /// From now on the journal may or may not be there.
    pub fn destroying(&self, journal: &str) -> Result<(), DiskError> {
        let mut state = self.0.lock();
        let key = key(Kind::Journal, journal);
        let Some(entry) = state.entries.get(&key) else {
            return Ok(());
        };
        // To give up a journal that could not be read is to lose its records.
        if entry.standing == Standing::Opening && entry.value.number > 0 {
            state.withdraw().map_err(failure)?;
        }
        state.set(key, Value::default()).map_err(failure)
    }

    pub fn destroyed(&self, journal: &str) -> Result<(), DiskError> {
        let key = key(Kind::Journal, journal);
        self.0.lock().remove(key).map_err(failure)
    }
}

impl State {
    fn load(&mut self, file: Box<dyn WitnessFile>, slots: &[u8]) {
        self.file = Some(file);
        for (slot, bytes) in slots.chunks_exact(SLOT_BYTES).enumerate() {
            let Some((key, value)) = decode(bytes) else {
                self.free_slots.push(slot);
                continue;
            };
            let entry = Entry {
                slot,
                value,
                standing: Standing::Unopened,
            };
            if let Some(twin) = self.entries.insert(key, entry) {
                self.free_slots.push(twin.slot);
            }
        }
    }

    fn keys(&self, kind: Kind) -> Vec<Key> {
        let keys = self.entries.keys().copied();
        keys.filter(|key| key.0 == kind).collect()
    }

    /// Only once, or a backup from just after the rewriting would never be refuted.
    fn see_rewriting(&mut self, journal: &str) -> io::Result<()> {
        let rewriting = key(Kind::Rewriting, journal);
        if self.entries.contains_key(&rewriting) {
            return Ok(());
        }
        for kind in [Kind::Attestation, Kind::Refutation, Kind::Journal] {
            for key in self.keys(kind) {
                self.remove(key)?;
            }
        }
        self.set(rewriting, Value::default())
    }

    fn compare_list(&mut self, journals: &[String]) -> io::Result<()> {
        let mut gone = self.keys(Kind::Journal);
        let mut unknown = Vec::new();
        for journal in journals {
            let key = key(Kind::Journal, journal);
            match gone.binary_search(&key) {
                Ok(index) => _ = gone.remove(index),
                Err(_) => unknown.push(key),
            }
        }
        let has_lost_one = gone.iter().any(|key| self.entries[key].value.number > 0);
        if has_lost_one || !unknown.is_empty() {
            self.withdraw()?;
        }
        for key in gone {
            self.remove(key)?;
        }
        for key in unknown {
            self.set(key, Value::default())?;
        }
        Ok(())
    }

    /// The disk is not the one that we watched. We begin anew with what it has.
    fn withdraw(&mut self) -> io::Result<()> {
        let attestations = self.keys(Kind::Attestation);
        if !attestations.is_empty() {
            tracing::warn!(
                path = "witness-refutes-disk",
                "this disk is not as this node left it, so it is not trusted"
            );
            self.set(REFUTATION, Value::default())?;
        }
        // These go first, since a kill may come at any step.
        for key in attestations {
            self.remove(key)?;
        }
        for key in self.keys(Kind::Journal) {
            if self.entries[&key].standing == Standing::Unopened {
                self.set(key, Value::default())?;
            }
        }
        Ok(())
    }

    fn set(&mut self, key: Key, value: Value) -> io::Result<()> {
        let slot = match self.entries.get_mut(&key) {
            Some(entry) if entry.value == value => return Ok(()),
            Some(entry) => {
                entry.value = value;
                entry.slot
            }
            None => {
                let slot = self.free_slots.pop().unwrap_or(self.entries.len());
                let entry = Entry {
                    slot,
                    value,
                    standing: Standing::Unopened,
                };
                self.entries.insert(key, entry);
                slot
            }
        };
        self.write(slot, &encode(key, value))
    }

    fn set_standing(&mut self, key: Key, standing: Standing) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.standing = standing;
        }
    }

    fn remove(&mut self, key: Key) -> io::Result<()> {
        let Some(entry) = self.entries.remove(&key) else {
            return Ok(());
        };
        self.free_slots.push(entry.slot);
        self.write(entry.slot, &[0; SLOT_BYTES])
    }

    fn write(&mut self, slot: usize, bytes: &[u8]) -> io::Result<()> {
        let Some(file) = &self.file else {
            return Ok(());
        };
        // A witness that has missed a sync would speak for a backup from before it.
        if let Err(error) = file.write(slot * SLOT_BYTES, bytes) {
            file.remove()?;
            self.file = None;
            tracing::warn!(
                path = "witness-unavailable",
                %error,
                "this node has lost its witness, so its next start will count as a reboot"
            );
        }
        Ok(())
    }
}

fn encode((kind, name): Key, value: Value) -> Vec<u8> {
    let number = value.number.to_le_bytes();
    let mut bytes = [&[kind as u8][..], &name, &number, &value.hash].concat();
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

/// `None` for a free slot.
fn decode(bytes: &[u8]) -> Option<(Key, Value)> {
    let (&tag, rest) = bytes.split_first()?;
    let kinds = [
        Kind::Journal,
        Kind::Attestation,
        Kind::Refutation,
        Kind::Rewriting,
    ];
    let kind = kinds.into_iter().find(|kind| *kind as u8 == tag)?;
    let (name, rest) = rest.split_first_chunk()?;
    let (number, rest) = rest.split_first_chunk()?;
    let value = Value {
        number: u64::from_le_bytes(*number),
        hash: *rest.first_chunk()?,
    };
    Some(((kind, *name), value))
}
