//! The conditions under which each variable matters.
//!
//! The core form computes both arms of an `if`. So `if a > b { a - b } else { 0 }` does wrap around,
//! but only where nothing uses the difference.

use crate::{
    ir::{Op, Program, Statement, Var},
    scalar::{Binary, Scalar},
};

/// A variable keeps only its innermost conditions, so that deep nesting does not multiply the work.
const CONDITIONS_MAX: usize = 8;

/// That a boolean has this value.
pub type Condition = (Var, bool);

/// For each variable that is used, the conditions that hold at all its uses.
pub struct Guards(Vec<Option<Vec<Condition>>>);

impl Guards {
    pub fn of(program: &Program) -> Self {
        let mut guards = Self(vec![None; program.variables.len()]);
        for statement in program.stages.iter().flatten().rev() {
            guards.follow_back(program, statement);
        }
        guards
    }

    pub fn around(&self, var: Var) -> &[Condition] {
        self.0[var.index()].as_deref().unwrap_or_default()
    }

    fn follow_back(&mut self, program: &Program, statement: &Statement) {
        let result = statement.results.first();
        let outer = result.map_or_else(Vec::new, |&var| self.around(var).to_vec());
        let under = |condition: Condition| [&outer[..], &[condition]].concat();
        match statement.op {
            Op::Select {
                condition,
                then,
                otherwise,
            } => {
                self.is_used(condition, &outer);
                self.is_used(then, &under((condition, true)));
                self.is_used(otherwise, &under((condition, false)));
            }
            Op::Binary(binary @ (Binary::And | Binary::Or), left, right)
                if program[left].ty.scalar == Scalar::Bool =>
            {
                let first = left.min(right);
                self.is_used(first, &outer);
                self.is_used(left.max(right), &under((first, binary == Binary::And)));
            }
            Op::Declassify {
                value,
                when: Some(when),
                ..
            } => {
                self.is_used(when, &[]);
                self.is_used(value, &[(when, true)]);
            }
            Op::Output {
                to,
                when: Some(when),
                ref values,
                ..
            } => {
                for var in to.into_iter().chain([when]) {
                    self.is_used(var, &[]);
                }
                for &value in values {
                    self.is_used(value, &[(when, true)]);
                }
            }
            Op::Not(_)
            | Op::Binary(..)
            | Op::Cast(_)
            | Op::Equal(..)
            | Op::Less(_)
            | Op::Annotate { .. }
            | Op::Endorse { .. } => {
                for operand in statement.op.operands() {
                    self.is_used(operand, &outer);
                }
            }
            _ => {
                for operand in statement.op.operands() {
                    self.is_used(operand, &[]);
                }
            }
        }
        if let Some(body) = statement.op.body() {
            for &yielded in &body.yields {
                self.is_used(yielded, &[]);
            }
            for inner in body.statements.iter().rev() {
                self.follow_back(program, inner);
            }
        }
    }

    fn is_used(&mut self, var: Var, under: &[Condition]) {
        let innermost = &under[under.len().saturating_sub(CONDITIONS_MAX)..];
        let common = self.0[var.index()].get_or_insert_with(|| innermost.to_vec());
        common.retain(|condition| under.contains(condition));
    }
}
