//! Standing bids, under a rule that has nothing to do with freight.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead,
};
use serde_json::{Value as Json, json};
use std::{fs, process::Command};
use tempfile::TempDir;

const RULE: &str = "
committee 4 tolerating 1;
family Buyer;
program lots(size: u16) {
    input bids: [{ price: u32 }] from Buyer {read: sender, trust: sender};
    let bids = endorse bids to {trust: all};
    output buyer to all = declassify bids.max_by(|bid| bid.price).map(|bid| bid.sender) to {read: all};
}";

fn stand(agent: &Agent, name: &str, size: Json, wins_max: u32) -> u16 {
    let terms = json!({
        "input": "bids", "value": {"price": 7}, "times": {"price": "size"}, "limits": {"size": size},
        "expires": "2100-01-01T00:00:00Z", "wins_max": wins_max,
    });
    agent
        .ask(&format!("PUT /v1/standing-bids/{name}"), &terms.to_string())
        .0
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

#[test]
fn a_cap_on_wins_outlasts_crashes_and_an_old_disk() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let path = |name: &str| folder.path().join(name);
    // Every round has fifty small lots, and then a large and a huge one.
    let lots = format!("size\n{}100\n1000\n", "2\n".repeat(50));
    fs::write(path("lots.csv"), lots).unwrap();
    fs::write(path("lots.bh"), RULE).unwrap();
    let cluster = path("cluster");
    let _operators = Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&cluster, &path("lots.bh"), &path("lots.csv")],
    ));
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
    let outbidding = format!("auction,price\n{},15\n", bids[0]["auction"]);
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
