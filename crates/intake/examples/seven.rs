//! What a sheet costs an operator once its bytes are read: seven intakes on one thread, with no
//! socket and no disk. It prints microseconds for each sheet and operator.
//!
//! `cargo run --release -p bulkhead-intake --example seven -- [SHEETS_A_BEAT [BEATS [PARTIES]]]`
//!
//! The default is the load of `benchmarks/overload.py --rate 7000`. Each operator gets a beat's
//! sheets in an order of its own, and a tenth of them a beat late.

use bulkhead_intake::{Arrival, Effect, Intake, IntakeContext, IntakeMessage, Start};
use bulkhead_primitives::{Instant, OperatorId, Shard, Time, Window, codec};
use bulkhead_protocol::{
    bidder::Reply,
    fixtures,
    ledger::{Entry, Ledger},
    limits::{Capacity, Quota},
    motion::{Bidder, Change, Program, Schedule},
    sheet::{CheckedSheet, Sheet},
};
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{collections::BTreeMap, hint::black_box, mem, time::Duration};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BEAT: Duration = Duration::from_millis(50);
const OPERATORS: usize = 7;
const LIST_BYTES_MAX: usize = 1 << 24;

fn shard() -> Shard {
    Window::first(1).shard(0)
}

/// The fixture's program again, with room for so many parties and with a close that is far off.
fn ledger(parties: u32) -> Ledger {
    let mut ledger = fixtures::ledger(1);
    let program = Box::new(Program {
        name: "roomy".into(),
        capacity: Capacity::UNLIMITED,
        max_auction_bids: None,
        ..ledger.deployments()[0].program.clone()
    });
    let period = Duration::from_secs(3600);
    let schedule = Schedule {
        round: 0,
        close: Time::default() + period,
        period,
    };
    let bidder = |party| Bidder {
        party,
        key: fixtures::bidder_key(party).public().clone(),
        quota: Quota {
            bids: 4000,
            sheets: 4000,
            ..fixtures::QUOTA
        },
    };
    let admit = Change::Admit {
        deployment: 1,
        bidders: (0..parties).map(fixtures::party).map(bidder).collect(),
    };
    let list = Change::List {
        deployment: 1,
        round: 0,
        first: 0,
        parameters: vec![vec![fixtures::party(0).to_word()]],
    };
    for change in [Change::Deploy { program, schedule }, admit, list] {
        let motion = fixtures::motion(&ledger, change);
        ledger.apply(&motion).expect("a valid motion");
    }
    ledger
}

#[derive(Default)]
struct Meter {
    times: BTreeMap<&'static str, Duration>,
    counts: BTreeMap<&'static str, usize>,
}

impl Meter {
    fn time<T>(&mut self, step: &'static str, run: impl FnOnce() -> T) -> T {
        let start = std::time::Instant::now();
        let value = run();
        *self.times.entry(step).or_default() += start.elapsed();
        value
    }

    fn count(&mut self, what: &'static str, more: usize) {
        *self.counts.entry(what).or_default() += more;
    }
}

struct Cluster {
    ledger: Ledger,
    intakes: Vec<Intake>,
    /// By recipient, each with its sender.
    notes: [Vec<(OperatorId, Bytes)>; OPERATORS],
    entries: Vec<Entry>,
    random: StdRng,
    meter: Meter,
}

impl Cluster {
    fn new(ledger: Ledger) -> Self {
        let open = |me| {
            let context = IntakeContext {
                shard: shard(),
                me,
                key: fixtures::operator_key(me),
                incarnation: 0,
            };
            Intake::open(context, Start::Fresh, &[], &ledger).expect("an empty journal")
        };
        Self {
            intakes: ledger.roster().committee().operators().map(open).collect(),
            ledger,
            notes: Default::default(),
            entries: Vec::new(),
            random: StdRng::seed_from_u64(0),
            meter: Meter::default(),
        }
    }

    fn beat(&mut self, operator: usize, number: u32, frames: &[Bytes]) {
        let Self { ledger, meter, .. } = self;
        let intake = &mut self.intakes[operator];
        let sheets: Vec<_> = meter.time("decode and inspect sheets", || {
            frames.iter().map(|it| inspect(it, ledger)).collect()
        });
        let messages: Vec<_> = meter.time("decode messages", || {
            let decode = |(from, note): (OperatorId, Bytes)| {
                let message = codec::decode_within::<IntakeMessage>(&note, LIST_BYTES_MAX);
                (from, message.expect("a peer's message"))
            };
            self.notes[operator].drain(..).map(decode).collect()
        });
        meter.time("take the beat", || {
            let elapsed = BEAT * number;
            let clock = Time::default() + elapsed;
            intake.set_time(Instant::default() + elapsed, clock, ledger);
            let read_at = Instant::default() + elapsed;
            let arrivals = sheets.into_iter().map(|sheet| Arrival { sheet, read_at });
            intake.offer(arrivals.collect(), ledger, &mut self.random);
            for (from, message) in messages {
                intake.receive(from, message, ledger, &mut self.random);
            }
        });
        meter.time("verify", || {
            while intake.verify(usize::MAX, ledger, &mut self.random) > 0 {}
        });
        if number.is_multiple_of(2) {
            meter.time("tick", || intake.tick(ledger));
        }
        while let Some(commit) = meter.time("commit and receipts", || intake.commit()) {
            let records = commit.records();
            meter.count("flushes", usize::from(!records.is_empty()));
            meter.count("journal records", records.len());
            meter.count("journal bytes", records.iter().map(Bytes::len).sum());
            meter.time("commit and receipts", || intake.committed(commit, ledger));
        }
        let mut meter = mem::take(meter);
        let counts = meter.time("encode effects", || self.carry_out(operator));
        for (what, more) in counts {
            meter.count(what, more);
        }
        self.meter = meter;
    }

    fn carry_out(&mut self, operator: usize) -> [(&'static str, usize); 4] {
        let mut peer_bytes = 0;
        let mut receipt_bytes = 0;
        let mut receipted = 0;
        let mut agreed = 0;
        for effect in self.intakes[operator].effects() {
            match effect {
                Effect::ToPeer(to, message) => {
                    let note = codec::encode(&message);
                    peer_bytes += note.len();
                    self.notes[to.index()].push((OperatorId(operator as u8), note));
                }
                Effect::ToBidder(_, reply) => {
                    receipt_bytes += black_box(codec::encode(&reply)).len();
                    if let Reply::Receipt(receipt) = reply {
                        receipted += receipt.sheets.len();
                    }
                }
                Effect::ToLog(seal) => self.entries.push(Entry::Seal(seal)),
                Effect::Agreed(set) => agreed += set.sheets.len(),
                _ => {}
            }
        }
        [
            ("bytes to peers", peer_bytes),
            ("bytes to bidders", receipt_bytes),
            ("receipted", receipted),
            ("agreed", agreed),
        ]
    }

    /// Beats that bring no sheets. The log takes whatever it is given.
    fn idle(&mut self, beats: std::ops::Range<u32>) {
        for number in beats {
            for operator in 0..OPERATORS {
                self.beat(operator, number, &[]);
            }
            for entry in self.entries.drain(..) {
                self.ledger.apply(&entry).ok();
            }
            for intake in &mut self.intakes {
                let follow = || intake.ledger_changed(&self.ledger);
                self.meter.time("follow the log", follow);
            }
        }
    }
}

fn inspect(frame: &[u8], ledger: &Ledger) -> CheckedSheet {
    let sheet: Sheet = codec::decode_within(frame, LIST_BYTES_MAX).expect("a sheet");
    sheet.inspect(ledger).expect("a good sheet")
}

fn main() {
    let argument = |position, default| match std::env::args().nth(position) {
        Some(text) => text.parse::<u32>().expect("a number"),
        None => default,
    };
    let sheets_a_beat = argument(1, 350);
    let beats = argument(2, 400);
    let parties = argument(3, 640);
    let mut cluster = Cluster::new(ledger(parties));
    let mut random = StdRng::seed_from_u64(1);
    let mut delayed: [Vec<Bytes>; OPERATORS] = Default::default();
    for number in 0..beats {
        let mut frames = Vec::new();
        for version in number * sheets_a_beat..(number + 1) * sheets_a_beat {
            let party = fixtures::party(random.random_range(0..parties));
            let header = fixtures::header(shard(), party, version.into());
            frames.push(codec::encode(&fixtures::sheet(&cluster.ledger, header)));
        }
        for (operator, delayed) in delayed.iter_mut().enumerate() {
            let mut arrived = mem::take(delayed);
            for frame in &frames {
                if number + 1 < beats && random.random_ratio(1, 10) {
                    delayed.push(frame.clone());
                } else {
                    arrived.push(frame.clone());
                }
            }
            arrived.shuffle(&mut random);
            cluster.beat(operator, number, &arrived);
        }
    }
    cluster.idle(beats..beats + 4);

    let total = (sheets_a_beat * beats) as usize * OPERATORS;
    let Meter { mut times, counts } = mem::take(&mut cluster.meter);
    assert_eq!(counts["receipted"], total);
    times.insert("total", times.values().sum());
    for (step, time) in times {
        println!("{:9.3} µs {step}", time.as_secs_f64() * 1e6 / total as f64);
    }
    for (what, count) in counts {
        println!("{:9.3} {what}", count as f64 / total as f64);
    }

    for intake in &mut cluster.intakes {
        cluster.meter.time("seal", || intake.close(&cluster.ledger));
    }
    cluster.idle(beats + 4..beats + 10);
    assert_eq!(cluster.meter.counts["agreed"], total);
    let close: Duration = cluster.meter.times.values().sum();
    println!("the close takes each operator {:.1?}", close / 7);
}
