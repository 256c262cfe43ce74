use bulkhead::commands::{control, keygen, worker};
use bulkhead_lab::{run, simulate};
use clap::Parser;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: bulkhead::Allocator = bulkhead::Allocator;

/// Puts Bulkhead through faults and cheaters.
#[derive(Parser)]
#[command(name = "bulkhead-lab", version)]
enum Command {
    Run(Box<run::Arguments>),
    Simulate(simulate::command::Arguments),
    // The processes of a run.
    #[command(hide = true)]
    Control(control::Arguments),
    #[command(hide = true)]
    Worker(worker::Arguments),
    #[command(hide = true)]
    Keygen(keygen::Arguments),
}

fn main() -> ExitCode {
    let command = Command::parse();
    if !matches!(command, Command::Simulate(_)) {
        bulkhead::start_logging();
    }
    bulkhead::exit_code(match command {
        Command::Run(arguments) => run::run(*arguments),
        Command::Simulate(arguments) => simulate::command::run(arguments),
        Command::Control(arguments) => control::run_on(arguments, run::obedient(false)),
        Command::Worker(arguments) => worker::run_on(arguments, run::obedient(true)),
        Command::Keygen(arguments) => keygen::run(arguments),
    })
}
