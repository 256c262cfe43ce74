//! Running gates: each as early as it can, and all ANDs of a layer in one exchange.
//!
//! Whoever asks for one value gets every live gate up to that value's layer run with it, since those
//! exchanges are being paid for anyway. A node's bits are freed when its last reader has run.

use crate::{
    Circuit, Route, Wire,
    gate::{Gate, Signed},
    kernels::{self, fill, words},
    rows,
    wire::Node,
};
use bulkhead_sharing::{Joint, Shares};
use std::sync::{Arc, Weak};

/// A layer is cut after the gate that takes it past this, which bounds a message and its buffers.
const EXCHANGE_ANDS: usize = 1 << 24;
/// Bounds the memory of gates that have not run.
const PENDING_GATES: usize = 1 << 18;
/// Bounds the memory of wires, should all pending ANDs fall in one layer.
const PENDING_ANDS: u64 = 1 << 28;

/// A node, and the gate that was taken out of it to be run.
type Job = (Arc<Node>, Gate);

impl Circuit {
    /// Computes these wires' shares, for [`share_values`](crate::share_values) to read.
    pub async fn evaluate(&mut self, wires: &[Wire], joint: &mut impl Joint) {
        let horizon = wires.iter().map(|wire| self.ready(wire)).max();
        self.run(horizon.unwrap_or(self.now), joint).await;
    }

    /// Reveals these wires to every operator, and returns them as public wires.
    pub async fn open(&mut self, wires: &[Wire], joint: &mut impl Joint) -> Vec<Wire> {
        if !wires.iter().any(Wire::is_shared) {
            return wires.to_vec();
        }
        self.evaluate(wires, joint).await;
        let secrets = || wires.iter().filter_map(|wire| wire.node.as_ref()).filter(|node| node.shared);
        let opened = joint.open(&pack(secrets().map(|node| (&**node, false)))).await;
        self.tally.exchanges += 1;

        let mut start = 0;
        let reveal = |wire: &Wire| {
            if !wire.is_shared() {
                return wire.clone();
            }
            let bits = unpack(std::slice::from_ref(&opened), start, wire.lanes());
            start += wire.lanes();
            self.public(bits, wire.lanes()).flipped(wire.inverted)
        };
        wires.iter().map(reveal).collect()
    }

    /// Runs every live gate if so many have piled up that memory is at stake. Call it between steps of
    /// anything that can build without bound.
    pub async fn relieve(&mut self, joint: &mut impl Joint) {
        if self.pending.len() > PENDING_GATES || self.backlog > PENDING_ANDS {
            let deepest = self.pending.iter().filter_map(Weak::upgrade).map(|node| node.moment.layer).max();
            self.run(deepest.unwrap_or(self.now), joint).await;
        }
    }

    async fn run(&mut self, horizon: u32, joint: &mut impl Joint) {
        let mut jobs = self.due(horizon).into_iter().peekable();
        while let Some(first) = jobs.next() {
            let moment = first.0.moment;
            if moment.step % 2 == 1 {
                first.0.finish(first.1.compute());
                continue;
            }
            let (route, mut lanes) = (first.1.shuffle().cloned(), first.0.lanes);
            let mut together = vec![first];
            while let Some(job) = jobs.next_if(|(node, gate)| {
                let same_route = gate.shuffle().map(Route::id) == route.as_ref().map(Route::id);
                node.moment == moment && same_route && (route.is_some() || lanes < EXCHANGE_ANDS)
            }) {
                lanes += job.0.lanes;
                together.push(job);
            }
            match route {
                Some(route) => shuffle(together, &route),
                None => self.exchange(together, joint).await,
            }
        }
        self.now = horizon;
    }

    /// Takes out the live gates up to a layer, in the order in which they run.
    fn due(&mut self, horizon: u32) -> Vec<Job> {
        let mut jobs = Vec::new();
        self.known.clear();
        self.backlog = 0;
        self.pending.retain(|node| {
            let Some(node) = node.upgrade() else { return false };
            if node.moment.layer > horizon {
                self.backlog += if node.moment.step == 0 { node.lanes as u64 } else { 0 };
                return true;
            }
            let gate = node.gate().take();
            jobs.extend(gate.map(|gate| (node, gate)));
            false
        });
        jobs.sort_by_cached_key(|(node, gate)| (node.moment, gate.shuffle().map(Route::id)));
        jobs
    }

    async fn exchange(&mut self, jobs: Vec<Job>, joint: &mut impl Joint) {
        let side = |index: usize| {
            pack(jobs.iter().map(move |(_, gate)| {
                let Gate::And(x, y) = gate else { unreachable!("step 0 of a layer holds only ANDs") };
                let (node, inverted): &Signed = [x, y][index];
                (&**node, *inverted)
            }))
        };
        let (x, y) = (side(0), side(1));
        let products: Vec<_> = jobs.into_iter().map(|(node, _)| node).collect();
        let layer = joint.and(x, &y).await;

        let mut start = 0;
        for product in products {
            product.finish(unpack(&layer.planes, start, product.lanes));
            start += product.lanes;
        }
        self.tally.ands += start as u64;
        self.tally.exchanges += 1;
    }
}

/// Lays shared nodes end to end, with no gap between them and zeros after the last.
fn pack<'a>(nodes: impl Iterator<Item = (&'a Node, bool)> + Clone) -> Shares {
    let total = words(nodes.clone().map(|(node, _)| node.lanes).sum());
    let (mut planes, mut length) = ([(); 3].map(|()| Vec::with_capacity(total)), 0);
    for (node, inverted) in nodes {
        for ((to, from), flip) in planes.iter_mut().zip(node.planes()).zip([inverted, false, false]) {
            kernels::append(to, length, from, node.lanes, fill(flip));
        }
        length += node.lanes;
    }
    Shares { planes }
}

fn unpack(planes: &[Vec<u64>], start: usize, lanes: usize) -> Vec<u64> {
    let mut bits = Vec::with_capacity(planes.len() * words(lanes));
    for plane in planes {
        kernels::read(&mut bits, plane, start, words(lanes), 0);
        kernels::trim(&mut bits, lanes);
    }
    bits
}

/// Moves many wires along one route that is out of order, 64 planes to a word.
fn shuffle(jobs: Vec<Job>, route: &Route) {
    let sources = jobs.iter().flat_map(|(_, gate)| gate.operands());
    let planes: Vec<&[u64]> = sources.flat_map(|node| node.planes()).collect();
    let mut moved = planes.chunks(64).flat_map(|planes| {
        let values = rows::join(planes, route.sources());
        let value = |lane: usize| values[route.indices()[lane] as usize];
        rows::split(route.lanes(), planes.len(), value)
    });
    for (node, _) in &jobs {
        node.finish(moved.by_ref().take(3).collect::<Vec<_>>().concat());
    }
}
