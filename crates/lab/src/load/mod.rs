//! `bulkhead-lab load`: a market that is too large for one machine to play, cut into slices.

pub mod merge;
mod slice;

use anyhow::{Context, Result};
use bulkhead::{
    access,
    commands::run::{Habits, warn_of_turns},
    deployment::{Compilation, Expectation},
    files,
    network::{Check, IfUndeclared},
    print_line,
    values::seconds,
};
use bulkhead_client::{Admin, CheckedSignatures};
use bulkhead_devnet::{
    local,
    play::{Happening, Hiring, Play, PlayedRound, Script, clients_max, play},
    report::RunReport,
    run::client_threads,
    staffing::{Demand, Workers},
};
use bulkhead_host::{Runtime, Threads, open_file_limit};
use bulkhead_primitives::{Digest, SecretKey, Time};
use bulkhead_protocol::genesis::Cluster;
use bulkhead_workload::Tidewater;
use slice::{Load, Slice, SliceReport, Traffic};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// Play one slice of a load against a running cluster
///
/// Run it on each load machine with the same arguments but for --slice. The sizes are those of the
/// whole load. The clock starts once all slices are connected, and no slice waits for the cluster
/// from then on. The machines' clocks must agree. `bulkhead-lab merge` adds up their reports and checks
/// every result. A load of one slice is checked at once.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// lane.bh, capacity.bh, market.bh or tender.bh, unless --workload is given
    file: PathBuf,
    /// The cluster's cluster.toml
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    #[command(flatten)]
    admins: access::AdminKeys,
    /// A name that the cluster has not deployed yet
    #[arg(long)]
    name: String,
    /// Which slice this is, from 0, and how many there are
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = fraction)]
    slice: (u32, u32),
    /// Where to write this slice's report
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long each round takes bids. From 60 on, a generated round's last 30 s keep their real pace
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    window: Duration,
    /// Play this workload, and generate none. Every slice and `merge` must find it at this path
    #[arg(long, value_name = "DIR")]
    #[arg(conflicts_with_all = ["rounds", "auctions", "bids", "carriers", "shippers", "sheets", "seed"])]
    workload: Option<PathBuf>,
    /// How many rounds
    #[arg(long, value_name = "N", default_value_t = 1)]
    rounds: u64,
    /// How many auctions in each round
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().auctions)]
    auctions: u32,
    /// The mean number of bids in an auction
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().bids)]
    bids: u32,
    /// How many carriers
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().carriers)]
    carriers: u32,
    /// How many shippers
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().shippers)]
    shippers: u32,
    /// The moments in a round at which a party may send
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().sheets)]
    sheets: u32,
    /// The same seed makes the same bids
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Sign and send every bid as a sheet of its own
    // It gains the hardest load for the intake: 22,000 sheets a second at `--window 200`. It is off
    // because bidders send their bids together, and receipts then took 2.2 to 3.3 s in a test with
    // a pause of 2 s. Turn it on to stress the intake (journal 63).
    #[arg(long)]
    singly: bool,
    #[command(flatten)]
    expectation: Expectation,
    #[command(flatten)]
    habits: Habits,
    /// Have each auction posted by its shipper in the round before, and not listed by the
    /// administrators
    // It gains the real path of postings. It is off because not every rule has a poster, and it takes
    // a round more. Turn it on to measure or test a rule that is `posted by` (journal 242).
    #[arg(long)]
    posted: bool,
    /// Give up when any one step is overdue by this much
    #[arg(long = "patience", value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    compilation: Compilation,
    #[command(flatten)]
    check: Check,
}

fn fraction(text: &str) -> Result<(u32, u32), &'static str> {
    if let Some((index, of)) = text.split_once('/')
        && let Ok(index) = index.parse()
        && let Ok(of) = of.parse()
        && index < of
    {
        return Ok((index, of));
    }
    Err("expected I/N with I below N, as in 0/4")
}

/// The players that it takes to keep all the slice's parties connected, if this process cannot.
fn hiring(slice: &Slice, cluster: &Cluster, folder: &Path) -> Result<Option<Hiring>> {
    let demand = Demand {
        parties: slice.parties().len(),
        operators: cluster.operators.len(),
        workers: Workers::Elsewhere,
    };
    let count = match demand.staff(open_file_limit()) {
        Ok(staff) => staff.players,
        Err(shortage) => {
            warn_of_turns(&shortage);
            0
        }
    };
    if count == 0 {
        return Ok(None);
    }
    Ok(Some(Hiring {
        count,
        launcher: local::launcher(&std::env::current_exe()?),
        arguments: Vec::new(),
        folder: folder.into(),
        keeps_history: false,
    }))
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    let Arguments {
        rounds,
        auctions,
        bids,
        carriers,
        shippers,
        sheets,
        seed,
        slice: (index, of),
        ..
    } = arguments;
    let cluster: Cluster = files::read_toml(&arguments.cluster)?;
    let keys = arguments.admins.read(&arguments.cluster, &cluster)?;
    // Every slice compiles the program, and all must arrive at one hash.
    let if_undeclared = if of == 1 {
        IfUndeclared::UseMeasured
    } else {
        IfUndeclared::Refuse
    };
    let selection = &mut arguments.compilation.selection;
    arguments.check.settle_now(
        &cluster,
        keys.clone(),
        arguments.timeout,
        selection,
        if_undeclared,
    )?;
    let rule = arguments.compilation.compile_file(&arguments.file)?;
    let follows_by = arguments.habits.follows_by(rule.interface())?;
    let whole = Tidewater {
        rounds,
        auctions,
        bids,
        carriers,
        shippers,
        sheets,
        seed,
        equivocate: 0.0,
    };
    let load = Load {
        deployment: arguments.name.clone(),
        source: rule.source.clone(),
        whole: match arguments.workload.take() {
            Some(folder) => Traffic::Folder(folder),
            None => Traffic::Generated(whole),
        },
        slices: of,
        posted: arguments.posted,
    };
    let script = Arc::new(Slice::new(load.clone(), index)?.played_in(arguments.window));

    let beside = std::path::absolute(&arguments.out)?.with_file_name("");
    let disks = tempfile::Builder::new()
        .prefix("bidders-")
        .tempdir_in(&beside);
    let disks = disks.with_context(|| format!("cannot write in {}", beside.display()))?;
    // A load has its machine to itself.
    let threads = Threads {
        light: Threads::default().heavy,
        ..client_threads()
    };
    let runtime = Arc::new(Runtime::new(threads)?);
    // Only those who may administer the cluster can work out the parties' keys.
    let secret_of = |key: &SecretKey| Digest::of("a load", &(key.expose_seed(), &arguments.name));
    let shared_secret = keys.values().next().map(secret_of);
    let host = runtime.host_without_disk();
    let folder = disks.path().to_owned();
    let threads = runtime.clone();
    let setting = Play {
        admin: Admin::new(&host, &cluster, keys)?,
        host,
        host_of: Box::new(move |party| threads.host(folder.join(party.to_word().to_string()))),
        program: arguments.compilation.describe(
            &arguments.name,
            &rule,
            access::most_workers(&cluster),
        ),
        clients_max: clients_max(open_file_limit(), cluster.operators.len()),
        players: hiring(&script, &cluster, disks.path())?,
        cluster,
        engine: rule.engine,
        window: Some(arguments.window),
        singly: arguments.singly,
        expected_bids: arguments.expectation.expect_bids,
        chooses_versions: arguments.habits.choose_versions,
        follows_by,
        posted: arguments.posted,
        admissions: arguments.habits.admissions(),
        shared_secret,
        checked: CheckedSignatures::shared(),
        timeout: arguments.timeout,
        listener: Arc::new(|happening| match happening {
            Happening::Step(what) => eprintln!("{what}"),
            Happening::Closes { window, at } => {
                let seconds = at.since(Time::default()).as_secs_f64();
                eprintln!("round {} closes at {seconds:.3}", window.round);
            }
            _ => {}
        }),
    };

    let mut rounds = Vec::new();
    let keep = |round: PlayedRound| {
        eprintln!(
            "round {}: close to result: {}; receipts: {}",
            round.round,
            round.figures.close_to_result.percentiles(),
            round.figures.receipt.percentiles(),
        );
        rounds.push(round);
    };
    let setting = runtime.block_on(setting.with_circuits_of_cluster())?;
    let played = runtime.block_on(play(setting, script.clone(), keep))?;
    let report = SliceReport {
        load,
        index,
        cost: runtime.block_on(played.cost()),
        // Not before now, since it would take the cores from the next round's bidders.
        rounds: rounds.into_iter().map(|it| script.sum_up(it)).collect(),
    };
    let written = fs::write(&arguments.out, serde_json::to_string(&report)? + "\n");
    written.with_context(|| format!("cannot write {}", arguments.out.display()))?;
    runtime.block_on(played.retire())?;
    if of == 1 {
        return print_line(SliceReport::merge(vec![report])?);
    }
    let figures: Vec<_> = report
        .rounds
        .into_iter()
        .map(|round| round.figures)
        .collect();
    print_line(RunReport::of(&figures).with_cost(report.cost))?;
    eprintln!(
        "The results are not checked until `bulkhead-lab merge` has the reports of all {of} slices."
    );
    Ok(())
}
