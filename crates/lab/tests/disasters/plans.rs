//! What a cheater's report or a second plan must not bring about.

use super::{crash, near_a_close, scenario};
use bulkhead_lab::simulate::{Cluster, Member, stage};
use bulkhead_primitives::{OperatorId, Signed, Window};
use bulkhead_protocol::snapshot::Image;
use bulkhead_resume::{Plan, Report};

/// Operators 4 to 6 lose their disks once there is a snapshot. The cluster must go on after the test, under the
/// plan that has all four reports.
fn with_reports(test: impl AsyncFn(&Cluster, &[Signed<Report>])) {
    stage(0, scenario(0), async |cluster| {
        near_a_close(cluster, 3..4).await;
        let operators = Vec::from_iter(cluster.scenario.committee.operators());
        operators.iter().for_each(|it| crash(cluster, *it));
        for node in operators[4..].iter().flat_map(|it| cluster.nodes_of(*it)) {
            cluster.machine(&Member::Node(node)).wipe();
        }
        let mut reports = Vec::new();
        for &survivor in &operators[..4] {
            reports.push(cluster.site(survivor).unwrap().report().await.unwrap());
        }
        test(cluster, &reports).await;
        let plan = plan_of(cluster, &reports).unwrap();
        let consents = cluster.sign_plan(&plan, &operators).await.unwrap();
        cluster.finish_plan(&plan, &consents).await.unwrap();
        cluster.start_again().await.unwrap();
    })
    .unwrap();
}

fn plan_of(cluster: &Cluster, reports: &[Signed<Report>]) -> anyhow::Result<Plan> {
    Plan::of(&cluster.contacts, reports.to_vec(), |_, _| {})
}

/// Whether three reports still make a plan if one of the signers has changed its own.
fn counts_after(
    cluster: &Cluster,
    reports: &[Signed<Report>],
    change: impl Fn(&mut Report),
) -> bool {
    let mut three = reports[..3].to_vec();
    let (signer, mut report) = (three[0].signer, three[0].statement.clone());
    let roster = report.log.genesis.statement.roster().unwrap();
    change(&mut report);
    three[0] = Signed::new(report, &roster, signer, &cluster.files_of(signer).0);
    plan_of(cluster, &three).is_ok()
}

#[test]
fn a_plan_takes_three_disks_that_had_caught_up() {
    with_reports(async |cluster, reports| {
        assert!(plan_of(cluster, &reports[..2]).is_err());
        assert!(counts_after(cluster, reports, |_| {}));
        assert!(!counts_after(cluster, reports, |it| it
            .stock
            .is_rebuilding =
            true));
    });
}

#[test]
fn a_cheater_cannot_report_a_ledger_of_its_own_making() {
    with_reports(async |cluster, reports| {
        assert!(!counts_after(cluster, reports, |report| {
            let (later, _) = report.log.replay(&cluster.contacts.first_keys()).unwrap();
            let forged: Image = later.image().unwrap();
            let (summary, image) = report.log.snapshot.as_mut().unwrap();
            assert_ne!(summary.statement.image, forged.id());
            summary.statement.image = forged.id();
            *image = forged.bytes().clone();
            report.log.log.clear();
        }));
    });
}

#[test]
fn a_survivor_signs_no_plan_without_its_report_and_nobody_joins_two() {
    with_reports(async |cluster, reports| {
        let [rival, chosen] = [&reports[..3], reports].map(|it| plan_of(cluster, it).unwrap());
        assert!(cluster.sign_plan(&rival, &[OperatorId(3)]).await.is_err());
        let signers = [0, 1, 2, 4, 5].map(OperatorId);
        let for_rival = cluster.sign_plan(&rival, &signers).await.unwrap();
        let for_chosen = cluster.sign_plan(&chosen, &signers).await.unwrap();
        assert!(
            cluster
                .finish_plan(&chosen, &for_chosen[1..])
                .await
                .is_err()
        );
        for operator in [OperatorId(0), OperatorId(6)] {
            let site = || cluster.site(operator).unwrap();
            site().finish(&chosen, &for_chosen).await.unwrap();
            let refusal = site().finish(&rival, &for_rival).await.unwrap_err();
            assert!(refusal.to_string().contains("another plan"), "{refusal}");
        }
    });
}

/// With a fifth fault, the lost machines may have left that block behind and cleared the window on other sheets.
#[test]
fn a_window_that_only_a_notarized_block_has_agreed_gets_new_pads() {
    with_reports(async |cluster, reports| {
        let without_finality = |signed: &Signed<Report>| {
            let (signer, mut report) = (signed.signer, signed.statement.clone());
            let roster = report.log.genesis.statement.roster().unwrap();
            for lot in std::mem::take(&mut report.log.log) {
                report.log.pending.extend(lot.blocks);
                report.log.certificates.push(lot.certificate);
            }
            Signed::new(report, &roster, signer, &cluster.files_of(signer).0)
        };
        let only_notarized = Vec::from_iter(reports.iter().map(without_finality));
        let [whole, doubtful] = [reports, &only_notarized].map(|it| plan_of(cluster, it).unwrap());
        let [whole, doubtful] = [whole.ledger(), doubtful.ledger()];
        // The snapshot is of the first two rounds.
        let [in_snapshot, since] = [1, 2].map(|round| Window {
            round,
            ..Window::first(0)
        });
        assert!(since < doubtful.deployments()[0].first_open());
        assert_eq!(whole.branch_of(since), None);
        assert_eq!(doubtful.branch_of(in_snapshot), None);
        assert_eq!(doubtful.branch_of(since), doubtful.branch());
    });
}
