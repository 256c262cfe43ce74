//! A sender's program may be skipped: a dishonest client sends any bits in place of its yields. So every choice of
//! yields must be one that an honest bid leads to, once each `claimed` value is the sender's to pick.
//!
//! Selection reasons about the whole program before it is cut. This reads the sender's finished program alone, and
//! shares no code with it. A value is *settable* if it is a field of the bid or a claim, or if it takes every value
//! of its type by way of settable operands that nothing else reads. Each yield must be settable, and sent once.

use super::Flaw;
use crate::choreography::{Action, Choreography, Place};
use bulkhead_language::{
    ir::{Op, Program, Statement, Var},
    scalar::{Binary, Scalar},
};
use std::collections::{BTreeMap, BTreeSet};

pub fn check(choreography: &Choreography) -> Result<(), Flaw> {
    for steps in &choreography.stages {
        for turn in steps.chunk_by(|one, next| one.at == next.at) {
            if !matches!(turn[0].at, Place::Giver(_)) {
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
    from_envelope: BTreeSet<Var>,
    statements: Vec<&'a Statement>,
    reads: BTreeMap<Var, usize>,
}

/// Operands that, set together, give an operation any result that is wanted.
type Way = Vec<Var>;

impl<'a> Sender<'a> {
    fn new(program: &'a Program) -> Self {
        Self {
            program,
            fields: BTreeSet::new(),
            from_envelope: BTreeSet::new(),
            statements: Vec::new(),
            reads: BTreeMap::new(),
        }
    }

    fn take(&mut self, parameters: &[Var]) {
        self.from_envelope.extend(parameters.iter().take(2));
        self.fields.extend(parameters.iter().skip(2));
    }

    fn run(&mut self, statement: &'a Statement) {
        statement.visit(&mut |inner| {
            let yields = inner.op.body().map_or(&[][..], |body| &body.yields);
            for &var in inner.op.operands().iter().chain(yields) {
                *self.reads.entry(var).or_default() += 1;
            }
        });
        if self.follows_from_envelope(statement) {
            self.from_envelope.extend(&statement.results);
        }
        self.statements.push(statement);
    }

    /// A statement with a body is taken as a whole, and may be several computations side by side. Only the source
    /// can tell them apart, so the checker answers for those, and this for all others.
    fn follows_from_envelope(&self, statement: &Statement) -> bool {
        let is_several = statement.op.body().is_some() || statement.results.len() > 1;
        !is_several && statement.op.operands().iter().any(|operand| self.from_envelope.contains(operand))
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
        let mut settable = self.fields.clone();
        for statement in &self.statements {
            let is_at_hand = |operand: &Var| {
                // The committee turns a sent word into a real party. In here, a party is real already, not any word.
                let is_any_word = self.program[*operand].ty.scalar != Scalar::Party;
                is_any_word && self.reads[operand] == 1 && settable.contains(operand)
            };
            if self.ways(statement).iter().any(|way| way.iter().all(is_at_hand)) {
                settable.extend(&statement.results);
            }
        }
        match yields.iter().find(|var| !settable.contains(var)) {
            Some(&var) => Err(Flaw::Forgeable(var)),
            None => Ok(()),
        }
    }

    fn ways(&self, statement: &Statement) -> Vec<Way> {
        let &[result] = &statement.results[..] else { return Vec::new() };
        let scalar = self.program[result].ty.scalar;
        if scalar == Scalar::Party {
            return Vec::new();
        }
        match statement.op {
            Op::Claim(value) if !self.from_envelope.contains(&value) => vec![Way::new()],
            Op::Not(value) => vec![vec![value]],
            Op::Cast(value) if self.program[value].ty.scalar.mask() >= scalar.mask() => vec![vec![value]],
            Op::Binary(binary, left, right) => binary_ways(binary, scalar, left, right),
            Op::Equal(left, right) => vec![vec![left], vec![right]],
            Op::Less(ref pairs) => pairs.iter().take(1).map(|&(left, right)| vec![left, right]).collect(),
            Op::Select { condition, then, otherwise } => {
                vec![vec![then, otherwise], vec![condition, then], vec![condition, otherwise]]
            }
            _ => Vec::new(),
        }
    }
}

/// Selection has a table of the operators that are onto. This asks the arithmetic itself, on 3-bit numbers.
fn binary_ways(binary: Binary, scalar: Scalar, left: Var, right: Var) -> Vec<Way> {
    let small = if scalar.is_signed() { Scalar::Signed(3) } else { Scalar::Unsigned(3) };
    let reaches_all = |result: &dyn Fn(u64) -> u64| (0..8).map(result).collect::<BTreeSet<_>>().len() == 8;
    let onto_by_left = |right: u64| reaches_all(&|left| binary.apply(small, left, right));
    let onto_by_right = |left: u64| reaches_all(&|right| binary.apply(small, left, right));

    let mut ways = Vec::new();
    if (0..8).all(onto_by_left) {
        ways.push(vec![left]);
    }
    if (0..8).all(onto_by_right) {
        ways.push(vec![right]);
    }
    if (0..8).any(onto_by_left) {
        ways.push(vec![left, right]);
    }
    ways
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
        let Split { mut choreography, central, mut labels, .. } = split(value);
        let Action::Take(parameters) = choreography.stages[0][0].action.clone() else { panic!("no bid") };
        for step in &mut choreography.stages[0] {
            if let (Place::Giver(_), Action::Run(statement)) = (step.at, &mut step.action)
                && let Some(op) = change(&parameters, &statement.op)
            {
                statement.op = op;
            }
        }
        matches!(validate(&choreography, &central, &mut labels), Err(Flaw::Forgeable(_)))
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
                Some(Op::Binary(Binary::Multiply, parameters[2], parameters[other]))
            });
            assert_eq!(refused, is_forgeable, "parameter {other}");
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
        assert!(is_refused("claimed(min(bid.a, 10))", |parameters, op| match op {
            Op::Claim(_) => Some(Op::Claim(parameters[1])),
            _ => None,
        }));
    }

    #[test]
    fn neither_the_slot_nor_one_value_twice_can_be_sent() {
        for second in [1, 4] {
            let mut choreography = split("bid.a").choreography;
            let Action::Take(parameters) = choreography.stages[0][0].action.clone() else { panic!("no bid") };
            choreography.stages[0][1].action = Action::Give(vec![parameters[4], parameters[second]]);
            assert_eq!(check(&choreography), Err(Flaw::Forgeable(parameters[second])));
        }
    }
}
