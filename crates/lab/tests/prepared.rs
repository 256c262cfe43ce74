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
use bulkhead_workload::Arbitrary;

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
