//! Telling the reductions that only keep the first few rows of some order from all others.

use crate::{column::Column, machine::plan::Plan};
use bulkhead_circuit::Circuit;
use bulkhead_language::ir::{Block, Op, Var};
use std::collections::{BTreeMap, BTreeSet};

/// A heat's gates grow as the cube of its places.
const PLACES_MAX: usize = 4;

/// A reduction whose rows are sorted arrays of records, and whose body gives the front of two of
/// them merged. [`Op::Reduce`] promises that a body of this form means that. `min_by` has arrays of
/// one.
pub struct Merge {
    pub places: usize,
    /// For each scalar of the record, its column at each place. One that is no key may stop short.
    pub fields: Vec<Vec<usize>>,
    /// The fields that the order reads.
    pub keys: Vec<Vec<usize>>,
    /// The body, but yielding whether the later array's head comes strictly before the earlier's.
    pub order: Block,
}

impl Merge {
    pub fn recognise(body: &Block, rows: &[Column]) -> Option<Self> {
        let (earlier, later) = body.parameters.split_at(rows.len());
        let definition = |var: Var| {
            body.statements
                .iter()
                .find(|statement| statement.results == [var])
        };
        let &Op::Select { condition, .. } = &definition(*body.yields.first()?)?.op else {
            return None;
        };
        let Op::Less(_) = definition(condition)?.op else {
            return None;
        };

        let is_head = |&column: &usize| {
            let choice = Op::Select {
                condition,
                then: later[column],
                otherwise: earlier[column],
            };
            definition(body.yields[column]).is_some_and(|statement| statement.op == choice)
        };
        let sources = sources(body)?;
        let field = |head: usize| {
            let mut field: Vec<_> = (0..rows.len())
                .filter(|&column| sources[column].contains(&earlier[head]))
                .collect();
            field.sort_by_key(|&column| sources[column].len());
            // Each place is filled from those up to it, and all but the first start out empty.
            let mut so_far = BTreeSet::new();
            for &column in &field {
                so_far.extend([earlier[column], later[column]]);
                if sources[column] != so_far {
                    return None;
                }
                if column != head && rows[column].as_uniform() != Some(0) {
                    return None;
                }
            }
            Some(field)
        };
        let fields: Vec<_> = (0..rows.len())
            .filter(is_head)
            .map(field)
            .collect::<Option<_>>()?;
        let places = fields.iter().map(Vec::len).max()?;

        let order = Block {
            yields: vec![condition],
            ..body.clone()
        };
        let (plan, _) = Plan::new(&order.parameters, &order.statements, &order.yields);
        let unused = plan.unused;
        let is_read = |&column: &usize| {
            !unused.contains(&earlier[column]) || !unused.contains(&later[column])
        };
        let keys: Vec<_> = fields
            .iter()
            .filter(|field| field.iter().any(is_read))
            .cloned()
            .collect();
        let covers_every_column = fields.iter().map(Vec::len).sum::<usize>() == rows.len();
        let only_heads_are_read = keys
            .iter()
            .all(|key| key.len() == places && !key[1..].iter().any(is_read));
        if !covers_every_column || !only_heads_are_read || places > PLACES_MAX {
            return None;
        }
        Some(Self {
            places,
            fields,
            keys,
            order,
        })
    }

    /// Whether it has two places, and it does not matter which of two equal rows is second.
    pub fn keeps_only_keys_of_second(&self) -> bool {
        let is_kept_whole = |field: &Vec<usize>| field.len() > 1 && !self.keys.contains(field);
        self.places == 2 && !self.fields.iter().any(is_kept_whole)
    }

    /// Arguments for [`Self::order`]: the keys of the first so many places at the head, end to end,
    /// and zero elsewhere.
    pub fn at_head(&self, circuit: &mut Circuit, rows: &[Column], places: usize) -> Vec<Column> {
        let lanes = places * rows[self.keys[0][0]].lanes;
        let mut moved: Vec<_> = rows
            .iter()
            .map(|rows| Column::uniform(rows.scalar, lanes, 0))
            .collect();
        for key in &self.keys {
            let parts: Vec<_> = key[..places].iter().map(|&column| &rows[column]).collect();
            moved[key[0]] = Column::concatenate(circuit, parts[0].scalar, &parts);
        }
        moved
    }
}

/// For each yield, the parameters that it is chosen from. `None` if any yield is more than such a
/// choice.
fn sources(body: &Block) -> Option<Vec<BTreeSet<Var>>> {
    let mut sources: BTreeMap<_, _> = body
        .parameters
        .iter()
        .map(|&var| (var, BTreeSet::from([var])))
        .collect();
    for statement in &body.statements {
        if let Op::Select {
            then, otherwise, ..
        } = &statement.op
            && let (Some(then), Some(otherwise)) = (sources.get(then), sources.get(otherwise))
        {
            sources.insert(statement.results[0], then | otherwise);
        }
    }
    body.yields
        .iter()
        .map(|var| sources.get(var).cloned())
        .collect()
}
