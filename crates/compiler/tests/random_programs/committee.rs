//! Runs role programs on the real engine, with a model of the operators in which a bit is its own
//! share.
//!
//! Secret sharing and its proofs are tested where they live. What is at stake here is what the
//! *programs* make operators send and open, and in what order.

use super::central::RANDOM_WORD;
use bulkhead_compiler::{Compiled, Mechanism};
use bulkhead_engine::{Batch, ClearedAuction, Engine, Participant};
use bulkhead_language::ir::Op;
use bulkhead_mpc_core::{Layer, MpcBackend, PlaintextBackend, Shares, WhichCarry};
use bulkhead_primitives::{AuctionId, Digest, Outcome, Party, Window};
use bulkhead_workload::{ResultRow, Row, Workload};
use futures::FutureExt;
use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::{Arc, Mutex},
    task::Poll,
};

/// An operator's part of one exchange.
struct Message {
    to: usize,
    exchange: usize,
    bits: Vec<u64>,
}

#[derive(Default)]
struct Network {
    in_flight: Vec<Message>,
    /// By recipient and exchange.
    delivered: BTreeMap<(usize, usize), Vec<Vec<u64>>>,
}

struct Operator<'a> {
    own: usize,
    /// How many there are, and how many it waits for.
    size: (usize, usize),
    network: Arc<Mutex<Network>>,
    exchanges: usize,
    /// Every byte of every pad, except those of the bidders in `unpadded`, which are zero.
    pad: u8,
    unpadded: &'a [Party],
    /// All that it has seen in plaintext.
    seen: Vec<u64>,
}

impl Operator<'_> {
    async fn exchange(&mut self, bits: &[u64]) {
        let (exchange, (size, quorum)) = (self.exchanges, self.size);
        let network = || self.network.lock().expect("no test has panicked");
        network().in_flight.extend((0..size).map(|to| Message {
            to,
            exchange,
            bits: bits.to_vec(),
        }));
        poll_fn(|_| match network().delivered.get(&(self.own, exchange)) {
            Some(heard) if heard.len() >= quorum => {
                assert!(
                    heard.iter().all(|theirs| theirs == bits),
                    "operators diverge in exchange {exchange}"
                );
                Poll::Ready(())
            }
            _ => Poll::Pending,
        })
        .await;
        self.exchanges += 1;
        self.seen.push(bits.len() as u64);
    }

    fn pad_of(&self, party: Party) -> u8 {
        if self.unpadded.contains(&party) {
            0
        } else {
            self.pad
        }
    }

    async fn run(mut self, engine: &Engine, workload: Workload) -> (Vec<ResultRow>, Vec<u64>) {
        let (interface, mut lines, mut carries) = (engine.interface(), Vec::new(), Vec::new());
        for round in 0..workload.rounds {
            let first = lines.len();
            lines.extend(
                workload
                    .listings(round)
                    .iter()
                    .map(|listing| ResultRow::new(round, listing.auction)),
            );
            for stage in (0..).take(interface.stages.len()) {
                let mut batch = engine
                    .batch_of(
                        &workload,
                        Window {
                            deployment: 0,
                            round,
                            stage,
                        },
                    )
                    .expect("bids fit");
                // With two rounds, no key that is left over comes back.
                engine
                    .hand_out(std::mem::take(&mut carries), &mut batch.auctions)
                    .expect("the keys differ");
                for (input, bids) in batch.inputs.iter().enumerate() {
                    let hidden =
                        !bids.clear.is_empty() && is_only_a_hash(engine, &workload, &batch, input);
                    self.see(if hidden { &[] } else { &bids.clear });
                }
                let endings = engine
                    .clear(&batch, &mut self)
                    .await
                    .expect("a small batch clears");
                for ((auction, ClearedAuction { outcome, carry, .. }), line) in
                    batch.auctions.iter().zip(endings).zip(&mut lines[first..])
                {
                    self.see_outcome(&outcome);
                    self.see(&carry);
                    let unmask = |party, bytes: &mut [u8]| {
                        bytes
                            .iter_mut()
                            .for_each(|byte| *byte ^= self.pad_of(party))
                    };
                    line.record(
                        interface,
                        engine
                            .verdict(batch.window, auction, outcome, unmask)
                            .expect("results decode"),
                    );
                    carries.push(carry);
                }
            }
        }
        (lines, self.seen)
    }

    fn see_outcome(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Abort { guilty } => self.seen.push(guilty.to_word()),
            Outcome::Result { public, private } => {
                self.see(public);
                for (party, bytes) in private {
                    self.seen.push(party.to_word());
                    self.see(bytes);
                }
            }
        }
    }

    fn see(&mut self, bytes: &[u8]) {
        self.seen.push(bytes.len() as u64);
        self.seen.extend(bytes.iter().map(|&byte| u64::from(byte)));
    }
}

/// The hash in a commitment changes with the bid, and shows nothing of it while the nonce stays
/// sealed.
///
/// The compiler is not taken at its word: the plaintext part must be one hash long, and all of it
/// must change with the nonce, which it must not hold.
fn is_only_a_hash(engine: &Engine, workload: &Workload, batch: &Batch, input: usize) -> bool {
    let is_masked = |row: &Row| {
        let (Some(bid), Some(auction)) = (&row.words, batch.auctions.get(row.auction as usize))
        else {
            return true;
        };
        let seat = Participant {
            window: batch.window,
            auction: row.auction,
            parameters: &auction.parameters,
            party: row.party,
        };
        let [one, other] = [1, 2].map(|byte| {
            engine
                .prepare_words(&seat, input, row.slot, bid, &[byte; 32])
                .expect("a bid fits")
                .clear
        });
        let differs = |(one, other): (&[u8], &[u8])| one != other && one != [1; 4];
        one.len() == 32 && one.chunks(4).zip(other.chunks(4)).all(differs)
    };
    let mut rows = workload
        .rows
        .iter()
        .filter(|row| (row.round, row.input) == (batch.window.round, input));
    is_committed(engine.program(), input) && rows.all(is_masked)
}

fn is_committed(compiled: &Compiled, input: usize) -> bool {
    let mut statements = compiled.program.stages.iter().flatten();
    let gathering =
        statements.find(|it| matches!(it.op, Op::Input { input: which, .. } if which == input));
    gathering.is_some_and(|it| {
        it.results[2..]
            .iter()
            .all(|&column| compiled.mechanism(column) == Mechanism::Commitment)
    })
}

fn add_pad(pad: u8, to: &mut [u8]) {
    for byte in to {
        *byte ^= pad;
    }
}

impl MpcBackend for Operator<'_> {
    async fn exchange(&mut self, layer: Layer) -> bulkhead_mpc_core::Outcome {
        let outcome = PlaintextBackend::default().exchange(layer).await;
        let mut sent = outcome.revealed.clone();
        for output in outcome.outputs.iter().flatten() {
            sent.extend(&output.planes[0]);
        }
        Operator::exchange(self, &sent).await;
        self.seen.extend(&outcome.revealed);
        outcome
    }

    fn random(&mut self, _: &Digest, words: usize) -> Shares {
        Shares::public(vec![RANDOM_WORD; words])
    }

    fn add_output_pad(&mut self, recipient: Party, _: AuctionId, to: [&mut [u8]; 3]) {
        add_pad(self.pad_of(recipient), to[0]);
    }

    fn add_carry_pad(&mut self, _: WhichCarry, _: u64, to: [&mut [u8]; 3]) {
        add_pad(self.pad, to[0]);
    }
}

/// Each operator gets the bids in an order of its own. Then messages are delivered, and operators
/// run, at random.
fn run(
    engine: &Engine,
    workload: &Workload,
    size: (usize, usize),
    pad: u8,
    unpadded: &[Party],
    rng: &mut StdRng,
) -> Vec<(Vec<ResultRow>, Vec<u64>)> {
    let network = Arc::new(Mutex::default());
    let start = |own| {
        let mut arrived = workload.clone();
        arrived.rows.shuffle(rng);
        let operator = Operator {
            own,
            size,
            network: Arc::clone(&network),
            exchanges: 0,
            pad,
            unpadded,
            seen: Vec::new(),
        };
        Some(Box::pin(operator.run(engine, arrived)))
    };
    let mut running: Vec<_> = (0..size.0).map(start).collect();
    let (mut woken, mut finished): (Vec<usize>, _) = ((0..size.0).collect(), Vec::new());
    while finished.len() < size.0 {
        let mut links = network.lock().expect("no test has panicked");
        let events = links.in_flight.len() + woken.len();
        assert!(events > 0, "deadlock");
        let event = rng.random_range(..events);
        if let Some(place) = event.checked_sub(woken.len()) {
            let Message { to, exchange, bits } = links.in_flight.swap_remove(place);
            links
                .delivered
                .entry((to, exchange))
                .or_default()
                .push(bits);
            woken.push(to);
            continue;
        }
        drop(links);
        let operator = &mut running[woken.swap_remove(event)];
        if let Some(ending) = operator
            .as_mut()
            .and_then(|operator| operator.now_or_never())
        {
            *operator = None;
            finished.push(ending);
        }
    }
    finished
}

/// What the bidders learn from each operator of a whole committee.
pub fn results(engine: &Engine, workload: &Workload, rng: &mut StdRng) -> Vec<Vec<ResultRow>> {
    let committee = engine.interface().committee;
    let endings = run(
        engine,
        workload,
        (committee.size(), committee.quorum()),
        0xa5,
        &[],
        rng,
    );
    endings.into_iter().map(|(lines, _)| lines).collect()
}

/// Every size, opened bit, plaintext part of a bid, result and carry that an operator and these
/// bidders see.
///
/// A bit that flips when the others' pads do is masked by one of them. Its place is kept, and its
/// value is not.
pub fn view(
    engine: &Engine,
    workload: &Workload,
    bidders: &[Party],
    rng: &mut StdRng,
) -> Vec<(u64, u64)> {
    let [zeros, ones] =
        [0, 0xff].map(|pad| run(engine, workload, (1, 1), pad, bidders, rng).remove(0).1);
    assert_eq!(zeros.len(), ones.len());
    zeros
        .into_iter()
        .zip(ones)
        .map(|(zero, one)| (zero ^ one, zero & one))
        .collect()
}
