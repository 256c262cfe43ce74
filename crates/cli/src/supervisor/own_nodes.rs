//! Keeps the nodes on one of an operator's hosts running, for `bulkhead operator start`.

use super::{CHECK_EVERY, CHECKS_TO_START};
use crate::node::{AllRetired, RETIRED};
use anyhow::{Context, Result, bail};
use bulkhead_devnet::local::{interruption, supervise};
use bulkhead_host::{Runtime, Threads};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    ffi::OsString,
    fmt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

/// A node that keeps ending is started less and less often, but never given up on.
const PAUSE_MAX: Duration = Duration::from_secs(30);

pub struct OwnNode {
    pub address: String,
    pub configuration: PathBuf,
    /// `None` for the control node.
    pub worker: Option<usize>,
}

impl OwnNode {
    fn arguments(&self) -> Vec<OsString> {
        let mut words: Vec<OsString> = match self.worker {
            None => vec!["control".into()],
            Some(index) => vec!["worker".into(), "--index".into(), index.to_string().into()],
        };
        words.extend(["--config".into(), self.configuration.clone().into()]);
        words
    }
}

/// Its command.
impl fmt::Display for OwnNode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let words = self.arguments().join(" ".as_ref());
        write!(f, "bulkhead {}", words.display())
    }
}

enum State {
    Due(Instant),
    Running { process: Child, checks: u32 },
    Retired,
}

struct Watched {
    node: OwnNode,
    state: State,
    /// Before its next start.
    pause: Duration,
    /// It has ended with an error of its own, and has never been seen to run for a while.
    cannot_start: bool,
    has_run: bool,
}

/// Ends on Ctrl-C or SIGTERM. It fails only if no node can run, so that one node's trouble never stops
/// another. A node that has been replaced starts again only if `renew` gives it a new folder, and says so.
pub fn keep_running(nodes: Vec<OwnNode>, renew: impl Fn(&OwnNode) -> Result<bool>) -> Result<()> {
    let program = std::env::current_exe()?;
    let mut nodes = Vec::from_iter(nodes.into_iter().map(Watched::new));
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host_without_disk();
    let mut interruption = runtime.block_on(async { interruption().map(Box::pin) })?;
    loop {
        for node in &mut nodes {
            node.check(&program, &renew)?;
        }
        if nodes.iter().all(Watched::is_retired) {
            return Err(AllRetired.into());
        }
        if nodes.iter().all(|it| it.is_retired() || it.cannot_start) {
            bail!("no node can start, for the reasons above");
        }
        let pause = async { host.timeout(CHECK_EVERY, &mut interruption).await };
        if runtime.block_on(pause).is_some() {
            return Ok(());
        }
    }
}

impl Watched {
    fn new(node: OwnNode) -> Self {
        Self {
            node,
            state: State::Due(Instant::now()),
            pause: Duration::ZERO,
            cannot_start: false,
            has_run: false,
        }
    }

    fn is_retired(&self) -> bool {
        matches!(self.state, State::Retired)
    }

    fn check(&mut self, program: &Path, renew: impl Fn(&OwnNode) -> Result<bool>) -> Result<()> {
        if let State::Running { process, checks } = &mut self.state {
            let Some(status) = process.try_wait()? else {
                *checks = checks.saturating_add(1);
                if *checks >= CHECKS_TO_START {
                    self.has_run = true;
                    self.cannot_start = false;
                    self.pause = Duration::ZERO;
                }
                return Ok(());
            };
            let address = &self.node.address;
            if status.code() == Some(RETIRED.into()) {
                let is_renewed =
                    renew(&self.node).inspect_err(|error| tracing::error!("{error:#}"));
                if is_renewed.unwrap_or(false) {
                    self.state = State::Due(Instant::now());
                    return Ok(());
                }
                tracing::warn!(
                    "the node at {address} has been replaced, and stays stopped. If its error names \
                     --replaces, `bulkhead operator start` takes that option too"
                );
                self.state = State::Retired;
                return Ok(());
            }
            tracing::warn!("the node at {address} has ended ({status}), and is started again");
            self.cannot_start = !self.has_run && status.code().is_some_and(|code| code != 0);
            self.state = State::Due(Instant::now() + self.pause);
            self.pause = (self.pause * 2).clamp(CHECK_EVERY, PAUSE_MAX);
        } else if matches!(self.state, State::Due(time) if time <= Instant::now()) {
            let mut command = Command::new(program);
            supervise(command.args(self.node.arguments())).stdout(Stdio::null());
            let process = command.spawn().context("cannot start a node")?;
            self.state = State::Running { process, checks: 0 };
        }
        Ok(())
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        if let State::Running { process, .. } = &mut self.state {
            kill_process(Pid::from_child(process), Signal::TERM).ok();
            process.wait().ok();
        }
    }
}
