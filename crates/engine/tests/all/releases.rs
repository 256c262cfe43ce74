//! What the operators get to see, and what they do with a bid or a batch that is not as it should
//! be.

use crate::{
    examples::{engine, rule},
    scattered::Scattered,
};
use bulkhead_engine::{Batch, ClearedAuction, Engine, Error, Participant};
use bulkhead_primitives::{Outcome, Party, Window};
use bulkhead_workload::{Tidewater, Workload};
use futures::executor::block_on;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const WINDOW: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};

fn round(name: &str) -> (Engine, Workload, Batch) {
    let engine = engine(&rule(name), false);
    let workload = Tidewater {
        auctions: 8,
        bids: 30,
        ..Tidewater::default()
    }
    .generate(engine.interface())
    .unwrap();
    let batch = engine.batch_of(&workload, WINDOW).unwrap();
    (engine, workload, batch)
}

fn clear(engine: &Engine, batch: &Batch) -> (Vec<ClearedAuction>, Scattered) {
    let mut mpc = Scattered::new(0);
    (block_on(engine.clear(batch, &mut mpc)).unwrap(), mpc)
}

fn public(cleared: &ClearedAuction) -> &[u8] {
    let Outcome::Result { public, .. } = &cleared.outcome else {
        panic!("{cleared:?}")
    };
    public
}

#[test]
fn other_prices_with_the_same_winners_look_the_same_until_the_masked_outputs() {
    let (engine, mut workload, batch) = round("lane");
    // The same amount on every linehaul and every reserve changes what is paid, and nobody's rank.
    workload
        .rows
        .iter_mut()
        .flat_map(|row| &mut row.words)
        .for_each(|words| words[0] += 12_345);
    let [mut before, mut after] = [batch, engine.batch_of(&workload, WINDOW).unwrap()]
        .map(|batch| clear(&engine, &batch).1.transcript);
    let (masked_before, masked_after) = (before.pop().unwrap(), after.pop().unwrap());
    assert_eq!(before, after);
    assert_eq!(masked_before.0, masked_after.0);
    assert_ne!(masked_before.1, masked_after.1);
}

#[test]
fn nothing_is_computed_or_opened_for_an_auction_that_its_shipper_aborts() {
    let (engine, _, mut batch) = round("lane");
    for auction in &mut batch.auctions {
        auction
            .equivocators
            .push(Party::from_word(auction.parameters[0]));
    }
    let (endings, mpc) = clear(&engine, &batch);
    assert_eq!(mpc.transcript, []);
    for (ending, auction) in endings.iter().zip(&batch.auctions) {
        assert_eq!(
            ending.outcome,
            Outcome::Abort {
                guilty: auction.equivocators[0]
            }
        );
    }
}

#[test]
fn an_equivocators_commitments_stay_sealed() {
    let (engine, _, mut batch) = round("tender");
    let cheater = batch.inputs[0].senders[0];
    batch.auctions[0].equivocators.push(cheater);
    let (endings, mpc) = clear(&engine, &batch);
    let openings = engine.openings(public(&endings[0])).unwrap();
    assert!(!openings.is_empty() && openings.iter().all(|opening| opening.sender != cheater));
    let published: usize = endings
        .iter()
        .map(|ending| engine.openings(public(ending)).unwrap().len())
        .sum();
    assert_eq!(
        mpc.transcript[0].0,
        (published * engine.sizes(0).ciphertext_bytes).div_ceil(8)
    );
}

#[test]
fn a_bid_that_does_not_match_its_commitment_is_dropped_and_anyone_can_check() {
    let (engine, _, mut batch) = round("tender");
    batch.inputs[0].sealed[0][..4].fill(0);
    let (endings, _) = clear(&engine, &batch);
    let (outputs, openings) = (
        engine.public(public(&endings[0])).unwrap(),
        engine.openings(public(&endings[0])).unwrap(),
    );
    assert_ne!(outputs["price"], 0);
    assert_eq!(
        outputs["book"].as_array().unwrap().len(),
        openings.len() - 1
    );

    let commitments = batch.inputs[0]
        .clear
        .chunks(engine.sizes(0).plaintext_bytes);
    for (place, (opening, clear)) in openings.into_iter().zip(commitments).enumerate() {
        assert_eq!(opening.honest, place > 0);
        assert!(engine.check_opening(WINDOW, 0, &opening, clear));
        let framed = bulkhead_engine::Opening {
            honest: !opening.honest,
            ..opening
        };
        assert!(!engine.check_opening(WINDOW, 0, &framed, clear));
        let copied = bulkhead_engine::Opening {
            honest: true,
            ..opening
        };
        assert!(!engine.check_opening(WINDOW, 1, &copied, clear));
    }
}

/// Peers see how much an operator prepares. Here the work follows a released value, which in a
/// rehearsal would come from the operator's own shares.
#[test]
fn what_a_rehearsal_asks_for_does_not_depend_on_shares() {
    let source = "committee 7 tolerating 2;
        family Carrier;
        program gated() {
            input offers: [{ open: bool, price: u32 }] from Carrier {read: sender, trust: sender};
            let offers = endorse offers to {trust: all};
            let shown = offers.map(|offer| { open: declassify offer.open to {read: all}, price: offer.price });
            let lowest = shown.group_by(|offer| offer.open).map(|(_, alike)| alike.map(|it| it.price).min().or(0));
            output total to all = declassify lowest.sum() to {read: all};
        }";
    let engine = engine(source, false).with_shape(bulkhead_engine::CostModel::WIDEST);
    let plan = bulkhead_workload::Arbitrary {
        rounds: 1,
        auctions: 40,
        members: 9,
        ..Default::default()
    };
    let batch = engine
        .batch_of(&plan.generate(engine.interface()), WINDOW)
        .unwrap();
    let mut other_shares = batch.clone();
    other_shares.inputs[0].sealed[0].fill(0xff);
    let size = bulkhead_engine::RoundSize::of(&batch);
    let usage = engine.usage_of(batch, size).unwrap();
    assert_eq!(Some(usage), engine.usage_of(other_shares, size));
}

#[test]
fn a_table_of_the_wrong_length_is_refused() {
    let (engine, _, batch) = round("lane");
    let spoilers: [fn(&mut Batch); 4] = [
        |batch| batch.inputs[1].counts[0] += 1,
        |batch| batch.inputs[1].sealed[2].push(0),
        |batch| drop(batch.inputs.pop()),
        |batch| batch.auctions[0].carry = vec![255; 3],
    ];
    for spoil in spoilers {
        let mut batch = batch.clone();
        spoil(&mut batch);
        assert!(matches!(
            block_on(engine.clear(&batch, &mut Scattered::new(0))),
            Err(Error::Malformed(_))
        ));
    }
}

#[test]
fn no_bytes_make_a_bidder_panic() {
    let mut rng = StdRng::seed_from_u64(0);
    for name in ["capacity", "tender"] {
        let (engine, _, batch) = round(name);
        let seat = Participant {
            window: WINDOW,
            auction: 0,
            parameters: &batch.auctions[0].parameters,
            party: Party::from_word(0),
        };
        let mut refused = 0;
        for _ in 0..5_000 {
            let byte = |_| {
                if rng.random_bool(0.05) {
                    255
                } else {
                    rng.random_range(0..8u8).saturating_sub(4)
                }
            };
            let bytes: Vec<u8> = (0..40).map(byte).collect();
            refused += [engine.public(&bytes), engine.finish(&seat, &bytes)]
                .iter()
                .filter(|read| read.is_err())
                .count();
        }
        assert!(refused > 0);
    }
}
