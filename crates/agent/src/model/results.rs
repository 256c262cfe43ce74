//! A window's results, as the API shows them.

use anyhow::Result;
use bulkhead_client::{Ending, Opened, Published};
use bulkhead_engine::Engine;
use bulkhead_primitives::Window;
use bulkhead_protocol::account;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// One stage of one round, verified and decrypted by the agent.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Results {
    pub round: u64,
    pub stage: u8,
    /// True if the operators have lost these results in a disaster. The proof and the auctions are then empty, **but there may have been awards**.
    #[serde(default)]
    lost: bool,
    /// When the stage closed by the operators' clocks, in milliseconds since 1970. Rounds from before format 13 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed_ms: Option<u64>,
    proof: Proof,
    /// Those in which this party bid, is a parameter, gets an output or is named by a public output or an abort, in this stage or an earlier one; or with `--all`, all that the rule lets it read.
    pub auctions: Vec<AuctionResult>,
}

/// What the agent has checked. A proof for others is at `/v1/rounds/{round}/proofs/{auction}/award`.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
struct Proof {
    /// The hash that covers every result of this window and of all before it. It is the same for every bidder.
    head: String,
    /// The operators whose signatures on it were checked.
    signers: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct AuctionResult {
    pub auction: u32,
    /// If it was a load's auction: the load's id.
    pub load: Option<u64>,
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
    pub fn of(
        engine: &Engine,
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
            .map(|opened| AuctionResult::of(engine, opened))
            .collect::<Result<_>>()?;
        Ok(Results {
            round,
            stage,
            lost: false,
            closed_ms: published
                .head
                .statement
                .closed
                .map(|it| it.unix_micros / 1_000),
            proof,
            auctions,
        })
    }

    pub fn lost(Window { round, stage, .. }: Window) -> Self {
        Self {
            round,
            stage,
            lost: true,
            closed_ms: None,
            proof: Proof::default(),
            auctions: Vec::new(),
        }
    }

    pub fn has_the_head_of(&self, other: &Self) -> bool {
        self.proof.head == other.proof.head
    }

    /// Whoever would conclude something from the absence of an auction must ask this first.
    pub fn is_lost(&self) -> bool {
        self.lost
    }
}

impl AuctionResult {
    fn of(engine: &Engine, opened: &Opened) -> Result<AuctionResult> {
        let interface = engine.interface();

        let parameters = interface.words_to_json(&interface.parameter_shape(), &opened.parameters);
        let blamed = opened
            .blamed
            .iter()
            .map(|party| interface.party_name(*party))
            .collect();
        let mut result = AuctionResult {
            auction: opened.auction,
            load: opened.load,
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
                result.public = Some(engine.public(public)?.into());
                result.private = private.clone().map(Value::from);
            }
        }
        Ok(result)
    }
}

/// Who a party is. It wrote this itself, so show it only as text. A field may be empty. Contact, phone and email are shown only for this party itself, and for the other side of its award.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The registrar has accepted this.
    pub company: String,
    /// Such as a USDOT or MC number. The registrar has accepted this.
    pub carrier_number: String,
    pub contact: String,
    pub phone: String,
    pub email: String,
}

impl From<account::Profile> for Profile {
    fn from(profile: account::Profile) -> Self {
        Self {
            company: profile.company,
            carrier_number: profile.carrier_number,
            contact: profile.contact,
            phone: profile.phone,
            email: profile.email,
        }
    }
}

impl Profile {
    /// Each under the name of its column.
    pub fn cells(&self) -> [(&'static str, &str); 5] {
        [
            ("company", &self.company),
            ("carrier number", &self.carrier_number),
            ("contact", &self.contact),
            ("phone", &self.phone),
            ("email", &self.email),
        ]
    }
}
