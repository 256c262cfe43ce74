//! `bulkhead-lab simulate`.

use super::{Passed, Size, simulate, simulate_default_policy};
use anyhow::{Result, anyhow, ensure};
use std::{
    cell::RefCell,
    collections::BTreeMap,
    num::NonZeroUsize,
    ops::Range,
    panic,
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::Instant,
};

/// Runs the real node code in the seeded simulator, with random faults, and checks every promise.
///
/// To see what happens in one seed, run it alone with BULKHEAD_LOG=bulkhead=info, or debug.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// From A up to but not including B, or just one.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Has all of Tidewater's 640 bidders take part, each with a machine of its own.
    // It finds bugs that need busy links, as five of 104 such seeds did. It is off because a seed
    // then takes minutes. Turn it on for some seeds after a change to links or intake (journal 71).
    #[arg(long)]
    all_bidders: bool,
    /// Has administrators vouch for whole disks after reboots in every seed, and makes half of the
    /// restarts mere kills.
    // It tests that a kill needs nobody. What more it finds was not measured. It is off so that old
    // seeds keep their scenarios. Turn it on in every search of new seeds (journal 336).
    #[arg(long)]
    default_policy: bool,
    /// Runs each seed twice, and fails unless both runs are the same in every step and byte.
    // It finds what would keep a failing seed from being replayed. That gain was not measured. It
    // is off because it doubles the work. Turn it on after adding a thread, a hash map or a source
    // of randomness to a node (journal 70).
    #[arg(long)]
    twice: bool,
    /// Prints a hash of every step and byte of each seed, with which two builds can be compared.
    #[arg(long)]
    fingerprints: bool,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse()?..text.parse::<u64>()?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "there is no seed in that range");
    Ok(seeds)
}

thread_local! {
    static LAST_PANIC: RefCell<String> = RefCell::default();
}

pub fn run(arguments: Arguments) -> Result<()> {
    // The consensus engine panics on a full disk, which is no failure. Any other panic is told with
    // its seed.
    panic::set_hook(Box::new(|panic| LAST_PANIC.set(panic.to_string())));
    let jobs = arguments
        .jobs
        .or(thread::available_parallelism().ok())
        .map_or(1, usize::from);
    let start = Instant::now();
    let next = AtomicU64::new(arguments.seeds.start);
    let (report, outcomes) = mpsc::channel();
    let mut summary = Summary::default();
    thread::scope(|scope| {
        for report in vec![report; jobs] {
            let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let seeds = seeds.take_while(|seed| *seed < arguments.seeds.end);
            let arguments = &arguments;
            scope.spawn(move || {
                for seed in seeds {
                    let outcome = arguments.try_seed(seed);
                    if report.send((seed, outcome)).is_err() {
                        break;
                    }
                }
            });
        }
        for (seed, outcome) in outcomes {
            summary.add(seed, outcome);
        }
    });
    println!(
        "{:>8} {:>10}  fault or path, among the seeds that passed",
        "seeds", "times"
    );
    for (path, (seeds, times)) in summary.paths.iter() {
        println!("{seeds:>8} {times:>10}  {path}");
    }
    let Summary {
        passed,
        virtual_s,
        mut failed,
        ..
    } = summary;
    println!(
        "{passed} seeds passed: {virtual_s} s of virtual time in {:.0?}",
        start.elapsed()
    );
    failed.sort_unstable();
    ensure!(
        failed.is_empty(),
        "{} seeds failed: {failed:?}",
        failed.len()
    );
    Ok(())
}

impl Arguments {
    fn try_seed(&self, seed: u64) -> Result<Passed> {
        let size = if self.all_bidders {
            Size::AllBidders
        } else {
            Size::Small
        };
        let simulate = if self.default_policy {
            simulate_default_policy
        } else {
            simulate
        };
        let once = || {
            panic::catch_unwind(|| simulate(seed, size)).map_err(|_| anyhow!(LAST_PANIC.take()))?
        };
        let passed = once()?;
        ensure!(
            !self.twice || once()? == passed,
            "a second run went another way"
        );
        if self.fingerprints {
            println!("fingerprint of seed {seed}: {:016x}", passed.fingerprint);
        }
        Ok(passed)
    }
}

#[derive(Default)]
struct Summary {
    passed: u64,
    failed: Vec<u64>,
    virtual_s: u64,
    /// In how many seeds each was reached, and how many times in all.
    paths: BTreeMap<String, (u64, u64)>,
}

impl Summary {
    fn add(&mut self, seed: u64, outcome: Result<Passed>) {
        match outcome {
            Ok(Passed { elapsed, paths, .. }) => {
                self.passed += 1;
                self.virtual_s += elapsed.as_secs();
                for (path, count) in paths {
                    let (seeds, times) = self.paths.entry(path).or_default();
                    *seeds += 1;
                    *times += count;
                }
            }
            Err(error) => {
                eprintln!(
                    "seed {seed} failed: {}\n",
                    format!("{error:#}").replace('\n', "\n    ")
                );
                self.failed.push(seed);
            }
        }
    }
}
