//! The `bulkhead` command. It is a library too, so that `bulkhead-lab` can offer the same
//! subcommands.
//!
//! The exit code is 0 when the work is done, 1 when it was refused or went wrong (with the reason
//! on standard error), and 2 for bad usage. A node whose folder has been replaced ends with 3, and
//! its supervisor should not start it again.

/// Takes the place of the standard macro in this crate. That one panics if the line cannot be written,
/// and neither a node nor a command should stop for that.
macro_rules! eprintln {
    ($($words:tt)*) => {{
        std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($words)*))).ok();
    }};
}

pub mod access;
mod agent_calls;
mod application;
mod cold_store;
pub mod commands;
mod core_files;
pub mod deployment;
mod device;
mod disk_room;
pub mod files;
mod help;
pub mod home;
mod hosts;
mod links;
mod memory_room;
pub mod network;
mod node;
mod operator_files;
mod playground;
mod rule;
mod staff_page;
mod supervisor;
mod tables;
mod testing;
pub mod values;

use bulkhead_protocol::genesis::FORMAT;
use clap::{CommandFactory, FromArgMatches};
use std::{io, process::ExitCode, sync::LazyLock};
use tracing_subscriber::EnvFilter;

/// Frames are allocated on one thread and freed on another, which the system's allocator does
/// slowly.
pub use mimalloc::MiMalloc as Allocator;

/// Operators compare the hashes of their circuits. Those take a while to work out, and clap wants
/// this text before every command.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    if std::env::args_os().any(|word| word == "--version" || word == "-V") {
        bulkhead_deployment::release()
    } else {
        env!("CARGO_PKG_VERSION").into()
    }
});

/// Sealed-bid auctions with no trusted auctioneer.
#[derive(Debug, clap::Parser)]
#[command(name = "bulkhead", version = VERSION.as_str())]
pub struct Arguments {
    #[command(subcommand)]
    pub command: commands::Command,
}

impl Arguments {
    /// Reads this process's arguments. It exits if they are wrong, or ask for help.
    pub fn read() -> Self {
        let matches = help::with_groups(Self::command()).try_get_matches();
        let arguments = matches.and_then(|mut matches| Self::from_arg_matches_mut(&mut matches));
        arguments.unwrap_or_else(|error| help::with_directions(error).exit())
    }
}

/// Logs to standard error. `BULKHEAD_LOG` says how much, and `BULKHEAD_LOG_FORMAT=json` in what
/// form.
pub fn start_logging() {
    let filter =
        EnvFilter::try_from_env("BULKHEAD_LOG").unwrap_or_else(|_| "error,bulkhead=info".into());
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        // It would complain of a lost line on standard error too, and panic.
        .log_internal_errors(false)
        .with_ansi(io::IsTerminal::is_terminal(&io::stderr()));
    // JSON gains lines that a log collector can parse. It is off because people read plain lines
    // more easily. Turn it on under a collector. Nothing was measured, and no journal entry is
    // about it.
    if std::env::var("BULKHEAD_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logs.json().init();
    } else {
        logs.init();
    }
}

/// Writes to standard output. Unlike `print!`, it does not panic if nobody is reading.
fn print(text: impl std::fmt::Display) -> anyhow::Result<()> {
    Ok(io::Write::write_all(
        &mut io::stdout(),
        text.to_string().as_bytes(),
    )?)
}

pub fn print_line(line: impl std::fmt::Display) -> anyhow::Result<()> {
    print(format_args!("{line}\n"))
}

/// For a command whose exit code depends on what it does or finds after this line. It goes on even
/// if nobody is reading, or [`exit_code`] would tell of a success that there may never be.
fn print_line_and_go_on(line: impl std::fmt::Display) -> anyhow::Result<()> {
    match print_line(line) {
        Err(error) if is_unread(&error) => Ok(()),
        outcome => outcome,
    }
}

/// Whether this is the error of a reader that has gone away.
fn is_unread(error: &anyhow::Error) -> bool {
    let outermost = error
        .chain()
        .next()
        .and_then(|error| error.downcast_ref::<io::Error>());
    outermost.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

/// Says what went wrong, if anything did. A reader that has gone away, as `head` does, is not
/// wrong.
pub fn exit_code(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else {
        return ExitCode::SUCCESS;
    };
    if is_unread(&error) {
        return ExitCode::SUCCESS;
    }
    let mut reason = format!("{error:#}");
    if node::is_of_other_format(&error) {
        reason += &format!(". This release reads format {FORMAT}");
    }
    // A compiler's diagnostic comes with its own heading, in colour on a terminal.
    let heading = if reason.starts_with("error") || reason.starts_with('\x1b') {
        ""
    } else {
        "error: "
    };
    eprintln!("{heading}{reason}");
    if node::is_retired(&error) {
        ExitCode::from(node::RETIRED)
    } else {
        ExitCode::FAILURE
    }
}
