//! Who has won an auction, as far as its record shows.

use crate::results::Results;
use bulkhead_engine::Engine;
use bulkhead_language::ir::{Op, Var};
use bulkhead_primitives::{Outcome, Party};
use bulkhead_protocol::{
    input_schema::InputSchema, load::RunEnd, results::AuctionResult, sides::WINNER,
};
use std::collections::{BTreeMap, BTreeSet};

/// Finds the winners of one shard's window.
pub(crate) struct Winners<'a> {
    results: &'a Results,
    form: &'a InputSchema,
    /// For the runs of which `awarded` says no more than that they have a winner.
    clue: Option<Clue<'a>>,
}

/// How a stage's output `winner` can be read without a party's pad.
enum Clue<'a> {
    Public(&'a Engine),
    /// The party that it names is sent it, and none but that one and the poster is sent anything.
    Recipient,
}

impl<'a> Winners<'a> {
    pub fn new(
        results: &'a Results,
        form: &'a InputSchema,
        engine: Option<&'a Engine>,
        stage: u8,
    ) -> Self {
        Self {
            results,
            form,
            clue: engine.and_then(|it| clue(it, stage)),
        }
    }

    pub fn of(&self, result: &AuctionResult) -> Option<Party> {
        if let Some(winner) = result.withheld.as_ref()?.winner {
            return Some(winner);
        }
        let ends = &self.results.loads.run_ends;
        let end = ends.binary_search_by_key(&result.auction, |(auction, _)| *auction);
        // A rule may name a `winner` and still leave the load unsold.
        if ends[end.ok()?].1 != RunEnd::Awarded(None) {
            return None;
        }
        let Outcome::Result { public, private } = &result.outcome else {
            return None;
        };
        match self.clue.as_ref()? {
            Clue::Public(engine) => {
                let outputs = engine.public(public).ok()?;
                let name = outputs.get(WINNER)?.as_str()?;
                engine.interface().party_named(name)
            }
            Clue::Recipient => {
                let poster = result.parameters[self.form.poster.as_ref()?.word];
                let mut recipients = private.iter().map(|(party, _)| *party);
                recipients.find(|it| it.to_word() != poster)
            }
        }
    }
}

fn clue(engine: &Engine, stage: u8) -> Option<Clue<'_>> {
    let outputs = &engine.interface().outputs;
    let winner = outputs.iter().position(|it| it.name == WINNER)?;
    if !outputs[winner].is_party() || outputs[winner].stage != stage {
        return None;
    }
    if outputs[winner].is_public() {
        return Some(Clue::Public(engine));
    }
    let mut parameters = BTreeSet::new();
    // The party of an optional is selected by its flag, and zero otherwise.
    let mut selected = BTreeMap::new();
    let mut recipients = BTreeSet::new();
    let mut told_of_itself: Option<Var> = None;
    let program = &engine.program().program;
    program.visit(|statement| match &statement.op {
        Op::Parameter(_) => {
            parameters.insert(statement.results[0]);
        }
        Op::Select {
            condition, then, ..
        } => {
            selected.insert(statement.results[0], (*condition, *then));
        }
        Op::Output {
            output,
            to: Some(to),
            values,
            ..
        } if outputs[*output].stage == stage && !parameters.contains(to) => {
            recipients.insert(*to);
            let names_recipient = match values[..] {
                [party] => party == *to,
                [flag, party] => party == *to || selected.get(&party) == Some(&(flag, *to)),
                _ => false,
            };
            if *output == winner && names_recipient {
                told_of_itself = Some(*to);
            }
        }
        _ => {}
    });
    (recipients == BTreeSet::from([told_of_itself?])).then_some(Clue::Recipient)
}
