//! A bidder: the real client, driven through one party's part of a workload, however often it
//! restarts.

use super::{
    bars::NetworkPlan,
    exchange::Exchange,
    history::{History, ToldUpdate},
    loads::{PostsAtOnce, draw_posts},
    scenario::{Scenario, pick, some_millis},
    series,
};
use crate::cheaters::SLANDER;
use bulkhead_client::{Client, Config, Error, Focus, Order, PostOptions, Published, Ticket};
use bulkhead_host::{Host, Rng};
use bulkhead_primitives::{Party, Time, Window};
use bulkhead_protocol::{
    bidder::{Interest, Reach},
    genesis::Cluster,
    motion::Schedule,
};
use futures::{StreamExt, future::try_join_all, stream};
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc};

pub struct Bidder {
    pub exchange: Arc<Exchange>,
    pub party: Party,
    /// It leaves versions to the client, as one that may lose its disk must.
    pub forgetful: bool,
    /// It sends floors and plans too.
    has_series: bool,
    focus: Focus,
    /// What it sends at each moment, by its own clock.
    agenda: BTreeMap<Window, BTreeMap<Time, Vec<Order>>>,
    posts: BTreeMap<Window, BTreeMap<Time, PostsAtOnce>>,
    networks: BTreeMap<Window, NetworkPlan>,
    bids_in_posted_auctions: bool,
}

impl Bidder {
    pub fn draw_all(
        exchange: &Arc<Exchange>,
        schedule: Schedule,
        scenario: &Scenario,
        random: &mut Rng,
    ) -> Vec<Self> {
        let workload = &exchange.workload;
        let stages = exchange.program.form.stages;
        let mut bidders = BTreeMap::new();
        for party in workload.parties() {
            // The checks piece an auction's result together from all views, and need one that is
            // whole.
            let focus = if bidders.is_empty() {
                Focus::EVERYTHING
            } else {
                Focus::OWN
            };
            let forgetful = (random.random_bool(0.3) && !scenario.punctual) || scenario.all_reserve;
            bidders.insert(
                party,
                Self {
                    exchange: exchange.clone(),
                    party,
                    forgetful,
                    has_series: forgetful && scenario.has_series,
                    focus,
                    agenda: BTreeMap::new(),
                    posts: BTreeMap::new(),
                    networks: BTreeMap::new(),
                    bids_in_posted_auctions: exchange.is_posted_to,
                },
            );
        }
        let mut moments = BTreeMap::new();
        for row in &workload.rows {
            let window = Window {
                deployment: exchange.id,
                round: row.round,
                stage: workload.stage(row),
            };
            let Some(bidder) = bidders.get_mut(&row.party) else {
                continue;
            };
            let moments = moments.entry((window, row.party)).or_insert_with(|| {
                let close = schedule.close_of(window, stages);
                if scenario.punctual {
                    [close - schedule.period / 2; 3]
                } else {
                    [(); 3].map(|()| draw_moment(close, schedule, random))
                }
            });
            let moment = pick(moments, random);
            let version = if bidder.forgetful {
                None
            } else {
                Some(row.version)
            };
            let order = Order {
                auction: row.auction,
                input: row.input as u8,
                slot: row.slot,
                version,
                value: workload.json(row),
            };
            let agenda = bidder.agenda.entry(window).or_default();
            agenda.entry(moment).or_default().push(order);
        }
        for bidder in bidders.values_mut() {
            bidder.draw_posts(schedule, scenario.punctual, random);
        }
        bidders.into_values().collect()
    }

    fn draw_posts(&mut self, schedule: Schedule, punctual: bool, random: &mut Rng) {
        let exchange = &self.exchange;
        for window in exchange.windows() {
            if !exchange.takes_posts_of(self.party, window) {
                continue;
            }
            let mut posts = draw_posts(exchange, self.party, window, schedule, punctual, random);
            if self.forgetful {
                for post in posts.values_mut().flat_map(|it| &mut it.posts) {
                    post.version = None;
                }
            }
            self.posts.insert(window, posts);
            if exchange.has_bars {
                let plan = exchange.draw_network_plan(window, schedule, random);
                self.networks.extend(plan.map(|it| (window, it)));
            }
        }
    }

    pub fn send_nothing(&mut self) {
        self.agenda.clear();
        self.posts.clear();
        self.bids_in_posted_auctions = false;
    }

    /// Ends once the last window has been read and every sheet has a fate.
    pub async fn run(
        self: Arc<Self>,
        host: Host,
        cluster: Cluster,
        history: &History,
    ) -> Result<(), Error> {
        let client = self.start(&host, cluster, history).await?;
        // A client that has marked nothing as read leaves it to its user to say from where results
        // are wanted.
        let is_unread =
            |window: &Window| !history.facts().results.contains_key(&(*window, self.party));
        let mut unread = client
            .first_unread()
            .unwrap_or(Window::first(self.exchange.id));
        if let Some(first) = self.exchange.windows().find(is_unread) {
            unread = unread.min(first);
        }
        // A crash can fall between a sheet's sync and our hearing of it.
        for round in unread.round..self.exchange.workload.rounds {
            for progress in client.sheets(round).await? {
                history.sent(progress.sheet);
            }
        }
        let windows = self.exchange.windows().filter(|window| *window >= unread);
        let mut results = stream::iter(windows)
            .map(|window| {
                host.spawn(self.clone().take_part(
                    host.clone(),
                    client.clone(),
                    history.clone(),
                    window,
                ))
            })
            .buffered(3);
        while let Some(published) = results.next().await {
            let published = published?;
            tracing::debug!(window = %published.head.statement.window, "read");
            history.read(self.party, published.clone());
            if client.suspension().is_some_and(|it| it.reason == SLANDER) {
                history.accuse(format!(
                    "{:?} believes in a suspension that nobody decided",
                    self.party
                ));
            }
            client.mark_read(&published.head.statement).await?;
        }
        // As a new device would. By now the older news is only in the records.
        if self.exchange.is_posted_to {
            self.read_loads(&client, history, 0, self.exchange.workload.rounds)
                .await?;
        }
        Ok(())
    }

    /// What has become of the party's loads since round `seen`, once round `at_least` is listed.
    async fn read_loads(
        &self,
        client: &Client,
        history: &History,
        seen: u64,
        at_least: u64,
    ) -> Result<(), Error> {
        let update = client.loads_since(seen, at_least).await?;
        history.facts().updates.push(ToldUpdate {
            deployment: self.exchange.id,
            party: self.party,
            seen,
            update,
        });
        Ok(())
    }

    async fn start(
        &self,
        host: &Host,
        cluster: Cluster,
        history: &History,
    ) -> Result<Client, Error> {
        let Exchange {
            program,
            engine,
            keys,
            ..
        } = &*self.exchange;
        let history = history.clone();
        let committee = self.exchange.workload.interface.committee;
        let config = Config {
            engine: Some(engine.clone()),
            observer: Some(Arc::new(move |_, event| history.observe(event, committee))),
            ..Config::new(cluster, program.name.clone(), keys[&self.party].clone())
        };
        loop {
            match Client::start(host.clone(), config.clone()).await {
                Err(Error::Unknown) => tracing::info!(path = "bidder-not-known-yet"),
                outcome => return outcome,
            }
        }
    }

    async fn take_part(
        self: Arc<Self>,
        host: Host,
        client: Client,
        history: History,
        window: Window,
    ) -> Result<Published, Error> {
        match self.play(&host, &client, &history, window).await {
            Err(Error::OtherVersion(_)) => {
                let client = client.under(window.round).await?;
                self.play(&host, &client, &history, window).await
            }
            outcome => outcome,
        }
    }

    async fn play(
        &self,
        host: &Host,
        client: &Client,
        history: &History,
        window: Window,
    ) -> Result<Published, Error> {
        let send = async |(moment, orders): (&Time, &Vec<Order>)| {
            host.sleep_until_wall_clock(*moment).await;
            let submitted = match self.has_series {
                true => series::submit(client, window, orders.clone(), *moment).await,
                false => client.submit(window, orders.clone()).await,
            };
            await_fates(client, window, submitted).await
        };
        let post = async |(moment, request): (&Time, &PostsAtOnce)| {
            host.sleep_until_wall_clock(*moment).await;
            let options = PostOptions {
                seen: window.round.saturating_sub(request.unread_rounds),
                name: None,
            };
            let tickets = match client.post(request.posts.clone(), options).await {
                // By then it may be too late for a load's last round.
                Err(Error::Orders(_)) if client.calendar().await.open > window => Vec::new(),
                Err(Error::Orders(complaints)) if is_over_quota(&complaints) => Vec::new(),
                Err(Error::Orders(complaints)) if awaits_version(&complaints) => Vec::new(),
                // Closes move, so the open round need not be the window's.
                Err(Error::OtherVersion(round)) if round != window.round => Vec::new(),
                posted => posted?.tickets,
            };
            try_join_all(tickets.into_iter().map(Ticket::verdict)).await
        };
        let change_network = async {
            if let Some(plan) = self.networks.get(&window) {
                host.sleep_until_wall_clock(plan.moment).await;
                let changing = client.change_network(&plan.name, |_| plan.parties.clone());
                if let Err(error) = changing.await {
                    history.accuse(format!("{:?} cannot change a network: {error}", self.party));
                }
            }
            Ok(())
        };
        let (.., published) = futures::try_join!(
            change_network,
            try_join_all(self.agenda.get(&window).into_iter().flatten().map(send)),
            try_join_all(self.posts.get(&window).into_iter().flatten().map(post)),
            self.bid_in_posted_auctions(client, history, window),
            client.results(window, &self.focus),
        )?;
        Ok(published)
    }

    /// Bids as soon as they are listed.
    async fn bid_in_posted_auctions(
        &self,
        client: &Client,
        history: &History,
        window: Window,
    ) -> Result<(), Error> {
        if !self.bids_in_posted_auctions {
            return Ok(());
        }
        let exchange = &self.exchange;
        client.await_listing(window.round).await;
        let first_posted = exchange.workload.listings(window.round).len() as u32;
        let listing = client.auctions(window.round, Interest::All).await;
        let is_shown = |auction: &u32| client.reach_of(window.round, *auction) != Reach::Hidden;
        // The operators may have forgotten a round that is over.
        if exchange.has_bars && client.calendar().await.open <= window {
            let shown = listing.keys().copied().filter(is_shown).collect();
            history.facts().listings.insert((window, self.party), shown);
        }
        let mut orders = Vec::new();
        for (auction, parameters) in listing.range(first_posted..) {
            let known = listing.iter().map(|(number, words)| (*number, &words[..]));
            let interface = exchange.engine.interface();
            let is_first = interface.first_of_group(*auction, parameters, known) == *auction;
            for order in exchange.orders_in_posted(self.party, window, *auction, parameters) {
                let is_of_group = interface.inputs[usize::from(order.input)].of_group;
                if is_of_group && is_first || !is_of_group && is_shown(auction) {
                    orders.push(order);
                }
            }
        }
        if self.forgetful {
            for order in &mut orders {
                order.version = None;
            }
        }
        let reading = self.read_loads(
            client,
            history,
            window.round.saturating_sub(1),
            window.round,
        );
        let bidding =
            async { await_fates(client, window, client.submit(window, orders).await).await };
        futures::try_join!(bidding, reading).map(drop)
    }
}

/// Ends once every sheet has a fate.
async fn await_fates(
    client: &Client,
    window: Window,
    submitted: Result<Vec<Ticket>, Error>,
) -> Result<(), Error> {
    let tickets = match submitted {
        // The operators no longer list a round that is long over, and may have erased its keys.
        Err(Error::Orders(_) | Error::Expired(_)) if client.calendar().await.open > window => {
            Vec::new()
        }
        Err(Error::Orders(complaints)) if is_over_quota(&complaints) => Vec::new(),
        tickets => tickets?,
    };
    tracing::debug!(%window, sheets = tickets.len(), "submitted");
    let verdicts = try_join_all(tickets.into_iter().map(Ticket::verdict)).await;
    tracing::debug!(%window, ?verdicts);
    verdicts.map(drop)
}

/// A version of the rule that is yet to begin would end the load.
fn awaits_version(complaints: &[(usize, String)]) -> bool {
    complaints
        .iter()
        .all(|(_, why)| why.contains("a new version of the rule begins"))
}

/// Only rules with groups have quotas so small that an honest bidder meets them.
fn is_over_quota(complaints: &[(usize, String)]) -> bool {
    let is_over = complaints.iter().all(|(_, why)| why.contains("its quota"));
    if is_over {
        tracing::info!(path = "bidder-met-its-quota");
    }
    is_over
}

/// Half of all sheets race the close, and some of those are late.
pub fn draw_moment(close: Time, schedule: Schedule, random: &mut Rng) -> Time {
    match random.random_range(0..8) {
        0 => close + some_millis(1, 500, random),
        1..4 => close - some_millis(1, 500, random),
        _ => close - random.random_range(Default::default()..schedule.period),
    }
}
