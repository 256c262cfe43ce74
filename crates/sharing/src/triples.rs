//! Triples, and the ANDs that consume them.
//!
//! For each triple the seeds give every operator shares of three bits a, b and r, and a sharing z of zero
//! whose degree is 2t. Operator i sends everyone its *products*, mᵢ = aᵢ bᵢ + rᵢ + zᵢ, three to an element.
//! They lie on a polynomial of degree 2t whose constant is the *correction* d = ab + r. There is one right
//! correction, so nothing has to be agreed, only checked. Either of these suffices:
//!
//! - The products of *all* operators lie on one polynomial. With t liars the other 2t + 1 still fix it;
//!   with even one operator missing they do not.
//! - The products of 2t + 1 operators come with a [proof](crate::proof).
//!
//! To AND x and y, the operators open p = x + a and q = y + b. Then xy = p y + q x + p q + d + r, which is
//! linear in the shares. Only d has to be stored, and it is public: a, b and r are drawn again when they are
//! needed. And since d is not needed to send p and q, a layer can start before its triples are finished.

use crate::{
    BlockName, Seeds, Shares,
    field::Small,
    kernel::{slab_dot, vectorised},
    label::{Label, Part},
    lines::{Slab, Trio},
    opening::{self, Opened},
    prf::{Draw, Streams, Weights},
    shape::GROUP_BYTES,
};
use bulkhead_primitives::{Committee, OperatorId};
use std::{ops::Range, sync::Arc};

/// One operator's view of one block of triples.
pub struct Block {
    pub(crate) name: BlockName,
    pub(crate) seeds: Arc<Seeds>,
    streams: Streams,
}

/// The corrections of one block, known to be right.
pub struct Corrections(Opened);

/// Some groups of a layer of ANDs, and the triples that they take.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Span {
    pub groups: Range<usize>,
    /// The place in the block of the first group's triples. No other span may overlap it there.
    pub first_triples: usize,
}

/// Every seed's bits for one group of triples, by [`Part`].
pub(crate) struct Draws([Draw; 5]);

/// One group of an operator's shares, or of somebody's shares of those shares.
pub(crate) struct Factors {
    pub a: Trio,
    pub b: Trio,
    /// r + z, packed.
    pub blinding: Slab,
}

/// The point x of the operator whose shares are meant, and x².
pub(crate) struct Owner([Slab; 2]);

impl Owner {
    pub fn new(operator: OperatorId) -> Self {
        let x = Small::point(operator);
        Self([x, x * x].map(Slab::splat))
    }
}

impl Draws {
    pub const EMPTY: Self = Self([Draw::EMPTY; 5]);

    /// An operator's shares are linear in the seeds' bits, so the weights alone say whose view this is.
    #[inline(always)]
    pub fn factors(&self, weights: &Weights, owner: &Owner) -> Factors {
        let [a, b, r, u, v] = &self.0;
        // Each seed adds f(x) · x · (u + v x) to the sharing of zero, where u and v are whole elements.
        let zero =
            slab_dot([Slab::pack(weights.apply(u)), Slab::pack(weights.apply(v))].iter().zip(&owner.0));
        Factors { a: weights.apply(a), b: weights.apply(b), blinding: Slab::pack(weights.apply(r)) + zero }
    }
}

impl Block {
    pub fn new(seeds: &Arc<Seeds>, name: BlockName) -> Self {
        assert_eq!(name.epoch, seeds.epoch(), "a block is made from its own epoch's seeds");
        Self { name, seeds: seeds.clone(), streams: seeds.streams(&Label::Triples { block: name }) }
    }

    pub fn name(&self) -> &BlockName {
        &self.name
    }

    #[inline(always)]
    pub(crate) fn draw(&self, group: usize, draws: &mut Draws) {
        // A sharing of zero has t free coefficients for each seed. With t = 1, v stays zero.
        let parts = &Part::ALL[..3 + self.seeds.committee().faults()];
        for (part, draw) in parts.iter().zip(&mut draws.0) {
            self.streams.draw(part.start(), group, draw);
        }
    }

    /// This operator's products, of [`Shape::block_bytes`](crate::Shape::block_bytes).
    pub fn products(&self) -> Vec<u8> {
        self.products_and(|_| {})
    }

    /// The products, showing each group's factors to `keep` on the way.
    #[inline(always)]
    pub(crate) fn products_and(&self, mut keep: impl FnMut(&Factors)) -> Vec<u8> {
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

    /// Appends the vector that opens x + a and y + b.
    pub fn mask(&self, span: &Span, x: &Shares, y: &Shares, to: &mut Vec<u8>) {
        to.reserve(self.vector_bytes(span));
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for (group, triples) in span.groups.clone().zip(span.first_triples..) {
                    for (side, part) in [(x, Part::A), (y, Part::B)] {
                        self.streams.draw(part.start(), triples, &mut draw);
                        let masked =
                            Slab::pack(side.load(group)) + Slab::pack(self.streams.weights.apply(&draw));
                        to.extend_from_slice(bytemuck::bytes_of(&masked));
                    }
                }
            },
        );
    }

    /// The length of what [`Self::mask`] appends.
    fn vector_bytes(&self, span: &Span) -> usize {
        assert!(span.first_triples + span.groups.len() <= self.name.shape.block_groups());
        2 * GROUP_BYTES * span.groups.len()
    }

    /// Replaces a span of x by x AND y, given what the vectors of [`Self::mask`] opened to.
    pub fn multiply(
        &self,
        span: &Span,
        opened: &Opened,
        corrections: &Corrections,
        x: &mut Shares,
        y: &Shares,
    ) {
        let (pairs, _) = opened.slabs().as_chunks();
        assert_eq!(pairs.len(), span.groups.len());
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for ((group, triples), [p, q]) in span.groups.clone().zip(span.first_triples..).zip(pairs) {
                    self.streams.draw(Part::R.start(), triples, &mut draw);
                    let (mut product, d) =
                        (self.streams.weights.apply(&draw), corrections.0.slabs()[triples]);
                    let (left, right) = (x.load(group), y.load(group));
                    for line in 0..3 {
                        let (p, q) = (p.0[line], q.0[line]);
                        let linear = right[line].times_bits(p) + left[line].times_bits(q);
                        product[line] = (product[line] + linear).plus_bits(p & q ^ d.0[line]);
                    }
                    x.store(group, product);
                }
            },
        );
    }
}

impl Corrections {
    /// `None` unless these are the products of every operator, and they lie on one polynomial.
    pub fn from_all(committee: Committee, products: &[(OperatorId, &[u8])]) -> Option<Self> {
        opening::interpolate(committee, 2 * committee.faults(), committee.size(), products).map(Self)
    }

    /// `None` unless there is a quorum of products. Each must be our own, or have had its proof upheld.
    pub fn from_proved(committee: Committee, products: &[(OperatorId, &[u8])]) -> Option<Self> {
        opening::interpolate(committee, 2 * committee.faults(), committee.quorum(), products).map(Self)
    }
}
