//! A voucher hashes the schema. An input that nobody bars has the bytes that it has in format 12.

use super::{BarredBy, InputSpec, SenderRole};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct EncodedSpec {
    stage: u8,
    senders: Vec<SenderRole>,
    slots: u16,
    flags: u8,
    plaintext_bytes: usize,
    ciphertext_bytes: usize,
}

impl From<InputSpec> for EncodedSpec {
    fn from(spec: InputSpec) -> Self {
        let BarredBy { poster, registrar } = spec.barred_by;
        Self {
            stage: spec.stage,
            senders: spec.senders,
            slots: spec.slots,
            flags: u8::from(spec.of_group) | u8::from(poster) << 1 | u8::from(registrar) << 2,
            plaintext_bytes: spec.plaintext_bytes,
            ciphertext_bytes: spec.ciphertext_bytes,
        }
    }
}

impl From<EncodedSpec> for InputSpec {
    fn from(spec: EncodedSpec) -> Self {
        let [of_group, poster, registrar] = [1, 2, 4].map(|bit| spec.flags & bit != 0);
        Self {
            stage: spec.stage,
            senders: spec.senders,
            slots: spec.slots,
            of_group,
            barred_by: BarredBy { poster, registrar },
            plaintext_bytes: spec.plaintext_bytes,
            ciphertext_bytes: spec.ciphertext_bytes,
        }
    }
}
