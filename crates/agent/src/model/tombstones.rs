//! What keeps a backup from reviving a standing bid or a token: rule RP5 of `docs/protocol/inputs.md`.
//!
//! No folder can tell by itself that it is a snapshot. So whatever ends here leaves a *tombstone* with the operators.
//! A folder reads those of every round that it has missed before it places a standing bid, or lets a colleague in.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tombstones {
    /// `None` if the folder has nothing that could have ended, or has never reached the operators with it.
    pub position: Option<Position>,
    /// The names of what has ended here, until their tombstones are saved.
    pub unsent: BTreeSet<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The one whose rounds these are.
    pub market: String,
    /// The first round that may have a tombstone which has not been applied.
    pub round: u64,
}
