//! Rules that span auctions: `group per region;`, inputs `per group`, and the two operations by
//! which values pass between the auctions of a group.
//!
//! The program still describes one auction, and all of a group's auctions run it in step. So a
//! value can be gathered only where every one of them is certain to arrive: outside conditions and
//! loops, and before any `abort` of any stage.

use super::{
    Lowered, Lowerer,
    term::{List, Term},
    uncalled::StandIns,
};
use crate::{
    interface::{Input, SenderRole},
    ir::{Label, Op, Var},
    scalar::Scalar,
    syntax::Name,
};

impl<'a> Lowerer<'a> {
    pub fn declare_group_key(&mut self, names: &[Name], across_posters: bool) -> Lowered<()> {
        if self.interface.group_key.is_some() {
            return self.fail_with(
                "a program says once which auctions it sees together",
                "the key of a group may name several parameters",
            );
        }
        // Set first, so that a mistake in the key is not also reported as a missing key.
        self.interface.group_key = Some(Vec::new());
        let is_whole_round =
            matches!(names, [only] if only.node == "round" && self.local("round").is_none());
        if is_whole_round {
            self.check_keys_differ()?;
            return self.check_poster_in_group_key(names, across_posters);
        }
        let mut words = Vec::new();
        for name in names {
            words.extend(self.step(name.span, |this| this.words_of_key_part(name))?);
        }
        words.sort_unstable();
        words.dedup();
        self.interface.group_key = Some(words);
        self.check_keys_differ()?;
        self.check_poster_in_group_key(names, across_posters)
    }

    pub fn require_groups(&mut self, what: &str) -> Lowered<()> {
        // A function that this program never calls may be for another, which has groups.
        if self.interface.group_key.is_some() || self.stand_ins != StandIns::None {
            return Ok(());
        }
        let error = self
            .error("group", format!("{what} needs a group of auctions"))
            .help("first write `group per round;`, or name the parameters that they share: `group per region;`");
        Err(self.report(error))
    }

    /// All auctions of a group read its inputs. So who gives one, and whom its label names, must be
    /// the same in all of them.
    pub fn check_group_input(&mut self, input: &Input, label: &Label, sender: Var) -> Lowered<()> {
        self.require_groups("an input `per group`")?;
        let mut words = Vec::new();
        for role in &input.senders {
            if let SenderRole::Parameter(word) = role {
                words.push(Some(*word));
            }
        }
        for clause in label.clone().clauses_mut() {
            for named in clause.who.variables_mut() {
                if *named != sender && self.builder.known(*named).is_none() {
                    words.push(self.builder.parameter_word(*named));
                }
            }
        }
        let is_in_key =
            |word: &Option<usize>| word.is_some_and(|it| self.interface.is_in_group_key(it));
        if words.iter().all(is_in_key) {
            return Ok(());
        }
        let message = format!(
            "`{}` belongs to the group, and names a party that may differ among its auctions",
            input.name
        );
        let error = self
            .error("group", message)
            .help("name only roles, `sender`, and the parameters after `group per`");
        Err(self.report(error))
    }

    /// `across_group`: the list of what `value` is in each auction of the group.
    pub fn gather_from_group(&mut self, value: Term<'a>) -> Lowered<Term<'a>> {
        self.require_groups("`across_group`")?;
        if self.builder.level() > 0 || self.guard().is_some() || self.may_have_aborted {
            let error = self
                .error("group", "not every auction of the group may come to this `across_group`")
                .note("it cannot stand under a condition, in a loop over a list, or after an `abort`")
                .help("gather an optional instead, and let it be `None` where the auction takes no part");
            return Err(self.report(error));
        }
        let value = self.settle(value)?;
        let present = self.builder.flag(true);
        let slots = List::new(present, value);
        Ok(Term::List(slots.substitute(&mut |var| {
            let gathered = self
                .builder
                .single(Op::Gather(var), self.builder.ty(var).list());
            self.builder.inherit(gathered, var);
            gathered
        })))
    }

    /// `of_this_auction`: the slots of `list` beside which `numbers` has this auction's number.
    pub fn deal(&mut self, list: &List<'a>, numbers: &List<'a>) -> Lowered<List<'a>> {
        self.require_groups("`of_this_auction`")?;
        if self.builder.level() > 0 {
            return self.fail("`of_this_auction` cannot stand in a loop over a list");
        }
        let numbers = self.map_rows(numbers, |this, number| {
            this.as_scalar(number, Scalar::COUNT).map(Term::Scalar)
        })?;
        let numbers = numbers.row.columns()[0];
        Ok(list.substitute(&mut |list| {
            let dealt = self
                .builder
                .single(Op::Deal { numbers, list }, self.builder.ty(list));
            self.builder.inherit(dealt, list);
            dealt
        }))
    }
}
