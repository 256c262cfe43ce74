//! The bytes of a [`Head`]. Most have no branch, and spend nothing on saying so: the bit above the number of
//! auctions says whether one follows. Heads are kept for good, in records and in proofs, under signatures on these bytes.

use super::Head;
use bulkhead_primitives::{Digest, Window};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use std::fmt;

const HAS_BRANCH: u64 = 1 << u32::BITS;

/// JSON has a head's fields by name.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Head")]
struct ByName {
    window: Window,
    previous: Digest,
    auctions: u32,
    shards: Digest,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    branch: Option<Digest>,
}

impl Serialize for Head {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return ByName::serialize(self, serializer);
        }
        let auctions = u64::from(self.auctions);
        let start = |count| (self.window, self.previous, count, self.shards);
        match self.branch {
            None => start(auctions).serialize(serializer),
            Some(branch) => (start(auctions | HAS_BRANCH), branch).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Head {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return ByName::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(2, HeadVisitor)
    }
}

struct HeadVisitor;

impl<'de> Visitor<'de> for HeadVisitor {
    type Value = Head;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a head")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Head, A::Error> {
        let cut_short = || A::Error::custom("the head is cut short");
        let (window, previous, count, shards): (_, _, u64, _) =
            parts.next_element()?.ok_or_else(cut_short)?;
        let mut branch = None;
        if count & HAS_BRANCH != 0 {
            branch = Some(parts.next_element()?.ok_or_else(cut_short)?);
        }
        Ok(Head {
            window,
            previous,
            auctions: u32::try_from(count & !HAS_BRANCH).map_err(A::Error::custom)?,
            shards,
            branch,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{codec, golden::sample};

    #[test]
    fn a_head_without_a_branch_is_just_its_other_fields() {
        for auctions in [0, 300, u32::MAX] {
            let head = |branch| Head {
                auctions,
                branch,
                ..sample()
            };
            let plain = head(None);
            let fields = (plain.window, plain.previous, auctions, plain.shards);
            assert_eq!(codec::encode(&plain), codec::encode(&fields));
            for head in [plain, head(Some(Digest::ZERO))] {
                assert_eq!(codec::decode(&codec::encode(&(&head, 7))), Ok((head, 7)));
            }
        }
    }
}
