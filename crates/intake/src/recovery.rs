//! Coming back after a restart, on a disk that may be old or empty.
//!
//! Suppose that a sheet is saved with a receipt from our earlier incarnation. Four of our six peers
//! gave the others. We hear from five, so from three of the four, and one of those at least is
//! honest. Its receipt does not show our new incarnation, or ours would not have counted. So it
//! signed before it reported to us, and the sheet is in the part of its book that we now add to
//! ours.
//!
//! A peer that is still recovering may be on an old copy of its disk, and nothing bounds how many
//! are. So those five must all have caught up. After a power cut none has, and we then need all six:
//! whichever signer still has the sheet is among them.
//!
//! "All six" needs care, since a report is out of date by the time that it arrives. Peers that lose
//! their disks in turn could each tell us that they have nothing, and then catch up unheard. So we
//! keep asking those that are behind, and count their reports together only if there was one moment
//! at which they were all behind: after each had first said so, and before we put the question that
//! each has last answered. This is the double collect of atomic snapshots.
//!
//! Nothing in those books is left out for being over a quota, unless it is known not to be saved.
//! That is known once all six peers have reported: two of the four are honest, so a saved sheet is
//! in two books at least.
//!
//! No timer shows that a disk is current. But if something else does, we have every sheet that we
//! gave a receipt for, and four peers will do.
//!
//! After a disaster most peers may be rebuilding, and some may not be back at all. But an honest survivor has
//! every sheet that was saved before it, so our first incarnation since then needs only the survivors' books.
//!
//! We also take the books of the seals in the log, since we may have been among their holders.

use crate::{BookName, BookReport, Effect, Intake, IntakeContext, IntakeMessage, quota::Allowance};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{
    admin::Word,
    incarnation::{Incarnation, Scope},
    ledger::Ledger,
};
use std::collections::BTreeMap;

/// We wait this long for the last peer if a party is over its quota, since that report lets us drop
/// sheets.
const LAST_PEER_TICKS: u64 = 10;
/// Most recoveries end by themselves long before we would ask for the administrator's word.
const PLEA_TICKS: u64 = 40;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Start {
    /// The window opened during this incarnation, so no earlier one can have promised anything.
    Fresh,
    /// The disk is known to have all that this operator has promised. Four peers will do instead of
    /// five, unless t + 1 of them say that the disk is old.
    Current,
    /// The disk seems whole, but may be an old copy.
    Restarted,
    /// The disk is known to lack something.
    Rebuilding,
}

#[derive(Clone)]
pub(crate) struct Recovery {
    start: Start,
    /// The administrator says that the disks which rebuilding peers have lost will not come back.
    are_disks_lost: bool,
    heard: BTreeMap<OperatorId, Heard>,
    /// The clock of the double collect, which ticks each time that we ask.
    tick: u64,
}

/// A peer's latest report.
#[derive(Clone)]
struct Heard {
    report: BookReport,
    /// The tick at which we first had a report from the same incarnation of that peer.
    first_tick: u64,
}

impl Heard {
    /// Whether the report was true at the end of our tick `moment`. One from a peer that has caught
    /// up stays true. A peer that is behind has been so for all of its incarnation, since none
    /// falls behind without a restart.
    fn is_true_at(&self, moment: u64) -> bool {
        !self.report.is_behind() || (self.first_tick <= moment && moment < self.report.asked_tick)
    }
}

/// A report whose book we have copied in full, with the sheets that it covers.
struct ReportedBook<'a> {
    author: OperatorId,
    heard: &'a Heard,
    indexes: &'a [u32],
}

/// Why a worker has heard enough to end its recovery.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Grounds {
    /// The window is agreed, so our own book no longer matters. That the shard is full would not
    /// do, since a move may have us seal again.
    Seals,
    /// Five peers have caught up.
    Quorum,
    /// Everybody has told us all that they have, so waiting could bring nothing more.
    Everyone,
    CurrentDisk,
    /// Every survivor of a disaster has told us all that it has.
    Survivors,
}

impl Grounds {
    fn path(self) -> &'static str {
        match self {
            Self::Seals => "intake-from-seals",
            Self::Quorum => "intake-from-quorum",
            Self::Everyone => "intake-from-everyone",
            Self::CurrentDisk => "intake-from-current-disk",
            Self::Survivors => "intake-from-survivors",
        }
    }
}

impl Recovery {
    pub fn after(start: Start) -> Option<Self> {
        if start == Start::Fresh {
            return None;
        }
        Some(Self {
            start,
            are_disks_lost: false,
            heard: BTreeMap::new(),
            tick: 0,
        })
    }

    fn take_word(&mut self, word: Word) {
        match word {
            // No word makes up for what a disk is known to lack.
            Word::Current if self.start == Start::Rebuilding => {}
            Word::Current => self.start = Start::Current,
            Word::Lost => self.are_disks_lost = true,
        }
    }

    pub fn peers_heard(&self) -> usize {
        self.heard.len()
    }
}

impl Intake {
    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// The administrator's word at which recovery would end, once it has stood still for a while.
    pub fn awaited_word(&self, ledger: &Ledger) -> Option<Word> {
        let recovery = self.recovery.as_ref()?;
        if self.ticks < PLEA_TICKS {
            return None;
        }
        let reported = self.reported_books(recovery);
        let would_end = |it: &Recovery| self.find_snapshot(it, &reported, ledger).is_some();
        if would_end(recovery) {
            return None;
        }
        [Word::Current, Word::Lost].into_iter().find(|&word| {
            let mut vouched = recovery.clone();
            vouched.take_word(word);
            would_end(&vouched)
        })
    }

    /// Takes the administrator's word, if that is what we wait for.
    pub fn vouch(&mut self, word: Word, ledger: &Ledger) {
        if self.awaited_word(ledger) == Some(word)
            && let Some(recovery) = &mut self.recovery
        {
            recovery.take_word(word);
            self.advance(ledger);
        }
    }

    /// Whether the disk is still known to lack something.
    pub fn is_rebuilding(&self) -> bool {
        let recovery = self.recovery.as_ref();
        recovery.is_some_and(|recovery| recovery.start == Start::Rebuilding)
    }

    /// We have all that earlier incarnations left, so we stand where any restarted worker does.
    pub(crate) fn end_rebuilding(&mut self, start: Start) {
        if let Some(recovery) = &mut self.recovery {
            recovery.start = start;
        }
    }

    pub(crate) fn ask_for_reports(&mut self, ledger: &Ledger) {
        if let Some(recovery) = &mut self.recovery {
            recovery.tick += 1;
        }
        let Some(recovery) = &self.recovery else {
            return;
        };
        let tick = recovery.tick;
        // A new schedule can open a peer again.
        let awaits_open_peers = self.may_have_missed_the_close(recovery, ledger);
        let is_wanted = |peer: &OperatorId| {
            let incarnation = self.book_of(*peer, ledger).incarnation;
            recovery.heard.get(peer).is_none_or(|heard| {
                heard.report.is_behind()
                    || heard.report.my_incarnation != incarnation
                    || (heard.report.closed && awaits_open_peers)
            })
        };
        for peer in self.peers(ledger).filter(is_wanted).collect::<Vec<_>>() {
            self.send(
                peer,
                IntakeMessage::WantReport {
                    incarnation: self.seat.incarnation,
                    tick,
                },
            );
        }
    }

    /// Answers only once the log has shown us the asker's new incarnation, which all our later
    /// receipts then show.
    pub(crate) fn serve_report(
        &mut self,
        to: OperatorId,
        incarnation: Incarnation,
        asked_tick: u64,
        ledger: &Ledger,
    ) {
        let book = self.book_of(to, ledger);
        if book.incarnation != incarnation {
            return;
        }
        let start = self.recovery.as_ref().map(|recovery| recovery.start);
        let report = BookReport {
            your_incarnation: incarnation,
            asked_tick,
            my_incarnation: self.seat.incarnation,
            my_sheets: self.book.len() as u32,
            rebuilding: start == Some(Start::Rebuilding),
            recovering: self.is_recovering(),
            your_sheets: self.copies.sheets_before(book),
            closed: self.sealing.closed,
        };
        // The report counts sheets that may not be synced yet, so it waits for their commit.
        self.next_commit
            .effects
            .push(Effect::ToPeer(to, IntakeMessage::Report(report)));
    }

    pub(crate) fn take_report(&mut self, from: OperatorId, report: BookReport, ledger: &Ledger) {
        let book = self.book_of(from, ledger);
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        if report.your_incarnation != self.seat.incarnation
            || report.my_incarnation != book.incarnation
        {
            return;
        }
        let mut first_tick = recovery.tick;
        match recovery.heard.get(&from) {
            None => {}
            Some(earlier) if earlier.report.my_incarnation != report.my_incarnation => {}
            // The network has reordered two answers.
            Some(earlier) if earlier.report.asked_tick > report.asked_tick => return,
            Some(earlier) => first_tick = earlier.first_tick,
        }
        let earlier = recovery.heard.insert(from, Heard { report, first_tick });
        self.copies.expect(book, report.my_sheets);
        // The first collect is complete, so the second can begin.
        if earlier.is_none() && recovery.heard.len() + 1 == ledger.roster().committee().size() {
            self.ask_for_reports(ledger);
        }
    }

    pub(crate) fn finish_recovery(&mut self, ledger: &Ledger) {
        let Some(recovery) = &self.recovery else {
            return;
        };
        // We may have acked these books, and the others count on us to have them.
        if self.sealed_books(ledger).is_none() {
            return;
        }
        if self.may_have_missed_the_close(recovery, ledger) {
            return;
        }
        let reported = self.reported_books(recovery);
        let Some((grounds, counted)) = self.find_snapshot(recovery, &reported, ledger) else {
            return;
        };
        let whole_books = counted.iter().filter(|report| !report.rebuilding).count();
        let has_heard_everyone = whole_books + 1 == ledger.roster().committee().size();
        let mut books_with = vec![0u8; self.store.sheets().len()];
        for &index in reported.iter().flat_map(|book| book.indexes) {
            books_with[index as usize] = books_with[index as usize].saturating_add(1);
        }
        let may_wait =
            self.ticks < LAST_PEER_TICKS && !has_heard_everyone && !self.is_agreed(ledger);
        if may_wait && self.would_overrun_a_quota(&books_with, ledger) {
            return;
        }
        tracing::info!(path = grounds.path(), shard = %self.seat.shard, "recovered a shard's intake");

        // Two of a saved sheet's other signers are honest, but we may not have heard from both.
        let books_if_saved = if has_heard_everyone { 2 } else { 1 };
        for &index in self.copies.all().flat_map(|copy| &copy.indexes) {
            let sheet = self.store.at(index);
            // No quota may keep out a sheet that has five receipts.
            let may_be_saved = books_with[index as usize] >= books_if_saved;
            let is_wanted = may_be_saved
                || self
                    .book
                    .usage
                    .has_room(sheet.summary(), Allowance::RECEIPTS, ledger);
            if is_wanted && !self.book.members.contains(index) {
                self.book.push(index, &self.store);
            }
        }
        self.stalled_ticks = 0;
        self.copies.journal(&mut self.next_commit);
        self.next_commit.effects.push(Effect::Recovered);
        self.recovery = None;
    }

    /// Without a clock, only the peers can tell us that the window was closed while we were away. If
    /// we took bids then, operators that restart in turn could make up the quorum of a roll call.
    ///
    /// To wait costs no bid, since none is saved unless a quorum is open. And if t + 1 peers have
    /// really closed, their seals close us too.
    fn may_have_missed_the_close(&self, recovery: &Recovery, ledger: &Ledger) -> bool {
        if self.outages.has_clock() || self.sealing.closed || self.is_agreed(ledger) {
            return false;
        }
        let open_peers = recovery.heard.values().filter(|it| !it.report.closed);
        open_peers.count() + 1 < ledger.roster().committee().quorum()
    }

    fn reported_books<'a>(&'a self, recovery: &'a Recovery) -> Vec<ReportedBook<'a>> {
        let mut books = Vec::new();
        for (&author, heard) in &recovery.heard {
            let BookReport {
                my_incarnation,
                my_sheets,
                ..
            } = heard.report;
            let book = BookName {
                author,
                incarnation: my_incarnation,
            };
            if let Some(copy) = self.copies.get(book)
                && copy.holds(my_sheets)
            {
                books.push(ReportedBook {
                    author,
                    heard,
                    indexes: &copy.indexes[..my_sheets as usize],
                });
            }
        }
        books
    }

    /// Looks for reports that were all true at one moment, and that together are enough to go on.
    fn find_snapshot(
        &self,
        recovery: &Recovery,
        reported: &[ReportedBook],
        ledger: &Ledger,
    ) -> Option<(Grounds, Vec<BookReport>)> {
        // If some reports share a moment, the one at which the last of them was first heard is such
        // a moment.
        let first_ticks = reported.iter().map(|book| book.heard.first_tick);
        for moment in first_ticks.chain([recovery.tick]) {
            let true_then = reported.iter().filter(|book| book.heard.is_true_at(moment));
            let reports: Vec<BookReport> = true_then.map(|book| book.heard.report).collect();
            if let Some(grounds) = self.grounds_to_go_on(recovery, &reports, ledger) {
                return Some((grounds, reports));
            }
        }
        let has_heard_survivors = self.has_heard_survivors(recovery, reported, ledger);
        has_heard_survivors.then(|| (Grounds::Survivors, Vec::new()))
    }

    fn has_heard_survivors(
        &self,
        recovery: &Recovery,
        reported: &[ReportedBook],
        ledger: &Ledger,
    ) -> bool {
        let IntakeContext {
            shard,
            me,
            incarnation,
            ..
        } = self.seat;
        let Some(survivors) = ledger.survivors_for(Scope::of(shard), me, incarnation) else {
            return false;
        };
        let is_rebuilding = |survivor: &OperatorId| {
            if *survivor == me {
                return Some(recovery.start == Start::Rebuilding);
            }
            let book = reported.iter().find(|it| it.author == *survivor)?;
            Some(book.heard.report.rebuilding)
        };
        // Any one of them may be the only honest holder of a sheet.
        let Some(answers) = survivors
            .iter()
            .map(is_rebuilding)
            .collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        // One whose worker's disk is lost or old is a fault too, and a fifth may have taken a saved sheet.
        let committee = ledger.roster().committee();
        answers.iter().filter(|it| !**it).count() > committee.size() - committee.quorum()
    }

    /// Whether some party would be over its quota if we took every sheet that is in any reported
    /// book.
    fn would_overrun_a_quota(&self, books_with: &[u8], ledger: &Ledger) -> bool {
        let mut usage = self.book.usage.clone();
        for (index, sheet) in (0..).zip(self.store.sheets()) {
            if books_with[index as usize] == 0 || self.book.members.contains(index) {
                continue;
            }
            if !usage.has_room(sheet.summary(), Allowance::RECEIPTS, ledger) {
                return true;
            }
            usage.add(sheet.summary());
        }
        false
    }

    fn grounds_to_go_on(
        &self,
        recovery: &Recovery,
        reports: &[BookReport],
        ledger: &Ledger,
    ) -> Option<Grounds> {
        let committee = ledger.roster().committee();
        let whole = reports.iter().filter(|report| !report.rebuilding).count();
        let has_heard_everyone = reports.len() + 1 == committee.size();
        let caught_up = reports.iter().filter(|report| !report.is_behind()).count();

        let could_go_on = !self.is_disk_old(recovery, ledger) && whole + 1 >= committee.quorum();
        // Empty disks must not outvote missing ones, which may only have failed to mount.
        let rebuilding = reports.len() - whole;
        let are_enough_whole = rebuilding <= committee.faults() || recovery.are_disks_lost;

        if self.is_agreed(ledger) {
            Some(Grounds::Seals)
        } else if caught_up >= committee.quorum() {
            Some(Grounds::Quorum)
        } else if has_heard_everyone && are_enough_whole {
            Some(Grounds::Everyone)
        } else if could_go_on && recovery.start == Start::Current {
            Some(Grounds::CurrentDisk)
        } else {
            None
        }
    }

    /// Pages are not signed, so this is hearsay. If one peer's word did, two cheaters could keep us
    /// out for good.
    fn is_disk_old(&self, recovery: &Recovery, ledger: &Ledger) -> bool {
        let knows_more = |heard: &&Heard| heard.report.your_sheets as usize > self.book.len();
        let accusers = recovery.heard.values().filter(knows_more).count();
        accusers >= ledger.roster().committee().one_honest()
    }
}
