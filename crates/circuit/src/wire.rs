//! Wires, and the nodes that they share.

use crate::{
    gate::{Gate, Signed},
    kernels::words,
};
use std::{
    ops::Not,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
};

/// One bit in each lane: the same constant in all, public, or shared. Cheap to clone and free to
/// negate.
///
/// A wire keeps alive its own bits, or else the gates that will compute them, and nothing more.
#[derive(Clone)]
pub struct Wire {
    /// `None` is zero in every lane.
    pub(crate) node: Option<Arc<Node>>,
    pub(crate) inverted: bool,
}

impl Wire {
    pub const ZERO: Self = Self::constant(false);
    pub const ONE: Self = Self::constant(true);

    pub const fn constant(bit: bool) -> Self {
        Self {
            node: None,
            inverted: bit,
        }
    }

    pub fn as_constant(&self) -> Option<bool> {
        match self.node {
            None => Some(self.inverted),
            Some(_) => None,
        }
    }

    pub fn is_shared(&self) -> bool {
        self.node.as_ref().is_some_and(|node| node.shared)
    }

    /// Whether the two are one wire. Others may hold equal bits too.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let id = |wire: &Self| wire.node.as_ref().map(|node| node.id);
        id(self) == id(other) && self.inverted == other.inverted
    }

    pub(crate) fn of(node: Arc<Node>) -> Self {
        Self {
            node: Some(node),
            inverted: false,
        }
    }

    pub(crate) fn signed((node, inverted): Signed) -> Self {
        Self {
            node: Some(node),
            inverted,
        }
    }

    pub(crate) fn flipped(mut self, flip: bool) -> Self {
        self.inverted ^= flip;
        self
    }

    /// Zero for a constant, which fits any number.
    pub(crate) fn lanes(&self) -> usize {
        self.node.as_ref().map_or(0, |node| node.lanes)
    }
}

impl Not for Wire {
    type Output = Wire;

    fn not(self) -> Wire {
        self.flipped(true)
    }
}

impl Not for &Wire {
    type Output = Wire;

    fn not(self) -> Wire {
        !self.clone()
    }
}

/// When a gate runs. Gates run in this order, and in order of creation within it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment {
    pub layer: u32,
    /// 0 for the layer's products. After them come local gates at odd steps, and shuffles at even
    /// ones.
    pub step: u32,
}

pub(crate) struct Node {
    /// Counts up as nodes are made, so a node comes after its operands.
    pub id: u64,
    /// Never 0.
    pub lanes: usize,
    pub shared: bool,
    pub moment: Moment,
    /// One plane if public and three if shared, end to end, each with zeros beyond the last lane.
    pub bits: OnceLock<Vec<u64>>,
    /// Taken when the node is evaluated, which lets go of the operands.
    pub gate: Mutex<Option<Gate>>,
}

impl Node {
    pub fn gate(&self) -> MutexGuard<'_, Option<Gate>> {
        self.gate.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn bits(&self) -> &[u64] {
        self.bits
            .get()
            .expect("a node is evaluated before it is read")
    }

    pub fn planes(&self) -> impl Iterator<Item = &[u64]> {
        self.bits().chunks_exact(words(self.lanes))
    }

    pub fn finish(&self, bits: Vec<u64>) {
        self.bits.get_or_init(|| bits);
    }

    fn take_operands(&mut self) -> impl Iterator<Item = Node> + use<> {
        let gate = self
            .gate
            .get_mut()
            .unwrap_or_else(PoisonError::into_inner)
            .take();
        gate.into_iter()
            .flat_map(Gate::into_operands)
            .filter_map(Arc::into_inner)
    }
}

impl Drop for Node {
    /// A dead chain of gates can be far longer than the stack is deep.
    fn drop(&mut self) {
        let mut orphans: Vec<Node> = self.take_operands().collect();
        while let Some(mut orphan) = orphans.pop() {
            orphans.extend(orphan.take_operands());
        }
    }
}
