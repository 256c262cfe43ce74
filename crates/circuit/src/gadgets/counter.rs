//! A 7:3 counter in one exchange.
//!
//! It is three full adders in a chain, and a fourth for their carries. Each carry differs from a sum
//! bit next to it by one product of two sums, as in the MDFA block of Demenkov, Kojevnikov, Kulikov
//! and Yaroslavtsev (2010). In those six sums the counter takes 30 products, and in its own seven
//! inputs 120.

use crate::{Circuit, Wire};
use bulkhead_mpc_core::Template;

impl Circuit {
    /// The two higher bits of how many of these seven wires are set. The lowest is their XOR.
    pub fn count_seven(&mut self, first: &Wire, pairs: &[[Wire; 2]; 3]) -> [Wire; 2] {
        let alike = pairs.each_ref().map(|[one, other]| !self.xor(one, other));
        let after_one = self.xor(first, &!&alike[0]);
        let after_two = self.xor(&after_one, &!&alike[1]);
        let mut inputs = Vec::new();
        for (place, before) in [!first, after_one, after_two.clone()].iter().enumerate() {
            inputs.extend([alike[place].clone(), self.xor(before, &pairs[place][0])]);
        }
        let outputs = if inputs.iter().any(Wire::is_shared) {
            self.apply(Template::COUNTER, &inputs)
        } else {
            self.counter_in_plaintext(&inputs)
        };
        let twos = !self.xor(&outputs[0], &after_two);
        let fours = !self.xor(&outputs[1], &twos);
        [twos, fours]
    }

    /// What [`Template::COUNTER`] gives. Public wires must stay public, and a gate would conceal them.
    fn counter_in_plaintext(&mut self, inputs: &[Wire]) -> Vec<Wire> {
        let products = [0, 2, 4].map(|x| self.and(&inputs[x], &inputs[x + 1]));
        let polynomials = self.symmetric(&products);
        let rest = self.and(&products[0], &inputs[2]);
        vec![polynomials[1].clone(), self.xor(&polynomials[2], &rest)]
    }
}
