//! How many bits of each variable the engine may have to work on. Zeros that a cast has put on top
//! of a number are constants to it, and cost nothing.

use bulkhead_compiler::Compiled;
use bulkhead_language::ir::{Op, Statement, Var};

pub struct Widths<'a> {
    compiled: &'a Compiled,
    /// For each variable.
    bits: Vec<u32>,
}

impl<'a> Widths<'a> {
    pub fn new(compiled: &'a Compiled) -> Self {
        let variables = &compiled.program.variables;
        let mut widths = Self {
            compiled,
            bits: variables.iter().map(|it| it.ty.scalar.bits()).collect(),
        };
        // The naive baseline shares the zeros too.
        if compiled.options.naive {
            return widths;
        }
        for (stage, statements) in compiled.program.stages.iter().enumerate() {
            widths.follow(statements);
            // So does a carry.
            for var in compiled.carried.get(stage).into_iter().flatten() {
                widths.bits[var.index()] = variables[var.index()].ty.scalar.bits();
            }
        }
        widths
    }

    pub fn of(&self, var: Var) -> u32 {
        self.bits[var.index()]
    }

    fn follow(&mut self, statements: &[Statement]) {
        for Statement { results, op, .. } in statements {
            match op {
                Op::Constant(word) => self.narrow(results[0], u64::BITS - word.leading_zeros()),
                Op::Cast(value) | Op::Flatten(value) => self.copy(results[0], &[*value]),
                Op::List(items) => self.copy(results[0], items),
                &Op::Select {
                    then, otherwise, ..
                } => self.copy(results[0], &[then, otherwise]),
                Op::Map { lists, body } => {
                    for (&parameter, &list) in body.parameters.iter().zip(lists) {
                        self.copy(parameter, &[list]);
                    }
                    self.follow(&body.statements);
                    for (&result, &row) in results.iter().zip(&body.yields) {
                        self.copy(result, &[row]);
                    }
                }
                Op::Loop { body, .. } => self.follow(&body.statements),
                _ => {}
            }
        }
    }

    /// `var` holds only scalars of these.
    fn copy(&mut self, var: Var, sources: &[Var]) {
        // A cast extends a signed number by its sign.
        let is_signed = |source: &Var| self.compiled.program[*source].ty.scalar.is_signed();
        if !sources.iter().any(is_signed) {
            let widest = sources.iter().map(|&source| self.of(source)).max();
            self.narrow(var, widest.unwrap_or(0));
        }
    }

    fn narrow(&mut self, var: Var, bits: u32) {
        self.bits[var.index()] = self.of(var).min(bits);
    }
}
