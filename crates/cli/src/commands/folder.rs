use crate::{disk_room, files, memory_room};
use anyhow::{Context, Result};
use bulkhead_folder::{Error, Record};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::Digest;
use bulkhead_protocol::{
    folder::{Generation, worker_seat},
    operator::Operator,
};
use std::path::PathBuf;

/// Make a node's data folder, and say which one it replaces
///
/// No node starts without one. Mount the disk first. A worker's must have `disk_mib` free.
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
    let process = match index {
        None => &operator.control,
        Some(index) => operator
            .workers
            .get(index)
            .with_context(|| format!("{} has no worker {index}", config.display()))?,
    };
    files::create_private_folder(&process.folder)?;
    let _lock = files::lock(&process.folder)?;
    bulkhead_migrate::nodes::check_is_not_halfway(&process.folder)?;
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host(&process.folder);
    if index.is_some() && matches!(runtime.block_on(bulkhead_folder::read(&host)), Ok(None)) {
        disk_room::check_for_a_new_folder(&operator, &process.folder)?;
        memory_room::check(&operator)?;
    }
    let seat = index.map(|_| worker_seat(&process.address));
    let outcome = runtime.block_on(admit(&host, replaces, seat))?;
    crate::print_line(format!("{} {outcome}", process.folder.display()))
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
