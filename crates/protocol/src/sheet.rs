//! A bid sheet: some of one party's bids and loads in one window, encrypted and signed.
//!
//! The same bytes go to every operator, and each turns them into its own shares. So a bidder cannot
//! deal inconsistent shares, any one copy is the whole bid, and there is nothing left to withhold
//! after the close.

use crate::{
    input_schema::InputSchema,
    later_key,
    ledger::{Deployment, Ledger, WindowState},
    load::{CarriedRows, LoadRow, Terms},
    series::Series,
};
use bulkhead_primitives::{
    AuctionId, Digest, Party, PublicKey, Roster, SecretKey, SeedEpoch, Shard, Signature,
    verify_together,
};
use bytes::Bytes;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, ops::Deref, sync::Arc};

/// The most that one sheet may weigh.
pub const SHEET_BYTES_MAX: u64 = 1 << 20;
/// What a sheet's signature and the fixed part of its header count for in its weight.
const FIXED_BYTES: usize = 256;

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
    /// [later key](crate::later_key) follows those.
    pub clear: Bytes,
    /// Strictly rising in reference, then version. The values of their terms follow those of `bids`.
    pub loads: Vec<LoadRow>,
    /// `None` unless the sheet was signed in format 12, with postings or their terms.
    pub carried_rows: Option<Box<CarriedRows>>,
    /// `None` unless the sheet was signed in format 11, in a round that was open at the refounding.
    pub carried: Option<Box<Carried>>,
    /// `None` for most sheets.
    pub series: Option<Box<Series>>,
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

impl Header {
    pub fn digest(&self, genesis: &Digest) -> Digest {
        let of_rest = self.digest_without_series(genesis);
        match &self.series {
            Some(series) => Digest::of("sheet header with series", &(of_rest, series)),
            None => of_rest,
        }
    }

    fn digest_without_series(&self, genesis: &Digest) -> Digest {
        // Format 11 had no postings or terms, so a signature of that time must not cover any.
        let could_be_carried = self.loads.is_empty() && self.carried_rows.is_none();
        match &self.carried {
            Some(carried) if could_be_carried => {
                let shard = self.shard.window.shard(carried.shard);
                let address = (self.program, self.epoch, shard, self.party);
                let content = (self.salt, &self.bids, &self.clear);
                Digest::of("sheet header", &(carried.genesis, address, content))
            }
            _ if self.loads.is_empty() => {
                let address = (self.program, self.epoch, self.shard, self.party);
                let content = (self.salt, &self.bids, &self.clear);
                let none = CarriedRows::default();
                let rows = self.carried_rows.as_deref().unwrap_or(&none);
                let header = (address, content, rows, &self.carried);
                Digest::of("sheet header 12", &(genesis, header))
            }
            _ => Digest::of("sheet header 13", &(genesis, self)),
        }
    }

    /// Its rows of loads, in whichever format they were signed.
    pub fn load_rows(&self) -> Cow<'_, [LoadRow]> {
        let Some(carried) = &self.carried_rows else {
            return Cow::Borrowed(&self.loads);
        };
        let round = self.shard.window.round;
        carried.postings.iter().map(|it| it.row(round)).collect()
    }

    pub fn carried_terms(&self) -> &[Terms] {
        self.carried_rows.as_ref().map_or(&[], |rows| &rows.terms)
    }

    /// Gives the lengths of their terms' plaintext and ciphertext.
    fn check_loads(&self, form: &InputSchema) -> Result<(usize, usize), Refusal> {
        let rows = self.load_rows();
        let is_before = |one: &LoadRow, next: &LoadRow| {
            (&one.reference, one.version) < (&next.reference, next.version)
        };
        if !rows.is_sorted_by(is_before) {
            return Err(Refusal::Malformed);
        }
        let mut plaintext_bytes = 0;
        let mut ciphertext_bytes = 0;
        for row in rows.iter() {
            let sizes = row.check(self.party, self.shard.window, form)?;
            plaintext_bytes += sizes.0;
            ciphertext_bytes += sizes.1;
        }
        Ok((plaintext_bytes, ciphertext_bytes))
    }

    /// Gives the lengths of their terms' plaintext and ciphertext.
    fn check_carried_rows(&self, deployment: &Deployment) -> Result<(usize, usize), Refusal> {
        let Some(carried) = &self.carried_rows else {
            return Ok((0, 0));
        };
        let window = self.shard.window;
        // The digest of a header with an empty list is that of one with none.
        let is_empty = **carried == CarriedRows::default();
        let is_of_its_time = deployment.takes_carried_rows(window.round) && window.stage == 0;
        let in_order = carried.terms.is_sorted_by(|one, next| one < next);
        if is_empty || !self.loads.is_empty() || !is_of_its_time || !in_order {
            return Err(Refusal::Malformed);
        }
        let form = &deployment.program_of(window.round).form;
        let inputs = Vec::from_iter(carried.terms.iter().map(|terms| terms.input));
        // The compiler's labels assume that an input comes only from its declared senders.
        let may_give = |input: &u8| form.takes_as_terms(self.party, *input);
        if !form.may_post(self.party) || !inputs.iter().all(may_give) {
            return Err(Refusal::MayNotPost);
        }
        Ok(form.sizes_of_terms(&inputs))
    }

    /// Whether every row is a withdrawal or a cancellation. Such a sheet has
    /// [room of its own](crate::room).
    pub fn only_withdraws(&self) -> bool {
        self.carried_terms().is_empty()
            && self.bids.iter().all(|bid| bid.withdrawn)
            && self.load_rows().iter().all(|row| row.offer.is_none())
    }

    pub fn has_rows(&self) -> bool {
        !self.bids.is_empty() || self.has_loads()
    }

    pub fn has_loads(&self) -> bool {
        !self.loads.is_empty() || self.carried_rows.is_some()
    }

    /// Of all that a later sheet may have to outrank.
    pub fn highest_version(&self) -> u64 {
        let bids = self.bids.iter().map(|it| it.version);
        let rows = self.load_rows();
        // Format 12 had a withdrawal that no row could replace.
        let loads = rows.iter().map(|it| it.version).filter(|it| *it < u64::MAX);
        let Series { floor, plan, .. } = self.series();
        let serial = plan.as_ref().map(|it| it.serial);
        bids.chain(loads).chain(serial).fold(*floor, u64::max)
    }

    /// How many rows have a value or a withdrawal.
    pub fn bids_and_terms(&self) -> usize {
        let terms: usize = self.loads.iter().map(|row| row.inputs().len()).sum();
        self.bids.len() + self.carried_terms().len() + terms
    }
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

/// A sheet as it arrives. Nothing in it can be believed until it is a [`CheckedSheet`].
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

/// Names a sheet with its signature, which may be false. Books and sightings have these, so operators
/// agree on the bytes first, and all come to the same verdict on them afterwards.
///
/// A sheet that an operator took before format 13 is named by its id. Its signature was verified first.
pub type Stamp = Digest;

pub fn stamp_of(id: &SheetId, signature: &Signature) -> Stamp {
    Digest::of("sheet stamp", &(id, signature))
}

fn identify(header: &Digest, ciphertext: &[u8]) -> SheetId {
    Digest::of("sheet", &(header, ciphertext))
}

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
    #[error("the sheet would take the party past its quota of {0} postings in the window")]
    OverPostingQuota(u64),
    #[error("the party's sheets go to another shard")]
    WrongShard,
    #[error("the party has used up its room for withdrawals in the window")]
    OverWithdrawalQuota(u64),
    #[error("the sheet would take the party past its quota, and the pool has no more to lend it")]
    NothingToLend,
    /// For a [parting](crate::series::Series::parting) sheet. Once it is sighted, the operator's book is sure to get it
    /// or a later one of its process.
    #[error("the withdrawals have no room yet, and are held until the close")]
    Held { is_sighted: bool },
}

impl Refusal {
    /// Whether an honest operator says this only of a sheet that it can never receipt. The others
    /// depend on what it had seen by then: its peers may have taken the sheet, which then counts.
    pub fn is_final(self) -> bool {
        !self.may_pass() && !self.is_objection()
    }

    /// Whether the operator will not receipt the sheet, although its peers may.
    pub fn is_objection(self) -> bool {
        matches!(
            self,
            Self::OverBidQuota(_)
                | Self::OverSheetQuota(_)
                | Self::OverPostingQuota(_)
                | Self::OverWithdrawalQuota(_)
                | Self::NothingToLend
                | Self::Held { .. }
                | Self::NoMoreReceipts
        )
    }

    /// Whether an honest operator that is behind in the log might say this of a good sheet.
    pub fn may_pass(self) -> bool {
        matches!(
            self,
            Self::NotReady | Self::NotAdmitted | Self::UnknownAuction(_)
        )
    }
}

impl Sheet {
    pub fn sign(header: Header, sealed: Bytes, genesis: &Digest, key: &SecretKey) -> Self {
        let signature = key.sign(&identify(&header.digest(genesis), &sealed));
        Self {
            header,
            sealed,
            signature,
        }
    }

    pub fn id(&self, genesis: &Digest) -> SheetId {
        identify(&self.header.digest(genesis), &self.sealed)
    }

    /// Its id in this cluster.
    pub fn id_in(&self, roster: &Roster) -> SheetId {
        self.id(roster.genesis_of(self.header.shard.window))
    }

    pub fn stamp_in(&self, roster: &Roster) -> Stamp {
        stamp_of(&self.id_in(roster), &self.signature)
    }

    /// About the size of the sheet itself, which is what counts in a frame or a queue.
    pub fn weight_bytes(&self) -> u64 {
        let bids_bytes = size_of::<Bid>() * self.header.bids.len();
        let values_bytes = self.header.clear.len() + self.sealed.len();
        let loads_bytes: usize = self.header.loads.iter().map(LoadRow::weight_bytes).sum();
        let carried_bytes = (self.header.carried_rows.as_ref()).map_or(0, |it| it.weight_bytes());
        let rows_bytes = bids_bytes + values_bytes + loads_bytes + carried_bytes;
        (FIXED_BYTES + rows_bytes + self.header.series().weight_bytes()) as u64
    }

    /// Checks everything but the signature, which is left to [`are_signed`].
    ///
    /// A sheet that passes at one point of the log passes at every later one, until its window is
    /// forgotten.
    pub fn inspect(self, ledger: &Ledger) -> Result<CheckedSheet, Refusal> {
        self.signer(ledger)?;
        let genesis = ledger.roster().genesis_of(self.header.shard.window);
        Ok(CheckedSheet::from_own_disk(self, genesis))
    }

    /// The same for a caller that must tell the party which sheet it refuses.
    pub fn inspect_or_name(self, ledger: &Ledger) -> Result<CheckedSheet, (SheetId, Refusal)> {
        let genesis = ledger.roster().genesis_of(self.header.shard.window);
        match self.signer(ledger) {
            Ok(_) => Ok(CheckedSheet::from_own_disk(self, genesis)),
            Err(refusal) => Err((self.id(genesis), refusal)),
        }
    }

    fn signer<'a>(&self, ledger: &'a Ledger) -> Result<&'a PublicKey, Refusal> {
        let Header {
            shard: Shard { window, index },
            party,
            bids,
            ..
        } = &self.header;
        let deployment = ledger
            .deployment(window.deployment)
            .ok_or(Refusal::NotReady)?;

        match deployment.stand(*window) {
            WindowState::Future => return Err(Refusal::NotReady),
            WindowState::Forgotten => return Err(Refusal::Forgotten),
            WindowState::Open | WindowState::Agreed => {}
        }
        // Only now, since an operator that is behind may not know the round's shards and stages.
        if !deployment.has_shard(self.header.shard) {
            return Err(Refusal::Malformed);
        }
        let program = deployment.program_of(window.round);
        let admission = deployment.admission(*party).ok_or(Refusal::NotAdmitted)?;
        if admission
            .until_round
            .is_some_and(|until| window.round >= until)
        {
            return Err(Refusal::Revoked);
        }
        let quota = admission
            .quota(window.round)
            .ok_or(Refusal::AdmittedFrom(admission.first_quota().0))?;
        let quota = deployment.ceiling_of(quota, window.round);
        // The party has its quota in this shard alone.
        if deployment.intake_shard(*party, *window).index != *index {
            return Err(Refusal::WrongShard);
        }
        let program_hash = match &self.header.carried {
            None => Some(program.hash),
            Some(carried) if carried.genesis == *ledger.roster().origin() => {
                deployment.carried_program(window.round)
            }
            // The party signed it for another cluster.
            Some(_) => None,
        };
        if Some(self.header.program) != program_hash {
            return Err(Refusal::WrongProgram);
        }
        let later_key = self.header.later_key();
        let key = admission
            .signer(window.round, later_key)
            .ok_or(Refusal::NotAdmitted)?;
        let epoch = deployment.epoch_of(window.round);
        // Operators would take another epoch's pad off, and compute on noise.
        if self.header.epoch != later_key.map_or(epoch, |_| later_key::flagged(epoch)) {
            return Err(Refusal::WrongEpoch);
        }
        let slot_id = |bid: &Bid| (bid.auction, bid.input, bid.slot, bid.version);
        let in_order = bids.is_sorted_by(|earlier, later| slot_id(earlier) < slot_id(later));
        let is_empty = !self.header.has_rows() && self.header.series.is_none();
        if is_empty || !in_order || self.weight_bytes() > SHEET_BYTES_MAX {
            return Err(Refusal::Malformed);
        }
        if !self.header.has_sound_series() {
            return Err(Refusal::Malformed);
        }
        // Such a row would be saved, and never applied.
        if !self.header.loads.is_empty() && !deployment.reports_on(window.round) {
            return Err(Refusal::Late);
        }
        let of_loads = self.header.check_loads(&program.form)?;
        let of_carried = self.header.check_carried_rows(deployment)?;

        let auctions = deployment.auctions(window.round);
        let mut plaintext_bytes = of_loads.0 + of_carried.0;
        let mut ciphertext_bytes = of_loads.1 + of_carried.1;
        if self.header.bids_and_terms() > bids.len() && quota.slots == 0 {
            return Err(Refusal::BeyondSlots(0));
        }
        for &Bid {
            auction,
            input,
            slot,
            withdrawn,
            ..
        } in bids
        {
            let Some(parameters) = auctions.get(auction as usize) else {
                return Err(Refusal::UnknownAuction(auction));
            };
            let may_not_give = Refusal::MayNotGive {
                auction,
                input,
                slot,
            };
            let Some(form) = program.form.inputs.get(usize::from(input)) else {
                return Err(may_not_give);
            };
            if form.stage != window.stage || u16::from(slot) >= form.slots {
                return Err(may_not_give);
            }
            // The compiler's labels assume that an input comes only from its declared senders.
            if !form.may_come_from(*party, parameters) {
                return Err(may_not_give);
            }
            // A group's input has one address, so that its versions replace each other.
            if form.of_group && !deployment.is_first_of_group(window.round, auction) {
                return Err(may_not_give);
            }
            // The check of the largest auction at admission rests on this.
            if u16::from(slot) >= quota.slots {
                return Err(Refusal::BeyondSlots(quota.slots));
            }
            if !withdrawn {
                plaintext_bytes += form.plaintext_bytes;
                ciphertext_bytes += form.ciphertext_bytes;
            }
        }
        plaintext_bytes += later_key.map_or(0, |key| key.len());
        // Workers cut both parts into bids by these sizes, after the sheet has been agreed.
        if plaintext_bytes != self.header.clear.len() || ciphertext_bytes != self.sealed.len() {
            return Err(Refusal::Malformed);
        }
        Ok(key)
    }
}

#[derive(Debug)]
struct Facts {
    sheet: Sheet,
    id: SheetId,
    header_digest: Digest,
}

/// Says of each sheet whether its party has signed it. That is far cheaper for many at once.
///
/// Every ledger under which a sheet passes [`Sheet::inspect`] gives the same answer, and so does every later one.
pub fn are_signed(
    sheets: &[CheckedSheet],
    ledger: &Ledger,
    random: &mut impl CryptoRng,
) -> Vec<bool> {
    let key_of = |sheet: &CheckedSheet| {
        let header = &sheet.header;
        let deployment = ledger.deployment(header.shard.window.deployment)?;
        let admission = deployment.admission(header.party)?;
        admission.signer(header.shard.window.round, header.later_key())
    };
    let keys = Vec::from_iter(sheets.iter().map(key_of));
    let mut claims = Vec::with_capacity(sheets.len());
    for (sheet, key) in sheets.iter().zip(&keys) {
        claims.extend(key.map(|key| (key, sheet.id(), sheet.signature)));
    }
    let mut verdicts = verify_together(&claims, random).into_iter();
    keys.iter()
        .map(|key| key.is_some() && verdicts.next() == Some(true))
        .collect()
}

/// A sheet that is well formed and allowed. Its signature is [another matter](are_signed). Cheap to clone.
#[derive(Debug, Clone)]
pub struct CheckedSheet(Arc<Facts>);

impl CheckedSheet {
    /// For a sheet that this operator checked before it wrote it to its own disk.
    pub fn from_own_disk(sheet: Sheet, genesis: &Digest) -> Self {
        let header_digest = sheet.header.digest(genesis);
        let id = identify(&header_digest, &sheet.sealed);
        Self(Arc::new(Facts {
            sheet,
            id,
            header_digest,
        }))
    }

    /// The same for one that this very process has put aside, with the digests that it had.
    pub fn from_own_scratch(sheet: Sheet, id: SheetId, header_digest: Digest) -> Self {
        Self(Arc::new(Facts {
            sheet,
            id,
            header_digest,
        }))
    }

    pub fn id(&self) -> SheetId {
        self.0.id
    }

    pub fn stamp(&self) -> Stamp {
        stamp_of(&self.0.id, &self.signature)
    }

    pub fn header_digest(&self) -> &Digest {
        &self.0.header_digest
    }
}

impl Deref for CheckedSheet {
    type Target = Sheet;

    fn deref(&self) -> &Sheet {
        &self.0.sheet
    }
}
