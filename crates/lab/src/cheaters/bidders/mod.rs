//! Ways for a bidder to cheat, one file each. The client would do none of these, so a [`Rogue`]
//! makes its own sheets.

mod equivocate;
mod false_commitment;
pub mod false_loads;
mod flood;
mod four_receipts;
mod gatecrash;
pub mod overdraw;
pub mod own_words;
mod replace_unevenly;

use bulkhead_client::{Origin, SheetWithValues};
use bulkhead_engine::PreparedBid;
use bulkhead_host::Rng;
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{Committee, Digest, OperatorId, SecretKey};
use bulkhead_protocol::sheet::{Bid, Header, Sheet};
use rand::RngExt;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trick {
    Equivocate,
    FalseCommitment,
    Flood,
    FourReceipts,
    /// Only the seeds whose loads are offered to networks draw it.
    Gatecrash,
    /// It needs small quotas, so seeds draw it apart from the others, for rules with groups.
    Overdraw,
    /// Only the seeds whose bidders have floors and plans draw it.
    ReplaceUnevenly,
    /// Sends these in place of the first values of each bid. They are chosen for one program, so no
    /// seed draws it.
    OwnWords(&'static [u64]),
}

impl Trick {
    pub const ALL: [Self; 4] = [
        Self::Equivocate,
        Self::FalseCommitment,
        Self::Flood,
        Self::FourReceipts,
    ];
    /// No simulation with a lower seed draws one.
    pub const FIRST_SEED: u64 = 100_000;

    /// What the rogue sends to which operators, in place of one sheet with these lines to all.
    pub fn play(
        self,
        rogue: &mut Rogue,
        lines: Vec<ForgedBid>,
    ) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
        match self {
            Self::Equivocate => equivocate::play(rogue, lines),
            Self::FalseCommitment => false_commitment::play(rogue, lines),
            Self::Flood => flood::play(rogue, lines),
            Self::FourReceipts => four_receipts::play(rogue, lines),
            Self::Gatecrash => gatecrash::play(rogue, &lines[0]),
            Self::Overdraw => overdraw::play(rogue, lines),
            Self::ReplaceUnevenly => replace_unevenly::play(rogue, lines),
            // Its lines are forged already, and the sheet is an ordinary one.
            Self::OwnWords(_) => vec![(rogue.sheet(&lines), rogue.everyone())],
        }
    }
}

/// All that a bidder needs to make sheets for one shard.
pub struct Rogue {
    pub genesis: Digest,
    pub committee: Committee,
    /// The operators that cheat too.
    pub accomplices: Vec<OperatorId>,
    pub key: SecretKey,
    pub pad_keys: PadKeys,
    /// Without any bids.
    pub header: Header,
    pub random: Rng,
}

/// One bid or withdrawal.
#[derive(Clone)]
pub struct ForgedBid {
    pub bid: Bid,
    /// What it must count as, in JSON. `None` if as no bid.
    pub value: Option<String>,
    pub prepared: Option<PreparedBid>,
    /// Whether the plaintext part ends in a commitment.
    pub is_committed: bool,
}

impl Rogue {
    fn sheet(&mut self, lines: &[ForgedBid]) -> SheetWithValues {
        let prepared = || lines.iter().filter_map(|line| line.prepared.as_ref());
        let header = Header {
            salt: self.random.random(),
            bids: lines.iter().map(|line| line.bid).collect(),
            clear: prepared().flat_map(|it| it.clear.clone()).collect(),
            ..self.header.clone()
        };
        let mut sealed: Vec<_> = prepared().flat_map(|it| it.sealed.clone()).collect();
        self.pad_keys
            .encrypt(&header.digest(&self.genesis), &mut sealed);
        let sheet = Sheet::sign(header, sealed.into(), &self.genesis, &self.key);
        SheetWithValues {
            id: sheet.id(&self.genesis),
            sheet,
            origin: Origin::Given,
            values: lines.iter().map(|line| line.value.clone()).collect(),
        }
    }

    fn everyone(&self) -> Vec<OperatorId> {
        self.committee.operators().collect()
    }
}
