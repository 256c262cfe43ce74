//! Loading each version of a deployment's rule as the log brings it.

use crate::process::Process;
use bulkhead_primitives::DeploymentId;
use bulkhead_records::rules::{Rule, Rules};
use std::sync::Arc;

/// Loads the versions that the ledger has by now.
pub async fn catch_up(process: &Process, deployment: DeploymentId, rules: &Rules) {
    loop {
        let index = rules.read(Vec::len);
        let next = process.view.read(|view| {
            let deployment = view.deployment(deployment);
            let first_round = deployment.rules().versions().get(index)?.first_round;
            Some((first_round, deployment.program_of(first_round).clone()))
        });
        let Some((first_round, program)) = next else {
            return;
        };
        let source = program.clone();
        let loading = process
            .host
            .contain(|host| host.compute(move || bulkhead_deployment::load(&source)));
        let engine = match loading.await {
            Ok(loaded) => loaded.map_err(|error| error.to_string()),
            Err(panic) => Err(format!("the compiler panicked: {panic}")),
        };
        let rule = Rule {
            first_round,
            program,
            engine,
        };
        rules.update(|rules| rules.push(Arc::new(rule)));
    }
}

/// A version is in the log before its first round opens, so as a rule no window waits for this.
pub async fn follow(process: Arc<Process>, deployment: DeploymentId, rules: Arc<Rules>) {
    loop {
        let loaded = rules.read(Vec::len);
        process
            .view
            .until(|view| view.deployment(deployment).rules().versions().len() > loaded)
            .await;
        catch_up(&process, deployment, &rules).await;
    }
}
