//! Confirming and dropping, under a rule that asks its winners to.

use super::{
    notes::{Place, Shown},
    sending::Change,
    session::{Session, copy_fields},
};
use crate::print_line;
use anyhow::{Context, Result, ensure};
use axum::http::Method;
use bulkhead_agent::model::confirming::OFFERED;
use bulkhead_primitives::AuctionId;
use serde_json::json;
use std::collections::BTreeSet;

impl Session<'_> {
    /// The stage whose results are a round's offers.
    async fn offering(&self, round: u64) -> Result<Place> {
        let program = self.program(round).await?;
        let offer = program.outputs.iter().find(|it| it.name == OFFERED);
        let offer = offer.filter(|_| program.confirming_stage.is_some());
        let offer = offer.context("under this rule an award is final, and nobody confirms it")?;
        Ok(Place {
            round,
            stage: offer.stage,
        })
    }

    pub(super) async fn offered(&self) -> Result<()> {
        let open = self.open_place().await?;
        let round = self.round.unwrap_or(open.round);
        let offering = self.offering(round).await?;
        ensure!(offering < open, "round {round} has made no offers yet");
        let mut reader = self.results_from(offering, false);
        let results = self.patiently(reader.next()).await?;
        results.check_not_lost()?;
        let program = self.program(round).await?;
        let is_private = program
            .outputs
            .iter()
            .any(|it| it.name == OFFERED && !it.public);
        let party = program.party;
        // If the command is cut short, nobody can tell which round its user last saw.
        for shown in [Shown::Offers, Shown::Auctions] {
            self.forget(shown)?;
        }
        for result in &results.auctions {
            let outputs = [&result["private"], &result["public"]];
            let offered = match outputs.iter().find_map(|it| it.get(OFFERED)) {
                Some(offered) if !offered.is_null() => offered.as_str(),
                // A rival is not told to whom it is offered, or whether, and may stand by.
                None if is_private && result["guilty"].is_null() => None,
                _ => continue,
            };
            let mut line = json!({
                "round": round,
                "auction": result["auction"],
                "to_you": offered == Some(&party),
                "offered": offered,
                "parameters": result["parameters"],
            });
            copy_fields(result, &["load", "profiles"], &mut line);
            print_line(line)?;
        }
        let state = self.round(round).await?;
        for shown in [Shown::Offers, Shown::Auctions] {
            self.note(shown, &state)?;
        }
        Ok(())
    }

    /// An answer is for the offers that its user last saw, whichever auctions have been listed since.
    pub(super) async fn round_to_answer_in(&self) -> Result<u64> {
        if let Some(round) = self.round_in_mind(Shown::Offers).await? {
            return Ok(round);
        }
        let open = self.open_place().await?;
        self.offering(open.round).await?;
        let round = self.listed_round().await?;
        ensure!(
            self.offering(round).await? < open,
            "nothing was sent: round {round} has made no offers yet; `offered` lists those that take an answer"
        );
        Ok(round)
    }

    /// `verb` is `confirm` or `drop`.
    pub(super) async fn answer(&self, verb: &str, auctions: &[AuctionId]) -> Result<()> {
        let round = self.round_to_answer_in().await?;
        self.offering(round).await?;
        let body = serde_json::to_vec(&BTreeSet::from_iter(auctions))?;
        let path = format!("/v1/rounds/{round}/{verb}");
        self.send(round, Change::new(Method::POST, path, body))
            .await
    }
}
