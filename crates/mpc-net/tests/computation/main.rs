//! Whole committees in the simulator. A test that cannot finish fails at the simulator's time
//! limit.

#![expect(clippy::unwrap_used, reason = "the tests' helpers are tests too")]

mod cheaters;
mod cluster;
mod faults;
mod folded;
mod limits;
mod masks;
mod queues;
mod stock;

use bulkhead_mpc_net::wire::{MpcMessage, Part};

const NOBODY: [u8; 0] = [];

fn is_triple_proof(message: &MpcMessage) -> bool {
    matches!(
        message,
        MpcMessage::Block {
            part: Part::TripleProof { .. },
            ..
        }
    )
}

fn is_products(message: &MpcMessage) -> bool {
    matches!(
        message,
        MpcMessage::Block {
            part: Part::Products { .. },
            ..
        }
    )
}
