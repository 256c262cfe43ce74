//! Standing bids, under a rule that has nothing to do with freight.

mod caps;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, files_in,
};
use serde_json::{Value as Json, json};
use std::{fs, path::Path, process::Command};
use tempfile::TempDir;

const RULE: &str = "
committee 4 tolerating 1;
family Buyer;
program lots(size: u16) {
    input bids: [{ price: u32 }] from Buyer {read: sender, trust: sender};
    let bids = endorse bids to {trust: all};
    output buyer to all = declassify bids.max_by(|bid| bid.price).map(|bid| bid.sender) to {read: all};
}";

fn terms(size: Json, wins_max: u32) -> String {
    let terms = json!({
        "input": "bids", "value": {"price": 7}, "times": {"price": "size"}, "limits": {"size": size},
        "expires": "2100-01-01T00:00:00Z", "wins_max": wins_max, "won_by": "buyer",
    });
    terms.to_string()
}

fn stand(agent: &Agent, name: &str, size: Json, wins_max: u32) -> u16 {
    let request = format!("PUT /v1/standing-bids/{name}");
    agent.ask(&request, &terms(size, wins_max)).0
}

/// The auctions in which it has bid, once it has in this one and all its bids are saved.
fn bids_including(agent: &Agent, round: u64, auction: u32) -> Vec<Json> {
    let bids = agent.until(&format!("/v1/rounds/{round}/bids"), |bids| {
        let bids = bids.as_array().unwrap();
        bids.iter().any(|bid| bid["auction"] == auction)
            && bids.iter().all(|bid| bid["status"] == "saved")
    });
    bids.as_array().unwrap().clone()
}

/// Every round has fifty small lots, and then a large and a huge one.
fn up(folder: &Path) -> Running {
    let path = |name: &str| folder.join(name);
    let lots = format!("size\n{}100\n1000\n", "2\n".repeat(50));
    fs::write(path("lots.csv"), lots).unwrap();
    fs::write(path("lots.bh"), RULE).unwrap();
    Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&path("cluster"), &path("lots.bh"), &path("lots.csv")],
    ))
}

#[test]
fn a_cap_on_wins_outlasts_crashes_and_an_old_disk() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let path = |name: &str| folder.path().join(name);
    let cluster = path("cluster");
    let _operators = up(folder.path());
    let agent = Agent::at(cluster.join("bidders/buyer-0"));
    let start = || agent.start();

    let running = start();
    assert_eq!(stand(&agent, "small", json!({"max": 10}), 3), 200);
    assert_eq!(stand(&agent, "small", json!({"max": 11}), 3), 409);
    assert_eq!(stand(&agent, "large", json!({"one_of": [100]}), 9), 200);
    let bids = bids_including(&agent, 0, 50);
    assert_eq!(bids.len(), 4);
    assert_eq!(bids[0]["value"], json!({"price": 14}));
    drop(running);
    Command::new("cp")
        .arg("-a")
        .args([&agent.home, &path("old")])
        .succeeds();
    let outbidding = format!("round,auction,price\n0,{},15\n", bids[0]["auction"]);
    fs::write(path("rival.csv"), outbidding).unwrap();
    bulkhead(
        "bidder {} --round 0 upload bids {}",
        &[&cluster.join("bidders/buyer-1"), &path("rival.csv")],
    )
    .succeeds();
    close(&cluster, "lots");

    // It was away for its two wins, and has room for one more.
    let running = start();
    assert_eq!(bids_including(&agent, 1, 50).len(), 2);
    drop(running);

    // This disk knows of neither those wins nor those bids. The bid for the huge lot shows that the agent has
    // looked at the round again.
    fs::remove_dir_all(&agent.home).unwrap();
    fs::rename(path("old"), &agent.home).unwrap();
    let _running = start();
    assert_eq!(stand(&agent, "huge", json!({"min": 1000}), 1), 200);
    assert_eq!(bids_including(&agent, 1, 51).len(), 3);

    close(&cluster, "lots");
    let all = agent.until("/v1/standing-bids", |all| all[0]["uncounted_round"] == 2);
    assert_eq!(all[0]["won"], 3);
    assert_eq!(all[0]["state"], "full");
    assert_eq!(
        agent.ask("DELETE /v1/standing-bids/small", "").1[0]["name"],
        "large"
    );
}

#[test]
fn an_old_disk_overwrites_no_bid_that_was_made_by_hand() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let path = |name: &str| folder.path().join(name);
    let _operators = up(folder.path());
    let agent = Agent::at(path("cluster/bidders/buyer-0"));
    let running = agent.start();
    assert_eq!(stand(&agent, "big", json!({"min": 100}), 9), 200);
    bids_including(&agent, 0, 51);
    drop(running);

    // While the agent is away, another folder bids in the next round.
    Command::new("cp")
        .arg("-a")
        .args([&agent.home, &path("other")])
        .succeeds();
    close(&path("cluster"), "lots");
    bulkhead(
        r#"bidder {} --round 1 bid bids 50 {"price":1}"#,
        &[&path("other")],
    )
    .succeeds();

    let _running = agent.start();
    let bids = bids_including(&agent, 1, 51);
    let values: Vec<_> = bids.iter().map(|bid| &bid["value"]).collect();
    assert_eq!(values, [&Json::Null, &json!({"price": 7_000})]);
}

#[test]
fn a_standing_bid_is_kept_only_as_it_was_last_meant() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let _operators = up(folder.path());
    let agent = Agent::at(folder.path().join("cluster/bidders/buyer-0"));
    let running = agent.start();
    let kept = || {
        agent
            .ask("GET /v1/standing-bids", "")
            .1
            .as_array()
            .unwrap()
            .len()
    };

    let none = terms(json!({"min": 2000}), 1);
    let summary = "Where size is at least 2000, it bids price 7 times size. It stops after 1 win, or at 2100-01-01T00:00:00Z.";
    let (_, preview) = agent.ask("PUT /v1/standing-bids/rare?dry_run=true", &none);
    assert_eq!(
        (&preview["summary"], &preview["matches"]),
        (&json!(summary), &json!(0))
    );
    let example =
        json!({"auction": 0, "parameters": {"size": 2}, "value": {"price": 14}, "matches": false});
    assert_eq!(preview["examples"][0], example);
    let (status, problem) = agent.ask("PUT /v1/standing-bids/rare", &none);
    assert_eq!((status, &problem["confirm"]), (409, &json!(["unmatched"])));
    assert!(problem["error"].as_str().unwrap().starts_with(summary));
    let everywhere = none.replace(r#""limits":{"size":{"min":2000}},"#, "");
    assert_eq!(agent.ask("PUT /v1/standing-bids/rare", &everywhere).0, 422);
    let unnamed = none.replace(r#","won_by":"buyer""#, "");
    let (status, problem) = agent.ask("PUT /v1/standing-bids/rare", &unnamed);
    let advice = "say in `won_by` which output names the winner: buyer";
    assert_eq!((status, &problem["error"]), (422, &json!(advice)));

    // One that is read late does not undo the removal that followed it.
    let finish = agent.hold_back("PUT /v1/standing-bids/rare?unmatched=true", &none);
    assert_eq!(agent.ask("DELETE /v1/standing-bids/rare", "").0, 200);
    assert_eq!(finish().0, 409);
    assert_eq!(kept(), 0);

    let anew = || {
        agent
            .ask("PUT /v1/standing-bids/rare?unmatched=true&new=true", &none)
            .0
    };
    assert_eq!([anew(), anew()], [200, 409]);
    assert_eq!(kept(), 1);

    // Nothing is bid at a price that the disk has changed.
    drop(running);
    let file = files_in(&agent.home)
        .into_iter()
        .find(|it| it.to_string_lossy().contains("-state-"));
    let file = file.unwrap();
    crate::agent::edit(&file, r#""price":7"#, r#""price":6"#);
    let refusal = bulkhead("agent {}", &[&agent.home]).fails();
    assert!(
        refusal.contains("-state-") && refusal.contains("damaged"),
        "{refusal}"
    );
}
