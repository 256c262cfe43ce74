//! Two folders post the same loads at the same moment, in every round.

use super::{Market, file_of};
use crate::{Turn, agent::Agent};
use std::thread;

#[test]
fn folders_that_contest_each_other_get_every_load_listed_once_in_every_round() {
    let _turn = Turn::take();
    let market = Market::open();
    let second = Agent::at(market.back_up("second"));
    let _running = [market.shipper.start(), second.start()];
    for round in 1..21 {
        let references = [0, 1, 2].map(|it| 10 * round + it);
        let request = format!("POST /v1/loads?first_round={round}");
        let post = |device: &Agent| {
            // A request that is contested is sent again, as the answer says.
            let mut statuses = (0..9).map(|_| device.upload(&request, &file_of(&references)).0);
            assert_eq!(statuses.find(|it| *it != 412), Some(200));
        };
        thread::scope(|scope| {
            scope.spawn(|| post(&second));
            post(&market.shipper);
        });
        market.list(round, &references);
    }
}
