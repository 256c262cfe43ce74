//! Times one window's [waits](crate::Waits).

use crate::{door::Submission, shard::local::LocalShard};
use bulkhead_host::Task;
use bulkhead_primitives::{Instant, Party, Window};
use bulkhead_protocol::{bidder::Reply, sheet::SheetId};
use std::{collections::HashMap, sync::Arc, time::Duration};

/// Timing a sheet costs a hash, so only one in so long is timed.
const SAMPLE_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Stopwatch {
    /// At most one of each party's.
    sheets: HashMap<Party, (SheetId, Instant)>,
    next_sample: Instant,
    results: Option<Task>,
}

impl Stopwatch {
    pub fn arrived(&mut self, local: &LocalShard, batch: &[Submission]) {
        let now = local.process.host.now();
        if now >= self.next_sample
            && let Some(last) = batch.last()
            && let Some(sheet) = last.sheets.last()
            // Replacing a sheet that still waits would hide the long waits.
            && !self.sheets.contains_key(&last.account.party)
        {
            self.next_sample = now + SAMPLE_PERIOD;
            let id = sheet.id(local.process.roster.genesis());
            self.sheets.insert(last.account.party, (id, now));
        }
    }

    pub fn replied(&mut self, local: &LocalShard, party: Party, reply: &Reply) {
        let Some(&(timed, since)) = self.sheets.get(&party) else {
            return;
        };
        match reply {
            Reply::Receipt(receipt) if receipt.sheets.iter().any(|(_, id)| *id == timed) => {
                let wait = local.process.host.now().since(since);
                local.process.waits.lock().receipts.add(wait);
            }
            Reply::Refused { sheets, .. } if sheets.contains(&timed) => {}
            _ => return,
        }
        self.sheets.remove(&party);
    }

    /// If the close moves, the wait begins anew at the next.
    pub fn closed(&mut self, local: &Arc<LocalShard>, window: Window) {
        let host = &local.process.host;
        let since = host.now();
        let local = local.clone();
        self.results = Some(host.spawn(async move {
            local.archive.published(window).await;
            let wait = local.process.host.now().since(since);
            local.process.waits.lock().results.add(wait);
        }));
    }
}
