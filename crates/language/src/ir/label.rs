//! Labels as the author wrote them, with names resolved. What they demand is the checker's
//! business.

use super::Var;
use crate::Span;
use serde::{Deserialize, Serialize};

/// `{read: shipper | winner, trust: all}`. A clause that is left out is inferred, or stays as it
/// was.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    /// Who may read the value.
    pub read: Option<Clause>,
    /// Who must be able to trust it.
    pub trust: Option<Clause>,
    pub span: Span,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Clause {
    pub who: Principal,
    /// `despite 3 operators`: the clause must hold even if so many collude, more than the program
    /// trusts will.
    pub despite: Option<u8>,
    pub span: Span,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Principal {
    /// `all`: every party and every operator, each on its own.
    All,
    /// `nobody`.
    Nobody,
    /// `3 operators`: any so many of the committee together. `committee` is the fewest that it does
    /// not tolerate.
    Operators(u8),
    /// `Carrier`: every member of a role, each on its own.
    Role(u8),
    /// The party in a scalar variable, or nobody unless `when` holds: `shipper`, `winner`, or,
    /// inside a `Map`, the row's `sender`. In the label of an [`super::Op::Input`], `sender` is
    /// that statement's first result, row by row.
    Party { party: Var, when: Option<Var> },
    /// `a | b`: each of them on its own.
    Either(Vec<Principal>),
    /// `a & b`: only all of them together.
    Together(Vec<Principal>),
    /// `operators`: each operator on its own. Any one could tell everyone, so it is checked as `all` is.
    EachOperator,
}

impl Label {
    pub fn clauses_mut(&mut self) -> impl Iterator<Item = &mut Clause> {
        self.read.iter_mut().chain(&mut self.trust)
    }
}

impl Principal {
    /// Whether it is `all`, however that is written.
    pub fn is_everyone(&self) -> bool {
        self.admits(&|it| *it == Self::All)
    }

    /// Whether it counts as `all` only since it has `operators`.
    pub fn is_public_through_operators(&self) -> bool {
        !self.is_everyone() && self.admits(&|it| matches!(it, Self::All | Self::EachOperator))
    }

    fn admits(&self, is_met: &impl Fn(&Self) -> bool) -> bool {
        match self {
            Self::Either(parts) => parts.iter().any(|it| it.admits(is_met)),
            Self::Together(parts) => parts.iter().all(|it| it.admits(is_met)),
            one => is_met(one),
        }
    }

    /// The variables that it names.
    pub fn variables_mut(&mut self) -> Vec<&mut Var> {
        match self {
            Self::All | Self::EachOperator | Self::Nobody | Self::Operators(_) | Self::Role(_) => {
                Vec::new()
            }
            Self::Party { party, when } => [party].into_iter().chain(when).collect(),
            Self::Either(parts) | Self::Together(parts) => {
                parts.iter_mut().flat_map(Self::variables_mut).collect()
            }
        }
    }
}
