//! Lists and tables with a bound, `[T; ..8]`, which may stand where a size must be fixed: in a
//! parameter, a bid or state.
//!
//! Outside the program such a list is *padded* to an array of optionals. Inside, it is a list like
//! any other, with a slot for each item. Lowering converts between the two with ordinary
//! statements, so labels, the validator and the engine need no rule for it.

use super::{
    Failed, Lowered, Lowerer,
    term::{List, Term},
    types::{Meeting, Type},
};
use crate::{
    ir::Var,
    scalar::{Binary, Scalar},
};
use bulkhead_primitives::Party;

impl Type<'_> {
    /// As the program sees it.
    pub fn unbounded(&self) -> Self {
        match self {
            Self::Bounded(rows, _) => rows.unbounded(),
            _ => self.map_parts(Self::unbounded),
        }
    }

    /// As it is sent or kept.
    pub fn padded(&self) -> Self {
        match self {
            Self::Bounded(rows, room) => {
                let item = Self::Optional(Box::new(rows.parts()[0].padded()));
                Self::Array(Box::new(item), Some(*room))
            }
            _ => self.map_parts(Self::padded),
        }
    }

    pub fn has_bound(&self) -> bool {
        self.contains(|ty| matches!(ty, Self::Bounded(..)))
    }

    pub fn has_bounded_table(&self) -> bool {
        self.contains(|ty| matches!(ty, Self::Bounded(rows, _) if matches!(**rows, Self::Table(_))))
    }
}

impl<'a> Lowerer<'a> {
    /// From a term of the padded type to one of the unbounded type. Fields that `ty` lacks stay.
    /// `clean` may replace each variable that goes into a list.
    pub fn unpad(
        &mut self,
        term: Term<'a>,
        ty: &Type<'a>,
        clean: fn(&mut Self, Var) -> Var,
    ) -> Lowered<Term<'a>> {
        if !ty.has_bound() {
            return Ok(term);
        }
        let parts = ty.parts();
        match (term, ty) {
            (Term::Array(items), Type::Bounded(rows, _)) => {
                let optional = Type::Optional(Box::new(parts[0].clone()));
                let mut slots = Vec::new();
                for item in items {
                    let item = item.substitute(&mut |var| clean(self, var));
                    slots.push(self.unpad(item, &optional, |_, var| var)?);
                }
                let Term::Optional(present, row) = *self.list_of(&slots).row else {
                    return Err(Failed);
                };
                let table = matches!(**rows, Type::Table(_));
                Ok(Term::List(List {
                    present,
                    row,
                    table,
                }))
            }
            (Term::Optional(present, value), _) => Ok(Term::optional(
                present,
                self.unpad(*value, parts[0], clean)?,
            )),
            (Term::List(bids), _) => self
                .map_rows(&bids, |this, bid| this.unpad(bid, parts[0], clean))
                .map(Term::List),
            (mut record, Type::Record(fields)) => {
                for (name, ty) in fields {
                    let field = record.field_mut(name).ok_or(Failed)?;
                    *field = self.unpad(field.clone(), ty, clean)?;
                }
                Ok(record)
            }
            (other, _) => {
                // An array has one type for all its items.
                let mut types = parts.into_iter().cycle();
                other.try_map_parts(|part| self.unpad(part, types.next().ok_or(Failed)?, clean))
            }
        }
    }

    /// Nobody checks the parties in a parameter's list. So, as in a bid, a word that is no party
    /// counts as member 0 of the first role.
    pub fn real_if_party(&mut self, var: Var) -> Var {
        if self.builder.scalar(var) != Scalar::Party {
            return var;
        }
        let mut is_real = self.builder.flag(false);
        for (role, declared) in (0..).zip(&self.interface.roles) {
            // The role is the low byte of a party's word.
            let scalar = if declared.family {
                Scalar::SLOT
            } else {
                Scalar::COUNT
            };
            let found = self.builder.cast(var, scalar);
            let wanted = self
                .builder
                .constant(scalar, Party { role, number: 0 }.to_word());
            let is_member = self.builder.equal(found, wanted);
            is_real = self.builder.binary(Binary::Or, is_real, is_member);
        }
        let zero = self.builder.constant(Scalar::Party, 0);
        self.builder.select(is_real, var, zero)
    }

    /// The padded form of what state of this type starts from.
    pub fn initial_state(&mut self, initial: Term<'a>, ty: &Type<'a>) -> Lowered<Term<'a>> {
        if ty.parts().into_iter().any(Type::has_bound) {
            return self.fail_with(
                "a list or a table in state cannot stand inside another type",
                "give it a `state` variable of its own",
            );
        }
        match (ty, initial) {
            (Type::Bounded(..), Term::List(list)) if list.is_untyped() => {
                Ok(self.zero(&ty.padded()))
            }
            (Type::Bounded(..), _) => self.fail("a list or a table in state starts from `[]`"),
            (_, initial) => self.conform(initial, ty, Meeting::Assigned),
        }
    }

    /// The padded form of what is left in state that has so much room, and began as `recalled`.
    pub fn pad_state(
        &mut self,
        value: Term<'a>,
        recalled: Term<'a>,
        room: usize,
    ) -> Lowered<Term<'a>> {
        let room = Term::Literal(room as i128);
        self.call_named("_kept", false, vec![value, recalled, room])
    }
}
