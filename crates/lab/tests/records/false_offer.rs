//! A cheater's offer of a record must not keep a worker from the honest peers that have it.

use super::{until_read, worker};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::record::{FIRST_PROBE, PIECE_BYTES, Piece};
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// It has state, so a worker computes a round only once it has the results of the round before.
const BUDGET: &str = include_str!("../../../../examples/budget.bh");
const CHEATERS: [OperatorId; 2] = [OperatorId(5), OperatorId(6)];

/// The cheaters compute rounds 0 and 1, and none after. They send no piece of a record, but for one
/// of zeros that claims to be the first of 256.
struct FalseOffer {
    is_offering: Arc<AtomicBool>,
}

impl Meddler for FalseOffer {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if CHEATERS.contains(&insider.me)
            && let Message::Note(Note::Records(RecordMessage::WantPiece(window, number))) = &message
            && let Peer::Operator(peer) = line.peer
        {
            if *number >= FIRST_PROBE && self.is_offering.load(Relaxed) {
                return vec![message];
            }
            if *number == 0 && self.is_offering.load(Relaxed) {
                let shard = window.shard(0);
                let piece = Piece {
                    shard,
                    number: 0,
                    of: 256,
                    bytes: vec![0; PIECE_BYTES].into(),
                };
                insider.confess("offered a long record");
                insider.tell(peer, shard, Note::Records(RecordMessage::Piece(piece)));
            }
            return Vec::new();
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        match &message {
            Message::Mpc(address, _)
                if CHEATERS.contains(&insider.me) && address.shard.window.round > 1 =>
            {
                Vec::new()
            }
            _ => vec![message],
        }
    }
}

/// Worker 0 is cut off from the other honest workers during round 1, and for `outage` after its
/// result. Gives how long round 2 takes once all seven can talk again.
fn wait_after_an_outage(seed: u64, outage: Duration, cheats: bool) -> Duration {
    let plan = Arbitrary {
        rounds: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(BUDGET, |interface| plan.generate(interface))
        .unwrap();
    for cheater in CHEATERS {
        scenario.cheats.insert(cheater, Vec::new());
    }
    let is_offering = Arc::<AtomicBool>::default();
    let shared = is_offering.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(FalseOffer {
            is_offering: shared.clone(),
        })
    }));

    let mut wait = Duration::MAX;
    let staged = stage(seed, scenario, async |cluster| {
        let world = &cluster.world;
        let victim = cluster.machine(&worker(0));
        let honest = [1, 2, 3, 4].map(|operator| cluster.machine(&worker(operator)));
        until_read(cluster, 0).await;
        world.sleep(Duration::from_secs(1)).await;
        for peer in &honest {
            world.cut(peer, &victim);
        }
        until_read(cluster, 1).await;
        world.sleep(outage).await;
        // The later that the offer comes, the longer it is waited for.
        is_offering.store(cheats, Relaxed);
        world.sleep(Duration::from_secs(5)).await;
        for peer in &honest {
            world.mend(peer, &victim);
        }
        let mended = world.elapsed();
        until_read(cluster, 2).await;
        wait = world.elapsed() - mended;
    })
    .unwrap();
    let has_offered = staged.took("cheated: offered a long record") > 0;
    assert_eq!(has_offered, cheats, "seed {seed}");
    println!("seed {seed}, outage {outage:?}: round 2 came {wait:?} after the network was whole");
    wait
}

#[test]
fn one_false_piece_does_not_hold_up_the_next_round() {
    for seed in 0..3 {
        assert!(wait_after_an_outage(seed, Duration::ZERO, true) < Duration::from_secs(60));
    }
}

#[test]
fn nor_does_it_after_a_longer_outage() {
    assert!(wait_after_an_outage(0, Duration::from_secs(10), true) < Duration::from_secs(60));
}

/// The control: the same cheaters, without the false offer.
#[test]
fn silent_cheaters_do_not_hold_up_the_next_round() {
    for (seed, outage_s) in [(0, 0), (1, 0), (2, 0), (0, 10)] {
        let outage = Duration::from_secs(outage_s);
        assert!(wait_after_an_outage(seed, outage, false) < Duration::from_secs(60));
    }
}
