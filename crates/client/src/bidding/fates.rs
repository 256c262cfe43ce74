//! Counting receipts and refusals: rule R5 of `docs/protocol/inputs.md`.
//!
//! A sheet is *saved* once five receipts stand together. It is *refused* once t + 1 operators give a reason
//! that can never pass, so that one of them is honest. No timeout decides either. If we have chosen its
//! versions, its fate also waits until `rivals` has told whether another process may outrank it.

use super::{
    context::{Context, Effect},
    merging::is_mergeable,
    receipt_room::ReceiptRoom,
    records::JournalRecord,
    rekeying::is_rekeyable,
    resends::{Position, Repeat, Resends},
};
use crate::{
    observer::Event,
    sheet::{Fate, Origin, Progress, SheetWithValues, Verdict},
};
use bulkhead_primitives::{Committee, Instant, OperatorId, Time, Window};
use bulkhead_protocol::{
    incarnation::{KnownIncarnations, Scope},
    receipt::{Basis, Receipt, ReceiptTally},
    sheet::{Refusal, SheetId},
    versions::Mark,
};
use std::{collections::BTreeMap, mem, sync::Arc};

/// How many of one operator's receipts for a sheet are checked, until it is sent that sheet again. An
/// honest operator answers each sending once.
const RECEIPT_CHECKS_MAX: u8 = 4;

#[derive(Default, Clone)]
pub(super) struct Fates {
    known: BTreeMap<SheetId, Known>,
    pending: BTreeMap<Position, Pending>,
    /// How many sheets are pending in each window.
    pending_in: BTreeMap<Window, usize>,
    last_position: Position,
    /// The sheets that were signed beside withdrawals and never sent, each with its round.
    withheld: BTreeMap<SheetId, (u64, Verdict)>,
    pub resends: Resends,
    /// By round.
    receipt_rooms: BTreeMap<u64, ReceiptRoom>,
    /// Every receipt shows the announcements of all operators that have ever restarted. Each count begins
    /// with those that have been checked before.
    incarnations: BTreeMap<Scope, KnownIncarnations>,
    milestones: Vec<(Milestone, SheetId, Window)>,
}

#[derive(Clone)]
struct Known {
    sheet: Arc<SheetWithValues>,
    position: Position,
    verdict: Option<Verdict>,
}

#[derive(Clone)]
struct Pending {
    sheet: Arc<SheetWithValues>,
    is_sent: bool,
    tally: ReceiptTally,
    /// Its fate once a quorum has signed for it. `None` while we look for rivals.
    prospect: Option<Fate>,
    /// See [`RECEIPT_CHECKS_MAX`].
    checks: BTreeMap<OperatorId, u8>,
    refusals: BTreeMap<OperatorId, Refusal>,
    /// Why t + 1 operators would not receipt it while its window was open.
    objected: Option<Refusal>,
    /// It is refused, which is told only once another part has looked for a sheet that stands in for it.
    is_refusal_kept_back: bool,
    /// A later parting sheet says all that it does, so it is sent again only for its verdict.
    is_shelved: bool,
}

/// What the other parts must know of a sheet's progress.
#[derive(Clone, Copy)]
pub(super) enum Milestone {
    /// An operator says that it has no room for a withdrawal. `is_sure` once t + 1 do.
    LacksRoom {
        is_sure: bool,
    },
    /// It lacks only its prospect.
    Receipted,
    /// Party seals have struck it, and it is to be signed under the next key.
    KeyReplaced,
    /// An operator holds this parting sheet with its sightings, or never will.
    Held,
    /// It withdraws, has found no room, and is not in the agreed set.
    LeftOut,
    Settled,
}

impl Pending {
    /// A reason of the kind that `counts`, which so many operators give that one of them is honest.
    fn objection(&self, one_honest: usize, counts: impl Fn(Refusal) -> bool) -> Option<Refusal> {
        let is_repeated =
            |reason| self.refusals.values().filter(|it| **it == reason).count() >= one_honest;
        let mut reasons = self.refusals.values().copied();
        reasons.find(|reason| counts(*reason) && is_repeated(*reason))
    }

    /// Whether it is worth sending to this operator.
    fn lacks(&self, operator: OperatorId) -> bool {
        self.is_sent && !self.is_refusal_kept_back && !self.tally.counts(operator)
    }
}

impl Fates {
    /// False if the sheet is known already.
    pub fn track(&mut self, sheet: &Arc<SheetWithValues>) -> bool {
        if self.known.contains_key(&sheet.id) {
            return false;
        }
        self.last_position += 1;
        let known = Known {
            sheet: sheet.clone(),
            position: self.last_position,
            verdict: None,
        };
        self.known.insert(sheet.id, known);
        *self.pending_in.entry(sheet.window()).or_default() += 1;
        self.receipt_rooms
            .entry(sheet.window().round)
            .or_default()
            .add_sheet();
        let prospect = match sheet.origin {
            Origin::Chosen(_) | Origin::ChosenUnread(_) => None,
            Origin::Given | Origin::TakenBack => Some(Fate::Saved),
        };
        let pending = Pending {
            sheet: sheet.clone(),
            is_sent: false,
            tally: ReceiptTally::default(),
            prospect,
            checks: BTreeMap::new(),
            refusals: BTreeMap::new(),
            objected: None,
            is_refusal_kept_back: false,
            is_shelved: false,
        };
        self.pending.insert(self.last_position, pending);
        true
    }

    /// Takes up what a journal says of a sheet that is tracked.
    pub fn recall(&mut self, record: &JournalRecord, now: Time) {
        match record {
            JournalRecord::Fate(id, fate) => {
                self.remove_pending(
                    id,
                    Verdict {
                        fate: *fate,
                        at: now,
                    },
                );
            }
            JournalRecord::Objection(id, reason) => {
                if let Some((_, pending)) = self.pending_mut(id) {
                    pending.objected = Some(*reason);
                }
            }
            JournalRecord::Withheld(round, id, reason) => {
                let fate = Fate::Refused(*reason);
                self.withheld
                    .insert(*id, (*round, Verdict { fate, at: now }));
            }
            JournalRecord::Receipt(receipt) => {
                let round = receipt.promise.statement.shard.window.round;
                self.receipt_rooms.entry(round).or_default().take(receipt);
            }
            _ => {}
        }
    }

    fn pending_mut(&mut self, id: &SheetId) -> Option<(Position, &mut Pending)> {
        let position = self.known.get(id)?.position;
        Some((position, self.pending.get_mut(&position)?))
    }

    /// For a sheet that is durable, and now goes to every operator.
    pub fn note_sent(&mut self, sheet: &SheetWithValues, context: &Context) {
        let scope = Scope::of(sheet.sheet.header.shard);
        let tally = ReceiptTally::knowing(self.incarnations.entry(scope).or_default());
        let Some((position, pending)) = self.pending_mut(&sheet.id) else {
            return;
        };
        pending.is_sent = true;
        pending.tally = tally;
        for operator in context.me.roster.committee().operators() {
            self.resends
                .note_sent((sheet.window(), operator), position, context);
        }
    }

    /// A new parting sheet is about to be sent in the window.
    pub fn shelve_parting_sheets(&mut self, window: Window, mark: Mark) {
        let is_own_parting = |it: &&mut Pending| {
            let number = it.sheet.sheet.header.series().parting;
            it.sheet.window() == window && number.is_some_and(|it| it.process == mark)
        };
        for pending in self.pending.values_mut().filter(is_own_parting) {
            pending.is_shelved = true;
        }
    }

    /// Sends an operator all that it lacks in these windows, as if for the first time.
    pub fn send_afresh(
        &mut self,
        operator: OperatorId,
        is_wanted: impl Fn(Window) -> bool,
        context: &mut Context,
    ) {
        self.resends
            .clear(|window, to| to == operator && is_wanted(window));
        let mut positions = Vec::new();
        for (position, pending) in &self.pending {
            let window = pending.sheet.window();
            if is_wanted(window) && pending.lacks(operator) {
                self.resends
                    .note_sent((window, operator), *position, context);
                positions.push(*position);
            }
        }
        self.resend(operator, positions, context);
    }

    pub fn resend_due(&mut self, context: &mut Context) {
        let is_pending = |position: &Position| self.pending.contains_key(position);
        for (operator, positions) in self.resends.take_due(is_pending, context) {
            if self.resend(operator, positions, context) {
                context.effects.push(Effect::Overdue(operator));
            }
        }
    }

    /// False if there was nothing to send.
    fn resend(
        &mut self,
        operator: OperatorId,
        positions: impl IntoIterator<Item = Position>,
        context: &mut Context,
    ) -> bool {
        let mut sheets = Vec::new();
        for position in positions {
            if let Some(pending) = self.pending.get_mut(&position)
                && pending.lacks(operator)
                && !pending.is_shelved
            {
                pending.checks.remove(&operator);
                sheets.push(pending.sheet.clone());
            }
        }
        if sheets.is_empty() {
            return false;
        }
        context.effects.push(Effect::Resend(operator, sheets));
        true
    }

    /// The windows up to this one are agreed. An operator that has turned a sheet away for now has forgotten
    /// it, and gives its last word only when it is asked again.
    pub fn ask_for_verdicts(&mut self, agreed: Window, context: &Context) {
        for (position, pending) in &mut self.pending {
            let window = pending.sheet.window();
            if window <= agreed && mem::take(&mut pending.is_shelved) {
                for operator in context.me.roster.committee().operators() {
                    self.resends.hurry((window, operator), *position, context);
                }
            }
            for (operator, reason) in &pending.refusals {
                if window <= agreed && !reason.is_final() {
                    self.resends.hurry((window, *operator), *position, context);
                }
            }
        }
    }

    /// A signature is checked only if it would add to some sheet's count, so most sheets cost five checks.
    pub fn hear_receipt(
        &mut self,
        operator: OperatorId,
        receipt: Arc<Receipt>,
        context: &mut Context,
    ) {
        let needy = self.needing(operator, &receipt);
        // A receipt counts for its sender, so a cheater must not pass on another's as its own.
        let is_valid = || {
            let me = &context.me;
            receipt.promise.signer == operator
                && receipt.is_covered()
                && me.checked.verify(&receipt.promise, &me.roster)
        };
        let valid = (!needy.is_empty()).then(is_valid);
        context.report(Event::Receipt {
            operator,
            receipt: receipt.clone(),
            valid,
        });
        if valid == Some(true) {
            let promise = &receipt.promise.statement;
            let round = promise.shard.window.round;
            // One that does not fit counts all the same.
            if self.receipt_rooms.entry(round).or_default().take(&receipt) {
                context.append(round, JournalRecord::Receipt(receipt.clone()));
            }
            if let Basis::Book { seen, .. } = &promise.basis {
                let scope = Scope::of(promise.shard);
                self.incarnations
                    .entry(scope)
                    .or_default()
                    .hear(seen, scope, &context.me.roster);
            }
            for position in needy {
                self.count(position, &receipt, context);
            }
        }

        let mut voided_by = None;
        for (_, id) in &receipt.sheets {
            let Some(Known {
                sheet, position, ..
            }) = self.known.get(id)
            else {
                continue;
            };
            let lacking = self
                .pending
                .get(position)
                .filter(|pending| pending.lacks(operator));
            voided_by = voided_by.or(lacking.and_then(|pending| pending.tally.voided_by(operator)));
            let repeat = match (lacking, valid) {
                (None, _) => Repeat::Never,
                (Some(_), Some(true)) => Repeat::Soon,
                (Some(_), _) => Repeat::Slowly,
            };
            self.resends
                .note_answer((sheet.window(), operator), *position, repeat, context);
        }
        if valid == Some(true) {
            context.show_to_its_signer(voided_by);
        }
    }

    /// The sheets for which this receipt is worth a check.
    fn needing(&mut self, operator: OperatorId, receipt: &Receipt) -> Vec<Position> {
        let mut needy = Vec::new();
        for (_, id) in &receipt.sheets {
            // A promise about one shard says nothing of a sheet in another.
            if let Some((position, pending)) = self.pending_mut(id)
                && pending.sheet.sheet.header.shard == receipt.promise.statement.shard
                && pending.lacks(operator)
            {
                let checks = pending.checks.entry(operator).or_default();
                if *checks < RECEIPT_CHECKS_MAX {
                    *checks += 1;
                    needy.push(position);
                }
            }
        }
        needy
    }

    /// The receipt has been checked.
    fn count(&mut self, position: Position, receipt: &Receipt, context: &mut Context) {
        let Some(pending) = self.pending.get_mut(&position) else {
            return;
        };
        let roster = &context.me.roster;
        let signer = receipt.promise.signer;
        let before = pending.tally.count();
        pending.tally.add(&receipt.promise, roster);
        pending.refusals.remove(&signer);
        if pending.tally.count() <= before {
            tracing::debug!(
                path = "receipt-superseded",
                "asking again for a receipt of an earlier incarnation"
            );
        }
        let has_voided_others =
            pending.tally.count() < before + usize::from(pending.tally.counts(signer));
        for other in roster.committee().operators() {
            if has_voided_others && pending.tally.voided_by(other).is_some() {
                self.resends
                    .hurry((pending.sheet.window(), other), position, context);
            }
        }
        self.settle_if_saved(position, context);
    }

    pub fn set_prospect(&mut self, id: &SheetId, prospect: Fate, context: &mut Context) {
        if let Some((position, pending)) = self.pending_mut(id) {
            pending.prospect = Some(prospect);
            self.settle_if_saved(position, context);
        }
    }

    fn settle_if_saved(&mut self, position: Position, context: &mut Context) {
        let pending = &self.pending[&position];
        if !pending.tally.is_saved(&context.me.roster) {
            return;
        }
        let id = pending.sheet.id;
        match pending.prospect {
            Some(fate) => self.settle(&id, fate, context),
            None => self
                .milestones
                .push((Milestone::Receipted, id, pending.sheet.window())),
        }
    }

    pub fn hear_refusal(
        &mut self,
        operator: OperatorId,
        id: &SheetId,
        reason: Refusal,
        context: &mut Context,
    ) {
        let Some(Known {
            sheet, position, ..
        }) = self.known.get(id)
        else {
            return;
        };
        let window = sheet.window();
        let pending = self
            .pending
            .get_mut(position)
            .filter(|pending| pending.is_sent && !pending.is_refusal_kept_back);
        let is_lacking = pending
            .as_ref()
            .is_some_and(|pending| pending.lacks(operator));
        let repeat = match reason {
            // It must not become the sheet that the others wait for, nor does this show the operator to be ready.
            Refusal::NotReady if !is_lacking => None,
            Refusal::NotReady => Some(Repeat::WhenReady),
            _ if !is_lacking => Some(Repeat::Never),
            _ if reason.may_pass() => Some(Repeat::Soon),
            _ => Some(Repeat::Slowly),
        };
        if let Some(repeat) = repeat {
            self.resends
                .note_answer((window, operator), *position, repeat, context);
        }

        let Some(pending) = pending else {
            return;
        };
        let one_honest = context.me.roster.committee().one_honest();
        pending.refusals.insert(operator, reason);
        if pending.objected.is_none()
            && let Some(objection) = pending.objection(one_honest, Refusal::is_objection)
        {
            pending.objected = Some(objection);
            context.append(window.round, JournalRecord::Objection(*id, objection));
            context.effects.push(Effect::Objected(*id));
        }
        let lacks_room = |it| matches!(it, Refusal::OverWithdrawalQuota(_));
        if lacks_room(reason) && pending.sheet.sheet.header.only_withdraws() {
            let objectors = pending.refusals.values().filter(|it| lacks_room(**it));
            let is_sure = objectors.count() >= one_honest;
            self.milestones
                .push((Milestone::LacksRoom { is_sure }, *id, window));
        }
        if is_last_word_on_holding(reason) && pending.sheet.sheet.header.series().parting.is_some()
        {
            self.milestones.push((Milestone::Held, *id, window));
        }
        // Fewer than t + 1 could all be cheaters, who would then talk us out of a good bid.
        match pending.objection(one_honest, Refusal::is_final) {
            Some(Refusal::Forgotten) => self.settle(id, Fate::Forgotten, context),
            Some(Refusal::Revoked) if is_rekeyable(&pending.sheet, &context.me) => {
                pending.is_refusal_kept_back = true;
                self.milestones.push((Milestone::KeyReplaced, *id, window));
            }
            Some(Refusal::Late)
                if is_mergeable(&pending.sheet, context)
                    && (pending.objected.is_some_and(lacks_room)
                        || pending.sheet.sheet.header.series().is_last_resort) =>
            {
                pending.is_refusal_kept_back = true;
                self.milestones.push((Milestone::LeftOut, *id, window));
            }
            Some(reason) => self.settle(id, Fate::Refused(reason), context),
            None => {}
        }
    }

    pub fn settle(&mut self, id: &SheetId, fate: Fate, context: &mut Context) {
        let Some((position, pending)) = self.pending_mut(id) else {
            return;
        };
        // After the close, operators say only that a sheet is not in the agreed set. This one came in time.
        let fate = match (fate, pending.objected) {
            (Fate::Refused(Refusal::Late), Some(objection)) => Fate::Refused(objection),
            _ => fate,
        };
        let sheet = pending.sheet.clone();
        self.resends.note_settled(sheet.window(), position, context);
        self.remove_pending(
            id,
            Verdict {
                fate,
                at: context.wall_clock,
            },
        );
        context.append(sheet.window().round, JournalRecord::Fate(*id, fate));
        context.report(Event::Settled { sheet, fate });
    }

    fn remove_pending(&mut self, id: &SheetId, verdict: Verdict) {
        let Some(known) = self.known.get_mut(id).filter(|it| it.verdict.is_none()) else {
            return;
        };
        known.verdict = Some(verdict);
        self.pending.remove(&known.position);
        let window = known.sheet.window();
        self.milestones.push((Milestone::Settled, *id, window));
        let left = self.pending_in.entry(window).or_default();
        *left -= 1;
        if *left == 0 {
            self.pending_in.remove(&window);
            self.resends.clear(|of, _| of == window);
        }
    }

    pub fn take_milestones(&mut self) -> Vec<(Milestone, SheetId, Window)> {
        mem::take(&mut self.milestones)
    }

    pub fn forget_before(&mut self, round: u64) {
        // A sheet that is still pending keeps its round's room, and its round's settled sheets, which its
        // check would otherwise take for a rival's.
        let pending = self.pending_in.keys().map(|window| window.round);
        let first_kept = pending.fold(round, u64::min);
        self.receipt_rooms = self.receipt_rooms.split_off(&first_kept);
        self.known
            .retain(|_, known| known.sheet.window().round >= first_kept);
        self.withheld.retain(|_, (round, _)| *round >= first_kept);
    }

    pub fn incarnations(&self) -> &BTreeMap<Scope, KnownIncarnations> {
        &self.incarnations
    }

    pub fn sheet(&self, id: &SheetId) -> Option<&Arc<SheetWithValues>> {
        Some(&self.known.get(id)?.sheet)
    }

    pub fn sheets_in(&self, window: Window) -> impl Iterator<Item = &Arc<SheetWithValues>> {
        let sheets = self.known.values().map(|it| &it.sheet);
        sheets.filter(move |it| it.window() == window)
    }

    pub fn pending_in(&self, window: Window) -> usize {
        self.pending_in.get(&window).copied().unwrap_or(0)
    }

    /// Whether the sheet was signed on this folder.
    pub fn is_ours(&self, id: &SheetId) -> bool {
        self.known
            .get(id)
            .is_some_and(|known| known.sheet.origin != Origin::TakenBack)
    }

    pub fn status(&self, id: &SheetId) -> Status {
        match self.known.get(id) {
            None => match self.withheld.get(id) {
                Some((_, verdict)) => Status::Settled(*verdict),
                None => Status::Unknown,
            },
            Some(Known {
                verdict: Some(verdict),
                ..
            }) => Status::Settled(*verdict),
            Some(known) if self.pending[&known.position].is_sent => Status::Sent,
            Some(_) => Status::Unsent,
        }
    }

    pub fn outlook(&self, id: &SheetId) -> Outlook {
        let Some(known) = self.known.get(id) else {
            return Outlook::Open;
        };
        match known.verdict.map(|it| it.fate) {
            Some(Fate::Saved | Fate::Contested) => Outlook::Counts,
            Some(Fate::Refused(_) | Fate::Forgotten) => Outlook::Fails,
            None if self.pending[&known.position].objected.is_some() => Outlook::Fails,
            None => Outlook::Open,
        }
    }

    /// What has become of a parting sheet.
    pub fn holding(&self, id: &SheetId, committee: Committee) -> Holding {
        let known = self.known.get(id);
        let Some(pending) = known.and_then(|it| self.pending.get(&it.position)) else {
            return Holding::Answered;
        };
        let lacks_room = |it| matches!(it, Refusal::OverWithdrawalQuota(_));
        let reasons = pending.refusals.values();
        let answers = reasons.filter(|it| is_last_word_on_holding(**it)).count();
        if pending
            .objection(committee.one_honest(), lacks_room)
            .is_some()
        {
            Holding::TooLong
        } else if answers + pending.tally.count() >= committee.quorum() {
            Holding::Answered
        } else {
            Holding::Awaited
        }
    }

    /// The fate that a pending sheet would have with a quorum's receipts, if that is known.
    pub fn prospect(&self, id: &SheetId) -> Option<Fate> {
        self.pending.get(&self.known.get(id)?.position)?.prospect
    }

    /// An objection to a pending sheet that the client can do nothing about. It merges a withdrawal, and signs under
    /// the next key what a former one gets no receipts for.
    pub fn lack_of_room(&self, id: &SheetId) -> Option<Refusal> {
        let pending = self.pending.get(&self.known.get(id)?.position)?;
        let withdraws = pending.sheet.sheet.header.only_withdraws();
        (pending.objected).filter(|it| !withdraws && *it != Refusal::NoMoreReceipts)
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn next_due(&self) -> Instant {
        self.resends.next_due()
    }

    pub fn progress(&self, round: u64, committee: Committee) -> Vec<Progress> {
        let of_round = self
            .known
            .values()
            .filter(|it| it.sheet.window().round == round);
        let progress = |known: &Known| {
            let fate = known.verdict.map(|verdict| verdict.fate);
            let pending = self.pending.get(&known.position);
            let receipts = match (pending, fate) {
                (Some(pending), _) => pending.tally.count().min(committee.quorum()),
                // A settled sheet's tally is not kept.
                (None, Some(Fate::Saved | Fate::Contested)) => committee.quorum(),
                (None, _) => 0,
            };
            let objection = |it: &Pending| {
                let heard = it.objection(committee.one_honest(), |_| true);
                it.objected.or(heard).filter(|_| !it.is_refusal_kept_back)
            };
            Progress {
                sheet: known.sheet.clone(),
                receipts,
                objection: pending.and_then(objection),
                fate,
                is_replaced: false,
            }
        };
        of_round.map(progress).collect()
    }
}

fn is_last_word_on_holding(reason: Refusal) -> bool {
    !reason.may_pass() && reason != Refusal::Held { is_sighted: false }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Holding {
    Awaited,
    /// A quorum has said whether it holds the sheet with its sightings. Honest operators do, unless the party has no room.
    Answered,
    /// It has more rows than the operators allow.
    TooLong,
}

/// What a sheet is likely to come to, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outlook {
    Counts,
    Open,
    /// It is refused, or the operators object to it.
    Fails,
}

/// How far a sheet is known to have come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Status {
    Unknown,
    /// It is not durable yet.
    Unsent,
    Sent,
    Settled(Verdict),
}
