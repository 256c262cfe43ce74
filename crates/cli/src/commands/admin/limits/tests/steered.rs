//! A rule whose work follows the values of plaintext bids.

use super::*;

const RULE: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program steered(shipper: Shipper) {
    input wishes: [{ value: u32 }] from Carrier {read: all, trust: sender};
    input terms: u32? from shipper {read: shipper, trust: shipper};
    let wishes = endorse wishes to {read: all, trust: all};
    let terms = endorse terms to {trust: all};
    let rate = terms.or(1);
    let mut total = rate;
    for wish in wishes.filter(|wish| CONDITION) {
        total = (total ^ wish.value) * rate;
    }
    output total to shipper = declassify total to {read: shipper};
}";

/// The forecast tries made-up bids, of which none has that value. The second rule is what bidders can
/// make of the first.
#[test]
#[should_panic(expected = "bidders who all send one value overrun the window")]
fn no_value_of_a_plaintext_bid_makes_a_round_overrun() {
    let deploy = |condition| deployed_for(&RULE.replace("CONDITION", condition), 60, "60", "100").0;
    let mut rarely_true = deploy("wish.value == 123456789");
    let mut always_true = deploy("wish.value != 123456789");
    let carriers = first_carriers(40);
    admit(&mut rarely_true, &carriers, QuotaOptions::default());
    admit(&mut always_true, &carriers, QuotaOptions::default());
    assert_eq!((overrun(&rarely_true), overrun(&always_true)), (None, None));
    let limit = Change::Limit {
        deployment: 1,
        capacity: None,
        roles: Vec::new(),
        quotas: Vec::from_iter(rarely_true.deployments()[1].quotas(0)),
    };
    enact(&mut always_true, limit);
    assert_eq!(
        overrun(&always_true),
        None,
        "bidders who all send one value overrun the window"
    );
}
