//! Finds the sums and products that a bid can make wrap around.
//!
//! It follows how large an unsigned number from a bid can be, through the operations that pass it
//! on. It is a lint and no proof: it reads no conditions, and it knows nothing of a number that
//! went through any other operation.

use crate::{
    Span,
    ir::{Op, Program, Statement, Var},
    scalar::{Binary, Scalar},
};
use std::collections::BTreeMap;

/// The places in the author's source where an operation can wrap, with its operator and type.
pub fn wrapping(program: &Program) -> BTreeMap<Span, (Binary, Scalar)> {
    let mut search = Search {
        program,
        reach: vec![Reach::default(); program.variables.len()],
        found: BTreeMap::new(),
    };
    for statement in program.stages.iter().flatten() {
        search.follow(statement);
    }
    search.found
}

/// What a variable's scalars have been seen to reach.
#[derive(Clone, Copy, Default)]
struct Reach {
    highest: u64,
    from_bid: bool,
}

impl Reach {
    fn either(self, other: Self) -> Self {
        Self {
            highest: self.highest.max(other.highest),
            from_bid: self.from_bid || other.from_bid,
        }
    }
}

struct Search<'a> {
    program: &'a Program,
    reach: Vec<Reach>,
    found: BTreeMap<Span, (Binary, Scalar)>,
}

impl Search<'_> {
    fn of(&self, var: Var) -> Reach {
        self.reach[var.index()]
    }

    fn set(&mut self, var: Var, mut reach: Reach) {
        if let scalar @ Scalar::Unsigned(_) = self.program[var].ty.scalar {
            reach.highest = reach.highest.min(scalar.mask());
            self.reach[var.index()] = reach;
        }
    }

    fn pass_on(&mut self, from: &[Var], to: &[Var]) {
        for (&from, &to) in from.iter().zip(to) {
            self.set(to, self.of(from));
        }
    }

    fn follow(&mut self, statement: &Statement) {
        let results = &statement.results[..];
        match &statement.op {
            Op::Input { .. } => {
                // The first two are the sender and the slot.
                for &column in &results[2..] {
                    self.set(
                        column,
                        Reach {
                            highest: u64::MAX,
                            from_bid: true,
                        },
                    );
                }
            }
            &Op::Constant(highest) => self.set(
                results[0],
                Reach {
                    highest,
                    from_bid: false,
                },
            ),
            &Op::Cast(value)
            | &Op::Claim(value)
            | &Op::Flatten(value)
            | &Op::Index { list: value, .. }
            | &Op::Annotate { value, .. }
            | &Op::Endorse { value, .. }
            | &Op::Declassify { value, .. } => self.pass_on(&[value], results),
            Op::Sort { lists, .. } | Op::Group { lists, .. } => self.pass_on(lists, results),
            &Op::Select {
                then, otherwise, ..
            } => {
                let mut reach = self.of(then).either(self.of(otherwise));
                // A choice between a number and a constant may be a cap, as in `min(price, 100)`.
                for arm in [self.of(then), self.of(otherwise)] {
                    if !arm.from_bid && arm.highest > 0 {
                        reach.highest = reach.highest.min(arm.highest);
                    }
                }
                self.set(results[0], reach);
            }
            &Op::Binary(binary, left, right) => self.binary(statement, binary, left, right),
            Op::Map { lists, body } => self.pass_on(lists, &body.parameters),
            Op::Reduce { lists, body } | Op::Scan { lists, body } => {
                self.pass_on(&lists.repeat(2), &body.parameters);
            }
            Op::Loop {
                lists,
                initial,
                body,
            } => {
                self.pass_on(&[&initial[..], lists].concat(), &body.parameters);
            }
            _ => {}
        }
        let Some(body) = statement.op.body() else {
            return;
        };
        for inner in &body.statements {
            self.follow(inner);
        }
        // A second row shows a running total that one row alone does not make wrap.
        if matches!(statement.op, Op::Loop { .. }) && !has_loop(&body.statements) {
            self.pass_on(&body.yields, &body.parameters);
            for inner in &body.statements {
                self.follow(inner);
            }
        }
        self.pass_on(&body.yields, results);
    }

    fn binary(&mut self, statement: &Statement, binary: Binary, left: Var, right: Var) {
        let left = self.of(left);
        let right = self.of(right);
        let exact = match binary {
            Binary::Add | Binary::SaturatingAdd => {
                u128::from(left.highest) + u128::from(right.highest)
            }
            Binary::Multiply | Binary::SaturatingMultiply => {
                u128::from(left.highest) * u128::from(right.highest)
            }
            _ => return,
        };
        let result = statement.results[0];
        let scalar = self.program[result].ty.scalar;
        let from_bid = left.from_bid || right.from_bid;
        let span = self.program.sites[statement.site.0 as usize].span;
        let wraps =
            matches!(binary, Binary::Add | Binary::Multiply) && exact > scalar.mask().into();
        if wraps && from_bid {
            if span.is_authored() {
                self.found.insert(span, (binary, scalar));
            }
            // Nothing is known of the result, so the operations after it get no warning of theirs.
            self.set(result, Reach::default());
            return;
        }
        let highest = u64::try_from(exact).unwrap_or(u64::MAX);
        self.set(result, Reach { highest, from_bid });
    }
}

/// Only the innermost loops are followed twice, so that nesting does not multiply the work.
fn has_loop(statements: &[Statement]) -> bool {
    statements.iter().any(|statement| {
        let inside = statement
            .op
            .body()
            .is_some_and(|body| has_loop(&body.statements));
        inside || matches!(statement.op, Op::Loop { .. })
    })
}
