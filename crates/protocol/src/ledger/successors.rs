//! A rule's next version.
//!
//! A successor is a deployment like any other, with its own pad keys, rounds, quotas and persistent
//! state. The ledger only links the two into a [`Line`], so that parties hear of it, and so that a key
//! that is revoked does not live on in the next version.

use super::{Deployment, Line, Rejection, line::LINES_SINCE, require, require_now};
use crate::{
    motion::{Bidder, Successor},
    release::ProtocolVersion,
};
use bulkhead_primitives::{DeploymentId, Party};

impl Deployment {
    pub fn successor(&self) -> Option<&Successor> {
        self.successor.as_ref()
    }

    pub(super) fn allows_successor(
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

/// Whether every chain of versions ends.
pub(super) fn are_possible(deployments: &[Deployment]) -> bool {
    deployments.iter().all(|old| {
        old.successor()
            .is_none_or(|it| old.id < it.id && (it.id as usize) < deployments.len())
    })
}

pub(super) fn succeed(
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

/// A party, and its key in every later version, where it may be another party.
pub(super) fn in_later_versions(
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

pub(super) fn revoke(deployments: &mut [Deployment], first: DeploymentId, party: Party) {
    for (id, party) in in_later_versions(deployments, first, party) {
        deployments[id as usize].revoke(party);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::*,
        ledger::Ledger,
        motion::{Change, Schedule},
    };

    fn enact(ledger: &mut Ledger, change: Change) -> Result<(), Rejection> {
        ledger.apply(&motion(ledger, change)).map(drop)
    }

    /// The party with this number in the first deployment has one that is 10 higher in the successor.
    fn succeed(deployment: DeploymentId, successor: DeploymentId, number: u32) -> Change {
        let bidder = Bidder {
            party: party(number + 10),
            key: bidder_key(party(number)).public().clone(),
            quota: QUOTA,
        };
        Change::Succeed {
            deployment,
            successor,
            bidders: vec![bidder],
        }
    }

    #[test]
    fn a_successor_is_final_and_a_revoked_key_never_gets_into_it() {
        let mut ledger = ledger(1);
        for name in ["second", "third"] {
            let mut program = Box::new(ledger.deployments()[0].program.clone());
            program.name = name.into();
            let schedule = Schedule::BY_HAND;
            enact(&mut ledger, Change::Deploy { program, schedule }).unwrap();
        }
        let revoke = |number| Change::Revoke {
            deployment: 0,
            party: party(number),
        };
        enact(&mut ledger, succeed(0, 1, 0)).unwrap();
        enact(&mut ledger, succeed(0, 1, 1)).unwrap();
        enact(&mut ledger, succeed(1, 2, 0)).unwrap();
        enact(&mut ledger, revoke(2)).unwrap();
        for (change, reason) in [
            (succeed(0, 2, 1), "the deployment has another successor"),
            (
                succeed(2, 1, 0),
                "a successor must have been deployed later",
            ),
            (succeed(0, 1, 2), "a key is revoked in the old version"),
        ] {
            assert_eq!(enact(&mut ledger, change), Err(Rejection::Invalid(reason)));
        }

        enact(&mut ledger, revoke(0)).unwrap();
        let members = |id: usize| Vec::from_iter(ledger.deployments()[id].quotas(9).into_keys());
        assert_eq!(members(1), [party(11)]);
        assert_eq!(members(2), []);
    }

    fn with_two_versions() -> Ledger {
        let mut ledger = ledger(1);
        let mut program = Box::new(ledger.deployments()[0].program.clone());
        program.name = "second".into();
        let schedule = Schedule::BY_HAND;
        enact(&mut ledger, Change::Deploy { program, schedule }).unwrap();
        ledger
    }

    /// An operator that is behind in the log must not declare it dead.
    #[test]
    fn a_succession_that_comes_before_an_admission_is_refused_only_for_now() {
        let mut ledger = with_two_versions();
        let early = succeed(0, 1, BIDDERS);
        let refusal = enact(&mut ledger, early.clone());
        assert!(matches!(refusal, Err(Rejection::NotNow(_))), "{refusal:?}");
        let bidders = vec![Bidder {
            party: party(BIDDERS),
            key: bidder_key(party(BIDDERS)).public().clone(),
            quota: QUOTA,
        }];
        enact(
            &mut ledger,
            Change::Admit {
                deployment: 0,
                bidders,
            },
        )
        .unwrap();
        assert_eq!(enact(&mut ledger, early), Ok(()));
    }

    #[test]
    fn a_snapshot_whose_chain_of_versions_does_not_end_is_refused() {
        let ledger = with_two_versions();
        for (id, is_possible) in [(0, false), (1, true), (2, false)] {
            let mut snapshot = ledger.snapshot();
            let name = "second".into();
            snapshot.state.deployments[0].successor = Some(Successor { id, name });
            assert_eq!(Ledger::restore(snapshot).is_some(), is_possible, "{id}");
        }
    }
}
