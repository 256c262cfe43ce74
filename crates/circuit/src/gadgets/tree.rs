//! Planning a tree of wide gates over items in a row, some of which are ready later than others.

use crate::{Cost, CostModel};
use bulkhead_mpc_core::Template;
use std::ops::Range;

pub(super) struct Tree {
    /// In order. Each replaces these neighbours in the row, as it then stands, by one item.
    pub merges: Vec<Range<usize>>,
    /// Its layers count from the moment when the last item is ready.
    pub cost: Cost,
}

impl Tree {
    /// The cheapest of the trees that have one fan-in at the root, and one at most as large below
    /// it. `arrivals` are the layers after which the items are ready, and `template` gives the gate
    /// for a merge.
    pub fn cheapest(
        shape: CostModel,
        arrivals: &[u32],
        lanes: usize,
        template: fn(&Range<usize>) -> Template,
    ) -> Self {
        let most = arrivals.len().clamp(2, Template::FAN_IN_MAX);
        let mut best = Self::with_fan_in(shape, arrivals, lanes, template, [2, 2]);
        for at_root in 3..=most {
            for below in 2..=at_root {
                let tree = Self::with_fan_in(shape, arrivals, lanes, template, [below, at_root]);
                if shape.total(tree.cost) < shape.total(best.cost) {
                    best = tree;
                }
            }
        }
        best
    }

    /// Layer by layer, it merges whichever neighbours are ready.
    fn with_fan_in(
        shape: CostModel,
        arrivals: &[u32],
        lanes: usize,
        template: fn(&Range<usize>) -> Template,
        [below, at_root]: [usize; 2],
    ) -> Self {
        let last_arrival = arrivals.iter().copied().max().unwrap_or(0);
        let mut row = arrivals.to_vec();
        let mut merges = Vec::new();
        // Nothing can be merged before two neighbours are ready.
        while let Some(now) = row
            .array_windows()
            .map(|&[one, other]| one.max(other))
            .min()
        {
            let is_root = row.len() <= at_root && row.iter().all(|&ready| ready <= now);
            let fan_in = if is_root { at_root } else { below };
            let mut start = 0;
            while start < row.len() {
                let ready_run = row[start..]
                    .iter()
                    .take_while(|&&ready| ready <= now)
                    .count();
                // Even sizes cost the fewest products.
                let gates = ready_run.div_ceil(fan_in).max(1);
                let size = ready_run.div_ceil(gates);
                if size > 1 {
                    merges.push(start..start + size);
                    row.drain(start + 1..start + size);
                    row[start] = now + 1;
                }
                start += 1;
            }
        }
        let work = merges
            .iter()
            .map(|merge| shape.price(template(merge), lanes))
            .sum();
        let layers = row.first().map_or(0, |root| root - last_arrival);
        Self {
            merges,
            cost: Cost { layers, work },
        }
    }
}
