//! A rule's next version.

use super::{Deployment, Line, Rejection, line::LINES_SINCE, require, require_now};
use crate::twelve::protocol::{
    motion::{Bidder, Successor},
    release::ProtocolVersion,
};
use bulkhead_primitives::{DeploymentId, Party};

impl Deployment {
    pub fn successor(&self) -> Option<&Successor> {
        self.successor.as_ref()
    }

    pub fn allows_successor(
        &self,
        successor: &Deployment,
        bidders: &[Bidder],
    ) -> Result<(), Rejection> {
        // So a chain of versions always ends.
        require(
            successor.id > self.id,
            "a successor must have been deployed later",
        )?;
        require(
            self.successor().is_none_or(|it| it.id == successor.id),
            "the deployment has another successor",
        )?;
        let admission_of = |bidder: &Bidder| self.admission(self.party_with_key(&bidder.key)?);
        // The administrators may have approved this motion before they revoked one of these keys.
        let mut admissions = bidders.iter().filter_map(admission_of);
        require(
            admissions.all(|it| it.until_round.is_none()),
            "a key is revoked in the old version",
        )?;
        successor.allows_admitting(bidders)?;
        require_now(
            bidders.iter().all(|bidder| admission_of(bidder).is_some()),
            "a key is not admitted to the old version",
        )
    }
}

pub fn are_possible(deployments: &[Deployment]) -> bool {
    deployments.iter().all(|old| {
        old.successor()
            .is_none_or(|it| old.id < it.id && (it.id as usize) < deployments.len())
    })
}

pub fn succeed(
    deployments: &mut [Deployment],
    old: DeploymentId,
    id: DeploymentId,
    bidders: &[Bidder],
    protocol: ProtocolVersion,
) {
    let successor = &mut deployments[id as usize];
    successor.admit(bidders);
    let name = successor.program.name.clone();
    deployments[old as usize].successor = Some(Successor { id, name });
    if protocol < LINES_SINCE {
        return;
    }
    // A revoked key may have joined the successor while nothing linked the two.
    for (version, party) in Line::of(deployments, &[id]).escaped() {
        deployments[version as usize].revoke(party);
    }
}

pub fn in_later_versions(
    deployments: &[Deployment],
    first: DeploymentId,
    party: Party,
) -> Vec<(DeploymentId, Party)> {
    let mut parties = Vec::new();
    let mut next = deployments.get(first as usize);
    let Some(admission) = next.and_then(|it| it.admission(party)) else {
        return parties;
    };
    while let Some(deployment) = next {
        if let Some(party) = deployment.party_with_key(&admission.key) {
            parties.push((deployment.id, party));
        }
        next = deployment
            .successor()
            .map(|it| &deployments[it.id as usize]);
    }
    parties
}

pub fn revoke(deployments: &mut [Deployment], first: DeploymentId, party: Party) {
    for (id, party) in in_later_versions(deployments, first, party) {
        deployments[id as usize].revoke(party);
    }
}
