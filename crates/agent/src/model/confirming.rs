//! Rules in which the carrier that is offered a load confirms it or drops it.
//!
//! The answer is a bid in a later stage, and the rule gives the verdict, so both sides learn the same at the same
//! close. The agent knows such a rule by three names, and keeps no state of its own for it.

use super::results::AuctionResult;
use bulkhead_language::{
    interface::{Interface, Output, Shape},
    scalar::Scalar,
};

/// The public output that names who is asked to confirm.
pub const OFFERED: &str = "offered";
/// The input that takes its answer. From any other bidder, `true` means that it stands by.
pub const CONFIRM: &str = "confirm";
/// The public output that names the final winner, in any rule.
pub const WINNER: &str = "winner";

/// Where a rule has its three parts.
#[derive(Clone, Copy)]
pub struct Confirming {
    /// The place of [`CONFIRM`] among the inputs.
    pub input: u8,
    pub offer_stage: u8,
    pub answer_stage: u8,
    pub winner_stage: u8,
}

impl Confirming {
    /// `None` if the rule's winners do not confirm.
    pub fn of(interface: &Interface) -> Option<Self> {
        let input = interface.input_named(CONFIRM).ok()?;
        let answer = &interface.inputs[usize::from(input)];
        let offer_stage = public_party(interface, OFFERED)?.stage;
        let winner_stage = public_party(interface, WINNER)?.stage;
        let is_flag = answer.shape == Shape::Scalar(Scalar::Bool) && !answer.of_group;
        let is_in_order = offer_stage < answer.stage && answer.stage <= winner_stage;
        (is_flag && is_in_order).then_some(Self {
            input,
            offer_stage,
            answer_stage: answer.stage,
            winner_stage,
        })
    }
}

/// The output of this name, if it is public and a party or none.
pub fn public_party<'a>(interface: &'a Interface, name: &str) -> Option<&'a Output> {
    let output = interface.outputs.iter().find(|it| it.name == name)?;
    let shape = match &output.shape {
        Shape::Optional(value) => value,
        shape => shape,
    };
    let is_party = matches!(shape, Shape::Member(_) | Shape::Scalar(Scalar::Party));
    (output.is_public() && is_party).then_some(output)
}

impl AuctionResult {
    /// The party in a public output.
    pub fn named_as(&self, output: &str) -> Option<&str> {
        self.public.as_ref()?.get(output)?.as_str()
    }
}
