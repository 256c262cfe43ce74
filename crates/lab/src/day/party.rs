//! What one party does all day, through a real client. Like an agent, it dozes while no round concerns it.

use super::{
    Tallies,
    traffic::{Award, Kind, Load, Traffic},
};
use anyhow::{Context, Result};
use bulkhead_client::{
    Client, Ending, Fate, Focus, NewLoad, Opened, Order, Post, PostOptions, Ticket, WakeFor,
};
use bulkhead_host::Host;
use bulkhead_primitives::{Party, Time, Window};
use bulkhead_protocol::{load::Reference, motion::Schedule};
use futures::future::try_join;
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::json;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Every sheet is due so long before its close.
const MARGIN: Duration = Duration::from_millis(250);
/// A shipper's agent is woken so long before it signs.
const TYPING: Duration = Duration::from_secs(1);
const SHEETS_OF_A_BROKER: usize = 3;
const TERMS: u8 = 0;
const OFFERS: u8 = 1;

/// By round and load.
type Awards = BTreeMap<(u64, Load), Arc<Option<Award>>>;

/// What all parties of a process share.
pub struct Day {
    pub host: Host,
    pub traffic: Traffic,
    pub schedule: Schedule,
    pub dozes: bool,
    pub tallies: Tallies,
    /// By the round in which they first run.
    pub new_loads: BTreeMap<Party, BTreeMap<u64, Vec<Load>>>,
    /// Of the latest rounds.
    pub awards: Mutex<Awards>,
}

pub struct Player {
    pub day: Arc<Day>,
    pub client: Client,
    pub kind: Kind,
}

fn load_of(parameters: &[u64]) -> Load {
    Load {
        shipper: Party::from_word(parameters[0]),
        miles: parameters[1] as u16,
    }
}

impl Day {
    pub fn close_of(&self, round: u64) -> Time {
        self.schedule.close_of(
            Window {
                round,
                ..Window::first(0)
            },
            1,
        )
    }

    fn millis_since(&self, moment: Time) -> u32 {
        self.host.wall_clock().since(moment).as_millis() as u32
    }

    fn award(&self, round: u64, load: Load) -> Arc<Option<Award>> {
        let mut awards = self.awards.lock();
        while awards
            .first_key_value()
            .is_some_and(|((of, _), _)| of + 2 < round)
        {
            awards.pop_first();
        }
        let award = awards.entry((round, load));
        award
            .or_insert_with(|| self.traffic.award(round, load).into())
            .clone()
    }
}

impl Player {
    /// It ends only with an error.
    pub async fn play(self) -> Result<()> {
        if self.kind == Kind::Trucker {
            let lanes = self.day.traffic.lanes_of(self.client.party());
            // No load is so short.
            let lanes = lanes.into_iter().chain([0]).map(|it| json!(it));
            let filter = self
                .client
                .filter(&[("miles".into(), lanes.collect())].into());
            self.client.follow(filter.map_err(anyhow::Error::msg)?);
        }
        tokio::select! {
            biased;
            outcome = try_join(self.follow_rounds(), self.post_loads()) => outcome.map(drop),
            never = self.client.stay_ready() => match never {},
        }
    }

    fn window(&self, round: u64) -> Window {
        Window {
            round,
            ..Window::first(self.client.welcome().deployment)
        }
    }

    async fn follow_rounds(&self) -> Result<()> {
        let bids = matches!(self.kind, Kind::Broker | Kind::Trucker);
        let mut round = 1;
        let mut seen = 0;
        loop {
            if self.day.dozes {
                let wake_for = if bids {
                    WakeFor::Followed
                } else {
                    WakeFor::Own
                };
                self.client.doze(round, wake_for).await;
                let calendar = self.client.known_calendar().context("no calendar")?;
                round = round.max(calendar.open.round);
            }
            let window = self.window(round);
            let taking_part = async {
                match self.kind {
                    Kind::Broker | Kind::Trucker => self.bid(window).await?,
                    Kind::Shipper => seen = self.client.loads_since(seen, round).await?.round,
                    Kind::Idle => {}
                }
                anyhow::Ok(())
            };
            let reading = async { Ok(self.client.results(window, &Focus::OWN).await?) };
            let ((), published) = try_join(taking_part, reading).await?;
            let waited_ms = self.day.millis_since(self.day.close_of(round));
            let right = published
                .results
                .iter()
                .filter(|it| self.is_right(round, it));
            let right = right.count();
            self.day.tallies.note(round, |tally| {
                tally.woken += 1;
                tally.right += right;
                tally.wrong += published.results.len() - right;
                tally
                    .result_ms
                    .extend((!published.results.is_empty()).then_some(waited_ms));
            });
            self.client.mark_read(&published.head.statement).await?;
            round += 1;
        }
    }

    fn is_right(&self, round: u64, result: &Opened) -> bool {
        let Ending::Result { public, private } = &result.ending else {
            return false;
        };
        let engine = self.client.engine();
        let Ok(public) = engine.public(public) else {
            return false;
        };
        let load = load_of(&result.parameters);
        let winner = public["winner"]
            .as_str()
            .and_then(|it| engine.interface().party_named(it));
        let price = private.as_ref().and_then(|it| it.get("price")?.as_u64());
        match (&*self.day.award(round, load), winner) {
            (Some(award), Some(winner)) => {
                let is_told = [load.shipper, winner].contains(&self.client.party());
                award.cheapest.contains(&winner) && price == is_told.then_some(award.price.into())
            }
            (award, winner) => award.is_none() && winner.is_none() && price.is_none(),
        }
    }

    async fn bid(&self, window: Window) -> Result<()> {
        let Day { traffic, host, .. } = &*self.day;
        let round = window.round;
        let party = self.client.party();
        self.client.await_listing(round).await;
        let listing = self.client.followed_auctions(round).await;
        if listing.is_empty() {
            return Ok(());
        }
        let waited_ms = self.day.millis_since(self.day.close_of(round - 1));
        self.day
            .tallies
            .note(round, |it| it.listing_ms.push(waited_ms));
        self.client.take_stock(window).await;

        let mut orders = Vec::new();
        for (&auction, parameters) in &listing {
            let offers = traffic.offers(round, load_of(parameters), party);
            orders.extend((0..).zip(offers).map(|(slot, offer)| Order {
                auction,
                input: OFFERS,
                slot,
                version: None,
                value: Some(json!(offer)),
            }));
        }
        let sheets = if self.kind == Kind::Broker {
            SHEETS_OF_A_BROKER
        } else {
            1
        };
        let mut requests = Vec::from_iter(
            orders
                .chunks(orders.len().div_ceil(sheets))
                .map(<[_]>::to_vec),
        );
        if traffic.withdraws(round, party) {
            let withdrawal = |order| Order {
                value: None,
                ..order
            };
            requests.push(orders.into_iter().map(withdrawal).collect());
        }
        // Most come late.
        let last = self.day.close_of(round) - MARGIN;
        let left = last.since(host.wall_clock());
        let mut random = traffic.shape.random(&("moments", round, party));
        let moment = |_| last - left.mul_f64(random.random::<f64>().powi(2));
        let mut moments = Vec::from_iter((0..requests.len()).map(moment));
        moments.sort_unstable();
        let mut waiting = Vec::new();
        for (orders, due) in requests.into_iter().zip(moments) {
            host.sleep_until_wall_clock(due).await;
            waiting.push((self.client.submit(window, orders).await?, due));
        }
        for (tickets, due) in waiting {
            self.await_receipts(round, tickets, due).await?;
        }
        Ok(())
    }

    async fn post_loads(&self) -> Result<()> {
        let Day { traffic, host, .. } = &*self.day;
        let party = self.client.party();
        for (&first_round, loads) in self.day.new_loads.get(&party).into_iter().flatten() {
            let round = first_round - 1;
            let mut random = traffic.shape.random(&("moment", round, party));
            let lead = traffic
                .shape
                .period()
                .mul_f64(random.random_range(0.0..0.6));
            let due = self.day.close_of(round) - MARGIN - lead;
            host.sleep_until_wall_clock(due - TYPING).await;
            self.client.wake().await;
            self.client.take_stock(self.window(round)).await;
            host.sleep_until_wall_clock(due).await;
            let mut posts = Vec::new();
            for (index, load) in loads.iter().enumerate() {
                let new = NewLoad {
                    parameters: vec![party.to_word(), load.miles.into()],
                    inputs: [(TERMS, json!(traffic.terms(*load)))].into(),
                    first_round: Some(first_round),
                    every: Some(1),
                    last_round: Some(round + traffic.runs_of(*load)),
                    expires: None,
                    network: None,
                };
                posts.push(Post::of(Reference::new(&format!("{round}-{index}"))?, new));
            }
            let options = PostOptions {
                seen: round,
                name: None,
            };
            let posted = self.client.post(posts, options).await?;
            self.await_receipts(round, posted.tickets, due).await?;
        }
        Ok(())
    }

    async fn await_receipts(&self, round: u64, tickets: Vec<Ticket>, due: Time) -> Result<()> {
        for ticket in tickets {
            let rows = ticket.orders.len();
            let verdict = ticket.verdict().await?;
            self.day.tallies.note(round, |tally| {
                tally.rows += rows;
                tally
                    .receipt_ms
                    .push(verdict.at.since(due).as_millis() as u32);
                tally
                    .refused
                    .extend((verdict.fate != Fate::Saved).then(|| format!("{:?}", verdict.fate)));
            });
        }
        Ok(())
    }
}
