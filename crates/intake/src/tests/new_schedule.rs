//! A network that keeps failing uses up a shard's overtime. Then the administrators put the close
//! off.

use super::{
    slow_clock::{CLOSE, LEAD, scheduled_bench},
    *,
};

fn tick(bench: &mut Bench, elapsed: &mut Duration, is_network_up: bool) {
    *elapsed += timing::INTAKE_TICK;
    for operator in 0..7 {
        let intake = &mut bench.nodes[operator].intake;
        let now = Instant::default() + *elapsed;
        intake.set_time(now, CLOSE - LEAD + *elapsed, &bench.ledger);
        intake.set_ready(&bench.ledger);
        intake.tick(&bench.ledger);
        bench.drive(operator);
    }
    if !is_network_up {
        bench.in_flight.clear();
    }
    bench.deliver();
}

#[test]
fn an_outage_in_the_new_rush_moves_the_new_close() {
    let mut bench = scheduled_bench();
    bench.log_takes_from = Vec::new();
    let mut elapsed = Duration::ZERO;
    while !bench.nodes.iter().all(|node| node.intake.is_closed()) {
        let is_network_up = elapsed.as_millis() % 4_500 >= 3_000;
        tick(&mut bench, &mut elapsed, is_network_up);
    }
    assert!(elapsed > LEAD + 3 * timing::LEAST_TIME_MAX);

    let new_close = elapsed + Duration::from_secs(60);
    let schedule = Schedule {
        round: 0,
        close: CLOSE - LEAD + new_close,
        period: Duration::from_secs(600),
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    bench.log(&fixtures::motion(&bench.ledger, change));
    bench.log_takes_from = (0..7).collect();
    let outage = new_close - Duration::from_secs(10)..new_close;
    while elapsed < new_close + Duration::from_secs(5) {
        let is_network_up = !outage.contains(&elapsed);
        tick(&mut bench, &mut elapsed, is_network_up);
    }
    let close = bench.ledger.deployment(0).unwrap().close_of(SHARD.window);
    assert!(close > schedule.close, "the outage moved nothing");
}
