//! Telling a party that the registrar has suspended it.

use super::Bidder;
use crate::model::problem::{Kind, Problem};
use bulkhead_primitives::Window;
use bulkhead_protocol::suspension;
use serde::Serialize;
use utoipa::ToSchema;

/// The party's latest suspension by the registrar.
#[derive(Serialize, ToSchema)]
pub struct Suspension {
    /// While it is, the party's bids count for nothing, even those that were saved before.
    in_force: bool,
    from_round: u64,
    /// What it gave in an earlier stage of that round has counted.
    from_stage: u8,
    /// Null until it is lifted. Then the first round in which bids count again.
    until_round: Option<u64>,
    /// As the registrar wrote it.
    reason: String,
}

impl Bidder {
    /// `None` as well under a version of the rule in which it bars nothing.
    fn latest_suspension(&self) -> Option<suspension::Suspension> {
        let may_bar = self
            .client
            .program()
            .form
            .may_suspend(self.client.party().role);
        self.client.suspension().filter(|_| may_bar)
    }

    pub(super) fn suspension(&self) -> Option<Suspension> {
        let suspension = self.latest_suspension()?;
        let open = self.calendar().open;
        Some(Suspension {
            // The calendar may be older than this news.
            in_force: suspension.covers(open.max(suspension.from)),
            from_round: suspension.from.round,
            from_stage: suspension.from.stage,
            until_round: suspension.until_round,
            reason: suspension.reason,
        })
    }

    /// Refuses bids that the operators would save, and then drop.
    pub(super) fn check_not_suspended(&self, window: Window) -> Result<(), Problem> {
        let Some(suspension) = self.latest_suspension().filter(|it| it.covers(window)) else {
            return Ok(());
        };
        let until = suspension
            .until_round
            .map(|round| format!(" until round {round}"));
        let reason = format!(
            "nothing was sent, because the registrar has suspended this party{}: {}",
            until.unwrap_or_default(),
            suspension.reason
        );
        Err(Problem::new(Kind::Forbidden, reason))
    }
}
