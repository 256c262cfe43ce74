//! Hosts on this machine.

#![cfg(test)]

mod arrivals;
mod far;
mod link_set;
mod lookups;
mod machine;
mod quic;
mod websocket;
