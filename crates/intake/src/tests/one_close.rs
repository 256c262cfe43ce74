//! The window has two shards. Ours is healthy and fills, and the other has an outage that then moves
//! the close of both.

use super::{
    slow_clock::{CLOSE, LEAD, scheduled_bench_of},
    *,
};
use bulkhead_protocol::party_seal::PartySeal;

const OTHER: Shard = Shard { index: 1, ..SHARD };
/// From a move to the new close.
const NEW_RUSH: Duration = Duration::from_secs(16);
const SECOND: Duration = Duration::from_secs(1);

struct Run {
    bench: Bench,
    elapsed: Duration,
}

impl Run {
    /// One sheet is saved, and operators 0 to 4 have filled our shard.
    fn with_a_full_shard() -> (Self, Sheet) {
        let mut run = Self {
            bench: scheduled_bench_of(2),
            elapsed: Duration::ZERO,
        };
        run.bench.log_takes_from = (0..5).collect();
        run.pass(SECOND);
        let sheet = run.save(1);
        run.pass(LEAD);
        assert_eq!(run.bench.ledger.seals(SHARD).len(), 5);
        (run, sheet)
    }

    fn clock(&self) -> Time {
        CLOSE - LEAD + self.elapsed
    }

    fn tick(&mut self) {
        self.elapsed += timing::INTAKE_TICK;
        let clock = self.clock();
        for operator in 0..7 {
            let Bench { nodes, ledger, .. } = &mut self.bench;
            let intake = &mut nodes[operator].intake;
            intake.set_time(Instant::default() + self.elapsed, clock, ledger);
            intake.set_ready(ledger);
            intake.tick(ledger);
            self.bench.drive(operator);
        }
    }

    fn pass(&mut self, span: Duration) {
        let end = self.elapsed + span;
        while self.elapsed < end {
            self.tick();
            self.bench.deliver();
        }
    }

    fn save(&mut self, version: u64) -> Sheet {
        let sheet = self.bench.sheet(0, version);
        self.bench.send(&sheet, 0..7);
        self.bench.deliver();
        assert!(self.bench.is_saved(&sheet));
        sheet
    }

    fn move_from_the_other_shard(&mut self) {
        let wanted = fixtures::move_close(&self.bench.ledger, OTHER, self.clock() + NEW_RUSH);
        self.bench.log(&wanted);
        assert!(self.bench.ledger.seals(SHARD).is_empty());
    }

    fn fill_the_other_shard(&mut self) {
        for signer in (0..5).map(OperatorId) {
            let seal = fixtures::held_seal(&self.bench.ledger, OTHER, signer);
            self.bench.log(&Entry::Seal(seal));
        }
    }

    fn agreed_after_the_new_rush(&mut self) -> BTreeSet<SheetId> {
        self.pass(NEW_RUSH + SECOND);
        self.fill_the_other_shard();
        self.bench.agreed()
    }

    fn ids(&self, sheets: &[&Sheet]) -> BTreeSet<SheetId> {
        sheets.iter().map(|sheet| self.bench.id(sheet)).collect()
    }

    /// Operator 6 hears nothing more, not even of the log, until its intake is put back.
    fn take_out_the_last(&mut self) -> Intake {
        let stand_in = open(6, Start::Fresh, &[], &self.bench.ledger);
        self.bench.nodes[6].is_up = false;
        mem::replace(&mut self.bench.nodes[6].intake, stand_in)
    }

    fn put_back(&mut self, mut intake: Intake) {
        intake.ledger_changed(&self.bench.ledger);
        let node = &mut self.bench.nodes[6];
        (node.intake, node.is_up, node.agreed) = (intake, true, None);
    }
}

#[test]
fn a_sheet_that_is_saved_in_a_shard_that_was_full_counts() {
    let (mut run, first) = Run::with_a_full_shard();
    run.move_from_the_other_shard();
    let second = run.save(2);
    assert_eq!(run.agreed_after_the_new_rush(), run.ids(&[&first, &second]));
}

#[test]
fn a_full_shard_gives_no_verdict() {
    let (mut run, _) = Run::with_a_full_shard();
    let [resent, dropped] = [2, 3].map(|version| run.bench.sheet(0, version));
    for sheet in [&resent, &dropped] {
        run.bench.send(sheet, 0..7);
    }
    run.pass(SECOND);
    assert!(run.bench.refusals.is_empty() && !run.bench.is_saved(&resent));

    run.move_from_the_other_shard();
    assert_eq!(run.save(2), resent);
    assert!(
        run.agreed_after_the_new_rush()
            .contains(&run.bench.id(&resent))
    );
    let late = (run.bench.id(&dropped), Refusal::Late);
    assert_eq!(run.bench.refusals, [late].into());
}

/// It never sees a ledger without seals, and its copies are pinned to the same authors' old ones.
#[test]
fn a_worker_that_sleeps_from_the_old_seals_to_the_agreement_takes_the_new_books() {
    let (mut run, first) = Run::with_a_full_shard();
    let sleeper = run.take_out_the_last();
    run.move_from_the_other_shard();
    let second = run.save(2);
    let agreed = run.agreed_after_the_new_rush();
    assert_eq!(agreed, run.ids(&[&first, &second]));
    run.put_back(sleeper);
    assert_eq!(run.bench.agreed(), agreed);
}

/// Operator 6's copies are gone with its disk, and the log has taken a seal before it is shown any.
#[test]
fn a_search_for_the_book_of_a_deleted_seal_ends() {
    let (mut run, first) = Run::with_a_full_shard();
    run.bench.restart(6, 0, Start::Rebuilding);
    let mut searcher = run.take_out_the_last();
    searcher.effects();
    run.move_from_the_other_shard();
    let second = run.save(2);
    run.agreed_after_the_new_rush();
    run.put_back(searcher);
    assert_eq!(run.bench.agreed(), run.ids(&[&first, &second]));
}

/// A holder's pages may be on their way for any time.
#[test]
fn a_holder_whose_list_was_wrong_is_asked_again() {
    let (mut run, first) = Run::with_a_full_shard();
    run.fill_the_other_shard();
    run.bench.restart(6, 0, Start::Rebuilding);
    let stale = run.bench.stamp(&run.bench.sheet(0, 9));
    for (holder, author) in (0..6).flat_map(|holder| (0..5).map(move |author| (holder, author))) {
        let page = IntakeMessage::Page {
            book: BookName {
                author: OperatorId(author),
                incarnation: 0,
            },
            start: 0,
            ids: vec![stale],
            sheets: 1,
        };
        let Bench {
            nodes,
            ledger,
            random,
            ..
        } = &mut run.bench;
        nodes[6]
            .intake
            .receive(OperatorId(holder), page, ledger, random);
    }
    assert_eq!(run.bench.agreed(), run.ids(&[&first]));
}

/// Operator 0 shows two sheets and seals one. After the move it seals both.
#[test]
fn a_sheet_that_a_deleted_seal_cut_off_does_not_pass_for_a_repeat() {
    let mut run = Run {
        bench: scheduled_bench_of(2),
        elapsed: Duration::ZERO,
    };
    run.pass(SECOND);
    let [first, second] = [1, 2].map(|version| run.save(version));
    run.pass(SECOND);
    let start = BookPrefix::of(&[run.bench.stamp(&first)]);
    let seal = fixtures::held_book(&run.bench.ledger, SHARD, OperatorId(0), start);
    run.bench.log(&Entry::Seal(seal));
    run.elapsed = LEAD;
    run.bench.log_takes_from = (0..5).collect();
    run.move_from_the_other_shard();
    run.pass(3 * NEW_RUSH);
    assert_eq!(run.agreed_after_the_new_rush(), run.ids(&[&first, &second]));
}

/// It would seal an empty book after the move, and five of those could make the agreed set.
#[test]
fn a_full_shard_does_not_end_a_recovery_but_an_agreed_window_does() {
    let (mut run, _) = Run::with_a_full_shard();
    for dead in [0, 1] {
        run.bench.nodes[dead].is_up = false;
    }
    run.bench.restart(6, 0, Start::Rebuilding);
    run.pass(10 * SECOND);
    assert!(run.bench.nodes[6].intake.is_recovering());
    run.fill_the_other_shard();
    run.bench.deliver();
    assert!(!run.bench.nodes[6].intake.is_recovering());
}

/// No peer is asked twice, so its report must not be cut to the seal that our ledger still has.
#[test]
fn reports_from_after_a_move_that_we_have_yet_to_see_end_our_recovery() {
    let (mut run, _) = Run::with_a_full_shard();
    run.bench.restart(6, usize::MAX, RESTARTED);
    let mut behind = run.take_out_the_last();
    let old_ledger = run.bench.ledger.clone();
    run.move_from_the_other_shard();
    run.save(2);
    run.pass(SECOND);
    for peer in 0..6 {
        let report = BookReport {
            your_incarnation: 1,
            asked_tick: 0,
            my_incarnation: 0,
            my_sheets: 2,
            rebuilding: false,
            recovering: false,
            your_sheets: 0,
            closed: false,
        };
        let random = &mut run.bench.random;
        behind.receive(
            OperatorId(peer),
            IntakeMessage::Report(report),
            &old_ledger,
            random,
        );
    }
    behind.effects();
    run.put_back(behind);
    run.pass(SECOND);
    assert!(!run.bench.nodes[6].intake.is_recovering());
}

/// Otherwise our shard would take its own silence for an outage, and move the close again.
#[test]
fn heartbeats_go_on_until_the_window_is_agreed() {
    let (mut run, _) = Run::with_a_full_shard();
    let is_beating = |run: &mut Run| {
        (0..timing::RUSH_HEARTBEAT_TICKS).for_each(|_| run.tick());
        let mut sent = run.bench.in_flight.drain(..);
        sent.any(|(_, _, message)| matches!(message, IntakeMessage::Heartbeat(_)))
    };
    run.pass(10 * SECOND);
    assert!(is_beating(&mut run));
    run.move_from_the_other_shard();
    let moves = run.bench.ledger.deployments()[0].moves().total();
    run.agreed_after_the_new_rush();
    assert_eq!(run.bench.ledger.deployments()[0].moves().total(), moves);
    assert!(!is_beating(&mut run));
}

#[test]
fn a_shard_that_was_full_is_owed_the_new_rush() {
    let (mut run, _) = Run::with_a_full_shard();
    run.move_from_the_other_shard();
    let close = run.clock() + NEW_RUSH;
    run.pass(5 * SECOND);
    run.bench.loss = 1.0;
    run.pass(6 * SECOND);
    run.bench.loss = 0.0;
    run.pass(6 * SECOND);
    assert!(run.bench.ledger.deployments()[0].close_of(SHARD.window) > close);
    run.save(2);
}

#[test]
fn a_close_by_hand_outlasts_a_restart_and_a_move() {
    let (mut run, _) = Run::with_a_full_shard();
    run.bench.close([0, 1]);
    run.pass(SECOND);
    let journal = run.bench.nodes[1].disk.clone();
    for operator in [0, 2] {
        run.bench.restart(operator, usize::MAX, Start::Current);
    }
    run.bench.restart(1, 0, Start::Rebuilding);
    let Bench { nodes, ledger, .. } = &mut run.bench;
    nodes[1]
        .intake
        .inherit(&[journal], Start::Restarted, ledger);
    run.move_from_the_other_shard();
    let closed = [0, 1, 2].map(|operator| run.bench.nodes[operator].intake.is_closed());
    assert_eq!(closed, [true, true, false]);
}

fn revoke(run: &mut Run) {
    let change = Change::Revoke {
        deployment: 0,
        party: party(0),
    };
    let motion = fixtures::motion(&run.bench.ledger, change);
    run.bench.log(&motion);
}

/// After the move, cheaters and one worker that lags could make a new sheet count.
#[test]
fn a_full_shard_does_not_settle_a_revocation_and_a_move_keeps_the_party_seals() {
    let (mut run, saved) = Run::with_a_full_shard();
    run.bench.log_takes_from = Vec::new();
    revoke(&mut run);
    run.pass(SECOND);
    assert!(run.bench.ledger.wants_party_seals(SHARD, party(0)));
    run.bench.log_takes_from = (0..7).collect();
    run.pass(SECOND);
    run.move_from_the_other_shard();

    let ledger = &run.bench.ledger;
    assert!(!ledger.wants_party_seals(SHARD, party(0)));
    let later = run.bench.sheet(0, 2);
    let is_struck = |sheet| ledger.strikes(SHARD, party(0), &run.bench.id(sheet));
    assert_eq!([&saved, &later].map(is_struck), [false, true]);
}

#[test]
fn only_the_intake_shard_seals_a_party() {
    let (mut run, _) = Run::with_a_full_shard();
    revoke(&mut run);
    let next = SHARD.window.next(1);
    let mut apply = |shard, signer| {
        let seal = PartySeal {
            shard,
            party: party(0),
            incarnation: 0,
            sheets: Vec::new(),
        };
        let ledger = &mut run.bench.ledger;
        let entry = Entry::PartySeal(fixtures::sign(ledger, OperatorId(signer), seal));
        (
            ledger.apply(&entry).is_ok(),
            ledger.is_party_sealed(0, party(0)),
        )
    };
    assert_eq!(apply(OTHER, 0), (false, false));
    for signer in 0..5 {
        assert_eq!(apply(SHARD, signer), (true, false));
        assert_eq!(apply(next.shard(0), signer), (true, signer == 4));
    }
}
