//! Reductions that wide gates can do for several rows at once: `any`, `all`, `first` and `last`.
//!
//! In all of them a row may be repeated without changing the result. So a short group is filled up
//! with its last row.

use super::sums::operators;
use crate::{column::Column, segments::Segments};
use bulkhead_circuit::{Circuit, Cost, CostModel, Number, Route, Wire};
use bulkhead_language::{
    ir::{Block, Op},
    scalar::Binary,
};
use bulkhead_mpc_core::Template;

const ROWS_MAX: u32 = Template::FAN_IN_MAX as u32;

pub enum Idempotent {
    /// For each column, [`Binary::And`] or [`Binary::Or`].
    Bitwise(Vec<Binary>),
    /// The first row in which this column is set, or else the last row.
    First { flag: usize },
    /// The last such row, or else the first.
    Last { flag: usize },
}

impl Idempotent {
    /// `None` also where public flags decide, since that takes no exchange anyway.
    pub fn recognise(body: &Block, rows: &[Column]) -> Option<Self> {
        if let Some(operators) = operators(body) {
            let is_bitwise = operators
                .iter()
                .all(|operator| matches!(operator, Binary::And | Binary::Or));
            if !is_bitwise || !rows.iter().any(Column::is_shared) {
                return None;
            }
            return Some(Self::Bitwise(operators));
        }
        let (earlier, later) = body.parameters.split_at(rows.len());
        let chooses = |flag: usize, preferred: &[_], other: &[_]| {
            (0..rows.len()).all(|column| {
                let choice = Op::Select {
                    condition: preferred[flag],
                    then: preferred[column],
                    otherwise: other[column],
                };
                body.statements
                    .iter()
                    .any(|it| it.results == [body.yields[column]] && it.op == choice)
            })
        };
        for flag in (0..rows.len()).filter(|&flag| rows[flag].is_shared()) {
            if chooses(flag, earlier, later) {
                return Some(Self::First { flag });
            }
            if chooses(flag, later, earlier) {
                return Some(Self::Last { flag });
            }
        }
        None
    }

    /// Turns each group of neighbouring rows into one. Returns the shape of the rows that are left.
    pub fn play(&self, circuit: &mut Circuit, lists: &Segments, rows: &mut [Column]) -> Segments {
        let size = self.cheapest_group(circuit.shape(), lists, rows);
        let (next, groups) = lists.cut(|_| size);
        let member = |place: u32| {
            let rows = groups
                .runs()
                .filter(|run| run.len() > 1)
                .map(|run| (run.start + place).min(run.end - 1));
            Route::new(groups.rows(), rows.collect())
        };
        let mut members = Vec::new();
        for place in 0..groups.longest() {
            let route = member(place);
            let mut numbers = Vec::with_capacity(rows.len());
            for column in rows.iter() {
                numbers.push(column.take(circuit, &route).wires(circuit));
            }
            members.push(numbers);
        }
        let combined = self.combine(circuit, members);

        let heads = Route::new(groups.rows(), groups.runs().map(|run| run.start).collect());
        let played = Route::keeping(groups.lengths().map(|length| length > 1));
        for (column, new) in rows.iter_mut().zip(combined) {
            let new = Column::from_wires(column.scalar, played.lanes(), new);
            let heads = column.take(circuit, &heads);
            let old = heads.take(circuit, &played);
            *column = heads.replace(circuit, &played, &old, &new);
        }
        next
    }

    /// It counts on the later stages' having the largest groups, since they have far fewer.
    fn cheapest_group(&self, shape: CostModel, lists: &Segments, rows: &[Column]) -> u32 {
        let bits = rows.iter().map(Column::varying_bits).sum::<u64>() as usize;
        let longest = lists.longest();
        let cost = |&size: &u32| {
            let groups = lists
                .lengths()
                .filter(|&length| length > 1)
                .map(|length| length.div_ceil(size) as usize)
                .sum();
            let one_gate = |flags: u32| shape.price(Template::symmetric(flags as usize), groups);
            let work = match self {
                Self::Bitwise(_) => one_gate(size) * bits as u64,
                _ => (2..=size)
                    .map(|flags| one_gate(flags) + shape.keeping(1, bits, groups).work)
                    .sum(),
            };
            let mut layers = 1;
            let mut left = longest.div_ceil(size);
            while left > 1 {
                layers += 1;
                left = left.div_ceil(ROWS_MAX);
            }
            shape.total(Cost { layers, work })
        };
        (2..=ROWS_MAX.min(longest)).min_by_key(cost).unwrap_or(2)
    }

    /// Each member is a row, with a number for each column.
    fn combine(&self, circuit: &mut Circuit, mut members: Vec<Vec<Number>>) -> Vec<Number> {
        match self {
            Self::Bitwise(operators) => {
                let mut row = Vec::new();
                for (column, &operator) in operators.iter().enumerate() {
                    let mut number = Number::new();
                    for bit in 0..members[0][column].len() {
                        let bits: Vec<_> = members
                            .iter()
                            .map(|member| member[column][bit].clone())
                            .collect();
                        number.push(if operator == Binary::Or {
                            circuit.any(&bits)
                        } else {
                            circuit.all(&bits)
                        });
                    }
                    row.push(number);
                }
                row
            }
            Self::First { flag } => first_flagged(circuit, &members, *flag),
            Self::Last { flag } => {
                members.reverse();
                first_flagged(circuit, &members, *flag)
            }
        }
    }
}

fn first_flagged(circuit: &mut Circuit, members: &[Vec<Number>], flag: usize) -> Vec<Number> {
    let flags: Vec<Wire> = members
        .iter()
        .map(|member| member[flag][0].clone())
        .collect();
    let none_before: Vec<Wire> = (1..members.len())
        .map(|place| !circuit.any(&flags[..place]))
        .collect();
    let mut row = members[0].clone();
    for (column, number) in row.iter_mut().enumerate() {
        let others = members[1..].iter().map(|member| member[column].clone());
        let trials: Vec<_> = none_before.iter().cloned().zip(others).collect();
        circuit.take_last_that_holds(number, &trials);
    }
    // The same bit, but a layer sooner, so that the next stage need not wait for this one's choice.
    row[flag] = vec![circuit.any(&flags)];
    row
}
