//! Operations on scalars: on words if every operand is plaintext, and as gates if any is shared.

use crate::{Error, column::Column};
use bulkhead_circuit::{Circuit, Number, Wire, resize};
use bulkhead_language::{
    ir::Op,
    scalar::{Binary, Scalar},
};
use std::borrow::Cow;

/// `operands` are in the order of [`Op::operands`], and `scalar` is the result's type.
pub fn apply(
    circuit: &mut Circuit,
    op: &Op,
    scalar: Scalar,
    operands: &[Column],
) -> Result<Column, Error> {
    match (op, operands) {
        (Op::Select { .. }, [condition, then, otherwise]) => {
            select(circuit, condition, then, otherwise)
        }
        _ if operands.iter().any(Column::is_shared) => {
            let wires = in_shares(circuit, op, scalar, operands)?;
            Ok(Column::from_wires(scalar, operands[0].lanes, wires))
        }
        _ => in_plaintext(op, scalar, operands),
    }
}

pub fn select(
    circuit: &mut Circuit,
    condition: &Column,
    then: &Column,
    otherwise: &Column,
) -> Result<Column, Error> {
    if let Some(holds) = condition.as_uniform() {
        let chosen = if holds != 0 { then } else { otherwise };
        return Ok(chosen.clone());
    }
    let operands = [condition, then, otherwise];
    if !operands.iter().any(|operand| operand.is_shared()) {
        return lane_by_lane(
            then.scalar,
            operands,
            |[holds, yes, no]| if holds != 0 { yes } else { no },
        );
    }
    let [holds, yes, no] = operands.map(|operand| operand.wires(circuit));
    let wires = circuit.select(&holds[0], &yes, &no);
    Ok(Column::from_wires(then.scalar, then.lanes, wires))
}

const NOT_SCALAR: Error = Error::Invalid("an operation has the wrong operands");

fn in_plaintext(op: &Op, scalar: Scalar, operands: &[Column]) -> Result<Column, Error> {
    match (op, operands) {
        (Op::Not(_), [x]) => lane_by_lane(scalar, [x], |[x]| x ^ scalar.mask()),
        (Op::Cast(_), [x]) => lane_by_lane(scalar, [x], |[word]| x.scalar.cast(word, scalar)),
        (Op::Equal(..), [x, y]) => lane_by_lane(scalar, [x, y], |[x, y]| (x == y).into()),
        (Op::Binary(Binary::And, ..), [x, y]) => lane_by_lane(scalar, [x, y], |[x, y]| x & y),
        (Op::Binary(Binary::Or, ..), [x, y]) => lane_by_lane(scalar, [x, y], |[x, y]| x | y),
        (Op::Binary(Binary::Xor, ..), [x, y]) => lane_by_lane(scalar, [x, y], |[x, y]| x ^ y),
        (Op::Binary(binary, ..), [x, y]) => {
            lane_by_lane(scalar, [x, y], |[x, y]| binary.apply(scalar, x, y))
        }
        (Op::Less(_), [first, ..]) => {
            // From the least significant pair up: each decides, unless its two are equal.
            let mut is_less = Column::uniform(scalar, first.lanes, 0);
            let (pairs, _) = operands.as_chunks();
            for [left, right] in pairs.iter().rev() {
                let less = |x, y| left.scalar.rank(x) < left.scalar.rank(y);
                is_less = lane_by_lane(scalar, [left, right, &is_less], |[x, y, tie]| {
                    if x == y { tie } else { less(x, y).into() }
                })?;
            }
            Ok(is_less)
        }
        _ => Err(NOT_SCALAR),
    }
}

fn lane_by_lane<const N: usize>(
    scalar: Scalar,
    operands: [&Column; N],
    compute: impl Fn([u64; N]) -> u64,
) -> Result<Column, Error> {
    let lanes = operands[0].lanes;
    let uniform = operands.map(Column::as_uniform);
    if uniform.iter().all(Option::is_some) {
        let word = compute(uniform.map(Option::unwrap_or_default));
        return Ok(Column::uniform(scalar, lanes, word));
    }
    // A uniform operand is not spread over the lanes, and keeps an empty slice.
    let mut words: [Cow<[u64]>; N] = std::array::from_fn(|_| Cow::default());
    for (index, operand) in operands.into_iter().enumerate() {
        if uniform[index].is_none() {
            words[index] = operand.words()?;
        }
    }
    let slices = words.each_ref().map(|words| &words[..]);
    let row = |lane: usize| {
        std::array::from_fn(|index| uniform[index].unwrap_or_else(|| slices[index][lane]))
    };
    let results = (0..lanes).map(|lane| compute(row(lane))).collect();
    Ok(Column::plaintext(scalar, results))
}

fn in_shares(
    circuit: &mut Circuit,
    op: &Op,
    scalar: Scalar,
    operands: &[Column],
) -> Result<Number, Error> {
    if let Op::Less(_) = op {
        // The operands alternate between left and right. Each side becomes one long number, with
        // its first operand on top.
        let mut side = |first: usize| -> Number {
            operands
                .iter()
                .skip(first)
                .step_by(2)
                .rev()
                .flat_map(|operand| operand.ranks(circuit))
                .collect()
        };
        let left = side(0);
        let right = side(1);
        return Ok(vec![circuit.less(&left, &right, &Wire::ZERO)]);
    }
    let numbers: Vec<_> = operands
        .iter()
        .map(|operand| operand.wires(circuit))
        .collect();
    Ok(match (op, &numbers[..]) {
        (Op::Not(_), [x]) => x.iter().map(|wire| !wire).collect(),
        (Op::Cast(_), [x]) => resize(x, scalar.bits() as usize, operands[0].scalar.is_signed()),
        (Op::Equal(..), [x, y]) => vec![circuit.equal(x, y)],
        (Op::Binary(binary, ..), [x, y]) => arithmetic(circuit, *binary, x, y, scalar.is_signed()),
        _ => return Err(NOT_SCALAR),
    })
}

fn arithmetic(
    circuit: &mut Circuit,
    binary: Binary,
    x: &[Wire],
    y: &[Wire],
    signed: bool,
) -> Number {
    match binary {
        Binary::Add => circuit.add(x, y),
        Binary::Subtract => circuit.subtract(x, y),
        Binary::Multiply => circuit.multiply(x, y),
        Binary::SaturatingAdd => circuit.saturating_add(x, y, signed),
        Binary::SaturatingSubtract => circuit.saturating_subtract(x, y, signed),
        Binary::SaturatingMultiply => circuit.saturating_multiply(x, y, signed),
        Binary::Divide => {
            let (quotient, _) = circuit.divide(x, y, signed);
            // A division by zero gives zero. An error would reveal that a secret is zero.
            let defined = circuit.any(y);
            circuit.keep(&defined, &quotient)
        }
        Binary::Remainder => circuit.divide(x, y, signed).1,
        Binary::And if x.len() == 1 => vec![circuit.both(&x[0], &y[0])],
        Binary::Or if x.len() == 1 => vec![!circuit.both(&!&x[0], &!&y[0])],
        Binary::And => circuit.bitwise(x, y, Circuit::and),
        Binary::Or => circuit.bitwise(x, y, Circuit::or),
        Binary::Xor => circuit.bitwise(x, y, Circuit::xor),
        Binary::ShiftLeft => circuit.shift_left(x, y),
        Binary::ShiftRight => circuit.shift_right(x, y, signed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Binary::*;
    use bulkhead_circuit::{CostModel, public_values};
    use bulkhead_language::ir::Var;
    use bulkhead_mpc_core::PlaintextBackend;
    use futures::executor::block_on;

    /// Every pair of values if the type is narrow, and else pairs from around each power of two.
    fn operands(scalar: Scalar) -> [Vec<u64>; 2] {
        let near_powers = (0..64)
            .step_by(7)
            .flat_map(|power| [(1u64 << power) - 1, 1 << power, 0x5bd1_e995 << power]);
        let mut words: Vec<_> = near_powers
            .flat_map(|word| [word, !word])
            .chain(0..32)
            .map(|word| word & scalar.mask())
            .collect();
        words.sort_unstable();
        words.dedup();
        let (x, y) = words
            .iter()
            .flat_map(|&x| words.iter().map(move |&y| (x, y)))
            .unzip();
        [x, y]
    }

    /// With both operands shared, with either one public, and with one constant.
    fn check(op: &Op, scalar: Scalar, result: Scalar, expected: impl Fn(u64, u64) -> u64) {
        let [x, y] = operands(scalar);
        let constant = vec![y[y.len() / 3]; x.len()];
        let cases = [
            (&y, [true, true]),
            (&y, [true, false]),
            (&y, [false, true]),
            (&constant, [true, false]),
        ];
        for (shape, (y, shared)) in [
            CostModel::SMALL,
            CostModel::SHALLOW,
            CostModel::WIDEST,
            CostModel::wide(2_000_000, 4),
        ]
        .into_iter()
        .flat_map(|shape| cases.map(|case| (shape, case)))
        {
            let mut circuit = Circuit::new(shape);
            let columns = [(&x, shared[0]), (y, shared[1])].map(|(words, shared)| {
                let column = Column::plaintext(scalar, words.clone());
                if shared {
                    column.concealed(&mut circuit)
                } else {
                    column
                }
            });
            let wires = apply(&mut circuit, op, result, &columns)
                .unwrap()
                .wires(&mut circuit);
            let got = public_values(
                &block_on(circuit.open(&wires, &mut PlaintextBackend::default())),
                x.len(),
            );
            for ((&x, &y), got) in x.iter().zip(y).zip(got) {
                assert_eq!(
                    got,
                    expected(x, y),
                    "{op:?} of {x} and {y} as {scalar}, {shape:?}, shared: {shared:?}"
                );
            }
        }
    }

    fn integers() -> impl Iterator<Item = Scalar> {
        [2, 3, 5, 32, 64]
            .into_iter()
            .flat_map(|bits| [Scalar::Unsigned(bits), Scalar::Signed(bits)])
            .chain([Scalar::Unsigned(1)])
    }

    #[test]
    fn gates_do_the_languages_arithmetic() {
        let wrapping = [
            Add, Subtract, Multiply, Divide, Remainder, And, Or, Xor, ShiftLeft, ShiftRight,
        ];
        for binary in
            wrapping
                .into_iter()
                .chain([SaturatingAdd, SaturatingSubtract, SaturatingMultiply])
        {
            for scalar in integers() {
                check(
                    &Op::Binary(binary, Var(0), Var(1)),
                    scalar,
                    scalar,
                    |x, y| binary.apply(scalar, x, y),
                );
            }
        }
    }

    #[test]
    fn gates_compare_as_the_language_does() {
        for scalar in integers() {
            let less = |x, y| (scalar.number(x) < scalar.number(y)).into();
            check(
                &Op::Less(vec![(Var(0), Var(1))]),
                scalar,
                Scalar::Bool,
                less,
            );
            check(&Op::Equal(Var(0), Var(1)), scalar, Scalar::Bool, |x, y| {
                (x == y).into()
            });
        }
    }
}
