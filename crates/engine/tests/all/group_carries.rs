//! What a group hands on through its stages and rounds, while its auctions abort.

use crate::examples::{check, engine};
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::Window;
use bulkhead_workload::{Arbitrary, evaluate};
use futures::executor::block_on;

/// Every stage reads plaintext and shares of the group's and of its own.
fn rule(keys: &str) -> String {
    format!(
        "committee 7 tolerating 2; family Carrier; family Shipper;
        program staged(shipper: Shipper, miles: u8) {{
            {keys}
            abort if Carrier equivocates;
            state loads: u32 = 5;
            state spent: u16 {{read: nobody}} = 7;
            stage first;
            input offers: [u16] from Carrier {{read: sender, trust: sender}};
            let own = (endorse offers to {{trust: all}}).map(|offer| offer.value);
            let every = across_group((auction, own));
            stage second;
            input more: [u16] per group from Carrier {{read: sender, trust: sender}};
            input late: [u16] from Carrier {{read: sender, trust: sender}};
            let (more, late) = endorse (more, late) to {{trust: all}};
            let totals = across_group(own.sum() + late.sum_by(|it| it.value));
            output numbers to all = (every.map(|it| it.0), across_group(auction));
            stage third;
            input last: [u16] from Carrier {{read: sender, trust: sender}};
            let seen = (every.of_this_auction(|it| it.0), own, totals, more, loads, spent);
            loads += every.count();
            spent += totals.sum();
            if miles % 3 == 0 {{ abort shipper; }}
            output seen to all = declassify seen to {{read: all}};
        }}"
    )
}

const KEYS: [&str; 4] = [
    "group per round; state per group;",
    "group per shipper; state per group;",
    "group per round; state per miles;",
    "group per shipper; state per shipper, miles;",
];

#[test]
fn a_group_loses_nothing_when_its_first_auction_aborts() {
    for keys in KEYS {
        let source = rule(keys);
        let central = bulkhead_language::lower(&source).unwrap();
        let plan = Arbitrary {
            rounds: 24,
            auctions: 8,
            members: 3,
            equivocate: 0.03,
            ..Arbitrary::default()
        };
        let workload = plan.generate(&central.interface);
        let lines = evaluate(&central, &workload, 0).unwrap();
        let outlives_its_first = |(index, listing)| {
            let index: usize = index;
            let first = workload.first_of_group(listing);
            let first = index - (workload.auctions[index].auction - first) as usize;
            lines[first].guilty().is_some() && lines[index].guilty().is_none()
        };
        assert!(
            workload.auctions.iter().enumerate().any(outlives_its_first),
            "{keys}"
        );
        println!("{keys}");
        check(keys, &source, |_| workload.clone());
    }
}

#[test]
fn what_a_group_has_gathered_is_carried_once() {
    let source = "committee 7 tolerating 2; family Carrier;
        program staged() {
            group per round;
            input offers: [u16] from Carrier {read: sender, trust: sender};
            let every = across_group(endorse offers to {trust: all}).flatten();
            stage later;
            output total to all = declassify every.sum_by(|it| it.value) to {read: all};
        }";
    let engine = engine(source, false);
    let carried = |auctions| {
        let plan = Arbitrary {
            rounds: 1,
            auctions,
            ..Arbitrary::default()
        };
        let workload = plan.generate(engine.interface());
        let batch = engine.batch_of(&workload, Window::first(0)).unwrap();
        let cleared = block_on(engine.clear(&batch, &mut PlaintextBackend::default())).unwrap();
        let bytes: u64 = cleared.iter().map(|it| it.carry.len() as u64).sum();
        let bound = engine
            .footprint(batch.inputs[0].senders.len() as u64)
            .result_bytes;
        assert!(bytes <= bound, "{bytes} bytes, and the bound is {bound}");
        [bytes, bound]
    };
    for (few, many) in carried(40).into_iter().zip(carried(400)) {
        assert!(many < 15 * few, "{few} and {many}");
    }
}
