//! Between one value for each lane and one wire for each bit.

use crate::{
    Circuit, Number, Wire,
    kernels::{self, ABREAST, Tile, words},
};
use bulkhead_mpc_core::Shares;

const TILE_LANES: usize = 64 * ABREAST;

impl Circuit {
    /// The low `width` bits of values that every operator knows. Bits that never vary become
    /// constants.
    pub fn public_number(&mut self, values: &[u64], width: usize) -> Number {
        let first = values.first().copied().unwrap_or(0);
        let varying = values
            .iter()
            .fold(0, |varying, value| varying | (value ^ first));
        let sliced = width.min(64 - varying.leading_zeros() as usize);
        let planes = split(values.len(), sliced, |lane| values[lane]);
        let mut number: Number = planes
            .into_iter()
            .map(|bits| self.public(bits, values.len()))
            .collect();
        number.extend((sliced..width).map(|bit| Wire::constant(first >> bit & 1 == 1)));
        number
    }

    /// Every bit of the first `bytes` of each of `lanes` equal rows, from the three planes of their
    /// shares.
    pub fn shared_rows(&mut self, planes: [&[u8]; 3], lanes: usize, bytes: usize) -> Vec<Wire> {
        let row_bytes = planes[0].len() / lanes.max(1);
        let mut wires = Vec::with_capacity(8 * bytes);
        for offset in (0..bytes).step_by(8) {
            let width = 8 * (bytes - offset).min(8);
            let mut bits: Vec<_> = (0..width)
                .map(|_| Vec::with_capacity(3 * words(lanes)))
                .collect();
            for plane in planes {
                split_onto(&mut bits, lanes, |lane| {
                    word_at(plane, lane * row_bytes + offset)
                });
            }
            wires.extend(bits.into_iter().map(|bits| self.shared(bits, lanes)));
        }
        wires
    }

    /// The low `width` bits of shared words, with a lane for each word.
    pub fn shared_words(&mut self, shares: &Shares, width: usize) -> Number {
        let lanes = shares.words();
        let mut bits: Vec<_> = (0..width)
            .map(|_| Vec::with_capacity(3 * words(lanes)))
            .collect();
        for plane in &shares.planes {
            split_onto(&mut bits, lanes, |lane| plane[lane]);
        }
        bits.into_iter()
            .map(|bits| self.shared(bits, lanes))
            .collect()
    }
}

/// The value in each lane of up to 64 wires, none of them shared.
pub fn public_values(number: &[Wire], lanes: usize) -> Vec<u64> {
    assert!(
        !number.iter().any(Wire::is_shared),
        "a shared wire must be opened before it is read"
    );
    plane_values(number, lanes, 0)
}

/// The three planes of the shares in each lane of up to 64 wires that have been evaluated.
pub fn share_values(number: &[Wire], lanes: usize) -> [Vec<u64>; 3] {
    [0, 1, 2].map(|plane| plane_values(number, lanes, plane))
}

fn plane_values(number: &[Wire], lanes: usize, plane: usize) -> Vec<u64> {
    let mut planes = Vec::with_capacity(number.len());
    for wire in number {
        // A constant has no plane, and a public wire only plane 0. What is missing is zero.
        let bits = wire.node.as_ref().and_then(|node| node.planes().nth(plane));
        planes.push(bits.unwrap_or_default());
    }
    let mut values = join(&planes, lanes);
    if plane == 0 {
        // NOT adds a public 1, which is shared in plane 0 alone.
        let mut flips = 0;
        for wire in number.iter().rev() {
            flips = flips << 1 | u64::from(wire.inverted);
        }
        for value in &mut values {
            *value ^= flips;
        }
    }
    values
}

/// Eight bytes from `start`, with zeros past the end.
#[inline]
fn word_at(bytes: &[u8], start: usize) -> u64 {
    match bytes[start..].first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes[start..]
            .iter()
            .rev()
            .fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// One plane for each of the low `width` bits of the lanes' values.
pub(crate) fn split(lanes: usize, width: usize, value: impl Fn(usize) -> u64) -> Vec<Vec<u64>> {
    let mut planes: Vec<_> = (0..width)
        .map(|_| Vec::with_capacity(words(lanes)))
        .collect();
    if width > 0 {
        split_onto(&mut planes, lanes, value);
    }
    planes
}

fn split_onto(planes: &mut [Vec<u64>], lanes: usize, value: impl Fn(usize) -> u64) {
    for start in (0..lanes).step_by(TILE_LANES) {
        let mut tile: Tile = [[0; ABREAST]; 64];
        let count = TILE_LANES.min(lanes - start);
        for lane in 0..count {
            tile[lane % 64][lane / 64] = value(start + lane);
        }
        kernels::transpose(&mut tile);
        for (plane, row) in planes.iter_mut().zip(&tile) {
            if count == TILE_LANES {
                plane.extend(row)
            } else {
                plane.extend(&row[..words(count)])
            }
        }
    }
}

/// Undoes [`split`]. An empty plane stands for zeros.
pub(crate) fn join(planes: &[&[u64]], lanes: usize) -> Vec<u64> {
    let mut values = Vec::with_capacity(lanes);
    for start in (0..lanes).step_by(TILE_LANES) {
        let mut tile: Tile = [[0; ABREAST]; 64];
        let count = TILE_LANES.min(lanes - start);
        for (row, plane) in tile.iter_mut().zip(planes) {
            let rest = plane.get(start / 64..).unwrap_or_default();
            match rest.first_chunk() {
                Some(whole) => *row = *whole,
                None => row[..rest.len()].copy_from_slice(rest),
            }
        }
        kernels::transpose(&mut tile);
        values.extend((0..count).map(|lane| tile[lane % 64][lane / 64]));
    }
    values
}
