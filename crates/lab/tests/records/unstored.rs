//! The ledger forgets a round's seals four rounds later. From then on only its record can save it in a
//! disaster, so some operator among any three must have that.

use super::{until_read, worker};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{LANE, Scenario, stage},
};
use bulkhead_protocol::ledger::REMEMBERED_ROUNDS;
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use futures::future::{Either, select};
use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// Workers 5 and 6 can neither compute round 0 nor fetch it, until this is lifted.
struct Hindrance {
    is_lifted: Arc<AtomicBool>,
}

impl Meddler for Hindrance {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let shard = match &message {
            Message::Mpc(address, _) => address.shard,
            Message::Note(Note::Records(RecordMessage::Piece(piece))) => piece.shard,
            _ => return vec![message],
        };
        if insider.me.0 >= 5 && shard.window.round == 0 && !self.is_lifted.load(Relaxed) {
            return Vec::new();
        }
        vec![message]
    }
}

#[test]
fn no_round_is_forgotten_on_the_word_of_a_worker_that_has_not_stored_it() {
    let plan = Arbitrary {
        rounds: 6,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| plan.generate(interface))
        .unwrap();
    for operator in [5, 6] {
        scenario
            .cheats
            .insert(bulkhead_primitives::OperatorId(operator), Vec::new());
    }
    let is_lifted = Arc::<AtomicBool>::default();
    let shared = is_lifted.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(Hindrance {
            is_lifted: shared.clone(),
        })
    }));
    stage(0, scenario, async |cluster| {
        let world = &cluster.world;
        until_read(cluster, 2).await;
        // Four of the others have the record.
        let absent = cluster.machine(&worker(4));
        let others = [0, 1, 2, 3, 5, 6].map(|it| cluster.machine(&worker(it)));
        others.iter().for_each(|it| world.cut(it, &absent));
        until_read(cluster, REMEMBERED_ROUNDS - 1).await;
        let forgetting = pin!(until_read(cluster, REMEMBERED_ROUNDS));
        let waiting = pin!(world.sleep(Duration::from_secs(30)));
        let first = select(forgetting, waiting).await;
        assert!(matches!(first, Either::Right(_)), "round 0 is forgotten");
        is_lifted.store(true, Relaxed);
        until_read(cluster, REMEMBERED_ROUNDS).await;
        others.iter().for_each(|it| world.mend(it, &absent));
    })
    .unwrap();
}
