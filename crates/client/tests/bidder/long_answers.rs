//! A bidder keeps answers unchecked until their head is certified. A cheater's may be very long.

use crate::{A_WHILE, exchange::*, test_with};
use bulkhead_client::Focus;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::Reply;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

const CHEATER: OperatorId = OperatorId(6);
const SHARDS: u16 = 32;
/// These take 16 MiB once they are decoded.
const CLAIMED_AUCTIONS: u32 = 1 << 20;

/// The most that the whole simulation holds, if the cheater is heard a while before the others.
fn peak_mib(claimed_auctions: u32) -> u64 {
    let setup = Setup {
        shards: SHARDS,
        ..Setup::default()
    };
    let run = || {
        test_with(setup, |exchange| async move {
            let hears_only_the_cheater = Arc::new(AtomicBool::new(true));
            let is_deaf = hears_only_the_cheater.clone();
            let lie: Lie = Arc::new(move |operator, reply| match reply {
                Reply::Results(excerpt) if operator == CHEATER && is_deaf.load(Relaxed) => {
                    let mut attestation = Box::new(excerpt.attestation);
                    attestation.head.statement.auctions = u32::MAX;
                    attestation.head.signatures.clear();
                    Some(Reply::Contents {
                        attestation,
                        auctions: (0..claimed_auctions).map(|it| (it, 0)).collect(),
                    })
                }
                Reply::Results(_) | Reply::Certified(_) if is_deaf.load(Relaxed) => None,
                reply => Some(reply),
            });
            let carrier = exchange.client_hearing(CARRIER, lie).await;
            let closing = async {
                exchange.admin.close(WINDOW).await;
                exchange.world.sleep(A_WHILE).await;
                hears_only_the_cheater.store(false, Relaxed);
            };
            let (published, ()) = futures::join!(carrier.results(WINDOW, &Focus::OWN), closing);
            assert_eq!(published.unwrap().shards.len(), usize::from(SHARDS));
        });
    };
    allocation_counter::measure(run).bytes_max >> 20
}

#[test]
fn one_cheater_cannot_leave_a_long_answer_for_every_shard() {
    let without = peak_mib(0);
    let with = peak_mib(CLAIMED_AUCTIONS);
    assert!(
        with < without + 256,
        "the simulation held {without} MiB, and {with} MiB with the long answers"
    );
}
