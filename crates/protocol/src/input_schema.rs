//! The shape of a program's inputs: all that it takes to check a sheet without knowing the program.

mod encoding;

use crate::load::STATE_KEYS_A_POSTING;
use crate::{load::TERMS_BYTES_MAX, sheet::Bid};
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
    /// The role of that parameter: [`SenderRole::Role`], or [`SenderRole::Only`].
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
    /// How many keys of persistent state a party may bring into being, over all rounds, with this quota of postings.
    pub fn state_keys_for(&self, postings: u64) -> u64 {
        let of_poster = self.poster.as_ref().map(|it| it.word);
        let words = self.state_key.iter().flatten();
        // A load names its own poster, so that word is the same in all of them.
        let chosen = words.filter(|it| Some(it.index) != of_poster);
        let possible = chosen.fold(1, |keys: u64, it| {
            keys.saturating_mul(it.max.saturating_add(1))
        });
        postings.saturating_mul(STATE_KEYS_A_POSTING).min(possible)
    }

    /// The parties among an auction's parameters.
    pub fn parties<'a>(&'a self, parameters: &'a [u64]) -> impl Iterator<Item = Party> + 'a {
        self.party_words
            .iter()
            .filter_map(|&word| parameters.get(word))
            .map(|&word| Party::from_word(word))
    }

    /// Whether any member of this role may bid in any auction.
    pub fn is_open_to(&self, role: u8) -> bool {
        self.inputs_of(role).next().is_some()
    }

    /// An auction's key of persistent state, if the program declares one.
    pub fn key_of(&self, parameters: &[u64]) -> Option<Vec<u64>> {
        let key_words = self.state_key.as_ref()?;
        key_words
            .iter()
            .map(|word| parameters.get(word.index).copied())
            .collect()
    }

    /// Whether a round may list a key of state many times. Those auctions are then one group, which
    /// starts from one state and leaves one.
    pub fn groups_own_state(&self) -> bool {
        match (&self.state_key, &self.group_key) {
            (Some(state), Some(group)) => state.iter().map(|word| &word.index).eq(group),
            _ => false,
        }
    }

    /// The key of an auction's group, if the program clears them in groups.
    pub fn group_of(&self, parameters: &[u64]) -> Option<Vec<u64>> {
        let words = self.group_key.as_ref()?;
        words
            .iter()
            .map(|&word| parameters.get(word).copied())
            .collect()
    }

    /// Whether a poster can offer a load to one of its [networks](crate::network) alone.
    pub fn has_networks(&self) -> bool {
        self.inputs.iter().any(|input| input.barred_by.poster)
    }

    /// Whether a party may have to send an input to a round's first auction, without being shown that.
    pub fn may_hide_first_of_group(&self) -> bool {
        self.has_networks() && self.inputs.iter().any(|input| input.of_group)
    }

    /// Whether to be in a network makes any difference to a party of this role.
    pub fn may_invite(&self, role: u8) -> bool {
        self.inputs_of(role).any(|input| input.barred_by.poster)
    }

    /// Whether the registrar may [suspend](crate::suspension) a party of this role.
    pub fn may_suspend(&self, role: u8) -> bool {
        self.inputs_of(role).any(|input| input.barred_by.registrar)
    }

    fn inputs_of(&self, role: u8) -> impl Iterator<Item = &InputSpec> {
        let inputs = self.inputs.iter();
        inputs.filter(move |input| input.senders.contains(&SenderRole::Role(role)))
    }

    /// The most that a load's row has of its network.
    pub fn network_bytes_max(&self) -> usize {
        usize::from(self.has_networks()) * crate::network::NAME_BYTES_MAX
    }

    /// Whether the program lets this party post auctions.
    pub fn may_post(&self, party: Party) -> bool {
        self.poster
            .as_ref()
            .is_some_and(|poster| poster.role.includes(party, &[]))
    }

    /// Whether this party may post an auction with these parameters.
    pub fn allows_posting(&self, party: Party, parameters: &[u64]) -> bool {
        let Some(poster) = &self.poster else {
            return false;
        };
        if !self.may_post(party) || parameters.len() != self.parameters {
            return false;
        }
        // Bits that the program never sees must not make one key of state pass for two.
        let mut words = parameters.iter().zip(&poster.words_max);
        if words.any(|(word, max)| word > max) {
            return false;
        }
        // A party is named as a parameter only by its own signature.
        let is_signer = |word: &usize| parameters.get(*word) == Some(&party.to_word());
        is_signer(&poster.word) && self.party_words.iter().all(is_signer)
    }

    /// Whether a party may send this input with a load of its own.
    pub fn takes_as_terms(&self, party: Party, input: u8) -> bool {
        let input = self.inputs.get(usize::from(input));
        input.is_some_and(|input| input.stage == 0 && input.may_come_from_poster(party))
    }

    /// How many bytes of plaintext the terms with these checked inputs have, and how many of ciphertext.
    pub fn sizes_of_terms(&self, inputs: &[u8]) -> (usize, usize) {
        let specs = || inputs.iter().map(|input| &self.inputs[usize::from(*input)]);
        (
            specs().map(|it| it.plaintext_bytes).sum(),
            specs().map(|it| it.ciphertext_bytes).sum(),
        )
    }

    /// The inputs that can come with a load.
    pub fn terms(&self) -> impl Iterator<Item = &InputSpec> {
        let poster = self.poster.as_ref().and_then(|poster| match poster.role {
            SenderRole::Role(role) => Some(Party { number: 0, role }),
            SenderRole::Only(party) => Some(party),
            SenderRole::Parameter(_) => None,
        });
        let numbered = (0..=u8::MAX).zip(&self.inputs);
        numbered
            .filter_map(move |(index, input)| self.takes_as_terms(poster?, index).then_some(input))
    }

    /// The most that the terms of one load take, with their inputs' numbers.
    pub fn terms_bytes_max(&self) -> usize {
        let values = self
            .terms()
            .map(|it| it.plaintext_bytes + it.ciphertext_bytes);
        values.sum::<usize>().min(TERMS_BYTES_MAX) + self.terms().count()
    }

    /// How many bytes of its sheet's plaintext a checked bid has, and how many of the ciphertext.
    pub fn sizes_of(&self, bid: &Bid) -> (usize, usize) {
        if bid.withdrawn {
            return (0, 0);
        }
        let input = &self.inputs[usize::from(bid.input)];
        (input.plaintext_bytes, input.ciphertext_bytes)
    }

    /// The most bids that one input could have in one auction, among parties with so many slots
    /// each.
    pub fn largest_auction(&self, parties: &[(Party, u16)]) -> u64 {
        let alone = |&(party, slots): &(Party, u16)| (party.role, slots, 1);
        self.largest_auction_among(&Vec::from_iter(parties.iter().map(alone)))
    }

    /// The same, from a role, a number of slots, and how many parties have those.
    pub(crate) fn largest_auction_among(&self, classes: &[(u8, u16, u64)]) -> u64 {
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
#[serde(from = "encoding::EncodedSpec", into = "encoding::EncodedSpec")]
pub struct InputSpec {
    pub stage: u8,
    /// A party may give this input if it is any of these.
    pub senders: Vec<SenderRole>,
    /// 1 for an input that comes once, up to 256.
    pub slots: u16,
    /// Whether it is given once for a whole group, in the first of its auctions.
    pub of_group: bool,
    pub barred_by: BarredBy,
    pub plaintext_bytes: usize,
    pub ciphertext_bytes: usize,
}

/// Who may keep a party's bids for an input from [counting](crate::bars).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BarredBy {
    pub poster: bool,
    pub registrar: bool,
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
    pub(crate) fn includes(self, party: Party, parameters: &[u64]) -> bool {
        match self {
            Self::Only(only) => party == only,
            Self::Role(role) => party.role == role,
            Self::Parameter(word) => parameters.get(word) == Some(&party.to_word()),
        }
    }
}

impl InputSpec {
    /// Whether no auction can have two bids for it.
    pub(crate) fn is_once_an_auction(&self) -> bool {
        let has_one_sender = matches!(
            self.senders[..],
            [SenderRole::Parameter(_) | SenderRole::Only(_)]
        );
        has_one_sender && self.slots == 1
    }

    /// Whether a party may give it in every auction that it posts. It is then the only party among
    /// the parameters.
    pub fn may_come_from_poster(&self, party: Party) -> bool {
        // A posting may turn out not to be the first of its group, where such a bid would not count.
        if self.of_group {
            return false;
        }
        let is_parameter = |sender| matches!(sender, &SenderRole::Parameter(_));
        self.senders.iter().any(is_parameter) || self.may_come_from(party, &[])
    }

    pub fn may_come_from(&self, party: Party, parameters: &[u64]) -> bool {
        self.senders
            .iter()
            .any(|sender| sender.includes(party, parameters))
    }
}
