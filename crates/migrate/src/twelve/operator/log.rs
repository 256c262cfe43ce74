//! Checking the end of an old log, and finding what it adds up to.

use crate::twelve::protocol::{
    genesis::Genesis,
    ledger::{Entry, Ledger},
    snapshot::{Image, Summary},
};
use anyhow::{Context, Result, ensure};
use bulkhead_consensus::{Block, BlockRef, ConsensusEpoch, Final};
use bulkhead_primitives::{Certificate, Digest, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The protocols that the frozen ledger knows.
const LAST_PROTOCOL: u32 = 13;

/// A control node's latest snapshot, and its log from there on. It proves itself, and has no secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogEnd {
    pub summary: Option<Certificate<Summary>>,
    /// The one that the summary names, or else the genesis, if that names any.
    pub image: Option<Bytes>,
    pub lots: Vec<Final>,
}

impl LogEnd {
    /// The view after which its lots begin.
    pub fn start(&self) -> u64 {
        self.summary.as_ref().map_or(0, |it| it.statement.view)
    }
}

#[derive(Clone)]
pub struct Replay {
    pub ledger: Ledger,
    pub tip: BlockRef,
    epoch: ConsensusEpoch,
}

impl Replay {
    /// Before the first lot. The caller must have reason to trust the summary.
    pub fn at_start(genesis: &Genesis, end: &LogEnd) -> Result<Self> {
        let summary = end.summary.as_ref().map(|it| it.statement);
        let image = end.image.clone().map(Image::new);
        // Otherwise one cheater could give the cluster a ledger of its own making.
        ensure!(
            image.as_ref().map(Image::id) == summary.map(|it| it.image).or(genesis.start()),
            "its snapshot is not the certified one"
        );
        let ledger = match &image {
            Some(image) => Ledger::from_image(genesis.clone(), image),
            None => Ledger::new(genesis.clone()),
        };
        let tip = match summary {
            Some(Summary { view, block, .. }) => BlockRef {
                view,
                digest: block,
            },
            None => BlockRef {
                view: 0,
                digest: Digest::of("log genesis", &genesis.id()),
            },
        };
        Ok(Self {
            ledger: ledger.context("its snapshot is no ledger of format 12")?,
            tip,
            epoch: ConsensusEpoch { follows: tip.view },
        })
    }

    /// Takes what these lots have beyond the tip, up to the first that is false.
    pub fn follow(&mut self, lots: &[Final]) -> Result<()> {
        self.follow_showing(lots, |_| {})
    }

    /// `show` is given each entry that the ledger takes.
    pub fn follow_showing(&mut self, lots: &[Final], mut show: impl FnMut(&Entry)) -> Result<()> {
        for lot in lots {
            if lot.view() > self.tip.view {
                self.follow_lot(lot, &mut show)?;
            }
        }
        ensure!(
            self.ledger.protocol() <= LAST_PROTOCOL,
            "its log is of a release that this one does not know"
        );
        Ok(())
    }

    fn follow_lot(&mut self, lot: &Final, show: &mut impl FnMut(&Entry)) -> Result<()> {
        // Operators group blocks differently, so we may have the first ones.
        let chain = lot.blocks.iter().chain(&lot.descendants);
        let chain = Vec::from_iter(chain.filter(|block| block.view > self.tip.view));
        let mut parent = self.tip;
        for block in &chain {
            ensure!(
                block.parent == parent,
                "its log has a gap before view {}",
                block.view
            );
            parent = block.block_ref();
        }
        let last = lot.descendants.last().or(lot.blocks.last());
        let is_last_certified = last.is_some_and(|it| it.block_ref() == parent);
        ensure!(
            is_last_certified && lot.is_certified(self.ledger.roster(), self.epoch),
            "view {} of its log is not certified",
            lot.view()
        );
        // No signature covers where a lot is cut, so we find the end of its epoch ourselves.
        for block in chain {
            let before = self.ledger.epoch_ends();
            self.tip = block.block_ref();
            for entry in entries(block) {
                if self.ledger.apply(&entry).is_ok() {
                    show(&entry);
                }
            }
            if self.ledger.epoch_ends() != before {
                self.epoch.follows = block.view;
                break;
            }
        }
        Ok(())
    }

    /// Whether a block beyond the tip would lose something that was promised, if it were final.
    pub fn would_be_changed_by(&self, block: &Block) -> bool {
        // These are about the old log or the old processes alone.
        let matters = |entry: &Entry| {
            !matches!(
                entry,
                Entry::Incarnation(_) | Entry::Checkpoint(_) | Entry::Release(_)
            )
        };
        block.view > self.tip.view
            && entries(block).any(|it| matters(&it) && self.ledger.clone().apply(&it).is_ok())
    }
}

/// A cheater can put any bytes into a block.
fn entries(block: &Block) -> impl Iterator<Item = Entry> {
    block.entries.iter().filter_map(|it| codec::decode(it).ok())
}
