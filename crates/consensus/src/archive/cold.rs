//! The log's past in the operator's cold store: rule F5.
//!
//! It goes there by *stretches*. Stretch n has the blocks after checkpoint n, up to that of the next
//! checkpoint. So it has the same blocks whichever disk wrote it, and can be fetched by itself.

use super::{
    reading::{Query, Wanted},
    volume::VOLUME_BYTES,
};
use crate::{
    Block, BlockRef, Final, Position, View,
    block::{FRAMEFUL_BYTES, frameful},
};
use bulkhead_cold_store::{ColdSeries, Contents, Failure, Retention};
use bulkhead_host::Host;
use serde::{Deserialize, Serialize};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use tokio::sync::mpsc;

/// Where a log's old stretches go, and how many may.
#[derive(Debug)]
pub struct ColdLog {
    pub(crate) series: ColdSeries<Label>,
    due: AtomicU64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Label {
    /// The view that each part follows. A part is about a megabyte of whole lots.
    follows: Vec<View>,
    pub end: Position,
}

impl ColdLog {
    /// The store must be this operator's own folder for this cluster.
    pub fn new(retention: &Retention) -> Self {
        Self {
            series: ColdSeries::new(retention, "log"),
            due: AtomicU64::default(),
        }
    }

    /// Lets the blocks up to this checkpoint leave the disk. A later checkpoint's snapshot must be on
    /// that disk, or the next start would depend on the store.
    pub fn release_up_to(&self, checkpoint: u64) {
        self.due.store(checkpoint, Relaxed);
    }

    /// How many stretches may leave the disk.
    pub(crate) fn due(&self) -> u64 {
        self.due.load(Relaxed)
    }
}

/// A stretch on its way to the store.
pub(crate) struct Upload<'a> {
    series: &'a ColdSeries<Label>,
    number: u64,
    contents: Contents<Label>,
    /// Those of the next part.
    lots: Vec<Final>,
    bytes: usize,
}

impl<'a> Upload<'a> {
    pub fn new(cold: &'a ColdLog, start: Position) -> Self {
        Self {
            series: &cold.series,
            number: start.checkpoints(),
            contents: Contents {
                label: Label {
                    follows: Vec::new(),
                    end: start,
                },
                parts: Vec::new(),
            },
            lots: Vec::new(),
            bytes: 0,
        }
    }

    pub fn end(&self) -> &Position {
        &self.contents.label.end
    }

    /// Takes the next lot, and where the log stands after it. Says whether the stretch is stored.
    pub async fn push(&mut self, lot: Final, end: Position) -> Result<bool, Failure> {
        let is_last = end.checkpoints() > self.number;
        let label = &mut self.contents.label;
        if self.lots.is_empty() {
            label.follows.push(label.end.view());
        }
        label.end = end;
        self.bytes += lot.bytes();
        self.lots.push(lot);
        if is_last || self.bytes >= VOLUME_BYTES {
            let part = self.series.put_part(self.number, &self.lots).await?;
            self.contents.parts.push(part);
            self.lots.clear();
            self.bytes = 0;
        }
        if is_last {
            self.series.finish(self.number, &self.contents).await?;
        }
        Ok(is_last)
    }
}

/// It keeps the part that it read last, since readers go through the log in order.
pub(super) struct ColdReader {
    cold: Arc<ColdLog>,
    stretch: u64,
    follows: View,
    lots: Vec<Final>,
}

impl ColdReader {
    pub fn new(cold: Arc<ColdLog>) -> Self {
        Self {
            cold,
            stretch: 0,
            follows: 0,
            lots: Vec::new(),
        }
    }

    /// The whole lots from the next after a view to the end of its part. There is at least one.
    pub async fn lots_after(&mut self, after: View) -> Result<&[Final], Failure> {
        if !(self.follows..self.lots.last().map_or(0, Final::view)).contains(&after) {
            self.load(after).await?;
        }
        let next = self.lots.iter().position(|lot| lot.view() > after);
        Ok(&self.lots[next.ok_or(Failure::Lost)?..])
    }

    async fn load(&mut self, after: View) -> Result<(), Failure> {
        let series = &self.cold.series;
        let mut candidates = 0..series.horizon().unwrap_or(0);
        let mut number = self.stretch + 1;
        while !candidates.is_empty() {
            if !candidates.contains(&number) {
                number = candidates.start.midpoint(candidates.end);
            }
            let Contents { label, parts } = series.contents(number).await?;
            match label.follows.iter().rposition(|follows| *follows <= after) {
                None => candidates.end = number,
                Some(_) if label.end.view() <= after => candidates.start = number + 1,
                Some(index) => {
                    let part = parts.get(index).ok_or(Failure::Lost)?;
                    self.lots = series.part(number, part).await?;
                    self.follows = label.follows[index];
                    self.stretch = number;
                    return Ok(());
                }
            }
        }
        Err(Failure::Lost)
    }
}

/// Answers queries as the disk would have. One that the store fails is dropped, and its asker turns
/// to another operator.
pub(super) async fn serve(host: Host, cold: Arc<ColdLog>, mut queries: mpsc::Receiver<Query>) {
    let mut reader = ColdReader::new(cold);
    while let Some(query) = queries.recv().await {
        let start = host.now();
        if let Ok(lots) = reader.lots_after(query.after).await {
            match query.wanted {
                Wanted::Lots(answer) => answer(lots.iter().map(lot_or_head).collect()),
                Wanted::WholeLots(answer) => answer(lots.to_vec()),
                Wanted::Ancestors(top, answer) => answer(ancestors(lots, query.after, top)),
            }
        }
        query.took.send(host.now().since(start)).ok();
        host.yield_now().await;
    }
}

fn lot_or_head(lot: &Final) -> Final {
    if lot.bytes() > FRAMEFUL_BYTES {
        lot.head()
    } else {
        lot.clone()
    }
}

fn ancestors(lots: &[Final], after: View, top: BlockRef) -> Vec<Block> {
    let is_top = |block: &Block| block.view == top.view && block.block_ref() == top;
    let lot = lots.iter().find(|lot| lot.chain().any(is_top));
    let newest_first = lot.into_iter().flat_map(|lot| lot.chain().rev());
    let from_top = newest_first.skip_while(|block| !is_top(block));
    frameful(&mut from_top.filter(|block| block.view > after).peekable())
}
