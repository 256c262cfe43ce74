//! In the first ceremony, one operator alone gets every signature, locks, and loses its disk. All
//! sign another genesis with its successor. Only then does the dead process's `Locked` reach three
//! of them.

use super::lane;
use bulkhead_control::message::ControlMessage;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Member, stage},
};
use bulkhead_primitives::OperatorId;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const WIPED: OperatorId = OperatorId(6);
const MISLED: [OperatorId; 3] = [OperatorId(0), OperatorId(1), OperatorId(2)];

#[derive(Default)]
struct Plot {
    /// The first process's `Locked`, which is on its way for long.
    late: Option<Message>,
    is_wiped: bool,
    /// Who has locked since.
    locked: BTreeSet<OperatorId>,
    /// Whom the late message has reached.
    reached: BTreeSet<OperatorId>,
}

struct Delay(Arc<Mutex<Plot>>);

impl Meddler for Delay {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
        let mut plot = self.0.lock();
        match &it {
            Message::Control(ControlMessage::Locked(_)) if plot.is_wiped => {
                plot.locked.insert(insider.me);
            }
            Message::Control(ControlMessage::Locked(_)) => {
                plot.late = Some(it);
                return Vec::new();
            }
            Message::Control(ControlMessage::Founding(part))
                if insider.me == WIPED && !plot.is_wiped && part.signatures.is_some() =>
            {
                let mut part = part.clone();
                part.signatures = None;
                return vec![Message::Control(ControlMessage::Founding(part))];
            }
            _ => {}
        }
        vec![it]
    }

    fn incoming(&mut self, insider: &mut Insider, line: &TappedLink, it: Message) -> Vec<Message> {
        let mut plot = self.0.lock();
        if !plot.is_wiped || !MISLED.contains(&insider.me) || plot.reached.contains(&insider.me) {
            return vec![it];
        }
        let is_from_the_wiped = line.peer == Peer::Operator(WIPED);
        match it {
            Message::Control(ControlMessage::Locked(_) | ControlMessage::Founded(_))
                if is_from_the_wiped && plot.locked.len() >= 4 =>
            {
                plot.reached.insert(insider.me);
                plot.late.clone().into_iter().collect()
            }
            Message::Control(ControlMessage::Locked(_) | ControlMessage::Founded(_)) => Vec::new(),
            Message::Control(ControlMessage::Founding(mut part)) if is_from_the_wiped => {
                part.signatures = None;
                vec![Message::Control(ControlMessage::Founding(part))]
            }
            it => vec![it],
        }
    }
}

#[test]
fn a_late_lock_of_a_dead_process_does_not_split_the_first_ceremony() {
    let mut scenario = lane();
    let plot = Arc::<Mutex<Plot>>::default();
    let shared = plot.clone();
    let meddler = move || Box::new(Delay(shared.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(meddler));
    let script = async |cluster: &Cluster| {
        while plot.lock().late.is_none() {
            cluster.world.sleep(Duration::from_millis(1)).await;
        }
        let control = Member::Node(Node {
            operator: WIPED,
            worker: None,
        });
        cluster.machine(&control).wipe();
        plot.lock().is_wiped = true;
        cluster.boot(&control);
        let host = cluster.world.host();
        let founded = host.timeout(Duration::from_secs(20), cluster.admin.genesis());
        assert!(founded.await.is_some(), "the first ceremony never ends");
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
    assert_eq!(plot.lock().reached.len(), MISLED.len());
}
