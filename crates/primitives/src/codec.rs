//! The one encoding of the wire and the disk: postcard.
//!
//! Hashes and signatures are always taken over a value's own re-encoding, never over the bytes that
//! it arrived in, so two spellings of one value cannot pass for two values.

mod metered;

use crate::work::{self, Work};
use bytes::Bytes;
use metered::Metered;
use serde::{Serialize, de::DeserializeOwned};
use std::cell::Cell;

/// Most values take less, a receipt and a small sheet among them.
const SMALL_BYTES: usize = 640;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a well-formed message")]
pub struct Malformed;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // A vector that grows from nothing costs more than the encoding of a small value.
    if let Ok(bytes) = postcard::to_slice(value, &mut [0; SMALL_BYTES]) {
        return Bytes::copy_from_slice(bytes);
    }
    let mut bytes = Vec::with_capacity(2 * SMALL_BYTES);
    append(&mut bytes, value);
    bytes.into()
}

/// Shows `read` the bytes of [`encode`]. Those of a small value are never on the heap.
pub(crate) fn with_encoding<T: Serialize + ?Sized, R>(
    value: &T,
    read: impl FnOnce(&[u8]) -> R,
) -> R {
    match postcard::to_slice(value, &mut [0; SMALL_BYTES]) {
        Ok(bytes) => read(bytes),
        Err(_) => read(&encode(value)),
    }
}

/// The length of [`encode`]'s bytes, without making them.
pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every sequence that we encode knows its length")
}

/// Adds the bytes of [`encode`] to a buffer.
pub fn append<T: Serialize + ?Sized>(to: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(to))
        .expect("every sequence that we encode knows its length");
}

/// Postcard's own takes the vector, and copies a string byte by byte.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes exactly one value. It may take 32 times the input's length in memory, so whatever is
/// large and comes from another party goes through [`decode_within`] instead.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    work::charge(Work::Byte, bytes.len());
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

/// Decodes the value that the bytes start with, and gives the rest.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

/// Decodes exactly one value, unless the elements of its lists and maps would take more than
/// `list_bytes_max` of memory.
pub fn decode_within<T: DeserializeOwned>(
    bytes: &[u8],
    list_bytes_max: usize,
) -> Result<T, Malformed> {
    match decode_start_within(bytes, list_bytes_max)? {
        (value, []) => Ok(value),
        _ => Err(Malformed),
    }
}

/// The same for the value that the bytes start with. It also gives the rest.
pub fn decode_start_within<T: DeserializeOwned>(
    bytes: &[u8],
    list_bytes_max: usize,
) -> Result<(T, &[u8]), Malformed> {
    let mut from = postcard::Deserializer::from_bytes(bytes);
    let left_bytes = Cell::new(list_bytes_max);
    let value = T::deserialize(Metered::new(&mut from, &left_bytes));
    work::charge(
        Work::Byte,
        bytes.len() + (list_bytes_max - left_bytes.get()),
    );
    let value = value.map_err(|_| Malformed)?;
    let rest = from.finalize().map_err(|_| Malformed)?;
    Ok((value, rest))
}

/// Serde for byte arrays: hex for people, one block of bytes for machines.
pub mod array {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use std::fmt;

    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &[u8; N],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.serialize_str(&hex::encode(bytes))
        } else {
            to.serialize_bytes(bytes)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        from: D,
    ) -> Result<[u8; N], D::Error> {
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
            bytes
                .try_into()
                .map_err(|_| E::invalid_length(bytes.len(), &self))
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

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    enum Nest {
        Unit,
        Newtype(Box<Option<Vec<u64>>>),
        Tuple(u8, Vec<u64>),
        Struct {
            map: std::collections::BTreeMap<u32, Vec<u64>>,
            array: [u64; 4],
            text: String,
        },
    }

    #[test]
    fn a_budget_counts_exactly_the_elements_of_lists_and_maps_however_deep() {
        let map = [(7, vec![0; 10])].into();
        for (value, bytes) in [
            (Nest::Unit, 0),
            (Nest::Newtype(Box::new(Some(vec![0; 10]))), 80),
            (Nest::Tuple(1, vec![0; 10]), 80),
            (
                Nest::Struct {
                    map,
                    array: [1; 4],
                    text: "free".into(),
                },
                4 + size_of::<Vec<u64>>() + 80,
            ),
        ] {
            let list = vec![value];
            let needed = size_of::<Nest>() + bytes;
            assert_eq!(
                decode_within::<Vec<Nest>>(&encode(&list), needed - 1),
                Err(Malformed)
            );
            assert_eq!(decode_within(&encode(&list), needed), Ok(list));
        }
    }

    #[test]
    fn elements_that_take_no_room_are_not_counted_out_for_ever() {
        assert_eq!(
            decode_within::<Vec<()>>(&encode(&(u64::MAX >> 8)), 1 << 10),
            Err(Malformed)
        );
    }

    #[test]
    fn a_claimed_length_is_not_believed() {
        assert_eq!(
            decode::<Vec<u64>>(&encode(&(u64::MAX >> 8))),
            Err(Malformed)
        );
    }
}
