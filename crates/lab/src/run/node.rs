//! A node of a run: the product's own code, on a host that does what the run's director says.
//!
//! The director writes each node's [`Orders`] to a file, and signals the node when they change. A
//! node that is started by hand, on a machine of its own, takes its faults from the command line
//! instead.

use super::{
    blackout::{Grid, Power},
    fault::Kind,
    impairment::{Conditions, Impairment, Reach},
    slow_disk::SlowDisk,
    stall::{Stall, Staller},
};
use crate::{
    cheaters::{Cheat, Credulity},
    intercept::{Identity, Interceptor},
};
use anyhow::{Context, Result, bail};
use bulkhead_host::Host;
use bulkhead_mpc_core::Cpu;
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::operator::Operator;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, time::Duration};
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
    pub is_disk_slow: bool,
    pub cheats: Vec<Cheat>,
    pub stalls: Vec<Staller>,
}

/// What the lab's `control` and `worker` take besides the product's arguments.
#[derive(Debug, clap::Args)]
pub struct Misconduct {
    /// `slow`, `stall` or a cheater's name, from start to stop. Give `stall` to every control node:
    /// only the one that leads the log at the close will act
    #[arg(long = "fault", value_name = "KIND")]
    faults: Vec<Kind>,
    /// Compute with these kernels, and not the best that the processor has
    #[arg(long, value_name = "NAME", value_parser = kernels)]
    kernels: Option<Cpu>,
    /// The round trip to other operators and to bidders
    #[arg(long, value_name = "N", default_value_t = 0)]
    rtt_ms: u64,
}

pub fn kernels(name: &str) -> Result<Cpu> {
    let available = Cpu::available();
    let names: Vec<_> = available.iter().map(Cpu::to_string).collect();
    match names.iter().position(|known| known == name) {
        Some(index) => Ok(available[index]),
        None => bail!("this processor has {}", names.join(", ")),
    }
}

/// Where a node's orders come from.
enum Source {
    Director(PathBuf),
    CommandLine(Orders),
}

impl Source {
    fn read(&self) -> Result<Orders> {
        match self {
            Self::Director(path) => Ok(serde_json::from_slice(&std::fs::read(path)?)?),
            Self::CommandLine(orders) => Ok(orders.clone()),
        }
    }
}

impl Misconduct {
    fn source(&self) -> Result<Option<Source>> {
        if let Some(path) = std::env::var_os(ORDERS_VARIABLE) {
            return Ok(Some(Source::Director(path.into())));
        }
        if self.faults.is_empty() && self.rtt_ms == 0 {
            return Ok(None);
        }
        let mut orders = Orders::default();
        orders.conditions.delay = Duration::from_millis(self.rtt_ms) / 2;
        for kind in &self.faults {
            match kind {
                Kind::Slow => orders.conditions.slow = Reach::Outside,
                Kind::Stall => orders.stalls.push(Staller::IdleLeader),
                Kind::Cheat(cheat) => orders.cheats.push(*cheat),
                _ => bail!(
                    "a node can be slow, stall or cheat. Other faults are done to it from outside"
                ),
            }
        }
        Ok(Some(Source::CommandLine(orders)))
    }

    /// Gives what makes, of the real host, the one that a node runs on.
    pub fn adopt(
        self,
        is_worker: bool,
        credulity: Credulity,
    ) -> Result<impl FnOnce(Host, &SecretKey, &Operator) -> Host> {
        if let Some(kernels) = self.kernels {
            kernels.choose();
            tracing::info!(%kernels, "computing with chosen kernels");
        }
        let source = self.source()?;
        Ok(move |host: Host, key: &SecretKey, operator: &Operator| {
            let Some(source) = source else { return host };
            let identity = |cluster| Identity {
                later_keys: Default::default(),
                cluster,
                key: key.clone(),
                is_worker,
            };
            let cluster = bulkhead::files::read_toml(&operator.cluster);
            cluster
                .and_then(|cluster| obey(&host, identity(cluster), source, credulity))
                .expect(DISOBEDIENCE)
        })
    }
}

fn obey(host: &Host, identity: Identity, source: Source, credulity: Credulity) -> Result<Host> {
    let grid = Grid::default();
    let (disk, host_on_disk) = SlowDisk::wrap(host);
    let wired = grid.wrap(&host_on_disk, identity.cluster.keys());
    let (impairment, impaired) = Impairment::wrap(&wired, identity.clone());
    let (interceptor, obedient) =
        Interceptor::wrap(&impaired, identity).context("the key is no operator's")?;
    let mut current_cheats = Vec::new();
    let mut current_stalls = Vec::new();
    let mut read = move || {
        let Orders {
            conditions,
            power,
            is_disk_slow,
            cheats,
            stalls,
        } = source.read()?;
        impairment.set(conditions);
        grid.set(power);
        disk.set_slow(is_disk_slow);
        credulity.follow(&cheats);
        // A meddler has state, so it is replaced only when its orders change.
        if cheats != current_cheats || stalls != current_stalls {
            let mut meddlers: Vec<_> = cheats.iter().map(|cheat| cheat.meddler()).collect();
            for staller in &stalls {
                meddlers.push(Box::new(Stall::new(staller.clone())));
            }
            interceptor.set_meddlers(meddlers);
            current_cheats = cheats;
            current_stalls = stalls;
        }
        anyhow::Ok(())
    };
    read()?;
    host.spawn(async move {
        let mut changes =
            signal(SignalKind::from_raw(ORDERS_CHANGED.as_raw())).expect(DISOBEDIENCE);
        loop {
            read().expect(DISOBEDIENCE);
            changes.recv().await;
        }
    })
    .detach();
    Ok(obedient)
}
