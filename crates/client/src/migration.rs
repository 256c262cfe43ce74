//! What a migration needs to write a party's journals.

pub use crate::{bidding::records::JournalRecord, journal::ROUND_PREFIX};
