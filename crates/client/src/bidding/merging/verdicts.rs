//! The verdict on a withdrawal that has found no room by the close: rule Q13 of `docs/protocol/inputs.md`.
//!
//! Its own sheet is not in the agreed set. But a parting sheet may be, and a slot that has no bid in the set needs no
//! withdrawal. So its refusal is kept back until the party's other sheets have their fates, and have been read once
//! more. If no bid stands that it was to withdraw, it follows a sheet that counts.

use super::rows::{Judge, Remainder, Target};
use crate::{
    bidding::{
        context::{Context, Job, JobId, Work},
        fates::{Fates, Outlook},
        register::Register,
    },
    sheet::{SheetWithValues, Subject},
};
use bulkhead_primitives::Window;
use bulkhead_protocol::sheet::SheetId;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default, Clone)]
pub(in crate::bidding) struct Verdicts(BTreeMap<Window, Unjudged>);

#[derive(Clone)]
struct Unjudged {
    sheets: Vec<Arc<SheetWithValues>>,
    reading: Reading,
}

/// The window is agreed, so five operators show every sheet of the party that counts.
#[derive(Clone)]
enum Reading {
    UnderWay(Job),
    Shown(Vec<Arc<SheetWithValues>>),
}

impl Verdicts {
    /// For a sheet whose final refusal is kept back.
    pub fn add(&mut self, sheet: Arc<SheetWithValues>, context: &mut Context) {
        let window = sheet.window();
        let unjudged = self.0.entry(window).or_insert_with(|| {
            let work = Work::Read(context.me.shard(window), BTreeSet::new());
            Unjudged {
                sheets: Vec::new(),
                reading: Reading::UnderWay(context.job(work)),
            }
        });
        unjudged.sheets.push(sheet);
    }

    pub fn take_reading(&mut self, id: JobId, sheets: &[Arc<SheetWithValues>]) {
        for Unjudged { reading, .. } in self.0.values_mut() {
            if matches!(reading, Reading::UnderWay(job) if job.id == id) {
                *reading = Reading::Shown(sheets.to_vec());
            }
        }
    }

    /// The sheets that can be judged by now, each with the one that it follows, if it has had its effect.
    pub fn advance(&mut self, fates: &Fates, context: &Context) -> Vec<(SheetId, Option<SheetId>)> {
        let mut verdicts = Vec::new();
        self.0.retain(|window, unjudged| {
            let Reading::Shown(shown) = &unjudged.reading else {
                return true;
            };
            if fates.pending_in(*window) > unjudged.sheets.len() {
                return true;
            }
            // The machine's own register may have forgotten the round. A sheet without a fate counts only as a bid.
            let mut register = Register::default();
            for sheet in fates.sheets_in(*window).chain(shown) {
                register.remember(sheet);
            }
            let signed = register.of(*window);
            let me = &context.me;
            let rule = me.rules.get(&me.shards.rules().of(window.round).program);
            let mut counting = signed.last_resorts.iter().map(|it| it.id);
            let stand_in = counting.find(|it| fates.outlook(it) == Outlook::Counts);
            let form = rule.as_ref().map(|it| &it.program.form);
            let mut judge = form.map(|it| Judge::new(signed, fates, it, me.party));
            for sheet in &unjudged.sheets {
                let followed = judge.as_mut().and_then(|it| done_by(sheet, it, stand_in));
                verdicts.push((sheet.id, followed));
            }
            false
        });
        verdicts
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.0.values().filter_map(|it| match &it.reading {
            Reading::UnderWay(job) => Some(job),
            Reading::Shown(_) => None,
        })
    }
}

/// `stand_in` is for a sheet that has had nothing to withdraw.
fn done_by(
    sheet: &SheetWithValues,
    judge: &mut Judge,
    stand_in: Option<SheetId>,
) -> Option<SheetId> {
    let series = sheet.sheet.header.series();
    if !series.tombstones.is_empty() || series.plan.is_some() || sheet.versions().next().is_none() {
        return None;
    }
    let mut done_by = stand_in;
    for (subject, version) in sheet.versions() {
        match judge.remainder(sheet, subject, version) {
            Remainder::Done(by) => done_by = Some(by),
            Remainder::Withdraw(Target::Hidden | Target::Doubtful) if subject != Subject::Floor => {
            }
            Remainder::Withdraw(_) | Remainder::Undecided | Remainder::Outranked => return None,
        }
    }
    done_by
}
