//! What one round's receipts may take of the disk. A signer chooses how long its receipts are, and how many.

use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::receipt::Receipt;
use std::collections::BTreeMap;

/// The room that each sheet gives to each operator's receipts: enough for four honest ones that name this
/// sheet alone.
const BYTES_A_SHEET: usize = 8 << 10;

#[derive(Default, Clone)]
pub(super) struct ReceiptRoom {
    each_bytes: usize,
    used_bytes: BTreeMap<OperatorId, usize>,
}

impl ReceiptRoom {
    pub fn add_sheet(&mut self) {
        self.each_bytes += BYTES_A_SHEET;
    }

    /// False if the receipt does not fit in its signer's room.
    pub fn take(&mut self, receipt: &Receipt) -> bool {
        let used_bytes = self.used_bytes.entry(receipt.promise.signer).or_default();
        let wanted_bytes = *used_bytes + codec::encode(receipt).len();
        if wanted_bytes > self.each_bytes {
            return false;
        }
        *used_bytes = wanted_bytes;
        true
    }
}
