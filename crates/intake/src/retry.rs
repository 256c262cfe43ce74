//! When to ask a peer again. One that does not answer is more often busy than cut off, and repeats would keep it so.

/// How many ticks pass before something unanswered is sent again.
pub(crate) const RETRY_TICKS: u64 = 3;

/// The same for what is dear to answer, after it has been sent so often. The pause doubles at every second time,
/// which leaves five tries within [`timing::OUTAGE_AFTER`].
///
/// [`timing::OUTAGE_AFTER`]: bulkhead_protocol::timing::OUTAGE_AFTER
pub(crate) fn backoff_ticks(times_sent: u32) -> u64 {
    const DOUBLINGS_MAX: u32 = 3;
    RETRY_TICKS << (times_sent.saturating_sub(1) / 2).min(DOUBLINGS_MAX)
}

/// Keeps one request in flight. One that is idle asks at once.
#[derive(Default, Clone, Copy)]
pub(crate) enum Retry {
    #[default]
    Idle,
    InFlight {
        repeat_at_tick: u64,
        times_sent: u32,
    },
}

impl Retry {
    pub fn sent_at(ticks: u64) -> Self {
        let mut retry = Self::Idle;
        retry.is_due(ticks);
        retry
    }

    pub fn is_unanswered(&self) -> bool {
        matches!(self, Self::InFlight { .. })
    }

    /// Whether to ask now. If so, the request counts as sent.
    pub fn is_due(&mut self, ticks: u64) -> bool {
        let times_sent = match *self {
            Self::Idle => 1,
            Self::InFlight { repeat_at_tick, .. } if ticks < repeat_at_tick => return false,
            Self::InFlight { times_sent, .. } => times_sent + 1,
        };
        *self = Self::InFlight {
            repeat_at_tick: ticks + backoff_ticks(times_sent),
            times_sent,
        };
        true
    }
}
