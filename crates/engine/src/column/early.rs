//! Columns most of whose lanes are known some layers before the others. A wire is ready in all its
//! lanes at once, so such a column has a second set of wires.

use super::Column;
use crate::Error;
use bulkhead_circuit::{Circuit, Route};
use std::sync::Arc;

pub struct Early {
    /// The same as the column itself, but for noise in the late lanes.
    pub column: Column,
    /// From all lanes to those, rising.
    pub late: Route,
}

impl Column {
    pub fn set_early(&mut self, early: Early) {
        self.early = self.is_shared().then(|| Arc::new(early));
    }
}

impl Early {
    pub(super) fn take(&self, circuit: &mut Circuit, route: &Route) -> Self {
        let mut is_late = vec![false; self.late.sources()];
        for &lane in self.late.indices() {
            is_late[lane as usize] = true;
        }
        Self {
            column: self.column.take(circuit, route),
            late: Route::keeping(route.apply(&is_late).into_iter()),
        }
    }

    /// Strips these columns of their early forms. Returns those and the late lanes, if there are any
    /// and all have the same. A column without one stands for itself.
    pub fn take_from(columns: &mut [Column]) -> Option<(Vec<Column>, Route)> {
        let late = columns
            .iter()
            .find_map(|it| it.early.as_ref())?
            .late
            .clone();
        let mut agree = true;
        let mut forms = Vec::with_capacity(columns.len());
        for column in columns {
            let early = column.early.take();
            agree &= early
                .as_ref()
                .is_none_or(|it| it.late.indices() == late.indices());
            forms.push(early.map_or_else(|| column.clone(), |it| it.column.clone()));
        }
        agree.then_some((forms, late))
    }

    /// Computes lane by lane, and on the late lanes apart, so that the others stay early.
    pub fn compute(
        circuit: &mut Circuit,
        operands: &mut [Column],
        compute: impl Fn(&mut Circuit, &[Column]) -> Result<Column, Error>,
    ) -> Result<Column, Error> {
        let Some((early_operands, late)) = Self::take_from(operands) else {
            return compute(circuit, operands);
        };
        let column = compute(circuit, &early_operands)?;
        let late_operands: Vec<_> = operands.iter().map(|it| it.take(circuit, &late)).collect();
        let late_results = compute(circuit, &late_operands)?;
        let noise = column.take(circuit, &late);
        let mut whole = column.replace(circuit, &late, &noise, &late_results);
        whole.set_early(Self { column, late });
        Ok(whole)
    }
}
