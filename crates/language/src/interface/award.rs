//! Which output says that a run has awarded its load, so that the load runs no more.

use super::{Interface, Output, Recipients, Shape};
use crate::scalar::Scalar;
use bulkhead_primitives::Party;

/// The one output that may go to `operators`.
pub const AWARDED: &str = "awarded";
/// The public output that stands in for [`AWARDED`].
const WINNER: &str = "winner";

/// A run's word that its load has gone to somebody.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Award {
    /// `None` if the rule keeps that from the operators.
    pub winner: Option<Party>,
}

impl Interface {
    /// The index of the output `awarded` to `operators`, or else of a public party called `winner`.
    /// Any other party might be the poster, or the runner-up.
    pub fn award_output(&self) -> Option<usize> {
        let is_awarded = |it: &Output| it.to == Recipients::Operators;
        let is_winner = |it: &Output| it.name == WINNER && it.is_public() && it.is_party();
        let awarded = self.outputs.iter().position(is_awarded);
        awarded.or_else(|| self.outputs.iter().position(is_winner))
    }
}

impl Output {
    /// Whether it is a party, or an optional one.
    pub fn is_party(&self) -> bool {
        let value = match &self.shape {
            Shape::Optional(value) => value,
            shape => shape,
        };
        matches!(value, Shape::Member(_) | Shape::Scalar(Scalar::Party))
    }

    /// What these columns of the [award's output](Interface::award_output) say.
    pub fn award_in(&self, columns: &[u64]) -> Option<Award> {
        let (is_awarded, winner) = match *columns {
            [flag, party] => (flag != 0, Some(party)),
            [party] if self.is_party() => (true, Some(party)),
            [flag] => (flag != 0, None),
            _ => return None,
        };
        let winner = winner.map(Party::from_word);
        is_awarded.then_some(Award { winner })
    }
}
