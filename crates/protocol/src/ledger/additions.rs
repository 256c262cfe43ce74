//! What a ledger has from protocol 13 on. A snapshot of protocol 12 must keep its bytes, so these
//! follow all the rest, and only after the raise.

use super::{State, later_key_seals::LaterKeySeals};
use crate::release::ProtocolVersion;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use std::fmt;

const ADDITIONS_SINCE: ProtocolVersion = 13;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Additions {
    pub later_key_seals: LaterKeySeals,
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
