//! Sheets of a key that its party got while their round was open: rule AC9 of `docs/protocol/governance.md`.

use crate::twelve::protocol::release::ProtocolVersion;

pub const LATER_KEYS_SINCE: ProtocolVersion = 13;
