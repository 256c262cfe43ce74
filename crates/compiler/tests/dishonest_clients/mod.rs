//! A client that sends arbitrary bits gets nothing that an honest client could not have had.
//!
//! For each random program, a search runs the central program on every honest bid that one carrier
//! could make. Whatever bytes that carrier then sends, the compiled protocol must give one of those
//! results. `PROGRAMS=20000 cargo test --test all dishonest_clients -- --nocapture` tries more
//! programs.

mod generator;

use bulkhead_compiler::{Compiled, Options, compile};
use bulkhead_engine::{Auction, Batch, Bids, Engine, Opening, Participant, PreparedBid};
use bulkhead_language::{
    interpreter::{self, Bid, Verdict},
    ir::Op,
};
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::{Party, Window};
use futures::FutureExt;
use generator::Drawn;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeSet, sync::Arc};

const RIVAL: Party = Party { role: 0, number: 0 };
const CHEATER: Party = Party { role: 0, number: 1 };
/// How many strings of bytes are sent to each program, each in an auction of its own.
const FORGERIES: u32 = 64;

/// All of an auction but the cheater's bid.
struct Setting {
    parameters: Vec<u64>,
    /// An input with one bid has no rival, and only slot 0.
    rival: Option<Vec<u64>>,
    slot: u8,
}

#[test]
fn whatever_a_client_sends_is_what_some_honest_bid_gives() {
    let programs = std::env::var("PROGRAMS").map_or(600, |count| count.parse().unwrap());
    let mut broken = Vec::new();
    let mut computing = 0;
    let mut claiming = 0;
    let mut committing = 0;
    for seed in 0..programs + programs / 2 {
        let drawn = generator::draw(seed, seed >= programs);
        let compiled = match compile(&drawn.source, Options::default()) {
            Ok(compiled) => compiled,
            // Nothing can be computed on a commitment, so such a program needs all its work to
            // move.
            Err(errors) if drawn.is_committed && errors[0].code == "no-mechanism" => continue,
            Err(errors) => panic!("seed {seed}:\n{}\n{errors:?}", drawn.source),
        };
        let moved = &compiled.senders[0].statements;
        if moved
            .iter()
            .any(|statement| matches!(statement.op, Op::Claim(_)))
        {
            claiming += 1;
        } else if !moved.is_empty() {
            computing += 1;
        }
        committing += usize::from(drawn.is_committed);
        if let Some(result) = impossible_result(&drawn, compiled, &mut StdRng::seed_from_u64(seed))
        {
            broken.push(format!(
                "seed {seed}: no honest bid gives {result}\n{}",
                drawn.source
            ));
        }
    }
    println!(
        "senders compute in {computing} programs, claim in {claiming} and commit in {committing}"
    );
    assert!(
        broken.is_empty(),
        "{} programs can be cheated. The first, {}",
        broken.len(),
        broken[0]
    );
    assert!(
        computing >= 20 && claiming >= 20 && committing >= 10,
        "too little was reached"
    );
}

fn impossible_result(drawn: &Drawn, compiled: Compiled, rng: &mut StdRng) -> Option<String> {
    let interface = compiled.interface();
    let is_single = interface.is_single(&interface.inputs[0]);
    let bids = honest_bids(drawn);
    let rival = bids[rng.random_range(..bids.len())].clone();
    let setting = Setting {
        parameters: vec![CHEATER.to_word(), rng.random_range(0..4)],
        rival: if is_single { None } else { Some(rival) },
        slot: if is_single { 0 } else { rng.random_range(0..4) },
    };
    let possible = honest_results(drawn, &setting, &bids);
    let engine = Engine::new(Arc::new(compiled));
    forged_results(&engine, drawn, &setting, rng)
        .into_iter()
        .find(|result| !possible.contains(result))
}

/// The columns of every value of the bid's type. They are written out here, so that a mistake in the
/// product's idea of a valid value cannot make a forgery pass for honest.
fn honest_bids(drawn: &Drawn) -> Vec<Vec<u64>> {
    // A tag and a payload, which is zero where there is none.
    let values_of_d: &[[u64; 2]] = if drawn.has_enums {
        &[[0, 0], [1, 0], [2, 0], [1, 1]]
    } else {
        &[[0, 0], [1, 0], [1, 1], [1, 2], [1, 3]]
    };
    let mut bids = Vec::new();
    for word in 0..4 {
        for [tag, payload] in values_of_d {
            for bits in 0..1 << 5 {
                let a = bits & 3;
                let b = bits >> 2 & 3;
                let c = bits >> 4;
                bids.push(vec![a, b, c, *tag, *payload, word]);
            }
        }
    }
    bids
}

fn honest_results(drawn: &Drawn, setting: &Setting, bids: &[Vec<u64>]) -> BTreeSet<String> {
    let central = bulkhead_language::lower(&drawn.meaning).unwrap();
    let mut results = BTreeSet::new();
    for words in bids {
        let mut standing = Vec::new();
        if let Some(words) = &setting.rival {
            standing.push(Bid {
                input: 0,
                party: RIVAL,
                slot: 0,
                words,
            });
        }
        standing.push(Bid {
            input: 0,
            party: CHEATER,
            slot: setting.slot,
            words,
        });
        let mut auction = interpreter::Auction::new(&central, 0, &setting.parameters, None);
        results.insert(public(
            auction
                .stage(&standing, &[], &mut || 0)
                .expect("its lists are short"),
        ));
    }
    results
}

fn forged_results(
    engine: &Engine,
    drawn: &Drawn,
    setting: &Setting,
    rng: &mut StdRng,
) -> Vec<String> {
    let window = Window::first(0);
    let mut bids = Bids::default();
    let mut auctions = Vec::new();
    for number in 0..FORGERIES {
        auctions.push(Auction {
            number,
            parameters: setting.parameters.clone(),
            ..Auction::default()
        });
        bids.counts.push(0);
        if let Some(words) = &setting.rival {
            let seat = Participant {
                window,
                auction: number,
                parameters: &setting.parameters,
                party: RIVAL,
            };
            add(
                &mut bids,
                RIVAL,
                0,
                engine.prepare_words(&seat, 0, 0, words, &[7; 32]).unwrap(),
            );
        }
        let sizes = engine.sizes(0);
        let sealed: Vec<u8> = (0..sizes.ciphertext_bytes).map(|_| rng.random()).collect();
        let mut clear: Vec<u8> = (0..sizes.plaintext_bytes).map(|_| rng.random()).collect();
        if drawn.is_committed && !sealed.is_empty() {
            // A false commitment would only have the bid dropped.
            let opening = Opening {
                input: 0,
                sender: CHEATER,
                slot: setting.slot,
                honest: true,
                bytes: &sealed,
            };
            clear = opening.hash(window, number).to_vec();
        }
        add(
            &mut bids,
            CHEATER,
            setting.slot,
            PreparedBid { clear, sealed },
        );
    }

    let batch = Batch {
        window,
        auctions,
        inputs: vec![bids],
    };
    let endings = engine
        .clear(&batch, &mut PlaintextBackend::new(0))
        .now_or_never()
        .unwrap()
        .unwrap();
    let mut results = Vec::new();
    for (auction, ending) in batch.auctions.iter().zip(endings) {
        results.push(public(
            engine
                .verdict(window, auction, ending.outcome, |_, _| ())
                .unwrap(),
        ));
    }
    results
}

/// Adds a bid to the last auction. Each sealed bit is its own share.
fn add(bids: &mut Bids, sender: Party, slot: u8, prepared: PreparedBid) {
    *bids.counts.last_mut().unwrap() += 1;
    bids.senders.push(sender);
    bids.slots.push(slot);
    bids.clear.extend(prepared.clear);
    bids.sealed[0].extend(prepared.sealed);
    let length = bids.sealed[0].len();
    for plane in &mut bids.sealed {
        plane.resize(length, 0);
    }
}

fn public(verdict: Verdict) -> String {
    match verdict {
        Verdict::Result { public, .. } => serde_json::Value::from(public).to_string(),
        Verdict::Abort { guilty } => panic!("no drawn program aborts, and this names {guilty:?}"),
    }
}
