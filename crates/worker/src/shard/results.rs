//! A shard's results, arranged for handing each bidder its own.

use super::{ShardServer, watchers::Drafting};
use crate::gateway::Account;
use bulkhead_primitives::{
    AuctionId, Committee, Digest, OperatorId, Outcome, Party, codec, merkle,
};
use bulkhead_protocol::{
    bidder::{Interest, Part, Reply},
    input_schema::InputSchema,
    page::{self, Delivery, PieceName},
    record::Carry,
    result_view::ViewCache,
    results::{Attestation, AuctionResult, ProvedResults},
    shuffle::Participation,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// All that it takes to answer a watcher, except for signatures.
pub struct ResultIndex {
    pub results: Arc<Results>,
    /// The parties that have a bid in this shard's auctions.
    pub bidders: Vec<Party>,
    audience: Audience,
    me: OperatorId,
    committee: Committee,
    shards: u16,
    /// The parties that we have sent a long excerpt as one of their senders.
    served: Mutex<BTreeSet<Party>>,
    pub drafting: Drafting,
}

impl ResultIndex {
    pub fn new(server: &ShardServer, results: Arc<Results>) -> Self {
        let bidders = Audience::of(&results.participation, server.program.clearing_shards());
        Self {
            bidders: bidders.0.keys().copied().collect(),
            audience: bidders.with(&results, &server.program.form),
            results,
            me: server.worker.me,
            committee: server.worker.roster.committee(),
            shards: server.program.shards,
            served: Mutex::default(),
            drafting: Drafting::default(),
        }
    }

    /// What a party is sent unasked, if anything here concerns it. See [`Delivery`].
    pub fn part(&self, attestation: &Attestation, party: Party, also: &Interest) -> Option<Part> {
        let indexes = self.places(party, also);
        if indexes.is_empty() {
            return None;
        }
        let contents = self.results.contents(party, &indexes);
        let size_bytes = contents.iter().map(|(_, size_bytes)| size_bytes).sum();
        let sends_excerpt = match Delivery::of(size_bytes, self.shards) {
            Delivery::FromAll => true,
            // Only once. A bidder also asks again while its excerpt is still in our queue, and a
            // second copy would hold up everybody else's. If the first was lost, it asks for pages.
            Delivery::FromAssigned => {
                page::is_sender(self.me, party, attestation.cleared.shard, self.committee)
                    && self.served.lock().insert(party)
            }
            Delivery::InPages => false,
        };
        let mut excerpt = None;
        if sends_excerpt {
            let proved = self.results.excerpt(attestation, party, &indexes);
            excerpt = Some(codec::encode(&proved));
        }
        Some(Part { contents, excerpt })
    }

    pub fn send_piece(&self, attestation: &Attestation, account: &Account, name: PieceName) {
        if let Some(bytes) = self.results.piece(attestation, account.party, &name) {
            account.tell(&Reply::Page { name, bytes });
        }
    }

    /// The results that concern a party or that it has asked for, rising.
    fn places(&self, party: Party, also: &Interest) -> Vec<u32> {
        let mut indexes = self.audience.0.get(&party).cloned().unwrap_or_default();
        match also {
            Interest::All => {
                for index in 0..self.results.auctions.len() {
                    indexes.insert(index);
                }
            }
            Interest::NamingMe => {}
            Interest::These(these) => {
                for index in these
                    .iter()
                    .filter_map(|auction| self.results.place_of(*auction))
                {
                    indexes.insert(index as usize);
                }
            }
        }
        indexes.rising().collect()
    }
}

pub struct Results {
    pub auctions: Vec<AuctionResult>,
    pub carry: Carry,
    pub participation: Participation,
    tree: merkle::Tree,
    /// By place.
    view_caches: Vec<ViewCache>,
    /// By place, the pages of several pieces, each of which is the same for all parties and is
    /// encoded only once.
    long_pages: Mutex<BTreeMap<u32, Bytes>>,
}

/// For each party, the auctions in which it has a bid, is a parameter or gets an output.
#[derive(Default)]
struct Audience(BTreeMap<Party, Places>);

/// Some of a shard's auctions, one bit for each.
#[derive(Clone, Default)]
struct Places(Vec<u64>);

impl Places {
    fn insert(&mut self, index: usize) {
        if index / 64 >= self.0.len() {
            self.0.resize(index / 64 + 1, 0);
        }
        self.0[index / 64] |= 1 << (index % 64);
    }

    fn rising(&self) -> impl Iterator<Item = u32> {
        let bits = |(number, word): (u32, &u64)| {
            let rests =
                std::iter::successors(Some(*word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|rest| *rest != 0)
                .map(move |rest| 64 * number + rest.trailing_zeros())
        };
        (0..).zip(&self.0).flat_map(bits)
    }
}

impl Audience {
    fn of(participation: &Participation, shards: u16) -> Self {
        let mut audience = Self::default();
        for (party, auctions) in &participation.0 {
            let indexes = audience.0.entry(*party).or_default();
            for auction in auctions {
                indexes.insert((auction / u32::from(shards)) as usize);
            }
        }
        audience
    }

    fn with(mut self, results: &Results, form: &InputSchema) -> Self {
        for (index, result) in results.auctions.iter().enumerate() {
            let recipients = match &result.outcome {
                Outcome::Result { private, .. } => private.as_slice(),
                Outcome::Abort { .. } => &[],
            };
            for party in form
                .parties(&result.parameters)
                .chain(recipients.iter().map(|(party, _)| *party))
            {
                self.0.entry(party).or_default().insert(index);
            }
        }
        self
    }
}

impl Results {
    pub fn new(auctions: Vec<AuctionResult>, carry: Carry, participation: Participation) -> Self {
        let leaves = auctions.iter().map(AuctionResult::digest).collect();
        Self::with_leaves(auctions, leaves, carry, participation)
    }

    /// For results whose digests have been taken already.
    pub fn with_leaves(
        auctions: Vec<AuctionResult>,
        leaves: Vec<Digest>,
        carry: Carry,
        participation: Participation,
    ) -> Self {
        let view_caches = auctions.iter().map(|_| ViewCache::default()).collect();
        Self {
            auctions,
            carry,
            participation,
            tree: merkle::Tree::new(leaves),
            view_caches,
            long_pages: Mutex::default(),
        }
    }

    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    fn contents(&self, party: Party, indexes: &[u32]) -> Vec<(AuctionId, u64)> {
        let results = indexes.iter().map(|index| &self.auctions[*index as usize]);
        results
            .map(|result| (result.auction, result.view_size_bytes(party)))
            .collect()
    }

    /// `None` if the auctions are not one page of this shard, or if the page has no such piece.
    fn piece(&self, attestation: &Attestation, party: Party, name: &PieceName) -> Option<Bytes> {
        if !name.auctions.is_sorted_by(|earlier, later| earlier < later) {
            return None;
        }
        let indexes: Option<Vec<u32>> = name
            .auctions
            .iter()
            .map(|auction| self.place_of(*auction))
            .collect();
        let indexes = indexes?;
        let size_bytes = self
            .contents(party, &indexes)
            .iter()
            .map(|(_, size_bytes)| size_bytes)
            .sum();
        let pieces = page::piece_count(size_bytes);
        if !page::is_one_page(indexes.len(), size_bytes) || name.number >= pieces {
            return None;
        }
        let encode = || codec::encode(&self.excerpt(attestation, party, &indexes));
        if pieces == 1 {
            return Some(encode());
        }
        let whole = self
            .long_pages
            .lock()
            .entry(indexes[0])
            .or_insert_with(encode)
            .clone();
        let boundary = |number: u64| (whole.len() as u64 * number / pieces) as usize;
        Some(whole.slice(boundary(name.number)..boundary(name.number + 1)))
    }

    fn place_of(&self, auction: AuctionId) -> Option<u32> {
        let index = self
            .auctions
            .binary_search_by_key(&auction, |result| result.auction)
            .ok()?;
        Some(index as u32)
    }

    fn excerpt(&self, attestation: &Attestation, party: Party, indexes: &[u32]) -> ProvedResults {
        let view = |&index: &u32| {
            self.auctions[index as usize].view(party, &self.view_caches[index as usize])
        };
        ProvedResults {
            cleared: attestation.cleared.clone(),
            shard_proof: attestation.proof.clone(),
            results: indexes.iter().map(view).collect(),
            proof: self.tree.prove(indexes.iter().copied()),
        }
    }
}
