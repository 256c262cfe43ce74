//! Following the results, one window after another, without a gap across restarts.
//!
//! A window's results reach the archive before anyone is shown them, and before the client is told
//! that they are read. So a crash can only make the agent fetch a window again.

use crate::bidder::{Bidder, TIMEOUT};
use anyhow::Result;
use bulkhead_client::{Ending, Focus, Opened, Progress, Published};
use bulkhead_primitives::Window;
use bulkhead_protocol::timing;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::convert::Infallible;
use utoipa::ToSchema;

const UNREADABLE: &str =
    "the private outputs cannot be read: their keys are erased, and this folder has no copy";

/// One stage of one round, verified and decrypted by the agent.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Results {
    round: u64,
    stage: u8,
    proof: Proof,
    /// Those in which this party bid, is a parameter or gets an output; or all, with `--all`.
    pub auctions: Vec<AuctionResult>,
}

/// What the agent has checked. A proof for others is at `/v1/rounds/{round}/proofs/{auction}/award`.
#[derive(Serialize, Deserialize, ToSchema)]
struct Proof {
    /// The hash that covers every result of this window and of all before it. It is the same for every bidder.
    head: String,
    /// The operators whose signatures on it were checked.
    signers: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct AuctionResult {
    pub auction: u32,
    pub parameters: Value,
    /// The outputs to everyone, by name. Null after an abort.
    pub public: Option<Value>,
    /// The outputs that only this party could decrypt, if there are any.
    pub private: Option<Value>,
    /// Set if there are private outputs for this party that cannot be decrypted, because the folder lacks the keys.
    pub error: Option<String>,
    /// If the auction ended in an abort: whose fault that was.
    guilty: Option<String>,
    /// The bidders who signed two versions of one bid.
    #[serde(rename = "named")]
    blamed: Vec<String>,
}

impl Bidder {
    /// A bidder with no past starts at `open`.
    pub async fn follow_results(&self, open: Window, focus: &Focus) -> Result<Infallible> {
        // It starts at the earliest window that the archive or the client has yet to see.
        let mut window = open;
        if let Some(archived) = self.archive.latest() {
            window = window.min(archived.next(self.stages()));
        }
        if let Some(unread) = self.client.first_unread() {
            window = window.min(unread);
        }
        loop {
            let published = self.client.readable_results(window, focus).await?;
            if let Err(error) = published.check_readable() {
                tracing::error!(%error, "a private result cannot be read");
            }
            if self.archive.latest() < Some(window) {
                let results = self.describe(window, &published)?;
                self.keep_awards(window, &results).await?;
                self.archive.keep_results(window, &results).await?;
            }
            if window.stage + 1 == self.stages() {
                self.archive_bids(window.round).await?;
                self.archive_postings(window.round + 1).await?;
            }
            self.client.mark_read(&published.head.statement).await?;
            window = window.next(self.stages());
        }
    }

    /// A sheet that was on its way at the close learns its fate a moment after the results.
    async fn archive_bids(&self, round: u64) -> Result<()> {
        let is_unsettled = |sheets: &[Progress]| sheets.iter().any(|sheet| sheet.fate.is_none());
        let give_up = self.host.now() + TIMEOUT;
        let mut sheets = self.client.sheets(round).await?;
        while is_unsettled(&sheets) && self.host.now() < give_up {
            self.host.sleep(timing::BACKOFF_MIN).await;
            sheets = self.client.sheets(round).await?;
        }
        if sheets.is_empty() {
            return Ok(());
        }
        let mut bids = self.latest_bids(&sheets);
        for bid in &mut bids {
            bid.give_up();
        }
        self.archive.keep_bids(round, &bids).await
    }

    fn describe(
        &self,
        Window { round, stage, .. }: Window,
        published: &Published,
    ) -> Result<Results> {
        let proof = Proof {
            head: published.head.statement.link().to_string(),
            signers: published
                .head
                .signatures
                .iter()
                .map(|(operator, _)| operator.to_string())
                .collect(),
        };
        let opened = published.results.iter();
        let auctions = opened
            .map(|opened| self.describe_auction(opened))
            .collect::<Result<_>>()?;
        Ok(Results {
            round,
            stage,
            proof,
            auctions,
        })
    }

    fn describe_auction(&self, opened: &Opened) -> Result<AuctionResult> {
        let interface = self.interface();

        let parameters = interface.words_to_json(&interface.parameter_shape(), &opened.parameters);
        let blamed = opened
            .blamed
            .iter()
            .map(|party| interface.party_name(*party))
            .collect();
        let mut result = AuctionResult {
            auction: opened.auction,
            parameters,
            public: None,
            private: None,
            error: None,
            guilty: None,
            blamed,
        };
        match &opened.ending {
            Ending::Abort { guilty } => result.guilty = Some(interface.party_name(*guilty)),
            Ending::Result { public, private } => {
                result.public = Some(self.client.engine().public(public)?.into());
                result.private = private.clone().map(Value::from);
            }
        }
        if opened.is_unreadable {
            result.error = Some(UNREADABLE.into());
        }
        Ok(result)
    }
}
