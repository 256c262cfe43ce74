//! Public rearrangements of lanes.

use crate::kernels::{self, words};
use rustc_hash::FxHashMap;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering},
};

/// Says for each lane of a new vector which lane of an old one it copies. Cheap to clone.
///
/// Moving shares is local. How it is done depends on the route: whole words at a time when the
/// lanes keep their order, and through a transposition when they do not.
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
        Self(Arc::new(Inner {
            id,
            sources,
            indices,
            method: OnceLock::new(),
            selection: OnceLock::new(),
        }))
    }

    /// For moving a wire or two along indices in no order. Transposing them would cost as much as
    /// for twenty.
    pub fn sparse(sources: usize, indices: Vec<u32>) -> Self {
        let route = Self::new(sources, indices);
        route.0.method.get_or_init(|| Method::Sparse);
        route
    }

    /// Keeps the lanes for which `keep` says so.
    pub fn keeping(keep: impl ExactSizeIterator<Item = bool>) -> Self {
        let sources = keep.len();
        let mut indices = vec![0; sources];
        let mut kept = 0;
        for (lane, keep) in keep.enumerate() {
            // Every lane is written, and overwritten unless it is kept. That spares a branch.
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
        self.indices()
            .iter()
            .map(|&index| values[index as usize])
            .collect()
    }

    /// This route and then `next`, as one.
    pub fn then(&self, next: &Route) -> Route {
        Self::new(self.sources(), next.apply(self.indices()))
    }

    pub(crate) fn id(&self) -> u64 {
        self.0.id
    }

    pub(crate) fn method(&self) -> &Method {
        self.0
            .method
            .get_or_init(|| Method::choose(self.sources(), self.indices()))
    }

    pub(crate) fn selection(&self) -> &[u64] {
        self.0.selection.get_or_init(|| {
            let mut mask = vec![0; words(self.sources())];
            let mut word = 0;
            let mut place = 0;
            for &index in self.indices() {
                debug_assert!(index / 64 >= place, "the route never falls");
                // This empties the word when the next one begins, without a branch.
                word &= kernels::fill(index / 64 == place);
                word |= 1 << (index % 64);
                place = index / 64;
                mask[place as usize] = word;
            }
            mask
        })
    }

    /// One or three planes, end to end, rearranged.
    pub(crate) fn forwards(&self, from: &[u64]) -> Vec<u64> {
        let planes = from.chunks_exact(words(self.sources()));
        let select = |lanes: usize| {
            let mut kept = vec![0; planes.len() * words(lanes)];
            kernels::compress(&mut kept, from, self.selection());
            kept
        };
        match self.method() {
            Method::Identity => from.to_vec(),
            Method::Select => select(self.lanes()),
            Method::Repeat(starts) => {
                // A run of equal bits is one change followed by none, so only the changes have to
                // move.
                let kept = select(self.sources());
                let mut bits = vec![0; planes.len() * starts.len()];
                let kept_planes = kept.chunks(words(self.sources()));
                for (kept, plane) in kept_planes.zip(bits.chunks_mut(starts.len())) {
                    kernels::expand(plane, &kernels::differences(kept), starts);
                    kernels::accumulate(plane);
                    kernels::trim(plane, self.lanes());
                }
                bits
            }
            Method::Sparse | Method::Shuffle => {
                let mut bits = Vec::with_capacity(planes.len() * words(self.lanes()));
                for plane in planes {
                    for indices in self.indices().chunks(64) {
                        let mut word = 0;
                        for &index in indices.iter().rev() {
                            let bit = plane[index as usize / 64] >> (index % 64) & 1;
                            word = word << 1 | bit;
                        }
                        bits.push(word);
                    }
                }
                bits
            }
        }
    }

    /// Undoes [`Self::forwards`] for a strictly rising route, with zeros in the lanes that it
    /// skips.
    pub(crate) fn backwards(&self, from: &[u64]) -> Vec<u64> {
        let mut bits = vec![0; from.len() / words(self.lanes()) * words(self.sources())];
        kernels::expand(&mut bits, from, self.selection());
        bits
    }
}

/// The routes that gates hold until they have run. Dead gates count too.
#[derive(Default)]
pub(crate) struct HeldRoutes {
    /// By id: the last layer that takes it, and its bytes. Only sums are taken, so its order cannot matter.
    routes: FxHashMap<u64, (u32, usize)>,
    pub bytes: usize,
    pub last_layer: u32,
}

impl HeldRoutes {
    /// Shorter routes take little beside their gates, whose number is bounded.
    const LANES_MIN: usize = 1 << 10;

    pub fn note(&mut self, route: &Route, layer: u32) {
        if route.lanes() < Self::LANES_MIN {
            return;
        }
        let (last, _) = self.routes.entry(route.id()).or_insert_with(|| {
            self.bytes += size_of_val(route.indices());
            (layer, size_of_val(route.indices()))
        });
        *last = layer.max(*last);
        self.last_layer = layer.max(self.last_layer);
    }

    pub fn release_up_to(&mut self, layer: u32) {
        self.routes.retain(|_, &mut (last, _)| last > layer);
        self.bytes = self.routes.values().map(|&(_, bytes)| bytes).sum();
    }
}

impl Method {
    fn choose(sources: usize, indices: &[u32]) -> Self {
        if indices.len() < sources / 64 {
            return Self::Sparse;
        }
        let mut falls = false;
        let mut repeats = false;
        for (index, next) in indices.iter().zip(indices.get(1..).unwrap_or_default()) {
            falls |= next < index;
            repeats |= next == index;
        }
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
        let mut starts = Vec::with_capacity(words(indices.len()));
        for indices in indices.chunks(64) {
            let mut word = 0;
            for (place, &index) in indices.iter().enumerate() {
                word |= u64::from(index != before) << place;
                before = index;
            }
            starts.push(word);
        }
        Self::Repeat(starts)
    }
}
