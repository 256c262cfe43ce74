//! Why a log that stands still gives late bids no more time.
//!
//! Cheaters can book a sheet at any time. It counts only if their seal is among the first five in
//! the log, and that takes three honest acks. So an operator that has had five seals with their
//! acks for a second acks no further one: the shard does not need it. It submits those five itself
//! instead, whoever wrote them.
//!
//! - **The second** lets every prompt honest seal get every prompt honest ack first. If we stopped
//!   at the first five, cheaters could make those include theirs, keep an honest seal out, and
//!   later void their own to need a new one.
//! - **We refuse only while the ledger would take our five.** That is judged afresh after every
//!   change of the ledger, and a seal that we refuse stays unanswered. Otherwise a restart could
//!   leave the honest refusing each other for good.
//! - **Whoever has restarted since the cutoff does not count towards the five.** Otherwise two
//!   cheaters that restart in turn could keep us at five that are always void by the time the log
//!   orders them.
//! - **It makes no difference which sheets we have.** We keep, fetch and adopt late sheets. And a
//!   friend could lodge a thousand versions with us in good time, and pick one later by the length
//!   of a book.

use crate::{Effect, Intake};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{incarnation::Incarnation, ledger::Ledger, seal::CertifiedSeal};

/// An honest operator is *prompt* if its seal, and its acks of the others', are no later than this.
pub(crate) const CUTOFF_TICKS: u64 = 10;

#[derive(Default)]
pub(crate) struct Cutoff {
    /// Since we first had enough seals for the shard.
    ticks: u64,
    /// Each operator's incarnation at the cutoff. `None` before it.
    incarnations: Option<Vec<Incarnation>>,
}

impl Intake {
    pub(crate) fn tick_cutoff(&mut self, ledger: &Ledger) {
        if !self.assembly.has_offered || self.is_full(ledger) {
            return;
        }
        self.cutoff.ticks += 1;
        if self.cutoff.ticks == CUTOFF_TICKS {
            tracing::info!(path = "seals-cut-off", shard = %self.seat.shard, "the log is slow to take five seals");
            let operators = ledger.roster().committee().operators();
            self.cutoff.incarnations = Some(
                operators
                    .map(|operator| self.book_of(operator, ledger).incarnation)
                    .collect(),
            );
        }
    }

    /// Past the cutoff: all the seals that the shard lacks, if we have them. While we do, we ack no
    /// other.
    pub(crate) fn sufficient_seals(&self, ledger: &Ledger) -> Option<Vec<CertifiedSeal>> {
        let incarnations = self.cutoff.incarnations.as_ref()?;
        let has_not_restarted = |operator: OperatorId| {
            self.book_of(operator, ledger).incarnation == incarnations[operator.index()]
        };
        self.lacking_seals(has_not_restarted, ledger)
    }

    /// Their authors may be cheaters, who never submit them.
    pub(crate) fn submit_sufficient_seals(&mut self, ledger: &Ledger) {
        for certified in self.sufficient_seals(ledger).unwrap_or_default() {
            self.effects.push(Effect::ToLog(certified));
        }
    }
}
