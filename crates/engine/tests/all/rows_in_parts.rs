//! Rows that are too wide to be handled at once give the results of the plain rule.

use crate::examples::engine_for;
use bulkhead_compiler::Network;
use bulkhead_engine::rehearse;
use bulkhead_workload::{Arbitrary, compare, evaluate};

const SOURCE: &str = "committee 7 tolerating 2;
family Carrier;
program wide() {
    input bids: [{ price: u2, plan: [u64; 70] }] slots 4 from Carrier {read: sender, trust: sender};
    let bids = endorse bids to {trust: all};
    let mut mixed: u64 = 0;
    for bid in bids { mixed = mixed << 1 ^ bid.plan[69]; }
    output by_price to all = declassify bids.sort_by(|bid| bid.price).map(|bid| bid.plan) to {read: all};
    output by_plan to all = declassify bids.sort_by(|bid| bid.plan).map(|bid| bid.price) to {read: all};
    output cheapest to all = declassify bids.min_by(|bid| bid.price).or_zero().plan to {read: all};
    output found to all = declassify bids.find(|bid| bid.price > 1).or_zero().plan to {read: all};
    output folded to all = declassify mixed to {read: all};
}";

#[test]
fn wide_rows_are_sorted_and_chosen_as_the_rule_says() {
    let far = Network {
        round_trip_micros: 60_000,
        megabits_per_second: 1_000,
    };
    let rule = bulkhead_language::lower(SOURCE).unwrap();
    for network in [Network::default(), far] {
        let engine = engine_for(SOURCE, network);
        let plan = Arbitrary {
            rounds: 1,
            auctions: 24,
            members: 6,
            slots: 4,
            ..Arbitrary::default()
        };
        let workload = plan.generate(engine.interface());
        let lines = rehearse(&engine, &workload).unwrap().lines;
        assert_eq!(compare(&evaluate(&rule, &workload, 0).unwrap(), &lines), []);
    }
}
