//! Which version of its rule each round of a deployment runs: rules RV1 to RV5 of
//! `docs/protocol/governance.md`.

use crate::{motion::Program, voucher::program_digest};
use bulkhead_primitives::{DeploymentId, Digest, Stages, Window};
use serde::{Deserialize, Serialize};

/// One version of a rule, as far as a calendar tells of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleVersion {
    pub first_round: u64,
    /// The [digest](program_digest) of its program, by which that is fetched and checked.
    pub program: Digest,
    pub stages: u8,
}

impl RuleVersion {
    pub fn new(first_round: u64, program: &Program) -> Self {
        Self {
            first_round,
            program: program_digest(program),
            stages: program.form.stages,
        }
    }
}

/// All versions of a deployment's rule, oldest first. It only grows, and only by a version whose first
/// round is not open. So what it says of a round that has opened is final.
///
/// One operator's plan may be anything. Only [`Self::versions`] and [`Self::before`] may be asked of that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]

pub struct RulePlan(Vec<RuleVersion>);

impl RulePlan {
    /// Every calendar has them all.
    pub const VERSIONS_MAX: usize = 256;

    pub fn new(first: &Program) -> Self {
        Self(vec![RuleVersion::new(0, first)])
    }

    pub fn versions(&self) -> &[RuleVersion] {
        &self.0
    }

    pub fn latest(&self) -> RuleVersion {
        self.0[self.0.len() - 1]
    }

    pub fn of(&self, round: u64) -> RuleVersion {
        self.0[self.index_of(round)]
    }

    /// The place of a round's version among [all](Self::versions).
    pub fn index_of(&self, round: u64) -> usize {
        self.before(round.saturating_add(1)).len() - 1
    }

    /// The versions of the rounds before this one.
    pub fn before(&self, round: u64) -> &[RuleVersion] {
        &self.0[..self.0.partition_point(|it| it.first_round < round)]
    }

    /// Whether this round runs another version than the round before it.
    pub fn begins_at(&self, round: u64) -> bool {
        round > 0 && self.of(round).first_round == round
    }

    /// Its first round must come after that of the latest.
    pub fn add(&mut self, version: RuleVersion) {
        self.0.push(version);
    }

    pub(crate) fn is_possible(&self) -> bool {
        self.0.first().is_some_and(|it| it.first_round == 0)
            && self
                .0
                .is_sorted_by(|one, next| one.first_round < next.first_round)
            && self.0.iter().all(|it| it.stages > 0)
    }

    /// The inverse of [`Window::position`].
    pub fn window_at(&self, deployment: DeploymentId, position: u64) -> Window {
        let mut version = self.0[0];
        let mut rest = position;
        for next in &self.0[1..] {
            let rounds = next.first_round - version.first_round;
            let Some(beyond) = rest.checked_sub(rounds.saturating_mul(version.stages.into()))
            else {
                break;
            };
            rest = beyond;
            version = *next;
        }
        let stages = u64::from(version.stages);
        Window {
            deployment,
            round: version.first_round.saturating_add(rest / stages),
            stage: (rest % stages) as u8,
        }
    }
}

/// Those of a plan, or its beginning.
impl From<&[RuleVersion]> for RulePlan {
    fn from(versions: &[RuleVersion]) -> Self {
        Self(versions.to_vec())
    }
}

impl Stages for &RulePlan {
    fn stages_of(self, round: u64) -> u8 {
        self.of(round).stages
    }

    fn windows_before(self, round: u64) -> u128 {
        let mut windows = 0;
        let mut end = round;
        for version in self.before(round).iter().rev() {
            windows += version.stages.windows_before(end - version.first_round);
            end = version.first_round;
        }
        windows
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn windows_are_counted_alike_forwards_backwards_and_by_position(
            spans in prop::collection::vec((1..4_u64, 1..4_u8), 1..5),
        ) {
            let mut versions = Vec::new();
            let mut first_round = 0;
            for (rounds, stages) in spans {
                versions.push(RuleVersion { first_round, program: Digest::ZERO, stages });
                first_round += rounds;
            }
            let plan = RulePlan(versions);
            let mut window = Window::first(3);
            for position in 0..50 {
                prop_assert_eq!(window.position(&plan), u128::from(position));
                prop_assert_eq!(plan.window_at(3, position), window);
                prop_assert!(window.stage < plan.of(window.round).stages);
                prop_assert_eq!(window.next(&plan).previous(&plan), Some(window));
                window = window.next(&plan);
            }
        }
    }
}
