//! Who and where.

use serde::{Deserialize, Serialize};
use std::fmt;

/// An operator's index in the committee, from 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OperatorId(pub u8);

impl OperatorId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for OperatorId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "operator-{}", self.0)
    }
}

/// The operators: 3t + 1 of them, of which t may be faulty.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Committee {
    Four,
    Seven,
}

impl Committee {
    pub fn of_size(size: usize) -> Option<Self> {
        [Self::Four, Self::Seven]
            .into_iter()
            .find(|committee| committee.size() == size)
    }

    /// How many may be faulty: 2 of 7.
    pub const fn faults(self) -> usize {
        match self {
            Self::Four => 1,
            Self::Seven => 2,
        }
    }

    pub const fn size(self) -> usize {
        3 * self.faults() + 1
    }

    /// So many that two such groups share an honest operator: 5 of 7.
    pub const fn quorum(self) -> usize {
        2 * self.faults() + 1
    }

    /// So many that one of them is honest: 3 of 7.
    pub const fn one_honest(self) -> usize {
        self.faults() + 1
    }

    pub fn contains(self, operator: OperatorId) -> bool {
        operator.index() < self.size()
    }

    pub fn operators(self) -> impl Iterator<Item = OperatorId> + Clone {
        (0..self.size() as u8).map(OperatorId)
    }

    pub fn peers(self, of: OperatorId) -> impl Iterator<Item = OperatorId> + Clone {
        self.operators().filter(move |&operator| operator != of)
    }
}

/// A bidder in one deployment. Parties sort in bidder order, which is by number first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Party {
    /// At most [`Party::NUMBER_MAX`].
    pub number: u32,
    /// The role's index among those that the program declares.
    pub role: u8,
}

impl Party {
    pub const NUMBER_MAX: u32 = (1 << 24) - 1;

    /// The party as a 32-bit value of a program. Words sort as parties do.
    pub fn to_word(self) -> u64 {
        u64::from(self.number) << 8 | u64::from(self.role)
    }

    pub fn from_word(word: u64) -> Self {
        Self {
            number: word as u32 >> 8,
            role: word as u8,
        }
    }
}

/// Deployments count from 0, in the order of the log.
pub type DeploymentId = u32;
/// The life of one set of seeds. Epochs count from 0.
pub type SeedEpoch = u32;
/// Auctions count from 0 in each round.
pub type AuctionId = u32;

/// One stage of one round: it opens, takes bids, closes, and is cleared.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    pub deployment: DeploymentId,
    pub round: u64,
    pub stage: u8,
}

/// How many stages each round of a deployment has.
pub trait Stages: Copy {
    fn stages_of(self, round: u64) -> u8;

    /// How many windows the rounds before this one have together.
    fn windows_before(self, round: u64) -> u128;
}

/// Every round has so many.
impl Stages for u8 {
    fn stages_of(self, _: u64) -> u8 {
        self
    }

    fn windows_before(self, round: u64) -> u128 {
        u128::from(round) * u128::from(self)
    }
}

impl Window {
    pub fn first(deployment: DeploymentId) -> Self {
        Self {
            deployment,
            round: 0,
            stage: 0,
        }
    }

    /// The window after this one.
    pub fn next(self, stages: impl Stages) -> Self {
        match self.stage.checked_add(1) {
            Some(stage) if stage < stages.stages_of(self.round) => Self { stage, ..self },
            _ => Self {
                round: self.round.saturating_add(1),
                stage: 0,
                ..self
            },
        }
    }

    pub fn previous(self, stages: impl Stages) -> Option<Self> {
        if let Some(stage) = self.stage.checked_sub(1) {
            return Some(Self { stage, ..self });
        }
        let round = self.round.checked_sub(1)?;
        Some(Self {
            round,
            stage: stages.stages_of(round).checked_sub(1)?,
            ..self
        })
    }

    /// How many of its deployment's windows come before it.
    pub fn position(self, stages: impl Stages) -> u128 {
        stages.windows_before(self.round) + u128::from(self.stage)
    }

    pub fn shard(self, index: u16) -> Shard {
        Shard {
            window: self,
            index,
        }
    }
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "d{}-r{}-s{}", self.deployment, self.round, self.stage)
    }
}

/// The auctions of a window that are received, sealed and cleared together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    pub window: Window,
    pub index: u16,
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.window, self.index)
    }
}
