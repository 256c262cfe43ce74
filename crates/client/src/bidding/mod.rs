//! Bidding, as one state machine without I/O: rules R1, R5, V1 to V8, A1, D1, Q1 and Q4 of
//! `docs/protocol/inputs.md`.
//!
//! Its driver hands it each [`Input`], and then has it [advance](Bidding::advance). The machine asks for
//! [`Effect`]s, which are done once, and lists [`Job`]s, which go on for as long as they are listed.
//!
//! A sheet passes through the parts in this order. Each owns its state, and only `machine` knows them all.
//!
//! | part | what it decides |
//! | --- | --- |
//! | `calls` | what a request needs before it can be signed |
//! | `reservations`, `attempt`, `ranges`, `spending` | which versions and rows this process may use |
//! | `recovery`, `register`, `names` | what the party has signed before |
//! | `basis` | whether its caller knew of that |
//! | `submission`, `signing`, `fitting` | the sheets, and whether operators can have room for them |
//! | `outgoing` | when a sheet is journaled, and first sent |
//! | `rivals`, `precedence` | whether another process of the party may outrank it |
//! | `fates`, `resends`, `receipt_room` | what the operators' answers come to, and when to ask again |
//! | `rekeying`, `merging`, `successors` | which sheet stands in for one that cannot be saved |

mod attempt;
mod basis;
mod calls;
mod context;
mod fates;
mod fitting;
mod machine;
mod merging;
mod names;
mod outgoing;
mod precedence;
mod ranges;
mod receipt_room;
pub(crate) mod records;
mod recovery;
mod register;
mod rekeying;
mod resends;
mod reservations;
mod rivals;
#[cfg(test)]
mod search;
mod signing;
mod spending;
mod submission;
mod successors;

pub use basis::Basis;
pub(crate) use calls::{Call, Patience};
pub(crate) use context::{
    CallId, Context, Effect, Identity, Job, JobId, OWN_CALL, Outcome, Rejection, Work,
};
pub(crate) use fates::Status;
pub(crate) use machine::{Bidding, Input};
pub use names::RequestName;
pub(crate) use names::{NameMark, NamedRequest, Naming, OrdersBySheet};
pub(crate) use precedence::is_outranked_unawares;
pub(crate) use records::{JournalRecord, drop_torn_requests};
pub(crate) use signing::{
    bids::BidDraft,
    loads::{ChangeDraft, PostDraft},
    signer::{Value, WindowKeys},
    withdrawals::Notice,
};
pub(crate) use submission::{Content, LIGHT_ORDERS, Submission};
