//! `bulkhead shipper`, and the guide that shows it.

use super::Market;
use crate::{Expect, Turn, agent::follow, bulkhead, documents::blocks};
use std::{fs, path::Path};

#[test]
fn the_guide_and_the_commands_work() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = |words: &str| {
        let mut command = bulkhead(&format!("shipper {{}} {words}"), &[&market.shipper.home]);
        command.current_dir(&market.folder);
        command
    };
    assert_eq!(shipper("list").succeeds(), "");
    let mut guide = blocks(include_str!("../../../../../docs/loads.md"));
    let binaries = Path::new(env!("CARGO_BIN_EXE_bulkhead")).with_file_name("");
    let script = format!("PATH={binaries:?}:$PATH\n{}", guide.next().unwrap().2);
    follow(&script, market.folder.path());

    let _running = market.shipper.start();
    fs::write(
        market.folder.path().join("bad.csv"),
        "reference,miles\n7,7\n8,far\n",
    )
    .unwrap();
    let complaint = shipper("add bad.csv --last-round 9").fails();
    assert!(complaint.contains("bad.csv, line 3: "), "{complaint}");
    assert!(shipper("cancel 500 7").fails().contains("reference 7"));
    assert!(
        shipper("resume 500")
            .succeeds()
            .contains(r#""cancel_requested":false"#)
    );
    assert_eq!(shipper("list --state draft").succeeds(), "");
    let file = shipper("list --csv").succeeds();
    assert!(
        file.contains("\n500,waiting,false,,,5,,2099-03-01T18:00:00Z,lane,")
            && file.ends_with(",320\n"),
        "{file}"
    );
    for (query, reference) in [("limit=1", "501"), ("before=501", "500")] {
        let page = market.shipper.ask(&format!("GET /v1/loads?{query}"), "").1;
        assert_eq!(page["loads"][0]["reference"], reference);
        assert!(page["loads"][1].is_null() && page["counts"]["waiting"] == 2);
    }
    market.list(1, &[]);
    market.await_states(&["waiting", "cancelled"]);
    let event: serde_json::Value = shipper("events").succeeds().parse().unwrap();
    assert_eq!(event["type"], "load.cancelled");
    assert_eq!(
        shipper(&format!("events --after {}", event["id"])).succeeds(),
        ""
    );
}
