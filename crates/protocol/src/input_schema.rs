//! The shape of a program's inputs: all that it takes to check a sheet without knowing the program.

use bulkhead_primitives::Party;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputSchema {
    pub stages: u8,
    /// How many words an auction's parameters take.
    pub parameters: usize,
    /// Which of those words are parties.
    pub party_words: Vec<usize>,
    /// Which of them make up the key of persistent state, if the program declares one.
    pub state_key: Option<Vec<KeyWord>>,
    pub inputs: Vec<InputSpec>,
}

/// One word of the key of persistent state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWord {
    /// Among the words of an auction's parameters.
    pub index: usize,
    /// The largest word that its type has.
    pub max: u64,
}

impl InputSchema {
    /// The parties among an auction's parameters.
    pub fn parties<'a>(&'a self, parameters: &'a [u64]) -> impl Iterator<Item = Party> + 'a {
        self.party_words
            .iter()
            .filter_map(|&word| parameters.get(word))
            .map(|&word| Party::from_word(word))
    }

    /// Whether any member of this role may bid in any auction.
    pub fn is_open_to(&self, role: u8) -> bool {
        let mut inputs = self.inputs.iter();
        inputs.any(|input| input.senders.contains(&SenderRole::Role(role)))
    }

    /// The most bids that one input could have in one auction, among parties with so many slots
    /// each.
    pub fn largest_auction(&self, parties: &[(Party, u16)]) -> u64 {
        let mut largest = 0;
        for input in &self.inputs {
            let mut bids = 0;
            for sender in &input.senders {
                let slots = parties
                    .iter()
                    .map(|&(party, slots)| (party, u64::from(slots.min(input.slots))));
                bids += match *sender {
                    SenderRole::Role(role) => slots
                        .filter(|(party, _)| party.role == role)
                        .map(|(_, slots)| slots)
                        .sum(),
                    // One party, and for a parameter it may be any.
                    SenderRole::Parameter(_) | SenderRole::Only(_) => {
                        slots.map(|(_, slots)| slots).max().unwrap_or(0)
                    }
                };
            }
            largest = largest.max(bids);
        }
        largest
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputSpec {
    pub stage: u8,
    /// A party may give this input if it is any of these.
    pub senders: Vec<SenderRole>,
    /// 1 for an input that comes once, up to 256.
    pub slots: u16,
    pub plaintext_bytes: usize,
    pub ciphertext_bytes: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SenderRole {
    /// Any member of this role.
    Role(u8),
    /// The party in this word of the auction's parameters.
    Parameter(usize),
    /// The one member of a role that is no family, whoever else has been admitted in that role.
    Only(Party),
}

impl InputSpec {
    pub fn may_come_from(&self, party: Party, parameters: &[u64]) -> bool {
        self.senders.iter().any(|sender| match *sender {
            SenderRole::Only(only) => party == only,
            SenderRole::Role(role) => party.role == role,
            SenderRole::Parameter(word) => parameters.get(word) == Some(&party.to_word()),
        })
    }
}
