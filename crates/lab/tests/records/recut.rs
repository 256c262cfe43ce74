//! A worker that adopts a record must serve it in a form that bidders and auditors accept.

use super::BULKY;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::Reply;
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const CHEATER: OperatorId = OperatorId(0);

/// Gives its peers the true record, but with one byte moved from the first piece to the second. It
/// gives bidders no record.
struct Recut {
    is_recutting: bool,
    moved: Option<u8>,
}

impl Meddler for Recut {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        if insider.me != CHEATER {
            return vec![message];
        }
        match &mut message {
            Message::Reply(Reply::Record(..)) => return Vec::new(),
            Message::Note(Note::Records(RecordMessage::Piece(piece)))
                if self.is_recutting && !piece.answers_probe() && piece.shard.window.round == 0 =>
            {
                assert_eq!(piece.of, 2);
                let mut bytes = piece.bytes.to_vec();
                if piece.number == 0 {
                    self.moved = bytes.pop();
                } else {
                    bytes.splice(..0, self.moved);
                }
                piece.bytes = bytes.into();
                insider.confess("cut a record otherwise");
            }
            _ => {}
        }
        vec![message]
    }
}

/// Each honest operator replaces its worker's disk, once the one before has its records back. So at
/// most two are ever faulty. The staged run ends with an audit.
fn replace_every_disk_in_turn(seed: u64, is_recutting: bool) {
    let plan = Arbitrary {
        rounds: 24,
        auctions: 1,
        ..Arbitrary::default()
    };
    let workload = |interface: &_| {
        let first = Arbitrary {
            rounds: 1,
            auctions: 60,
            ..plan
        };
        let mut workload = first.generate(interface);
        workload.rounds = plan.rounds;
        workload
    };
    let mut scenario = Scenario::calm().deploying(BULKY, workload).unwrap();
    scenario.cheats.insert(CHEATER, Vec::new());
    scenario.meddlers.push(Box::new(move || {
        Box::new(Recut {
            is_recutting,
            moved: None,
        })
    }));

    let mut has_ended = false;
    let staged = stage(seed, scenario, async |cluster: &Cluster| {
        // The cheater is the nearest peer, so its offer is among the first three.
        let cheater = Node {
            operator: CHEATER,
            worker: Some(0),
        }
        .to_string();
        cluster.world.set_distances(move |from, to| {
            let is_near = from == cheater || to == cheater;
            Duration::from_millis(if is_near { 0 } else { 10 })
        });
        while cluster.history.facts().results.is_empty() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        // Until the ledger has forgotten round 0, whose record a new disk then fetches before it serves.
        cluster.world.sleep(Duration::from_secs(18)).await;
        for operator in (1..7).map(OperatorId) {
            let worker = Member::Node(Node {
                operator,
                worker: Some(0),
            });
            cluster.machine(&worker).wipe();
            cluster.boot(&worker);
            cluster.world.sleep(Duration::from_secs(4)).await;
            while !cluster.has_rejoined(operator).await {
                cluster.world.sleep(Duration::from_millis(100)).await;
            }
        }
        has_ended = true;
    })
    .unwrap();
    assert!(has_ended);
    let has_recut = staged.took("cheated: cut a record otherwise") > 0;
    assert_eq!(has_recut, is_recutting);
}

#[test]
fn a_record_that_a_cheater_cut_otherwise_can_still_be_audited() {
    replace_every_disk_in_turn(0, true);
}

/// The control.
#[test]
fn a_record_can_be_audited_after_every_disk_was_replaced() {
    replace_every_disk_in_turn(0, false);
}
