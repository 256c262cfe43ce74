//! Seals two books. It shows one to just enough peers to have it held, and the other to the rest.
//!
//! From then on it serves neither, so the rest have to find the book under the log's seal among its
//! holders.

use super::books::{Book, Books, closing, is_about_true_book};
use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_primitives::{OperatorId, Shard};
use bulkhead_protocol::feed::Feed;

#[derive(Default)]
pub struct DoubleSeal(Books);

impl Meddler for DoubleSeal {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.0.hear(insider, line, &message);
        // A seal that is waiting at the close has the best chance of being among the first five.
        if let Message::Feed(_, Feed::Tick) = message {
            for shard in insider.open_shards() {
                if self.0.sealed.contains_key(&shard) {
                    continue;
                }
                let seen = self.0.sighted(insider, shard);
                if seen.len() > 1 {
                    insider.confess("sealed two books");
                    let books = [&seen[..1], &seen[1..]]
                        .map(|sheets| Book::new(insider, shard, sheets.to_vec()));
                    self.0
                        .sealed
                        .insert(shard, books.into_iter().flatten().collect());
                    for peer in insider.peers() {
                        self.show(insider, shard, peer);
                    }
                }
            }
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
            self.show(insider, shard, peer);
        }
        if is_about_true_book(&message) {
            vec![]
        } else {
            vec![message]
        }
    }
}

impl DoubleSeal {
    fn show(&self, insider: &Insider, shard: Shard, peer: OperatorId) {
        let peers = insider.peers();
        let is_left_out = peers[2 * peers.len() / 3..].contains(&peer);
        if let Some(books) = self.0.sealed.get(&shard)
            && let Some(book) = books.get(usize::from(is_left_out))
        {
            book.show(insider, peer);
        }
    }
}
