//! The traps of a disaster, on the folders that the cluster in `verify/formats/11` is carried over to.

use super::{DisasterReport, Plan, Site};
use crate::{
    data_folder::check_is_not_halfway,
    tests::{Cluster, refusal},
};
use anyhow::Result;
use bulkhead_consensus::{Block, BlockRef};
use bulkhead_primitives::{Certificate, Digest, OperatorId, Signed, Statement, codec};
use bulkhead_protocol::{
    genesis,
    ledger::{Entry, Ledger},
    motion::{Approval, ApprovedMotion, Change, Motion},
    operator::Operator,
    snapshot::{Image, Summary},
};
use std::{fs, ops::Range};

impl Cluster {
    fn file(&self) -> genesis::Cluster {
        toml::from_str(&fs::read_to_string(self.path("cluster.toml")).unwrap()).unwrap()
    }

    fn survivor(&self, operator: u8) -> Site<'_> {
        let owner = format!("operator-{operator}");
        let file = self.path(&owner).join("operator.toml");
        let config: Operator = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
        Site::open(
            &self.runtime,
            &config.read_from(&file),
            &self.file(),
            self.key(&owner),
            None,
        )
        .unwrap()
    }

    fn true_reports(&self, operators: Range<u8>) -> Vec<DisasterReport> {
        Vec::from_iter(operators.map(|it| self.survivor(it).report().unwrap().statement))
    }

    fn signed_by<T: Statement>(
        &self,
        operator: u8,
        statement: T,
        report: &DisasterReport,
    ) -> Signed<T> {
        let roster = report.log.genesis.statement.roster().unwrap();
        let key = self.key(&format!("operator-{operator}"));
        Signed::new(statement, &roster, OperatorId(operator), &key)
    }

    /// These are the reports of the operators from 0 on.
    fn plan_from(&self, reports: &[DisasterReport]) -> Result<Plan> {
        let signed = (0..)
            .zip(reports)
            .map(|(operator, it)| self.signed_by(operator, it.clone(), it));
        Plan::of(&self.file(), signed.collect(), |_, _| {})
    }

    fn retirement(&self, approvers: Range<u8>, report: &DisasterReport) -> Entry {
        let motion = Motion {
            serial: 0,
            change: Change::Retire { deployment: 0 },
        };
        let approval = Approval {
            motion: motion.id(),
            incarnation: 0,
            last_round: 10,
        };
        let approvals = approvers
            .map(|it| self.signed_by(it, approval, report))
            .collect();
        Entry::Motion(ApprovedMotion { motion, approvals })
    }
}

fn is_retired(plan: &Plan) -> bool {
    plan.ledger.deployments()[0].last_round().is_some()
}

#[test]
fn a_plan_takes_three_fenced_disks_that_had_caught_up() {
    let cluster = Cluster::converted();
    let mut reports = cluster.true_reports(0..3);
    for folder in ["operator-0/control", "operator-0/worker-0"] {
        assert!(check_is_not_halfway(&cluster.path(folder)).is_err());
    }
    let plan = cluster.plan_from(&reports).unwrap();
    assert!(
        refusal(cluster.survivor(3).sign(&plan, None)).contains("lacks this operator's report")
    );
    reports[2].is_rebuilding = true;
    assert!(refusal(cluster.plan_from(&reports)).contains("there are 2"));
}

#[test]
fn a_cheater_cannot_give_the_successor_a_ledger_of_its_own() {
    let cluster = Cluster::converted();
    let mut reports = cluster.true_reports(0..4);
    let honest = reports[3].clone();
    let image = Image::new(honest.log.image.clone().unwrap());
    let mut forged = Ledger::from_image(honest.log.genesis.statement.clone(), &image).unwrap();
    forged.replay(&cluster.retirement(0..5, &honest)).unwrap();
    let image = forged.image().unwrap();
    let statement = Summary {
        serial: 1,
        view: 99,
        block: Digest::ZERO,
        image: image.id(),
    };
    let signature = |it| {
        (
            OperatorId(it),
            cluster.signed_by(it, statement, &honest).signature,
        )
    };
    let signatures = (3..7).map(signature).collect();
    reports[3].log.image = Some(image.bytes().clone());
    for summary in [
        None,
        Some(Certificate {
            statement,
            signatures,
        }),
    ] {
        reports[3].log.summary = summary;
        let plan = cluster.plan_from(&reports).unwrap();
        assert!(plan.reported.len() == 3 && !is_retired(&plan));
    }
}

#[test]
fn a_motion_that_may_be_final_on_the_lost_disks_is_kept() {
    let cluster = Cluster::converted();
    let mut reports = cluster.true_reports(0..3);
    for (approvers, is_kept) in [(0..4, false), (0..5, true)] {
        let entries = vec![codec::encode(&cluster.retirement(approvers, &reports[0]))];
        let parent = BlockRef {
            view: 0,
            digest: Digest::ZERO,
        };
        reports[1].log.pending = vec![Block {
            view: 1,
            parent,
            entries,
        }];
        assert_eq!(is_retired(&cluster.plan_from(&reports).unwrap()), is_kept);
    }
}

#[test]
fn one_copy_of_a_record_suffices_and_state_is_never_lost_in_silence() {
    let cluster = Cluster::converted();
    let honest = cluster.true_reports(0..3);
    let signable = |reports: &[DisasterReport]| {
        let plan = cluster.plan_from(reports).unwrap();
        plan.check_stops(&["budget".into()]).unwrap();
        let text = plan.to_string();
        let outcome = plan.check_stops(&["lane".into()]);
        assert_eq!(outcome.is_err(), text.contains("STOPPED"), "{text}");
        outcome.map(|()| text)
    };
    let without_round = |round, survivors: usize| {
        let mut reports = honest.clone();
        for holdings in reports[..survivors]
            .iter_mut()
            .flat_map(|it| it.shards.values_mut())
        {
            holdings.records.retain(|window| window.round != round);
        }
        signable(&reports)
    };
    assert_eq!(without_round(2, 2).unwrap(), without_round(2, 0).unwrap());
    assert!(
        without_round(1, 3)
            .unwrap()
            .contains("LOST: records of rounds 1\n")
    );
    assert!(refusal(without_round(2, 3)).contains("lack the secret state"));

    let mut reports = honest.clone();
    reports[0].commitments.clear();
    assert!(refusal(signable(&reports)).contains("seeds"));
}

#[test]
fn an_operator_joins_only_one_successor() {
    let cluster = Cluster::converted();
    let reports = cluster.true_reports(0..5);
    for folder in ["5/control", "5/worker-0"] {
        let folder = cluster.path(&format!("operator-{folder}"));
        fs::remove_dir_all(&folder).unwrap();
        fs::create_dir(folder).unwrap();
    }
    let signed = |reporters, signers: [u8; 5]| {
        let plan = cluster.plan_from(&reports[..reporters]).unwrap();
        let consents = signers.map(|it| cluster.survivor(it).sign(&plan, None).unwrap());
        (plan, consents)
    };
    let (first, consents) = signed(5, [0, 1, 2, 3, 4]);
    let (second, others) = signed(4, [0, 1, 2, 3, 5]);
    assert!(refusal(cluster.survivor(0).finish(&first, &consents[..4])).contains("there are 4"));
    for operator in [0, 5] {
        cluster
            .survivor(operator)
            .finish(&first, &consents)
            .unwrap();
        let again = cluster.survivor(operator).finish(&second, &others);
        assert!(refusal(again).contains("another plan"));
    }
}

#[test]
fn nobody_signs_a_plan_that_lacks_a_disk_which_it_has_mounted_since_its_report() {
    let cluster = Cluster::converted();
    let [folder, unmounted] = ["operator-0/worker-0", "unmounted"].map(|it| cluster.path(it));
    fs::rename(&folder, &unmounted).unwrap();
    let plan = cluster.plan_from(&cluster.true_reports(0..3)).unwrap();
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&unmounted, &folder).unwrap();
    assert!(refusal(cluster.survivor(0).sign(&plan, None)).contains("not as its report says"));

    let plan = cluster.plan_from(&cluster.true_reports(0..3)).unwrap();
    cluster.survivor(0).sign(&plan, None).unwrap();
}
