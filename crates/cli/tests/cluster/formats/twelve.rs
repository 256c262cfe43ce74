//! What the first release of format 12 stored opens whole, and goes on as it did under that release.

use crate::{
    Expect, Turn,
    agent::{Agent, next_delivery},
    disaster::forget_witnesses,
    files_in,
    refounding::{Site, killed_and_repeated},
};
use serde_json::{Value as Json, json};
use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    ops::Range,
    path::PathBuf,
    process::Command,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../verify/formats/12");
/// The shipper's webhook. The nodes' addresses are stored too, so whoever has this port may run a copy.
const RECEIVER: &str = "127.12.12.12:23799";

/// Waits until it has the port.
pub fn unpack(archive: &str, port: &str) -> (TcpListener, Site) {
    let prefix = format!("bulkhead-format-12-{archive}-");
    // Several tests take turns, so the port may be in use for longer than any step of one may take.
    let deadline = Instant::now() + Duration::from_secs(1_800);
    let receiver = loop {
        match TcpListener::bind(port) {
            Ok(receiver) => break receiver,
            Err(error) => assert!(Instant::now() < deadline, "{port}: {error}"),
        }
        thread::sleep(Duration::from_millis(100));
    };
    // Those of an earlier copy would show this one to be an old disk.
    forget_witnesses(&prefix);
    let folder = TempDir::with_prefix(&prefix).unwrap();
    Command::new("tar")
        .args(["-xf", &format!("{ARCHIVES}/{archive}.tar.xz")])
        .current_dir(&folder)
        .succeeds();
    (receiver, Site(folder))
}

/// These operators report, sign and finish. Gives the plan's hash.
pub fn migrate(site: &Site, operators: Range<u8>, run: fn(&mut Command)) -> String {
    for operator in operators.clone() {
        run(&mut site.step("report", operator));
    }
    let plans = Vec::from_iter(operators.clone().map(|it| site.step("plan", it).succeeds()));
    assert!(plans.iter().all(|plan| *plan == plans[0]), "{plans:?}");
    let hash = plans[0].split_whitespace().last().unwrap();
    for step in ["sign", "finish"] {
        for operator in operators.clone() {
            run(&mut site.step(&format!("{step} {hash}"), operator));
        }
    }
    hash.into()
}

/// A later release may add fields, and change none.
fn covers(new: &Json, old: &Json) -> bool {
    match (new, old) {
        (Json::Object(new), Json::Object(old)) => old
            .iter()
            .all(|(name, old)| new.get(name).is_some_and(|new| covers(new, old))),
        (Json::Array(new), Json::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| covers(new, old))
        }
        _ => new == old,
    }
}

/// Takes from an old answer what the changelog says has changed.
fn as_today(old: &mut Json) {
    if let Some(fields) = old.as_object_mut() {
        for gone in ["id", "void", "unread_round", "assumption"] {
            fields.remove(gone);
        }
        if let Some(reference) = fields.get_mut("reference").filter(|it| it.is_number()) {
            *reference = reference.to_string().into();
        }
        let facts = fields.get_mut("public_anyway").and_then(Json::as_array_mut);
        for fact in facts.into_iter().flatten() {
            let words = fact.as_str().unwrap();
            let words = words.replace("Who sent", "To operators and auditors: who sent");
            *fact = words
                .replace("Who is handed", "To them too: who is handed")
                .into();
        }
        // Such results are not kept, and any five operators may vouch for them now.
        if fields.get("auctions") == Some(&json!([])) {
            fields["proof"].as_object_mut().unwrap().remove("signers");
        }
        // It is a draft until the owner resumes it, but the exchange may have its last posting.
        if matches!(
            fields.get("state").and_then(Json::as_str),
            Some("waiting" | "open")
        ) {
            fields.retain(|name, _| ["reference", "parameters"].contains(&name.as_str()));
        }
    }
    match old {
        Json::Object(fields) => fields.values_mut().for_each(as_today),
        Json::Array(items) => items.iter_mut().for_each(as_today),
        _ => {}
    }
}

/// No cell of these files is quoted. Ids have changed, and a live load is a draft or has only its last run.
fn assert_has_rows(new: &str, old: &str) {
    fn rows(file: &str) -> Vec<BTreeMap<&str, &str>> {
        let mut lines = file
            .trim_start_matches('\u{feff}')
            .lines()
            .map(|it| it.split(','));
        let names = lines.next().unwrap();
        lines
            .map(|cells| names.clone().zip(cells).collect())
            .collect()
    }
    let new_rows = rows(new);
    for mut row in rows(old) {
        let is_live = matches!(row.get("state"), Some(&"waiting" | &"open"));
        let stays = |name: &str| {
            name.starts_with("parameters") || ["reference", "deployment"].contains(&name)
        };
        row.retain(|name, _| *name != "id" && (!is_live || stays(name)));
        let has_it =
            |new: &BTreeMap<_, _>| row.iter().all(|(name, cell)| new.get(name) == Some(cell));
        assert!(new_rows.iter().any(has_it), "{row:?} is not in {new}");
    }
}

pub fn expected(site: &Site, name: &str) -> String {
    fs::read_to_string(site.path("../expected").join(name)).unwrap()
}

/// Each with its folder and its path.
pub fn old_answers(site: &Site, name: &str) -> Vec<[String; 3]> {
    let lines = expected(site, &format!("{name}.jsonl"));
    let answers = Vec::from_iter(lines.lines().map(|it| serde_json::from_str(it).unwrap()));
    assert!(!answers.is_empty());
    answers
}

pub fn assert_answers_as_before(site: &Site, name: &str, but: &[&str]) {
    for [folder, path, text] in old_answers(site, name) {
        // Postings are loads now, and the terms of an open one are no bid.
        let is_of_loads =
            path.ends_with("/postings") || (folder == "shipper" && path == "rounds/10/bids");
        if is_of_loads || but.contains(&path.as_str()) {
            continue;
        }
        let agent = Agent::at(site.path(&folder));
        let path = format!("/v1/{path}");
        println!("{folder} gave {text}");
        // Each stored version is now a market of its own, and offers no other.
        if path == "/v1/successor" {
            assert_eq!(agent.ask("GET /v1/successor", "").0, 404);
            continue;
        }
        if path.ends_with(".csv") {
            assert_has_rows(&agent.text(&path), &text);
            continue;
        }
        // A file of bids now names its round.
        let text = text.replace(
            r#""csv_template":"auction,"#,
            r#""csv_template":"round,auction,"#,
        );
        let mut old: Json = text.parse().unwrap();
        if path == "/v1/events" {
            let ids = |it: &Json| {
                Vec::from_iter(it.as_array().unwrap().iter().map(|it| it["id"].clone()))
            };
            let mut whole = old.clone();
            as_today(&mut whole);
            let earlier = agent.until("/v1/events?earlier=true", |_| true);
            assert!(
                covers(&earlier, &whole) && ids(&earlier) == ids(&old),
                "{earlier}"
            );
            // What a folder has told of its own loads is in no other, and so not in the party's feed.
            old.as_array_mut()
                .unwrap()
                .retain(|it| !it["type"].as_str().unwrap().starts_with("load."));
        }
        as_today(&mut old);
        // The list now has the postings that were awarded too.
        if let Some(loads) = old.get_mut("loads").and_then(Json::as_array_mut) {
            for load in loads {
                // The exchange knows only that one run of it.
                if load["reference"] == "102" {
                    load.as_object_mut().unwrap().remove("span");
                }
                let reference = load["reference"].as_str().unwrap();
                agent.until(&format!("{path}/{reference}"), |new| covers(new, load));
            }
            continue;
        }
        // A round's head depends on which five operators seal it first.
        if name == "afterwards" && path.ends_with("/results") {
            old[0]["proof"] = json!({});
        }
        agent.until(&path, |new| covers(new, &old));
    }
}

/// It has the party's keys and settings, and no journal.
pub fn new_folder_of(agent: &Agent, home: PathBuf) -> Agent {
    fs::create_dir(&home).unwrap();
    for file in fs::read_dir(&agent.home).unwrap().map(Result::unwrap) {
        if file.file_type().unwrap().is_file() {
            fs::copy(file.path(), home.join(file.file_name())).unwrap();
        }
    }
    Agent::at(home)
}

pub fn assert_tells_the_same(agent: &Agent, other: &Agent) {
    let ids_and_keys = |events: &Json| {
        let events = events.as_array().unwrap().iter();
        Json::from_iter(events.map(|it| json!([it["id"], it["key"]])))
    };
    let told = |agent: &Agent| ids_and_keys(&agent.until("/v1/events", |it| it[0].is_object()));
    // Either may be the first to read the latest round.
    other.until("/v1/events", |it| ids_and_keys(it) == told(agent));
}

fn assert_the_webhook_goes_on(site: &Site, shipper: &Agent, receiver: &TcpListener) {
    let old: Json = old_answers(site, "webhook")[0][2].parse().unwrap();
    let (_, new) = shipper.ask("GET /v1/webhook", "");
    for field in ["url", "secret"] {
        assert_eq!(new[field], old[field]);
    }
    let mut stored = old_answers(site, "stored").into_iter();
    let [.., told] = stored.find(|it| it[..2] == ["shipper", "events"]).unwrap();
    let told: Vec<Json> = serde_json::from_str(&told).unwrap();
    let mut last = Json::Null;
    for next in &told[old["delivered"].as_u64().unwrap() as usize..] {
        // The first is tried again and again while the operators migrate.
        let mut keys = std::iter::repeat_with(|| next_delivery(receiver)["key"].take());
        last = keys.find(|it| *it != last).unwrap();
        assert_eq!(last, next["key"]);
    }
}

/// Finding 4325. Load 102 was to run until round 99, and is in auction across the upgrade. Gives its shipper's events
/// from then on, and the load, once that round is over.
fn last_auction_of_a_draft(is_resumed: bool, is_sold: bool) -> (Vec<Json>, Json) {
    let _turn = Turn::take();
    let (_port, site) = unpack("running", RECEIVER);
    migrate(&site, 0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let [shipper, carrier] = ["shipper", "carrier"].map(|it| Agent::at(site.path(it)));
    let _running = [shipper.start(), carrier.start()];
    shipper.until("/v1/status", |it| it["has_all_awards"] == true);
    shipper.until("/v1/loads/102", |it| it["state"] == "open");
    let drafts = shipper.until("/v1/loads?state=draft", |_| true);
    let references = drafts["loads"].as_array().unwrap().iter();
    let references = Json::from_iter(references.map(|it| it["reference"].clone()));
    assert_eq!(references, json!(["203", "102"]), "a draft is not listed");
    if is_resumed {
        assert_eq!(shipper.ask("POST /v1/loads/resume", "[102]").1["saved"], 1);
    }
    if !is_sold {
        assert_eq!(carrier.ask("DELETE /v1/rounds/10/bids", "").0, 200);
    }
    let events = shipper.until("/v1/events", |it| it[0].is_object());
    let last = &events.as_array().unwrap().last().unwrap()["id"];
    site.run("admin close lane --round 10").succeeds();
    let load = shipper.until("/v1/loads/102", |it| {
        it["state"] != "open" || it["run"]["round"] == 11
    });
    let events = shipper.until(&format!("/v1/events?after={last}"), |_| true);
    let types = events.as_array().unwrap().iter();
    (types.map(|it| it["type"].clone()).collect(), load)
}

#[test]
fn a_draft_that_is_resumed_during_its_last_auction_runs_on() {
    let (events, load) = last_auction_of_a_draft(true, false);
    assert!(events.is_empty(), "{events:?}");
    let expected = json!({"state": "open", "run": {"round": 11}, "span": {"last_round": 99}});
    assert!(covers(&load, &expected), "{load}");
}

#[test]
fn unless_that_auction_awards_it() {
    let (events, load) = last_auction_of_a_draft(true, true);
    assert_eq!(events, ["award.made", "load.awarded", "posting.refused"]);
    assert_eq!(load["state"], "awarded");
}

#[test]
fn one_that_is_not_resumed_is_not_called_expired() {
    let (events, load) = last_auction_of_a_draft(false, false);
    assert_eq!(events, ["load.held"]);
    assert_eq!(load["state"], "draft");
}

#[test]
fn all_that_users_could_list_is_as_it_was_and_the_open_round_ends_as_it_did() {
    let _turn = Turn::take();
    let (receiver, site) = unpack("running", RECEIVER);
    let agents =
        ["shipper", "away", "reader", "carrier", "mover"].map(|it| Agent::at(site.path(it)));
    let _running = agents.each_ref().map(Agent::start);
    let [shipper, away, reader, carrier, mover] = &agents;
    // Nothing tells that release's folder from a backup, so its tokens are held.
    assert_eq!(shipper.ask("POST /v1/tokens/dispatch/resume", "").0, 200);
    // That release did not note how far it had read, so events wait until the operators can fill any gap.
    assert_answers_as_before(&site, "stored", &["events"]);

    let refusal = site
        .run("control --config operator-0/operator.toml")
        .fails();
    assert!(
        refusal.contains("another format (12)") && refusal.contains("bulkhead refound"),
        "{refusal}"
    );
    migrate(&site, 0..7, killed_and_repeated);
    let _nodes = site.start(0..7);
    site.await_all_ready();
    for agent in &agents {
        agent.until("/v1/status", |it| it["has_all_awards"] == true);
    }
    assert_the_webhook_goes_on(&site, shipper, &receiver);
    assert_answers_as_before(&site, "stored", &[]);
    assert_answers_as_before(&site, "served", &[]);

    // Finding 1726. Round 4 ran after the refounding, and the last release of this format named that in its ids.
    let files = files_in(&carrier.home);
    let mut names = files.iter().filter_map(|it| it.file_name()?.to_str());
    let cluster = names
        .find_map(|it| it.strip_suffix("-results-4-0.json"))
        .unwrap();
    for id in ["4-0".into(), format!("4-0~{cluster}")] {
        assert_eq!(carrier.id_after(&id), "5-0");
    }

    // It has accepted the successor, which is another market now.
    let awards = mover.until("/v1/awards", |it| it[0]["id"].is_u64());
    let proof = mover.text(&format!("/v1/awards/{}/proof", awards[0]["id"]));
    fs::write(site.path("moved.json"), proof).unwrap();
    site.run("verify moved.json").succeeds();

    // That release left the second without its award.
    for (agent, award) in [(away, json!({"round": 1})), (reader, json!({"round": 4}))] {
        let events = json!([{"type": "award.made", "data": award}]);
        agent.until("/v1/awards", |it| covers(it, &json!([award])));
        agent.until("/v1/events", |it| covers(it, &events));
    }

    away.until("/v1/awards", |it| it[0]["reference"] == "500");
    // It has no list of references, and had that one awarded by hand.
    let again = r#"{"parameters": {"miles": 5000}}"#;
    assert_eq!(away.ask("PUT /v1/loads/500", again).0, 409);

    for rule in ["lane", "budget"] {
        site.run(&format!("admin close {rule} --round 10"))
            .succeeds();
    }
    assert_answers_as_before(&site, "afterwards", &[]);
    // Load 102 was in auction across the upgrade, and was awarded there.
    let (_, resumed) = shipper.ask("POST /v1/loads/resume", "[101, 102, 202, 203]");
    assert_eq!(
        (&resumed["status"], &resumed["postings"]),
        (&json!("saved"), &json!(1)),
        "{resumed}"
    );
    for (reference, state) in [
        (101, "awarded"),
        (102, "awarded"),
        (202, "cancelled"),
        (203, "waiting"),
    ] {
        shipper.until(&format!("/v1/loads/{reference}"), |it| it["state"] == state);
    }
    for reference in [101, 102, 202, 300] {
        let again = r#"{"parameters": {"miles": 1}, "inputs": {"terms": {"reserve": 900, "max_transit": 48}}}"#;
        let (status, answer) = shipper.ask(&format!("PUT /v1/loads/{reference}"), again);
        assert_eq!(status, 409, "{answer}");
    }
    // Finding 2601. A folder that has seen none of it tenders none of them either.
    let new = new_folder_of(shipper, site.path("new"));
    let _new = new.start();
    for (reference, reason) in [
        (202, "cancelled"),
        (201, "has run before"),
        (101, "awarded"),
    ] {
        let (status, answer) = new.ask(
            &format!("PUT /v1/loads/{reference}"),
            r#"{"parameters": {"miles": 1}}"#,
        );
        assert!(
            status == 409 && answer.to_string().contains(reason),
            "{answer}"
        );
    }
    // Finding 2602.
    assert_tells_the_same(shipper, &new);
    let results = [0, 4, 10].map(|it| {
        site.run(&format!("bidder buyer --round {it} results"))
            .succeeds()
    });
    assert_eq!(results.concat(), expected(&site, "buyer.txt"));
    let lines = |text: String| Json::from_iter(text.lines().map(|it| it.parse::<Json>().unwrap()));
    let accounts = lines(site.run("registrar desk list").succeeds());
    assert!(
        covers(&accounts, &lines(expected(&site, "accounts.txt"))),
        "{accounts}"
    );
    site.run("verify ../expected/proof.json").succeeds();
    crate::name_auditor(site.run("bidder buyer audit"), |words| {
        site.run(&format!("admin {words}"))
    });
    site.run("bidder buyer audit").succeeds();
}
