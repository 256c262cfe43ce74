//! The simulated host, and what `bulkhead-host` builds on it.

#![cfg(test)]

mod fetcher;
mod journals;
mod links;
mod witness;
mod work;
