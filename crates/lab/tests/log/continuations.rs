//! Two cheaters each sign thousands of continuations for one shard. Each would take effect, and so
//! is free, until one of them is final.

use super::{CHEATERS, lane};
use bulkhead_audit::PublicRecord;
use bulkhead_consensus::LogMessage;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, stage},
};
use bulkhead_mpc_core::{StockCursor, Template};
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{
    circuits::CircuitsSerial,
    ledger::Entry,
    motion::{Change, Schedule},
    stock::Continuation,
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// About what a peer's account in the mempool holds.
const FLOOD: u64 = 14_000;
/// What a peer may send in one period of the rate limiter.
const AT_ONCE: u64 = 4000;

struct Flood {
    is_on: Arc<AtomicBool>,
    /// How many it has sent on each line.
    sent: Vec<(TappedLink, u64)>,
    entries: Vec<Message>,
}

fn continuation(insider: &Insider, groups: u64) -> Message {
    let mut cursor = StockCursor::founding(Window::first(0));
    cursor.positions.advance(0, Template::AND, groups + 1);
    let vote = Continuation {
        shard: Window::first(0).shard(0),
        serial: CircuitsSerial(0),
        cursor,
    };
    let entry = codec::encode(&Entry::Continuation(insider.sign(vote).unwrap()));
    let tip = u64::MAX;
    Message::Log(LogMessage::Entry { tip, entry })
}

impl Meddler for Flood {
    fn outgoing(&mut self, insider: &mut Insider, line: &TappedLink, it: Message) -> Vec<Message> {
        let is_due =
            matches!(it, Message::Log(LogMessage::Heartbeat(_))) && self.is_on.load(Relaxed);
        if !is_due || !CHEATERS.contains(&insider.me) {
            return vec![it];
        }
        if self.entries.is_empty() {
            self.entries = (0..FLOOD).map(|it| continuation(insider, it)).collect();
        }
        if !self.sent.iter().any(|(known, _)| known.is_same(line)) {
            self.sent.push((line.clone(), 0));
        }
        let mut lines = self.sent.iter_mut();
        let (_, sent) = lines.find(|(known, _)| known.is_same(line)).unwrap();
        let batch = self.entries.iter().skip(*sent as usize);
        *sent += AT_ONCE;
        batch.take(AT_ONCE as usize).cloned().chain([it]).collect()
    }
}

#[test]
fn a_flood_of_true_continuations_adds_one_each_to_the_log_and_holds_up_no_motion() {
    let mut scenario = lane();
    scenario.exchange_mut().period = Duration::from_secs(15);
    scenario.charges_for_work = true;
    scenario.cheats = CHEATERS.map(|it| (it, Vec::new())).into();
    let is_on = Arc::new(AtomicBool::new(false));
    let switch = is_on.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(Flood {
            is_on: is_on.clone(),
            sent: Vec::new(),
            entries: Vec::new(),
        })
    }));
    let script = async |cluster: &Cluster| {
        while cluster.bidders.lock().is_empty() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        switch.store(true, Relaxed);
        for number in 0..20 {
            let mut program = cluster.scenario.exchanges[0].program.clone();
            program.name = format!("copy-{number}");
            let change = Change::Deploy {
                program: program.into(),
                schedule: Schedule::BY_HAND,
            };
            let start = cluster.world.elapsed();
            cluster.admin.change(change).await.unwrap();
            let took = cluster.world.elapsed() - start;
            assert!(took < Duration::from_secs(2), "a motion took {took:?}");
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        let record = PublicRecord::fetch_log(&cluster.admin, 0).await.unwrap();
        let entries = record.log.iter().flat_map(|lot| lot.entries());
        let votes = entries.filter(|it| matches!(codec::decode(it), Ok(Entry::Continuation(_))));
        assert_eq!(votes.count(), CHEATERS.len());
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}
