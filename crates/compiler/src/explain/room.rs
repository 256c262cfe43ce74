//! The lists and tables in persistent state, which drop the rows that they have no room for.

use bulkhead_language::ir::Program;
use serde::Serialize;

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Room {
    /// The `state` variable.
    pub state: String,
    /// How many rows it keeps.
    pub rows: usize,
    /// That in words.
    pub sentence: String,
}

pub fn report(program: &Program) -> Vec<Room> {
    let scalars = program.state.iter();
    let mut bounds: Vec<_> = scalars
        .filter_map(|it| Some((it.variable(), it.room?)))
        .collect();
    bounds.dedup();
    let room = |(name, rows): (&str, usize)| Room {
        state: name.to_owned(),
        rows,
        sentence: format!(
            "The state `{name}` keeps at most {rows} rows. Whoever can fill it can keep later rows out."
        ),
    };
    bounds.into_iter().map(room).collect()
}
