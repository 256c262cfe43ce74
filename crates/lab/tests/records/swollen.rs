//! A false record must not take more memory than the worker has.

use super::{LANE, until_read, worker};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Shard, codec};
use bulkhead_protocol::record::{FIRST_PROBE, PIECE_BYTES, Piece, Record};
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const CHEATER: OperatorId = OperatorId(6);
const MEMORY_MIB: u64 = 512;
const PIECES: u32 = 256;
/// Each is one zero on the wire, and 24 bytes once it is decoded.
const EMPTY_BOOKS: u64 = 48_000_000;

#[derive(Clone, Copy)]
enum Lie {
    /// The true publication, no seals, and then only empty books.
    NoSeals,
    /// The true publication and seals, and then only empty books.
    TrueOpening,
}

/// Says that the record is long, and pads it with zeros.
struct Swell(Option<Lie>);

impl Swell {
    fn false_piece(shard: Shard, number: u32, start: &[u8]) -> Note {
        let mut bytes = vec![0; PIECE_BYTES];
        bytes[..start.len()].copy_from_slice(start);
        Note::Records(RecordMessage::Piece(Piece {
            shard,
            number,
            of: PIECES,
            bytes: bytes.into(),
        }))
    }
}

impl Meddler for Swell {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if insider.me == CHEATER
            && let Message::Note(Note::Records(RecordMessage::WantPiece(
                window,
                number @ 1..FIRST_PROBE,
            ))) = &message
            && let Peer::Operator(peer) = line.peer
        {
            let shard = window.shard(0);
            insider.tell(peer, shard, Self::false_piece(shard, *number, &[]));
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
        let Message::Note(Note::Records(RecordMessage::Piece(piece))) = &message else {
            return vec![message];
        };
        if insider.me != CHEATER || piece.answers_probe() {
            return vec![message];
        }
        let record = Record::decode(&piece.bytes).unwrap();
        let seals = match self.0 {
            None => return Vec::new(),
            Some(Lie::NoSeals) => Vec::new(),
            Some(Lie::TrueOpening) => record.seals,
        };
        tracing::info!(path = "swollen-record");
        let start = codec::encode(&(record.publication, seals, record.struck, EMPTY_BOOKS));
        vec![Message::Note(Self::false_piece(piece.shard, 0, &start))]
    }
}

/// The most that the whole cluster holds at once, if worker 0 hears no honest worker from before
/// the last close until two seconds after its result. The true record has a few kilobytes.
fn peak_mib(lie: Option<Lie>) -> u64 {
    let plan = Arbitrary::default();
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| plan.generate(interface))
        .unwrap();
    scenario.policy.memory_mib = MEMORY_MIB;
    scenario.cheats.insert(CHEATER, Vec::new());
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Swell(lie))));
    let script = async |cluster: &Cluster| {
        let victim = cluster.machine(&worker(0));
        let honest = [1, 2, 3, 4, 5].map(|operator| cluster.machine(&worker(operator)));
        until_read(cluster, 0).await;
        cluster.world.sleep(Duration::from_secs(1)).await;
        for peer in &honest {
            cluster.world.cut(peer, &victim);
        }
        until_read(cluster, 1).await;
        cluster.world.sleep(Duration::from_secs(2)).await;
        for peer in &honest {
            cluster.world.mend(peer, &victim);
        }
        cluster.world.sleep(Duration::from_secs(20)).await;
    };
    // The bidders would end the run before the worker has its record.
    let script = async |cluster: &Cluster| {
        let bidder = loop {
            if let Some(Member::Bidder(bidder)) = cluster.members().pop() {
                break Member::Bidder(bidder);
            }
            cluster.world.sleep(Duration::from_millis(10)).await;
        };
        cluster.machine(&bidder).pause();
        script(cluster).await;
        cluster.machine(&bidder).resume();
    };
    let measured = allocation_counter::measure(|| {
        let staged = stage(0, scenario, script).unwrap();
        assert!(staged.took("record-adopted") > 0);
        assert_eq!(staged.took("swollen-record") > 0, lie.is_some());
    });
    measured.bytes_max >> 20
}

#[test]
fn a_false_record_takes_no_more_than_the_true_one() {
    let without = peak_mib(None);
    for lie in [Lie::NoSeals, Lie::TrueOpening] {
        let with = peak_mib(Some(lie));
        assert!(
            with < without + 32,
            "the cluster held {without} MiB, and {with} MiB with the false record"
        );
    }
}
