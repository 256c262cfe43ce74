//! One request to sign, from its drafts to sheets that are on their way: rules R1, V7, D7 and Q1 of
//! `docs/protocol/inputs.md`.

use super::{
    context::{CallId, Context, Outcome, Rejection},
    names::{NameMark, NamedRequest, Names, Naming, OrdersBySheet, SentTerms, Versioned},
    outgoing::Outgoing,
    ranges::Ranges,
    records::{JournalRecord, Rivalry},
    register::{Register, Signed},
    signing::{
        bids::{self, BidDraft},
        postings::{self, PostDraft},
        signer::{Signer, Signing, WindowKeys},
        terms,
        withdrawals::{self, Notice},
    },
    spending::Expense,
};
use crate::sheet::{Origin, Subject};
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{limits::Quota, versions};
use std::{collections::BTreeSet, sync::Arc};

/// To draft or sign more orders than this is heavy work.
pub(crate) const LIGHT_ORDERS: usize = 256;

pub(crate) struct Submission {
    /// That of the bids or the postings.
    pub window: Window,
    /// The version that its content was made for.
    pub rule: Arc<crate::rule_versions::Rule>,
    /// That of the window's round.
    pub strict_quota: Option<Quota>,
    pub naming: Option<Naming>,
    /// For the salt of its sheets.
    pub mark: Option<NameMark>,
    /// This call and all later ones were made after the request had begun.
    pub first_call: Option<CallId>,
    /// Only for standing bids: the earlier sheets of theirs that stay.
    pub kept_serials: Option<Vec<u64>>,
    pub content: Content,
}

pub(crate) enum Content {
    Bids(WindowKeys, Vec<BidDraft>),
    /// None of them has terms.
    Postings(SeedEpoch, Vec<PostDraft>),
    /// Only the terms are signed, for the round in which the auctions run.
    Terms {
        keys: WindowKeys,
        strict_quota: Option<Quota>,
        posts: Vec<PostDraft>,
    },
    /// Postings whose terms are saved.
    AfterTerms(SeedEpoch, Arc<SentTerms>),
    Notice(SeedEpoch, Notice),
}

/// Why nothing has been sent.
pub(super) enum Obstacle {
    Rejected(Rejection),
    /// These orders take rows that we have not drawn. They can be signed once we have.
    Undrawn(Window, Box<Expense>, Vec<usize>),
}

impl From<Rejection> for Obstacle {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl Submission {
    /// Whether we choose some version, or the caller has given one that could lie above a range.
    pub(super) fn needs_range(&self) -> bool {
        match &self.content {
            Content::Bids(..) if self.kept_serials.is_some() => true,
            Content::Notice(_, notice) => matches!(notice, Notice::Floor),
            Content::Bids(_, drafts) => drafts
                .iter()
                .any(|it| it.needs_version || it.bid.version > versions::RANGE),
            Content::Postings(_, posts) | Content::Terms { posts, .. } => {
                posts.iter().any(|post| post.version.is_none())
            }
            Content::AfterTerms(..) => false,
        }
    }

    pub fn is_heavy(&self) -> bool {
        matches!(&self.content, Content::Bids(_, drafts) if drafts.len() > LIGHT_ORDERS)
    }

    /// That of the first request of its name, if this is a repeat.
    pub(super) fn earlier_outcome(
        &self,
        register: &mut Register,
        context: &mut Context,
    ) -> Result<Option<Outcome>, Rejection> {
        let names = &register.names;
        let Some(naming) = self.naming else {
            return Ok(None);
        };
        if let Some(first) = names.get(self.window.round, naming.name) {
            if !naming.can_repeat(first) {
                return Err(Rejection::NameTaken);
            }
            return Ok(Some(Outcome {
                orders_by_sheet: first.orders_by_sheet.clone(),
                is_repeat: true,
                sent_terms: None,
            }));
        }
        if matches!(self.content, Content::AfterTerms(..)) {
            return Ok(None);
        }
        let me = context.me.clone();
        let mut keys = [&me.key].into_iter().chain(me.former_secrets.iter().rev());
        if let Some(orders_by_sheet) =
            keys.find_map(|key| self.signed_elsewhere(register, NameMark::new(naming, key)))
        {
            let signing = Signing {
                fresh: Vec::new(),
                orders_by_sheet: orders_by_sheet.clone(),
            };
            if let Some(record) = self.keep_name(&signing, None, &mut register.names) {
                context.append(self.window.round, record);
            }
            return Ok(Some(Outcome {
                orders_by_sheet,
                is_repeat: true,
                sent_terms: None,
            }));
        }
        // A caller may give up while it waits for its terms. If each of its repeats signed them again, one
        // outage could use up the quota.
        let begun = names.begun(self.window.round, naming);
        Ok(begun.map(|sent| Outcome {
            orders_by_sheet: sent.posts_by_sheet.clone(),
            is_repeat: true,
            sent_terms: Some(sent.clone()),
        }))
    }

    /// The sheets in which another folder has signed this request, if the operators have shown them all.
    fn signed_elsewhere(&self, register: &Register, mark: NameMark) -> Option<OrdersBySheet> {
        let sheets = register.of(self.window).taken_back.iter();
        match &self.content {
            Content::Bids(_, drafts) => {
                let bids = drafts.iter().map(|it| it.bid);
                mark.find(
                    sheets,
                    bids.map(|it| Subject::Slot(it.auction, it.input, it.slot)),
                )
            }
            Content::Postings(_, posts) | Content::Terms { posts, .. } => mark.find(
                sheets,
                posts.iter().map(|it| Subject::Posting(it.reference)),
            ),
            Content::AfterTerms(..) | Content::Notice(..) => None,
        }
    }

    /// Signs, and puts the sheets on their way. If it fails, it has changed nothing. `unread` are the windows
    /// in which we have waited in vain for the party's sheets.
    pub(super) fn sign_and_send(
        &self,
        unread: &BTreeSet<Window>,
        register: &mut Register,
        ranges: &mut Ranges,
        outgoing: &mut Outgoing,
        context: &mut Context,
    ) -> Result<Outcome, Obstacle> {
        let (signing, awaiting_terms) = self.sign(unread, register, ranges, context)?;
        let (window, strict_quota) = match &self.content {
            Content::Terms {
                keys, strict_quota, ..
            } => (keys.window, *strict_quota),
            _ => (self.window, self.strict_quota),
        };
        if let Some(quota) = strict_quota {
            let nothing = Expense::nothing(quota, window, register, &context.me);
            let expense = expense_of(&signing, nothing, register.of(window))?;
            // Sheets that are hidden from us may have used the rest, and the party would overdraw.
            if !ranges.drawn(window).take(&expense) {
                let orders = signing.orders_by_sheet.into_values().flatten();
                return Err(Obstacle::Undrawn(window, expense.into(), orders.collect()));
            }
        }

        let sent_terms = awaiting_terms.map(|versioned| {
            register.promise(&versioned);
            let posts_by_sheet = signing.orders_by_sheet.clone();
            Arc::new(SentTerms {
                versioned,
                posts_by_sheet,
            })
        });
        if let Some(record) = self.keep_name(&signing, sent_terms.as_ref(), &mut register.names) {
            context.append(window.round, record);
        }
        for sheet in signing.fresh {
            register.remember(&sheet);
            if let Some(first_call) = self.first_call {
                ranges.note_signed(&sheet, first_call);
            }
            // An earlier process chose these versions, and had them checked with their terms. Since then the
            // grants may show our own range, which is no rival's.
            let is_resumed = sheet
                .origin
                .range()
                .is_some_and(|range| range.mark != ranges.mark());
            outgoing.push(sheet, is_resumed.then_some(Rivalry::Unknown));
        }
        // None of a named request's sheets may leave before all are durable, or a repeat would sign it again.
        if self.naming.is_some() {
            outgoing.journal_all(context);
        }
        Ok(Outcome {
            orders_by_sheet: signing.orders_by_sheet,
            is_repeat: false,
            sent_terms,
        })
    }

    /// Also gives the postings that must wait, if the sheets have terms.
    fn sign(
        &self,
        unread: &BTreeSet<Window>,
        register: &Register,
        ranges: &Ranges,
        context: &mut Context,
    ) -> Result<(Signing, Option<Versioned>), Rejection> {
        let window = self.window;
        let range = ranges.ours(context.me.shard(window));
        let chosen_in = |window| {
            if unread.contains(&window) {
                Origin::ChosenUnread(range)
            } else {
                Origin::Chosen(range)
            }
        };
        let mut signer = Signer::new(register, range, self.mark, &self.rule.program, context);
        let mut awaiting_terms = None;
        match &self.content {
            Content::Bids(keys, drafts) => {
                let kept = self.kept_serials.as_deref();
                bids::sign(&mut signer, keys, drafts, kept, chosen_in(window))?
            }
            Content::Notice(epoch, notice) => {
                withdrawals::sign_notice(&mut signer, window, *epoch, notice, chosen_in(window))?
            }
            Content::Postings(epoch, posts) => {
                let versioned =
                    postings::give_versions(&mut signer, window, posts, chosen_in(window))?;
                postings::sign(&mut signer, *epoch, &versioned);
            }
            Content::Terms { keys, posts, .. } => {
                let versioned =
                    postings::give_versions(&mut signer, window, posts, chosen_in(window))?;
                let origin = match versioned.origin {
                    Origin::Given => Origin::Given,
                    _ => chosen_in(keys.window),
                };
                terms::sign(&mut signer, keys, posts, &versioned, origin)?;
                awaiting_terms = Some(versioned);
            }
            Content::AfterTerms(epoch, sent) => {
                postings::sign(&mut signer, *epoch, &sent.versioned)
            }
        }
        Ok((signer.signing, awaiting_terms))
    }

    /// Gives the record that must come before the sheets in their journal.
    fn keep_name(
        &self,
        signing: &Signing,
        sent_terms: Option<&Arc<SentTerms>>,
        names: &mut Names,
    ) -> Option<JournalRecord> {
        let naming = self.naming?;
        if let Some(sent) = sent_terms {
            names.begin(naming, sent);
            // A later process relies on these terms' check for rivals, and earlier sheets had theirs too soon.
            let is_checked = !signing.fresh.is_empty();
            return is_checked.then(|| JournalRecord::Begun(naming, sent.clone()));
        }
        let request = Arc::new(NamedRequest {
            naming,
            fresh: signing.fresh.iter().map(|sheet| sheet.id).collect(),
            orders_by_sheet: signing.orders_by_sheet.clone(),
        });
        names.remember(self.window.round, &request);
        Some(JournalRecord::Named(request))
    }
}

/// Fails if the fresh sheets do not fit the quota.
fn expense_of(
    signing: &Signing,
    mut expense: Expense,
    signed: &Signed,
) -> Result<Expense, Rejection> {
    for fresh in &signing.fresh {
        if let Err(refusal) = expense.add(signed.rows_of(&fresh.sheet.header)) {
            let orders = signing.orders_by_sheet.get(&fresh.id).into_iter().flatten();
            return Err(Rejection::of(orders.copied(), &refusal.to_string()));
        }
    }
    Ok(expense)
}
