use crate::{
    commands::folder,
    files,
    hosts::host_of,
    operator_files::{CONFIGURATION, FIRST_START, SERVER, read_configuration},
    print_line,
    supervisor::own_nodes::{self, OwnNode},
};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_protocol::{
    folder::Generation,
    genesis::Cluster,
    operator::{Operator, Process},
};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

/// Run this host's nodes until Ctrl-C
///
/// The first time, it makes their data folders, so mount the disk before. A node that ends is started
/// again, unless it has been replaced. The nodes log to standard error.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// This host's copy of the folder `server`
    dir: PathBuf,
    /// Which of your hosts this is, if you have several
    #[arg(long)]
    host: Option<String>,
    /// For a new disk or machine: the number of the folder that each node here is to replace.
    /// `bulkhead status` shows the numbers. A folder that is still in use is left alone
    #[arg(long, value_name = "NUMBER")]
    replaces: Option<Generation>,
    /// Start nothing, and print each node's command for another supervisor
    #[arg(long)]
    prepare: bool,
}

/// A worker with its place in the configuration, or the control node.
type Node<'a> = (Option<usize>, &'a Process);

pub fn run(arguments: Arguments) -> Result<()> {
    let dir = &arguments.dir;
    let operator = read_checked(dir)?;
    let nodes = nodes_on(&operator, arguments.host.as_deref())?;
    let own_node = |&(index, process): &Node| OwnNode {
        address: process.address.clone(),
        configuration: dir.join(CONFIGURATION),
        worker: index,
    };
    let own = Vec::from_iter(nodes.iter().map(own_node));
    let _lock = files::lock(dir).context("these nodes are running already")?;

    let first_start = dir.join(FIRST_START);
    if first_start.exists() || arguments.replaces.is_some() {
        make_folders(&operator, &nodes, arguments.replaces)?;
        files::remove_durably(&first_start)?;
    }
    if arguments.prepare {
        return own.iter().try_for_each(print_line);
    }
    // A worker learns that its folder is replaced only once its control node runs.
    own_nodes::keep_running(own, |node| match arguments.replaces {
        None => Ok(false),
        replaces => make_if_wanted(&operator, node.worker, replaces),
    })
}

/// Refuses what would only make every node fail, before any folder is made.
fn read_checked(dir: &Path) -> Result<Operator> {
    if !dir.join(CONFIGURATION).exists() {
        bail!(
            "{} has no {CONFIGURATION}. Name the folder `{SERVER}` that `bulkhead operator init` has made",
            dir.display()
        );
    }
    let operator = read_configuration(dir)?;
    let key = files::read_key(&operator.key).context("this takes your identity key")?;
    ensure!(
        operator.cluster.exists(),
        "there is no {}. Run `bulkhead operator join`, and then copy the folder here again",
        operator.cluster.display()
    );
    let cluster: Cluster = files::read_toml(&operator.cluster)?;
    ensure!(
        cluster.keys().contains(key.public()),
        "{} is the key of no operator in {}. If a key has changed, copy both here after \
         `bulkhead roster update`",
        operator.key.display(),
        operator.cluster.display()
    );
    Ok(operator)
}

fn nodes_on<'a>(operator: &'a Operator, host: Option<&str>) -> Result<Vec<Node<'a>>> {
    let mut nodes = vec![(None, &operator.control)];
    nodes.extend((0..).map(Some).zip(&operator.workers));
    let hosts = BTreeSet::from_iter(nodes.iter().map(|(_, it)| host_of(&it.address)));
    let listed = Vec::from_iter(hosts.iter().copied()).join(", ");
    let Some(host) = host else {
        ensure!(
            hosts.len() == 1,
            "say with --host which of your hosts this is: {listed}"
        );
        return Ok(nodes);
    };
    let host = host.trim_matches(['[', ']']);
    nodes.retain(|(_, process)| {
        let own = host_of(&process.address).trim_matches(['[', ']']);
        own.eq_ignore_ascii_case(host)
    });
    ensure!(
        !nodes.is_empty(),
        "you have no node on {host}. Your hosts are {listed}"
    );
    Ok(nodes)
}

/// A folder that is in use is left as it is, so this can be repeated.
fn make_folders(operator: &Operator, nodes: &[Node], replaces: Option<Generation>) -> Result<()> {
    // The workers share a disk and the memory, and are counted by their folders.
    for (_, process) in nodes {
        files::create_private_folder(&process.folder)?;
    }
    for &(index, _) in nodes {
        make_if_wanted(operator, index, replaces)?;
    }
    Ok(())
}

/// Says whether it has made a folder.
fn make_if_wanted(
    operator: &Operator,
    index: Option<usize>,
    replaces: Option<Generation>,
) -> Result<bool> {
    let process = index.map_or(&operator.control, |index| &operator.workers[index]);
    let is_wanted = match folder::record_in(&process.folder) {
        Ok(None) => true,
        // As after a start on a new disk that named no number, or too low a one.
        Ok(Some(record)) => record.retired_by.is_some_and(|by| Some(by) <= replaces),
        // Its node says what is wrong.
        Err(_) => false,
    };
    if is_wanted {
        eprintln!("{}", folder::make(operator, index, replaces)?);
    }
    Ok(is_wanted)
}
