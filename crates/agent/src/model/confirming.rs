//! Rules in which the carrier that is offered a load confirms it or drops it.
//!
//! The answer is a bid in a later stage, and the rule gives the verdict, so both sides learn the same at the same
//! close. The agent knows such a rule by three names, and keeps no state of its own for it.

use super::results::AuctionResult;
use bulkhead_language::{
    interface::{Interface, Output, Recipients, Shape},
    scalar::Scalar,
};
use serde_json::Value;

/// The output that names who is asked to confirm.
pub const OFFERED: &str = "offered";
/// The input that takes its answer. From any other bidder, `true` means that it stands by.
pub const CONFIRM: &str = "confirm";
/// The output that names the final winner, in any rule.
pub const WINNER: &str = "winner";

/// Where a rule has its three parts.
#[derive(Clone, Copy)]
pub struct Confirming {
    /// The place of [`CONFIRM`] among the inputs.
    pub input: u8,
    pub offer_stage: u8,
    pub answer_stage: u8,
    pub winner_stage: u8,
    is_offer_public: bool,
}

impl Confirming {
    /// `None` if the rule's winners do not confirm.
    pub fn of(interface: &Interface) -> Option<Self> {
        let input = interface.input_named(CONFIRM).ok()?;
        let answer = &interface.inputs[usize::from(input)];
        let offered = known_party(interface, OFFERED)?;
        let offer_stage = offered.stage;
        let winner_stage = known_party(interface, WINNER)?.stage;
        let is_flag = answer.shape == Shape::Scalar(Scalar::Bool) && !answer.of_group;
        let is_in_order = offer_stage < answer.stage && answer.stage <= winner_stage;
        (is_flag && is_in_order).then_some(Self {
            input,
            offer_stage,
            answer_stage: answer.stage,
            winner_stage,
            is_offer_public: offered.is_public(),
        })
    }

    /// Whether a result of the offers' stage leaves anything to confirm or stand by for. If offers are private, a
    /// rival cannot tell that none was made.
    pub fn may_be_offered(&self, result: &AuctionResult) -> bool {
        match result.output(OFFERED) {
            Some(offered) => !offered.is_null(),
            None => !self.is_offer_public && result.public.is_some(),
        }
    }
}

/// The output of this name, if it is a party or none, and no secret from the operators: it is public, or the
/// rule tells them who has won.
pub fn known_party<'a>(interface: &'a Interface, name: &str) -> Option<&'a Output> {
    let output = interface.outputs.iter().find(|it| it.name == name)?;
    let is_told = |it: &Output| it.to == Recipients::Operators && it.is_party();
    let is_known = output.is_public() || interface.outputs.iter().any(is_told);
    (is_known && output.is_party()).then_some(output)
}

impl AuctionResult {
    /// A public output, or one of this party's.
    pub fn output(&self, name: &str) -> Option<&Value> {
        let mut all = [&self.public, &self.private].into_iter().flatten();
        all.find_map(|outputs| outputs.get(name))
    }

    /// The party in such an output.
    pub fn named_as(&self, output: &str) -> Option<&str> {
        self.output(output)?.as_str()
    }
}
