//! Which results are awards. The agent knows no rule, so it goes by the outputs' types, and by the name `winner`.

use super::{
    confirming::{Confirming, WINNER, known_party},
    program::Description,
    results::AuctionResult,
};
use bulkhead_client::account::{is_something, parties_named};
use bulkhead_language::interface::{Interface, Output, Shape};
use serde_json::Value;

/// A result is an award if any of these holds:
///
/// - an output names the party;
/// - a private output of the party is something;
/// - the auction is the party's own, and a public output is something.
///
/// Outputs of a stage before that of a [known](known_party) `winner` do not count. If winners confirm, only `winner` does.
/// If `winner` is none in the party's own auction, only the first case holds: a serial number is no award.
pub fn is_award(interface: &Interface, party: &str, result: &AuctionResult) -> bool {
    let is_own = result.is_of(interface, party);
    let final_stage = known_party(interface, WINNER).map_or(0, |it| it.stage);
    let must_confirm = Confirming::of(interface).is_some();
    let winner = known_party(interface, WINNER).and(result.output(WINNER));
    let is_unsold = winner.is_some_and(Value::is_null);
    for output in &interface.outputs {
        if output.stage < final_stage || (must_confirm && output.name != WINNER) {
            continue;
        }
        let Some(value) = result.output(&output.name) else {
            continue;
        };
        let is_for_party = if is_own {
            !is_unsold
        } else {
            output.is_private()
        };
        if names(&output.shape, value, party) || (is_for_party && is_something(value)) {
            return true;
        }
    }
    false
}

/// The output by which a bidder learns that it has won a load, if the operators learn that too.
fn chained_output(interface: &Interface) -> Option<&Output> {
    let award = &interface.outputs[interface.award_output()?];
    if award.is_public() {
        return award.is_party().then_some(award);
    }
    let winner = interface.outputs.iter().find(|it| it.name == WINNER)?;
    (award.is_party() && winner.is_party()).then_some(winner)
}

/// Whether each award of a load to this party is in its chain of ends and wins. A party that neither posts nor bids,
/// such as one that collects fees, has awards that the operators know nothing of.
pub fn is_chained(interface: &Interface, rule: &Description) -> bool {
    let takes_part = rule.posted_parameters.is_some() || rule.inputs.iter().any(|it| it.mine);
    takes_part && interface.poster.is_some() && chained_output(interface).is_some()
}

/// As [`is_award`]. But where the chain has a bidder's wins of loads, nothing else is an award for it, so that a
/// folder which has followed the chain lists the same as one which has read every round.
pub fn is_award_under(interface: &Interface, rule: &Description, result: &AuctionResult) -> bool {
    let party = &rule.party;
    let is_of_others = result.load.is_some() && !result.is_of(interface, party);
    match chained_output(interface).filter(|_| is_of_others && is_chained(interface, rule)) {
        Some(winner) => result.named_as(&winner.name) == Some(party),
        None => is_award(interface, party, result),
    }
}

impl AuctionResult {
    /// Whether a parameter names the party. A list, such as that of the invited, makes the auction nobody's own.
    pub fn is_of(&self, interface: &Interface, party: &str) -> bool {
        let mut parameters = interface.parameters.iter();
        parameters.any(|it| {
            !matches!(it.shape, Shape::Bounded(..))
                && names(&it.shape, &self.parameters[&it.name], party)
        })
    }
}

fn names(shape: &Shape, value: &Value, party: &str) -> bool {
    parties_named(shape, value).contains(&party)
}
