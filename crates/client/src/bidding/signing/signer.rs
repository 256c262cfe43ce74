//! What bids and loads have in common: the next version, the pad and the signature.

use crate::{
    bidding::{
        context::{Context, Identity, Rejection},
        names::{NameMark, OrdersBySheet},
        precedence,
        register::{Register, SlotId},
    },
    sheet::{Origin, SheetWithValues},
};
use bulkhead_engine::PreparedBid;
use bulkhead_host::Rng;
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{
    motion::Program,
    series::Series,
    sheet::{Header, Refusal, SHEET_BYTES_MAX, Sheet, SheetId},
    versions::{self, VersionRange},
};
use bytes::Bytes;
use rand::RngExt;
use std::{cmp::Ordering, sync::Arc};

/// How far a version may jump above one that a caller gave.
const JUMP_MAX: u64 = 1 << 32;

/// What it takes to encrypt for one window.
pub(crate) struct WindowKeys {
    pub window: Window,
    pub epoch: SeedEpoch,
    pub pad_keys: Arc<PadKeys>,
}

/// The value of an input, and what the sender's program has made of it.
pub(crate) struct Value {
    pub json: String,
    pub prepared: PreparedBid,
}

/// The sheets that carry some orders.
#[derive(Default)]
pub(in crate::bidding) struct Signing {
    /// Those that the register does not have yet.
    pub fresh: Vec<Arc<SheetWithValues>>,
    pub orders_by_sheet: OrdersBySheet,
}

impl Signing {
    /// Of the orders that this sheet carries.
    pub fn rejection(&self, sheet: SheetId, refusal: Refusal) -> Rejection {
        let orders = self.orders_by_sheet.get(&sheet).into_iter().flatten();
        Rejection::of(orders.copied(), &refusal.to_string())
    }
}

/// Makes the sheets of one request.
pub(in crate::bidding) struct Signer<'a> {
    pub me: &'a Identity,
    /// The version of the rule that the request was made for.
    pub program: &'a Program,
    pub register: &'a Register,
    pub random: &'a mut Rng,
    /// The version after which our range begins.
    pub floor: u64,
    pub mark: Option<NameMark>,
    pub signing: Signing,
}

impl<'a> Signer<'a> {
    /// `range` is ours in the window.
    pub fn new(
        register: &'a Register,
        range: VersionRange,
        mark: Option<NameMark>,
        program: &'a Program,
        context: &'a mut Context,
    ) -> Self {
        Self {
            program,
            me: &context.me,
            register,
            random: &mut context.random,
            floor: range.floor,
            mark,
            signing: Signing::default(),
        }
    }

    /// The next version of a slot, above `unsigned` too.
    pub(super) fn next_in_slot(
        &mut self,
        window: Window,
        slot: SlotId,
        unsigned: u64,
    ) -> Option<u64> {
        let known = self.register.of(window);
        let earlier = known.bids(slot).iter();
        let signed = earlier.map(|(it, index)| it.sheet.header.bids[*index].version);
        // A bid below a floor would be saved, and never count.
        let highest = signed.clone().fold(unsigned.max(known.floor), u64::max);
        self.version_after(highest, signed)
    }

    /// The next version of a slot or a reference that has had this one. The highest version counts, and a
    /// second row under a used one would be equivocation. `signed` are the versions in known sheets.
    pub(super) fn version_after(
        &mut self,
        mut highest: u64,
        signed: impl Iterator<Item = u64> + Clone,
    ) -> Option<u64> {
        if highest <= self.floor {
            highest = self.floor.checked_add(precedence::skipped(signed))?;
        }
        match (highest - self.floor).cmp(&versions::RANGE) {
            Ordering::Less => highest.checked_add(1),
            // What follows is the range of the next process.
            Ordering::Equal => None,
            // A caller gave this version, since we give up a range that another process's has passed. An
            // earlier process may have gone on from it too, in a sheet that a cheater hides, and the
            // jump keeps us off that one.
            Ordering::Greater => highest.checked_add(self.random.random_range(1..=JUMP_MAX)),
        }
    }

    /// How many rows of the heaviest input fill half of the largest sheet that operators take, if each
    /// has such an entry in the header.
    pub(super) fn rows_max<Entry>(&self) -> usize {
        let mut heaviest = 0;
        for input in &self.program.form.inputs {
            heaviest = heaviest.max(input.plaintext_bytes + input.ciphertext_bytes);
        }
        (SHEET_BYTES_MAX as usize / 2 / (heaviest + size_of::<Entry>())).max(1)
    }

    fn salt(&mut self) -> [u8; 16] {
        let salt = self.random.random();
        self.mark.map_or(salt, |mark| mark.put_on(salt))
    }

    /// One without rows.
    pub fn header(&mut self, window: Window, epoch: SeedEpoch) -> Header {
        let mut header = Header {
            program: self.program.hash,
            epoch,
            shard: self.me.shard(window),
            party: self.me.party,
            salt: self.salt(),
            bids: Vec::new(),
            clear: Bytes::new(),
            loads: Vec::new(),
            carried_rows: None,
            carried: None,
            series: None,
        };
        // Operators give the second quota only to sheets that say so themselves.
        header.set_series(Series {
            disowns: self.register.of(window).is_disowned,
            ..Series::default()
        });
        header
    }

    /// Signs a sheet that has one of these values for each row. A withdrawal has none.
    pub(super) fn encrypt_and_sign<'v>(
        &mut self,
        mut header: Header,
        values: impl Iterator<Item = Option<&'v Value>>,
        pad_keys: &PadKeys,
        origin: Origin,
    ) -> SheetId {
        let mut plaintext = Vec::new();
        let mut secret = Vec::new();
        let mut json = Vec::new();
        for value in values {
            if let Some(Value { prepared, .. }) = value {
                plaintext.extend_from_slice(&prepared.clear);
                secret.extend_from_slice(&prepared.sealed);
            }
            json.push(value.map(|value| value.json.clone()));
        }
        header.clear = plaintext.into();
        self.name_key_if_later(&mut header);
        let genesis = self.me.roster.genesis_of(header.shard.window);
        // The pad follows from the header, whose salt is fresh, so no two sheets share a pad.
        pad_keys.encrypt(&header.digest(genesis), &mut secret);
        self.sign(header, secret.into(), json, origin).id
    }

    /// The header must have all its plaintext.
    pub(super) fn name_key_if_later(&self, header: &mut Header) {
        // Operators would otherwise take a former key's pad off.
        if self.me.is_later_key(header.shard.window.round) {
            header.name_later_key(&self.me.key.public().to_bytes());
        }
    }

    pub(super) fn sign(
        &mut self,
        header: Header,
        sealed: Bytes,
        values: Vec<Option<String>>,
        origin: Origin,
    ) -> Arc<SheetWithValues> {
        let genesis = self.me.roster.genesis_of(header.shard.window);
        let sheet = Sheet::sign(header, sealed, genesis, &self.me.key);
        let id = sheet.id(genesis);
        let sheet = Arc::new(SheetWithValues {
            id,
            sheet,
            values,
            origin,
        });
        self.signing.fresh.push(sheet.clone());
        sheet
    }

    /// Notes that a sheet, whether fresh or earlier, carries these orders.
    pub(super) fn carries(&mut self, sheet: SheetId, orders: impl IntoIterator<Item = usize>) {
        let carried = self.signing.orders_by_sheet.entry(sheet).or_default();
        carried.extend(orders);
    }
}
