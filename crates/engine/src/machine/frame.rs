//! The lanes in which a block runs.

use bulkhead_circuit::Route;
use std::sync::{Arc, LazyLock, OnceLock};

type LazyRoute = LazyLock<Route, Box<dyn FnOnce() -> Route + Send>>;

/// The outermost frame has a lane for each auction. The frame of a body has one for each time that the body
/// is running at once, and each of those belongs to one lane of the frame around it.
pub struct Frame {
    pub lanes: usize,
    pub depth: usize,
    parent: Option<(Arc<Frame>, LazyRoute)>,
    /// From the frame around this one at each depth.
    routes: Vec<OnceLock<Route>>,
}

impl Frame {
    pub fn outermost(lanes: usize) -> Arc<Self> {
        Arc::new(Self { lanes, depth: 0, parent: None, routes: Vec::new() })
    }

    /// `owners` leads from this frame to the new one. It is called only if the body uses something from here.
    pub fn inner(
        self: &Arc<Self>,
        lanes: usize,
        owners: impl FnOnce() -> Route + Send + 'static,
    ) -> Arc<Self> {
        let parent = Some((self.clone(), LazyRoute::new(Box::new(owners))));
        Arc::new(Self { lanes, depth: self.depth + 1, parent, routes: vec![OnceLock::new(); self.depth] })
    }

    /// From the frame around this one at that depth, or `None` if that is this one.
    pub fn route_from(&self, depth: usize) -> Option<&Route> {
        let (parent, owners) = self.parent.as_ref().filter(|_| depth < self.depth)?;
        Some(match parent.route_from(depth) {
            Some(outer) => self.routes[depth].get_or_init(|| outer.then(owners)),
            None => owners,
        })
    }

    /// Of this frame and those around it, down to `depth`, the one with the fewest lanes.
    pub fn narrowest(self: &Arc<Self>, depth: usize) -> &Arc<Self> {
        match &self.parent {
            Some((parent, _)) if depth < self.depth => {
                std::cmp::min_by_key(parent.narrowest(depth), self, |frame| frame.lanes)
            }
            _ => self,
        }
    }
}
