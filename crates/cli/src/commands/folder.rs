use crate::{disk_room, files, memory_room};
use anyhow::{Context, Result, ensure};
use bulkhead_folder::{Error, Record};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::Digest;
use bulkhead_protocol::{
    folder::{Generation, worker_seat},
    operator::Operator,
};
use std::path::{Path, PathBuf};

/// Make a node's data folder, and say which one it replaces
///
/// No node starts without one. `bulkhead operator start` makes the first ones. Mount the disk first. A worker's must have `disk_mib` free.
///
/// The log counts the folders of each node, and `status` shows the numbers. Once a node has started
/// on a new folder, the one that it replaces is retired: a node that runs on that stops with exit
/// code 3, and does not start again. Given a folder with data, retired or not, this admits it again
/// as an old disk.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The operator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Which of the file's workers it is for, from 0. Without this, it is the control node's
    #[arg(long, value_name = "N")]
    index: Option<usize>,
    /// The number of the folder that it replaces. Without this, it is the node's first
    #[arg(long, value_name = "NUMBER")]
    replaces: Option<Generation>,
}

pub fn run(
    Arguments {
        config,
        index,
        replaces,
    }: Arguments,
) -> Result<()> {
    let operator = files::read_toml::<Operator>(&config)?.read_from(&config);
    if let Some(index) = index {
        let shown = config.display();
        ensure!(
            index < operator.workers.len(),
            "{shown} has no worker {index}"
        );
    }
    crate::print_line(make(&operator, index, replaces)?)
}

/// What an existing folder knows of itself. `None` if it has never been made a node's.
pub(super) fn record_in(folder: &Path) -> Result<Option<Record>> {
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    Ok(runtime.block_on(bulkhead_folder::read(&runtime.host(folder)))?)
}

/// Makes the folder of this worker, or else of the control node. Gives what was done, in words.
pub(super) fn make(
    operator: &Operator,
    index: Option<usize>,
    replaces: Option<Generation>,
) -> Result<String> {
    let process = index.map_or(&operator.control, |index| &operator.workers[index]);
    files::create_private_folder(&process.folder)?;
    let _lock = files::lock(&process.folder)?;
    bulkhead_migrate::nodes::check_is_not_halfway(&process.folder)?;
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host(&process.folder);
    if index.is_some() && matches!(record_in(&process.folder), Ok(None)) {
        disk_room::check_for_a_new_folder(operator, &process.folder)?;
        memory_room::check(operator)?;
    }
    let seat = index.map(|_| worker_seat(&process.address));
    let outcome = runtime.block_on(admit(&host, replaces, seat))?;
    Ok(format!("{} {outcome}", process.folder.display()))
}

async fn admit(host: &Host, replaces: Option<Generation>, seat: Option<Digest>) -> Result<String> {
    match replaces {
        Some(number) => {
            let generation = number
                .checked_add(1)
                .context("no folder can come after that one")?;
            // A control node finds that out from the folder's new id. A worker must be told.
            if bulkhead_folder::read(host).await?.is_some() {
                bulkhead_worker::mark_as_old(host).await?;
            }
            bulkhead_folder::admit_for(host, Some(generation), seat).await?;
            Ok(format!("will replace folder {number} when its node starts"))
        }
        None => match bulkhead_folder::read(host).await? {
            Some(Record {
                retired_by: Some(by),
                ..
            }) => Err(Error::Retired { by }.into()),
            Some(_) => Ok("has been made already".into()),
            None => {
                bulkhead_folder::admit_for(host, Some(1), seat).await?;
                Ok("is its node's first folder".into())
            }
        },
    }
}
