//! Any folder of a party learns from the exchange all that the party has won or awarded.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
};
use serde_json::{Value as Json, json};
use std::path::PathBuf;
use tempfile::TempDir;

/// A cluster that runs `lane`. Trading goes through the commands, so no agent need run.
struct Market {
    shipper: Agent,
    carrier: Agent,
    cluster: PathBuf,
    _operators: Running,
    _folder: TempDir,
    _turn: Turn,
}

fn bidder(agent: &Agent, words: &str) -> String {
    bulkhead(&format!("bidder {{}} {words}"), &[&agent.home]).succeeds()
}

/// One field of each item of a list. The first answer must have them all, unless it is a refusal.
fn column(agent: &Agent, path: &str, field: &str) -> Json {
    let all = agent.until(path, |_| true);
    let cells = all.as_array().unwrap().iter();
    cells.map(|it| it.pointer(field).unwrap().clone()).collect()
}

impl Market {
    fn open() -> Self {
        let turn = Turn::take();
        let folder = TempDir::new().unwrap();
        let cluster = folder.path().join("cluster");
        let agent = |party| Agent::at(cluster.join("bidders").join(party));
        Self {
            _operators: Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")])),
            shipper: agent("shipper-0"),
            carrier: agent("carrier-0"),
            cluster,
            _folder: folder,
            _turn: turn,
        }
    }

    fn post(&self, round: u64, reference: u64) {
        let words = format!(r#"post {reference} {{"miles":100}} --round {round}"#);
        bidder(&self.shipper, &words);
    }

    /// The round must be open, with its postings listed.
    fn deal(&self, round: u64, auction: u32) {
        bidder(&self.shipper, &format!("postings --round {round}"));
        for (agent, input, value) in [
            (
                &self.shipper,
                "terms",
                json!({"reserve": 900, "max_transit": 48}),
            ),
            (
                &self.carrier,
                "offers",
                json!({"linehaul": 500, "fuel": 0, "transit": 4}),
            ),
        ] {
            bidder(
                agent,
                &format!("--round {round} bid {input} {auction} {value}"),
            );
        }
    }

    fn close(&self, deployment: &str, rounds: u64) {
        (0..rounds).for_each(|_| close(&self.cluster, deployment));
    }
}

#[test]
fn an_award_has_its_reference_long_after_the_ledger_has_forgotten_the_listing() {
    let market = Market::open();
    // All have the same parameters.
    for reference in [500, 501, 502, 503] {
        market.post(1, reference);
    }
    bidder(&market.shipper, "unpost 501 --round 1");
    market.close("lane", 1);
    market.deal(1, 1);
    market.close("lane", 8);
    let _agent = market.shipper.start();
    let awards = market.shipper.until("/v1/awards", |it| it[0].is_object());
    assert_eq!(awards[0]["reference"], 502);
    assert_eq!(
        column(&market.shipper, "/v1/rounds/1/postings", "/outcome/fate"),
        json!(["listed", "withdrawn", "listed", "listed"])
    );
}
