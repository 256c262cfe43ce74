//! What the cheaters who seal books of their own have in common.
//!
//! They sign a hold for any book at once and unseen, so that each is the other's accomplice.

use crate::intercept::{Insider, Line, Message, Peer};
use bulkhead_intake::{BookName, Message as Intake};
use bulkhead_primitives::{OperatorId, Shard, Signed};
use bulkhead_protocol::{
    bidder::Request,
    feed::Report,
    incarnation::Scope,
    ledger::Entry,
    seal::{Extent, HeldSeal, Hold, Seal},
    sheet::{Sheet, SheetId},
};
use bulkhead_worker::wire::Note;
use std::collections::BTreeMap;

const SHEETS_KEPT: usize = 64;
const SHARDS_KEPT: usize = 32;

/// A book that the operator's own node knows nothing of.
pub struct Book {
    seal: Signed<Seal>,
    ids: Vec<SheetId>,
    sheets: Vec<Sheet>,
    holds: BTreeMap<OperatorId, Signed<Hold>>,
}

impl Book {
    pub fn new(insider: &Insider, shard: Shard, sheets: Vec<Sheet>) -> Option<Self> {
        let ledger = insider.ledger.as_ref()?;
        let ids: Vec<_> = sheets.iter().map(|sheet| sheet.id(ledger.roster().genesis())).collect();
        let life = ledger.life(Scope::of(shard), insider.me);
        let moves = ledger.deployment(shard.window.deployment)?.moves().count(shard);
        let seal = insider.sign(Seal { shard, life, moves, book: Extent::of(&ids) })?;
        Some(Self { seal, ids, sheets, holds: BTreeMap::new() })
    }

    /// Sends a peer all that it needs to hold the book.
    pub fn show(&self, insider: &Insider, peer: OperatorId) {
        let Seal { shard, life, book: Extent { sheets, .. }, .. } = self.seal.statement;
        let book = BookName { author: insider.me, life };
        let page = Intake::Page { book, start: 0, ids: self.ids.clone(), sheets };
        for message in [page, Intake::Sealed(self.seal.clone()), Intake::Sheets(self.sheets.clone())] {
            insider.tell(peer, shard, Note::Intake(shard.window, message));
        }
    }

    /// Puts the seal to the log, with signatures of our own in place of the holds that it lacks.
    pub fn submit(&self, insider: &Insider) -> Option<()> {
        let (ledger, seal) = (insider.ledger.as_ref()?, self.seal.statement);
        let mut holds = self.holds.clone();
        for signer in insider.peers() {
            if holds.len() + 1 < ledger.roster().committee().quorum() {
                let hold =
                    Hold { author: insider.me, seal, life: ledger.life(Scope::of(seal.shard), signer) };
                holds.entry(signer).or_insert(Signed { signer, ..insider.sign(hold)? });
            }
        }
        insider
            .submit(Entry::Seal(HeldSeal { seal: self.seal.clone(), holds: holds.into_values().collect() }));
        Some(())
    }
}

#[derive(Default)]
pub struct Books {
    /// Some of the sheets that bidders have sent us.
    pub seen: BTreeMap<Shard, Vec<Sheet>>,
    pub sealed: BTreeMap<Shard, Vec<Book>>,
}

impl Books {
    /// Keeps sheets, holds whatever it is asked to, and submits each of our seals once it is held.
    pub fn hear(&mut self, insider: &mut Insider, line: &Line, message: &Message) {
        match (message, &line.peer) {
            (Message::Request(Request::Submit(sheets)), _) => {
                sheets.iter().for_each(|sheet| self.keep(sheet))
            }
            (Message::Note(Note::Intake(_, Intake::Sealed(seal))), Peer::Operator(author)) => {
                hold_unseen(insider, *author, seal.statement);
            }
            (Message::Note(Note::Intake(_, Intake::Held(hold))), _) => self.take_hold(insider, hold),
            _ => {}
        }
        while self.seen.len() > SHARDS_KEPT {
            self.seen.pop_first();
        }
        while self.sealed.len() > SHARDS_KEPT {
            self.sealed.pop_first();
        }
    }

    fn keep(&mut self, sheet: &Sheet) {
        let seen = self.seen.entry(sheet.header.shard).or_default();
        if seen.len() < SHEETS_KEPT && !seen.contains(sheet) {
            seen.push(sheet.clone());
        }
    }

    fn take_hold(&mut self, insider: &mut Insider, hold: &Signed<Hold>) {
        let (seal, quorum) =
            (hold.statement.seal, insider.ledger.as_ref().map(|it| it.roster().committee().quorum()));
        for book in self.sealed.get_mut(&seal.shard).into_iter().flatten() {
            let is_ours = hold.statement.author == insider.me && book.seal.statement == seal;
            let is_needed = is_ours && Some(book.holds.len() + 1) < quorum;
            if is_needed
                && book.holds.insert(hold.signer, hold.clone()).is_none()
                && Some(book.holds.len() + 1) == quorum
            {
                insider.confess("had a book of its own making held");
                book.submit(insider);
            }
        }
    }
}

pub fn hold_unseen(insider: &Insider, author: OperatorId, seal: Seal) -> Option<()> {
    let life = insider.ledger.as_ref()?.life(Scope::of(seal.shard), insider.me);
    let hold = insider.sign(Hold { author, seal, life })?;
    for peer in insider.peers() {
        insider.tell(peer, seal.shard, Note::Intake(seal.shard.window, Intake::Held(hold.clone())));
    }
    Some(())
}

/// Whether the node is speaking of its true book, which the others are not to hear of.
pub fn is_about_true_book(message: &Message) -> bool {
    matches!(
        message,
        Message::Note(Note::Intake(_, Intake::Page { .. } | Intake::Sealed(_) | Intake::Sheets(_)))
            | Message::Report(Report::Submit(Entry::Seal(_)) | Report::Seals(_))
    )
}

/// The shard that the node has closed, and the peer that it is telling so.
pub fn closing(line: &Line, message: &Message) -> Option<(Shard, OperatorId)> {
    match (message, &line.peer) {
        (Message::Note(Note::Intake(_, Intake::Sealed(seal))), Peer::Operator(peer)) => {
            Some((seal.statement.shard, *peer))
        }
        _ => None,
    }
}
