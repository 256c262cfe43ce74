use bulkhead::commands::{control, folder, keygen, player, worker};
use bulkhead_lab::{cheaters::Credulity, day, hostile, load, relay, run, simulate};
use clap::Parser;
use std::{process::ExitCode, time::Duration};

#[global_allocator]
static ALLOCATOR: bulkhead::Allocator = bulkhead::Allocator;

/// Puts Bulkhead through faults and cheaters.
#[derive(Parser)]
#[command(name = "bulkhead-lab", version)]
enum Command {
    Run(Box<run::Arguments>),
    Simulate(simulate::command::Arguments),
    Load(Box<load::Arguments>),
    Merge(load::merge::Arguments),
    Hostile(hostile::Arguments),
    Relay(relay::Arguments),
    Day(day::Arguments),
    /// Runs a control node, as `bulkhead control` does, with faults of its own
    Control {
        #[command(flatten)]
        product: control::Arguments,
        #[command(flatten)]
        misconduct: run::Misconduct,
    },
    /// Runs a worker, as `bulkhead worker` does, with faults of its own
    Worker {
        #[command(flatten)]
        product: worker::Arguments,
        #[command(flatten)]
        misconduct: run::Misconduct,
    },
    #[command(hide = true)]
    Keygen(keygen::Arguments),
    #[command(hide = true)]
    Folder(folder::Arguments),
    #[command(hide = true)]
    Player {
        #[command(flatten)]
        product: player::Arguments,
        /// How long all that a bidder sends takes to arrive
        #[arg(long, default_value_t = 0)]
        delay_us: u64,
    },
}

fn main() -> ExitCode {
    let command = Command::parse();
    if !matches!(command, Command::Simulate(_)) {
        bulkhead::start_logging();
    }
    bulkhead::exit_code(match command {
        Command::Run(arguments) => run::run(*arguments),
        Command::Simulate(arguments) => simulate::command::run(arguments),
        Command::Load(arguments) => load::run(*arguments),
        Command::Merge(arguments) => load::merge::run(arguments),
        Command::Hostile(arguments) => hostile::run(arguments),
        Command::Relay(arguments) => relay::run(arguments),
        Command::Day(arguments) => day::run(arguments),
        Command::Control {
            product,
            misconduct,
        } => {
            let credulity = Credulity::default();
            let wrap_judge = credulity.wrap_judge();
            misconduct
                .adopt(false, credulity)
                .and_then(|wrap| control::run_on(product, wrap, wrap_judge))
        }
        Command::Worker {
            product,
            misconduct,
        } => misconduct
            .adopt(true, Credulity::default())
            .and_then(|wrap| worker::run_on(product, wrap)),
        Command::Keygen(arguments) => keygen::run(arguments),
        Command::Folder(arguments) => folder::run(arguments),
        Command::Player { product, delay_us } => {
            run::play_from_afar(product, Duration::from_micros(delay_us))
        }
    })
}
