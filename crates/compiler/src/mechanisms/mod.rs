//! The five ways of holding a value, each described by one [`Scheme`].
//!
//! A mechanism may hold a value if the value's label admits all who could read or alter it there.
//! Selection takes the cheapest that may, and knows nothing else of any of them.

mod commitment;
mod local;
mod replicated;
mod shared;
mod signed;

use crate::{
    Network,
    labels::{Label, formula::Formula},
    selection::Check,
};
use bulkhead_language::ir::{Program, Statement, Var};
use bulkhead_primitives::Committee;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mechanism {
    /// In plaintext at one sender or recipient alone.
    Local,
    /// In plaintext at every operator, each of which computes it for itself.
    Replicated,
    /// Bound by its sender's hash commitment. Nothing is computed on it until it is opened.
    Commitment,
    /// Secret-shared among the operators, who compute on it in MPC.
    Shared,
    /// In plaintext, under its sender's signature.
    Signed,
}

/// In bits that one operator sends to one peer, or the work that is worth as much. Costs only rank
/// choices.
pub(crate) type Cost = u64;

/// One run of a statement, without its body.
#[derive(Clone, Copy)]
pub(crate) struct Work<'a> {
    pub program: &'a Program,
    pub statement: &'a Statement,
    /// About how long its lists are.
    pub rows: u64,
    /// Which operands cannot be had in plaintext.
    pub is_secret: &'a dyn Fn(Var) -> bool,
}

pub(crate) trait Scheme {
    /// Who can read what it holds, and who can corrupt it. `party` is the bidder whose value it is,
    /// if any.
    fn authority(&self, committee: Committee, party: &Formula) -> Label;

    /// `None` if it can only hold values.
    fn compute(&self, work: Work) -> Option<Cost>;

    /// For a bidder to put so many bits in the committee's hands by it. `None` if no bidder can.
    fn enter(&self, bits: u64) -> Option<Cost>;

    /// For so many bits to come out into the clear.
    fn leave(&self, bits: u64, network: Network) -> Cost;

    /// Whether a value that enters is bound to come out for everyone to see.
    fn always_opens(&self) -> bool {
        false
    }

    /// What it means, for someone who knows no cryptography.
    fn describe(&self, committee: Committee) -> String;
}

impl Mechanism {
    pub const ALL: [Self; 5] = [
        Self::Local,
        Self::Replicated,
        Self::Commitment,
        Self::Shared,
        Self::Signed,
    ];

    /// Whether whoever computes on such a value sees it. For a commitment, that is once it has been
    /// opened.
    pub fn is_plaintext(self) -> bool {
        self != Self::Shared
    }

    pub fn describe(self, committee: Committee) -> String {
        self.scheme().describe(committee)
    }

    pub(crate) fn scheme(self) -> &'static dyn Scheme {
        match self {
            Self::Local => &local::Local,
            Self::Replicated => &replicated::Replicated,
            Self::Commitment => &commitment::Commitment,
            Self::Shared => &shared::Shared,
            Self::Signed => &signed::Signed,
        }
    }

    pub(crate) fn may_hold(self, demand: &Label, committee: Committee, party: &Formula) -> bool {
        let authority = self.scheme().authority(committee, party);
        let keeps_secret = Check::Secrecy(self).passes(authority.readers.implies(&demand.readers));
        let keeps_trust =
            Check::Trust(self).passes(authority.corrupters.implies(&demand.corrupters));
        Check::Authority.passes(keeps_secret && keeps_trust)
    }
}

impl fmt::Display for Mechanism {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Local => "local",
            Self::Replicated => "replicated",
            Self::Commitment => "commitment",
            Self::Shared => "shared",
            Self::Signed => "signed",
        })
    }
}

/// So many operators that they can pool a shared value, or outvote the honest ones.
fn too_many(committee: Committee) -> Formula {
    Formula::operators(committee.one_honest() as u8)
}
