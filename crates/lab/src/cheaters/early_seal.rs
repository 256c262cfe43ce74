//! Seals every window the moment that it opens, with nothing in its book.
//!
//! It hopes to make the others close early, or to get a seal into the log on holds that it has
//! signed itself. Failing that, its empty book is among the first five.

use super::books::{Book, Books, is_about_true_book};
use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_protocol::feed::Feed;

#[derive(Default)]
pub struct EarlySeal(Books);

impl Meddler for EarlySeal {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.0.hear(insider, line, &message);
        if let Message::Feed(_, Feed::Tick) = message {
            for shard in insider.open_shards() {
                insider.confess("sealed early");
                let empty = || Book::new(insider, shard, Vec::new()).into_iter().collect();
                for book in self.0.sealed.entry(shard).or_insert_with(empty) {
                    for peer in insider.peers() {
                        book.show(insider, peer);
                    }
                    book.submit(insider);
                }
            }
        }
        vec![message]
    }

    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if is_about_true_book(&message) {
            vec![]
        } else {
            vec![message]
        }
    }
}
