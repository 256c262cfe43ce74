//! A cluster of real processes on this machine, from the same executable and files as a deployment.
//!
//! This process never sees an operator's key: each is made by a `keygen` process of its own. No
//! node outlives it, however it ends.

mod layout;
mod ports;
mod process;

pub use layout::{IDENTITY_KEY, Layout, Site};
pub use process::{SUPERVISED, supervise};

use crate::report::Usage;
use anyhow::{Context, Result, ensure};
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::{Committee, OperatorId, PublicKey};
use bulkhead_protocol::{genesis::Cluster, operator::Policy};
use parking_lot::Mutex;
use process::{Process, Spawner};
use rustix::process::Signal;
use std::{
    collections::BTreeMap,
    ffi::OsString,
    fmt, fs,
    net::Ipv4Addr,
    os::unix::fs::DirBuilderExt,
    panic,
    path::Path,
    process::{Command, ExitStatus, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

/// How long a node that is about to be killed or paused gets to say how much it has sent.
const LAST_WORDS: Duration = Duration::from_millis(20);

/// One process of one operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub operator: OperatorId,
    /// `None` for the control node.
    pub worker: Option<u16>,
}

/// The name of a worker, or of the control node, among its operator's nodes.
fn part(worker: Option<u16>) -> String {
    match worker {
        Some(index) => format!("worker-{index}"),
        None => "control".into(),
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.operator, part(self.worker))
    }
}

/// Makes the command for a node, or for `keygen`, `folder` or `player` if there is none, given the
/// arguments that `bulkhead` takes.
pub type Launcher = Arc<dyn Fn(Option<Node>, Vec<OsString>) -> Command + Send + Sync>;

/// Runs everything from one executable.
pub fn launcher(executable: &Path) -> Launcher {
    let executable = executable.to_owned();
    Arc::new(move |_, arguments| {
        let mut command = Command::new(&executable);
        command.args(arguments);
        command
    })
}

#[derive(Debug, Clone, Copy)]
pub struct Size {
    pub committee: Committee,
    /// For each operator.
    pub workers: u16,
}

/// Links to any other loopback address than 127.0.0.1 move to QUIC, as links between machines do.
pub const QUIC_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// A node that has ended by itself.
#[derive(Debug)]
pub struct Ended {
    pub node: Node,
    pub status: ExitStatus,
    /// Its name, its status and its last words.
    pub obituary: String,
}

/// Its methods block for some milliseconds. Dropping it kills every node.
pub struct LocalCluster {
    layout: Layout,
    cluster: Cluster,
    launcher: Launcher,
    state: Mutex<State>,
    spawner: Spawner,
    _ports: Vec<ports::Port>,
}

#[derive(Default)]
struct State {
    running: BTreeMap<Node, Process>,
    /// Of each node's incarnations that have ended.
    spent: BTreeMap<Node, Usage>,
    crashed: Vec<Node>,
    stopped: bool,
}

impl LocalCluster {
    /// Makes a new cluster in a folder that has none, and starts it. One administrator speaks for
    /// all.
    pub fn found(
        layout: Layout,
        size: Size,
        policy: Policy,
        admin: &PublicKey,
        launcher: Launcher,
    ) -> Result<Self> {
        Self::found_at(Ipv4Addr::LOCALHOST, layout, size, policy, admin, launcher)
    }

    /// The same, with the nodes listening on this loopback address.
    pub fn found_at(
        address: Ipv4Addr,
        layout: Layout,
        size: Size,
        policy: Policy,
        admin: &PublicKey,
        launcher: Launcher,
    ) -> Result<Self> {
        let each = usize::from(size.workers) + 1;
        let ports = ports::claim(size.committee.size() * each)?;
        let address_of = |port: &ports::Port| format!("{address}:{}", port.number);
        let mut sites = Vec::new();
        for (operator, ports) in size.committee.operators().zip(ports.chunks(each)) {
            sites.push(Site {
                key: make_key(&launcher, &layout.key_file(operator))?,
                root: None,
                admin: admin.clone(),
                control: address_of(&ports[0]),
                workers: ports[1..].iter().map(address_of).collect(),
            });
        }
        // All the workers share this machine's disk.
        let policy = Policy {
            check_disk: false,
            ..policy
        };
        let cluster = layout.write(&sites, policy, |_| None)?;
        Self::launch(layout, cluster, launcher, ports)
    }

    /// Starts a cluster that was founded earlier, with its disks as they were left.
    pub fn reopen(layout: Layout, cluster: Cluster, launcher: Launcher) -> Result<Self> {
        Self::launch(layout, cluster, launcher, Vec::new())
    }

    fn launch(
        layout: Layout,
        cluster: Cluster,
        launcher: Launcher,
        ports: Vec<ports::Port>,
    ) -> Result<Self> {
        let state = Mutex::default();
        let spawner = Spawner::new();
        let local = Self {
            layout,
            cluster,
            launcher,
            state,
            spawner,
            _ports: ports,
        };
        for node in local.nodes() {
            local.start(node)?;
        }
        Ok(local)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Operator by operator, the control node first.
    pub fn nodes(&self) -> Vec<Node> {
        let mut nodes = Vec::new();
        for (operator, contact) in (0..).map(OperatorId).zip(&self.cluster.operators) {
            nodes.push(Node {
                operator,
                worker: None,
            });
            for index in 0..contact.gateways.len() as u16 {
                nodes.push(Node {
                    operator,
                    worker: Some(index),
                });
            }
        }
        nodes
    }

    /// `None` unless the node is running.
    pub fn process_id(&self, node: Node) -> Option<u32> {
        self.state.lock().running.get(&node).map(Process::id)
    }

    /// Starts a node on whatever its folder holds, unless it is running or the cluster has been
    /// stopped. If there is no folder, it makes one that replaces the last. An empty one, such as a
    /// mount point, it leaves for the node to refuse.
    pub fn start(&self, node: Node) -> Result<()> {
        let mut state = self.state.lock();
        if state.stopped || state.running.contains_key(&node) {
            return Ok(());
        }
        if self.layout.folder(node).symlink_metadata().is_err() {
            self.admit_again(node)?;
        }
        let subcommand = if node.worker.is_some() {
            "worker"
        } else {
            "control"
        };
        let mut arguments = vec![
            subcommand.into(),
            "--config".into(),
            self.layout.operator_file(node.operator).into(),
        ];
        if let Some(index) = node.worker {
            arguments.extend(["--index".into(), index.to_string().into()]);
        }
        let command = (self.launcher)(Some(node), arguments);
        let process = self
            .spawner
            .start(command, &self.layout.log_file(node))
            .with_context(|| format!("cannot start {node}"))?;
        state.running.insert(node, process);
        Ok(())
    }

    /// Kills these nodes as at one moment. They are gone when this returns.
    pub fn kill(&self, nodes: &[Node]) {
        self.state.lock().kill(nodes, LAST_WORDS);
    }

    pub fn pause(&self, node: Node) {
        if let Some(process) = self.state.lock().running.get_mut(&node) {
            process.measure(LAST_WORDS);
            process.signal(Signal::STOP);
        }
    }

    pub fn resume(&self, node: Node) {
        if let Some(process) = self.state.lock().running.get(&node) {
            process.signal(Signal::CONT);
        }
    }

    /// Kills a node and empties its disk. Its operator keeps its key.
    pub fn wipe(&self, node: Node) -> Result<()> {
        self.kill(&[node]);
        let folder = self.layout.folder(node);
        if folder.exists() {
            fs::remove_dir_all(&folder)
                .with_context(|| format!("cannot remove {}", folder.display()))?;
        }
        Ok(())
    }

    /// Lets a stopped node's folder, made if there is none, take the seat from whichever holds it.
    /// Start the node next.
    pub fn admit_again(&self, node: Node) -> Result<()> {
        let folder = self.layout.folder(node);
        let admit = || -> Result<()> {
            fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&folder)?;
            // What is synced in a folder is lost with it, unless its name is synced too.
            fs::File::open(folder.join(".."))?.sync_all()?;
            let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
            runtime.block_on(bulkhead_folder::admit(&runtime.host(&folder), None))?;
            Ok(())
        };
        // The caller may be on a runtime's thread, where no other runtime can block.
        let outcome = thread::scope(|scope| scope.spawn(admit).join());
        outcome
            .unwrap_or_else(|panic| panic::resume_unwind(panic))
            .with_context(|| format!("cannot make {}", folder.display()))
    }

    /// Takes the nodes' figures, and gives each that has ended by itself since the last call.
    pub fn check(&self) -> Vec<Ended> {
        let mut state = self.state.lock();
        let mut ended = Vec::new();
        for (node, process) in &mut state.running {
            process.measure(Duration::ZERO);
            if let Some((status, usage)) = process.has_ended() {
                ended.push((*node, status, usage));
            }
        }

        let mut obituaries = Vec::new();
        for (node, status, usage) in ended {
            state.running.remove(&node);
            state.spend(node, usage);
            state.crashed.push(node);
            let log = fs::read_to_string(self.layout.log_file(node)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last_lines = lines[lines.len().saturating_sub(6)..].join("\n");
            obituaries.push(Ended {
                node,
                status,
                obituary: format!("{node} ended ({status}):\n{last_lines}"),
            });
        }
        obituaries
    }

    /// The nodes that have ended by themselves.
    pub fn crashed(&self) -> Vec<Node> {
        self.state.lock().crashed.clone()
    }

    /// Kills every node for good, and gives what each operator has cost. An operator's peak memory
    /// is the sum of its nodes' peaks, whether or not they came at one time.
    pub fn stop(&self) -> Vec<Usage> {
        let mut state = self.state.lock();
        state.stopped = true;
        state.kill(&self.nodes(), LAST_WORDS * 5);
        let mut operators = vec![Usage::default(); self.cluster.operators.len()];
        for (node, spent) in &state.spent {
            let total = &mut operators[node.operator.index()];
            total.cpu_s += spent.cpu_s;
            total.sent_bytes += spent.sent_bytes;
            total.peak_rss_bytes += spent.peak_rss_bytes;
        }
        operators
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.stop();
    }
}

impl State {
    fn kill(&mut self, nodes: &[Node], timeout: Duration) {
        let mut doomed: Vec<_> = nodes
            .iter()
            .filter_map(|node| self.running.remove_entry(node))
            .collect();
        for (_, process) in &mut doomed {
            process.measure(timeout);
        }
        for (_, process) in doomed.iter() {
            process.signal(Signal::KILL);
        }
        for (node, process) in doomed {
            self.spend(node, process.kill());
        }
    }

    fn spend(&mut self, node: Node, incarnation: Usage) {
        let spent = self.spent.entry(node).or_default();
        spent.cpu_s += incarnation.cpu_s;
        spent.sent_bytes += incarnation.sent_bytes;
        spent.peak_rss_bytes = spent.peak_rss_bytes.max(incarnation.peak_rss_bytes);
    }
}

/// Has a process of its own make a key, and learns only the public half.
pub fn make_key(launcher: &Launcher, file: &Path) -> Result<PublicKey> {
    let mut keygen = launcher(None, vec!["keygen".into(), "--out".into(), file.into()]);
    let output = keygen
        .stdin(Stdio::null())
        .output()
        .context("cannot run keygen")?;
    ensure!(
        output.status.success(),
        "keygen failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).parse()?)
}

/// Ends on Ctrl-C or SIGTERM. From this call on, neither ends the process by itself.
/// It needs a real runtime.
pub fn interruption() -> Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            biased;
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
