//! Secrecy and trust, stated again: who can read and alter a value under each mechanism, and
//! whether its label lets them.
//!
//! Selection answers the same question with `Mechanism::may_hold` and `Formula::implies`, from its
//! own copies of the labels. None of those is used here, so that one bug cannot blind both. Each
//! rule below names one attacker, and looks for it in the label that the checker gave to the
//! source.

use super::{Flaw, Verdict, require};
use crate::{
    Choreography, Mechanism,
    choreography::{Action, Location, Step},
    labels::{
        Label, Labels,
        formula::{Formula, Member, Principal},
    },
};
use bulkhead_language::ir::{Op, Program, Statement, Var};
use std::collections::{BTreeMap, BTreeSet};

/// Some operators, and at most one bidder, who may be known by several names.
#[derive(Default)]
struct Attacker {
    operators: usize,
    bidder: Vec<Principal>,
}

impl Attacker {
    fn passer_by() -> Self {
        Self::default()
    }

    fn operators(operators: usize) -> Self {
        Self {
            operators,
            bidder: Vec::new(),
        }
    }

    fn bidder(names: Vec<Principal>) -> Self {
        Self {
            operators: 0,
            bidder: names,
        }
    }

    fn is_admitted_by(&self, formula: &Formula) -> bool {
        formula.coalitions().iter().any(|coalition| {
            let has_operators = self.operators >= usize::from(coalition.operators);
            has_operators && coalition.members.iter().all(|&member| self.has(member))
        })
    }

    fn has(&self, member: Member) -> bool {
        match member {
            Member::This(party) => self.bidder.contains(&party),
            Member::Any(role) => self.bidder.iter().any(|name| name.role == Some(role)),
            // One bidder is never a whole family.
            Member::Every(_) => false,
        }
    }
}

/// The source program and its labels, against which a choreography is held.
pub struct Authority<'a> {
    source: &'a Program,
    labels: &'a mut Labels,
    whole: &'a Choreography,
    /// For each input, the results of its `Input` in the source: senders, slots or presence, and
    /// columns.
    inputs: BTreeMap<usize, &'a [Var]>,
    /// For each variable of the source, the bodies on whose current row it depends, each by its
    /// first parameter.
    rows: Vec<BTreeSet<Var>>,
    /// The outputs that others than their recipients must be able to trust.
    relied_on: BTreeSet<usize>,
}

impl<'a> Authority<'a> {
    pub fn new(whole: &'a Choreography, source: &'a Program, labels: &'a mut Labels) -> Self {
        let mut authority = Self {
            source,
            labels,
            whole,
            inputs: BTreeMap::new(),
            rows: vec![BTreeSet::new(); source.variables.len()],
            relied_on: BTreeSet::new(),
        };
        for statement in source.stages.iter().flatten() {
            authority.note_rows(statement);
            match &statement.op {
                Op::Input { input, .. } => {
                    authority.inputs.insert(*input, &statement.results);
                }
                Op::Output {
                    output,
                    trust: Some(_),
                    ..
                } => {
                    authority.relied_on.insert(*output);
                }
                _ => {}
            }
        }
        authority
    }

    pub fn is_public(&self, var: Var) -> bool {
        Attacker::passer_by().is_admitted_by(&self.label(var).readers)
    }

    /// State that is not shared lies in a record that anyone can fetch.
    pub fn state(&self) -> Verdict {
        for (state, &mechanism) in self.whole.state.iter().enumerate() {
            let is_public =
                Attacker::passer_by().is_admitted_by(&self.labels.of_state(state).readers);
            require(
                mechanism == Mechanism::Shared || is_public,
                Flaw::ExposedState(state),
            )?;
        }
        Ok(())
    }

    /// A value that the committee computes.
    pub fn computed(&self, var: Var) -> Verdict {
        let reader = match self.whole.mechanism(var) {
            // Anyone can read the count of gates, and time the results.
            Mechanism::Replicated => Attacker::passer_by(),
            Mechanism::Shared => self.too_many_operators(),
            Mechanism::Local | Mechanism::Commitment | Mechanism::Signed => {
                return Err(Flaw::Mechanism(var));
            }
        };
        let label = self.label(var);
        require(reader.is_admitted_by(&label.readers), Flaw::Secrecy(var))?;
        // In plaintext or in shares, too many operators can outvote the honest ones.
        require(
            self.too_many_operators().is_admitted_by(&label.corrupters),
            Flaw::Trust(var),
        )
    }

    /// The columns that the committee takes for an input, which are what the sender's steps end by
    /// sending.
    pub fn sent(&mut self, input: usize, columns: &[Var]) -> Verdict {
        let sender = self.sender_steps(input)?;
        require(
            sender.sent.len() == columns.len(),
            Flaw::Unmatched(Location::Sender(input)),
        )?;
        for (&column, &sent) in columns.iter().zip(sender.sent) {
            let origin = self.whole.origin(column);
            require(
                self.whole.origin(sent) == origin,
                Flaw::Unmatched(Location::Sender(input)),
            )?;
            let reader = match self.whole.mechanism(column) {
                // Anyone can fetch the agreed bids.
                Mechanism::Signed => Attacker::passer_by(),
                // What a commitment hides travels in shares.
                Mechanism::Shared | Mechanism::Commitment => self.too_many_operators(),
                Mechanism::Local | Mechanism::Replicated => return Err(Flaw::Mechanism(column)),
            };
            require(
                reader.is_admitted_by(&self.label(column).readers),
                Flaw::Secrecy(column),
            )?;

            // Nobody checks a sender's work, so it can send any bits that it likes.
            let cheater = self.sender_of(input, origin)?;
            require(
                cheater.is_admitted_by(&self.label(column).corrupters),
                Flaw::Trust(column),
            )?;

            // A signature or a hash binds every operator. Shares do not bind too many.
            let is_in_shares = self.whole.mechanism(column) == Mechanism::Shared;
            require(
                !(is_in_shares && sender.unalterable.contains(&sent)),
                Flaw::Trust(column),
            )?;
        }
        Ok(())
    }

    /// The values that one `Output` sends.
    pub fn delivered(&mut self, to: Option<Var>, when: Option<Var>, values: &[Var]) -> Verdict {
        let recipient = match to {
            Some(to) => {
                let when = when.map(|when| self.whole.origin(when));
                Attacker::bidder(
                    self.labels
                        .party(self.whole.origin(to), when)
                        .principals()
                        .collect(),
                )
            }
            None => Attacker::passer_by(),
        };
        for &value in values {
            require(
                recipient.is_admitted_by(&self.label(value).readers),
                Flaw::Misdelivered(value),
            )?;
        }
        Ok(())
    }

    /// What a recipient computes for itself bears no operator's signature, so nobody else can rely
    /// on it.
    pub fn finished_by_recipient(&self, output: usize) -> Verdict {
        let is_private = self.source.interface.outputs[output].is_private();
        require(
            is_private && !self.relied_on.contains(&output),
            Flaw::Uncertified(output),
        )
    }

    fn label(&self, var: Var) -> &Label {
        self.labels.of(self.whole.origin(var))
    }

    fn too_many_operators(&self) -> Attacker {
        Attacker::operators(self.source.interface.committee.faults() + 1)
    }

    /// Whoever gives the bid from which a variable of the source is computed.
    fn sender_of(&mut self, input: usize, origin: Var) -> Result<Attacker, Flaw> {
        let senders = self.inputs[&input][0];
        let bodies = Vec::from_iter(&self.rows[origin.index()]);
        let sender = match bodies[..] {
            [] => self.labels.party(senders, None),
            [&body] => self.labels.row_party(senders, body),
            // The source combines the rows of two loops, and a sender has only its own.
            _ => return Err(Flaw::SeveralBids(origin)),
        };
        Ok(Attacker::bidder(sender.principals().collect()))
    }

    fn sender_steps(&self, input: usize) -> Result<SenderSteps<'a>, Flaw> {
        let place = Location::Sender(input);
        let whole = self.whole;
        let given = self.inputs[&input];
        let mut sender = SenderSteps {
            sent: &[],
            unalterable: BTreeSet::new(),
        };
        let mut presence = None;
        for Step { action, .. } in whole
            .stages
            .iter()
            .flatten()
            .filter(|step| step.at == place)
        {
            let mut reads = Vec::new();
            match action {
                Action::Take(taken) => {
                    let origins = taken.iter().map(|&var| whole.origin(var));
                    require(origins.eq(given.iter().copied()), Flaw::Unmatched(place))?;
                    if self.source[given[0]].ty.depth == 0 {
                        presence = Some(taken[1]);
                    }
                    for (&own, &column) in taken.iter().zip(given) {
                        if self.labels.hardening(column).is_some() {
                            sender.unalterable.insert(own);
                        }
                    }
                }
                Action::Run(statement) => {
                    statement.visit(&mut |inner| {
                        reads.extend(inner.op.operands());
                        reads.extend(inner.op.body().into_iter().flat_map(|body| &body.yields));
                    });
                    if reads.iter().any(|read| sender.unalterable.contains(read)) {
                        sender.unalterable.extend(&statement.results);
                    }
                }
                Action::Give(sent) => {
                    reads.extend(sent);
                    sender.sent = sent;
                }
                Action::Seal => {}
            }
            // A party that stays silent runs nothing, so what the source does in that case would
            // never happen.
            require(
                presence.is_none_or(|flag| !reads.contains(&flag)),
                Flaw::Absent(input),
            )?;
        }
        Ok(sender)
    }

    fn note_rows(&mut self, Statement { results, op, .. }: &Statement) {
        let operands = match op {
            // Its condition is only for the checker.
            Op::Endorse { value, .. } => vec![*value],
            _ => op.operands(),
        };
        let mut rows: BTreeSet<Var> = operands
            .iter()
            .flat_map(|var| &self.rows[var.index()])
            .copied()
            .collect();
        if let Some(body) = op.body() {
            let own = body.parameters[0];
            for parameter in &body.parameters {
                self.rows[parameter.index()] = BTreeSet::from([own]);
            }
            for inner in &body.statements {
                self.note_rows(inner);
            }
            rows.extend(body.yields.iter().flat_map(|var| &self.rows[var.index()]));
            rows.remove(&own);
        }
        for result in results {
            self.rows[result.index()].clone_from(&rows);
        }
    }
}

struct SenderSteps<'a> {
    sent: &'a [Var],
    /// The sender's variables that follow from a column whose `trust` has a `despite`.
    unalterable: BTreeSet<Var>,
}
