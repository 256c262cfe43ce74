//! ANDs of flags that take no exchange of their own.
//!
//! Between its comparisons and its sums, a rule has chains of `&&`, `||` and `if`, each link of which
//! would take a layer. But a flag that is not computed yet is a short polynomial in wires that are
//! ready a layer sooner. Multiplying the polynomials out gives the AND in the same layer as the flag,
//! for a few wide gates.

use crate::{Circuit, Wire, gate::Gate};
use bulkhead_mpc_core::{GROUP_BITS, Template};

/// The most products into which one AND is multiplied out.
const PRODUCTS_MAX: usize = 8;
/// Through how many gates we look for a flag's polynomial.
const GATES_FOLLOWED_MAX: u32 = 24;
/// Not every AND holds the others up, so one may cost only this part of an exchange.
const PARTS_OF_AN_EXCHANGE: u64 = 4;

/// The XOR of a wire that is ready early, and of some products of such wires.
struct Polynomial {
    rest: Wire,
    products: Vec<Vec<Wire>>,
}

impl Polynomial {
    fn of_products(products: Vec<Vec<Wire>>) -> Self {
        Self {
            rest: Wire::ZERO,
            products,
        }
    }

    /// `change` must commute with XOR and AND, as moving lanes does.
    fn map(mut self, mut change: impl FnMut(&Wire) -> Wire) -> Self {
        for wire in self.products.iter_mut().flatten().chain([&mut self.rest]) {
            *wire = change(wire);
        }
        self
    }

    fn terms(mut self) -> Vec<Vec<Wire>> {
        if self.rest.as_constant() != Some(false) {
            self.products.push(vec![self.rest]);
        }
        self.products
    }
}

impl Circuit {
    /// The AND of two flags. Where that pays, it is ready as soon as the later of them.
    pub fn both(&mut self, x: &Wire, y: &Wire) -> Wire {
        if self.shape.is_wide()
            && x.is_shared()
            && y.is_shared()
            && let Some(sooner) = self.multiplied_out(x, y)
        {
            return sooner;
        }
        self.all(&[x.clone(), y.clone()])
    }

    fn multiplied_out(&mut self, x: &Wire, y: &Wire) -> Option<Wire> {
        let layer = self.ready(x).max(self.ready(y));
        let [of_x, of_y] = [x, y].map(|flag| self.polynomial(flag, layer, &mut 0));
        let [of_x, of_y] = [of_x?.terms(), of_y?.terms()];
        if of_x.len() * of_y.len() > PRODUCTS_MAX {
            return None;
        }
        let mut products = Vec::new();
        for one in &of_x {
            products.extend(
                of_y.iter()
                    .filter_map(|other| distinct(one.iter().chain(other))),
            );
        }
        let mut price = 0;
        for factors in &products {
            let fan_in = self.last_fan_in(factors, layer)?;
            price += self.shape.price(
                Template::symmetric(fan_in.max(2)),
                x.lanes().max(GROUP_BITS),
            );
        }
        if price > self.shape.exchange / PARTS_OF_AN_EXCHANGE {
            return None;
        }
        let mut sum = Wire::ZERO;
        for factors in products {
            let (mut late, early): (Vec<_>, Vec<_>) = factors
                .into_iter()
                .partition(|factor| self.is_late(factor, layer));
            late.push(self.in_one_gate(&early));
            let product = self.in_one_gate(&late);
            sum = self.xor(&sum, &product);
        }
        Some(sum)
    }

    /// Whether a factor is too late for any gate before this layer.
    fn is_late(&self, factor: &Wire, layer: u32) -> bool {
        self.ready(factor) + 1 >= layer
    }

    /// The inputs of a gate in this layer that takes the late factors, and the product of the others.
    /// `None` if either gate would have too many.
    fn last_fan_in(&self, factors: &[Wire], layer: u32) -> Option<usize> {
        let shared = factors.iter().filter(|factor| factor.is_shared());
        let late = shared
            .clone()
            .filter(|factor| self.is_late(factor, layer))
            .count();
        let early = shared.count() - late;
        let fan_in = late + early.min(1);
        (fan_in.max(early) <= Template::FAN_IN_MAX).then_some(fan_in)
    }

    fn in_one_gate(&mut self, factors: &[Wire]) -> Wire {
        let (shared, public): (Vec<_>, Vec<_>) = factors.iter().cloned().partition(Wire::is_shared);
        let mut product = if shared.is_empty() {
            Wire::ONE
        } else {
            self.product(&shared)
        };
        for mask in &public {
            product = self.and(&product, mask);
        }
        product
    }

    /// A wire in terms of wires that are ready before `layer`. `followed` counts the gates looked at.
    fn polynomial(&mut self, wire: &Wire, layer: u32, followed: &mut u32) -> Option<Polynomial> {
        if self.ready(wire) < layer {
            let rest = wire.clone();
            return Some(Polynomial {
                rest,
                products: Vec::new(),
            });
        }
        *followed += 1;
        if layer <= self.now || *followed > GATES_FOLLOWED_MAX {
            return None;
        }
        let gate = wire.node.as_ref()?.gate().clone()?;
        let mut polynomial = match gate {
            Gate::And(x, y) => {
                Polynomial::of_products(vec![vec![Wire::signed(x), Wire::signed(y)]])
            }
            Gate::Wide { call, output } => Polynomial::of_products(call.monomials(output)?),
            Gate::Xor(x, y) => {
                let mut sum = self.polynomial(&Wire::of(x), layer, followed)?;
                let other = self.polynomial(&Wire::of(y), layer, followed)?;
                sum.rest = self.xor(&sum.rest, &other.rest);
                sum.products.extend(other.products);
                sum
            }
            Gate::Mask(x, mask) => {
                let mut masked = self.polynomial(&Wire::signed(x), layer, followed)?;
                let mask = Wire::signed(mask);
                let firsts = masked.products.iter_mut().map(|factors| &mut factors[0]);
                for wire in firsts.chain([&mut masked.rest]) {
                    *wire = self.and(wire, &mask);
                }
                masked
            }
            Gate::Take(x, route) => self
                .polynomial(&Wire::of(x), layer, followed)?
                .map(|wire| self.take(wire, &route)),
            Gate::Place(x, route) => self
                .polynomial(&Wire::of(x), layer, followed)?
                .map(|wire| self.place(wire, &route)),
            Gate::Join(..) | Gate::Parity(_) => return None,
        };
        polynomial.rest = polynomial.rest.flipped(wire.inverted);
        Some(polynomial)
    }
}

/// Each of some factors once. `None` if their product is plainly zero.
fn distinct<'a>(factors: impl Iterator<Item = &'a Wire>) -> Option<Vec<Wire>> {
    let mut distinct = vec![Wire::ONE];
    for factor in factors {
        if distinct.iter().any(|other| other.is_same_as(&!factor)) {
            return None;
        }
        if !distinct.iter().any(|other| other.is_same_as(factor)) {
            distinct.push(factor.clone());
        }
    }
    Some(distinct)
}
