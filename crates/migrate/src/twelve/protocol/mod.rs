//! The crate `protocol` as commit 4760f03e has it, pruned to the stored types and the ledger's rules. Frozen.
//!
//! An old log's entries take effect by these rules, whatever today's are. That commit has the explanations
//! and the tests.

pub mod account;
pub mod bidder;
pub mod circuits;
pub mod close;
pub mod draws;
pub mod erasure;
pub mod folder;
pub mod genesis;
pub mod incarnation;
pub mod input_schema;
pub mod later_key;
pub mod ledger;
pub mod limits;
pub mod motion;
pub mod party_seal;
pub mod posting;
pub mod receipt;
pub mod record;
pub mod release;
pub mod result_view;
pub mod results;
pub mod roster;
pub mod seal;
pub mod shards;
pub mod sheet;
pub mod shuffle;
pub mod sighting;
pub mod snapshot;
pub mod stock;
pub mod terms;
pub mod versions;
pub mod voucher;
