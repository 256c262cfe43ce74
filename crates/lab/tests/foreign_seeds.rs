//! A worker that is fed another operator's seeds, or another cluster's ledger, stops with an
//! error, and does not panic.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, SecretKey, codec};
use bulkhead_protocol::{feed::Feed, ledger::Ledger};
use bulkhead_workload::Arbitrary;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const VICTIM: OperatorId = OperatorId(1);
const WORKER: Member = Member::Node(Node {
    operator: VICTIM,
    worker: Some(0),
});

/// Once it has seen operator 0's seeds, it gives the victim's worker those in place of its own.
#[derive(Clone, Default)]
struct MixUp(Arc<Mutex<Option<Bytes>>>);

impl Meddler for MixUp {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, mut it: Message) -> Vec<Message> {
        if let Message::Feed(_, Feed::Seeds { seeds, .. }) = &mut it {
            let mut foreign = self.0.lock();
            match (insider.me, &*foreign) {
                (OperatorId(0), _) => *foreign = Some(seeds.clone()),
                (VICTIM, Some(foreign)) => *seeds = foreign.clone(),
                _ => {}
            }
        }
        vec![it]
    }
}

fn scenario(meddler: impl Fn() -> Box<dyn Meddler> + Send + Sync + 'static) -> Scenario {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.cheats = [(VICTIM, Vec::new())].into();
    scenario.may_stop = Some(VICTIM);
    scenario.meddlers.push(Box::new(meddler));
    scenario
}

#[test]
fn a_worker_stops_on_another_operators_seeds() {
    let mix_up = MixUp::default();
    let shared = mix_up.clone();
    let scenario = scenario(move || Box::new(shared.clone()));
    let staged = stage(0, scenario, async |cluster| {
        while mix_up.0.lock().is_none() {
            cluster.world.sleep(Duration::from_millis(10)).await;
        }
        cluster.boot(&WORKER);
        cluster.world.sleep(Duration::from_secs(10)).await;
        assert!(!cluster.machine(&WORKER).is_up(), "it has taken them");
    });
    staged.unwrap();
}

/// Puts a stranger's key in the victim's place, in the ledger that its worker starts from.
struct Unseat;

impl Meddler for Unseat {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, mut it: Message) -> Vec<Message> {
        if let (VICTIM, Message::Feed(_, Feed::Start { ledger, .. })) = (insider.me, &mut it) {
            let true_ledger = Ledger::restore((**ledger).clone()).unwrap();
            let own = codec::encode(true_ledger.roster().key(VICTIM).unwrap());
            let stranger = codec::encode(SecretKey::generate(&mut insider.random).public());
            let mut bytes = codec::encode(ledger).to_vec();
            let start = bytes.windows(own.len()).position(|it| *it == own).unwrap();
            bytes[start..][..own.len()].copy_from_slice(&stranger);
            *ledger = codec::decode(&bytes).unwrap();
        }
        vec![it]
    }
}

#[test]
fn so_does_it_on_a_ledger_that_lacks_its_key() {
    let staged = stage(0, scenario(|| Box::new(Unseat)), async |cluster| {
        cluster.world.sleep(Duration::from_secs(10)).await;
        assert!(!cluster.machine(&WORKER).is_up(), "it has taken it");
    });
    staged.unwrap();
}
