//! Garbled copies of a real log's entries and of its shards' records, given straight to what checks
//! them.
//!
//! A live cluster sends few of these, and each has many fields, so garbling its frames leaves most
//! untried.

use super::{garble::garbled, scenario, seeds, survive, within_memory};
use bulkhead_audit::PublicRecord;
use bulkhead_consensus::Final;
use bulkhead_host::Rng;
use bulkhead_primitives::codec;
use bulkhead_protocol::ledger::{Entry, Ledger};
use rand::SeedableRng;

const COPIES: usize = 40;

fn garble_record(record: &PublicRecord, random: &mut Rng) {
    let mut ledger = Ledger::new(record.genesis.statement.clone()).expect("it has a committee");
    for entry in record.log.iter().flat_map(Final::entries) {
        let (entry, before) = (
            codec::decode::<Entry>(entry).expect("nobody cheats"),
            ledger.clone(),
        );
        if ledger.apply(&entry).is_err() {
            continue;
        }
        for copy in (0..COPIES).filter_map(|_| garbled(&entry, random)) {
            let mut other = before.clone();
            let expected = if other.apply(&copy).is_ok() {
                &ledger
            } else {
                &before
            };
            assert!(other.snapshot() == expected.snapshot(), "{copy:?}");
        }
    }
    for shard in &record.shards {
        for copy in (0..COPIES)
            .filter_map(|_| garbled(shard, random))
            .collect::<Vec<_>>()
        {
            assert!(
                copy == *shard || copy.verify(&ledger, random).is_err(),
                "{copy:?}"
            );
        }
    }
}

#[test]
fn a_garbled_entry_or_record_is_refused_or_changes_nothing() {
    for seed in seeds(0..3) {
        for (record, _) in survive(seed, scenario(seed), async |_| ()).audits {
            within_memory(seed, || {
                garble_record(&record, &mut Rng::seed_from_u64(seed))
            });
        }
    }
}
