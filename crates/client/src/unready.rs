//! The sheets that operators have put off, because they are not ready for a window.
//!
//! An operator that is recovering, suspended or overloaded says so of every sheet. To send them all again
//! soon would add to its load when it can least bear that. So only the latest is, and the others follow
//! once the operator gives any other answer in that window. They still have their usual, slow repeats.

use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::sheet::SheetId;
use std::collections::BTreeMap;

/// Only pending sheets are here, by their position in the order of first sending.
#[derive(Default)]
pub(crate) struct Unready(BTreeMap<(Window, OperatorId), BTreeMap<u64, SheetId>>);

impl Unready {
    /// Whether the sheet is now the one with which to ask this operator again.
    pub fn put_off(
        &mut self,
        window: Window,
        operator: OperatorId,
        position: u64,
        id: SheetId,
    ) -> bool {
        let sheets = self.0.entry((window, operator)).or_default();
        sheets.insert(position, id);
        sheets.keys().next_back() == Some(&position)
    }

    /// Gives all that the operator had put off.
    pub fn note_ready(&mut self, window: Window, operator: OperatorId) -> Vec<SheetId> {
        let sheets = self.0.remove(&(window, operator)).unwrap_or_default();
        sheets.into_values().collect()
    }

    /// Gives the sheets with which to ask from now on, in this one's place.
    pub fn note_settled(&mut self, window: Window, position: u64) -> Vec<SheetId> {
        let mut successors = Vec::new();
        self.0.retain(|(of, _), sheets| {
            if *of == window
                && sheets.remove(&position).is_some()
                && let Some((last, id)) = sheets.last_key_value()
                && *last < position
            {
                successors.push(*id);
            }
            !sheets.is_empty()
        });
        successors
    }
}
