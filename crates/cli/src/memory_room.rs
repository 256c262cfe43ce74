//! Holds an operator's `memory_mib` against the memory that a worker really has.
//!
//! The control node admits quotas for `memory_mib`. With less, one window can kill the worker at
//! each attempt.

use anyhow::{Result, ensure};
use bulkhead_protocol::operator::Operator;
use std::collections::BTreeSet;
use sysinfo::System;

pub fn check(operator: &Operator) -> Result<()> {
    let policy = &operator.policy;
    if !policy.check_disk {
        return Ok(());
    }
    // Workers that name the same folder are on different hosts, so only one of them is here.
    let workers = operator.workers.iter();
    let folders_here = BTreeSet::from_iter(workers.filter_map(|it| it.folder.canonicalize().ok()));
    let part_bytes = machine_bytes() / folders_here.len().max(1) as u64;
    ensure!(
        part_bytes >= policy.memory_bytes(),
        "this machine has {} MiB of memory for this worker, and `memory_mib` is {}, so admitted bids could exhaust it; \
         give it more memory, or lower `memory_mib` and restart the control node",
        part_bytes >> 20,
        policy.memory_mib,
    );
    Ok(())
}

/// In a container, that container's limit.
fn machine_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    let limits = system.cgroup_limits();
    limits.map_or(system.total_memory(), |it| it.total_memory)
}
