//! The two clocks. Their readings are different types, so an interval cannot end on a clock that
//! may be set.
//!
//! ```compile_fail
//! use bulkhead_primitives::{Instant, Time};
//! Instant::default().since(Time::default());
//! ```

use serde::{Deserialize, Serialize};
use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// A moment by somebody's wall clock, which may be wrong and may jump either way. It is for closes,
/// and for what people read. Time decides when things are tried, never what is true.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Time {
    pub unix_micros: u64,
}

/// A moment by one process's monotonic clock, which never jumps. It is for intervals and deadlines,
/// and means nothing to another process, which can only echo it. The default is long before any
/// reading.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Instant {
    micros: u64,
}

macro_rules! arithmetic {
    ($moment:ident, $micros:ident) => {
        impl $moment {
            pub const NEVER: Self = Self { $micros: u64::MAX };

            /// Zero if `earlier` is later.
            pub fn since(self, earlier: Self) -> Duration {
                Duration::from_micros(self.$micros.saturating_sub(earlier.$micros))
            }
        }

        impl Add<Duration> for $moment {
            type Output = Self;

            fn add(self, span: Duration) -> Self {
                Self {
                    $micros: self.$micros.saturating_add(micros(span)),
                }
            }
        }

        impl Sub<Duration> for $moment {
            type Output = Self;

            fn sub(self, span: Duration) -> Self {
                Self {
                    $micros: self.$micros.saturating_sub(micros(span)),
                }
            }
        }
    };
}

arithmetic!(Time, unix_micros);
arithmetic!(Instant, micros);

impl Time {
    /// How long it is to the next multiple of `interval`.
    pub fn until_beat(self, interval: Duration) -> Duration {
        let past_micros = self.since(Self::default()).as_micros() % interval.as_micros().max(1);
        interval - Duration::from_micros(past_micros as u64)
    }
}

impl Instant {
    /// The earliest that there is, like the default.
    pub const LONG_AGO: Self = Self { micros: 0 };
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}
