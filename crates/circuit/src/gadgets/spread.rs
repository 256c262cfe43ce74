//! One number under many conditions, each of whose bits is opened about once for all of them.

use super::Number;
use crate::{Circuit, Cost, CostModel, Wire};
use bulkhead_mpc_core::Template;

impl CostModel {
    /// What [`Circuit::keep_each`] costs for so many secret flags and bits.
    pub fn keeping_each(self, flags: usize, bits: usize, lanes: usize) -> Cost {
        let mut work = 0;
        let mut left = flags;
        while let Some(together) = self.outer_flags(left, bits) {
            let gates = bits.div_ceil(Template::KEEP_BITS) * lanes;
            work += self.price(Template::outer(together), gates);
            left -= together;
        }
        work += self.keeping(1, bits, left * lanes).work;
        Cost { layers: 1, work }
    }

    /// How many of so many flags should share their gates. `None` if plain ANDs cost less.
    fn outer_flags(self, flags: usize, bits: usize) -> Option<usize> {
        let together = Template::OUTER_FLAGS.into_iter().rfind(|&it| it <= flags)?;
        let gates = bits.div_ceil(Template::KEEP_BITS);
        let apart = self.price(Template::AND, together * bits);
        let pays = self.is_wide() && self.price(Template::outer(together), gates) < apart;
        pays.then_some(together)
    }

    /// What [`Circuit::spread`] costs for a secret digit and so many secret bits.
    pub fn spreading(self, digit_bits: usize, bits: usize, lanes: usize) -> Cost {
        if digit_bits == 1 {
            return self.keeping(1, bits, lanes);
        }
        if !self.is_wide() {
            let sets = (1 << digit_bits) - 1;
            return Cost {
                layers: digit_bits.next_power_of_two().ilog2() + 1,
                work: self.price(Template::AND, (sets * (bits + 1) - digit_bits) * lanes),
            };
        }
        let price = |size| self.price(Template::spread(digit_bits, size), lanes);
        let sizes = self.spread_sizes(digit_bits, bits);
        Cost {
            layers: 1,
            work: sizes.into_iter().map(price).sum(),
        }
    }

    /// The sizes of the cheapest gates that take so many bits between them.
    fn spread_sizes(self, digit_bits: usize, bits: usize) -> Vec<usize> {
        // For each number of bits: the least price, and the sizes that have it.
        let mut cheapest = vec![(0, Vec::new())];
        for bits in 1..=bits {
            let ending_in = |size: usize| {
                let (price, sizes) = &cheapest[bits.saturating_sub(size)];
                let last = self.price(Template::spread(digit_bits, size), 1);
                (price + last, [&sizes[..], &[size]].concat())
            };
            cheapest.extend(Template::SPREAD_BITS.map(ending_in).into_iter().min());
        }
        cheapest.swap_remove(bits).1
    }
}

impl Circuit {
    /// For each flag, the number where it holds, and zero elsewhere.
    pub fn keep_each(&mut self, flags: &[Wire], number: &[Wire]) -> Vec<Number> {
        let places = shared_places(number);
        // The ANDs that a wide gate replaces below are dropped before they run.
        let mut each: Vec<Number> = flags
            .iter()
            .map(|flag| number.iter().map(|bit| self.and(flag, bit)).collect())
            .collect();
        let mut left = shared_places(flags);
        while let Some(together) = self.shape.outer_flags(left.len(), places.len()) {
            let chosen = left.split_off(left.len() - together);
            let factors: Number = chosen.iter().map(|&flag| flags[flag].clone()).collect();
            for places in places.chunks(Template::KEEP_BITS) {
                let outputs = self.apply_to(Template::outer(together), &factors, number, places);
                for (&flag, outputs) in chosen.iter().zip(outputs.chunks(Template::KEEP_BITS)) {
                    put(&mut each[flag], places, outputs);
                }
            }
        }
        each
    }

    /// For each set of a digit's bits, in the order of counting: the number where all of those are
    /// set, and zero elsewhere. Any function of the digit, times the number, is an XOR of these.
    pub fn spread(&mut self, digit: &[Wire], number: &[Wire]) -> Vec<Number> {
        let takes_template = self.shape.is_wide()
            && (2..=Template::DIGIT_BITS_MAX).contains(&digit.len())
            && digit.iter().all(Wire::is_shared);
        let mut each = vec![number.to_vec(); 1 << digit.len()];
        let products = self.products_of_sets(digit);
        for (place, bit) in number.iter().enumerate() {
            if !takes_template || !bit.is_shared() {
                for (kept, product) in each.iter_mut().zip(&products) {
                    kept[place] = self.and(product, bit);
                }
            }
        }
        if !takes_template {
            return each;
        }
        let mut left = shared_places(number);
        for size in self.shape.spread_sizes(digit.len(), left.len()) {
            let places = left.split_off(left.len().saturating_sub(size));
            let template = Template::spread(digit.len(), size);
            let outputs = self.apply_to(template, digit, number, &places);
            for (kept, outputs) in each[1..].iter_mut().zip(outputs.chunks(size)) {
                put(kept, &places, outputs);
            }
        }
        each
    }

    /// Turns what [`Self::spread`] gave into the number where the digit is below 1, below 2, and so
    /// on to its highest value. It is linear, so it also serves for the XOR of many such.
    pub fn below_each_value(&mut self, mut spread: Vec<Number>) -> Vec<Number> {
        // A Möbius transform leaves, for each value, the number where the digit is just that.
        for bit in (0..spread.len().ilog2()).map(|place| 1 << place) {
            for set in (0..spread.len()).filter(|set| set & bit == 0) {
                spread[set] = self.bitwise(&spread[set], &spread[set | bit], Self::xor);
            }
        }
        spread.pop();
        for value in 1..spread.len() {
            spread[value] = self.bitwise(&spread[value - 1], &spread[value], Self::xor);
        }
        spread
    }

    /// The AND of each set of these wires, in the order of counting.
    fn products_of_sets(&mut self, wires: &[Wire]) -> Vec<Wire> {
        if wires.len() <= 1 {
            return [&[Wire::ONE], wires].concat();
        }
        let (low, high) = wires.split_at(wires.len() / 2);
        let lows = self.products_of_sets(low);
        let mut products = Vec::new();
        for high in self.products_of_sets(high) {
            products.extend(lows.iter().map(|low| self.and(&high, low)));
        }
        products
    }

    /// A gate of some factors, and the bits at these places of a number.
    fn apply_to(
        &mut self,
        template: Template,
        factors: &[Wire],
        number: &[Wire],
        places: &[usize],
    ) -> Vec<Wire> {
        let mut inputs = factors.to_vec();
        inputs.extend(places.iter().map(|&place| number[place].clone()));
        // A spare input takes a factor once more. It has a mask of its own, and its outputs are
        // dropped.
        inputs.resize(template.inputs(), factors[0].clone());
        self.apply(template, &inputs)
    }
}

fn shared_places(wires: &[Wire]) -> Vec<usize> {
    (0..wires.len())
        .filter(|&place| wires[place].is_shared())
        .collect()
}

fn put(number: &mut [Wire], places: &[usize], bits: &[Wire]) {
    for (&place, bit) in places.iter().zip(bits) {
        number[place] = bit.clone();
    }
}
