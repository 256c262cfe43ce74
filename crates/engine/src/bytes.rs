//! Values as bytes: a scalar is whole bytes, least significant first, and a list is its length and
//! then its rows. The format is linear, so shares of a value are written just as the value is,
//! plane by plane.

use crate::{Error, data::Data, segments::Segments};
use bulkhead_language::{Value, ir::Type, scalar::Scalar};
use bulkhead_mpc_core::{MpcBackend, Rows, Shares};
use std::sync::Arc;

/// Says which output, or which input's openings, the next bytes of a result are.
pub const TAG: Scalar = Scalar::Unsigned(16);

pub fn width(scalar: Scalar) -> usize {
    scalar.bits().div_ceil(8) as usize
}

pub fn put(to: &mut Vec<u8>, scalar: Scalar, word: u64) {
    let end = to.len() + width(scalar);
    to.extend(word.to_le_bytes());
    to.truncate(end);
}

/// The scalar at the start of these bytes.
pub fn get(bytes: &[u8], scalar: Scalar) -> u64 {
    if let Some(whole) = bytes.first_chunk() {
        return u64::from_le_bytes(*whole) & scalar.mask();
    }
    let mut word = 0;
    for &byte in bytes.iter().rev() {
        word = word << 8 | u64::from(byte);
    }
    word & scalar.mask()
}

/// Appends a sharing of a word that every operator knows.
pub fn put_public(to: &mut Rows, scalar: Scalar, word: u64) {
    for (plane, word) in to.planes.iter_mut().zip([word, 0, 0]) {
        put(plane, scalar, word);
    }
}

/// Reveals these bytes to every operator.
pub async fn open(rows: &Rows, mpc: &mut impl MpcBackend) -> Vec<u8> {
    if rows.bytes() == 0 {
        return Vec::new();
    }
    let words = |plane: &Vec<u8>| {
        plane
            .chunks(8)
            .map(|bytes| get(bytes, Scalar::Unsigned(64)))
            .collect()
    };
    let shares = Shares {
        planes: rows.planes.each_ref().map(words),
    };
    let opened = mpc.open(&shares).await;
    let mut bytes: Vec<u8> = opened.iter().flat_map(|word| word.to_le_bytes()).collect();
    bytes.truncate(rows.bytes());
    bytes
}

/// A variable whose gates have run, ready to be written lane by lane.
pub struct Finished {
    pub scalar: Scalar,
    pub nesting: Vec<Arc<Segments>>,
    /// One if it is clear, and three if it is shared.
    pub planes: Vec<Vec<u64>>,
}

/// What [`Finished::visit`] meets.
pub enum Piece {
    Length(u64),
    /// A place in the planes.
    Scalar(usize),
}

impl Finished {
    pub fn plaintext(data: &Data) -> Result<Self, Error> {
        let planes = vec![data.column.words()?.into_owned()];
        Ok(Self {
            scalar: data.column.scalar,
            nesting: data.nesting.clone(),
            planes,
        })
    }

    pub fn shared(data: &Data) -> Self {
        Self {
            scalar: data.column.scalar,
            nesting: data.nesting.clone(),
            planes: data.column.shares().into(),
        }
    }

    /// Goes through the value at a level of nesting, where 0 means a whole lane, in the order of
    /// its bytes.
    pub fn visit(&self, level: usize, place: usize, meet: &mut impl FnMut(Piece)) {
        let Some(segments) = self.nesting.get(level) else {
            return meet(Piece::Scalar(place));
        };
        meet(Piece::Length(segments.run(place).len() as u64));
        for row in segments.run(place) {
            self.visit(level + 1, row as usize, meet);
        }
    }

    pub fn put_share(&self, place: usize, to: &mut Rows) {
        for (index, plane) in to.planes.iter_mut().enumerate() {
            // A plaintext value has plane 0 alone, and its share is zero in the others.
            let word = self.planes.get(index).map_or(0, |words| words[place]);
            put(plane, self.scalar, word);
        }
    }

    pub fn write_clear(&self, lane: usize, to: &mut Vec<u8>) {
        self.visit(0, lane, &mut |piece| match piece {
            Piece::Length(length) => put(to, Scalar::COUNT, length),
            Piece::Scalar(place) => put(to, self.scalar, self.planes[0][place]),
        });
    }

    pub fn write_shares(&self, level: usize, place: usize, to: &mut Rows) {
        self.visit(level, place, &mut |piece| match piece {
            Piece::Length(length) => put_public(to, Scalar::COUNT, length),
            Piece::Scalar(place) => self.put_share(place, to),
        });
    }
}

/// The bytes of a result that have not been read yet. They may be anything.
pub struct Reader<'a>(pub &'a [u8]);

pub const BAD_RESULT: Error = Error::Malformed("result");

impl<'a> Reader<'a> {
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], Error> {
        self.0.split_off(..count).ok_or(BAD_RESULT)
    }

    pub fn word(&mut self, scalar: Scalar) -> Result<u64, Error> {
        Ok(get(self.bytes(width(scalar))?, scalar))
    }

    /// Every row takes a byte at least, so a false length soon runs out of bytes.
    pub fn encoded(&mut self, ty: Type) -> Result<Encoded<'a>, Error> {
        let start = self.0;
        if let Some(depth) = ty.depth.checked_sub(1) {
            for _ in 0..self.word(Scalar::COUNT)? {
                self.encoded(Type { depth, ..ty })?;
            }
        } else {
            self.bytes(width(ty.scalar))?;
        }
        let bytes = &start[..start.len() - self.0.len()];
        Ok(Encoded { ty, bytes })
    }
}

/// The bytes of one whole value. They can be looked through in place, where a [`Value`] would take
/// many times their room.
#[derive(Clone, Copy)]
pub struct Encoded<'a> {
    ty: Type,
    bytes: &'a [u8],
}

impl Encoded<'_> {
    /// Zero for a list.
    pub fn word(self) -> u64 {
        match self.ty.depth {
            0 => get(self.bytes, self.ty.scalar),
            _ => 0,
        }
    }

    /// None for a scalar.
    pub fn rows(self) -> impl Iterator<Item = Self> {
        let mut reader = Reader(self.bytes);
        let count = match self.ty.depth {
            0 => 0,
            _ => reader.word(Scalar::COUNT).unwrap_or(0),
        };
        let depth = self.ty.depth.saturating_sub(1);
        (0..count).map_while(move |_| reader.encoded(Type { depth, ..self.ty }).ok())
    }

    pub fn decode(self) -> Value {
        match self.ty.depth {
            0 => Value::Word(self.word()),
            _ => self.rows().map(Self::decode).collect(),
        }
    }
}
