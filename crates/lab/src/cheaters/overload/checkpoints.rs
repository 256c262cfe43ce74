//! The dearest forms of all that has to do with checkpoints, snapshots and the log's past.

use super::entries::forged_certificate;
use crate::intercept::{Insider, Message};
use bulkhead_consensus::{Block, BlockRef, LogMessage, Past};
use bulkhead_control::message::ControlMessage;
use bulkhead_primitives::Digest;
use bulkhead_protocol::{
    ledger::{Entry, Ledger},
    snapshot::{Checkpoint, Image, PIECE_BYTES, Summary},
};
use bytes::Bytes;

/// It is in turn, so both the log and the ledger check its signatures.
pub fn forged_entry(insider: &Insider, ledger: &Ledger) -> Option<Entry> {
    let serial = ledger.checkpoints() + 1;
    forged_certificate(insider, Checkpoint { serial }).map(Entry::Checkpoint)
}

/// Questions that have a volume read, and an answer that swells when it is decoded.
pub fn for_log() -> Vec<Bytes> {
    let swelling = Block {
        view: 1,
        parent: BlockRef {
            view: 0,
            digest: Digest::ZERO,
        },
        entries: vec![Bytes::new(); 100_000],
    };
    let question = Message::Log(LogMessage::WantPast {
        after: 0,
        top: None,
    })
    .encode();
    let answer = Message::Log(LogMessage::Past(Past::Ancestors(vec![swelling]))).encode();
    vec![question.clone(), answer.clone(), question, answer]
}

/// `latest` is the last summary that our node has signed. Peers give the pieces of its image.
pub fn for_control(insider: &Insider, latest: Option<Summary>) -> Option<Vec<Bytes>> {
    let image = Image::new(vec![0; PIECE_BYTES].into());
    let mut messages = vec![
        ControlMessage::WantPiece {
            image: latest.map_or(Digest::ZERO, |it| it.image.digest),
            number: 0,
        },
        ControlMessage::Piece(image.piece(0)?),
    ];
    // A call or a vote is checked unless it is our last, and a snapshot if it is far ahead.
    for serial in [u64::MAX - 1, u64::MAX] {
        let summary = Summary {
            serial,
            view: u64::MAX,
            block: Digest::ZERO,
            image: image.id(),
        };
        messages.extend([
            ControlMessage::Snapshot(forged_certificate(insider, summary)?),
            ControlMessage::SnapshotVote(insider.sign(summary)?),
            ControlMessage::Checkpoint(insider.sign(Checkpoint { serial })?),
        ]);
    }
    let encode = |message| Message::Control(message).encode();
    Some(messages.into_iter().map(encode).collect())
}
