//! Auctions that their own posters post, in place of an administrators' listing.
//!
//! The script's round k is then posted in round k and played in round k + 1, so round 0 is for
//! posting alone. The ledger numbers the posted auctions in an order of its own. A bidder finds an
//! auction as a real one does, by its parameters in the listing.

use super::{Play, Round, member::Member};
use anyhow::{Context, Result, ensure};
use bulkhead_client::{Fate, NewLoad, Post, PostOptions};
use bulkhead_primitives::{AuctionId, Time, Window};
use bulkhead_protocol::load::Reference;
use bulkhead_workload::Listing;
use futures::future::try_join_all;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

/// For each of the script's auctions in a round, its number in the ledger.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Numbering {
    /// The administrators have listed them in the script's order.
    #[default]
    AsScripted,
    Posted(Vec<AuctionId>),
}

impl Numbering {
    /// Pairs the whole market's auctions with the listing. Those with equal parameters are paired
    /// in order, so that every process arrives at the same numbers. Fails if the listing has lost a
    /// posting or gained one.
    pub fn find(market: &[Listing], listed: &bulkhead_client::Listing) -> Result<Self> {
        ensure!(
            market.len() == listed.len(),
            "{} auctions were posted, and {} are listed",
            market.len(),
            listed.len()
        );
        let mut unpaired: BTreeMap<&[u64], VecDeque<AuctionId>> = BTreeMap::new();
        for (number, parameters) in listed {
            unpaired.entry(parameters).or_default().push_back(*number);
        }
        let mut numbers = Vec::new();
        for listing in market {
            let alike = unpaired.get_mut(&listing.parameters[..]);
            let number = alike.and_then(VecDeque::pop_front);
            let auction = listing.auction;
            numbers.push(number.with_context(|| format!("posting {auction} is not listed"))?);
        }
        Ok(Self::Posted(numbers))
    }

    pub fn number_of(&self, scripted: AuctionId) -> AuctionId {
        match self {
            Self::AsScripted => scripted,
            Self::Posted(numbers) => numbers[scripted as usize],
        }
    }
}

impl Round {
    /// Gives the auctions and the rows the round and the numbers that they have in the ledger.
    pub fn renumber(&mut self, round: u64, number_of: impl Fn(AuctionId) -> AuctionId) {
        for listing in &mut self.auctions {
            listing.round = round;
            listing.auction = number_of(listing.auction);
        }
        self.auctions.sort_by_key(|listing| listing.auction);
        for row in &mut self.rows {
            row.round = round;
            row.auction = number_of(row.auction);
        }
    }
}

/// Has each of these members post those of the auctions that are its own, one after another over
/// `span`, and waits until all are saved.
pub(super) async fn post(
    play: &Play,
    members: &[Arc<Member>],
    window: Window,
    auctions: Vec<Listing>,
    span: Duration,
) -> Result<()> {
    let poster = play.program.form.poster.as_ref();
    let poster = poster.context("the program does not say who posts its auctions")?;
    let mut posts_of: BTreeMap<u64, Vec<Post>> = BTreeMap::new();
    for listing in auctions {
        let posts = posts_of.entry(listing.parameters[poster.word]).or_default();
        // Under the reference of a load that is running, the ledger would take this for a change of that one.
        let reference = Reference::new(&format!("{}-{}", window.round, listing.auction))?;
        let load = NewLoad {
            parameters: listing.parameters,
            first_round: Some(window.round + 1),
            ..NewLoad::default()
        };
        let mut post = Post::of(reference, load);
        post.version = Some(1);
        posts.push(post);
    }
    let mut tasks = Vec::new();
    let own =
        |member: &Arc<Member>| Some((member.clone(), posts_of.remove(&member.party.to_word())?));
    let posters: Vec<_> = members.iter().filter_map(own).collect();
    let spacing = span / posters.len().max(1) as u32;
    let mut turn = play.host.now();
    for (member, posts) in posters {
        if turn > play.host.now() {
            play.host.sleep_until(turn).await;
        }
        let due = play.host.wall_clock() - play.host.now().since(turn);
        turn = turn + spacing;
        tasks.push(play.host.spawn(post_own(member, window, posts, due)));
    }
    try_join_all(tasks).await?;
    Ok(())
}

async fn post_own(member: Arc<Member>, window: Window, posts: Vec<Post>, due: Time) -> Result<()> {
    let visit = member.visit().await?;
    let options = PostOptions {
        seen: window.round,
        name: None,
    };
    for ticket in visit.client.post(posts, options).await?.tickets {
        let sheet = ticket.sheet;
        let fate = ticket.verdict().await?.fate;
        let delay = visit.departures.take(&sheet).map(|left| left.since(due));
        let departure = delay.map_or("never left".into(), |it| format!("left {it:.2?} later"));
        ensure!(
            fate == Fate::Saved,
            "a posting was not saved: {fate:?}. It was due at {} us, and {departure}",
            due.unix_micros
        );
    }
    visit.wind_up().await
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(posted: &[u64], listed: &[u64]) -> Result<Numbering> {
        let posting = |(auction, word): (AuctionId, &u64)| Listing {
            round: 0,
            auction,
            parameters: vec![*word],
        };
        let market: Vec<_> = (0..).zip(posted).map(posting).collect();
        let listed = (0..).zip(listed.iter().map(|word| [*word].into()));
        Numbering::find(&market, &listed.collect())
    }

    #[test]
    fn auctions_are_found_by_their_parameters_and_a_lost_posting_is_noticed() {
        let found = find(&[7, 5, 7], &[5, 7, 7]).unwrap();
        assert_eq!(found, Numbering::Posted(vec![1, 0, 2]));
        assert!(find(&[7, 5, 7], &[5, 7]).is_err());
        assert!(find(&[7, 5, 7], &[5, 5, 7]).is_err());
        assert!(find(&[7, 5], &[5, 7, 7]).is_err());
    }
}
