//! One live window, as its clearing sees it.

use super::{
    pace,
    role::{ClearingRole, Workspace},
    shuffle::outbox,
};
use crate::{
    error::Error,
    shard::{local::LocalShard, mailbox::Mailbox},
};
use bulkhead_primitives::Window;
use bulkhead_records::rules::Rule;
use std::{sync::Arc, time::Duration};

#[derive(Clone)]
pub struct LiveWindow {
    /// That of the role.
    pub local: Arc<LocalShard>,
    pub role: Arc<ClearingRole>,
    pub window: Window,
    /// The version of the window's round.
    pub rule: Arc<Rule>,
    pub mailbox: Arc<Mailbox>,
    pub workspace: Arc<Workspace>,
}

impl LiveWindow {
    pub fn open(
        role: &Arc<ClearingRole>,
        window: Window,
        rule: Arc<Rule>,
        mailbox: Arc<Mailbox>,
    ) -> Self {
        Self {
            local: role.local.clone(),
            role: role.clone(),
            window,
            rule,
            mailbox,
            workspace: role.open_workspace(window),
        }
    }

    /// Cuts the intake's sheets up for the shards that clear them. This is heavy work.
    pub async fn fill_outbox(self) -> Result<(), Error> {
        outbox::fill(
            &self.local,
            self.window,
            &self.mailbox,
            &self.workspace.outbox,
        )
        .await
    }

    pub(super) fn time_left(&self) -> Duration {
        pace::time_left(&self.local.process, self.window)
    }

    pub(super) fn gathering_pause(&self) -> Duration {
        pace::gathering_pause(&self.local.process, self.window)
    }
}
