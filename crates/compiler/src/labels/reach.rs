//! What follows from what, whatever the labels say. The caller says which flows count.

use bulkhead_language::ir::{Program, Statement, Var};
use std::collections::BTreeSet;

/// For each variable, those that are made from it.
pub struct Reach(Vec<Vec<Var>>);

impl Reach {
    /// `flows` gives a statement's pairs of a variable and one that is made from it.
    pub fn of(program: &Program, flows: impl Fn(&Statement) -> Vec<(Var, Var)>) -> Self {
        let mut onward = vec![Vec::new(); program.variables.len()];
        program.visit(|statement| {
            for (from, to) in flows(statement) {
                onward[from.index()].push(to);
            }
        });
        Self(onward)
    }

    /// Those that are made from this variable in one step.
    pub fn next(&self, var: Var) -> &[Var] {
        &self.0[var.index()]
    }

    /// These variables, and all that follows from them.
    pub fn onward(&self, sources: impl IntoIterator<Item = Var>) -> BTreeSet<Var> {
        let mut pending: Vec<Var> = sources.into_iter().collect();
        let mut reached = BTreeSet::new();
        while let Some(var) = pending.pop() {
            if reached.insert(var) {
                pending.extend(&self.0[var.index()]);
            }
        }
        reached
    }
}
