//! From the postings that the ledger has listed to loads.
//!
//! Postings that are only saved stay in their sheets, and the workers report them as they do any row.

use crate::twelve::protocol::{self as old, posting::PostingFate};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::load::{Chain, LiveLoad, Load, LoadId, LoadRun, RoundLoads, Run, Span};
use serde::Serialize;
use std::{collections::BTreeMap, sync::Arc};

/// The fields of the ledger's `Loads`.
pub fn loads(old: &old::ledger::Deployment) -> impl Serialize + use<> {
    let mut last_id: LoadId = 0;
    let mut live = BTreeMap::<Party, Vec<LiveLoad>>::new();
    let mut rounds = BTreeMap::new();
    for (&round, posted) in &old.postings.posted {
        let first = Window {
            deployment: old.id,
            round,
            stage: 0,
        };
        let mut listed = RoundLoads {
            first_auction: posted.listed,
            ..RoundLoads::default()
        };
        for &(poster, posting) in &posted.postings {
            let PostingFate::Listed(auction) = posting.fate else {
                continue;
            };
            let load = Load {
                id: last_id + 1,
                poster,
                reference: posting.reference.into(),
                parameters: old.listings[&round][auction as usize].clone(),
                span: Span::once(round),
                network: None,
                posted_in: Window {
                    round: round - 1,
                    ..first
                },
                version: posting.version,
            };
            listed.carried_terms.add(&load, auction);
            // An agreed window may have a signed head, whose results name no load.
            if first < old.first_open {
                continue;
            }
            last_id = load.id;
            listed.first_auction = listed.first_auction.min(auction);
            listed.runs.push(LoadRun {
                id: load.id,
                poster,
                is_last: true,
            });
            live.entry(poster).or_default().push(LiveLoad {
                load: Arc::new(load),
                last_run: Some(Run { round, auction }),
            });
        }
        rounds.insert(round, listed);
    }

    let mut last_listed_round = old.postings.last_listed_round;
    // A rule that is over has nothing left to report, and may have no workers.
    let is_over = old.retired && old.first_open.round >= old.first_future_round;
    if is_over && old.program.form.poster.is_some() {
        last_listed_round = old.first_future_round;
    }
    // The votes and pages that the log had were in the old form, so the workers submit theirs again.
    let reports = BTreeMap::<u16, ()>::new();
    let chains = BTreeMap::<Party, Chain>::new();
    let last_with_auctions = old.listings.keys().copied().max();
    let last_unchained = last_with_auctions.unwrap_or(0).max(old.first_open.round);
    let carried = last_listed_round..old.first_future_round;
    (
        (last_listed_round, reports, last_id, live),
        (rounds, chains, Some((0_u64, last_unchained)), carried),
    )
}
