//! What a stage will cost, and which shape of circuit makes that least.

use crate::{Batch, Engine, Error, Seat, Shape};
use bulkhead_compiler::{Compiled, Network};
use bulkhead_language::{
    interface::{Giver, Input},
    scalar::Scalar,
};
use bulkhead_primitives::{Party, Window};
use bulkhead_sharing::{InTheClear, Shape as Layout, Usage};
use futures::FutureExt;

/// Wide gates need a pool for each template, which is worth keeping only if an exchange takes as long as sending
/// this many bits to each peer. That is about 10 ms at 1 Gbit/s, or 2 ms at 5.
const WIDE_FROM_BITS: u64 = 800_000;
/// A fast link is no reason to go wide: then the processors are the limit, and not the link.
const FASTEST_MEGABITS: u64 = 2_500;
/// With wide gates more batches run side by side, so that one's bytes leave while the others wait.
const WIDE_STREAMS: u8 = 8;
/// So only about one bit in so many holds anything up.
const OVERLAP: u64 = 2;
/// A product that is ready costs only the drawing of its mask.
const PREPARED_PRODUCT: u64 = Shape::OPENED_BIT / 8;
/// One that is made on demand costs a whole bit to each peer, where a folded opening costs half of one.
const UNPREPARED_PRODUCT: u64 = 2 * Shape::OPENED_BIT;
/// A real round's sizes are not known in advance, so a dry run takes auctions in these proportions.
const SAMPLE: [usize; 8] = [8, 2, 24, 4, 12, 3, 6, 5];
/// A dry run has no more bids than this in its mean auction. The rest is scaled.
const MAX_SAMPLE_BIDS: usize = 1 << 12;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Estimate {
    /// Prepared products. An AND takes one.
    pub and_gates: u64,
    /// One after another, each taking half a round trip.
    pub exchanges: u64,
    /// By each operator, for triples, ANDs and openings.
    pub sent_bytes: u64,
    /// After the close, by all streams together.
    pub opened_bits: u64,
    pub usage: Usage,
}

/// How many bits an operator can send to each peer in half a round trip, if it sends so many megabits a second.
fn bits_in_flight(compiled: &Compiled, network: Network, megabits: u64) -> u64 {
    u64::from(network.round_trip_micros) * megabits / 2 / peers(compiled)
}

/// A layer costs half a round trip, and a gate costs the time to send its bits to every peer. The batches of a
/// shard run side by side, so they wait together but take turns on the link.
pub fn shape(compiled: &Compiled, network: Network) -> Shape {
    let megabits = u64::from(network.megabits_per_second);
    let usable_bits = bits_in_flight(compiled, network, megabits.min(FASTEST_MEGABITS));
    if usable_bits < WIDE_FROM_BITS {
        // An AND takes one bit for its triple, and two to use it.
        return Shape::narrow(
            bits_in_flight(compiled, network, megabits) / (3 * u64::from(Layout::STANDARD.streams())),
        );
    }
    let opened_bits = 2 * usable_bits / u64::from(WIDE_STREAMS);
    Shape::wide(OVERLAP * opened_bits * Shape::OPENED_BIT, PREPARED_PRODUCT)
}

fn peers(compiled: &Compiled) -> u64 {
    compiled.interface().committee.size() as u64 - 1
}

impl Engine {
    /// How many streams the cost model counts on.
    pub fn streams(&self) -> u8 {
        if self.shape.is_wide() { WIDE_STREAMS } else { Layout::STANDARD.streams() }
    }

    pub fn has_wide_gates(&self) -> bool {
        self.shape.is_wide()
    }

    /// What clearing this batch would use, from its public part alone. `None` if it cannot be run as it stands.
    pub fn usage_of(&self, mut batch: Batch) -> Option<Usage> {
        // Peers see how much we prepare. If that depended on our shares, it would tell two cheaters of a third.
        for plane in batch.inputs.iter_mut().flat_map(|bids| &mut bids.sealed) {
            plane.fill(0);
        }
        let mut joint = InTheClear::default();
        self.clear(&batch, &mut joint).now_or_never()?.ok()?;
        Some(joint.usage)
    }

    /// With the circuits that are quickest when no product has been prepared. They give the same results.
    pub fn unprepared(&self) -> Self {
        if !self.shape.is_wide() {
            return self.clone();
        }
        self.clone().with_shape(Shape::wide(self.shape.exchange, UNPREPARED_PRODUCT))
    }

    /// The cost of one stage of so many auctions with so many bids in all for each input.
    ///
    /// It runs a few made-up auctions in the clear and scales up, which takes some milliseconds. Nothing may
    /// depend on it being right: a program whose work follows the values that it releases can cost anything.
    pub fn estimate(&self, stage: u8, auctions: usize, bids_per_input: &[usize]) -> Estimate {
        if auctions == 0 {
            return Estimate::default();
        }
        let sample = if auctions < SAMPLE.len() { &[1][..] } else { &SAMPLE };
        let largest_mean = bids_per_input.iter().max().map_or(0, |bids| bids / auctions);
        let thinning = largest_mean.div_ceil(MAX_SAMPLE_BIDS).max(1);
        let scale = |count: u64| count.saturating_mul((auctions * thinning) as u64) / sample.len() as u64;
        let mut shape = self.shape;
        shape.exchange = shape.exchange.saturating_mul(self.streams().into()) / scale(1).max(1);
        let count = |input: usize, weight: usize| {
            let in_sample = bids_per_input.get(input).map_or(0, |bids| bids.saturating_mul(sample.len()))
                / (auctions * thinning);
            in_sample.saturating_mul(weight).div_ceil(sample.iter().sum())
        };
        let joint = self.clone().with_shape(shape).dry_run(stage, sample, count).unwrap_or_default();
        // Openings are folded to half their size on any link that is slower than the default.
        let is_folded = self.network.megabits_per_second < Network::default().megabits_per_second;
        let sent_bits = scale(joint.ands + if is_folded { joint.opened_bits / 2 } else { joint.opened_bits });
        Estimate {
            and_gates: scale(joint.ands),
            exchanges: joint.exchanges,
            sent_bytes: sent_bits.saturating_mul(peers(&self.compiled)) / 8,
            opened_bits: scale(joint.opened_bits),
            usage: joint.usage.with_products(scale(joint.ands)),
        }
    }

    /// Runs the stages up to `last`, and returns the counts of that one.
    fn dry_run(
        &self,
        last: u8,
        sample: &[usize],
        count: impl Fn(usize, usize) -> usize,
    ) -> Result<InTheClear, Error> {
        let (mut joint, mut carries) = (InTheClear::default(), Vec::new());
        for stage in 0..=last {
            let mut batch = self.empty_batch(Window { deployment: 0, round: 0, stage });
            for &weight in sample {
                self.make_up_auction(&mut batch, |input| count(input, weight))?;
            }
            batch.auctions.iter_mut().zip(carries).for_each(|(auction, carry)| auction.carry = carry);
            joint = InTheClear::new(stage.into());
            let endings =
                self.clear(&batch, &mut joint).now_or_never().expect("a committee of one never waits")?;
            carries = endings.into_iter().map(|ending| ending.carry).collect();
        }
        Ok(joint)
    }

    pub(crate) fn make_up_auction(
        &self,
        batch: &mut Batch,
        count: impl Fn(usize) -> usize,
    ) -> Result<(), Error> {
        let (interface, window, auction) =
            (self.compiled.interface(), batch.window, batch.auctions.len() as u32);
        let word = |scalar: Scalar, seed: usize| {
            if scalar == Scalar::Party { 0 } else { (1 + seed as u64 % 7) & scalar.mask() }
        };
        let columns = interface.parameter_shape().columns();
        let parameters: Vec<_> = columns.iter().map(|ty| word(ty.scalar, auction as usize)).collect();
        batch.begin(auction, &parameters, Vec::new());
        for (index, input) in interface.inputs.iter().enumerate() {
            let columns = input.shape.columns();
            for (seed, (party, slot)) in made_up_places(input, &parameters, count(index)).enumerate() {
                let seat = Seat { window, auction, parameters: &parameters, party };
                if self.may_give(&seat, index, slot) {
                    let bid: Vec<_> =
                        columns.iter().map(|ty| word(ty.scalar, seed + auction as usize)).collect();
                    batch.inputs[index].push_unshared(
                        party,
                        slot,
                        &self.prepare_words(&seat, index, slot, &bid, &[0; 32])?,
                    );
                }
            }
        }
        Ok(())
    }
}

/// Senders and slots for some bids, in bidder order: a few busy bidders, and more that are not.
fn made_up_places(input: &Input, parameters: &[u64], bids: usize) -> impl Iterator<Item = (Party, u8)> {
    let (first, members) = match input.givers.first() {
        Some(Giver::Role(role)) => (Party { role: *role, number: 0 }, bids),
        Some(Giver::Parameter(word)) => (Party::from_word(parameters.get(*word).copied().unwrap_or(0)), 1),
        None => (Party::from_word(0), 0),
    };
    let slots = move |rank: usize| (bids / 4 / (rank + 1)).clamp(1, input.slots.into());
    let places = (0..members).flat_map(move |rank| {
        (0..slots(rank)).map(move |slot| (Party { number: first.number + rank as u32, ..first }, slot as u8))
    });
    places.take(bids)
}
