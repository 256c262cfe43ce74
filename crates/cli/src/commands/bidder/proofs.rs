//! Exporting proofs, which `bulkhead verify` checks.

use super::{notes::Place, session::Session};
use anyhow::{Context, Result, ensure};
use bulkhead_primitives::AuctionId;
use tokio::time::timeout;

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

impl Session<'_> {
    pub(super) async fn prove(&self, subject: &Subject) -> Result<()> {
        let round = self
            .round
            .context("each round numbers its auctions afresh, so say which with --round")?;
        let path = match subject {
            Subject::Bids { auction } => format!("proofs/{auction}/bids"),
            Subject::Award { auction, stage } => {
                let stages = self.program(round).await?.stages;
                let index = match stage {
                    Some(name) => stages.iter().position(|it| it == name),
                    None => stages.len().checked_sub(1),
                };
                let index =
                    index.with_context(|| format!("the stages are {}", stages.join(", ")))?;
                self.until_published(round, index as u8).await?;
                format!("proofs/{auction}/award?stage={index}")
            }
        };
        let file = self.get(&format!("/v1/rounds/{round}/{path}")).await?;
        crate::print(str::from_utf8(&file)?)
    }

    /// The latest rounds may have no results yet.
    async fn until_published(&self, round: u64, stage: u8) -> Result<()> {
        let open = self.open_place().await?;
        ensure!(round <= open.round, "round {round} has not closed");
        let place = Place { round, stage };
        if place.round + 1 >= open.round {
            let mut reader = self.results_from(place, false);
            let published = timeout(self.patience, reader.next()).await.ok();
            published.with_context(|| format!("round {round} has no such result yet"))??;
        }
        Ok(())
    }
}
