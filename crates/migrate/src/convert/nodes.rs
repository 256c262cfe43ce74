//! What only nodes keep, besides the ledger.

use super::{certified_head, each, same, shard_result, sheet};
use crate::twelve::{journals, protocol as old};
use bulkhead_control::{message::Published, migration::VaultContents};
use bulkhead_intake::JournalRecord;
use bulkhead_primitives::Signed;
use bulkhead_protocol::{
    draws::Draw,
    genesis::SignedGenesis,
    record::{Carry, Record},
    results::{AuctionResult, Publication},
    seal::Seal,
    versions::Reservation,
};
use std::borrow::Cow;

pub fn vault(old: journals::Vault, genesis: SignedGenesis) -> VaultContents {
    VaultContents {
        founding: None,
        genesis: Some(genesis),
        seeds: old.seeds,
        signed_seeds: old.signed_seeds,
        epoch_seen: old.epoch_seen,
        erased: same(&old.erased),
        unused_for: old.unused_for,
        announced: same(&old.announced),
        rebuilding: old.rebuilding,
        layout: same(&old.layout),
        doubts_homes: old.doubts_homes,
        left_before: old.left_before,
        worker_rooms: old.worker_rooms,
        served: old.served,
        closed: old.closed,
        inboxes: Vec::new(),
    }
}

pub fn published(old: journals::Published) -> Published {
    Published {
        head: certified_head(old.head),
        shards: each(old.shards, shard_result),
    }
}

pub fn intake_record(old: journals::IntakeRecord) -> JournalRecord<'static> {
    use journals::IntakeRecord as Old;
    match old {
        Old::Sheet(it) => JournalRecord::Sheet(Cow::Owned(sheet(*it))),
        Old::Book(indexes) => JournalRecord::Book(indexes),
        Old::Copy {
            book,
            start,
            indexes,
        } => JournalRecord::Copy {
            book: same(&book),
            start,
            indexes,
        },
        Old::Closed { moves, is_by_hand } => JournalRecord::Closed { moves, is_by_hand },
        Old::Sightings { index, sightings } => JournalRecord::Sightings {
            index,
            sightings: same(&sightings),
        },
        Old::SharedSighting(it) => JournalRecord::SharedSighting(Cow::Owned(same(&it))),
    }
}

/// A grant of versions, which its party has signed.
pub fn reservation(old: old::versions::Reservation) -> Reservation {
    let draw = old.draw.map(|it| Draw {
        round: it.round,
        stage: it.stage,
        from: same(&it.from),
        until: same(&it.until),
        beside: None,
    });
    same(&(old.number, old.nonce, draw, old.signature))
}

/// Its publication still names the old record's size.
pub fn record(old: old::record::Record) -> Record {
    Record {
        publication: Publication {
            head: certified_head(old.publication.head),
            cleared: shard_result(old.publication.cleared),
            proof: old.publication.proof,
        },
        seals: each(old.seals, signed_seal),
        struck: same(&old.struck),
        books: old.books,
        sheets: each(old.sheets, sheet),
        struck_sheets: each(old.struck_sheets, sheet),
        results: each(old.results, auction_result),
        carry: carry(old.carry),
        participation: same(&old.participation),
        loads: Default::default(),
    }
}

pub fn seal(old: old::seal::Seal) -> Seal {
    Seal {
        shard: old.shard,
        incarnation: old.incarnation,
        moves: old.moves,
        book: same(&old.book),
        clock: None,
    }
}

pub fn signed_seal(old: Signed<old::seal::Seal>) -> Signed<Seal> {
    Signed {
        statement: seal(old.statement),
        signer: old.signer,
        signature: old.signature,
    }
}

pub fn auction_result(old: old::results::AuctionResult) -> AuctionResult {
    AuctionResult {
        auction: old.auction,
        load: None,
        parameters: old.parameters,
        outcome: old.outcome,
        openings_bytes: old.openings_bytes,
        blamed: old.blamed,
        withheld: None,
    }
}

pub fn carry(old: old::record::Carry) -> Carry {
    Carry(old.0)
}
