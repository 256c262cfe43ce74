//! The profiles of the parties that results name.
//!
//! The operators see each lookup. So which lookups are made follows from what they know anyway: in which
//! auctions this party is named, which private outputs it gets, and whom the parameters and the outputs in
//! their plaintext name. If another of its outputs can name anybody, the whole directory is read, whatever
//! that holds.
//!
//! The directory has no contacts. Those of the other side of an award come from the shard that has cleared it.

use crate::{Client, Ending, Error, Opened, Published};
use bulkhead_language::{
    interface::{Output, Shape},
    scalar::Scalar,
};
use bulkhead_primitives::{AuctionId, Party, Window};
use bulkhead_protocol::{
    account::Profile,
    registry::{DIRECTORY_PAGE, Lookup},
    sides,
};
use futures::{StreamExt, stream};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

const LOOKUPS_AT_ONCE: usize = 16;

/// By party. One that was admitted by a bare key has none.
pub type Profiles = BTreeMap<Party, Profile>;

/// A copy of the whole directory, as far as it has been read.
#[derive(Default)]
pub(crate) struct DirectoryCopy {
    stamp: u64,
    profiles: Profiles,
}

/// Whom one result names.
#[derive(Default)]
struct Named {
    /// In its parameters, and in the outputs that the operators have in plaintext.
    known: BTreeSet<Party>,
    /// In this party's other outputs. `None` if none of those could name anybody.
    secret: Option<BTreeSet<Party>>,
    has_output: bool,
}

impl Named {
    fn all(&self) -> impl Iterator<Item = &Party> {
        self.known.iter().chain(self.secret.iter().flatten())
    }
}

impl Client {
    /// Only this party's own has a contact. The operators see these parties, so the choice must not depend on any secret.
    pub async fn profiles(&self, parties: &BTreeSet<Party>) -> Profiles {
        let mut profiles = Profiles::new();
        for some in Vec::from_iter(parties.iter().copied()).chunks(DIRECTORY_PAGE) {
            profiles.extend(self.directory(Lookup::Parties(some.into())).await.profiles);
        }
        profiles
    }

    /// For each auction that names this party in public or gives it a private output, the profiles of all whom it
    /// names. Only its own, and those of the other sides of its awards, have contacts. The operators learn nothing.
    pub async fn counterparties(
        &self,
        published: &Published,
    ) -> Result<BTreeMap<AuctionId, Profiles>, Error> {
        let window = published.head.statement.window;
        let client = self.under(window.round).await?;
        let interface = client.engine().interface();
        let is_known = |index| client.engine().is_known_to_operators(index);
        let are_known = Vec::from_iter((0..interface.outputs.len()).map(is_known));
        let award = interface.award_output().map(|it| &interface.outputs[it]);
        let is_winner = |it: &Output| it.name == sides::WINNER && it.is_party();
        let has_winner = interface.outputs.iter().any(is_winner);
        let tells_winners =
            award.is_some_and(|it| (it.is_party() || has_winner) && it.stage == window.stage);
        let mut named = BTreeMap::new();
        for result in &published.results {
            named.extend(
                client
                    .parties_in(result, &are_known)?
                    .map(|it| (result.auction, it)),
            );
        }
        let mut awards = Vec::new();
        for (auction, it) in named.iter().filter(|_| tells_winners) {
            awards.extend((it.has_output || it.known.len() > 1).then_some(*auction));
        }
        let (mut profiles, contacts) =
            futures::join!(self.profiles_of(&named), self.contacts(window, &awards));
        profiles.extend(contacts);
        let find = |party: &Party| Some((*party, profiles.get(party)?.clone()));
        let select = |it: &Named| it.all().filter_map(find).collect();
        Ok(named
            .iter()
            .map(|(auction, it)| (*auction, select(it)))
            .collect())
    }

    async fn profiles_of(&self, named: &BTreeMap<AuctionId, Named>) -> Profiles {
        // To ask for a party that only a secret output names would tell the operators that output.
        if named.values().all(|it| it.secret.is_none()) {
            let known = named.values().flat_map(|it| &it.known);
            return self.profiles(&known.copied().collect()).await;
        }
        let mut copy = self.0.directory_copy.lock().await;
        loop {
            let page = self.directory(Lookup::ChangedAfter(copy.stamp)).await;
            copy.profiles.extend(page.profiles);
            copy.stamp = page.stamp;
            if !page.is_full {
                let find = |party: &Party| Some((*party, copy.profiles.get(party)?.clone()));
                return named
                    .values()
                    .flat_map(Named::all)
                    .filter_map(find)
                    .collect();
            }
        }
    }

    /// The other sides of those of these auctions that are this party's awards.
    async fn contacts(&self, window: Window, auctions: &[AuctionId]) -> Profiles {
        let sharding = self.sharding(window.round).await;
        let mut lookups = Vec::new();
        for shard in sharding.shards_of(window) {
            let mut own = auctions.to_vec();
            // With groups we cannot tell which shard has cleared an auction, so all are asked.
            own.retain(|it| {
                sharding
                    .clearing_shard(*it)
                    .is_none_or(|it| it.index() == shard.index)
            });
            lookups.extend(
                own.chunks(DIRECTORY_PAGE)
                    .map(|it| Lookup::Counterparties(shard, it.into())),
            );
        }
        let pages = stream::iter(lookups).map(|lookup| self.directory(lookup));
        let pages: Vec<_> = pages.buffered(LOOKUPS_AT_ONCE).collect().await;
        pages.into_iter().flat_map(|page| page.profiles).collect()
    }

    /// `None` if the result neither names this party in public nor gives it an output. `are_known` says of each
    /// output whether the operators have its value.
    fn parties_in(&self, result: &Opened, are_known: &[bool]) -> Result<Option<Named>, Error> {
        let interface = self.engine().interface();
        let mut named = Named {
            known: self.parties_in_parameters(&result.parameters),
            ..Named::default()
        };
        if let Ending::Result { public, private } = &result.ending {
            let values = self.engine().public(public);
            let mut values = values.map_err(|error| Error::Program(error.to_string()))?;
            values.extend(private.clone().unwrap_or_default());
            named.has_output = private.is_some();
            for (output, is_known) in interface.outputs.iter().zip(are_known) {
                let value = values.get(&output.name);
                let Some(value) = value.filter(|_| can_name_a_party(&output.shape)) else {
                    continue;
                };
                let names = parties_named(&output.shape, value).into_iter();
                let parties = match is_known {
                    true => &mut named.known,
                    false => named.secret.get_or_insert_default(),
                };
                parties.extend(names.filter_map(|name| interface.party_named(name)));
            }
        }
        Ok((named.has_output || named.known.contains(&self.party())).then_some(named))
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
