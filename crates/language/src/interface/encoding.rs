//! A program's hash covers its inputs. One that nobody bars has the bytes that it has in format 12.

use super::{BarredBy, Input, SenderRole, Shape};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct EncodedInput {
    name: String,
    stage: u8,
    senders: Vec<SenderRole>,
    slots: u16,
    flags: u8,
    shape: Shape,
}

impl From<Input> for EncodedInput {
    fn from(input: Input) -> Self {
        let BarredBy { poster, registrar } = input.barred_by;
        Self {
            name: input.name,
            stage: input.stage,
            senders: input.senders,
            slots: input.slots,
            flags: u8::from(input.of_group) | u8::from(poster) << 1 | u8::from(registrar) << 2,
            shape: input.shape,
        }
    }
}

impl From<EncodedInput> for Input {
    fn from(input: EncodedInput) -> Self {
        let [of_group, poster, registrar] = [1, 2, 4].map(|bit| input.flags & bit != 0);
        Self {
            name: input.name,
            stage: input.stage,
            senders: input.senders,
            slots: input.slots,
            of_group,
            barred_by: BarredBy { poster, registrar },
            shape: input.shape,
        }
    }
}
