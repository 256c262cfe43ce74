//! Following the results, one window after another, without a gap across restarts.
//!
//! A window's results reach the archive before anyone is shown them, and before the client is told
//! that they are read. So a crash can only make the agent fetch a window again.

use crate::{
    bidder::{Bidder, TIMEOUT},
    bids::Bid,
};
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
    auctions: Vec<AuctionResult>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Proof {
    /// The hash that covers every result of this window and of all before it. It is the same for every bidder.
    head: String,
    /// The operators whose signatures on it were checked.
    signers: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct AuctionResult {
    auction: u32,
    parameters: Value,
    /// The outputs to everyone, by name. Null after an abort.
    public: Option<Value>,
    /// The outputs that only this party could decrypt, if there are any.
    private: Option<Value>,
    /// Set if there are private outputs for this party that cannot be decrypted, because the folder lacks the keys.
    error: Option<String>,
    /// If the auction ended in an abort: whose fault that was.
    guilty: Option<String>,
    /// The bidders who signed two versions of one bid.
    #[serde(rename = "named")]
    blamed: Vec<String>,
}

impl Bidder {
    /// A bidder with no past starts at `open`.
    pub async fn follow_results(&self, open: Window, focus: &Focus) -> Result<Infallible> {
        let unarchived = self
            .archive
            .latest()
            .map(|window| window.next(self.stages()));
        let mut window = unarchived
            .into_iter()
            .chain(self.client.first_unread())
            .fold(open, Window::min);
        loop {
            let published = self.client.readable_results(window, focus).await?;
            if let Err(error) = published.check_readable() {
                tracing::error!(%error, "a private result cannot be read");
            }
            if self.archive.latest() < Some(window) {
                self.archive
                    .keep_results(window, &self.describe(window, &published)?)
                    .await?;
            }
            if window.stage + 1 == self.stages() {
                self.archive_bids(window.round).await?;
            }
            self.client.mark_read(&published.head.statement).await?;
            window = window.next(self.stages());
        }
    }

    /// A sheet that was on its way at the close learns its fate a moment after the results.
    async fn archive_bids(&self, round: u64) -> Result<()> {
        let is_unsettled = |sheets: &[Progress]| sheets.iter().any(|sheet| sheet.fate.is_none());
        let (give_up, mut sheets) = (self.host.now() + TIMEOUT, self.client.sheets(round).await?);
        while is_unsettled(&sheets) && self.host.now() < give_up {
            self.host.sleep(timing::BACKOFF_MIN).await;
            sheets = self.client.sheets(round).await?;
        }
        if sheets.is_empty() {
            return Ok(());
        }
        let mut bids = self.latest_bids(&sheets);
        bids.iter_mut().for_each(Bid::give_up);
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
        let (public, private, guilty) = match &opened.ending {
            Ending::Abort { guilty } => (None, None, Some(interface.party_name(*guilty))),
            Ending::Result { public, private } => (
                Some(self.client.engine().public(public)?.into()),
                private.clone().map(Value::from),
                None,
            ),
        };
        let parameters = interface.words_to_json(&interface.parameter_shape(), &opened.parameters);
        let blamed = opened
            .blamed
            .iter()
            .map(|party| interface.party_name(*party))
            .collect();
        let error = if opened.is_unreadable {
            Some(UNREADABLE.into())
        } else {
            None
        };
        Ok(AuctionResult {
            auction: opened.auction,
            parameters,
            public,
            private,
            error,
            guilty,
            blamed,
        })
    }
}
