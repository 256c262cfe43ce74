//! What ties a plan to its signature: rule V8 of `docs/protocol/inputs.md`.
//!
//! A process that another has outranked reserves a higher range before it signs. What it then signs outranks all that
//! the other has saved meanwhile, although it was planned without knowing of that.

use super::register::Register;
use crate::sheet::Subject;
use bulkhead_primitives::Window;
use std::collections::BTreeSet;

/// What a caller knew of other folders' sheets in one window, when it decided what to sign there.
#[derive(Clone, Copy)]
pub struct Basis {
    pub(crate) window: Window,
    /// How many had been taken back.
    pub(crate) seen: usize,
    /// Whether the operators must have shown the party's sheets since the signing range was reserved.
    pub(crate) needs_reading: bool,
}

impl Basis {
    /// For a plan that rests on both.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            seen: self.seen.min(other.seen),
            needs_reading: self.needs_reading || other.needs_reading,
            ..self
        }
    }

    /// Whether a sheet that was not seen has one of these subjects.
    pub(super) fn is_stale(
        &self,
        register: &Register,
        subjects: impl Iterator<Item = Subject>,
    ) -> bool {
        let unseen = register.of(self.window).taken_back.iter().skip(self.seen);
        let touched = BTreeSet::from_iter(unseen.flat_map(|it| it.versions()).map(|it| it.0));
        let has_floor = touched.contains(&Subject::Floor);
        let is_touched =
            |it: Subject| touched.contains(&it) || (has_floor && matches!(it, Subject::Slot(..)));
        !touched.is_empty() && subjects.into_iter().any(is_touched)
    }
}
