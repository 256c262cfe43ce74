//! What a worker is started with.

use bulkhead_cold_store::Retention;
use bulkhead_primitives::PublicKey;
use bulkhead_protocol::{operator::Operator, release::Release};

#[derive(Debug, Clone)]
pub struct Config {
    /// Where this operator's control node listens.
    pub control: String,
    /// The first key that the operator's place has had, which its folders go by. `None` if that is the
    /// present one.
    pub first_key: Option<PublicKey>,
    /// What the worker binds.
    pub listen: String,
    /// Where others reach it. It is also its name at the control node.
    pub address: String,
    /// Makes no triples before the close.
    pub cold: bool,
    /// What it may take in all. See `memory`.
    pub memory_bytes: u64,
    /// What its disk has for unfinished rounds. Its control node approves no more.
    pub disk_bytes: u64,
    /// This build's, unless it is simulated.
    pub release: Release,
    /// `None` keeps every window on the disk.
    pub retention: Option<Retention>,
    /// Whether its operator keeps spare workers, with which it mirrors its shards.
    pub has_spares: bool,
}

impl Config {
    /// For the worker at this place in an operator's file. The caller opens the cold store.
    pub fn new(operator: &Operator, index: usize) -> Option<Self> {
        let process = operator.workers.get(index)?;
        Some(Self {
            control: operator.control.address.clone(),
            first_key: None,
            listen: process.listen().into(),
            address: process.address.clone(),
            cold: operator.policy.cold,
            memory_bytes: operator.policy.memory_bytes(),
            disk_bytes: operator.policy.disk_bytes(),
            release: bulkhead_deployment::this_release().clone(),
            retention: None,
            has_spares: operator.policy.spares > 0,
        })
    }
}
