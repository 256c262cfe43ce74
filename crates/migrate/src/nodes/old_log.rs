//! The log in a control node's folder, as far as formats 11 and 12 kept it alike.

use super::data_folder::DataFolder;
use anyhow::Result;
use bulkhead_consensus::{Block, Final};

impl DataFolder<'_> {
    /// Of a long lot, a volume has only the end. This completes the lots that follow the view `tip`.
    pub(crate) fn add_pieces(&self, mut tip: u64, lots: &mut [Final]) -> Result<()> {
        let pieces = self.names("log-piece-")?;
        for lot in lots {
            let prefix = format!("log-piece-{tip:020}-");
            let mut blocks: Vec<Block> =
                self.read_all(pieces.iter().filter(|it| it.starts_with(&prefix)))?;
            tip = lot.view();
            if !blocks.is_empty() {
                lot.descendants =
                    blocks.split_off(blocks.partition_point(|block| block.view <= tip));
                lot.blocks = blocks;
            }
        }
        Ok(())
    }

    /// Every block that this node has voted to finalize is among these, or is final on this disk.
    pub(crate) fn pending_blocks(&self) -> Result<Vec<Block>> {
        self.read_all(self.names("log-shelf-")?)
    }
}
