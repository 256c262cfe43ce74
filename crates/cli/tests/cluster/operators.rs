//! Setting operators up with `bulkhead operator`, each with keys of its own.

use crate::{Expect, Running, Turn, bulkhead, documents::blocks, example};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

/// A folder in which operator N has run `init` for `op-N`.
struct Operators {
    folder: TempDir,
    first_port: u16,
}

impl Operators {
    /// Ports below 10,000 are no other test's by chance.
    fn init(count: u16, first_port: u16) -> Self {
        let folder = TempDir::new().unwrap();
        let operators = Self { folder, first_port };
        for number in 0..count {
            operators.run(&operators.init_words(number)).succeeds();
        }
        operators
    }

    fn init_words(&self, number: u16) -> String {
        let port = self.first_port + 2 * number;
        format!("operator init op-{number} --host 127.0.0.1 --port {port}")
    }

    fn run(&self, words: &str) -> Command {
        let mut command = bulkhead(words, &[]);
        command.current_dir(self.folder.path());
        command
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn join(&self, number: u16, cards: &[u16]) -> Command {
        let mut command = self.run(&format!("operator join op-{number}"));
        command.args(cards.iter().map(|other| card(*other)));
        command
    }

    fn join_all_four(&self) {
        for number in 0..4 {
            let mut join = self.join(number, &[0, 1, 2, 3]);
            join.args(["--operators", "4"]).succeeds();
        }
    }

    fn start(&self, words: &str) -> Running {
        let mut start = self.run(&format!("operator start {words}"));
        Running(start.stderr(Stdio::null()).spawn().unwrap())
    }

    fn await_status(&self, number: u16, is_so: impl Fn(&str) -> bool) {
        let words = format!("status --cluster op-{number}/cluster.toml");
        until(&words, || {
            let status = self.run(&words).output().unwrap();
            status.status.success() && is_so(&String::from_utf8_lossy(&status.stdout))
        });
    }
}

fn card(number: u16) -> String {
    format!("op-{number}/127.0.0.1.card")
}

fn until(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "never came true: {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

/// A `start` that fails to refuse would run for ever, so this ends it.
#[track_caller]
fn refuses(command: Command, reason: &str) -> String {
    let mut bounded = Command::new("timeout");
    bounded.arg("120").arg(command.get_program());
    bounded.args(command.get_args());
    let folder = command.get_current_dir().unwrap();
    let said = bounded.current_dir(folder).fails();
    assert!(said.contains(reason), "{said}");
    said
}

fn fingerprint(mut join: Command) -> String {
    let printed = join.succeeds();
    let line = printed.lines().find(|it| it.starts_with("fingerprint"));
    line.unwrap().into()
}

fn children_of(parent: &Running) -> Vec<Pid> {
    let id = parent.0.id();
    let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
    let ids = children.split_whitespace().map(|it| it.parse().unwrap());
    ids.filter_map(Pid::from_raw).collect()
}

/// Gives the exit code.
fn stop(mut start: Running) -> Option<i32> {
    kill_process(Pid::from_child(&start.0), Signal::TERM).unwrap();
    start.0.wait().unwrap().code()
}

#[test]
fn the_rehearsal_in_the_runbook_works() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let examples = example("lane").with_file_name("");
    std::os::unix::fs::symlink(examples, folder.path().join("examples")).unwrap();
    let (_, _, rehearsal) = blocks(RUNBOOK).find(|it| it.0 == "bash").unwrap();
    let script = format!("set -e; trap 'kill $(jobs -p); wait' EXIT\n{rehearsal}");
    let programs = Path::new(env!("CARGO_BIN_EXE_bulkhead")).with_file_name("");
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("timeout");
    shell.args(["300", "bash", "-c", &script]).env("PATH", path);
    let printed = shell.current_dir(folder.path()).succeeds();
    assert_eq!(printed.matches("admitted 2").count(), 5, "{printed}");
    // Each administrator speaks for its own operator alone.
    assert!(printed.contains("operator-0: ready") && !printed.contains("operator-1: "));
}

#[test]
fn the_same_cards_give_the_same_file_however_they_were_saved() {
    let operators = Operators::init(8, 9600);
    let first = fingerprint(operators.join(0, &[1, 2, 3, 4, 5, 6]));
    assert_eq!(fingerprint(operators.join(0, &[1, 2, 3, 4, 5, 6])), first);

    let from_windows = format!(
        "\u{feff}{}\r\n",
        operators.read(&card(2)).replace('\n', "\r\n")
    );
    fs::write(operators.path("saved (1).txt"), from_windows).unwrap();
    let mut join = operators.join(3, &[6, 5, 4, 3, 1, 0, 0]);
    join.arg("saved (1).txt");
    assert_eq!(fingerprint(join), first);
    assert_eq!(
        operators.read("op-3/server/cluster.toml"),
        operators.read("op-0/cluster.toml")
    );

    // A stranger's card in the place of operator 6's.
    assert_ne!(fingerprint(operators.join(1, &[0, 2, 3, 4, 5, 7])), first);
    refuses(operators.join(1, &[0, 2, 3, 4, 5, 6]), "is there already");
}

#[test]
fn join_refuses_cards_that_are_missing_changed_or_in_conflict() {
    let operators = Operators::init(7, 9600);
    refuses(
        operators.join(0, &[1, 2, 3, 4, 5]),
        "needs 7 cards, with yours, and these are 6",
    );
    refuses(operators.join(0, &[1, 2, 3]), "add --operators 4");
    refuses(operators.join(0, &[9]), "cannot read op-9");
    refuses(operators.join(9, &[1]), "is not a folder that");
    let with = |file: &str| {
        let mut join = operators.join(0, &[1, 2, 3, 4, 5]);
        join.arg(file);
        join
    };

    let said = refuses(with("op-0/root.key"), "is not a card");
    assert!(!said.contains(&operators.read("op-0/root.key")[..8]));

    let changed = operators.read(&card(6)).replace(":9612", ":9614");
    fs::write(operators.path("changed.card"), changed).unwrap();
    refuses(with("changed.card"), "has been changed");

    let twin = "operator init twin --host 127.0.0.1 --port 9601";
    operators.run(twin).succeeds();
    refuses(
        with("twin/127.0.0.1.card"),
        "both have the address 127.0.0.1:9601",
    );

    let root = operators.run("keygen --show op-0/root.key").succeeds();
    let copier = format!(
        "operator init copier --host 127.0.0.2 --root {}",
        root.trim()
    );
    operators.run(&copier).succeeds();
    assert!(!operators.path("copier/root.key").exists());
    refuses(with("copier/127.0.0.2.card"), "both have the key");

    fs::copy(operators.path(&card(6)), operators.path(&card(0))).unwrap();
    refuses(with(&card(6)), "has no card of yours");
    assert!(!operators.path("op-0/cluster.toml").exists());
}

#[test]
fn a_repeated_init_keeps_the_keys_and_the_edits() {
    let operators = Operators::init(1, 9600);
    let configuration = operators.path("op-0/server/operator.toml");
    let edited = operators.read("op-0/server/operator.toml") + "# Ours.\n";
    fs::write(&configuration, edited).unwrap();
    let names = [
        "admin.key",
        "127.0.0.1.card",
        "server/identity.key",
        "server/operator.toml",
    ];
    let read_all = || names.map(|name| operators.read(&format!("op-0/{name}")));
    let before = read_all();
    fs::rename(
        operators.path("op-0/root.key"),
        operators.path("offline.key"),
    )
    .unwrap();
    operators.run(&operators.init_words(0)).succeeds();
    assert_eq!(read_all(), before);

    let elsewhere = "operator init op-0 --host a.example --disk 1TiB";
    refuses(operators.run(elsewhere), "with other addresses or sizes");
    fs::remove_file(configuration).unwrap();
    refuses(
        operators.run("operator init op-0 --host a.example"),
        "--disk",
    );
    operators.run(elsewhere).succeeds();
    let new = operators.read("op-0/a.example.card");
    for key in ["offline.key", "op-0/server/identity.key"] {
        let public = operators.run(&format!("keygen --show {key}")).succeeds();
        assert!(new.contains(public.trim()));
    }
    assert!(!operators.path("op-0/root.key").exists() && !operators.path(&card(0)).exists());
}

#[test]
fn start_says_what_is_missing_and_makes_folders_only_once() {
    let operators = Operators::init(4, 9620);
    let start = |more: &str| operators.run(&format!("operator start op-0/server{more}"));
    refuses(
        operators.run("operator start op-0"),
        "Name the folder `server`",
    );
    refuses(start(""), "Run `bulkhead operator join`");
    operators.join_all_four();
    refuses(start(" --host b.example"), "Your hosts are 127.0.0.1");

    let ports = [9620, 9621].map(|port| TcpListener::bind(("127.0.0.1", port)).unwrap());
    refuses(start(""), "no node can start");
    drop(ports);

    // As when the disk has failed to mount.
    for node in ["control", "worker-0"] {
        fs::remove_dir_all(operators.path("op-0/server").join(node)).unwrap();
    }
    refuses(start(""), "Mount its disk");
    assert!(!operators.path("op-0/server/control").exists());

    let key = operators.path("op-0/server/identity.key");
    fs::copy(operators.path("op-0/admin.key"), key).unwrap();
    refuses(start(""), "is the key of no operator");
}

#[test]
fn start_prepares_only_its_own_host_and_only_on_a_disk_that_is_large_enough() {
    let operators = Operators::init(3, 9600);
    let init = "operator init op-3 --host a1.example,a2.example --disk 900000TiB --memory 1MiB";
    operators.run(init).succeeds();
    let mut join = operators.join(3, &[0, 1, 2]);
    join.args(["--operators", "4"]).succeeds();
    let prepare =
        |more: &str| operators.run(&format!("operator start op-3/server --prepare{more}"));
    refuses(
        prepare(""),
        "which of your hosts this is: a1.example, a2.example",
    );
    refuses(prepare(" --host a2.example"), "lower `disk_mib`");

    let file = "op-3/server/operator.toml";
    let lowered = operators.read(file).replace("943718400000", "1");
    fs::write(operators.path(file), lowered).unwrap();
    assert_eq!(
        prepare(" --host a2.example").succeeds(),
        format!("bulkhead worker --index 1 --config {file}\n")
    );
    assert!(!operators.path("op-3/server/control").exists());
}

#[test]
fn started_nodes_come_back_after_a_kill_and_on_a_new_machine() {
    let _turn = Turn::take();
    let operators = Operators::init(4, 9640);
    operators.join_all_four();
    for machine in ["new", "newer"] {
        let mut copy = Command::new("cp");
        copy.args(["-r", "op-3/server", machine]);
        copy.current_dir(operators.folder.path()).succeeds();
    }
    let mut started = Vec::from_iter((0..4).map(|it| operators.start(&format!("op-{it}/server"))));
    operators.await_status(3, |status| status.contains("control #1, 127.0.0.1:9647 #1"));
    refuses(
        operators.run("operator start op-3/server"),
        "running already",
    );

    let old = started.pop().unwrap();
    let killed = children_of(&old);
    for node in &killed {
        kill_process(*node, Signal::KILL).unwrap();
    }
    until("both nodes run again", || {
        let running = children_of(&old);
        running.len() == 2 && running.iter().all(|it| !killed.contains(it))
    });
    operators.await_status(3, |_| true);
    assert_eq!(stop(old), Some(0));

    let new = operators.start("new --replaces 1");
    operators.await_status(3, |status| status.contains("control #2, 127.0.0.1:9647 #2"));
    stop(new);
    // The same command again replaces nothing.
    let new = operators.start("new --replaces 1");
    operators.await_status(3, |status| status.contains("control #2, 127.0.0.1:9647 #2"));
    stop(new);

    // Neither the old machine, nor a new one that names no number, takes the place of that one.
    for machine in ["op-3/server", "newer"] {
        let log = fs::File::create(operators.path("log")).unwrap();
        let mut start = operators.run(&format!("operator start {machine}"));
        let start = Running(start.stderr(log).spawn().unwrap());
        let replaced = "127.0.0.1:9646 has been replaced";
        until(machine, || operators.read("log").contains(replaced));
        stop(start);
    }
    // One more command mends that, though the worker has not yet heard that it is replaced.
    let _newer = operators.start("newer --replaces 2");
    operators.await_status(3, |status| status.contains("control #3, 127.0.0.1:9647 #3"));
}
