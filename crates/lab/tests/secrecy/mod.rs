//! What operators can learn of bids, from all that they send, get, store and log in whole simulated
//! rounds.
//!
//! These tests find mistakes, and prove nothing: a leak that no statistic here is sensitive to
//! would pass. Each has a control, in which the same check must find what it looks for.

mod masks;
mod pairs;
mod recording;
mod traces;
mod uniform;
mod withheld;
