//! A bidder that comes back after the operators have erased the seeds of its round.

use crate::{Expect, Running, Turn, bulkhead, example, files_in, run::lines};
use serde_json::{Value as Json, json};
use std::{fs, os::unix::fs::PermissionsExt, thread::sleep, time::Duration};
use tempfile::TempDir;

#[test]
fn a_party_reads_its_results_after_the_erasure_with_or_without_its_pad_keys() {
    let _turn = Turn::take();
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    let auctions = dir.join("auctions.csv");
    let cluster = dir.join("cluster.toml");
    fs::write(&auctions, "shipper,miles\nshipper-0,10\n").unwrap();
    let up = || {
        Running::up(bulkhead(
            "up {} {} --auctions {}",
            &[&dir, &example("lane"), &auctions],
        ))
    };
    let home = |party: &str| dir.join("bidders").join(party);
    let as_party =
        |party: &str, words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&home(party)]);

    let first = up();
    as_party(
        "shipper-0",
        r#"--round 0 bid terms 0 {"reserve":900,"max_transit":9}"#,
    )
    .succeeds();
    as_party(
        "carrier-0",
        r#"--round 0 bid offers 0 {"linehaul":300,"fuel":1,"transit":5}"#,
    )
    .succeeds();
    drop(first);
    for operator in 0..7 {
        let file = dir.join(format!("operator-{operator}/operator.toml"));
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace("old_seeds_s = 3600", "old_seeds_s = 1")).unwrap();
    }

    let _second = up();
    let wait_for_all = |holds: fn(&Json) -> bool| {
        for _ in 0..600 {
            let output = bulkhead("status --json --cluster {}", &[&cluster])
                .output()
                .unwrap();
            let statuses = lines::<Json>(&String::from_utf8(output.stdout).unwrap());
            if statuses.len() == 7 && statuses.iter().all(holds) {
                return;
            }
            sleep(Duration::from_millis(200));
        }
        panic!("the operators never got there");
    };
    wait_for_all(|status| status["phase"] == "ready");
    bulkhead("renew --cluster {}", &[&cluster]).succeeds();
    wait_for_all(|status| status["epoch"] == 1);
    for round in 0..3 {
        bulkhead(
            &format!("admin --cluster {{}} close lane --round {round}"),
            &[&cluster],
        )
        .succeeds();
    }
    wait_for_all(|status| status["seeds"] == json!([1]));

    let award = lines::<Json>(&as_party("carrier-0", "results").succeeds()).remove(0);
    assert_eq!(
        award["private"],
        json!({"carrier-0": {"price": 900, "transit": 5}})
    );

    let own = as_party("shipper-0", "results").succeeds();
    assert!(lines::<Json>(&own)[0]["private"]["shipper-0"].is_object());
    // The shipper loses just its copy of the keys, which nobody else could have read.
    let mut keys = files_in(&home("shipper-0"));
    keys.retain(|file| file.to_string_lossy().contains("journal-keys-"));
    assert_eq!(keys.len(), 1);
    assert_eq!(
        fs::metadata(&keys[0]).unwrap().permissions().mode() & 0o077,
        0
    );
    fs::remove_file(&keys[0]).unwrap();
    assert_eq!(as_party("shipper-0", "--round 0 results").succeeds(), own);
}
