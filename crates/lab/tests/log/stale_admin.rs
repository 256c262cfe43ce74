//! Two honest operators have seen a change become final, and the other three have not. Two cheaters
//! tell the first that they have it too, and the others that they do not.

use super::{CHEATERS, lane};
use bulkhead_audit::fetch_ledger;
use bulkhead_consensus::{Channel, LogMessage};
use bulkhead_control::message::ControlMessage;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::motion::{Change, Motion};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const LAGGARDS: [OperatorId; 3] = [OperatorId(4), OperatorId(5), OperatorId(6)];
/// The first byte of a vote to finalize, and of a finalization.
const FINALIZE: u8 = 2;

struct Split(Arc<AtomicBool>);

impl Meddler for Split {
    fn outgoing(&mut self, insider: &mut Insider, line: &TappedLink, it: Message) -> Vec<Message> {
        let is_for_a_laggard = matches!(line.peer, Peer::Operator(to) if LAGGARDS.contains(&to));
        if !self.0.load(Relaxed) || !is_for_a_laggard || LAGGARDS.contains(&insider.me) {
            return vec![it];
        }
        match it {
            Message::Log(LogMessage::Engine(_, Channel::Votes, vote)) if vote[0] == FINALIZE => {
                Vec::new()
            }
            Message::Log(
                LogMessage::Engine(_, Channel::Certificates | Channel::Resolver, _)
                | LogMessage::Finals(_),
            ) => Vec::new(),
            Message::Control(ControlMessage::Height { nonce, .. })
                if CHEATERS.contains(&insider.me) =>
            {
                vec![Message::Control(ControlMessage::Height {
                    nonce,
                    height: 0,
                })]
            }
            it => vec![it],
        }
    }
}

/// Each command of a separate administrator begins and ends with `catch_up`.
#[test]
fn a_change_that_one_administrator_was_told_of_is_in_the_log_that_the_next_one_reads() {
    let mut scenario = lane();
    scenario.exchange_mut().period = Duration::from_secs(30);
    let is_split = Arc::new(AtomicBool::new(false));
    let switch = is_split.clone();
    let meddler = move || Box::new(Split(is_split.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(meddler));
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        while cluster.bidders.lock().is_empty() {
            host.sleep(Duration::from_millis(100)).await;
        }
        host.sleep(Duration::from_secs(2)).await;
        let first = cluster.admin_of(OperatorId(2)).unwrap();
        let second = cluster.admin_of(LAGGARDS[0]).unwrap();
        let ledger = fetch_ledger(&first).await.unwrap();
        let mut program = ledger.deployments()[0].program.clone();
        program.name = "another".into();
        let change = Change::Deploy {
            program: program.into(),
            schedule: bulkhead_protocol::motion::Schedule::BY_HAND,
        };
        let motion = Motion { serial: 0, change };

        switch.store(true, Relaxed);
        let one_after_the_other = async {
            first.enact(motion.clone()).await.unwrap();
            first.catch_up().await;
            second.catch_up().await;
            let ledger = fetch_ledger(&second).await.unwrap();
            assert!(
                ledger.has_enacted(&motion.id()),
                "the second reads a stale log"
            );
        };
        let heal = async {
            host.sleep(Duration::from_secs(10)).await;
            switch.store(false, Relaxed);
        };
        let approve = cluster.admin.enact(motion.clone());
        let (outcome, (), ()) = tokio::join!(biased; approve, one_after_the_other, heal);
        outcome.unwrap();
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}
