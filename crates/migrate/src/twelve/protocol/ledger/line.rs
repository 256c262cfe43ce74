//! All the versions of one rule. They share their parties' numbers and revocations: rule AC8 of
//! `docs/protocol/governance.md`.

use super::{Deployment, Ledger, Rejection, require};
use crate::twelve::protocol::{account::KeyBytes, motion::Change, release::ProtocolVersion};
use bulkhead_primitives::{DeploymentId, Party};
use std::collections::BTreeSet;

/// Under an earlier protocol, the ledger judges an admission by its own deployment alone.
pub const LINES_SINCE: ProtocolVersion = 13;

/// The deployments that successions link, oldest first. Two may have the same successor.
pub struct Line<'a> {
    pub versions: Vec<&'a Deployment>,
}

impl<'a> Line<'a> {
    pub fn of(deployments: &'a [Deployment], ids: &[DeploymentId]) -> Self {
        let next = |id: &DeploymentId| Some(deployments.get(*id as usize)?.successor()?.id);
        let latest = |id| std::iter::successors(Some(id), next).last();
        let ends = Vec::from_iter(ids.iter().copied().map(latest));
        let is_linked = |it: &&Deployment| ends.contains(&latest(it.id));
        Self {
            versions: deployments.iter().filter(is_linked).collect(),
        }
    }

    pub fn of_only(deployment: &'a Deployment) -> Self {
        Self {
            versions: vec![deployment],
        }
    }

    pub fn versions(&self) -> impl Iterator<Item = &'a Deployment> {
        self.versions.iter().copied()
    }

    pub fn revoked_in(&self, key: &KeyBytes) -> Option<&'a Deployment> {
        self.versions().find(|version| {
            let party = version.admissions.with_key_bytes(key);
            party.is_some_and(|party| version.is_revoked(party))
        })
    }

    pub fn escaped(&self) -> BTreeSet<(DeploymentId, Party)> {
        let next = |version: &&Deployment| {
            let id = version.successor()?.id;
            self.versions().find(|it| it.id == id)
        };
        let mut escaped = BTreeSet::new();
        for version in self.versions() {
            for later in std::iter::successors(next(&version), next) {
                for revoked in version.admissions.revoked() {
                    if let Some(admission) = version.admission(revoked)
                        && let Some(party) = later.party_with_key(&admission.key)
                        && !later.is_revoked(party)
                    {
                        escaped.insert((later.id, party));
                    }
                }
            }
        }
        escaped
    }

    pub fn first_unused_number(&self, mut number: u32) -> u32 {
        loop {
            let before = number;
            for version in self.versions() {
                number = version.admissions.first_unused_number(number);
            }
            if number == before {
                return number;
            }
        }
    }

    pub fn end_of_given_numbers(&self) -> Option<u32> {
        let registrars = self.versions().map(Deployment::registrar);
        let appointed = registrars.filter(|it| it.mandate.is_some() || it.next_number > 0);
        let highest = appointed.map(|it| it.next_number).max()?;
        Some(self.first_unused_number(highest))
    }
}

impl Deployment {
    pub fn is_revoked(&self, party: Party) -> bool {
        let admission = self.admission(party);
        admission.is_some_and(|it| it.until_round.is_some())
    }
}

impl Ledger {
    pub fn has_lines(&self) -> bool {
        self.protocol() >= LINES_SINCE
    }

    pub fn allows_in_line(&self, change: &Change) -> Result<(), Rejection> {
        let linked = match *change {
            _ if !self.has_lines() => return Ok(()),
            Change::Admit { deployment, .. } => vec![deployment],
            Change::Succeed {
                deployment,
                successor,
                ..
            } => vec![deployment, successor],
            _ => return Ok(()),
        };
        let line = Line::of(self.deployments(), &linked);
        let mut keys = change.bidders().iter().map(|it| it.key.to_bytes());
        require(
            keys.all(|key| line.revoked_in(&key).is_none()),
            "a key is revoked in a version of the rule",
        )?;
        if let [old, new] = linked[..] {
            self.allows_numbers(self.known(old)?, self.known(new)?, change.bidders())?;
        }
        Ok(())
    }
}
