//! The pad of one private output, seed by seed, so that its recipient can disclose that output.
//!
//! A pad is the XOR of one stream for each seed. The holders of a seed can compute its stream, and
//! so can commit to it. A stream is PRF output at one position, so it tells nothing of its key, or
//! of the pad of any other output or sheet.

use crate::{
    gf8::Gf8,
    output_keys::{HeldOutputKeys, OwnOutputKeys},
    prf::{Draw, GROUP_BYTES, Key, Streams},
    prf_domain::PadDomain,
};
use bulkhead_primitives::{AuctionId, Digest, Window, codec};
use serde::{Deserialize, Serialize};

const SALT_BYTES: usize = 16;

/// One seed's part of the pad of one private output. It is a secret until the recipient discloses
/// it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PadPart {
    /// An output is a few bytes, so without a salt its stream could be guessed from the commitment.
    #[serde(with = "codec::array")]
    pub salt: [u8; SALT_BYTES],
    pub stream: Vec<u8>,
}

impl PadPart {
    pub fn commitment(&self, window: Window, auction: AuctionId) -> Digest {
        Digest::of("pad part", &(window, auction, self))
    }
}

/// The source of one party's [`PadPart`]s, for some of the seeds or for all.
pub struct OutputPads {
    streams: Streams,
    seeds: usize,
}

impl OwnOutputKeys {
    /// For every seed, in rising order of holders.
    pub fn output_pads(&self) -> OutputPads {
        OutputPads::new(&self.0.0)
    }
}

impl HeldOutputKeys {
    /// For one operator's seeds, in rising order of holders.
    pub fn output_pads(&self) -> OutputPads {
        OutputPads::new(&self.0.0)
    }
}

impl OutputPads {
    fn new(keys: &[Key]) -> Self {
        Self {
            streams: Streams::new(keys, keys.iter().map(|_| Gf8::ONE)),
            seeds: keys.len(),
        }
    }

    pub fn seeds(&self) -> usize {
        self.seeds
    }

    /// One part for each seed, of an output that has `length` bytes.
    pub fn parts(&self, window: Window, auction: AuctionId, length: usize) -> Vec<PadPart> {
        let mut draw = Draw::EMPTY;
        let salts = PadDomain::OutputSalt { window, auction }.start();
        self.streams.draw(salts, 0, &mut draw);
        let mut parts = Vec::with_capacity(self.seeds);
        for lines in &draw.0[..self.seeds] {
            let drawn = bytemuck::bytes_of(lines);
            parts.push(PadPart {
                salt: std::array::from_fn(|index| drawn[index]),
                stream: Vec::with_capacity(length),
            });
        }

        let start = PadDomain::Output { window, auction }.start();
        for (group, offset) in (0..length).step_by(GROUP_BYTES).enumerate() {
            self.streams.draw(start, group, &mut draw);
            let wanted = GROUP_BYTES.min(length - offset);
            for (part, lines) in parts.iter_mut().zip(&draw.0) {
                part.stream
                    .extend_from_slice(&bytemuck::bytes_of(lines)[..wanted]);
            }
        }
        parts
    }
}
