//! The kinds of gate, and how those that need no message are computed.

use crate::{
    Route,
    kernels::{self, fill, words},
    route::Method,
    wire::{Moment, Node},
};
use std::sync::Arc;

/// An operand, and whether it is negated.
pub(crate) type Signed = (Arc<Node>, bool);

pub(crate) enum Gate {
    Xor(Arc<Node>, Arc<Node>),
    /// Of two shared wires.
    And(Signed, Signed),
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
        let signed = |(node, inverted): &Signed| node.id << 1 | u64::from(*inverted);
        let (kind, first, second) = match self {
            Self::Xor(x, y) => (0, x.id, y.id),
            Self::And(x, y) | Self::Mask(x, y) => (1, signed(x), signed(y)),
            Self::Take(x, route) => (2, x.id, route.id()),
            Self::Place(x, route) => (3, x.id, route.id()),
            Self::Join(x, y) => (4, signed(x), signed(y)),
            Self::Parity(x) => (7, x.id, 0),
        };
        [first << 3 | kind, second]
    }

    pub fn operands(&self) -> impl Iterator<Item = &Arc<Node>> {
        let (first, second) = match self {
            Self::Xor(x, y) => (x, Some(y)),
            Self::And((x, _), (y, _)) | Self::Mask((x, _), (y, _)) | Self::Join((x, _), (y, _)) => {
                (x, Some(y))
            }
            Self::Take(x, _) | Self::Place(x, _) | Self::Parity(x) => (x, None),
        };
        std::iter::once(first).chain(second)
    }

    pub fn into_operands(self) -> impl Iterator<Item = Arc<Node>> {
        let (first, second) = match self {
            Self::Xor(x, y) => (x, Some(y)),
            Self::And((x, _), (y, _)) | Self::Mask((x, _), (y, _)) | Self::Join((x, _), (y, _)) => {
                (x, Some(y))
            }
            Self::Take(x, _) | Self::Place(x, _) | Self::Parity(x) => (x, None),
        };
        std::iter::once(first).chain(second)
    }

    pub fn lanes(&self) -> usize {
        let (lanes, found, expected) = match self {
            Self::Xor(x, y) | Self::And((x, _), (y, _)) | Self::Mask((x, _), (y, _)) => {
                (x.lanes, x.lanes, y.lanes)
            }
            Self::Join((x, _), (y, _)) => return x.lanes + y.lanes,
            Self::Parity(x) => return x.lanes,
            Self::Take(x, route) => (route.lanes(), x.lanes, route.sources()),
            Self::Place(x, route) => (route.sources(), x.lanes, route.lanes()),
        };
        assert_eq!(found, expected, "a gate's operands have the same number of lanes");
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
        let earliest = Moment { layer: now, step: 0 };
        let Moment { layer, step } = self.operands().map(|node| node.moment).fold(earliest, Moment::max);
        match self {
            Self::And(..) => Moment { layer: layer + 1, step: 0 },
            _ if self.shuffle().is_some() => Moment { layer, step: (step | 1) + 1 },
            _ => Moment { layer, step: step | 1 },
        }
    }

    /// Computes any gate but an AND.
    pub fn compute(self) -> Vec<u64> {
        let lanes = self.lanes();
        let planes = if self.operands().any(|node| node.shared) { 3 } else { 1 };
        match self {
            Self::Xor(x, y) => xor(x, y),
            Self::And(..) => unreachable!("an AND of shares takes an exchange"),
            Self::Mask((x, flip), (mask, flip_mask)) => {
                let mut bits = Vec::with_capacity(x.bits().len());
                for (index, plane) in x.planes().enumerate() {
                    kernels::mask(&mut bits, plane, fill(flip && index == 0), mask.bits(), fill(flip_mask));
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

/// Works in the memory of an operand that dies here, if there is one. A public operand is one plane long,
/// so it lands in plane 0 alone.
fn xor(x: Arc<Node>, y: Arc<Node>) -> Vec<u64> {
    let merit = |node: &Arc<Node>| (node.shared, Arc::strong_count(node) == 1);
    let (base, other) = if merit(&x) >= merit(&y) { (x, y) } else { (y, x) };
    let mut bits = match Arc::try_unwrap(base) {
        Ok(mut base) => base.bits.take().expect("a node is evaluated before it is read"),
        Err(base) => base.bits().to_vec(),
    };
    kernels::xor_into(&mut bits, other.bits());
    bits
}

fn join(x: &Signed, y: &Signed, plane: usize) -> Vec<u64> {
    let (mut bits, mut length) = (Vec::new(), 0);
    for (node, inverted) in [x, y] {
        match node.planes().nth(plane) {
            Some(from) => kernels::append(&mut bits, length, from, node.lanes, fill(*inverted && plane == 0)),
            None => bits.resize(words(length + node.lanes), 0),
        }
        length += node.lanes;
    }
    bits
}
