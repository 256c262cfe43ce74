//! A header's bytes. Stored sheets are signed, so a [row tree](super::row_tree) can have no field of its own. It is
//! written as an empty list of carried rows beside rows of loads, which protocol 14 refuses.

use super::{Bid, Carried, Header};
use crate::{
    load::{CarriedRows, LoadRow},
    series::Series,
};
use bulkhead_primitives::{Digest, Party, SeedEpoch, Shard};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;

#[derive(Serialize, Deserialize)]
#[serde(rename = "Header")]
struct Encoded<'a> {
    program: Digest,
    epoch: SeedEpoch,
    shard: Shard,
    party: Party,
    salt: [u8; 16],
    bids: Cow<'a, [Bid]>,
    clear: Cow<'a, Bytes>,
    loads: Cow<'a, [LoadRow]>,
    carried_rows: Cow<'a, Option<Box<CarriedRows>>>,
    carried: Cow<'a, Option<Box<Carried>>>,
    series: Cow<'a, Option<Box<Series>>>,
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let carried_rows = if self.has_row_tree {
            Cow::Owned(Some(Box::default()))
        } else {
            Cow::Borrowed(&self.carried_rows)
        };
        let encoded = Encoded {
            program: self.program,
            epoch: self.epoch,
            shard: self.shard,
            party: self.party,
            salt: self.salt,
            bids: Cow::Borrowed(&self.bids),
            clear: Cow::Borrowed(&self.clear),
            loads: Cow::Borrowed(&self.loads),
            carried_rows,
            carried: Cow::Borrowed(&self.carried),
            series: Cow::Borrowed(&self.series),
        };
        encoded.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let encoded = Encoded::deserialize(from)?;
        let carried_rows = encoded.carried_rows.into_owned();
        let is_empty_list = carried_rows.as_deref() == Some(&CarriedRows::default());
        let has_row_tree = is_empty_list && !encoded.loads.is_empty();
        Ok(Self {
            program: encoded.program,
            epoch: encoded.epoch,
            shard: encoded.shard,
            party: encoded.party,
            salt: encoded.salt,
            bids: encoded.bids.into_owned(),
            clear: encoded.clear.into_owned(),
            loads: encoded.loads.into_owned(),
            has_row_tree,
            carried_rows: carried_rows.filter(|_| !has_row_tree),
            carried: encoded.carried.into_owned(),
            series: encoded.series.into_owned(),
        })
    }
}
