//! Clusters of real processes. They miss their deadlines beside the simulator's busy threads, so
//! they are a program of their own.

#![cfg(test)]

mod load;
mod network;
mod processes;
