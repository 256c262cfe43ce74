//! Following the other operators' books.
//!
//! A book travels as a list of stamps. Bidders send every sheet to everyone, so a sheet itself is
//! fetched only if it or its sightings are still missing a tick later, or at the close.
//!
//! A copy comes from its author, who may tell each of us a different story. So when a seal enters
//! the log and our copy does not match it, we *search*: every peer is asked for the list, and the
//! one whose hash is right replaces the copy. Three of the seal's holders are honest, so the search
//! ends.
//!
//! A copy is *pinned* to a seal for as long as the log has that. A move of the close deletes the
//! seal, and its author's book may then grow.

use crate::{
    BookName, Commit, Intake, IntakeMessage, RETRY_TICKS, Summary,
    evidence::EvidenceReader,
    messages::Record,
    quota::{Allowance, Usage},
    retry::Retry,
    store::{Indexes, Store},
};
use bulkhead_host::DiskError;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{
    ledger::{Ledger, WindowState},
    seal::BookPrefix,
    sheet::{CheckedSheet, Sheet, Stamp, are_signed},
    sighting::{self, SHEET_SIGHTING_BYTES_MAX, SightedSheet},
};
use rand_core::CryptoRng;
use std::collections::{BTreeMap, BTreeSet, HashMap};

const PAGE_IDS: usize = 8192;
/// How far a list may run ahead of the sheets that we have for it.
const LEAD_IDS_MAX: usize = 8 * PAGE_IDS;
const FETCH_SHEETS: usize = 1024;
/// A request that has had no answer is more often waiting at a busy peer than lost. If it were
/// repeated in full, that peer would spend its time on the repeats and fall ever further behind.
/// The answer to these few starts the rest.
const REFETCH_SHEETS: usize = 16;
const FETCH_BYTES: u64 = 1 << 20;
const SERVED_BYTES_A_TICK: u64 = 16 << 20;
/// The most of those that may be sheets which the peer has been sent before. An honest peer needs
/// them only if an answer or its disk was lost. A cheater asks for them without end.
const REPEATED_BYTES_A_TICK: u64 = 2 << 20;

#[derive(Default)]
pub(crate) struct Copies {
    books: BTreeMap<BookName, Copy>,
    searches: BTreeMap<BookName, Search>,
    peers: BTreeMap<OperatorId, Peer>,
    first_asked: FirstAsked,
}

/// Of which author each sheet was first asked, and at which tick.
///
/// A sheet is in every book. If our line is slow enough to delay the bidders' copies, six more of each
/// would keep it so. Before the close, the first author therefore gets one chance to answer alone.
#[derive(Default)]
struct FirstAsked(HashMap<Stamp, (OperatorId, u64)>);

impl FirstAsked {
    fn note(&mut self, ids: &[Stamp], author: OperatorId, ticks: u64) {
        if self.0.len() > LEAD_IDS_MAX {
            self.0.clear();
        }
        for id in ids {
            self.0.entry(*id).or_insert((author, ticks));
        }
    }

    fn is_awaited_from_another(&self, id: &Stamp, author: OperatorId, ticks: u64) -> bool {
        let first = self.0.get(id);
        first.is_some_and(|(asked, tick)| *asked != author && ticks < tick + RETRY_TICKS)
    }
}

#[derive(Default)]
pub(crate) struct Copy {
    pub ids: Vec<Stamp>,
    /// The sheets at the start of `ids` that we hold.
    pub indexes: Vec<u32>,
    /// What a seal in the log names, if `ids` is exactly that list.
    pinned: Option<BookPrefix>,
    /// The start of `ids` that we have acked. Its seal need not be compared again in the log.
    pub acked: Option<BookPrefix>,
    /// How long the author says that the book is.
    claimed: usize,
    journaled: usize,
    /// The ids that we knew a whole tick ago, and those that we knew at the last tick.
    overdue: usize,
    due: usize,
    page_retry: Retry,
    fetch_retry: Retry,
    /// The end of the stretch that the last request for sheets was for.
    asked_until: usize,
    members: Indexes,
    /// Of the first `counted` sheets. It is kept up only while the book could be over a limit.
    usage: Usage,
    counted: usize,
}

struct Search {
    target: BookPrefix,
    lists: BTreeMap<OperatorId, (Vec<Stamp>, Retry)>,
}

#[derive(Default)]
struct Peer {
    /// With each, whether it is under a seal in the log. Those we must have, so they count against
    /// nobody.
    asked_for: HashMap<Stamp, bool>,
    fetched: Usage,
    /// No honest peer passes on a bad signature, and each costs us more to check than it cost to
    /// make.
    has_forged: bool,
    served_bytes: u64,
    /// The sheets that we have sent it, and how much of them we have sent again in this tick.
    sent: Indexes,
    repeated_bytes: u64,
    /// The length of the book that it kept in the incarnation before this one.
    previous_incarnation: Option<(BookName, usize)>,
}

/// Adds what a page has beyond the end of a list, up to a limit. Returns whether that was anything.
fn extend(list: &mut Vec<Stamp>, start: u32, page: &[Stamp], limit: usize) -> bool {
    // A page that starts beyond the end would leave a gap.
    let Some(known) = list.len().checked_sub(start as usize) else {
        return false;
    };
    let Some(new) = page.get(known..) else {
        return false;
    };
    let room = limit.saturating_sub(list.len());
    let new = &new[..new.len().min(room)];
    list.extend_from_slice(new);
    !new.is_empty()
}

pub(crate) fn starts_with(list: &[Stamp], extent: BookPrefix) -> bool {
    list.get(..extent.sheets as usize)
        .is_some_and(|start| BookPrefix::of(start) == extent)
}

impl Copy {
    /// Whether we have so many sheets from the start of the book.
    pub fn holds(&self, sheets: u32) -> bool {
        self.indexes.len() >= sheets as usize
    }

    pub fn is_logged(&self) -> bool {
        self.pinned.is_some()
    }

    /// Whether this is the very book that a seal names, and we have all its sheets.
    pub fn is_whole_under(&self, sealed: BookPrefix) -> bool {
        self.pinned == Some(sealed) && self.indexes.len() == self.ids.len()
    }

    /// How far we want the list just now.
    fn limit(&self) -> usize {
        if self.is_logged() {
            self.ids.len()
        } else {
            self.claimed.min(self.indexes.len() + LEAD_IDS_MAX)
        }
    }

    pub fn journal(&mut self, book: BookName, commit: &mut Commit) {
        if self.journaled < self.indexes.len() {
            let indexes = self.indexes[self.journaled..].to_vec();
            commit.write(&Record::Copy {
                book,
                start: self.journaled as u32,
                indexes,
            });
            self.journaled = self.indexes.len();
        }
    }

    fn cut_to_seal(&mut self, extent: BookPrefix) {
        let sheets = extent.sheets as usize;
        self.ids.truncate(sheets);
        self.indexes.truncate(sheets);
        self.journaled = self.journaled.min(sheets);
        self.acked = None;
        self.pinned = Some(extent);
        self.fetch_retry = Retry::Idle;
    }

    /// The list stays. Its sheets are counted afresh, since the limits apply again, and one that
    /// was cut off must not pass for a repeat.
    fn unpin(&mut self) {
        *self = Self {
            ids: std::mem::take(&mut self.ids),
            claimed: self.claimed,
            ..Self::default()
        };
    }

    /// Moves past the sheets that have arrived. A book is never held beyond a repeat, or beyond the
    /// allowance. That is `None` if no book can reach it.
    fn catch_up(&mut self, store: &Store, allowance: Option<Allowance>, ledger: &Ledger) {
        while let Some(id) = self.ids.get(self.indexes.len()) {
            // Cheaters can list a sheet that was made at any time.
            let Some(index) = store.sighted_index(id) else {
                return;
            };
            let fits = !self.members.contains(index)
                && allowance.is_none_or(|it| self.has_room(index, store, it, ledger));
            // A book under a seal in the log is part of the agreed set, so no limit applies to it.
            if !self.is_logged() && !fits {
                return;
            }
            self.members.insert(index);
            self.indexes.push(index);
            if self.indexes.len() == self.asked_until {
                self.fetch_retry = Retry::Idle;
            }
        }
    }

    fn has_room(
        &mut self,
        index: u32,
        store: &Store,
        allowance: Allowance,
        ledger: &Ledger,
    ) -> bool {
        for &held in self.indexes.iter().skip(self.counted) {
            self.usage.add(store.at(held).summary());
        }
        self.counted = self.indexes.len();
        self.usage
            .has_room(store.at(index).summary(), allowance, ledger)
    }

    /// The next sheets to ask for, if it is time to.
    fn missing(
        &mut self,
        is_urgent: bool,
        is_wanted: impl Fn(&Stamp) -> bool,
        ticks: u64,
    ) -> Option<Vec<Stamp>> {
        let end = if is_urgent {
            self.ids.len()
        } else {
            self.overdue
        };
        let ids = self.ids.get(self.indexes.len()..end)?;
        let is_stuck = ids.first().is_some_and(&is_wanted);
        let count = if self.fetch_retry.is_unanswered() {
            REFETCH_SHEETS
        } else {
            FETCH_SHEETS
        };
        if !is_stuck || !self.fetch_retry.is_due(ticks) {
            return None;
        }
        self.asked_until = end;
        let lacking = ids.iter().filter(|id| is_wanted(id));
        Some(lacking.take(count).copied().collect())
    }
}

impl Copies {
    pub fn get(&self, book: BookName) -> Option<&Copy> {
        self.books.get(&book)
    }

    pub fn get_mut(&mut self, book: BookName) -> Option<&mut Copy> {
        self.books.get_mut(&book)
    }

    pub fn all(&self) -> impl Iterator<Item = &Copy> {
        self.books.values()
    }

    /// Notes that the author says that its current book is at least this long.
    pub fn expect(&mut self, book: BookName, sheets: u32) -> &mut Copy {
        let copy = self.books.entry(book).or_default();
        // Even while the copy is pinned, since the author may have seen a move before us.
        copy.claimed = copy.claimed.max(sheets as usize);
        copy
    }

    /// How long we saw the book to be that its author kept just before this one.
    pub fn sheets_before(&self, book: BookName) -> u32 {
        let peer = self.peers.get(&book.author);
        match peer.and_then(|peer| peer.previous_incarnation) {
            Some((previous, sheets)) if previous.incarnation + 1 == book.incarnation => {
                sheets as u32
            }
            _ => 0,
        }
    }

    pub fn replay(
        &mut self,
        book: BookName,
        start: u32,
        indexes: &[u32],
        store: &Store,
    ) -> Option<()> {
        let copy = self.books.entry(book).or_default();
        copy.indexes.truncate(start as usize);
        copy.ids.truncate(start as usize);
        for &index in indexes {
            store.sheets().get(index as usize)?;
            copy.ids.push(store.stamp(index));
            copy.indexes.push(index);
            copy.members.insert(index);
        }
        copy.journaled = copy.indexes.len();
        Some(())
    }

    pub fn journal(&mut self, commit: &mut Commit) {
        for (book, copy) in &mut self.books {
            copy.journal(*book, commit);
        }
    }

    pub fn tick(&mut self) {
        for copy in self.books.values_mut() {
            copy.overdue = copy.due;
            copy.due = copy.ids.len();
        }
        for peer in self.peers.values_mut() {
            peer.served_bytes = 0;
            peer.repeated_bytes = 0;
        }
    }

    pub fn found(&mut self, book: BookName, ids: Vec<Stamp>, sealed: BookPrefix) {
        self.searches.remove(&book);
        let copy = self.books.entry(book).or_default();
        *copy = Copy {
            ids,
            pinned: Some(sealed),
            claimed: copy.claimed,
            ..Copy::default()
        };
    }

    /// Whether the peer may be sent this much more in this tick.
    fn may_serve(&mut self, peer: OperatorId, bytes: u64) -> bool {
        let served_bytes = &mut self.peers.entry(peer).or_default().served_bytes;
        *served_bytes += bytes;
        *served_bytes <= SERVED_BYTES_A_TICK
    }

    /// Whether the peer has been sent this sheet before, and can have no more such in this tick.
    fn is_repeat_too_many(&self, peer: OperatorId, index: u32) -> bool {
        self.peers.get(&peer).is_some_and(|peer| {
            peer.repeated_bytes >= REPEATED_BYTES_A_TICK && peer.sent.contains(index)
        })
    }

    fn note_sent(&mut self, peer: OperatorId, index: u32, bytes: u64) {
        let peer = self.peers.entry(peer).or_default();
        if !peer.sent.insert(index) {
            peer.repeated_bytes += bytes;
        }
    }
}

impl Intake {
    /// Says that many sheets from bidders still wait to be offered. Whatever the peers' books have
    /// and we lack is most likely among those, so it gets another tick to turn up. Fetching it from
    /// six peers as well would keep us behind for as long as the rush lasts. From the close on this
    /// changes nothing. We also wait longer before we first ask for a sheet's sightings.
    pub fn note_backlog(&mut self) {
        self.sightings.has_backlog = true;
        for copy in self.copies.books.values_mut() {
            copy.overdue = 0;
            copy.due = 0;
        }
    }

    /// Looks for the book of each new seal, and drops the books that can no longer be sealed.
    pub(crate) fn follow_ledger(&mut self, ledger: &Ledger) {
        self.drop_deleted_seals(ledger);
        for seal in ledger.seals(self.seat.shard) {
            let book = BookName {
                author: seal.signer,
                incarnation: seal.statement.incarnation,
            };
            let target = seal.statement.book;
            let copy = self.copies.books.entry(book).or_default();
            if copy.is_logged() || self.copies.searches.contains_key(&book) {
                continue;
            }
            if copy.acked == Some(target) || starts_with(&copy.ids, target) {
                copy.cut_to_seal(target);
            } else if book.author == self.seat.me && starts_with(&self.book.ids, target) {
                let indexes = self.book.indexes[..target.sheets as usize].to_vec();
                *copy = Copy {
                    ids: self.book.ids.clone(),
                    indexes,
                    ..Copy::default()
                };
                copy.cut_to_seal(target);
            } else {
                tracing::info!(
                    path = "search-book",
                    author = book.author.0,
                    "looking for a sealed book"
                );
                let lists = self
                    .peers(ledger)
                    .map(|peer| (peer, Default::default()))
                    .collect();
                self.copies.searches.insert(book, Search { target, lists });
            }
        }

        let current: Vec<_> = ledger
            .roster()
            .committee()
            .operators()
            .map(|it| self.book_of(it, ledger))
            .collect();
        let Copies {
            books,
            searches,
            peers,
            ..
        } = &mut self.copies;
        books.retain(|book, copy| {
            if !current.contains(book) {
                peers.entry(book.author).or_default().previous_incarnation =
                    Some((*book, copy.ids.len()));
            }
            current.contains(book) || copy.is_logged() || searches.contains_key(book)
        });
    }

    /// It goes by the seals and not by the count of moves, since the ledger that first shows us a
    /// move may have the new seals already, or the window agreed.
    fn drop_deleted_seals(&mut self, ledger: &Ledger) {
        // The ledger drops those seals too, but laggards may still ask us for their books.
        if self.window_state(ledger) == Some(WindowState::Forgotten) {
            return;
        }
        let is_in_log = |book: &BookName, sealed: BookPrefix| {
            ledger.seals(self.seat.shard).iter().any(|seal| {
                seal.signer == book.author
                    && seal.statement.incarnation == book.incarnation
                    && seal.statement.book == sealed
            })
        };
        let Copies {
            books, searches, ..
        } = &mut self.copies;
        searches.retain(|book, search| is_in_log(book, search.target));
        books.retain(|book, copy| {
            if copy.pinned.is_none_or(|sealed| is_in_log(book, sealed)) {
                return true;
            }
            copy.unpin();
            // We follow no book of our own.
            book.author != self.seat.me
        });
    }

    /// Shows the peers what has been added to our book.
    pub(crate) fn announce_book(&mut self, ledger: &Ledger) {
        if self.book.announced < self.book.synced {
            let book = BookName {
                author: self.seat.me,
                incarnation: self.seat.incarnation,
            };
            let page = page(
                book,
                &self.book.ids[..self.book.synced],
                self.book.announced,
            );
            for peer in self.peers(ledger) {
                self.send(peer, page.clone());
            }
            self.book.announced = self.book.synced;
        }
    }

    pub(crate) fn serve_page(&mut self, to: OperatorId, book: BookName, start: u32) {
        let is_ours = book.author == self.seat.me && book.incarnation == self.seat.incarnation;
        let list = if is_ours {
            &self.book.ids[..self.book.synced]
        } else if let Some(copy) = self.copies.get(book)
            && copy.is_logged()
        {
            &copy.ids
        } else {
            // Any other copy is only what its author has told us.
            return;
        };
        let remaining = list.len().saturating_sub(start as usize);
        if remaining == 0 {
            return;
        }
        let page = page(book, list, start as usize);
        let page_bytes = size_of::<Stamp>() * remaining.min(PAGE_IDS);
        if self.copies.may_serve(to, page_bytes as u64) {
            self.send(to, page);
        }
    }

    pub(crate) fn take_page(
        &mut self,
        from: OperatorId,
        book: BookName,
        start: u32,
        ids: &[Stamp],
        sheets: u32,
        ledger: &Ledger,
    ) {
        if book == self.book_of(from, ledger) {
            let copy = self.copies.expect(book, sheets);
            let limit = copy.limit();
            if extend(&mut copy.ids, start, ids, limit) {
                copy.page_retry = Retry::Idle;
                // Most searches are for a book whose last page was merely slower than its seal.
                let Copies {
                    books, searches, ..
                } = &mut self.copies;
                if let Some(copy) = books.get_mut(&book)
                    && let Some(search) = searches.get(&book)
                    && starts_with(&copy.ids, search.target)
                {
                    copy.cut_to_seal(search.target);
                    searches.remove(&book);
                }
            }
        }
        if let Some(Search { target, lists }) = self.copies.searches.get_mut(&book)
            && let Some((list, retry)) = lists.get_mut(&from)
            && extend(list, start, ids, target.sheets as usize)
        {
            *retry = Retry::Idle;
            if starts_with(list, *target) {
                let list = std::mem::take(list);
                let target = *target;
                self.copies.found(book, list, target);
            } else if list.len() == target.sheets as usize {
                // Even an honest holder's pages may have been of a book whose seal a move has deleted.
                list.clear();
                *retry = Retry::sent_at(self.ticks);
            }
        }
    }

    pub(crate) fn serve_sheets(&mut self, to: OperatorId, ids: &[Stamp], ledger: &Ledger) {
        let sightings_bytes =
            ledger.roster().committee().one_honest() as u64 * SHEET_SIGHTING_BYTES_MAX;
        let mut sheets = Vec::new();
        let mut sheets_by_id = Vec::new();
        let mut bytes = 0;
        let mut evidence = EvidenceReader::default();
        for index in ids
            .iter()
            .take(FETCH_SHEETS)
            .filter_map(|id| self.store.sighted_index(id))
        {
            if self.copies.is_repeat_too_many(to, index) {
                continue;
            }
            let weight_bytes =
                u64::from(self.store.at(index).summary().weight_bytes) + sightings_bytes;
            if bytes >= FETCH_BYTES || !self.copies.may_serve(to, weight_bytes) {
                break;
            }
            bytes += weight_bytes;
            match self.read_sighted(index, &mut evidence) {
                Ok(sheet) if self.store.is_named_by_id(index) => sheets_by_id.push(sheet),
                Ok(sheet) => sheets.push(sheet),
                Err(error) => {
                    tracing::error!(%error, "cannot read a sheet that a peer has asked for")
                }
            }
            // A cheater could ask for one sheet of each group, which costs us the group's whole tree.
            let hashed_bytes = evidence.take_hashed_bytes();
            self.copies
                .note_sent(to, index, weight_bytes + hashed_bytes);
            if !self.copies.may_serve(to, hashed_bytes) {
                break;
            }
        }
        if !sheets.is_empty() {
            self.send(to, IntakeMessage::Sheets(sheets));
        }
        if !sheets_by_id.is_empty() {
            self.send(to, IntakeMessage::SheetsById(sheets_by_id));
        }
    }

    fn read_sighted(
        &self,
        index: u32,
        evidence: &mut EvidenceReader,
    ) -> Result<SightedSheet, DiskError> {
        Ok(SightedSheet {
            sheet: Sheet::clone(&*self.store.at(index).read()?),
            sightings: evidence.sightings(&self.store, index)?,
        })
    }

    /// Takes the sheets that we asked this peer for, and checks each but for a signature that its stamp covers.
    pub(crate) fn take_sheets(
        &mut self,
        from: OperatorId,
        sheets: Vec<SightedSheet>,
        stamp_of: fn(&CheckedSheet) -> Stamp,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) {
        let peer = self.copies.peers.entry(from).or_default();
        if peer.has_forged {
            return;
        }
        let mut wanted = Vec::new();
        let mut named_by_id = Vec::new();
        let mut evidence = Vec::new();
        for SightedSheet { sheet, sightings } in sheets.into_iter().take(FETCH_SHEETS) {
            if sheet.header.shard != self.seat.shard {
                continue;
            }
            let Ok(sheet) = sheet.inspect(ledger) else {
                continue;
            };
            // Otherwise a peer could fill our store with sheets that are in no book.
            let stamp = stamp_of(&sheet);
            let Some(is_sealed) = peer.asked_for.remove(&stamp) else {
                continue;
            };
            if self.store.sighted_index(&stamp).is_none() {
                if stamp == sheet.id() {
                    named_by_id.push(sheet.clone());
                }
                evidence.push((stamp, sightings, is_sealed));
                wanted.push(sheet);
            }
        }
        let claims = evidence.iter().map(|(id, it, _)| (*id, it.as_slice()));
        // Otherwise cheaters could put in a sheet that was made after the close.
        let are_sighted =
            sighting::are_all_sighted(claims, self.seat.shard, ledger.roster(), random);
        if !are_sighted || are_signed(&named_by_id, ledger, random).contains(&false) {
            peer.has_forged = true;
            return;
        }
        let allowance = Allowance::for_fetches(self.stalled_ticks);
        let mut taken = BTreeSet::new();
        for (sheet, (id, sightings, is_sealed)) in wanted.into_iter().zip(evidence) {
            let peer = self.copies.peers.entry(from).or_default();
            // A sheet under a seal in the log counts, so no allowance may keep it out.
            if !is_sealed {
                let summary = Summary::of(&sheet, self.store.shards);
                if !peer.fetched.has_room(&summary, allowance, ledger) {
                    continue;
                }
                peer.fetched.add(&summary);
            }
            let index = self.keep(sheet, id);
            self.keep_sightings(index, sightings);
            taken.insert(id);
        }
        // A copy whose request has been answered, by whomever, may ask for more at once.
        for copy in self.copies.books.values_mut() {
            let next = copy.ids.get(copy.indexes.len());
            if next.is_some_and(|id| taken.contains(id)) {
                copy.fetch_retry = Retry::Idle;
            }
        }
    }

    pub(crate) fn catch_up_copies(&mut self, ledger: &Ledger) {
        let is_limited = self.surplus.could_overfill_a_book(&self.store, ledger);
        let allowance = is_limited.then_some(Allowance::for_book(self.stalled_ticks));
        for copy in self.copies.books.values_mut() {
            copy.catch_up(&self.store, allowance, ledger);
        }
    }

    /// Moves every copy on, and asks for what it still lacks.
    pub(crate) fn complete_copies(&mut self, ledger: &Ledger) {
        self.catch_up_copies(ledger);
        let is_urgent = self.sealing.closed || self.recovery.is_some();
        // Whatever we lack is most likely among those.
        let has_sheets_waiting = self.awaits_offers() && self.recovery.is_none();
        let everyone = self.peers(ledger);
        let Copies {
            books,
            searches,
            peers,
            first_asked,
        } = &mut self.copies;
        let mut requests = Vec::new();
        let mut late_sheets = Vec::new();
        for (&book, copy) in books {
            let limit = copy.limit();
            if copy.ids.len() < limit && copy.page_retry.is_due(self.ticks) {
                let start = copy.ids.len() as u32;
                requests.push((book.author, IntakeMessage::WantPage { book, start }));
            }
            if has_sheets_waiting {
                continue;
            }
            let is_wanted = |id: &Stamp| {
                self.store.sighted_index(id).is_none()
                    && (is_urgent
                        || !first_asked.is_awaited_from_another(id, book.author, self.ticks))
            };
            let Some(mut ids) = copy.missing(is_urgent, is_wanted, self.ticks) else {
                continue;
            };
            let take_late = |id| self.late.take(id, &self.sightings.early, ledger);
            late_sheets.extend(ids.iter().filter_map(take_late));
            let taken: BTreeSet<Stamp> = late_sheets.iter().map(|(stamp, _)| *stamp).collect();
            ids.retain(|id| !taken.contains(id));
            if !is_urgent {
                first_asked.note(&ids, book.author, self.ticks);
                tracing::info!(
                    path = "fetch-early",
                    sheets = ids.len(),
                    "no bidder has sent us these"
                );
            }
            for source in everyone.clone() {
                // Only its author answers for a book, until a quorum has signed that it holds it.
                if !copy.is_logged() && source != book.author {
                    continue;
                }
                let asked_for = &mut peers.entry(source).or_default().asked_for;
                if asked_for.len() > LEAD_IDS_MAX {
                    asked_for.clear();
                }
                for id in ids.iter() {
                    *asked_for.entry(*id).or_default() |= copy.is_logged();
                }
                requests.push((source, IntakeMessage::WantSheets(ids.clone())));
            }
        }
        for (&book, Search { target, lists }) in searches {
            for (&source, (list, retry)) in lists {
                if list.len() < target.sheets as usize && retry.is_due(self.ticks) {
                    let start = list.len() as u32;
                    requests.push((source, IntakeMessage::WantPage { book, start }));
                }
            }
        }
        for (stamp, sheet) in late_sheets {
            self.keep(sheet, stamp);
        }
        self.gather_sightings(ledger);
        for (to, request) in requests {
            self.send(to, request);
        }
    }
}

fn page(book: BookName, list: &[Stamp], start: usize) -> IntakeMessage {
    let ids = list[start..].iter().take(PAGE_IDS).copied().collect();
    IntakeMessage::Page {
        book,
        start: start as u32,
        ids,
        sheets: list.len() as u32,
    }
}
