//! Strikes the nodes of a run, each fault at its time.

use super::{
    blackout::{Grid, Power},
    fault::{Fault, Group, Kind, Start, Target},
    impairment::{Conditions, Impairment, Reach},
    node::{ORDERS_CHANGED, ORDERS_VARIABLE, Orders},
    stall::Staller,
};
use anyhow::{Context, Result, ensure};
use bulkhead_devnet::{
    local::{Launcher, LocalCluster, Node},
    run::{Director, Scene},
};
use bulkhead_host::Host;
use bulkhead_mpc_core::Cpu;
use bulkhead_primitives::OperatorId;
use futures::{
    FutureExt,
    future::{LocalBoxFuture, try_join_all},
};
use parking_lot::Mutex;
use rustix::process::{Pid, kill_process};
use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};
use tempfile::TempDir;

/// Enough for a node to have read its new orders.
const TIME_TO_OBEY: Duration = Duration::from_millis(100);
/// A stall acts only on seals, so it can lie in wait, and must: seals follow the close within
/// milliseconds.
const STALL_LEAD: Duration = Duration::from_millis(500);

pub struct FaultInjector {
    /// From the third round on.
    pub shard_counts: Vec<u16>,
    /// The cores to which the nodes are held, as `taskset` takes them.
    pub node_cores: Option<String>,
    /// For the bidders' folders, on a disk that no node uses.
    pub bidders_folder: Option<TempDir>,
    faults: Vec<Fault>,
    /// Those of a node that no fault has struck.
    conditions: Conditions,
    /// For the nodes' orders and the backups of their disks.
    folder: TempDir,
    /// By its index among the faults, the victims of each that has struck. None, once it is over.
    struck: Mutex<BTreeMap<usize, Vec<Node>>>,
    /// The backups, by fault and node, of folders that have not been replaced since.
    unretired_backups: Mutex<BTreeSet<(usize, Node)>>,
    power: Mutex<Power>,
    /// The bidders' view of it. They run in this process.
    grid: Grid,
}

fn local(scene: &Scene) -> Result<&LocalCluster> {
    scene
        .local
        .as_deref()
        .context("faults need a cluster that the run starts itself")
}

fn members(cluster: &LocalCluster, group: Group) -> Result<Vec<Node>> {
    let exists = |operator: OperatorId| operator.index() < cluster.cluster().operators.len();
    ensure!(
        group == Group::ALL || group.members().all(exists),
        "the cluster lacks an operator of a fault's list"
    );
    Ok(cluster
        .nodes()
        .into_iter()
        .filter(|node| group.contains(node.operator))
        .collect())
}

fn operators_of(nodes: &[Node]) -> Group {
    let mut group = Group::default();
    for node in nodes {
        group.insert(node.operator);
    }
    group
}

fn file_name(node: Node) -> String {
    node.to_string().replace('/', "-")
}

impl FaultInjector {
    pub fn new(faults: Vec<Fault>, conditions: Conditions) -> Result<Self> {
        let injector = Self {
            shard_counts: Vec::new(),
            node_cores: None,
            bidders_folder: None,
            faults,
            conditions,
            folder: TempDir::new()?,
            struck: Mutex::default(),
            unretired_backups: Mutex::default(),
            power: Mutex::default(),
            grid: Grid::default(),
        };
        injector.write(
            "all",
            &Orders {
                conditions,
                ..Orders::default()
            },
        )?;
        Ok(injector)
    }

    /// Starts each node as this very program.
    pub fn launcher(&self, kernels: Option<Cpu>) -> Result<Launcher> {
        let executable = std::env::current_exe()?;
        let folder = self.folder.path().to_owned();
        let node_cores = self.node_cores.clone();
        Ok(std::sync::Arc::new(move |node, arguments| {
            let mut command = Command::new(&executable);
            if let (Some(_), Some(cores)) = (node, &node_cores) {
                command = Command::new("taskset");
                command.args(["--cpu-list", cores]).arg(&executable);
            }
            command.args(arguments);
            if let Some(orders) = node.map(|node| folder.join(file_name(node))) {
                // This fails if the node has orders of its own by now. If it fails otherwise, so
                // does the node.
                fs::hard_link(folder.join("all"), &orders).ok();
                command.env(ORDERS_VARIABLE, orders);
                if let Some(kernels) = kernels {
                    command.arg(format!("--kernels={kernels}"));
                }
            }
            command
        }))
    }

    /// Those whose time had not come when the run ended.
    pub fn unused(&self) -> Vec<Fault> {
        let struck = self.struck.lock();
        self.faults
            .iter()
            .enumerate()
            .filter(|(index, _)| !struck.contains_key(index) || self.lies_in_wait(*index))
            .map(|(_, it)| *it)
            .collect()
    }

    /// Whether this is a stall that no leader has taken up yet.
    fn lies_in_wait(&self, index: usize) -> bool {
        matches!(self.staller(index), Some(Staller::FirstToCreate(path)) if !path.exists())
    }

    fn staller(&self, index: usize) -> Option<Staller> {
        match self.faults[index] {
            Fault {
                kind: Kind::Stall,
                target: Target::Leader,
                ..
            } => Some(Staller::FirstToCreate(
                self.folder.path().join(format!("stalled-{index}")),
            )),
            Fault {
                kind: Kind::Stall, ..
            } => Some(Staller::Each),
            _ => None,
        }
    }

    fn write(&self, name: &str, orders: &Orders) -> Result<()> {
        let draft = self.folder.path().join("draft");
        fs::write(&draft, serde_json::to_vec(orders)?)?;
        Ok(fs::rename(draft, self.folder.path().join(name))?)
    }

    async fn victims(&self, scene: &Scene, target: Target) -> Result<Vec<Node>> {
        let (operator, worker) = match target {
            Target::Group(group) => return members(local(scene)?, group),
            Target::Operator(operator) => (operator, None),
            Target::Worker(operator, worker) => (operator, Some(worker)),
            Target::Leader => (scene.admin.agreed(|status| status.leader).await, None),
        };
        let mut nodes = local(scene)?.nodes();
        nodes.retain(|node| {
            node.operator == operator && (worker.is_none() || node.worker == worker)
        });
        ensure!(
            !nodes.is_empty(),
            "the cluster has no such operator or worker as {target:?}"
        );
        Ok(nodes)
    }

    async fn strike(&self, scene: &Scene, index: usize) -> Result<()> {
        let Fault { kind, target, .. } = self.faults[index];
        let cluster = local(scene)?;
        let at = || scene.host.wall_clock().unix_micros;
        let mut victims;
        if kind == Kind::Stall {
            // Nobody knows yet who will lead, so every control node lies in wait.
            let candidates = match target {
                Target::Leader => Target::Group(Group::ALL),
                target => target,
            };
            victims = self.victims(scene, candidates).await?;
            victims.retain(|node| node.worker.is_none());
            tracing::info!(fault = ?kind, ?target, at = at(), "lies in wait");
        } else {
            victims = self.victims(scene, target).await?;
            tracing::info!(fault = ?kind, operator = victims[0].operator.0, at = at(), "strikes");
        }
        self.struck.lock().insert(index, victims.clone());
        if kind == Kind::Blackout {
            for operator in operators_of(&victims).members() {
                self.power.lock().cuts[operator.index()] += 1;
            }
            // The others must know before the victims' sockets close.
            self.announce_power(cluster, &victims)?;
            scene.host.sleep(TIME_TO_OBEY).await;
        }
        self.enforce(cluster, &victims)?;
        if kind == Kind::Revive {
            return self.revive(scene, &victims);
        }
        for &node in &victims {
            if kind == Kind::Blackout {
                bulkhead_host::remove_witnesses(&cluster.layout().folder(node));
            }
            if kind == Kind::Wipe && self.faults.iter().any(|fault| fault.kind == Kind::Revive) {
                fs::remove_dir_all(replaced_folder(cluster, node)).ok();
                fs::rename(
                    cluster.layout().folder(node),
                    replaced_folder(cluster, node),
                )?;
            }
            if matches!(kind, Kind::Wipe | Kind::Rollback) {
                cluster.wipe(node)?;
            }
            if kind == Kind::Rollback {
                copy_folder(&self.backup_of(index, node), &cluster.layout().folder(node))?;
            }
            // A backup from before a wipe is of a retired folder, on which no node starts without
            // its operator's word.
            let is_retired =
                kind == Kind::Rollback && !self.unretired_backups.lock().contains(&(index, node));
            if is_retired {
                cluster.admit_again(node)?;
            }
            if is_retired || kind == Kind::Wipe {
                self.unretired_backups.lock().retain(|(_, of)| *of != node);
            }
        }
        Ok(())
    }

    /// Starts these nodes on their replaced folders, without their operator's word.
    fn revive(&self, scene: &Scene, victims: &[Node]) -> Result<()> {
        let cluster = local(scene)?;
        swap_with_replaced_folders(cluster, victims)?;
        tracing::info!(node = %victims[0], at = scene.host.wall_clock().unix_micros, "revived");
        self.enforce(cluster, victims)
    }

    /// Tells the bidders, and every node but these, who has power now.
    fn announce_power(&self, cluster: &LocalCluster, victims: &[Node]) -> Result<()> {
        let mut dark = cluster.nodes();
        dark.retain(|node| {
            self.holding(*node)
                .iter()
                .any(|fault| fault.kind == Kind::Blackout)
        });
        self.power.lock().dark = operators_of(&dark);
        self.grid.set(*self.power.lock());
        let mut others = cluster.nodes();
        others.retain(|node| !victims.contains(node));
        self.enforce(cluster, &others)
    }

    /// Puts nodes in the state that follows from all the faults that hold them now.
    fn enforce(&self, cluster: &LocalCluster, nodes: &[Node]) -> Result<()> {
        let holds = |node, kinds: &[Kind]| {
            self.holding(node)
                .iter()
                .any(|fault| kinds.contains(&fault.kind))
        };
        let (dead, living): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| {
            holds(
                **node,
                &[Kind::Kill, Kind::Blackout, Kind::Wipe, Kind::Rollback],
            )
        });
        cluster.kill(&dead);
        for node in living {
            self.write(&file_name(node), &self.orders(node))?;
            cluster.start(node)?;
            if let Some(process) = cluster
                .process_id(node)
                .and_then(|id| Pid::from_raw(id as i32))
            {
                kill_process(process, ORDERS_CHANGED)?;
            }
            if holds(node, &[Kind::Pause]) {
                cluster.pause(node)
            } else {
                cluster.resume(node)
            }
        }
        Ok(())
    }

    fn holding(&self, node: Node) -> Vec<Fault> {
        let struck = self.struck.lock();
        struck
            .iter()
            .filter(|(_, victims)| victims.contains(&node))
            .map(|(index, _)| self.faults[*index])
            .collect()
    }

    fn orders(&self, node: Node) -> Orders {
        let mut conditions = self.conditions;
        let mut cheats = Vec::new();
        let mut is_disk_slow = false;
        for Fault { kind, target, .. } in self.holding(node) {
            let reach = if matches!(target, Target::Worker(..)) {
                Reach::Everywhere
            } else {
                Reach::Outside
            };
            match kind {
                Kind::Isolate => conditions.isolated = conditions.isolated.max(reach),
                Kind::Slow => conditions.slow = conditions.slow.max(reach),
                Kind::SlowDisk => is_disk_slow = true,
                Kind::Cheat(cheat) => cheats.push(cheat),
                Kind::Kill
                | Kind::Blackout
                | Kind::Partition
                | Kind::Pause
                | Kind::Stall
                | Kind::Wipe
                | Kind::Rollback
                | Kind::Revive => {}
            }
        }
        let mut stalls = Vec::new();
        for (index, victims) in &*self.struck.lock() {
            if victims.contains(&node) {
                stalls.extend(self.staller(*index));
            }
            if self.faults[*index].kind == Kind::Partition && victims.contains(&node) {
                let side = operators_of(victims);
                for operator in Group::ALL
                    .members()
                    .filter(|operator| !side.contains(*operator))
                {
                    conditions.beyond.insert(operator);
                }
            }
        }
        Orders {
            conditions,
            power: *self.power.lock(),
            is_disk_slow,
            cheats,
            stalls,
        }
    }

    fn backup_of(&self, index: usize, node: Node) -> PathBuf {
        self.folder
            .path()
            .join(format!("backup-{index}-{}", file_name(node)))
    }

    /// Copies the disks that a rollback will bring back, each while its node stands still.
    async fn back_up(&self, scene: &Scene, index: usize) -> Result<()> {
        let cluster = local(scene)?;
        let target = self.faults[index].target;
        let nodes = if target == Target::Leader {
            cluster.nodes()
        } else {
            self.victims(scene, target).await?
        };
        for node in nodes {
            let backup = self.backup_of(index, node);
            fs::remove_dir_all(&backup).ok();
            cluster.pause(node);
            copy_folder(&cluster.layout().folder(node), &backup)?;
            self.unretired_backups.lock().insert((index, node));
            if self
                .holding(node)
                .iter()
                .all(|fault| fault.kind != Kind::Pause)
            {
                cluster.resume(node);
            }
        }
        Ok(())
    }

    async fn play(&self, scene: &Scene, index: usize) -> Result<()> {
        let Fault {
            kind,
            target,
            start,
            span,
        } = self.faults[index];
        let host = &scene.host;
        if let Start::ResultOf(round) = start {
            scene.first_result_of(round).await;
            self.strike(scene, index).await?;
        }
        if let Start::Seconds(start_s) = start {
            let moment = Fault::moment(start_s, scene.first_close().await);
            // A backup from halfway has some of the round's bids, which is harder to tell from a
            // current disk.
            let halfway = moment.since(host.wall_clock()) / 2;
            if kind == Kind::Rollback
                && target != Target::Leader
                && halfway > Duration::from_secs(1)
            {
                host.sleep(halfway).await;
                self.back_up(scene, index).await?;
            }
            if kind != Kind::Stall {
                host.sleep_until_wall_clock(moment).await;
                self.strike(scene, index).await?;
            } else if !self.faults[index].holds_from_the_ceremony() {
                host.sleep_until_wall_clock(moment - STALL_LEAD).await;
                self.strike(scene, index).await?;
            }
            host.sleep_until_wall_clock(moment).await;
        }
        let Some(span) = span else { return Ok(()) };
        host.sleep(span).await;
        tracing::info!(fault = ?kind, ?target, at = host.wall_clock().unix_micros, "ends");
        let victims = self
            .struck
            .lock()
            .insert(index, Vec::new())
            .unwrap_or_default();
        if kind == Kind::Blackout {
            self.announce_power(local(scene)?, &victims)?;
        }
        if kind == Kind::Revive {
            swap_with_replaced_folders(local(scene)?, &victims)?;
        }
        self.enforce(local(scene)?, &victims)
    }
}

impl Director for FaultInjector {
    fn founded<'a>(&'a self, scene: &'a Scene) -> LocalBoxFuture<'a, Result<()>> {
        async move {
            for (index, fault) in self.faults.iter().enumerate() {
                // A target that does not exist should fail the run now, not at its end.
                self.victims(scene, fault.target).await?;
                if fault.kind == Kind::Rollback {
                    self.back_up(scene, index).await?;
                }
            }
            for (index, fault) in self.faults.iter().enumerate() {
                if fault.holds_from_the_ceremony() {
                    self.strike(scene, index).await?;
                    scene.host.sleep(TIME_TO_OBEY).await;
                }
            }
            Ok(())
        }
        .boxed_local()
    }

    fn bidder_host(&self, scene: &Scene, mut host: Host) -> Host {
        if self.faults.iter().any(|fault| fault.kind == Kind::Blackout) {
            host = self.grid.wrap(&host, scene.admin.cluster().keys());
        }
        if !self.conditions.delay.is_zero() {
            host = Impairment::distant_bidder(&host, self.conditions.delay);
        }
        host
    }

    fn bidders_folder(&self) -> Option<PathBuf> {
        Some(self.bidders_folder.as_ref()?.path().into())
    }

    fn player_arguments(&self) -> Option<Vec<OsString>> {
        // The grid reaches only the bidders of this process.
        if self.faults.iter().any(|fault| fault.kind == Kind::Blackout) {
            return None;
        }
        let delay_us = self.conditions.delay.as_micros();
        Some(vec![format!("--delay-us={delay_us}").into()])
    }

    fn alongside<'a>(&'a self, scene: &'a Scene) -> LocalBoxFuture<'a, Result<()>> {
        let faults = try_join_all((0..self.faults.len()).map(|index| self.play(scene, index)));
        futures::future::try_join(faults, super::resharding::play(scene, &self.shard_counts))
            .map(|all| all.map(drop))
            .boxed_local()
    }
}

fn replaced_folder(cluster: &LocalCluster, node: Node) -> PathBuf {
    cluster.layout().folder(node).with_extension("replaced")
}

/// Kills these nodes, and has each one's folder change places with the one that a wipe set aside.
fn swap_with_replaced_folders(cluster: &LocalCluster, nodes: &[Node]) -> Result<()> {
    cluster.kill(nodes);
    for &node in nodes {
        let current = cluster.layout().folder(node);
        let replaced = replaced_folder(cluster, node);
        ensure!(
            replaced.exists(),
            "{node} cannot be revived, since it has not been wiped"
        );
        let spare = current.with_extension("spare");
        fs::rename(&current, &spare)?;
        fs::rename(&replaced, &current)?;
        fs::rename(&spare, &replaced)?;
    }
    Ok(())
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    // A node that has written nothing yet has no folder.
    for entry in fs::read_dir(from).into_iter().flatten() {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}
