//! An open window as the standing bids see it: its auctions in the order in which they are taken, and which
//! standing bids cover each.

use super::{
    StandingBid,
    provenance::outputs_naming_senders,
    suiting::Suiting,
    terms::{searched_words, words},
};
use crate::model::program::Auction;
use bulkhead_language::{interface::Interface, ir::Program};
use bulkhead_primitives::{AuctionId, Digest, Party, Window};
use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

/// To make one or to choose from it is heavy work.
pub struct Market {
    pub interface: Interface,
    pub window: Window,
    /// Those that have not expired by the window's close, the oldest first.
    pub standing: Vec<StandingBid>,
    /// The words of each one's search.
    searches: Vec<Vec<String>>,
    pub lots: Vec<Lot>,
    /// Each auction's place in `lots`.
    places: BTreeMap<AuctionId, usize>,
    /// The places of each group's auctions, by its first.
    groups: BTreeMap<AuctionId, Vec<usize>>,
    /// False if the party follows only a part of a group, so that `groups` lacks the rest.
    pub has_whole_groups: bool,
    /// The inputs of a group that can make their sender a winner with no other bid.
    winning_inputs: BTreeSet<String>,
    pub suiting: Suiting,
}

pub struct Lot {
    pub auction: Auction,
    covering: OnceLock<Vec<usize>>,
}

/// Which auctions a bid can win.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    ItsAuction,
    /// It is a bid for a group, such as a package. Only the rule knows which of the auctions it is for.
    WholeGroup,
    /// It is said once of the party's other bids in a group, such as how many trucks they share.
    Nothing,
}

/// Puts a round's auctions into an order that looks random, and is another for each party and round. In the
/// listing's order, every carrier's few bids would go to the same few auctions.
///
/// Every folder of the party finds the same order, so one that takes over seldom moves a bid. Auctions that were
/// listed after the first `listed_at_opening` follow in their turn.
pub fn mix(auctions: &mut [Auction], party: Party, round: u64, listed_at_opening: u32) {
    auctions.sort_by_key(|it| it.auction);
    let opening = auctions.partition_point(|it| it.auction < listed_at_opening);
    auctions[..opening]
        .sort_by_cached_key(|it| Digest::of("order of standing bids", &(party, round, it.auction)));
}

fn winning_inputs(program: &Program, standing: &[StandingBid]) -> BTreeSet<String> {
    let mut winning = BTreeSet::new();
    let inputs = program.interface.inputs.iter().enumerate();
    for (index, input) in inputs.filter(|(_, it)| it.of_group) {
        let outputs = outputs_naming_senders(program, index);
        let can_win = |it: &StandingBid| match &it.terms.won_by {
            Some(output) => outputs.contains(output.as_str()),
            None => !outputs.is_empty(),
        };
        if standing.iter().any(can_win) {
            winning.insert(input.name.clone());
        }
    }
    winning
}

impl Market {
    /// It takes the auctions in the order given.
    pub fn new(
        program: &Program,
        suiting: Suiting,
        window: Window,
        standing: Vec<StandingBid>,
        auctions: Vec<Auction>,
        has_whole_groups: bool,
    ) -> Self {
        let mut lots = Vec::new();
        let mut places = BTreeMap::new();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (place, auction) in auctions.into_iter().enumerate() {
            places.insert(auction.auction, place);
            let group = groups.entry(auction.first_of_group).or_default();
            group.push(place);
            let covering = OnceLock::new();
            lots.push(Lot { auction, covering });
        }
        let searches = standing.iter().map(|it| words(&it.terms.search).collect());
        Self {
            interface: program.interface.clone(),
            winning_inputs: winning_inputs(program, &standing),
            window,
            searches: searches.collect(),
            standing,
            lots,
            places,
            groups,
            has_whole_groups,
            suiting,
        }
    }

    pub fn lot(&self, auction: AuctionId) -> Option<&Lot> {
        Some(&self.lots[*self.places.get(&auction)?])
    }

    /// The standing bids whose limits it meets, by their places and the oldest first.
    pub fn covering<'a>(&self, lot: &'a Lot) -> &'a [usize] {
        lot.covering.get_or_init(|| {
            if lot.auction.hidden {
                return Vec::new();
            }
            let parameters = &lot.auction.parameters;
            let found = LazyCell::new(|| searched_words(&self.interface, parameters));
            let covers = |&index: &usize| {
                let terms = &self.standing[index].terms;
                terms.covers_given(parameters, &self.searches[index], &found)
            };
            (0..self.standing.len()).filter(covers).collect()
        })
    }

    /// The one whose value is used there for this input.
    pub fn oldest_for(&self, lot: &Lot, input: &str) -> Option<&StandingBid> {
        let mut covering = self.covering(lot).iter().map(|&it| &self.standing[it]);
        covering.find(|it| it.terms.input == input)
    }

    pub fn group_of(&self, lot: &Lot) -> impl Iterator<Item = &Lot> {
        let places = &self.groups[&lot.auction.first_of_group];
        places.iter().map(|&place| &self.lots[place])
    }

    pub fn reach(&self, lot: &Lot, input: &str) -> Reach {
        let inputs = &self.interface.inputs;
        let Some(input) = inputs.iter().find(|it| it.of_group && it.name == input) else {
            return Reach::ItsAuction;
        };
        if self.winning_inputs.contains(&input.name) {
            return Reach::WholeGroup;
        }
        let mut single = inputs.iter().filter(|it| !it.of_group);
        if input.slots == 1
            && single.any(|it| lot.auction.hidden || lot.auction.inputs.contains(&it.name))
        {
            Reach::Nothing
        } else {
            Reach::WholeGroup
        }
    }

    /// The auctions that a bid there can win.
    pub fn at_stake<'a>(&'a self, lot: &'a Lot, input: &str) -> Vec<&'a Lot> {
        match self.reach(lot, input) {
            Reach::ItsAuction => vec![lot],
            Reach::WholeGroup => self.group_of(lot).collect(),
            Reach::Nothing => Vec::new(),
        }
    }

    /// The standing bid that would give this input there if it had room.
    pub fn bidder_for(&self, lot: &Lot, input: &String) -> Option<&StandingBid> {
        if !lot.auction.inputs.contains(input) {
            return None;
        }
        let mut of_input = (0..).zip(&self.standing);
        let mut oldest_that = |holds: &dyn Fn(usize) -> bool| {
            let found = of_input.find(|(index, it)| it.terms.input == *input && holds(*index));
            found.map(|(_, standing)| standing)
        };
        let covers = |index, lot: &Lot| {
            lot.auction.is_followed && self.covering(lot).binary_search(&index).is_ok()
        };
        match self.reach(lot, input) {
            Reach::ItsAuction if lot.auction.is_followed => self.oldest_for(lot, input),
            Reach::WholeGroup if self.has_whole_groups => {
                oldest_that(&|index| self.group_of(lot).all(|it| covers(index, it)))
            }
            Reach::Nothing => oldest_that(&|index| self.group_of(lot).any(|it| covers(index, it))),
            Reach::ItsAuction | Reach::WholeGroup => None,
        }
    }
}
