//! A cluster that stays up, and the commands that use it.

use crate::{
    Expect, Running, Turn, bulkhead, example,
    run::{central, lines, small},
    success,
};
use bulkhead_primitives::Party;
use bulkhead_workload::{Lots, ResultRow, Tidewater, Workload, evaluate_under};
use serde_json::{Value as Json, json};
use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    process::{Command, Stdio},
};
use tempfile::TempDir;

/// Starts all the commands, and then waits for all.
fn together(commands: impl IntoIterator<Item = Command>) -> Vec<String> {
    let start = |mut command: Command| {
        let output = TempDir::new().unwrap();
        let file = fs::File::create(output.path().join("out")).unwrap();
        (
            command
                .stdout(file)
                .stderr(Stdio::inherit())
                .spawn()
                .unwrap(),
            output,
        )
    };
    let running: Vec<_> = commands.into_iter().map(start).collect();
    let finish = |(child, output): (std::process::Child, TempDir)| {
        success(child.wait_with_output().unwrap());
        fs::read_to_string(output.path().join("out")).unwrap()
    };
    running.into_iter().map(finish).collect()
}

#[test]
fn a_bid_saved_before_the_whole_cluster_restarts_still_wins() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let (dir, lane) = (dir.path(), example("lane"));
    let (auctions, cluster) = (dir.join("auctions.csv"), dir.join("cluster.toml"));
    fs::write(&auctions, "shipper,miles\nshipper-0,10\n").unwrap();
    let up = || {
        Running::up(bulkhead(
            "up {} {} --auctions {}",
            &[&dir, &lane, &auctions],
        ))
    };
    let as_party = |party: &str, words: &str| {
        bulkhead(
            &format!("bidder {{}} {words}"),
            &[&dir.join("bidders").join(party)],
        )
    };
    let offer = |linehaul| {
        format!(r#"--round 0 bid offers 0 {{"linehaul":{linehaul},"fuel":1,"transit":5}}"#)
    };

    let first = up();
    as_party(
        "shipper-0",
        r#"--round 0 bid terms 0 {"reserve":900,"max_transit":9}"#,
    )
    .succeeds();
    for (party, linehaul) in [
        ("carrier-0", 800),
        ("carrier-0", 300),
        ("carrier-1", 400),
        ("carrier-2", 100),
    ] {
        assert!(
            as_party(party, &offer(linehaul))
                .succeeds()
                .contains("saved")
        );
    }
    as_party("carrier-2", "--round 0 withdraw offers 0").succeeds();
    assert!(
        as_party("shipper-1", &offer(1))
            .fails()
            .contains("may not give")
    );
    let with_file = |text: &str, mut command: Command| {
        fs::write(dir.join("slip.csv"), text).unwrap();
        command.arg(dir.join("slip.csv")).fails()
    };
    let upload = |text| with_file(text, as_party("carrier-0", "--round 0 upload offers"));
    assert!(upload("auction\n0\n").contains("lacks `linehaul`"));
    assert!(
        upload("round,auction,linehaul,fuel,transit\n\n0,0,1,1,256\n")
            .contains("line 3: in `transit`")
    );
    let list = bulkhead("admin list lane --cluster {}", &[&cluster]);
    assert!(
        with_file("auction,shipper,miles\n2,shipper-0,1\n", list).contains("needs an auction 1")
    );
    drop(first);

    let _second = up();
    assert_eq!(
        lines::<Json>(&as_party("carrier-0", "sheets").succeeds()).len(),
        2
    );
    bulkhead("admin --cluster {} close lane", &[&cluster]).succeeds();
    let result = lines::<Json>(&as_party("carrier-0", "results").succeeds()).remove(0);
    assert_eq!(
        result["private"],
        json!({"carrier-0": {"price": 410, "transit": 5}})
    );
    assert!(as_party("carrier-1", &offer(1)).fails().contains("closed"));

    bulkhead("admin --cluster {} revoke lane carrier-1", &[&cluster]).succeeds();
    let admit = "admin --cluster {} admit lane carrier-0=".to_owned()
        + bulkhead("keygen --out {}", &[&dir.join("k")])
            .succeeds()
            .trim();
    assert!(
        bulkhead(&admit, &[&cluster])
            .fails()
            .contains("admitted already")
    );

    let key = bulkhead("keygen --out {}", &[&dir.join("k7")]).succeeds();
    let file = dir.join("new parties.csv");
    let admit_all = |more: &str| {
        let rows = format!("\u{feff}Key,Party\r\n{},Carrier-7\r\n{more}", key.trim());
        fs::write(&file, rows).unwrap();
        bulkhead(
            "admin --cluster {} admit lane --file {}",
            &[&cluster, &file],
        )
    };
    let said = admit_all("9f86,carrier-8").fails();
    assert!(said.contains("line 3") && said.contains("`key`"), "{said}");
    for _ in 0..2 {
        assert!(admit_all("").succeeds().contains("admitted 1"));
    }
}

#[test]
fn a_running_cluster_takes_a_workload() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let (dir, lane) = (dir.path(), example("lane"));
    let (cluster, workload, out) = (
        dir.join("cluster.toml"),
        dir.join("workload"),
        dir.join("out"),
    );
    let _up = Running::up(bulkhead("up {} --workers 2", &[&dir]));
    small("lane").write(&workload).unwrap();
    bulkhead(
        "run {} {} --out {} --cluster {}",
        &[&lane, &workload, &out, &cluster],
    )
    .succeeds();
    bulkhead("audit {} --cluster {}", &[&out, &cluster]).succeeds();
    let expected = bulkhead(
        "eval {} {} --lots {}",
        &[&lane, &workload, &out.join("results.jsonl")],
    )
    .succeeds();
    assert_eq!(
        lines::<ResultRow>(&fs::read_to_string(out.join("results.jsonl")).unwrap()),
        lines(&expected)
    );
}

/// Writes each party's bids as a CSV file, and gives the commands that upload them.
fn uploads(workload: &Workload, home: impl Fn(Party) -> std::path::PathBuf) -> Vec<Command> {
    let mut files: BTreeMap<(Party, usize), String> = BTreeMap::new();
    for row in &workload.rows {
        let Some(Json::Object(fields)) = workload.json(row) else {
            unreachable!("none is withdrawn")
        };
        let header = || {
            format!(
                "round,auction,slot,{}\n",
                fields.keys().cloned().collect::<Vec<_>>().join(",")
            )
        };
        let cells = fields
            .values()
            .map(Json::to_string)
            .collect::<Vec<_>>()
            .join(",");
        *files.entry((row.party, row.input)).or_insert_with(header) +=
            &format!("0,{},{},{cells}\n", row.auction, row.slot);
    }
    let upload = |((party, input), text): ((Party, usize), String)| {
        let (file, input) = (
            home(party).join("bids.csv"),
            &workload.interface.inputs[input].name,
        );
        fs::write(&file, text).unwrap();
        bulkhead(
            "bidder {} --patience 600 --round 0 upload {} {}",
            &[&home(party), input, &file],
        )
    };
    files.into_iter().map(upload).collect()
}

#[test]
fn six_hundred_and_forty_bidders_each_in_a_process_of_its_own() {
    let (_turn, dir, lane) = (Turn::take(), TempDir::new().unwrap(), example("lane"));
    let (dir, program): (&Path, _) = (dir.path(), central(&lane));
    let (cluster, interface) = (dir.join("cluster.toml"), &program.interface);
    let mut workload = Tidewater {
        auctions: 600,
        bids: 10,
        ..Tidewater::default()
    }
    .generate(interface)
    .unwrap();
    workload.rows.retain(|row| row.version == 1);
    // Every shipper gets an auction, so that all 640 have something to send.
    let shipper = |number| Party {
        number,
        role: interface.role_named("shipper").unwrap(),
    };
    workload
        .auctions
        .iter_mut()
        .for_each(|listing| listing.parameters[0] = shipper(listing.auction).to_word());
    workload
        .rows
        .iter_mut()
        .filter(|row| row.input == 0)
        .for_each(|row| row.party = shipper(row.auction));
    workload.write(&dir.join("workload")).unwrap();

    let _up = Running::up(bulkhead("up {}", &[&dir]));
    let admin = |words: &str, path: &Path| {
        bulkhead(&format!("admin --cluster {{}} {words}"), &[&cluster, &path])
    };
    admin("deploy --any-network {}", &lane).succeeds();
    admin("list lane {}", &dir.join("workload/auctions.csv")).succeeds();
    let (parties, home) = (workload.parties().collect::<Vec<_>>(), |party| {
        dir.join(interface.party_name(party))
    });
    let init = |party: &Party| {
        bulkhead(
            "bidder {} init --cluster {} --deployment lane",
            &[&home(*party), &cluster],
        )
    };
    let keys = parties.iter().zip(together(parties.iter().map(init)));
    admin("admit lane", dir)
        .args(keys.map(|(party, key)| format!("{}={key}", interface.party_name(*party))))
        .succeeds();

    together(uploads(&workload, home));
    admin("close lane", dir).succeeds();
    let follow = |party: &Party| {
        bulkhead(
            "bidder {} --patience 600 --round 0 results",
            &[&home(*party)],
        )
    };
    let printed = together(parties.iter().map(follow));
    let heard: Vec<Vec<ResultRow>> = printed.iter().map(|it| lines(it)).collect();
    let lots = Lots::published_in(&program, &heard.concat());
    let expected = evaluate_under(&program, &workload, &lots, 0).unwrap();
    let mut private_outputs = 0;
    for (party, heard) in parties.iter().zip(heard) {
        let name = interface.party_name(*party);
        for got in heard {
            let (right, own) = (&expected[got.auction as usize], |line: &ResultRow| {
                line.private().unwrap().get(&name).cloned()
            });
            assert_eq!(
                (got.public(), own(&got)),
                (right.public(), own(right)),
                "{name}"
            );
            private_outputs += got.private().unwrap().len();
        }
    }
    assert_eq!(parties.len(), 640);
    assert_eq!(
        private_outputs,
        expected
            .iter()
            .map(|line| line.private().unwrap().len())
            .sum::<usize>()
    );
}
