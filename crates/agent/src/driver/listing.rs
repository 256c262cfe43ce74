//! An open round's auctions.

use super::{Bidder, ListSource, TIMEOUT};
use crate::model::{problem::Problem, program::Auction, state::Change};
use bulkhead_client::{Followed, Listing};
use bulkhead_primitives::AuctionId;
use bulkhead_protocol::bidder::Reach;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

impl Bidder {
    /// As the party wrote it.
    pub fn following(&self) -> Followed {
        self.store
            .state()
            .market
            .orders(self.first_round)
            .following
            .clone()
    }

    pub fn following_revision(&self) -> u64 {
        self.store
            .state()
            .market
            .orders(self.first_round)
            .following_revision
    }

    /// The agent lists no other auctions from then on, and its standing bids see no others.
    pub async fn follow_only(&self, followed: Followed) -> Result<(), Problem> {
        let filter = self.client.filter(&followed).map_err(Problem::invalid)?;
        let changing = self.store.change(|_| {
            self.client.follow(filter);
            anyhow::Ok(vec![Change::Following(self.first_round, followed)])
        });
        changing.await?;
        self.standing.look_again();
        Ok(())
    }

    /// An open round's followed auctions, as the operators list them now.
    pub async fn listing(&self, round: u64) -> Result<Listing, Problem> {
        let listing = self.client.followed_auctions(round);
        let listing = self.host.timeout(TIMEOUT, listing).await;
        listing.ok_or_else(Problem::unreachable)
    }

    /// Those of these auctions that are listed. It needs the operators only if it does not know them all.
    pub async fn listed_among(
        &self,
        round: u64,
        auctions: &[AuctionId],
    ) -> Result<Listing, Problem> {
        let listing = self.client.listed_among(round, auctions);
        let listing = self.host.timeout(TIMEOUT, listing).await;
        listing.ok_or_else(Problem::unreachable)
    }

    /// The id of the load that runs in an auction which the client has seen listed, and its reference if it is ours.
    pub fn load_in(&self, round: u64, auction: AuctionId) -> (Option<u64>, Option<String>) {
        let id = self.client.load_of(round, auction);
        let loads = &self.store.state().market.loads;
        let reference = id.and_then(|id| loads.reference_of(id));
        (id, reference.map(String::from))
    }

    /// The round that takes bids now has all its loads a moment after it has opened. A later one
    /// cannot have them yet, so there is nothing to wait for.
    async fn await_loads(&self, round: u64) -> Result<(), Problem> {
        let current = self.client.current_window();
        if current.is_some_and(|(window, _)| window.round >= round) {
            let listed = self.host.timeout(TIMEOUT, self.await_listing(round));
            listed.await.ok_or_else(Problem::unreachable)?;
        }
        Ok(())
    }

    pub async fn listing_with_loads(&self, round: u64) -> Result<Listing, Problem> {
        self.await_loads(round).await?;
        self.listing(round).await
    }

    async fn await_listing(&self, round: u64) {
        self.client.await_listing(round).await;
        self.await_own_loads(round).await;
    }

    pub async fn auctions(&self, round: u64, source: ListSource) -> Result<Vec<Auction>, Problem> {
        self.check_open(self.window(round, self.stages() - 1))
            .await?;
        let mut listing = match source {
            ListSource::Operators => self.listing_with_loads(round).await?,
            ListSource::Unchecked => self.client.known_followed_auctions(round),
        };
        let firsts = BTreeSet::from_iter(self.firsts_of_groups(&listing).into_values());
        listing.append(&mut self.unfollowed_with_bids(round, &listing, source).await?);
        Ok(self.describe_auctions(round, &listing, &firsts))
    }

    /// Those that the party would see if it followed these.
    pub async fn auctions_like(
        &self,
        round: u64,
        only: &Followed,
    ) -> Result<Vec<Auction>, Problem> {
        let filter = self.client.filter(only).map_err(Problem::invalid)?;
        self.check_open(self.window(round, self.stages() - 1))
            .await?;
        self.await_loads(round).await?;
        let listing = self.client.auctions_admitted_by(round, &filter);
        let listing = self.host.timeout(TIMEOUT, listing).await;
        let listing = listing.ok_or_else(Problem::unreachable)?;
        let firsts = BTreeSet::from_iter(self.firsts_of_groups(&listing).into_values());
        Ok(self.describe_auctions(round, &listing, &firsts))
    }

    /// `firsts` are those that take their groups' inputs.
    fn describe_auctions(
        &self,
        round: u64,
        listing: &Listing,
        firsts: &BTreeSet<u32>,
    ) -> Vec<Auction> {
        let first_of_group = self.firsts_of_groups(listing);
        let interface = self.interface();
        let party = self.client.party();
        let shape = interface.parameter_shape();
        let describe = |auction, words: &[u64], is_first: bool| {
            let reach = self.client.reach_of(round, auction);
            let hidden = reach == Reach::Hidden;
            let inputs = interface
                .inputs
                .iter()
                .filter(|input| !hidden || input.of_group)
                .filter(|input| is_first || !input.of_group)
                .filter(|input| interface.may_give(input, party, 0, words));
            let inputs = inputs.map(|input| input.name.clone()).collect();
            let (load, reference) = self.load_in(round, auction);
            Auction {
                auction,
                parameters: if hidden {
                    Value::Null
                } else {
                    interface.words_to_json(&shape, words)
                },
                inputs,
                load,
                reference,
                invited: reach == Reach::Invited,
                hidden,
                is_followed: !hidden && self.client.follows(words),
                first_of_group: first_of_group[&auction],
            }
        };
        listing
            .iter()
            .map(|(auction, words)| describe(*auction, words, firsts.contains(auction)))
            .filter(|it| !it.hidden || listing.len() > 1)
            .collect()
    }

    /// For each of these auctions, the first of them that is in its group.
    fn firsts_of_groups(&self, listing: &Listing) -> BTreeMap<u32, u32> {
        let numbers = Vec::from_iter(listing.keys().copied());
        let mut firsts = BTreeMap::new();
        for group in self.interface().groups(listing.values().map(|it| &it[..])) {
            firsts.extend(group.iter().map(|&it| (numbers[it], numbers[group[0]])));
        }
        firsts
    }

    /// A bid stands wherever it was made, so its auction must stay in sight.
    async fn unfollowed_with_bids(
        &self,
        round: u64,
        followed: &Listing,
        source: ListSource,
    ) -> Result<Listing, Problem> {
        if self.client.follows_all() {
            return Ok(Listing::new());
        }
        let bids = self.bids_in_folder(round).await?;
        let mut wanted = BTreeSet::from_iter(bids.iter().map(|bid| bid.auction));
        wanted.retain(|auction| !followed.contains_key(auction));
        match source {
            ListSource::Operators => self.listed_among(round, &Vec::from_iter(wanted)).await,
            ListSource::Unchecked => {
                let mut known = self.client.known_auctions(round);
                known.retain(|auction, _| wanted.contains(auction));
                Ok(known)
            }
        }
    }
}
