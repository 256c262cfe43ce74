//! What a ledger has from protocol 13 on. A snapshot of protocol 12 must keep its bytes, so these
//! follow all the rest, and only after the raise.

use super::{State, later_key_seals::LaterKeySeals};
use crate::release::ProtocolVersion;
use bulkhead_primitives::{OperatorId, SeedEpoch};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use std::{collections::BTreeSet, fmt};

const ADDITIONS_SINCE: ProtocolVersion = 13;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Additions {
    pub later_key_seals: LaterKeySeals,

    pub missed_seeds: BTreeSet<(SeedEpoch, OperatorId)>,
}

/// A state as protocol 12 encodes it.
#[derive(Serialize)]
struct Writing<'a>(#[serde(with = "State")] &'a State);

#[derive(Deserialize)]
struct Reading(#[serde(with = "State")] State);

impl State {
    fn has_additions(&self) -> bool {
        self.releases.protocol() >= ADDITIONS_SINCE
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.has_additions() {
            (Writing(self), &self.additions).serialize(serializer)
        } else {
            Writing(self).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, StateVisitor)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = State;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a ledger")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<State, A::Error> {
        let cut_short = || A::Error::custom("the ledger is cut short");
        let Reading(mut state) = parts.next_element()?.ok_or_else(cut_short)?;
        if state.has_additions() {
            state.additions = parts.next_element()?.ok_or_else(cut_short)?;
        }
        Ok(state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::ledger;
    use bulkhead_primitives::codec;

    #[test]
    fn a_snapshot_of_protocol_12_has_the_bytes_that_8ac24a05_gave_it() {
        use bulkhead_primitives::{Digest, golden::sample};
        let snapshot: super::super::Snapshot = sample();
        let bytes = codec::encode(&(&snapshot.genesis, Writing(&snapshot.state)));
        let digest = Digest::of_bytes(&bytes).to_string();
        assert_eq!(
            (bytes.len(), &digest[..32]),
            (2463, "38c6997ea6e123dfb63db10a23ebf772")
        );
    }

    #[test]
    fn an_image_of_protocol_12_has_no_additions() {
        let ledger = ledger(1);
        let old = codec::encode(&Writing(&ledger.state));
        assert_eq!(ledger.image().unwrap().bytes()[..], old[..]);
    }
}
