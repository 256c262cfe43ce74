//! How to know that two secret columns are equal, without a look at them.

use bulkhead_circuit::Route;
use bulkhead_language::{ir::Op, scalar::Scalar};
use bulkhead_primitives::Digest;

/// Each source has a route, which every move of the column must extend.
const SOURCES_MAX: usize = 4;

/// A column as a formula over earlier ones, its *sources*, whose lanes have been moved by public
/// routes. Columns with equal lineages hold equal values.
#[derive(Clone)]
pub struct Lineage {
    formula: Digest,
    /// From each source of the formula to the column.
    routes: Vec<Route>,
}

impl Lineage {
    /// Of a source. No other in the batch may have its `number`.
    pub fn source(number: u64, lanes: usize) -> Self {
        Self {
            formula: Digest::of("source of a column", &number),
            routes: vec![Route::new(lanes, (0..lanes as u32).collect())],
        }
    }

    pub fn constant(scalar: Scalar, word: u64) -> Self {
        Self {
            formula: Digest::of("constant column", &(scalar, word)),
            routes: Vec::new(),
        }
    }

    /// Of the result of an operation on scalars. `None` if it has too many sources.
    pub fn computed(op: &Op, scalar: Scalar, operands: Vec<Self>) -> Option<Self> {
        let mut op = op.clone();
        for operand in op.operands_mut() {
            operand.0 = 0;
        }
        let formulas: Vec<_> = operands.iter().map(|operand| operand.formula).collect();
        let routes: Vec<_> = operands.into_iter().flat_map(|it| it.routes).collect();
        (routes.len() <= SOURCES_MAX).then(|| Self {
            formula: Digest::of("formula of a column", &(op, scalar, formulas)),
            routes,
        })
    }

    pub fn take(&self, route: &Route) -> Self {
        Self {
            formula: self.formula,
            routes: self.routes.iter().map(|own| own.then(route)).collect(),
        }
    }
}

impl PartialEq for Lineage {
    fn eq(&self, other: &Self) -> bool {
        let own = self.routes.iter().map(Route::indices);
        self.formula == other.formula && own.eq(other.routes.iter().map(Route::indices))
    }
}
