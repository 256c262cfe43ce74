//! What parties and operators have signed, and what both keep.

use super::{each, same};
use crate::twelve::protocol as old;
use bulkhead_primitives::Certificate;
use bulkhead_protocol::{
    genesis::Genesis,
    motion::Program,
    receipt::Receipt,
    results::{Head, ShardResult},
    roster::RosterHistory,
    sheet::{Header, Sheet},
};

pub fn genesis(old: old::genesis::Genesis) -> Genesis {
    Genesis {
        format: old.format,
        keys: old.keys,
        roots: old.roots,
        nonces: old.nonces,
        seeds: old.seeds,
        predecessor: same(&old.predecessor),
        migration: None,
    }
}

pub fn roster_history(old: &old::roster::RosterHistory) -> RosterHistory {
    same(old)
}

/// A voucher hashes all of it.
pub fn program(old: &old::motion::Program) -> Program {
    same(old)
}

pub fn sheet(old: old::sheet::Sheet) -> Sheet {
    Sheet {
        header: header(old.header),
        sealed: old.sealed,
        signature: old.signature,
    }
}

fn header(old: old::sheet::Header) -> Header {
    let has_rows = !old.postings.is_empty() || !old.terms.is_empty();
    Header {
        program: old.program,
        epoch: old.epoch,
        shard: old.shard,
        party: old.party,
        salt: old.salt,
        bids: same(&old.bids),
        clear: old.clear,
        loads: Vec::new(),
        carried_rows: has_rows.then(|| same(&(&old.postings, &old.terms))),
        carried: same(&old.carried),
        series: None,
    }
}

pub fn receipt(old: &old::receipt::Receipt) -> Receipt {
    same(old)
}

pub fn receipts(old: Vec<old::receipt::Receipt>) -> Vec<Receipt> {
    each(old, |it| receipt(&it))
}

pub fn head(old: old::results::Head) -> Head {
    Head {
        branch: None,
        closed: None,
        window: old.window,
        previous: old.previous,
        auctions: old.auctions,
        shards: old.shards,
    }
}

pub fn certified_head(old: Certificate<old::results::Head>) -> Certificate<Head> {
    Certificate {
        statement: head(old.statement),
        signatures: old.signatures,
    }
}

/// Vouchers contain it, and their journals and cold pieces are carried over unread.
pub fn shard_result(old: old::results::ShardResult) -> ShardResult {
    ShardResult {
        shard: old.shard,
        agreed_set: old.agreed_set,
        results: old.results,
        carry: old.carry,
        participation: old.participation,
        record: same(&old.record),
    }
}
