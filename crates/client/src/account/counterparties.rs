//! The profiles of the parties that results name.
//!
//! The operators see each lookup. So which lookups are made follows from the public record alone: in which
//! auctions this party is named or has a ciphertext, whom their parameters and public outputs name, and the
//! types of the private outputs. If those can name anybody, the whole directory is read, whatever they hold.

use crate::{Client, Ending, Error, Opened, Published};
use bulkhead_language::{interface::Shape, scalar::Scalar};
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_protocol::{
    account::Profile,
    registry::{DIRECTORY_PAGE, Lookup},
};
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};

/// By party. One that was admitted by a bare key has none.
pub type Profiles = BTreeMap<Party, Profile>;

/// A copy of the whole directory, as far as it has been read.
#[derive(Default)]
pub(crate) struct DirectoryCopy {
    stamp: u64,
    profiles: Profiles,
}

impl Client {
    /// The operators see these parties, so the choice must not depend on any secret.
    pub async fn profiles(&self, parties: &BTreeSet<Party>) -> Profiles {
        let mut profiles = Profiles::new();
        for some in Vec::from_iter(parties.iter().copied()).chunks(DIRECTORY_PAGE) {
            profiles.extend(self.directory(Lookup::Parties(some.into())).await.profiles);
        }
        profiles
    }

    /// For each auction that names this party in public or gives it a private output, the profiles of all whom it
    /// names. The operators learn nothing from that.
    pub async fn counterparties(
        &self,
        published: &Published,
    ) -> Result<BTreeMap<AuctionId, Profiles>, Error> {
        let client = self.under(published.head.statement.window.round).await?;
        let mut named = BTreeMap::new();
        let mut in_public = BTreeSet::new();
        let mut has_private = false;
        for result in &published.results {
            let (public, private) = client.parties_in(result)?;
            if private.is_none() && !public.contains(&self.party()) {
                continue;
            }
            has_private |= private.is_some();
            in_public.extend(&public);
            named.insert(result.auction, &public | &private.unwrap_or_default());
        }
        let mut outputs = client.engine().interface().outputs.iter();
        let may_name_in_secret = outputs.any(|it| !it.public && can_name_a_party(&it.shape));
        let select = |known: &Profiles| {
            let find = |party: &Party| Some((*party, known.get(party)?.clone()));
            let auctions = named.iter();
            let found =
                auctions.map(|(auction, all)| (*auction, all.iter().filter_map(find).collect()));
            found.collect()
        };
        // To ask for a party that only a private output names would tell the operators that output.
        if has_private && may_name_in_secret {
            let mut copy = self.0.directory_copy.lock().await;
            loop {
                let page = self.directory(Lookup::ChangedAfter(copy.stamp)).await;
                copy.profiles.extend(page.profiles);
                copy.stamp = page.stamp;
                if !page.is_full {
                    return Ok(select(&copy.profiles));
                }
            }
        }
        Ok(select(&self.profiles(&in_public).await))
    }

    /// Those whom a result names in public, and those in our private outputs if we have any.
    fn parties_in(
        &self,
        result: &Opened,
    ) -> Result<(BTreeSet<Party>, Option<BTreeSet<Party>>), Error> {
        let interface = self.engine().interface();
        let in_outputs = |values: &Map<String, Value>| {
            let outputs = interface.outputs.iter();
            let given = outputs.filter_map(|it| Some((&it.shape, values.get(&it.name)?)));
            let names = given.flat_map(|(shape, value)| parties_named(shape, value));
            BTreeSet::from_iter(names.filter_map(|name| interface.party_named(name)))
        };
        let in_parameters = self.parties_in_parameters(&result.parameters);
        let Ending::Result { public, private } = &result.ending else {
            return Ok((in_parameters, None));
        };
        let public = self.engine().public(public);
        let public = public.map_err(|error| Error::Program(error.to_string()))?;
        let in_public = &in_parameters | &in_outputs(&public);
        Ok((in_public, private.as_ref().map(in_outputs)))
    }

    /// Those whom an auction's parameters name.
    pub fn parties_in_parameters(&self, words: &[u64]) -> BTreeSet<Party> {
        let interface = self.engine().interface();
        let shape = interface.parameter_shape();
        let parameters = interface.words_to_json(&shape, words);
        let names = parties_named(&shape, &parameters).into_iter();
        names
            .filter_map(|name| interface.party_named(name))
            .collect()
    }
}

fn can_name_a_party(shape: &Shape) -> bool {
    match shape {
        Shape::Scalar(Scalar::Party) | Shape::Member(_) | Shape::Table(_) => true,
        Shape::Scalar(_) | Shape::Quantity(..) | Shape::Text(_) | Shape::Date => false,
        Shape::Optional(inner)
        | Shape::Array(inner, _)
        | Shape::Bounded(inner, _)
        | Shape::List(inner) => can_name_a_party(inner),
        Shape::Tuple(parts) => parts.iter().any(can_name_a_party),
        Shape::Record(fields) => fields.iter().any(|field| can_name_a_party(&field.shape)),
        Shape::Enum(enumeration) => {
            let mut payloads = enumeration.variants.iter().flat_map(|it| &it.payload);
            payloads.any(can_name_a_party)
        }
    }
}

/// The names of the parties in a value. It goes by the shape, since anyone can put a party's name into a string.
pub fn parties_named<'a>(shape: &Shape, value: &'a Value) -> Vec<&'a str> {
    let parts: Vec<(&Shape, &Value)> = match shape {
        Shape::Scalar(Scalar::Party) | Shape::Member(_) => return Vec::from_iter(value.as_str()),
        Shape::Scalar(_) | Shape::Quantity(..) | Shape::Text(_) | Shape::Date => Vec::new(),
        Shape::Optional(inner) => vec![(inner, value)],
        Shape::Tuple(parts) => parts
            .iter()
            .zip(value.as_array().into_iter().flatten())
            .collect(),
        Shape::Record(fields) => fields
            .iter()
            .map(|it| (&it.shape, &value[&it.name]))
            .collect(),
        Shape::Array(item, _) | Shape::Bounded(item, _) | Shape::List(item) => {
            let items = value.as_array().into_iter().flatten();
            items.map(|value| (&**item, value)).collect()
        }
        Shape::Table(_) => {
            let entries = value.as_object().into_iter().flatten();
            let given = entries.filter(|(_, entry)| is_something(entry));
            return given.map(|(party, _)| party.as_str()).collect();
        }
        Shape::Enum(enumeration) => {
            let variants = enumeration.variants.iter();
            variants
                .filter_map(|it| Some((it.payload.as_ref()?, &value[&it.name])))
                .collect()
        }
    };
    let parts = parts.into_iter();
    parts
        .flat_map(|(shape, value)| parties_named(shape, value))
        .collect()
}

/// Anything but none, false, zero and an empty string, or a collection of only those.
pub fn is_something(value: &Value) -> bool {
    match value {
        Value::Null => false,
        Value::Bool(flag) => *flag,
        Value::Number(number) => number.as_u64() != Some(0),
        Value::String(text) => !text.chars().all(|it| it == '0' || it == '.'),
        Value::Array(items) => items.iter().any(is_something),
        Value::Object(fields) => fields.values().any(is_something),
    }
}
