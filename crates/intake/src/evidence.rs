//! The sightings that an operator keeps, so that it can prove each of its sheets to a peer.
//!
//! Hardly any sheet is ever handed over, and three signatures with their paths are four times the
//! size of a small one. So a signature is kept once for all the sheets that rest on it, and a sheet's
//! paths are worked out only when a peer asks for it.

use crate::{messages::Record, store::Store};
use bulkhead_host::{DiskError, Spool, Spooled};
use bulkhead_primitives::{Committee, OperatorId, Signature, codec, merkle};
use bulkhead_protocol::sighting::SheetSighting;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, btree_map::Entry};

const SIGNERS_MAX: usize = Committee::Seven.one_honest();
/// A chunk ends with the record that brings it to this size.
const CHUNK_BYTES: usize = 4 << 10;
/// What is hashed for each leaf of a Merkle tree.
const JOIN_BYTES: u64 = 64;

/// One operator's sighting, as far as it concerns some sheets of the store.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharedSighting {
    pub signer: OperatorId,
    pub signature: Signature,
    /// Each sheet's index in the group, rising, and its index in the store.
    pub sheets: Vec<(u32, u32)>,
    /// It stands for the rest of the group, so the sheets that a cheater has made up take no room.
    pub proof: merkle::Proof,
}

/// Where a record is in the [`EvidenceLog`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(2))]
pub(crate) struct Address {
    chunk: u32,
    offset: u16,
}

const _: () = assert!(CHUNK_BYTES <= u16::MAX as usize);

/// The sightings of one sheet so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct SheetEvidence {
    addresses: [Address; SIGNERS_MAX],
    records: u8,
    /// A bit for each operator.
    signers: u8,
    is_enough: bool,
}

impl SheetEvidence {
    /// For a record that has all that the sheet needs.
    pub fn whole(address: Address) -> Self {
        Self {
            addresses: [address; SIGNERS_MAX],
            records: 1,
            signers: 0,
            is_enough: true,
        }
    }

    pub fn is_enough(&self) -> bool {
        self.is_enough
    }

    /// Whether this operator's sighting would add anything. Nobody counts twice.
    pub fn wants(&self, signer: OperatorId) -> bool {
        !self.is_enough && self.signers & (1 << signer.0) == 0
    }

    /// Returns whether this is the sighting that makes it enough.
    pub fn add(&mut self, signer: OperatorId, address: Address, committee: Committee) -> bool {
        if !self.wants(signer) {
            return false;
        }
        self.addresses[usize::from(self.records)] = address;
        self.records += 1;
        self.signers |= 1 << signer.0;
        self.is_enough = usize::from(self.records) == committee.one_honest();
        self.is_enough
    }
}

/// The journal's records of sightings, in memory or in the scratch file.
#[derive(Default)]
pub(crate) struct EvidenceLog {
    chunks: Vec<Spooled>,
    /// The chunk that is being filled.
    draft: Vec<u8>,
}

impl EvidenceLog {
    pub fn append(&mut self, record: &[u8], spool: &Spool) -> Address {
        let address = Address {
            chunk: self.chunks.len() as u32,
            offset: self.draft.len() as u16,
        };
        self.draft.extend_from_slice(record);
        if self.draft.len() >= CHUNK_BYTES {
            self.chunks
                .push(spool.keep(Bytes::copy_from_slice(&self.draft)));
            self.draft.clear();
        }
        address
    }

    fn read(&self, address: Address) -> Result<Record<'static>, DiskError> {
        let spooled = self.chunks.get(address.chunk as usize);
        let chunk = spooled.map(Spooled::read).transpose()?;
        let bytes = &chunk.as_deref().unwrap_or(&self.draft)[address.offset.into()..];
        let (record, _) = codec::decode_start(bytes).map_err(DiskError::of_scratch)?;
        Ok(record)
    }
}

/// Works out the sightings of the sheets in one answer, and each group's tree only once.
#[derive(Default)]
pub(crate) struct EvidenceReader {
    trees: BTreeMap<Address, (SharedSighting, merkle::PartialTree)>,
    hashed_bytes: u64,
}

impl EvidenceReader {
    /// In rising order of signer. It may block for as long as the disk takes.
    pub fn sightings(
        &mut self,
        store: &Store,
        index: u32,
    ) -> Result<Vec<SheetSighting>, DiskError> {
        let damaged = || DiskError::of_scratch("a sighting is damaged");
        let evidence = store.evidence(index);
        let mut sightings = Vec::new();
        for &address in &evidence.addresses[..evidence.records.into()] {
            let (shared, tree) = match self.trees.entry(address) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => match store.evidence_log().read(address)? {
                    Record::Sightings { sightings, .. } => return Ok(sightings),
                    Record::SharedSighting(shared) => {
                        self.hashed_bytes += JOIN_BYTES * shared.sheets.len() as u64;
                        let shown = shared.sheets.iter().map(|&(at, it)| (at, store.stamp(it)));
                        let tree = shared.proof.unfold(shown).ok_or_else(damaged)?;
                        unknown.insert((shared.into_owned(), tree))
                    }
                    _ => return Err(damaged()),
                },
            };
            let listed = shared.sheets.iter().find(|(_, it)| *it == index);
            let &(position, _) = listed.ok_or_else(damaged)?;
            sightings.push(SheetSighting {
                signer: shared.signer,
                signature: shared.signature,
                index: position,
                proof: tree.prove([position]),
            });
        }
        sightings.sort_unstable_by_key(|sighting| sighting.signer);
        Ok(sightings)
    }

    /// How much it has hashed since it was last asked.
    pub fn take_hashed_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.hashed_bytes)
    }
}
