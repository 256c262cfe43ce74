//! Triples (Beaver triples, and their extension to [wide gates](crate::Template)), and the gates
//! that consume them.
//!
//! For each product the seeds give every operator shares of two factors a and b, of a mask r, and a
//! sharing z of zero whose degree is 2t. Operator i sends everyone its *products*, mᵢ = aᵢ bᵢ +
//! rᵢ + zᵢ, three to an element. They lie on a polynomial of degree 2t whose constant is the
//! *correction* d = ab + r. There is one right correction, so nothing has to be agreed, only
//! checked. Either of these suffices:
//!
//! - The products of *all* operators lie on one polynomial. With t liars the other 2t + 1 still fix
//!   it; with even one operator missing they do not.
//! - The products of 2t + 1 operators come with a [proof](crate::proof).
//!
//! A block's template says which factors each product has. To evaluate a gate, the operators open
//! each input under its mask, and the outputs are then linear in the shares. Only d has to be
//! stored, and it is public: the masks are drawn again when they are needed. And since d is not
//! needed to send the masked inputs, a layer can start before its products are finished.

use crate::{
    BlockName, Seeds, Shares,
    bit_sliced::{Gf8x512, ShareGroup},
    gf8::Gf8,
    kernel::{slab_dot, vectorised},
    mask_ledger::{self, Purpose},
    opening::{self, Opened},
    prf::{Draw, Streams, Weights},
    prf_domain::{Part, PrfDomain},
    template::{Step, Wiring},
};
use bulkhead_primitives::{Committee, OperatorId};
use std::{ops::Range, sync::Arc};

/// One operator's view of one block of triples.
///
/// A block is a series of groups of products. Its first `template.products()` groups serve one
/// group of gates, the next so many another, and so on. The few that are left over at the end are
/// never used.
pub struct Block {
    pub(crate) name: BlockName,
    pub(crate) seeds: Arc<Seeds>,
    wiring: &'static Wiring,
    streams: Streams,
}

/// The corrections of one block, known to be right.
pub struct Corrections(Opened);

/// Some groups of a layer's gates, and the place in a block of the products that they take.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Span {
    pub groups: Range<usize>,
    /// Among the groups of gates that the block serves. No other span may overlap it there.
    pub first_in_block: usize,
}

/// One group of an operator's shares, or of somebody's shares of those shares.
pub(crate) struct Factors {
    pub a: ShareGroup,
    pub b: ShareGroup,
    /// r + z, packed.
    pub blinding: Gf8x512,
}

/// Turns the seeds' bits into one party's view of some operator's shares.
///
/// An operator's shares are linear in the seeds' bits, so the weights alone say whose view this is.
pub(crate) struct ShareView {
    weights: Weights,
    /// The point x of the operator whose shares are meant, and x².
    powers: [Gf8x512; 2],
    /// The atoms of the current group of gates, term by term.
    atoms: Vec<ShareGroup>,
}

impl ShareView {
    pub fn new(block: &Block, weights: Weights, owner: OperatorId) -> Self {
        let x = Gf8::point(owner);
        let atoms = vec![[Gf8x512::ZERO; 3]; block.wiring.terms()];
        Self {
            weights,
            powers: [x, x * x].map(Gf8x512::splat),
            atoms,
        }
    }
}

impl Block {
    pub fn new(seeds: &Arc<Seeds>, name: BlockName) -> Self {
        assert_eq!(
            name.epoch,
            seeds.epoch(),
            "a block is made from its own epoch's seeds"
        );
        let wiring = name.template.wiring();
        assert_eq!(
            name.wiring, wiring.digest,
            "a block is named after its own wiring"
        );
        Self {
            name,
            seeds: seeds.clone(),
            wiring,
            streams: seeds.streams(&PrfDomain::Triples { block: name }),
        }
    }

    pub fn name(&self) -> &BlockName {
        &self.name
    }

    /// Shows `visit` every group of the block in order, as each of the views sees it: the view's
    /// index, the group, and its factors. The views share one pass over the seeds' streams.
    #[inline(always)]
    pub(crate) fn walk(
        &self,
        views: &mut [ShareView],
        mut visit: impl FnMut(usize, usize, &Factors),
    ) {
        let Wiring {
            inputs, factors, ..
        } = self.wiring;
        let [mut input_mask, mut r, mut u, mut v] = [Draw::EMPTY; 4];
        for group in 0..self.name.groups() {
            let product = group % factors.len();
            if product == 0 {
                for input in 0..*inputs {
                    self.draw_input_mask(group / factors.len(), input, &mut input_mask);
                    for view in views.iter_mut() {
                        view.atoms[input] = view.weights.apply(&input_mask);
                    }
                }
            }
            self.streams.draw(Part::ProductMask.start(), group, &mut r);
            // A sharing of zero has t free coefficients for each seed. With t = 1, v stays zero.
            self.streams.draw(Part::U.start(), group, &mut u);
            if self.seeds.committee().faults() > 1 {
                self.streams.draw(Part::V.start(), group, &mut v);
            }
            for (index, view) in views.iter_mut().enumerate() {
                let ShareView {
                    weights,
                    powers,
                    atoms,
                } = view;
                // Each seed adds f(x) · x · (u + v x) to the sharing of zero, where u and v are
                // whole elements. Without it, the polynomial of the products would show more than
                // its constant, since its top coefficients would depend on a and b alone.
                let coefficients = [
                    Gf8x512::pack(weights.apply(&u)),
                    Gf8x512::pack(weights.apply(&v)),
                ];
                let zero = slab_dot(coefficients.iter().zip(&*powers));
                let mask = weights.apply(&r);
                atoms[inputs + product] = mask;
                let [a, b] = factors[product];
                let group_factors = Factors {
                    a: atoms[a],
                    b: atoms[b],
                    blinding: Gf8x512::pack(mask) + zero,
                };
                visit(index, group, &group_factors);
            }
        }
    }

    /// Each input of each group of gates has a place of its own in the stream, so that no mask
    /// covers two bits.
    #[inline(always)]
    fn draw_input_mask(&self, gates: usize, input: usize, into: &mut Draw) {
        let place = self.place_of_input(gates, input);
        self.streams.draw(Part::InputMask.start(), place, into);
    }

    #[inline(always)]
    fn place_of_input(&self, gates: usize, input: usize) -> usize {
        gates * self.wiring.inputs + input
    }

    fn note_input_masks(&self, span: &Span, inputs: &[Shares]) {
        for (group, gates) in span.groups.clone().zip(span.first_in_block..) {
            for (input, shares) in inputs.iter().enumerate() {
                let index = self.place_of_input(gates, input);
                mask_ledger::note_gate_input(&self.name, index, &self.seeds, shares, group);
                let counter = Part::InputMask.start() + index as u128;
                let covered = shares.load(group);
                mask_ledger::note(
                    Purpose::GateInput,
                    self.streams.id,
                    counter,
                    &[bytemuck::bytes_of(&covered)],
                );
            }
        }
    }

    /// This operator's products, of [`BlockName::bytes`].
    pub fn products(&self) -> Vec<u8> {
        self.products_and(|_| {})
    }

    /// The products, showing each group's factors to `keep` on the way.
    #[inline(always)]
    pub(crate) fn products_and(&self, mut keep: impl FnMut(&Factors)) -> Vec<u8> {
        let mut products = Vec::with_capacity(self.name.bytes());
        let own = ShareView::new(self, self.streams.weights.clone(), self.seeds.operator());
        vectorised(
            #[inline(always)]
            || {
                self.walk(
                    &mut [own],
                    #[inline(always)]
                    |_, _, factors| {
                        let product =
                            Gf8x512::packed_products(&factors.a, &factors.b) + factors.blinding;
                        products.extend_from_slice(bytemuck::bytes_of(&product));
                        keep(factors);
                    },
                );
            },
        );
        mask_ledger::note(
            Purpose::Products,
            self.streams.id,
            Part::ProductMask.start(),
            &[&products],
        );
        products
    }

    /// Appends the vector that opens the gates' inputs under their masks: group by group, and input
    /// by input.
    pub fn mask(&self, span: &Span, inputs: &[Shares], to: &mut Vec<u8>) {
        assert_eq!(inputs.len(), self.wiring.inputs);
        // Masks beyond the block's end have no products, and no correction would fit them.
        assert!(span.first_in_block + span.groups.len() <= self.name.gate_groups());
        if mask_ledger::is_recording() {
            self.note_input_masks(span, inputs);
        }
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for (group, gates) in span.groups.clone().zip(span.first_in_block..) {
                    for (input, shares) in inputs.iter().enumerate() {
                        self.draw_input_mask(gates, input, &mut draw);
                        let mask = self.streams.weights.apply(&draw);
                        let masked = Gf8x512::pack(shares.load(group)) + Gf8x512::pack(mask);
                        to.extend_from_slice(bytemuck::bytes_of(&masked));
                    }
                }
            },
        );
    }

    /// Fills a span of the gates' outputs. What [`Self::mask`] appended lies in `opened` from
    /// `first_opened` on.
    pub fn evaluate(
        &self,
        span: &Span,
        (opened, first_opened): (&Opened, usize),
        corrections: &Corrections,
        inputs: &[Shares],
        outputs: &mut [Shares],
    ) {
        let wiring = self.wiring;
        let opened = opened.slabs()[first_opened..].chunks_exact(wiring.inputs);
        assert!(opened.len() >= span.groups.len());
        let mut terms = vec![[Gf8x512::ZERO; 3]; wiring.terms()];
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for ((group, gates), opened) in
                    span.groups.clone().zip(span.first_in_block..).zip(opened)
                {
                    // An input's mask need not be drawn again: it is the input plus what was
                    // opened.
                    for (input, shares) in inputs.iter().enumerate() {
                        terms[input] = plus_public(shares.load(group), &opened[input]);
                    }
                    let first_product = gates * wiring.factors.len();
                    for (product, atom) in terms[wiring.inputs..].iter_mut().enumerate() {
                        self.streams.draw(
                            Part::ProductMask.start(),
                            first_product + product,
                            &mut draw,
                        );
                        *atom = self.streams.weights.apply(&draw);
                    }

                    run(
                        &wiring.corrections,
                        &corrections.0.slabs()[first_product..],
                        &mut terms,
                    );
                    run(&wiring.shifts, opened, &mut terms);

                    for (output, summands) in outputs.iter_mut().zip(&wiring.outputs) {
                        let mut sum = [Gf8x512::ZERO; 3];
                        for &summand in summands {
                            let term = &terms[summand];
                            sum = [sum[0] + term[0], sum[1] + term[1], sum[2] + term[2]];
                        }
                        output.store(group, sum);
                    }
                }
            },
        );
    }
}

/// An opened [`Gf8x512`] holds one group of public bits, a line in each of its planes.
#[inline(always)]
fn plus_public(shares: ShareGroup, Gf8x512(bits): &Gf8x512) -> ShareGroup {
    [
        shares[0].plus_bits(bits[0]),
        shares[1].plus_bits(bits[1]),
        shares[2].plus_bits(bits[2]),
    ]
}

#[inline(always)]
fn run(steps: &[Step], publics: &[Gf8x512], terms: &mut [ShareGroup]) {
    for step in steps {
        let public = &publics[step.public];
        let Some(from) = step.from else {
            terms[step.to] = plus_public(terms[step.to], public);
            continue;
        };
        for (line, &bits) in public.0.iter().enumerate() {
            terms[step.to][line] = terms[step.to][line] + terms[from][line].times_bits(bits);
        }
    }
}

impl Corrections {
    /// The public bits, group by group.
    pub fn words(&self) -> impl Iterator<Item = u64> {
        self.0.words()
    }

    /// `None` unless these are the products of every operator, and they lie on one polynomial.
    pub fn from_all(committee: Committee, products: &[(OperatorId, &[u8])]) -> Option<Self> {
        // It takes 2t + 1 honest points to fix a polynomial of degree 2t. With even one operator
        // missing, t liars could make all the rest agree on a wrong correction.
        let degree = 2 * committee.faults();
        opening::interpolate(committee, degree, committee.size(), products).map(Self)
    }

    /// `None` unless there is a quorum of products. Each must be our own, or have had its proof
    /// upheld.
    pub fn from_proved(committee: Committee, products: &[(OperatorId, &[u8])]) -> Option<Self> {
        // Any 2t + 1 points lie on some such polynomial, so this checks nothing. The proofs did.
        let degree = 2 * committee.faults();
        opening::interpolate(committee, degree, committee.quorum(), products).map(Self)
    }
}
