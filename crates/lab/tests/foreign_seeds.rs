//! A worker that is fed another operator's seeds stops with an error, and does not panic.
#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Member, Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::feed::Feed;
use bulkhead_workload::Arbitrary;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const LANE: &str = include_str!("../../../examples/lane.bh");
const VICTIM: OperatorId = OperatorId(1);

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

fn scenario(mix_up: MixUp) -> Scenario {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| workload.generate(interface))
        .unwrap();
    scenario.cheats = [(VICTIM, Vec::new())].into();
    scenario.may_stop = Some(VICTIM);
    let meddler = move || Box::new(mix_up.clone()) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(meddler));
    scenario
}

#[test]
fn a_worker_stops_on_another_operators_seeds() {
    let mix_up = MixUp::default();
    let staged = stage(0, scenario(mix_up.clone()), async |cluster| {
        while mix_up.0.lock().is_none() {
            cluster.world.sleep(Duration::from_millis(10)).await;
        }
        let worker = Member::Node(Node {
            operator: VICTIM,
            worker: Some(0),
        });
        cluster.boot(&worker);
        cluster.world.sleep(Duration::from_secs(10)).await;
        assert!(!cluster.machine(&worker).is_up(), "it has taken them");
    });
    staged.unwrap();
}
