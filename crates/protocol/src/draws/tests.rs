//! A party's processes draw from real workers, which hear them in every order.

use super::*;
use crate::{
    appeal::{Answer, Appeal},
    fixtures::{bidder_key, ledger, operator_key, party, reservation},
    incarnation::Scope,
    ledger::Ledger,
    versions::{Grants, HighestGrants, Reservation, Reserving},
};
use bulkhead_primitives::{OperatorId, SecretKey, Shard, Window};

const CEILING: Rows = Rows {
    bids: 20,
    postings: 4,
};

fn shard() -> Shard {
    Window::first(0).shard(0)
}

fn bids(bids: u64) -> Rows {
    Rows { bids, postings: 0 }
}

struct Worker {
    me: OperatorId,
    grants: Grants,
    known: HighestGrants,
}

impl Worker {
    fn new(me: OperatorId, ledger: &Ledger) -> Self {
        Self {
            me,
            grants: Grants::new(Scope::of(shard()), me, 0, ledger),
            known: HighestGrants::default(),
        }
    }

    fn answer(&mut self, process: &mut Reserving, wanted: &Option<Reservation>, ledger: &Ledger) {
        let answer = self
            .grants
            .answer(party(0), wanted.clone(), &self.known, ledger)
            .unwrap();
        if let Some(granted) = &answer.granted {
            self.known.add(party(0), granted);
        }
        process.hear(self.me, &answer);
    }
}

/// Operators 0 to 4 are honest. The other two grant everything and show nothing.
struct Committee {
    ledger: Ledger,
    key: SecretKey,
}

impl Committee {
    fn new() -> Self {
        Self {
            ledger: ledger(1),
            key: bidder_key(party(0)),
        }
    }

    fn workers(&self) -> Vec<Worker> {
        let worker = |number| Worker::new(OperatorId(number), &self.ledger);
        (0..5).map(worker).collect()
    }

    fn process(&self, mark: u8, round: u64, rows: Rows) -> Reserving {
        let need = Need {
            round,
            stage: 0,
            from: Rows::default(),
            rows,
            margin: Rows::default(),
            drawer: Drawer::FirstKey,
            ceiling: CEILING,
        };
        let scope = Scope::of(shard());
        let mut reserving = Reserving::new(self.ledger.roster(), &self.key, scope, [mark; 16]);
        reserving.set_need(need);
        reserving
    }

    /// One exchange with these honest workers and both cheaters.
    fn exchange(&self, process: &mut Reserving, honest: &mut [Worker]) {
        let wanted = process.ask_anew();
        for worker in honest {
            worker.answer(process, &wanted, &self.ledger);
        }
        for cheater in [5, 6].map(OperatorId) {
            Worker::new(cheater, &self.ledger).answer(process, &wanted, &self.ledger);
        }
    }

    fn draw(&self, mut process: Reserving, honest: &mut [Worker]) -> Option<Draw> {
        for _ in 0..4 {
            self.exchange(&mut process, honest);
        }
        assert_ne!(process.draw().is_some(), process.is_overdrawn());
        process.draw()
    }
}

#[test]
fn a_third_process_on_an_empty_disk_cannot_draw_a_third_quota() {
    let committee = Committee::new();
    let mut workers = committee.workers();
    let mut draw = |mark, round, rows, first: usize| {
        let process = committee.process(mark, round, rows);
        let draw = committee.draw(process, &mut workers[first..first + 3]);
        draw.map(|it| it.until)
    };
    assert_eq!(draw(1, 0, bids(10), 0), Some(bids(10)));
    assert_eq!(draw(2, 0, bids(9), 2), Some(bids(19)));
    assert_eq!(draw(3, 0, bids(2), 0), None);
    // The refusal has used up nothing, and the next round and postings are counted apart.
    assert_eq!(draw(4, 0, bids(1), 0), Some(bids(20)));
    assert_eq!(draw(5, 1, bids(10), 2), Some(bids(10)));
    let postings = Rows {
        bids: 0,
        postings: 4,
    };
    assert_eq!(draw(6, 0, postings, 1).map(|it| it.postings), Some(4));
    assert_eq!(draw(7, 0, bids(1), 0), None);
}

/// Three processes take eight turns, in every order. Each reaches its own three honest workers.
#[test]
fn no_order_of_exchanges_gives_two_processes_the_same_row() {
    let committee = Committee::new();
    let overheard = [10, 20, 30].map(|count| {
        let number = committee.ledger.height() << 16 | count;
        reservation(&committee.ledger, shard(), party(0), 9, number)
    });
    let mut runs_with_three_draws = 0;
    // The first turn may as well be the first process's.
    for schedule in 0..3_usize.pow(7) {
        let mut workers = committee.workers();
        let mut processes = [1, 2, 3].map(|mark| committee.process(mark, 0, bids(mark.into())));
        // Each has overheard another number, so a later one may ask before it is shown any draw.
        for (process, number) in processes.iter_mut().zip(&overheard) {
            process.outbid(number);
        }
        for turn in 0..8 {
            let who = 3 * schedule / 3_usize.pow(turn) % 3;
            if processes[who].draw().is_none() {
                committee.exchange(&mut processes[who], &mut workers[who..who + 3]);
            }
        }
        let mut draws: Vec<_> = processes.iter().filter_map(Reserving::draw).collect();
        draws.sort_by_key(|draw| draw.from.bids);
        assert!(
            draws.is_sorted_by(|one, next| one.until.bids <= next.from.bids),
            "{draws:?}"
        );
        runs_with_three_draws += usize::from(draws.len() == 3);
    }
    assert!(runs_with_three_draws > 0);
}

/// A restarted worker has only what it recovers, and later reservations draw nothing.
#[test]
fn a_draw_outlives_a_restart_and_higher_reservations() {
    let committee = Committee::new();
    let mut workers = committee.workers();
    committee.draw(committee.process(1, 0, bids(15)), &mut workers[..3]);
    for mark in 2..6 {
        committee.draw(committee.process(mark, 1, bids(1)), &mut workers[..3]);
    }
    let mut restarted = Worker::new(OperatorId(2), &committee.ledger);
    let page = workers[0].known.page(None);
    for (party, grant) in page.verified(Scope::of(shard()), &committee.ledger) {
        restarted.known.add(party, &grant);
    }
    workers[2] = restarted;
    let draw = committee.draw(committee.process(9, 0, bids(5)), &mut workers[2..]);
    assert_eq!(draw.unwrap().from, bids(15));
}

#[test]
fn an_appeal_for_rows_that_are_taken_is_outbid_whatever_its_number() {
    let committee = Committee::new();
    let Committee { ledger, key } = &committee;
    let mut workers = committee.workers();
    committee.draw(committee.process(1, 0, bids(7)), &mut workers[..3]);
    let Worker { me, grants, known } = &mut workers[0];
    let mut answer = |wanted| {
        let appeal = Appeal::new(shard(), party(0), wanted, ledger.roster(), key);
        grants.answer_appeal(&appeal, known, ledger, &operator_key(*me))
    };

    let mut process = committee.process(2, 0, bids(3));
    let Some(Answer::Outbid(rival)) = answer(process.sign(ledger.height() << 16 | 99)) else {
        panic!("it was not outbid");
    };
    process.outbid(&rival);
    let wanted = process.appeal_anew().unwrap();
    assert_eq!(wanted.draw().unwrap().from, bids(7));
    assert!(matches!(answer(wanted), Some(Answer::Granted(_))));
}

#[test]
fn a_cheater_cannot_make_up_a_draw() {
    let committee = Committee::new();
    let scope = Scope::of(shard());
    let need = Need {
        round: 0,
        stage: 0,
        from: Rows::default(),
        rows: CEILING,
        margin: Rows::default(),
        drawer: Drawer::FirstKey,
        ceiling: CEILING,
    };
    let other_key = bidder_key(party(1));
    let mut forger = Reserving::new(committee.ledger.roster(), &other_key, scope, [7; 16]);
    let mut process = committee.process(1, 0, bids(1));
    forger.set_need(need);
    process.outbid(&forger.sign(1));
    assert!(!process.is_overdrawn());
}
