//! One shard's vouchers on this disk, and those that it still lacks.
//!
//! Once a window's seeds are erased, nobody can make its voucher again. So vouchers are kept as
//! records are: each has a journal, which is scrubbed, and a worker that lacks one that the log has
//! does not say that it serves. The log shows what should be here, so the host's witness need not.
//!
//! A journal has one record for each [page](VoucherPage). All but the last are padded to one
//! length, so any page can be read by itself.

use crate::{
    archive::{Rota, shard_named},
    turns::Turns,
};
use bulkhead_host::{DiskError, Host, Latest};
use bulkhead_primitives::{DeploymentId, Shard, Window, codec};
use bulkhead_protocol::voucher::{PAGE_BYTES_MAX, VoucherPage};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

pub fn voucher_journal(shard: Shard) -> String {
    format!("voucher-{shard}")
}

/// The page in one record of such a journal.
pub fn page_in(record: &[u8]) -> Option<VoucherPage> {
    let (page, _padding) = codec::decode_start(record).ok()?;
    Some(page)
}

/// How much a voucher that is not here is wanted, least first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Most peers lack it too, so it may never have been made. They are asked again now and then.
    Remote,
    Wanted,
    /// The peers must not count on this disk until it has the voucher.
    Owed,
}

pub struct VoucherStore {
    host: Host,
    index: u16,
    state: Latest<State>,
    turns: Turns,
}

#[derive(Default)]
struct State {
    /// On this disk, unless the next reading shows otherwise.
    stored: BTreeSet<Window>,
    missing: BTreeMap<Window, Need>,
}

impl State {
    fn owes_any(&self) -> bool {
        self.missing.values().any(|need| *need == Need::Owed)
    }
}

impl VoucherStore {
    pub async fn open(
        host: &Host,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<Self, DiskError> {
        let mut state = State::default();
        for journal in host.journals().await? {
            if let Some(shard) = shard_named(&journal, "voucher")
                && shard.window.deployment == deployment
                && shard.index == index
            {
                state.stored.insert(shard.window);
            }
        }
        let latest = state.stored.last().copied();
        let store = Self {
            host: host.clone(),
            index,
            state: Latest::new(state),
            turns: Turns::default(),
        };
        // This is the one that a crash is most likely to have torn.
        if let Some(window) = latest {
            store.check(window).await?;
        }
        Ok(store)
    }

    pub fn has(&self, window: Window) -> bool {
        self.state.read(|state| state.stored.contains(&window))
    }

    pub async fn until_stored(&self, window: Window) {
        self.state
            .until(|state| state.stored.contains(&window))
            .await;
    }

    /// Has the voucher fetched, unless it is here. This never lowers a need.
    pub fn want(&self, window: Window, need: Need) {
        self.state.update(|state| {
            if !state.stored.contains(&window) {
                let known = state.missing.entry(window).or_insert(need);
                *known = need.max(*known);
            }
        });
    }

    /// Waits until the voucher is here or a quorum lacks it, and says whether it is here.
    pub async fn obtain(&self, window: Window) -> bool {
        self.want(window, Need::Wanted);
        let outcome = |state: &State| match state.missing.get(&window) {
            Some(need) if *need > Need::Remote => None,
            _ => Some(state.stored.contains(&window)),
        };
        self.state.find(outcome).await
    }

    /// The cold store has these windows.
    pub fn forget_needs(&self, windows: Range<Window>) {
        self.state.update(|state| {
            state
                .missing
                .extract_if(windows, |_, _| true)
                .for_each(drop)
        });
    }

    /// The earliest, up to `count`.
    pub fn stored_before(&self, window: Window, count: usize) -> Vec<Window> {
        self.state
            .read(|state| state.stored.range(..window).take(count).copied().collect())
    }

    /// Deletes a voucher that the cold store has.
    pub async fn evict(&self, window: Window) -> Result<(), DiskError> {
        let _turn = self.turns.take(window).await;
        self.state.update(|state| {
            state.stored.remove(&window);
            state.missing.remove(&window);
        });
        self.host
            .destroy_journal(&voucher_journal(window.shard(self.index)))
            .await
    }

    /// Lowers the need for a voucher that the peers lack.
    pub fn set_aside(&self, window: Window) {
        self.state.update(|state| {
            if let Some(need) = state.missing.get_mut(&window) {
                *need = Need::Remote;
            }
        });
    }

    /// Waits until a voucher is wanted or owed, and gives the latest such window.
    pub async fn most_needed(&self) -> Window {
        let latest = |state: &State| {
            let mut missing = state.missing.iter();
            let (window, _) = missing.rfind(|(_, need)| **need > Need::Remote)?;
            Some(*window)
        };
        self.state.find(latest).await
    }

    pub fn missing(&self) -> Vec<Window> {
        self.state
            .read(|state| state.missing.keys().copied().collect())
    }

    /// In order.
    pub fn lacked_by_peers(&self) -> Vec<Window> {
        self.state.read(|state| {
            let remote = state
                .missing
                .iter()
                .filter(|(_, need)| **need == Need::Remote);
            remote.map(|(window, _)| *window).collect()
        })
    }

    pub fn missing_in_turn(&self, rota: &mut Rota) -> Option<Window> {
        self.state
            .read(|state| rota.next(&state.missing.keys().copied().collect()))
    }

    pub fn is_complete(&self) -> bool {
        !self.state.read(State::owes_any)
    }

    pub async fn complete(&self) {
        self.state.until(|state| !state.owes_any()).await;
    }

    /// `None` if the voucher is not here, or has no such page.
    pub async fn page(
        &self,
        window: Window,
        number: u32,
    ) -> Result<Option<VoucherPage>, DiskError> {
        let _turn = self.turns.take(window).await;
        if !self.has(window) {
            return Ok(None);
        }
        let name = voucher_journal(window.shard(self.index));
        let reading = self
            .host
            .read_finished_record(&name, PAGE_BYTES_MAX, number);
        let page = match reading.await {
            // Only a page that a whole voucher would have shows damage by its absence.
            Ok(None) if number > 0 => return Ok(None),
            Ok(None) => None,
            Ok(Some((record, records))) => page_in(&record).filter(|page| page.pages() == records),
            Err(error) if error.is_damage => None,
            Err(error) => return Err(error),
        };
        if page.is_none() {
            self.lose(window);
        }
        Ok(page)
    }

    /// Reads all of a stored voucher, so that it is fetched again if it is torn or damaged.
    pub async fn check(&self, window: Window) -> Result<(), DiskError> {
        let mut number = 0;
        while self.page(window, number).await?.is_some() {
            number += 1;
        }
        Ok(())
    }

    fn lose(&self, window: Window) {
        let shard = window.shard(self.index);
        tracing::warn!(path = "voucher-damaged", %shard, "a stored voucher cannot be read");
        self.state.update(|state| {
            state.stored.remove(&window);
            state.missing.insert(window, Need::Owed);
        });
    }

    /// `pages` are all of the window's, verified. A voucher that is here already stays.
    pub async fn store(&self, window: Window, pages: &[VoucherPage]) -> Result<(), DiskError> {
        let _turn = self.turns.take(window).await;
        if self.has(window) {
            return Ok(());
        }
        let shard = window.shard(self.index);
        let name = voucher_journal(shard);
        self.host.destroy_journal(&name).await?;
        let (mut journal, _) = self.host.open_journal(&name).await?;
        for page in pages {
            let mut record = codec::encode(page).to_vec();
            if page.number + 1 < page.pages() {
                record.resize(PAGE_BYTES_MAX, 0);
            }
            journal.append(record.into());
        }
        journal.sync().await?;
        self.state.update(|state| {
            state.missing.remove(&window);
            state.stored.insert(window);
        });
        tracing::debug!(%shard, "vouched");
        Ok(())
    }
}
