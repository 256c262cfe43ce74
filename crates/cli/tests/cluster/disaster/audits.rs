//! An audit that runs for long never falls silent unawares.

use super::{Exchange, once};
use crate::{Running, processes::until};
use std::{cell::RefCell, fs};

#[test]
fn an_audit_follows_through_a_disaster_and_ends_when_its_key_is_rotated() {
    let mut exchange = Exchange::new();
    let file = exchange.path("audit");
    let mut audit = exchange.run(
        "audit --live operator-0/identity.key --cluster cluster.toml --deployment budget --follow --patience 20",
    );
    let audit = Running(
        audit
            .stdout(fs::File::create(&file).unwrap())
            .spawn()
            .unwrap(),
    );
    let await_round = |round: u64| {
        let line = format!("round {round}, stage 0 is sound");
        until(|| fs::read_to_string(&file).unwrap().contains(&line));
    };
    for round in 0..5 {
        exchange.close(round);
        await_round(round);
    }
    exchange.refound(4, once);
    exchange.close(5);
    await_round(5);
    crate::name_auditor(exchange.run("audit --live buyer-0"), |words| {
        exchange.run(&format!("admin {words}"))
    });
    let report = exchange.ok("audit --live buyer-0 --from-round 0");
    assert!(
        !report.contains("not checked") && report.contains("is sound"),
        "{report}"
    );

    exchange.rotate(0);
    let audit = RefCell::new(audit);
    until(|| audit.borrow_mut().0.try_wait().unwrap().is_some());
    assert_eq!(audit.borrow_mut().0.wait().unwrap().code(), Some(1));
}
