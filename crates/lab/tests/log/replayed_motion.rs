//! A cheating leader spends its allowance on a motion that has been enacted before.

use super::{CHEATERS, lane};
use bulkhead_consensus::LogMessage;
use bulkhead_control::message::ControlMessage;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::stage,
};
use bulkhead_primitives::codec;
use bulkhead_protocol::{feed::Feed, ledger::Entry, motion::Change};
use bytes::Bytes;

fn is_a_schedule(entry: &Entry) -> bool {
    matches!(entry, Entry::Motion(it) if matches!(it.motion.change, Change::Reschedule { .. }))
}

/// Hands its own node the schedule once more, and keeps every other entry from it.
#[derive(Default)]
struct Replay {
    enacted: Option<Bytes>,
}

impl Meddler for Replay {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
        if let Message::Feed(_, Feed::Entry(entry)) = &it
            && is_a_schedule(entry)
        {
            self.enacted = Some(codec::encode(entry));
        }
        vec![it]
    }

    fn incoming(&mut self, insider: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
        if insider.me != CHEATERS[0] {
            return vec![it];
        }
        // With approvals it would submit stale motions of its own, more than voters allow it.
        if matches!(
            it,
            Message::Log(LogMessage::Entry { .. }) | Message::Control(ControlMessage::Approvals(_))
        ) {
            return Vec::new();
        }
        if matches!(it, Message::Log(LogMessage::Heartbeat(_)))
            && let Some(entry) = self.enacted.take()
        {
            let tip = u64::MAX;
            return vec![it, Message::Log(LogMessage::Entry { tip, entry })];
        }
        vec![it]
    }
}

#[test]
fn a_motion_that_is_final_twice_takes_effect_once() {
    let mut scenario = lane();
    scenario.cheats = [(CHEATERS[0], vec![Cheat::AnyEntries])].into();
    scenario
        .meddlers
        .push(Box::new(|| Box::<Replay>::default()));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    let (record, _) = &staged.audits[0];
    let entries = record.log.iter().flat_map(|lot| lot.entries());
    let decoded = entries.filter_map(|bytes| codec::decode(bytes).ok());
    assert!(decoded.filter(is_a_schedule).count() > 1);
    let ledger = record.ledger().unwrap();
    assert_eq!(ledger.deployments()[0].serials().schedule, 1);
}
