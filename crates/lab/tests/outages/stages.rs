//! A window waits for the results of an earlier one.

use super::*;

/// One round of two stages. The second closes 100 s after the first, and its bids are sent half way
/// there.
fn two_stages() -> Scenario {
    let source = include_str!("../../../../examples/best_and_final.bh");
    let workload = Arbitrary {
        rounds: 1,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| workload.generate(interface))
        .unwrap();
    scenario.exchange_mut().period = Duration::from_secs(100);
    scenario
}

/// The restart is over before the rush, so the close stands. The bidders send 10 s after it.
#[test]
fn a_restart_does_not_keep_a_later_stage_open_past_its_close() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(45.0).await;
        let bidders: Vec<_> = cluster
            .bidders
            .lock()
            .iter()
            .cloned()
            .map(Member::Bidder)
            .collect();
        let bidders: Vec<_> = bidders
            .iter()
            .map(|bidder| cluster.machine(bidder))
            .collect();
        bidders.iter().for_each(Machine::pause);
        power_off(&clock, 0..7, 70.0..72.0).await;
        clock.at(110.0).await;
        bidders.iter().for_each(Machine::resume);
    };
    let staged = stage(0, two_stages(), script).unwrap();
    assert_eq!(moves(&staged), []);
    assert!(
        staged.took("sheet-refused") > 0,
        "bids that were sent after the close have counted"
    );
}

/// The log stands still from before the first stage's close until after the second's.
#[test]
fn a_later_stage_whose_bidders_had_to_wait_for_results_still_takes_their_bids() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let controls: Vec<_> = machines(cluster, 0..3).into_iter().step_by(2).collect();
        clock.at(-5.0).await;
        controls.iter().for_each(Machine::pause);
        clock.at(110.0).await;
        controls.iter().for_each(Machine::resume);
    };
    assert_every_bid_got_in(&stage(0, two_stages(), script).unwrap());
}

/// Holds up the clearing of round 0 until a given time, and notes when shards are sealed.
#[derive(Clone, Default)]
struct SlowClearing(Arc<Mutex<SlowClearingState>>);

#[derive(Default)]
struct SlowClearingState {
    stalled_until: Time,
    sealed: BTreeSet<Shard>,
    /// The longest time from a close that the ledger showed to the shard's first seal.
    overrun: Duration,
}

impl Meddler for SlowClearing {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let now = insider.host.wall_clock();
        let mut state = self.0.lock();
        match &message {
            Message::Mpc(address, _)
                if address.shard.window.round == 0 && now < state.stalled_until =>
            {
                return Vec::new();
            }
            Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))) => {
                let shard = seal.statement.shard;
                if state.sealed.insert(shard) {
                    let close =
                        insider.ledger.as_ref().unwrap().deployments()[0].close_of(shard.window);
                    state.overrun = state.overrun.max(now.since(close));
                }
            }
            _ => {}
        }
        vec![message]
    }
}

/// Nothing of round 0 is cleared until so many seconds after its close. No shard may stay open
/// unannounced.
#[track_caller]
fn stage_with_slow_clearing(mut scenario: Scenario, seconds: u64) -> Staged {
    let slow = SlowClearing::default();
    let meddler = slow.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(meddler.clone())));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        slow.0.lock().stalled_until = clock.close + Duration::from_secs(seconds);
        clock.at(seconds as f64).await;
    };
    let staged = stage(0, scenario, script).unwrap();
    let overrun = slow.0.lock().overrun;
    assert!(
        overrun < Duration::from_secs(1),
        "a shard was sealed {overrun:?} after the close that was told"
    );
    staged
}

/// Round 3 is due 60 s after round 0, and cannot be sealed before that is stored.
#[test]
fn a_window_that_waits_for_a_backlog_of_clearing_closes_when_bidders_are_told() {
    // Enough bids that round 0 has something to compute on shares.
    let workload = Arbitrary {
        rounds: 5,
        auctions: 6,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = PERIOD;
    let staged = stage_with_slow_clearing(scenario, 130);
    assert_every_bid_got_in(&staged);
    assert!(staged.took("told-of-moved-close") > 0);
    assert!(
        moves(&staged)
            .iter()
            .all(|moved| moved.shard.window.round >= 3)
    );
}

/// The results come in the second stage's rush, just after its close, or long after it.
#[test]
fn a_later_stage_that_waits_for_results_closes_when_bidders_are_told() {
    for seconds in [92, 105, 200] {
        let staged = stage_with_slow_clearing(two_stages(), seconds);
        assert_every_bid_got_in(&staged);
        let causes: Vec<_> = moves(&staged).iter().map(MoveClose::cause).collect();
        assert_eq!(causes, [Cause::LateResults]);
        assert!(staged.took("told-of-moved-close") > 0);
    }
}

#[test]
fn two_cheaters_cannot_deny_that_results_were_late() {
    let mut scenario = two_stages();
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario.meddlers.push(Box::new(|| Box::new(Deny(None))));
    assert_every_bid_got_in(&stage_with_slow_clearing(scenario, 105));
}

/// Three honest operators stand still in the second stage's rush. The cheaters' reports say that
/// only results were late.
#[test]
fn two_cheaters_cannot_pass_an_outage_off_as_late_results() {
    let script =
        async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..3, 90.0..105.0).await;
    let staged = stage(0, with_two_cheaters(two_stages()), script).unwrap();
    let causes: Vec<_> = moves(&staged).iter().map(MoveClose::cause).collect();
    assert_eq!(causes, [Cause::Outage]);
}
