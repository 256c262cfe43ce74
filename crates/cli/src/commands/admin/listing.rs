//! `admin list`: adding the auctions of a file to their rounds.
//!
//! The ledger would refuse most of what is checked here, but only once the first part of the file is
//! listed for good.

use super::AdminSession;
use crate::tables;
use anyhow::{Context, Result, ensure};
use bulkhead_client::Admin;
use bulkhead_deployment::time::Windows;
use bulkhead_language::interface::Interface;
use bulkhead_protocol::{ledger::Deployment, motion::Change};
use bulkhead_workload::{Listing, check_state_keys};
use std::path::Path;

impl AdminSession {
    pub(super) async fn list(&self, name: &str, file: &Path, round: Option<u64>) -> Result<String> {
        let (deployment, _) = self.find(name).await?;
        let round = round.unwrap_or(deployment.first_open().round);
        let program = deployment.program_of(round);
        let interface = bulkhead_deployment::load(program)?.interface().clone();
        let auctions = tables::read_auctions(file, &interface, round)?;
        if let Some(other) = auctions
            .iter()
            .find(|it| deployment.program_of(it.round).name != program.name)
        {
            anyhow::bail!(
                "nothing was listed: rounds {round} and {} run different versions of the rule; list each version's from a file of its own, with --round",
                other.round
            );
        }
        check_numbering(&auctions, &deployment)?;
        check_horizon(&auctions, &deployment)?;
        check_keys(&auctions, &deployment, &interface)?;
        check_results(&auctions, &deployment)?;

        let is_next = |one: &Listing, next: &Listing| {
            one.round == next.round && one.auction + 1 == next.auction
        };
        let windows = Windows::of(&deployment)?;
        let mut changes = Vec::new();
        for run in auctions.chunk_by(is_next) {
            let Listing {
                round,
                auction: first,
                ..
            } = run[0];
            let listed = first as usize + run.len();
            if round < deployment.first_open().round || listed <= deployment.auctions(round).len() {
                continue;
            }
            windows
                .check_listing(round, listed as u64)
                .context("nothing was listed")?;
            changes.push(Change::List {
                deployment: deployment.id,
                round,
                first,
                parameters: run.iter().map(|it| it.parameters.clone()).collect(),
            });
        }
        self.check_beside_approved(&changes)
            .await
            .context("nothing was listed")?;

        let approver = self.approver();
        let at_once = Admin::auctions_in_a_motion(program.form.parameters);
        for run in auctions.chunk_by(is_next).flat_map(|it| it.chunks(at_once)) {
            // The patience is for each motion, since a listing within the limits may take hundreds.
            self.progress.notify_one();
            let parameters = run.iter().map(|listing| listing.parameters.clone());
            approver
                .list(deployment.id, run[0].round, run[0].auction, parameters)
                .await
                .with_context(|| {
                    format!(
                        "not all of round {} was listed; what came before in the file stays listed",
                        run[0].round
                    )
                })?;
        }
        Ok(format!("listed {}", auctions.len()))
    }
}

/// Operators would hold on to a listing that skips a number, and enact it whenever the gap came to
/// be filled.
fn check_numbering(auctions: &[Listing], deployment: &Deployment) -> Result<()> {
    for listings in auctions.chunk_by(|one, next| one.round == next.round) {
        // It is over, and a snapshot no longer says what it listed.
        if listings[0].round < deployment.first_remembered().round {
            continue;
        }
        let mut next = deployment.auctions(listings[0].round).len() as u32;
        for Listing { round, auction, .. } in listings {
            ensure!(
                *auction <= next,
                "round {round} needs an auction {next} before it can have {auction}"
            );
            next = next.max(auction + 1);
        }
        let round = listings[0].round;
        let mut room = deployment.auctions_max(round);
        if !deployment.has_loads_for(round) {
            room = room.saturating_sub(deployment.postings_quota(round - 1));
        }
        ensure!(
            u64::from(next) <= room,
            "nothing was listed: round {round} would have {next} auctions, and the memory and the disk pay \
             for {room} besides any postings; raise them with `admin limit --memory` or `--disk`"
        );
    }
    Ok(())
}

fn check_horizon(auctions: &[Listing], deployment: &Deployment) -> Result<()> {
    let is_new_and_ahead = |listing: &&Listing| {
        listing.round >= deployment.first_future_round()
            && listing.auction as usize >= deployment.auctions(listing.round).len()
    };
    let ahead = deployment.listed_ahead() + auctions.iter().filter(is_new_and_ahead).count() as u64;
    let most = deployment.listed_ahead_max(deployment.capacity());
    ensure!(
        ahead <= most,
        "nothing was listed: the rounds that are not open yet would have {ahead} auctions, and the memory \
         pays for {most}; list them later, or raise it with `admin limit --memory`"
    );
    Ok(())
}

fn check_results(auctions: &[Listing], deployment: &Deployment) -> Result<()> {
    let Some(first) = auctions.first().map(|it| it.round) else {
        return Ok(());
    };
    let capacity = deployment.capacity_of_version(first);
    for listings in auctions.chunk_by(|one, next| one.round == next.round) {
        let round = listings[0].round;
        let listed = listings.iter().map(|it| u64::from(it.auction) + 1).max();
        let bounds = deployment.bounds_of(listed.unwrap_or(0), round, &[]);
        ensure!(
            bounds.sender_entries <= capacity.sender_entries,
            "nothing was listed: a shard of round {round} could have {} outputs to senders, and the memory \
             pays for {}; list fewer auctions, lower --bids, or raise it with `admin limit --memory`",
            bounds.sender_entries,
            capacity.sender_entries
        );
        ensure!(
            deployment.program_of(round).form.group_key.is_none()
                || bounds.largest_auction <= deployment.auction_bids_max_of(round),
            "nothing was listed: round {round} is cleared as one, and with {} auctions, postings included, it \
             could exceed its budget; list fewer, or lower --postings with `admin limit`",
            bounds.auctions
        );
    }
    let new_keys = deployment.new_state_keys(first, auctions.iter().map(|it| &it.parameters));
    let spare = deployment.state_keys_spare(first);
    ensure!(
        new_keys.len() as u64 <= spare,
        "nothing was listed: {} more keys would have persistent state, and the memory and the disk pay \
         for {spare} more; raise them with `admin limit --memory` or `--disk`",
        new_keys.len()
    );
    Ok(())
}

fn check_keys(auctions: &[Listing], deployment: &Deployment, interface: &Interface) -> Result<()> {
    for added in auctions.chunk_by(|one, next| one.round == next.round) {
        let round = added[0].round;
        let mut whole_round = Vec::new();
        for (auction, parameters) in (0..).zip(deployment.auctions(round)) {
            whole_round.push(Listing {
                round,
                auction,
                parameters: parameters.to_vec(),
            });
        }
        whole_round.extend_from_slice(added);
        if let Err(problem) = check_state_keys(interface, &whole_round) {
            anyhow::bail!("nothing was listed: {problem}");
        }
    }
    Ok(())
}
