//! What a shard's counterparts tell each other about its records.

use crate::{Records, ShortRecord, VouchingMessage, piece_reader::PieceQuery};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::{
    record::{FIRST_PROBE, Piece},
    voucher::VoucherPage,
};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "it is encoded or taken apart at once"
)]
pub enum RecordMessage {
    WantPiece(Window, u32),
    Piece(Piece),
    Vouching(Window, VouchingMessage),
    WantVoucherPage(Window, u32),
    /// `None` if the sender lacks the voucher, or that page.
    VoucherPage(Window, Option<VoucherPage>),
    /// Answers a probe for a record from before a disaster.
    MayBeCold(Window),
    WantBatch(Vec<Window>),
    /// Some of those windows.
    Batch(Vec<ShortRecord>),
}

impl Records {
    /// Whether it brings bytes that we have asked this peer for. Those cost the peer nothing.
    pub fn wants(&self, from: OperatorId, message: &RecordMessage) -> bool {
        match message {
            RecordMessage::Piece(piece) => self.downloads.wants(from, piece),
            RecordMessage::Batch(_) => self.batches.answers.awaits(from),
            _ => false,
        }
    }

    /// It never waits, and keeps a bounded amount for each peer.
    pub fn hear(&self, from: OperatorId, message: RecordMessage) {
        match message {
            RecordMessage::WantPiece(window, number) => {
                if number == FIRST_PROBE {
                    self.claim_if_cold(from, window);
                }
                let query = PieceQuery::Peer(from, number);
                self.archive.ask_for_piece(window, query);
            }
            RecordMessage::Piece(piece) => self.downloads.deliver(from, piece),
            RecordMessage::WantBatch(windows) => self.batches.hear_question(from, windows),
            RecordMessage::Batch(batch) => self.batches.answers.hear(from, batch),
            RecordMessage::MayBeCold(window) => self.hear_claim(from, window),
            RecordMessage::Vouching(window, message) => self.take_vouching(from, window, message),
            RecordMessage::WantVoucherPage(window, number) => {
                let questions = &self.voucher_transfer.questions;
                questions.update(|questions| questions.insert(from, (window, number)));
            }
            RecordMessage::VoucherPage(window, page) => {
                self.voucher_transfer.answers.hear(from, (window, page));
            }
        }
    }
}
