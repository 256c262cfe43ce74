//! What a circuit costs, and that lanes arrive where they are sent. Arithmetic is tested against
//! the language's own in `bulkhead-engine`.

use bulkhead_circuit::{
    Circuit, CircuitCounts, CostModel, Number, Route, Wire, public_values, share_values,
};
use bulkhead_mpc_core::{PlaintextBackend, Shares};
use futures::executor::block_on;
use proptest::{collection::vec, prelude::*};

const LANES: usize = 100;

fn secret(circuit: &mut Circuit, width: usize) -> Number {
    secret_in_lanes(circuit, LANES, width)
}

/// Its value does not matter, since a circuit never looks at a share.
fn secret_in_lanes(circuit: &mut Circuit, lanes: usize, width: usize) -> Number {
    let words = (1..=lanes as u64)
        .map(|lane| lane.wrapping_mul(0x9e37_79b9_7f4a_7c15))
        .collect();
    circuit.shared_words(&Shares::public(words), width)
}

/// The ANDs in each lane, and the layers, of an operation on two secret 32-bit numbers.
fn cost(
    shape: CostModel,
    operation: impl Fn(&mut Circuit, &[Wire], &[Wire]) -> Number,
) -> (u64, u64) {
    let (mut circuit, mut mpc) = (Circuit::new(shape), PlaintextBackend::default());
    let [x, y] = [(); 2].map(|()| secret(&mut circuit, 32));
    let result = operation(&mut circuit, &x, &y);
    block_on(circuit.evaluate(&result, &mut mpc));
    let CircuitCounts { ands, exchanges } = circuit.tally();
    (ands / LANES as u64, exchanges)
}

fn less(circuit: &mut Circuit, x: &[Wire], y: &[Wire]) -> Number {
    vec![circuit.less(x, y, &Wire::ZERO)]
}

#[test]
fn each_layer_saved_in_a_comparison_costs_one_and() {
    assert_eq!(cost(CostModel::SMALL, less), (32, 32));
    assert_eq!(cost(CostModel::SHALLOW, less), (58, 6));
}

#[test]
fn a_comparison_turns_shallow_when_a_layer_is_worth_more_than_its_lanes() {
    assert_eq!(cost(CostModel::narrow(LANES as u64), less).1, 32);
    assert_eq!(cost(CostModel::narrow(LANES as u64 + 1), less).1, 6);
}

#[test]
fn arithmetic_has_a_small_and_a_shallow_form() {
    let both = |operation: fn(&mut Circuit, &[Wire], &[Wire]) -> Number| {
        [CostModel::SMALL, CostModel::SHALLOW].map(|shape| cost(shape, operation))
    };
    assert_eq!(both(Circuit::add), [(31, 31), (129, 5)]);
    assert_eq!(both(Circuit::multiply), [(993, 31), (1091, 11)]);
    assert_eq!(
        both(|circuit, x, y| circuit.divide(x, y, false).0),
        [(1085, 588), (19387, 51)]
    );
}

/// Zeros that are known to be at the top of an operand are skipped, so each length takes its own
/// path.
#[test]
fn division_is_right_for_operands_of_all_lengths_and_digits_of_all_widths() {
    const WIDTH: usize = 7;
    for (x_bits, y_bits) in
        (0..=WIDTH).flat_map(|x_bits| (0..=WIDTH).map(move |y_bits| (x_bits, y_bits)))
    {
        let lanes = 1 << (x_bits + y_bits);
        let xs: Vec<u64> = (0..lanes).map(|lane| lane >> y_bits).collect();
        let ys: Vec<u64> = (0..lanes).map(|lane| lane % (1 << y_bits)).collect();
        for ands_per_layer in [0, 10 * lanes, 30 * lanes, 100 * lanes, u64::MAX] {
            let shape = CostModel::narrow(ands_per_layer);
            let mut circuit = Circuit::new(shape);
            let [x, y] = [(&xs, x_bits), (&ys, y_bits)].map(|(values, bits)| {
                let public = circuit.public_number(values, bits);
                let shared: Number = public
                    .iter()
                    .map(|bit| circuit.conceal(bit, values.len()))
                    .collect();
                bulkhead_circuit::resize(&shared, WIDTH, false)
            });
            let (quotient, remainder) = circuit.divide(&x, &y, false);
            let opened = block_on(circuit.open(
                &[quotient, remainder].concat(),
                &mut PlaintextBackend::default(),
            ));
            let quotients = public_values(&opened[..WIDTH], xs.len());
            let remainders = public_values(&opened[WIDTH..], xs.len());
            for (lane, (&x, &y)) in xs.iter().zip(&ys).enumerate() {
                assert_eq!(
                    remainders[lane],
                    x.checked_rem(y).unwrap_or(x),
                    "{x} % {y}, {shape:?}"
                );
                assert!(
                    x.checked_div(y).is_none_or(|it| it == quotients[lane]),
                    "{x} / {y}, {shape:?}"
                );
            }
        }
    }
}

#[test]
fn a_choice_and_its_opposite_share_their_ands() {
    let swap = |circuit: &mut Circuit, x: &[Wire], y: &[Wire]| {
        let condition = circuit.xor(&x[0], &y[1]);
        [
            circuit.select(&condition, x, y),
            circuit.select(&!condition, x, y),
        ]
        .concat()
    };
    assert_eq!(cost(CostModel::SMALL, swap), (32, 1));
}

#[test]
fn a_shallow_minimum_is_no_deeper_than_its_comparison() {
    let minimum = |circuit: &mut Circuit, x: &[Wire], y: &[Wire]| {
        let less = circuit.less(x, y, &Wire::ZERO);
        circuit.select(&less, x, y)
    };
    assert_eq!(cost(CostModel::SMALL, minimum), (32 + 32, 33));
    assert_eq!(
        cost(CostModel::narrow(2 * LANES as u64), minimum),
        (58 + 32, 7)
    );
    assert_eq!(cost(CostModel::SHALLOW, minimum).1, 6);
}

#[test]
fn gates_that_nobody_holds_never_run() {
    let low_byte_of_sum = |circuit: &mut Circuit, x: &[Wire], y: &[Wire]| {
        circuit.multiply(x, y);
        circuit.add(x, y)[..8].to_vec()
    };
    assert_eq!(cost(CostModel::SMALL, low_byte_of_sum), (7, 7));
}

#[test]
fn a_layer_is_packed_without_gaps() {
    let (mut circuit, mut mpc) = (Circuit::new(CostModel::SMALL), PlaintextBackend::default());
    let [x, y] = [(); 2].map(|()| secret_in_lanes(&mut circuit, 3, 64));
    let product = circuit.bitwise(&x, &y, Circuit::and);
    block_on(circuit.evaluate(&product, &mut mpc));
    assert_eq!(mpc.ands, 3 * 64);
}

#[test]
fn a_long_chain_is_relieved_and_a_dead_one_does_not_overflow_the_stack() {
    let (mut circuit, mut mpc) = (Circuit::new(CostModel::SMALL), PlaintextBackend::default());
    let inputs = secret(&mut circuit, 3);
    let chain = |circuit: &mut Circuit| {
        (0..200_000).fold(inputs[0].clone(), |wire, _| {
            let mixed = circuit.xor(&wire, &inputs[1]);
            circuit.and(&mixed, &inputs[2])
        })
    };
    drop(chain(&mut circuit));
    let _held = chain(&mut circuit);
    block_on(circuit.relieve(&mut mpc));
    assert_eq!(mpc.exchanges, 200_000);
}

/// The three planes of some 24-bit rows, and a route over them: shuffling, repeating or only
/// selecting.
fn rows_and_route() -> impl Strategy<Value = (Vec<[[u8; 3]; 3]>, Vec<u32>, u8)> {
    (1..1200usize, 0..3u8).prop_flat_map(|(lanes, kind)| {
        let indices = prop_oneof![vec(0..lanes as u32, 0..8), vec(0..lanes as u32, 0..1500)];
        (vec(any::<[[u8; 3]; 3]>(), lanes), indices, Just(kind))
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_plane_follows_a_route((rows, mut indices, kind) in rows_and_route()) {
        if kind > 0 {
            indices.sort_unstable();
        }
        if kind > 1 {
            indices.dedup();
        }
        let (mut circuit, route) = (Circuit::new(CostModel::SMALL), Route::new(rows.len(), indices));
        let planes = [0, 1, 2].map(|plane| rows.iter().flat_map(|row| row[plane]).collect::<Vec<_>>());
        let wires = circuit.shared_rows(planes.each_ref().map(Vec::as_slice), rows.len(), 3);
        let moved: Number = wires.iter().map(|wire| circuit.take(wire, &route)).collect();
        block_on(circuit.evaluate(&moved, &mut PlaintextBackend::default()));
        for (plane, got) in share_values(&moved, route.lanes()).into_iter().enumerate() {
            let word = |row: [[u8; 3]; 3]| row[plane].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
            prop_assert_eq!(got, route.apply(&rows).into_iter().map(word).collect::<Vec<_>>());
        }
    }

    #[test]
    fn placing_undoes_taking_and_zeroes_the_rest(lanes in vec((0..16u64, any::<bool>()), 1..700)) {
        let (values, keep): (Vec<u64>, Vec<bool>) = lanes.iter().copied().unzip();
        let (mut circuit, route) = (Circuit::new(CostModel::SMALL), Route::keeping(keep.into_iter()));
        let number = circuit.public_number(&values, 4);
        let there_and_back = |wire: Wire| {
            let hidden = !circuit.conceal(&wire, lanes.len());
            let taken = circuit.take(&hidden, &route);
            circuit.place(&taken, &route)
        };
        let back: Number = number.into_iter().map(there_and_back).collect();
        let opened = block_on(circuit.open(&back, &mut PlaintextBackend::default()));
        let expected: Vec<_> = lanes.iter().map(|&(value, kept)| if kept { value ^ 15 } else { 0 }).collect();
        prop_assert_eq!(public_values(&opened, lanes.len()), expected);
    }
}
