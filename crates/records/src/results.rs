//! A shard's results, arranged for handing each bidder its own.

use crate::{
    Records,
    askers::Account,
    audience::Audience,
    long_page::{LongPage, Segment},
    watchers::Drafting,
};
use bulkhead_primitives::{
    AuctionId, Committee, Digest, OperatorId, Party, Shard, Window, codec, merkle,
};
use bulkhead_protocol::{
    bidder::{Interest, Part, Reply},
    extract::{Cutter, Extract},
    page::{self, Delivery, PieceName},
    record::Carry,
    resting::{HandOver, LoadRecord},
    result_view::ViewCache,
    results::{Attestation, AuctionResult, ProvedResults},
    salt::ShardSalt,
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
    audience: Audience,
    /// By the latest ledger.
    is_auditor: Box<dyn Fn(Party) -> bool + Send + Sync>,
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
        let rule = records.loaded_rule(window.round);
        let engine = rule.as_ref().and_then(|it| it.engine.as_ref().ok());
        let view = records.view();
        let program = view.deployment(records.deployment).program_of(window.round);
        let latest = records.view.clone();
        let is_auditor = move |party| {
            latest.read(|it| {
                it.ledger
                    .is_auditor(it.deployment(window.deployment), party)
            })
        };
        Self {
            audience: Audience::new(&results, &program.form, engine),
            is_auditor: Box::new(is_auditor),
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

    /// Dropped unless the party may read all of the page.
    pub fn send_piece(&self, attestation: &Attestation, account: &dyn Account, name: PieceName) {
        let party = account.party();
        if self.may_read(party, &name.auctions)
            && let Some(bytes) = self.results.piece(attestation, party, &name)
        {
            account.tell(&Reply::Page { name, bytes });
        }
    }

    pub fn may_read(&self, party: Party, auctions: &[AuctionId]) -> bool {
        if self.may_read_all(party) {
            return true;
        }
        let bids = self.results.participation.of(party);
        auctions.iter().all(|auction| {
            let is_named = |place| self.audience.names(party, place);
            bids.binary_search(auction).is_ok()
                || self.results.place_of(*auction).is_some_and(is_named)
        })
    }

    /// The places of the results that concern a party, rising.
    pub(crate) fn own_places(&self, party: Party) -> Vec<u32> {
        self.places(party, &Interest::NamingMe)
    }

    pub(crate) fn is_public(&self) -> bool {
        self.audience.is_public
    }

    fn may_read_all(&self, party: Party) -> bool {
        self.audience.is_public || (self.is_auditor)(party)
    }

    /// The results that concern a party, and those that it has asked for and may read, rising.
    fn places(&self, party: Party, also: &Interest) -> Vec<u32> {
        let mut places = Vec::new();
        match also {
            _ if self.audience.is_everybody => return self.results.all_places(),
            Interest::All if self.may_read_all(party) => return self.results.all_places(),
            Interest::These(these) if self.may_read_all(party) => {
                places.extend(these.iter().filter_map(|it| self.results.place_of(*it)));
            }
            Interest::All | Interest::These(_) | Interest::NamingMe => {}
        }
        let bids = self.results.participation.of(party).iter();
        let bids = bids.filter_map(|auction| self.results.place_of(*auction));
        places.extend(bids.chain(self.audience.of(party)));
        places.sort();
        places.dedup();
        places
    }
}

pub struct Results {
    pub auctions: Vec<AuctionResult>,
    pub carry: Carry,
    pub participation: Participation,
    pub loads: LoadRecord,
    pub salt: ShardSalt,
    /// By place. Every bid is looked up here, so they are kept close together.
    numbers: Vec<AuctionId>,
    tree: merkle::Tree,
    /// By place.
    view_caches: Vec<ViewCache>,
    /// By place.
    long_results: Mutex<BTreeMap<u32, LongResult>>,
}

/// A result that takes several pieces. It is encoded only once.
struct LongResult {
    encoded: Bytes,
    pages: BTreeMap<Party, LongPage>,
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
            numbers: auctions.iter().map(|it| it.auction).collect(),
            auctions,
            carry,
            participation,
            loads: LoadRecord::default(),
            tree: merkle::Tree::new(leaves),
            view_caches,
            salt: ShardSalt::default(),
            long_results: Mutex::default(),
        }
    }

    #[must_use]
    pub fn with_loads_and_salt(self, loads: LoadRecord, salt: ShardSalt) -> Self {
        Self {
            loads,
            salt,
            ..self
        }
    }

    pub fn hand_over(&self) -> HandOver {
        HandOver::of(&self.carry, &self.loads, self.salt)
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
        let excerpt = || self.excerpt(attestation, party, &indexes);
        if pieces == 1 {
            return Some(codec::encode(&excerpt()));
        }
        let result = &self.auctions[indexes[0] as usize];
        let mut long_results = self.long_results.lock();
        let long = long_results
            .entry(indexes[0])
            .or_insert_with(|| LongResult {
                encoded: codec::encode(result),
                pages: BTreeMap::new(),
            });
        let page = long.pages.entry(party);
        let page = page.or_insert_with(|| LongPage::new(result, party, &excerpt(), pieces));
        let bytes_of = |segment| match segment {
            Segment::Own(bytes) => bytes,
            Segment::Shared(range) => long.encoded.slice(range),
        };
        let parts = Vec::from_iter(page.piece(name.number)?.into_iter().map(bytes_of));
        Some(parts.concat().into())
    }

    fn all_places(&self) -> Vec<u32> {
        (0..self.auctions.len() as u32).collect()
    }

    pub(crate) fn place_of(&self, auction: AuctionId) -> Option<u32> {
        // Without groups a shard has the auctions of one remainder, and a division spares the search.
        if let [first, second, ..] = self.numbers[..]
            && let Some(place) = auction.checked_div(second.wrapping_sub(first))
            && self.numbers.get(place as usize) == Some(&auction)
        {
            return Some(place);
        }
        Some(self.numbers.binary_search(&auction).ok()? as u32)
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

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Outcome;
    use bulkhead_protocol::{
        extract::ExtractedResult, input_schema::InputSchema, shuffle::ParticipationBuilder,
    };

    impl ResultIndex {
        /// Operator 0's, in a deployment of one shard.
        pub fn of_one_long_result() -> Self {
            let result = AuctionResult {
                auction: 0,
                load: None,
                parameters: Vec::new(),
                outcome: Outcome::Result {
                    public: vec![0; 2 * page::SMALL_EXCERPT_BYTES as usize],
                    private: Vec::new(),
                },
                openings_bytes: 0,
                blamed: Vec::new(),
                withheld: None,
            };
            Self::of(vec![result], Participation::default())
        }

        fn of(auctions: Vec<AuctionResult>, participation: Participation) -> Self {
            let results = Results::new(auctions, Carry(Vec::new()), participation);
            Self {
                cutter: Cutter::new(&results.auctions),
                results: Arc::new(results),
                audience: Audience {
                    is_public: true,
                    ..Audience::default()
                },
                is_auditor: Box::new(|_| false),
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
            load: Some(auction.into()),
            parameters: vec![1 << 40, 2_000],
            outcome: Outcome::Result {
                public: vec![1; 5],
                private: vec![(party(0), vec![2; 5])],
            },
            openings_bytes: 0,
            blamed: Vec::new(),
            withheld: None,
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
                load: None,
                parameters: Vec::new(),
                outcome: Outcome::Result {
                    public: Vec::new(),
                    private: (0..recipients).map(output).collect(),
                },
                openings_bytes: 0,
                blamed: Vec::new(),
                withheld: None,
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

        let index = || drop(Audience::new(&results, &schema, None));
        let bytes_each = allocation_counter::measure(index).bytes_max / u64::from(RECIPIENTS);
        assert!(bytes_each <= 32, "a recipient takes {bytes_each} bytes");
    }
}
