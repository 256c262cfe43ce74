//! Bidders that appeal for versions, honestly or in order to move the close. Operators 5 and 6 cheat.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench_of},
    *,
};
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{Committee, Digest, Signed};
use bulkhead_protocol::{
    appeal::{Answer, Grant, Ruling},
    bidder::Calendar,
    facts_appeal::{Facts, FactsAppeal},
    fixtures::bidder_key,
    limits::Quota,
    motion::Bidder,
    versions::{Grants, HighestGrants, Reservation},
};
use std::mem;

/// What a cheater tells an asker, in place of its true answer.
type Cheat = fn(&Ledger, OperatorId, Answer) -> Option<Answer>;

/// The same for an appeal for facts.
type FactsCheat = fn(&Ledger, OperatorId, Signed<Facts>) -> Option<Signed<Facts>>;

/// The intakes, and what their workers have granted.
struct Rush {
    bench: Bench,
    workers: Vec<(Grants, HighestGrants)>,
    elapsed: Duration,
    cheat: Cheat,
    facts_cheat: FactsCheat,
}

impl Rush {
    /// It begins 10 s before the close.
    fn new(cheat: Cheat) -> Self {
        Self::beginning(Duration::from_secs(10), cheat)
    }

    fn beginning(before_close: Duration, cheat: Cheat) -> Self {
        Self::on(scheduled_bench_of(1), before_close, cheat)
    }

    fn on(bench: Bench, before_close: Duration, cheat: Cheat) -> Self {
        let grants = |it| Grants::new(Scope::of(SHARD), OperatorId(it), 0, &bench.ledger);
        let mut rush = Self {
            workers: (0..7).map(|it| (grants(it), Default::default())).collect(),
            bench,
            elapsed: Duration::ZERO,
            cheat,
            facts_cheat: |_, _, _| None,
        };
        while rush.elapsed < LEAD - before_close {
            rush.tick();
        }
        rush
    }

    fn appeal(&self, bidder: u32, mark: u8, number: u64) -> Appeal {
        let ledger = &self.bench.ledger;
        let wanted = fixtures::reservation(ledger, SHARD, party(bidder), mark, number);
        let key = bidder_key(party(bidder));
        Appeal::new(SHARD, party(bidder), wanted, ledger.roster(), &key)
    }

    fn send(&mut self, appeal: &Appeal) {
        for node in &mut self.bench.nodes[..5] {
            node.intake.offer_appeal(appeal.clone(), &self.bench.ledger);
        }
    }

    /// Gives how many grants the operators have asked for.
    fn tick(&mut self) -> usize {
        self.elapsed += timing::INTAKE_TICK;
        let now = Instant::default() + self.elapsed;
        for operator in 0..7 {
            let Bench { nodes, ledger, .. } = &mut self.bench;
            let intake = &mut nodes[operator].intake;
            intake.set_time(now, CLOSE - LEAD + self.elapsed, ledger);
            intake.set_ready(ledger);
            intake.tick(ledger);
            self.bench.drive(operator);
        }
        let mut asked = 0;
        for (from, to, mut message) in mem::take(&mut self.bench.in_flight) {
            match &mut message {
                IntakeMessage::WantGrant(appeal) => {
                    asked += 1;
                    self.answer(from, to, appeal);
                    continue;
                }
                IntakeMessage::WantFacts(appeal) => {
                    self.state_facts(from, to, *appeal);
                    continue;
                }
                // They side with whatever does the most harm.
                IntakeMessage::Heartbeat(heartbeat) if from.0 >= 5 => {
                    if self.bench.nodes[0].is_up {
                        heartbeat.unable_for = None;
                    } else {
                        heartbeat.outage_status = OutageStatus::NoOutage;
                    }
                }
                _ => {}
            }
            self.bench.in_flight.push((from, to, message));
        }
        self.bench.deliver();
        asked
    }

    fn answer(&mut self, asker: OperatorId, operator: OperatorId, appeal: &Appeal) {
        let Bench { nodes, ledger, .. } = &mut self.bench;
        if !nodes[operator.index()].is_up {
            return;
        }
        let (grants, known) = &mut self.workers[operator.index()];
        let key = fixtures::operator_key(operator);
        let mut answer = grants.answer_appeal(appeal, known, ledger, &key);
        if let Some(Answer::Granted(_)) = answer {
            known.add(appeal.party, &appeal.wanted);
        }
        if operator.0 >= 5 {
            answer = answer.and_then(|answer| (self.cheat)(ledger, asker, answer));
        }
        if let Some(answer) = answer {
            let intake = &mut nodes[asker.index()].intake;
            intake.take_answer(operator, appeal.party, answer, ledger);
        }
    }

    fn state_facts(&mut self, asker: OperatorId, operator: OperatorId, appeal: FactsAppeal) {
        let Bench { nodes, ledger, .. } = &mut self.bench;
        if !nodes[operator.index()].is_up {
            return;
        }
        let mut facts = Some(facts(ledger, operator, appeal, 1));
        if operator.0 >= 5 {
            facts = facts.and_then(|facts| (self.facts_cheat)(ledger, asker, facts));
        }
        if let Some(facts) = facts {
            nodes[asker.index()]
                .intake
                .take_facts(operator, facts, ledger);
        }
    }

    fn send_for_facts(&mut self, appeal: FactsAppeal) {
        for node in &mut self.bench.nodes[..5] {
            node.intake.offer_facts_appeal(appeal);
        }
    }

    fn has_facts(&self, appeal: &FactsAppeal) -> bool {
        let roster = self.bench.ledger.roster();
        let mut rulings = self.bench.facts_rulings.iter();
        rulings.any(|ruling| ruling.check(appeal, roster).is_some())
    }

    /// `bidders` acts before each tick. An operator that is away is back 3 s after the close.
    fn run(&mut self, mut bidders: impl FnMut(&mut Self)) {
        while self.bench.ledger.seals(SHARD).is_empty() {
            assert!(self.elapsed < 3 * LEAD, "the shard does not close");
            self.bench.nodes[0].is_up |= self.elapsed > LEAD + Duration::from_secs(3);
            bidders(self);
            self.tick();
        }
    }

    fn has_won(&self, appeal: &Appeal) -> bool {
        let roster = self.bench.ledger.roster();
        let mut rulings = self.bench.rulings.iter();
        rulings.any(|it| matches!(it, Ruling::Granted(grants) if appeal.is_won_by(grants, roster)))
    }
}

fn silent(_: &Ledger, _: OperatorId, _: Answer) -> Option<Answer> {
    None
}

fn forged(mark: u8, number: u64) -> Reservation {
    let signature = bidder_key(party(0)).sign(&Digest::ZERO);
    codec::decode(&codec::encode(&(number, [mark; 16], None::<()>, signature))).unwrap()
}

/// Whether a bidder has its range by the close, and whether the close moves, while operator 0 is away.
fn outcome(cheat: Cheat) -> (bool, bool) {
    let mut rush = Rush::new(cheat);
    rush.bench.nodes[0].is_up = false;
    let appeal = rush.appeal(0, 0, 5);
    let mut has_won = false;
    rush.run(|rush| {
        if !rush.has_won(&appeal) {
            rush.send(&appeal);
        }
        has_won |= rush.elapsed < LEAD && rush.has_won(&appeal);
    });
    assert!(rush.has_won(&appeal));
    (has_won, close_has_moved(&rush.bench))
}

#[test]
fn cheaters_that_answer_no_appeal_move_the_close() {
    assert_eq!(outcome(silent), (false, true));
}

#[test]
fn what_they_grant_to_a_single_worker_gives_the_bidder_its_range() {
    assert!(outcome(|_, asker, answer| (asker.0 == 3).then_some(answer)).0);
}

#[test]
fn an_answer_that_the_bidder_could_not_use_is_none() {
    fn regrant(ledger: &Ledger, answer: Answer, edit: fn(&mut Grant)) -> Option<Answer> {
        let Answer::Granted(mut grant) = answer else {
            return None;
        };
        edit(&mut grant.statement);
        let grant = fixtures::sign(ledger, grant.signer, grant.statement);
        Some(Answer::Granted(grant))
    }
    fn rival(ledger: &Ledger, mark: u8, number: u64) -> Option<Answer> {
        let rival = fixtures::reservation(ledger, SHARD, party(0), mark, number);
        Some(Answer::Outbid(rival))
    }

    let excuses: [Cheat; 7] = [
        |_, _, _| Some(Answer::Outbid(forged(1, 9))),
        |ledger, _, _| rival(ledger, 1, 4),
        |ledger, _, _| rival(ledger, 0, 9),
        |ledger, _, answer| regrant(ledger, answer, |it| it.incarnations.fill(1)),
        |ledger, _, answer| regrant(ledger, answer, |it| it.incarnations.clear()),
        |ledger, _, answer| regrant(ledger, answer, |it| it.appeal.wanted = forged(0, 5)),
        |_, _, mut answer| {
            if let Answer::Granted(grant) = &mut answer {
                grant.signature = bidder_key(party(0)).sign(&Digest::ZERO);
            }
            Some(answer)
        },
    ];
    for (number, excuse) in excuses.into_iter().enumerate() {
        assert_eq!(outcome(excuse), (false, true), "excuse {number}");
    }
}

/// All five honest operators are up, and the cheaters say that they are unable.
#[test]
fn bidders_and_cheaters_together_move_no_close_and_delay_none() {
    let mut rush = Rush::new(silent);
    let height = rush.bench.ledger.height();
    // A worker does not check what a party asks it for under V2.
    rush.workers[1].1.add(party(0), &forged(9, u64::MAX));
    let mut turn = 0;
    rush.run(|rush| {
        turn += 1;
        let past_a_forgery = rush.appeal(0, 0, height << 16);
        let mut unsigned = rush.appeal(1, 0, 1);
        unsigned.wanted = forged(0, 1);
        let of_new_marks = rush.appeal(2, turn as u8, turn);
        let outbids_it = rush.appeal(2, 0, turn + 1).wanted;
        rush.workers[2].1.add(party(2), &outbids_it);
        // One is below every start, and the other above every ledger.
        let out_of_range = rush.appeal(3, 0, [1, (height + 1) << 16][turn as usize % 2]);
        for appeal in [past_a_forgery, unsigned, of_new_marks, out_of_range] {
            rush.send(&appeal);
        }
    });
    assert!(!close_has_moved(&rush.bench));
    assert_eq!(rush.elapsed, LEAD);
    assert!(rush.has_won(&rush.appeal(0, 0, height << 16)));
    assert!(rush.has_won(&rush.appeal(3, 0, 1)));
}

#[test]
fn however_many_parties_appeal_they_take_turns_at_a_bounded_pace() {
    let mut rush = Rush::new(silent);
    let bidder = |party| Bidder {
        party,
        key: bidder_key(party).public().clone(),
        quota: Quota {
            bids: 0,
            sheets: 0,
            slots: 0,
            postings: 0,
            borrows: false,
            is_default: false,
        },
    };
    let numbers = 100..200;
    let admission = Change::Admit {
        deployment: 0,
        bidders: numbers.clone().map(party).map(bidder).collect(),
    };
    let motion = fixtures::motion(&rush.bench.ledger, admission);
    rush.bench.ledger.apply(&motion).unwrap();
    let appeals: Vec<_> = numbers.map(|number| rush.appeal(number, 0, 1)).collect();
    for _ in 0..4 {
        for appeal in &appeals {
            rush.send(appeal);
        }
        assert_eq!(rush.tick(), 5 * 32 * 7);
    }
    assert!(appeals.iter().all(|appeal| rush.has_won(appeal)));
}

#[test]
fn an_appeal_before_the_rush_is_ruled_on_if_five_grant_and_moves_no_close_if_not() {
    let cheats: [(Cheat, bool); 2] = [(|_, _, answer| Some(answer), true), (silent, false)];
    for (cheat, is_granted) in cheats {
        let mut rush = Rush::beginning(LEAD - timing::INTAKE_TICK, cheat);
        assert!(!rush.bench.nodes[1].intake.outages.is_rush_near());
        rush.bench.nodes[0].is_up = false;
        let appeal = rush.appeal(0, 0, 5);
        rush.send(&appeal);
        assert!(rush.tick() > 0, "it is not passed on");
        rush.run(|_| {});
        assert_eq!(rush.has_won(&appeal), is_granted);
        assert!(!close_has_moved(&rush.bench));
        assert_eq!(rush.elapsed, LEAD);
    }
}

#[test]
fn an_early_appeal_that_is_repeated_in_the_rush_moves_the_close() {
    let mut rush = Rush::beginning(LEAD - timing::INTAKE_TICK, silent);
    rush.bench.nodes[0].is_up = false;
    let appeal = rush.appeal(0, 0, 5);
    rush.run(|rush| {
        if !rush.has_won(&appeal) {
            rush.send(&appeal);
        }
    });
    assert!(close_has_moved(&rush.bench));
}

/// Party 0's sheets go to our shard, and party 1's to the other. Only five grants could end an appeal.
#[test]
fn an_appeal_outside_the_intake_shard_is_not_passed_on_and_moves_no_close() {
    for bidder in [0, 1] {
        for is_for_facts in [false, true] {
            let mut rush = Rush::on(scheduled_bench_of(2), Duration::from_secs(10), silent);
            rush.bench.nodes[0].is_up = false;
            let appeal = rush.appeal(bidder, 0, 5);
            let for_facts = facts_appeal(bidder, 0);
            rush.run(|rush| {
                if is_for_facts {
                    rush.send_for_facts(for_facts);
                } else {
                    rush.send(&appeal);
                }
            });
            assert_eq!(close_has_moved(&rush.bench), bidder == 0);
        }
    }
}

/// The close is a period away.
#[test]
fn an_early_appeal_gets_a_range_only_if_five_grant() {
    let cheats: [(Cheat, bool); 2] = [(|_, _, answer| Some(answer), true), (silent, false)];
    for (cheat, is_granted) in cheats {
        let mut rush = Rush::beginning(LEAD, cheat);
        rush.bench.nodes[0].is_up = false;
        let schedule = Schedule {
            close: CLOSE + Duration::from_secs(600),
            ..rush.bench.ledger.deployments()[0].schedule()
        };
        let change = Change::Reschedule {
            deployment: 0,
            schedule,
        };
        let motion = fixtures::motion(&rush.bench.ledger, change);
        rush.bench.log(&motion);
        let appeal = rush.appeal(0, 0, 5);
        while rush.elapsed < LEAD {
            rush.send(&appeal);
            rush.tick();
        }
        assert_eq!(rush.has_won(&appeal), is_granted);
        let close = rush.bench.ledger.deployments()[0].close_of(SHARD.window);
        assert_eq!(close, schedule.close);
    }
}

/// Operator 0 is away and the cheaters are silent, so four workers each ask those three for 30 s.
#[test]
fn an_open_appeal_is_passed_on_with_backoff() {
    let mut rush = Rush::new(silent);
    rush.bench.nodes[0].is_up = false;
    let appeal = rush.appeal(0, 0, 5);
    let mut asked = Vec::new();
    for _ in 0..300 {
        rush.send(&appeal);
        asked.push(rush.tick());
    }
    assert_eq!(asked[0], 4 * 7);
    let times = |ticks: &[usize]| ticks.iter().filter(|it| **it > 0).count();
    // Without backoff it would be 7 and 100.
    assert_eq!([times(&asked[..20]), times(&asked)], [5, 17]);
}

/// No quorum will ever grant it, but its bidder has gone.
#[test]
fn an_abandoned_appeal_moves_the_close_once_and_does_not_keep_the_shard_suspended() {
    let mut rush = Rush::new(silent);
    rush.bench.nodes[0].is_up = false;
    let appeal = rush.appeal(0, 0, 5);
    rush.send(&appeal);
    while rush.bench.ledger.seals(SHARD).is_empty() {
        assert!(rush.elapsed < 2 * LEAD, "the shard does not close");
        rush.tick();
    }
    // The schedule itself counts as the first.
    assert_eq!(rush.bench.ledger.deployments()[0].moves().total(), 2);
}

/// Finding 264. Operator 0 is away.
#[test]
#[should_panic(expected = "the bidder has no range, and there is no close to move")]
fn a_bid_in_a_round_that_is_closed_by_hand_needs_no_grant_of_the_cheaters() {
    let mut rush = Rush::beginning(LEAD, silent);
    rush.bench = Bench::on(fixtures::ledger(1), 0);
    rush.bench.nodes[0].is_up = false;
    let appeal = rush.appeal(0, 0, 5);
    let mut asked = 0;
    for _ in 0..100 {
        rush.send(&appeal);
        asked += rush.tick();
    }
    assert!(asked > 0);
    assert!(
        rush.has_won(&appeal),
        "the bidder has no range, and there is no close to move"
    );
}

/// Why finding 264 stays open. Operators 1 to 4 have an open appeal, and put off their administrators'
/// close for as long as one likes. The cheaters close, and so does operator 0 when it is back.
#[test]
fn neither_a_range_nor_a_wait_for_appeals_would_get_that_bid_in() {
    for has_range in [false, true] {
        let mut rush = Rush::beginning(LEAD, silent);
        rush.bench = Bench::on(fixtures::ledger(1), 0);
        rush.bench.nodes[0].is_up = false;
        rush.bench.close(5..7);
        let appeal = rush.appeal(0, 0, 5);
        let sheet = rush.bench.sheet(0, 1);
        for _ in 0..50 {
            rush.send(&appeal);
            if has_range {
                rush.bench.send(&sheet, 1..5);
            }
            rush.tick();
        }
        let waiting = &rush.bench.nodes[1..5];
        assert!(waiting.iter().all(|node| !node.intake.is_closed()));

        rush.bench.nodes[0].is_up = true;
        rush.bench.close([0]);
        for _ in 0..50 {
            rush.tick();
            if has_range || rush.has_won(&appeal) {
                rush.bench.send(&sheet, 0..5);
            }
        }
        assert!(rush.bench.agreed().is_empty());
    }
}

/// The true seeds are those of `master` 1.
fn facts(ledger: &Ledger, operator: OperatorId, appeal: FactsAppeal, master: u64) -> Signed<Facts> {
    let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, master);
    let held = seeds[operator.index()].pad_keys(0, appeal.party);
    let calendar = Calendar::of(ledger.deployment(0).unwrap());
    let facts = appeal.answer(&calendar, &held, ledger.roster());
    fixtures::sign(ledger, operator, facts)
}

fn facts_appeal(bidder: u32, nonce: u8) -> FactsAppeal {
    FactsAppeal {
        shard: SHARD,
        party: party(bidder),
        nonce: [nonce; 16],
    }
}

const USELESS_FACTS: [FactsCheat; 6] = [
    |_, _, _| None,
    |ledger, _, it| Some(facts(ledger, it.signer, it.statement.appeal, 2)),
    |ledger, _, it| Some(facts(ledger, it.signer, facts_appeal(0, 255), 1)),
    |ledger, _, mut it| {
        it.statement.calendar = Digest::ZERO;
        Some(fixtures::sign(ledger, it.signer, it.statement))
    },
    |ledger, _, mut it| {
        it.statement.pad_keys = codec::decode(&codec::encode(&Vec::<Digest>::new())).unwrap();
        Some(fixtures::sign(ledger, it.signer, it.statement))
    },
    |_, _, mut it| {
        it.signature = bidder_key(party(0)).sign(&Digest::ZERO);
        Some(it)
    },
];

/// As [`outcome`], for an appeal for facts.
fn facts_outcome(cheat: FactsCheat) -> (bool, bool) {
    let mut rush = Rush::new(silent);
    rush.facts_cheat = cheat;
    rush.bench.nodes[0].is_up = false;
    let appeal = facts_appeal(0, 0);
    let mut has_won = false;
    rush.run(|rush| {
        if !rush.has_facts(&appeal) {
            rush.send_for_facts(appeal);
        }
        has_won |= rush.elapsed < LEAD && rush.has_facts(&appeal);
    });
    assert!(rush.has_facts(&appeal));
    (has_won, close_has_moved(&rush.bench))
}

#[test]
fn a_bidder_has_its_facts_or_the_close_moves() {
    assert_eq!(facts_outcome(|_, _, it| Some(it)), (true, false));
    assert!(facts_outcome(|_, asker, it| (asker.0 == 3).then_some(it)).0);
    for (number, cheat) in USELESS_FACTS.into_iter().enumerate() {
        assert_eq!(facts_outcome(cheat), (false, true), "cheat {number}");
    }
}

/// All five honest operators are up, and the cheaters say that they are unable.
#[test]
fn appeals_for_facts_move_no_close_and_delay_none() {
    for cheat in USELESS_FACTS {
        let mut rush = Rush::new(silent);
        rush.facts_cheat = cheat;
        let mut turn = 0;
        rush.run(|rush| {
            turn += 1;
            rush.send_for_facts(facts_appeal(0, turn));
        });
        assert!(!close_has_moved(&rush.bench));
        assert_eq!(rush.elapsed, LEAD);
        assert!(rush.has_facts(&facts_appeal(0, 1)));
    }
}

/// Has an account take party 0 over.
fn replace_key(ledger: &mut Ledger) {
    use bulkhead_protocol::account::*;
    let [registrar, recovery, working, old] = [90, 91, 92, 0].map(|it| bidder_key(party(it)));
    let mandate = Mandate {
        suspensions_max: 0,
        key: registrar.public().clone(),
        first_number: 100,
        budget: vec![RoleBudget {
            name: "carrier".into(),
            role: 0,
            parties: 0,
            quota: fixtures::QUOTA,
        }],
    };
    let appointment = Appointment {
        serial: 0,
        mandate: Some(mandate),
        revoke_from: None,
        lifts_suspensions: false,
    };
    let change = Change::Registrar {
        deployment: 0,
        appointment,
    };
    ledger.apply(&fixtures::motion(ledger, change)).unwrap();
    let record = AccountRecord {
        recovery_key: recovery.public().to_bytes(),
        new_recovery_key: None,
        revision: 0,
        profile: Profile {
            company: "Acme".into(),
            ..Profile::default()
        },
        keys: vec![WorkingKey {
            role: "carrier".into(),
            key: working.public().to_bytes(),
        }],
        devices: Vec::new(),
        keyring: Keyring {
            adopted_seed: Some([0; 32]),
            ..Keyring::default()
        },
    };
    let application = Application {
        deployment: ledger.deployments()[0].program.name.clone(),
        adopts: Some(old.public().to_bytes()),
    };
    let batch = vec![Declaration::new(
        record,
        Some(application),
        [&recovery, &working, &old],
    )];
    let acceptance = Acceptance::new(ledger.roster().genesis(), 0, batch, &registrar);
    ledger
        .apply(&Entry::Account(AccountEntry::Accepted(acceptance)))
        .unwrap();
}

#[test]
fn an_appeal_that_is_open_when_its_key_is_replaced_moves_no_close() {
    let mut rush = Rush::new(silent);
    let appeal = rush.appeal(0, 0, 5);
    rush.send(&appeal);
    // So it lacks one grant.
    rush.bench.nodes[0].is_up = false;
    assert!(rush.tick() > 0);
    rush.bench.nodes[0].is_up = true;
    replace_key(&mut rush.bench.ledger);
    while rush.bench.ledger.seals(SHARD).is_empty() {
        assert!(rush.elapsed < 2 * LEAD, "the shard does not close");
        rush.send(&appeal);
        rush.tick();
    }
    assert!(!rush.has_won(&appeal) && !close_has_moved(&rush.bench));
}
