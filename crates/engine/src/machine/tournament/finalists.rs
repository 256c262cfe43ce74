//! Work on a tournament's winners that is done on its finalists, while the last heats are played.
//!
//! A winner is one of few rows, which were known several layers sooner. So a comparison of the
//! winner with an earlier value, such as a reserve, can be made for each of those rows, and its
//! result then takes its place as any other field does.

use super::placing::Placing;
use crate::{Error, column::Column, machine::scalars};
use bulkhead_circuit::{Circuit, Route};
use bulkhead_language::{
    ir::{Op, Var},
    scalar::Binary,
};

/// Work on finalists pays so many times less for an exchange.
const LEISURE: u64 = 4;

pub struct Finalists {
    /// Of a stage with one heat for each list that has a row.
    pub placing: Placing,
    /// From the lists to those, and to the finalists.
    pub occupied: Route,
    pub owners: Route,
    pub known: Vec<Known>,
}

/// A value of each list that follows from the row in one of its places.
pub struct Known {
    pub column: Column,
    pub place: usize,
    /// What it would be for each finalist's row at the first place, at the second, and so on.
    pub sources: Vec<Column>,
    /// What it is if no row takes the place.
    pub otherwise: Column,
}

impl Finalists {
    /// The same as `plain`, which an operation gave for these operands, but sooner if that pays.
    pub fn hasten(
        &mut self,
        circuit: &mut Circuit,
        op: &Op,
        operands: &[Column],
        plain: Column,
    ) -> Result<Column, Error> {
        let Some(known) = self.apply(circuit, op, operands, &plain)? else {
            return Ok(plain);
        };
        let column = known.column.clone();
        self.known.push(known);
        Ok(column)
    }

    fn apply(
        &self,
        circuit: &mut Circuit,
        op: &Op,
        operands: &[Column],
        plain: &Column,
    ) -> Result<Option<Known>, Error> {
        let find = |operand: &Column| self.known.iter().find(|it| it.column.has_wires_of(operand));
        let known: Vec<_> = operands.iter().map(find).collect();
        let Some(&Known {
            place, ref sources, ..
        }) = known.iter().flatten().next().copied()
        else {
            return Ok(None);
        };
        // Two places hold two different rows.
        if known.iter().flatten().any(|other| other.place != place) {
            return Ok(None);
        }
        let shape = circuit.shape();
        let bits = operands.iter().map(Column::varying_bits).max().unwrap_or(0) as usize;
        let lanes = sources.len() * self.owners.lanes();
        // The heats take long enough for the smaller forms.
        let mut leisurely = shape;
        leisurely.exchange /= LEISURE;
        let work = match op {
            Op::Less(_) | Op::Equal(..) => {
                leisurely
                    .comparison(bits * operands.len() / 2, lanes, 0)
                    .work
            }
            Op::Select { .. } => 2 * leisurely.keeping(1, bits, lanes).work,
            Op::Not(_) => 0,
            _ => return Ok(None),
        };
        if work > shape.exchange {
            return Ok(None);
        }

        let apply = |circuit: &mut Circuit, operands: &[Column]| {
            // However many lanes it has, it takes the form that the finalists' get together.
            let mut prices = leisurely;
            prices.exchange =
                (prices.exchange / lanes as u64).saturating_mul(operands[0].lanes as u64);
            circuit.in_shape(prices, |circuit| {
                scalars::apply(circuit, op, plain.scalar, operands)
            })
        };
        let without_row = |(known, operand): (&Option<&Known>, &Column)| {
            known.map_or(operand, |known| &known.otherwise).clone()
        };
        let otherwise: Vec<_> = known.iter().zip(operands).map(without_row).collect();
        let otherwise = apply(circuit, &otherwise)?;
        let base = otherwise.take(circuit, &self.owners);
        let mut results = Vec::new();
        let mut changes = Vec::new();
        for from in 0..sources.len() {
            let mut lifted = Vec::new();
            for (known, operand) in known.iter().zip(operands) {
                lifted.push(match known {
                    Some(known) => known.sources[from].clone(),
                    None => operand.take(circuit, &self.owners),
                });
            }
            let result = apply(circuit, &lifted)?;
            changes.push(xor(circuit, &result, &base)?);
            results.push(result);
        }
        let change = self.placing.land(circuit, &changes, place);
        let change = change.place(circuit, &self.occupied);
        let column = xor(circuit, &otherwise, &change)?;
        let is_in_time = column.ready(circuit) + u32::from(work > 0) <= plain.ready(circuit);
        Ok(is_in_time.then_some(Known {
            column,
            place,
            sources: results,
            otherwise,
        }))
    }
}

fn xor(circuit: &mut Circuit, x: &Column, y: &Column) -> Result<Column, Error> {
    let op = Op::Binary(Binary::Xor, Var(0), Var(1));
    scalars::apply(circuit, &op, x.scalar, &[x.clone(), y.clone()])
}
