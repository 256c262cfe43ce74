//! The traps of a refounding, on copies of the cluster in `verify/formats/11`.

use crate::eleven::{self, Plan, Site, SiteReport};
use anyhow::Result;
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::{OperatorId, SecretKey, Signed};
use bulkhead_protocol::{
    operator::Operator,
    posting::Posting,
    sheet::{Refusal, Sheet},
};
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

pub struct Cluster {
    folder: TempDir,
    pub runtime: Runtime,
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verify/formats/11")
}

pub fn refusal<T>(outcome: Result<T>) -> String {
    format!("{:#}", outcome.err().expect("it was not refused"))
}

impl Cluster {
    fn unpack(name: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.arg("-xf")
            .arg(fixtures().join(format!("{name}.tar.xz")));
        assert!(tar.current_dir(&folder).status().unwrap().success());
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
        Self { folder, runtime }
    }

    pub fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join("site").join(within)
    }

    pub fn key(&self, owner: &str) -> SecretKey {
        let text = fs::read_to_string(self.path(owner).join("identity.key")).unwrap();
        SecretKey::from_seed(&hex::decode(text.trim()).unwrap().try_into().unwrap())
    }

    fn site(&self, operator: u8) -> Site<'_> {
        let owner = format!("operator-{operator}");
        let file = self.path(&owner).join("operator.toml");
        let config: Operator = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
        Site::open(&self.runtime, &config.read_from(&file), self.key(&owner)).unwrap()
    }

    /// The reports of operators 0 to 4, of which the first `liars` are altered.
    fn reports(&self, liars: u8, alter: impl Fn(&mut SiteReport)) -> Vec<Signed<SiteReport>> {
        let report = |operator| {
            let site = self.site(operator);
            let mut report = site.report().unwrap().0.statement;
            if operator < liars {
                alter(&mut report);
            }
            let key = self.key(&format!("operator-{operator}"));
            Signed::new(
                report,
                &site.genesis.roster().unwrap(),
                OperatorId(operator),
                &key,
            )
        };
        (0..5).map(report).collect()
    }

    fn plan_of(&self, reports: Vec<Signed<SiteReport>>) -> Result<Plan> {
        let compiled = |hash| {
            Ok(fs::read(
                fixtures().join(format!("compiled/{hash}.compiled")),
            )?)
        };
        Plan::of(&self.site(4), reports, compiled, |_, _| {})
    }

    fn plan(&self) -> Plan {
        self.plan_of(self.reports(0, |_| {})).unwrap()
    }
}

#[test]
fn two_cheaters_neither_stop_a_plan_nor_change_it() {
    let cluster = Cluster::unpack("running");
    let truth = cluster.plan();
    assert_eq!(
        truth.books.values().map(|book| book.len()).sum::<usize>(),
        14
    );
    let accomplice = cluster.key("bidders/lane/carrier-0");
    let lies: [&dyn Fn(&mut SiteReport); 7] = [
        &|report| report.sheets.clear(),
        &|report| report.log.truncate(10),
        &|report| report.windows.clear(),
        &|report| {
            report.windows[0][0].carry.0[0] ^= 1;
            report.windows.extend_from_within(..);
        },
        &|report| report.sheets[0].sheet.signature.0[0] ^= 1,
        // A sheet that is signed after the stop.
        &|report| {
            let is_own = |sheet: &Sheet| sheet.header.party.to_word() == 0;
            let mut late = report
                .sheets
                .iter()
                .find(|it| is_own(&it.sheet))
                .unwrap()
                .clone();
            late.sheet.header.salt[0] ^= 1;
            late.sheet = Sheet::sign(
                late.sheet.header,
                late.sheet.sealed,
                &truth.id(),
                &accomplice,
            );
            assert!(late.sheet.clone().inspect(&truth.ledger).is_ok());
            report.sheets.push(late);
        },
        // A block that no quorum has finalized.
        &|report| {
            let mut lot = report.log.last().unwrap().clone();
            let tip = lot.blocks.last().unwrap().block_ref();
            lot.blocks.truncate(1);
            lot.blocks[0].parent = tip;
            lot.blocks[0].view = tip.view + 1000;
            lot.blocks[0].entries.push("more".into());
            report.log.push(lot);
        },
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut reports = cluster.reports(2, lie);
        reports.extend([5, 6].map(|operator| cluster.site(operator).report().unwrap().0));
        assert_eq!(
            cluster.plan_of(reports).unwrap().id(),
            truth.id(),
            "lie {number}"
        );
    }
}

#[test]
fn a_plan_takes_a_quorum_of_reports_and_each_result_an_honest_one() {
    let cluster = Cluster::unpack("running");
    let mut reports = cluster.reports(0, |_| {});
    reports[4] = reports[3].clone();
    assert!(refusal(cluster.plan_of(reports)).contains("there are 4"));
    let reports = cluster.reports(3, |report| report.windows.clear());
    assert!(refusal(cluster.plan_of(reports)).contains("too few of these reports"));
}

#[test]
fn nobody_signs_a_plan_that_lacks_its_bids_or_the_end_of_its_log() {
    let cluster = Cluster::unpack("running");
    let without_a_bid = cluster
        .plan_of(cluster.reports(5, |report| report.sheets.clear()))
        .unwrap();
    assert!(refusal(cluster.site(6).sign(&without_a_bid)).contains("lacks bids"));
    assert!(cluster.path("operator-6/control/journal-folder").exists());

    // The same cluster ran on after these reports were made.
    let later = Cluster::unpack("retired");
    assert!(refusal(later.site(6).sign(&cluster.plan())).contains("log is longer"));
}

#[test]
fn a_cluster_that_stopped_during_a_close_is_refused() {
    let cluster = Cluster::unpack("retired");
    let site = cluster.site(0);
    let log = site.report().unwrap().0.statement.log;
    let ledger = |lots| eleven::Ledger::replay(&site.genesis, &log[..lots]).unwrap();
    let is_closing = |lots: &usize| {
        ledger(*lots)
            .deployments
            .iter()
            .any(|it| it.closing().is_some())
    };
    let lots = (0..log.len()).find(is_closing).unwrap();
    let reports = cluster.reports(5, |report| report.log = log[..lots].to_vec());
    assert!(refusal(cluster.plan_of(reports)).contains("was closing when the cluster stopped"));

    // So it is if the first seal is only among the blocks that a signer has voted for.
    let before = ledger(lots - 1);
    assert!(
        log[lots - 1]
            .blocks
            .iter()
            .any(|it| before.would_be_changed_by(it))
    );
}

#[test]
fn nobody_signs_who_has_voted_for_a_close_that_the_plan_lacks() {
    let plan = Cluster::unpack("running").plan();
    // This operator has voted for the close of round 3, and lacks the news that it is final.
    let later = Cluster::unpack("retired");
    fs::remove_dir_all(later.path("operator-6/control/journal-log-final-00000000000000000000"))
        .unwrap();
    assert!(refusal(later.site(6).sign(&plan)).contains("while it decided on a close"));
}

#[test]
fn a_signer_is_fenced_and_joins_one_plan_only() {
    let cluster = Cluster::unpack("running");
    let plan = cluster.plan();
    let mut consents: Vec<_> = (0..6)
        .map(|it| cluster.site(it).sign(&plan).unwrap())
        .collect();
    for node in ["control", "worker-0"] {
        let folder = cluster.path("operator-0").join(node);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
        assert!(refusal(crate::nodes::check_is_not_halfway(&folder)).contains("refound finish"));
    }
    consents[0].signatures.last_mut().unwrap().0[0] ^= 1;
    assert!(refusal(cluster.site(6).finish(&plan, &consents[..5])).contains("there are 4"));
    cluster.site(6).finish(&plan, &consents).unwrap();

    let later = Cluster::unpack("retired");
    let other = later.plan();
    let consents: Vec<_> = (0..5)
        .map(|it| later.site(it).sign(&other).unwrap())
        .collect();
    assert!(refusal(cluster.site(6).finish(&other, &consents)).contains("by another plan"));
}

#[test]
fn an_operator_whose_worker_is_not_mounted_does_not_sign() {
    let cluster = Cluster::unpack("running");
    fs::remove_dir_all(cluster.path("operator-6/worker-0")).unwrap();
    assert!(refusal(cluster.site(6).sign(&cluster.plan())).contains("Mount it"));
}

#[test]
fn gates_get_new_masks_and_pads_stay() {
    let plan = Cluster::unpack("running").plan();
    assert_ne!(plan.id(), *plan.old.roster.genesis());
    assert_eq!(plan.ledger.roster().origin(), plan.old.roster.genesis());
    for (new, old) in plan.ledger.deployments().iter().zip(&plan.old.deployments) {
        assert!(new.circuits().serial > old.circuits.serial);
    }
}

#[test]
fn a_rule_must_be_the_one_that_the_old_log_names() {
    let plan = Cluster::unpack("running").plan();
    let [lane, budget] = [0, 1].map(|id| plan.old.deployments[id].program.hash);
    let compiled = fs::read(fixtures().join(format!("compiled/{lane}.compiled"))).unwrap();
    assert!(refusal(eleven::compiled::convert(&compiled, budget)).contains("not the program"));
}

#[test]
fn an_old_signature_counts_for_nothing_but_its_own_bids_in_its_own_cluster() {
    let plan = Cluster::unpack("running").plan();
    let (id, sheet) = plan.books.values().flatten().next().unwrap();
    assert_eq!(sheet.clone().inspect(&plan.ledger).unwrap().id(), *id);

    let mut with_posting = sheet.clone();
    with_posting.header.postings.push(Posting {
        reference: 0,
        version: 0,
        parameters: None,
    });
    assert_ne!(with_posting.id(&plan.id()), *id);

    let mut of_another_cluster = sheet.clone();
    of_another_cluster
        .header
        .carried
        .as_mut()
        .unwrap()
        .genesis
        .0[0] ^= 1;
    assert_eq!(
        of_another_cluster.inspect(&plan.ledger).err(),
        Some(Refusal::WrongProgram)
    );
}

#[test]
fn no_seed_is_in_a_report() {
    let cluster = Cluster::unpack("running");
    let report = bulkhead_primitives::codec::encode(&cluster.site(0).report().unwrap().0);
    let control = crate::nodes::data_folder::DataFolder::new(
        &cluster.runtime,
        &cluster.path("operator-0/control"),
        eleven::ORIGINALS,
    );
    let seeds = control.vault().unwrap().seeds;
    assert!(!seeds.is_empty());
    for seed in seeds.values().flat_map(|held| held.values()) {
        // Each half has its length before it.
        for half in bulkhead_primitives::codec::encode(seed).chunks(33) {
            assert!(!report.windows(32).any(|bytes| *bytes == half[1..]));
        }
    }
}
