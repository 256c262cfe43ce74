//! Layers of gates and openings, cut into vectors that each fit a frame.

use crate::{
    Shared,
    audit::audit,
    exchange::{Own, Received, window},
    wire::{MpcMessage, Series},
};
use bulkhead_mpc_core::{
    CarryPads, GROUP_BITS, Gates, Layer, MpcBackend, Outcome, PadCache, Positions, RandomBits,
    Shares, Template, WhichCarry,
    folding::Unfolder,
    mask_ledger::{self, Pad},
    opening::{self, Opened, Vector, VectorName},
    triples::{Block, Corrections, Span},
};
use bulkhead_primitives::{AuctionId, Digest, Party};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// One of a shard's streams of batches. It computes between its awaits, so run it as a heavy task.
pub struct Stream {
    shared: Arc<Shared>,
    number: u8,
    /// Of the next vector to be sent.
    name: VectorName,
    /// Our vectors that are not opened yet.
    in_flight: VecDeque<Own>,
    /// For each template, where its next gate takes its products from.
    cursors: BTreeMap<Template, Cursor>,
    /// For each template, the corrections of the block that was used last, and that block's index.
    corrections: BTreeMap<Template, (u32, Arc<Corrections>)>,
    and_gates: u64,
    exchanges: u64,
    waited: Waited,
    random: RandomBits,
    pads: Arc<PadCache>,
    carry_read: Option<Arc<CarryPads>>,
    carry_write: CarryPads,
}

/// How long a stream has waited, and for what. Each wait ends when the stream has a thread again.
#[derive(Debug, Clone, Copy, Default)]
pub struct Waited {
    pub for_peers: Duration,
    pub for_triples: Duration,
}

/// A block, and how many of its groups of gates are taken. It only ever moves on, so no mask serves
/// twice.
struct Cursor {
    block: Arc<Block>,
    taken: usize,
}

/// A part of a layer that lies in one vector.
enum Piece {
    /// Some of the layer's gates at this place, which one block serves.
    Gates {
        place: usize,
        block: Arc<Block>,
        span: Span,
    },
    /// Some groups of the bits that the layer reveals.
    Reveal(Range<usize>),
}

impl Piece {
    fn opened_groups(&self) -> usize {
        match self {
            Self::Gates { block, span, .. } => span.groups.len() * block.name().template.inputs(),
            Self::Reveal(groups) => groups.len(),
        }
    }

    fn append_shares(&self, layer: &Layer, vector: &mut Vec<u8>) {
        match self {
            Self::Gates { place, block, span } => {
                block.mask(span, &layer.gates[*place].inputs, vector)
            }
            Self::Reveal(groups) => opening::pack(&layer.reveal, groups.clone(), vector),
        }
    }
}

/// Puts pieces into vectors, in order. A frame costs much the same whatever its size, so each is
/// filled.
fn fill_vectors(pieces: Vec<Piece>, most_groups: usize) -> Vec<Vec<Piece>> {
    let mut vectors: Vec<Vec<Piece>> = Vec::new();
    let mut groups = 0;
    for piece in pieces {
        groups += piece.opened_groups();
        match vectors.last_mut() {
            Some(vector) if groups <= most_groups => vector.push(piece),
            _ => {
                groups = piece.opened_groups();
                vectors.push(vec![piece]);
            }
        }
    }
    vectors
}

impl Stream {
    pub(crate) fn new(
        shared: Arc<Shared>,
        number: u8,
        inputs: Digest,
        pads: Arc<PadCache>,
        carry_read: Option<Arc<CarryPads>>,
    ) -> Self {
        let seeds = &shared.context.window_seeds;
        let shard = shared.context.shard;
        Self {
            number,
            name: VectorName {
                shard,
                epoch: seeds.epoch(),
                serial: shared.context.serial,
                inputs,
                stream: number,
                index: 0,
            },
            in_flight: VecDeque::new(),
            cursors: BTreeMap::new(),
            corrections: BTreeMap::new(),
            and_gates: 0,
            exchanges: 0,
            waited: Waited::default(),
            random: seeds.random_bits(shard.window),
            pads,
            carry_read,
            carry_write: seeds.carry_pads(shard.window),
            shared,
        }
    }

    pub fn number(&self) -> u8 {
        self.number
    }

    /// How many triples it has used, counting every lane of every word. An AND uses one.
    pub fn and_gates(&self) -> u64 {
        self.and_gates
    }

    /// How many layers and openings it has waited for, one after another.
    pub fn exchanges(&self) -> u64 {
        self.exchanges
    }

    pub fn host(&self) -> &bulkhead_host::Host {
        &self.shared.context.host
    }

    pub fn waited(&self) -> Waited {
        self.waited
    }

    /// Where it has got to in the stock, for the templates that it has used.
    pub fn positions(&self) -> Positions {
        let mut positions = Positions::default();
        for (&template, Cursor { block, taken }) in &self.cursors {
            let before = u64::from(block.name().index) * block.name().gate_groups() as u64;
            positions.advance(self.number, template, before + *taken as u64);
        }
        positions
    }

    /// Gives these gates the next products of their template, in pieces that each lie in one block.
    fn take_products(&mut self, place: usize, gates: &Gates, pieces: &mut Vec<Piece>) {
        let context = &self.shared.context;
        let series = Series {
            stream: self.number,
            template: gates.template,
        };
        let block_at = |index| Cursor {
            block: Arc::new(context.block(series, index)),
            taken: 0,
        };
        let room = context.shape.gate_groups(gates.template);
        let mut new_blocks_end = None;
        let mut start = 0;
        while start < gates.groups() {
            let cursor = self.cursors.entry(gates.template).or_insert_with(|| {
                // The window before may have left this block half used, and its masks have covered
                // that window's bids.
                let position = context.start.get(self.number, gates.template) as usize;
                let index = (position / room) as u32;
                new_blocks_end = Some(index + 1);
                Cursor {
                    taken: position % room,
                    ..block_at(index)
                }
            });
            if cursor.taken == room {
                *cursor = block_at(cursor.block.name().index + 1);
            }
            if cursor.taken == 0 {
                new_blocks_end = Some(cursor.block.name().index + 1);
            }
            let length = (gates.groups() - start).min(room - cursor.taken);
            let span = Span {
                groups: start..start + length,
                first_in_block: cursor.taken,
            };
            pieces.push(Piece::Gates {
                place,
                block: cursor.block.clone(),
                span,
            });
            // Two inputs under one mask would show their difference, so these groups are gone for
            // good.
            cursor.taken += length;
            start += length;
        }
        if let Some(blocks) = new_blocks_end {
            self.shared
                .with_pool(|pool, turn| pool.need(turn, series, blocks));
        }
    }

    async fn corrections(&mut self, block: &Block) -> &Corrections {
        let name = block.name();
        if self
            .corrections
            .get(&name.template)
            .is_none_or(|(index, _)| *index != name.index)
        {
            let series = Series {
                stream: self.number,
                template: name.template,
            };
            let host = &self.shared.context.host;
            let start = host.now();
            let corrections = self.shared.take_corrections(series, name.index).await;
            self.waited.for_triples += host.now().since(start);
            self.corrections
                .insert(name.template, (name.index, corrections));
        }
        &self.corrections[&name.template].1
    }

    /// Takes what one vector opened into the layer's outcome.
    async fn finish_pieces(
        &mut self,
        pieces: &[Piece],
        opened: &Opened,
        layer: &Layer,
        outcome: &mut Outcome,
    ) {
        let mut first = 0;
        for piece in pieces {
            let groups = first..first + piece.opened_groups();
            first = groups.end;
            match piece {
                Piece::Gates { place, block, span } => {
                    let corrections = self.corrections(block).await;
                    let inputs = &layer.gates[*place].inputs;
                    block.evaluate(
                        span,
                        (opened, groups.start),
                        corrections,
                        inputs,
                        &mut outcome.outputs[*place],
                    );
                }
                Piece::Reveal(_) => outcome.revealed.extend(opened.words_of(groups)),
            }
        }
    }

    fn send(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        let context = &self.shared.context;
        let name = self.name;
        let mut shares = Vec::new();
        fill(&mut shares);
        // The form follows from the log and the length, so all operators choose alike, in every
        // incarnation.
        let mut unfolder = None;
        if context.network.is_worth_folding() && shares.len() > GROUP_BITS / 8 {
            let folded = Unfolder::new(context.committee, context.me, &shares);
            shares = folded.message();
            unfolder = Some(folded);
        }
        let signature = context.sign(Vector::of(name, &shares)).signature;
        let length = shares.len();
        let exchange = &self.shared.channel(self.number).exchange;
        let message = MpcMessage::Vector {
            name,
            signature,
            shares: Bytes::from(shares),
        };
        let frame = context.multicast(&message, |peer| exchange.lock().serves(context, peer));
        let vector = Received {
            sender: context.me,
            signature,
            shares: frame.slice(frame.len() - length..),
        };
        let frame = context.spool.keep(frame);
        exchange.lock().note_sent(frame);
        self.in_flight.push_back(Own {
            name,
            vector,
            unfolder,
        });
        self.name.index += 1;
    }

    /// The value of the oldest vector in flight.
    async fn receive(&mut self) -> Opened {
        let mut own = self
            .in_flight
            .pop_front()
            .expect("a vector is sent before it is opened");
        let context = &self.shared.context;
        let channel = self.shared.channel(self.number);
        // Our own vector has only just left, so this is the moment when there is time to spare.
        let due = channel.exchange.lock().due_for_audit();
        if let Some(settled) = due {
            audit(context, &settled);
        }
        // Fewer peers than this cannot open it, and the same vectors are not tried twice.
        let mut tried = context.enough_peers() - 1;
        loop {
            let mut vectors: Vec<_> = channel.exchange.lock().arrived(context).cloned().collect();
            if vectors.len() > tried {
                tried = vectors.len();
                // Suspects are tried last, but never left out: a suspicion changes no threshold.
                vectors.sort_by_cached_key(|vector| context.is_suspect(vector.sender));
                if let Some(opened) = own.open(context, &vectors) {
                    channel
                        .exchange
                        .lock()
                        .settle(context, own, opened.agreeing().to_vec());
                    return opened;
                }
            }
            channel.exchange.lock().wait(context);
            let start = context.host.now();
            channel.arrived.notified().await;
            self.waited.for_peers += context.host.now().since(start);
        }
    }
}

impl MpcBackend for Stream {
    async fn exchange(&mut self, layer: Layer) -> Outcome {
        let most_groups = self.shared.context.shape.vector_groups();
        let mut outcome = Outcome {
            outputs: Vec::new(),
            revealed: Vec::new(),
        };
        let mut pieces = Vec::new();
        self.exchanges += 1;
        for (place, gates) in layer.gates.iter().enumerate() {
            assert!(
                gates
                    .inputs
                    .iter()
                    .all(|input| input.words() == gates.words())
            );
            self.and_gates += (64 * gates.words() * gates.template.products()) as u64;
            self.take_products(place, gates, &mut pieces);
            outcome.outputs.push(
                (0..gates.template.outputs())
                    .map(|_| Shares::zero(gates.words()))
                    .collect(),
            );
        }
        for start in (0..layer.reveal.groups()).step_by(most_groups) {
            let end = layer.reveal.groups().min(start + most_groups);
            pieces.push(Piece::Reveal(start..end));
        }

        let vectors = fill_vectors(pieces, most_groups);
        tracing::trace!(
            stream = self.number,
            layer = self.exchanges,
            vectors = vectors.len(),
            "began a layer"
        );
        let window = window(&self.shared.context);
        let mut unsent = vectors.iter();
        for pieces in &vectors {
            for pieces in unsent.by_ref().take(window - self.in_flight.len()) {
                self.send(|vector| {
                    let groups: usize = pieces.iter().map(Piece::opened_groups).sum();
                    vector.reserve(groups * GROUP_BITS / 8);
                    for piece in pieces {
                        piece.append_shares(&layer, vector);
                    }
                });
            }
            let opened = self.receive().await;
            self.finish_pieces(pieces, &opened, &layer, &mut outcome)
                .await;
        }
        tracing::trace!(
            stream = self.number,
            layer = self.exchanges,
            "finished a layer"
        );
        outcome.revealed.truncate(layer.reveal.words());
        outcome
    }

    fn random(&mut self, name: &Digest, words: usize) -> Shares {
        self.random.draw(name, words)
    }

    fn add_output_pad(&mut self, recipient: Party, auction: AuctionId, to: [&mut [u8]; 3]) {
        let window = self.name.shard.window;
        let pad = Pad::Output {
            window,
            recipient,
            auction,
        };
        mask_ledger::note_pad(pad, &self.shared.context.seeds, self.name.serial, &to);
        self.pads.of(recipient).mask_output(window, auction, to);
    }

    fn add_carry_pad(&mut self, which: WhichCarry, number: u64, to: [&mut [u8]; 3]) {
        match which {
            WhichCarry::Read => {
                let pads = self
                    .carry_read
                    .as_deref()
                    .expect("a window that reads a carry is given its pads");
                pads.mask(number, to);
            }
            WhichCarry::Write => {
                let pad = Pad::Carry {
                    window: self.name.shard.window,
                    number,
                };
                mask_ledger::note_pad(pad, &self.shared.context.seeds, self.name.serial, &to);
                self.carry_write.mask(number, to);
            }
        }
    }
}
