use anyhow::Result;
use bulkhead_devnet::play::Job;
use bulkhead_host::Host;
use std::path::PathBuf;

/// Play some parties of a `run` that has too many for one process. Only `run` starts this
#[derive(Debug, clap::Args)]
#[command(hide = true)]
pub struct Arguments {
    /// The file in which `run` has written what to play
    job: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    run_on(arguments, |host| host)
}

/// The same, with each bidder on a host that `wrap` makes of the real one.
pub fn run_on(
    arguments: Arguments,
    wrap: impl Fn(Host) -> Host + Send + Sync + 'static,
) -> Result<()> {
    Job::work(&arguments.job, wrap)
}
