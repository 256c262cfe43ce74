use crate::field::Small;
use aes::{
    Aes128Enc,
    cipher::{BlockCipherEncrypt, KeyInit},
};
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub(crate) struct Key(#[serde(with = "bulkhead_primitives::codec::array")] pub [u8; 16]);

pub(crate) struct Streams(Vec<(Aes128Enc, Small)>);

impl Streams {
    pub fn new<'a>(keys: impl Iterator<Item = (&'a Key, Small)>) -> Self {
        Self(keys.map(|(key, weight)| (Aes128Enc::new(&key.0.into()), weight)).collect())
    }

    pub fn add_to<const PLANES: usize>(&self, start: u128, mut planes: [&mut [u8]; PLANES]) {
        for (cipher, weight) in &self.0 {
            for (_, plane) in planes.iter_mut().enumerate().filter(|(plane, _)| weight.bit(*plane)) {
                for (bytes, counter) in plane.chunks_mut(16).zip(start..) {
                    let mut block = counter.to_le_bytes().into();
                    cipher.encrypt_block(&mut block);
                    bytes.iter_mut().zip(block).for_each(|(byte, pad)| *byte ^= pad);
                }
            }
        }
    }
}
