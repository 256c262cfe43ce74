//! Testing a guess at the values in one of the party's sheets, whichever folder has signed it.

use super::{LIGHT_ORDERS, Nonce, Order, Setting, all_or_complaints};
use crate::{Client, Error};
use bulkhead_engine::PreparedBid;
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::AuctionId;
use bulkhead_protocol::sheet::Sheet;
use std::collections::BTreeMap;

/// By auction, input and slot.
type OpenedBids = BTreeMap<(AuctionId, u8, u8), PreparedBid>;

impl Client {
    /// Which of these orders would make just the bid that the sheet has in their slot.
    ///
    /// `None` if this folder cannot tell: a former key has signed the sheet, and the folder never had that key's pads.
    pub async fn has_signed(
        &self,
        sheet: &Sheet,
        orders: Vec<Order>,
    ) -> Result<Option<Vec<bool>>, Error> {
        let window = sheet.header.shard.window;
        let (epoch, listing) = self.listing_for(window.round, &orders).await;
        let pad_keys = if self.is_under_our_key(&sheet.header) {
            Some(self.window_keys(window, epoch, false).await?.pad_keys)
        } else {
            self.former_pad_keys(&sheet.header)
        };
        let Some(pad_keys) = pad_keys else {
            return Ok(None);
        };
        let signed = self.open_bids(sheet, &pad_keys);
        let setting = Setting {
            client: self.clone(),
            window,
            listing,
        };
        let is_light = orders.len() <= LIGHT_ORDERS;
        let compare = move || all_or_complaints(orders.iter().map(|it| setting.makes(it, &signed)));
        if is_light {
            return compare().map(Some);
        }
        self.0.host.compute(compare).await.map(Some)
    }

    fn open_bids(&self, sheet: &Sheet, pad_keys: &PadKeys) -> OpenedBids {
        let header = &sheet.header;
        let mut secret = sheet.sealed.to_vec();
        // A pad comes off as it goes on.
        let digest = header.digest(self.roster().genesis_of(header.shard.window));
        pad_keys.encrypt(&digest, &mut secret);

        let mut clear = &header.clear[..];
        let mut secret = &secret[..];
        let bids = header.bids.iter().filter(|bid| !bid.withdrawn);
        bids.map_while(|bid| {
            let form = self.program().form.inputs.get(usize::from(bid.input))?;
            let prepared = PreparedBid {
                clear: clear.split_off(..form.plaintext_bytes)?.to_vec(),
                sealed: secret.split_off(..form.ciphertext_bytes)?.to_vec(),
            };
            Some(((bid.auction, bid.input, bid.slot), prepared))
        })
        .collect()
    }
}

impl Setting {
    fn makes(&self, order: &Order, signed: &OpenedBids) -> Result<bool, String> {
        let Some(signed) = signed.get(&(order.auction, order.input, order.slot)) else {
            return Ok(false);
        };
        // A commitment's nonce ends the bid. Any other bid makes no use of one.
        let nonce: Nonce = signed.sealed.last_chunk().copied().unwrap_or_default();
        let guess = self.draft(order, || nonce)?.value;
        Ok(guess.is_some_and(|it| it.prepared == *signed))
    }
}
