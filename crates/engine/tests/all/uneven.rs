//! Rounds in which a few senders and a few auctions have most of the bids.

use crate::scattered::Scattered;
use bulkhead_engine::{CostModel, Engine, rehearse_with};
use bulkhead_mpc_core::Template;
use bulkhead_workload::{Arbitrary, Workload, compare, evaluate};
use std::collections::BTreeSet;

pub fn workload(engine: &Engine, seed: u64) -> Workload {
    let sizes = [(9, 12, 40), (3, 45, 30), (30, 5, 12), (2, 9, 200)];
    let (auctions, members, slots) = sizes[seed as usize % sizes.len()];
    let plan = Arbitrary {
        rounds: 1,
        auctions,
        members,
        slots,
        seed,
        ..Arbitrary::default()
    };
    let mut workload = plan.generate(engine.interface());
    workload.rows.retain(|row| {
        let is_busy = (row.party.number + row.auction) % 5 == 0;
        let takes_part = row.party.number < members >> (row.auction % 7);
        takes_part && (is_busy || u32::from(row.slot) <= row.party.number % 4)
    });
    workload
}

/// Holds an engine against the interpreter, from the fewest products to the fewest layers. Returns
/// the templates that it used.
pub fn agrees_at_every_price(
    source: &str,
    engine: &Engine,
    workload: &Workload,
) -> BTreeSet<Template> {
    let expected = evaluate(&bulkhead_language::lower(source).unwrap(), workload, 0).unwrap();
    let rows = workload.rows.len() as u64;
    let wide = [100, 400, 1_600, 20_000].map(|price| CostModel::wide(price * rows, 24));
    let mut templates = BTreeSet::new();
    for shape in wide
        .into_iter()
        .chain([CostModel::narrow(20 * rows), CostModel::WIDEST])
    {
        let engine = engine.clone().with_shape(shape);
        let run = rehearse_with(&engine, workload, Scattered::new, Scattered::unmask).unwrap();
        if let Some(difference) = compare(&expected, &run.lines).first() {
            panic!("{source}\n{shape:?}:\n{difference}");
        }
        templates.extend(run.joints[0].plain.usage.groups().map(|(it, _)| it));
    }
    templates
}
