//! Listens at every operator, and puts what was opened back together.

use bulkhead_compiler::Network;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, MpcAddress, Peer, TappedLink},
    simulate::{Cluster, Exchange, Scenario, Staged, stage},
};
use bulkhead_mpc_core::{
    BlockName, Coalition, GROUP_BITS, Layer, Outcome, PlaintextBackend, Seeds, Shares, Template,
    WhichCarry, opening, triples::Corrections,
};
use bulkhead_mpc_net::wire::{MpcMessage, Part, Series};
use bulkhead_primitives::{
    AuctionId, Committee, Digest, OperatorId, Party, SeedEpoch, Time, Window, codec,
};
use bulkhead_protocol::feed::Feed;
use bytes::Bytes;
use futures::executor::block_on;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

pub const GROUP_BYTES: usize = GROUP_BITS / 8;
/// It calls for wide gates, and leaves vectors whole, so that they can be read off the wire.
pub const WIDE: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 10_000,
};
/// It calls for wide gates and folded vectors.
pub const FOLDED: Network = Network {
    megabits_per_second: 1_000,
    ..WIDE
};

/// A frame that one of an operator's processes sent or got.
pub struct Frame {
    pub at: Time,
    pub operator: OperatorId,
    pub peer: Peer,
    pub is_outgoing: bool,
    pub message: Message,
}

pub struct Recording {
    pub staged: Staged,
    pub exchanges: Vec<Arc<Exchange>>,
    pub frames: Vec<Frame>,
}

/// All that the operators opened while they computed one window.
#[derive(Default)]
pub struct Openings {
    /// The inputs of each template's gates under their masks: group by group, and input by input.
    pub gates: BTreeMap<Template, Vec<u8>>,
    /// What the program itself opened, call by call.
    pub others: Vec<Vec<u8>>,
}

struct Listener(Arc<Mutex<Vec<Frame>>>);

impl Listener {
    fn note(
        &self,
        insider: &Insider,
        line: &TappedLink,
        is_outgoing: bool,
        message: Message,
    ) -> Vec<Message> {
        let (at, operator, peer) = (insider.host.wall_clock(), insider.me, line.peer.clone());
        self.0.lock().push(Frame {
            at,
            operator,
            peer,
            is_outgoing,
            message: message.clone(),
        });
        vec![message]
    }
}

impl Meddler for Listener {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.note(insider, line, true, message)
    }

    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.note(insider, line, false, message)
    }
}

impl Recording {
    pub fn of(seed: u64, mut scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) -> Self {
        let (frames, exchanges) = (Arc::<Mutex<_>>::default(), scenario.exchanges.clone());
        let shared = frames.clone();
        scenario
            .meddlers
            .push(Box::new(move || Box::new(Listener(shared.clone()))));
        let staged = stage(seed, scenario, script).unwrap();
        Self {
            staged,
            exchanges,
            frames: std::mem::take(&mut frames.lock()),
        }
    }

    /// The first so many operators, with the seeds that they gave their workers.
    pub fn coalition(&self, members: u8, epoch: SeedEpoch) -> Coalition {
        let seeds = |member| {
            self.frames.iter().find_map(|frame| match &frame.message {
                Message::Feed(_, Feed::Seeds { epoch: of, seeds })
                    if (frame.operator.0, *of) == (member, epoch) =>
                {
                    codec::decode::<Seeds>(seeds).ok()
                }
                _ => None,
            })
        };
        Coalition((0..members).map(|member| seeds(member).unwrap()).collect())
    }

    /// Vectors do not say what they are for, but that follows from public values.
    ///
    /// # Panics
    /// If more or less was opened than the program calls for.
    pub fn openings(&self, window: Window) -> Openings {
        let (opened, mut openings) = (self.opened(window), Openings::default());
        let mut groups = opened.chunks(GROUP_BYTES);
        for call in self.calls(window) {
            match call {
                Call::Gates(template, count) => {
                    let inputs =
                        (0..count * template.inputs()).flat_map(|_| groups.next().unwrap());
                    openings.gates.entry(template).or_default().extend(inputs);
                }
                Call::Open(count) => {
                    openings.others.push(
                        (0..count)
                            .flat_map(|_| groups.next().unwrap())
                            .copied()
                            .collect(),
                    );
                }
            }
        }
        assert_eq!(groups.len(), 0);
        openings
    }

    /// What each operator sent for one block.
    pub fn products(&self, block: BlockName) -> BTreeMap<OperatorId, Bytes> {
        let wanted = (
            block.shard,
            Series {
                stream: block.stream,
                template: block.template,
            },
            block.index,
        );
        let mut sent = BTreeMap::new();
        for frame in self.frames.iter().filter(|frame| frame.is_outgoing) {
            if let Message::Mpc(
                MpcAddress { shard, .. },
                MpcMessage::Block {
                    series,
                    index,
                    part,
                },
            ) = &frame.message
                && let Part::Products { products } | Part::TripleProof { products, .. } = part
                && (*shard, *series, *index) == wanted
            {
                sent.insert(frame.operator, products.clone());
            }
        }
        sent
    }

    pub fn corrections(&self, block: BlockName) -> Vec<u8> {
        let products = self.products(block);
        let points: Vec<_> = products
            .iter()
            .map(|(sender, products)| (*sender, &products[..]))
            .collect();
        Corrections::from_proved(Committee::Seven, &points)
            .unwrap()
            .words()
            .flat_map(u64::to_le_bytes)
            .collect()
    }

    /// The values of a window's vectors, end to end.
    fn opened(&self, window: Window) -> Vec<u8> {
        let mut vectors = BTreeMap::<u32, BTreeMap<OperatorId, &Bytes>>::new();
        for frame in self.frames.iter().filter(|frame| frame.is_outgoing) {
            if let Message::Mpc(MpcAddress { shard, .. }, MpcMessage::Vector { name, shares, .. }) =
                &frame.message
                && shard.window == window
            {
                vectors
                    .entry(name.index)
                    .or_default()
                    .insert(frame.operator, shares);
            }
        }
        let open = |shares: &BTreeMap<OperatorId, &Bytes>| {
            let points: Vec<_> = shares
                .iter()
                .map(|(sender, shares)| (*sender, &shares[..]))
                .collect();
            opening::open(Committee::Seven, &points)
                .unwrap()
                .words()
                .flat_map(u64::to_le_bytes)
                .collect::<Vec<_>>()
        };
        vectors.values().flat_map(open).collect()
    }

    fn calls(&self, window: Window) -> Vec<Call> {
        let Exchange {
            engine, workload, ..
        } = &*self.exchanges[window.deployment as usize];
        let mut rehearsal = Rehearsal::default();
        block_on(engine.clear(&engine.batch_of(workload, window).unwrap(), &mut rehearsal))
            .unwrap();
        rehearsal.calls
    }
}

/// With its length in groups.
enum Call {
    Gates(Template, usize),
    Open(usize),
}

#[derive(Default)]
struct Rehearsal {
    mpc: PlaintextBackend,
    calls: Vec<Call>,
}

impl bulkhead_mpc_core::MpcBackend for Rehearsal {
    async fn exchange(&mut self, layer: Layer) -> Outcome {
        self.calls.extend(
            layer
                .gates
                .iter()
                .map(|gates| Call::Gates(gates.template, gates.groups())),
        );
        if layer.reveal.groups() > 0 {
            self.calls.push(Call::Open(layer.reveal.groups()));
        }
        self.mpc.exchange(layer).await
    }

    fn random(&mut self, name: &Digest, words: usize) -> Shares {
        self.mpc.random(name, words)
    }

    fn add_output_pad(&mut self, recipient: Party, auction: AuctionId, to: [&mut [u8]; 3]) {
        self.mpc.add_output_pad(recipient, auction, to);
    }

    fn add_carry_pad(&mut self, which: WhichCarry, number: u64, to: [&mut [u8]; 3]) {
        self.mpc.add_carry_pad(which, number, to);
    }
}
