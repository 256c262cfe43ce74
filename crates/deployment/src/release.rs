//! What this build can run, and the hashes that name its circuits.
//!
//! Nobody declares two builds' circuits equal. Each build works its hashes out, from three things:
//!
//! - The tokens of the code that assigns masks (`build/sources.rs`). They show every edit to that code.
//! - The versions of Rust and of the libraries that this code is built with.
//! - [Transcripts](Engine::transcript) of some sample rules, which each process makes at its start.
//!   They are there to show what another processor does to the same tokens.

use anyhow::{Result, ensure};
use bulkhead_compiler::{Compiled, Network};
use bulkhead_engine::{Engine, Version};
use bulkhead_primitives::{Digest, codec};
use bulkhead_protocol::{
    ledger::Ledger,
    release::{PROTOCOLS, Release},
};
use std::sync::{Arc, LazyLock};

const NEWEST_TOKENS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/newest"));
const PREVIOUS_TOKENS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/previous"));

/// Some examples, compiled once and for all, so that a new compiler of rules changes no hash.
const SAMPLES: &[u8] = include_bytes!("../samples.bin");

/// It calls for wide gates, which the default network does not.
const DISTANT: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};

/// The first call takes some tens of milliseconds.
pub fn this_release() -> &'static Release {
    static RELEASE: LazyLock<Release> = LazyLock::new(|| Release {
        name: env!("CARGO_PKG_VERSION").into(),
        protocols: PROTOCOLS,
        circuits: circuits_hash(NEWEST_TOKENS, Version::Newest),
        previous_circuits: (PREVIOUS_TOKENS != NEWEST_TOKENS)
            .then(|| circuits_hash(PREVIOUS_TOKENS, Version::Previous)),
    });
    &RELEASE
}

/// Names this release, as `bulkhead --version` does.
pub fn release() -> String {
    this_release().title()
}

/// The circuits with which a command of this release deploys a rule. In mid-upgrade they are the previous
/// ones, which more operators have. So administrators on either release arrive at the same motion.
pub fn first_circuits(ours: &Release, ledger: &Ledger, name: &str) -> Result<Digest> {
    if let Some(deployed) = ledger.deployment_named(name) {
        return Ok(deployed.program.first_circuits.hash);
    }
    let lacking = |hash| ledger.count_releases(|release| !release.has_circuits(hash));
    let hash = match ours.previous_circuits {
        Some(previous) if lacking(previous) < lacking(ours.circuits) => previous,
        _ => ours.circuits,
    };
    ensure!(
        lacking(hash) <= ledger.roster().committee().faults(),
        "{} operators cannot run the circuits of this release, {}, so the rule would stall; deploy it with \
         their release, which `bulkhead status` shows, or after their upgrade",
        lacking(hash),
        ours.title()
    );
    Ok(hash)
}

fn circuits_hash(tokens: &[u8], version: Version) -> Digest {
    // A build that cannot run the samples shares no hash with one that can.
    Digest::of("circuits", &(tokens, transcripts(version)))
}

fn transcripts(version: Version) -> Option<Vec<Digest>> {
    let mut transcripts = Vec::new();
    for sample in samples()? {
        let engine = Engine::of_version(Arc::new(sample), version);
        transcripts.push(engine.transcript().ok()?);
        transcripts.push(engine.for_network(DISTANT).transcript().ok()?);
    }
    Some(transcripts)
}

fn samples() -> Option<Vec<Compiled>> {
    let samples: Vec<Compiled> = codec::decode(SAMPLES).ok()?;
    let are_current = samples.iter().all(|it| it.version == Compiled::VERSION);
    are_current.then_some(samples)
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::OperatorId;
    use bulkhead_protocol::{fixtures, ledger::Entry};

    #[test]
    fn no_rule_is_deployed_with_circuits_that_no_quorum_has() {
        let [old, new] = ["old", "new"].map(|name| Release {
            circuits: Digest::of("circuits", &name),
            previous_circuits: None,
            ..this_release().clone()
        });
        let with_both = Release {
            previous_circuits: Some(old.circuits),
            ..new.clone()
        };
        for upgraded in 0..=7 {
            let mut ledger = fixtures::ledger(1);
            for operator in (0..7).map(OperatorId) {
                let release = if operator.0 < upgraded {
                    &with_both
                } else {
                    &old
                };
                let word = ledger.next_release(operator, release.clone());
                ledger
                    .apply(&Entry::Release(fixtures::sign(&ledger, operator, word)))
                    .unwrap();
            }
            let chosen = |ours| first_circuits(ours, &ledger, "another").ok();
            assert_eq!(chosen(&new), (upgraded >= 5).then_some(new.circuits));
            let common = if upgraded == 7 { &new } else { &old };
            assert_eq!(chosen(&with_both), Some(common.circuits));
        }
    }

    #[test]
    fn the_golden_vectors_of_the_circuits_run_and_give_the_same_transcripts_each_time() {
        // New samples are new circuits, so they are written only if the old ones cannot be read.
        if std::env::var_os("PIN_GOLDEN").is_some() && samples().is_none() {
            let sources = [
                include_str!("../../../examples/lane.bh"),
                include_str!("../../../examples/capacity.bh"),
                include_str!("../../../examples/budget.bh"),
                include_str!("../../../examples/fleet.bh"),
            ];
            let compile = |source| bulkhead_compiler::compile(source, Default::default()).unwrap();
            let file = concat!(env!("CARGO_MANIFEST_DIR"), "/samples.bin");
            return std::fs::write(file, codec::encode(&Vec::from(sources.map(compile)))).unwrap();
        }
        let mut all =
            transcripts(Version::Newest).expect("the samples are stale: run `make golden`");
        assert_eq!(Some(&all), transcripts(Version::Newest).as_ref());
        all.sort_unstable();
        all.dedup();
        assert_eq!(
            all.len(),
            8,
            "wide gates must show in a transcript, though no result differs"
        );
    }
}
