//! All the carries of an addition whose columns are ready at different times, as when one operand
//! is itself rippling. The network is the smallest that a greedy search finds for a deadline
//! (Zimmermann, "Non-heuristic optimization and synthesis of parallel-prefix adders", 1996).

use super::carry::Stretch;
use crate::{Circuit, Cost, CostModel, Wire};
use bulkhead_mpc_core::Template;
use std::collections::BTreeMap;

/// Deadlines are tried up to so many layers after the earliest.
const SLACK_MAX: u32 = 3;

pub(super) struct Network {
    /// In order, each as `[low, middle, high]`: it joins `low..middle` and `middle..high`.
    joins: Vec<[usize; 3]>,
    /// Its layers count from the moment when the last stretch is ready.
    pub cost: Cost,
}

/// For each `low` and `high`, a layer for the stretch `low..high`.
type Table = Vec<Vec<u32>>;

impl Network {
    /// For a chain whose stretches are ready after these layers. The first is the incoming carry.
    pub fn cheapest(shape: CostModel, arrivals: &[u32], lanes: usize) -> Self {
        let earliest = earliest(arrivals);
        let last_arrival = arrivals.iter().copied().max().unwrap_or(0);
        let by = |deadline: u32| {
            let joins = joins_by(deadline, &earliest);
            // A stretch from the incoming carry always decides, so it takes one AND and not two.
            let ands: usize = joins
                .iter()
                .map(|&[low, ..]| 1 + usize::from(low > 0))
                .sum();
            let cost = Cost {
                layers: deadline - last_arrival,
                work: shape.price(Template::AND, ands * lanes),
            };
            Self { joins, cost }
        };
        let soonest = earliest[0][arrivals.len()];
        (soonest..=soonest + SLACK_MAX)
            .map(by)
            .min_by_key(|network| shape.total(network.cost))
            .expect("there is a deadline")
    }
}

fn earliest(arrivals: &[u32]) -> Table {
    let count = arrivals.len();
    let mut earliest = vec![vec![0; count + 1]; count];
    for low in (0..count).rev() {
        earliest[low][low + 1] = arrivals[low];
        // The best place to split never falls as the stretch grows.
        let mut middle = low + 1;
        for high in low + 2..=count {
            let split_at = |middle: usize| earliest[low][middle].max(earliest[middle][high]);
            while middle + 1 < high && split_at(middle + 1) <= split_at(middle) {
                middle += 1;
            }
            earliest[low][high] = split_at(middle) + 1;
        }
    }
    earliest
}

/// Each stretch that is needed builds on the longest lower part that can be ready in time.
fn joins_by(deadline: u32, earliest: &Table) -> Vec<[usize; 3]> {
    let count = earliest.len();
    let mut due = vec![vec![u32::MAX; count + 1]; count];
    due[0].fill(deadline);
    let mut joins = Vec::new();
    for low in 0..count {
        for high in (low + 2..=count).rev() {
            let by = due[low][high];
            if by == u32::MAX {
                continue;
            }
            let in_time = |&middle: &usize| earliest[low][middle] < by;
            let middle = (low + 1..high).rfind(in_time).unwrap_or(low + 1);
            due[low][middle] = due[low][middle].min(by - 1);
            due[middle][high] = due[middle][high].min(by - 1);
            joins.push([low, middle, high]);
        }
    }
    joins.reverse();
    joins
}

impl Circuit {
    /// The carry that leaves each stretch of a chain.
    pub(super) fn carries_through(&mut self, network: &Network, chain: Vec<Stretch>) -> Vec<Wire> {
        let count = chain.len();
        let mut built: BTreeMap<_, _> = (0..count).map(|low| (low, low + 1)).zip(chain).collect();
        for &[low, middle, high] in &network.joins {
            let joined = self.join(&built[&(low, middle)], &built[&(middle, high)]);
            built.insert((low, high), joined);
        }
        // The network ends at the last stretch that takes an AND.
        for high in 2..=count {
            if !built.contains_key(&(0, high)) {
                let joined = self.join(&built[&(0, high - 1)], &built[&(high - 1, high)]);
                built.insert((0, high), joined);
            }
        }
        (1..=count)
            .map(|high| built[&(0, high)].carry.clone())
            .collect()
    }
}
