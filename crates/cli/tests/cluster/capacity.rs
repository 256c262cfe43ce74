//! What the memory does not pay for is refused, with advice that works.

use crate::{Expect, Running, Turn, bulkhead};
use std::fs;
use tempfile::TempDir;

/// An auction's results take 32 KiB, even if nobody bids.
const WORDY: &str = "committee 7 tolerating 2;
family Carrier;

program wordy() {
    input bids: [u8] from Carrier {read: all, trust: sender};
    let bids = endorse bids to {trust: all};
    let table = indices(1024).map(|step| bids.count() as u64 + step as u64);
    output tables to all = [table, table, table, table];
}";

#[test]
fn results_and_listings_that_do_not_fit_are_refused_until_the_memory_is_raised() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("wordy.bh");
    fs::write(&file, WORDY).unwrap();
    let auctions = folder.path().join("auctions.csv");
    let rows: String = (0..100).map(|auction| format!("0,{auction}\n")).collect();
    fs::write(&auctions, format!("round,auction\n{rows}")).unwrap();

    let _turn = Turn::take();
    let home = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {}", &[&home]));
    let cluster = home.join("cluster.toml");

    let deploy =
        "admin --cluster {} deploy --any-network {} --shards 1 --auction-budget 64MiB --memory {}";
    let said = bulkhead(deploy, &[&cluster, &file, &"1MiB"]).fails();
    assert!(
        said.contains("the results of one auction may not fit the memory"),
        "{said}"
    );
    bulkhead(deploy, &[&cluster, &file, &"16MiB"]).succeeds();

    let list = || bulkhead("admin --cluster {} list wordy {}", &[&cluster, &auctions]);
    let said = list().fails();
    assert!(
        said.contains("nothing was listed: round 0 would have 100 auctions"),
        "{said}"
    );
    bulkhead("admin --cluster {} limit wordy --memory 1GiB", &[&cluster]).succeeds();
    list().succeeds();
}
