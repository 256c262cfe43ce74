//! Finding 177. A command that fails says so by its exit code, even if nobody reads its output.

use crate::{Expect, Running, Turn, bulkhead, example};
use std::{fs, process::Command};
use tempfile::TempDir;

fn unread(mut command: Command) -> Command {
    let (_, writer) = std::io::pipe().unwrap();
    command.stdout(writer);
    command
}

#[test]
fn a_rule_that_is_rejected() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("wrong.bh");
    fs::write(&file, "wrong").unwrap();
    unread(bulkhead("check --json {}", &[&file])).fails();
    unread(bulkhead("check --json {}", &[&example("lane")])).succeeds();
}

fn unlogged(mut command: Command) -> Command {
    let (_, writer) = std::io::pipe().unwrap();
    command.stderr(writer);
    command
}

/// Finding 2127.
#[test]
fn a_failure_that_cannot_be_told_is_no_panic() {
    let status = unlogged(bulkhead("check absent.bh", &[])).status().unwrap();
    assert_eq!(status.code(), Some(1));
}

#[test]
fn a_sheet_that_is_not_saved() {
    let _turn = Turn::take();
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    let cluster = dir.join("cluster.toml");
    let auctions = dir.join("auctions.csv");
    fs::write(&auctions, "shipper,miles\nshipper-0,10\nshipper-0,20\n").unwrap();
    let _up = Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&dir, &example("lane"), &auctions],
    ));
    let home = dir.join("newcomer");
    let init = "bidder {} init --cluster {} --deployment lane";
    let key = bulkhead(init, &[&home, &cluster]).succeeds();
    let admit = format!(
        "admin --cluster {{}} admit lane carrier-99={} --bids 1",
        key.trim()
    );
    bulkhead(&admit, &[&cluster]).succeeds();

    // The quota has room for one of these.
    let offers = dir.join("offers.csv");
    fs::write(
        &offers,
        "round,auction,linehaul,fuel,transit\n0,0,1,1,1\n0,1,1,1,1\n",
    )
    .unwrap();
    let upload = "bidder {} --round 0 --patience 5 upload offers {}";
    unread(bulkhead(upload, &[&home, &offers])).fails();
}
