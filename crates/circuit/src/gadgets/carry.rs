//! Carry chains, which are all that is hard about adding and comparing.
//!
//! A stretch of an addition either *decides* the carry that leaves it or passes on the one that enters.
//! One column decides exactly when its two bits are equal, and then the carry is that bit: no AND is needed
//! to know either. Joining two stretches costs two ANDs, and pushing a carry through one costs one. So the
//! last carry of n columns, pushed through k stretches, takes 2n - k ANDs: each layer saved costs one AND.

use crate::{Circuit, Wire};

#[derive(Clone)]
pub(super) struct Stretch {
    decides: Wire,
    /// Means nothing where the stretch does not decide.
    carry: Wire,
}

impl Circuit {
    pub(super) fn columns(&mut self, x: &[Wire], y: &[Wire]) -> Vec<Stretch> {
        assert_eq!(x.len(), y.len(), "operands have the same width");
        let secrecy = |wire: &&Wire| (wire.is_shared(), wire.as_constant().is_none());
        let column =
            |(x, y)| Stretch { decides: !self.xor(x, y), carry: std::cmp::min_by_key(x, y, secrecy).clone() };
        x.iter().zip(y).map(column).collect()
    }

    /// The carry that leaves the last column.
    pub(super) fn last_carry(&mut self, mut columns: Vec<Stretch>, mut carry: Wire) -> Wire {
        columns.retain(|column| column.decides.as_constant() != Some(false));
        let shallow = self.shape.pays(1, lanes(&columns));
        let mut rest = &columns[..];
        while let Some((first, others)) = rest.split_first() {
            // Columns can be joined for free, in time, while the carry is still on its way to them.
            let deadline = self.ready(&carry).max(self.arrival(first));
            let stretch = shallow.then(|| self.longest_by(deadline, &mut rest)).flatten();
            if stretch.is_none() {
                rest = others;
            }
            carry = self.push(stretch.as_ref().unwrap_or(first), &carry);
        }
        carry
    }

    /// The carry that enters each column, and then the one that leaves the last.
    pub(super) fn all_carries(&mut self, columns: Vec<Stretch>, carry: Wire) -> Vec<Wire> {
        let mut carries = vec![carry];
        if !self.doubling_pays(&columns, &carries[0]) {
            for (index, column) in columns.iter().enumerate() {
                let carry = self.push(column, &carries[index]);
                carries.push(carry);
            }
            return carries;
        }
        // Sklansky's network: each round joins the upper half of every block to all of its lower half.
        let mut prefixes = vec![Stretch { decides: Wire::ONE, carry: carries.remove(0) }];
        prefixes.extend(columns);
        for half in (0..prefixes.len().next_power_of_two().ilog2()).map(|round| 1 << round) {
            for upper in (0..prefixes.len()).filter(|index| index & half != 0) {
                prefixes[upper] = self.join(&prefixes[upper / half * half - 1], &prefixes[upper]);
            }
        }
        prefixes.into_iter().map(|prefix| prefix.carry).collect()
    }

    /// A rippling carry keeps pace with operands that are themselves rippling, and then costs no layers.
    fn doubling_pays(&self, columns: &[Stretch], carry: &Wire) -> bool {
        let open = || columns.iter().filter(|column| column.decides.is_shared());
        let rippled = open().fold(self.ready(carry), |ready, column| ready.max(self.arrival(column)) + 1);
        let rounds = (open().count() + 1).next_power_of_two().ilog2();
        let doubled = open().map(|column| self.arrival(column)).fold(self.ready(carry), u32::max) + rounds;
        let extra_ands = open().count() * rounds.saturating_sub(2).max(1) as usize;
        self.shape.pays(rippled.saturating_sub(doubled), extra_ands * lanes(columns))
    }

    /// Takes as many columns as can be joined into one stretch by a given layer.
    fn longest_by(&mut self, deadline: u32, columns: &mut &[Stretch]) -> Option<Stretch> {
        let (first, others) = columns.split_first()?;
        let mut stretch = (self.arrival(first) <= deadline).then(|| first.clone())?;
        *columns = others;
        while !columns.is_empty() {
            let layer = self.arrival(&stretch).max(self.arrival(&columns[0]));
            let Some(upper) = (layer < deadline).then(|| self.longest_by(layer, columns)).flatten() else {
                break;
            };
            stretch = self.join(&stretch, &upper);
        }
        Some(stretch)
    }

    fn arrival(&self, stretch: &Stretch) -> u32 {
        self.ready(&stretch.decides).max(self.ready(&stretch.carry))
    }

    fn join(&mut self, lower: &Stretch, upper: &Stretch) -> Stretch {
        Stretch { decides: self.or(&lower.decides, &upper.decides), carry: self.push(upper, &lower.carry) }
    }

    fn push(&mut self, stretch: &Stretch, carry: &Wire) -> Wire {
        self.pick(&stretch.decides, &stretch.carry, carry)
    }
}

fn lanes(columns: &[Stretch]) -> usize {
    columns.iter().map(|column| column.decides.lanes()).max().unwrap_or(0)
}
