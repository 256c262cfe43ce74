//! A close moves by what an outage took, and not at all for workers or disks that are only slow.

use super::{
    slow_clock::{CLOSE, LEAD, scheduled_bench},
    *,
};
use std::{collections::VecDeque, ops::Range};

/// All times are in seconds from the scheduled close.
pub(super) struct Scene {
    pub bench: Bench,
    tenths: i32,
    log_delay: f64,
    submitted: VecDeque<(f64, MoveClose)>,
    /// Operators 5 and 6 say that nothing is owed, that there was no outage, and that they lag without end.
    pub has_cheaters: bool,
    /// What it and its peers send each other at a tick is lost.
    pub cut_off: Option<OperatorId>,
    /// What is sent to them at a tick waits in `unread`.
    paused: Range<usize>,
    unread: Vec<(OperatorId, OperatorId, IntakeMessage)>,
}

impl Scene {
    pub fn new() -> Self {
        Self {
            bench: scheduled_bench(),
            tenths: -10 * LEAD.as_secs() as i32,
            log_delay: 0.0,
            submitted: VecDeque::new(),
            has_cheaters: false,
            cut_off: None,
            paused: 0..0,
            unread: Vec::new(),
        }
    }

    pub fn time(&self) -> f64 {
        f64::from(self.tenths) / 10.0
    }

    fn elapsed(&self) -> Duration {
        Duration::from_millis((self.tenths * 100 + LEAD.as_millis() as i32) as u64)
    }

    pub fn now(&self) -> Instant {
        Instant::default() + self.elapsed()
    }

    pub fn is_in(&self, span: &Range<f64>) -> bool {
        span.contains(&self.time())
    }

    /// Runs until the shard is full, and gives by how much the close has moved. `faults` comes before each tick.
    /// An operator that is not up neither ticks nor hears.
    pub fn run(&mut self, mut faults: impl FnMut(&mut Self)) -> f64 {
        let mut close = CLOSE;
        while self.bench.ledger.seals(SHARD).len() < 5 {
            close = (self.bench.ledger.deployment(0).unwrap()).close_of(SHARD.window);
            self.tenths += 1;
            assert!(self.time() < 300.0, "the shard does not close");
            faults(self);
            (0..7).for_each(|operator| self.tick(operator));
            self.cheat();
            if let Some(cut_off) = self.cut_off {
                (self.bench.in_flight).retain(|(from, to, _)| ![*from, *to].contains(&cut_off));
            }
            self.read_or_keep();
            self.bench.deliver();
            let time = self.time();
            while let Some((_, wanted)) = self.submitted.pop_front_if(|(due, _)| *due <= time) {
                self.bench.log(&Entry::MoveClose(wanted));
            }
        }
        close.since(CLOSE).as_secs_f64()
    }

    fn tick(&mut self, operator: usize) {
        let (now, clock) = (self.now(), CLOSE - LEAD + self.elapsed());
        let due = self.time() + self.log_delay;
        let Node { intake, is_up, .. } = &mut self.bench.nodes[operator];
        if !*is_up {
            return;
        }
        intake.set_time(now, clock, &self.bench.ledger);
        intake.set_ready(&self.bench.ledger);
        intake.tick(&self.bench.ledger);
        for effect in intake.effects() {
            match effect {
                Effect::MoveClose(_) if self.has_cheaters && operator >= 5 => {}
                Effect::MoveClose(wanted) => self.submitted.push_back((due, wanted)),
                other => intake.effects.push(other),
            }
        }
        self.bench.drive(operator);
    }

    /// Those who have woken read what has waited for them, in the order in which it came.
    fn read_or_keep(&mut self) {
        let bench = &mut self.bench;
        let is_kept = |to: &OperatorId| self.paused.contains(&to.index());
        for (from, to, message) in self.unread.extract_if(.., |(_, to, _)| !is_kept(to)) {
            let intake = &mut bench.nodes[to.index()].intake;
            intake.receive(from, message, &bench.ledger, &mut bench.random);
        }
        (self.unread).extend(bench.in_flight.extract_if(.., |(_, to, _)| is_kept(to)));
    }

    fn cheat(&mut self) {
        let lag = 100 * self.elapsed();
        for (from, _, message) in &mut self.bench.in_flight {
            if let IntakeMessage::Heartbeat(heartbeat) = message
                && self.has_cheaters
                && from.0 >= 5
            {
                heartbeat.outage_status = OutageStatus::NoOutage;
                heartbeat.account = RushAccount {
                    lag,
                    ..RushAccount::default()
                };
            }
        }
    }

    pub fn stop(&mut self, operators: Range<usize>, span: &Range<f64>) {
        let is_up = !self.is_in(span);
        for node in &mut self.bench.nodes[operators] {
            node.is_up = is_up;
        }
    }

    /// As `stop`, but their links keep what comes meanwhile, as those of a paused process do.
    pub fn pause(&mut self, operators: Range<usize>, span: &Range<f64>) {
        self.stop(operators.clone(), span);
        self.paused = if self.is_in(span) { operators } else { 0..0 };
    }

    /// They run for one tick in every three seconds, all at once, and know why.
    fn starve(&mut self, operators: Range<usize>, span: &Range<f64>) {
        let is_up = !self.is_in(span) || self.tenths % 30 == 0;
        for node in &mut self.bench.nodes[operators] {
            node.is_up = is_up;
            if !is_up {
                node.intake.note_lag(timing::INTAKE_TICK);
            }
        }
    }
}

/// Outages of 2.5 s to a minute, which begin anywhere from before the rush to its last second.
fn outages() -> impl Iterator<Item = Range<f64>> {
    let starts = [-20.0, -14.0, -9.0, -4.0, -1.0].into_iter();
    let all = starts.flat_map(|start| [2.5, 6.0, 12.0, 60.0].map(|length| start..start + length));
    all.filter(|outage| outage.end > -14.5)
}

#[track_caller]
fn assert_moved_by_what_it_took(moved: f64, outage: &Range<f64>) {
    let took = outage.end - outage.start.max(-15.0);
    let tail = (3.0 + outage.end.max(0.0) / 2.0).min(15.0);
    let least = took.max(outage.end + tail);
    // A second is for the log, one may not have been journaled, and the rest is for getting in touch.
    assert!(
        (least..least + 2.6).contains(&moved),
        "{outage:?} has moved the close by {moved} s"
    );
}

#[test]
fn a_close_moves_by_what_the_outage_took_whatever_two_cheaters_say() {
    for outage in outages() {
        for (stopped, has_cheaters) in [(0..3, false), (0..3, true), (0..7, true)] {
            let mut scene = Scene::new();
            scene.has_cheaters = has_cheaters;
            let moved = scene.run(|scene| scene.stop(stopped.clone(), &outage));
            assert_moved_by_what_it_took(moved, &outage);
        }
    }
}

/// Only their disks tell how much of the rush they had seen. One of those is empty.
#[test]
fn so_it_does_when_all_seven_restart() {
    for outage in outages() {
        let moved = Scene::new().run(|scene| {
            scene.stop(0..7, &outage);
            if scene.time() == outage.end {
                scene.bench.restart(0, 0, Start::Rebuilding);
                for operator in 1..7 {
                    scene.bench.restart(operator, usize::MAX, Start::Current);
                }
            }
        });
        assert_moved_by_what_it_took(moved, &outage);
    }
}

/// It knows nothing of the rush, and its report is one of only three.
#[test]
fn witnesses_that_reckon_differently_agree_on_a_whole_rush() {
    let outage = -4.0..-1.0;
    let mut scene = Scene::new();
    scene.has_cheaters = true;
    let moved = scene.run(|scene| {
        scene.stop(0..3, &outage);
        scene.stop(3..5, &(-4.0..10.0));
        if scene.time() == outage.end {
            scene.bench.restart(0, 0, Start::Fresh);
        }
    });
    assert!(moved >= 3.0, "{moved}");
}

#[test]
fn workers_that_are_silent_for_want_of_cores_move_no_close() {
    for (starved, dead) in [(0..7, 7..7), (0..3, 7..7), (0..1, 5..7), (0..5, 5..7)] {
        let moved = Scene::new().run(|scene| {
            scene.starve(starved.clone(), &(-18.0..6.0));
            scene.stop(dead.clone(), &(-30.0..300.0));
        });
        assert_eq!(moved, 0.0, "{starved:?} were starved");
    }
}

/// The others lag by more than the outage takes, but the one knows that it stood still. Two are dead.
#[test]
fn no_lag_excuses_a_worker_that_stood_still() {
    let moved = Scene::new().run(|scene| {
        for node in &mut scene.bench.nodes[1..] {
            node.intake.note_lag(timing::INTAKE_TICK);
        }
        scene.stop(0..1, &(-9.0..-5.0));
        scene.stop(5..7, &(-30.0..300.0));
    });
    assert!(moved >= 4.0, "{moved}");
}

#[test]
fn nor_does_a_little_lag_excuse_a_network_that_was_down() {
    let moved = Scene::new().run(|scene| {
        for node in &mut scene.bench.nodes {
            node.intake.note_lag(timing::INTAKE_TICK / 10);
        }
        scene.bench.loss = f64::from(scene.is_in(&(-9.0..-5.0)));
    });
    assert!(moved >= 4.0, "{moved}");
}

#[test]
fn nor_does_any_lag_once_the_kernel_has_found_the_lines_cut() {
    let moved = Scene::new().run(|scene| {
        let is_noticed = scene.is_in(&(-7.0..-6.5));
        let now = scene.now();
        for node in &mut scene.bench.nodes {
            node.intake.note_lag(timing::INTAKE_TICK);
            for peer in (0..7).filter(|_| is_noticed) {
                node.intake.note_cut(OperatorId(peer), now);
            }
        }
        scene.bench.loss = f64::from(scene.is_in(&(-9.0..-6.5)));
    });
    assert!(moved >= 3.0, "{moved}");
}

/// Two are dead, and each of operator 0's flushes takes 4 s.
fn with_a_slow_disk(scene: &mut Scene) {
    scene.stop(5..7, &(-30.0..300.0));
    scene.bench.nodes[0].is_disk_stalled = scene.tenths % 40 != 0;
    if scene.tenths % 40 == 1 {
        scene.bench.nodes[0].intake.outages.begin_commit();
    }
}

#[test]
fn a_slow_disk_moves_no_close_while_no_grant_waits_for_it() {
    assert_eq!(Scene::new().run(with_a_slow_disk), 0.0);
}

/// The log takes three such flushes. The end comes after 45 s and the waits for the moves before the first
/// that came in time.
#[test]
fn grants_that_wait_for_it_without_end_move_the_close_for_a_bounded_time() {
    let mut scene = Scene::new();
    scene.log_delay = 12.0;
    let moved = scene.run(|scene| {
        with_a_slow_disk(scene);
        let waited = timing::INTAKE_TICK * scene.tenths.rem_euclid(40) as u32;
        let granting = Granting::Since {
            start: 0,
            sync_began: Some(scene.now() - waited),
        };
        scene.bench.nodes[0].intake.set_granting(granting);
    });
    assert!((3.0..100.0).contains(&moved), "{moved}");
}

/// Each move then finds the shard suspended, and leaves it open for only a few seconds.
#[test]
fn so_do_grants_that_wait_at_each_close() {
    let mut scene = Scene::new();
    scene.log_delay = 12.0;
    let moved = scene.run(|scene| {
        scene.stop(5..7, &(-30.0..300.0));
        let close = (scene.bench.ledger.deployment(0).unwrap()).close_of(SHARD.window);
        let waited = (CLOSE - LEAD + scene.elapsed()).since(close - Duration::from_secs(1));
        let granting = Granting::Since {
            start: 0,
            sync_began: (waited < Duration::from_secs(4)).then(|| scene.now() - waited),
        };
        scene.bench.nodes[0].intake.set_granting(granting);
    });
    assert!((3.0..110.0).contains(&moved), "{moved}");
}
