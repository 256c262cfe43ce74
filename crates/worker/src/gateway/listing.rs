//! Answering a bidder's questions about a round's auctions.

use crate::account::Account;
use bulkhead_primitives::{AuctionId, Party, Window};
use bulkhead_protocol::{
    bidder::{Listed, Reply},
    ledger::{Deployment, WindowState},
    page::listing_page_length,
};

pub fn stand(deployment: &Deployment, round: u64) -> WindowState {
    deployment.stand(Window {
        deployment: deployment.id,
        round,
        stage: 0,
    })
}

/// Also for a round that is forgotten: a bidder that has been away for long needs the epoch, to
/// decrypt its results.
pub fn by_number(
    deployment: &Deployment,
    round: u64,
    wanted: Vec<AuctionId>,
    asker: &Account,
) -> Option<Reply> {
    if stand(deployment, round) == WindowState::Future {
        return None;
    }
    let listing = deployment.auctions(round);
    let auctions = look_up(deployment, round, &wanted, asker.party);
    let epoch = deployment.epoch_of(round);
    let ceiling = deployment.ceiling(asker.party, round);
    let mut strict_quota = deployment.strict_quota(asker.party, round);
    if let Some(quota) = &mut strict_quota
        && let Some(ceiling) = ceiling
    {
        quota.sheets = ceiling.sheets;
    }
    Some(Reply::Auctions {
        round,
        wanted,
        epoch,
        ceiling,
        strict_quota,
        listed: listing.len() as u32,
        auctions,
    })
}

/// Costs nothing for the size of the round.
fn look_up(deployment: &Deployment, round: u64, wanted: &[AuctionId], asker: Party) -> Vec<Listed> {
    if !wanted.is_sorted_by(|earlier, later| earlier < later) {
        return Vec::new();
    }
    let found = wanted
        .iter()
        .filter_map(|it| deployment.listed_for(round, *it, asker));
    let page_length = listing_page_length(&deployment.program_of(round).form);
    found.take(page_length).collect()
}
