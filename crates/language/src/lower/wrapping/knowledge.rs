//! What is known of the variables' values, and what more follows where some conditions hold.

use super::{guards::Condition, interval::Interval};
use crate::{
    ir::{Op, Program, Var},
    scalar::Binary,
};

/// A question is followed through so many definitions, each of which can fork it.
const DEPTH_MAX: u32 = 4;
/// And through so many changes of label or width in a row.
const RENAMINGS_MAX: u32 = 8;

/// That `lower + gap <= higher`.
#[derive(Clone, Copy)]
pub struct Order {
    lower: Var,
    gap: i128,
    higher: Var,
}

pub struct Knowledge<'a> {
    program: &'a Program,
    definitions: Vec<Option<&'a Op>>,
    /// What each variable's scalars can be, wherever they matter.
    intervals: Vec<Interval>,
}

impl<'a> Knowledge<'a> {
    /// Nothing but the types.
    pub fn of(program: &'a Program) -> Self {
        let mut definitions = vec![None; program.variables.len()];
        program.visit(|statement| {
            for result in &statement.results {
                definitions[result.index()] = Some(&statement.op);
            }
        });
        let intervals = program
            .variables
            .iter()
            .map(|it| Interval::all(it.ty.scalar));
        Self {
            program,
            definitions,
            intervals: intervals.collect(),
        }
    }

    pub fn interval(&self, var: Var) -> Interval {
        self.intervals[var.index()]
    }

    pub fn set(&mut self, var: Var, interval: Interval) {
        self.intervals[var.index()] = interval;
    }

    pub fn type_of(&self, var: Var) -> Interval {
        Interval::all(self.program[var].ty.scalar)
    }

    pub fn definition(&self, var: Var) -> Option<&'a Op> {
        self.definitions[var.index()]
    }

    /// An earlier variable with the same number, before its label or its width was changed.
    pub fn origin(&self, mut var: Var) -> Var {
        for _ in 0..RENAMINGS_MAX {
            var = match self.definition(var) {
                Some(
                    &(Op::Annotate { value, .. }
                    | Op::Endorse { value, .. }
                    | Op::Declassify {
                        value, when: None, ..
                    }),
                ) => value,
                Some(&Op::Cast(value)) if self.interval(value).is_within(self.type_of(var)) => {
                    value
                }
                _ => return var,
            }
        }
        var
    }

    /// The orders that follow from these conditions.
    pub fn orders(&self, conditions: &[Condition]) -> Vec<Order> {
        let mut orders = Vec::new();
        for &condition in conditions {
            self.assume(condition, &mut orders, DEPTH_MAX);
        }
        orders
    }

    fn assume(&self, (flag, holds): Condition, orders: &mut Vec<Order>, depth: u32) {
        let Some(depth) = depth.checked_sub(1) else {
            return;
        };
        let order = |lower, gap, higher| Order {
            lower: self.origin(lower),
            gap,
            higher: self.origin(higher),
        };
        match (self.definition(self.origin(flag)), holds) {
            (Some(&Op::Not(denied)), _) => self.assume((denied, !holds), orders, depth),
            (Some(&Op::Binary(Binary::And, left, right)), true)
            | (Some(&Op::Binary(Binary::Or, left, right)), false) => {
                self.assume((left, holds), orders, depth);
                self.assume((right, holds), orders, depth);
            }
            (Some(Op::Less(pairs)), true) => {
                let gap = i128::from(pairs.len() == 1);
                orders.extend(pairs.first().map(|&(left, right)| order(left, gap, right)));
            }
            (Some(Op::Less(pairs)), false) => {
                orders.extend(pairs.first().map(|&(left, right)| order(right, 0, left)));
            }
            (Some(&Op::Equal(left, right)), true) => {
                orders.extend([order(left, 0, right), order(right, 0, left)])
            }
            (Some(&Op::Equal(left, right)), false) => {
                for (lower, higher) in [(left, right), (right, left)] {
                    if self.interval(lower).highest <= self.interval(higher).lowest {
                        orders.push(order(lower, 1, higher));
                    }
                }
            }
            _ => {}
        }
    }

    /// What a variable can be where these orders hold.
    pub fn narrowed(&self, var: Var, orders: &[Order]) -> Interval {
        let origin = self.origin(var);
        let mut interval = self.interval(var);
        for order in orders {
            if order.lower == origin {
                let highest = self
                    .interval(order.higher)
                    .highest
                    .saturating_sub(order.gap);
                interval = interval.intersection(Interval::new(i128::MIN, highest));
            }
            if order.higher == origin {
                let lowest = self.interval(order.lower).lowest.saturating_add(order.gap);
                interval = interval.intersection(Interval::new(lowest, i128::MAX));
            }
        }
        interval
    }

    /// The two arms of a choice, each with the orders that hold where it is chosen.
    pub fn arms(&self, choice: Var, orders: &[Order]) -> Option<[(Var, Vec<Order>); 2]> {
        let &Op::Select {
            condition,
            then,
            otherwise,
        } = self.definition(choice)?
        else {
            return None;
        };
        let given = |holds| [orders, &self.orders(&[(condition, holds)])].concat();
        Some([(then, given(true)), (otherwise, given(false))])
    }

    /// Whether `lower <= higher` is sure where these orders hold. Intervals alone cannot show that
    /// of `min(a, b)` and `a`.
    pub fn is_at_most(&self, lower: Var, higher: Var, orders: &[Order]) -> bool {
        self.is_at_most_within(lower, higher, orders, DEPTH_MAX)
    }

    fn is_at_most_within(&self, lower: Var, higher: Var, orders: &[Order], depth: u32) -> bool {
        let lower = self.origin(lower);
        let higher = self.origin(higher);
        if lower == higher
            || orders
                .iter()
                .any(|it| (it.lower, it.higher) == (lower, higher))
            || self.narrowed(lower, orders).highest <= self.narrowed(higher, orders).lowest
        {
            return true;
        }
        let Some(depth) = depth.checked_sub(1) else {
            return false;
        };
        let is_at_most =
            |lower, higher, orders: &[Order]| self.is_at_most_within(lower, higher, orders, depth);
        let each_lower = self.arms(lower, orders).is_some_and(|arms| {
            arms.iter()
                .all(|(arm, orders)| is_at_most(*arm, higher, orders))
        });
        each_lower
            || self
                .lessened(lower)
                .is_some_and(|whole| is_at_most(whole, higher, orders))
            || self.arms(higher, orders).is_some_and(|arms| {
                arms.iter()
                    .all(|(arm, orders)| is_at_most(lower, *arm, orders))
            })
    }

    /// The unsigned number of which this one is what an operation has left.
    fn lessened(&self, part: Var) -> Option<Var> {
        use Binary::{Divide, Remainder, SaturatingSubtract, ShiftRight};
        match self.definition(part)? {
            &Op::Binary(SaturatingSubtract | Divide | Remainder | ShiftRight, whole, _)
                if !self.program[part].ty.scalar.is_signed() =>
            {
                Some(whole)
            }
            _ => None,
        }
    }
}
