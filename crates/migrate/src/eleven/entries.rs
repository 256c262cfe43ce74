//! The genesis, and the entries of the log.

use super::moves::MoveClose;
use crate::twelve::protocol::{
    circuits::Circuits,
    genesis::SignedEpoch,
    incarnation::NewIncarnation,
    input_schema::{KeyWord, SenderRole},
    limits,
    motion::{Approval, Schedule},
    party_seal::PartySeal,
    seal::CertifiedSeal,
};
use bulkhead_mpc_core::{Evidence, TripleLayout};
use bulkhead_primitives::{AuctionId, DeploymentId, Digest, Party, PublicKey, Roster, Signed};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Serialize, Deserialize)]
pub struct Genesis {
    pub format: u32,
    pub keys: Vec<PublicKey>,
    pub nonces: Vec<Digest>,
    pub seeds: Vec<Digest>,
}

impl Genesis {
    pub fn roster(&self) -> Option<Roster> {
        Roster::new(Digest::of("genesis", self), self.keys.clone())
    }
}

/// Stands for what bears on nothing that is carried. It never decodes.
#[derive(Deserialize)]
pub enum Unread {}

#[derive(Deserialize)]
pub enum Entry {
    Motion(Motion, Vec<Signed<Approval>>),
    Epoch(SignedEpoch),
    Incarnation(Signed<NewIncarnation>),
    Seal(CertifiedSeal),
    Evidence(Box<Evidence>),
    MoveClose(MoveClose),
    Seat(Unread),
    Continuation(Unread),
    PartySeal(Signed<PartySeal>),
}

#[derive(Serialize, Deserialize)]
pub struct Motion {
    pub serial: u64,
    pub change: Change,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Deploy(Box<Program>, Schedule),
    Admit(DeploymentId, Vec<(Party, PublicKey, Quota)>),
    Limit(DeploymentId, Option<Capacity>, Vec<(Party, Quota)>),
    Revoke(DeploymentId, Party),
    /// A round, the number of the first auction, and each one's parameters.
    List(DeploymentId, u64, AuctionId, Vec<Vec<u64>>),
    Reschedule(DeploymentId, Schedule),
    Retire(DeploymentId),
    /// With the most bids that one auction may have from now on.
    MoveCircuits(DeploymentId, Circuits, Option<u64>),
}

impl Change {
    pub fn deployment(&self) -> Option<DeploymentId> {
        match *self {
            Self::Deploy(..) => None,
            Self::Admit(id, _)
            | Self::Limit(id, ..)
            | Self::Revoke(id, _)
            | Self::List(id, ..)
            | Self::Reschedule(id, _)
            | Self::Retire(id)
            | Self::MoveCircuits(id, ..) => Some(id),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Quota {
    pub bids: u64,
    /// For each shard.
    pub sheets: u64,
    pub slots: u16,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Capacity {
    pub bids: u64,
    pub sheets: u64,
    pub auctions: u64,
    pub sender_entries: u64,
    memory_bytes: u64,
    disk_bytes: u64,
    fixed_disk_bytes: u64,
}

impl Capacity {
    pub fn carried_over(self) -> limits::Capacity {
        limits::Capacity {
            bids: self.bids,
            sheets: self.sheets,
            auctions: self.auctions,
            sender_entries: self.sender_entries,
            memory_bytes: self.memory_bytes,
            disk_bytes: self.disk_bytes,
            fixed_disk_bytes: self.fixed_disk_bytes,
            pool: limits::Pool::NONE,
        }
    }

    pub fn is_limited(self) -> bool {
        self.carried_over() != limits::Capacity::UNLIMITED
    }
}

#[derive(Serialize, Deserialize)]
pub struct Program {
    pub name: String,
    pub source: String,
    pub options: Bytes,
    pub hash: Digest,
    pub form: InputSchema,
    pub first_circuits: Circuits,
    pub shards: u16,
    pub shape: TripleLayout,
    pub capacity: Capacity,
    pub max_auction_bids: Option<u64>,
    pub batch_bytes: u64,
    pub stream_bids_min: u32,
    pub auction_bytes: u64,
    pub auction_time: Duration,
    pub batch_bids_max: u64,
}

#[derive(Serialize, Deserialize)]
pub struct InputSchema {
    pub stages: u8,
    pub parameters: usize,
    pub party_words: Vec<usize>,
    pub state_key: Option<Vec<KeyWord>>,
    pub inputs: Vec<InputSpec>,
}

#[derive(Serialize, Deserialize)]
pub struct InputSpec {
    pub stage: u8,
    pub senders: Vec<SenderRole>,
    pub slots: u16,
    pub plaintext_bytes: usize,
    pub ciphertext_bytes: usize,
}
