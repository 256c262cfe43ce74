//! `bulkhead-lab run`: the product's `run`, with faults.
//!
//! Killing, pausing and swapping disks are done to the processes from outside. For the rest, each
//! node is this very program, running the product's own code on a host whose network has been
//! wrapped.

mod blackout;
mod director;
mod fault;
mod impairment;
mod node;
mod resharding;
mod slow_disk;
mod stall;
mod wire;

pub use node::{Misconduct, ORDERS_VARIABLE, Orders};

use anyhow::{Context, Result};
use bulkhead::commands::{player, run as product};
use bulkhead_host::Host;
use bulkhead_mpc_core::Cpu;
use clap::error::ErrorKind;
use director::FaultInjector;
use fault::{Fault, Kind, Start};
use impairment::{Conditions, Impairment};
use std::{path::PathBuf, time::Duration};

/// Plays a workload on a cluster of real processes, as `bulkhead run` does, while faults strike.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    product: product::Arguments,
    #[arg(long = "fault", value_name = "KIND:OPERATOR[@SECONDS[+DURATION]]", help = fault_help())]
    #[arg(conflicts_with = "cluster")]
    faults: Vec<Fault>,
    /// The numbers of shards of the third round and those after it, which motions set as the run goes on
    #[arg(
        long,
        value_name = "N,N",
        value_delimiter = ',',
        requires = "window",
        conflicts_with = "cluster"
    )]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    reshard: Vec<u16>,
    /// The round trip between operators, and between each bidder and each operator
    #[arg(long, value_name = "N", conflicts_with = "cluster", value_parser = clap::value_parser!(u32).range(..=60_000))]
    rtt_ms: Option<u32>,
    /// A cap on what each operator sends, in megabits a second, shared out evenly among its workers
    #[arg(long, value_name = "N", conflicts_with = "cluster", value_parser = clap::value_parser!(u32).range(1..))]
    mbit: Option<u32>,
    /// Have links use QUIC, as those between machines do
    // It gains a local test of the transport that real clusters use, which with 1% lost took 2.0 s
    // for TCP's 12.0. It is off because loopback loses nothing, and a worker's round then takes 9
    // to 14 s of CPU instead of 7 to 12. Turn it on to test links (journal 195).
    #[arg(long, conflicts_with = "cluster")]
    quic: bool,
    /// Have the operators compute with these kernels: portable, avx2 or avx512 [default: the best
    /// at hand]
    #[arg(long, value_name = "NAME", conflicts_with = "cluster", value_parser = node::kernels)]
    kernels: Option<Cpu>,
    /// Hold the nodes to these cores, such as 0-19. Start the run under `taskset` with the others, which
    /// the players then have to themselves
    // With the next, it gains a run in which a busy cluster cannot hold up the players. Both are off
    // because only the caller knows which cores and disks are free. Turn them on to look for the
    // cluster's limit (journal 5051).
    #[arg(long, value_name = "LIST", conflicts_with = "cluster")]
    node_cores: Option<String>,
    /// Keep the bidders' folders in this one while the run lasts. It should be on another disk than
    /// --out, or in memory
    #[arg(long, value_name = "DIR")]
    player_disks: Option<PathBuf>,
}

fn fault_help() -> String {
    format!(
        "KIND is one of {}. OPERATOR is a number from 0, or `leader`, `all`, a list like `0,1,2`, or `3.1` for one worker. SECONDS count from \
         the first round's close, and may be negative with --window; without them the fault strikes at the end \
         of the ceremony. `result1` in their place is as soon as a bidder has results of round 1. \
         Without a DURATION it lasts, but for wipe and rollback, which come back after 5 s",
        Kind::names()
    )
}

pub fn run(
    Arguments {
        mut product,
        faults,
        reshard,
        rtt_ms,
        mbit,
        quic,
        kernels,
        node_cores,
        player_disks,
    }: Arguments,
) -> Result<()> {
    let options = &mut product.options;
    let is_before_the_close =
        |fault: &Fault| matches!(fault.start, Start::Seconds(start_s) if start_s < 0.0);
    if options.window.is_none() && faults.iter().any(is_before_the_close) {
        clap::Error::raw(
            ErrorKind::MissingRequiredArgument,
            "a fault before the close needs --window\n",
        )
        .exit();
    }
    options.compilation.selection.for_rtt_ms = options.compilation.selection.for_rtt_ms.or(rtt_ms);
    options.compilation.selection.for_mbit = options.compilation.selection.for_mbit.or(mbit);
    options.quic = quic;
    // The cap is shared out now, so the number of workers cannot be left to the workload.
    if mbit.is_some() {
        options.workers.get_or_insert(1);
    }
    let workers = f64::from(options.workers.unwrap_or(1));
    let conditions = Conditions {
        delay: Duration::from_millis(rtt_ms.unwrap_or(0).into()) / 2,
        bytes_a_second: mbit.map(|mbit| f64::from(mbit) * 125_000.0 / workers),
        ..Conditions::default()
    };
    let mut injector = FaultInjector::new(faults, conditions)?;
    injector.shard_counts = reshard;
    injector.node_cores = node_cores;
    let folder = player_disks.map(tempfile::tempdir_in).transpose();
    injector.bidders_folder = folder.context("cannot use --player-disks")?;
    product::run_with(product, injector.launcher(kernels)?, &injector)?;
    for Fault { kind, target, .. } in injector.unused() {
        tracing::warn!(fault = ?kind, ?target, "the run was over before this fault's time");
    }
    Ok(())
}

/// Plays some parties of a run, as `bulkhead player` does, so far from the operators.
pub fn play_from_afar(product: player::Arguments, delay: Duration) -> Result<()> {
    player::run_on(product, move |host| at_a_distance(host, delay))
}

/// The host of a bidder all of whose frames take so long to arrive.
pub fn at_a_distance(host: Host, delay: Duration) -> Host {
    if delay.is_zero() {
        host
    } else {
        Impairment::distant_bidder(&host, delay)
    }
}
