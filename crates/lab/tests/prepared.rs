//! How many products an operator has ready decides its speed, and never its circuits.
//!
//! Every staged run also checks each result against the central program, and that no operator ever
//! sends two different vectors under one name.

use bulkhead_compiler::Network;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{LANE, Scenario, stage},
};
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::Instant;
use bulkhead_protocol::motion::Change;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const APART: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};

fn scenario() -> Scenario {
    let plan = Arbitrary {
        rounds: 1,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    Scenario::calm()
        .deploying_on(APART, LANE, |interface| plan.generate(interface))
        .unwrap()
}

#[test]
fn the_pool_is_ready_by_the_close_and_no_stream_waits_for_it() {
    let staged = stage(0, scenario(), async |_| {}).unwrap();
    assert_eq!(staged.took("joint-pool-dry"), 0);
}

#[test]
fn with_empty_pools_the_products_are_made_on_demand() {
    let mut scenario = scenario();
    scenario.policy.cold = true;
    // So few products could be made between the close and the agreement.
    scenario
        .meddlers
        .push(Box::new(|| Box::new(EmptyPools::of_first(7))));
    let staged = stage(1, scenario, async |_| {}).unwrap();
    assert!(staged.took("joint-pool-dry") > 0);
}

/// Keeps all products from some operators until they have begun to compute.
struct EmptyPools {
    operators: u8,
    has_begun: bool,
}

impl EmptyPools {
    fn of_first(operators: u8) -> Self {
        Self {
            operators,
            has_begun: false,
        }
    }
}

impl Meddler for EmptyPools {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        self.has_begun |= matches!(message, Message::Mpc(_, MpcMessage::Vector { .. }));
        vec![message]
    }

    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let is_block = matches!(message, Message::Mpc(_, MpcMessage::Block { .. }));
        if is_block && insider.me.0 < self.operators && !self.has_begun {
            Vec::new()
        } else {
            vec![message]
        }
    }
}

/// If they chose by their own pools, they would put the others' masks on other gates.
#[test]
fn operators_with_empty_pools_take_the_same_circuits_as_the_rest() {
    let mut scenario = scenario();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(EmptyPools::of_first(2))));
    let staged = stage(2, scenario, async |_| {}).unwrap();
    assert!(staged.took("joint-pool-dry") > 0);
}

/// Notes when any operator first sends products, and when any first sends a vector.
struct Firsts(Arc<Mutex<[Option<Instant>; 2]>>);

impl Meddler for Firsts {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let kind = match message {
            Message::Mpc(_, MpcMessage::Block { .. }) => 0,
            Message::Mpc(_, MpcMessage::Vector { .. }) => 1,
            _ => return vec![message],
        };
        self.0.lock()[kind].get_or_insert(insider.host.now());
        vec![message]
    }
}

#[test]
fn a_first_round_whose_size_is_expected_is_prepared_before_any_bid_comes() {
    let head_start = |expected_bids: Option<u32>| {
        let mut scenario = scenario();
        let exchange = scenario.exchange_mut();
        exchange.period = Duration::from_secs(20);
        let late_ms = exchange.workload.window_ms[0] / 10 * 9;
        exchange
            .workload
            .rows
            .iter_mut()
            .for_each(|row| row.at_ms = late_ms);
        let firsts = Arc::<Mutex<_>>::default();
        let noted = firsts.clone();
        scenario
            .meddlers
            .push(Box::new(move || Box::new(Firsts(noted.clone()))));
        let staged = stage(3, scenario, async |cluster| {
            let Some(bids) = expected_bids else { return };
            let deployment = cluster.admin.deployment("staged-0").await;
            let change = Change::Expect { deployment, bids };
            cluster.admin.change(change).await.unwrap();
        });
        assert_eq!(staged.unwrap().took("joint-pool-dry"), 0);
        let [products, vector] = firsts.lock().map(Option::unwrap);
        vector.since(products)
    };
    let [without, with] = [None, Some(4)].map(head_start);
    assert!(
        with > without + Duration::from_secs(5),
        "{with:?} against {without:?}"
    );
}
