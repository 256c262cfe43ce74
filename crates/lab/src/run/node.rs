//! A node of a run: the product's own code, on a host that does what the run's director says.
//!
//! The director writes each node's [`Orders`] to a file, and signals the node when they change.

use super::{
    blackout::{Grid, Power},
    impairment::{Conditions, Impairment},
    stall::{Stall, Staller},
};
use crate::{
    cheaters::Cheat,
    intercept::{Identity, Interceptor},
};
use anyhow::{Context, Result};
use bulkhead_host::Host;
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::operator::Operator;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tokio::signal::unix::{SignalKind, signal};

/// Holds the path of the file.
pub const ORDERS_VARIABLE: &str = "BULKHEAD_LAB_ORDERS";
/// It does nothing to a process that is not listening for it yet.
pub const ORDERS_CHANGED: Signal = Signal::URG;
const DISOBEDIENCE: &str = "a node that cannot follow its orders would make the run a sham";

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    pub conditions: Conditions,
    pub power: Power,
    pub cheats: Vec<Cheat>,
    pub stalls: Vec<Staller>,
}

/// Makes, of the real host, the one that a node runs on.
pub fn obedient(is_worker: bool) -> impl FnOnce(Host, &SecretKey, &Operator) -> Host {
    move |host, key, operator| {
        let Some(orders) = std::env::var_os(ORDERS_VARIABLE) else { return host };
        let identity = |cluster| Identity { cluster, key: key.clone(), is_worker };
        let cluster = bulkhead::files::read_toml(&operator.cluster);
        cluster.and_then(|cluster| obey(&host, identity(cluster), orders.into())).expect(DISOBEDIENCE)
    }
}

fn obey(host: &Host, identity: Identity, orders: PathBuf) -> Result<Host> {
    let grid = Grid::default();
    let wired = grid.wrap(host, identity.cluster.keys());
    let (impairment, impaired) = Impairment::wrap(&wired, identity.clone());
    let (interceptor, obedient) =
        Interceptor::wrap(&impaired, identity).context("the key is no operator's")?;
    let mut cheating = (Vec::new(), Vec::new());
    let mut read = move || {
        let Orders { conditions, power, cheats, stalls } = serde_json::from_slice(&std::fs::read(&orders)?)?;
        impairment.set(conditions);
        grid.set(power);
        if cheats != cheating.0 || stalls != cheating.1 {
            let mut meddlers: Vec<_> = cheats.iter().map(|cheat| cheat.meddler()).collect();
            for staller in &stalls {
                meddlers.push(Box::new(Stall::new(staller.clone())));
            }
            interceptor.set_meddlers(meddlers);
            cheating = (cheats, stalls);
        }
        anyhow::Ok(())
    };
    read()?;
    host.spawn(async move {
        let mut changes = signal(SignalKind::from_raw(ORDERS_CHANGED.as_raw())).expect(DISOBEDIENCE);
        loop {
            read().expect(DISOBEDIENCE);
            changes.recv().await;
        }
    })
    .detach();
    Ok(obedient)
}
