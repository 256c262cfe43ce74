//! Endpoint projection: a role's own program is the steps of the choreography at its location, in
//! their order.

use crate::{
    Compiled, Options,
    choreography::{Action, Choreography, Location, Step, senders_name},
    rewrite,
};
use bulkhead_language::ir::{Block, Printer, Program, Var};
use std::fmt;

pub fn project(choreography: &Choreography, options: Options) -> Compiled {
    let interface = &choreography.program.interface;
    let empty = || Block {
        parameters: Vec::new(),
        statements: Vec::new(),
        yields: Vec::new(),
    };
    let mut senders = vec![empty(); interface.inputs.len()];
    let mut recipients = vec![empty(); interface.outputs.len()];
    let mut stages = Vec::new();
    for steps in &choreography.stages {
        let mut committee = empty();
        for Step { at, action } in steps {
            let own = match *at {
                Location::Sender(input) => &mut senders[input],
                Location::Committee => &mut committee,
                Location::Recipient(output) => &mut recipients[output],
            };
            match action {
                Action::Take(vars) => own.parameters.clone_from(vars),
                Action::Run(statement) => own.statements.push(statement.clone()),
                Action::Give(vars) => own.yields.clone_from(vars),
                // The runtime starts a stage only once it is sealed.
                Action::Seal => {}
            }
        }
        stages.push(committee.statements);
    }
    let program = Program {
        stages,
        ..choreography.program.clone()
    };
    Compiled {
        version: Compiled::VERSION,
        options,
        mechanisms: choreography.mechanisms.clone(),
        state: choreography.state.clone(),
        carried: rewrite::carried(&program),
        program,
        senders,
        recipients,
    }
}

/// Each role's program in turn.
impl fmt::Display for Compiled {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let remark = |var| format!(" @{}", self.mechanism(var));
        let printer = Printer {
            program: &self.program,
            remark: &remark,
        };
        let interface = self.interface();
        let list = |vars: &[Var]| {
            vars.iter()
                .map(|&var| printer.var(var))
                .collect::<Vec<_>>()
                .join(", ")
        };
        let block = |f: &mut fmt::Formatter, block: &Block, take: &str, give: &str| {
            writeln!(f, "    {take} {}", list(&block.parameters))?;
            block
                .statements
                .iter()
                .try_for_each(|statement| f.write_str(&printer.statement(statement, 1)))?;
            writeln!(f, "    {give} {}", list(&block.yields))
        };
        writeln!(
            f,
            "program {}, version {}, hash {}",
            interface.name,
            self.version,
            self.hash()
        )?;
        for (input, sender) in self.senders.iter().enumerate() {
            writeln!(
                f,
                "\nrole {}, giving {}",
                senders_name(interface, input),
                interface.inputs[input].name
            )?;
            block(f, sender, "take", "send")?;
        }
        for (name, statements) in interface.stages.iter().zip(&self.program.stages) {
            writeln!(f, "\nrole operator, once stage {name} is sealed")?;
            for statement in statements {
                f.write_str(
                    &printer
                        .statement(statement, 1)
                        .replace(" to {}", "")
                        .replace(" {}\n", "\n"),
                )?;
            }
        }
        for (output, recipient) in interface.outputs.iter().zip(&self.recipients) {
            writeln!(
                f,
                "\nrole {}, getting {}",
                if output.is_private() {
                    "recipient"
                } else {
                    "anyone"
                },
                output.name
            )?;
            block(f, recipient, "receive", "learn")?;
        }
        Ok(())
    }
}
