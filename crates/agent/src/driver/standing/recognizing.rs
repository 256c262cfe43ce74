//! Telling whether another folder's bids are just what the standing bids would bid.

use crate::{
    driver::Bidder,
    model::{bids::Bid, standing::confirming::Recognized},
};
use anyhow::Result;
use bulkhead_client::{Fate, Order};
use serde_json::Value;
use std::collections::BTreeMap;

/// What to make of a bid that a former key has signed, whose pads this folder never had.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Unreadable {
    Agrees,
    Differs,
}

impl Bidder {
    /// A sheet that was taken back has no values, so each of its bids is compared with a guess.
    pub(super) async fn recognize(
        &self,
        round: u64,
        guess: impl Fn(&Bid) -> Option<Value>,
        unreadable: Unreadable,
    ) -> Result<Recognized> {
        self.catch_up(round).await?;
        let mut guesses = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for bid in self.bids_in_folder(round).await? {
            if bid.author.is_other_folder()
                && let Some(value) = guess(&bid)
                && let Ok(input) = self.interface().input_named(&bid.input)
            {
                let (places, orders) = guesses.entry(bid.sheet).or_default();
                orders.push(Order {
                    auction: bid.auction,
                    input,
                    slot: bid.slot,
                    version: None,
                    value: Some(value),
                });
                places.push((bid.auction, bid.input, bid.slot));
            }
        }
        let mut recognized = Recognized::new();
        for progress in self.client.sheets(round).await? {
            if progress.fate == Some(Fate::Saved)
                && let Some((places, orders)) = guesses.remove(&Some(progress.sheet.id))
            {
                let sheet = &progress.sheet.sheet;
                let hold = self.client.has_signed(sheet, orders).await?;
                let hold = hold.unwrap_or(vec![unreadable == Unreadable::Agrees; places.len()]);
                let places = places.into_iter().zip(hold);
                recognized.extend(places.filter_map(|(place, holds)| holds.then_some(place)));
            }
        }
        Ok(recognized)
    }
}
