//! Sends each bid in a plan of its own, and a floor among them. The plans keep others at random, some share a serial,
//! and every sheet goes to other operators.
//!
//! Which of them are in the agreed set is then up to the first five seals, and each operator has them in another order.
//! All must replace the same ones.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::series::{Plan, Series};
use rand::{RngExt, seq::IteratorRandom};

const SERIALS: u64 = 4;

pub fn play(rogue: &mut Rogue, lines: Vec<ForgedBid>) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let mut sheets = Vec::new();
    let mut send = |rogue: &mut Rogue, series, lines: &[ForgedBid]| {
        rogue.header.set_series(series);
        let count = rogue.random.random_range(3..=rogue.committee.size());
        let operators = rogue.committee.operators().sample(&mut rogue.random, count);
        sheets.push((rogue.sheet(lines), operators));
    };
    for line in lines.chunks(1) {
        let serial = rogue.random.random_range(1..=SERIALS);
        let kept = (1..serial).filter(|_| rogue.random.random());
        let series = Series {
            plan: Some(Plan::new(serial, kept)),
            ..Series::default()
        };
        send(rogue, series, line);
    }
    let version = lines[rogue.random.random_range(0..lines.len())].bid.version;
    let series = Series {
        floor: version
            .saturating_add(rogue.random.random_range(0..=1))
            .max(1),
        ..Series::default()
    };
    send(rogue, series, &[]);
    rogue.header.set_series(Series::default());
    tracing::info!(path = "cheated: replaced sheets at some operators");
    sheets
}
