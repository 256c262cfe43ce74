//! Following the results, one window after another, without a gap across restarts.
//!
//! A window's results reach the archive before anyone is shown them, and before the client is told
//! that they are read. So a crash can only make the agent fetch a window again. To ask for results
//! makes no award and no event.

use crate::{archive::Archive, bidder::Bidder, profiles::Profile};
use anyhow::Result;
use bulkhead_client::{Client, Ending, Error, Opened, Published};
use bulkhead_primitives::Window;
use bulkhead_protocol::results::Head;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{collections::BTreeMap, convert::Infallible};
use utoipa::ToSchema;

/// One stage of one round, verified and decrypted by the agent.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Results {
    round: u64,
    stage: u8,
    /// True if the operators have lost these results in a disaster. The proof and the auctions are then empty, **but there may have been awards**.
    #[schema(value_type = bool, required = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    lost: Option<bool>,
    proof: Proof,
    /// Those in which this party bid, is a parameter, gets an output or is named by a public output or an abort, in this stage or an earlier one; or all, with `--all`.
    pub auctions: Vec<AuctionResult>,
}

/// What the agent has checked. A proof for others is at `/v1/rounds/{round}/proofs/{auction}/award`.
#[derive(Default, Serialize, Deserialize, ToSchema)]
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
    /// If the auction ended in an abort: whose fault that was.
    guilty: Option<String>,
    /// The bidders who signed two versions of one bid.
    #[serde(rename = "named")]
    blamed: Vec<String>,
    /// If it names this party or gives it a private output: the profiles of those whom it names, by party.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub profiles: BTreeMap<String, Profile>,
}

impl Results {
    /// Whoever would conclude something from the absence of an auction must ask this first.
    pub fn is_lost(&self) -> bool {
        self.lost == Some(true)
    }

    /// Whether a release has archived them whose ids for results named no cluster.
    pub fn is_from_before_named_clusters(&self) -> bool {
        self.lost.is_none()
    }
}

/// Where an agent takes up the results.
#[derive(Clone, Copy)]
pub struct Start {
    /// The first window of the earliest round that the client has yet to see.
    pub unread: Window,
    /// The earliest from there on that the archive lacks.
    pub awaited: Window,
    /// The one that took bids.
    pub open: Window,
}

impl Start {
    /// A bidder with no past starts at the round that is open. That is on its disk before it
    /// serves, so that it starts there again if it is killed before its first result.
    pub async fn find(client: &Client, archive: &Archive) -> Result<Self> {
        let open = client.calendar().await.open;
        let stages = &*client.rules();
        let unread = Window {
            stage: 0,
            ..client.first_unread().unwrap_or(open).min(open)
        };
        client.mark_awaited(unread).await?;
        let mut awaited = unread;
        while archive.has(awaited) {
            awaited = awaited.next(stages);
        }
        Ok(Self {
            unread,
            awaited,
            open,
        })
    }
}

impl Bidder {
    /// A window's results. It waits for them, and fetches them if the agent has passed that window
    /// by: it started later, or the file is lost or damaged.
    pub async fn results(&self, window: Window) -> Result<Results> {
        let mut awaited = self.awaited.subscribe();
        awaited.wait_for(|awaited| *awaited > window).await?;
        if let Some(results) = self.archive.results(window).await {
            return Ok(results);
        }
        let (results, _) = self.fetch_results(window).await?;
        self.archive.keep_results(window, &results).await?;
        Ok(results)
    }

    /// From the operators, with the head by which they are marked as read.
    pub async fn fetch_results(&self, window: Window) -> Result<(Results, Head)> {
        match self.client.results(window, &self.focus).await {
            // Only a disaster takes the keys to outputs.
            Err(Error::Lost(_) | Error::Expired(_)) => {
                let lost = Results {
                    round: window.round,
                    stage: window.stage,
                    lost: Some(true),
                    proof: Proof::default(),
                    auctions: Vec::new(),
                };
                // This folder may have the last copy.
                let kept = self.archive.results(window).await;
                Ok((kept.unwrap_or(lost), Head::superseded(window)))
            }
            outcome => {
                let published = outcome?;
                let bidder = self.under(window.round).await?;
                let results = bidder.with_profiles(window, &published).await?;
                Ok((results, published.head.statement))
            }
        }
    }

    async fn with_profiles(&self, window: Window, published: &Published) -> Result<Results> {
        let mut results = self.describe(window, published)?;
        let mut profiles = self.client.counterparties(published).await?;
        for result in &mut results.auctions {
            result.profiles = self.by_name(profiles.remove(&result.auction).unwrap_or_default());
        }
        Ok(results)
    }

    /// Results that have turned up again take the place of the note of their loss.
    pub async fn archive_if_new(&self, window: Window, results: &Results) -> Result<()> {
        if self.archive.has(window)
            && let Some(kept) = self.archive.results::<Results>(window).await
            && (!kept.is_lost() || results.is_lost())
        {
            return Ok(());
        }
        self.archive.keep_results(window, results).await
    }

    pub async fn follow_results(&self) -> Result<Infallible> {
        let mut window = self.start.unread;
        loop {
            let (results, head) = self.fetch_results(window).await?;
            let bidder = self.under(window.round).await?;
            // Whoever is shown the results finds their awards listed.
            bidder.keep_awards(window, &results).await?;
            self.archive_if_new(window, &results).await?;
            let next = window.next(bidder.stages());
            self.awaited
                .send_modify(|awaited| *awaited = next.max(*awaited));
            if next.round > window.round {
                self.note_round_read(window.round).await?;
                // Bids that are not archived now are when somebody asks for them.
                if !self.client.sheets(window.round).await?.is_empty() {
                    bidder.archive_bids(window.round).await?;
                }
                bidder.archive_postings(next.round).await?;
            }
            self.client.mark_read(&head).await?;
            window = next;
        }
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
            lost: Some(false),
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
            guilty: None,
            profiles: BTreeMap::new(),
            blamed,
        };
        match &opened.ending {
            Ending::Abort { guilty } => result.guilty = Some(interface.party_name(*guilty)),
            Ending::Result { public, private } => {
                result.public = Some(self.client.engine().public(public)?.into());
                result.private = private.clone().map(Value::from);
            }
        }
        Ok(result)
    }
}
