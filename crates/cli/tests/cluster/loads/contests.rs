//! Two folders with the same loads sign them at the same moment, in every round.

use super::Market;
use crate::{Turn, agent::Agent};

#[test]
fn folders_that_contest_each_other_get_every_load_saved_in_every_round() {
    let _turn = Turn::take();
    let market = Market::open();
    let second = Agent::at(market.back_up("second"));
    let _running = [market.shipper.start(), second.start()];
    let references = |round: u64| [0, 1, 2].map(|it| 10 * round + it);
    let rounds = 2..22;
    for round in rounds.clone() {
        let request = format!("POST /v1/loads?first_round={round}&last_round={round}");
        let rows = references(round).map(|it| format!("{it},5,900,48\n"));
        let file = "reference,miles,terms.reserve,terms.max_transit\n".to_owned() + &rows.concat();
        for device in [&market.shipper, &second] {
            assert_eq!(device.upload(&request, &file).1["new"], 3);
        }
    }
    market.list(1, &[]);
    for round in rounds {
        market.list(round, &references(round));
    }
}
