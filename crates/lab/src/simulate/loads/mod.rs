//! Loads in a simulation: what posters send, what must become of it, and the promises made of that.
//!
//! The rules are stated again in [`lives`], so that a change to the product's cannot go unnoticed.

mod lives;
mod posting;
mod promises;

pub use lives::Lives;
pub use posting::{PostsAtOnce, draw_posts, with_awards};
pub use promises::{each_party_was_told_the_truth, no_load_is_awarded_twice};
