//! Who the two sides of an award are: rule H10 of `docs/protocol/computing.md`.

use crate::input_schema::{InputSchema, InputSpec};
use bulkhead_primitives::Party;

/// The name of the output that tells a party who has won.
pub const WINNER: &str = "winner";

/// The side that faces the winner. That is the poster, or under a rule without one, those among the `named` who are
/// not the winner's rivals. `named` are the parties among the parameters.
pub fn owners(
    form: &InputSchema,
    parameters: &[u64],
    named: &[Party],
    winner: Party,
) -> Vec<Party> {
    if let Some(poster) = &form.poster {
        return vec![Party::from_word(parameters[poster.word])];
    }
    let is_rival = |party: &Party| {
        let is_for_both = |input: &InputSpec| {
            input.may_come_from(*party, parameters) && input.may_come_from(winner, parameters)
        };
        party.role == winner.role || form.inputs.iter().any(is_for_both)
    };
    // Where all are of one family, a seller is told only by being the one party that is named.
    if form.party_words.len() == 1 {
        return named.to_vec();
    }
    named.iter().copied().filter(|it| !is_rival(it)).collect()
}
