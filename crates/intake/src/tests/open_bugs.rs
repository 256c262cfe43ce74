//! Open bugs around a close. Each test asks for what should happen, and is expected to fail.

use super::{
    slow_clock::{CLOSE, close_has_moved, scheduled_bench},
    *,
};
use bulkhead_protocol::close::MoveClose;

/// All come back from an outage at the close. So many honest clocks are a day ahead, and the cheaters 5
/// and 6 say that theirs are too. They add their signatures to operator 0's report.
fn delay_of_the_close(honest_fast_clocks: u8) -> Duration {
    let day = Duration::from_secs(24 * 60 * 60);
    let mut bench = scheduled_bench();
    for elapsed in (1..=20).map(|ticks| ticks * timing::INTAKE_TICK) {
        let now = Instant::default() + elapsed;
        let witness = &mut bench.nodes[0].intake;
        witness.set_time(now, CLOSE + elapsed + day, &bench.ledger);
        witness.set_ready(&bench.ledger);
        for peer in 1..7 {
            let is_fast = peer < honest_fast_clocks || peer > 4;
            let message = IntakeMessage::Heartbeat(Heartbeat {
                incarnation: 0,
                clock: CLOSE + elapsed + day * u32::from(is_fast),
                sent: now,
                echo: now,
                close: CLOSE,
                height: 0,
                unable_for: Some(Duration::ZERO),
                outage_status: OutageStatus::Unconfirmed,
            });
            witness.receive(OperatorId(peer), message, &bench.ledger, &mut bench.random);
        }
        witness.tick(&bench.ledger);
        bench.drive(0);
    }
    for (_, _, message) in mem::take(&mut bench.in_flight) {
        if let IntakeMessage::Heartbeat(heartbeat) = message
            && let OutageStatus::Outage(report) = heartbeat.outage_status
        {
            let sign = |it| fixtures::sign(&bench.ledger, OperatorId(it), report.statement);
            let reports = vec![(*report).clone(), sign(5), sign(6)];
            bench.log(&Entry::MoveClose(MoveClose {
                shard: SHARD,
                reports,
            }));
        }
    }
    assert!(close_has_moved(&bench));
    let deployment = bench.ledger.deployment(0).unwrap();
    deployment.close_of(SHARD.window).since(CLOSE)
}

#[test]
#[should_panic(expected = "the close is put off by as much as the clocks are ahead")]
fn two_fast_clocks_and_two_cheaters_do_not_put_a_close_off_for_a_day() {
    let minute = Duration::from_secs(60);
    assert!(delay_of_the_close(1) < minute);
    let delay = delay_of_the_close(2);
    assert!(
        delay < minute,
        "the close is put off by as much as the clocks are ahead: {delay:?}"
    );
}
