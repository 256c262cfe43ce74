//! Which of the rounds in a folder are still true. It may have missed several refoundings, and a round
//! that the last one keeps may have been voided and run again by an earlier one.

use crate::data_folder::DataFolder;
use anyhow::Result;
use bulkhead_primitives::{Ancestor, DeploymentId, Roster, Window};

/// The folder's own cluster, if that has been given up, and each that has been since.
pub(super) struct KeptRounds(Vec<Ancestor>);

impl KeptRounds {
    /// As seen from the cluster that has this roster.
    pub fn of(folder: &DataFolder, roster: &Roster) -> Result<Self> {
        let own = folder.cluster()?;
        let ancestors = roster.lineage().0.iter();
        Ok(Self(
            ancestors
                .skip_while(|it| Some(it.genesis) != own)
                .cloned()
                .collect(),
        ))
    }

    /// The folder's rounds are true before this window.
    pub fn end(&self, deployment: DeploymentId) -> Window {
        let first_void = self.0.iter().map(|it| it.first_void_round(deployment));
        Window {
            round: first_void.min().unwrap_or(u64::MAX),
            ..Window::first(deployment)
        }
    }

    pub fn contains(&self, window: Window) -> bool {
        window < self.end(window.deployment)
    }
}
