//! Passing a poster's change of a network on to the log: rule NW1.

use crate::{account::Account, worker::Worker};
use bulkhead_protocol::{
    bidder::Reply,
    feed::Report,
    ledger::{Entry, Rejection},
    network::{SignedChange, Verdict},
};

/// What judging a change and passing it on counts for, against the party's allowance.
const CHANGE_BYTES: usize = 64 << 10;

pub fn change(worker: &Worker, asker: &Account, signed: Box<SignedChange>) -> Option<Reply> {
    if (signed.change.deployment, signed.change.poster) != (asker.deployment, asker.party) {
        return None;
    }
    asker.charge(CHANGE_BYTES);
    let ledger = &worker.view().ledger;
    let digest = signed.change.digest(ledger.roster().genesis());
    let entry = Entry::Network(signed);
    let verdict = match ledger.allows(&entry) {
        // The control node checks no signature of its own workers'.
        Ok(()) if !ledger.is_signed(&entry) => Verdict::Refused(Rejection::Unsigned.to_string()),
        Ok(()) => {
            worker.report(&Report::Submit(entry));
            Verdict::Pending
        }
        Err(Rejection::OutOfTurn) => Verdict::Pending,
        Err(Rejection::Repeated) => Verdict::PlaceTaken,
        Err(rejection) => Verdict::Refused(rejection.to_string()),
    };
    Some(Reply::NetworkChange(digest, verdict))
}
