//! A poster's networks, as the API shows them.

use bulkhead_language::{interface::Interface, restore_text};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::Profile,
    network::{NetworkName, Networks},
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

/// A spreadsheet or a form may add spaces, and a path has the name as it was pasted.
pub fn name(text: &str) -> Result<NetworkName, String> {
    let restored = restore_text(text);
    NetworkName::new(restored.as_deref().unwrap_or(text).trim()).map_err(|flaw| flaw.to_string())
}

/// How the ledger spells a network that [`name`] has read. An earlier release made one under any spelling.
pub fn stored_name(networks: &Networks, read: &NetworkName) -> NetworkName {
    if networks.by_name.contains_key(read) {
        return read.clone();
    }
    let mut stored = networks.by_name.keys();
    let found = stored.find(|it| name(it.as_str()).as_ref() == Ok(read));
    found.unwrap_or(read).clone()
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
}
