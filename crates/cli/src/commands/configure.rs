use crate::{
    access::ADMIN_KEY,
    files,
    hosts::{Hosts, Placing, host_of, listen},
};
use anyhow::{Context, Result, ensure};
use bulkhead_devnet::local::{self, Layout, Site};
use bulkhead_primitives::{Committee, OperatorId, PublicKey};
use bulkhead_protocol::operator::Policy;
use std::path::PathBuf;

/// Write the files of a trial cluster on several hosts, and print what to run on each
///
/// Each line has a host and a command. The `folder` commands come first, and are run once. The rest
/// start the nodes. Each host needs cluster.toml and its own operator's folder.
///
/// Without --key and --admin, every key is made here. Operators that do not trust each other use
/// `bulkhead operator` instead.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where to write them
    dir: PathBuf,
    /// One operator's hosts. The first has its control node, and its workers go to each in turn.
    /// Give it 7 times, or 4
    #[arg(long = "operator", value_name = "HOST[,HOST...]", required = true, value_parser = Hosts::parse)]
    operators: Vec<Hosts>,
    #[command(flatten)]
    placing: Placing,
    /// Each operator's public key, in order
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PublicKey>,
    /// The public half of each operator's root key, in order. That key stays offline, and replaces a
    /// stolen or lost identity key. `bulkhead admin root` adds one later
    #[arg(long = "root", value_name = "KEY")]
    roots: Vec<PublicKey>,
    /// Each operator's administrator's public key, in order
    #[arg(long = "admin", value_name = "KEY")]
    admins: Vec<PublicKey>,
    /// Precompute nothing before a close
    // Sets `Policy::cold`. It saves the preparing, 90 CPU-ms for each operator and 50M ANDs, and is
    // off because that work then follows the close. Turn it on to measure or test a round whose
    // triples have run out (journal 33).
    #[arg(long)]
    cold: bool,
    /// The memory that each worker has, as in 512MiB or 8GiB
    #[arg(long, value_name = "SIZE", default_value = "8GiB", value_parser = crate::values::size)]
    memory: u64,
    /// The disk that each worker has for unfinished rounds, as in 100GiB. No worker gets a folder
    /// on a smaller one, except in a trial: one whose keys are made here, or whose hosts are all
    /// this machine's loopback
    #[arg(long, value_name = "SIZE", default_value = "4TiB", value_parser = crate::values::size)]
    disk: u64,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        dir,
        operators,
        mut placing,
        keys,
        roots,
        admins,
        cold,
        memory,
        disk,
    } = arguments;
    Committee::of_size(operators.len()).context("give --operator 7 times, or 4")?;
    let fits = |given: &[PublicKey]| [0, operators.len()].contains(&given.len());
    ensure!(
        fits(&keys) && fits(&admins),
        "give --key and --admin once for each operator, or not at all"
    );
    ensure!(
        fits(&roots),
        "give --root once for each operator, or not at all"
    );
    for (index, root) in roots.iter().enumerate() {
        let mut others = roots[..index].iter().chain(&keys).chain(&admins);
        ensure!(
            others.all(|other| other != root),
            "the root key {root} is given twice; each must be a key of its own"
        );
    }
    let layout = Layout(dir);
    let launcher = local::launcher(&std::env::current_exe()?);
    ensure!(
        !layout.cluster_file().exists(),
        "{} exists already",
        layout.cluster_file().display()
    );

    let mut folders = Vec::new();
    let mut nodes = Vec::new();
    let mut sites = Vec::new();
    for (operator, hosts) in (0..).map(OperatorId).zip(&operators) {
        let (control, workers) = placing.place(hosts)?;
        let config = layout.operator_file(operator);
        let mut note = |address: &str, role: &str, index: &str| {
            let host = host_of(address);
            let options = format!("{index} --config {}", config.display());
            folders.push(format!("{host}\tbulkhead folder{options}"));
            nodes.push(format!("{host}\tbulkhead {role}{options}"));
        };
        note(&control, "control", "");
        for (index, address) in workers.iter().enumerate() {
            note(address, "worker", &format!(" --index {index}"));
        }
        let key = match keys.get(operator.index()) {
            Some(key) => key.clone(),
            None => local::make_key(&launcher, &layout.key_file(operator))?,
        };
        let admin = match admins.get(operator.index()) {
            Some(key) => key.clone(),
            None => files::read_or_create_key(&layout.0.join(ADMIN_KEY))?
                .public()
                .clone(),
        };
        sites.push(Site {
            key,
            root: roots.get(operator.index()).cloned(),
            admin,
            control,
            workers,
        });
    }
    let is_trial = keys.is_empty() || operators.iter().all(Hosts::are_loopback);
    let policy = Policy {
        cold,
        memory_mib: memory >> 20,
        disk_mib: disk >> 20,
        check_disk: !is_trial,
        ..Policy::default()
    };
    layout.write(&sites, policy, listen)?;
    if is_trial {
        eprintln!(
            "note: this is a trial, so `check_disk` is off, and bids may be admitted that the disks cannot hold."
        );
    }
    crate::print_line([folders, nodes].concat().join("\n"))
}
