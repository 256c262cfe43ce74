//! What narrower inputs would save: the engine's estimate, with and without each field's top bits.

use bulkhead_compiler::explain::{FieldCost, Saving, SecretField};
use bulkhead_engine::{Engine, Estimate, Narrowed, Unevenness};
use std::{cmp::Reverse, thread};

/// Each field takes two dry runs. So only this many are tried, those with most bits in the round.
const FIELDS_MAX: usize = 12;
/// A dry run may take some hundreds of megabytes.
const FIELDS_AT_ONCE: usize = 4;

/// `bids_per_input` are those of each auction.
pub fn field_costs(engine: &Engine, auctions: usize, bids_per_input: &[usize]) -> Vec<FieldCost> {
    let mut costs = FieldCost::untried(engine.program());
    if costs.is_empty() {
        return costs;
    }
    let bids = bulkhead_deployment::cost::in_round(auctions, bids_per_input);
    let round = Round {
        engine,
        auctions,
        as_written: engine.estimate_with(Unevenness::Market, auctions, &bids),
        bids,
    };
    let bits_an_auction = |field: &SecretField| {
        field.columns.len() as u128 * u128::from(field.bits) * bids_per_input[field.input] as u128
    };
    let mut tried: Vec<_> = costs.iter_mut().collect();
    tried.sort_by_cached_key(|cost| Reverse(cost.fields.iter().map(bits_an_auction).sum::<u128>()));
    tried.truncate(FIELDS_MAX);
    for at_once in tried.chunks_mut(FIELDS_AT_ONCE) {
        thread::scope(|scope| {
            for cost in at_once {
                scope.spawn(|| round.try_narrower(cost));
            }
        });
    }
    costs
}

struct Round<'a> {
    engine: &'a Engine,
    auctions: usize,
    /// For each input, in all auctions.
    bids: Vec<usize>,
    /// For each stage.
    as_written: Vec<Estimate>,
}

impl Round<'_> {
    /// With three quarters of the field's width, and with half.
    fn try_narrower(&self, cost: &mut FieldCost) {
        let mut widths = vec![cost.bits * 3 / 4, cost.bits / 2];
        widths.dedup();
        for bits in widths {
            if let Some(saving) = self.saving(&cost.fields, bits) {
                cost.add(saving);
            }
        }
    }

    /// `None` without dry runs: a bound follows the declared types alone.
    fn saving(&self, fields: &[SecretField], bits: u32) -> Option<Saving> {
        let is_bound = |stages: &[Estimate]| stages.iter().any(|stage| stage.is_bound);
        if is_bound(&self.as_written) {
            return None;
        }
        let mut narrowed = Narrowed::new(self.engine);
        for field in fields {
            narrowed.narrow(field.input, &field.columns, bits);
        }
        let narrowed = narrowed.estimate(Unevenness::Market, self.auctions, &self.bids);
        let saved = |count: fn(&Estimate) -> u64| {
            let stages = self.as_written.iter().zip(&narrowed);
            let saved = stages.map(|(wide, narrow)| count(wide) as f64 - count(narrow) as f64);
            saved.sum::<f64>() as i64
        };
        (!is_bound(&narrowed)).then(|| Saving {
            bits,
            and_gates: saved(|stage| stage.and_gates),
            opened_bits: saved(|stage| stage.opened_bits),
            depth: saved(|stage| stage.exchanges),
        })
    }
}
