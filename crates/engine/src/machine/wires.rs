//! How many wires a program holds at once.
//!
//! Each bit of a secret variable is a wire, which takes memory however few its lanes are. So with
//! wide rows, two bids can take more than thousands of narrow ones. The count follows from the
//! program alone. It leaves out the gates that merely wait to be run, which have their own bound.

use super::{
    carried_into,
    loops::RETIRED_PARTS_MAX,
    plan::{Plan, Step},
};
use bulkhead_compiler::Compiled;
use bulkhead_language::ir::{Op, Statement, Var};

/// A comparison is built whole, with so many gates for each bit of one side.
const WIRES_A_COMPARED_BIT: u64 = 16;
/// A level of a tree takes its rows apart into both sides of each pair, and puts the results back.
const COPIES_IN_A_TREE: u64 = 7;
/// The parts that have retired, the gates that join them, and the lanes that go on.
const COPIES_IN_A_LOOP: u64 = 2 * RETIRED_PARTS_MAX as u64 + 1;
/// As it is read, without the bids that are dropped, and in the lanes of the auctions.
const COPIES_OF_AN_INPUT: u64 = 3;

/// In any stage.
pub fn most_wires(compiled: &Compiled) -> u64 {
    let program = &compiled.program;
    let widths = Widths::new(compiled);
    let state: u64 = program
        .state
        .iter()
        .map(|state| u64::from(state.scalar.bits()))
        .sum();
    let mut most = 0;
    for (stage, statements) in program.stages.iter().enumerate() {
        let inherited = carried_into(compiled, stage);
        let (plan, _) = Plan::new(inherited, statements, carried_into(compiled, stage + 1));
        // All inputs are read before the first statement, even those that nothing uses.
        let inputs: u64 = statements
            .iter()
            .filter(|statement| matches!(statement.op, Op::Input { .. }))
            .map(|statement| widths.of(&statement.results))
            .sum();
        let given = state + widths.of(inherited) + inputs;
        most = most
            .max(given + (COPIES_OF_AN_INPUT - 1) * inputs)
            .max(widths.most_in(&plan, given, &[]));
    }
    most
}

/// For each variable, how many wires it has.
struct Widths(Vec<u64>);

impl Widths {
    fn new(compiled: &Compiled) -> Self {
        let program = &compiled.program;
        let mut widths = vec![0; program.variables.len()];
        let mut note = |statement: &Statement| {
            let mut variables = statement.op.operands();
            variables.extend(&statement.results);
            let is_secret = |var: &Var| !compiled.mechanism(*var).is_plaintext();
            // A value in plaintext gets wires when it meets a secret, unless it only passes by.
            let passes_by = matches!(
                statement.op,
                Op::Input { .. } | Op::Map { .. } | Op::Output { .. }
            );
            if passes_by || !variables.iter().any(is_secret) {
                variables.retain(is_secret);
            }
            for var in variables {
                widths[var.index()] = program[var].ty.scalar.bits().into();
            }
        };
        for statement in program.stages.iter().flatten() {
            statement.visit(&mut note);
        }
        Self(widths)
    }

    fn of(&self, variables: &[Var]) -> u64 {
        variables.iter().map(|var| self.0[var.index()]).sum()
    }

    /// While a block runs, if so many are `alive` when it starts. Its `parameters` are counted by
    /// the operation that runs it.
    fn most_in(&self, plan: &Plan, mut alive: u64, parameters: &[Var]) -> u64 {
        let mut parameters = parameters.to_vec();
        parameters.sort_unstable();
        let mut most = alive;
        for step in &plan.steps {
            let Statement { results, op, .. } = step.statement;
            let working = alive + self.working_copies(step);
            let inner = op.body().map_or(&[][..], |body| &body.parameters);
            most = most.max(self.most_in(&step.body, working, inner));
            match op {
                Op::Input { .. } => {}
                // These are held until the stage ends.
                Op::Output { .. } | Op::Keep { .. } => alive += self.of(&step.reads),
                _ => alive += self.of(results),
            }
            most = most.max(working + self.of(results));
            for var in &step.dying {
                if parameters.binary_search(var).is_err() {
                    alive -= self.0[var.index()];
                }
            }
        }
        most
    }

    /// What a statement holds while it runs, beyond its operands, its results and its body's variables.
    fn working_copies(&self, step: &Step) -> u64 {
        let op = &step.statement.op;
        let mut operands = op.operands();
        let own = match op {
            Op::Less(_) | Op::Equal(..) => WIRES_A_COMPARED_BIT * self.of(&operands) / 2,
            Op::Sort { keys, .. } => WIRES_A_COMPARED_BIT * self.of(keys),
            Op::Reduce { lists, .. } | Op::Scan { lists, .. } => COPIES_IN_A_TREE * self.of(lists),
            Op::Loop { lists, .. } => {
                self.of(lists) + COPIES_IN_A_LOOP * self.of(&step.statement.results)
            }
            Op::List(items) => self.of(items),
            _ => 0,
        };
        // What a body reads from around it is copied into its lanes.
        operands.sort_unstable();
        let mut lifted = step.reads.clone();
        lifted.retain(|var| operands.binary_search(var).is_err());
        own + self.of(&lifted)
    }
}
