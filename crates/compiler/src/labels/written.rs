//! What the clauses of a written label mean.
//!
//! The program declares once how many operators it tolerates. Every clause concedes to any more
//! than that, unless it says `despite`.

use super::{formula::Formula, parties::Parties};
use bulkhead_language::{
    interface::Interface,
    ir::{Clause, Principal},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Half {
    Read,
    Trust,
}

/// The operators from whom the program expects no protection.
pub fn concession(interface: &Interface) -> Formula {
    Formula::operators(interface.committee.one_honest() as u8)
}

/// How many operators a clause must withstand, if that is more than the program tolerates anyway.
pub fn withstands(interface: &Interface, clause: &Clause) -> Option<u8> {
    clause
        .despite
        .filter(|&count| usize::from(count) > interface.committee.faults())
}

/// The readers or the corrupters that a clause admits, or `None` if they are too many to list.
///
/// `despite` in a trust clause is left out. Nothing that the committee computes can meet it, so it
/// is no property that flows: it is a demand on how an input travels, and the rules record it as
/// one.
pub fn meaning(
    parties: &mut Parties,
    interface: &Interface,
    clause: &Clause,
    half: Half,
) -> Option<Formula> {
    let conceded = match (half, withstands(interface, clause)) {
        (Half::Read, Some(count)) => Formula::operators(count.saturating_add(1)),
        _ => concession(interface),
    };
    Some(principal(parties, interface, &clause.who, half)?.or(&conceded))
}

fn principal(
    parties: &mut Parties,
    interface: &Interface,
    who: &Principal,
    half: Half,
) -> Option<Formula> {
    Some(match (who, half) {
        // One cheating operator can tell everyone, so what it reads is no secret.
        (Principal::All | Principal::EachOperator, Half::Read)
        | (Principal::Nobody, Half::Trust) => Formula::anyone(),
        (Principal::Nobody, Half::Read)
        | (Principal::All | Principal::EachOperator, Half::Trust) => Formula::no_one(),
        (Principal::Operators(count), Half::Read) => Formula::operators(*count),
        // It takes a member of every group of so many to deceive them all.
        (Principal::Operators(count), Half::Trust) => {
            Formula::operators((interface.committee.size() as u8 + 1).saturating_sub(*count))
        }
        (Principal::Role(role), _) => match (parties.sole_member(interface, *role), half) {
            (Some(member), _) => Formula::party(parties.principal(member, None)),
            (None, Half::Read) => Formula::any(*role),
            (None, Half::Trust) => Formula::every(*role),
        },
        (Principal::Party { party, when }, _) => Formula::party(
            parties.principal(parties.name(*party), when.map(|when| parties.name(when))),
        ),
        (Principal::Either(parts), Half::Read) | (Principal::Together(parts), Half::Trust) => {
            combine(
                parties,
                interface,
                parts,
                half,
                Formula::no_one(),
                Formula::or,
            )?
        }
        (Principal::Together(parts), Half::Read) | (Principal::Either(parts), Half::Trust) => {
            combine(
                parties,
                interface,
                parts,
                half,
                Formula::anyone(),
                Formula::and,
            )?
        }
    })
}

fn combine(
    parties: &mut Parties,
    interface: &Interface,
    parts: &[Principal],
    half: Half,
    unit: Formula,
    operator: fn(&Formula, &Formula) -> Formula,
) -> Option<Formula> {
    parts.iter().try_fold(unit, |so_far, part| {
        Some(operator(
            &so_far,
            &principal(parties, interface, part, half)?,
        ))
        .filter(|all| !all.is_too_large())
    })
}
