//! A shard's results, arranged for handing each bidder its own.

use super::Post;
use crate::gateway::Account;
use bulkhead_intake::AgreedSet;
use bulkhead_primitives::{AuctionId, Committee, Digest, OperatorId, Outcome, Party, codec, merkle};
use bulkhead_protocol::{
    bidder::{Interest, LARGE_EXCERPT_BYTES, Reply},
    form::Form,
    page::{self, PAGE_BYTES, PieceName},
    record::{Carry, Record},
    results::{Attestation, AuctionResult, Excerpt, Publication},
    sheet::Sheet,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// Every operator sends an excerpt of this size.
const SMALL_EXCERPT_BYTES: usize = 1 << 10;

/// All that it takes to answer a watcher, except for signatures.
pub struct Edition {
    pub results: Arc<Results>,
    audience: Audience,
    me: OperatorId,
    committee: Committee,
}

impl Edition {
    pub fn new(post: &Post, results: Arc<Results>, bidders: Audience) -> Self {
        let audience = bidders.with(&results, &post.program.form);
        Self { results, audience, me: post.worker.me, committee: post.worker.roster.committee() }
    }

    /// A bidder needs one copy of its excerpt, and has to decode all that it gets. So only t + 1 operators send
    /// a long one unasked, which is enough for one of them to be honest. The rest just say what is in it.
    pub fn tell(&self, attestation: &Attestation, account: &Account, also: &Interest) {
        let turn = (self.me.index() + account.party.number as usize) % self.committee.size();
        let limit_bytes =
            if turn < self.committee.witnesses() { LARGE_EXCERPT_BYTES } else { SMALL_EXCERPT_BYTES };
        account.tell(&self.results.answer(attestation, &self.audience, account.party, also, limit_bytes));
    }

    pub fn send_piece(&self, attestation: &Attestation, account: &Account, name: PieceName) {
        if let Some(bytes) = self.results.piece(attestation, &name) {
            account.tell(&Reply::Page { name, bytes });
        }
    }
}

pub struct Results {
    pub auctions: Vec<AuctionResult>,
    pub carry: Carry,
    tree: merkle::Tree,
    /// Of each auction. They are summed for every bidder, so they are worked out once.
    weights: Vec<usize>,
    sizes: Vec<u64>,
    /// By place, the pages of several pieces, each of which is encoded only once.
    long_pages: Mutex<BTreeMap<u32, Bytes>>,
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

    fn with(mut self, results: &Results, form: &Form) -> Self {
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
        let weights = auctions.iter().map(AuctionResult::weight_bytes).collect();
        let sizes = auctions.iter().map(AuctionResult::size_bytes).collect();
        Self {
            auctions,
            carry,
            tree: merkle::Tree::new(leaves),
            weights,
            sizes,
            long_pages: Mutex::default(),
        }
    }

    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// A party's excerpt, or its table of contents if it weighs more than the limit or is larger than a page.
    fn answer(
        &self,
        attestation: &Attestation,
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
                for place in these.iter().filter_map(|auction| self.place_of(*auction)) {
                    places.insert(place as usize);
                }
            }
        }
        let places: Vec<u32> = places.rising().collect();
        let weight_bytes: usize = places.iter().map(|place| self.weights[*place as usize]).sum();
        if weight_bytes <= limit_bytes && self.size_bytes(&places) <= PAGE_BYTES {
            return Reply::Results(Box::new(self.excerpt(attestation, &places)));
        }
        let entry = |place: &u32| (self.auctions[*place as usize].auction, self.sizes[*place as usize]);
        Reply::Contents {
            attestation: Box::new(attestation.clone()),
            auctions: places.iter().map(entry).collect(),
        }
    }

    /// `None` if the auctions are not one page of this shard, or if the page has no such piece.
    fn piece(&self, attestation: &Attestation, name: &PieceName) -> Option<Bytes> {
        if !name.auctions.is_sorted_by(|earlier, later| earlier < later) {
            return None;
        }
        let places: Option<Vec<u32>> = name.auctions.iter().map(|auction| self.place_of(*auction)).collect();
        let places = places?;
        let size_bytes = self.size_bytes(&places);
        let pieces = page::piece_count(size_bytes);
        if !page::is_one_page(places.len(), size_bytes) || name.number >= pieces {
            return None;
        }
        let encode = || codec::encode(&self.excerpt(attestation, &places));
        if pieces == 1 {
            return Some(encode());
        }
        let whole = self.long_pages.lock().entry(places[0]).or_insert_with(encode).clone();
        let boundary = |number: u64| (whole.len() as u64 * number / pieces) as usize;
        Some(whole.slice(boundary(name.number)..boundary(name.number + 1)))
    }

    fn place_of(&self, auction: AuctionId) -> Option<u32> {
        let place = self.auctions.binary_search_by_key(&auction, |result| result.auction).ok()?;
        Some(place as u32)
    }

    fn size_bytes(&self, places: &[u32]) -> u64 {
        places.iter().map(|place| self.sizes[*place as usize]).sum()
    }

    fn excerpt(&self, attestation: &Attestation, places: &[u32]) -> Excerpt {
        Excerpt {
            attestation: attestation.clone(),
            results: places.iter().map(|place| self.auctions[*place as usize].clone()).collect(),
            proof: self.tree.prove(places.iter().copied()),
        }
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
