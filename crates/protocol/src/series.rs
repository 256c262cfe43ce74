//! How one sheet replaces others of its party and window: rules RP1 to RP4 of `docs/protocol/inputs.md`.
//!
//! A row replaces only the row in its own slot, which its signer must know of and pay for. A sheet with a [`Series`]
//! *replaces* whole sheets, hidden ones too. They stay in the agreed set, as a withdrawn bid does, and count for nothing.
//!
//! | | replaces | serves |
//! | --- | --- | --- |
//! | a *floor* | each sheet of bids whose versions are all below it | to withdraw everything, with no row |
//! | a [`Plan`] | each earlier sheet of standing bids that it does not name | to keep a cap among many folders |
//! | *disowning* | all that the party's earlier keys have signed | to undo a theft |
//!
//! [`Replacement`] is the one place that decides this, for workers, auditors and bidders alike.

use crate::{
    ledger::{Deployment, FormerKey},
    sheet::{Header, Sheet},
    versions::Mark,
};
use bulkhead_primitives::PublicKey;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, convert::Infallible, ops::RangeInclusive};

/// How many runs of serials a plan may name. A process's sheets are one run.
pub const KEPT_RUNS_MAX: usize = 16;
/// In one sheet.
pub const TOMBSTONES_MAX: usize = 16;

/// Tells the party's other folders that a standing bid or a token has ended. Operators only keep it.
pub type Tombstone = [u8; 16];

/// How a sheet bears on its party's other sheets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    /// 0 if it has none.
    pub floor: u64,
    /// Set on every sheet of standing bids.
    pub plan: Option<Plan>,
    /// Only for a later key.
    pub disowns: bool,
    /// How many keys have signed this very sheet before.
    pub earlier_signers: u8,
    /// Whether it may take one of its key's [last sheets](crate::limits::LAST_RESORT_SHEETS). It only withdraws.
    pub is_last_resort: bool,
    /// Set on a sheet of last resort that is to be taken only at the close, unless this process has signed later ones.
    pub parting: Option<PartingNumber>,
    /// Only in a sheet without rows, which nothing replaces.
    pub tombstones: Vec<Tombstone>,
}

/// Which of a process's parting sheets in one window this is. Versions cannot tell, since each slot has its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartingNumber {
    pub process: Mark,
    pub serial: u64,
}

static NO_SERIES: Series = Series {
    floor: 0,
    plan: None,
    disowns: false,
    earlier_signers: 0,
    is_last_resort: false,
    parting: None,
    tombstones: Vec::new(),
};

/// Of a party's plans in the agreed set, only the highest and those that it names can place a bid. Its signer has
/// counted just those against its caps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// A version of its signer's range.
    pub serial: u64,
    /// The serials of the earlier sheets that stay.
    pub keeps: Vec<RangeInclusive<u64>>,
}

impl Plan {
    /// If the serials make too many runs, the oldest are left out.
    pub fn new(serial: u64, kept: impl IntoIterator<Item = u64>) -> Self {
        let mut kept = Vec::from_iter(kept);
        kept.sort_unstable();
        let runs = kept.chunk_by(|one, next| next - one <= 1).rev();
        let keeps = runs.map(|run| run[0]..=run[run.len() - 1]);
        Self {
            serial,
            keeps: keeps.take(KEPT_RUNS_MAX).collect(),
        }
    }

    /// Whether the sheet with this serial is a part of the plan.
    pub fn includes(&self, serial: u64) -> bool {
        serial == self.serial || self.keeps.iter().any(|run| run.contains(&serial))
    }
}

impl Series {
    pub(crate) fn weight_bytes(&self) -> usize {
        let keeps = self.plan.iter().map(|it| size_of_val(&it.keeps[..]));
        size_of_val(&self.tombstones[..]) + keeps.sum::<usize>()
    }
}

impl Header {
    pub fn series(&self) -> &Series {
        self.series.as_deref().unwrap_or(&NO_SERIES)
    }

    /// A series that says nothing is left out, so that such a sheet has one form.
    pub fn set_series(&mut self, series: Series) {
        self.series = (series != NO_SERIES).then(|| Box::new(series));
    }

    pub(crate) fn has_sound_series(&self) -> bool {
        let Some(series) = &self.series else {
            return true;
        };
        let runs = series.plan.as_ref().map_or(0, |it| it.keeps.len());
        let names_earlier_keys = series.disowns || series.earlier_signers > 0;
        let tombstones_max = if self.has_rows() { 0 } else { TOMBSTONES_MAX };
        **series != NO_SERIES
            && runs <= KEPT_RUNS_MAX
            && series.tombstones.len() <= tombstones_max
            && (self.later_key().is_some() || !names_earlier_keys)
            && (self.only_withdraws() || !series.is_last_resort)
            && (series.is_last_resort || series.parting.is_none())
    }
}

/// What a sheet has for rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Contents {
    Nothing,
    Withdrawals,
    /// And perhaps withdrawals.
    Bids,
    /// Some of its rows are about loads.
    Loads,
}

/// All that decides whether a sheet is replaced, but for its key. It is small enough to keep in memory.
#[derive(Debug, Clone, Copy)]
pub struct Outline {
    pub contents: Contents,
    highest_row: u64,
    floor: u64,
    /// 0 if it has no plan.
    serial: u64,
    disowns: bool,
    earlier_signers: u8,
    pub is_last_resort: bool,
    pub is_parting: bool,
}

impl Outline {
    pub fn of(header: &Header) -> Self {
        let series = header.series();
        let contents = if !header.has_rows() {
            Contents::Nothing
        } else if header.only_withdraws() {
            Contents::Withdrawals
        } else if header.has_loads() {
            Contents::Loads
        } else {
            Contents::Bids
        };
        Self {
            contents,
            highest_row: header.bids.iter().map(|it| it.version).max().unwrap_or(0),
            floor: series.floor,
            serial: series.plan.as_ref().map_or(0, |it| it.serial),
            disowns: series.disowns,
            earlier_signers: series.earlier_signers,
            is_last_resort: series.is_last_resort,
            is_parting: series.parting.is_some(),
        }
    }

    /// Whether this floor withdraws the sheet.
    pub fn is_below(&self, floor: u64) -> bool {
        self.contents == Contents::Bids && self.highest_row < floor
    }

    /// Whether the sheet may replace any.
    pub fn can_replace(&self) -> bool {
        self.floor > 0 || self.serial > 0 || self.disowns
    }

    /// Whether it replaces all sheets of the round's own key, whose quota it then need not share.
    pub fn disowns_first_key(&self) -> bool {
        self.disowns && !self.is_signed_again()
    }

    /// Whether an earlier key has signed it first. It goes if that one is disowned.
    pub fn is_signed_again(&self) -> bool {
        self.earlier_signers > 0
    }
}

/// A sheet's outline, and the place among its party's keys of the one that first signed it.
#[derive(Debug, Clone, Copy)]
pub struct Ranked {
    key: usize,
    outline: Outline,
}

impl Ranked {
    /// `signer` is the [place](FormerKey::place) of the key that has signed it.
    pub fn new(outline: Outline, signer: usize) -> Self {
        let key = signer.saturating_sub(outline.earlier_signers.into());
        Self { key, outline }
    }

    pub fn of(header: &Header, former_keys: &[FormerKey], present: &PublicKey) -> Self {
        let round = header.shard.window.round;
        let signer = FormerKey::place(former_keys, present, round, header.later_key());
        Self::new(Outline::of(header), signer)
    }
}

/// What some of one party's sheets in one window replace. Their order plays no part.
#[derive(Debug, Clone, Default)]
pub struct Replacement {
    /// The keys before this one are disowned.
    first_key: usize,
    floor: u64,
    plan: Option<Plan>,
}

impl Replacement {
    /// `read_plan` gives the plan of the sheet with an index.
    pub fn read<E>(
        sheets: &[Ranked],
        read_plan: impl FnOnce(usize) -> Result<Option<Plan>, E>,
    ) -> Result<Self, E> {
        let disowners = sheets.iter().filter(|it| it.outline.disowns);
        let first_key = disowners.map(|it| it.key).max().unwrap_or(0);
        let mut floor = 0;
        let mut serial = 0;
        let mut highest_plans = Vec::new();
        for (index, Ranked { key, outline }) in sheets.iter().enumerate() {
            // A thief's floors and plans are undone with the rest of what it has signed.
            if *key < first_key {
                continue;
            }
            floor = outline.floor.max(floor);
            if outline.serial > serial {
                serial = outline.serial;
                highest_plans.clear();
            }
            if outline.serial == serial && serial > 0 {
                highest_plans.push(index);
            }
        }
        let plan = match highest_plans[..] {
            [] => None,
            [index] => read_plan(index)?,
            // Only a cheater uses a serial twice. To choose one would let the order of the sheets decide a result.
            _ => Some(Plan::new(serial, [])),
        };
        Ok(Self {
            first_key,
            floor,
            plan,
        })
    }

    /// The same for sheets that are at hand, of a party with these keys.
    pub fn of(headers: &[&Header], former_keys: &[FormerKey], present: &PublicKey) -> Self {
        let ranked = |header: &&Header| Ranked::of(header, former_keys, present);
        let sheets = Vec::from_iter(headers.iter().map(ranked));
        let read_plan = |index: usize| Ok::<_, Infallible>(headers[index].series().plan.clone());
        let Ok(replacement) = Self::read(&sheets, read_plan);
        replacement
    }

    /// Whether the sheet's key is disowned. Its floor and its plan then have no effect.
    pub fn disowns(&self, sheet: &Ranked) -> bool {
        sheet.key < self.first_key
    }

    pub fn covers(&self, sheet: &Ranked) -> bool {
        let Outline {
            contents, serial, ..
        } = sheet.outline;
        // A tombstone must outlast everything.
        if contents == Contents::Nothing {
            return false;
        }
        if self.disowns(sheet) {
            return true;
        }
        // To replace a withdrawal would revive its bid, and a saved load must run.
        if contents != Contents::Bids {
            return false;
        }
        let leaves_it_out =
            |plan: &Plan| (1..plan.serial).contains(&serial) && !plan.includes(serial);
        sheet.outline.is_below(self.floor) || self.plan.as_ref().is_some_and(leaves_it_out)
    }
}

/// Those of a shard's agreed set that their parties have not replaced, in their order.
pub fn in_force<'a>(agreed: &'a [Sheet], deployment: &Deployment) -> Vec<&'a Sheet> {
    let mut by_party = BTreeMap::<_, Vec<_>>::new();
    for sheet in agreed.iter().filter(|it| it.header.series.is_some()) {
        let own = by_party.entry(sheet.header.party).or_default();
        own.push(&sheet.header);
    }
    let mut replacements = BTreeMap::new();
    for (party, headers) in by_party {
        if let Some(admission) = deployment.admission(party) {
            let replacement = Replacement::of(&headers, &admission.former_keys, &admission.key);
            replacements.insert(party, (replacement, admission));
        }
    }
    let is_replaced = |header: &Header| {
        let of_party = replacements.get(&header.party);
        of_party.is_some_and(|(replacement, admission)| {
            replacement.covers(&Ranked::of(header, &admission.former_keys, &admission.key))
        })
    };
    Vec::from_iter(agreed.iter().filter(|it| !is_replaced(&it.header)))
}

#[cfg(test)]
mod tests;
