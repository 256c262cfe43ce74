//! Cheaters that send the true record slowly must cost a time that does not grow with the record.

use super::{BULKY, until_read, worker};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const CHEATERS: [u8; 2] = [0, 1];
const VICTIM: u8 = 6;
const DRIP: Duration = Duration::from_millis(1_900);

/// Sends the first piece at once, and each further one a drip after the one before.
struct Drip;

impl Meddler for Drip {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Note(Note::Records(RecordMessage::Piece(piece))) = &message else {
            return vec![message];
        };
        if !CHEATERS.contains(&insider.me.0) || piece.number == 0 || piece.answers_probe() {
            return vec![message];
        }
        assert!(piece.of >= 8, "the record has only {} pieces", piece.of);
        tracing::info!(path = "dripped-piece");
        // Pieces are asked for four at a time.
        let delay = insider.host.sleep(DRIP * ((piece.number - 1) % 4 + 1));
        let line = line.clone();
        let send = async move {
            delay.await;
            line.send(&message);
        };
        insider.host.spawn(send).detach();
        Vec::new()
    }
}

#[test]
fn two_cheaters_that_drip_a_long_record_hold_a_new_disk_up_for_seconds() {
    let workload = |interface: &_| {
        let first = Arbitrary {
            rounds: 1,
            auctions: 400,
            ..Arbitrary::default()
        };
        let mut workload = first.generate(interface);
        workload.rounds = 16;
        workload
    };
    let mut scenario = Scenario::calm().deploying(BULKY, workload).unwrap();
    for cheater in CHEATERS {
        scenario.cheats.insert(OperatorId(cheater), Vec::new());
    }
    scenario.meddlers.push(Box::new(|| Box::new(Drip)));

    let mut wait = Duration::MAX;
    let script = async |cluster: &Cluster| {
        let world = &cluster.world;
        // The cheaters are the nearest peers, so theirs are the first offers.
        let near = CHEATERS.map(|cheater| worker(cheater).name());
        world.set_distances(move |from, to| {
            let is_near = near.iter().any(|name| name == from || name == to);
            Duration::from_millis(if is_near { 0 } else { 10 })
        });
        // By now the ledger has forgotten round 0, so a new disk cannot compute it again.
        until_read(cluster, 6).await;
        cluster.machine(&worker(VICTIM)).wipe();
        cluster.boot(&worker(VICTIM));
        while !world.paths().contains_key("dripped-piece") {
            world.sleep(Duration::from_millis(10)).await;
        }
        let start = world.elapsed();
        while !cluster.has_rejoined(OperatorId(VICTIM)).await {
            world.sleep(Duration::from_millis(100)).await;
        }
        wait = world.elapsed() - start;
    };
    stage(0, scenario, script).unwrap();
    assert!(wait < 5 * DRIP, "the new disk was whole after {wait:?}");
}
