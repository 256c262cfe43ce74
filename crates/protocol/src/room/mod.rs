//! Whether a sheet fits: rules R3, RP4, Q9 and Q10 of `docs/protocol/inputs.md`.
//!
//! [`Room::fits`] is the one place that decides this, for operators and bidders alike. It goes by what the party may
//! send, which is its [`Room`], and by what it has [`Used`].
//!
//! | a sheet that | takes | which has |
//! | --- | --- | --- |
//! | has a bid or a posting | its party's quota | what administrators have given, and what the party may borrow |
//! | only withdraws | the room for withdrawals | sheets of the party's own, and some of the shard's spare ones |
//! | only withdraws, and finds that full | nothing until the close | room for its key's latest few |
//! | a client has merged | its key's last resort | a few sheets, of which each can withdraw all that the party has placed |
//! | is a parting one | nothing until the close | room for the latest few, which say all that the earlier ones did |
//!
//! A thief may have used up the quota. So the party's later keys have it once more, and need not fit the first once
//! they have disowned the thief's sheets.

mod summary;
#[cfg(test)]
mod tests;

pub use summary::Summary;

use crate::{
    account::KeyBytes,
    ledger::Ledger,
    limits::{FREE_WITHDRAWALS, LAST_RESORT_SHEETS, OVERFLOW_SHEETS, PARTING_SHEETS, Quota},
    party_seal::PARTY_SEAL_SHEETS_MAX,
    sheet::Refusal,
};
use std::collections::BTreeMap;

/// What one party may send in one window.
#[derive(Debug, Clone, Copy)]
pub struct Room {
    /// With all that it may borrow.
    ceiling: Quota,
    /// So many rows it may withdraw in each clearing shard, however few it has placed.
    own_bids: u64,
    /// Enough for the loads that it had when the window opened.
    cancellations: u64,
    own_withdrawal_sheets: u64,
    /// The shard's, of which it may take half.
    spare_sheets: u64,
    last_resort_sheets: u64,
    parting_sheets: u64,
    /// Of every kind, for each key.
    listed_sheets: u64,
}

impl Room {
    /// That of the sheet's party, by the quota of the sheet's own round. `None` if it has none there.
    pub fn of(sheet: &Summary, ledger: &Ledger) -> Option<Self> {
        let deployment = ledger.deployment(sheet.deployment)?;
        let own = deployment.admission(sheet.party)?.quota(sheet.round)?;
        Some(Self {
            own_bids: own.bids,
            cancellations: deployment.cancellations_max(sheet.party, sheet.round),
            own_withdrawal_sheets: own.withdrawal_sheets(),
            spare_sheets: ledger.spare_sheets(deployment, sheet.round),
            ..Self::within(deployment.ceiling_of(own, sheet.round))
        })
    }

    /// The most that a party with this [ceiling](crate::ledger::Deployment::ceiling) can have. A bidder knows no more.
    pub fn within(ceiling: Quota) -> Self {
        // A thief whose sheets no party seal could list would keep its removal from being settled before the close.
        // Administrators who grant a larger quota than that get what they have asked for.
        let can_be_listed = ceiling.all_sheets() <= PARTY_SEAL_SHEETS_MAX;
        Self {
            ceiling,
            own_bids: ceiling.bids,
            cancellations: u64::MAX,
            own_withdrawal_sheets: ceiling.withdrawal_sheets(),
            spare_sheets: u64::MAX,
            last_resort_sheets: LAST_RESORT_SHEETS,
            parting_sheets: PARTING_SHEETS,
            listed_sheets: match can_be_listed {
                true => PARTY_SEAL_SHEETS_MAX,
                false => u64::MAX,
            },
        }
    }

    /// At an operator that has taken so many [sheets' worth](Used::withdrawal_sheets) of all parties' withdrawals.
    #[must_use]
    pub fn beside(mut self, withdrawal_sheets: u64) -> Self {
        if withdrawal_sheets >= self.spare_sheets {
            self.spare_sheets = 0;
        }
        self
    }

    /// In a book that may have all that so many operators can have given receipts for.
    #[must_use]
    pub fn in_a_book(self, operators: u64) -> Self {
        let times = |limit: u64| limit.saturating_mul(operators);
        let ceiling = Quota {
            bids: times(self.ceiling.bids),
            sheets: times(self.ceiling.sheets),
            postings: times(self.ceiling.postings),
            ..self.ceiling
        };
        Self {
            ceiling,
            // Such a book may have a withdrawal before its bid, and the overflow may withdraw all of them once more.
            own_bids: ceiling.bids.saturating_mul(2),
            cancellations: times(self.cancellations).saturating_add(ceiling.postings),
            own_withdrawal_sheets: times(self.withdrawal_sheets().saturating_add(OVERFLOW_SHEETS)),
            spare_sheets: 0,
            last_resort_sheets: times(self.last_resort_sheets).saturating_add(1),
            parting_sheets: times(self.parting_sheets),
            listed_sheets: u64::MAX,
        }
    }

    /// Whether a party that has used so much may send this sheet too.
    pub fn fits(&self, used: &Used, sheet: &Summary) -> Result<(), Refusal> {
        let of_key = used.of_key(sheet);
        let no_room_to_withdraw = Refusal::OverWithdrawalQuota(self.own_withdrawal_sheets);
        if sheet.outline.is_last_resort {
            // The last one is for a floor or a disowning, which needs no other after it.
            let kept = u64::from(!sheet.outline.can_replace());
            let has_sheet = if sheet.outline.is_parting {
                of_key.partings < self.parting_sheets
            } else {
                of_key.last_resorts + kept < self.last_resort_sheets
                    && of_key.sheets < self.listed_sheets
            };
            // Each is judged by itself, so no earlier one can have taken its rows.
            let fits =
                has_sheet && self.unpaid_rows(used, &Tally::default(), sheet) <= FREE_WITHDRAWALS;
            return fits.then_some(()).ok_or(no_room_to_withdraw);
        }

        let listed_max = self.listed_sheets - LAST_RESORT_SHEETS;
        let unpaid_rows = || self.unpaid_rows(used, &used.withdrawals, sheet);
        let free_rows = self.withdrawal_sheets().saturating_mul(FREE_WITHDRAWALS);
        if sheet.only_withdraws() {
            let fits = used.withdrawals.sheets < self.withdrawal_sheets()
                && of_key.sheets < listed_max
                && unpaid_rows() <= free_rows;
            return fits.then_some(()).ok_or(no_room_to_withdraw);
        }

        if used.shares_first_quota(sheet) {
            used.quota.fits(sheet, self.ceiling)?;
        }
        // A later key's rows take the second quota even before it disowns, or two quotas of them could count.
        if sheet.later_key.is_some() {
            used.second_quota().fits(sheet, self.ceiling)?;
        }
        if sheet.cancellations > 0 && unpaid_rows() > free_rows {
            return Err(no_room_to_withdraw);
        }
        if of_key.sheets >= listed_max {
            return Err(Refusal::OverSheetQuota(listed_max));
        }
        Ok(())
    }

    /// Whether an operator may hold all these withdrawals of one key until the close, since they do not fit.
    pub fn can_hold<'a>(&self, used: &Used, sheets: impl IntoIterator<Item = &'a Summary>) -> bool {
        let mut held = Tally::default();
        sheets.into_iter().for_each(|it| held.add_withdrawals(it));
        let unpaid_rows = used.rows_beyond(&held, self.own_bids, self.cancellations);
        held.sheets <= OVERFLOW_SHEETS && unpaid_rows <= OVERFLOW_SHEETS * FREE_WITHDRAWALS
    }

    fn withdrawal_sheets(&self) -> u64 {
        let sheets = (self.own_withdrawal_sheets).saturating_add(self.spare_sheets / 2);
        sheets.min(PARTY_SEAL_SHEETS_MAX.max(self.own_withdrawal_sheets))
    }

    /// How many of these withdrawals, with the sheet's, are beyond all that the party can have placed.
    fn unpaid_rows(&self, used: &Used, earlier: &Tally, sheet: &Summary) -> u64 {
        let mut withdrawals = earlier.clone();
        withdrawals.add_withdrawals(sheet);
        used.rows_beyond(&withdrawals, self.own_bids, self.cancellations)
    }
}

/// What one party has sent in one window.
#[derive(Debug, Default, Clone)]
pub struct Used {
    quota: Tally,
    withdrawals: Tally,
    first_key: OfKey,
    later: Option<Box<OfLaterKeys>>,
}

#[derive(Debug, Default, Clone)]
struct OfLaterKeys {
    second_quota: Tally,
    /// Whether one of their sheets has disowned the round's own key.
    have_disowned: bool,
    by_key: BTreeMap<KeyBytes, OfKey>,
}

#[derive(Debug, Default, Clone, Copy)]
struct OfKey {
    /// Of every kind.
    sheets: u64,
    last_resorts: u64,
    partings: u64,
}

impl Used {
    /// Counts the sheet, whether or not it fits.
    pub fn add(&mut self, sheet: &Summary) {
        let places = !sheet.only_withdraws();
        let of_key = match &sheet.later_key {
            None => &mut self.first_key,
            Some(key) => {
                let later = self.later.get_or_insert_default();
                if places {
                    later.second_quota.add_placed(sheet);
                }
                later.have_disowned |= sheet.outline.disowns_first_key();
                later.by_key.entry(**key).or_default()
            }
        };
        of_key.sheets += 1;
        if sheet.outline.is_parting {
            of_key.partings += 1;
            return;
        }
        if sheet.outline.is_last_resort {
            of_key.last_resorts += 1;
            return;
        }
        self.withdrawals.add_withdrawals(sheet);
        if places && self.shares_first_quota(sheet) {
            self.quota.add_placed(sheet);
        }
    }

    /// Whether the sheet must fit beside those of the round's own key, which may be a thief's. A later key's need not
    /// once it has disowned those, even if it was signed before.
    pub fn shares_first_quota(&self, sheet: &Summary) -> bool {
        let have_disowned = self.later.as_ref().is_some_and(|it| it.have_disowned);
        let outlasts_it = sheet.later_key.is_some() && !sheet.outline.is_signed_again();
        !(sheet.outline.disowns_first_key() || (have_disowned && outlasts_it))
    }

    /// How many of the shard's spare sheets its withdrawals are worth.
    pub fn withdrawal_sheets(&self) -> u64 {
        if self.withdrawals.sheets == 0 {
            return 0;
        }
        let unpaid_rows = self.rows_beyond(&self.withdrawals, 0, 0);
        (self.withdrawals.sheets).max(unpaid_rows.div_ceil(FREE_WITHDRAWALS))
    }

    fn of_key(&self, sheet: &Summary) -> OfKey {
        let Some(key) = &sheet.later_key else {
            return self.first_key;
        };
        let of_key = self.later.as_ref().and_then(|it| it.by_key.get(&**key));
        of_key.copied().unwrap_or_default()
    }

    fn second_quota(&self) -> &Tally {
        self.later.as_ref().map_or(&NOTHING, |it| &it.second_quota)
    }

    /// How many of these withdrawals are beyond what the party has placed. It counts for `own_bids` in each clearing
    /// shard at least, and may have had `loads` before.
    fn rows_beyond(&self, withdrawals: &Tally, own_bids: u64, loads: u64) -> u64 {
        let [first, second] = [&self.quota, self.second_quota()];
        let loads = loads.saturating_add(first.loads.max(second.loads));
        let mut rows = withdrawals.loads.saturating_sub(loads);
        for (clearing, withdrawn) in (0..).zip(&withdrawals.bids) {
            let placed = first.bids_for(clearing).max(second.bids_for(clearing));
            rows += withdrawn.saturating_sub(placed.max(own_bids));
        }
        rows
    }
}

#[derive(Debug, Default, Clone)]
struct Tally {
    /// By the shard that clears them, up to the last that has any.
    bids: Vec<u64>,
    sheets: u64,
    /// Loads that are posted, or in a tally of withdrawals those that are cancelled.
    loads: u64,
}

static NOTHING: Tally = Tally {
    bids: Vec::new(),
    sheets: 0,
    loads: 0,
};

impl Tally {
    fn bids_for(&self, clearing: u16) -> u64 {
        self.bids.get(usize::from(clearing)).copied().unwrap_or(0)
    }

    fn fits(&self, sheet: &Summary, quota: Quota) -> Result<(), Refusal> {
        if self.sheets >= quota.sheets {
            return Err(Refusal::OverSheetQuota(quota.sheets));
        }
        // A quota for all shards together could be aimed at one of them, which has room only for its
        // own part of everybody's.
        for &(clearing, bids) in &sheet.bids {
            if self.bids_for(clearing) + u64::from(bids) > quota.bids {
                return Err(Refusal::OverBidQuota(quota.bids));
            }
        }
        if self.loads + u64::from(sheet.postings) > quota.postings {
            return Err(Refusal::OverPostingQuota(quota.postings));
        }
        Ok(())
    }

    fn add_placed(&mut self, sheet: &Summary) {
        self.add_sheet(sheet);
        self.loads += u64::from(sheet.postings);
    }

    /// Beside a bid or a posting, only the cancellations count here.
    fn add_withdrawals(&mut self, sheet: &Summary) {
        if sheet.only_withdraws() {
            self.add_sheet(sheet);
        }
        self.loads += u64::from(sheet.cancellations);
    }

    fn add_sheet(&mut self, sheet: &Summary) {
        self.sheets += 1;
        for &(clearing, bids) in &sheet.bids {
            let clearing = usize::from(clearing);
            if self.bids.len() <= clearing {
                self.bids.resize(clearing + 1, 0);
            }
            self.bids[clearing] += u64::from(bids);
        }
    }
}
