//! A hash of which value this build puts under which mask, in made-up auctions.

use crate::{Engine, Error, RoundSize};
use bulkhead_mpc_core::{Layer, MpcBackend, Outcome, PlaintextBackend, Shares, WhichCarry};
use bulkhead_primitives::{AuctionId, Digest, Party, Window};
use futures::FutureExt;

/// The bids for each input, in each auction.
const BIDS: [usize; 5] = [3, 0, 9, 1, 3];

/// A layer's place in the stream picks its masks, and its inputs are what they cover.
#[derive(Default)]
struct Recorder {
    mpc: PlaintextBackend,
    layers: Vec<Digest>,
}

impl MpcBackend for Recorder {
    async fn exchange(&mut self, layer: Layer) -> Outcome {
        let mut covered = Vec::new();
        for gates in &layer.gates {
            let values = gates.inputs.iter().map(|input| &input.planes[0]);
            covered.push((gates.template, Vec::from_iter(values)));
        }
        let revealed = &layer.reveal.planes[0];
        self.layers
            .push(Digest::of("transcript of a layer", &(covered, revealed)));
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

impl Engine {
    /// Clears a few auctions of the first stage in plaintext. The hash covers every gate's inputs,
    /// the results, and the sizes by which a worker cuts its batches.
    pub fn transcript(&self) -> Result<Digest, Error> {
        let mut batch = self.empty_batch(Window::first(0));
        for bids in BIDS {
            self.make_up_auction(&mut batch, 1, |_| bids);
        }
        // Made-up bids are small, so most wires would carry zeros and could change places unseen.
        let mut noise = blake3::Hasher::new().finalize_xof();
        for bids in &mut batch.inputs {
            noise.fill(&mut bids.sealed[0]);
        }
        let engine = self.for_shard(RoundSize {
            auctions: BIDS.len(),
            bids: BIDS.iter().sum(),
        });
        let mut recorder = Recorder::default();
        let cleared = engine.clear(&batch, &mut recorder).now_or_never();
        let cleared = cleared.expect("a committee of one never waits")?;
        let results = Vec::from_iter(cleared.into_iter().map(|it| (it.outcome, it.carry)));
        let sizes = [16, 4096].map(|bids| self.bytes_a_bid(bids));
        Ok(Digest::of(
            "transcript of circuits",
            &(recorder.layers, results, sizes),
        ))
    }
}
