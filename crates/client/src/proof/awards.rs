//! Whether a result is an award. A bank or a court reads the word, so it is never guessed from a price or a flag.

use crate::account::parties_named;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    input_schema::InputSchema,
    sides::{self, WINNER},
};
use serde_json::Value as Json;

const NO_WINNER: &str = "This does not show an award. The rule has no party called `winner` among its outputs, \
    so only its source can tell what they mean.";
const OTHER_STAGE: &str =
    "This does not show an award. The rule makes its awards in another stage.";
const NOT_WON: &str = "This shows no award to or by this party.";

/// One stage's result of one auction, as one party has it.
pub(super) struct Shown<'a> {
    pub interface: &'a Interface,
    pub form: &'a InputSchema,
    pub party: Party,
    pub stage: u8,
    pub parameters: &'a [u64],
    /// Has the parameters and the outputs by name.
    pub proves: &'a Json,
}

impl Shown<'_> {
    /// `None` if the output `winner` names the party, or names the winner of the party's own auction.
    pub fn why_no_award(&self) -> Option<&'static str> {
        let interface = self.interface;
        let mut outputs = interface.outputs.iter();
        let Some(output) = outputs.find(|it| it.name == WINNER && it.is_party()) else {
            return Some(NO_WINNER);
        };
        // A later stage may still leave the load unsold.
        let awarded = interface.award_output().map(|it| &interface.outputs[it]);
        if output.stage != self.stage || awarded.is_some_and(|it| it.stage > self.stage) {
            return Some(OTHER_STAGE);
        }
        let name = ["public", "private"].map(|it| self.proves[it][WINNER].as_str());
        let name = name.into_iter().flatten().next();
        let Some(winner) = name.and_then(|it| interface.party_named(it)) else {
            return Some(NOT_WON);
        };
        let named = parties_named(&interface.parameter_shape(), &self.proves["parameters"]);
        let named = named.into_iter().filter_map(|it| interface.party_named(it));
        // A party in a list is only data.
        let named = named.filter(|it| self.form.parties(self.parameters).any(|own| own == *it));
        let owners = sides::owners(self.form, self.parameters, &Vec::from_iter(named), winner);
        let is_a_side = winner == self.party || owners.contains(&self.party);
        (!is_a_side).then_some(NOT_WON)
    }
}
