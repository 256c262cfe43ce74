//! Public rearrangements of lanes.

use crate::kernels::{self, words};
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering},
};

/// Says for each lane of a new vector which lane of an old one it copies. Cheap to clone.
///
/// Moving shares is local. How it is done depends on the route: whole words at a time when the lanes keep
/// their order, and through a transposition when they do not.
#[derive(Clone)]
pub struct Route(Arc<Inner>);

struct Inner {
    /// Tells routes apart. Its value means nothing.
    id: u64,
    sources: usize,
    indices: Vec<u32>,
    method: OnceLock<Method>,
    /// The old lanes that are copied. Only a route that never falls has this.
    selection: OnceLock<Vec<u64>>,
}

pub(crate) enum Method {
    Identity,
    /// Keeps the selection.
    Select,
    /// Keeps the selection, and repeats each lane of it from one of these starts to the next.
    Repeat(Vec<u64>),
    /// Fetches bit by bit, because most words have nothing to give.
    Sparse,
    Shuffle,
}

impl Route {
    /// Every index must be below `sources`, the length of the old vector.
    pub fn new(sources: usize, indices: Vec<u32>) -> Self {
        static ROUTES: AtomicU64 = AtomicU64::new(0);
        let id = ROUTES.fetch_add(1, Ordering::Relaxed);
        Self(Arc::new(Inner { id, sources, indices, method: OnceLock::new(), selection: OnceLock::new() }))
    }

    /// Keeps the lanes for which `keep` says so.
    pub fn keeping(keep: impl ExactSizeIterator<Item = bool>) -> Self {
        let sources = keep.len();
        let (mut indices, mut kept) = (vec![0; sources], 0);
        for (lane, keep) in keep.enumerate() {
            indices[kept] = lane as u32;
            kept += usize::from(keep);
        }
        indices.truncate(kept);
        Self::new(sources, indices)
    }

    pub fn sources(&self) -> usize {
        self.0.sources
    }

    pub fn lanes(&self) -> usize {
        self.0.indices.len()
    }

    pub fn indices(&self) -> &[u32] {
        &self.0.indices
    }

    pub fn is_identity(&self) -> bool {
        self.lanes() == self.sources() && matches!(self.method(), Method::Identity)
    }

    pub fn apply<T: Copy>(&self, values: &[T]) -> Vec<T> {
        self.indices().iter().map(|&index| values[index as usize]).collect()
    }

    /// This route and then `next`, as one.
    pub fn then(&self, next: &Route) -> Route {
        Self::new(self.sources(), next.apply(self.indices()))
    }

    pub(crate) fn id(&self) -> u64 {
        self.0.id
    }

    pub(crate) fn method(&self) -> &Method {
        self.0.method.get_or_init(|| Method::choose(self.sources(), self.indices()))
    }

    pub(crate) fn selection(&self) -> &[u64] {
        self.0.selection.get_or_init(|| {
            let (mut mask, mut word, mut place) = (vec![0; words(self.sources())], 0, 0);
            for &index in self.indices() {
                debug_assert!(index / 64 >= place, "the route never falls");
                word = word & kernels::fill(index / 64 == place) | 1 << (index % 64);
                place = index / 64;
                mask[place as usize] = word;
            }
            mask
        })
    }

    /// Appends one plane, rearranged.
    pub(crate) fn carry(&self, to: &mut Vec<u64>, from: &[u64]) {
        match self.method() {
            Method::Identity => to.extend_from_slice(from),
            Method::Select => select(to, from, self.selection(), self.lanes()),
            Method::Repeat(starts) => {
                // A run of equal bits is one change followed by none, so only the changes have to move.
                let (mut kept, start) = (Vec::new(), to.len());
                select(&mut kept, from, self.selection(), self.sources());
                kernels::expand(to, &kernels::differences(&kept), starts);
                kernels::accumulate(&mut to[start..]);
                kernels::trim(&mut to[start..], self.lanes());
            }
            Method::Sparse | Method::Shuffle => to.extend(self.indices().chunks(64).map(|indices| {
                let bit = |index: u32| from[index as usize / 64] >> (index % 64) & 1;
                indices.iter().rev().fold(0, |word, &index| word << 1 | bit(index))
            })),
        }
    }
}

fn select(to: &mut Vec<u64>, from: &[u64], mask: &[u64], lanes: usize) {
    let end = to.len() + words(lanes);
    let start = to.len();
    to.resize(end + 1, 0);
    kernels::compress(&mut to[start..], from, mask);
    to.truncate(end);
}

impl Method {
    fn choose(sources: usize, indices: &[u32]) -> Self {
        if indices.len() < sources / 64 {
            return Self::Sparse;
        }
        let steps = || indices.iter().zip(indices.get(1..).unwrap_or_default());
        let (falls, repeats) =
            steps().fold((false, false), |(falls, repeats), (a, b)| (falls | (b < a), repeats | (b == a)));
        if falls {
            return Self::Shuffle;
        }
        if !repeats && indices.len() == sources {
            return Self::Identity;
        }
        if !repeats {
            return Self::Select;
        }
        let mut before = u32::MAX;
        let starts = indices.chunks(64).map(|indices| {
            let changes = indices.iter().map(|&index| std::mem::replace(&mut before, index) != index);
            changes.enumerate().fold(0, |word, (place, changes)| word | u64::from(changes) << place)
        });
        Self::Repeat(starts.collect())
    }
}
