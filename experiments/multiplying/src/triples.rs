//! Stands in for the product's module of this name, so that the product's proof runs unchanged on factors
//! that are the masks of wires, or the wires themselves.

use crate::{
    BlockName, Seeds,
    field::Small,
    kernel::{slab_dot, vectorised},
    lines::{Slab, Trio},
    prf::{Draw, Streams, Weights},
};
use bulkhead_primitives::OperatorId;
use std::sync::Arc;

/// Where a run of pseudorandom bits starts: one of a stream's tapes, and a group on it.
#[derive(Clone, Copy)]
pub struct Tape(pub u8, pub usize);

pub struct Block {
    pub name: BlockName,
    pub seeds: Arc<Seeds>,
    pub streams: Arc<Streams>,
    /// For a, b, r, u and v.
    pub tapes: [Tape; 5],
    /// b repeats after so many groups.
    pub period: usize,
    /// Public bits that are added to a and to b.
    pub public: Option<[Vec<Slab>; 2]>,
}

pub struct Draws([Draw; 5], [Slab; 2]);

pub struct Factors {
    pub a: Trio,
    pub b: Trio,
    pub blinding: Slab,
}

pub struct Owner([Slab; 2]);

impl Owner {
    pub fn new(operator: OperatorId) -> Self {
        let x = Small::point(operator);
        Self([x, x * x].map(Slab::splat))
    }
}

#[inline(always)]
pub fn plus_bits([first, second, third]: Trio, Slab(bits): Slab) -> Trio {
    [first.plus_bits(bits[0]), second.plus_bits(bits[1]), third.plus_bits(bits[2])]
}

impl Draws {
    pub const EMPTY: Self = Self([Draw::EMPTY; 5], [Slab::ZERO; 2]);

    #[inline(always)]
    pub fn factors(&self, weights: &Weights, owner: &Owner) -> Factors {
        let [a, b, r, u, v] = &self.0;
        let zero =
            slab_dot([Slab::pack(weights.apply(u)), Slab::pack(weights.apply(v))].iter().zip(&owner.0));
        Factors {
            a: plus_bits(weights.apply(a), self.1[0]),
            b: plus_bits(weights.apply(b), self.1[1]),
            blinding: Slab::pack(weights.apply(r)) + zero,
        }
    }
}

impl Block {
    #[inline(always)]
    pub fn draw(&self, group: usize, draws: &mut Draws) {
        for (part, (Tape(tape, start), draw)) in self.tapes.into_iter().zip(&mut draws.0).enumerate() {
            let group = if part == 1 { group % self.period } else { group };
            self.streams.draw(u128::from(tape) << 64, start + group, draw);
        }
        if let Some([a, b]) = &self.public {
            draws.1 = [a[group], b[group]];
        }
    }

    #[inline(always)]
    pub fn products_and(&self, mut keep: impl FnMut(&Factors)) -> Vec<u8> {
        let mut products = Vec::with_capacity(self.name.shape.block_bytes());
        vectorised(
            #[inline(always)]
            || {
                let (mut draws, owner) = (Draws::EMPTY, Owner::new(self.seeds.operator()));
                for group in 0..self.name.shape.block_groups() {
                    self.draw(group, &mut draws);
                    let factors = draws.factors(&self.streams.weights, &owner);
                    let product = Slab::packed_products(&factors.a, &factors.b) + factors.blinding;
                    products.extend_from_slice(bytemuck::bytes_of(&product));
                    keep(&factors);
                }
            },
        );
        products
    }
}
