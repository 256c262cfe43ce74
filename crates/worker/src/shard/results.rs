//! A shard's results, arranged for handing each bidder its own.

use bulkhead_intake::AgreedSet;
use bulkhead_primitives::{Digest, Outcome, Party, merkle};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    form::Form,
    record::{Carry, Record},
    results::{AuctionResult, Excerpt, Publication},
    sheet::Sheet,
};
use std::collections::BTreeMap;

pub struct Results {
    pub auctions: Vec<AuctionResult>,
    pub carry: Carry,
    tree: merkle::Tree,
}

/// For each party, the auctions in which it has a bid, is a parameter or gets an output.
pub struct Audience(BTreeMap<Party, Places>);

/// Some of a shard's auctions, one bit for each.
#[derive(Clone, Default)]
struct Places(Vec<u64>);

impl Places {
    fn insert(&mut self, place: usize) {
        if place / 64 >= self.0.len() {
            self.0.resize(place / 64 + 1, 0);
        }
        self.0[place / 64] |= 1 << (place % 64);
    }

    fn rising(&self) -> impl Iterator<Item = u32> {
        let bits = |(number, word): (u32, &u64)| {
            let rests = std::iter::successors(Some(*word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|rest| *rest != 0).map(move |rest| 64 * number + rest.trailing_zeros())
        };
        (0..).zip(&self.0).flat_map(bits)
    }
}

impl Audience {
    /// The part that is known before the results.
    pub fn of_bidders<'a>(sheets: impl Iterator<Item = &'a Sheet>, shards: u16) -> Self {
        let mut audience = BTreeMap::<Party, Places>::new();
        for sheet in sheets {
            let places = audience.entry(sheet.header.party).or_default();
            sheet
                .header
                .bids
                .iter()
                .for_each(|bid| places.insert((bid.auction / u32::from(shards)) as usize));
        }
        Self(audience)
    }

    pub fn with(mut self, results: &Results, form: &Form) -> Self {
        for (place, result) in results.auctions.iter().enumerate() {
            let recipients = match &result.outcome {
                Outcome::Result { private, .. } => private.as_slice(),
                Outcome::Abort { .. } => &[],
            };
            for party in form.parties(&result.parameters).chain(recipients.iter().map(|(party, _)| *party)) {
                self.0.entry(party).or_default().insert(place);
            }
        }
        self
    }
}

impl Results {
    pub fn new(auctions: Vec<AuctionResult>, carry: Carry) -> Self {
        let leaves = auctions.iter().map(AuctionResult::digest).collect();
        Self::with_leaves(auctions, leaves, carry)
    }

    /// For results whose digests have been taken already.
    pub fn with_leaves(auctions: Vec<AuctionResult>, leaves: Vec<Digest>, carry: Carry) -> Self {
        Self { auctions, carry, tree: merkle::Tree::new(leaves) }
    }

    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// A party's excerpt, or its table of contents if it weighs more than the limit.
    pub fn answer(
        &self,
        publication: &Publication,
        audience: &Audience,
        party: Party,
        also: &Interest,
        limit_bytes: usize,
    ) -> Reply {
        let mut places = audience.0.get(&party).cloned().unwrap_or_default();
        match also {
            Interest::All => (0..self.auctions.len()).for_each(|place| places.insert(place)),
            Interest::NamingMe => {}
            Interest::These(these) => {
                let place =
                    |auction| self.auctions.binary_search_by_key(auction, |result| result.auction).ok();
                these.iter().filter_map(place).for_each(|place| places.insert(place));
            }
        }
        let results = || places.rising().map(|place| &self.auctions[place as usize]);
        if results().map(AuctionResult::weight_bytes).sum::<usize>() > limit_bytes {
            let (shard, listed) = (publication.cleared.shard, publication.head.statement.auctions);
            return Reply::Contents { shard, listed, auctions: results().map(|it| it.auction).collect() };
        }
        Reply::Results(Box::new(Excerpt {
            publication: publication.clone(),
            results: results().cloned().collect(),
            proof: self.tree.prove(places.rising()),
        }))
    }

    pub fn record(&self, publication: Publication, agreed: &AgreedSet) -> Record {
        let mut renumbered =
            vec![0; agreed.sheets.iter().map(|(place, _)| *place as usize + 1).max().unwrap_or(0)];
        (0..).zip(&agreed.sheets).for_each(|(number, (place, _))| renumbered[*place as usize] = number);
        let book = |places: &Vec<u32>| places.iter().map(|&place| renumbered[place as usize]).collect();
        Record {
            publication,
            seals: agreed.seals.clone(),
            books: agreed.books.iter().map(book).collect(),
            sheets: agreed.sheets.iter().map(|(_, sheet)| Sheet::clone(sheet)).collect(),
            results: self.auctions.clone(),
            carry: self.carry.clone(),
        }
    }
}
