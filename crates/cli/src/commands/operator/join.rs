use super::card::{Card, gateways_of};
use crate::{
    files,
    operator_files::{CLUSTER, CONFIGURATION, SERVER, read_configuration},
    print_line,
    values::committee,
};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_primitives::{Committee, Digest};
use bulkhead_protocol::genesis::Cluster;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

/// Check the other operators' cards, and write the cluster's file
///
/// Everybody who has the same cards gets the same file and the same fingerprint, whatever their
/// order. Compare the fingerprint with each of the others before you start: it is what shows that no
/// card is a stranger's. This needs no network.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder that `init` made
    dir: PathBuf,
    /// The others' cards. Your own may be among them
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// How many operators there are, with you: 7, or 4
    #[arg(long, value_name = "N", default_value = "7", value_parser = committee)]
    operators: Committee,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let dir = &arguments.dir;
    let own = own_card(dir)?;
    let own_key = own.1.key.clone();
    let mut cards = vec![own];
    for file in &arguments.cards {
        let card = Card::read(file)?;
        if cards.iter().all(|(_, other)| *other != card) {
            cards.push((file.clone(), card));
        }
    }
    check_are_distinct(&cards)?;
    // The order gives the operators their numbers, so it must follow from the cards alone.
    cards.sort_by(|(_, one), (_, other)| one.control.cmp(&other.control));
    check_count(&cards, arguments.operators)?;

    let operators = cards.iter().map(|(_, card)| card.contact()).collect();
    let cluster = Cluster { operators };
    let server = dir.join(SERVER);
    write(&cluster, [dir.join(CLUSTER), server.join(CLUSTER)])?;

    for (number, (_, card)) in cards.iter().enumerate() {
        let whose = if card.key == own_key { "  (you)" } else { "" };
        print_line(format!("operator-{number}  {}{whose}", card.control))?;
    }
    print_line(format!(
        "\nfingerprint  {}\n\n\
         Compare that with each of the others, by phone or in person. If one differs, do not start.\n\
         Then copy {} to each of your hosts, and run there:\n    bulkhead operator start {SERVER}",
        fingerprint(&cluster),
        server.display()
    ))
}

fn own_card(dir: &Path) -> Result<(PathBuf, Card)> {
    let server = dir.join(SERVER);
    ensure!(
        server.join(CONFIGURATION).exists(),
        "{} is not a folder that `bulkhead operator init` has made. Name that first, and then the cards",
        dir.display()
    );
    let operator = read_configuration(&server)?;
    let key = files::read_key(&operator.key)?;
    let is_current = |(_, card): &(_, Card)| {
        card.control == operator.control.address && card.gateways == gateways_of(&operator)
    };
    let mut own = Card::find_own(dir, key.public())?.into_iter();
    own.find(is_current).with_context(|| {
        format!(
            "{} has no card of yours with the addresses that are in your {CONFIGURATION}. \
             Repeat `bulkhead operator init` with those, and send the others the new card",
            dir.display()
        )
    })
}

/// One key in two places would count twice, and one address in two would keep a node from its peers.
fn check_are_distinct(cards: &[(PathBuf, Card)]) -> Result<()> {
    let mut seen = BTreeMap::new();
    for (file, card) in cards {
        let keys = [&card.key, &card.root].map(|key| format!("the key {key}"));
        let addresses = std::iter::once(&card.control).chain(&card.gateways);
        let addresses = addresses.map(|it| format!("the address {}", it.to_lowercase()));
        for thing in keys.into_iter().chain(addresses) {
            if let Some(first) = seen.insert(thing.clone(), file) {
                bail!(
                    "{} and {} both have {thing}. Ask its operator which card is the right one",
                    first.display(),
                    file.display()
                );
            }
        }
    }
    Ok(())
}

fn check_count(cards: &[(PathBuf, Card)], committee: Committee) -> Result<()> {
    let addresses = Vec::from_iter(cards.iter().map(|(_, card)| card.control.as_str()));
    let advice = match Committee::of_size(cards.len()) {
        Some(_) => format!(". If those are all, add --operators {}", cards.len()),
        None => String::new(),
    };
    ensure!(
        cards.len() == committee.size(),
        "the cluster needs {} cards, with yours, and these are {}: {}{advice}",
        committee.size(),
        cards.len(),
        addresses.join(", ")
    );
    Ok(())
}

/// A running cluster's file is the root of all trust, so another is never written over it.
fn write(cluster: &Cluster, copies: [PathBuf; 2]) -> Result<()> {
    for file in copies.iter().filter(|file| file.exists()) {
        ensure!(
            files::read_toml::<Cluster>(file)? == *cluster,
            "{} is there already, and differs from these cards. If your nodes have never run, delete \
             {} and {}, and repeat this command",
            file.display(),
            copies[0].display(),
            copies[1].display()
        );
    }
    for file in &copies {
        files::write_durably(file, toml::to_string(cluster)?)?;
    }
    Ok(())
}

/// In groups that can be read out. Whoever swaps cards chooses both of the files that are compared, so
/// it takes 192 bits to leave them 96 bits of work.
fn fingerprint(cluster: &Cluster) -> String {
    let digest = Digest::of("cluster's file", cluster);
    Vec::from_iter(digest.0[..24].chunks(2).map(hex::encode)).join(" ")
}
