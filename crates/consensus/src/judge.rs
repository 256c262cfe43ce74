//! What the log needs to know of its entries' meaning.

use crate::{Block, Final};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::ledger::Ledger;

/// What an entry does, which decides who pays for its room in the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// It does nothing.
    Void,
    /// It takes effect, but this operator alone can make as many more as it likes.
    Unilateral(OperatorId),
    /// It takes effect, and only honest operators decide how many such entries there can be.
    Joint,
}

/// Entries that come long and in numbers. They are repeated slowly, however often they are submitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bulk {
    /// A round waits for them, so a block takes as many as fit.
    Awaited,
    /// A block takes few of them.
    Background,
}

/// The state machine that the log drives, at some point of the log.
///
/// A judge decides what this operator keeps, proposes and votes for. What is agreed stays safe
/// whatever it says.
pub trait Judge: Send {
    /// Moves on by the next final blocks.
    fn follow(&mut self, next: &Final);

    /// Moves on to a snapshot. A judge that keeps no ledger has nothing to do.
    fn skip_to(&mut self, _ledger: Ledger) {}

    /// What this entry would do if it came next.
    fn effect(&self, entry: &[u8]) -> Effect;

    /// `None` unless the entry is of a kind that comes long and in numbers.
    fn bulk(&self, _entry: &[u8]) -> Option<Bulk> {
        None
    }

    /// Whether an entry that had an effect at an earlier point would still have it.
    fn still_counts(&self, entry: &[u8]) -> bool;

    /// Tries out a child of these blocks, which follow the last final one, oldest first.
    fn try_after(&self, ancestors: &[&Block]) -> Trial;
}

/// Takes a block's entries in order, and says what each does. The judge itself is not moved.
pub type Trial = Box<dyn FnMut(&[u8]) -> Effect + Send>;

/// Takes every entry for a joint one, and so bounds nothing. It is for tests, whose entries are any
/// bytes.
#[cfg(any(test, feature = "credulous"))]
pub struct Credulous;

#[cfg(any(test, feature = "credulous"))]
impl Judge for Credulous {
    fn follow(&mut self, _: &Final) {}

    fn effect(&self, _: &[u8]) -> Effect {
        Effect::Joint
    }

    fn still_counts(&self, _: &[u8]) -> bool {
        true
    }

    fn try_after(&self, _: &[&Block]) -> Trial {
        Box::new(|_| Effect::Joint)
    }
}
