//! Running gates: each as early as it can, and all the products of a layer in one exchange.
//!
//! Whoever asks for one value gets every live gate up to that value's layer run with it, since
//! those exchanges are being paid for anyway. A node's bits are freed when its last reader has run.

use crate::{
    Circuit, Route, Wire,
    gate::Gate,
    layer::{self, Batch, Call, pack, unpack},
    rows,
    wire::Node,
};
use bulkhead_mpc_core::{Layer, MpcBackend, Shares};
use std::sync::{Arc, Weak};

/// A layer is cut after the gate that takes it past so many opened bits, which bounds its buffers.
pub const EXCHANGE_BITS: usize = 1 << 25;
/// Bounds the memory of gates that have not run.
pub const PENDING_GATES: usize = 1 << 18;
/// Bounds the memory of wires, should all pending ANDs fall in one layer.
pub const PENDING_ANDS: u64 = 1 << 28;
/// Once pending gates hold so much in routes, a deep circuit starts to run before it is whole.
const PENDING_ROUTE_BYTES: usize = 6 << 20;
/// Its last layers are left pending, so that what is built next can still share their exchanges.
const LAYERS_LEFT: u32 = 8;

/// A node, and the gate that was taken out of it to be run.
type Job = (Arc<Node>, Gate);

impl Circuit {
    /// Computes these wires' shares, for [`share_values`](crate::share_values) to read.
    pub async fn evaluate(&mut self, wires: &[Wire], mpc: &mut impl MpcBackend) {
        self.run(self.all_ready(wires), mpc).await;
    }

    /// Reveals these wires to every operator, and returns them as public wires.
    /// The gates of the next layer go along in the same exchange.
    pub async fn open(&mut self, wires: &[Wire], mpc: &mut impl MpcBackend) -> Vec<Wire> {
        if !wires.iter().any(Wire::is_shared) {
            return wires.to_vec();
        }
        self.evaluate(wires, mpc).await;
        let secrets = || {
            wires
                .iter()
                .filter_map(|wire| wire.node.as_ref())
                .filter(|node| node.shared)
        };
        // These bits go out under no mask. So the lanes after the last wire are zeros, and never
        // leftovers of some other value.
        let reveal = pack(secrets().map(|node| (&**node, false)));
        let mut jobs = self.due(self.now + 1);
        // Step 0 of a layer is its exchange. The later steps are local, and need its results.
        let exchanged = jobs.partition_point(|(node, _)| node.moment.step == 0);
        let local = jobs.split_off(exchanged);
        let opened = self.run_layer(jobs, reveal, mpc).await;
        self.run_jobs(local, mpc).await;
        self.now += 1;

        let mut start = 0;
        let mut revealed = Vec::with_capacity(wires.len());
        for wire in wires {
            if !wire.is_shared() {
                revealed.push(wire.clone());
                continue;
            }
            let bits = unpack(std::slice::from_ref(&opened), start, wire.lanes());
            start += wire.lanes();
            revealed.push(self.public(bits, wire.lanes()).flipped(wire.inverted));
        }
        revealed
    }

    /// Runs every live gate if so many have piled up that memory is at stake, and the earlier half if
    /// their routes have. Call it between steps of anything that can build without bound.
    pub async fn relieve(&mut self, mpc: &mut impl MpcBackend) {
        if self.pending.len() > PENDING_GATES || self.backlog > PENDING_ANDS {
            let deepest = self
                .pending
                .iter()
                .filter_map(Weak::upgrade)
                .map(|node| node.moment.layer)
                .max();
            self.run(deepest.unwrap_or(self.now), mpc).await;
        }
        let depth = self.routes.last_layer.saturating_sub(self.now);
        if self.routes.bytes > PENDING_ROUTE_BYTES && depth >= 2 * LAYERS_LEFT {
            self.run(self.now + depth / 2, mpc).await;
        }
    }

    async fn run(&mut self, horizon: u32, mpc: &mut impl MpcBackend) {
        let jobs = self.due(horizon);
        self.run_jobs(jobs, mpc).await;
        self.now = horizon;
    }

    async fn run_jobs(&mut self, jobs: Vec<Job>, mpc: &mut impl MpcBackend) {
        let mut jobs = jobs.into_iter().peekable();
        while let Some((node, gate)) = jobs.next() {
            let moment = node.moment;
            // Odd steps hold the local gates that run one by one. An even step is the exchange, or
            // shuffles, and its gates run together.
            if moment.step % 2 == 1 {
                node.finish(gate.compute());
                continue;
            }
            let route = gate.shuffle().cloned();
            let is_alike = |(node, gate): &Job| {
                node.moment == moment
                    && gate.shuffle().map(Route::id) == route.as_ref().map(Route::id)
            };
            let mut together = vec![(node, gate)];
            while let Some(job) = jobs.next_if(is_alike) {
                together.push(job);
            }
            match &route {
                Some(route) => shuffle(together, route),
                None => {
                    self.run_layer(together, Shares::default(), mpc).await;
                }
            }
        }
    }

    /// Takes out the live gates up to a layer, in the order in which they run.
    fn due(&mut self, horizon: u32) -> Vec<Job> {
        let mut jobs = Vec::new();
        self.most_pending = self.most_pending.max(self.pending.len());
        self.known.clear();
        self.known_calls.clear();
        self.backlog = 0;
        self.routes.release_up_to(horizon);
        self.pending.retain(|node| {
            let Some(node) = node.upgrade() else {
                return false;
            };
            if node.moment.layer > horizon {
                if node.moment.step == 0 {
                    self.backlog += node.lanes as u64;
                }
                return true;
            }
            let gate = node.gate().take();
            if let Some(gate) = gate {
                jobs.push((node, gate));
            }
            false
        });
        // The sort is stable, so gates of one moment stay in the order in which they were built.
        // That order decides which masks they take.
        jobs.sort_by_cached_key(|(node, gate)| (node.moment, gate.shuffle().map(Route::id)));
        jobs
    }

    /// Runs gates that take an exchange, and reveals some bits beside them.
    async fn run_layer(
        &mut self,
        jobs: Vec<Job>,
        reveal: Shares,
        mpc: &mut impl MpcBackend,
    ) -> Vec<u64> {
        let mut part = Vec::new();
        let mut opened_bits = 0;
        for call in layer::calls(jobs, self.shape) {
            if opened_bits >= EXCHANGE_BITS {
                self.exchange(std::mem::take(&mut part), Shares::default(), mpc)
                    .await;
                opened_bits = 0;
            }
            opened_bits += call.opened_bits();
            part.push(call);
        }
        self.exchange(part, reveal, mpc).await
    }

    async fn exchange(
        &mut self,
        calls: Vec<Call>,
        reveal: Shares,
        mpc: &mut impl MpcBackend,
    ) -> Vec<u64> {
        self.tally.exchanges += 1;
        self.tally.ands += calls.iter().map(|call| call.products() as u64).sum::<u64>();
        let mut batches = Vec::new();
        let mut gates = Vec::new();
        for (template, calls) in layer::by_template(calls) {
            let (batch, packed) = Batch::pack(template, calls);
            batches.push(batch);
            gates.push(packed);
        }
        let outcome = mpc.exchange(Layer { gates, reveal }).await;
        for (batch, outputs) in batches.into_iter().zip(outcome.outputs) {
            batch.finish(&outputs);
        }
        outcome.revealed
    }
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
