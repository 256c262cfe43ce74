//! Building gates.

use crate::{
    CostModel, Route, Version, Wire,
    gate::{Gate, Key, Signed, WideCall, signed_id},
    kernels::{self, words},
    route::HeldRoutes,
    wire::{Moment, Node},
};
use bulkhead_mpc_core::{GROUP_BITS, Template};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::{Arc, Mutex, OnceLock, Weak};

/// The gates of one computation that have not run yet.
pub struct Circuit {
    /// For [`changed!`](crate::changed).
    pub version: Version,
    pub(crate) shape: CostModel,
    /// Every layer up to this one is done.
    pub(crate) now: u32,
    /// In order of creation. Those that nobody holds are dead, and never run.
    pub(crate) pending: Vec<Weak<Node>>,
    /// Places in `pending` of the gates built since the last run. It is only looked up, so its
    /// order cannot matter.
    pub(crate) known: FxHashMap<Key, usize>,
    /// The ids of the wide gates built since then, by template and operands.
    pub(crate) known_calls: FxHashMap<(Template, Vec<u64>), u64>,
    /// ANDs built since everything was last evaluated, dead ones too.
    pub(crate) backlog: u64,
    pub(crate) routes: HeldRoutes,
    pub(crate) tally: CircuitCounts,
    /// The longest that `pending` has been.
    pub(crate) most_pending: usize,
    nodes: u64,
    /// See [`Circuit::wide_products`].
    wide_products: u64,
    /// The templates that each layer has gates of. It is only looked up.
    templates_by_layer: FxHashSet<(u32, Template)>,
}

/// What a circuit has asked of the other operators so far.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CircuitCounts {
    /// Triples. An AND takes one.
    pub ands: u64,
    pub exchanges: u64,
}

impl Circuit {
    pub fn new(shape: CostModel) -> Self {
        Self {
            version: Version::Newest,
            shape,
            now: 0,
            pending: Vec::new(),
            known: FxHashMap::default(),
            known_calls: FxHashMap::default(),
            backlog: 0,
            routes: HeldRoutes::default(),
            tally: CircuitCounts::default(),
            most_pending: 0,
            nodes: 0,
            wide_products: 0,
            templates_by_layer: FxHashSet::default(),
        }
    }

    /// Builds by these prices from now on.
    pub fn set_shape(&mut self, shape: CostModel) {
        self.shape = shape;
    }

    /// Of every kind, dead ones too.
    pub fn gates_built(&self) -> u64 {
        self.nodes
    }

    /// The most gates that have waited to be run at once.
    pub fn most_pending(&self) -> usize {
        self.most_pending
    }

    /// The most products that the wide gates built so far can take. A layer takes whole groups of
    /// each template.
    pub fn wide_products(&self) -> u64 {
        self.wide_products
    }

    pub fn shape(&self) -> CostModel {
        self.shape
    }

    pub fn tally(&self) -> CircuitCounts {
        self.tally
    }

    pub fn xor(&mut self, x: &Wire, y: &Wire) -> Wire {
        let inverted = x.inverted ^ y.inverted;
        let (Some(x), Some(y)) = (&x.node, &y.node) else {
            return Wire {
                node: x.node.as_ref().or(y.node.as_ref()).cloned(),
                inverted,
            };
        };
        if x.id == y.id {
            return Wire::constant(inverted);
        }
        let (older, newer) = if x.id < y.id { (x, y) } else { (y, x) };
        // (a ^ b) ^ a is b. Asking what a selection changed comes down to this.
        let cancelled = match &*newer.gate() {
            Some(Gate::Xor(a, b)) if a.id == older.id => Some(b.clone()),
            Some(Gate::Xor(a, b)) if b.id == older.id => Some(a.clone()),
            _ => None,
        };
        let sum = match cancelled {
            Some(node) => Wire::of(node),
            None => self.gate(Gate::Xor(older.clone(), newer.clone())),
        };
        sum.flipped(inverted)
    }

    pub fn and(&mut self, x: &Wire, y: &Wire) -> Wire {
        let (Some(a), Some(b)) = (&x.node, &y.node) else {
            let (constant, other) = if x.node.is_none() { (x, y) } else { (y, x) };
            return if constant.inverted {
                other.clone()
            } else {
                Wire::ZERO
            };
        };
        if a.id == b.id {
            return if x.inverted == y.inverted {
                x.clone()
            } else {
                Wire::ZERO
            };
        }
        let mut operands = [(a.clone(), x.inverted), (b.clone(), y.inverted)];
        operands.sort_by_key(|(node, _)| (!node.shared, node.id));
        let [first, second] = operands;
        // A public operand sorts last. An AND with one is linear, and takes no triple.
        if second.0.shared {
            self.gate(Gate::And(first, second))
        } else {
            self.gate(Gate::Mask(first, second))
        }
    }

    pub fn or(&mut self, x: &Wire, y: &Wire) -> Wire {
        !self.and(&!x, &!y)
    }

    /// `yes` where `condition` holds and `no` elsewhere. The opposite choice shares its one AND.
    pub fn pick(&mut self, condition: &Wire, yes: &Wire, no: &Wire) -> Wire {
        if condition.inverted {
            return self.pick(&!condition, no, yes);
        }
        if condition.node.is_none() {
            return no.clone();
        }
        let differ = self.xor(yes, no);
        let change = self.and(condition, &differ);
        self.xor(no, &change)
    }

    /// The outputs of a wide gate.
    pub(crate) fn apply(&mut self, template: Template, inputs: &[Wire]) -> Vec<Wire> {
        if template == Template::AND {
            return vec![self.and(&inputs[0], &inputs[1])];
        }
        let lanes = inputs.iter().map(Wire::lanes).max().unwrap_or(0);
        // A tree is planned before its gates are built, and all those below this one may have
        // folded, as x AND NOT x does.
        if lanes == 0 {
            let bits: Vec<_> = inputs
                .iter()
                .map(|constant| u64::from(constant.inverted))
                .collect();
            return template
                .evaluate(&bits)
                .map(|word| Wire::constant(word & 1 == 1))
                .collect();
        }
        let mut operands = Vec::with_capacity(inputs.len());
        for input in inputs {
            let Wire { node, inverted } = self.conceal(input, lanes);
            let node = node.expect("a concealed wire is shared");
            assert_eq!(
                node.lanes, lanes,
                "a gate's operands have the same number of lanes"
            );
            operands.push((node, inverted));
        }
        let layer = inputs
            .iter()
            .map(|input| self.ready(input))
            .max()
            .unwrap_or(0);
        let padding = if self.templates_by_layer.insert((layer, template)) {
            GROUP_BITS
        } else {
            0
        };
        self.wide_products += ((lanes + padding) * template.products()) as u64;

        self.nodes += 1;
        let key = (template, operands.iter().map(signed_id).collect());
        let id = *self.known_calls.entry(key).or_insert(self.nodes);
        let call = Arc::new(WideCall {
            id,
            template,
            operands,
        });
        let mut outputs = Vec::with_capacity(template.outputs());
        for output in 0..template.outputs() {
            let call = call.clone();
            outputs.push(self.gate(Gate::Wide { call, output }));
        }
        outputs
    }

    /// Moves a wire's lanes along a route.
    pub fn take(&mut self, wire: &Wire, route: &Route) -> Wire {
        match &wire.node {
            _ if route.lanes() == 0 => Wire::ZERO,
            Some(node) if !route.is_identity() => self
                .gate(Gate::Take(node.clone(), route.clone()))
                .flipped(wire.inverted),
            _ => wire.clone(),
        }
    }

    /// Runs a strictly rising route backwards. The lanes that it skips are zero.
    pub fn place(&mut self, wire: &Wire, route: &Route) -> Wire {
        if route.lanes() == 0 {
            return Wire::ZERO;
        }
        if route.is_identity() {
            return wire.clone();
        }
        let placed = match &wire.node {
            Some(node) => self.gate(Gate::Place(node.clone(), route.clone())),
            None => Wire::ZERO,
        };
        if !wire.inverted {
            return placed;
        }
        let ones = self.public(route.selection().to_vec(), route.sources());
        self.xor(&placed, &ones)
    }

    /// In each lane, the XOR of the wire's lanes up to and including it. A constant does not know
    /// its `lanes`.
    pub fn running_parity(&mut self, wire: &Wire, lanes: usize) -> Wire {
        let parity = match &wire.node {
            Some(node) => self.gate(Gate::Parity(node.clone())),
            None => Wire::ZERO,
        };
        if !wire.inverted {
            return parity;
        }
        let mut even_lanes = vec![0x5555_5555_5555_5555; words(lanes)];
        kernels::trim(&mut even_lanes, lanes);
        let even_lanes = self.public(even_lanes, lanes);
        self.xor(&parity, &even_lanes)
    }

    /// Wires end to end. Each comes with its number of lanes, which a constant does not know.
    pub fn concatenate(&mut self, parts: &[(Wire, usize)]) -> Wire {
        let (front, back) = match parts {
            [] => return Wire::ZERO,
            [(only, _)] => return only.clone(),
            _ => parts.split_at(parts.len() / 2),
        };
        let front_lanes: usize = front.iter().map(|(_, lanes)| lanes).sum();
        let back_lanes: usize = back.iter().map(|(_, lanes)| lanes).sum();
        let front = self.concatenate(front);
        let back = self.concatenate(back);
        if front_lanes == 0 {
            return back;
        }
        let is_one_constant =
            front.as_constant().is_some() && front.as_constant() == back.as_constant();
        if back_lanes == 0 || is_one_constant {
            return front;
        }
        let front = self.as_operand(front, front_lanes);
        let back = self.as_operand(back, back_lanes);
        self.gate(Gate::Join(front, back))
    }

    /// A constant has no node, so it gets one of so many public zeros.
    fn as_operand(&mut self, wire: Wire, lanes: usize) -> Signed {
        if let Some(node) = wire.node {
            return (node, wire.inverted);
        }
        let zeros = OnceLock::from(vec![0; words(lanes)]);
        let node = self.node(lanes, false, Moment::default(), zeros, None);
        (node, wire.inverted)
    }

    /// The same bits, held in shares even if they are known, so that nothing folds them any more.
    pub fn conceal(&mut self, wire: &Wire, lanes: usize) -> Wire {
        if wire.is_shared() {
            return wire.clone();
        }
        let mut bits = wire
            .node
            .as_ref()
            .map_or(Vec::new(), |node| node.bits().to_vec());
        bits.resize(3 * words(lanes), 0);
        self.shared(bits, lanes).flipped(wire.inverted)
    }

    /// A wire of bits that every operator knows. It is a constant if they are all alike.
    pub(crate) fn public(&mut self, bits: Vec<u64>, lanes: usize) -> Wire {
        let Some((last, whole)) = bits.split_last() else {
            return Wire::ZERO;
        };
        let first = bits[0] & 1 == 1;
        let mut tail = [kernels::fill(first)];
        kernels::trim(&mut tail, lanes);
        if *last == tail[0] && whole.iter().all(|&word| word == kernels::fill(first)) {
            return Wire::constant(first);
        }
        Wire::of(self.node(lanes, false, Moment::default(), OnceLock::from(bits), None))
    }

    /// A wire of shares that are already at hand: three planes, end to end.
    pub(crate) fn shared(&mut self, bits: Vec<u64>, lanes: usize) -> Wire {
        if lanes == 0 {
            return Wire::ZERO;
        }
        Wire::of(self.node(lanes, true, Moment::default(), OnceLock::from(bits), None))
    }

    /// By how many layers half of these wires are ready before the last.
    pub fn lead(&self, wires: &[Wire]) -> u32 {
        let mut layers: Vec<_> = wires
            .iter()
            .filter(|wire| wire.is_shared())
            .map(|wire| self.ready(wire))
            .collect();
        layers.sort_unstable();
        layers
            .last()
            .map_or(0, |last| last - layers[layers.len() / 2])
    }

    /// The layer after which all these wires' bits can be known.
    pub fn all_ready(&self, wires: &[Wire]) -> u32 {
        let layers = wires.iter().map(|wire| self.ready(wire));
        layers.max().unwrap_or(self.now)
    }

    /// The layer after which a wire's bits can be known.
    pub(crate) fn ready(&self, wire: &Wire) -> u32 {
        wire.node
            .as_ref()
            .map_or(0, |node| node.moment.layer)
            .max(self.now)
    }

    fn gate(&mut self, gate: Gate) -> Wire {
        let lanes = gate.lanes();
        if !gate.operands().any(|node| node.shared) {
            return self.public(gate.compute(), lanes);
        }
        // A gate that has been built before, and is still held, is not built again.
        let place = self.known.entry(gate.key()).or_insert(self.pending.len());
        if let Some(node) = self.pending.get(*place).and_then(Weak::upgrade) {
            return Wire::of(node);
        }
        *place = self.pending.len();
        if let Gate::And(..) | Gate::Wide { .. } = gate {
            self.backlog += lanes as u64;
        }
        let moment = gate.moment(self.now);
        if let Gate::Take(_, route) | Gate::Place(_, route) = &gate {
            self.routes.note(route, moment.layer);
        }
        let node = self.node(lanes, true, moment, OnceLock::new(), Some(gate));
        self.pending.push(Arc::downgrade(&node));
        Wire::of(node)
    }

    fn node(
        &mut self,
        lanes: usize,
        shared: bool,
        moment: Moment,
        bits: OnceLock<Vec<u64>>,
        gate: Option<Gate>,
    ) -> Arc<Node> {
        self.nodes += 1;
        Arc::new(Node {
            id: self.nodes,
            lanes,
            shared,
            moment,
            bits,
            gate: Mutex::new(gate),
        })
    }
}
