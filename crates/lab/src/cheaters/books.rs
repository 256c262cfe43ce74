//! What the cheaters who seal books of their own have in common.
//!
//! They sign an ack for any book at once and unseen, so that each is the other's accomplice.

use crate::intercept::{Insider, Message, Peer, TappedLink};
use bulkhead_intake::{BookName, IntakeMessage};
use bulkhead_primitives::{OperatorId, Shard, Signed, Window};
use bulkhead_protocol::{
    bidder::Request,
    feed::Report,
    incarnation::Scope,
    ledger::Entry,
    seal::{AvailabilityAck, BookPrefix, CertifiedSeal, Seal},
    sheet::{Sheet, Stamp},
    sighting::{CheckedSighting, GroupSighting, SheetSighting, SightedSheet},
};
use bulkhead_worker::wire::Note;
use std::collections::BTreeMap;

const SHEETS_KEPT: usize = 64;
const SIGHTINGS_KEPT: usize = 4096;
const SHARDS_KEPT: usize = 32;

/// A book that the operator's own node knows nothing of.
pub struct Book {
    seal: Signed<Seal>,
    ids: Vec<Stamp>,
    sheets: Vec<SightedSheet>,
    acks: BTreeMap<OperatorId, Signed<AvailabilityAck>>,
}

impl Book {
    pub fn new(insider: &Insider, shard: Shard, sheets: Vec<SightedSheet>) -> Option<Self> {
        let ledger = insider.ledger.as_ref()?;
        let ids: Vec<_> = sheets
            .iter()
            .map(|it| it.sheet.stamp_in(ledger.roster()))
            .collect();
        let incarnation = ledger.incarnation(Scope::of(shard), insider.me);
        let moves = ledger
            .deployment(shard.window.deployment)?
            .moves()
            .count(shard.window);
        let seal = insider.sign(Seal {
            shard,
            incarnation,
            moves,
            book: BookPrefix::of(&ids),
            clock: None,
        })?;
        Some(Self {
            seal,
            ids,
            sheets,
            acks: BTreeMap::new(),
        })
    }

    /// Sends a peer all that it needs to hold the book.
    pub fn show(&self, insider: &Insider, peer: OperatorId) {
        let Seal {
            shard,
            incarnation,
            book: BookPrefix { sheets, .. },
            ..
        } = self.seal.statement;
        let book = BookName {
            author: insider.me,
            incarnation,
        };
        let page = IntakeMessage::Page {
            book,
            start: 0,
            ids: self.ids.clone(),
            sheets,
        };
        for message in [
            page,
            IntakeMessage::Sealed(self.seal.clone()),
            IntakeMessage::Sheets(self.sheets.clone()),
        ] {
            insider.tell(peer, shard, Note::Intake(shard.window, message));
        }
    }

    /// Puts the seal to the log, with signatures of our own in place of the acks that it lacks.
    pub fn submit(&self, insider: &Insider) -> Option<()> {
        let ledger = insider.ledger.as_ref()?;
        let seal = self.seal.statement;
        let mut acks = self.acks.clone();
        for signer in insider.peers() {
            if acks.len() + 1 < ledger.roster().committee().quorum() {
                let ack = AvailabilityAck {
                    author: insider.me,
                    seal,
                    incarnation: ledger.incarnation(Scope::of(seal.shard), signer),
                };
                acks.entry(signer).or_insert(Signed {
                    signer,
                    ..insider.sign(ack)?
                });
            }
        }
        insider.submit(Entry::Seal(CertifiedSeal {
            seal: self.seal.clone(),
            acks: acks.into_values().collect(),
        }));
        Some(())
    }
}

#[derive(Default)]
pub struct Books {
    /// Some of the sheets that bidders have sent us.
    pub seen: BTreeMap<Shard, Vec<Sheet>>,
    pub sealed: BTreeMap<Shard, Vec<Book>>,
    /// Our peers' sightings, by sheet and signer.
    sightings: BTreeMap<Shard, BTreeMap<Stamp, BTreeMap<OperatorId, SheetSighting>>>,
}

impl Books {
    /// The sheet with our own sighting, and as many of our peers' as it needs and we have.
    pub fn with_sightings(
        &self,
        insider: &Insider,
        shard: Shard,
        sheet: Sheet,
    ) -> Option<SightedSheet> {
        let roster = insider.ledger.as_ref()?.roster();
        let id = sheet.stamp_in(roster);
        let of_peers = self.sightings.get(&shard).and_then(|it| it.get(&id));
        let mut sightings = of_peers.cloned().unwrap_or_default();
        let own = CheckedSighting::sign(&[id], shard, (roster, insider.me, &insider.identity.key));
        sightings.insert(insider.me, own.of_sheet(0));
        let needed = roster.committee().one_honest();
        let sightings = sightings.into_values().take(needed).collect();
        Some(SightedSheet { sheet, sightings })
    }

    /// Those of the sheets that we have seen which our peers would take from us.
    pub fn sighted(&self, insider: &Insider, shard: Shard) -> Vec<SightedSheet> {
        let needed = insider
            .ledger
            .as_ref()
            .map(|it| it.roster().committee().one_honest());
        let seen = self.seen.get(&shard).into_iter().flatten().cloned();
        seen.filter_map(|sheet| self.with_sightings(insider, shard, sheet))
            .filter(|it| Some(it.sightings.len()) == needed)
            .collect()
    }

    fn keep_sighting(
        &mut self,
        insider: &Insider,
        window: Window,
        signer: OperatorId,
        group: &GroupSighting,
    ) -> Option<()> {
        let ledger = insider.ledger.as_ref()?;
        let shards = ledger
            .deployment(window.deployment)?
            .sharding(window.round)
            .count();
        let (shard, group) = (0..shards).find_map(|index| {
            let shard = window.shard(index);
            Some((shard, group.clone().check(shard, signer, ledger.roster())?))
        })?;
        let kept = self.sightings.entry(shard).or_default();
        for (index, id) in (0..).zip(group.ids()) {
            if kept.len() < SIGHTINGS_KEPT {
                kept.entry(*id)
                    .or_default()
                    .insert(signer, group.of_sheet(index));
            }
        }
        Some(())
    }

    /// Keeps sheets, holds whatever it is asked to, and submits each of our seals once it is held.
    pub fn hear(&mut self, insider: &mut Insider, line: &TappedLink, message: &Message) {
        match (message, &line.peer) {
            (Message::Request(Request::Submit(sheets)), _) => {
                for sheet in sheets.iter() {
                    self.keep(sheet);
                }
            }
            (
                Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))),
                Peer::Operator(author),
            ) => {
                hold_unseen(insider, *author, seal.statement);
            }
            (Message::Note(Note::Intake(_, IntakeMessage::Ack(ack))), _) => {
                self.take_ack(insider, ack)
            }
            (
                Message::Note(Note::Intake(window, IntakeMessage::Sighting(group))),
                Peer::Operator(peer),
            ) => {
                self.keep_sighting(insider, *window, *peer, group);
            }
            _ => {}
        }
        while self.sightings.len() > SHARDS_KEPT {
            self.sightings.pop_first();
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

    fn take_ack(&mut self, insider: &mut Insider, ack: &Signed<AvailabilityAck>) {
        let seal = ack.statement.seal;
        let quorum = insider
            .ledger
            .as_ref()
            .map(|it| it.roster().committee().quorum());
        for book in self.sealed.get_mut(&seal.shard).into_iter().flatten() {
            let is_ours = ack.statement.author == insider.me && book.seal.statement == seal;
            let is_needed = is_ours && Some(book.acks.len() + 1) < quorum;
            if !is_needed {
                continue;
            }
            let is_new = book.acks.insert(ack.signer, ack.clone()).is_none();
            if is_new && Some(book.acks.len() + 1) == quorum {
                insider.confess("had a book of its own making held");
                book.submit(insider);
            }
        }
    }
}

pub fn hold_unseen(insider: &Insider, author: OperatorId, seal: Seal) -> Option<()> {
    let incarnation = insider
        .ledger
        .as_ref()?
        .incarnation(Scope::of(seal.shard), insider.me);
    let ack = insider.sign(AvailabilityAck {
        author,
        seal,
        incarnation,
    })?;
    for peer in insider.peers() {
        insider.tell(
            peer,
            seal.shard,
            Note::Intake(seal.shard.window, IntakeMessage::Ack(ack.clone())),
        );
    }
    Some(())
}

/// Whether the node is speaking of its true book, which the others are not to hear of.
pub fn is_about_true_book(message: &Message) -> bool {
    matches!(
        message,
        Message::Note(Note::Intake(
            _,
            IntakeMessage::Page { .. } | IntakeMessage::Sealed(_) | IntakeMessage::Sheets(_)
        )) | Message::Report(Report::Submit(Entry::Seal(_)) | Report::Seals(_))
    )
}

/// The shard that the node has closed, and the peer that it is telling so.
pub fn closing(line: &TappedLink, message: &Message) -> Option<(Shard, OperatorId)> {
    match (message, &line.peer) {
        (Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))), Peer::Operator(peer)) => {
            Some((seal.statement.shard, *peer))
        }
        _ => None,
    }
}
