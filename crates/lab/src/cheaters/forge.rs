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
        if let Some((book, _)) = first_of_shard.and_then(|shard| self.book(insider, shard)) {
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
                // Only a book that the peers are shown puts them to the test.
                let book = self.book(insider, shard).map(|(book, misdeed)| {
                    insider.confess(misdeed);
                    book.submit(insider);
                    book
                });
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
    fn book(&self, insider: &Insider, shard: Shard) -> Option<(Book, &'static str)> {
        let (sheet, misdeed) = self.forgery(insider, shard)?;
        let sheet = self.0.with_sightings(insider, shard, sheet)?;
        Some((Book::new(insider, shard, vec![sheet])?, misdeed))
    }

    fn forgery(&self, insider: &Insider, shard: Shard) -> Option<(Sheet, &'static str)> {
        let mut sheet = self.0.seen.get(&shard)?.first()?.clone();
        let misdeed = match (shard.window.round + u64::from(insider.me.0)) % 4 {
            0 => {
                for bid in &mut sheet.header.bids {
                    bid.version += 1;
                }
                "forged a header"
            }
            1 => {
                sheet.header.clear = Bytes::new();
                sheet.sealed = Bytes::new();
                for bid in &mut sheet.header.bids {
                    bid.version += 1;
                    bid.withdrawn = true;
                }
                "forged a withdrawal"
            }
            2 => {
                sheet.header.party.number ^= 1;
                "copied a sheet to another party"
            }
            _ => {
                let (_, earlier) = self.0.seen.range(..shard.window.shard(0)).next_back()?;
                sheet = earlier.first()?.clone();
                "replayed a sheet"
            }
        };
        Some((sheet, misdeed))
    }
}
