//! Rules that the compiler should refuse, and accepts.

#[test]
#[should_panic(expected = "an abort takes back the charge for a release")]
fn a_rule_cannot_release_from_state_before_an_abort_that_undoes_the_charge() {
    let source = "committee 7 tolerating 2;
        party Buyer;
        program metered(order: u32) {
            state per order;
            state balance: u32 {read: nobody, trust: all} = 1000;
            abort if Buyer equivocates;

            stage asking;
            input amount: u32? from Buyer {read: Buyer, trust: Buyer};
            let amount = endorse amount.or(0) to {trust: all};
            output covered to Buyer = declassify (amount <= balance) to {read: Buyer};
            balance -|= amount;

            stage closing;
            input done: bool? from Buyer {read: all, trust: Buyer};
            output closed to all = endorse done.or(false) to {trust: all};
        }";
    let outcome = bulkhead_compiler::compile(source, Default::default());
    assert!(
        outcome.is_err(),
        "an abort takes back the charge for a release"
    );
}
