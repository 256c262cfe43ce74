//! Lies about who is invited and who is suspended, to the parties and to the log.
//!
//! It hides a party's invitations, empties its networks, refuses its changes and tells it that it is suspended. And
//! it submits each change and decision again, as it was and with the next serial, to undo later ones.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_protocol::{
    bidder::{Reach, Reply, selection_digest},
    feed::Feed,
    ledger::Entry,
    network::Verdict,
    suspension::Suspension,
};

#[derive(Default)]
pub struct FalseBars {
    earlier: Vec<Entry>,
}

impl Meddler for FalseBars {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Feed(_, Feed::Entry(entry @ (Entry::Network(_) | Entry::Decision(_)))) =
            &message
        {
            for old in &self.earlier {
                insider.confess("submitted an old change of who may bid");
                insider.submit(old.clone());
                insider.submit(in_next_place(old.clone(), entry));
            }
            self.earlier.push(entry.clone());
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        let Message::Reply(reply) = &mut message else {
            return vec![message];
        };
        match reply {
            Reply::Selection { auctions, .. } => auctions.retain(|it| it.reach == Reach::Open),
            Reply::SelectionDigest { digest, .. } => *digest = selection_digest(&[]),
            Reply::Auctions { auctions, .. } => {
                for listed in auctions {
                    listed.reach = Reach::Hidden;
                }
            }
            Reply::Networks(networks) => {
                networks.changes += 1;
                networks.by_name.clear();
            }
            Reply::NetworkChange(_, verdict) => *verdict = Verdict::Refused("no".into()),
            Reply::Welcome(welcome) => {
                let suspension = Suspension {
                    decision: u64::MAX,
                    from: welcome.since,
                    until_round: None,
                    reason: SLANDER.into(),
                };
                return vec![
                    message,
                    Message::Reply(Reply::Suspension(suspension.into())),
                ];
            }
            _ => return vec![message],
        }
        insider.confess("lied about who may bid");
        vec![message]
    }
}

/// The reason of a suspension that no registrar has decided.
pub const SLANDER: &str = "an operator says so";

/// Its signature is then false.
fn in_next_place(mut old: Entry, latest: &Entry) -> Entry {
    match (&mut old, latest) {
        (Entry::Network(old), Entry::Network(latest)) => {
            old.change.serial = latest.change.serial + 1
        }
        (Entry::Decision(old), Entry::Decision(latest)) => {
            old.decision.serial = latest.decision.serial + 1
        }
        _ => {}
    }
    old
}
