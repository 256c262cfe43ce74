//! What a party has been awarded, or offered.

use super::results::Profile;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// A verified result that gives this party something, or that settles an auction of its own.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Award {
    /// That of its event. Ids rise, and are the same in every folder of the party. An offer, which is in no list of awards, has 0.
    pub id: u64,
    /// Only in the stream and in events, for an award that the folder has learnt of when a reader may have been past
    /// it: the id under which it is in the list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeats: Option<u64>,
    /// The window's close, in UTC.
    #[schema(format = DateTime)]
    pub time: String,
    /// The version of the rule under which it was made.
    pub deployment: String,
    pub round: u64,
    pub stage: u8,
    pub auction: u32,
    /// If the auction was a load's: its id.
    pub load: Option<u64>,
    /// If this party has posted it: under what reference.
    pub reference: Option<String>,
    /// Of that version's types, as are the outputs.
    #[schema(value_type = HashMap<String, Value>)]
    pub parameters: Value,
    /// The public ones and this party's private ones, by name.
    #[schema(value_type = HashMap<String, Value>)]
    pub outputs: Map<String, Value>,
    /// The unit of each amount under that version, by its path, such as `outputs.price`.
    #[serde(default)]
    pub units: BTreeMap<String, String>,
    /// Those of the parties that it names, as they were when the agent read the result. A party that was admitted by a bare key has none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub profiles: BTreeMap<String, Profile>,
}
