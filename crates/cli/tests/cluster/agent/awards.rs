//! Any folder of a party learns from the exchange all that the party has won or awarded.

mod resuming;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example, files_in,
};
use serde_json::{Value as Json, json};
use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
};
use tempfile::TempDir;

/// A cluster that runs `lane`. Trading goes through the commands, so no agent need run.
struct Market {
    shipper: Agent,
    carrier: Agent,
    cluster: PathBuf,
    _operators: Running,
    _folder: TempDir,
    _turn: Turn,
}

fn bidder(agent: &Agent, words: &str) -> String {
    bulkhead(&format!("bidder {{}} {words}"), &[&agent.home]).succeeds()
}

/// One field of each item of a list. The first answer must have them all, unless it is a refusal.
fn column(agent: &Agent, path: &str, field: &str) -> Json {
    let all = agent.until(path, |_| true);
    let cells = all.as_array().unwrap().iter();
    cells.map(|it| it.pointer(field).unwrap().clone()).collect()
}

impl Market {
    fn open() -> Self {
        let turn = Turn::take();
        let folder = TempDir::new().unwrap();
        let cluster = folder.path().join("cluster");
        let agent = |party| Agent::at(cluster.join("bidders").join(party));
        Self {
            _operators: Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")])),
            shipper: agent("shipper-0"),
            carrier: agent("carrier-0"),
            cluster,
            _folder: folder,
            _turn: turn,
        }
    }

    fn post(&self, round: u64, reference: u64) {
        let words = format!(r#"post {reference} {{"miles":100}} --round {round}"#);
        bidder(&self.shipper, &words);
    }

    /// The round must be open, with its postings listed.
    fn deal(&self, round: u64, auction: u32) {
        bidder(&self.shipper, &format!("postings --round {round}"));
        for (agent, input, value) in [
            (
                &self.shipper,
                "terms",
                json!({"reserve": 900, "max_transit": 48}),
            ),
            (
                &self.carrier,
                "offers",
                json!({"linehaul": 500, "fuel": 0, "transit": 4}),
            ),
        ] {
            bidder(
                agent,
                &format!("--round {round} bid {input} {auction} {value}"),
            );
        }
    }

    /// The carrier wins the load with reference 7 in round 1, and no agent has seen that.
    fn with_an_award() -> Self {
        let market = Self::open();
        market.post(1, 7);
        market.close("lane", 1);
        market.deal(1, 0);
        market.close("lane", 1);
        market
    }

    fn admin(&self, words: &str) -> Command {
        bulkhead(
            &format!("admin --cluster {{}} {words}"),
            &[&self.cluster.join("cluster.toml")],
        )
    }

    /// It begins with the first round that is not open.
    fn begin_successor(&self, name: &str) {
        self.admin(&format!("succeed lane --name {name} --begin"))
            .arg(example("lane"))
            .succeeds();
    }

    fn configure(&self, agent: &Agent, deployment: &str) {
        let file = self.cluster.join("cluster.toml");
        bulkhead(
            "bidder {} init --cluster {} --deployment {}",
            &[&agent.home, &file, &deployment],
        )
        .succeeds();
    }

    fn close(&self, deployment: &str, rounds: u64) {
        (0..rounds).for_each(|_| close(&self.cluster, deployment));
    }
}

#[test]
fn an_award_has_its_reference_long_after_the_ledger_has_forgotten_the_listing() {
    let market = Market::open();
    // All have the same parameters.
    for reference in [500, 501, 502, 503] {
        market.post(1, reference);
    }
    bidder(&market.shipper, "unpost 501 --round 1");
    market.close("lane", 1);
    market.deal(1, 1);
    market.close("lane", 8);
    let _agent = market.shipper.start();
    let awards = market.shipper.until("/v1/awards", |it| it[0].is_object());
    assert_eq!(awards[0]["reference"], 502);
    assert_eq!(
        column(&market.shipper, "/v1/rounds/1/postings", "/outcome/fate"),
        json!(["listed", "withdrawn", "listed", "listed"])
    );
}

#[test]
fn the_command_for_results_takes_no_award_from_the_agent() {
    let market = Market::open();
    let running = market.carrier.start();
    assert_eq!(column(&market.carrier, "/v1/awards", ""), json!([]));
    drop(running);
    market.post(1, 7);
    market.close("lane", 1);
    market.deal(1, 0);
    market.close("lane", 1);
    while !bidder(&market.carrier, "results").contains("winner") {}
    let _running = market.carrier.start();
    assert_eq!(column(&market.carrier, "/v1/awards", "/round"), json!([1]));
    assert_eq!(
        column(&market.carrier, "/v1/events", "/type"),
        json!(["award.made"])
    );
}

#[test]
fn an_empty_folder_learns_the_awards_of_every_version_whichever_it_is_set_up_for() {
    let market = Market::with_an_award();
    market.begin_successor("lane-2");
    let agents = [&market.shipper, &market.carrier];
    market.close("lane", 2);
    market.post(5, 8);
    market.close("lane-2", 1);
    market.deal(5, 0);
    market.close("lane-2", 1);

    for (agent, references) in agents.into_iter().zip([json!([7, 8]), json!([null, null])]) {
        let sorted = |path, field| {
            let mut cells = column(agent, path, field);
            cells.as_array_mut().unwrap().sort_by_key(Json::to_string);
            cells
        };
        let [old, new] = ["lane", "lane-2"].map(|deployment| {
            market.configure(agent, deployment);
            agent.lose_folder();
            let _running = agent.start();
            assert_eq!(
                sorted("/v1/awards", "/deployment"),
                json!(["lane", "lane-2"])
            );
            assert_eq!(sorted("/v1/awards", "/reference"), references);
            assert_eq!(agent.ask("GET /v1/status", "").1["deployment"], "lane-2");
            sorted("/v1/events", "/key")
        });
        assert!(old == new && old[1].is_string(), "{old} {new}");
    }
}

#[test]
fn an_award_can_be_proved_after_the_folder_is_set_up_for_a_successor() {
    let market = Market::with_an_award();
    market.begin_successor("lane-2");
    market.close("lane", 2);
    market.configure(&market.carrier, "lane-2");
    let _agent = market.carrier.start();
    let awards = market.carrier.until("/v1/awards", |it| it[0].is_object());
    let path = format!("/v1/awards/{}/proof", awards[0]["id"]);
    let proof = market.carrier.until(&path, |_| true);
    let file = market.carrier.home.join("proof.json");
    fs::write(&file, proof.to_string()).unwrap();
    let cluster = market.cluster.join("cluster.toml");
    bulkhead("verify {} --cluster {}", &[&file, &cluster]).succeeds();
}

#[test]
fn an_empty_folder_does_not_say_that_nothing_was_won_while_no_operator_answers() {
    let folder = TempDir::new().unwrap();
    let agent = super::without_a_cluster(folder.path());
    let _running = agent.start();
    assert_eq!(agent.ask("GET /v1/awards", "").0, 503);
    assert_eq!(
        agent.ask("GET /v1/awards?unchecked=true", ""),
        (200, json!([]))
    );
    assert_eq!(agent.ask("GET /v1/status", "").1["has_all_awards"], false);
}

#[test]
fn any_file_of_awards_or_their_events_is_made_again_if_it_is_damaged_or_gone() {
    let market = Market::with_an_award();
    let lists = || {
        let _running = market.shipper.start();
        let references = column(&market.shipper, "/v1/awards", "/reference");
        let fields = [
            "/id",
            "/key",
            "/data/id",
            "/data/reference",
            "/data/outputs",
        ];
        (
            references,
            fields.map(|it| column(&market.shipper, "/v1/events", it)),
        )
    };
    let before = lists();
    assert_eq!((&before.0, &before.1[0]), (&json!([7]), &json!([1])));
    let mut files = files_in(&market.shipper.home);
    files.retain(|it| {
        ["awards", "events"]
            .iter()
            .any(|name| it.with_file_name("").ends_with(name))
    });
    assert!(files.len() >= 2);
    for file in files {
        fs::write(&file, "torn").unwrap();
        assert_eq!(lists(), before, "{file:?} is damaged");
        fs::remove_file(&file).unwrap();
        assert_eq!(lists(), before, "{file:?} is gone");
    }
}

#[test]
fn a_reader_of_results_skips_no_round_of_any_version() {
    let market = Market::open();
    for name in ["lane-2", "lane-3"] {
        market.begin_successor(name);
        market.close("lane", 3);
    }
    market.configure(&market.carrier, "lane-3");
    let _running = market.carrier.start();
    let rest = market
        .carrier
        .events("/v1/results", "\r\nLast-Event-ID: 0-0");
    assert!(rest.take(5).map(|it| it["round"].clone()).eq(1..6));
}

#[test]
fn a_copy_that_took_the_awards_and_events_before_a_result_and_the_rest_after_it_heals() {
    let market = Market::with_an_award();
    let agent = &market.carrier;
    for _ in 0..2 {
        let running = agent.start();
        assert_eq!(column(agent, "/v1/awards", "/round"), json!([1]));
        assert_eq!(column(agent, "/v1/events", "/type"), json!(["award.made"]));
        drop(running);
        for file in files_in(&agent.home) {
            let name = file.file_name().unwrap().to_string_lossy();
            if name.starts_with("1-1-") || name == "index.jsonl" {
                fs::remove_file(file).unwrap();
            }
        }
    }
}

#[test]
fn a_webhook_reaches_a_receiver_that_has_only_tls_1_2() {
    const RECEIVER: &str = "
import http.server, ssl
class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers['content-length']))
        self.send_response(204)
        self.end_headers()
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.maximum_version = ssl.TLSVersion.TLSv1_2
tls.load_cert_chain('receiver.pem', 'receiver.key')
server = http.server.HTTPServer(('127.0.0.1', 0), Receiver)
server.socket = tls.wrap_socket(server.socket, server_side=True)
print(server.server_port, flush=True)
server.serve_forever()";
    let market = Market::with_an_award();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let certificate = market.cluster.join("receiver.pem");
    fs::write(&certificate, identity.cert.pem()).unwrap();
    fs::write(
        certificate.with_extension("key"),
        identity.signing_key.serialize_pem(),
    )
    .unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", RECEIVER]).current_dir(&market.cluster);
    let mut receiver = Running(python.stdout(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(receiver.0.stdout.take().unwrap()).lines();
    let url = format!("https://127.0.0.1:{}/", said.next().unwrap().unwrap());

    let agent = &market.carrier;
    let _running =
        agent.serve(bulkhead("agent {}", &[&agent.home]).env("SSL_CERT_FILE", certificate));
    assert_eq!(
        agent
            .ask(
                "PUT /v1/webhook",
                &json!({"url": url, "after": 0}).to_string()
            )
            .0,
        200
    );
    let webhook = agent.until("/v1/webhook", |it| {
        it["delivered"] == 1 || it["failure"].is_string()
    });
    assert_eq!(webhook["failure"], Json::Null);
}
