use crate::{
    access,
    deployment::{Compilation, Expectation, Rule},
    files,
    network::{Check, IfUndeclared},
    tables,
    values::seconds,
};
use anyhow::{Context, Result, ensure};
use bulkhead_devnet::{
    local::{self, Launcher, QUIC_ADDRESS},
    play::Admissions,
    run::{Director, Finished, Run, Venue},
    staffing::{Demand, Staff, Workers},
};
use bulkhead_host::{open_file_limit, raise_open_file_limit};
use bulkhead_language::interface::Interface;
use bulkhead_protocol::{genesis::Cluster, operator::Policy};
use bulkhead_workload::Workload;
use std::{
    net::Ipv4Addr,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

/// A workload is played whole, however much memory that takes.
const UNLIMITED_MIB: u64 = 1 << 30;

/// Play a folder of bids through a cluster of real processes, and report on it
///
/// Starts the operators on this machine, deploys the program, sends every bid from its party's own
/// client, and stops the operators. DIR gets results.jsonl, agreed/, history.jsonl, record/ and
/// report.json.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program
    pub file: PathBuf,
    /// A folder with workload.json, auctions.csv and a CSV file for each input
    pub workload: PathBuf,
    /// Where to write what happened
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    #[command(flatten)]
    pub options: Options,
}

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Close rounds by the clock, with the workload's times scaled to fit. Without it, bids go at
    /// full speed and a round closes once all are saved
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub window: Option<Duration>,
    /// Worker processes for each operator [default: 1, or with --window as many as the parties'
    /// links need within the limit on open files]
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub workers: Option<u16>,
    /// Further workers for each operator, which stand by to take the shard of one that is lost
    #[arg(
        long,
        value_name = "N",
        default_value_t = 0,
        conflicts_with = "cluster"
    )]
    #[arg(value_parser = clap::value_parser!(u16).range(0..=1024))]
    pub spares: u16,
    /// Whether the local cluster's links use QUIC. Only the lab asks for that.
    // It gains a local test of the transport that real clusters use, which with 1% lost took 2.0 s
    // for TCP's 12.0. It is off because loopback loses nothing, and a worker's round then takes 9
    // to 14 s of CPU instead of 7 to 12. Turn it on to test links (journal 195).
    #[arg(skip)]
    pub quic: bool,
    /// Sign and send every bid as a sheet of its own
    // It gains the hardest load for the intake: 22,000 sheets a second at `--window 200`. It is off
    // because bidders send their bids together, and receipts then took 2.2 to 3.3 s in a test with
    // a pause of 2 s. Turn it on to stress the intake (journal 63).
    #[arg(long)]
    pub singly: bool,
    #[command(flatten)]
    pub expectation: Expectation,
    #[command(flatten)]
    pub habits: Habits,
    /// Have each auction posted by its party in the round before, and not listed by the
    /// administrators. The outputs then count rounds from 1, and number auctions as the cluster did
    // It gains the real path of postings. It is off because not every rule has a poster, and it takes
    // a round more. Turn it on to measure or test a rule that is `posted by` (journal 242).
    #[arg(long)]
    pub posted: bool,
    /// Use the running cluster that this cluster.toml describes
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    #[command(flatten)]
    pub admins: access::AdminKeys,
    /// Precompute nothing before the close
    // Sets `Policy::cold`. It saves the preparing, 90 CPU-ms for each operator and 50M ANDs, and is
    // off because that work then follows the close. Turn it on to measure or test a round whose
    // triples have run out (journal 33).
    #[arg(long, conflicts_with = "cluster")]
    pub cold: bool,
    /// Give up when any one step is overdue by this much
    #[arg(long = "patience", value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    pub timeout: Duration,
    #[command(flatten)]
    pub compilation: Compilation,
    #[command(flatten)]
    check: Check,
}

// How the parties of a `run` or a `bulkhead-lab load` behave.
#[derive(Debug, clap::Args)]
pub struct Habits {
    /// Have each client choose its versions, as an agent does. The workload's give only the order
    // It gains the real cost of reservations and rule V5. It is off because a workload may repeat or
    // reorder versions on purpose. Turn it on to measure a cluster (journal 920).
    #[arg(long)]
    pub choose_versions: bool,
    /// Have each party follow only the values of this parameter that its own auctions have
    // It gains a national market's carriers, who do not each fetch 50,000 loads. It is off because no
    // parameter suits every rule. Turn it on with thousands of carriers (journal 921).
    #[arg(long, value_name = "PARAMETER")]
    follow: Option<String>,
    /// Give the parties the quotas that `admin admit` would, within the capacity of --memory and --disk
    // It gains the real cost of loans and draws, and shows what the defaults refuse. It is off because a
    // workload that tests a rule may need more than they give. Turn it on to measure a cluster (journal 2540).
    #[arg(long)]
    real_quotas: bool,
    /// Cut those quotas for rounds of this length, if --window stands for longer ones [default: --window]
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "real_quotas")]
    quota_period: Option<Duration>,
}

impl Habits {
    pub fn admissions(&self) -> Option<Admissions> {
        self.real_quotas.then_some(Admissions {
            plan: super::admin::admit_with_defaults,
            period: self.quota_period,
        })
    }

    pub fn follows_by(&self, interface: &Interface) -> Result<Option<Range<usize>>> {
        let Some(name) = &self.follow else {
            return Ok(None);
        };
        let found = interface
            .parameter_words()
            .find(|(field, _)| field.name == *name);
        let (_, words) = found.with_context(|| format!("the rule has no parameter `{name}`"))?;
        Ok(Some(words))
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    run_with(arguments, local::launcher(&std::env::current_exe()?), &())
}

/// The same, with nodes and interference of the caller's choice.
pub fn run_with(arguments: Arguments, launcher: Launcher, director: &dyn Director) -> Result<()> {
    let Arguments {
        file,
        workload,
        out,
        mut options,
    } = arguments;
    options.settle_network()?;
    let rule = options.compilation.compile_file(&file)?;
    let workload = tables::read_workload(&workload, rule.interface())?;
    let Finished { report, .. } = options
        .plan(&rule, workload, &out, launcher)?
        .run(director)?;
    crate::print_line(report)
}

impl Options {
    /// Call this before compiling. A running cluster's network is measured.
    pub fn settle_network(&mut self) -> Result<()> {
        let Some(file) = &self.cluster else {
            return Ok(());
        };
        let cluster: Cluster = files::read_toml(file)?;
        let keys = self.admins.read(file, &cluster)?;
        let selection = &mut self.compilation.selection;
        self.check.settle_now(
            &cluster,
            keys,
            self.timeout,
            selection,
            IfUndeclared::UseMeasured,
        )
    }

    pub fn plan(
        &self,
        rule: &Rule,
        workload: Workload,
        out: &Path,
        launcher: Launcher,
    ) -> Result<Run> {
        ensure!(
            !self.posted || rule.interface().poster.is_some(),
            "`--posted` needs a rule that says who posts its auctions, with `posted by`"
        );
        // No budget guards the workers against such a rule, so the interpreter tries the workload first.
        if rule.engine.footprint(1).memory_bytes == u64::MAX {
            bulkhead_workload::evaluate(&rule.engine.program().program, &workload, 0)?;
        }
        let mut name = rule.interface().name.clone();
        let staff = self.staff(&workload);
        let (venue, workers) = match &self.cluster {
            None => {
                let policy = Policy {
                    cold: self.cold,
                    memory_mib: UNLIMITED_MIB,
                    spares: self.spares.into(),
                    ..Policy::default()
                };
                let address = if self.quic {
                    QUIC_ADDRESS
                } else {
                    Ipv4Addr::LOCALHOST
                };
                let venue = Venue::Local {
                    address,
                    workers: staff.workers + self.spares,
                    policy,
                };
                (venue, staff.workers.into())
            }
            Some(file) => {
                // A name is deployed only once, and the cluster may have seen this program before.
                name += &format!("-{:08x}", rand::random::<u32>());
                let cluster: Cluster = files::read_toml(file)?;
                let admins = self.admins.read(file, &cluster)?;
                let workers = access::most_workers(&cluster);
                (Venue::Running { cluster, admins }, workers)
            }
        };
        Ok(Run {
            program: self.compilation.describe(&name, rule, workers),
            engine: rule.engine.clone(),
            workload: workload.into(),
            out: out.into(),
            venue,
            window: self.window,
            singly: self.singly,
            expected_bids: self.expectation.expect_bids,
            chooses_versions: self.habits.choose_versions,
            follows_by: self.habits.follows_by(rule.interface())?,
            posted: self.posted,
            admissions: self.habits.admissions(),
            players: staff.players,
            launcher,
            timeout: self.timeout,
        })
    }

    /// Says on standard error if the limit on open files makes a difference.
    fn staff(&self, workload: &Workload) -> Staff {
        let alone = Staff {
            players: 0,
            workers: self.workers.unwrap_or(1),
        };
        // At full speed no bid is late, so parties may take turns.
        if self.window.is_none() {
            return alone;
        }
        raise_open_file_limit();
        let files_max = open_file_limit();
        let parties = workload.parties().count();
        let demand = Demand {
            parties,
            operators: workload.interface.committee.size(),
            workers: match (&self.cluster, self.workers) {
                (Some(_), _) => Workers::Elsewhere,
                (None, Some(workers)) => Workers::Exactly(workers),
                (None, None) => Workers::AsNeeded,
            },
        };
        match demand.staff(files_max) {
            Ok(staff) if staff == alone => alone,
            Ok(staff) => {
                eprintln!(
                    "{parties} parties are too many for a process with {files_max} open files, so {} will play them.",
                    staff.players
                );
                if staff.workers != alone.workers {
                    eprintln!(
                        "Each operator gets {} workers, to hold their links.",
                        staff.workers
                    );
                }
                staff
            }
            Err(shortage) => {
                warn_of_turns(&shortage);
                alone
            }
        }
    }
}

pub fn warn_of_turns(shortage: &anyhow::Error) {
    eprintln!(
        "warning: {shortage}. The less busy parties will take turns, and their bids may be late."
    );
}
