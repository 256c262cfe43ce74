//! What only a bidder keeps.

use super::{
    certified_head, each, genesis, head, program, receipt, receipts, roster_history, same,
    shard_result, sheet,
};
use crate::twelve::{self, journals::BidderRecord, proof as old};
use bulkhead_client::{
    SheetWithValues,
    migration::JournalRecord,
    proof::{Claim, Proof, VouchedResult},
};
use bulkhead_protocol::{
    bidder::Welcome,
    release::FIRST_PROTOCOL,
    result_view::{Rest, ResultView},
    results::ProvedResults,
    rules::RulePlan,
};
use std::sync::Arc;

/// `None` for a record that today's client has no use for.
pub fn bidder_record(old: BidderRecord) -> Option<JournalRecord> {
    Some(match old {
        BidderRecord::Sheet(own) => JournalRecord::Sheet(Arc::new(SheetWithValues {
            id: own.id,
            sheet: sheet(own.sheet),
            values: own.values,
            origin: same(&own.origin),
        })),
        BidderRecord::Receipt(it) => JournalRecord::Receipt(Arc::new(receipt(&it))),
        BidderRecord::Fate(id, fate) => JournalRecord::Fate(id, same(&fate)),
        BidderRecord::Objection(id, refusal) => JournalRecord::Objection(id, same(&refusal)),
        BidderRecord::Read(it) => JournalRecord::Read(head(it)),
        BidderRecord::Awaited => JournalRecord::Awaited,
        BidderRecord::Rivalry(id, rivalry) => JournalRecord::Rivalry(id, same(&rivalry)),
        BidderRecord::Named(request) => JournalRecord::Named(same(&request)),
        // Terms that were sent ahead of their posting do nothing without it.
        BidderRecord::Begun(_naming, _terms) => return None,
    })
}

pub fn proof(old: old::Proof) -> Proof {
    let program = program(&old.subject.program);
    let subject = Welcome {
        protocol: FIRST_PROTOCOL,
        genesis: genesis(old.subject.genesis),
        deployment: old.subject.deployment,
        rules: RulePlan::new(&program),
        program,
        party: old.subject.party,
        since: old.subject.since,
        first_in_log: old.subject.first_in_log,
        former_keys: same(&old.subject.former_keys),
    };
    let claim = match old.claim {
        old::Claim::Award { result, disclosure } => Claim::Award {
            result: vouched_result(*result),
            disclosure: same(&disclosure),
        },
        old::Claim::Bids {
            auction,
            sheets,
            result,
        } => Claim::Bids {
            auction,
            sheets: each(sheets, |(it, given)| (sheet(it), receipts(given))),
            result: result.map(|it| vouched_result(*it)),
        },
    };
    Proof {
        subject,
        claim,
        rosters: roster_history(&old.rosters),
    }
}

fn vouched_result(old: old::VouchedResult) -> Box<VouchedResult> {
    let proved = ProvedResults {
        cleared: shard_result(old.proved.cleared),
        shard_proof: old.proved.shard_proof,
        results: each(old.proved.results, result_view),
        places: old.proved.places,
        proof: old.proved.proof,
    };
    Box::new(VouchedResult {
        head: certified_head(old.head),
        voucher: same(&old.voucher),
        proved,
    })
}

fn result_view(old: twelve::protocol::result_view::ResultView) -> ResultView {
    ResultView {
        auction: old.auction,
        load: None,
        parameters: old.parameters,
        outcome: old.outcome,
        blamed: old.blamed,
        rest: Rest::Unsalted {
            openings: old.openings,
            stretch: same(&old.stretch),
        },
    }
}
