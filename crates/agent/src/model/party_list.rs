//! The parties in a request about a network: reading its rows, and finding whom each one means.

use super::{
    orders,
    problem::{Complaint, Problem},
};
use bulkhead_language::{
    interface::Interface,
    table::{self, Parsed, PartyRow},
};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::{CarrierNumber, Profile},
    network::{Invited, MEMBERS_MAX},
};
use std::collections::{BTreeMap, BTreeSet};

/// How many rows a note names.
const NAMED_MAX: usize = 10;

pub struct PartyList(Parsed<Given>);

/// It has a party or a number, at least.
struct Given {
    /// As it was written.
    text: String,
    party: Option<Party>,
    numbers: Vec<CarrierNumber>,
}

/// Some parties' carrier numbers, by their digits.
#[derive(Default)]
pub struct Holders(BTreeMap<String, BTreeSet<(Party, CarrierNumber)>>);

/// The parties that a list means, and the notes for its sender.
type Resolved = (BTreeSet<Party>, Vec<String>);

impl Holders {
    pub fn extend(&mut self, profiles: impl IntoIterator<Item = (Party, Profile)>) {
        for (party, profile) in profiles {
            for number in CarrierNumber::held_by(&profile.carrier_number) {
                let alike = self.0.entry(number.digits.clone()).or_default();
                alike.insert((party, number));
            }
        }
    }

    /// Those whose number `fits` one of these.
    fn of(
        &self,
        numbers: &[CarrierNumber],
        fits: fn(&CarrierNumber, &CarrierNumber) -> bool,
    ) -> BTreeSet<Party> {
        let mut found = BTreeSet::new();
        for number in numbers {
            let alike = self.0.get(&number.digits).into_iter().flatten();
            found.extend(alike.filter(|(_, it)| fits(number, it)).map(|it| it.0));
        }
        found
    }
}

impl Given {
    fn read(text: String, interface: &Interface) -> Result<Self, String> {
        let party = interface.party_named(&text.trim().to_lowercase());
        let mut numbers = Vec::new();
        if party.is_none() {
            let neither = || {
                format!(
                    "`{text:.64}` is neither a party, such as carrier-100003, nor a carrier number"
                )
            };
            numbers = CarrierNumber::read(&text).map_err(|it| format!("{}: {it}", neither()))?;
            if numbers.is_empty() {
                return Err(neither());
            }
        }
        Ok(Self {
            text,
            party,
            numbers,
        })
    }

    fn of_row(row: PartyRow, interface: &Interface) -> Result<Self, String> {
        let mut cells = row.party.into_iter().chain(row.carrier_number);
        let mut given = Self::read(cells.next().unwrap_or_default(), interface)?;
        // Beside a party, a number only has to be nobody else's.
        for cell in cells {
            given.numbers.extend(CarrierNumber::held_by(&cell));
        }
        Ok(given)
    }

    /// `numbered` are those whom its numbers could mean.
    fn one_of(&self, numbered: &BTreeSet<Party>, interface: &Interface) -> Result<Party, String> {
        let text = &self.text;
        match (self.party, &Vec::from_iter(numbered)[..]) {
            (Some(party), _) if numbered.is_empty() || numbered.contains(&party) => Ok(party),
            (Some(_), _) => Err(format!(
                "it names {text}, but has the carrier number of {}",
                names(numbered, interface)
            )),
            (None, []) => Err(format!("no carrier here has the number {text}")),
            (None, [party]) => Ok(**party),
            (None, _) => Err(format!("{text} could be {}", names(numbered, interface))),
        }
    }
}

fn names(parties: &BTreeSet<Party>, interface: &Interface) -> String {
    Vec::from_iter(parties.iter().map(|it| interface.party_name(*it))).join(" or ")
}

impl PartyList {
    pub fn read(body: &[u8], is_csv: bool, interface: &Interface) -> Result<Self, Problem> {
        let Parsed { rows, notes } = if is_csv {
            orders::check_lines(body, "parties")?;
            let names_party = |cell: &str| Given::read(cell.into(), interface).is_ok();
            table::parties(body, names_party).map_err(Problem::invalid)?
        } else {
            let what = "parties or carrier numbers, such as [\"carrier-100003\", \"MC 4711\"]";
            let as_row = |text| PartyRow {
                party: Some(text),
                carrier_number: None,
            };
            let rows = orders::json_rows(body, what)?.into_iter();
            Vec::from_iter(rows.map(|(row, text)| (row, text.map(as_row)))).into()
        };
        if rows.len() > MEMBERS_MAX {
            let reason = format!(
                "a network has {MEMBERS_MAX} parties at most, and this has {} rows",
                rows.len()
            );
            return Err(Problem::invalid(reason));
        }
        let given = |cells| Given::of_row(cells, interface);
        let rows = rows.into_iter().map(|(row, it)| (row, it.and_then(given)));
        let rows = rows.collect();
        Ok(Self(Parsed { rows, notes }))
    }

    /// Those that the directory must be asked for, in a spelling that every release reads alike.
    pub fn carrier_numbers(&self) -> Vec<String> {
        let given = self.0.rows.iter().filter_map(|(_, it)| it.as_ref().ok());
        let numbers = given.flat_map(|it| &it.numbers);
        numbers.map(CarrierNumber::to_string).collect()
    }

    /// `directory` has what the directory has for the numbers.
    pub fn to_add(
        &self,
        directory: &Holders,
        may_invite: impl Fn(Party) -> bool,
        interface: &Interface,
    ) -> Result<Resolved, Problem> {
        self.resolve(may_invite, interface, |given| {
            let numbered = directory.of(&given.numbers, CarrierNumber::could_mean);
            Ok([given.one_of(&numbered, interface)?].into())
        })
    }

    /// `members` has the numbers of those who are `invited`.
    pub fn to_remove(
        &self,
        invited: &Invited,
        members: &Holders,
        directory: &Holders,
        may_invite: impl Fn(Party) -> bool,
        interface: &Interface,
    ) -> Result<Resolved, Problem> {
        let mut absent = Vec::new();
        let (parties, mut notes) = self.resolve(may_invite, interface, |given| {
            let parties = given.to_remove(members, directory, interface)?;
            if !parties.iter().any(|it| invited.has(*it)) {
                absent.push(given.text.clone());
            }
            Ok(parties)
        })?;
        if !absent.is_empty() {
            let mut named = absent[..absent.len().min(NAMED_MAX)].join(", ");
            if absent.len() > NAMED_MAX {
                named += &format!(" and {} more", absent.len() - NAMED_MAX);
            }
            notes.push(format!("the network did not have {named}"));
        }
        Ok((parties, notes))
    }

    /// Or else each row that is wrong.
    fn resolve(
        &self,
        may_invite: impl Fn(Party) -> bool,
        interface: &Interface,
        mut parties_of: impl FnMut(&Given) -> Result<BTreeSet<Party>, String>,
    ) -> Result<Resolved, Problem> {
        let mut parties = BTreeSet::new();
        let mut complaints = Vec::new();
        for (row, given) in &self.0.rows {
            let meant = match given {
                Ok(Given {
                    party: Some(party), ..
                }) if !may_invite(*party) => Err(format!(
                    "{} does not bid for loads",
                    interface.party_name(*party)
                )),
                Ok(given) => parties_of(given),
                Err(flaw) => Err(flaw.clone()),
            };
            match meant {
                Ok(meant) => parties.extend(meant),
                Err(error) => complaints.push(Complaint { row: *row, error }),
            }
        }
        if !complaints.is_empty() {
            return Err(Problem::in_rows("row", complaints));
        }
        Ok((parties, self.0.notes.clone()))
    }
}

impl Given {
    /// No member that may have the number stays without a word.
    fn to_remove(
        &self,
        members: &Holders,
        directory: &Holders,
        interface: &Interface,
    ) -> Result<BTreeSet<Party>, String> {
        let meant = members.of(&self.numbers, CarrierNumber::could_mean);
        let alike = members.of(&self.numbers, CarrierNumber::could_be);
        if self.party.is_some() || alike.is_empty() {
            let known = &alike | &directory.of(&self.numbers, CarrierNumber::could_mean);
            return Ok([self.one_of(&known, interface)?].into());
        }
        // A revoked account and its successor have the very same number.
        let are_equal = meant == members.of(&self.numbers, CarrierNumber::eq);
        if meant == alike && (meant.len() == 1 || are_equal) {
            return Ok(meant);
        }
        Err(format!(
            "{} could be {}; remove it by that name",
            self.text,
            names(&alike, interface)
        ))
    }
}
