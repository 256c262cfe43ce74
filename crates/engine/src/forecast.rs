//! How long a bidder will wait, from a close to its verified result, on the network that a program
//! was compiled for.
//!
//! It adds up hops, bytes and arithmetic, for a pool that is ready and with t operators dead.
//! journal/137 holds it against measured runs. As with an [`Estimate`], nothing may depend on it
//! being right.

use crate::{CostModel, Engine, Error, Estimate, Unevenness};
use bulkhead_primitives::Outcome;
use std::time::Duration;

/// From the close until the operators have agreed on the bids.
const HOPS_TO_AGREE: u64 = 5;
/// From the last exchange until a bidder has five signatures on its result.
const HOPS_TO_CERTIFY: u64 = 1;
/// What an operator's processor takes for each bit that it opens, with a few cores at work.
const NANOS_AN_OPENED_BIT: f64 = 1.5;
/// And for a turn of a short loop in plaintext.
const NANOS_A_TURN: f64 = 2_000.0;
/// Signatures, flushes and timers, which do not grow with the round.
const OVERHEAD: Duration = Duration::from_millis(50);
/// The auction that shows how large results are has no more bids than this for an input. The rest
/// is scaled.
const SAMPLE_BIDS_MAX: u64 = 1 << 10;

/// The parts of the wait, which follow one another.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Forecast {
    /// Messages on their way: to agree, to compute and to certify.
    pub hops: Duration,
    /// Sending shares or computing on them, whichever takes longer, since streams overlap the two.
    pub computing: Duration,
    /// Sending the results to the bidders.
    pub delivery: Duration,
}

impl Forecast {
    pub fn total(&self) -> Duration {
        self.hops
            .saturating_add(self.computing)
            .saturating_add(self.delivery)
    }
}

impl Engine {
    /// For each stage, of so many auctions with so many bids in all for each input.
    pub fn forecast(
        &self,
        unevenness: Unevenness,
        auctions: usize,
        bids_per_input: &[usize],
    ) -> Vec<(Estimate, Forecast)> {
        let estimates = self.estimate_with(unevenness, auctions, bids_per_input);
        // A program that could not be tried once is not tried again.
        let was_tried = !estimates.iter().any(|estimate| estimate.is_bound);
        let delivered = if was_tried {
            self.delivered_bytes(auctions, bids_per_input)
                .unwrap_or_default()
        } else {
            Vec::new()
        };
        let mut stages = Vec::new();
        for (stage, estimate) in estimates.into_iter().enumerate() {
            let forecast = self.wait(&estimate, delivered.get(stage).copied().unwrap_or(0.0));
            stages.push((estimate, forecast));
        }
        stages
    }

    fn wait(&self, estimate: &Estimate, delivered_bytes: f64) -> Forecast {
        let network = self.network;
        let committee = self.interface().committee;
        let hop_s = f64::from(network.round_trip_micros) / 2e6;
        let bytes_a_second = f64::from(network.megabits_per_second.max(1)) * 125_000.0;
        let peers = (committee.size() - 1) as f64;
        let living_peers = (committee.quorum() - 1) as f64;

        let hops = estimate
            .exchanges
            .saturating_add(HOPS_TO_AGREE + HOPS_TO_CERTIFY);
        // Each product took one bit to prepare, and that was sent before the close.
        let prepared_bytes = estimate.usage.products() as f64 / 8.0;
        let bytes_a_peer = (estimate.sent_bytes as f64 / peers - prepared_bytes).max(0.0);
        let sending_s = bytes_a_peer * living_peers / bytes_a_second;
        let opening_ns = estimate.opened_bits as f64 * NANOS_AN_OPENED_BIT;
        let looping_ns = estimate.turns as f64 * NANOS_A_TURN;
        let arithmetic_s = (opening_ns + looping_ns) / 1e9;
        // Each bidder gets its results from t + 1 operators at once.
        let share = committee.one_honest() as f64 / committee.size() as f64;
        let delivery_s = delivered_bytes * share / bytes_a_second;
        Forecast {
            hops: OVERHEAD.saturating_add(seconds(hops as f64 * hop_s)),
            computing: seconds(sending_s.max(arithmetic_s)),
            delivery: seconds(delivery_s),
        }
    }

    /// All the copies of each stage's results, if every auction were a mean one and went to each of
    /// its bidders.
    fn delivered_bytes(
        &self,
        auctions: usize,
        bids_per_input: &[usize],
    ) -> Result<Vec<f64>, Error> {
        let mean = |input: usize| {
            bids_per_input
                .get(input)
                .map_or(0, |bids| bids / auctions.max(1))
        };
        let largest_mean = (0..bids_per_input.len()).map(mean).max().unwrap_or(0) as u64;
        let bids = self
            .affordable_bids(1, 1, largest_mean.min(SAMPLE_BIDS_MAX))
            .ok_or(Error::TooLarge)?;
        let thinning = largest_mean.div_ceil(bids.max(1)).max(1) as usize;
        // The smallest circuits give the same results, and are built soonest.
        let engine = self.clone().with_shape(CostModel::SMALL);
        let mut stages = Vec::new();
        for run in engine.dry_run(&[1], 1, |input, _| mean(input).div_ceil(thinning))? {
            let bytes = self.bytes_a_bidder(&run.endings[0].outcome)? * run.bidders.max(1);
            stages.push(bytes as f64 * thinning as f64 * auctions as f64);
        }
        Ok(stages)
    }

    /// A bidder is sent the public outputs, its own private one, and a Merkle path in place of the
    /// others'.
    fn bytes_a_bidder(&self, outcome: &Outcome) -> Result<usize, Error> {
        let Outcome::Result { public, private } = outcome else {
            return Ok(0);
        };
        let recipients = private.len().max(1);
        let private_bytes: usize = private.iter().map(|(_, bytes)| bytes.len()).sum();
        let path_bytes = 32 * recipients.ilog2() as usize;
        let public_bytes = public.len() - self.openings_bytes(public)?;
        Ok(public_bytes + private_bytes / recipients + path_bytes)
    }
}

fn seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
}
