//! Finding 294. A worker finds the parties in a public output without decoding it.

use crate::{ALLOCATOR, turn};
use bulkhead_compiler::{Options, compile};
use bulkhead_engine::Engine;
use bulkhead_primitives::Party;

const BOOK: &str = "
committee 7 tolerating 2;
family Carrier;
program week() {
    input offers: [{ hours: [{ truck: { free: bool } }; 168] }] from Carrier {read: all, trust: sender};
    output book to all = (endorse offers to {trust: all}).map(|it| { hours: it.hours, by: it.sender });
}";

#[test]
fn finding_the_parties_takes_less_memory_than_the_result() {
    const ROWS: u32 = 2_000;
    let _turn = turn();
    let engine = Engine::new(compile(BOOK, Options::default()).unwrap().into());
    // The output's tag, and then its columns. Every flag is set, and 32 carriers take turns.
    let mut public = vec![0, 0];
    let carrier = |number| Party { role: 0, number };
    for column in engine.interface().outputs[0].shape.columns() {
        public.extend(ROWS.to_le_bytes());
        for row in 0..ROWS {
            match column.scalar.bits() {
                1 => public.push(1),
                _ => public.extend(&carrier(row % 32).to_word().to_le_bytes()[..4]),
            }
        }
    }

    let before = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    let parties = engine.public_parties(&public).unwrap();
    let allocated = ALLOCATOR.peak_usage().saturating_sub(before);
    assert!(allocated < public.len(), "{allocated} for {}", public.len());
    assert!(parties.into_iter().eq((0..32).map(carrier)));
}
