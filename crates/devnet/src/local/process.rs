//! One running node, and what it has cost.

use crate::report::Usage;
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::File,
    io::{self, BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};
use wait4::{ResUse, Wait4};

/// Set by a supervisor in its nodes' environment.
pub const SUPERVISED: &str = "BULKHEAD_SUPERVISED";

/// Ties a node to the thread that starts it, so that it never outlives that.
pub fn supervise(node: &mut Command) -> &mut Command {
    // In a group of its own, a node does not get the terminal's Ctrl-C. We do, and stop it.
    node.env(SUPERVISED, "1")
        .process_group(0)
        .stdin(Stdio::piped())
}

/// Starts processes from a thread that lives as long as this does, since the kernel ends a
/// supervised node when the *thread* that started it ends.
pub(super) struct Spawner(mpsc::Sender<(Command, mpsc::Sender<io::Result<Child>>)>);

impl Spawner {
    pub fn new() -> Self {
        let (orders, queue) = mpsc::channel::<(Command, mpsc::Sender<_>)>();
        thread::spawn(move || {
            for (mut command, to) in queue {
                drop(to.send(command.spawn()));
            }
        });
        Self(orders)
    }

    pub fn start(&self, mut command: Command, log: &Path) -> Result<Process> {
        let log = File::options().create(true).append(true).open(log)?;
        supervise(&mut command).stdout(Stdio::piped()).stderr(log);
        let (to, started) = mpsc::channel();
        self.0.send((command, to)).ok();
        let mut child = started.recv()??;

        let output = child.stdout.take().context("no output")?;
        let (answer, answers) = mpsc::channel();
        let counts = BufReader::new(output)
            .lines()
            .map_while(Result::ok)
            .filter_map(|it| it.parse().ok());
        thread::spawn(move || {
            for count in counts {
                answer.send(count).ok();
            }
        });
        Ok(Process {
            child,
            answers,
            unanswered: 0,
            usage: Usage::default(),
        })
    }
}

pub(super) struct Process {
    child: Child,
    /// How many bytes it has sent, each time that it is asked.
    answers: mpsc::Receiver<u64>,
    unanswered: usize,
    usage: Usage,
}

impl Process {
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).ok();
    }

    /// Brings up to date the figures that would die with the process.
    pub fn measure(&mut self, timeout: Duration) {
        // A paused node reads nothing. The limit keeps its pipe from filling, which would block us.
        if self.unanswered < 16
            && let Some(input) = &mut self.child.stdin
            && input.write_all(b"\n").is_ok()
        {
            self.unanswered += 1;
        }
        while self.unanswered > 0
            && let Ok(sent_bytes) = self.answers.recv_timeout(timeout)
        {
            self.unanswered -= 1;
            self.usage.sent_bytes = sent_bytes;
        }
        if let Some(bytes) = self.peak_rss_bytes() {
            self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(bytes);
        }
    }

    /// Linux counts our own memory at the time of the fork into the figure that `wait4` gives, but
    /// not into this.
    fn peak_rss_bytes(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.id())).ok()?;
        let line = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))?;
        let kibibytes: u64 = line.trim_end_matches("kB").trim().parse().ok()?;
        Some(kibibytes * 1024)
    }

    /// Once this has given an answer, the process is gone and must not be used again.
    pub fn has_ended(&mut self) -> Option<(ExitStatus, Usage)> {
        let ended = self.child.try_wait4().ok()??;
        Some((ended.status, total(self.usage, &ended)))
    }

    pub fn kill(self) -> Usage {
        self.signal(Signal::KILL);
        self.child
            .wait4()
            .map_or(self.usage, |ended| total(self.usage, &ended))
    }
}

fn total(measured: Usage, ended: &ResUse) -> Usage {
    let peak_rss_bytes = if cfg!(target_os = "linux") {
        measured.peak_rss_bytes
    } else {
        ended.rusage.maxrss
    };
    Usage {
        cpu_s: (ended.rusage.utime + ended.rusage.stime).as_secs_f64(),
        peak_rss_bytes,
        ..measured
    }
}
