//! A bid sheet: some of one party's bids and postings in one window, encrypted and signed.

use crate::twelve::protocol::{posting::Posting, terms::Terms};
use bulkhead_primitives::{AuctionId, Digest, Party, SeedEpoch, Shard, Signature};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Everything in a sheet that is public. The pad on the ciphertext is keyed by its digest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub program: Digest,
    pub epoch: SeedEpoch,
    pub shard: Shard,
    pub party: Party,
    pub salt: [u8; 16],
    /// Strictly rising in auction, input and slot, then version.
    pub bids: Vec<Bid>,
    /// The plaintext part of each bid that is not a withdrawal, one after another. A
    /// later key follows those.
    pub clear: Bytes,
    /// Auctions for the next round. Strictly rising in reference, then version.
    pub postings: Vec<Posting>,
    /// Bids in the auctions that the party posted for this round. Strictly rising. Their values
    /// follow those of `bids`.
    pub terms: Vec<Terms>,
    /// `None` unless the sheet was signed in format 11, in a round that was open at the refounding.
    pub carried: Option<Box<Carried>>,
}

/// What a party signed in format 11 that its sheet's header no longer has.
///
/// Such a sheet keeps its digest, and so its id, its pad and its party's signature. Nobody encrypts
/// or signs it again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    pub genesis: Digest,
    /// The index of the shard that it went to, which was that of its auctions.
    pub shard: u16,
}

/// Where a bid stands. A higher version replaces a lower one in the same slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bid {
    pub auction: AuctionId,
    pub input: u8,
    pub slot: u8,
    pub version: u64,
    pub withdrawn: bool,
}

/// A sheet as it arrives. Nothing in it can be believed until it is a `CheckedSheet`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    pub header: Header,
    /// The secret part of each bid that is not a withdrawal, one after another, under the party's
    /// pad.
    pub sealed: Bytes,
    pub signature: Signature,
}

/// Names a sheet, whatever its signature. It is also what the bidder signs.
pub type SheetId = Digest;

/// Why a sheet gets no receipt.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Refusal {
    #[error("this operator is not ready for that window yet; send the sheet again")]
    NotReady,
    #[error("the window closed before the sheet was saved, and the sheet is not in the agreed set")]
    Late,
    #[error(
        "the window is too old for this operator to say whether the sheet counted; see its record"
    )]
    Forgotten,
    #[error("the party is not admitted to this deployment")]
    NotAdmitted,
    #[error(
        "the party's admission has been revoked, or its key was replaced before the sheet was saved"
    )]
    Revoked,
    #[error("the sheet was made for another program")]
    WrongProgram,
    #[error("the sheet was encrypted with the pad keys of another epoch")]
    WrongEpoch,
    #[error("auction {0} is not listed")]
    UnknownAuction(AuctionId),
    #[error(
        "the party may not give input {input} in slot {slot} of auction {auction} at this stage"
    )]
    MayNotGive {
        auction: AuctionId,
        input: u8,
        slot: u8,
    },
    #[error(
        "the sheet is empty or too large, its bids are out of order, or its lengths do not add up"
    )]
    Malformed,
    #[error("the sheet is not signed by its party's key")]
    BadSignature,
    #[error(
        "the sheet would take the party past its quota of {0} bids in the auctions of one shard, or of all shards if the rule has groups"
    )]
    OverBidQuota(u64),
    #[error("the party has used up its quota of {0} sheets in the window")]
    OverSheetQuota(u64),
    #[error(
        "the party's admission has been revoked or its key replaced, so it gets no more receipts"
    )]
    NoMoreReceipts,
    #[error("the party has {0} slots in this round, and the sheet has a bid beyond them")]
    BeyondSlots(u16),
    #[error("the party is admitted from round {0} on, since the rounds before it had no room")]
    AdmittedFrom(u64),
    #[error(
        "the program does not let the party post auctions, or none with these parameters or inputs"
    )]
    MayNotPost,
    #[error("the sheet would take the party past its quota of {0} postings in the round")]
    OverPostingQuota(u64),
    #[error("the party's sheets go to another shard")]
    WrongShard,
    #[error("the sheet would take the party past its quota of {0} withdrawals")]
    OverWithdrawalQuota(u64),
    #[error("the sheet would take the party past its quota, and the pool has no more to lend it")]
    NothingToLend,
}
