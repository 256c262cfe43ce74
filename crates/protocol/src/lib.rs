//! What is signed and sent between processes, and how each thing is checked. No I/O.
//!
//! In the order of a bid's life:
//!
//! - [`genesis`] founds a cluster, and a [`motion`] deploys a program, admits bidders and lists
//!   auctions. A party may post auctions of its own, as a [`load`].
//! - A registrar admits an [`account`], whose owner keeps it up to date in the [`registry`].
//! - A bidder sends a [`sheet`] to every operator, and gathers a [`receipt`] from five. An operator
//!   gives one only on a [`sighting`] from three, which shows that the sheet came in time.
//! - At the [`close`] each operator's [`seal`] goes into the log. The first five fix the agreed
//!   set. A [`party_seal`] does the same for one party's sheets, when it is revoked. A sheet with a
//!   [`series`] replaces others of its party.
//! - Each party has its [`room`] for sheets, within the [`limits`] that administrators set.
//! - The operators compute the [`results`] from the [`standing`] bids, and five sign them.
//! - Each party is shown a [`result_view`] of its own. Auditors may fetch the [`log`] and the [`record`] of it all.
//!
//! The [`ledger`] is what the log's entries add up to, and a [`snapshot`] saves replaying them.
//! [`bidder`], [`admin`] and [`feed`] are the
//! messages on a worker's link to a bidder, a control node's to its administrator, and a control
//! node's to a worker.

pub mod account;
pub mod admin;
pub mod appeal;
pub mod bars;
pub mod bidder;
pub mod circuits;
pub mod close;
pub mod draws;
pub mod erasure;
pub mod extract;
pub mod facts_appeal;
pub mod feed;
pub mod filter;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
mod flagged;
pub mod folder;
pub mod genesis;
#[cfg(test)]
mod golden;
pub mod inbox;
pub mod incarnation;
pub mod input_schema;
pub mod later_key;
pub mod ledger;
pub mod limits;
pub mod load;
pub mod log;
pub mod motion;
pub mod network;
pub mod operator;
pub mod outline;
pub mod page;
pub mod parameters;
pub mod party_seal;
pub mod receipt;
pub mod record;
pub mod registry;
pub mod release;
pub mod resting;
pub mod result_view;
pub mod results;
pub mod resumption;
pub mod room;
pub mod roster;
pub mod rules;
pub mod salt;
mod scattered;
pub mod schedules;
pub mod seal;
pub mod series;
pub mod shards;
pub mod sheet;
pub mod shuffle;
pub mod sides;
pub mod sighting;
pub mod snapshot;
pub mod standing;
pub mod stock;
pub mod suspension;
pub mod timing;
pub mod versions;
pub mod view;
pub mod voucher;
