//! Every model. Each says at its top what it covers and what it leaves out.

#![cfg(test)]

mod bars;
mod checkpoints;
mod consensus_epochs;
mod disowning;
mod extracts;
mod first_raise;
mod inboxes;
mod key_change;
mod last_second;
mod later_keys;
mod loads;
mod mirror;
mod one_close;
mod open_rounds;
mod parting_sheets;
mod plans;
mod power_cut;
mod receipts;
mod refounding;
mod resharding;
mod resting_terms;
mod resumption;
mod rosters;
mod rule_versions;
mod seats;
mod tails;
mod upgrades;
mod wary_voting;
mod window;
