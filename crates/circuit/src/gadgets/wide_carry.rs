//! [Carry chains](super::carry) of wide gates, each of which joins up to seven stretches in one
//! exchange.

use super::{carry::Stretch, tree::Tree};
use crate::{Circuit, Cost, CostModel, Wire};
use bulkhead_mpc_core::Template;
use std::ops::Range;

/// The lowest stretch of a chain is its incoming carry, which passes nothing on.
fn template_for(merge: &Range<usize>) -> Template {
    if merge.start == 0 {
        Template::carry(merge.len())
    } else {
        Template::join(merge.len())
    }
}

impl CostModel {
    /// What [`Circuit::less`] costs for so many pairs of secret numbers, whose top bit is ready
    /// `lead` layers after the others. The layers count from then.
    pub fn comparison(self, bits: usize, lanes: usize, lead: u32) -> Cost {
        if self.is_wide() {
            let mut arrivals = vec![0; bits];
            arrivals.push(lead);
            return Tree::cheapest(self, &arrivals, lanes, template_for).cost;
        }
        let small = Cost {
            layers: bits as u32,
            work: self.price(Template::AND, bits * lanes),
        };
        let shallow = Cost {
            layers: (bits + 1).next_power_of_two().ilog2(),
            work: 2 * small.work,
        };
        std::cmp::min_by_key(small, shallow, |&cost| self.total(cost))
    }

    /// The radix in which [`Circuit::all_carries_wide`] is cheapest for so many columns, and what
    /// it then costs.
    pub(super) fn cheapest_radix(self, columns: usize, lanes: usize) -> (usize, Cost) {
        let cost_in = |radix: usize| {
            let mut cost = Cost::default();
            let mut span = 1;
            while span <= columns {
                cost.layers += 1;
                for place in 0..=columns {
                    let parts = place / span % radix + 1;
                    // Only the first block begins with the incoming carry.
                    let start = usize::from(place >= span * radix);
                    if parts > 1 {
                        cost.work += self.price(template_for(&(start..start + parts)), lanes);
                    }
                }
                span *= radix;
            }
            (radix, cost)
        };
        let costs = (2..=Template::FAN_IN_MAX).map(cost_in);
        costs
            .min_by_key(|&(_, cost)| self.total(cost))
            .expect("there is a radix")
    }
}

impl Circuit {
    /// The carry that leaves the last column.
    pub(super) fn last_carry_wide(
        &mut self,
        columns: Vec<Stretch>,
        carry: Wire,
        lanes: usize,
    ) -> Wire {
        let mut chain = vec![Stretch::deciding(carry)];
        for column in columns {
            match chain.last_mut() {
                // Where it is public which lanes a column decides, joining it to the one below is
                // local.
                Some(below) if !column.decides.is_shared() => *below = self.join(below, &column),
                _ => chain.push(column),
            }
        }
        let arrivals: Vec<_> = chain.iter().map(|stretch| self.arrival(stretch)).collect();
        for merge in Tree::cheapest(self.shape, &arrivals, lanes, template_for).merges {
            let joined = self.join_all(&chain[merge.clone()]);
            chain.splice(merge, [joined]);
        }
        chain.remove(0).carry
    }

    /// Sklansky's network in a higher radix: the carry that enters each column, and then the one
    /// that leaves the last.
    pub(super) fn all_carries_wide(
        &mut self,
        columns: Vec<Stretch>,
        carry: Wire,
        radix: usize,
    ) -> Vec<Wire> {
        let mut prefixes = vec![Stretch::deciding(carry)];
        prefixes.extend(columns);
        let mut span = 1;
        while span < prefixes.len() {
            // From the top, so that the lower spans' totals are still those of the layer before.
            for place in (0..prefixes.len()).rev() {
                let block_start = place - place % (span * radix);
                let lower_totals = (block_start + span - 1..place).step_by(span);
                let parts: Vec<_> = lower_totals
                    .chain([place])
                    .map(|part| prefixes[part].clone())
                    .collect();
                prefixes[place] = self.join_all(&parts);
            }
            span *= radix;
        }
        prefixes.into_iter().map(|prefix| prefix.carry).collect()
    }

    /// Joins neighbouring stretches, lowest first, in one exchange.
    fn join_all(&mut self, stretches: &[Stretch]) -> Stretch {
        // Nothing below a stretch that always decides can matter, and one that never does changes
        // nothing.
        let lowest = stretches
            .iter()
            .rposition(|it| it.decides.as_constant() == Some(true))
            .unwrap_or(0);
        let mut parts: Vec<&Stretch> = stretches[lowest..]
            .iter()
            .filter(|it| it.decides.as_constant() != Some(false))
            .collect();
        parts.reverse();
        let [highest, .., lowest] = parts[..] else {
            return parts.first().copied().unwrap_or(&stretches[0]).clone();
        };
        let above_lowest = &parts[..parts.len() - 1];
        if above_lowest.iter().all(|part| !part.decides.is_shared()) {
            let mut joined = lowest.clone();
            for upper in above_lowest.iter().rev() {
                joined = self.join(&joined, upper);
            }
            return joined;
        }

        let always_decides = lowest.decides.as_constant() == Some(true);
        let mut inputs: Vec<Wire> = parts.iter().map(|part| !&part.decides).collect();
        if always_decides {
            inputs.pop();
        }
        for [upper, lower] in parts.array_windows() {
            inputs.push(self.xor(&upper.carry, &lower.carry));
        }
        let template = if always_decides {
            Template::carry(parts.len())
        } else {
            Template::join(parts.len())
        };
        let outputs = self.apply(template, &inputs);
        let decides = outputs.get(1).map_or(Wire::ONE, |passes| !passes);
        Stretch {
            decides,
            carry: self.xor(&highest.carry, &outputs[0]),
        }
    }
}
