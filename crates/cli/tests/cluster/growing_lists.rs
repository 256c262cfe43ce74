//! A rule whose lists outgrow any memory is refused with the reason.

use super::{Expect, bulkhead};
use std::fs;

const ROTA: &str = "committee 4 tolerating 1; family Carrier;
program rota(loads: u6) {
    input offers: [{ price: u32 }] once from Carrier {read: sender, trust: sender};
    let mut queue = (endorse offers to {trust: all}).map(|offer| offer.price);
    for _ in 0..loads { queue = queue.skip(1).concat(queue.take(1)); }
    output next to all = declassify queue.first() to {read: all};
}";

#[test]
fn a_list_that_doubles_in_each_turn_reaches_neither_the_end_of_memory_nor_a_worker() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
    write("rota.bh", ROTA);
    write(
        "workload.json",
        r#"{"program":"rota","roles":{"carrier":2},"rounds":1,"window_ms":600000,"committee":4}"#,
    );
    write(
        "offers.csv",
        "round,auction,party,slot,version,at_ms,price\n0,0,carrier-0,0,1,1,30\n0,0,carrier-1,0,1,1,10\n",
    );
    let rule = folder.path().join("rota.bh");
    let command = |words| bulkhead(words, &[&rule, &folder.path()]);

    write("auctions.csv", "round,auction,loads\n0,0,9\n");
    assert!(command("eval {} {}").succeeds().contains(r#""next":10"#));

    // Enough for the limit, and few enough that a machine survives the test without it.
    write("auctions.csv", "round,auction,loads\n0,0,23\n");
    assert!(command("eval {} {}").fails().contains("have grown past"));
    let out = folder.path().join("out");
    let refusal = command("run {} {} --out").arg(out).fails();
    assert!(refusal.contains("have grown past"), "{refusal}");
}
