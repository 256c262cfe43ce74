//! `admin schedule`: when windows close.

use super::AdminSession;
use crate::values::seconds;
use anyhow::{Result, ensure};
use bulkhead_deployment::time::Windows;
use bulkhead_primitives::{DeploymentId, Time};
use bulkhead_protocol::{
    motion::{Change, Schedule},
    timing,
};
use std::time::Duration;

#[derive(Debug, clap::Args)]
pub struct Clock {
    /// How long each window takes bids. Without it, windows are closed by `admin close`
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub period: Option<Duration>,
    /// When the first window closes, in Unix time. Separate administrators must give it
    /// [default: one period from now]
    #[arg(long, value_name = "SECONDS", requires = "period")]
    first_close: Option<u64>,
}

impl AdminSession {
    pub(super) async fn reschedule(
        &self,
        name: &str,
        clock: &Clock,
        round: Option<u64>,
    ) -> Result<String> {
        let (before, _) = self.find(name).await?;
        let open = before.first_open().round;
        let present = before.schedule();
        // Windows that are closed by hand need no round, so administrators agree across a close.
        let by_default = if clock.period.is_some() { open } else { 0 };
        ensure!(
            round <= Some(open) || clock.period.is_none() || clock.first_close.is_some(),
            "give --first-close: when that round is to close"
        );
        let mut schedule = self.schedule(clock, round.unwrap_or(by_default))?;
        if round.is_none() && (schedule.close, schedule.period) == (present.close, present.period) {
            // Rounds may have closed on time since the others gave the same command. In any other
            // case, the time may as well be meant for the round that is open now.
            let anchor = present.round;
            let has_passed = anchor < open && schedule.close <= self.host.wall_clock();
            ensure!(
                anchor == open || has_passed || clock.period.is_none(),
                "`{name}` has this time as the close of round {anchor}, and the earliest open round \
                 is {open}. Give --round, to say which you mean"
            );
            schedule = present;
        }
        // An administrator who comes after the others have set it must not start another motion.
        let is_for_later = schedule.round > open;
        if schedule == before.schedules.latest() && (is_for_later || !before.has_moved_close()) {
            self.until_in_force(before.id).await?;
            return Ok(format!("`{name}` has this schedule already"));
        }
        Windows::of(&before)?.check_period(schedule.period)?;
        let change = Change::Reschedule {
            deployment: before.id,
            schedule,
        };
        let after = self.enact(&before, change).await?;
        ensure!(
            after.schedules.latest() == schedule,
            "the schedule was set, and another has replaced it since"
        );
        self.until_in_force(before.id).await?;
        self.warn_of_overrun(name).await?;
        if after.first_open() != before.first_open() {
            let round = after.first_open().round;
            eprintln!("A window has closed meanwhile. The earliest open round is now {round}.");
        }
        let coming = before.schedules.from_round(open).skip(1);
        for replaced in coming.filter(|it| it.round >= schedule.round) {
            let round = replaced.round;
            eprintln!("This replaces the schedule that was to begin with round {round}.");
        }
        if is_for_later {
            return Ok(format!(
                "rescheduled from round {}; the rounds before it keep their closes",
                schedule.round
            ));
        }
        Ok("rescheduled".into())
    }

    pub(super) fn schedule(&self, clock: &Clock, round: u64) -> Result<Schedule> {
        let Some(period) = clock.period else {
            return Ok(Schedule {
                round,
                ..Schedule::BY_HAND
            });
        };
        ensure!(
            self.is_alone || clock.first_close.is_some(),
            "give --first-close, the same as the others do"
        );
        let close = match clock.first_close {
            Some(seconds) => Time::default() + Duration::from_secs(seconds),
            None => self.host.wall_clock() + period,
        };
        Ok(Schedule {
            round,
            close,
            period,
        })
    }

    /// For a schedule, which stops bids in a round that is open. A revocation has party seals for that.
    pub(super) async fn until_in_force(&self, deployment: DeploymentId) -> Result<()> {
        let motions = self.ledger().await?.motions_enacted();
        let in_force = || self.admin.until_in_force(deployment, motions);
        let soon = self.host.timeout(timing::SUSPECT_AFTER, in_force());
        if soon.await.is_none() {
            eprintln!(
                "The log has the change. It is in force once it has reached all the workers of {} \
                 operators; `bulkhead status` shows which are down.",
                self.admin.committee().quorum()
            );
            in_force().await;
        }
        Ok(())
    }
}
