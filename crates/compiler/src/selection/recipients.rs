//! The second cut: between what the committee computes, and what the recipient of a private output
//! finishes.
//!
//! A recipient can be sent, in place of an output, values that it may read and from which the
//! output follows. That saves shared arithmetic on what has already been released to it. Outputs to
//! each member of a family are sent as they are.
//!
//! It is left only [steps that can be undone](Pure::is_reversible). The proof of an award discloses
//! all that its party was sent, so that must say no more than the output does.

use super::{Check, Draft, End, cut::Cut, sizes::Sizes};
use crate::{
    Mechanism,
    labels::{Labels, formula::Formula},
    mechanisms::Cost,
    rewrite,
};
use bulkhead_language::{
    ir::{Block, Op, Program, Statement, Var},
    scalar::Binary,
};
use std::collections::{BTreeMap, BTreeSet};

/// A bit of a private output is padded, opened, and stored in the result.
const DELIVERED_BIT: Cost = 3;
/// An output that leaves more than this to choose from is left to the committee.
const CANDIDATES_MAX: usize = 4_096;

/// All the statements that hand over one output.
struct Delivery {
    audience: Formula,
    /// Its columns, if the recipient may have a hand in computing them.
    values: Option<Vec<Var>>,
    /// Variables like the columns that one recipient gets.
    columns: Vec<(Var, u8)>,
}

/// The top-level statements that a recipient could run, by their results.
struct Pure<'a> {
    statements: Vec<(&'a Statement, Vec<Var>)>,
    place_of: BTreeMap<Var, usize>,
    /// What follows from the parameters alone.
    known: BTreeSet<Var>,
}

pub fn split(draft: &mut Draft, labels: &mut Labels) -> Vec<Block> {
    let stages = draft.program.stages.clone();
    let sizes = Sizes::of(&draft.program);
    let pure = Pure::among(stages.iter().flatten());
    let mut replaced = BTreeMap::new();
    let mut recipients = Vec::new();
    for (
        output,
        Delivery {
            audience,
            values,
            columns,
        },
    ) in deliveries(draft, labels)
    {
        let plan = match values {
            Some(values) if !draft.is_full() => {
                let cut = pure.cut(draft, &sizes, &audience, &values);
                cut.map(|cut| (cut, values))
            }
            _ => None,
        };
        let program = match plan {
            Some(((sent, statements), values)) => {
                for top in &statements {
                    top.visit(&mut |inner| draft.fates.local.extend(&inner.results))
                }
                let parameters: Vec<_> = sent
                    .iter()
                    .map(|&var| (var, draft.program[var].ty.depth))
                    .collect();
                replaced.insert(output, sent);
                draft.local_copy(&parameters, statements, &values, |var| var)
            }
            None => {
                let block = draft.local_copy(&columns, Vec::new(), &[], |var| var);
                Block {
                    yields: block.parameters.clone(),
                    ..block
                }
            }
        };
        recipients.push(program);
    }
    for statement in draft.program.stages.iter_mut().flatten() {
        if let Op::Output {
            output,
            values,
            trust,
            ..
        } = &mut statement.op
        {
            *values = replaced.get(output).unwrap_or(values).clone();
            *trust = None;
        }
    }
    recipients
}

fn deliveries(draft: &Draft, labels: &mut Labels) -> BTreeMap<usize, Delivery> {
    let mut deliveries: BTreeMap<usize, Delivery> = BTreeMap::new();
    for statement in draft.program.stages.iter().flatten() {
        let Op::Output {
            output,
            to,
            when,
            values,
            trust,
        } = &statement.op
        else {
            continue;
        };
        let audience = to.map_or_else(Formula::anyone, |to| labels.party(to, *when));
        let rows = to.map_or(0, |to| draft.program[to].ty.depth);
        let open = Check::RecipientMayRead.passes(to.is_some() && rows == 0)
            && Check::RecipientAloneTrusts.passes(trust.is_none())
            && !draft.options.naive;
        let delivery = deliveries.entry(*output).or_insert_with(|| Delivery {
            audience: Formula::no_one(),
            values: Some(values.clone()),
            columns: values
                .iter()
                .map(|&var| (var, draft.program[var].ty.depth - rows))
                .collect(),
        });
        delivery.audience = delivery.audience.or(&audience);
        delivery
            .values
            .take_if(|earlier| !open || earlier != values);
    }
    deliveries
}

impl<'a> Pure<'a> {
    fn among(statements: impl Iterator<Item = &'a Statement>) -> Self {
        let mut pure = Self {
            statements: Vec::new(),
            place_of: BTreeMap::new(),
            known: BTreeSet::new(),
        };
        for statement in statements.filter(|statement| rewrite::is_pure(statement)) {
            let reads = rewrite::reads(statement);
            if reads.iter().all(|read| pure.known.contains(read)) {
                pure.known.extend(&statement.results);
            }
            pure.place_of.extend(
                statement
                    .results
                    .iter()
                    .map(|&result| (result, pure.statements.len())),
            );
            pure.statements.push((statement, reads));
        }
        pure
    }

    /// Whether a statement's one secret operand follows from its result and the parameters.
    ///
    /// So no flag chooses in it, either. A `None` or an emptied slot may still hold a dropped bid,
    /// until a choice under its flag gets rid of it, and whoever made that choice would be sent the
    /// bid.
    fn is_reversible(&self, program: &Program, statement: &Statement) -> bool {
        let bits = |var: Var| program[var].ty.scalar.bits();
        match statement.op {
            Op::Binary(Binary::Add | Binary::Subtract | Binary::Xor, left, right) => {
                self.known.contains(&left) || self.known.contains(&right)
            }
            Op::Cast(value) => bits(statement.results[0]) >= bits(value),
            Op::Not(_) => true,
            // These give their operand as it is.
            Op::Annotate { .. } | Op::Endorse { .. } | Op::Claim(_) => true,
            _ => false,
        }
    }

    /// What to send and what to run on it, if that beats sending `values`. The near side is the
    /// committee's.
    fn cut(
        &self,
        draft: &Draft,
        sizes: &Sizes,
        audience: &Formula,
        values: &[Var],
    ) -> Option<(Vec<Var>, Vec<Statement>)> {
        let readable = |var: &Var| audience.implies(&draft.demand(*var).label.readers);
        let mut cut = Cut::new();
        let mut runnable = BTreeMap::new();
        let mut seen = BTreeSet::new();
        let mut places = BTreeSet::new();
        let mut wanted = values.to_vec();
        for &value in values {
            cut.cost_if_near(End::Used(value), None);
        }
        while let Some(var) = wanted.pop() {
            if self.known.contains(&var) || !seen.insert(var) {
                continue;
            } else if seen.len() > CANDIDATES_MAX {
                return None;
            }
            let sending = Some(sizes.bits(&draft.program, var) * DELIVERED_BIT);
            let place = self.place_of.get(&var).filter(|&&place| {
                *runnable.entry(place).or_insert_with(|| {
                    let (statement, reads) = &self.statements[place];
                    Check::RecipientMayRead.passes(
                        self.is_reversible(&draft.program, statement) && reads.iter().all(readable),
                    )
                })
            });
            let place = match place {
                Some(&place) if draft.is_secret(var) => place,
                _ => {
                    cut.cost_if_far(End::Used(var), sending);
                    continue;
                }
            };
            cut.cost_if_split(End::Made(place), End::Used(var), sending);
            if places.insert(place) {
                let (statement, reads) = &self.statements[place];
                cut.cost_if_near(
                    End::Made(place),
                    Some(draft.committee_cost(statement, sizes)),
                );
                cut.cost_if_far(
                    End::Made(place),
                    Some(draft.cost(Mechanism::Replicated, statement, sizes)),
                );
                for &read in reads {
                    cut.cost_if_split(End::Used(read), End::Made(place), None);
                }
                wanted.extend(reads);
            }
        }
        let near = cut.near_side();
        places.retain(|&place| !near.contains(&End::Made(place)));
        if places.is_empty() {
            return None;
        }
        Some(self.slice(values, &places))
    }

    /// The statements among `chosen` that lead to `values`, with those that they need and anyone
    /// can run.
    fn slice(&self, values: &[Var], chosen: &BTreeSet<usize>) -> (Vec<Var>, Vec<Statement>) {
        let mut sent = BTreeSet::new();
        let mut places = BTreeSet::new();
        let mut wanted = values.to_vec();
        while let Some(var) = wanted.pop() {
            match self
                .place_of
                .get(&var)
                .filter(|place| chosen.contains(place) || self.known.contains(&var))
            {
                Some(&place) if places.insert(place) => wanted.extend(&self.statements[place].1),
                Some(_) => {}
                None => sent.extend([var]),
            }
        }
        (
            sent.into_iter().collect(),
            places
                .into_iter()
                .map(|place| self.statements[place].0.clone())
                .collect(),
        )
    }
}
