//! An engine for each version of a deployment's rule.

use anyhow::{Result, ensure};
use bulkhead_engine::Engine;
use bulkhead_protocol::{ledger::Deployment, motion::Program};

/// By the first round of each.
pub(crate) struct Engines(Vec<(u64, Engine)>);

impl Engines {
    pub fn made_by(
        deployment: &Deployment,
        make: impl Fn(&Program) -> Result<Engine>,
    ) -> Result<Self> {
        let versions = deployment.rules().versions().iter();
        let mut engines = Vec::new();
        for (version, program) in versions.zip(deployment.programs()) {
            engines.push((version.first_round, make(program)?));
        }
        Ok(Self(engines))
    }

    /// `known` must run one of the versions. The others are loaded as the log has them.
    pub fn beside(deployment: &Deployment, known: &Engine) -> Result<Self> {
        let is_known = |program: &Program| program.hash == known.program().hash();
        ensure!(
            deployment.programs().any(is_known),
            "another program was deployed"
        );
        Self::made_by(deployment, |program| {
            if is_known(program) {
                return Ok(known.clone());
            }
            Ok(bulkhead_deployment::load(program)?)
        })
    }

    pub fn of(&self, round: u64) -> &Engine {
        let index = self.0.partition_point(|(first, _)| *first <= round);
        &self.0[index - 1].1
    }
}
