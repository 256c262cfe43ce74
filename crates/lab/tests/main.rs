//! Whole clusters in the simulator, with faults and cheaters.

#![cfg(test)]

mod added_shard;
mod batches;
mod cheaters;
mod circuits;
mod clocks;
mod coming_back;
mod delivery;
mod disasters;
mod dishonest_client;
mod foreign_seeds;
mod forgotten_head;
mod fuzz;
mod hops;
mod idle;
mod large_handover;
mod log;
mod lost_added_shard;
mod memory;
mod moves_at_once;
mod old_disks;
mod outages;
mod output_keys;
mod overdrawing;
mod postings;
mod prepared;
mod quiet_rounds;
mod records;
mod replaced;
mod resharding;
mod rosters;
mod seats;
mod secrecy;
mod series;
mod shuffle;
mod simulation;
mod spares;
mod squeezed_round;
mod state;
mod stock;
mod streams;
mod unlogged_announcement;
mod upgrades;
mod vouchers;
