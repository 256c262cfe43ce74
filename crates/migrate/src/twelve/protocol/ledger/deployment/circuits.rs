//! Which circuits compute each of a deployment's rounds.

use super::{Deployment, REMEMBERED_ROUNDS};
use crate::twelve::protocol::circuits::Circuits;
use bulkhead_primitives::Digest;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitsByRound {
    pub latest: Circuits,
    /// Each is for the rounds before its key.
    pub former: BTreeMap<u64, Circuits>,
    /// The hash that the deployment last left. Only a motion takes it back there.
    pub left: Option<Digest>,
}

impl CircuitsByRound {
    pub fn new(latest: Circuits) -> Self {
        Self {
            latest,
            former: BTreeMap::new(),
            left: None,
        }
    }

    pub fn move_all_rounds(&mut self, circuits: Circuits) {
        self.former.clear();
        self.set_latest(circuits);
    }

    fn set_latest(&mut self, circuits: Circuits) {
        if circuits.hash != self.latest.hash {
            self.left = Some(self.latest.hash);
        }
        self.latest = circuits;
    }
}

impl Deployment {
    pub fn switch_circuits(&mut self, circuits: Circuits) {
        let forgotten = self.first_open().round.saturating_sub(REMEMBERED_ROUNDS);
        let first_round = self.first_future_round();
        let CircuitsByRound { latest, former, .. } = &mut self.circuits;
        former.retain(|end, _| *end > forgotten);
        former.entry(first_round).or_insert(*latest);
        self.circuits.set_latest(circuits);
    }

    pub fn raise_circuits(&mut self, previous: Digest, newest: Digest) {
        let latest = self.circuits.latest;
        if latest.hash != previous || latest.hash == newest || self.last_round().is_some() {
            return;
        }
        // Administrators go back while all still run the new release, and a cheater can log that
        // release again at will.
        if self.circuits.left == Some(newest) {
            return;
        }
        self.switch_circuits(latest.next(newest, latest.network));
    }
}
