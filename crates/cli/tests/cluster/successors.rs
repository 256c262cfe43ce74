//! Administrators replace a rule with its next version.

use crate::{Expect, Running, Turn, agent::close, bulkhead, example};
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

    // Round 1 is open, and takes postings for a round that the retirement then cancels.
    bidder("shipper-1", r#"post 3 {"miles":333} --round 2"#).succeeds();
    admin("retire lane").succeeds();
    close(&cluster, "lane");
    bidder("shipper-1", "results --round 0").succeeds();
    let listed = bidder("carrier-0", "auctions").succeeds();
    assert!(
        listed.contains("111") && !listed.contains("222"),
        "{listed}"
    );
    close(&cluster, "lane");
    let told = bidder("shipper-1", "postings --round 2").output().unwrap();
    let said = String::from_utf8(told.stderr).unwrap();
    assert!(said.contains("Round 2 will never open"), "{said}");
}
