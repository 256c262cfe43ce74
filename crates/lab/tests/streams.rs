//! With wide gates, a round takes only as many streams as its bids fill.
//!
//! Every staged run also checks each result against the central program, and that no mask covers
//! two values.

use bulkhead_compiler::Network;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{LANE, Scenario, Staged, stage},
};
use bulkhead_mpc_core::TripleLayout;
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, Row};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const APART: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};
const STREAMS: u8 = 3;
const STREAM_BIDS_MIN: u32 = 10;

/// For each round, the streams on which any operator has sent a vector.
type StreamsByRound = BTreeMap<u64, BTreeSet<u8>>;

struct Watch(Arc<Mutex<StreamsByRound>>);

impl Meddler for Watch {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Mpc(_, MpcMessage::Vector { name, .. }) = &message {
            self.0
                .lock()
                .entry(name.shard.window.round)
                .or_default()
                .insert(name.stream);
        }
        vec![message]
    }
}

/// Plays a round for each number, with at most so many bids. Gives how many streams each round
/// took.
fn play(network: Network, bids: &[usize]) -> (Vec<usize>, Staged) {
    let plan = Arbitrary {
        rounds: bids.len() as u64,
        auctions: 12,
        members: 6,
        ..Arbitrary::default()
    };
    let thinned = |interface: &_| {
        let mut workload = plan.generate(interface);
        // The bids that are kept are spread over the auctions.
        workload
            .rows
            .sort_by_key(|row| (row.input, row.slot, row.party, row.auction));
        let mut left = bids.to_vec();
        workload.rows.retain(|row| {
            let left = &mut left[row.round as usize];
            let is_kept = *left > 0;
            *left = left.saturating_sub(1);
            is_kept
        });
        workload
    };
    let mut scenario = Scenario::calm()
        .deploying_on(network, LANE, thinned)
        .unwrap();
    let program = &mut scenario.exchange_mut().program;
    program.shape = TripleLayout::new(STREAMS, 3).unwrap();
    program.stream_bids_min = STREAM_BIDS_MIN;
    let seen = Arc::<Mutex<StreamsByRound>>::default();
    let shared = seen.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Watch(shared.clone()))));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    let seen = seen.lock();
    (
        (0..plan.rounds).map(|round| seen[&round].len()).collect(),
        staged,
    )
}

#[test]
fn a_small_round_takes_one_stream_and_finds_its_products_ready() {
    let (streams, staged) = play(APART, &[19, 19]);
    assert_eq!(streams, [1, 1]);
    assert_eq!(staged.took("joint-pool-dry"), 0);
}

/// A stream that sits out a round must go on where it stopped before.
#[test]
fn rounds_of_changing_size_go_on_in_one_stock() {
    let (streams, staged) = play(APART, &[60, 19, 29, 60]);
    assert_eq!(streams, [3, 1, 2, 3]);
    assert!(staged.took("stock-continued") >= 3 * 7);
}

#[test]
fn narrow_gates_take_every_stream() {
    let (streams, _) = play(Network::default(), &[29]);
    assert_eq!(streams, [3]);
}

/// Its result and its carry come last, and must still be found in their places.
#[test]
fn a_crowded_auction_in_a_stream_of_its_own_keeps_its_place_in_every_stage() {
    const TWO_STAGES: &str = "
        committee 7 tolerating 2;
        family Carrier;
        program two_stages() {
            stage first;
            input early: [u8] from Carrier {read: sender, trust: sender};
            let early = endorse early to {trust: all};
            stage second;
            input late: [u8] from Carrier {read: sender, trust: sender};
            let late = endorse late to {trust: all};
            output least to all = declassify early.concat(late).min() to {read: all};
        }";
    const CROWDED: u32 = 3;
    let crowded = |interface: &_| {
        let plan = Arbitrary {
            rounds: 1,
            auctions: 300,
            members: 6,
            ..Arbitrary::default()
        };
        let mut workload = plan.generate(interface);
        workload.rows.retain(|row| row.auction < 10);
        let senders = (0..2).flat_map(|input| (0..plan.members).map(move |it| (input, it)));
        for (input, number) in senders {
            workload.rows.extend((plan.slots..100).map(|slot| Row {
                round: 0,
                auction: CROWDED,
                input,
                party: Party { role: 0, number },
                slot,
                version: 1,
                at_ms: 0,
                words: Some([u64::from(slot) + 100].into()),
            }));
        }
        workload
    };
    let mut scenario = Scenario::calm()
        .deploying_on(APART, TWO_STAGES, crowded)
        .unwrap();
    let program = &mut scenario.exchange_mut().program;
    program.shape = TripleLayout::new(STREAMS, 3).unwrap();
    program.stream_bids_min = STREAM_BIDS_MIN;
    stage(0, scenario, async |_| {}).unwrap();
}
