//! The migration's traps, on copies of the clusters in `verify/formats/12`.

use super::{Plan, Report, Site, folders};
use crate::{
    nodes::data_folder::{DataFolder, journals_in},
    twelve::{ORIGINALS, journals::ColdWindow},
};
use anyhow::Result;
use bulkhead_client::migration::{JournalRecord, ROUND_PREFIX};
use bulkhead_cold_store::{CONTENTS, ColdSeries, Contents, Retention, real};
use bulkhead_control::message::Published;
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::{OperatorId, Roster, SecretKey, Signed, Window, codec};
use bulkhead_protocol::{genesis, operator::Operator, record::Record, sheet::are_signed};
use bytes::Bytes;
use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};
use tempfile::TempDir;

const REFOUNDED: &str = "running";
const LATEST: &str = "protocol-13";
/// In the latest, it has missed the last close and all after it.
const LAGGARD: u8 = 6;

struct Cluster {
    folder: TempDir,
    runtime: Runtime,
}

fn refusal<T>(outcome: Result<T>) -> String {
    format!("{:#}", outcome.err().expect("it was not refused"))
}

impl Cluster {
    fn unpack(name: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verify/formats/12");
        let mut tar = Command::new("tar");
        tar.arg("-xf").arg(fixtures.join(format!("{name}.tar.xz")));
        assert!(tar.current_dir(&folder).status().unwrap().success());
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
        Self { folder, runtime }
    }

    fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join("site").join(within)
    }

    fn key(&self, operator: u8) -> SecretKey {
        let text = fs::read_to_string(self.path(&format!("operator-{operator}/identity.key")));
        SecretKey::from_seed(
            &hex::decode(text.unwrap().trim())
                .unwrap()
                .try_into()
                .unwrap(),
        )
    }

    fn file(&self) -> genesis::Cluster {
        toml::from_str(&fs::read_to_string(self.path("cluster.toml")).unwrap()).unwrap()
    }

    fn cold(&self, operator: u8) -> Retention {
        let [cold, data] =
            ["cold", "control"].map(|it| self.path(&format!("operator-{operator}/{it}")));
        Retention {
            store: real::folder(&cold, &data).unwrap(),
            keep_rounds: 0,
            scrub_time: Duration::MAX,
        }
    }

    fn site(&self, operator: u8) -> Site<'_> {
        let file = self.path(&format!("operator-{operator}/operator.toml"));
        let config: Operator = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
        let key = self.key(operator);
        let has_store = file.with_file_name("cold").exists();
        let cold = has_store.then(|| self.cold(operator));
        Site::open(
            &self.runtime,
            &config.read_from(&file),
            &self.file(),
            key,
            cold,
        )
        .unwrap()
    }

    fn reports(&self, operators: Range<u8>) -> Vec<Report> {
        Vec::from_iter(operators.map(|it| self.site(it).report().unwrap().statement))
    }

    /// As `planner` makes it, if these are the reports of the operators from `first` on.
    fn plan_from(&self, planner: u8, first: u8, reports: &[Report]) -> Result<Plan> {
        let site = self.site(planner);
        let roster = Roster::new(site.cluster(), self.file().keys()).unwrap();
        let sign = |(by, it): (u8, &Report)| {
            Signed::new(it.clone(), &roster, OperatorId(by), &self.key(by))
        };
        site.plan((first..).zip(reports).map(sign).collect(), |_, _| {})
    }

    /// Five operators sign, and operator 0 finishes.
    fn migrate(&self) -> Plan {
        let plan = self.plan_from(0, 0, &self.reports(0..5)).unwrap();
        let consents = Vec::from_iter((0..5).map(|it| self.site(it).sign(&plan).unwrap()));
        self.site(0).finish(&plan, &consents).unwrap();
        plan
    }

    /// The records of each journal with this prefix.
    fn journals(&self, folder: &str, prefix: &str) -> Vec<Vec<Bytes>> {
        let host = self.runtime.host(self.path(folder));
        let read = |name: String| self.runtime.block_on(host.open_journal(&name)).unwrap().1;
        Vec::from_iter(
            journals_in(&self.path(folder), prefix)
                .unwrap()
                .into_iter()
                .map(read),
        )
    }

    fn count(&self, folder: &str, prefix: &str) -> usize {
        journals_in(&self.path(folder), prefix).unwrap().len()
    }
}

#[test]
fn the_ledger_keeps_every_party_round_and_epoch() {
    for name in [REFOUNDED, LATEST] {
        let cluster = Cluster::unpack(name);
        let Plan { old, ledger, .. } = cluster.plan_from(0, 0, &cluster.reports(0..7)).unwrap();
        let old = old.ledger;
        assert_eq!(ledger.roster().id(), old.roster().id());
        assert_eq!(
            (ledger.height(), ledger.epoch()),
            (old.state.height, old.epoch())
        );
        assert_eq!(ledger.deployments().len(), old.deployments().len());
        for (new, old) in ledger.deployments().iter().zip(old.deployments()) {
            assert_eq!(
                (new.program.hash, new.first_open()),
                (old.program.hash, old.first_open())
            );
            let open = old.first_open().round;
            assert_eq!(new.auctions(open), old.auctions(open));
            assert_eq!(new.admissions().len(), old.admissions.len());
            for (party, admission) in old.admissions.iter() {
                assert_eq!(new.admission(*party).unwrap().key, admission.key);
                assert_eq!(new.is_revoked(*party), old.is_revoked(*party));
            }
            assert!(new.circuits_of(open).serial.0 > old.circuits.latest.serial.0);
        }
    }
}

#[test]
fn every_record_and_head_on_the_disks_and_in_the_cold_store_still_verifies() {
    for (name, cold_volumes) in [(REFOUNDED, 0), (LATEST, 1)] {
        let cluster = Cluster::unpack(name);
        let worker = "operator-0/worker-0";
        let on_disk = cluster.count(worker, "record-");
        let ledger = cluster.migrate().ledger;
        let roster = ledger.roster();
        let mut records = Vec::from_iter(
            cluster
                .journals(worker, "record-")
                .iter()
                .map(|it| it.concat()),
        );
        assert_eq!(records.len(), on_disk);
        let volumes = cluster.journals("operator-0/control", "published-");
        let heads = volumes.iter().flatten().filter(|it| *it != "mark");
        let mut heads = Vec::from_iter(heads.map(|it| codec::decode::<Published>(it).unwrap()));

        let cold = cluster.cold(0).of_cluster(roster, OperatorId(0));
        let mut shards = Vec::new();
        cluster.runtime.block_on(async {
            for deployment in ledger.deployments() {
                for round in 0..deployment.first_open().round {
                    let window = Window {
                        round,
                        ..Window::first(deployment.id)
                    };
                    shards.extend(deployment.sharding(round).shards_of(window));
                }
            }
            for shard in &shards {
                let Window {
                    deployment, round, ..
                } = shard.window;
                let folder = cold
                    .store
                    .within(&format!("d{deployment}-{}/r{round:012}-s0", shard.index));
                if let Ok(ColdWindow { record, voucher }) = folder.note(CONTENTS).await {
                    let mut bytes = Vec::new();
                    for digest in record {
                        bytes.extend(folder.piece(digest).await.unwrap());
                    }
                    records.push(bytes);
                    for digest in voucher {
                        let page = folder.piece(digest).await.unwrap();
                        codec::decode::<bulkhead_protocol::voucher::VoucherPage>(&page).unwrap();
                    }
                }
            }
            for volume in 0..cold_volumes {
                let series = ColdSeries::<()>::new(&cold, "d1-heads");
                let Contents { parts, .. } = series.contents(volume).await.unwrap();
                heads.extend(
                    series
                        .part::<Vec<Published>>(volume, &parts[0])
                        .await
                        .unwrap(),
                );
            }
        });
        assert!(records.len() > on_disk, "nothing was cold");
        let records = Vec::from_iter(records.iter().map(|it| Record::decode(it).unwrap()));
        for shard in shards {
            let record = records.iter().find(|it| it.shard() == shard);
            let record = record.unwrap_or_else(|| panic!("{name} has lost the record of {shard}"));
            record.verify(&ledger, &mut rand::rng()).unwrap();
            let head = heads
                .iter()
                .find(|it| it.head.statement.window == shard.window);
            let head = head.unwrap_or_else(|| panic!("{name} has lost the head of {shard}"));
            assert!(head.head.verify(roster) && head.shards.contains(&record.publication.cleared));
        }
    }
}

#[test]
fn every_saved_sheet_keeps_its_id_and_is_still_taken() {
    let cluster = Cluster::unpack(LATEST);
    let ledger = cluster.migrate().ledger;
    let mut held = Vec::new();
    for item in cluster.journals("operator-0/worker-0", "intake-").concat() {
        bulkhead_intake::JournalRecord::unpack(&item, |record, _| {
            if let bulkhead_intake::JournalRecord::Sheet(sheet) = record {
                held.push(sheet.into_owned().inspect(&ledger).unwrap());
            }
            Some(())
        })
        .unwrap();
    }
    assert!(!are_signed(&held, &ledger, &mut rand::rng()).contains(&false));
    let held = Vec::from_iter(held.iter().map(|it| it.id()));

    let mut open = 0;
    for home in [
        "shipper", "carrier", "poster", "rival", "office", "seller", "buyer",
    ] {
        let rounds = cluster.count(home, "sheets-");
        assert_eq!(
            crate::bidder::convert_folder(&cluster.path(home)).unwrap(),
            rounds
        );
        for record in cluster.journals(home, ROUND_PREFIX).concat() {
            if let JournalRecord::Sheet(own) = codec::decode(&record).unwrap() {
                assert_eq!(own.sheet.id_in(ledger.roster()), own.id);
                let window = own.sheet.header.shard.window;
                if window >= ledger.deployments()[window.deployment as usize].first_open() {
                    assert!(held.contains(&own.id), "{home} has lost a sheet");
                    open += 1;
                }
            }
        }
    }
    assert_eq!(open, held.len());
}

#[test]
fn a_bidders_conversion_that_was_interrupted_adds_what_is_missing_and_nothing_twice() {
    let [whole, torn] = [LATEST; 2].map(Cluster::unpack);
    crate::bidder::convert_folder(&whole.path("rival")).unwrap();
    let host = torn.runtime.host(torn.path("rival"));
    let names = journals_in(&whole.path("rival"), ROUND_PREFIX).unwrap();
    let converted = whole.journals("rival", ROUND_PREFIX);
    torn.runtime.block_on(async {
        for (name, records) in names.iter().zip(&converted) {
            let (mut journal, _) = host.open_journal(name).await.unwrap();
            records[..records.len() / 2]
                .iter()
                .for_each(|it| journal.append(it.clone()));
            journal.sync().await.unwrap();
        }
    });
    crate::bidder::convert_folder(&torn.path("rival")).unwrap();
    assert!(converted.concat().len() > 2 && torn.journals("rival", ROUND_PREFIX) == converted);
}

#[test]
fn two_cheaters_neither_stop_a_plan_nor_change_it() {
    let cluster = Cluster::unpack(LATEST);
    let honest = cluster.reports(0..7);
    let truth = cluster.plan_from(0, 0, &honest).unwrap();
    let later_snapshot = |report: &mut Report| {
        let summary = &mut report.log.summary.as_mut().unwrap().statement;
        summary.view += 10_000;
    };
    let lies: [&dyn Fn(&mut Report); 5] = [
        &|report| report.log.lots.clear(),
        &|report| report.records.clear(),
        &later_snapshot,
        &|report| report.log.image = Some("another ledger".into()),
        // A block that no quorum has finalized.
        &|report| {
            let mut lot = report.log.lots.last().unwrap().clone();
            lot.blocks.truncate(1);
            lot.descendants.clear();
            lot.blocks[0].parent = truth.old.tip;
            lot.blocks[0].view = truth.old.tip.view + 1;
            report.log.lots.push(lot);
        },
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut reports = honest.clone();
        reports[..2].iter_mut().for_each(lie);
        for planner in [2, LAGGARD] {
            let plan = cluster.plan_from(planner, 0, &reports).unwrap();
            assert_eq!(plan.id(), truth.id(), "lie {number} has changed the plan");
        }
    }
}

#[test]
fn nobody_signs_a_plan_that_lacks_the_end_of_its_log() {
    let cluster = Cluster::unpack(LATEST);
    let short = vec![cluster.reports(LAGGARD..7).remove(0); 7];
    let plan = cluster.plan_from(LAGGARD, 0, &short).unwrap();
    assert!(refusal(cluster.site(0).sign(&plan)).contains("longer than the plan's"));
    assert_eq!(cluster.count("operator-0/control", "folder"), 1);
}

#[test]
fn a_block_that_may_be_final_elsewhere_takes_every_operators_report() {
    let cluster = Cluster::unpack(LATEST);
    let host = cluster.runtime.host(cluster.path("operator-6/control"));
    let shelf = journals_in(&cluster.path("operator-6/control"), "log-shelf-").unwrap();
    let stale = cluster.reports(LAGGARD..7).remove(0);
    let longer = cluster.reports(0..1).remove(0).log.lots;
    cluster.runtime.block_on(async {
        let (mut journal, _) = host.open_journal(shelf.last().unwrap()).await.unwrap();
        for block in longer.iter().flat_map(|lot| &lot.blocks) {
            journal.append(codec::encode(block));
        }
        journal.sync().await.unwrap();
    });
    let fresh = cluster.reports(LAGGARD..7).remove(0);
    let check = |first: u8, report: &Report| {
        let reports = vec![report.clone(); usize::from(7 - first)];
        let plan = cluster.plan_from(LAGGARD, first, &reports).unwrap();
        cluster.site(LAGGARD).check(&plan)
    };
    assert!(refusal(check(1, &fresh)).contains("in the middle of a decision"));
    assert!(refusal(check(0, &stale)).contains("in the middle of a decision"));
    check(0, &fresh).unwrap();
}

#[test]
fn a_round_that_has_closed_needs_an_honest_holder_of_its_record() {
    let cluster = Cluster::unpack(LATEST);
    let mut reports = cluster.reports(0..5);
    reports[..2].iter_mut().for_each(|it| it.records.clear());
    cluster.plan_from(0, 0, &reports).unwrap();
    reports[2].records.pop_last();
    let refused = refusal(cluster.plan_from(0, 0, &reports));
    assert!(
        refused.contains("round 133 of budget has closed"),
        "{refused}"
    );
}

#[test]
fn an_operator_is_fenced_when_it_signs_joins_one_plan_only_and_leaves_no_seed_behind() {
    let cluster = Cluster::unpack(LATEST);
    let control = cluster.path("operator-0/control");
    let old_vault = || folders::vault(&DataFolder::new(&cluster.runtime, &control, ORIGINALS));
    assert!(!old_vault().unwrap().seeds.is_empty());
    let short = vec![cluster.reports(LAGGARD..7).remove(0); 7];
    let other = cluster.plan_from(LAGGARD, 0, &short).unwrap();
    let sign = |operator| crate::nodes::Consent {
        signer: OperatorId(operator),
        signatures: vec![cluster.key(operator).sign(&other.digest())],
    };
    let consents = Vec::from_iter((2..7).map(sign));
    assert!(refusal(cluster.site(0).finish(&other, &consents[1..])).contains("there are 4"));

    cluster.migrate();
    for folder in ["operator-1/control", "operator-1/worker-0"] {
        assert_eq!(
            cluster.count(folder, "folder"),
            0,
            "the old release could start"
        );
        assert!(crate::nodes::check_is_not_halfway(&cluster.path(folder)).is_err());
    }
    assert!(refusal(cluster.site(0).finish(&other, &consents)).contains("by another plan"));
    assert!(old_vault().unwrap().seeds.is_empty());
    assert_eq!(cluster.count("operator-0/control/format-12", "vault-"), 1);
}

#[test]
fn an_old_proof_verifies_as_it_did_and_an_edited_one_does_not() {
    let cluster = Cluster::unpack(LATEST);
    let verify = |text: &str| {
        let converted = crate::proof::convert(text).unwrap();
        bulkhead_client::proof::verify_file(&converted, &cluster.file().first_keys())
    };
    for name in ["award", "bids"] {
        let text = fs::read_to_string(cluster.path(&format!("../expected/{name}.json"))).unwrap();
        let file: serde_json::Value = text.parse().unwrap();
        assert_eq!(verify(&text).unwrap(), file["proves"]);
        let twice = text.replacen("\"proves\": {", "\"proves\": {\"round\": 9,", 1);
        assert_eq!(
            verify(&twice),
            Err(bulkhead_client::proof::Unproven::Misstated)
        );
    }
}

/// A folder with the log as the old release's `audit --out` wrote it.
fn write_record(cluster: &Cluster, log: &super::log::LogEnd) -> PathBuf {
    assert!(
        log.summary.is_none(),
        "the log does not begin at the genesis"
    );
    let folder = cluster.path("record");
    fs::create_dir_all(&folder).unwrap();
    let write = |name, text: String| fs::write(folder.join(name), text).unwrap();
    let line = |bytes: &[u8]| format!("{}\n", serde_json::json!({"encoded": hex::encode(bytes)}));
    let genesis = &cluster.site(0).genesis;
    let cover = serde_json::json!({"genesis": {"statement": genesis}});
    write("record.json", cover.to_string());
    let lots = log.lots.iter().map(|it| line(&codec::encode(it)));
    write("log.jsonl", lots.collect());
    folder
}

#[test]
fn an_old_record_has_the_vouchers_that_its_log_took_and_no_others() {
    // The others keep their logs only from a snapshot on.
    let cluster = Cluster::unpack("versions");
    let mut log = cluster.reports(0..1).remove(0).log;
    let entries = log.lots.iter().flat_map(|it| it.entries());
    let vouchers = entries.filter_map(|entry| match codec::decode(entry) {
        Ok(crate::twelve::protocol::ledger::Entry::Voucher(it)) => Some(it.statement),
        _ => None,
    });
    let mut voucher = codec::decode(&codec::encode(&vouchers.last().unwrap())).unwrap();
    let read = |log: &_| super::RecordLog::read(&write_record(&cluster, log));
    let record = read(&log).unwrap().unwrap();
    assert!(record.has_voucher(&voucher).unwrap());
    voucher.pads.0[0] ^= 1;
    assert!(!record.has_voucher(&voucher).unwrap());

    log.lots.remove(0);
    let cut = read(&log).unwrap().unwrap();
    assert!(refusal(cut.has_voucher(&voucher)).contains("damaged"));
}
