//! Circuits that a rule or a round can ask for, and that must not stop a worker.

use bulkhead_circuit::{Circuit, CostModel, Number, Wire, public_values, resize};
use bulkhead_mpc_core::PlaintextBackend;
use futures::executor::block_on;
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

/// With five variables, these lanes hold every assignment once.
const LANES: usize = 32;
/// Far more than any stack has frames for.
const LONG: usize = 100_000;

/// Of five bits that count the lanes, the first three are secret and the others public.
fn variables(circuit: &mut Circuit) -> Number {
    let lanes: Vec<u64> = (0..LANES as u64).collect();
    let mut variables = circuit.public_number(&lanes, 5);
    for variable in &mut variables[..3] {
        *variable = circuit.conceal(variable, LANES);
    }
    variables
}

fn open(circuit: &mut Circuit, number: &[Wire]) -> Vec<u64> {
    public_values(
        &block_on(circuit.open(number, &mut PlaintextBackend::default())),
        LANES,
    )
}

/// A stack overflow cannot be caught. An eighth of a worker's stack shows one sooner.
fn on_a_small_stack(test: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new()
        .stack_size(256 << 10)
        .spawn(test)
        .unwrap()
        .join()
        .unwrap();
}

/// A loop that clears a secret flag under a public condition builds this chain, one gate for each
/// bid.
#[test]
fn a_long_chain_of_public_masks_does_not_overflow_the_stack() {
    on_a_small_stack(|| {
        let mut circuit = Circuit::new(CostModel::WIDEST);
        let variables = variables(&mut circuit);
        let mut flag = circuit.and(&variables[0], &variables[1]);
        for turn in 0..LONG {
            flag = circuit.and(&flag, &variables[3 + turn % 2]);
        }
        let both = circuit.all(&[flag, variables[2].clone()]);
        let expected: Vec<_> = (0..LANES)
            .map(|lane| u64::from(lane == LANES - 1))
            .collect();
        assert_eq!(open(&mut circuit, &[both]), expected);
    });
}

/// A comparison of long tuples can have such bits.
#[test]
fn a_comparison_whose_bits_come_ever_sooner_does_not_overflow_the_stack() {
    on_a_small_stack(|| {
        let mut circuit = Circuit::new(CostModel::SHALLOW);
        let variables = variables(&mut circuit);
        let mut bits = vec![variables[0].clone()];
        for place in 0..LONG / 10 {
            bits.push(circuit.and(&bits[place], &variables[1]));
        }
        bits.reverse();
        // The carry comes last of all, so every column may be joined while it is on its way.
        let mut tie = bits[0].clone();
        for _ in 0..LONG / 10 {
            tie = circuit.and(&tie, &variables[1]);
        }
        let others = vec![variables[2].clone(); bits.len()];
        let less = circuit.less(&bits, &others, &tie);
        let expected: Vec<_> = (0..LANES).map(|lane| u64::from(lane & 4 != 0)).collect();
        assert_eq!(open(&mut circuit, &[less]), expected);
    });
}

/// One bit of an operand: which of the wires in [`sources`], and whether it is negated.
type Bit = (usize, bool);
const SOURCES: usize = 9;

/// A constant, the variables, and some products that are ready later than they are.
fn sources(circuit: &mut Circuit) -> Number {
    let mut sources = variables(circuit);
    let product = circuit.and(&sources[0], &sources[1]);
    let masked = circuit.and(&product, &sources[3]);
    let deeper = circuit.and(&masked, &!&sources[2]);
    sources.insert(0, Wire::ZERO);
    sources.extend([product, masked, deeper]);
    sources
}

fn number(sources: &[Wire], bits: &[Bit]) -> Number {
    let wire = |&(source, is_negated): &Bit| {
        if is_negated {
            !&sources[source]
        } else {
            sources[source].clone()
        }
    };
    bits.iter().map(wire).collect()
}

/// Two operands of one width. The fewer sources they draw on, the more of their gates fold.
fn operands() -> impl Strategy<Value = [Vec<Bit>; 2]> {
    let operand = |width: usize| {
        let sources = prop_oneof![
            Just(0..1),
            Just(1..2),
            Just(0..2),
            Just(1..3),
            Just(0..SOURCES)
        ];
        sources.prop_flat_map(move |sources| vec((sources, any::<bool>()), width))
    };
    prop_oneof![1..=10usize, 1..=32usize]
        .prop_flat_map(move |width| [operand(width), operand(width)])
}

/// A gadget sees only the price of an exchange for each lane. So these stand for batches of 1 to a
/// million lanes, on networks from the fastest that takes wide gates to a round trip of a second.
fn shapes() -> impl Strategy<Value = CostModel> {
    (
        prop_oneof![8..16u32, 8..34u32],
        4..8u64,
        prop::sample::select(vec![2, 4, 32]),
    )
        .prop_map(|(doublings, quarters, product)| {
            CostModel::wide(quarters << doublings >> 2, product)
        })
}

proptest! {
    // With a fixed seed, a bug that these cases catch once they catch in every run.
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(0),
        ..ProptestConfig::with_cases(12_000)
    })]

    /// As in `if flag { 250 } else { 365 }`, one wire stands in many places, with either sign.
    #[test]
    fn gadgets_are_right_when_their_gates_fold(bits in operands(), shape in shapes(), operation in 0..12) {
        let mut circuit = Circuit::new(shape);
        let sources = sources(&mut circuit);
        let [x, y] = bits.map(|bits| number(&sources, &bits));
        let width = x.len();
        let mask = (1u64 << width) - 1;
        let (result, expected): (Number, fn(u64, u64) -> u64) = match operation {
            0 => (circuit.add(&x, &y), |x, y| x + y),
            1 => (circuit.subtract(&x, &y), u64::wrapping_sub),
            2 => (circuit.multiply(&x, &y), |x, y| x * y),
            3 => (circuit.divide(&x, &y, false).1, |x, y| x.checked_rem(y).unwrap_or(x)),
            4 => (circuit.saturating_subtract(&x, &y, false), u64::saturating_sub),
            5 => (vec![circuit.equal(&x, &y)], |x, y| (x == y).into()),
            6 => (vec![circuit.exactly(&x, 3).remove(2)], |x, _| (x.count_ones() == 2).into()),
            7 => (vec![circuit.exactly(&x, 2).remove(1)], |x, _| (x.count_ones() == 1).into()),
            8 => {
                let seven = resize(&x, 7, false);
                let pairs = [1, 3, 5].map(|at| [seven[at].clone(), seven[at + 1].clone()]);
                (circuit.count_seven(&seven[0], &pairs).into(), |x, _| u64::from((x & 127).count_ones() / 2))
            }
            9 => {
                let spread = circuit.spread(&resize(&x, 4, false), &y);
                (circuit.below_each_value(spread).remove(10), |x, y| if x & 15 <= 10 { y } else { 0 })
            }
            10 => (circuit.keep_each(&resize(&x, 11, false), &y).remove(5), |x, y| (x >> 5 & 1) * y),
            _ => {
                let less = circuit.less(&x, &y, &Wire::ZERO);
                (circuit.select(&less, &x, &y), u64::min)
            }
        };
        let results = open(&mut circuit, &resize(&result, width, false));
        let xs = open(&mut circuit, &x);
        let ys = open(&mut circuit, &y);
        for lane in 0..LANES {
            prop_assert_eq!(results[lane], expected(xs[lane], ys[lane]) & mask);
        }
    }
}
