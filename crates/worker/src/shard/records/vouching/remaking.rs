//! Making an old voucher again, if a disaster has left its record and its seeds but no copy of it.
//!
//! This runs beside the making of new vouchers, so one that cannot be made holds up none of those.

use super::{SEEDS_HELD_MAX, make};
use crate::{Error, shard::ShardServer};
use bulkhead_primitives::Window;
use bulkhead_protocol::{timing, voucher};
use std::{collections::BTreeMap, sync::Arc};

impl ShardServer {
    fn can_remake_voucher(&self, window: Window) -> bool {
        let view = self.worker.view();
        self.worker.roster.lineage().genesis_of(window).is_some()
            // The windows of format 11 never had one.
            && window >= view.deployment(self.deployment).first_in_log()
            && self.vouching.has_skipped(window)
            && self.archive.is_on_disk(window)
            && view.seeds_of(window).is_some()
    }

    /// Whether a window that has no voucher should stay out of the cold store for now.
    pub(in crate::shard) fn awaits_remade_voucher(&self, window: Window) -> bool {
        let now = self.worker.host.now();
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
            self.worker.host.sleep(timing::RESEND_MIN).await;
        }
    }
}

pub async fn remake(server: &Arc<ShardServer>) -> Result<(), Error> {
    let worker = &server.worker;
    // Without a disaster, some honest operator has every voucher that the log has.
    if worker.roster.lineage().0.is_empty() {
        return std::future::pending().await;
    }
    let program = voucher::program_digest(&server.program);
    let mut allowances = BTreeMap::new();
    loop {
        let Some(window) = server.voucher_to_remake() else {
            *server.vouching.remaking_since.lock() = None;
            worker.host.sleep(timing::RESEND_MIN).await;
            continue;
        };
        *server.vouching.remaking_since.lock() = Some(worker.host.now());
        let (certificate, leaves) = tokio::select! {
            biased;
            () = server.until_superseded(window) => continue,
            made = make(server, window, program, &mut allowances) => made,
        };
        let pages = leaves.into_pages(&certificate);
        server.vouchers.store(window, &pages).await?;
    }
}
