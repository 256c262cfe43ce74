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
    /// The words on which the auctions of a group agree, if the program clears them in groups.
    pub group_key: Option<Vec<usize>>,
    pub inputs: Vec<InputSpec>,
    /// `None` if only the administrators list auctions.
    pub poster: Option<Poster>,
}

/// Who may post auctions of its own, and with which parameters.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poster {
    /// The word of an auction's parameters that names its poster.
    pub word: usize,
    /// The role of that parameter: `SenderRole::Role`, or `SenderRole::Only`.
    pub role: SenderRole,
    /// For each word of the parameters, the largest that its type has.
    pub words_max: Vec<u64>,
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
    pub fn is_open_to(&self, role: u8) -> bool {
        let mut inputs = self.inputs.iter();
        inputs.any(|input| input.senders.contains(&SenderRole::Role(role)))
    }

    pub fn key_of(&self, parameters: &[u64]) -> Option<Vec<u64>> {
        let key_words = self.state_key.as_ref()?;
        key_words
            .iter()
            .map(|word| parameters.get(word.index).copied())
            .collect()
    }

    pub fn groups_own_state(&self) -> bool {
        match (&self.state_key, &self.group_key) {
            (Some(state), Some(group)) => state.iter().map(|word| &word.index).eq(group),
            _ => false,
        }
    }

    pub fn group_of(&self, parameters: &[u64]) -> Option<Vec<u64>> {
        let words = self.group_key.as_ref()?;
        words
            .iter()
            .map(|&word| parameters.get(word).copied())
            .collect()
    }

    pub fn may_post(&self, party: Party) -> bool {
        self.poster
            .as_ref()
            .is_some_and(|poster| poster.role.includes(party, &[]))
    }

    pub fn largest_auction_among(&self, classes: &[(u8, u16, u64)]) -> u64 {
        let mut largest = 0;
        for input in &self.inputs {
            let mut bids = 0;
            for sender in &input.senders {
                let usable = |slots: u16| u64::from(slots.min(input.slots));
                bids += match *sender {
                    SenderRole::Role(role) => classes
                        .iter()
                        .filter(|(of, ..)| *of == role)
                        .map(|&(_, slots, count)| usable(slots) * count)
                        .sum(),
                    // One party, and for a parameter it may be any.
                    SenderRole::Parameter(_) | SenderRole::Only(_) => classes
                        .iter()
                        .map(|&(_, slots, _)| usable(slots))
                        .max()
                        .unwrap_or(0),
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
    /// Whether it is given once for a whole group, in the first of its auctions.
    pub of_group: bool,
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

impl SenderRole {
    pub fn includes(self, party: Party, parameters: &[u64]) -> bool {
        match self {
            Self::Only(only) => party == only,
            Self::Role(role) => party.role == role,
            Self::Parameter(word) => parameters.get(word) == Some(&party.to_word()),
        }
    }
}
