//! Finds the arithmetic that can wrap around, by abstract interpretation with intervals.
//!
//! Bids, parameters, state and random numbers may hold any value of their types. If nothing is
//! found, no wrapped number is ever used while lists have at most [`lengths::ROWS_MAX`] rows. The reverse does
//! not hold: what a `filter` leaves, or how two lists are related, is not followed.

mod constants;
mod folds;
mod guards;
mod interval;
mod knowledge;
mod lengths;

use crate::{
    Span,
    ir::{Block, Op, Program, Statement, Var},
    scalar::{Binary, Scalar},
};
pub use constants::{FoldedWrap, FoldedWraps};
use guards::Guards;
use interval::Interval;
use knowledge::Knowledge;
use lengths::Lengths;
use std::collections::BTreeMap;

/// An operation that can wrap around.
pub struct Wrap {
    pub cause: Cause,
    pub result: Var,
    /// Whether it can pass its type's highest number, and not just the lowest.
    pub is_too_high: bool,
}

#[derive(Clone, Copy)]
pub enum Cause {
    Operator(Binary),
    Cast,
    /// `sum` or one of its kin.
    Total,
}

/// The places in the author's source where an operation can wrap.
pub fn wrapping(program: &Program) -> BTreeMap<Span, Wrap> {
    let mut search = Search {
        program,
        guards: Guards::of(program),
        known: Knowledge::of(program),
        lengths: Lengths::of(program),
        in_library: None,
        found: BTreeMap::new(),
    };
    for statement in program.stages.iter().flatten() {
        search.follow(statement, Pass::Final);
    }
    search.found
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// It only learns how a body's values grow, and reports nothing.
    Trial,
    Final,
}

struct Search<'a> {
    program: &'a Program,
    guards: Guards,
    known: Knowledge<'a>,
    lengths: Lengths,
    /// What a sum in the library's own text is, in the body that is being followed.
    in_library: Option<Cause>,
    found: BTreeMap<Span, Wrap>,
}

impl Search<'_> {
    fn intervals(&self, vars: &[Var]) -> Vec<Interval> {
        vars.iter().map(|&var| self.known.interval(var)).collect()
    }

    fn set_all(&mut self, vars: &[Var], intervals: &[Interval]) {
        for (&var, &interval) in vars.iter().zip(intervals) {
            self.known.set(var, interval);
        }
    }

    fn rows(&self, list: Var) -> i128 {
        self.lengths.rows(list, &self.known)
    }

    fn follow_body(&mut self, body: &Block, parameters: &[Interval], pass: Pass) {
        // A guard can name a later variable, which must not keep what an earlier pass found.
        for statement in &body.statements {
            statement.visit(&mut |inner| {
                let parameters = inner.op.body().into_iter().flat_map(|it| &it.parameters);
                for &var in inner.results.iter().chain(parameters) {
                    self.known.set(var, self.known.type_of(var));
                }
            });
        }
        self.set_all(&body.parameters, parameters);
        for statement in &body.statements {
            self.follow(statement, pass);
        }
    }

    fn follow(&mut self, statement: &Statement, pass: Pass) {
        let intervals = match &statement.op {
            Op::Sort { lists, .. } | Op::Group { lists, .. } => self.intervals(lists),
            Op::Map { lists, body } => {
                self.follow_body(body, &self.intervals(lists), pass);
                self.intervals(&body.yields)
            }
            Op::Reduce { lists, body } | Op::Scan { lists, body } => self.reduce(lists, body, pass),
            Op::Loop {
                lists,
                initial,
                body,
            } => {
                self.set_all(&body.parameters[initial.len()..], &self.intervals(lists));
                self.fold(body, &self.intervals(initial), self.rows(lists[0]), pass)
            }
            _ => self.single_result(statement, pass).into_iter().collect(),
        };
        self.set_all(&statement.results, &intervals);
    }

    /// `None` if it can be anything.
    fn single_result(&mut self, statement: &Statement, pass: Pass) -> Option<Interval> {
        let &result = statement.results.first()?;
        let scalar = self.program[result].ty.scalar;
        let known = &self.known;
        let orders = known.orders(self.guards.around(result));
        Some(match statement.op {
            Op::Constant(word) => Interval::only(scalar.number(word)),
            Op::Not(value) => {
                Interval::only(scalar.number(scalar.mask())).minus(known.interval(value))
            }
            Op::Select { .. } => {
                let [then, otherwise] = known
                    .arms(result, &orders)?
                    .map(|(arm, orders)| known.narrowed(arm, &orders));
                then.union(otherwise)
            }
            // Lowering reads a party's role from its low bits.
            Op::Cast(value) if self.program[value].ty.scalar == Scalar::Party => return None,
            Op::Cast(value) => {
                self.fit(statement, Cause::Cast, known.narrowed(value, &orders), pass)
            }
            Op::Binary(binary, left, right) => {
                let mut exact = known.narrowed(left, &orders).exactly(
                    binary,
                    known.narrowed(right, &orders),
                    scalar,
                );
                if binary == Binary::Subtract
                    && exact.lowest < 0
                    && known.is_at_most(right, left, &orders)
                {
                    exact = exact.intersection(Interval::new(0, i128::MAX));
                }
                self.fit(statement, Cause::Operator(binary), exact, pass)
            }
            Op::List(ref rows) => self
                .intervals(rows)
                .into_iter()
                .fold(Interval::EMPTY, Interval::union),
            Op::Range(_) => Interval::new(0, self.rows(result).max(1) - 1),
            Op::Length(list) => Interval::new(0, self.rows(list)),
            Op::Index { list: value, .. }
            | Op::Declassify {
                value,
                when: Some(_),
                ..
            } => known.interval(value).union(Interval::ZERO),
            Op::Flatten(value)
            | Op::Gather(value)
            | Op::Deal { list: value, .. }
            | Op::Annotate { value, .. }
            | Op::Endorse { value, .. }
            | Op::Declassify { value, .. } => known.interval(value),
            _ => return None,
        })
    }

    /// What a result can be that would be `exact` in a type without ends. Reports it if that differs.
    fn fit(
        &mut self,
        statement: &Statement,
        cause: Cause,
        exact: Interval,
        pass: Pass,
    ) -> Interval {
        let result = statement.results[0];
        let ends = self.known.type_of(result);
        if exact.is_within(ends) {
            return exact;
        }
        let cause = match cause {
            _ if self.program[statement.site].span.is_authored() => Some(cause),
            Cause::Operator(Binary::Add) => self.in_library,
            // The library takes from a total only what it has added.
            Cause::Operator(Binary::Subtract) if ends.lowest == 0 => {
                return exact.intersection(ends).union(Interval::ZERO);
            }
            _ => None,
        };
        let span = self.program.authored(statement.site);
        let Some(cause) = cause.filter(|_| pass == Pass::Final && span.is_authored()) else {
            return ends;
        };
        let is_too_high = exact.highest > ends.highest;
        self.found.insert(
            span,
            Wrap {
                cause,
                result,
                is_too_high,
            },
        );
        // So the operations after it get no warning of theirs.
        Interval::EMPTY
    }
}
