//! What one party does all day, through a real client. Like an agent, it dozes while no round concerns it.

use super::{
    Heard, Tallies,
    traffic::{Kind, Load, Traffic},
};
use anyhow::{Context, Result};
use bulkhead_client::{
    Client, Ending, Error, Fate, Focus, NewLoad, Opened, Order, Post, PostOptions, Ticket, WakeFor,
};
use bulkhead_devnet::departures::{Departures, Unsaved, reason_of};
use bulkhead_host::Host;
use bulkhead_primitives::{AuctionId, Party, Time, Window};
use bulkhead_protocol::{load::Reference, motion::Schedule};
use futures::future::try_join;
use rand::RngExt;
use serde_json::json;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// Every sheet is due so long before its close.
const MARGIN: Duration = Duration::from_millis(250);
/// A shipper's agent is woken so long before it signs.
const TYPING: Duration = Duration::from_secs(1);
const SHEETS_OF_A_BROKER: usize = 3;
const TERMS: u8 = 0;
const OFFERS: u8 = 1;

/// What all parties of a process share.
pub struct Day {
    pub host: Host,
    pub traffic: Traffic,
    pub schedule: Schedule,
    pub dozes: bool,
    pub tallies: Tallies,
    /// By the round in which they first run.
    pub new_loads: BTreeMap<Party, BTreeMap<u64, Vec<Load>>>,
    pub departures: Departures,
}

pub struct Player {
    pub day: Arc<Day>,
    pub client: Client,
    pub kind: Kind,
}

/// One request's sheets, on their way.
struct Given {
    window: Window,
    due: Time,
    given: Time,
    rows: usize,
    tickets: Result<Vec<Ticket>, Error>,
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

    /// The first round from this one on in which one of the party's loads is to run.
    fn next_own_run(&self, from: u64) -> Option<u64> {
        let posted = self.day.new_loads.get(&self.client.party())?;
        let runs = posted.iter().flat_map(|(&first, loads)| {
            let runs_of = |load: &Load| self.day.traffic.runs_of(*load);
            first..first + loads.iter().map(runs_of).max().unwrap_or(0)
        });
        runs.filter(|run| *run >= from).min()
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
                // A player that has fallen behind must still read the rounds of its own loads.
                let own = self.next_own_run(round).unwrap_or(u64::MAX);
                round = round.max(calendar.open.round.min(own));
            }
            let window = self.window(round);
            let taking_part = async {
                match self.kind {
                    Kind::Broker | Kind::Trucker => return self.bid(window).await,
                    Kind::Shipper => seen = self.client.loads_since(seen, round).await?.round,
                    Kind::Idle => {}
                }
                Ok(BTreeSet::new())
            };
            let reading = async { Ok(self.client.results(window, &Focus::OWN).await?) };
            let (bid_in, published) = try_join(taking_part, reading).await?;
            let waited_ms = self.day.millis_since(self.day.close_of(round));
            let results = published.results.iter();
            let is_owed = |it: &&Opened| self.kind == Kind::Shipper || bid_in.contains(&it.auction);
            let owed = results.clone().filter(is_owed).count();
            let heard = Vec::from_iter(results.map(|it| self.read(it)));
            self.day.tallies.note(round, |tally| {
                tally.woken += 1;
                tally.heard += owed;
                tally.results.extend(heard);
                tally
                    .result_ms
                    .extend((!published.results.is_empty()).then_some(waited_ms));
            });
            self.client.mark_read(&published.head.statement).await?;
            round += 1;
        }
    }

    fn name(&self) -> String {
        let interface = self.client.engine().interface();
        interface.party_name(self.client.party())
    }

    /// Whether it is right depends on what other processes' parties have saved, so `day.py` judges that.
    fn read(&self, result: &Opened) -> Heard {
        let mut outputs = None;
        let mut price = None;
        if let Ending::Result { public, private } = &result.ending {
            outputs = self.client.engine().public(public).ok();
            price = private.as_ref().and_then(|it| it.get("price")?.as_u64());
        }
        let winner = outputs.as_ref().and_then(|it| it["winner"].as_str());
        let load = load_of(&result.parameters);
        Heard {
            auction: result.auction,
            reserve: self.day.traffic.terms(load).reserve,
            has_outputs: outputs.is_some(),
            winner: winner.map(String::from),
            may_know_price: load.shipper == self.client.party() || winner == Some(&self.name()),
            price,
        }
    }

    /// Gives the auctions in which it has a saved row.
    async fn bid(&self, window: Window) -> Result<BTreeSet<AuctionId>> {
        let Day { traffic, host, .. } = &*self.day;
        let round = window.round;
        let party = self.client.party();
        self.client.await_listing(round).await;
        let listing = self.client.followed_auctions(round).await;
        if listing.is_empty() {
            return Ok(BTreeSet::new());
        }
        let waited_ms = self.day.millis_since(self.day.close_of(round - 1));
        self.day
            .tallies
            .note(round, |it| it.listing_ms.push(waited_ms));
        self.client.take_stock(window).await;

        // Each with what it asks in all, if it can win.
        let mut orders = Vec::new();
        for (&auction, parameters) in &listing {
            let load = load_of(parameters);
            for (slot, offer) in (0..).zip(traffic.offers(round, load, party)) {
                let order = Order {
                    auction,
                    input: OFFERS,
                    slot,
                    version: None,
                    value: Some(json!(offer)),
                };
                orders.push((order, traffic.price(load, offer)));
            }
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
            let withdrawal = |(order, _)| {
                (
                    Order {
                        value: None,
                        ..order
                    },
                    None,
                )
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
        for (request, due) in requests.into_iter().zip(moments) {
            let prices = request
                .iter()
                .map(|(it, price)| ((it.auction, it.slot), *price));
            let prices = Vec::from_iter(prices);
            let orders = request.into_iter().map(|(order, _)| order).collect();
            host.sleep_until_wall_clock(due).await;
            let given = Given {
                window,
                due,
                given: host.wall_clock(),
                rows: prices.len(),
                tickets: self.client.submit(window, orders).await,
            };
            waiting.push((given, prices));
        }
        let mut standing = BTreeMap::new();
        for (given, prices) in waiting {
            let saved = self.await_receipts(given).await?;
            standing.extend(saved.into_iter().map(|index| prices[index]));
        }
        Ok(self.note_quotes(round, standing))
    }

    /// `standing` has the last saved price in each auction and slot. Gives those auctions.
    fn note_quotes(
        &self,
        round: u64,
        standing: BTreeMap<(AuctionId, u8), Option<u32>>,
    ) -> BTreeSet<AuctionId> {
        let mut prices = BTreeMap::<AuctionId, Vec<u32>>::new();
        for ((auction, _), price) in standing {
            prices.entry(auction).or_default().extend(price);
        }
        let name = self.name();
        let quote = |(auction, prices): (&AuctionId, &Vec<u32>)| {
            Some((*auction, name.clone(), *prices.iter().min()?))
        };
        self.day.tallies.note(round, |tally| {
            tally.owed += prices.len();
            tally.quotes.extend(prices.iter().filter_map(quote));
        });
        prices.into_keys().collect()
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
            let given = host.wall_clock();
            let posted = self.client.post(posts, options).await;
            // A posting that is signed after the close goes into the next window.
            let window = posted.as_ref().map_or(self.window(round), |it| it.window);
            let given = Given {
                window,
                due,
                given,
                rows: loads.len(),
                tickets: posted.map(|it| it.tickets),
            };
            for index in self.await_receipts(given).await? {
                for run in window.round + 1..=round + traffic.runs_of(loads[index]) {
                    self.day.tallies.note(run, |tally| tally.owed += 1);
                }
            }
        }
        Ok(())
    }

    /// Gives the indexes of the rows that were saved.
    async fn await_receipts(&self, request: Given) -> Result<Vec<usize>> {
        let Given { window, due, .. } = request;
        let note_unsaved = async |rows: usize, left_us, reason| {
            let moved = self.client.moved_close(window).await?;
            let unsaved = Unsaved {
                party: self.name(),
                round: window.round,
                rows: rows as u64,
                due_us: due,
                given_us: request.given,
                left_us,
                close_us: moved.unwrap_or(self.day.close_of(window.round)),
                reason,
            };
            let tallies = &self.day.tallies;
            tallies.note(window.round, |tally| tally.unsaved.push(unsaved));
            anyhow::Ok(())
        };
        let tickets = match request.tickets {
            Err(Error::Orders(mut complaints)) => {
                note_unsaved(request.rows, None, complaints.swap_remove(0).1).await?;
                Vec::new()
            }
            tickets => tickets?,
        };
        let mut saved = Vec::new();
        for ticket in tickets {
            let sheet = ticket.sheet;
            let rows = ticket.orders.clone();
            let verdict = ticket.verdict().await?;
            let left = self.day.departures.take(&sheet);
            let millis_until = |moment: Time| moment.since(due).as_millis() as u32;
            self.day.tallies.note(window.round, |tally| {
                tally.rows += rows.len();
                tally.receipt_ms.push(millis_until(verdict.at));
                tally.departure_ms.extend(left.map(millis_until));
            });
            match verdict.fate {
                Fate::Saved => saved.extend(rows),
                fate => note_unsaved(rows.len(), left, reason_of(fate)).await?,
            }
        }
        Ok(saved)
    }
}
