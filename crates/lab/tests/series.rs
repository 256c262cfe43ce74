//! Honest bidders and cheaters replace their own sheets.
//!
//! Every staged run checks that no saved sheet is lost, that the results are the central program's on the sheets
//! that are not replaced, and that the record passes the audit.

use bulkhead_lab::{
    cheaters::bidders::Trick,
    simulate::{LANE, Scenario, stage},
};
use bulkhead_primitives::Party;
use bulkhead_workload::Arbitrary;

#[test]
fn all_operators_replace_the_same_sheets_whatever_each_was_sent() {
    let plan = Arbitrary {
        rounds: 2,
        auctions: 6,
        members: 6,
        ..Arbitrary::default()
    };
    let play = |seed| {
        let mut scenario = Scenario::calm()
            .deploying(LANE, |interface| plan.generate(interface))
            .unwrap();
        scenario.exchange_mut().program.shards = 2;
        scenario.all_reserve = true;
        scenario.has_series = true;
        for number in 0..3 {
            let carrier = Party { role: 0, number };
            scenario.rogues.insert((0, carrier), Trick::ReplaceUnevenly);
        }
        stage(seed, scenario, async |_| {}).unwrap()
    };
    // Which sheets a run replaces is a matter of chance.
    let runs = [0, 1, 2, 3].map(play);
    for path in ["sheet-below-a-floor", "sheet-left-out-of-a-plan"] {
        assert!(runs.iter().any(|it| it.took(path) > 0), "no {path}");
    }
}
