use super::card::{self, Card, gateways_of};
use crate::{
    access::ADMIN_KEY,
    files,
    hosts::{self, Hosts, Placing},
    operator_files::{CLUSTER, CONFIGURATION, FIRST_START, ROOT_KEY, SERVER, read_configuration},
    print_line,
    values::size,
};
use anyhow::{Context, Result, ensure};
use bulkhead_devnet::local::{IDENTITY_KEY, Site};
use bulkhead_primitives::PublicKey;
use bulkhead_protocol::operator::{Operator, Policy};
use std::path::{Path, PathBuf};

const FIRST_START_TEXT: &str = "\
While this file is here, `bulkhead operator start` may make this host's data folders. It then deletes
the file, so that a disk which has failed to mount is never taken for a new one.
";

/// Make your keys, your configuration, and a card for the other operators
///
/// Run it on your administrator's computer. It needs no network, and never replaces a key.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder to make. Keep it: your administrator works in it
    dir: PathBuf,
    /// Your machines, by the names under which others reach them. Each gets a worker, and the first
    /// also gets your control node
    #[arg(long = "host", value_name = "HOST[,HOST...]", value_parser = Hosts::parse)]
    hosts: Hosts,
    /// The disk that each worker has free, as in 1TiB. A rehearsal on 127.0.0.1 need not give it
    #[arg(long, value_name = "SIZE", value_parser = size)]
    disk: Option<u64>,
    /// The memory that each worker may use [default: 8GiB]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    memory: Option<u64>,
    /// The public half of a root key that `bulkhead keygen` has made on an offline machine
    /// [default: make root.key here]
    #[arg(long, value_name = "KEY")]
    root: Option<PublicKey>,
    #[command(flatten)]
    placing: Placing,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    let dir = arguments.dir.clone();
    let server = dir.join(SERVER);
    let (control, workers) = arguments.placing.place(&arguments.hosts)?;
    let is_new = !server.join(CONFIGURATION).exists();
    if is_new {
        let policy = arguments.policy()?;
        files::create_private_folder(&server)?;
        let key = files::read_or_create_key(&server.join(IDENTITY_KEY))?;
        let admin = files::read_or_create_key(&dir.join(ADMIN_KEY))?;
        let site = Site {
            key: key.public().clone(),
            root: None,
            admin: admin.public().clone(),
            control,
            workers,
        };
        // The configuration comes last, so that a folder which has it has all its keys.
        if arguments.known_root(key.public())?.is_none() {
            files::create_key(&dir.join(ROOT_KEY))?;
        }
        files::write_durably(&server.join(FIRST_START), FIRST_START_TEXT)?;
        let configuration = site.configuration(CLUSTER.into(), policy, hosts::listen);
        files::write_durably(
            &server.join(CONFIGURATION),
            toml::to_string(&configuration)?,
        )?;
    } else {
        arguments.check_is_repeated(&read_configuration(&server)?, &control, &workers)?;
    }
    let card = arguments.write_card(&read_configuration(&server)?)?;
    print_next_steps(&dir, &card)
}

impl Arguments {
    fn policy(&self) -> Result<Policy> {
        let is_rehearsal = self.hosts.are_loopback();
        ensure!(
            is_rehearsal || self.disk.is_some(),
            "say how much disk each worker has free, as in --disk 1TiB. Bidders' quotas are cut to fit it"
        );
        let default = Policy::default();
        Ok(Policy {
            memory_mib: self.memory.map_or(default.memory_mib, |bytes| bytes >> 20),
            disk_mib: self.disk.map_or(default.disk_mib, |bytes| bytes >> 20),
            check_disk: !is_rehearsal,
            ..default
        })
    }

    /// The operator may have edited its file since, so that is never written again.
    fn check_is_repeated(&self, old: &Operator, control: &str, workers: &[String]) -> Result<()> {
        let agrees = |asked: Option<u64>, bytes| asked.is_none_or(|asked| asked == bytes);
        ensure!(
            old.control.address == control
                && gateways_of(old) == workers
                && agrees(self.disk, old.policy.disk_bytes())
                && agrees(self.memory, old.policy.memory_bytes()),
            "{} is there already, with other addresses or sizes. To start over with these, delete that \
             file and repeat this command. Your keys stay",
            self.dir.join(SERVER).join(CONFIGURATION).display()
        );
        Ok(())
    }

    /// The root key's file should have left this computer by the time that this is repeated.
    fn known_root(&self, key: &PublicKey) -> Result<Option<PublicKey>> {
        if self.root.is_some() {
            return Ok(self.root.clone());
        }
        if let Some((_, card)) = Card::find_own(&self.dir, key)?.pop() {
            return Ok(Some(card.root));
        }
        let file = self.dir.join(ROOT_KEY);
        if !file.exists() {
            return Ok(None);
        }
        Ok(Some(files::read_key(&file)?.public().clone()))
    }

    fn write_card(&self, operator: &Operator) -> Result<PathBuf> {
        let key = files::read_key(&operator.key)?;
        let root = self.known_root(key.public())?.context(
            "your card and your root key are both gone from this folder. \
             Give --root what `bulkhead keygen --show root.key` prints",
        )?;
        ensure!(
            root != *key.public() && root != operator.admin,
            "the root key must be a key of its own; `bulkhead keygen` makes one"
        );
        let control = operator.control.address.clone();
        let host = hosts::host_of(&control).replace(['[', ']', ':'], "_");
        let file = self.dir.join(host).with_added_extension(card::ENDING);
        Card::new(&key, root, control, gateways_of(operator)).write(&file)?;
        for (other, _) in Card::find_own(&self.dir, key.public())? {
            if other != file {
                files::remove_durably(&other)?;
            }
        }
        Ok(file)
    }
}

fn print_next_steps(dir: &Path, card: &Path) -> Result<()> {
    let root = dir.join(ROOT_KEY);
    if root.exists() {
        print_line(format!(
            "Move {} to somewhere offline. Whoever has it can take your place.",
            root.display()
        ))?;
    }
    print_line(format!(
        "Send {} to the other operators. Once you have their cards, run:\n    \
         bulkhead operator join {} CARD...",
        card.display(),
        dir.display()
    ))
}
