//! A sender's program may be skipped: a dishonest client sends any bits in place of its yields. So
//! every choice of yields must be one that an honest bid leads to, once each `claimed` value is the
//! sender's to pick.
//!
//! Selection reasons about the whole program before it is cut. This reads the sender's finished
//! program alone, and shares no code with it. It finds which *goals* an honest sender can reach: to
//! give a value any word, or to make it zero. A goal is reached by way of goals for operands that
//! nothing else reads, so that reaching one undoes no other. Each yield must be able to take any
//! word, and be sent once.

use super::Flaw;
use crate::choreography::{Action, Choreography, Location};
use bulkhead_language::{
    ir::{Op, Program, Statement, Var},
    scalar::{Binary, Scalar},
};
use std::collections::{BTreeMap, BTreeSet};

pub fn check(choreography: &Choreography) -> Result<(), Flaw> {
    for steps in &choreography.stages {
        for turn in steps.chunk_by(|one, next| one.at == next.at) {
            if !matches!(turn[0].at, Location::Sender(_)) {
                continue;
            }
            let mut sender = Sender::new(&choreography.program);
            for step in turn {
                match &step.action {
                    Action::Take(parameters) => sender.take(parameters),
                    Action::Run(statement) => sender.run(statement),
                    Action::Give(yields) => sender.give(yields)?,
                    Action::Seal => {}
                }
            }
        }
    }
    Ok(())
}

struct Sender<'a> {
    program: &'a Program,
    fields: BTreeSet<Var>,
    /// The sender, the slot, and all that follows from either.
    from_header: BTreeSet<Var>,
    statements: Vec<&'a Statement>,
    reads: BTreeMap<Var, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Goal {
    Any(Var),
    Zero(Var),
}

/// Goals for operands that together reach a goal for the result.
type Way = Vec<Goal>;

impl<'a> Sender<'a> {
    fn new(program: &'a Program) -> Self {
        Self {
            program,
            fields: BTreeSet::new(),
            from_header: BTreeSet::new(),
            statements: Vec::new(),
            reads: BTreeMap::new(),
        }
    }

    fn take(&mut self, parameters: &[Var]) {
        self.from_header.extend(parameters.iter().take(2));
        self.fields.extend(parameters.iter().skip(2));
    }

    fn run(&mut self, statement: &'a Statement) {
        statement.visit(&mut |inner| {
            let yields = inner.op.body().map_or(&[][..], |body| &body.yields);
            for &var in inner.op.operands().iter().chain(yields) {
                *self.reads.entry(var).or_default() += 1;
            }
        });
        if self.follows_from_header(statement) {
            self.from_header.extend(&statement.results);
        }
        self.statements.push(statement);
    }

    /// A statement with a body is taken as a whole, and may be several computations side by side.
    /// Only the source can tell them apart, so the checker answers for those, and this for all
    /// others.
    fn follows_from_header(&self, statement: &Statement) -> bool {
        let is_several = statement.op.body().is_some() || statement.results.len() > 1;
        !is_several
            && statement
                .op
                .operands()
                .iter()
                .any(|operand| self.from_header.contains(operand))
    }

    fn give(&mut self, yields: &[Var]) -> Result<(), Flaw> {
        let mut sent = BTreeSet::new();
        for &var in yields {
            // A cheater would send two different values for it.
            if !sent.insert(var) {
                return Err(Flaw::Forgeable(var));
            }
            *self.reads.entry(var).or_default() += 1;
        }
        let mut reached: BTreeSet<Goal> =
            self.fields.iter().map(|&field| Goal::Any(field)).collect();
        for statement in &self.statements {
            let &[result] = &statement.results[..] else {
                continue;
            };
            if self.can_take(&self.ways_to_any(result, &statement.op), &reached) {
                reached.insert(Goal::Any(result));
            }
            if self.can_take(&ways_to_zero(self.scalar(result), &statement.op), &reached) {
                reached.insert(Goal::Zero(result));
            }
        }
        match yields
            .iter()
            .find(|&&var| !reached.contains(&Goal::Any(var)))
        {
            Some(&var) => Err(Flaw::Forgeable(var)),
            None => Ok(()),
        }
    }

    fn scalar(&self, var: Var) -> Scalar {
        self.program[var].ty.scalar
    }

    fn can_take(&self, ways: &[Way], reached: &BTreeSet<Goal>) -> bool {
        let is_at_hand = |&goal: &Goal| {
            let (Goal::Any(operand) | Goal::Zero(operand)) = goal;
            // The committee turns a sent word into a real party. In here a party is real already,
            // and not any word.
            if self.scalar(operand) == Scalar::Party || self.reads[&operand] != 1 {
                return false;
            }
            reached.contains(&goal) || reached.contains(&Goal::Any(operand))
        };
        ways.iter().any(|way| way.iter().all(is_at_hand))
    }

    fn ways_to_any(&self, result: Var, op: &Op) -> Vec<Way> {
        let any = |operands: &[Var]| {
            operands
                .iter()
                .map(|&operand| Goal::Any(operand))
                .collect::<Way>()
        };
        let scalar = self.scalar(result);
        if scalar == Scalar::Party {
            return Vec::new();
        }
        match *op {
            Op::Claim(value) if !self.from_header.contains(&value) => vec![Way::new()],
            Op::Not(value) => vec![any(&[value])],
            Op::Cast(value) if self.scalar(value).mask() >= scalar.mask() => vec![any(&[value])],
            Op::Binary(binary, left, right) => {
                binary_ways_to_any(in_miniature(binary, scalar), left, right)
            }
            Op::Equal(left, right) => vec![any(&[left]), any(&[right])],
            Op::Less(ref pairs) => pairs
                .iter()
                .take(1)
                .map(|&(left, right)| any(&[left, right]))
                .collect(),
            Op::Select {
                condition,
                then,
                otherwise,
            } => {
                vec![
                    any(&[then, otherwise]),
                    any(&[condition, then]),
                    any(&[condition, otherwise]),
                ]
            }
            _ => Vec::new(),
        }
    }
}

/// The words of a 3-bit type.
const WORDS: std::ops::Range<u64> = 0..8;

/// Selection has a table of what each operator can do. This file asks the arithmetic itself, on
/// 3-bit numbers.
fn in_miniature(binary: Binary, scalar: Scalar) -> impl Fn(u64, u64) -> u64 {
    let small = if scalar.is_signed() {
        Scalar::Signed(3)
    } else {
        Scalar::Unsigned(3)
    };
    move |left, right| binary.apply(small, left, right)
}

fn binary_ways_to_any(apply: impl Fn(u64, u64) -> u64, left: Var, right: Var) -> Vec<Way> {
    let reaches_all = |result: &dyn Fn(u64) -> u64| {
        WORDS.map(result).collect::<BTreeSet<_>>().len() == WORDS.count()
    };
    let onto_by_left = |right: u64| reaches_all(&|left| apply(left, right));
    let onto_by_right = |left: u64| reaches_all(&|right| apply(left, right));
    possible([
        (WORDS.into_iter().all(onto_by_left), vec![Goal::Any(left)]),
        (WORDS.into_iter().all(onto_by_right), vec![Goal::Any(right)]),
        (onto_by_left(0), vec![Goal::Any(left), Goal::Zero(right)]),
        (onto_by_right(0), vec![Goal::Zero(left), Goal::Any(right)]),
        (
            WORDS.into_iter().any(onto_by_left),
            vec![Goal::Any(left), Goal::Any(right)],
        ),
    ])
}

fn ways_to_zero(scalar: Scalar, op: &Op) -> Vec<Way> {
    match *op {
        Op::Cast(value) => vec![vec![Goal::Zero(value)]],
        Op::Binary(binary, left, right) => {
            let apply = in_miniature(binary, scalar);
            possible([
                (
                    WORDS.into_iter().all(|other| apply(0, other) == 0),
                    vec![Goal::Zero(left)],
                ),
                (
                    WORDS.into_iter().all(|other| apply(other, 0) == 0),
                    vec![Goal::Zero(right)],
                ),
                (apply(0, 0) == 0, vec![Goal::Zero(left), Goal::Zero(right)]),
            ])
        }
        _ => Vec::new(),
    }
}

fn possible(ways: impl IntoIterator<Item = (bool, Way)>) -> Vec<Way> {
    ways.into_iter()
        .filter(|(works, _)| *works)
        .map(|(_, way)| way)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, Split, validator::validate};

    /// A program whose sender computes `value`, and sends the field `c` beside it.
    fn split(value: &str) -> Split {
        let source = format!(
            "committee 4 tolerating 1; family Carrier;
            program test(miles: u8) {{
                input bids: [{{a: u8, b: u8, c: u8}}] from Carrier {{read: sender, trust: sender}};
                let rows = endorse bids.map(|bid| ({value}, bid.c)) to {{trust: all}};
                output rows to all = declassify rows to {{read: all}};
            }}"
        );
        Split::of(&source, Options::default()).unwrap()
    }

    /// Puts another operation in place of each of the sender's for which `change` gives one.
    fn is_refused(value: &str, change: impl Fn(&[Var], &Op) -> Option<Op>) -> bool {
        let Split {
            mut choreography,
            central,
            mut labels,
            ..
        } = split(value);
        let Action::Take(parameters) = choreography.stages[0][0].action.clone() else {
            panic!("no bid")
        };
        for step in &mut choreography.stages[0] {
            if let (Location::Sender(_), Action::Run(statement)) = (step.at, &mut step.action)
                && let Some(op) = change(&parameters, &statement.op)
            {
                statement.op = op;
            }
        }
        matches!(
            validate(&choreography, &central, &mut labels),
            Err(Flaw::Forgeable(_))
        )
    }

    #[test]
    fn an_operation_that_is_not_onto_cannot_be_left_to_the_sender() {
        for binary in Binary::ALL {
            let refused = is_refused("bid.a * bid.b + miles", |_, op| match *op {
                Op::Binary(Binary::Add, left, right) => Some(Op::Binary(binary, left, right)),
                _ => None,
            });
            let is_onto = matches!(binary, Binary::Add | Binary::Subtract | Binary::Xor);
            assert_eq!(refused, !is_onto, "{binary:?}");
        }
    }

    #[test]
    fn a_product_needs_two_fields_that_serve_nothing_else() {
        // The parameters are the sender, the slot, `a`, `b` and `c`, which is sent as well.
        for (other, is_forgeable) in [(1, true), (2, true), (3, false), (4, true)] {
            let refused = is_refused("bid.a * bid.b", |parameters, _| {
                Some(Op::Binary(
                    Binary::Multiply,
                    parameters[2],
                    parameters[other],
                ))
            });
            assert_eq!(refused, is_forgeable, "parameter {other}");
        }
    }

    #[test]
    fn a_saturating_sum_needs_a_term_that_can_be_zero() {
        for (binary, is_forgeable) in [(Binary::And, false), (Binary::Or, true)] {
            let refused = is_refused("bid.a +| bid.b * miles", |_, op| match *op {
                Op::Binary(Binary::Multiply, left, right) => Some(Op::Binary(binary, left, right)),
                _ => None,
            });
            assert_eq!(refused, is_forgeable, "{binary:?}");
        }
    }

    #[test]
    fn a_cap_is_left_to_the_sender_only_by_a_claim() {
        assert!(is_refused("claimed(min(bid.a, 10))", |_, op| match *op {
            Op::Claim(value) => Some(Op::Not(value)),
            _ => None,
        }));
    }

    #[test]
    fn a_slot_is_not_sent_even_as_a_claim() {
        assert!(is_refused(
            "claimed(min(bid.a, 10))",
            |parameters, op| match op {
                Op::Claim(_) => Some(Op::Claim(parameters[1])),
                _ => None,
            }
        ));
    }

    #[test]
    fn neither_the_slot_nor_one_value_twice_can_be_sent() {
        for second in [1, 4] {
            let mut choreography = split("bid.a").choreography;
            let Action::Take(parameters) = choreography.stages[0][0].action.clone() else {
                panic!("no bid")
            };
            choreography.stages[0][1].action =
                Action::Give(vec![parameters[4], parameters[second]]);
            assert_eq!(
                check(&choreography),
                Err(Flaw::Forgeable(parameters[second]))
            );
        }
    }
}
