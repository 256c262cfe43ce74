//! Under the default policy, no worker seals before it has every sheet that it gave a receipt for,
//! and none waits for a person where it need not.

use bulkhead_client::Fate;
use bulkhead_devnet::local::Node;
use bulkhead_intake::IntakeMessage;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{admin::Word, feed::Report};
use bulkhead_simulator::{DiskImage, Machine};
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(60);
const CHEATERS: [OperatorId; 2] = [OperatorId(0), OperatorId(1)];

type Restore = fn(&Machine, &DiskImage);

fn control(operator: u8) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: None,
    })
}

fn worker(operator: u8) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(0),
    })
}

fn scenario() -> Scenario {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = PERIOD;
    scenario
}

/// Operators 0, 1, 2, 5 and 6 give the receipts. Then the workers of 5 and 6 are down for a minute,
/// with their disks whole, and those in `restored` start on copies from before the bids.
async fn save_and_restore(cluster: &Cluster, restored: &[u8], restore: Restore) {
    let world = &cluster.world;
    while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(OperatorId(6)).await {
        world.sleep(Duration::from_millis(100)).await;
    }
    for bidder in cluster.bidders.lock().iter() {
        let bidder = cluster.machine(&Member::Bidder(bidder.clone()));
        for operator in [3, 4] {
            world.cut(&bidder, &cluster.machine(&worker(operator)));
        }
    }
    world.sleep(Duration::from_secs(5)).await;
    let backups: Vec<_> = restored
        .iter()
        .map(|&operator| (operator, cluster.machine(&worker(operator)).image()))
        .collect();
    // The bidders are punctual, and bid half a period before the close.
    world.sleep(PERIOD / 2).await;
    let fates = cluster.history.facts().fates.clone();
    assert!(!fates.is_empty() && fates.values().all(|fate| *fate == Fate::Saved));

    for operator in [5, 6] {
        cluster.machine(&worker(operator)).crash();
    }
    for (operator, backup) in &backups {
        restore(&cluster.machine(&worker(*operator)), backup);
        cluster.boot(&worker(*operator));
    }
    world.sleep(Duration::from_secs(60)).await;
    for operator in [5, 6] {
        cluster.boot(&worker(operator));
    }
    for bidder in cluster.bidders.lock().iter() {
        let bidder = cluster.machine(&Member::Bidder(bidder.clone()));
        for operator in [3, 4] {
            world.mend(&bidder, &cluster.machine(&worker(operator)));
        }
    }
}

/// The cheaters tell a worker that restarts that they never saw its book.
struct Forgetful;

impl Meddler for Forgetful {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, mut it: Message) -> Vec<Message> {
        if let Message::Note(Note::Intake(_, IntakeMessage::Report(report))) = &mut it
            && CHEATERS.contains(&insider.me)
        {
            report.your_sheets = 0;
        }
        vec![it]
    }
}

fn play(scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) -> Staged {
    stage(0, scenario, script).unwrap_or_else(|error| panic!("{error:#}"))
}

fn beside_two_cheaters(restore: Restore) {
    let mut scenario = scenario();
    scenario.cheats = CHEATERS.map(|it| (it, vec![Cheat::Omit])).into();
    scenario.meddlers.push(Box::new(|| Box::new(Forgetful)));
    play(scenario, async |cluster| {
        save_and_restore(cluster, &[2], restore).await;
    });
}

fn three_at_once(restore: Restore) {
    play(scenario(), async |cluster| {
        save_and_restore(cluster, &[0, 1, 2], restore).await;
    });
}

#[test]
fn one_old_disk_beside_two_cheaters_loses_no_saved_bid() {
    beside_two_cheaters(Machine::restore);
}

#[test]
fn three_old_disks_and_no_cheater_lose_no_saved_bid() {
    three_at_once(Machine::restore);
}

#[test]
fn nor_do_they_if_the_operators_files_still_have_grace_on() {
    let mut scenario = scenario();
    scenario.policy.grace = true;
    play(scenario, async |cluster| {
        save_and_restore(cluster, &[0, 1, 2], Machine::restore).await;
    });
}

#[test]
fn nor_do_backups_that_are_restored_without_a_reboot() {
    beside_two_cheaters(Machine::restore_without_reboot);
    three_at_once(Machine::restore_without_reboot);
}

/// Four of the five signers go back to copies from before the bids, and the fifth is away past the
/// close.
async fn restore_four_while_the_fifth_is_away(cluster: &Cluster, restore: Restore) {
    let world = &cluster.world;
    while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(OperatorId(6)).await {
        world.sleep(Duration::from_millis(100)).await;
    }
    let backups = [0, 1, 2, 3].map(|operator| cluster.machine(&worker(operator)).image());
    save_at_the_first_five(cluster).await;
    cluster.machine(&worker(4)).kill();
    for (operator, backup) in (0..).zip(&backups) {
        restore(&cluster.machine(&worker(operator)), backup);
    }
    for operator in [0, 1, 2, 3, 5, 6] {
        cluster.boot(&worker(operator));
    }
    world.sleep(PERIOD).await;
    cluster.boot(&worker(4));
}

/// Their witnesses have refuted them, so they must not outvote the one signer that is away.
#[test]
fn four_backups_that_are_restored_without_a_reboot_lose_no_saved_bid() {
    play(scenario(), async |cluster| {
        restore_four_while_the_fifth_is_away(cluster, Machine::restore_without_reboot).await;
        vouch(cluster, 0, Word::Lost).await;
    });
}

/// To each of the six, this looks like a power cut.
#[test]
fn four_backups_that_are_restored_and_rebooted_lose_no_saved_bid() {
    play(scenario(), async |cluster| {
        restore_four_while_the_fifth_is_away(cluster, Machine::restore).await;
    });
}

/// Operators 0 and 1 cheat. The shard of operator 2 moves to its second worker, which hears only the
/// cheaters and the two that lack the bids. Then its first worker is put back on a backup.
#[test]
fn a_disk_that_its_witness_has_refuted_hands_no_shard_over() {
    let mut scenario = scenario();
    scenario.workers = 2;
    scenario.has_administrators = true;
    scenario.cheats = CHEATERS.map(|it| (it, vec![Cheat::Omit])).into();
    scenario.meddlers.push(Box::new(|| Box::new(Forgetful)));
    let staged = play(scenario, async |cluster| {
        let world = &cluster.world;
        let workers_of = |operator| {
            let nodes = cluster.nodes_of(OperatorId(operator));
            let workers = nodes.filter(|node| node.worker.is_some());
            workers.map(|node| cluster.machine(&Member::Node(node)))
        };
        while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(OperatorId(6)).await {
            world.sleep(Duration::from_millis(100)).await;
        }
        for bidder in cluster.bidders.lock().iter() {
            let bidder = cluster.machine(&Member::Bidder(bidder.clone()));
            for lacking in [3, 4].into_iter().flat_map(workers_of) {
                world.cut(&bidder, &lacking);
            }
        }
        world.sleep(Duration::from_secs(5)).await;
        let old = cluster.machine(&worker(2));
        let backup = old.image();
        world.sleep(PERIOD / 2).await;
        let fates = cluster.history.facts().fates.clone();
        assert!(!fates.is_empty() && fates.values().all(|fate| *fate == Fate::Saved));

        old.kill();
        let new = workers_of(2).last().unwrap();
        let signers: Vec<_> = [5, 6].into_iter().flat_map(workers_of).collect();
        for signer in &signers {
            world.cut(signer, &new);
        }
        while !world.paths().contains_key("shard-moved") {
            world.sleep(Duration::from_millis(10)).await;
        }
        for signer in &signers {
            signer.pause();
        }
        old.restore_without_reboot(&backup);
        cluster.boot(&worker(2));
        world.sleep(2 * PERIOD).await;

        for signer in &signers {
            world.mend(signer, &new);
            signer.resume();
        }
        for bidder in cluster.bidders.lock().iter() {
            let bidder = cluster.machine(&Member::Bidder(bidder.clone()));
            for lacking in [3, 4].into_iter().flat_map(workers_of) {
                world.mend(&bidder, &lacking);
            }
        }
    });
    assert!(staged.took("witness-refutes-disk") > 0);
    assert_eq!(staged.took("shard-inherited"), 0);
}

/// Each is a signer in some of its incarnations, and operators 0 and 1 leave the bids out.
#[test]
fn two_copies_of_a_folder_that_run_at_once_lose_no_saved_bid() {
    let mut scenario = scenario();
    scenario.cheats = CHEATERS.map(|it| (it, vec![Cheat::Omit])).into();
    scenario.meddlers.push(Box::new(|| Box::new(Forgetful)));
    let staged = play(scenario, async |cluster| {
        let world = &cluster.world;
        while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(OperatorId(6)).await {
            world.sleep(Duration::from_millis(100)).await;
        }
        let Member::Node(node) = worker(2) else {
            unreachable!()
        };
        let copy = cluster.machine(&worker(2)).image();
        let original = cluster.abandon(node);
        cluster.machine(&worker(2)).restore(&copy);
        cluster.boot(&worker(2));
        cluster.reconnect(&original);
        world.sleep(2 * PERIOD).await;
        original.machine.crash();
    });
    assert!(staged.took("displaced") > 2);
}

#[test]
fn a_disk_that_its_witness_has_refuted_cannot_be_vouched_for() {
    let mut scenario = scenario();
    scenario.has_administrators = true;
    play(scenario, async |cluster| {
        save_and_restore(cluster, &[0, 1, 2], Machine::restore_without_reboot).await;
    });
}

/// Reboots a worker on a disk on which the file of its sheets has been harmed.
fn harm_sheets(machine: &Machine, harm: fn(&mut Vec<u8>)) {
    machine.shut_down();
    let mut image = machine.image();
    for (folder, files) in &mut image.folders {
        if folder.starts_with("journal-intake-") {
            files.values_mut().for_each(harm);
        }
    }
    machine.restore(&image);
}

/// Nothing shows such damage, so these are old disks that do not know it.
#[test]
fn three_journals_that_have_lost_every_byte_lose_no_saved_bid() {
    three_at_once(|machine, _| harm_sheets(machine, Vec::clear));
}

#[test]
fn a_bad_block_at_every_signer_loses_no_saved_bid_that_can_still_be_read() {
    let staged = play(scenario(), async |cluster| {
        save_at_the_first_five(cluster).await;
        for operator in 0..5 {
            let machine = cluster.machine(&worker(operator));
            harm_sheets(&machine, |file| file[..4096].fill(0));
        }
        for operator in 0..7 {
            cluster.boot(&worker(operator));
        }
        for operator in 0..2 {
            vouch(cluster, operator, Word::Lost).await;
        }
    });
    assert_eq!(staged.took("journal-damaged"), 5);
}

/// The workers of operators 5 and 6 are down while the bids come, so the others give the receipts.
async fn save_at_the_first_five(cluster: &Cluster) {
    let world = &cluster.world;
    while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(OperatorId(6)).await {
        world.sleep(Duration::from_millis(100)).await;
    }
    world.sleep(Duration::from_secs(5)).await;
    for operator in [5, 6] {
        cluster.machine(&worker(operator)).crash();
    }
    world.sleep(PERIOD / 2).await;
    let fates = cluster.history.facts().fates.clone();
    assert!(!fates.is_empty() && fates.values().all(|fate| *fate == Fate::Saved));
}

/// Gives this word whenever the operator asks, until it serves.
async fn vouch(cluster: &Cluster, operator: u8, word: Word) {
    while !is_serving(cluster, operator).await {
        for waiting in cluster.waiting(OperatorId(operator)).await {
            assert_eq!(waiting.word, word);
            cluster.vouch(OperatorId(operator), &waiting).await;
        }
        cluster.world.sleep(Duration::from_secs(1)).await;
    }
}

async fn is_serving(cluster: &Cluster, operator: u8) -> bool {
    cluster.has_rejoined(OperatorId(operator)).await
}

/// Boots the workers of operators 5 and 6 once the others have published the round without them.
async fn return_after_the_results(cluster: &Cluster) {
    while !cluster.unfinished_bidders().is_empty() {
        cluster.world.sleep(Duration::from_secs(1)).await;
    }
    for operator in [5, 6] {
        cluster.boot(&worker(operator));
    }
}

#[test]
fn kills_of_every_process_need_nobody_while_two_operators_are_away() {
    let staged = play(scenario(), async |cluster| {
        save_at_the_first_five(cluster).await;
        for operator in [5, 6] {
            cluster.machine(&control(operator)).crash();
        }
        for _ in 0..2 {
            for member in (0..5).flat_map(|operator| [control(operator), worker(operator)]) {
                cluster.machine(&member).kill();
                cluster.boot(&member);
            }
            cluster.world.sleep(Duration::from_secs(8)).await;
        }
        return_after_the_results(cluster).await;
        for operator in [5, 6] {
            cluster.boot(&control(operator));
        }
    });
    assert!(staged.took("intake-from-current-disk") > 0);
}

#[test]
fn a_worker_that_reboots_while_two_are_away_waits_for_its_administrator() {
    let staged = play(scenario(), async |cluster| {
        save_at_the_first_five(cluster).await;
        cluster.boot(&worker(2));
        cluster.world.sleep(PERIOD).await;
        assert!(!is_serving(cluster, 2).await);
        vouch(cluster, 2, Word::Current).await;
        return_after_the_results(cluster).await;
    });
    assert!(staged.took("worker-vouched") > 0);
}

#[test]
fn a_power_cut_after_which_all_come_back_needs_nobody() {
    let staged = play(scenario(), async |cluster| {
        save_at_the_first_five(cluster).await;
        for node in cluster.nodes() {
            cluster.boot(&Member::Node(node));
        }
    });
    assert!(staged.took("log-view-abandoned") > 0);
}

/// Gives the disks that these workers had.
fn start_on_empty_disks(cluster: &Cluster, operators: std::ops::Range<u8>) -> Vec<DiskImage> {
    let mut disks = Vec::new();
    for member in operators.map(worker) {
        disks.push(cluster.machine(&member).image());
        cluster.machine(&member).wipe();
        cluster.boot(&member);
    }
    disks
}

/// The five disks that have the bids are only not mounted.
#[test]
fn empty_disks_do_not_outvote_missing_ones() {
    play(scenario(), async |cluster| {
        save_at_the_first_five(cluster).await;
        let disks = start_on_empty_disks(cluster, 0..5);
        for operator in [5, 6] {
            cluster.boot(&worker(operator));
        }
        cluster.world.sleep(PERIOD).await;
        for operator in 0..7 {
            assert!(!is_serving(cluster, operator).await);
        }
        for (operator, disk) in (0..).zip(&disks) {
            let Member::Node(node) = worker(operator) else {
                unreachable!()
            };
            cluster.machine(&worker(operator)).restore(disk);
            cluster.admit(node, None).await;
            cluster.boot(&worker(operator));
        }
        // The log has had incarnations on other disks since, so these do not count as whole either.
        for operator in 0..2 {
            vouch(cluster, operator, Word::Lost).await;
        }
    });
}

/// The worker has given receipts, and its control node has never heard that it serves.
#[test]
fn a_worker_that_is_wiped_before_it_has_said_that_it_serves_is_not_taken_for_whole() {
    struct Unheard;

    impl Meddler for Unheard {
        fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
            match it {
                Message::Report(Report::Serving { .. }) if insider.me == OperatorId(2) => {
                    Vec::new()
                }
                it => vec![it],
            }
        }
    }

    let mut scenario = scenario();
    scenario.meddlers.push(Box::new(|| Box::new(Unheard)));
    let staged = play(scenario, async |cluster| {
        save_at_the_first_five(cluster).await;
        start_on_empty_disks(cluster, 2..3);
        cluster.world.sleep(Duration::from_secs(10)).await;
        for operator in [5, 6] {
            cluster.boot(&worker(operator));
        }
    });
    assert_eq!(staged.took("shard-rebuilding"), 1);
}
