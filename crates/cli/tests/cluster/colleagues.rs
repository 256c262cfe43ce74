//! An agent's TLS port, as colleagues' programs and pages reach it.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, PageKey, close, plaintext, without_a_cluster},
    bulkhead, example, files_in,
};
use serde_json::{Value as Json, json};
use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::{Child, Command, Stdio},
};
use tempfile::TempDir;

fn share(agent: &Agent) -> Running {
    agent.serve(&mut bulkhead(
        "agent {} --listen 127.0.0.1:0",
        &[&agent.home],
    ))
}

struct Colleague<'a> {
    agent: &'a Agent,
    token: String,
}

impl<'a> Colleague<'a> {
    fn new(agent: &'a Agent, name: &str, read_only: bool) -> Self {
        let body = json!({"name": name, "read_only": read_only}).to_string();
        let issued = agent.ask("POST /v1/tokens", &body).1;
        let token = issued["token"].as_str().unwrap().into();
        Self { agent, token }
    }

    fn url(&self) -> String {
        self.agent.ask("GET /v1/tokens", "").1["url"]
            .as_str()
            .unwrap()
            .into()
    }

    /// It prints the answer, and then its status.
    fn curl(&self, request: &str, options: &[&str]) -> Child {
        let (method, path) = request.split_once(' ').unwrap();
        let mut curl = Command::new("curl");
        curl.args([
            "-s",
            "--noproxy",
            "*",
            "-w",
            "%{http_code}",
            "-X",
            method,
            "--cacert",
        ]);
        curl.arg(self.agent.home.join("agent.pem"));
        curl.args(["-H", &format!("Authorization: Bearer {}", self.token)]);
        curl.args(options).arg(self.url() + path);
        curl.stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn ask(&self, request: &str, body: &[u8]) -> (u16, Vec<u8>) {
        finish(self.curl(request, &["--data-binary", "@-"]), body)
    }

    fn page_key(&self) -> PageKey {
        let answer: Json = serde_json::from_slice(&self.ask("GET /channel-key", b"").1).unwrap();
        PageKey::new(answer["key"].as_str().unwrap())
    }

    /// The head of the answer inside.
    fn ask_as_page(&self, key: &PageKey, plaintext: Vec<u8>) -> Json {
        let message = key.encrypt(plaintext);
        let (status, answer) = self.ask("POST /", &message);
        assert_eq!(status, 200);
        key.decrypt(&message, answer).0
    }
}

fn finish(mut curl: Child, body: &[u8]) -> (u16, Vec<u8>) {
    curl.stdin.take().unwrap().write_all(body).unwrap();
    let mut answer = curl.wait_with_output().unwrap().stdout;
    let status = answer.split_off(answer.len() - 3);
    (str::from_utf8(&status).unwrap().parse().unwrap(), answer)
}

/// Reads what `curl -D -` prints, until the agent has sent a head that begins so.
fn await_head(curl: &mut Child, start: &str) {
    let mut lines = BufReader::new(curl.stdout.as_mut().unwrap())
        .lines()
        .map(Result::unwrap);
    assert!(lines.next().unwrap().starts_with(start));
    lines.find(String::is_empty).unwrap();
}

#[test]
fn a_token_gives_only_what_it_was_made_for() {
    let home = TempDir::new().unwrap();
    let agent = without_a_cluster(home.path());
    let running = share(&agent);
    let [writer, reader] =
        [("desk", false), ("books", true)].map(|(name, it)| Colleague::new(&agent, name, it));
    let stranger = Colleague {
        agent: &agent,
        token: "0".into(),
    };
    let statuses = |request: &str| [&stranger, &reader, &writer].map(|it| it.ask(request, b"{}").0);
    assert_eq!(statuses("GET /"), [200, 200, 200]);
    assert_eq!(statuses("GET /channel-key"), [401, 200, 200]);
    assert_eq!(statuses("GET /v1/status"), [401, 200, 200]);
    assert_eq!(statuses("PUT /v1/preferences"), [401, 403, 200]);
    assert_eq!(statuses("GET /v1/tokens"), [401, 403, 403]);
    assert_eq!(statuses("GET /v1/events"), [401, 200, 200]);
    for method in ["GET", "PUT", "DELETE"] {
        assert_eq!(statuses(&format!("{method} /v1/webhook")), [401, 403, 403]);
    }
    for request in [
        "GET /v1/account",
        "POST /v1/account/contact",
        "POST /v1/account/remove-devices",
        "POST /v1/account/new-code",
        "POST /v1/account/replace-code",
    ] {
        assert_eq!(statuses(request), [401, 403, 403]);
    }
    let from_elsewhere = writer.curl("GET /v1/status", &["-H", "Origin: https://other.example"]);
    assert_eq!(finish(from_elsewhere, b"").0, 403);

    // Inside its channel a token is no more than outside, and each has serials of its own.
    let inside = |request: &str, after: u64| {
        let ask = |it: &Colleague| it.ask_as_page(&it.page_key(), plaintext(request, after, "{}"));
        [&reader, &writer].map(|it| ask(it)["status"].clone())
    };
    assert_eq!(inside("GET /v1/preferences", 0), [200, 200]);
    assert_eq!(inside("GET /v1/tokens", 0), [403, 403]);
    assert_eq!(inside("PUT /v1/preferences", 1), [403, 200]);
    assert_eq!(inside("PUT /v1/preferences", 1), [409, 409]);
    let message = writer
        .page_key()
        .encrypt(plaintext("GET /v1/status", 0, ""));
    assert_eq!(reader.ask("POST /", &message).0, 400);

    // A token outlasts a restart, and a message does not.
    drop(running);
    let running = share(&agent);
    assert_eq!(statuses("GET /v1/status"), [401, 200, 200]);
    assert_eq!(writer.ask("POST /", &message).0, 400);

    // With another key, the folder is another party's.
    drop(running);
    let key = home.path().join("identity.key");
    let own_key = fs::read(&key).unwrap();
    fs::copy(home.path().join("0.key"), &key).unwrap();
    let running = share(&agent);
    assert_eq!(statuses("GET /v1/status"), [401, 401, 401]);

    drop(running);
    fs::write(&key, own_key).unwrap();
    let mut files = files_in(home.path());
    // The page's script has that word too.
    files.retain(|it| {
        let has_word = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains("read_only");
        is_of_tokens(it) && fs::read(it).is_ok_and(has_word)
    });
    crate::agent::edit(&files[0], r#""read_only":true"#, r#""read_only":null"#);
    let refusal = bulkhead("agent {}", &[&agent.home]).fails();
    assert!(
        refusal.contains("-state-") && refusal.contains("damaged"),
        "{refusal}"
    );
}

fn is_of_tokens(file: &std::path::Path) -> bool {
    file.to_string_lossy().contains("-state-") || file.ends_with("tokens-in-force.json")
}

#[test]
fn no_backup_brings_a_revoked_token_back() {
    let home = TempDir::new().unwrap();
    let agent = without_a_cluster(home.path());
    let running = share(&agent);
    let both = ["stays", "leaves"].map(|name| Colleague::new(&agent, name, false));
    let statuses = || both.each_ref().map(|it| it.ask("GET /v1/status", b"").0);
    let mut files = files_in(home.path());
    files.retain(|it| is_of_tokens(it));
    let backup = Vec::from_iter(files.iter().map(|it| (it, fs::read(it).unwrap())));
    let restore = |part: &str| {
        for (file, bytes) in &backup {
            if file.to_str().unwrap().contains(part) {
                fs::write(file, bytes).unwrap();
            }
        }
    };
    assert_eq!(statuses(), [200, 200]);
    assert_eq!(agent.ask("DELETE /v1/tokens/leaves", "").0, 200);

    drop(running);
    restore("-state-");
    let running = share(&agent);
    assert_eq!(statuses(), [200, 401]);

    drop(running);
    restore("");
    let running = share(&agent);
    assert_eq!(statuses(), [401, 401]);
    assert_eq!(agent.ask("POST /v1/tokens/stays/resume", "").0, 200);
    drop(running);
    let _running = share(&agent);
    assert_eq!(statuses(), [200, 401]);
    let held = &agent.ask("GET /v1/tokens", "").1["held"];
    assert_eq!(*held, json!([{"name": "leaves", "read_only": false}]));
}

/// Finding 2111. A snapshot of the file system keeps each file's identity, so the folder cannot notice it.
#[test]
fn no_snapshot_brings_a_revoked_token_back() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let _operators = Running::up(bulkhead("up {} {}", &[&folder.path(), &example("lane")]));
    let agent = Agent::at(folder.path().join("bidders/carrier-0"));
    let running = share(&agent);
    let both = ["stays", "leaves"].map(|name| Colleague::new(&agent, name, false));
    let statuses = || both.each_ref().map(|it| it.ask("GET /v1/status", b"").0);
    close(folder.path(), "lane");
    agent.until("/v1/rounds/0/results", |it| it[0].is_object());
    assert_eq!(statuses(), [200, 200]);
    drop(running);

    // The files are put aside and come back as they were, while copies serve in their place.
    let snapshot = folder.path().join("snapshot");
    fs::rename(&agent.home, &snapshot).unwrap();
    let mut copy = Command::new("cp");
    copy.arg("-a").args([&snapshot, &agent.home]).succeeds();
    let running = share(&agent);
    assert_eq!(agent.ask("DELETE /v1/tokens/leaves", "").0, 200);
    // A tombstone that is late for one round goes into the next.
    for round in 1..3 {
        close(folder.path(), "lane");
        agent.until(&format!("/v1/rounds/{round}/results"), |it| {
            it[0].is_object()
        });
    }
    drop(running);
    for _ in 0..3 {
        close(folder.path(), "lane");
    }
    fs::remove_dir_all(&agent.home).unwrap();
    fs::rename(&snapshot, &agent.home).unwrap();

    // The first that the agent hears may be from the colleague who has left.
    let _running = share(&agent);
    assert_eq!(
        both[1].ask("GET /v1/status", b"").0,
        401,
        "the revoked token works"
    );
    assert_eq!(statuses(), [200, 401]);
}

/// Backs the tokens' files up with `cp`, revokes a token, and restores them.
fn assert_stays_revoked(options: &str, is_of_previous_release: bool) {
    let home = TempDir::new().unwrap();
    let backup = TempDir::new().unwrap();
    let agent = without_a_cluster(home.path());
    let running = share(&agent);
    let colleague = Colleague::new(&agent, "leaves", false);
    let status = || colleague.ask("GET /v1/status", b"").0;
    drop(running);
    let running = share(&agent);
    assert_eq!(status(), 200);
    let mut files = files_in(home.path());
    files.retain(|it| is_of_tokens(it));
    Command::new("cp")
        .arg(options)
        .args(&files)
        .arg(backup.path())
        .succeeds();
    assert_eq!(agent.ask("DELETE /v1/tokens/leaves", "").0, 200);

    drop(running);
    for file in &files {
        fs::rename(backup.path().join(file.file_name().unwrap()), file).unwrap();
        if is_of_previous_release && file.ends_with("tokens-in-force.json") {
            fs::remove_file(file).unwrap();
        }
    }
    let _running = share(&agent);
    assert_eq!(status(), 401, "the revoked token works");
    // A hard link to a journal has had the revocation too, so nothing is left to resume.
    let expected = if options == "-l" {
        (404, 401)
    } else {
        (200, 200)
    };
    assert_eq!(
        (agent.ask("POST /v1/tokens/leaves/resume", "").0, status()),
        expected
    );
}

#[test]
fn a_backup_by_hard_links_brings_no_revoked_token_back() {
    assert_stays_revoked("-l", false);
}

#[test]
fn a_backup_of_the_previous_release_that_keeps_times_brings_no_revoked_token_back() {
    assert_stays_revoked("-p", true);
}

#[test]
fn a_backup_of_the_previous_release_that_keeps_no_times_brings_no_revoked_token_back() {
    assert_stays_revoked("-f", true);
}

#[test]
fn silent_connections_close_no_colleagues_stream() {
    const BEYOND_THE_BOUND: usize = 600;
    let home = TempDir::new().unwrap();
    let agent = without_a_cluster(home.path());
    let _running = share(&agent);
    let colleague = Colleague::new(&agent, "desk", true);
    let mut stream = colleague.curl("GET /v1/awards/stream?after=0", &["-N", "-D", "-"]);
    await_head(&mut stream, "HTTP/1.1 200");

    let address = colleague.url().replace("https://", "");
    let mut silent = [(); BEYOND_THE_BOUND].map(|()| TcpStream::connect(&address).unwrap());
    assert_eq!(
        silent[0].read(&mut [0]).unwrap_or(0),
        0,
        "the oldest is closed"
    );
    assert_eq!(colleague.ask("GET /v1/status", b"").0, 200);

    // A stream that is ended in good order was open until then.
    assert_eq!(agent.ask("DELETE /v1/tokens/desk", "").0, 200);
    let output = stream.wait_with_output().unwrap();
    assert!(
        output.status.success(),
        "the stream was cut: {}",
        output.status
    );
}

#[test]
fn colleagues_requests_keep_their_order_too() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = Running::up(bulkhead("up {} {}", &[&cluster.path(), &example("lane")]));
    let agent = Agent::at(cluster.path().join("bidders/shipper-0"));
    let _running = share(&agent);
    let colleague = Colleague::new(&agent, "desk", false);
    let place = "/v1/loads/7?wait_ms=300000";
    let load = r#"{"parameters": {"miles": 5}}"#;
    let withdraw = || assert_eq!(agent.ask(&format!("DELETE {place}"), "").0, 202);
    assert_eq!(agent.ask(&format!("PUT {place}"), load).0, 200);

    // A program's body comes after the owner's withdrawal.
    let options = ["-D", "-", "-N", "-T", "-", "-H", "Expect: 100-continue"];
    let mut slow = colleague.curl(&format!("PUT {place}"), &options);
    await_head(&mut slow, "HTTP/1.1 100");
    withdraw();
    assert_eq!(finish(slow, load.as_bytes()).0, 409);

    // So does a click that was made before it.
    let key = colleague.page_key();
    let hear = || colleague.ask_as_page(&key, plaintext("GET /v1/status", 0, ""))["serial"].clone();
    let click = |heard: Json| {
        let head = json!({
            "method": "PUT", "path": place, "content_type": "application/json", "after": hear(),
            "click": {"page": 1, "heard": heard},
        });
        colleague.ask_as_page(&key, format!("{head}\n{load}").into())["status"].clone()
    };
    let heard = hear();
    withdraw();
    assert_eq!(click(heard), 409);
    assert_eq!(agent.ask("GET /v1/loads/7", "").1["cancel_requested"], true);
    assert_eq!(click(hear()), 200);
}
