//! A cheater answers an auditor's request for a record with false pieces, each just in time. The
//! auditor must get the true record from one of the six honest operators all the same.
use bulkhead_client::{Client, Config};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    record::Piece,
};
use bulkhead_workload::Arbitrary;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const CHEATER: OperatorId = OperatorId(0);
/// The true record has a few kilobytes, and comes in milliseconds.
const PATIENCE: Duration = Duration::from_secs(60);

struct Drip(Arc<AtomicBool>);

impl Meddler for Drip {
    fn incoming(&mut self, insider: &mut Insider, line: &TappedLink, it: Message) -> Vec<Message> {
        let Message::Request(Request::Record { shard, piece, span }) = it.clone() else {
            return vec![it];
        };
        if insider.me != CHEATER || !matches!(line.peer, Peer::Outsider(_)) || !self.0.load(Relaxed)
        {
            return vec![it];
        }
        let delay = insider.host.sleep(Duration::from_millis(450));
        let line = line.clone();
        let answer = async move {
            delay.await;
            tracing::info!(path = "false-piece");
            line.send(&Message::Reply(Reply::Record(
                Piece {
                    shard,
                    number: piece,
                    of: 4_096,
                    bytes: vec![0; span.len()].into(),
                },
                span,
            )));
        };
        insider.host.spawn(answer).detach();
        Vec::new()
    }
}

fn fetch_thirty_times(cheats: bool) {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = 2 * PATIENCE;
    scenario.cheats = [(CHEATER, Vec::new())].into();
    let is_on = Arc::new(AtomicBool::new(cheats));
    let switch = is_on.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Drip(is_on.clone()))));
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        while cluster.history.facts().results.is_empty() {
            host.sleep(Duration::from_millis(100)).await;
        }
        host.sleep(Duration::from_secs(1)).await;
        let exchange = &cluster.scenario.exchanges[0];
        let key = exchange.keys.values().next().unwrap().clone();
        let config = Config {
            engine: Some(exchange.engine.clone()),
            ..Config::new(cluster.contacts.clone(), exchange.program.name.clone(), key)
        };
        let client = Client::start(host.clone(), config).await.unwrap();
        host.sleep(Duration::from_secs(1)).await;
        let log = bulkhead_audit::PublicRecord::fetch_log(&cluster.admin, 0).await;
        let ledger = Arc::new(log.unwrap().ledger().unwrap());
        // The source is drawn at random, so this stands for an audit of thirty rounds.
        for _ in 0..30 {
            let fetch = client.record(Window::first(0).shard(0), &ledger);
            assert!(
                host.timeout(PATIENCE, fetch).await.is_some(),
                "no record after {PATIENCE:?}; the auditor has asked the cheater for {} pieces, and goes on",
                cluster.world.paths()["false-piece"]
            );
        }
        switch.store(false, Relaxed);
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert_eq!(staged.took("false-piece") > 0, cheats);
}

#[test]
fn one_cheater_cannot_hold_up_an_audit() {
    fetch_thirty_times(true);
}

#[test]
fn with_no_cheater_each_record_comes_at_once() {
    fetch_thirty_times(false);
}
