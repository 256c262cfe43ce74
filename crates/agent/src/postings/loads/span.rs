//! When a load may run.
//!
//! Folders agree on a last round, but not on a time: clocks differ, and schedules change. So the first to
//! find a time past withdraws a reference that stands for it, its *expiry mark*. The listing that has the
//! mark ends all loads with that time, however many they are.

use super::life::Timing;
use crate::bidder::Bidder;
use bulkhead_primitives::{SecretKey, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Span {
    pub first_round: Option<u64>,
    pub last_round: Option<u64>,
    /// It is posted for no round that is due to close after this.
    #[schema(format = DateTime)]
    pub expires: Option<String>,
}

/// The same on all of a party's devices. It keeps the operators from reading a time in its mark.
pub struct MarkKey([u8; 32]);

impl MarkKey {
    pub fn of(first_key: &SecretKey) -> Self {
        let context = "bulkhead agent: expiry marks of loads";
        Self(blake3::derive_key(context, first_key.expose_seed()))
    }
}

impl Span {
    pub fn expiry_mark(&self, key: &MarkKey) -> Option<u64> {
        let hash = blake3::keyed_hash(&key.0, self.expires.as_ref()?.as_bytes());
        Some(u64::from_le_bytes(*hash.as_bytes().first_chunk()?))
    }
}

impl Bidder {
    /// Tells for any span whether it has this round.
    pub(super) fn timing_of(&self, round: u64) -> impl Fn(&Span) -> Timing + use<> {
        let calendar = self.calendar();
        let last_window = self.window(round, self.stages() - 1);
        let close = match calendar.close_of(last_window) {
            Time::NEVER => self.client.exchange_time(),
            close => close,
        };
        let is_retired = calendar.retired_before(round).is_some();
        move |span| {
            let expiry = span.expires.as_ref();
            let expiry = expiry.and_then(|it| it.parse::<jiff::Timestamp>().ok());
            let is_expired =
                expiry.is_some_and(|it| it.as_microsecond() < close.unix_micros as i64);
            if is_retired || is_expired || span.last_round.is_some_and(|last| last < round) {
                Timing::Late
            } else if span.first_round > Some(round) {
                Timing::Early
            } else {
                Timing::Due
            }
        }
    }
}
