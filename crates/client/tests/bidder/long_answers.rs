//! A bidder keeps answers unchecked until their head is certified. A cheater's may be very long.

use crate::{A_WHILE, exchange::*, test_with};
use bulkhead_client::Focus;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::Reply;
use parking_lot::Mutex;
use std::collections::BTreeMap;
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
            assert_eq!(published.unwrap().shards.len(), usize::from(SHARDS));
        });
    };
    allocation_counter::measure(run).bytes_max >> 20
}

#[test]
fn one_cheater_cannot_leave_a_long_answer_for_every_shard() {
    let as_they_come: Flood = Arc::new(|_, reply| vec![reply]);
    let without = peak_mib(0, as_they_come.clone());
    let with = peak_mib(CLAIMED_AUCTIONS, as_they_come);
    assert!(
        with < without + 256,
        "the simulation held {without} MiB, and {with} MiB with the long answers"
    );
}

/// The cheater's first answers for all shards arrive together, and it gives no others.
fn in_one_burst() -> Flood {
    let held = Mutex::new(Some(BTreeMap::new()));
    Arc::new(move |operator, reply| match &reply {
        Reply::Results(excerpt) if operator == CHEATER => {
            let mut held = held.lock();
            if let Some(answers) = &mut *held {
                answers.insert(excerpt.attestation.cleared.shard, reply);
            }
            let all = held.take_if(|answers| answers.len() == usize::from(SHARDS));
            all.into_iter().flat_map(BTreeMap::into_values).collect()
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
