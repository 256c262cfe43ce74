//! Telling the receiver of new loads on the lanes that this folder follows.
//!
//! What a folder follows is its own choice, and a load matters only while it takes bids. So these notices are not
//! among the events, which every folder of a party has alike and for good. They wait for no event, and hold none up.

use super::{Message, PAUSE_MIN, Sender};
use crate::{
    api::events::PAGE_EVENTS,
    driver::{AgentContext, Bidder, ListSource},
    model::{events::key_of, program::Auction, state::State, webhook::Endpoint},
};
use anyhow::Result;
use serde::Serialize;
use std::{collections::BTreeSet, convert::Infallible, slice};
use tokio::time::sleep;

/// So many loads are remembered as told. Beyond that the oldest are told again, if they run again.
const TOLD_MAX: usize = 500_000;

#[derive(Serialize)]
#[serde(tag = "type", rename = "loads.listed")]
struct Notice<'a> {
    key: String,
    data: NewLoads<'a>,
}

#[derive(Serialize)]
struct NewLoads<'a> {
    round: u64,
    auctions: &'a [Auction],
}

fn receiver_of(state: &State) -> Option<Endpoint> {
    state.webhook.clone().filter(|it| it.wishes.new_loads)
}

/// Ends only if a notice cannot be written.
pub async fn announce(context: &AgentContext) -> Result<Infallible> {
    loop {
        let endpoint = context.store.until(receiver_of).await;
        let is_changed =
            |state: &State| (receiver_of(state).as_ref() != Some(&endpoint)).then_some(());
        tokio::select! {
            biased;
            () = context.store.until(is_changed) => {}
            outcome = announce_to(context, &endpoint) => return outcome,
        }
    }
}

async fn announce_to(context: &AgentContext, endpoint: &Endpoint) -> Result<Infallible> {
    let mut announcer = Announcer {
        context,
        endpoint,
        sender: Sender::new(endpoint),
        told: BTreeSet::new(),
    };
    loop {
        let Ok(bidder) = context.bidder().await else {
            sleep(PAUSE_MIN).await;
            continue;
        };
        let round = bidder.calendar().open.round;
        tokio::select! {
            biased;
            () = until_outdated(context, &bidder, round) => {}
            outcome = announcer.tell_of(&bidder, round) => return outcome,
        }
    }
}

/// Until the round is over, the folder follows other lanes, or the agent has another client.
async fn until_outdated(context: &AgentContext, bidder: &Bidder, round: u64) {
    let followed = bidder.following_revision();
    let revision_of = |state: &State| state.market.orders(bidder.first_round).following_revision;
    let mut bidders = context.bidder.subscribe();
    tokio::select! {
        biased;
        () = bidder.until_over(round) => {}
        () = context.store.until(|it| (revision_of(it) != followed).then_some(())) => {}
        _ = bidders.changed() => {}
    }
}

struct Announcer<'a> {
    context: &'a AgentContext,
    endpoint: &'a Endpoint,
    sender: Sender,
    /// The ids of the loads that the receiver has taken.
    told: BTreeSet<u64>,
}

impl Announcer<'_> {
    /// Waits for ever once it is done.
    async fn tell_of(&mut self, bidder: &Bidder, round: u64) -> Result<Infallible> {
        let mut auctions = loop {
            match bidder.auctions(round, ListSource::Operators).await {
                Ok(auctions) => break auctions,
                Err(_) => sleep(PAUSE_MIN).await,
            }
        };
        let is_new = |it: &Auction| it.load.is_some_and(|id| !self.told.contains(&id));
        auctions.retain(|it| {
            it.is_followed && !it.inputs.is_empty() && it.reference.is_none() && is_new(it)
        });
        for auctions in auctions.chunks(PAGE_EVENTS) {
            let loads = Vec::from_iter(auctions.iter().filter_map(|it| it.load));
            let subject = format!("listed/{}/{loads:?}", bidder.round_state(round).key);
            let notice = Notice {
                key: key_of(&bidder.description.party, &subject),
                data: NewLoads { round, auctions },
            };
            let message = Message::of(self.endpoint, slice::from_ref(&notice), |it| &it.key)?;
            self.sender
                .send_until_taken(self.context, self.endpoint, &message)
                .await;
            self.told.extend(loads);
        }
        while self.told.len() > TOLD_MAX {
            self.told.pop_first();
        }
        std::future::pending().await
    }
}
