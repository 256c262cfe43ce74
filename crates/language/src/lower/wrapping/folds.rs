//! What the values that a loop, a reduction or a scan carries from row to row can come to.

use super::{Cause, Pass, Search, interval::Interval};
use crate::{
    ir::{Block, Op, Var},
    scalar::Binary,
};

/// A body is followed so often in the hope that its intervals stop growing.
const TRIALS: u32 = 3;
/// So many definitions are read to learn how a row changes a carried value.
const DEFINITIONS_MAX: u32 = 256;

/// How the next carried value follows from the present one.
#[derive(Clone, Copy)]
struct Step {
    /// It is the present one with so much added,
    added: Interval,
    /// or it starts again with this.
    restart: Interval,
}

impl Search<'_> {
    /// Follows a body whose first parameters begin as `initial`, and whose others are set already.
    /// Gives all that the carried values can be, up to their last.
    pub(super) fn fold(
        &mut self,
        body: &Block,
        initial: &[Interval],
        rows: i128,
        pass: Pass,
    ) -> Vec<Interval> {
        let carried = &body.parameters[..initial.len()];
        // Bodies within a trial get no trials of their own, or nesting would multiply the work.
        let mut bounds = match pass {
            Pass::Final => self.invariant(body, initial),
            Pass::Trial => None,
        }
        .unwrap_or_else(|| carried.iter().map(|&var| self.known.type_of(var)).collect());
        self.follow_body(body, &bounds, Pass::Trial);
        let mut results = Vec::new();
        for (place, bound) in bounds.iter_mut().enumerate() {
            let step = self.step(carried[place], body.yields[place], &mut { DEFINITIONS_MAX });
            let start = initial[place].union(step.restart);
            let after = |rows| start.union(start.plus(step.added.times(Interval::new(0, rows))));
            results.push(bound.intersection(after(rows)));
            *bound = bound.intersection(after(rows - 1));
        }
        if pass == Pass::Final && rows > 0 {
            self.follow_body(body, &bounds, pass);
        }
        results
    }

    /// Follows a reduction or a scan, which is a fold that begins with the first row.
    pub(super) fn reduce(&mut self, lists: &[Var], body: &Block, pass: Pass) -> Vec<Interval> {
        let rows = self.intervals(lists);
        self.set_all(&body.parameters[lists.len()..], &rows);
        self.in_library = Some(Cause::Total);
        let combined = self.fold(body, &rows, self.rows(lists[0]) - 1, pass);
        self.in_library = None;
        combined.iter().map(|it| it.union(Interval::ZERO)).collect()
    }

    /// Intervals that hold `initial`, and that the body never leaves.
    fn invariant(&mut self, body: &Block, initial: &[Interval]) -> Option<Vec<Interval>> {
        let mut bounds = initial.to_vec();
        for trial in 0..2 * TRIALS {
            self.follow_body(body, &bounds, Pass::Trial);
            let mut has_grown = false;
            for (bound, &yielded) in bounds.iter_mut().zip(&body.yields) {
                let next = self.known.interval(yielded);
                if !next.is_within(*bound) {
                    has_grown = true;
                    *bound = if trial < TRIALS {
                        bound.union(next)
                    } else {
                        self.known.type_of(yielded)
                    };
                }
            }
            if !has_grown {
                return Some(bounds);
            }
        }
        None
    }

    /// Takes each sum on the way for exact. The final pass reports the first that is not.
    fn step(&self, carried: Var, next: Var, definitions_left: &mut u32) -> Step {
        let origin = self.known.origin(next);
        let unrelated = Step {
            added: Interval::EMPTY,
            restart: self.known.interval(next),
        };
        if origin == carried {
            return Step {
                added: Interval::ZERO,
                restart: Interval::EMPTY,
            };
        }
        let Some(left) = definitions_left.checked_sub(1) else {
            return unrelated;
        };
        *definitions_left = left;
        let mut step = |var| self.step(carried, var, definitions_left);
        let step = match self.known.definition(origin) {
            Some(&Op::Select {
                then, otherwise, ..
            }) => step(then).or(step(otherwise)),
            Some(&Op::Binary(Binary::Add, left, right)) => match step(left) {
                from_left if from_left.added.is_empty() => {
                    step(right).plus(self.term(left, origin))
                }
                from_left => from_left.plus(self.term(right, origin)),
            },
            Some(&Op::Binary(Binary::Subtract, left, right)) => {
                step(left).plus(Interval::ZERO.minus(self.term(right, origin)))
            }
            _ => unrelated,
        };
        if step.added.is_empty() {
            unrelated
        } else {
            step
        }
    }

    /// What a term can be where its sum matters.
    fn term(&self, term: Var, sum: Var) -> Interval {
        self.known
            .narrowed(term, &self.known.orders(self.guards.around(sum)))
    }
}

impl Step {
    fn or(self, other: Self) -> Self {
        Self {
            added: self.added.union(other.added),
            restart: self.restart.union(other.restart),
        }
    }

    fn plus(self, term: Interval) -> Self {
        Self {
            added: self.added.plus(term),
            restart: self.restart.plus(term),
        }
    }
}
