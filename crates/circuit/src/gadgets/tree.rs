//! Planning a tree of wide gates over items in a row, some of which are ready later than others.

use crate::{Cost, CostModel};
use bulkhead_mpc_core::Template;
use std::ops::Range;

#[derive(Default)]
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
        let price = |merge: &Range<usize>| shape.price(template(merge), lanes);
        let last_arrival = arrivals.iter().copied().max().unwrap_or(0);
        let mut best = Self::default();
        // Of trees that cost the same, the one with the narrowest gates is taken.
        let mut best_rank = (u128::MAX, 0, 0);
        let mut row = Vec::with_capacity(arrivals.len());
        let mut merges = Vec::with_capacity(arrivals.len());
        for fan_in in 2..=arrivals.len().min(Template::FAN_IN_MAX) {
            arrivals.clone_into(&mut row);
            merges.clear();
            let mut work = 0;
            while let Some(now) = first_meeting(&row) {
                // A root may take all that is left, once that is ready and fits one gate.
                if now >= last_arrival && row.len() <= Template::FAN_IN_MAX {
                    let root = 0..row.len();
                    let cost = Cost {
                        layers: now + 1 - last_arrival,
                        work: work + price(&root),
                    };
                    let rank = (shape.total(cost), root.len().max(fan_in), fan_in);
                    if rank < best_rank && row.iter().all(|&ready| ready <= now) {
                        best_rank = rank;
                        best.cost = cost;
                        best.merges.clone_from(&merges);
                        best.merges.push(root);
                    }
                }
                let earlier = merges.len();
                merge_ready(&mut row, now, fan_in, &mut merges);
                work += merges[earlier..].iter().map(price).sum::<u64>();
            }
        }
        best
    }
}

/// The layer after which two neighbours are first both ready.
fn first_meeting(row: &[u32]) -> Option<u32> {
    let pairs = row.array_windows();
    pairs.map(|&[one, other]| one.max(other)).min()
}

/// One layer, which merges whichever neighbours are ready `now`.
fn merge_ready(row: &mut Vec<u32>, now: u32, fan_in: usize, merges: &mut Vec<Range<usize>>) {
    let mut read = 0;
    let mut written = 0;
    let mut ready_run = 0;
    while read < row.len() {
        if ready_run == 0 {
            ready_run = row[read..].iter().take_while(|&&it| it <= now).count();
        }
        // Even sizes cost the fewest products.
        let gates = ready_run.div_ceil(fan_in).max(1);
        let size = ready_run.div_ceil(gates);
        row[written] = row[read];
        if size > 1 {
            merges.push(written..written + size);
            row[written] = now + 1;
        }
        ready_run -= size;
        read += size.max(1);
        written += 1;
    }
    row.truncate(written);
}
