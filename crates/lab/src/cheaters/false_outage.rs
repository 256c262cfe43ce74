//! Reports an outage in every rush, while it takes bids as usual, and says that its clock is a day
//! ahead.
//!
//! It puts whatever reports it has heard to the log: as they are, and made up to t + 1 with
//! signatures of its own.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_intake::{Heartbeat, IntakeMessage, OutageStatus};
use bulkhead_primitives::{OperatorId, Shard, Signed};
use bulkhead_protocol::{
    close::{Cause, MoveClose, OutageReport},
    ledger::Entry,
    timing::CLOCK_SKEW_MAX,
};
use bulkhead_worker::wire::Note;
use std::{collections::BTreeMap, time::Duration};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

type Reports = BTreeMap<OperatorId, Signed<OutageReport>>;

#[derive(Default)]
pub struct FalseOutage {
    heard: BTreeMap<Shard, Reports>,
}

impl Meddler for FalseOutage {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Note(Note::Intake(_, IntakeMessage::Heartbeat(heartbeat))) = &message
            && let OutageStatus::Outage(report) = &heartbeat.outage_status
        {
            let reports = self.heard.entry(report.statement.shard).or_default();
            let earlier = reports.insert(report.signer, (**report).clone());
            if earlier.is_none_or(|earlier| earlier.statement.close != report.statement.close) {
                submit(insider, reports.clone(), report.statement);
            }
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Note(Note::Intake(window, IntakeMessage::Heartbeat(heartbeat))) = &message
        else {
            return vec![message];
        };
        let Some(index) = insider.shard_served_on(line) else {
            return vec![message];
        };
        let close = heartbeat.close;
        let shard = window.shard(index);
        // The log takes only reports that agree, so we side with the latest close that anybody has
        // in earnest.
        let heard = self
            .heard
            .get(&shard)
            .into_iter()
            .flat_map(Reports::values)
            .map(|report| report.statement);
        let earnest =
            heard.filter(|report| report.close == close && report.proposed != close + DAY);
        let proposed = earnest
            .map(|report| report.proposed)
            .max()
            .unwrap_or(close + DAY);
        let deployment = insider
            .ledger
            .as_ref()
            .and_then(|ledger| ledger.deployment(window.deployment));
        let moves = deployment.map_or(0, |deployment| deployment.moves().count(shard.window));
        let lie = OutageReport {
            shard,
            close,
            moves,
            proposed,
            cause: Cause::LateResults,
        };
        let Some(lie) = insider.sign(lie) else {
            return vec![message];
        };
        insider.confess("reported an outage that it had not seen");
        let heartbeat = Heartbeat {
            clock: heartbeat.clock + DAY,
            outage_status: OutageStatus::Outage(Box::new(lie)),
            ..heartbeat.clone()
        };
        vec![Message::Note(Note::Intake(
            *window,
            IntakeMessage::Heartbeat(heartbeat),
        ))]
    }
}

/// Tries a close that is a day away, and the latest that the report which was just heard allows.
fn submit(insider: &mut Insider, mut reports: Reports, heard: OutageReport) -> Option<()> {
    let needed = insider.ledger.as_ref()?.roster().committee().one_honest();
    for proposed in [heard.close + DAY, heard.proposed + CLOCK_SKEW_MAX] {
        let lie = insider.sign(OutageReport {
            proposed,
            cause: Cause::LateResults,
            ..heard
        })?;
        reports.insert(insider.me, lie.clone());
        let mut padded = reports.clone();
        for signer in insider.peers() {
            if padded.len() < needed {
                padded.entry(signer).or_insert(Signed {
                    signer,
                    ..lie.clone()
                });
            }
        }
        for reports in [&reports, &padded] {
            insider.confess("submitted a move of its own making");
            let reports = reports.values().cloned().collect();
            insider.submit(Entry::MoveClose(MoveClose {
                shard: heard.shard,
                reports,
            }));
        }
    }
    Some(())
}
