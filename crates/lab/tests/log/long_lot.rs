//! For five seconds, while one honest control node is down, two cheaters vote to notarize and not to
//! finalize. Views go on turning, and all their blocks then become final together, as one lot.

use super::{CHEATERS, rounds_of_lane};
use bulkhead_audit::{PublicRecord, fetch_ledger};
use bulkhead_consensus::{BLOCK_BYTES_MAX, Channel, ENTRY_BYTES_MAX, Final, LogMessage};
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{
    admin::Status,
    motion::{Change, Schedule},
};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const ABSENT: OperatorId = OperatorId(6);
/// The first byte of a vote to finalize, and of a finalization.
const FINALIZE: u8 = 2;

#[derive(Default)]
struct Plot {
    /// How many more megabytes of rubbish they will put into their blocks.
    entries_left: u64,
    withholds_votes: bool,
    /// Their own nodes do make each block final, and must not show that.
    withholds_proofs: bool,
    /// The length of each block that they have proposed, by its view.
    proposed: BTreeMap<u64, usize>,
}

struct Cheater(Arc<Mutex<Plot>>);

impl Meddler for Cheater {
    /// Its node proposes what it is sent.
    fn incoming(&mut self, insider: &mut Insider, _: &TappedLink, heard: Message) -> Vec<Message> {
        let mut plot = self.0.lock();
        let is_heartbeat = matches!(heard, Message::Log(LogMessage::Heartbeat(_)));
        if !CHEATERS.contains(&insider.me) || plot.entries_left == 0 || !is_heartbeat {
            return vec![heard];
        }
        plot.entries_left -= 1;
        let mut rubbish = vec![0x7f; ENTRY_BYTES_MAX - 4096];
        rubbish[1..9].copy_from_slice(&plot.entries_left.to_le_bytes());
        let entry = LogMessage::Entry {
            tip: u64::MAX,
            entry: rubbish.into(),
        };
        vec![heard, Message::Log(entry)]
    }

    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, sent: Message) -> Vec<Message> {
        let mut plot = self.0.lock();
        if !CHEATERS.contains(&insider.me) {
            return vec![sent];
        }
        let is_withheld = match &sent {
            Message::Log(LogMessage::Block(block)) => {
                let bytes = block.entries.iter().map(|entry| entry.len()).sum();
                plot.proposed.insert(block.view, bytes);
                false
            }
            Message::Log(LogMessage::Engine(_, Channel::Votes, frame)) => {
                plot.withholds_votes && frame[0] == FINALIZE
            }
            Message::Log(LogMessage::Engine(..) | LogMessage::Finals(_)) => plot.withholds_proofs,
            _ => false,
        };
        if is_withheld { vec![] } else { vec![sent] }
    }
}

fn control(operator: OperatorId) -> Member {
    Member::Node(Node {
        operator,
        worker: None,
    })
}

fn scenario(plot: &Arc<Mutex<Plot>>, cheats: Vec<Cheat>) -> Scenario {
    // The run must outlast a reading of the log that begins as the third round ends.
    let mut scenario = rounds_of_lane(4);
    scenario.exchange_mut().period = Duration::from_secs(20);
    scenario.cheats = CHEATERS.map(|it| (it, cheats.clone())).into();
    let plot = plot.clone();
    let cheater = move || Box::new(Cheater(plot.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(cheater));
    scenario
}

/// The third close may make the block that a script waits for, but nothing later may be needed.
async fn within_three_rounds<T>(cluster: &Cluster, step: impl Future<Output = T>) -> T {
    let has_third_result = || {
        let facts = cluster.history.facts();
        facts.results.keys().any(|(window, _)| window.round >= 2)
    };
    let overdue = async {
        while !has_third_result() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        cluster.world.sleep(Duration::from_secs(2)).await;
    };
    tokio::select! {
        biased;
        outcome = step => outcome,
        () = overdue => panic!("the script has outlasted the third round"),
    }
}

/// The cheaters propose 70 MiB of rubbish. Every `bulkhead admin` command but `deploy` begins by
/// reading the log, and so do `bulkhead audit` and `bulkhead evidence --fetch`.
fn the_log_can_be_read_afterwards(do_they_withhold: bool) {
    let plot = Arc::<Mutex<Plot>>::default();
    let script = async |cluster: &Cluster| {
        let pass = |millis| cluster.world.sleep(Duration::from_millis(millis));
        while cluster.bidders.lock().is_empty() {
            pass(1000).await;
        }
        cluster.machine(&control(ABSENT)).kill();
        let start = cluster.world.elapsed();
        *plot.lock() = Plot {
            entries_left: 80,
            withholds_votes: do_they_withhold,
            withholds_proofs: do_they_withhold,
            ..Plot::default()
        };
        // A mend may refuse their blocks, so they do not go on for ever.
        while plot.lock().proposed.values().sum::<usize>() < 70 << 20
            && cluster.world.elapsed() - start < Duration::from_secs(45)
        {
            pass(10).await;
        }
        plot.lock().withholds_votes = false;
        let last_view = *plot.lock().proposed.keys().last().unwrap();
        let is_level = |status: &Status| (status.log_tip >= last_view).then_some(());
        within_three_rounds(cluster, cluster.admin.until(6, is_level)).await;
        println!("one was down for {:?}", cluster.world.elapsed() - start);

        // The cheaters leave, so that only honest operators answer from here on.
        for cheater in CHEATERS {
            cluster.machine(&control(cheater)).kill();
        }
        cluster.boot(&control(ABSENT));
        within_three_rounds(cluster, cluster.admin.until(5, is_level)).await;
        println!("five are level after {:?}", cluster.world.elapsed() - start);

        let reading = PublicRecord::fetch_log(&cluster.admin, 0);
        let host = cluster.world.host();
        let record = host.timeout(Duration::from_secs(10), reading).await;
        let too_long = cluster.world.paths().get("frame-over-the-limit").copied();
        let Some(Ok(record)) = record else {
            panic!("no administrator can read the log; replies over the limit: {too_long:?}");
        };
        assert!(record.log.last().unwrap().view() >= last_view);

        *plot.lock() = Plot::default();
        for cheater in CHEATERS {
            cluster.boot(&control(cheater));
        }
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario(&plot, vec![Cheat::AnyEntries]), script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
}

#[test]
fn blocks_that_became_final_together_can_be_read() {
    the_log_can_be_read_afterwards(true);
}

#[test]
fn and_so_can_the_same_blocks_if_each_became_final_alone() {
    the_log_can_be_read_afterwards(false);
}

/// True motions are free, so cheaters can still make a lot of those that is longer than a frame.
#[test]
fn a_lot_of_large_motions_is_stored_and_read_in_pieces() {
    const MOTIONS: usize = 12;
    let plot = Arc::<Mutex<Plot>>::default();
    let script = async |cluster: &Cluster| {
        let pass = |millis| cluster.world.sleep(Duration::from_millis(millis));
        while cluster.bidders.lock().is_empty() {
            pass(1000).await;
        }
        let ledger = fetch_ledger(&cluster.admin).await.unwrap();
        let deploy = |number| {
            let mut program = ledger.deployments()[0].program.clone();
            program.name = format!("copy-{number}");
            program.source += &"\n".repeat(240_000);
            cluster.admin.change(Change::Deploy {
                program: program.into(),
                schedule: Schedule::BY_HAND,
            })
        };
        cluster.machine(&control(ABSENT)).kill();
        plot.lock().withholds_votes = true;
        plot.lock().withholds_proofs = true;
        let relent = async {
            pass(3000).await;
            plot.lock().withholds_votes = false;
        };
        let (outcomes, ()) = tokio::join!(biased; join_all((0..MOTIONS).map(deploy)), relent);
        assert_eq!(outcomes, vec![Ok(()); MOTIONS]);

        // The cheaters leave, so that only honest operators answer from here on.
        for cheater in CHEATERS {
            cluster.machine(&control(cheater)).kill();
        }
        cluster.boot(&control(ABSENT));
        let reading = PublicRecord::fetch_log(&cluster.admin, 0);
        let record = within_three_rounds(cluster, reading).await.unwrap();
        assert_eq!(record.ledger().unwrap().deployments().len(), 1 + MOTIONS);
        let length = |lot: &Final| lot.entries().map(|entry| entry.len()).sum::<usize>();
        assert!(record.log.iter().map(length).max() > Some(BLOCK_BYTES_MAX));
        let disk = cluster.machine(&control(OperatorId(3))).image();
        assert!(disk.folders.keys().any(|name| name.contains("log-piece")));

        *plot.lock() = Plot::default();
        for cheater in CHEATERS {
            cluster.boot(&control(cheater));
        }
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario(&plot, Vec::new()), script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
}
