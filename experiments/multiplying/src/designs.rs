//! One stream of the circuit x ← x AND y, layer after layer, in each design.

use crate::{
    Arguments, BlockName, Design, Opening, Operator, Shape,
    kernel::vectorised,
    label::Label,
    lines::{Line, Slab, Trio},
    prf::{Draw, Streams},
    triples::{Block, Tape, plus_bits},
};
use bulkhead_primitives::Window;
use futures::{Stream, StreamExt};
use std::sync::Arc;

/// The masks of x, one layer after another, and of y; then what each product draws afresh.
const X: u8 = 0;
const Y: u8 = 1;
const A: u8 = 2;
const B: u8 = 3;
const R: u8 = 4;
const U: u8 = 5;
const V: u8 = 6;
/// As in the product.
const BLOCK_DOUBLINGS: u8 = 8;
const BLOCKS_IN_FLIGHT: usize = 8;
/// Each input is its mask plus this.
const PUBLIC_INPUT: Slab = Slab([Line::splat(0x0123_4567_89ab_cdef); 3]);

#[derive(Clone)]
pub struct Run {
    pub operator: Arc<Operator>,
    arguments: Arguments,
    name: BlockName,
    streams: Arc<Streams>,
    width: usize,
}

#[inline(always)]
fn add(a: Trio, b: Trio) -> Trio {
    [a[0] + b[0], a[1] + b[1], a[2] + b[2]]
}

/// p y + q x + p q + d
#[inline(always)]
fn cross(p: Slab, q: Slab, x: &Trio, y: &Trio, d: Slab) -> Trio {
    let mut sum = [Slab::ZERO; 3];
    for line in 0..3 {
        let (p, q) = (p.0[line], q.0[line]);
        sum[line] = (y[line].times_bits(p) + x[line].times_bits(q)).plus_bits(p & q ^ d.0[line]);
    }
    sum
}

impl Run {
    pub fn new(operator: Arc<Operator>, arguments: Arguments, round: u64, stream: u8) -> Self {
        let (shard, shape) =
            (Window { round, ..Window::first(0) }.shard(0), Shape::new(1, BLOCK_DOUBLINGS).unwrap());
        let name = BlockName { shard, epoch: 0, shape, stream, index: 0 };
        let streams = Arc::new(operator.seeds.streams(&Label::Triples { block: name }));
        Self { operator, arguments, name, streams, width: 1 << arguments.width_doublings }
    }

    #[inline(always)]
    fn share(&self, tape: u8, group: usize, draw: &mut Draw) -> Trio {
        self.streams.draw(u128::from(tape) << 64, group, draw);
        self.streams.weights.apply(draw)
    }

    fn masks(&self, tape: u8, layer: usize) -> Vec<Trio> {
        let mut draw = Draw::EMPTY;
        (0..self.width).map(|group| self.share(tape, layer * self.width + group, &mut draw)).collect()
    }

    fn wire(&self, tape: u8, layer: usize, public: &[Slab]) -> Vec<Trio> {
        self.masks(tape, layer)
            .into_iter()
            .zip(public)
            .map(|(mask, &public)| plus_bits(mask, public))
            .collect()
    }

    fn block(
        &self,
        shape: Shape,
        index: usize,
        [a, b, r]: [Tape; 3],
        period: usize,
        public: Option<[Vec<Slab>; 2]>,
    ) -> Block {
        let (name, start) =
            (BlockName { shape, index: index as u32, ..self.name }, index * shape.block_groups());
        let tapes = [a, b, r, Tape(U, start), Tape(V, start)];
        Block {
            name,
            seeds: self.operator.seeds.clone(),
            streams: self.streams.clone(),
            tapes,
            period,
            public,
        }
    }

    /// The corrections of all that can be made ahead, block by block.
    pub fn prepare(&self) -> impl Stream<Item = Vec<Slab>> + use<> {
        let groups = self.name.shape.block_groups();
        let blocks = if self.arguments.design == Design::Direct {
            0
        } else {
            (self.arguments.layers * self.width).div_ceil(groups)
        };
        let run = self.clone();
        let make = move |index: usize| {
            let (start, shape, operator) = (index * groups, run.name.shape, run.operator.clone());
            let block = match run.arguments.design {
                Design::Masks => {
                    run.block(shape, index, [Tape(X, start), Tape(Y, 0), Tape(R, start)], run.width, None)
                }
                _ => run.block(shape, index, [Tape(A, start), Tape(B, start), Tape(R, start)], groups, None),
            };
            run.operator
                .host
                .spawn_heavy(async move { operator.corrections(block.name.shard.window.round, &block).await })
        };
        futures::stream::iter(0..blocks).map(make).buffered(BLOCKS_IN_FLIGHT)
    }

    async fn open(&self, how: Opening, layer: usize, shares: &[Slab]) -> Vec<Slab> {
        self.operator
            .open(how, (self.name.shard.window.round, self.name.stream, 2, layer as u32), shares)
            .await
    }

    /// Runs the circuit, and checks its last group against the opened inputs.
    pub async fn evaluate(self, mut prepared: impl Stream<Item = Vec<Slab>> + Unpin) {
        let (width, layers, inputs) = (self.width, self.arguments.layers, vec![PUBLIC_INPUT; self.width]);
        let (first, y, y_masks) = (self.wire(X, 0, &inputs), self.wire(Y, 0, &inputs), self.masks(Y, 0));
        let (mut x, mut x_masks, mut x_public) = (first.clone(), self.masks(X, 0), inputs.clone());
        let mut corrections = Vec::new();
        for layer in 0..layers {
            let offset = layer * width % self.name.shape.block_groups();
            if offset == 0 {
                corrections = prepared.next().await.unwrap_or_default();
            }
            match self.arguments.design {
                Design::Triples => self.by_triples(layer, &corrections[offset..], &mut x, &y).await,
                Design::Masks => {
                    x_public =
                        self.by_masks(layer, &corrections[offset..], &x_public, &mut x_masks, &y_masks).await
                }
                Design::Direct => x_public = self.directly(layer, [x_public, inputs.clone()]).await,
            }
        }
        if self.arguments.design != Design::Triples {
            x = self.wire(X, layers, &x_public);
        }
        let ends = self
            .open(Opening::AllToAll, layers, &[&first, &y, &x].map(|wire| Slab::pack(wire[width - 1])))
            .await;
        let expected = Slab(std::array::from_fn(|line| ends[0].0[line] & ends[1].0[line]));
        assert!((expected + ends[2]).is_zero() && !expected.is_zero());
    }

    /// Two openings of degree 2, as in the product.
    async fn by_triples(&self, layer: usize, corrections: &[Slab], x: &mut [Trio], y: &[Trio]) {
        let (start, mut masked) = (layer * self.width, Vec::with_capacity(2 * self.width));
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for group in 0..self.width {
                    masked.push(Slab::pack(add(x[group], self.share(A, start + group, &mut draw))));
                    masked.push(Slab::pack(add(y[group], self.share(B, start + group, &mut draw))));
                }
            },
        );
        let opened = self.open(self.arguments.opening, layer, &masked).await;
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for group in 0..self.width {
                    let linear = cross(
                        opened[2 * group],
                        opened[2 * group + 1],
                        &x[group],
                        &y[group],
                        corrections[group],
                    );
                    x[group] = add(linear, self.share(R, start + group, &mut draw));
                }
            },
        );
    }

    /// One opening of degree 2. A wire is public bits plus a mask, and the masks' products were prepared.
    async fn by_masks(
        &self,
        layer: usize,
        corrections: &[Slab],
        public: &[Slab],
        x: &mut [Trio],
        y: &[Trio],
    ) -> Vec<Slab> {
        let (start, mut masked) = (layer * self.width, Vec::with_capacity(self.width));
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for group in 0..self.width {
                    let linear = cross(public[group], PUBLIC_INPUT, &x[group], &y[group], corrections[group]);
                    x[group] = self.share(X, start + self.width + group, &mut draw);
                    masked.push(Slab::pack(add(
                        add(linear, x[group]),
                        self.share(R, start + group, &mut draw),
                    )));
                }
            },
        );
        self.open(self.arguments.opening, layer, &masked).await
    }

    /// One opening of degree 4, of the wires' own product, which must be checked before it is used.
    async fn directly(&self, layer: usize, public: [Vec<Slab>; 2]) -> Vec<Slab> {
        let (start, shape) = (layer * self.width, Shape::new(1, self.arguments.width_doublings).unwrap());
        let block = self.block(
            shape,
            layer,
            [Tape(X, start), Tape(Y, 0), Tape(X, start + self.width)],
            self.width,
            Some(public),
        );
        self.operator.corrections(self.name.shard.window.round, &block).await
    }
}
