//! Estimating a program as if some of its secret inputs had narrower types.

use crate::{Engine, Estimate, Unevenness};

/// An engine that takes the top bits of some inputs for zeros, which cost nothing. Its results would
/// be wrong, so it can only estimate.
pub struct Narrowed(Engine);

impl Narrowed {
    pub fn new(engine: &Engine) -> Self {
        Self(engine.clone())
    }

    /// As if some shared `columns` of an input had at most so many bits, and were cast to their
    /// declared types. Columns are counted among the yields of the sender's program.
    ///
    /// # Panics
    /// If there is no such input or column.
    pub fn narrow(&mut self, input: usize, columns: &[usize], bits: u32) {
        let mut layouts = self.0.layouts.to_vec();
        for &column in columns {
            let field = &mut layouts[input].fields[column];
            field.bits = field.bits.min(bits);
        }
        self.0.layouts = layouts.into();
    }

    /// See [`Engine::estimate_with`].
    pub fn estimate(
        &self,
        unevenness: Unevenness,
        auctions: usize,
        bids_per_input: &[usize],
    ) -> Vec<Estimate> {
        self.0.estimate_with(unevenness, auctions, bids_per_input)
    }
}
