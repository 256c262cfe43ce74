//! A bidder keeps answers unchecked until their head is certified. A cheater's may be very long.

use crate::{A_WHILE, exchange::*, extracts::wait_for_close, test_with};
use bulkhead_client::Focus;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{
    bidder::{Answer, Part, Reply},
    extract::Extract,
};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

const CHEATER: OperatorId = OperatorId(6);
const SHARDS: u16 = 32;
/// These take 16 MiB once they are decoded.
const CLAIMED_AUCTIONS: u32 = 1 << 20;

/// The most that the whole simulation holds, if the cheater is heard a while before the others. `pace`
/// has every reply first, and may hold it back.
fn peak_mib(claimed_auctions: u32, pace: Flood) -> u64 {
    let setup = Setup {
        shards: SHARDS,
        ..Setup::default()
    };
    let run = || {
        test_with(setup, |exchange| async move {
            let hears_only_the_cheater = Arc::new(AtomicBool::new(true));
            let is_deaf = hears_only_the_cheater.clone();
            let lie: Lie = Arc::new(move |operator, reply| match reply {
                Reply::Results(mut answer) if operator == CHEATER && is_deaf.load(Relaxed) => {
                    answer.head.statement.auctions = u32::MAX;
                    answer.head.signatures.clear();
                    answer.parts[0].1.contents = (0..claimed_auctions).map(|it| (it, 0)).collect();
                    Some(Reply::Results(answer))
                }
                Reply::Results(_) | Reply::Certified(_) if is_deaf.load(Relaxed) => None,
                reply => Some(reply),
            });
            let lie = by_proofs(lie);
            let lie: Flood = Arc::new(move |operator, reply| Vec::from_iter(lie(operator, reply)));
            let machine = exchange.machine(CARRIER);
            let carrier = exchange
                .client_through(&machine, CARRIER, vec![pace, lie])
                .await;
            let closing = async {
                exchange.admin.close(WINDOW).await;
                exchange.world.sleep(A_WHILE).await;
                hears_only_the_cheater.store(false, Relaxed);
            };
            let (published, ()) = futures::join!(carrier.results(WINDOW, &Focus::OWN), closing);
            assert_eq!(published.unwrap().head.statement.window, WINDOW);
        });
    };
    allocation_counter::measure(run).bytes_max >> 20
}

/// The answer as if it spoke for this shard alone.
fn for_one_shard(answer: &Answer, shard: u16) -> Reply {
    Reply::Results(Box::new(Answer {
        absent: (0..SHARDS).filter(|other| *other != shard).collect(),
        parts: vec![(shard, Part::default())],
        ..answer.clone()
    }))
}

/// Each of the cheater's answers becomes one for every shard, with other replies between them.
fn one_by_one() -> Flood {
    Arc::new(|operator, reply| match &reply {
        Reply::Results(answer) if operator == CHEATER => {
            let spaced = |shard| [for_one_shard(answer, shard), Reply::Links(1)];
            (0..SHARDS).flat_map(spaced).collect()
        }
        _ => vec![reply],
    })
}

#[test]
fn one_cheater_cannot_leave_a_long_answer_for_every_shard() {
    let without = peak_mib(0, one_by_one());
    let with = peak_mib(CLAIMED_AUCTIONS, one_by_one());
    assert!(
        with < without + 256,
        "the simulation held {without} MiB, and {with} MiB with the long answers"
    );
}

/// The cheater's first answers for all shards arrive together, and it gives no others.
fn in_one_burst() -> Flood {
    let is_first = AtomicBool::new(true);
    Arc::new(move |operator, reply| match &reply {
        Reply::Results(answer) if operator == CHEATER => {
            let shards = if is_first.swap(false, Relaxed) {
                SHARDS
            } else {
                0
            };
            (0..shards).map(|it| for_one_shard(answer, it)).collect()
        }
        _ => vec![reply],
    })
}

#[test]
fn nor_by_sending_them_faster_than_they_are_read() {
    let without = peak_mib(0, in_one_burst());
    let with = peak_mib(CLAIMED_AUCTIONS, in_one_burst());
    assert!(
        with < without + 256,
        "the simulation held {without} MiB, and {with} MiB with the long answers"
    );
}

/// The same for a bidder that waits for extracts. The cheater gives one of this length for each
/// shard in turn, while the others are not heard.
fn peak_mib_with_extracts(extract_bytes: usize) -> u64 {
    let setup = Setup {
        shards: SHARDS,
        ..Setup::default()
    };
    let run = || {
        test_with(setup, |exchange| async move {
            let has_lied = Arc::new(AtomicBool::new(false));
            let noted = has_lied.clone();
            let world = exchange.world.clone();
            let deaf_until = world.now() + 3 * A_WHILE;
            let spread: Flood = Arc::new(move |operator, reply| match &reply {
                Reply::Extracts(answer) if operator == CHEATER && !noted.swap(true, Relaxed) => {
                    let spaced = |shard| {
                        let answer = Answer {
                            absent: (0..SHARDS).filter(|other| *other != shard).collect(),
                            parts: vec![(shard, Extract::TooLong)],
                            ..(**answer).clone()
                        };
                        [Reply::Extracts(answer.into()), Reply::Links(1)]
                    };
                    (0..SHARDS).flat_map(spaced).collect()
                }
                Reply::Extracts(_) if operator == CHEATER || world.now() < deaf_until => Vec::new(),
                _ => vec![reply],
            });
            let lengthen: Flood = Arc::new(move |operator, mut reply| {
                if let (CHEATER, Reply::Extracts(answer)) = (operator, &mut reply) {
                    answer.parts[0].1 = Extract::Whole(vec![0; extract_bytes].into());
                }
                vec![reply]
            });
            let machine = exchange.machine(CARRIER);
            let carrier = exchange.client_through(&machine, CARRIER, vec![spread, lengthen]);
            wait_for_close(&exchange, &carrier.await, WINDOW).await;
            assert!(has_lied.load(Relaxed));
        });
    };
    allocation_counter::measure(run).bytes_max >> 20
}

#[test]
fn nor_a_long_extract_for_every_shard() {
    let [without, with] = [0, 16 << 20].map(peak_mib_with_extracts);
    assert!(
        with < without + 256,
        "the simulation held {without} MiB, and {with} MiB with the long extracts"
    );
}
