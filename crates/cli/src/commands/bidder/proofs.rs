//! Exporting proofs, which `bulkhead verify` checks.

use super::Bidder;
use anyhow::{Context, Result, ensure};
use bulkhead_primitives::{AuctionId, Window};

#[derive(Debug, clap::Subcommand)]
pub enum Subject {
    /// One auction's result, with your own private outputs of it and nothing else that is secret
    Award {
        /// The auction's number in its round
        auction: AuctionId,
        /// The name of the stage whose outputs to prove [default: the last]
        #[arg(long, value_name = "NAME")]
        stage: Option<String>,
    },
    /// That your bids in one auction were saved, with five receipts each. Their values stay secret
    Bids {
        /// The auction's number in its round
        auction: AuctionId,
    },
}

impl Bidder {
    pub(super) async fn prove(&self, subject: Subject) -> Result<()> {
        let round = self
            .round
            .context("each round numbers its auctions afresh, so say which with --round")?;
        let proof = match subject {
            Subject::Bids { auction } => {
                self.patiently(self.client.prove_bids(round, auction))
                    .await?
            }
            Subject::Award { auction, stage } => {
                let open = self.patiently(self.client.calendar()).await?.open;
                let window = Window {
                    round,
                    stage: self.stage_named(stage)?,
                    ..open
                };
                ensure!(window.round <= open.round, "round {round} has not closed");
                self.patiently(self.client.prove_award(window, auction))
                    .await?
            }
        };
        crate::print(proof?.to_file()?)
    }

    fn stage_named(&self, name: Option<String>) -> Result<u8> {
        let Some(name) = name else {
            return Ok(self.client.program().form.stages - 1);
        };
        let stages = &self.interface().stages;
        let index = stages.iter().position(|stage| *stage == name);
        let index = index.with_context(|| format!("the stages are {}", stages.join(", ")))?;
        Ok(index as u8)
    }
}
