//! What a program does not release stays shut, also where an optional's flag and value are opened
//! together.

use super::recording::{Recording, WIDE};
use bulkhead_compiler::Network;
use bulkhead_lab::simulate::Scenario;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Party, Window};
use bulkhead_workload::{Listing, Row, Workload};

/// The bid's own flag holds in every auction. It is released in auction 0 alone: auction 1 fails a
/// public condition, 2 a released one and 3 the optional's own, and 4 aborts.
const SOURCE: &str = "
committee 7 tolerating 2;
family Member;

program withheld(one: Member, other: Member) {
    input first: u32? from one {read: one, trust: one};
    input second: u32? from other {read: other, trust: other};
    let (bid, choice) = endorse (first, second.or(0)) to {trust: all};

    let (gives_up, agrees) = declassify (choice == 4, choice != 2) to {read: all};
    if gives_up {
        abort other;
    }
    if auction != 1 {
        if agrees {
            output shown to all = declassify bid.filter(|bid| choice != 3) to {read: all};
        }
    }
}";
const AUCTIONS: u32 = 5;

fn workload(interface: &Interface, released: u64, withheld: u64) -> Workload {
    let members = [0, 1].map(|number| Party { role: 0, number });
    let mut rows = Vec::new();
    let mut auctions = Vec::new();
    for auction in 0..AUCTIONS {
        let bid = if auction == 0 { released } else { withheld };
        for (input, word) in [bid, auction.into()].into_iter().enumerate() {
            let words = Some([word].into());
            rows.push(Row {
                round: 0,
                auction,
                input,
                party: members[input],
                slot: 0,
                version: 1,
                at_ms: 0,
                words,
            });
        }
        auctions.push(Listing {
            round: 0,
            auction,
            parameters: members.map(Party::to_word).to_vec(),
        });
    }
    Workload {
        interface: interface.clone(),
        members: vec![2],
        rounds: 1,
        window_ms: vec![0],
        auctions,
        rows,
    }
}

#[test]
fn a_value_is_opened_only_under_the_flag_that_is_released() {
    for network in [Network::default(), WIDE] {
        let opened = |released, withheld| {
            let scenario = Scenario::calm()
                .deploying_on(network, SOURCE, |it| workload(it, released, withheld));
            Recording::of(0, scenario.unwrap(), async |_| {})
                .openings(Window::first(0))
                .others
        };
        let usual = opened(7, 0);
        assert!(
            usual == opened(7, u32::MAX.into()),
            "a withheld bid changes what is opened"
        );
        // The control.
        assert!(usual != opened(8, 0));
    }
}
