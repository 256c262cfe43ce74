//! What is left to do about one row of a withdrawal that has found no room.

use crate::{
    bidding::{
        fates::{Fates, Outlook},
        register::{Mention, Signed},
    },
    sheet::{Fate, Origin, SheetWithValues, Subject},
};
use bulkhead_primitives::Party;
use bulkhead_protocol::{input_schema::InputSchema, sheet::SheetId};
use std::collections::BTreeMap;

pub(super) enum Remainder {
    /// Nothing, since this sheet counts and has done it.
    Done(SheetId),
    /// That depends on a sheet or a question that is still on its way.
    Undecided,
    /// Another process has bid above it, perhaps before its request came. That bid stands, and the user must be told.
    Outranked,
    Withdraw(Target),
}

/// What a row would withdraw, from the most pressing to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    /// A bid that counts or is on its way, or what may be a load.
    Live,
    /// A bid to which operators have objected. Others may have taken it.
    Doubtful,
    /// At most a bid that no operator has shown us.
    Hidden,
}

/// The highest versions that are known of one subject.
#[derive(Default, Clone, Copy)]
struct Highest {
    counting: Option<Mention>,
    /// Of the bids that are on their way.
    open: Option<u64>,
    /// Of those that have met objections.
    doubtful: Option<u64>,
}

/// Judges rows by all that the party is known to have signed in their window.
pub(super) struct Judge<'a> {
    signed: &'a Signed,
    fates: &'a Fates,
    form: &'a InputSchema,
    party: Party,
    highest: BTreeMap<Subject, Highest>,
}

impl<'a> Judge<'a> {
    pub fn new(signed: &'a Signed, fates: &'a Fates, form: &'a InputSchema, party: Party) -> Self {
        Self {
            signed,
            fates,
            form,
            party,
            highest: BTreeMap::new(),
        }
    }

    /// For a row of this sheet, or for its floor.
    pub fn remainder(
        &mut self,
        sheet: &SheetWithValues,
        subject: Subject,
        version: u64,
    ) -> Remainder {
        let highest = self.highest(subject);
        let prospect = self.fates.prospect(&sheet.id);
        // A merged row gets a new version, which must not undo what the party has said since. A floor stays as it is.
        let is_later =
            |it: &Mention| it.version > version || (it.withdraws && it.version == version);
        if let Some(later) = highest.counting.filter(is_later) {
            return match prospect {
                _ if later.withdraws || self.fates.is_ours(&later.sheet) => {
                    Remainder::Done(later.sheet)
                }
                Some(Fate::Saved) => Remainder::Done(later.sheet),
                Some(_) => Remainder::Outranked,
                None => Remainder::Undecided,
            };
        }
        if highest.open > Some(version) {
            return Remainder::Undecided;
        }

        let counting = highest.counting.map(|it| it.version);
        let is_live = match highest.counting {
            _ if subject == Subject::Floor => {
                self.signed.has_bids_within(counting.unwrap_or(0)..version)
            }
            Some(earlier) => !earlier.withdraws,
            None => self.may_stand_unsigned(subject),
        };
        if is_live || highest.open > counting {
            return Remainder::Withdraw(Target::Live);
        }
        if highest.doubtful > counting {
            return Remainder::Withdraw(Target::Doubtful);
        }
        // No other process's row can lie between two versions of one range. The workers show whether any has a higher one.
        match (highest.counting, sheet.origin, prospect) {
            (Some(earlier), Origin::Chosen(range), Some(Fate::Saved))
                if earlier.version > range.floor =>
            {
                Remainder::Done(earlier.sheet)
            }
            (Some(_), Origin::Chosen(_), None) => Remainder::Undecided,
            _ => Remainder::Withdraw(Target::Hidden),
        }
    }

    /// A load may be from an earlier round, and so may the terms that came with it.
    fn may_stand_unsigned(&self, subject: Subject) -> bool {
        let Subject::Slot(_, input, _) = subject else {
            return true;
        };
        let input = self.form.inputs.get(usize::from(input));
        self.form.may_post(self.party)
            && input.is_some_and(|it| it.may_come_from_poster(self.party))
    }

    fn highest(&mut self, subject: Subject) -> Highest {
        *self.highest.entry(subject).or_insert_with(|| {
            let mut highest = Highest::default();
            for mention in self.signed.mentions(subject) {
                let version = Some(mention.version);
                match self.fates.outlook(&mention.sheet) {
                    Outlook::Counts if version > highest.counting.map(|it| it.version) => {
                        highest.counting = Some(mention);
                    }
                    Outlook::Open if !mention.withdraws => highest.open = highest.open.max(version),
                    Outlook::Fails if !mention.withdraws => {
                        highest.doubtful = highest.doubtful.max(version);
                    }
                    _ => {}
                }
            }
            highest
        })
    }
}
