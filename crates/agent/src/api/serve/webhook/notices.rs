//! Telling the receiver of new loads on the lanes that this folder follows, and of lost bids.
//!
//! Every folder of a party has the same events, and finds them by the chain of its awards and ends. But what a folder
//! follows is its own choice, and a lost bid is in no chain. So these are *notices*: they tell of what the agent sees
//! while it runs, wait for no event, and hold none up.

use super::{Message, PAUSE_MIN, Sender};
use crate::{
    api::events::PAGE_EVENTS,
    driver::{AgentContext, Bidder, ListSource, lost_bids::LostBid},
    model::{events::key_of, program::Auction, state::State, webhook::Endpoint},
};
use anyhow::Result;
use serde::Serialize;
use std::{collections::BTreeSet, convert::Infallible, slice};
use tokio::time::sleep;

/// So many loads are remembered as told. Beyond that the oldest are told again, if they run again.
const TOLD_MAX: usize = 500_000;

#[derive(Serialize)]
struct Notice<'a> {
    key: String,
    #[serde(flatten)]
    subject: Subject<'a>,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "data")]
enum Subject<'a> {
    #[serde(rename = "loads.listed")]
    NewLoads { round: u64, auctions: &'a [Auction] },
    #[serde(rename = "bids.lost")]
    LostBids { round: u64, auctions: &'a [LostBid] },
}

impl Notice<'_> {
    fn message(&self, endpoint: &Endpoint) -> Result<Message> {
        Message::of(endpoint, slice::from_ref(self), |it| &it.key)
    }
}

fn receiver_of(state: &State) -> Option<Endpoint> {
    state
        .webhook
        .clone()
        .filter(|it| it.wishes.new_loads || it.wishes.lost_bids)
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
            outcome = tell_of_new_loads(context, &endpoint), if endpoint.wishes.new_loads => return outcome,
            outcome = tell_of_lost_bids(context, &endpoint), if endpoint.wishes.lost_bids => return outcome,
        }
    }
}

async fn tell_of_lost_bids(context: &AgentContext, endpoint: &Endpoint) -> Result<Infallible> {
    let mut sender = Sender::new(endpoint);
    let mut untold = None;
    let mut bidders = context.bidder.subscribe();
    loop {
        let bidder = bidders.borrow_and_update().clone();
        let telling = async {
            let Some(bidder) = bidder else {
                return std::future::pending().await;
            };
            let untold = untold.get_or_insert_with(|| bidder.first_undecided_round());
            for round in bidder.decided_rounds(*untold).await {
                let Ok(auctions) = &bidder.lost_bids(round).await else {
                    sleep(PAUSE_MIN).await;
                    break;
                };
                if !auctions.is_empty() {
                    let subject = format!("bids/{}", bidder.round_state(round).key);
                    let notice = Notice {
                        key: key_of(&bidder.description.party, &subject),
                        subject: Subject::LostBids { round, auctions },
                    };
                    let message = notice.message(endpoint)?;
                    sender.send_until_taken(context, endpoint, &message).await;
                }
                *untold = round + 1;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            _ = bidders.changed() => {}
            outcome = telling => outcome?,
        }
    }
}

async fn tell_of_new_loads(context: &AgentContext, endpoint: &Endpoint) -> Result<Infallible> {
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
                subject: Subject::NewLoads { round, auctions },
            };
            let message = notice.message(self.endpoint)?;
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
