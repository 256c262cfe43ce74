//! Lost disks and cheaters that come to four faults, at any moment of a round. The simulation checks every
//! promise across the resumption: each saved sheet counts, each window has one head, and no mask covers two values.

mod plans;

use crate::resting::{POSTED_TOTAL, lasting_market};
use bulkhead_control::message::ControlMessage;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Disaster, LANE, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Time, Window};
use bulkhead_protocol::{
    admin::{Request, Status},
    record::Record,
};
use bulkhead_workload::Arbitrary;
use rand::{RngExt, seq::SliceRandom};
use std::{num::NonZeroU64, ops::Range, time::Duration};

const BUDGET: &str = include_str!("../../../examples/budget.bh");
const TWO_STAGES: &str = include_str!("../../../examples/best_and_final.bh");
const CHEATER: OperatorId = OperatorId(0);

fn scenario(seed: u64) -> Scenario {
    let plan = Arbitrary {
        rounds: 5,
        auctions: 3,
        members: 2,
        seed,
        ..Arbitrary::default()
    };
    let rule = [BUDGET, TWO_STAGES, LANE][seed as usize % 3];
    let deployed = Scenario::calm().deploying(rule, |interface| plan.generate(interface));
    let mut scenario = deployed.unwrap();
    scenario.policy.checkpoint_rounds = NonZeroU64::new(2).unwrap();
    scenario.has_cold_stores = seed.is_multiple_of(2);
    scenario
}

/// Waits for a moment just before a close in one of these rounds, or while its window is agreed, cleared or stored.
async fn near_a_close(cluster: &Cluster, rounds: Range<u64>) {
    let random = &mut cluster.world.rng();
    let stages = cluster.scenario.exchanges[0].program.form.stages;
    let window = Window {
        deployment: 0,
        round: random.random_range(rounds),
        stage: random.random_range(0..stages),
    };
    let close = |status: &Status| {
        let rule = status.deployments.first()?;
        rule.closes.filter(|_| rule.open >= window)
    };
    let unix_micros = cluster.admin.agreed(close).await;
    let close = Time { unix_micros };
    let offset = [4, 16, 64, 1_500].map(Duration::from_millis)[random.random_range(0..4)];
    let moment = close - offset / 4 + random.random_range(Duration::ZERO..offset);
    cluster.world.host().sleep_until_wall_clock(moment).await;
}

/// So many of the operators that are not spared.
fn draw_lost(cluster: &Cluster, count: usize, spared: &[OperatorId]) -> Vec<OperatorId> {
    let mut lost = Vec::from_iter(cluster.scenario.committee.operators());
    lost.retain(|it| !spared.contains(it));
    lost.shuffle(&mut cluster.world.rng());
    lost.truncate(count);
    lost
}

fn disaster(cluster: &Cluster, lost: Vec<OperatorId>) -> Disaster {
    let random = &mut cluster.world.rng();
    Disaster {
        lost,
        are_only_cut_off: random.random(),
        hidden: None,
        stagger_max: Duration::from_millis([0, 5, 100][random.random_range(0..3)]),
    }
}

#[test]
fn four_lost_disks_cost_nothing() {
    for seed in 0..12 {
        let staged = stage(seed, scenario(seed), async |cluster| {
            near_a_close(cluster, 0..4).await;
            let lost = draw_lost(cluster, 4, &[]);
            cluster.suffer(disaster(cluster, lost)).await.unwrap();
        });
        let staged = staged.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(staged.audits[0].0.ledger().unwrap().resumptions(), 1);
    }
}

/// The seeds are renewed and erased in every round, and the terms move between two shards.
#[test]
fn nor_a_load_or_its_terms_while_those_rest() {
    for seed in 0..6 {
        let rule = [LANE, POSTED_TOTAL][seed as usize % 2];
        let staged = stage(seed, lasting_market(rule, 2), async |cluster| {
            near_a_close(cluster, 2..6).await;
            let lost = draw_lost(cluster, 4, &[]);
            cluster.suffer(disaster(cluster, lost)).await.unwrap();
        });
        let staged = staged.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let record = &staged.audits[0].0;
        let ledger = record.ledger().unwrap();
        let last_before = ledger.deployments()[0].first_since_disaster().round - 1;
        let mut shards = record.shards.iter();
        let has_terms =
            |it: &Record| it.shard().window.round == last_before && !it.loads.resting.0.is_empty();
        assert!(shards.any(has_terms), "no terms rested under seed {seed}");
    }
}

/// Two honest survivors are down while the sheets are saved, so the third is the only one that has them.
#[test]
fn nor_do_three_with_a_survivor_that_hides_all_that_it_can() {
    for seed in 0..9 {
        let mut scenario = scenario(seed);
        scenario.cheats.insert(CHEATER, Vec::new());
        let staged = stage(seed, scenario, async |cluster| {
            near_a_close(cluster, 0..1).await;
            let hidden = Some((CHEATER, cluster.disks_of(CHEATER)));
            let lost = draw_lost(cluster, 3, &[CHEATER]);
            let mut spared = lost.clone();
            spared.push(CHEATER);
            for absent in draw_lost(cluster, 2, &spared) {
                crash(cluster, absent);
            }
            near_a_close(cluster, 1..4).await;
            let disaster = Disaster {
                hidden,
                ..disaster(cluster, lost)
            };
            cluster.suffer(disaster).await.unwrap();
        });
        let staged = staged.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(staged.audits[0].0.ledger().unwrap().resumptions(), 1);
    }
}

fn crash(cluster: &Cluster, operator: OperatorId) {
    for node in cluster.nodes_of(operator) {
        cluster.machine(&Member::Node(node)).crash();
    }
}

/// Seals noise for the absent, and lends no seed.
struct SpoilParcels;

impl Meddler for SpoilParcels {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut sent: Message,
    ) -> Vec<Message> {
        match &mut sent {
            _ if insider.me != CHEATER => {}
            Message::Control(ControlMessage::Seeds { .. }) => return Vec::new(),
            Message::Control(ControlMessage::Renewing { part, .. }) => {
                let shown = part.commitments.iter_mut().flatten();
                for sealed in shown.flat_map(|it| &mut it.sealed) {
                    sealed.ciphertext = vec![7; sealed.ciphertext.len()].into();
                }
            }
            _ => {}
        }
        vec![sent]
    }
}

/// The absentee is the only honest survivor among the holders of one seed, under which a rule keeps its state.
#[test]
fn a_survivor_that_has_missed_a_ceremony_finds_its_seeds_in_the_ledger() {
    const ABSENTEE: OperatorId = OperatorId(6);
    for (seed, has_cheater) in [(0, false), (3, true), (6, false), (9, true)] {
        let mut scenario = scenario(seed);
        if has_cheater {
            scenario.cheats.insert(CHEATER, Vec::new());
            scenario.meddlers.push(Box::new(|| Box::new(SpoilParcels)));
        }
        let staged = stage(seed, scenario, async |cluster| {
            while cluster.bidders.lock().is_empty() {
                cluster.world.sleep(Duration::from_millis(10)).await;
            }
            crash(cluster, ABSENTEE);
            let renewal = Request::Renew { epoch: 1 };
            cluster
                .admin
                .survey(&renewal, 6, Duration::from_secs(3))
                .await;
            cluster
                .admin
                .until(5, |it| (it.epoch == 1).then_some(()))
                .await;
            near_a_close(cluster, 3..4).await;
            let lost = draw_lost(cluster, 4 - usize::from(has_cheater), &[CHEATER, ABSENTEE]);
            cluster.suffer(disaster(cluster, lost)).await.unwrap();
        });
        let staged = staged.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(staged.took("parcel-opened") > 0);
        let ledger = staged.audits[0].0.ledger().unwrap();
        assert_eq!(
            (ledger.resumptions(), ledger.deployments()[0].epoch_of(3)),
            (1, 1)
        );
    }
}
