//! Minimum cuts, by Dinic's algorithm, with a limit on effort.
//!
//! Constraints are edges that cannot be cut, so every cut that is found is *correct*. Effort buys
//! only a cheaper one, and when it runs out the answer is the cut that the constraints alone force.

use crate::mechanisms::Cost;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const UNCUTTABLE: Cost = Cost::MAX / 2;
/// No sum of costs comes near an edge that cannot be cut.
const COST_MAX: Cost = 1 << 36;
const STEPS_MAX: u64 = 20_000_000;

const SOURCE: usize = 0;
const SINK: usize = 1;

/// Splits nodes into a near side and a far side.
pub struct Cut<K> {
    nodes: BTreeMap<K, usize>,
    /// For each node, the edges that leave it. Edge `e ^ 1` is the reverse of edge `e`.
    leaving: Vec<Vec<usize>>,
    edges: Vec<Edge>,
    steps: u64,
}

struct Edge {
    to: usize,
    spare: Cost,
    uncuttable: bool,
}

impl<K: Ord + Copy> Cut<K> {
    pub fn new() -> Self {
        Self {
            nodes: BTreeMap::new(),
            leaving: vec![Vec::new(); 2],
            edges: Vec::new(),
            steps: 0,
        }
    }

    /// What it costs if `node` is near; `None` forbids that.
    pub fn cost_if_near(&mut self, node: K, cost: Option<Cost>) {
        let node = self.node(node);
        self.edge(node, SINK, cost);
    }

    pub fn cost_if_far(&mut self, node: K, cost: Option<Cost>) {
        let node = self.node(node);
        self.edge(SOURCE, node, cost);
    }

    /// What it costs if `near` is near while `far` is far; `None` forbids that.
    pub fn cost_if_split(&mut self, near: K, far: K, cost: Option<Cost>) {
        let near = self.node(near);
        let far = self.node(far);
        self.edge(near, far, cost);
    }

    /// The smallest near side of a cheapest cut. If the constraints conflict, it breaks one of
    /// `cost_if_near`'s.
    pub fn near_side(mut self) -> BTreeSet<K> {
        let forced = self.distances(|edge| edge.uncuttable);
        let mut side = None;
        while side.is_none() && forced[SINK].is_none() && self.steps < STEPS_MAX {
            let distances = self.distances(|edge| edge.spare > 0);
            match distances[SINK] {
                Some(_) => self.saturate(&distances),
                None => side = Some(distances),
            }
        }
        let side = side.unwrap_or(forced);
        self.nodes
            .into_iter()
            .filter(|&(_, node)| side[node].is_some())
            .map(|(key, _)| key)
            .collect()
    }

    fn node(&mut self, key: K) -> usize {
        *self.nodes.entry(key).or_insert_with(|| {
            self.leaving.push(Vec::new());
            self.leaving.len() - 1
        })
    }

    fn edge(&mut self, from: usize, to: usize, cost: Option<Cost>) {
        self.leaving[from].push(self.edges.len());
        self.leaving[to].push(self.edges.len() + 1);
        let spare = cost.map_or(UNCUTTABLE, |cost| cost.min(COST_MAX));
        self.edges.push(Edge {
            to,
            spare,
            uncuttable: cost.is_none(),
        });
        self.edges.push(Edge {
            to: from,
            spare: 0,
            uncuttable: false,
        });
    }

    fn distances(&mut self, passable: impl Fn(&Edge) -> bool) -> Vec<Option<u32>> {
        self.steps += self.edges.len() as u64;
        let mut distances = vec![None; self.leaving.len()];
        distances[SOURCE] = Some(0);
        let mut queue = VecDeque::from([(SOURCE, 0)]);
        while let Some((node, distance)) = queue.pop_front() {
            for edge in self.leaving[node].iter().map(|&edge| &self.edges[edge]) {
                if passable(edge) && distances[edge.to].is_none() {
                    distances[edge.to] = Some(distance + 1);
                    queue.push_back((edge.to, distance + 1));
                }
            }
        }
        distances
    }

    /// Pushes flow along shortest paths until none is left.
    fn saturate(&mut self, distances: &[Option<u32>]) {
        let mut tried = vec![0; self.leaving.len()];
        let mut path: Vec<usize> = Vec::new();
        while self.steps < STEPS_MAX {
            self.steps += 1;
            let node = path.last().map_or(SOURCE, |&edge| self.edges[edge].to);
            if node == SINK {
                let flow = path
                    .iter()
                    .map(|&edge| self.edges[edge].spare)
                    .min()
                    .unwrap_or(0);
                for edge in path.drain(..) {
                    self.edges[edge].spare -= flow;
                    self.edges[edge ^ 1].spare += flow;
                }
            } else if let Some(&edge) = self.leaving[node].get(tried[node]) {
                let Edge { to, spare, .. } = self.edges[edge];
                let onward = distances[to] > distances[node];
                match spare > 0 && onward && (to == SINK || tried[to] < self.leaving[to].len()) {
                    true => path.push(edge),
                    false => tried[node] += 1,
                }
            } else if path.pop().is_none() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const NODES: usize = 6;

    proptest! {
        #[test]
        fn no_cut_is_cheaper(
            own in prop::collection::vec((0..9u64, 0..9u64), NODES),
            splits in prop::collection::vec((0..NODES, 0..NODES, prop::option::of(0..9u64)), 0..12),
        ) {
            let mut cut = Cut::new();
            for (node, &(near, far)) in own.iter().enumerate() {
                cut.cost_if_near(node, Some(near));
                cut.cost_if_far(node, Some(far));
            }
            for &(near, far, cost) in &splits {
                cut.cost_if_split(near, far, cost);
            }
            let price = |side: u32| -> u64 {
                let is_near = |node: usize| side >> node & 1 == 1;
                let own = own.iter().enumerate().map(|(node, costs)| if is_near(node) { costs.0 } else { costs.1 });
                let split = splits.iter().filter(|split| is_near(split.0) && !is_near(split.1));
                own.chain(split.map(|split| split.2.unwrap_or(1_000))).sum()
            };
            let found = price(cut.near_side().iter().map(|node| 1 << node).sum());
            prop_assert_eq!(Some(found), (0..1 << NODES).map(price).min());
        }
    }
}
