//! Parties post their own auctions, by the command line and through the agent.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
    loads::await_states,
};
use serde_json::{Value as Json, json};
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

/// `bulkhead bidder`, as this party of a cluster that `up` made.
fn bidder(cluster: &Path, party: &str, words: &str) -> Command {
    let home = cluster.join("bidders").join(party);
    bulkhead(&format!("bidder {{}} {words}"), &[&home])
}

fn lines(command: &mut Command) -> Vec<Json> {
    let printed = command.succeeds();
    let lines = printed.lines().map(serde_json::from_str);
    lines.collect::<Result<_, _>>().unwrap()
}

/// Lists the present round's auctions. From then on the party's postings are for the round after it.
fn look_at_the_round(cluster: &Path, party: &str) {
    bidder(cluster, party, "auctions").succeeds();
}

/// Each posting's reference, fate and parameters.
fn fates(postings: &[Json]) -> Json {
    let fate = |it: &Json| json!([it["reference"], it["outcome"]["fate"], it["parameters"]]);
    postings.iter().map(fate).collect()
}

fn assert_fails(mut command: Command, expected: &str) {
    let said = command.fails();
    assert!(said.contains(expected), "{said}");
}

/// Leaves a bidder's folder with nothing but its key and its settings.
fn lose_disk(home: &Path) {
    let kept: Vec<(PathBuf, Vec<u8>)> = ["identity.key", "bidder.toml"]
        .map(|name| (home.join(name), fs::read(home.join(name)).unwrap()))
        .into();
    fs::remove_dir_all(home).unwrap();
    fs::create_dir(home).unwrap();
    for (path, bytes) in kept {
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn a_shipper_posts_changes_and_withdraws_by_the_command_line() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let up = || Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")]));
    let operators = up();
    let shipper = |words: &str| bidder(&cluster, "shipper-1", words);
    let carrier = |words: &str| bidder(&cluster, "carrier-0", words);

    assert_fails(carrier(r#"post 1 {"miles":5}"#), "it is no Shipper");
    assert_fails(shipper(r#"post 1 {"miles":70000}"#), "from 0 to 65535");
    assert_fails(
        shipper(r#"post 1 {"miles":5,"shipper":"shipper-0"}"#),
        "nothing was sent",
    );
    assert_fails(shipper("unpost 1"), "reference 1");
    assert_fails(
        shipper(r#"post 1 {"miles":5} --round 0"#),
        "too late for round 0",
    );

    let file = folder.path().join("loads.csv");
    let post_file = |text: &str| {
        fs::write(&file, text).unwrap();
        let mut command = shipper("post-file");
        command.arg(&file);
        command
    };
    let said = post_file("reference,miles\n7,100\n8,\n7,300\n").fails();
    assert!(
        said.contains("line 3: ") && said.contains("line 4: row 2 has the same"),
        "{said}"
    );
    assert!(lines(&mut shipper("postings")).is_empty());
    let sent = lines(&mut post_file(
        "reference,miles\n7,100\n8,200\n9,300\n10,400\n",
    ));
    assert_eq!(
        json!([sent[0]["round"], sent[0]["postings"], sent[0]["status"]]),
        json!([1, 4, "saved"])
    );
    assert_fails(post_file("reference,miles\n8,201\n"), "--replace");
    post_file("reference,miles\n8,201\n")
        .arg("--replace")
        .succeeds();
    post_file("reference,withdraw,miles\n10,true,\n").succeeds();
    bidder(&cluster, "shipper-0", r#"post 7 {"miles":999} --round 1"#).succeeds();

    // What is saved outlives the operators' processes, and can be changed without the old disk.
    drop(operators);
    let _operators = up();
    lose_disk(&cluster.join("bidders/shipper-1"));
    shipper("unpost 8").succeeds();
    shipper(r#"post 9 {"miles":500}"#).succeeds();
    let expected = |stands: Json, gone: Json| json!([["7", stands, {"miles": 100}], ["8", gone, {"miles": 201}], ["9", stands, {"miles": 500}], ["10", gone, {"miles": 400}]]);
    assert_eq!(
        fates(&lines(&mut shipper("postings"))),
        expected(Json::Null, Json::Null)
    );

    close(&cluster, "lane");
    // Reading the results lets the folder forget the sheets.
    shipper("results").succeeds();
    let postings = lines(&mut shipper("postings"));
    assert_eq!(
        fates(&postings),
        expected(json!("listed"), json!("withdrawn"))
    );
    let auctions = lines(&mut carrier("auctions"));
    assert_eq!(auctions.len(), 3);
    let auction = postings[2]["outcome"]["auction"].as_u64().unwrap();
    assert_eq!(
        auctions[auction as usize]["parameters"],
        json!({"shipper": "shipper-1", "miles": 500})
    );

    // A late withdrawal must not seem to work, nor an old file undo one.
    assert_fails(shipper("unpost 7"), "may still award it");
    assert_fails(
        shipper(r#"post 9 {"miles":600} --round 1"#),
        "too late for round 1",
    );
    assert_fails(
        post_file("reference,miles\n8,201\n"),
        "nothing was sent for 8",
    );
    post_file("reference,miles\n8,201\n")
        .arg("--revive")
        .succeeds();

    look_at_the_round(&cluster, "shipper-1");
    shipper(&format!(
        r#"bid terms {auction} {{"reserve":9000,"max_transit":48}}"#
    ))
    .succeeds();
    carrier(&format!(
        r#"bid offers {auction} {{"linehaul":10,"fuel":2,"transit":3}}"#
    ))
    .succeeds();
    let rival = format!(r#"bid offers {auction} {{"linehaul":10,"fuel":3,"transit":3}}"#);
    look_at_the_round(&cluster, "carrier-1");
    bidder(&cluster, "carrier-1", &rival).succeeds();
    close(&cluster, "lane");
    let results = lines(&mut carrier("results"));
    assert_eq!(results[0]["private"]["carrier-0"]["price"], 10 + 3 * 500);
    let once_more = r#"post 9 {"miles":500}"#;
    assert_fails(shipper(once_more), "--reaward");
    shipper(once_more).arg("--reaward").succeeds();
}

#[test]
fn a_shipper_that_has_posted_with_its_terms_need_not_be_there_for_the_auction() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let up = || {
        let words = "up {} {} --workers 2";
        Running::up(bulkhead(words, &[&cluster, &example("lane")]))
    };
    let operators = up();
    let shipper = |words: &str| bidder(&cluster, "shipper-1", words);
    let post = |reference: u64, reserve: i64| {
        let inputs = json!({"terms": {"reserve": reserve, "max_transit": 48}});
        shipper(&format!(
            r#"post {reference} {{"miles":100}} --inputs {inputs}"#
        ))
    };
    look_at_the_round(&cluster, "shipper-1");
    assert_fails(post(1, -1), "in `terms.reserve`");
    let offer = r#"post 1 {"miles":100} --inputs {"offers":{"linehaul":1,"fuel":1,"transit":1}}"#;
    assert_fails(shipper(offer), "`offers` cannot go with a load");

    let file = folder.path().join("loads.csv");
    let rows = "1,100,1000,48\n2,100,2000,48\n3,100,3000,48\n4,100,4000,48\n";
    let header = "reference,miles,terms.reserve,terms.max_transit";
    fs::write(&file, format!("{header}\n{rows}")).unwrap();
    shipper("post-file").arg(&file).succeeds();
    // The same terms again replace nothing.
    shipper("post-file").arg(&file).succeeds();
    lose_disk(&cluster.join("bidders/shipper-1"));
    // New terms for one, none for the next, and the last is taken back.
    post(2, 2222).succeeds();
    shipper(r#"post 3 {"miles":100}"#).succeeds();
    shipper("unpost 4").succeeds();

    let agent = Agent::at(cluster.join("bidders/shipper-2"));
    let running = agent.start();
    agent.until("/v1/status", |status| status["posting_round"] == 1);
    let terms = json!({"terms": {"reserve": 5000, "max_transit": 48}});
    for reference in [1, 2] {
        let words = format!(r#"post {reference} {{"miles":100}} --inputs {terms}"#);
        bidder(&cluster, "shipper-2", &words).succeeds();
    }
    drop(running);

    // Both shippers are gone, and every operator restarts.
    drop(operators);
    let _operators = up();
    close(&cluster, "lane");
    // One comes back, to amend its terms by the auction's number.
    let amendment = r#"bid terms 4 {"reserve":5555,"max_transit":48} --round 1"#;
    bidder(&cluster, "shipper-2", amendment).succeeds();
    let carrier = |words: &str| bidder(&cluster, "carrier-0", words);
    assert_eq!(lines(&mut carrier("auctions")).len(), 5);
    for auction in 0..5 {
        let offer = r#"{"linehaul":10,"fuel":2,"transit":3}"#;
        carrier(&format!("bid offers {auction} {offer}")).succeeds();
    }
    close(&cluster, "lane");

    // A carrier that has no rival is paid the reserve.
    let prices = |party: &str| {
        let results = lines(&mut bidder(&cluster, party, "results --round 1"));
        Json::from_iter(
            results
                .iter()
                .map(|it| it["private"][party]["price"].clone()),
        )
    };
    assert_eq!(prices("carrier-0"), json!([1000, 2222, null, 5000, 5555]));
    assert_eq!(prices("shipper-1"), json!([1000, 2222, null]));

    assert_eq!(lines(&mut shipper("postings --round 1")).len(), 4);
}

#[test]
fn administrators_set_the_quotas_of_postings() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {} {}", &[&cluster, &example("capacity")]));
    let file = cluster.join("cluster.toml");
    let admin = |words: &str| bulkhead(&format!("admin --cluster {{}} {words}"), &[&file]);

    assert_fails(
        admin("limit capacity shipper --postings 1000000000"),
        "3000000000 postings of",
    );
    let shown = admin("limit capacity shipper-0 --postings 2").succeeds();
    assert!(
        shown.contains("slots, 2 postings") && shown.contains("kept for postings"),
        "{shown}"
    );
    let carriers = shown.lines().find(|line| line.contains("carrier-0"));
    assert!(carriers.unwrap().ends_with("slots"), "{shown}");

    // The quota holds from the first round that was not open.
    close(&cluster, "capacity");
    close(&cluster, "capacity");
    let shipper = |words: &str| bidder(&cluster, "shipper-0", words);
    look_at_the_round(&cluster, "shipper-0");
    shipper("post 1").succeeds();
    shipper("post 2").succeeds();
    assert_fails(shipper("post 3 --patience 5"), "postings");
    bidder(&cluster, "shipper-1", "post 3 --round 3").succeeds();

    // The administrators can still list auctions of their own, which come first.
    let listing = folder.path().join("auctions.csv");
    fs::write(&listing, "shipper\nshipper-2\n").unwrap();
    admin("list capacity --round 3").arg(&listing).succeeds();
    close(&cluster, "capacity");
    let auctions = lines(&mut shipper("auctions"));
    let shippers: Json = auctions
        .iter()
        .map(|it| it["parameters"]["shipper"].clone())
        .collect();
    assert_eq!(
        shippers,
        json!(["shipper-2", "shipper-0", "shipper-0", "shipper-1"])
    );
    // The third was never signed.
    assert_eq!(
        fates(&lines(&mut shipper("postings"))),
        json!([["1", "listed", {}], ["2", "listed", {}]])
    );
}

/// Each dock counts its visits, whoever posts it.
const DOCKS: &str = "committee 4 tolerating 1;
family Shipper;

program docks(dock: u8, shipper: Shipper) posted by shipper {
    state per dock across posters;
    state visits: u8 = 0;
    input loads: u8? from shipper {read: shipper, trust: shipper};
    visits += 1;
    output visits to all;
}";

#[test]
fn an_agent_tells_the_fate_of_each_load_and_keeps_it() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let rule = folder.path().join("docks.bh");
    fs::write(&rule, DOCKS).unwrap();
    let _up = Running::up(bulkhead("up {} {}", &[&cluster, &rule]));
    let [other, agent] =
        ["shipper-0", "shipper-1"].map(|it| Agent::at(cluster.join("bidders").join(it)));
    let running = [other.start(), agent.start()];
    let program = agent.until("/v1/program", |_| true);
    assert_eq!(program["posted_parameters"]["required"], json!(["dock"]));
    let put = |agent: &Agent, place: &str, dock: u32| {
        let body = json!({"parameters": {"dock": dock}}).to_string();
        agent.ask(&format!("PUT /v1/loads/{place}"), &body).0
    };
    assert_eq!(put(&agent, "1?first_round=0", 1), 422);
    assert_eq!(put(&agent, "1", 256), 422);
    let slips = r#"[{"reference": 1}, {"reference": 2, "parameters": {"dock": 2}}]"#;
    let (code, problem) = agent.ask("POST /v1/loads", slips);
    assert_eq!((code, &problem["rows"][0]["row"]), (422, &json!(0)));
    assert_eq!(agent.ask("GET /v1/loads", "").1["loads"], json!([]));

    let sent = agent.upload(
        "POST /v1/loads?wait_ms=300000",
        "reference,dock\n1,1\n2,2\n3,3\n",
    );
    assert_eq!(
        sent,
        (
            200,
            json!({"status": "saved", "postings": 3, "saved": 3, "new": 3, "ended": []})
        )
    );
    assert_eq!(put(&agent, "1", 11), 200);
    assert_eq!(agent.ask("DELETE /v1/loads/2?wait_ms=300000", "").0, 202);
    assert_eq!(put(&other, "1", 3), 200);

    // The round closes while the agent is away. One dock can have one auction in it.
    drop(running);
    close(&cluster, "docks");
    let running = agent.start();
    await_states(&agent, &["open", "cancelled", "expired"]);
    assert!(
        agent
            .text("/v1/loads/3")
            .contains("key of persistent state")
    );

    // The state that one poster left goes to the next.
    assert_eq!(put(&agent, "3", 3), 409);
    let again = format!("3?again={}", agent.ask("GET /v1/loads/3", "").1["id"]);
    assert_eq!(put(&agent, &again, 3), 200);
    drop(running);
    (0..8).for_each(|_| close(&cluster, "docks"));

    // The ledger has forgotten those rounds by now, and nothing denies that the auctions ran.
    let _running = agent.start();
    await_states(&agent, &["ran", "cancelled", "ran"]);
    let results = agent.until("/v1/rounds/2/results", |it| it[0].is_object());
    assert_eq!(results[0]["auctions"][0]["public"]["visits"], 2);
    assert_eq!(
        agent.ask("GET /v1/loads/1", "").1["parameters"],
        json!({"dock": 11})
    );
    assert_eq!(put(&agent, "1", 11), 409);
}

#[test]
fn the_served_demo_goes_on_with_no_administrator() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let words = "demo --serve --rule {} --out demo --auctions 30 --window 3 --as shipper-0";
    let agent = Agent::at(folder.path().join("demo/bidders/shipper-0"));
    let _demo = agent.serve(bulkhead(words, &[&example("lane")]).current_dir(&folder));

    // On a slow machine the made-up parties may miss a round, but not all of them.
    let mut events = agent.events("/v1/results?from=3", "").take(40);
    let results = events
        .find(|results| results["auctions"][0].is_object())
        .unwrap();
    let runs = |loads: &Json| {
        let runs = loads["loads"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| &it["run"]);
        let runs = runs.filter(|it| it["round"] == results["round"]);
        let mut auctions = Vec::from_iter(runs.map(|it| it["auction"].as_u64()));
        auctions.sort_unstable();
        auctions
    };
    let cleared = results["auctions"].as_array().unwrap().iter();
    let cleared = Vec::from_iter(cleared.map(|it| it["auction"].as_u64()));
    assert_eq!(runs(&agent.until("/v1/loads", |_| true)), cleared);
}

#[test]
fn a_command_that_is_repeated_under_its_name_sends_nothing_and_tells_the_first_fate() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let _operators = Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")]));
    let shipper = |words: &str| bidder(&cluster, "shipper-1", words);
    let post = r#"post 7 {"miles":100} --round 1 --request-name load"#;
    let bid = r#"bid terms 0 {"reserve":9000,"max_transit":48} --round 1 --request-name terms"#;
    for (words, round) in [(post, 0), (bid, 1)] {
        let mut expected = lines(&mut shipper(words));
        assert_eq!(expected[0]["status"], "saved");
        assert_eq!(expected[0]["repeat"], Json::Null);
        expected[0]["repeat"] = true.into();
        assert_eq!(lines(&mut shipper(words)), expected);
        close(&cluster, "lane");
        shipper("results").succeeds();
        assert_eq!(lines(&mut shipper(words)), expected);
        let sheets = lines(&mut shipper(&format!("sheets --round {round}")));
        assert_eq!(sheets.len(), 1);
    }
    let other = "withdraw terms 0 --round 1 --request-name terms";
    assert_fails(shipper(other), "given to another request");
}
