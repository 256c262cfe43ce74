//! ANDs of many flags, and counts of them, in as few exchanges as pays.

use super::tree::Tree;
use crate::{Circuit, Cost, CostModel, Wire, gate::Gate};
use bulkhead_mpc_core::Template;
use std::ops::Range;

/// Through how many ANDs with public wires we look for a flag's factors. A loop can add one for
/// each bid, and to follow them all in each turn would take quadratic time.
const MASKS_MAX: usize = 16;

fn template_for(merge: &Range<usize>) -> Template {
    Template::symmetric(merge.len())
}

impl CostModel {
    /// What [`Circuit::all`] costs for so many secret flags.
    pub fn conjunction(self, flags: usize, lanes: usize) -> Cost {
        if self.is_wide() {
            return Tree::cheapest(self, &vec![0; flags], lanes, template_for).cost;
        }
        let work = self.price(Template::AND, flags.saturating_sub(1) * lanes);
        Cost {
            layers: flags.next_power_of_two().ilog2(),
            work,
        }
    }
}

impl Circuit {
    /// Whether every wire is set.
    pub fn all(&mut self, wires: &[Wire]) -> Wire {
        let negated: Vec<_> = wires.iter().map(|wire| !wire).collect();
        !self.any(&negated)
    }

    pub(super) fn all_wide(&mut self, wires: &[Wire]) -> Wire {
        let (shared, public): (Vec<_>, Vec<_>) = wires.iter().cloned().partition(Wire::is_shared);
        let lanes = shared.first().map_or(0, Wire::lanes);
        let shape = self.shape;
        let mut row = shared;
        // A lone flag needs no gate, so it has no layer to share with the gate that makes it.
        if row.len() > 1 {
            row = self.hurried(row, Template::FAN_IN_MAX, |flags| {
                shape.price(Template::symmetric(flags), lanes)
            });
        }
        row.sort_by_key(|wire| self.ready(wire));
        let arrivals: Vec<_> = row.iter().map(|wire| self.ready(wire)).collect();
        let tree = Tree::cheapest(shape, &arrivals, lanes, template_for);
        for merge in tree.merges {
            let product = self.product(&row[merge.clone()]);
            row.splice(merge, [product]);
        }
        let mut all = Wire::ONE;
        for wire in row.iter().chain(&public) {
            all = self.and(&all, wire);
        }
        all
    }

    /// The AND of up to seven shared wires, in one gate.
    pub(super) fn product(&mut self, wires: &[Wire]) -> Wire {
        match wires {
            [only] => only.clone(),
            _ => self
                .apply(Template::symmetric(wires.len()), wires)
                .remove(wires.len() - 2),
        }
    }

    /// Shared flags whose AND is that of these, and that are ready sooner, as far as that pays.
    ///
    /// Where the latest flags are themselves ANDs that have not run yet, their factors can stand in
    /// for them. The gate that takes the flags is then wider: `price` says what it costs with so
    /// many, up to `most`.
    pub(super) fn hurried(
        &mut self,
        mut flags: Vec<Wire>,
        most: usize,
        price: impl Fn(usize) -> u64,
    ) -> Vec<Wire> {
        loop {
            let latest = flags.iter().map(|flag| self.ready(flag)).max().unwrap_or(0);
            let mut sooner = Vec::new();
            for flag in &flags {
                if self.ready(flag) < latest {
                    sooner.push(flag.clone());
                    continue;
                }
                match self.factors(flag) {
                    Some(factors) => sooner.extend(factors),
                    None => return flags,
                }
            }
            if sooner.len() > most
                || price(sooner.len()) >= price(flags.len()).saturating_add(self.shape.exchange)
            {
                return flags;
            }
            flags = sooner;
        }
    }

    /// The shared operands of a wire that is an AND, if it has not run yet.
    fn factors(&mut self, wire: &Wire) -> Option<Vec<Wire>> {
        let mut wire = wire.clone();
        let mut masks = Vec::new();
        let mut factors = loop {
            if wire.inverted || masks.len() > MASKS_MAX {
                return None;
            }
            let gate = wire.node.as_ref()?.gate().clone()?;
            match gate {
                Gate::And(x, y) => break vec![Wire::signed(x), Wire::signed(y)],
                Gate::Wide { call, output } if call.is_product(output) => {
                    break call.operands.iter().cloned().map(Wire::signed).collect();
                }
                Gate::Mask(shared, public) => {
                    masks.push(Wire::signed(public));
                    wire = Wire::signed(shared);
                }
                _ => return None,
            }
        };
        for mask in masks.iter().rev() {
            factors[0] = self.and(&factors[0], mask);
        }
        Some(factors)
    }

    /// The elementary symmetric polynomials e₀ to eₖ of up to seven wires, in one exchange.
    /// Every function of how many wires are set is an XOR of these.
    pub fn symmetric(&mut self, wires: &[Wire]) -> Vec<Wire> {
        let (shared, public): (Vec<_>, Vec<_>) = wires.iter().cloned().partition(Wire::is_shared);
        let mut polynomials = vec![Wire::ONE];
        if !shared.is_empty() {
            let mut parity = Wire::ZERO;
            for wire in &shared {
                parity = self.xor(&parity, wire);
            }
            polynomials.push(parity);
        }
        if shared.len() > 1 {
            polynomials.extend(self.apply(Template::symmetric(shared.len()), &shared));
        }
        // Taking in a public wire is local.
        for wire in &public {
            polynomials.push(Wire::ZERO);
            for degree in (1..polynomials.len()).rev() {
                let with_wire = self.and(&polynomials[degree - 1], wire);
                polynomials[degree] = self.xor(&polynomials[degree], &with_wire);
            }
        }
        polynomials
    }

    /// Whether exactly none of the wires is set, whether exactly one is, and so on: `counts` flags
    /// in all.
    pub fn exactly(&mut self, wires: &[Wire], counts: usize) -> Vec<Wire> {
        if counts == 1 && self.shape.is_wide() {
            // Few groups, so that a choice under this flag can take them for its own flags.
            let groups = wires.len().div_ceil(Template::FAN_IN_MAX).max(1);
            let size = wires.len().div_ceil(groups).max(1);
            let in_groups: Vec<_> = wires.chunks(size).map(|group| self.any(group)).collect();
            return vec![!self.any(&in_groups)];
        }
        if counts == 1 {
            return vec![!self.any(wires)];
        }
        let group = if self.shape.is_wide() {
            Template::FAN_IN_MAX
        } else {
            1
        };
        if wires.len() <= group {
            let polynomials = self.symmetric(wires);
            // Over bits, [exactly m] = Σ C(j, m) eⱼ, and C(j, m) is odd when j has every bit of m
            // (Lucas).
            let mut flags = vec![Wire::ZERO; counts];
            for (count, flag) in flags.iter_mut().enumerate() {
                for (degree, polynomial) in polynomials.iter().enumerate() {
                    if degree & count == count {
                        *flag = self.xor(flag, polynomial);
                    }
                }
            }
            return flags;
        }
        let size = wires.len().div_ceil(wires.len().div_ceil(group));
        let groups: Vec<_> = wires
            .chunks(size)
            .map(|group| self.exactly(group, counts))
            .collect();
        let mut flags = self.exactly_in_all(&groups);
        if !self.shape.is_wide() || groups.len() > Template::FAN_IN_MAX {
            return flags;
        }
        // None at all, or one in one group and none in the others, take one more gate each.
        let none_in_each: Vec<_> = groups.iter().map(|group| group[0].clone()).collect();
        flags[0] = self.all(&none_in_each);
        flags[1] = Wire::ZERO;
        for (place, group) in groups.iter().enumerate() {
            let mut conditions = none_in_each.clone();
            conditions[place] = group[1].clone();
            let this_way = self.all(&conditions);
            flags[1] = self.xor(&flags[1], &this_way);
        }
        flags
    }

    /// Joins what [`Self::exactly`] gave for each of some groups of wires.
    fn exactly_in_all(&mut self, groups: &[Vec<Wire>]) -> Vec<Wire> {
        if let [only] = groups {
            return only.clone();
        }
        let (front, back) = groups.split_at(groups.len() / 2);
        let front = self.exactly_in_all(front);
        let back = self.exactly_in_all(back);
        let mut flags = vec![Wire::ZERO; front.len()];
        for (count, flag) in flags.iter_mut().enumerate() {
            for in_front in 0..=count {
                let this_way = self.and(&front[in_front], &back[count - in_front]);
                *flag = self.xor(flag, &this_way);
            }
        }
        flags
    }
}
