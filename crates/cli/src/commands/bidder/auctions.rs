//! `bidder auctions`, `template` and `accept`: what there is to bid in.

use super::{
    notes::Shown,
    session::{Session, copy_fields},
};
use crate::print_line;
use anyhow::Result;
use axum::http::Request;
use serde_json::{Value, json};

impl Session<'_> {
    pub(super) async fn auctions(&self, only: &str) -> Result<()> {
        let open = self.open_round().await?.round;
        let round = self.round.unwrap_or(open);
        let query = serde_urlencoded::to_string([("only", only)])?;
        let path = format!("/v1/rounds/{round}/auctions?{query}");
        let auctions: Vec<Value> = self.get_json(&path).await?;
        let program = self.program(round).await?;
        let state = self.round(round).await?;
        // If the command is cut short, nobody can tell which round its user last saw.
        self.forget(Shown::Auctions)?;
        for auction in &auctions {
            let mut line = json!({
                "round": round,
                "auction": auction["auction"],
                "parameters": auction["parameters"],
                "closes_in_s": state.closes_in_ms.map(|it| it / 1000),
            });
            program.name_stage(&mut line, state.stage);
            copy_fields(
                auction,
                &["load", "reference", "invited", "hidden"],
                &mut line,
            );
            print_line(line)?;
        }
        // A round may have no auction yet, and still take postings for the next.
        if !auctions.is_empty() || program.posted_parameters.is_some() {
            self.note(Shown::Auctions, &state)?;
        }
        Ok(())
    }

    pub(super) async fn template(&self, input: &str) -> Result<()> {
        let round = match self.round {
            Some(round) => round,
            None => self.open_round().await?.round,
        };
        let program = self.program(round).await?;
        print_line(program.input(input)?.csv_template.trim_end())
    }

    pub(super) async fn accept(&self, hash: &str) -> Result<()> {
        let body = json!({"hash": hash}).to_string();
        let request = Request::post("/v1/successor/accept").body(body.into())?;
        self.patiently(self.ask(request, None)).await.map(drop)
    }
}
