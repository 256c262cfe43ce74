//! A newcomer's slips get messages that say what to do.
#![cfg(target_os = "linux")]

use crate::{Expect, Running, Turn, bulkhead, example, processes::until};
use std::fs;
use tempfile::TempDir;

const RULE: &str = "committee 7 tolerating 2;
family Carrier;

program lowest() {
    input bids: [u8] from Carrier {read: all, trust: sender};
    let bids = endorse bids to {read: all, trust: all};
    output lowest to all = bids.map(|bid| bid.value).min().or(0);
}";

#[test]
fn a_folder_or_a_file_of_tests_is_not_taken_for_a_rule() {
    let rule = example("lane");
    let said = bulkhead("test {}", &[&rule.with_file_name("")]).fails();
    assert!(said.contains("is a folder; name the rule's file"), "{said}");
    let said = bulkhead("test {}", &[&rule.with_extension("test.toml")]).fails();
    let advice = format!("name the rule itself, {}", rule.display());
    assert!(said.contains(&advice), "{said}");
}

#[test]
fn rusts_name_for_a_fallback_leads_to_ours() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("lowest.bh");
    fs::write(&file, RULE.replace(".or(", ".unwrap_or(")).unwrap();
    let said = bulkhead("check {}", &[&file]).fails();
    assert!(said.contains("did you mean `or`?"), "{said}");
}

#[test]
fn a_refused_motion_names_the_line_or_the_command_that_mends_it() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let home = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {}", &[&home]));
    let cluster = home.join("cluster.toml");
    let file = folder.path().join("lowest.bh");
    let deploy = || {
        bulkhead(
            "admin --cluster {} deploy --any-network {} --shards 1",
            &[&cluster, &file],
        )
    };

    fs::write(&file, RULE.replace("7 tolerating 2", "4 tolerating 1")).unwrap();
    let said = deploy().fails();
    assert!(said.contains("`committee 7 tolerating 2;`"), "{said}");

    fs::write(&file, RULE).unwrap();
    deploy().succeeds();
    let said = bulkhead("admin --cluster {} shards lowest 64", &[&cluster]).fails();
    assert!(said.contains("with `admin limit`"), "{said}");
}

#[test]
fn an_agent_says_that_it_waits_to_be_admitted() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let site = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {} {}", &[&site, &example("lane")]));
    let home = folder.path().join("newcomer");
    let init = "bidder {} init --cluster {} --deployment lane";
    bulkhead(init, &[&home, &site.join("cluster.toml")]).succeeds();

    let log = folder.path().join("agent.log");
    let mut agent = bulkhead("agent {}", &[&home]);
    let agent = agent.stderr(fs::File::create(&log).unwrap());
    let _agent = Running(agent.spawn().unwrap());
    until(|| fs::read_to_string(&log).is_ok_and(|it| it.contains("waiting for the registrar")));
}
