//! The bytes of a [`Head`] and of a [`Seal`]. Those are kept for good, in records and in proofs, under signatures on
//! these bytes. So an absent field takes no byte: a bit above a 32-bit count says whether it follows.

use crate::{
    results::Head,
    seal::{BookPrefix, Seal},
};
use bulkhead_primitives::{Digest, Time, Window};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use std::{fmt, marker::PhantomData};

const FIRST: u64 = 1 << u32::BITS;
const SECOND: u64 = FIRST << 1;

/// The fields before the count, the count, the field after it, and two that may be absent.
struct Flagged<Before, After, A, B>(Before, u32, After, Option<A>, Option<B>);

impl<Before: Serialize, After: Serialize, A: Serialize, B: Serialize> Serialize
    for Flagged<Before, After, A, B>
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(before, count, after, first, second) = self;
        let start = |flags: u64| (before, u64::from(*count) | flags, after);
        match (first, second) {
            (None, None) => start(0).serialize(serializer),
            (Some(first), None) => (start(FIRST), first).serialize(serializer),
            (None, Some(second)) => (start(SECOND), second).serialize(serializer),
            (Some(first), Some(second)) => {
                (start(FIRST | SECOND), first, second).serialize(serializer)
            }
        }
    }
}

struct Reader<T>(PhantomData<T>);

impl<'de, Before, After, A, B> Visitor<'de> for Reader<Flagged<Before, After, A, B>>
where
    Before: Deserialize<'de>,
    After: Deserialize<'de>,
    A: Deserialize<'de>,
    B: Deserialize<'de>,
{
    type Value = Flagged<Before, After, A, B>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a head or a seal")
    }

    fn visit_seq<S: SeqAccess<'de>>(self, mut parts: S) -> Result<Self::Value, S::Error> {
        let cut_short = || S::Error::custom("it is cut short");
        let (before, flagged, after): (_, u64, _) = parts.next_element()?.ok_or_else(cut_short)?;
        let count = u32::try_from(flagged & !(FIRST | SECOND)).map_err(S::Error::custom)?;
        let (mut first, mut second) = (None, None);
        if flagged & FIRST != 0 {
            first = Some(parts.next_element()?.ok_or_else(cut_short)?);
        }
        if flagged & SECOND != 0 {
            second = Some(parts.next_element()?.ok_or_else(cut_short)?);
        }
        Ok(Flagged(before, count, after, first, second))
    }
}

/// JSON has a head's fields by name.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Head")]
struct HeadByName {
    window: Window,
    previous: Digest,
    auctions: u32,
    shards: Digest,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    branch: Option<Digest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    closed: Option<Time>,
}

impl Serialize for Head {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return HeadByName::serialize(self, serializer);
        }
        let before = (self.window, self.previous);
        Flagged(before, self.auctions, self.shards, self.branch, self.closed).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Head {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return HeadByName::deserialize(deserializer);
        }
        let Flagged((window, previous), auctions, shards, branch, closed) =
            deserializer.deserialize_tuple(3, Reader::<Flagged<_, _, _, _>>(PhantomData))?;
        Ok(Self {
            window,
            previous,
            auctions,
            shards,
            branch,
            closed,
        })
    }
}

impl Serialize for Seal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let before = (self.shard, self.incarnation, self.moves);
        Flagged(
            before,
            self.book.sheets,
            self.book.hash,
            self.clock,
            None::<()>,
        )
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Seal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let read =
            deserializer.deserialize_tuple(3, Reader::<Flagged<_, _, _, ()>>(PhantomData))?;
        // One seal must have one encoding.
        let Flagged((shard, incarnation, moves), sheets, hash, clock, None) = read else {
            return Err(D::Error::custom("the seal has an unknown field"));
        };
        let book = BookPrefix { sheets, hash };
        Ok(Self {
            shard,
            incarnation,
            moves,
            book,
            clock,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{codec, golden::sample};

    const TIME: Option<Time> = Some(Time {
        unix_micros: 1 << 50,
    });

    #[test]
    fn a_head_without_a_branch_or_a_time_is_just_its_other_fields() {
        for auctions in [0, 300, u32::MAX] {
            let head = |branch, closed| Head {
                auctions,
                branch,
                closed,
                ..sample()
            };
            let plain = head(None, None);
            let fields = (plain.window, plain.previous, auctions, plain.shards);
            assert_eq!(codec::encode(&plain), codec::encode(&fields));
            for branch in [None, Some(Digest::ZERO)] {
                for head in [head(branch, None), head(branch, TIME)] {
                    assert_eq!(codec::decode(&codec::encode(&(&head, 7))), Ok((head, 7)));
                }
            }
        }
    }

    #[test]
    fn so_is_a_seal_without_a_clock() {
        let seal = |clock| Seal { clock, ..sample() };
        let plain = seal(None);
        let fields = (plain.shard, plain.incarnation, plain.moves, plain.book);
        assert_eq!(codec::encode(&plain), codec::encode(&fields));
        for seal in [plain, seal(TIME)] {
            assert_eq!(codec::decode(&codec::encode(&(seal, 7))), Ok((seal, 7)));
        }
    }
}
