//! From drafts to signed sheets. Nothing here changes the register, so a signing can be thrown away.

pub(crate) mod bids;
pub(crate) mod postings;
pub(crate) mod signer;
pub(crate) mod terms;
pub(super) mod withdrawals;
