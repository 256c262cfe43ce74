//! Answering a bidder's questions about a round's auctions.

use super::Account;
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::{
    bidder::{Listed, PostedPage, Reply},
    ledger::{Deployment, WindowState},
    page::listing_page_length,
    posting::REPLY_POSTINGS_MAX,
    release::ProtocolVersion,
};

/// From this protocol on, a poster is told its quota of sheets too.
const TELLS_OF_SHEETS: ProtocolVersion = 13;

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
    protocol: ProtocolVersion,
    deployment: &Deployment,
    round: u64,
    wanted: Vec<AuctionId>,
    asker: &Account,
) -> Option<Reply> {
    if stand(deployment, round) == WindowState::Future {
        return None;
    }
    let listing = deployment.auctions(round);
    let auctions = look_up(
        listing,
        &wanted,
        listing_page_length(&deployment.program_of(round).form),
    );
    let epoch = deployment.epoch_of(round);
    let mut strict_quota = deployment.strict_quota(asker.party, round);
    if protocol >= TELLS_OF_SHEETS
        && let Some(quota) = &mut strict_quota
        && let Some(ceiling) = deployment.ceiling(asker.party, round)
    {
        quota.sheets = ceiling.sheets;
    }
    Some(Reply::Auctions {
        round,
        wanted,
        epoch,
        strict_quota,
        listed: listing.len() as u32,
        auctions,
    })
}

/// What became of the asker's postings for a round. `None` until they are listed.
pub fn posted(
    deployment: &Deployment,
    round: u64,
    after: Option<u64>,
    asker: &Account,
) -> Option<Reply> {
    if !deployment.has_postings_for(round) {
        return None;
    }
    let page = deployment.posted(round).map(|posted| {
        let own = posted.of_party(asker.party);
        let start = own.partition_point(|(_, posted)| Some(posted.reference) <= after);
        let page = own[start..].iter().take(REPLY_POSTINGS_MAX);
        PostedPage {
            listed: posted.listed,
            postings: page.map(|(_, posted)| *posted).collect(),
        }
    });
    Some(Reply::Postings { round, after, page })
}

/// Costs nothing for the size of the round.
fn look_up(listing: &[Vec<u64>], wanted: &[AuctionId], page_length: usize) -> Vec<Listed> {
    if !wanted.is_sorted_by(|earlier, later| earlier < later) {
        return Vec::new();
    }
    let find = |auction: &AuctionId| Some((*auction, listing.get(*auction as usize)?.clone()));
    wanted.iter().filter_map(find).take(page_length).collect()
}
