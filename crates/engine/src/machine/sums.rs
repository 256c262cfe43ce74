//! Reductions and scans that only add.

use super::{
    counters::{Chains, Counters},
    counts::{Counting, count_bits},
};
use crate::{column::Column, segments::Segments};
use bulkhead_circuit::{Circuit, Cost, CostModel, Number, Route, Wire, resize, significant_bits};
use bulkhead_language::{
    ir::{Block, Op},
    scalar::Binary,
};
use bulkhead_mpc_core::{MpcBackend, Template};

/// For each column, the operator that combines its earlier and its later row. `None` if the body
/// does anything else.
pub fn operators(body: &Block) -> Option<Vec<Binary>> {
    let (earlier, later) = body.parameters.split_at(body.yields.len());
    let mut operators = Vec::new();
    for (column, &result) in body.yields.iter().enumerate() {
        let definition = body
            .statements
            .iter()
            .find(|statement| statement.results == [result])?;
        let Op::Binary(operator, left, right) = definition.op else {
            return None;
        };
        if [left, right] != [earlier[column], later[column]] {
            return None;
        }
        operators.push(operator);
    }
    Some(operators)
}

pub fn only_adds(body: &Block) -> bool {
    operators(body) == Some(vec![Binary::Add; body.yields.len()])
}

/// The sum of each list. `None` if a tree of adders would cost less, as it does for very short
/// lists.
pub async fn totals(
    circuit: &mut Circuit,
    mpc: &mut impl MpcBackend,
    lists: &Segments,
    columns: &[Column],
) -> Option<Vec<Column>> {
    let numbers: Vec<_> = columns.iter().map(|column| column.wires(circuit)).collect();
    let shape = circuit.shape().thrifty();
    // A list's first row is where its running sum starts.
    let others = lists.runs().map(|run| run.end.min(run.start + 1)..run.end);
    let row_bits = numbers.iter().map(|rows| significant_bits(rows)).sum();
    let lengths = others.clone().map(|run| run.end - run.start);
    let counting = Counters::cheapest(shape, lengths, row_bits);
    let with_adder = counting + shape.addition(count_bits(lists) as usize, lists.lanes());
    if let ([column], [rows], 1) = (columns, &numbers[..], row_bits)
        && let Some(plan) = Counting::cheapest(circuit.shape(), lists)
        && shape.total(plan.cost) < shape.total(with_adder)
    {
        let total = resize(&plan.totals(circuit, lists, &rows[0]), rows.len(), false);
        return Some(vec![Column::from_wires(
            column.scalar,
            lists.lanes(),
            total,
        )]);
    }
    if !counters_pay(shape, counting, lists, &numbers) {
        return None;
    }

    let counters = Counters::new(others.collect(), lists.rows(), counting.layers);
    let firsts = lists
        .runs()
        .filter(|run| !run.is_empty())
        .map(|run| run.start);
    let firsts = Route::new(lists.rows(), firsts.collect());
    let occupied = lists.occupied();
    let mut totals = Vec::new();
    for (column, rows) in columns.iter().zip(numbers) {
        circuit.relieve(mpc).await;
        let start = column
            .take(circuit, &firsts)
            .place(circuit, &occupied)
            .wires(circuit);
        let [running, last] = counters.compress(circuit, &start[..total_bits(lists, &rows)], &rows);
        let total = circuit.add(&running, &last);
        let total = resize(&total, rows.len(), false);
        totals.push(Column::from_wires(column.scalar, lists.lanes(), total));
    }
    Some(totals)
}

/// In a tree the adders' rippling carries overlap, so it has about one layer for each bit of the
/// total.
fn counters_pay(shape: CostModel, counting: Cost, lists: &Segments, numbers: &[Number]) -> bool {
    let mut tree = Cost::default();
    let mut last_adder = Cost::default();
    for rows in numbers {
        let row_bits = significant_bits(rows);
        let total_bits = total_bits(lists, rows);
        for level in 0..lists.levels() {
            let adders: usize = lists
                .lengths()
                .map(|length| length.div_ceil(1 << level) as usize / 2)
                .sum();
            let adder_bits = total_bits.min(row_bits + level as usize);
            tree.work += shape.price(Template::AND, adders * adder_bits);
        }
        tree.layers = tree.layers.max(total_bits as u32);
        // Above the rows' own bits there are only carries, which are known early.
        let adder = shape.addition(row_bits, lists.lanes());
        let carries = lists.lanes() * (total_bits - row_bits);
        last_adder.work += adder.work + shape.price(Template::AND, carries);
        last_adder.layers = last_adder.layers.max(adder.layers);
    }
    // Counters are never the deeper of the two: their last adder can ripple along with them, as a
    // tree's do.
    let mut counters = counting + last_adder;
    counters.layers = counters.layers.min(tree.layers);
    shape.total(counters) <= shape.total(tree)
}

/// Each row's total so far. `None` if a tree of adders would cost less, as it does for very short
/// lists.
///
/// Every row has one adder, which adds it to the total before it. A column of all those totals is a
/// running parity, so the adders of a list ripple side by side, in one layer for each bit.
pub async fn running_totals(
    circuit: &mut Circuit,
    mpc: &mut impl MpcBackend,
    lists: &Segments,
    columns: &[Column],
) -> Option<Vec<Column>> {
    // So many adders does the scan of Brent and Kung take for one list.
    let in_tree = |length: u32| u64::from(2 * length - 2 - length.ilog2());
    let tree_adders: u64 = lists
        .lengths()
        .filter(|&length| length > 0)
        .map(in_tree)
        .sum();
    if tree_adders < lists.rows() as u64 {
        return None;
    }

    let mut totals = Vec::new();
    for column in columns {
        circuit.relieve(mpc).await;
        let rows = column.wires(circuit);
        let total = match leaps_that_pay(circuit.shape(), lists, &rows) {
            Some(plan) => plan.running(circuit, lists, &rows[0]),
            None => rippled(circuit, lists, &rows),
        };
        let total = resize(&total, rows.len(), false);
        totals.push(Column::from_wires(column.scalar, column.lanes, total));
    }
    Some(totals)
}

/// How to count, if the rows are flags and that costs less than rippling.
fn leaps_that_pay(shape: CostModel, lists: &Segments, rows: &[Wire]) -> Option<Counting> {
    if significant_bits(rows) != 1 {
        return None;
    }
    let plan = Counting::cheapest(shape, lists)?;
    // The lowest bit is free, and after the leaps one layer takes the counts to the rows.
    let layers = total_bits(lists, rows).saturating_sub(2);
    let rippling = Cost {
        layers: layers as u32,
        work: 0,
    };
    (shape.total(plan.cost) < shape.total(rippling)).then_some(plan)
}

fn rippled(circuit: &mut Circuit, lists: &Segments, rows: &[Wire]) -> Number {
    let chains = Chains::new(lists);
    let mut total = Vec::new();
    let mut carry = Wire::ZERO;
    for bit in &rows[..total_bits(lists, rows)] {
        let differ = circuit.xor(bit, &carry);
        let before = chains.parities_before(circuit, &Wire::ZERO, &differ);
        total.push(circuit.xor(&before, &differ));
        carry = circuit.pick(&differ, &before, bit);
    }
    total
}

/// Above these, the bits of a total are zero or wrap away.
fn total_bits(lists: &Segments, rows: &[Wire]) -> usize {
    let largest = ((1u128 << significant_bits(rows)) - 1) * u128::from(lists.longest().max(1));
    rows.len()
        .min((u128::BITS - largest.leading_zeros()) as usize)
}
