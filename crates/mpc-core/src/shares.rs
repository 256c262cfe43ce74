//! One operator's shares of many bits.
//!
//! A share is an element of GF(8), kept as one bit in each of three planes. Whatever is linear over
//! bits (XOR, moving, copying, AND with a public bit) is done to each plane alike. A public bit is
//! shared as itself in plane 0 and zero in the others, so NOT touches plane 0 alone.

/// Shares of 64 bits to a word. The planes have the same length.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Shares {
    pub planes: [Vec<u64>; 3],
}

impl Shares {
    pub fn zero(words: usize) -> Self {
        Self {
            planes: std::array::from_fn(|_| vec![0; words]),
        }
    }

    /// Every operator's sharing of bits that all of them know.
    pub fn public(bits: Vec<u64>) -> Self {
        let words = bits.len();
        Self {
            planes: [bits, vec![0; words], vec![0; words]],
        }
    }

    pub fn words(&self) -> usize {
        self.planes[0].len()
    }
}

/// Shares of a string of bytes: each plane has the layout of the secret itself.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Rows {
    pub planes: [Vec<u8>; 3],
}

impl Rows {
    /// Every operator's sharing of bytes that all of them know.
    pub fn public(bytes: Vec<u8>) -> Self {
        let length = bytes.len();
        Self {
            planes: [bytes, vec![0; length], vec![0; length]],
        }
    }

    pub fn bytes(&self) -> usize {
        self.planes[0].len()
    }

    pub fn clear(&mut self) {
        for plane in &mut self.planes {
            plane.clear();
        }
    }

    /// The last `bytes` of each plane.
    pub fn tail(&mut self, bytes: usize) -> [&mut [u8]; 3] {
        let start = self.bytes() - bytes;
        self.planes.each_mut().map(|plane| &mut plane[start..])
    }

    /// Appends zeros, and returns them.
    pub(crate) fn grow(&mut self, bytes: usize) -> [&mut [u8]; 3] {
        self.planes.each_mut().map(|plane| {
            let start = plane.len();
            plane.resize(start + bytes, 0);
            &mut plane[start..]
        })
    }
}
