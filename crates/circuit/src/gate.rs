//! The kinds of gate, and how those that need no message are computed.

use crate::{
    Route, Wire,
    kernels::{self, fill, words},
    route::Method,
    wire::{Moment, Node},
};
use bulkhead_mpc_core::Template;
use std::sync::Arc;

/// An operand, and whether it is negated.
pub(crate) type Signed = (Arc<Node>, bool);

/// Tells operands apart.
pub(crate) fn signed_id((node, inverted): &Signed) -> u64 {
    node.id << 1 | u64::from(*inverted)
}

/// A template with its operands, all of them shared. Each of its outputs is a node of its own.
pub(crate) struct WideCall {
    /// The same for calls that compute the same.
    pub id: u64,
    pub template: Template,
    pub operands: Vec<Signed>,
}

impl WideCall {
    /// Whether this output is the AND of all the operands.
    pub fn is_product(&self, output: usize) -> bool {
        let operands = self.operands.len();
        output + 2 == operands
            && operands <= Template::FAN_IN_MAX
            && self.template == Template::symmetric(operands)
    }

    /// The products of operands whose XOR an output is, if it is an AND or the end of a comparison.
    pub fn monomials(&self, output: usize) -> Option<Vec<Vec<Wire>>> {
        let operands: Vec<_> = self.operands.iter().cloned().map(Wire::signed).collect();
        if self.is_product(output) {
            return Some(vec![operands]);
        }
        let (passes, changes) = operands.split_at(operands.len() / 2);
        let stretches = passes.len() + 1;
        if stretches > Template::FAN_IN_MAX || self.template != Template::carry(stretches) {
            return None;
        }
        let monomial = |place: usize| [&passes[..=place], &changes[place..=place]].concat();
        Some((0..passes.len()).map(monomial).collect())
    }
}

#[derive(Clone)]
pub(crate) enum Gate {
    Xor(Arc<Node>, Arc<Node>),
    /// Of two shared wires.
    And(Signed, Signed),
    /// One output of a wide gate.
    Wide {
        call: Arc<WideCall>,
        output: usize,
    },
    /// An AND whose second operand is public.
    Mask(Signed, Signed),
    Take(Arc<Node>, Route),
    /// A rising route run backwards, with zeros in the lanes that it skips.
    Place(Arc<Node>, Route),
    /// The lanes of one wire, and then those of another.
    Join(Signed, Signed),
    /// In each lane, the XOR of all lanes up to it.
    Parity(Arc<Node>),
}

/// Equal for gates that compute the same thing.
pub(crate) type Key = [u64; 2];

impl Gate {
    pub fn key(&self) -> Key {
        let (kind, first, second) = match self {
            Self::Xor(x, y) => (0, x.id, y.id),
            Self::And(x, y) | Self::Mask(x, y) => (1, signed_id(x), signed_id(y)),
            Self::Take(x, route) => (2, x.id, route.id()),
            Self::Place(x, route) => (3, x.id, route.id()),
            Self::Join(x, y) => (4, signed_id(x), signed_id(y)),
            Self::Wide { call, output } => (5, call.id, *output as u64),
            Self::Parity(x) => (6, x.id, 0),
        };
        [first << 3 | kind, second]
    }

    pub fn operands(&self) -> impl Iterator<Item = &Arc<Node>> {
        let (few, many): (_, &[Signed]) = match self {
            Self::Xor(x, y)
            | Self::And((x, _), (y, _))
            | Self::Mask((x, _), (y, _))
            | Self::Join((x, _), (y, _)) => ([Some(x), Some(y)], &[]),
            Self::Take(x, _) | Self::Place(x, _) | Self::Parity(x) => ([Some(x), None], &[]),
            Self::Wide { call, .. } => ([None, None], &call.operands),
        };
        few.into_iter()
            .flatten()
            .chain(many.iter().map(|(node, _)| node))
    }

    /// Those of a wide gate come out of the last of its outputs to be taken apart.
    pub fn into_operands(self) -> impl Iterator<Item = Arc<Node>> {
        let (few, many) = match self {
            Self::Xor(x, y)
            | Self::And((x, _), (y, _))
            | Self::Mask((x, _), (y, _))
            | Self::Join((x, _), (y, _)) => ([Some(x), Some(y)], Vec::new()),
            Self::Take(x, _) | Self::Place(x, _) | Self::Parity(x) => ([Some(x), None], Vec::new()),
            Self::Wide { call, .. } => (
                [None, None],
                Arc::into_inner(call).map_or(Vec::new(), |call| call.operands),
            ),
        };
        few.into_iter()
            .flatten()
            .chain(many.into_iter().map(|(node, _)| node))
    }

    pub fn lanes(&self) -> usize {
        let (lanes, found, expected) = match self {
            Self::Xor(x, y) | Self::And((x, _), (y, _)) | Self::Mask((x, _), (y, _)) => {
                (x.lanes, x.lanes, y.lanes)
            }
            Self::Join((x, _), (y, _)) => return x.lanes + y.lanes,
            Self::Wide { call, .. } => return call.operands[0].0.lanes,
            Self::Parity(x) => return x.lanes,
            Self::Take(x, route) => (route.lanes(), x.lanes, route.sources()),
            Self::Place(x, route) => (route.sources(), x.lanes, route.lanes()),
        };
        assert_eq!(
            found, expected,
            "a gate's operands have the same number of lanes"
        );
        lanes
    }

    /// The route, if it puts lanes out of order.
    pub fn shuffle(&self) -> Option<&Route> {
        match self {
            Self::Take(_, route) if matches!(route.method(), Method::Shuffle) => Some(route),
            _ => None,
        }
    }

    /// As early as its operands allow, once every layer up to `now` is done.
    pub fn moment(&self, now: u32) -> Moment {
        let earliest = Moment {
            layer: now,
            step: 0,
        };
        let Moment { layer, step } = self
            .operands()
            .map(|node| node.moment)
            .fold(earliest, Moment::max);
        match self {
            Self::And(..) | Self::Wide { .. } => Moment {
                layer: layer + 1,
                step: 0,
            },
            // A shuffle takes the next even step, and any other local gate the first odd one.
            _ if self.shuffle().is_some() => Moment {
                layer,
                step: (step | 1) + 1,
            },
            _ => Moment {
                layer,
                step: step | 1,
            },
        }
    }

    /// Computes any gate that takes no exchange.
    pub fn compute(self) -> Vec<u64> {
        let lanes = self.lanes();
        let planes = if self.operands().any(|node| node.shared) {
            3
        } else {
            1
        };
        match self {
            Self::Xor(x, y) => xor(x, y),
            Self::And(..) | Self::Wide { .. } => {
                unreachable!("a product of shares takes an exchange")
            }
            Self::Mask((x, flip), (mask, flip_mask)) => {
                let mut bits = Vec::with_capacity(x.bits().len());
                for (index, plane) in x.planes().enumerate() {
                    // NOT touches plane 0 alone, but a public bit multiplies every plane.
                    let flip = fill(flip && index == 0);
                    kernels::mask(&mut bits, plane, flip, mask.bits(), fill(flip_mask));
                    kernels::trim(&mut bits, lanes);
                }
                bits
            }
            Self::Take(x, route) => route.forwards(x.bits()),
            Self::Place(x, route) => route.backwards(x.bits()),
            Self::Join(x, y) => (0..planes).flat_map(|plane| join(&x, &y, plane)).collect(),
            Self::Parity(x) => {
                let mut bits = x.bits().to_vec();
                for plane in bits.chunks_mut(words(lanes)) {
                    kernels::accumulate(plane);
                    kernels::trim(plane, lanes);
                }
                bits
            }
        }
    }
}

/// Works in the memory of an operand that dies here, if there is one. A public operand is one plane
/// long, so it lands in plane 0 alone.
fn xor(x: Arc<Node>, y: Arc<Node>) -> Vec<u64> {
    let merit = |node: &Arc<Node>| (node.shared, Arc::strong_count(node) == 1);
    let (base, other) = if merit(&x) >= merit(&y) {
        (x, y)
    } else {
        (y, x)
    };
    let mut bits = match Arc::try_unwrap(base) {
        Ok(mut base) => base
            .bits
            .take()
            .expect("a node is evaluated before it is read"),
        Err(base) => base.bits().to_vec(),
    };
    kernels::xor_into(&mut bits, other.bits());
    bits
}

fn join(x: &Signed, y: &Signed, plane: usize) -> Vec<u64> {
    let mut bits = Vec::new();
    let mut length = 0;
    for (node, inverted) in [x, y] {
        match node.planes().nth(plane) {
            Some(from) => {
                let flip = fill(*inverted && plane == 0);
                kernels::append(&mut bits, length, from, node.lanes, flip);
            }
            None => bits.resize(words(length + node.lanes), 0),
        }
        length += node.lanes;
    }
    bits
}
