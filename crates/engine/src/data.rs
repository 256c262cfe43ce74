//! What a variable holds in every lane at once.

use crate::{Error, column::Column, segments::Segments};
use bulkhead_circuit::{Circuit, Route};
use bulkhead_language::ir::Type;
use std::sync::Arc;

/// Rows are numbered in 32 bits.
const ROWS_MAX: u64 = 1 << 31;

/// A scalar, a list or a list of lists in each lane, flattened: all the scalars lie end to end in
/// one column, and each level of nesting only says where its runs end. Cheap to clone.
#[derive(Clone)]
pub struct Data {
    /// Outermost first.
    pub nesting: Vec<Arc<Segments>>,
    pub column: Column,
}

impl From<Column> for Data {
    fn from(column: Column) -> Self {
        Self {
            nesting: Vec::new(),
            column,
        }
    }
}

/// Refuses lists that would have too many rows between them.
pub fn check_rows(lengths: impl IntoIterator<Item = u64>) -> Result<(), Error> {
    let rows = lengths.into_iter().fold(0, u64::saturating_add);
    if rows > ROWS_MAX {
        Err(Error::TooLarge)
    } else {
        Ok(())
    }
}

impl Data {
    pub fn lanes(&self) -> usize {
        self.nesting
            .first()
            .map_or(self.column.lanes, |segments| segments.lanes())
    }

    /// At any level of its nesting.
    pub fn most_rows(&self) -> usize {
        self.nesting
            .iter()
            .map(|segments| segments.rows())
            .fold(self.lanes(), usize::max)
    }

    /// Where each lane's list lies among [`Self::rows`].
    pub fn segments(&self) -> Result<&Arc<Segments>, Error> {
        self.nesting
            .first()
            .ok_or(Error::Invalid("a scalar is used as a list"))
    }

    /// The rows of every lane's list, each in a lane of its own.
    pub fn rows(&self) -> Self {
        Self {
            nesting: self.nesting.iter().skip(1).cloned().collect(),
            column: self.column.clone(),
        }
    }

    /// Undoes [`Self::rows`].
    pub fn nested(mut self, segments: &Arc<Segments>) -> Self {
        self.nesting.insert(0, segments.clone());
        self
    }

    pub fn take(&self, circuit: &mut Circuit, route: &Route) -> Result<Self, Error> {
        if route.is_identity() {
            return Ok(self.clone());
        }
        let mut nesting = Vec::new();
        let mut route = route.clone();
        for segments in &self.nesting {
            let lanes = route.indices().iter();
            check_rows(lanes.map(|&lane| segments.run(lane as usize).len() as u64))?;
            let (taken, rows) = segments.take(&route);
            nesting.push(Arc::new(taken));
            route = rows;
        }
        Ok(Self {
            nesting,
            column: self.column.take(circuit, &route),
        })
    }

    /// Runs a strictly rising route backwards. The lanes that it skips are zero, or empty.
    pub fn place(&self, circuit: &mut Circuit, route: &Route) -> Self {
        let Some(segments) = self.nesting.first() else {
            return self.column.place(circuit, route).into();
        };
        let mut lengths = vec![0; route.sources()];
        for (&lane, length) in route.indices().iter().zip(segments.lengths()) {
            lengths[lane as usize] = length;
        }
        self.rows().nested(&Arc::new(Segments::new(lengths)))
    }

    /// The lanes of each part in turn.
    pub fn concatenate(circuit: &mut Circuit, ty: Type, parts: &[Self]) -> Result<Self, Error> {
        check_rows(parts.iter().map(|part| part.column.lanes as u64))?;
        let level = |depth: usize| {
            Segments::new(parts.iter().flat_map(|part| part.nesting[depth].lengths()))
        };
        let columns: Vec<_> = parts.iter().map(|part| &part.column).collect();
        Ok(Self {
            nesting: (0..ty.depth.into()).map(level).map(Arc::new).collect(),
            column: Column::concatenate(circuit, ty.scalar, &columns),
        })
    }
}
