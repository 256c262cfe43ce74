//! Folders take turns. Their withdrawals are saved, and each sheet of bids may stay hidden until the close.

use super::*;
use bulkhead_primitives::Digest;

/// A round's rows, each above all earlier ones.
#[derive(Default)]
struct Round {
    /// By auction: whether the last row that operators show withdraws, and its sheet.
    shown: BTreeMap<u32, (bool, Digest)>,
    counting: BTreeSet<u32>,
    withdrawals: usize,
}

impl Round {
    /// Gives how many bids a process has placed, whose sheets are `own`.
    fn place(&mut self, market: &Market, own: &mut BTreeSet<Digest>, is_hidden: bool) -> usize {
        loop {
            let row = |(auction, (withdrawn, sheet)): (&u32, &(bool, Digest))| {
                let mut bid = bid(*auction, *withdrawn, "saved");
                bid.author = Author::StandingBid;
                bid.sheet = Some(*sheet);
                bid
            };
            let held = Vec::from_iter(self.shown.iter().map(row));
            let wanted = market.to_place(&held, &[]);
            let orders = market.next_step(wanted.clone(), &held, own);
            let sheet = Digest::of("test", &self.withdrawals);
            if orders.iter().all(|it| it.value.is_some()) {
                assert!(orders == wanted, "it has placed less than it has room for");
                self.counting.extend(orders.iter().map(|it| it.auction));
                let shown = orders.iter().filter(|_| !is_hidden);
                self.shown
                    .extend(shown.map(|it| (it.auction, (false, sheet))));
                return orders.len();
            }
            own.insert(sheet);
            for order in orders {
                self.withdrawals += 1;
                self.counting.remove(&order.auction);
                self.shown.insert(order.auction, (true, sheet));
            }
        }
    }
}

fn between(least_miles: u32, most_miles: u32, cap: u32) -> StandingBid {
    let limits = json!({"distance": {"min": least_miles, "max": most_miles}});
    standing(json!({"wins_max": cap, "limits": limits}))
}

#[test]
fn folders_with_other_standing_bids_keep_a_cap_though_neither_ever_sees_the_others_sheet() {
    let others = [
        (0, 900, 9),
        (0, 700, 0),
        (0, 300, 1),
        (100, 500, 0),
        (0, 0, 0),
    ];
    for cap in 1..4 {
        let markets = others.map(|(least, most, other_cap)| {
            market_of(
                ten_loads(),
                &[between(0, 900, cap), between(least, most, other_cap)],
            )
        });
        // Each digit is a turn: whose it is, and whether its bids are hidden.
        for turns in 0..1000 {
            let mut round = Round::default();
            let mut sheets = others.map(|_| BTreeSet::new());
            for turn in [turns / 100, turns / 10 % 10, turns % 10] {
                round.place(&markets[turn / 2], &mut sheets[turn / 2], turn % 2 == 0);
                let count = round.counting.len() as u32;
                assert!(
                    count <= cap,
                    "{count} bids may count under a cap of {cap}: {turns:03}"
                );
            }
        }
    }
}

#[test]
fn a_folder_that_keeps_to_its_allotments_withdraws_nothing() {
    let market = market_of(ten_loads(), &[between(0, 900, 3), between(200, 900, 1)]);
    let mut round = Round::default();
    assert_eq!(round.place(&market, &mut BTreeSet::new(), false), 3);
    assert_eq!(round.withdrawals, 0);
}

#[test]
#[should_panic(expected = "4 bids may count under a cap of 2")]
fn folders_that_follow_other_auctions_keep_a_cap_beside_hidden_sheets() {
    let mut round = Round::default();
    for first_followed in [0, 5] {
        let market = market_of(ten_loads().split_off(first_followed), &[between(0, 900, 2)]);
        round.place(&market, &mut BTreeSet::new(), true);
    }
    let count = round.counting.len();
    assert!(count <= 2, "{count} bids may count under a cap of 2");
}
