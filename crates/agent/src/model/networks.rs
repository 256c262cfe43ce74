//! A poster's networks, as the API shows them.

use bulkhead_language::{interface::Interface, restore_text};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::Profile,
    network::{BadName, NetworkName, Networks},
};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct NetworkSummary {
    pub name: String,
    /// How many parties it has.
    pub size: usize,
    /// What a change has passed over.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    pub notes: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Network {
    pub name: String,
    /// By rising number.
    pub parties: Vec<DirectoryEntry>,
}

/// What any party may know of another.
#[derive(Serialize, ToSchema)]
pub struct DirectoryEntry {
    /// Such as `carrier-100003`.
    party: String,
    /// The registrar has accepted this. Null for a party that has no account.
    company: Option<String>,
    carrier_number: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Found {
    pub parties: Vec<DirectoryEntry>,
    /// Whether a longer search would find others.
    pub has_more: bool,
}

impl DirectoryEntry {
    pub fn new(interface: &Interface, party: Party, profile: Option<Profile>) -> Self {
        let (company, carrier_number) = profile.map(|it| (it.company, it.carrier_number)).unzip();
        Self {
            party: interface.party_name(party),
            company,
            carrier_number,
        }
    }
}

/// A spreadsheet or a form may add spaces around it. It stays as it was spelt, for [`stored_name`].
pub fn name(text: &str) -> Result<NetworkName, String> {
    let name = NetworkName::new(text.trim()).or_else(|_| normalise(text));
    name.map_err(|flaw| flaw.to_string())
}

fn normalise(text: &str) -> Result<NetworkName, BadName> {
    let restored = restore_text(text);
    NetworkName::new(restored.as_deref().unwrap_or(text).trim())
}

/// What a name's spellings have in common, whatever their kind of spaces or the encoding of their accents.
pub fn normal_name(name: &NetworkName) -> NetworkName {
    normalise(name.as_str()).unwrap_or_else(|_| name.clone())
}

/// How the ledger spells a network that [`name`] has read, or would spell a new one. An earlier release made
/// networks under any spelling, also under two of one name, so the exact one comes first.
pub fn stored_name(networks: &Networks, read: &NetworkName) -> NetworkName {
    let normal = normal_name(read);
    let mut stored = networks.by_name.keys();
    let found = [read, &normal]
        .into_iter()
        .find(|it| networks.by_name.contains_key(*it))
        .or_else(|| stored.find(|it| normal_name(it) == normal));
    found.unwrap_or(&normal).clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_that_was_made_under_another_spelling_is_still_found() {
        let pasted = NetworkName::new("Que\u{301}bec\u{a0}1").unwrap();
        let mut networks = Networks::default();
        networks.by_name.insert(pasted.clone(), Default::default());
        for text in [pasted.as_str(), "Qu\u{e9}bec 1"] {
            assert_eq!(stored_name(&networks, &name(text).unwrap()), pasted);
        }
    }

    #[test]
    fn each_of_two_networks_whose_names_differ_in_a_space_is_found_by_its_own() {
        let twins = ["east coast", "east\u{a0}coast"].map(|it| name(it).unwrap());
        assert_ne!(twins[0], twins[1]);
        let mut networks = Networks::default();
        assert_eq!(stored_name(&networks, &twins[1]), twins[0]);
        for twin in &twins {
            networks.by_name.insert(twin.clone(), Default::default());
        }
        for twin in &twins {
            assert_eq!(&stored_name(&networks, twin), twin);
        }
    }
}
