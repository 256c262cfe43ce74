//! What posters send in a simulation, and the promise that is made to them: a posting in an agreed
//! set is listed exactly once, as it was posted.
//!
//! The rules are stated again here, so that a change to the product's cannot go unnoticed.

use super::{bidder::draw_moment, exchange::Exchange, history::Facts};
use anyhow::{Context, Result, ensure};
use bulkhead_client::{Order, Post, Posted, PostingFate};
use bulkhead_host::Rng;
use bulkhead_primitives::{AuctionId, Party, Time, Window};
use bulkhead_protocol::{
    ledger::Ledger, motion::Schedule, posting::Posting, sheet::SheetId, terms::PostingId,
};
use bulkhead_workload::Listing;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use std::collections::{BTreeMap, BTreeSet};

/// So few that changes and withdrawals often find a posting.
const REFERENCES: u64 = 3;
const POSTS_A_ROUND_MAX: u64 = 5;

impl Exchange {
    /// The parameters of one of the workload's auctions, in this party's name.
    pub(super) fn draw_parameters(&self, party: Party, random: &mut Rng) -> Option<Vec<u64>> {
        let poster = self.program.form.poster.as_ref()?;
        let mut parameters = self.workload.auctions.choose(random)?.parameters.clone();
        for (word, max) in parameters.iter_mut().zip(&poster.words_max) {
            // Half stay as they are, so that keys of state clash.
            if random.random() {
                *word = random.random_range(0..=*max);
            }
        }
        parameters[poster.word] = party.to_word();
        Some(parameters)
    }

    /// For each input that a poster can send with a posting, most often one of the workload's
    /// values.
    fn draw_inputs(&self, party: Party, random: &mut Rng) -> BTreeMap<u8, serde_json::Value> {
        let mut inputs = BTreeMap::new();
        for (index, input) in self.program.form.inputs.iter().enumerate() {
            if input.stage > 0 || !input.may_come_from_poster(party) || random.random_ratio(1, 5) {
                continue;
            }
            let samples = self.workload.rows.iter().filter(|row| row.input == index);
            let values = samples.filter_map(|row| self.workload.json(row));
            inputs.extend(values.choose(random).map(|value| (index as u8, value)));
        }
        inputs
    }

    /// Whether the party posts auctions in this window. What is posted in the workload's last round
    /// would never be looked at.
    pub(super) fn takes_posts_of(&self, party: Party, window: Window) -> bool {
        self.is_posted_to
            && self.program.form.may_post(party)
            && window.stage == 0
            && window.round + 1 < self.workload.rounds
    }

    /// What the party bids in a posted auction: for each input that it may give, one of the
    /// workload's values. It is the same however often the party restarts.
    pub(super) fn orders_in_posted(
        &self,
        party: Party,
        window: Window,
        auction: AuctionId,
        parameters: &[u64],
    ) -> Vec<Order> {
        let mut orders = Vec::new();
        for (index, input) in self.program.form.inputs.iter().enumerate() {
            if input.stage != window.stage || !input.may_come_from(party, parameters) {
                continue;
            }
            let rows = self.workload.rows.iter();
            let samples = rows.filter(|row| row.input == index && row.words.is_some());
            let turn = window.round + u64::from(auction + 7 * party.number);
            // So a poster's terms are amended in one auction of three, and stand in the others.
            let is_poster = self.program.form.may_post(party);
            if self.has_terms && is_poster && !turn.is_multiple_of(3) {
                continue;
            }
            if let Some(row) = samples.cycle().nth(turn as usize) {
                orders.push(Order {
                    auction,
                    input: index as u8,
                    slot: 0,
                    version: Some(1),
                    value: self.workload.json(row),
                });
            }
        }
        orders
    }
}

/// What an honest party posts in one window, by moment.
pub fn draw_posts(
    exchange: &Exchange,
    party: Party,
    close: Time,
    schedule: Schedule,
    punctual: bool,
    random: &mut Rng,
) -> BTreeMap<Time, Vec<Post>> {
    let mut moments = [close - schedule.period / 2; 3];
    if !punctual {
        moments = moments.map(|_| draw_moment(close, schedule, random));
    }
    let mut posts: BTreeMap<Time, Vec<Post>> = BTreeMap::new();
    for version in 0..random.random_range(u64::from(punctual)..=POSTS_A_ROUND_MAX) {
        let mut post = Post::withdrawal(random.random_range(0..REFERENCES));
        post.version = Some(version);
        if random.random_ratio(4, 5) {
            post.parameters = exchange.draw_parameters(party, random);
            if exchange.has_terms {
                // A change of the terms alone leaves the parameters as they were.
                let earlier = posts.values().flatten();
                let mut earlier = earlier.filter(|it| it.reference == post.reference);
                if let Some(parameters) = earlier.find_map(|it| it.parameters.clone())
                    && random.random()
                {
                    post.parameters = Some(parameters);
                }
                post.inputs = exchange.draw_inputs(party, random);
            }
        }
        let moment = moments[random.random_range(0..moments.len())];
        posts.entry(moment).or_default().push(post);
    }
    for reference in 0..REFERENCES {
        let versions = posts
            .values()
            .flatten()
            .filter(|it| it.reference == reference);
        let last = versions.max_by_key(|it| it.version);
        if last.is_some_and(|it| it.parameters.is_none()) {
            tracing::info!(path = "last-post-withdraws");
        }
    }
    posts
}

/// The auctions of all rounds, as they should be.
#[derive(Default)]
pub struct Listings {
    pub auctions: Vec<Listing>,
    /// The number of each posting that is listed, by its round and its party.
    pub numbers: BTreeMap<(u64, Party, PostingId), AuctionId>,
}

/// Checks each round's listing, and what its posters were told, against the agreed sheets as their
/// senders made them.
pub fn check_listings(
    exchange: &Exchange,
    facts: &Facts,
    agreed: &BTreeSet<SheetId>,
    ledger: &Ledger,
) -> Result<Listings> {
    let deployment = ledger.deployment(exchange.id).context("not deployed")?;
    let mut listings = Listings::default();
    for round in 0..exchange.workload.rounds {
        let listed = exchange.workload.listings(round).iter();
        let mut listing: Vec<_> = listed.map(|listed| listed.parameters.clone()).collect();
        let mut fates: BTreeMap<Party, Vec<Posted>> = BTreeMap::new();
        let postings = postings_for(round, facts, agreed);
        for (&(party, _), versions) in &postings {
            let references = postings.range((party, 0)..=(party, u64::MAX)).count() as u64;
            // No rogue comes near a borrower's ceiling.
            let references_max = if exchange.quota.borrows {
                u64::MAX
            } else {
                2 * exchange.quota.postings
            };
            let is_overdrawn = references > references_max;
            // The log names only as many as it takes to see that the party has overdrawn.
            if fates.get(&party).map_or(0, Vec::len) as u64 > references_max {
                continue;
            }
            let posted = settle(exchange, party, versions, is_overdrawn, &mut listing)?;
            if let PostingFate::Listed(auction) = posted.fate {
                let parameters = &listing[auction as usize];
                let id = PostingId::new(posted.reference, posted.version, parameters);
                listings.numbers.insert((round, party, id), auction);
            }
            fates.entry(party).or_default().push(posted);
        }
        ensure!(
            deployment.auctions(round) == listing,
            "round {round} lists {:?}, and should list {listing:?}",
            deployment.auctions(round)
        );
        for party in exchange.keys.keys() {
            if let Some(told) = facts.posted.get(&(exchange.id, round, *party)) {
                let truth = fates.remove(party).unwrap_or_default();
                ensure!(
                    *told == truth,
                    "{party:?} was told {told:?} of round {round}, and not {truth:?}"
                );
            }
        }
        for (auction, parameters) in (0..).zip(listing) {
            listings.auctions.push(Listing {
                round,
                auction,
                parameters,
            });
        }
    }
    Ok(listings)
}

/// By party and reference.
fn postings_for<'a>(
    round: u64,
    facts: &'a Facts,
    agreed: &BTreeSet<SheetId>,
) -> BTreeMap<(Party, u64), Vec<&'a Posting>> {
    let mut postings: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for filled in agreed.iter().filter_map(|id| facts.sheets.get(id)) {
        let header = &filled.sheet.header;
        if header.shard.window.round + 1 == round {
            for posting in &header.postings {
                let versions = postings.entry((header.party, posting.reference));
                versions.or_default().push(posting);
            }
        }
    }
    postings
}

/// Adds the version that counts to the listing, if any does.
fn settle(
    exchange: &Exchange,
    party: Party,
    versions: &[&Posting],
    is_overdrawn: bool,
    listing: &mut Vec<Vec<u64>>,
) -> Result<Posted> {
    let interface = &exchange.workload.interface;
    let schema = &exchange.program.form;
    let numbers: BTreeSet<u64> = versions.iter().map(|posting| posting.version).collect();
    let latest = versions.iter().max_by_key(|posting| posting.version);
    let latest = latest.context("a reference has no posting")?;
    let fate = if is_overdrawn {
        tracing::info!(path = "posting-overdrawn");
        PostingFate::Overdrawn
    } else if numbers.len() < versions.len() {
        tracing::info!(path = "posting-equivocated");
        PostingFate::Equivocated
    } else if let Some(parameters) = &latest.parameters {
        ensure!(
            schema.parties(parameters).all(|named| named == party),
            "{party:?} has posted in another's name"
        );
        let key = interface.state_key_of(parameters);
        let has_key = |other: &Vec<u64>| interface.state_key_of(other) == key;
        let owner = listing.iter().position(has_key);
        if let (Some(owner), Some(_)) = (owner, &schema.state_key) {
            tracing::info!(path = "posting-lost-its-key");
            PostingFate::KeyTaken(owner as AuctionId)
        } else {
            tracing::info!(path = "posting-listed");
            listing.push(parameters.clone());
            PostingFate::Listed(listing.len() as AuctionId - 1)
        }
    } else {
        tracing::info!(path = "posting-withdrawn");
        PostingFate::Withdrawn
    };
    Ok(Posted {
        reference: latest.reference,
        version: latest.version,
        fate,
    })
}
