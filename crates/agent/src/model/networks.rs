//! A poster's networks, and the lists of parties in requests about them.

use super::{
    orders,
    problem::{Complaint, Problem},
};
use bulkhead_language::{interface::Interface, table};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::{CarrierNumber, Profile},
    network::{MEMBERS_MAX, NetworkName},
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct NetworkSummary {
    pub name: String,
    /// How many parties it has.
    pub size: usize,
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

/// A spreadsheet or a form may add spaces.
pub fn name(text: &str) -> Result<NetworkName, String> {
    NetworkName::new(text.trim()).map_err(|flaw| flaw.to_string())
}

/// A request's parties, each with its row.
pub struct PartyList(Vec<(usize, Result<Given, String>)>);

enum Given {
    Party(Party),
    /// As it was written too.
    Number(CarrierNumber, String),
}

impl PartyList {
    pub fn read(body: &[u8], is_csv: bool, interface: &Interface) -> Result<Self, Problem> {
        let rows = if is_csv {
            orders::check_lines(body, "parties")?;
            table::parties(body).map_err(Problem::invalid)?
        } else {
            orders::json_rows(
                body,
                "parties or carrier numbers, such as [\"carrier-100003\", \"MC 4711\"]",
            )?
        };
        if rows.len() > MEMBERS_MAX {
            let reason = format!(
                "a network has {MEMBERS_MAX} parties at most, and this has {} rows",
                rows.len()
            );
            return Err(Problem::invalid(reason));
        }
        let given = |text: String| match interface.party_named(&text.trim().to_lowercase()) {
            Some(party) => Ok(Given::Party(party)),
            None => match CarrierNumber::of(&text) {
                Some(number) => Ok(Given::Number(number, text)),
                None => Err(format!(
                    "`{text}` is neither a party, such as carrier-100003, nor a carrier number"
                )),
            },
        };
        let rows = rows
            .into_iter()
            .map(|(row, text)| (row, text.and_then(given)));
        Ok(Self(rows.collect()))
    }

    /// Those that the directory must be asked for.
    pub fn carrier_numbers(&self) -> Vec<String> {
        let numbers = self.0.iter().filter_map(|(_, given)| match given {
            Ok(Given::Number(_, text)) => Some(text.clone()),
            _ => None,
        });
        numbers.collect()
    }

    /// Or else each row that is wrong. `found` is what the directory has for the numbers.
    pub fn resolve(
        self,
        found: &BTreeMap<Party, Profile>,
        may_invite: impl Fn(Party) -> bool,
        interface: &Interface,
    ) -> Result<BTreeSet<Party>, Problem> {
        let mut by_digits = BTreeMap::<_, Vec<_>>::new();
        for (party, profile) in found.iter().filter(|(party, _)| may_invite(**party)) {
            if let Some(number) = CarrierNumber::of(&profile.carrier_number) {
                by_digits
                    .entry(number.digits.clone())
                    .or_default()
                    .push((*party, number));
            }
        }
        let party_of = |given| match given {
            Given::Party(party) if may_invite(party) => Ok(party),
            Given::Party(party) => Err(format!(
                "{} does not bid for loads",
                interface.party_name(party)
            )),
            Given::Number(number, text) => {
                let alike = by_digits.get(&number.digits).into_iter().flatten();
                let meant = alike.filter(|(_, it)| number.could_mean(it));
                match Vec::from_iter(meant.map(|(party, _)| *party))[..] {
                    [party] => Ok(party),
                    [] => Err(format!("no carrier here has the number {text}")),
                    ref several => {
                        let names = several.iter().map(|it| interface.party_name(*it));
                        Err(format!(
                            "{text} could be {}",
                            Vec::from_iter(names).join(" or ")
                        ))
                    }
                }
            }
        };
        let mut parties = BTreeSet::new();
        let mut complaints = Vec::new();
        for (row, given) in self.0 {
            match given.and_then(party_of) {
                Ok(party) => drop(parties.insert(party)),
                Err(error) => complaints.push(Complaint { row, error }),
            }
        }
        if !complaints.is_empty() {
            return Err(Problem::in_rows("row", complaints));
        }
        Ok(parties)
    }
}
