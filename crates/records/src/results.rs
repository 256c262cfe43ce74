//! A shard's results, arranged for handing each bidder its own.

use crate::{Records, askers::Account, watchers::Drafting};
use bulkhead_engine::Engine;
use bulkhead_primitives::{
    AuctionId, Committee, Digest, OperatorId, Outcome, Party, Shard, Window, codec, merkle,
};
use bulkhead_protocol::{
    bidder::{Interest, Part, Reply},
    extract::{Cutter, Extract},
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
    ops::Range,
    sync::Arc,
};

/// All that it takes to answer a watcher, except for signatures.
pub struct ResultIndex {
    pub results: Arc<Results>,
    audience: Audience,
    cutter: Cutter,
    me: OperatorId,
    committee: Committee,
    shards: u16,

    /// The parties that we have sent a long excerpt as one of their senders.
    served: Mutex<BTreeSet<Party>>,
    pub drafting: Drafting,
}

impl ResultIndex {
    pub fn new(records: &Records, window: Window, results: Arc<Results>) -> Self {
        let mut audience = Audience::default();
        let rule = records.loaded_rule(window.round);
        match rule.as_ref().and_then(|it| it.engine.as_ref().ok()) {
            Some(engine) => audience.add_publicly_named(&results, engine),
            // We cannot read whom an outcome names, and a party must not miss its own.
            None => audience.is_everybody = true,
        }
        let view = records.view();
        let program = view.deployment(records.deployment).program_of(window.round);
        Self {
            audience: audience.with(&results, &program.form),
            cutter: Cutter::new(&results.auctions),
            results,
            me: records.me,
            committee: records.roster.committee(),
            shards: records.sharding(window).count(),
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

    /// What a party is sent of its extract, unless that is empty, and how many bytes had to be cut for it.
    pub fn extract(&self, shard: Shard, party: Party, also: &Interest) -> Option<(Extract, usize)> {
        let places = self.places(party, also);
        if places.is_empty() {
            return None;
        }
        let mut named = self.audience.of(party).peekable();
        let places = places.into_iter().map(|place| {
            while named.next_if(|named| *named < place).is_some() {}
            (place, named.peek() == Some(&place))
        });
        let bytes_max = page::unasked_bytes_max(self.shards) as usize;
        let Some(bytes) = self
            .cutter
            .cut(&self.results.auctions, party, places, bytes_max)
        else {
            return Some((Extract::TooLong, bytes_max));
        };
        let cut_bytes = bytes.len();
        let mut extract = Extract::Whole(bytes);
        if !page::is_sender(self.me, party, shard, self.committee) {
            extract = extract.name(self.shards);
        }
        Some((extract, cut_bytes))
    }

    pub fn send_piece(&self, attestation: &Attestation, account: &dyn Account, name: PieceName) {
        if let Some(bytes) = self.results.piece(attestation, account.party(), &name) {
            account.tell(&Reply::Page { name, bytes });
        }
    }

    /// The results that concern a party or that it has asked for, rising.
    fn places(&self, party: Party, also: &Interest) -> Vec<u32> {
        let also = if self.audience.is_everybody {
            &Interest::All
        } else {
            also
        };
        let asked: Vec<u32> = match also {
            Interest::All => return (0..self.results.auctions.len() as u32).collect(),
            Interest::NamingMe => Vec::new(),
            Interest::These(these) => these
                .iter()
                .filter_map(|auction| self.results.place_of(*auction))
                .collect(),
        };
        let bids = self.results.participation.of(party).iter();
        let bids = bids.filter_map(|auction| self.results.place_of(*auction));
        let mut indexes: Vec<u32> = bids.chain(self.audience.of(party)).chain(asked).collect();
        indexes.sort();
        indexes.dedup();
        indexes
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

/// For each party, the auctions in which it is a parameter or gets an output, and
/// those whose public outcome names it.
///
/// Bids choose the recipients, who need not even be admitted. So its size follows the number of
/// such pairs, which the capacity pays for, and never the number of parties times that of auctions.
#[derive(Default)]
struct Audience {
    /// Each parameter, recipient and publicly named party, with the place of its auction. Sorted.
    named: Vec<(Party, u32)>,
    /// Whether any auction may concern any party.
    is_everybody: bool,
}

impl Audience {
    /// A winner or a guilty party need not have a bid: another's bid, a constant or persistent state
    /// can name it. Only what every party may read is looked at, so being sent a result shows nothing.
    fn add_publicly_named(&mut self, results: &Results, engine: &Engine) {
        for (index, result) in (0..).zip(&results.auctions) {
            let parties = match &result.outcome {
                Outcome::Result { public, .. } => engine.public_parties(public).unwrap_or_default(),
                Outcome::Abort { guilty } => [*guilty].into(),
            };
            self.named
                .extend(parties.into_iter().map(|party| (party, index)));
        }
    }

    fn with(mut self, results: &Results, form: &InputSchema) -> Self {
        for (index, result) in (0..).zip(&results.auctions) {
            for party in form.parties(&result.parameters) {
                self.named.push((party, index));
            }
            if let Outcome::Result { private, .. } = &result.outcome {
                let recipients = private.iter().map(|(party, _)| (*party, index));
                self.named.extend(recipients);
            }
        }
        self.named.sort_unstable();
        self.named.shrink_to_fit();
        self
    }

    /// Rising, and some more than once.
    fn of(&self, party: Party) -> impl Iterator<Item = u32> {
        let start = self.named.partition_point(|(other, _)| *other < party);
        self.named[start..]
            .iter()
            .take_while(move |(other, _)| *other == party)
            .map(|(_, index)| *index)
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

    pub fn tree(&self) -> &merkle::Tree {
        &self.tree
    }

    fn contents(&self, party: Party, indexes: &[u32]) -> Vec<(AuctionId, u64)> {
        let results = indexes.iter().map(|index| &self.auctions[*index as usize]);
        results
            .map(|result| (result.auction, result.view_size_bytes(party)))
            .collect()
    }

    /// `None` if the auctions are not one page of this shard, or if the page has no such piece.
    pub fn piece(
        &self,
        attestation: &Attestation,
        party: Party,
        name: &PieceName,
    ) -> Option<Bytes> {
        let indexes = places_in_page(name, |auction| self.place_of(auction))?;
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
        Some(whole.slice(piece_range(whole.len(), name.number, pieces)?))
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
            places: indexes.to_vec(),
            proof: self.tree.prove(indexes.iter().copied()),
        }
    }
}

/// `None` unless the page's auctions rise, and each has a place.
pub fn places_in_page(
    name: &PieceName,
    place_of: impl Fn(AuctionId) -> Option<u32>,
) -> Option<Vec<u32>> {
    if !name.auctions.is_sorted_by(|earlier, later| earlier < later) {
        return None;
    }
    name.auctions.iter().copied().map(place_of).collect()
}

/// Where a piece lies in its encoded page. `None` if there is no such piece.
pub fn piece_range(page_bytes: usize, number: u64, pieces: u64) -> Option<Range<usize>> {
    let boundary = |number: u64| (page_bytes as u64 * number / pieces) as usize;
    (number < pieces).then(|| boundary(number)..boundary(number + 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Window;
    use bulkhead_protocol::{extract::ExtractedResult, shuffle::ParticipationBuilder};

    impl ResultIndex {
        /// Operator 0's, in a deployment of one shard.
        pub fn of_one_long_result() -> Self {
            let result = AuctionResult {
                auction: 0,
                parameters: Vec::new(),
                outcome: Outcome::Result {
                    public: vec![0; 2 * page::SMALL_EXCERPT_BYTES as usize],
                    private: Vec::new(),
                },
                openings_bytes: 0,
                blamed: Vec::new(),
            };
            Self::of(vec![result], Participation::default())
        }

        fn of(auctions: Vec<AuctionResult>, participation: Participation) -> Self {
            let results = Results::new(auctions, Carry(Vec::new()), participation);
            Self {
                cutter: Cutter::new(&results.auctions),
                results: Arc::new(results),
                audience: Audience::default(),
                me: OperatorId(0),
                committee: Committee::Seven,
                shards: 1,
                served: Mutex::default(),
                drafting: Drafting::default(),
            }
        }
    }

    #[test]
    fn a_broker_with_300_000_bids_and_each_of_60_000_rivals_for_one_load_get_their_extracts_unasked()
     {
        const AUCTIONS: u32 = 50_000;
        const RIVALS: u32 = 60_000;
        let party = |number| Party { number, role: 0 };
        let result = |auction| AuctionResult {
            auction,
            parameters: vec![1 << 40, 2_000],
            outcome: Outcome::Result {
                public: vec![1; 5],
                private: vec![(party(0), vec![2; 5])],
            },
            openings_bytes: 0,
            blamed: Vec::new(),
        };
        let mut bids = ParticipationBuilder::default();
        bids.add(party(0), (0..300_000).map(|bid| bid % AUCTIONS));
        for rival in 1..=RIVALS {
            bids.add(party(rival), [7]);
        }
        let mut index = ResultIndex::of((0..AUCTIONS).map(result).collect(), bids.finish());
        index.audience.named = (0..AUCTIONS).map(|place| (party(0), place)).collect();
        let read = |number| {
            let shard = Window::first(0).shard(0);
            match index.extract(shard, party(number), &Interest::NamingMe) {
                Some((Extract::Whole(bytes), _)) => ExtractedResult::all_in(&bytes).unwrap(),
                _ => panic!("party {number} is not sent its results"),
            }
        };
        let won = read(0).into_iter().filter(|it| it.ciphertext.is_some());
        assert!(won.map(|it| it.auction).eq(0..AUCTIONS));
        for rival in 1..=RIVALS {
            let [own] = &read(rival)[..] else {
                panic!("a rival has other results");
            };
            assert_eq!((own.auction, &own.ciphertext), (7, &None));
        }
    }

    #[test]
    fn a_recipient_takes_a_few_bytes_of_the_index_however_many_auctions_there_are() {
        const AUCTIONS: u32 = 30_000;
        const RECIPIENTS: u32 = 10_000;
        let result = |auction, recipients| {
            let output = |number| (Party { number, role: 0 }, Vec::new());
            AuctionResult {
                auction,
                parameters: Vec::new(),
                outcome: Outcome::Result {
                    public: Vec::new(),
                    private: (0..recipients).map(output).collect(),
                },
                openings_bytes: 0,
                blamed: Vec::new(),
            }
        };
        let mut auctions: Vec<_> = (0..AUCTIONS).map(|auction| result(auction, 0)).collect();
        auctions.push(result(AUCTIONS, RECIPIENTS));
        let results = Results::new(auctions, Carry(Vec::new()), Participation::default());
        let schema = InputSchema {
            stages: 1,
            parameters: 0,
            party_words: Vec::new(),
            state_key: None,
            group_key: None,
            poster: None,
            inputs: Vec::new(),
        };

        let index = || drop(Audience::default().with(&results, &schema));
        let bytes_each = allocation_counter::measure(index).bytes_max / u64::from(RECIPIENTS);
        assert!(bytes_each <= 32, "a recipient takes {bytes_each} bytes");
    }
}
