//! Outages at the edge of what operators can see, and wrong clocks beside cheaters.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench},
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
                account: account(),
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
fn two_fast_clocks_and_two_cheaters_do_not_put_a_close_off_for_a_day() {
    let minute = Duration::from_secs(60);
    assert!(delay_of_the_close(1) < minute);
    let delay = delay_of_the_close(2);
    assert!(
        delay < minute,
        "the close is put off by as much as the clocks are ahead: {delay:?}"
    );
}

/// Whether a sheet is saved whose bidder reaches nobody from `lead` before the close until 5 s after it.
fn is_saved_after_an_outage(lead: Duration, do_operators_see_it: bool) -> bool {
    let mut bench = scheduled_bench();
    let outage = LEAD - lead..LEAD + Duration::from_secs(5);
    let sheet = bench.sheet(0, 1);
    for elapsed in (1..=450).map(|ticks| ticks * timing::INTAKE_TICK) {
        bench.loss = f64::from(do_operators_see_it && outage.contains(&elapsed));
        for Node { intake, .. } in &mut bench.nodes {
            let now = Instant::default() + elapsed;
            intake.set_time(now, CLOSE - LEAD + elapsed, &bench.ledger);
            intake.set_ready(&bench.ledger);
            intake.close_by_clock(&bench.ledger);
        }
        bench.wait(1);
        if elapsed >= outage.end {
            bench.send(&sheet, 0..7);
        }
    }
    bench.is_saved(&sheet)
}

#[test]
fn a_bid_outlasts_an_outage_that_begins_in_the_last_second() {
    assert!(is_saved_after_an_outage(Duration::from_secs(5), true));
    for lead in [900, 500, 300].map(Duration::from_millis) {
        assert!(
            is_saved_after_an_outage(lead, true),
            "an outage that begins {lead:?} before the close moves nothing"
        );
    }
}

#[test]
#[should_panic(expected = "an outage that only bidders see moves no close")]
fn a_bid_outlasts_an_outage_that_only_bidders_see() {
    assert!(is_saved_after_an_outage(Duration::from_secs(5), true));
    assert!(
        is_saved_after_an_outage(Duration::from_secs(5), false),
        "an outage that only bidders see moves no close"
    );
}
