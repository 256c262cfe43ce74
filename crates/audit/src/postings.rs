//! Checks that a round's posted auctions are those that their posters signed.
//!
//! The ledger takes them on the word of t + 1 operators. The record has the sheets, so an auditor
//! need not.

use anyhow::{Result, ensure};
use bulkhead_protocol::{
    ledger::Deployment,
    posting::{PostingFate, Resolution},
    record::Record,
    series,
};

/// `window` has the record of each shard of one window.
pub fn check_postings(window: &[Record], deployment: &Deployment) -> Result<()> {
    let sent_in = window[0].shard().window;
    let round = sent_in.round + 1;
    // The log may end before they are listed.
    let (0, Some(posted)) = (sent_in.stage, deployment.posted(round)) else {
        return Ok(());
    };
    let mut postings = Vec::new();
    for sheet in window
        .iter()
        .flat_map(|it| series::in_force(&it.sheets, deployment))
    {
        for posting in &sheet.header.postings {
            postings.push((sheet.header.party, posting.clone()));
        }
    }
    let resolved = deployment.resolve_postings(sent_in.round, postings);
    ensure!(
        resolved.len() == posted.postings.len(),
        "the log has {} of them, and the sheets have {}",
        posted.postings.len(),
        resolved.len()
    );

    let schema = &deployment.program_of(round).form;
    let listing = deployment.auctions(round);
    let overdrawn = deployment.overdrawn_posters(sent_in.round, &resolved);
    for (signed, (party, logged)) in resolved.iter().zip(&posted.postings) {
        let is_same_posting = signed.party == *party
            && signed.reference == logged.reference
            && signed.version == logged.version;
        let is_same_fate = match (&signed.resolution, logged.fate) {
            (_, fate) if overdrawn.contains(party) => fate == PostingFate::Overdrawn,
            (Resolution::Stands(_), fate) if deployment.rules().begins_at(round) => {
                fate == PostingFate::NewVersion
            }
            (Resolution::Stands(parameters), PostingFate::Listed(auction)) => {
                listing[auction as usize] == *parameters
            }
            (Resolution::Stands(parameters), PostingFate::KeyTaken(auction)) => {
                schema.key_of(&listing[auction as usize]) == schema.key_of(parameters)
            }
            // The ledger has counted the keys itself, when the log was replayed.
            (Resolution::Stands(_), PostingFate::TooManyKeys) => true,
            (Resolution::Withdrawn, PostingFate::Withdrawn) => true,
            (Resolution::Equivocated, PostingFate::Equivocated) => true,
            _ => false,
        };
        ensure!(
            is_same_posting && is_same_fate,
            "the one with reference {} is not listed as it was signed",
            signed.reference
        );
    }
    Ok(())
}
