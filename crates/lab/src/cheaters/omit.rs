//! Gives receipts for bids, and then denies having them.
//!
//! It signs each sighting and receipt itself, and hides the sheet from its node. So the node's book stays empty,
//! and the node seals it promptly and in good faith, which gives that seal a fine chance of being
//! among the first five.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_intake::IntakeMessage;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    incarnation::Scope,
    receipt::{Basis, Receipt},
    sheet::Sheet,
    sighting::CheckedSighting,
};
use bulkhead_worker::wire::Note;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Omit;

impl Meddler for Omit {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Request(Request::Submit(sheets)) = message else {
            return vec![message];
        };
        for receipt in receipts(insider, &sheets).unwrap_or_default() {
            insider.confess("gave a receipt and kept no sheet");
            line.send(&Message::Reply(Reply::Receipt(Box::new(receipt))));
        }
        for sheet in &sheets {
            sight(insider, sheet);
        }
        vec![]
    }

    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, mut message: Message) -> Vec<Message> {
        match &mut message {
            Message::Note(Note::Intake(_, IntakeMessage::Sheets(sheets))) => sheets.clear(),
            Message::Reply(Reply::MySheets { sheets, .. }) => sheets.clear(),
            Message::Reply(Reply::Results(answer)) => answer.parts.clear(),
            Message::Reply(Reply::Extracts(answer)) => answer.parts.clear(),
            Message::Reply(Reply::Page { bytes, .. }) => bytes.clear(),
            _ => {}
        }
        vec![message]
    }
}

/// They show no peer's new incarnation, so that a stale receipt beside them goes unnoticed.
fn receipts(insider: &Insider, sheets: &[Sheet]) -> Option<Vec<Receipt>> {
    let ledger = insider.ledger.as_ref()?;
    let mut by_shard: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for sheet in sheets {
        by_shard
            .entry(sheet.header.shard)
            .or_default()
            .push(((), sheet.id(ledger.roster().genesis())));
    }
    let issue = |(shard, sheets)| {
        let basis = Basis::Book {
            incarnation: ledger.incarnation(Scope::of(shard), insider.me),
            seen: Vec::new(),
        };
        Receipt::issue(
            sheets,
            shard,
            basis,
            (ledger.roster(), insider.me, &insider.identity.key),
        )
    };
    Some(
        by_shard
            .into_iter()
            .flat_map(issue)
            .map(|((), receipt)| receipt)
            .collect(),
    )
}

/// This helps honest operators to give their receipts, so that the sheet is saved on few of them.
fn sight(insider: &Insider, sheet: &Sheet) -> Option<()> {
    let roster = insider.ledger.as_ref()?.roster();
    let shard = sheet.header.shard;
    let signer = (roster, insider.me, &insider.identity.key);
    let group = CheckedSighting::sign(&[sheet.stamp_in(roster)], shard, signer).to_group();
    for peer in insider.peers() {
        let note = Note::Intake(shard.window, IntakeMessage::Sighting(group.clone()));
        insider.tell(peer, shard, note);
    }
    Some(())
}
