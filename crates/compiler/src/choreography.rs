//! The choreography, which is the whole protocol as one global program: who does what, and what
//! passes between them.
//!
//! Every stage has the same outline. Senders compute and send, each at its own pace. The seal fixes
//! what has arrived, so that gathering never waits for a member of a family. The committee
//! computes, and recipients finish what it sends them. Nobody branches, so nobody has to be told of
//! another's choice; and all that a party waits for is the seal or a certified result, so no order
//! of messages can cause a deadlock.
//!
//! To the compiler, *the seal* is one step. At run time it is the whole agreement on a window's
//! inputs, which takes five operators' seals in every shard (`docs/protocol/inputs.md`).

use crate::Mechanism;
use bulkhead_language::{
    interface::{Interface, SenderRole},
    ir::{Block, Op, Printer, Program, Statement, Var},
};
use std::fmt;

#[derive(Debug, Clone)]
pub struct Choreography {
    /// The interface and the variables. Its own stages are empty.
    pub program: Program,
    pub stages: Vec<Vec<Step>>,
    /// For each variable.
    pub mechanisms: Vec<Mechanism>,
    /// For each variable, the one of the source whose value it holds: itself, unless selection made
    /// it.
    pub(crate) origins: Vec<Var>,
    /// For each scalar of persistent state.
    pub(crate) state: Vec<Mechanism>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Location {
    /// Whoever gives a bid for this input, once for each bid.
    Sender(usize),
    Committee,
    /// Whoever gets this output.
    Recipient(usize),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    pub at: Location,
    pub action: Action,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// A sender takes a bid from its owner, or a recipient takes what the committee's `Output`
    /// sent.
    Take(Vec<Var>),
    /// At the committee, an `Input` gathers what senders sent and an `Output` sends.
    Run(Statement),
    /// A sender sends these to the committee, or a recipient shows them to its owner.
    Give(Vec<Var>),
    /// The log fixes the bids of the stage.
    Seal,
}

impl Choreography {
    pub(crate) fn weave(
        mut program: Program,
        origins: Vec<Var>,
        mechanisms: Vec<Mechanism>,
        state: Vec<Mechanism>,
        senders: Vec<Block>,
        recipients: Vec<Block>,
    ) -> Self {
        let mut stages = vec![Vec::new(); program.stages.len()];
        for (input, block) in senders.into_iter().enumerate() {
            stages[usize::from(program.interface.inputs[input].stage)]
                .extend(steps(Location::Sender(input), block));
        }
        for (steps, statements) in stages.iter_mut().zip(std::mem::take(&mut program.stages)) {
            let actions = [Action::Seal]
                .into_iter()
                .chain(statements.into_iter().map(Action::Run));
            steps.extend(actions.map(|action| Step {
                at: Location::Committee,
                action,
            }));
        }
        for (output, recipient) in recipients.into_iter().enumerate() {
            let stage = usize::from(program.interface.outputs[output].stage);
            stages[stage].extend(steps(Location::Recipient(output), recipient));
        }
        Self {
            program,
            stages,
            mechanisms,
            origins,
            state,
        }
    }

    pub fn mechanism(&self, var: Var) -> Mechanism {
        self.mechanisms[var.index()]
    }

    pub(crate) fn origin(&self, var: Var) -> Var {
        self.origins[var.index()]
    }
}

fn steps(
    at: Location,
    Block {
        parameters,
        statements,
        yields,
    }: Block,
) -> impl Iterator<Item = Step> {
    let actions = [Action::Take(parameters)]
        .into_iter()
        .chain(statements.into_iter().map(Action::Run));
    actions
        .chain([Action::Give(yields)])
        .map(move |action| Step { at, action })
}

/// Who may give an input, as the source names them: `shipper`, or `Carrier | Shipper`.
pub(crate) fn senders_name(interface: &Interface, input: usize) -> String {
    let name = |sender: &SenderRole| match *sender {
        SenderRole::Role(role) => interface.roles[usize::from(role)].name.as_str(),
        SenderRole::Parameter(word) => {
            let words = interface
                .parameters
                .iter()
                .flat_map(|field| field.shape.columns().into_iter().map(move |_| field));
            words
                .map(|field| field.name.as_str())
                .nth(word)
                .unwrap_or("a parameter")
        }
    };
    interface.inputs[input]
        .senders
        .iter()
        .map(name)
        .collect::<Vec<_>>()
        .join(" | ")
}

impl fmt::Display for Choreography {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let remark = |var| format!(" @{}", self.mechanism(var));
        let printer = Printer {
            program: &self.program,
            remark: &remark,
        };
        let interface = &self.program.interface;
        let list = |vars: &[Var]| {
            vars.iter()
                .map(|&var| printer.var(var))
                .collect::<Vec<_>>()
                .join(", ")
        };
        for (name, steps) in interface.stages.iter().zip(&self.stages) {
            writeln!(f, "stage {name}")?;
            for run in steps.chunk_by(|one, next| one.at == next.at) {
                match run[0].at {
                    Location::Sender(input) => {
                        writeln!(
                            f,
                            "    at {}, for each bid of {}",
                            senders_name(interface, input),
                            interface.inputs[input].name
                        )?;
                    }
                    Location::Committee => writeln!(f, "    at the committee")?,
                    Location::Recipient(output) => writeln!(
                        f,
                        "    at each recipient of {}",
                        interface.outputs[output].name
                    )?,
                }
                for Step { at, action } in run {
                    match (action, at) {
                        (Action::Take(vars), Location::Sender(_)) => {
                            writeln!(f, "        take {}", list(vars))?
                        }
                        (Action::Take(vars), _) => {
                            writeln!(f, "        receive {} <- committee @signed", list(vars))?
                        }
                        (Action::Give(vars), Location::Sender(_)) => {
                            writeln!(f, "        send {} -> committee", list(vars))?
                        }
                        (Action::Give(vars), _) => writeln!(f, "        learn {}", list(vars))?,
                        (Action::Seal, _) => {
                            writeln!(f, "        seal the bids that have arrived")?
                        }
                        (Action::Run(statement), _) => {
                            f.write_str(&self.statement(&printer, statement))?
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

impl Choreography {
    fn statement(&self, printer: &Printer, statement: &Statement) -> String {
        let text = printer.statement(statement, 2);
        match statement.op {
            Op::Input { input, .. } => text.replace(
                " {}\n",
                &format!(" <- {}\n", senders_name(&self.program.interface, input)),
            ),
            _ => text.replace(" to {}", ""),
        }
    }
}
