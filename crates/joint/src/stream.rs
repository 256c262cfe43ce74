//! Layers of ANDs and openings, cut into vectors that each fit a frame.

use crate::{
    Shared,
    audit::audit,
    exchange::{Received, WINDOW},
    wire::Message,
};
use bulkhead_primitives::{AuctionId, Digest, Party};
use bulkhead_sharing::{
    Carry, CarryPads, Joint, PadBook, RandomBits, Rows, Shares,
    opening::{self, Opened, Vector, VectorName},
    triples::{Block, Corrections, Span},
};
use bytes::Bytes;
use std::{collections::VecDeque, sync::Arc};

/// One of a shard's streams of batches. It computes between its awaits, so run it as a heavy task.
pub struct Stream {
    shared: Arc<Shared>,
    number: u8,
    /// Of the next vector to be sent.
    name: VectorName,
    /// Our vectors that are not opened yet.
    in_flight: VecDeque<(VectorName, Received)>,
    /// The block that the next AND takes its triple from, and how many of its groups are taken.
    block: Arc<Block>,
    groups_taken: usize,
    and_gates: u64,
    exchanges: u64,
    /// Of the block that was multiplied with last.
    corrections: Option<(u32, Corrections)>,
    random: RandomBits,
    pads: Arc<PadBook>,
    carry_read: Option<Arc<CarryPads>>,
    carry_write: CarryPads,
}

impl Stream {
    pub(crate) fn new(
        shared: Arc<Shared>,
        number: u8,
        inputs: Digest,
        pads: Arc<PadBook>,
        carry_read: Option<Arc<CarryPads>>,
    ) -> Self {
        let (seeds, shard) = (&shared.context.seeds, shared.context.shard);
        Self {
            number,
            name: VectorName { shard, epoch: seeds.epoch(), inputs, stream: number, index: 0 },
            in_flight: VecDeque::new(),
            block: Arc::new(shared.context.block(number, 0)),
            groups_taken: 0,
            and_gates: 0,
            exchanges: 0,
            corrections: None,
            random: seeds.random_bits(shard, number),
            pads,
            carry_read,
            carry_write: seeds.carry_pads(shard.window),
            shared,
        }
    }

    /// How many ANDs it has done, counting every lane of every word.
    pub fn and_gates(&self) -> u64 {
        self.and_gates
    }

    /// How many layers and openings it has waited for, one after another.
    pub fn exchanges(&self) -> u64 {
        self.exchanges
    }

    /// Gives each of so many groups the next triples, in spans that each lie in one block.
    fn take_triples(&mut self, groups: usize) -> Vec<(Arc<Block>, Span)> {
        let (context, mut spans, mut start) = (&self.shared.context, Vec::new(), 0);
        while start < groups {
            if self.groups_taken == context.shape.block_groups() {
                self.block = Arc::new(context.block(self.number, self.block.name().index + 1));
                self.groups_taken = 0;
            }
            let length = (groups - start).min(context.shape.block_groups() - self.groups_taken);
            spans.push((
                self.block.clone(),
                Span { groups: start..start + length, first_triples: self.groups_taken },
            ));
            (start, self.groups_taken) = (start + length, self.groups_taken + length);
        }
        if spans.iter().any(|(_, span)| span.first_triples == 0) {
            self.shared.with_pool(|pool, turn| pool.need(turn, self.number, self.block.name().index + 1));
        }
        spans
    }

    async fn corrections(&mut self, block: u32) -> &Corrections {
        let corrections = match self.corrections.take() {
            Some((index, corrections)) if index == block => corrections,
            _ => self.shared.take_corrections(self.number, block).await,
        };
        &self.corrections.insert((block, corrections)).1
    }

    fn send(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        let (context, name, mut shares) = (&self.shared.context, self.name, Vec::new());
        fill(&mut shares);
        let (signature, length) = (context.sign(Vector::of(name, &shares)).signature, shares.len());
        let frame = context.broadcast(&Message::Vector { name, signature, shares: Bytes::from(shares) });
        let own = Received { sender: context.me, signature, shares: frame.slice(frame.len() - length..) };
        self.shared.channel(self.number).exchange.lock().note_sent(frame);
        // The vectors of one layer overlap, so only its first finds none in flight.
        self.exchanges += u64::from(self.in_flight.is_empty());
        self.in_flight.push_back((name, own));
        self.name.index += 1;
    }

    /// The value of the oldest vector in flight.
    async fn receive(&mut self) -> Opened {
        let (name, own) = self.in_flight.pop_front().expect("a vector is sent before it is opened");
        let (context, channel) = (&self.shared.context, self.shared.channel(self.number));
        // Our own vector has only just left, so this is the moment when there is time to spare.
        let due = channel.exchange.lock().due_for_audit();
        due.inspect(|settled| audit(context, settled));
        let mut tried = context.enough_peers() - 1;
        loop {
            let mut vectors: Vec<_> = channel.exchange.lock().arrived(context).cloned().collect();
            if vectors.len() > tried {
                tried = vectors.len();
                vectors.sort_by_cached_key(|vector| context.is_suspect(vector.sender));
                let points: Vec<_> = [&own].into_iter().chain(&vectors).map(Received::point).collect();
                if let Some(opened) = opening::open(context.committee, &points) {
                    channel.exchange.lock().settle(context, name, own, opened.agreeing().to_vec());
                    return opened;
                }
            }
            channel.exchange.lock().wait(context);
            channel.arrived.notified().await;
        }
    }
}

impl Joint for Stream {
    async fn and(&mut self, mut x: Shares, y: &Shares) -> Shares {
        assert_eq!(x.words(), y.words(), "the two sides of a layer have the same length");
        self.and_gates += 64 * x.words() as u64;
        let spans = self.take_triples(x.groups());
        let mut unsent = spans.iter();
        for (block, span) in &spans {
            for (block, span) in unsent.by_ref().take(WINDOW - self.in_flight.len()) {
                self.send(|vector| block.mask(span, &x, y, vector));
            }
            let opened = self.receive().await;
            block.multiply(span, &opened, self.corrections(block.name().index).await, &mut x, y);
        }
        x
    }

    async fn open(&mut self, x: &Shares) -> Vec<u64> {
        let step = 2 * self.shared.context.shape.block_groups();
        let (mut unsent, mut words) = ((0..x.groups()).step_by(step), Vec::with_capacity(x.words()));
        while words.len() < x.words() {
            for start in unsent.by_ref().take(WINDOW - self.in_flight.len()) {
                self.send(|vector| opening::pack(x, start..x.groups().min(start + step), vector));
            }
            words.extend(self.receive().await.words().take(x.words() - words.len()));
        }
        words
    }

    fn random(&mut self, words: usize) -> Shares {
        self.random.draw(words)
    }

    fn output_pad(&mut self, recipient: Party, auction: AuctionId, bytes: usize, to: &mut Rows) {
        self.pads.of(recipient).output_pad(self.name.shard.window, auction, bytes, to);
    }

    fn carry_pad(&mut self, which: Carry, number: u64, bytes: usize, to: &mut Rows) {
        let pads = match which {
            Carry::Read => self.carry_read.as_deref().expect("a window that reads a carry is given its pads"),
            Carry::Write => &self.carry_write,
        };
        pads.pad(number, bytes, to);
    }
}
