//! One request to sign, from its drafts to sheets that are on their way: rules R1, V7 and Q1 of
//! `docs/protocol/inputs.md`.

use super::{
    basis::Basis,
    context::{CallId, Context, Identity, Outcome, Rejection},
    fates::Fates,
    fitting::Bounds,
    names::{NameMark, NamedRequest, Names, Naming, OrdersBySheet, RequestName},
    outgoing::Outgoing,
    ranges::Ranges,
    records::JournalRecord,
    register::{Register, rows_of},
    signing::{
        bids::{self, BidDraft},
        loads::{self, ChangeDraft, PostDraft},
        signer::{Signer, Signing, WindowKeys},
        withdrawals::{self, Notice},
    },
    spending::Expense,
};
use crate::sheet::{Origin, SheetWithValues, Subject};
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{limits::Quota, sheet::Refusal, versions};
use std::{collections::BTreeSet, sync::Arc};

const DRAWN_OUT: &str = "earlier processes of this party may have signed the rest of its quota for the round, in sheets that no operator shows";

/// To draft or sign more orders than this is heavy work.
pub(crate) const LIGHT_ORDERS: usize = 256;

pub(crate) struct Submission {
    pub window: Window,
    /// The version that its content was made for.
    pub rule: Arc<crate::rule_versions::Rule>,
    /// Those of the window's round.
    pub ceiling: Option<Quota>,
    pub strict_quota: Option<Quota>,
    pub naming: Option<Naming>,
    /// A second name, by which later rounds know an equal request.
    pub lasting_name: Option<RequestName>,
    pub basis: Option<Basis>,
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
    Loads(WindowKeys, Vec<ChangeDraft>),
    Notice(SeedEpoch, Notice),
}

/// Why nothing has been sent.
pub(super) enum Obstacle {
    Rejected(Rejection),
    /// It takes rows that we have not drawn, and can be signed once we have.
    Undrawn(Window, Box<Expense>),
}

/// What a call has waited for in vain.
#[derive(Default, Clone)]
pub(super) struct Setbacks {
    /// The windows in which no quorum has shown the party's sheets.
    pub unread: BTreeSet<Window>,
    /// Whether no rows were left to draw.
    pub is_drawn_out: bool,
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
            Content::Loads(_, changes) => changes.iter().any(ChangeDraft::chooses),
        }
    }

    fn changes(&self) -> &[ChangeDraft] {
        match &self.content {
            Content::Loads(_, changes) => changes,
            Content::Bids(..) | Content::Notice(..) => &[],
        }
    }

    pub(super) fn posts(&self) -> impl Iterator<Item = &PostDraft> {
        self.changes().iter().flat_map(|it| &it.post)
    }

    /// The slots that it signs in, and the loads that it is about.
    pub(super) fn subjects(&self) -> impl Iterator<Item = Subject> {
        let bids = match &self.content {
            Content::Bids(_, drafts) => &drafts[..],
            Content::Loads(..) | Content::Notice(..) => &[],
        };
        let changes = self.changes().iter();
        let loads = changes.clone().flat_map(|it| &it.reference);
        let bids = bids.iter().chain(changes.flat_map(|it| &it.bids));
        bids.map(BidDraft::subject).chain(loads.map(Subject::load))
    }

    pub fn is_heavy(&self) -> bool {
        match &self.content {
            Content::Bids(_, drafts) => drafts.len() > LIGHT_ORDERS,
            Content::Loads(_, changes) => changes.len() > LIGHT_ORDERS,
            Content::Notice(..) => false,
        }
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
            }));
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
            self.keep_names(&signing, &mut register.names, context);
            return Ok(Some(Outcome {
                orders_by_sheet,
                is_repeat: true,
            }));
        }
        Ok(None)
    }

    /// The sheets in which another folder has signed this request, if the operators have shown them all.
    fn signed_elsewhere(&self, register: &Register, mark: NameMark) -> Option<OrdersBySheet> {
        let sheets = register.of(self.window).taken_back.iter();
        match &self.content {
            Content::Bids(_, drafts) => mark.find(sheets, drafts.iter().map(BidDraft::subject)),
            Content::Loads(_, changes) => {
                mark.find(sheets, changes.iter().filter_map(ChangeDraft::subject))
            }
            Content::Notice(_, Notice::Floor) => mark.find(sheets, [Subject::Floor].into_iter()),
            Content::Notice(..) => None,
        }
    }

    /// Signs, and puts the sheets on their way. If it fails, it has changed nothing.
    pub(super) fn sign_and_send(
        &self,
        setbacks: &Setbacks,
        register: &mut Register,
        ranges: &mut Ranges,
        outgoing: &mut Outgoing,
        fates: &mut Fates,
        context: &mut Context,
    ) -> Result<Outcome, Obstacle> {
        let mut signing = self.sign(&setbacks.unread, register, ranges, context)?;
        let window = self.window;
        self.check_room(&signing, register, fates, &context.me)?;
        if let Some(quota) = self.strict_quota {
            let nothing = Expense::nothing(quota, window, register, &context.me);
            match expense_of(&signing, nothing) {
                Ok(expense) if ranges.drawn(window).take(&expense) => {}
                // Sheets that are hidden from us may have used the rest, and the party would overdraw.
                Ok(expense) if !setbacks.is_drawn_out => {
                    return Err(Obstacle::Undrawn(window, expense.into()));
                }
                _ if self.has_withdrawals_apart(&signing) => {
                    self.withhold_bids(&mut signing, quota, fates, context);
                }
                Ok(_) => {
                    let orders = signing.orders_by_sheet.into_values().flatten();
                    return Err(Rejection::of(orders, DRAWN_OUT).into());
                }
                Err(rejection) => return Err(rejection.into()),
            }
        }

        self.keep_names(&signing, &mut register.names, context);
        for sheet in signing.fresh {
            register.remember(&sheet);
            if let Some(first_call) = self.first_call {
                ranges.note_signed(&sheet, first_call);
            }
            outgoing.push(sheet, None, context);
        }
        Ok(Outcome {
            orders_by_sheet: signing.orders_by_sheet,
            is_repeat: false,
        })
    }

    /// A plan counts as a whole.
    fn has_withdrawals_apart(&self, signing: &Signing) -> bool {
        let withdraws = |it: &Arc<SheetWithValues>| it.sheet.header.only_withdraws();
        self.kept_serials.is_none() && signing.fresh.iter().any(withdraws)
    }

    /// Leaves only the withdrawals to be sent. The other sheets are refused, and never leave this process.
    fn withhold_bids(
        &self,
        signing: &mut Signing,
        quota: Quota,
        fates: &mut Fates,
        context: &mut Context,
    ) {
        let round = self.window.round;
        let reason = match self.content {
            Content::Loads(..) => Refusal::OverPostingQuota(quota.postings),
            Content::Bids(..) | Content::Notice(..) => Refusal::OverBidQuota(quota.bids),
        };
        let places = |it: &mut Arc<SheetWithValues>| !it.sheet.header.only_withdraws();
        for sheet in signing.fresh.extract_if(.., places) {
            let record = JournalRecord::Withheld(round, sheet.id, reason);
            fates.recall(&record, context.wall_clock);
            context.append(round, record);
        }
    }

    fn check_room(
        &self,
        signing: &Signing,
        register: &mut Register,
        fates: &Fates,
        me: &Identity,
    ) -> Result<(), Rejection> {
        // A withdrawal goes whatever is beside it, and standing bids are cut by the operators' objections.
        let goes_anyway = self.kept_serials.is_some() || self.has_withdrawals_apart(signing);
        let Some(ceiling) = self.ceiling.filter(|_| !goes_anyway) else {
            return Ok(());
        };
        let sharding = me.shards.sharding(&self.rule.program, self.window.round);
        let bounds = Bounds {
            ceiling,
            clearing_shards: sharding.even_parts(),
        };
        let fitting = register.fitting(self.window);
        let fits = fitting.check(&signing.fresh, bounds, fates, me);
        fits.map_err(|(sheet, refusal)| signing.rejection(sheet, refusal))
    }

    fn sign(
        &self,
        unread: &BTreeSet<Window>,
        register: &Register,
        ranges: &Ranges,
        context: &mut Context,
    ) -> Result<Signing, Rejection> {
        let window = self.window;
        let range = ranges.ours(context.me.shard(window));
        let chosen = if unread.contains(&window) {
            Origin::ChosenUnread(range)
        } else {
            Origin::Chosen(range)
        };
        let mut signer = Signer::new(register, range, self.mark, &self.rule.program, context);
        match &self.content {
            Content::Bids(keys, drafts) => {
                let kept = self.kept_serials.as_deref();
                bids::sign(&mut signer, keys, drafts, kept, chosen)?
            }
            Content::Loads(keys, changes) => loads::sign(&mut signer, keys, changes, chosen)?,
            Content::Notice(epoch, notice) => {
                withdrawals::sign_notice(&mut signer, self.window, *epoch, notice, chosen)?
            }
        }
        Ok(signer.signing)
    }

    /// Their records must come before the sheets in the journal.
    fn keep_names(&self, signing: &Signing, names: &mut Names, context: &mut Context) {
        let Some(naming) = self.naming else {
            return;
        };
        for name in [naming.name].into_iter().chain(self.lasting_name) {
            let request = Arc::new(NamedRequest {
                naming: naming.under(name),
                fresh: signing.fresh.iter().map(|sheet| sheet.id).collect(),
                orders_by_sheet: signing.orders_by_sheet.clone(),
            });
            names.remember(self.window.round, &request);
            context.append(self.window.round, JournalRecord::Named(request));
        }
    }
}

/// Fails if the fresh sheets do not fit the quota.
fn expense_of(signing: &Signing, mut expense: Expense) -> Result<Expense, Rejection> {
    for fresh in &signing.fresh {
        let added = expense.add(rows_of(&fresh.sheet.header));
        added.map_err(|refusal| signing.rejection(fresh.id, refusal))?;
    }
    Ok(expense)
}
