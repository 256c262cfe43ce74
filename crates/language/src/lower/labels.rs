//! Labels on values: annotations, endorsements and declassifications, brought down to single
//! scalars.

use super::{
    BYTES_A_TERM, Failed, Lowered, Lowerer,
    builder::Fact,
    term::{List, Term},
    uncalled::StandIns,
};
use crate::{
    ir::{Clause, Label, Op, Principal, Var},
    scalar::Scalar,
    syntax::{self, Item, Name, PrincipalKind},
};

/// The parties that a label can name by where a scalar sits in a larger value.
#[derive(Clone, Copy, Default)]
pub struct Owners {
    /// `sender`: that field of the nearest record around it.
    pub sender: Option<Var>,
    /// `each`: the party of the nearest table row around it.
    pub each: Option<Var>,
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Annotate,
    Endorse,
    Declassify,
}

#[derive(Clone, Copy)]
struct Labelling<'a> {
    change: Change,
    label: &'a syntax::Label,
    owners: Owners,
    when: Option<Var>,
}

impl<'a> Lowerer<'a> {
    pub fn annotate(&mut self, value: Term<'a>, label: &'a syntax::Label) -> Lowered<Term<'a>> {
        self.change_label(value, Change::Annotate, label, None)
    }

    pub fn endorse(&mut self, value: Term<'a>, label: &'a syntax::Label) -> Lowered<Term<'a>> {
        let when = self.guard();
        self.change_label(value, Change::Endorse, label, when)
    }

    pub fn declassify(&mut self, value: Term<'a>, label: &'a syntax::Label) -> Lowered<Term<'a>> {
        let when = match self.running {
            Some(running) => self.guarded(running, Self::guard),
            None => self.guard(),
        };
        self.change_label(value, Change::Declassify, label, when)
    }

    fn change_label(
        &mut self,
        value: Term<'a>,
        change: Change,
        label: &'a syntax::Label,
        when: Option<Var>,
    ) -> Lowered<Term<'a>> {
        let value = self.settle(value)?;
        self.released_type =
            (change == Change::Declassify).then(|| self.type_of(&value).to_string());
        self.work += self.released_type.as_ref().map_or(0, String::len) / BYTES_A_TERM;
        self.relabel(
            value,
            Labelling {
                change,
                label,
                owners: Owners::default(),
                when,
            },
        )
    }

    /// A declassification releases no more than the value: a list is compacted first, and what a
    /// flag guards is released only under that flag.
    fn relabel(&mut self, value: Term<'a>, mut how: Labelling<'a>) -> Lowered<Term<'a>> {
        how.owners.sender = self.sender_of(&value).or(how.owners.sender);
        let releases = how.change == Change::Declassify;
        match value {
            Term::Scalar(var) => self.relabel_scalar(var, how).map(Term::Scalar),
            Term::Optional(flag, value) => {
                let present = if self.builder.known(flag).is_some() {
                    flag
                } else {
                    self.relabel_scalar(flag, how)?
                };
                if releases && self.builder.known(present) != Some(1) {
                    // A flag that was released already has `when` in it.
                    how.when = match how.when {
                        Some(outer) if present == flag => Some(self.builder.and(outer, present)),
                        _ => Some(present),
                    };
                }
                Ok(Term::optional(present, self.relabel(*value, how)?))
            }
            Term::List(list) => {
                let list @ List { present, table, .. } =
                    if releases { self.compact(list)? } else { list };
                let relabelled = self.map_slots(&list, |this, slot| {
                    if table && let Some(&party) = slot.columns().get(1) {
                        how.owners.each = Some(party);
                    }
                    this.relabel(slot, how)
                })?;
                if self.builder.fact(present) == Fact::Compact {
                    self.builder.learn(relabelled.present, Fact::Compact);
                }
                Ok(Term::List(relabelled))
            }
            other => other.try_map_parts(|part| self.relabel(part, how)),
        }
    }

    fn sender_of(&self, value: &Term<'a>) -> Option<Var> {
        match (value, value.field("sender")) {
            (Term::Optional(_, value), _) => self.sender_of(value),
            (_, Some(&Term::Scalar(var))) if self.builder.scalar(var) == Scalar::Party => Some(var),
            _ => None,
        }
    }

    fn relabel_scalar(
        &mut self,
        value: Var,
        Labelling {
            change,
            label,
            owners,
            when,
        }: Labelling<'a>,
    ) -> Lowered<Var> {
        let to = self.label(label, owners)?;
        let op = match change {
            _ if self.builder.fact(value) == Fact::Header => return Ok(value),
            Change::Annotate => Op::Annotate { value, label: to },
            Change::Endorse => Op::Endorse { value, to, when },
            Change::Declassify => Op::Declassify { value, to, when },
        };
        let result = self.builder.single(op, self.builder.ty(value));
        self.builder.variables[result.index()].released_type = self.released_type.take();
        Ok(result)
    }

    pub fn label(&mut self, label: &'a syntax::Label, owners: Owners) -> Lowered<Label> {
        let [read, trust] = [&label.read, &label.trust].map(|clause| {
            clause
                .as_ref()
                .map(|clause| self.clause(clause, owners))
                .transpose()
        });
        Ok(Label {
            read: read?,
            trust: trust?,
            span: label.span,
        })
    }

    fn clause(&mut self, clause: &'a syntax::Clause, owners: Owners) -> Lowered<Clause> {
        let despite = self.step(clause.span, |this| {
            clause
                .despite
                .map(|count| this.operators(count))
                .transpose()
        })?;
        Ok(Clause {
            who: self.principal(&clause.who, owners)?,
            despite,
            span: clause.span,
        })
    }

    fn operators(&mut self, count: u64) -> Lowered<u8> {
        match self.interface.committee.size() as u64 {
            size if (1..=size).contains(&count) => Ok(count as u8),
            size => self.fail(format!("a number of operators must be from 1 to {size}")),
        }
    }

    pub fn principal(
        &mut self,
        principal: &'a syntax::Principal,
        owners: Owners,
    ) -> Lowered<Principal> {
        let each = |this: &mut Self, parts: &'a [syntax::Principal]| {
            parts
                .iter()
                .map(|part| this.principal(part, owners))
                .collect::<Lowered<_>>()
        };
        self.step(principal.span, |this| match &principal.node {
            _ if this.names_operators(principal) => Ok(Principal::EachOperator),
            PrincipalKind::Path(name, fields) => this.named_principal(name, fields, owners),
            PrincipalKind::Operators(count) => this.operators(*count).map(Principal::Operators),
            PrincipalKind::Either(parts) => each(this, parts).map(Principal::Either),
            PrincipalKind::Together(parts) => each(this, parts).map(Principal::Together),
        })
    }

    /// Whether it is just the word `operators`, and no variable has that name.
    pub fn names_operators(&mut self, principal: &syntax::Principal) -> bool {
        let PrincipalKind::Path(name, fields) = &principal.node else {
            return false;
        };
        name.node == "operators" && fields.is_empty() && self.local(&name.node).is_none()
    }

    fn named_principal(
        &mut self,
        name: &'a Name,
        fields: &'a [Name],
        owners: Owners,
    ) -> Lowered<Principal> {
        let word = if fields.is_empty() {
            name.node.as_str()
        } else {
            ""
        };
        match (word, owners.sender, owners.each) {
            ("all", ..) => Ok(Principal::All),
            ("nobody", ..) => Ok(Principal::Nobody),
            ("committee", ..) => Ok(Principal::Operators(self.interface.committee.one_honest() as u8)),
            ("sender", Some(party), _) | ("each", _, Some(party)) => {
                Ok(Principal::Party { party, when: None })
            }
            ("sender", ..) if self.local(word).is_none() && self.stand_ins == StandIns::Records => {
                // A real argument may have that field.
                Err(Failed)
            }
            ("sender", ..) if self.local(word).is_none() => self.fail_with(
                "`sender` means the `sender` field of the value that is labelled, and this has none",
                "keep that field, or name the party, as in `offer.sender`",
            ),
            ("each", ..) => self.fail_with(
                "`each` means the party of a table's row, and this is no table",
                "make one with `by_sender`",
            ),
            _ if matches!(self.globals.item(word), Some(Item::Role { .. })) => {
                self.role(name).map(Principal::Role)
            }
            _ => {
                let whole = self.step(name.span, |this| this.name(&name.node))?;
                match fields.iter().try_fold(whole, |whole, field| self.field(&whole, field))? {
                    Term::Optional(present, party) => Ok(Principal::Party {
                        party: self.as_scalar(*party, Scalar::Party)?,
                        when: Some(present),
                    }),
                    party => {
                        Ok(Principal::Party { party: self.as_scalar(party, Scalar::Party)?, when: None })
                    }
                }
            }
        }
    }
}
