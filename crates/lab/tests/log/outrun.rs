//! An honest operator restarts, on its own disk. Until it votes again, two cheaters decide which
//! views are finalized, and keep the log running faster than it can follow.

use super::{CHEATERS, lane};
use bulkhead_consensus::{Channel, LogMessage};
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Member, stage},
};
use bulkhead_primitives::{OperatorId, codec};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const VICTIM: OperatorId = OperatorId(6);
/// The first byte of a vote.
const NOTARIZE: u8 = 0;
const FINALIZE: u8 = 2;
/// The first byte of an entry. One that looks like a motion weighs 64 KiB, however short it is.
const MOTION: u8 = 0;
const NO_KIND: u8 = 0x7f;

#[derive(Default)]
struct Plot {
    /// They vote to finalize one view in so many. They are honest while this is `None`.
    finalize_every: Option<u64>,
    serial: u64,
}

impl Plot {
    /// Nine bytes.
    fn rubbish(&mut self, kind: u8) -> Message {
        self.serial += 1;
        Message::Log(LogMessage::Entry {
            tip: u64::MAX,
            entry: [&[kind][..], &self.serial.to_le_bytes()].concat().into(),
        })
    }
}

struct Cheater(Arc<Mutex<Plot>>);

impl Meddler for Cheater {
    /// Its node proposes what it is sent.
    fn incoming(&mut self, insider: &mut Insider, _: &TappedLink, heard: Message) -> Vec<Message> {
        let mut plot = self.0.lock();
        let is_cheating = CHEATERS.contains(&insider.me) && plot.finalize_every.is_some();
        let mut messages = Vec::new();
        if is_cheating && matches!(heard, Message::Log(LogMessage::Block(_))) {
            messages.extend((0..4).map(|_| plot.rubbish(MOTION)));
        }
        messages.push(heard);
        messages
    }

    fn outgoing(&mut self, insider: &mut Insider, to: &TappedLink, sent: Message) -> Vec<Message> {
        let mut plot = self.0.lock();
        let (Some(every), true) = (plot.finalize_every, CHEATERS.contains(&insider.me)) else {
            return vec![sent];
        };
        match &sent {
            Message::Log(_) if to.peer == Peer::Operator(VICTIM) => vec![],
            Message::Log(LogMessage::Engine(_, Channel::Votes, frame)) => {
                let ((kind, epoch, view), _) =
                    codec::decode_start::<(u8, u64, u64)>(frame).unwrap();
                match kind {
                    FINALIZE if (epoch + view) % every != 2 % every => vec![],
                    // So that the next honest leader has something to propose.
                    NOTARIZE => vec![plot.rubbish(NO_KIND), sent],
                    _ => vec![sent],
                }
            }
            Message::Log(LogMessage::Engine(..) | LogMessage::Finals(_)) => vec![],
            Message::Log(LogMessage::Heartbeat(_)) => vec![plot.rubbish(NO_KIND), sent],
            _ => vec![sent],
        }
    }
}

/// `distance_ms` is one way: among the others, and between them and the victim.
fn a_restarted_operator_rejoins(finalize_every: u64, distance_ms: (u64, u64)) {
    let mut scenario = lane();
    scenario.exchange_mut().period = Duration::from_secs(10);
    scenario.cheats = CHEATERS.map(|it| (it, vec![Cheat::AnyEntries])).into();
    let plot = Arc::<Mutex<Plot>>::default();
    let shared = plot.clone();
    let cheater = move || Box::new(Cheater(shared.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(cheater));

    let script = async |cluster: &Cluster| {
        let pass = |seconds| cluster.world.sleep(Duration::from_secs(seconds));
        let node = |operator, worker| Member::Node(Node { operator, worker });
        let victim = node(VICTIM, None).name();
        cluster.world.set_distances(move |from, to| {
            let is_far = from == victim || to == victim;
            Duration::from_millis(if is_far { distance_ms.1 } else { distance_ms.0 })
        });
        while cluster.bidders.lock().is_empty() {
            pass(1).await;
        }

        // From here on the cheaters' workers are silent, so every round needs the victim.
        plot.lock().finalize_every = Some(finalize_every);
        for cheater in CHEATERS {
            cluster.machine(&node(cheater, Some(0))).kill();
        }
        for worker in [None, Some(0)] {
            cluster.machine(&node(VICTIM, worker)).kill();
        }
        pass(2).await;
        for worker in [None, Some(0)] {
            cluster.boot(&node(VICTIM, worker));
        }
        for waited in (10..=60).step_by(10) {
            pass(10).await;
            let statuses = cluster.admin.statuses(Duration::from_secs(1)).await;
            let (ours, theirs) = (&statuses[&VICTIM], &statuses[&OperatorId(3)]);
            let published = theirs.deployments[0].published;
            println!(
                "after {waited} s: {:?} at view {} of {}; published: {published:?}",
                ours.phase, ours.log_tip, theirs.log_tip
            );
            if published.is_some() {
                break;
            }
            assert!(
                waited < 60,
                "five honest operators are up, and get no result"
            );
        }

        plot.lock().finalize_every = None;
        for cheater in CHEATERS {
            cluster.boot(&node(cheater, Some(0)));
        }
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
}

#[test]
fn cheaters_cannot_outrun_a_distant_operator() {
    a_restarted_operator_rejoins(7, (10, 30));
}

#[test]
fn cheaters_cannot_outrun_one_on_a_local_network() {
    a_restarted_operator_rejoins(7, (0, 0));
}

/// Each heavy block still costs the victim a round trip of its own.
#[test]
fn nor_a_more_distant_one_although_they_finalize_every_view() {
    a_restarted_operator_rejoins(1, (10, 60));
}

/// The control: the blocks and distances of the first test, and no vote is withheld.
#[test]
fn it_rejoins_if_every_view_is_finalized() {
    a_restarted_operator_rejoins(1, (10, 30));
}
