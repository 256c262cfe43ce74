//! What one operation on shares costs in one lane, on narrow gates.

use crate::{CostModel, column::Column, machine::scalars};
use bulkhead_circuit::{Circuit, Cost};
use bulkhead_language::{
    ir::{Op, Var},
    scalar::{Binary, Scalar},
};
use bulkhead_mpc_core::{PlaintextBackend, Template};
use futures::FutureExt;
use std::sync::OnceLock;

/// An operation is priced as at the next of these widths, so that no program makes us build many
/// circuits.
const WIDTHS: [u8; 8] = [2, 4, 8, 12, 16, 24, 32, 64];
/// Each AND comes with about three XORs.
const GATES_AN_AND: f64 = 4.0;

#[derive(Debug, Clone, Copy, Default)]
pub struct Gadget {
    pub layers: f64,
    pub ands: f64,
    /// Of every kind. Building them takes time however few their lanes are.
    pub gates: f64,
}

impl Gadget {
    pub fn new(layers: f64, ands: f64) -> Self {
        Self {
            layers,
            ands,
            gates: GATES_AN_AND * ands,
        }
    }

    /// Takes no exchange.
    pub fn local(gates: f64) -> Self {
        Self {
            gates,
            ..Self::default()
        }
    }

    /// From what the circuits' cost model gives for so many lanes.
    pub fn of(cost: Cost, shape: CostModel, lanes: usize) -> Self {
        Self::new(
            cost.layers.into(),
            cost.work as f64 / shape.price(Template::AND, lanes) as f64,
        )
    }

    /// The small form or the shallow one, whichever is quicker for so many lanes. The engine's own
    /// is no slower.
    pub fn arithmetic(binary: Binary, scalar: Scalar, shape: CostModel, lanes: usize) -> Self {
        type ByWidth = [OnceLock<[Gadget; 2]>; WIDTHS.len()];
        static MEASURED: [[ByWidth; 2]; Binary::ALL.len()] =
            [const { [const { [const { OnceLock::new() }; WIDTHS.len()] }; 2] }; Binary::ALL.len()];

        let width = WIDTHS.partition_point(|&bits| u64::from(bits) < u64::from(scalar.bits()));
        let bits = WIDTHS[width];
        let rounded = if scalar.is_signed() {
            Scalar::Signed(bits)
        } else {
            Scalar::Unsigned(bits)
        };
        let forms = &MEASURED[binary as usize][usize::from(scalar.is_signed())][width];
        let [small, shallow] = *forms.get_or_init(|| {
            [CostModel::SMALL, CostModel::SHALLOW].map(|form| measure(binary, rounded, form))
        });
        let in_ands =
            |form: Self| form.layers * shape.ands_per_layer() as f64 + form.ands * lanes as f64;
        if in_ands(shallow) < in_ands(small) {
            shallow
        } else {
            small
        }
    }
}

/// Runs the engine's own circuit on two secrets.
fn measure(binary: Binary, scalar: Scalar, shape: CostModel) -> Gadget {
    const LANES: f64 = 2.0;
    let mut circuit = Circuit::new(shape);
    // No bit is the same in both lanes, so nothing folds.
    let operands =
        [(); 2].map(|()| Column::plaintext(scalar, vec![0, scalar.mask()]).concealed(&mut circuit));
    let result = scalars::apply(
        &mut circuit,
        &Op::Binary(binary, Var(0), Var(1)),
        scalar,
        &operands,
    );
    let wires = result
        .expect("a binary operation has two operands")
        .wires(&mut circuit);
    circuit
        .evaluate(&wires, &mut PlaintextBackend::default())
        .now_or_never();
    let tally = circuit.tally();
    Gadget {
        layers: tally.exchanges as f64,
        ands: tally.ands as f64 / LANES,
        gates: circuit.gates_built() as f64,
    }
}
