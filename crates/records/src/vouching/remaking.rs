//! Making an old voucher again, if a disaster has left its record and its seeds but no copy of it.
//!
//! This runs beside the making of new vouchers, so one that cannot be made holds up none of those.

use super::{SEEDS_HELD_MAX, make};
use crate::Records;
use bulkhead_host::DiskError;
use bulkhead_primitives::Window;
use bulkhead_protocol::timing;
use std::{collections::BTreeMap, sync::Arc};

impl Records {
    fn can_remake_voucher(&self, window: Window) -> bool {
        let view = self.view();
        view.ledger.has_outlived_disks(window)
            // The windows of format 11 never had one.
            && window >= view.deployment(self.deployment).first_in_log()
            && self.vouching.is_past(window)
            && self.archive.is_on_disk(window)
            && view.seeds_of(window).is_some()
    }

    /// Whether a window that has no voucher should stay out of the cold store for now.
    pub(crate) fn awaits_remade_voucher(&self, window: Window) -> bool {
        let now = self.host.now();
        let since = *self.vouching.remaking_since.lock();
        self.can_remake_voucher(window) && since.is_none_or(|it| now.since(it) < SEEDS_HELD_MAX)
    }

    /// A quorum must work on the same one, so all take the latest.
    fn voucher_to_remake(&self) -> Option<Window> {
        let mut lacked = self.vouchers.lacked_by_peers().into_iter();
        lacked.rfind(|window| self.can_remake_voucher(*window))
    }

    /// Waits until the window's voucher is no longer the one to make.
    async fn until_superseded(&self, window: Window) {
        while !self.vouchers.has(window)
            && self.can_remake_voucher(window)
            && self.voucher_to_remake() <= Some(window)
        {
            self.host.sleep(timing::RESEND_MIN).await;
        }
    }
}

pub async fn remake(records: &Arc<Records>) -> Result<(), DiskError> {
    // Without a disaster, some honest operator has every voucher that the log has.
    let first = Window::first(records.deployment);
    records
        .view
        .until(|view| view.ledger.has_outlived_disks(first))
        .await;
    let mut allowances = BTreeMap::new();
    loop {
        let Some(window) = records.voucher_to_remake() else {
            *records.vouching.remaking_since.lock() = None;
            records.host.sleep(timing::RESEND_MIN).await;
            continue;
        };
        *records.vouching.remaking_since.lock() = Some(records.host.now());
        let program = records.program_of(window);
        let (certificate, leaves) = tokio::select! {
            biased;
            () = records.until_superseded(window) => continue,
            made = make(records, window, program, &mut allowances) => made,
        };
        let pages = leaves.into_pages(&certificate);
        records.vouchers.store(window, &pages).await?;
    }
}
