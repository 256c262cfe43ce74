//! Finding the merges of a stage that order their rows by the same keys.
//!
//! This is value numbering that takes no notice of where rows lie. So it is only a guess at what is
//! worth remembering, and a [`Lineage`](crate::lineage::Lineage) has the last word.

use crate::column::Column;
use bulkhead_compiler::Compiled;
use bulkhead_language::{
    ir::{Block, Op, Statement, Var},
    scalar::Scalar,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// One part of a merge's order.
#[derive(Clone, Copy)]
pub struct Key {
    pub column: usize,
    pub is_descending: bool,
}

impl Key {
    /// Whether it is a flag that puts the rows that have it first.
    pub fn is_flag(self, rows: &[Column]) -> bool {
        self.is_descending && rows[self.column].scalar == Scalar::Bool
    }
}

/// One merge of a *series*, all of whose orders end in the same keys.
#[derive(Clone)]
pub struct Repeat {
    pub series: usize,
    pub is_first: bool,
    /// With this one.
    pub merges_left: u32,
    /// The most significant first.
    pub keys: Vec<Key>,
    /// How many of the first keys differ within the series.
    pub changing: usize,
    /// For each of the merge's results, whether the stage reads it.
    pub is_read: Vec<bool>,
}

#[derive(Default)]
pub struct Survey {
    /// By the merge's first result.
    pub repeats: BTreeMap<Var, Repeat>,
    /// For each variable that has the values of an earlier one, the first that has them: its *class*.
    classes: BTreeMap<Var, Var>,
    /// How a class is computed from others, if it is.
    formulas: BTreeMap<Var, Op>,
    /// The reverse. It is only looked up, so its order cannot matter.
    by_formula: HashMap<(Op, Scalar), Var>,
    /// The classes of the keys that stay the same, and all that they are computed from.
    traced: BTreeSet<Var>,
    /// The classes that enter a merge with zeros in its empty slots.
    blanked: BTreeSet<Var>,
}

struct Found<'a> {
    results: &'a [Var],
    lists: &'a [Var],
    keys: Vec<Key>,
}

impl Survey {
    pub fn of(compiled: &Compiled, stage: &[Statement]) -> Self {
        let mut merges = Vec::new();
        let mut read = BTreeSet::new();
        for statement in stage {
            statement.visit(&mut |statement| {
                read.extend(statement.op.operands());
                read.extend(statement.op.body().iter().flat_map(|body| &body.yields));
                if let Op::Reduce { lists, body } = &statement.op
                    && let Some(keys) = keys_of(body)
                {
                    merges.push(Found {
                        results: &statement.results,
                        lists,
                        keys,
                    });
                }
            });
        }
        let mut survey = Self::default();
        if merges.is_empty() {
            return survey;
        }
        survey.classify(compiled, stage);
        let mut by_last_key = BTreeMap::<_, Vec<_>>::new();
        for merge in merges {
            for &list in merge.lists {
                if survey.before_blanking(&merge, list).is_some() {
                    survey.blanked.insert(survey.class(list));
                }
            }
            let last_key = survey.key_classes(&merge).pop();
            by_last_key.entry(last_key).or_default().push(merge);
        }
        for (series, merges) in by_last_key.into_values().enumerate() {
            if merges.len() > 1 {
                survey.add_series(series, merges, &read);
            }
        }
        survey
    }

    pub fn is_traced(&self, var: Var) -> bool {
        !self.traced.is_empty() && self.traced.contains(&self.class(var))
    }

    pub fn is_blanked(&self, var: Var) -> bool {
        !self.blanked.is_empty() && self.blanked.contains(&self.class(var))
    }

    fn class(&self, var: Var) -> Var {
        self.classes.get(&var).copied().unwrap_or(var)
    }

    fn classify(&mut self, compiled: &Compiled, statements: &[Statement]) {
        for Statement { results, op, .. } in statements {
            let is_public = |key: &Var| compiled.mechanism(*key).is_plaintext();
            match op {
                Op::Map { lists, body } => {
                    self.copy(&body.parameters, lists);
                    self.classify(compiled, &body.statements);
                    self.copy(results, &body.yields);
                }
                Op::Loop { body, .. } => self.classify(compiled, &body.statements),
                Op::Sort { keys, lists } | Op::Group { keys, lists }
                    if keys.iter().all(is_public) =>
                {
                    self.copy(results, lists);
                }
                Op::Gather(value)
                | Op::Flatten(value)
                | Op::Claim(value)
                | Op::Deal { list: value, .. }
                | Op::Annotate { value, .. }
                | Op::Endorse { value, .. } => self.copy(results, &[*value]),
                Op::Constant(_)
                | Op::Not(_)
                | Op::Binary(..)
                | Op::Cast(_)
                | Op::Equal(..)
                | Op::Less(_)
                | Op::Select { .. } => {
                    let result = results[0];
                    let mut formula = op.clone();
                    for operand in formula.operands_mut() {
                        *operand = self.class(*operand);
                    }
                    let key = (formula.clone(), compiled.program[result].ty.scalar);
                    let class = *self.by_formula.entry(key).or_insert(result);
                    self.classes.insert(result, class);
                    self.formulas.insert(class, formula);
                }
                _ => {}
            }
        }
    }

    fn copy(&mut self, copies: &[Var], originals: &[Var]) {
        for (&copy, &original) in copies.iter().zip(originals) {
            self.classes.insert(copy, self.class(original));
        }
    }

    /// The class that one of a merge's lists had before it was zeroed under the first key.
    fn before_blanking(&self, merge: &Found, list: Var) -> Option<Var> {
        let &Op::Select {
            condition,
            then,
            otherwise,
        } = self.formulas.get(&self.class(list))?
        else {
            return None;
        };
        let is_under_flag = condition == self.class(merge.lists[merge.keys[0].column]);
        let is_zeroed = self.formulas.get(&otherwise) == Some(&Op::Constant(0));
        (is_under_flag && is_zeroed).then_some(then)
    }

    fn key_classes(&self, merge: &Found) -> Vec<(Var, bool)> {
        let class = |key: &Key| {
            let list = merge.lists[key.column];
            let class = self
                .before_blanking(merge, list)
                .unwrap_or(self.class(list));
            (class, key.is_descending)
        };
        merge.keys.iter().map(class).collect()
    }

    fn add_series(&mut self, series: usize, merges: Vec<Found>, read: &BTreeSet<Var>) {
        let mut steady = self.key_classes(&merges[0]);
        for merge in &merges {
            let own = self.key_classes(merge);
            while !own.ends_with(&steady) {
                steady.remove(0);
            }
        }
        let mut untraced: Vec<_> = steady.iter().map(|&(class, _)| class).collect();
        while let Some(class) = untraced.pop() {
            if self.traced.insert(class) {
                untraced.extend(self.formulas.get(&class).into_iter().flat_map(Op::operands));
            }
        }
        let count = merges.len();
        for (place, merge) in merges.into_iter().enumerate() {
            let repeat = Repeat {
                series,
                is_first: place == 0,
                merges_left: (count - place) as u32,
                changing: merge.keys.len() - steady.len(),
                keys: merge.keys,
                is_read: merge.results.iter().map(|it| read.contains(it)).collect(),
            };
            self.repeats.insert(merge.results[0], repeat);
        }
    }
}

/// The order of a [merge](Op::Reduce), if it compares its columns as they are, or negated. There is at
/// least one key.
pub fn keys_of(body: &Block) -> Option<Vec<Key>> {
    let definition = |var: Var| {
        let statement = body.statements.iter().find(|it| it.results == [var]);
        statement.map(|statement| &statement.op)
    };
    let &Op::Select { condition, .. } = definition(*body.yields.first()?)? else {
        return None;
    };
    let Op::Less(pairs) = definition(condition)? else {
        return None;
    };
    let (earlier, later) = body.parameters.split_at(body.yields.len());
    let column_of =
        |pair: (Var, Var)| (0..later.len()).find(|&it| (later[it], earlier[it]) == pair);
    let mut keys = Vec::new();
    for &(mut left, mut right) in pairs {
        // Negation turns the order round.
        if let (Some(&Op::Not(one)), Some(&Op::Not(other))) = (definition(left), definition(right))
        {
            (left, right) = (other, one);
        }
        let rising = column_of((left, right));
        keys.push(Key {
            column: rising.or(column_of((right, left)))?,
            is_descending: rising.is_none(),
        });
    }
    (!keys.is_empty()).then_some(keys)
}
