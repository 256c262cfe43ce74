//! The one encoding of the wire and the disk: postcard.
//!
//! Hashes and signatures are always taken over a value's own re-encoding, never over the bytes that it
//! arrived in, so two spellings of one value cannot pass for two values.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a well-formed message")]
pub struct Malformed;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    append(Vec::new(), value).into()
}

pub(crate) fn append<T: Serialize + ?Sized>(to: Vec<u8>, value: &T) -> Vec<u8> {
    postcard::to_extend(value, to).expect("every sequence that we encode knows its length")
}

/// Decodes exactly one value. What it allocates is bounded by a multiple of the input's length.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

/// Decodes the value that the bytes start with, and gives the rest.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

/// Serde for byte arrays: hex for people, one block of bytes for machines.
pub mod array {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use std::fmt;

    pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.serialize_str(&hex::encode(bytes)) } else { to.serialize_bytes(bytes) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(from: D) -> Result<[u8; N], D::Error> {
        if !from.is_human_readable() {
            return from.deserialize_bytes(Exactly);
        }
        let mut bytes = [0; N];
        hex::decode_to_slice(String::deserialize(from)?, &mut bytes)
            .map_err(|_| de::Error::custom(format_args!("expected {} hex digits", 2 * N)))?;
        Ok(bytes)
    }

    struct Exactly<const N: usize>;

    impl<const N: usize> de::Visitor<'_> for Exactly<N> {
        type Value = [u8; N];

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            write!(f, "{N} bytes")
        }

        fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<[u8; N], E> {
            bytes.try_into().map_err(|_| E::invalid_length(bytes.len(), &self))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailing_bytes_are_malformed() {
        assert_eq!(decode::<u8>(&[7]), Ok(7));
        assert_eq!(decode::<u8>(&[7, 0]), Err(Malformed));
    }

    #[test]
    fn a_claimed_length_is_not_believed() {
        assert_eq!(decode::<Vec<u64>>(&encode(&(u64::MAX >> 8))), Err(Malformed));
    }
}
