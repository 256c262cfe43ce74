//! The shape of a program's inputs: all that it takes to check a sheet without knowing the program.

use bulkhead_primitives::Party;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Form {
    pub stages: u8,
    /// How many words an auction's parameters take.
    pub parameters: usize,
    /// Which of those words are parties.
    pub party_words: Vec<usize>,
    /// Which of them make up the key of lasting state, if the program declares one.
    pub state_key: Option<Vec<KeyWord>>,
    pub inputs: Vec<InputForm>,
}

/// One word of the key of lasting state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWord {
    /// Among the words of an auction's parameters.
    pub index: usize,
    /// The largest word that its type has.
    pub max: u64,
}

impl Form {
    /// The parties among an auction's parameters.
    pub fn parties<'a>(&'a self, parameters: &'a [u64]) -> impl Iterator<Item = Party> + 'a {
        self.party_words.iter().filter_map(|&word| parameters.get(word)).map(|&word| Party::from_word(word))
    }

    /// The most bids that one input could have in one auction, among parties with so many slots each.
    pub fn largest_auction(&self, parties: &[(Party, u16)]) -> u64 {
        let mut largest = 0;
        for input in &self.inputs {
            let mut bids = 0;
            for giver in &input.givers {
                let slots = parties.iter().map(|&(party, slots)| (party, u64::from(slots.min(input.slots))));
                bids += match *giver {
                    Giver::Role(role) => {
                        slots.filter(|(party, _)| party.role == role).map(|(_, slots)| slots).sum()
                    }
                    // One party, and for a parameter it may be any.
                    Giver::Parameter(_) | Giver::Only(_) => slots.map(|(_, slots)| slots).max().unwrap_or(0),
                };
            }
            largest = largest.max(bids);
        }
        largest
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputForm {
    pub stage: u8,
    /// A party may give this input if it is any of these.
    pub givers: Vec<Giver>,
    /// 1 for an input that comes once, up to 256.
    pub slots: u16,
    pub clear_bytes: usize,
    pub sealed_bytes: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Giver {
    /// Any member of this role.
    Role(u8),
    /// The party in this word of the auction's parameters.
    Parameter(usize),
    /// The one member of a role that is no family, whoever else has been admitted in that role.
    Only(Party),
}

impl InputForm {
    pub fn may_come_from(&self, party: Party, parameters: &[u64]) -> bool {
        self.givers.iter().any(|giver| match *giver {
            Giver::Only(only) => party == only,
            Giver::Role(role) => party.role == role,
            Giver::Parameter(word) => parameters.get(word) == Some(&party.to_word()),
        })
    }
}
