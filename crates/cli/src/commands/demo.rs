use super::run::Options;
use crate::playground::Playground;
use anyhow::{Context, Result, bail, ensure};
use bulkhead_audit::PublicRecord;
use bulkhead_devnet::{local, run::Finished};
use bulkhead_language::Source;
use bulkhead_primitives::Party;
use bulkhead_workload::{Tidewater, differences};
use std::{
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

const LANE: Source = Source {
    path: "lane.bh",
    text: include_str!("../../../../examples/lane.bh"),
};

const FREIGHT: Source = Source {
    path: "freight.bh",
    text: include_str!("../../../../examples/freight.bh"),
};

const FREIGHT_CONFIRMED: Source = Source {
    path: "freight_confirmed.bh",
    text: include_str!("../../../../examples/freight_confirmed.bh"),
};

/// With `--serve`, so few that the user can win.
const RIVAL_BIDS: u32 = 6;
const SECONDS_IN_A_DAY: u64 = 24 * 60 * 60;
const PERIOD: Duration = Duration::from_secs(60);

/// See it work: run a round of made-up freight auctions, or bid in them with --serve
///
/// Starts seven operators, has 40 carriers and 600 shippers send about 400,000 sealed bids to 2,000
/// auctions under the rule examples/lane.bh, and compares every result with that of the same rule
/// run in plaintext.
///
/// With --serve it keeps the cluster running instead, and prints the address of a page on which you
/// trade loads with made-up companies under examples/freight.bh. A window then lasts 60 seconds,
/// unless --window says otherwise.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many auctions
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().auctions)]
    auctions: u32,
    /// The mean number of bids in an auction [default: 200, or 6 with --serve]
    #[arg(long, value_name = "N")]
    bids: Option<u32>,
    /// The same seed makes the same bids
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Keep the results, the history and the record here
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    serving: Serving,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Bidding yourself")]
struct Serving {
    /// Keep running until Ctrl-C, and serve a page to bid on. --out then keeps the cluster's and
    /// bidders' folders, and the same command goes on from there
    #[arg(long, conflicts_with_all = ["cluster", "singly", "cold"])]
    serve: bool,
    /// Serve this program instead of freight
    #[arg(long, value_name = "FILE", requires = "serve")]
    rule: Option<PathBuf>,
    /// Serve examples/freight_confirmed.bh, in which a carrier confirms or drops what it is offered
    #[arg(long, requires = "serve", conflicts_with = "rule")]
    confirm: bool,
    /// Whom you play, such as shipper-0 [default: the first member of the program's first family]
    #[arg(long = "as", value_name = "PARTY", requires = "serve")]
    party: Option<String>,
    /// The port through which the page reaches its agent [default: any that is free]
    #[arg(long, requires = "serve")]
    port: Option<u16>,
    /// Also serve colleagues with a token, over TLS, as in 192.168.1.20:7443
    #[arg(long, value_name = "ADDRESS:PORT", requires = "serve")]
    listen: Option<SocketAddr>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let scratch = tempfile::Builder::new()
        .prefix("bulkhead-demo-")
        .tempdir()?;
    let out = arguments
        .out
        .clone()
        .unwrap_or_else(|| scratch.path().into());
    if arguments.serving.serve {
        serve(arguments, &out)
    } else {
        clear_one_round(arguments, &out)
    }
}

fn serve(
    Arguments {
        auctions,
        bids,
        seed,
        options,
        serving,
        ..
    }: Arguments,
    folder: &Path,
) -> Result<()> {
    let rule = match &serving.rule {
        Some(file) => options.compilation.compile_file(file)?,
        None if serving.confirm => options.compilation.compile(FREIGHT_CONFIRMED)?,
        None => options.compilation.compile(FREIGHT)?,
    };
    let interface = rule.interface();
    let party = match &serving.party {
        Some(name) => interface
            .party_named(name)
            .with_context(|| format!("the program has no `{name}`"))?,
        None => Party {
            role: interface.roles.iter().position(|it| it.family).unwrap_or(0) as u8,
            number: 0,
        },
    };
    if serving.rule.is_none() {
        eprintln!(
            "Loads go for about $2.40 a mile with fuel, and an hour for each 40 miles is quick enough."
        );
    }
    let program =
        options
            .compilation
            .describe(&interface.name, &rule, options.workers.unwrap_or(1).into());
    ensure!(
        serving.listen.is_none_or(|it| !it.ip().is_unspecified()),
        "give --listen the address by which colleagues reach this machine"
    );
    let port = serving.port.unwrap_or(0);
    let period = options.window.unwrap_or(PERIOD);
    let folder = folder.into();
    let workers = options.workers.unwrap_or(1);
    let bids = bids.unwrap_or(RIVAL_BIDS);
    Playground {
        rule,
        program,
        folder,
        party,
        port,
        listen: serving.listen,
        workers,
        period,
        auctions,
        bids,
        seed,
        today: UNIX_EPOCH.elapsed()?.as_secs() / SECONDS_IN_A_DAY,
    }
    .run()
}

fn clear_one_round(
    Arguments {
        auctions,
        bids,
        seed,
        mut options,
        ..
    }: Arguments,
    out: &Path,
) -> Result<()> {
    options.settle_network()?;
    options.posted = true;
    let bids = bids.unwrap_or(Tidewater::default().bids);
    let rule = options.compilation.compile(LANE)?;
    let workload = Tidewater {
        auctions,
        bids,
        seed,
        ..Tidewater::default()
    }
    .generate(rule.interface())?;
    let rows = workload.rows.len();
    let parties = workload.parties().count();
    eprintln!(
        "{parties} parties send {rows} sealed bids to {auctions} auctions. No operator sees any of them."
    );

    let launcher = local::launcher(&std::env::current_exe()?);
    let Finished {
        report,
        agreed,
        lines,
    } = options.plan(&rule, workload, out, launcher)?.run(&())?;

    eprintln!("Checking the results against the central program, and auditing the record.");
    let central = bulkhead_language::lower(LANE.text).expect("it has just compiled");
    if let Some(first) = differences(&central, &agreed, &lines)?.first() {
        bail!("a result is wrong:\n{first}");
    }
    PublicRecord::audit_folder(&out.join("record"))?;

    let mut stdout = std::io::stdout().lock();
    writeln!(stdout, "\n{report}\n")?;
    if let Some(line) = lines
        .iter()
        .find(|line| line.private().is_some_and(|private| !private.is_empty()))
    {
        writeln!(
            stdout,
            "One result. Only the parties under `private` could decrypt their part of it:\n{line}\n"
        )?;
    }
    Ok(writeln!(
        stdout,
        "All {} results are right, and the record is sound.",
        lines.len()
    )?)
}
