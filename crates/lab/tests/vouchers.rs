//! Awards can be proved although two operators lie about pads, and the log has their vouchers.

use bulkhead_client::{Client, Config, Ending, Focus, proof::Claim};
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, LANE, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::voucher::Voucher;
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use serde_json::json;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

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

fn market(rounds: u64) -> Scenario {
    let plan = Arbitrary {
        rounds,
        auctions: 12,
        members: 3,
        ..Arbitrary::default()
    };
    let generate = |interface: &_| plan.generate(interface);
    Scenario::calm().deploying(LANE, generate).unwrap()
}

#[test]
fn two_liars_neither_stop_nor_spoil_a_voucher() {
    let mut scenario = market(4);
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

/// Loses the pages of vouchers that some operators send.
struct LosePages(Arc<Mutex<BTreeSet<u8>>>);

impl Meddler for LosePages {
    fn incoming(&mut self, _: &mut Insider, link: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Note(Note::Records(RecordMessage::VoucherPage(..))) = message
            && let Peer::Operator(sender) = link.peer
            && self.0.lock().contains(&sender.0)
        {
            return Vec::new();
        }
        vec![message]
    }
}

/// Only the two liars' pages reach it at first.
#[test]
fn a_worker_on_an_empty_disk_does_not_serve_until_it_has_the_true_vouchers() {
    const WAIT: Duration = Duration::from_secs(20);
    let mut scenario = market(2);
    // The script must end before the last round does.
    scenario.exchange_mut().period = 4 * WAIT;
    scenario.cheats = [0, 1].map(|it| (OperatorId(it), vec![Cheat::Lie])).into();
    let lost = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = lost.clone();
    let lose = move || Box::new(LosePages(shared.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(lose));
    let mut has_ended = false;
    let script = async |cluster: &Cluster| {
        assert!(!prove_all(cluster).await.is_empty());
        cluster.world.sleep(WAIT).await;
        lost.lock().extend(2..7);
        let operator = OperatorId(3);
        let worker = Member::Node(Node {
            operator,
            worker: Some(0),
        });
        cluster.machine(&worker).wipe();
        cluster.boot(&worker);
        cluster.world.sleep(WAIT).await;
        assert!(
            !cluster.has_rejoined(operator).await,
            "a worker serves without the true voucher"
        );
        lost.lock().clear();
        cluster.world.sleep(WAIT).await;
        assert!(cluster.has_rejoined(operator).await);
        has_ended = true;
    };
    stage(0, scenario, script).unwrap();
    assert!(has_ended);
}
