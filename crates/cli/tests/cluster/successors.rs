//! Administrators replace a rule with its next version.

use crate::{
    Expect, Running, Turn,
    accounts::Market,
    agent::{Agent, close},
    bulkhead, example,
};
use bulkhead_protocol::fixtures;
use std::{fs, ops::Range};
use tempfile::TempDir;

#[test]
fn a_revocation_reaches_the_successor_and_a_retirement_waits_for_no_poster() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")]));
    let file = cluster.join("cluster.toml");
    let admin = |words: &str| bulkhead(&format!("admin --cluster {{}} {words}"), &[&file]);
    let bidder = |party: &str, words: &str| {
        let home = cluster.join("bidders").join(party);
        bulkhead(&format!("bidder {{}} {words}"), &[&home])
    };

    admin("deploy --any-network --name lane-2")
        .arg(example("lane"))
        .succeeds();
    let said = admin("succeed lane lane-2 --bids 1000000000").fails();
    assert!(said.contains("more than the capacity"), "{said}");
    admin("succeed lane lane-2").succeeds();
    admin("limit lane-2 shipper-0 --postings 5").succeeds();

    // What was saved before the revocation is listed, and nothing after it.
    bidder("shipper-0", r#"post 1 {"miles":111} --round 1"#).succeeds();
    admin("revoke lane shipper-0").succeeds();
    bidder(
        "shipper-0",
        r#"post 2 {"miles":222} --round 1 --patience 2"#,
    )
    .fails();
    let said = admin("limit lane-2 shipper-0 --postings 6").fails();
    assert!(said.contains("is revoked"), "{said}");

    // Round 1 is open, and takes postings for a round that is not.
    bidder("shipper-1", r#"post 3 {"miles":333} --round 2"#).succeeds();
    crate::processes::until(|| admin("release").status().unwrap().success());
    admin("retire lane").succeeds();
    close(&cluster, "lane");
    bidder("shipper-1", "results --round 0").succeeds();
    let listed = bidder("carrier-0", "auctions").succeeds();
    assert!(
        listed.contains("111") && !listed.contains("222"),
        "{listed}"
    );
    close(&cluster, "lane");
    let listed = bidder("carrier-0", "auctions --round 2").succeeds();
    assert!(listed.contains("333"), "{listed}");
    let told = bidder("shipper-1", "postings --round 3").output().unwrap();
    let said = String::from_utf8(told.stderr).unwrap();
    assert!(said.contains("Round 3 will never open"), "{said}");
}

impl Market {
    fn deploy_text(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join("rule.bh"), text).unwrap();
        let options = "--any-network --memory 3GiB --disk 1TiB";
        self.admin(&format!("deploy rule.bh --name {name} {options}"))
            .succeeds();
    }

    fn admit_carriers(&self, rule: &str, numbers: Range<u32>) {
        let rows = numbers.map(|it| format!("carrier-{it},{}\n", key(it)));
        let file = "party,key\n".to_owned() + &String::from_iter(rows);
        fs::write(self.folder.path().join("parties.csv"), file).unwrap();
        self.admin(&format!("admit {rule} --file parties.csv"))
            .succeeds();
    }
}

fn key(number: u32) -> String {
    fixtures::bidder_key(fixtures::party(number))
        .public()
        .to_string()
}

fn lane() -> String {
    fs::read_to_string(example("lane")).unwrap()
}

#[test]
fn a_role_that_sent_nothing_can_post_under_the_successor() {
    const LISTED: &str = "committee 7 tolerating 2; family Carrier; family Shipper;
        program listed(shipper: Shipper) {
            input offers: [{ price: u32 }] from Carrier {read: sender, trust: sender};
            let offers = endorse offers to {trust: all};
            output sum to shipper = declassify offers.sum_by(|o| o.price) to {read: shipper};
        }";
    let market = Market::open();
    market.deploy_text("old", LISTED);
    market.deploy_text("new", &lane());
    let init = "bidder own init --cluster cluster/cluster.toml --deployment new";
    let key = market.run(init).succeeds();
    market
        .admin(&format!("admit old shipper-0={} --slots 4", key.trim()))
        .succeeds();
    let said = market.admin("succeed old new").succeeds();
    assert!(said.contains(" 4 slots") && !said.contains(" 0 "), "{said}");
    market
        .run(r#"bidder own post 1 {"miles":5} --round 1"#)
        .succeeds();
}

#[test]
fn a_role_that_one_version_lacks_goes_on_in_the_next() {
    let market = Market::open();
    let agent = Agent::at(market.folder.path().join("cluster/bidders/carrier-0"));
    let running = agent.start();
    agent.until("/v1/status", |it| it["has_all_awards"] == true);
    market.deploy_text("mistake", &lane().replace("Carrier", "Hauler"));
    market.deploy_text("mended", &lane());
    let said = market.admin("succeed lane mistake").succeeds();
    assert!(said.contains("has no role for carrier-0"), "{said}");
    market.admin("revoke lane carrier-1").succeeds();

    market.admin("succeed mistake mended").succeeds();
    market.admin("limit mended carrier-0 --slots 2").succeeds();
    market.admin("limit mended carrier-1 --slots 2").fails();
    let again = market.admin("succeed mistake mended").succeeds();
    assert!(again.contains("admitted 0"), "{again}");

    agent.until("/v1/successor", |it| it["deployment"] == "mended");
    let acceptance = r#"{"deployment": "mended"}"#;
    assert_eq!(agent.ask("POST /v1/successor/accept", acceptance).0, 200);
    agent.until("/v1/status", |it| it["deployment"] == "mended");
    drop(running);
    let _running = agent.start();
    agent.until("/v1/status", |it| it["deployment"] == "mended");

    market.admin("revoke lane carrier-0").succeeds();
    market.admin("limit mended carrier-0 --slots 1").fails();
}

#[test]
fn more_parties_are_carried_over_than_fit_one_motion() {
    let market = Market::open();
    for name in ["old", "new"] {
        market.deploy_text(name, &lane());
    }
    market.admit_carriers("old", 0..26_000);
    let said = market.admin("succeed old new").succeeds();
    assert!(said.contains("admitted 26000"), "{said}");
    let shown = market.admin("limit new").succeeds();
    assert!(shown.contains("carrier-0 and 25999 more"), "{shown}");
}

#[test]
fn a_retired_deployment_is_refused_as_a_successor() {
    let market = Market::open();
    for name in ["retired", "new"] {
        market.deploy_text(name, &lane());
    }
    market.admin("retire retired").succeeds();
    let said = market.admin("succeed lane retired").fails();
    assert!(said.contains("is retired"), "{said}");
    market.admin("succeed lane new").succeeds();
}

#[test]
fn the_same_admission_is_one_motion_though_the_role_outgrows_its_share_meanwhile() {
    let market = Market::open();
    market.deploy_text("new", &lane());
    market.admit_carriers("new", 0..63);
    let admit = |operator: u8| {
        let words = format!(
            "--admin-key {operator}=cluster/admin.key admit new carrier-100={}",
            key(100)
        );
        Running(market.admin(&words).spawn().unwrap())
    };
    let mut waiting = Vec::from_iter((0..3).map(admit));
    for late in 3..5 {
        let words = format!("--admin-key {late}=cluster/admin.key pending");
        let mut listings = std::iter::repeat_with(|| market.admin(&words).succeeds()).take(1000);
        assert!(listings.any(|it| it.contains("operator-0, operator-1, operator-2")));
    }
    market.admit_carriers("new", 101..102);
    waiting.extend((3..5).map(admit));
    assert!(waiting.iter_mut().all(|it| it.0.wait().unwrap().success()));
    let shown = market.admin("limit new").succeeds();
    assert!(shown.contains("carrier-0 and 64 more"), "{shown}");
}
