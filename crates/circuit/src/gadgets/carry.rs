//! Carry chains, which are all that is hard about adding and comparing.
//!
//! A stretch of an addition either *decides* the carry that leaves it or passes on the one that
//! enters. One column decides exactly when its two bits are equal, and then the carry is that bit:
//! no AND is needed to know either. Joining two stretches costs two ANDs, and pushing a carry
//! through one costs one. So the last carry of n columns, pushed through k stretches, takes 2n - k
//! ANDs: each layer saved costs one AND.

use super::skewed_carry::Network;
use crate::{Circuit, Cost, Wire};
use bulkhead_mpc_core::Template;

#[derive(Clone)]
pub(super) struct Stretch {
    pub decides: Wire,
    /// Means nothing where the stretch does not decide.
    pub carry: Wire,
}

impl Stretch {
    /// The carry that enters a chain, as the stretch below all its columns.
    pub fn deciding(carry: Wire) -> Self {
        Self {
            decides: Wire::ONE,
            carry,
        }
    }
}

/// How a carry would ripple through some columns.
struct Ripple {
    /// How many of them take an AND, because it is secret whether they decide.
    columns: usize,
    /// The layer after which all of those, and the carry that enters, are ready.
    last_arrival: u32,
    /// The layer after which the last carry is ready.
    done: u32,
}

/// How the carries of an addition may be found sooner than by rippling.
enum Shortcut {
    Radix(usize),
    Skewed(Network),
}

impl Circuit {
    pub(super) fn columns(&mut self, x: &[Wire], y: &[Wire]) -> Vec<Stretch> {
        assert_eq!(x.len(), y.len(), "operands have the same width");
        let secrecy = |wire: &&Wire| (wire.is_shared(), wire.as_constant().is_none());
        let mut columns = Vec::with_capacity(x.len());
        for (x, y) in x.iter().zip(y) {
            let decides = !self.xor(x, y);
            // Where the column decides, either bit is the carry. The less secret one costs less.
            let carry = std::cmp::min_by_key(x, y, secrecy).clone();
            columns.push(Stretch { decides, carry });
        }
        columns
    }

    /// The carry that leaves the last column.
    pub(super) fn last_carry(&mut self, mut columns: Vec<Stretch>, mut carry: Wire) -> Wire {
        columns.retain(|column| column.decides.as_constant() != Some(false));
        if self.shape.is_wide() {
            let lanes = lanes(&columns);
            return self.last_carry_wide(columns, carry, lanes);
        }
        let shallow = self.shape.pays(1, lanes(&columns));
        let mut rest = &columns[..];
        while let Some((first, others)) = rest.split_first() {
            // Columns can be joined for free, in time, while the carry is still on its way to them.
            let deadline = self.ready(&carry).max(self.arrival(first));
            let stretch = if shallow {
                self.longest_by(deadline, &mut rest)
            } else {
                None
            };
            if stretch.is_none() {
                rest = others;
            }
            carry = self.push(stretch.as_ref().unwrap_or(first), &carry);
        }
        carry
    }

    /// The carry that enters each column, and then the one that leaves the last.
    pub(super) fn all_carries(&mut self, columns: Vec<Stretch>, carry: Wire) -> Vec<Wire> {
        // No column can change it, as when one operand is zero. Wide gates would not see that.
        if columns.iter().all(|column| column.carry.is_same_as(&carry)) {
            return vec![carry; columns.len() + 1];
        }
        match self.shortcut_that_pays(&columns, &carry) {
            Some(Shortcut::Radix(radix)) => return self.all_carries_wide(columns, carry, radix),
            Some(Shortcut::Skewed(network)) => {
                let chain = [vec![Stretch::deciding(carry)], columns].concat();
                return self.carries_through(&network, chain);
            }
            None => {}
        }
        let mut carries = vec![carry];
        if self.shape.is_wide() || !self.doubling_pays(&columns, &carries[0]) {
            for (index, column) in columns.iter().enumerate() {
                let carry = self.push(column, &carries[index]);
                carries.push(carry);
            }
            return carries;
        }
        // Sklansky's network: each round joins the upper half of every block to all of its lower
        // half.
        let mut prefixes = vec![Stretch::deciding(carries.remove(0))];
        prefixes.extend(columns);
        for half in (0..prefixes.len().next_power_of_two().ilog2()).map(|round| 1 << round) {
            for upper in (0..prefixes.len()).filter(|index| index & half != 0) {
                let end_of_lower = upper / half * half - 1;
                prefixes[upper] = self.join(&prefixes[end_of_lower], &prefixes[upper]);
            }
        }
        prefixes.into_iter().map(|prefix| prefix.carry).collect()
    }

    /// The cheapest network in a wide shape, unless a rippling carry is cheaper still.
    fn shortcut_that_pays(&self, columns: &[Stretch], carry: &Wire) -> Option<Shortcut> {
        if !self.shape.is_wide() {
            return None;
        }
        let ripple = self.ripple(columns, carry);
        let rippling = Cost {
            layers: ripple.done - ripple.last_arrival,
            work: self
                .shape
                .price(Template::AND, ripple.columns * lanes(columns)),
        };
        // Columns of zeros above the numbers cost nothing.
        let top = columns
            .iter()
            .rposition(|column| column.decides.is_shared())?;
        let width = top + 1;
        let (radix, cost) = self.shape.cheapest_radix(width, lanes(columns));
        let mut arrivals = vec![self.ready(carry)];
        arrivals.extend(columns[..width].iter().map(|column| self.arrival(column)));
        let network = Network::cheapest(self.shape, &arrivals, lanes(columns));
        let forms = [
            (rippling, None),
            (cost, Some(Shortcut::Radix(radix))),
            (network.cost, Some(Shortcut::Skewed(network))),
        ];
        let total = |(cost, _): &(Cost, _)| self.shape.total(*cost);
        forms.into_iter().min_by_key(total)?.1
    }

    /// A rippling carry keeps pace with operands that are themselves rippling, and then costs no
    /// layers.
    fn doubling_pays(&self, columns: &[Stretch], carry: &Wire) -> bool {
        let ripple = self.ripple(columns, carry);
        let rounds = (ripple.columns + 1).next_power_of_two().ilog2();
        let layers_saved = ripple.done.saturating_sub(ripple.last_arrival + rounds);
        let extra_ands = ripple.columns * rounds.saturating_sub(2).max(1) as usize;
        self.shape.pays(layers_saved, extra_ands * lanes(columns))
    }

    fn ripple(&self, columns: &[Stretch], carry: &Wire) -> Ripple {
        let mut ripple = Ripple {
            columns: 0,
            last_arrival: self.ready(carry),
            done: self.ready(carry),
        };
        for column in columns {
            if column.decides.is_shared() {
                let arrival = self.arrival(column);
                ripple.columns += 1;
                ripple.last_arrival = ripple.last_arrival.max(arrival);
                ripple.done = ripple.done.max(arrival) + 1;
            }
        }
        ripple
    }

    /// Takes as many columns as can be joined into one stretch by a given layer.
    fn longest_by(&mut self, deadline: u32, columns: &mut &[Stretch]) -> Option<Stretch> {
        let (first, others) = columns.split_first()?;
        if self.arrival(first) > deadline {
            return None;
        }
        *columns = others;
        // The stretches that still grow, each with its deadline. A program chooses how many, so
        // this is no recursion.
        let mut growing = vec![(first.clone(), deadline)];
        loop {
            let (stretch, deadline) = growing.pop()?;
            if let Some((next, others)) = columns.split_first() {
                let layer = self.arrival(&stretch).max(self.arrival(next));
                if layer < deadline {
                    growing.extend([(stretch, deadline), (next.clone(), layer)]);
                    *columns = others;
                    continue;
                }
            }
            let Some((lower, _)) = growing.last_mut() else {
                return Some(stretch);
            };
            *lower = self.join(lower, &stretch);
        }
    }

    pub(super) fn arrival(&self, stretch: &Stretch) -> u32 {
        self.ready(&stretch.decides).max(self.ready(&stretch.carry))
    }

    pub(super) fn join(&mut self, lower: &Stretch, upper: &Stretch) -> Stretch {
        Stretch {
            decides: self.or(&lower.decides, &upper.decides),
            carry: self.push(upper, &lower.carry),
        }
    }

    fn push(&mut self, stretch: &Stretch, carry: &Wire) -> Wire {
        self.pick(&stretch.decides, &stretch.carry, carry)
    }
}

fn lanes(columns: &[Stretch]) -> usize {
    columns
        .iter()
        .map(|column| column.decides.lanes())
        .max()
        .unwrap_or(0)
}
