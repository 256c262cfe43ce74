//! Going on after three or four operators have lost their disks: rules G5 to G9.
//!
//! Every final block and every saved sheet is on five disks. So while lost disks and cheaters together are at
//! most four, an honest survivor has each, and the same cluster can go on. Five administrators finalize one
//! block by hand, which holds a [`Resumption`]. No node ever votes for such a block, so its finalization is all
//! the proof that the entry needs.

use crate::{
    folder::Folder,
    incarnation::{NewIncarnation, Scope},
};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Window};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// Covers a fresh nonce from each survivor, so that no two resumptions have one id.
    pub reports: Digest,
    /// The operators that have kept their disks, and have left the old consensus epoch for good.
    pub survivors: BTreeSet<OperatorId>,
    /// Of each deployment, the first window that no report shows to be agreed by a final block. The new branch
    /// has these and all later ones.
    pub first_windows: Vec<Window>,
    /// The rounds whose records no survivor has or can make. That takes damage to their disks too.
    pub lost_rounds: BTreeSet<(DeploymentId, u64)>,
    /// The deployments that cannot go on without those. All their rounds that are yet to clear are among the lost.
    pub stopped: BTreeSet<DeploymentId>,
}

impl Resumption {
    /// It names the *branch* of history that begins here. With a fifth fault the lost machines may have run
    /// another, so every mask that either could put on a different value is named by its branch.
    pub fn id(&self) -> Digest {
        Digest::of("resumption", self)
    }

    /// What takes the place of a control node's latest announcement. It names a new folder, and no process. So
    /// a lost machine that runs on finds itself replaced, and never votes in the next consensus epoch.
    pub(crate) fn replacement_of(&self, latest: Option<&NewIncarnation>) -> NewIncarnation {
        let holder = latest.and_then(|it| it.folder).unwrap_or(Folder::FOUNDER);
        let id = self.id();
        let id = std::array::from_fn(|index| id.0[index]);
        NewIncarnation {
            scope: Scope::Control,
            incarnation: latest.map_or(0, |it| it.incarnation).saturating_add(1),
            nonce: id,
            folder: Some(Folder {
                generation: holder.generation.saturating_add(1),
                id,
            }),
        }
    }
}
