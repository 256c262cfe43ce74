//! Awards can be proved although two operators lie about pads, and the log has their vouchers.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

use bulkhead_client::{Client, Config, Ending, Focus, proof::Claim};
use bulkhead_lab::{
    cheaters::Cheat,
    simulate::{Cluster, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::voucher::Voucher;
use bulkhead_workload::Arbitrary;
use serde_json::json;

const LANE: &str = include_str!("../../../examples/lane.bh");

/// Proves each private output of the first window, and gives the vouchers.
async fn prove_all(cluster: &Cluster) -> Vec<Voucher> {
    let exchange = &cluster.scenario.exchanges[0];
    let contacts = cluster.admin.cluster();
    cluster
        .admin
        .agreed(|status| status.deployments.first()?.published)
        .await;
    let mut vouchers = Vec::new();
    for (party, key) in &exchange.keys {
        let host = cluster.world.machine(&format!("prover {party:?}")).boot();
        let config = Config::new(contacts.clone(), exchange.program.name.clone(), key.clone());
        let client = Client::start(host, config).await.unwrap();
        let published = client.results(Window::first(0), &Focus::OWN).await.unwrap();
        for result in published.results {
            let Ending::Result {
                private: Some(private),
                ..
            } = result.ending
            else {
                continue;
            };
            let proof = client
                .prove_award(Window::first(0), result.auction)
                .await
                .unwrap();
            assert_eq!(
                proof.verify(&contacts.keys()).unwrap()["private"],
                json!(private)
            );
            if let Claim::Award { result, .. } = proof.claim {
                vouchers.push(result.voucher.statement);
            }
        }
    }
    vouchers
}

#[test]
fn two_liars_neither_stop_nor_spoil_a_voucher() {
    let plan = Arbitrary {
        rounds: 4,
        auctions: 12,
        members: 3,
        ..Arbitrary::default()
    };
    let generate = |interface: &_| plan.generate(interface);
    let mut scenario = Scenario::calm().deploying(LANE, generate).unwrap();
    scenario.cheats = [0, 1].map(|it| (OperatorId(it), vec![Cheat::Lie])).into();
    let mut vouchers = Vec::new();
    let script = async |cluster: &Cluster| vouchers = prove_all(cluster).await;
    let staged = stage(0, scenario, script).unwrap();

    let (record, _) = &staged.audits[0];
    let mut voucher = vouchers.pop().unwrap();
    assert!(record.has_voucher(&voucher).unwrap());
    voucher.pads.0[0] ^= 1;
    assert!(!record.has_voucher(&voucher).unwrap());
}
