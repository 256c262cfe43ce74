//! Whether a bid suits an auction, by the rule's own word.
//!
//! A rule says so in a claim named [`SUITS_LOAD`], which the bidder's own program works out from the bid and the
//! auction's parameters. A bid for which it is false cannot win.
//!
//! Operators see where a party bids. So a standing bid that passes over such auctions shows them that much of its sealed
//! value, and does so only if its owner has said that it may.

use bulkhead_compiler::Compiled;
use bulkhead_language::{
    Value as Column, interpreter,
    ir::{Block, Op},
    scalar::Scalar,
};
use bulkhead_primitives::{AuctionId, Party};
use serde_json::Value;
use std::{collections::BTreeMap, sync::Arc};

pub const SUITS_LOAD: &str = "suits_load";

#[derive(Clone)]
pub struct Suiting {
    rule: Arc<Compiled>,
    party: Party,
    /// By input, its sender's program with the claim as its only yield.
    claims: BTreeMap<String, Block>,
}

/// For an input that is given in one auction.
fn claim_of(rule: &Compiled, input: usize) -> Option<Block> {
    let sender = &rule.senders[input];
    let claims = sender.statements.iter();
    let mut claimed = claims
        .filter(|it| matches!(it.op, Op::Claim(_)))
        .map(|it| it.results[0]);
    let claim = claimed.find(|it| {
        let variable = &rule.program[*it];
        let field = variable
            .name
            .as_deref()
            .and_then(|it| it.rsplit('.').next());
        variable.ty.scalar == Scalar::Bool && field == Some(SUITS_LOAD)
    })?;
    (!rule.interface().inputs[input].of_group).then(|| Block {
        yields: vec![claim],
        ..sender.clone()
    })
}

/// Whether the rule says which of these bids suit an auction.
pub fn is_claimed(rule: &Compiled, input: &str) -> bool {
    let input = rule.interface().input_named(input);
    input.is_ok_and(|it| claim_of(rule, it.into()).is_some())
}

impl Suiting {
    pub fn new(rule: &Compiled, party: Party) -> Self {
        let inputs = rule.interface().inputs.iter().enumerate();
        let claims =
            inputs.filter_map(|(index, it)| Some((it.name.clone(), claim_of(rule, index)?)));
        Self {
            claims: claims.collect(),
            rule: Arc::new(rule.clone()),
            party,
        }
    }

    /// Whether the rule says that this bid does not suit the auction.
    pub fn denies(
        &self,
        input: &str,
        value: &Value,
        auction: AuctionId,
        parameters: &Value,
    ) -> bool {
        self.claim(input, value, auction, parameters) == Some(false)
    }

    fn claim(
        &self,
        name: &str,
        value: &Value,
        auction: AuctionId,
        parameters: &Value,
    ) -> Option<bool> {
        let claim = self.claims.get(name)?;
        let interface = self.rule.interface();
        let input = &interface.inputs[usize::from(interface.input_named(name).ok()?)];
        let parameters = interface
            .from_json(&interface.parameter_shape(), parameters)
            .ok()?;
        let columns = interface.from_json(&input.shape, value).ok()?;
        // A standing bid takes slot 0. A single bid has no slot, and is told that it was given.
        let sender = [self.party.to_word(), interface.is_single(input).into()];
        let arguments = sender.into_iter().chain(columns).map(Column::Word);
        let program = &self.rule.program;
        let mut run = interpreter::Auction::new(program, auction, &parameters, Some(Vec::new()));
        Some(run.call(claim, arguments).first()?.word() != 0)
    }
}
