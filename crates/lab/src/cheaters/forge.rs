//! Puts a sheet in its book that no bidder signed for this window, and seals it.
//!
//! It is an honest ciphertext under a higher version, a withdrawal in an honest bidder's name, a
//! copy under another party's name, or a sheet of an earlier round. Each would change a result or
//! frame a bidder.

use super::books::{Book, Books, closing, is_about_true_book};
use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_primitives::Shard;
use bulkhead_protocol::{bidder::Request, sheet::Sheet};
use bytes::Bytes;

#[derive(Default)]
pub struct Forge(Books);

impl Meddler for Forge {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let first_of_shard = match &message {
            Message::Request(Request::Submit(sheets)) => sheets.first().map(|it| it.header.shard),
            _ => None,
        };
        let first_of_shard = first_of_shard.filter(|shard| !self.0.seen.contains_key(shard));
        self.0.hear(insider, line, &message);
        // At the close, the honest seals may fill the shard before a cheater leads the log.
        if let Some(book) = first_of_shard.and_then(|shard| self.book(insider, shard)) {
            book.submit(insider);
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Some((shard, peer)) = closing(line, &message) {
            if !self.0.sealed.contains_key(&shard) {
                let book = self.book(insider, shard);
                if let Some(book) = &book {
                    book.submit(insider);
                }
                self.0.sealed.insert(shard, book.into_iter().collect());
            }
            for book in self.0.sealed[&shard].iter() {
                book.show(insider, peer);
            }
        }
        if is_about_true_book(&message) {
            vec![]
        } else {
            vec![message]
        }
    }
}

impl Forge {
    fn book(&self, insider: &mut Insider, shard: Shard) -> Option<Book> {
        let sheet = self.forgery(insider, shard)?;
        let sheet = self.0.with_sightings(insider, shard, sheet)?;
        Book::new(insider, shard, vec![sheet])
    }

    fn forgery(&self, insider: &mut Insider, shard: Shard) -> Option<Sheet> {
        let mut sheet = self.0.seen.get(&shard)?.first()?.clone();
        match (shard.window.round + u64::from(insider.me.0)) % 4 {
            0 => {
                insider.confess("forged a header");
                for bid in &mut sheet.header.bids {
                    bid.version += 1;
                }
            }
            1 => {
                insider.confess("forged a withdrawal");
                sheet.header.clear = Bytes::new();
                sheet.sealed = Bytes::new();
                for bid in &mut sheet.header.bids {
                    bid.version += 1;
                    bid.withdrawn = true;
                }
            }
            2 => {
                insider.confess("copied a sheet to another party");
                sheet.header.party.number ^= 1;
            }
            _ => {
                let (_, earlier) = self.0.seen.range(..shard.window.shard(0)).next_back()?;
                insider.confess("replayed a sheet");
                sheet = earlier.first()?.clone();
            }
        }
        Some(sheet)
    }
}
