//! A new schedule. It changes no close of a round before its own.

#[cfg(test)]
mod tests;

use super::Deployment;
use crate::{
    ledger::{Rejection, require_now},
    motion::Schedule,
    schedules::Schedules,
};
use bulkhead_primitives::Window;

impl Deployment {
    fn schedules_with(&self, new: Schedule) -> Schedules {
        let open = self.first_open.round;
        if new.round <= open {
            return new.into();
        }
        // A move goes on by the period of its own window.
        let first_moved = self.moves.first_window().map_or(open, |it| it.round);
        self.schedules.followed_by(new, open.min(first_moved))
    }

    pub(in crate::ledger) fn allows_schedule(&self, new: &Schedule) -> Result<(), Rejection> {
        let schedules = self.schedules_with(*new);
        require_now(
            schedules.count() <= Schedules::COUNT_MAX,
            "too many schedules wait for their rounds; try again when one has begun",
        )?;
        let open = self.first_open.round;
        require_now(
            new.round <= open || new.is_by_hand() || !schedules.of(new.round - 1).is_by_hand(),
            "the round before that one is closed by hand, and so may close after it; start the clock with the earliest open round",
        )?;
        require_now(
            schedules.are_in_order_after(self.first_open, self.rules()),
            "that round would close less than half a period after the one before it, which keeps its close; give a later first close",
        )?;
        // A shard with a seal in the log takes no more bids, so the calendar must not give its window more time.
        for (shard, _) in self.seals.range(self.first_open.shard(0)..) {
            require_now(
                schedules.close_of(shard.window, self.rules()) <= self.close_of(shard.window),
                "that would put off the close of a window that is being sealed; try again when it is agreed",
            )?;
        }
        Ok(())
    }

    /// In its rounds, the administrators' word overrides any move. It voids the seals of those windows that have
    /// none in the log yet.
    pub(in crate::ledger) fn reschedule(&mut self, new: Schedule) {
        self.schedules = self.schedules_with(new);
        self.serials.schedule += 1;
        let mut first_changed = Window::first(self.id);
        if new.round > self.first_open.round {
            first_changed.round = new.round;
        }
        self.moves.cancel_from(first_changed);
        let mut first_unsealed = self.first_open.max(first_changed);
        while self.has_seal(first_unsealed) {
            first_unsealed = self.after(first_unsealed);
        }
        self.moves.void_seals(first_unsealed);
    }
}
