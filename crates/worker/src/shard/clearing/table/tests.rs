use super::*;
use crate::shard::clearing::shuffle::outbox::Splitter;
use bulkhead_intake::KeptSheet;
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{Committee, Digest};
use bulkhead_protocol::{fixtures::*, sheet::CheckedSheet};
use bulkhead_simulator::Simulation;

#[test]
fn batches_depend_on_the_agreed_set_alone() {
    let ledger = ledger(1);
    let program = &ledger.deployments()[0].program;
    let routing = ledger.deployments()[0].routing(0).unwrap();
    let window = Window::first(0);
    let offer = |auction, number, version| {
        let mut header = header(window.shard(0), party(number), version);
        header.bids[0].auction = auction;
        CheckedSheet::from_own_disk(sheet(&ledger, header), ledger.roster().genesis())
    };
    let mut agreed = vec![
        offer(0, 1, 1),
        offer(0, 0, 1),
        offer(0, 1, 2),
        offer(1, 2, 1),
        offer(3, 0, 1),
    ];
    // Amendments enough for several parts, and an equivocation that lies among the oldest of
    // them.
    agreed.extend((3..40).map(|version| offer(0, version as u32 % 3, version)));
    let mut twin = header(window.shard(0), party(2), 5);
    twin.salt = [1; 16];
    agreed.push(CheckedSheet::from_own_disk(
        sheet(&ledger, twin),
        ledger.roster().genesis(),
    ));
    let batches = |held: Vec<CheckedSheet>, room_bytes| {
        let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(0);
        let mut table = Table::new(
            program,
            program.first_sharding(),
            Arc::new(PadCache::new(seeds.into(), 0)),
            room_bytes,
            Spool::in_memory(),
        );
        // A sibling that has restarted since had sent some of the same sheets.
        let ended = StreamId([1; 16]);
        let whole = StreamId([2; 16]);
        for (stream, sheets) in [(ended, &held[..9]), (whole, &held[..])] {
            let mut splitter = Splitter::new(1, Default::default(), Spool::in_memory());
            for three in sheets.chunks(3) {
                for sheet in three {
                    let sheet = KeptSheet::new(sheet.clone(), 1, &Spool::in_memory());
                    splitter.add(&sheet, &routing).unwrap();
                }
                for (_, bytes) in splitter.take_all() {
                    table.add(Page { stream, bytes }).unwrap();
                }
            }
        }
        let mut left_out = Vec::new();
        for (number, sheet) in (0..).zip(&held) {
            if agreed.iter().all(|it| it.id() != sheet.id()) {
                left_out.push(number);
            }
        }
        let manifest = Manifest {
            stream: whole,
            pages: held.len().div_ceil(3) as u32,
            left_out,
        };
        let table = table.settle(&[manifest]).unwrap();
        let counted = table.counted();
        let participation =
            Simulation::new(0).run(async move |world| counted.participation(&world.host()).await);
        assert_eq!(
            participation.unwrap().0,
            [
                (party(0), vec![0, 3]),
                (party(1), vec![0]),
                (party(2), vec![0, 1])
            ]
        );
        let auctions = (0..AUCTIONS)
            .map(|number| Auction {
                number,
                ..Auction::default()
            })
            .collect();
        let lots = table
            .deal(auctions, &BTreeSet::new(), 2, |_| 2, 1 << 28, |_| 0)
            .into_iter()
            .flatten();
        let mut batches = Vec::new();
        for lot in lots {
            let mut batch = lot.into_batch(window).unwrap();
            let bids = batch.inputs.remove(0);
            let equivocators: Vec<_> = batch
                .auctions
                .into_iter()
                .map(|it| it.equivocators)
                .collect();
            batches.push((bids.counts, bids.senders, bids.sealed, equivocators));
        }
        batches
    };
    let plain = batches(agreed.to_vec(), u64::MAX);
    assert_eq!(
        (&plain[0].0, &plain[0].1),
        (&vec![2], &vec![party(0), party(1)])
    );
    assert_eq!(plain[0].3, [[party(2)]]);
    let strays = (3..20).map(|version| offer(2, 0, version));
    // No sheet of this party counts.
    let strays = strays.chain([offer(2, 3, 1)]);
    let held: Vec<_> = strays.chain(agreed.iter().rev().cloned()).collect();
    // With room for every sheet, for many, for a few, and for none.
    for room_bytes in [u64::MAX, 1000, 200, 0] {
        assert_eq!(batches(held.clone(), room_bytes), plain);
    }
}
