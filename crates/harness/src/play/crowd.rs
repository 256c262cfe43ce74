//! The bidders' part in a play.

use super::{
    Happening, Play, PlayedRound, Round, Script,
    collate::{Heard, collate, hear},
};
use crate::report::Figures;
use anyhow::{Context, Result, bail};
use bulkhead_client::{Client, Config, Error, Fate, Focus, Order, Ticket};
use bulkhead_primitives::{AuctionId, DeploymentId, Party, SecretKey, Time, Window};
use bulkhead_protocol::{bidder::Interest, motion::Schedule};
use bulkhead_workload::{Listing, Row};
use futures::{
    StreamExt, TryStreamExt,
    future::{Either, join_all, ready, try_join, try_join_all},
    stream,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

const CONNECTING_AT_ONCE: usize = 256;
/// At full speed, a party goes on while the sheets of fewer moments than this are unsettled.
const MOMENTS_IN_FLIGHT: usize = 1_024;

pub(super) struct Crowd {
    play: Arc<Play>,
    script: Arc<dyn Script>,
    deployment: DeploymentId,
    pub clients: Vec<Client>,
}

/// A round, dealt out to the parties.
pub(super) struct Dealt {
    auctions: Arc<[Listing]>,
    window_ms: Vec<u64>,
    /// For each client.
    hands: Vec<Hand>,
}

struct Hand {
    /// For each stage, in order of sending.
    rows: Vec<Vec<Row>>,
    /// Where it bids, rising.
    auctions: Vec<AuctionId>,
    focus: Focus,
}

/// When a row is due.
#[derive(Clone, Copy)]
enum Pace {
    FullSpeed,
    Clock { opens: Time, lasts: Duration, out_of_ms: u64 },
}

/// What became of some bids.
#[derive(Default)]
struct Bidding {
    saved: Vec<Row>,
    figures: Figures,
    last_verdict: Option<Time>,
}

impl Crowd {
    pub async fn connect(
        play: Arc<Play>,
        script: Arc<dyn Script>,
        deployment: DeploymentId,
        keys: Vec<(Party, SecretKey)>,
    ) -> Result<Self> {
        let start = |(party, key)| play.host.spawn(start_client(play.clone(), party, key));
        let clients = stream::iter(keys).map(start).buffered(CONNECTING_AT_ONCE).try_collect().await?;
        Ok(Self { play, script, deployment, clients })
    }

    /// Has every client fetch what is public about a round, and its pad keys. No bid is touched yet.
    pub async fn prepare(self: &Arc<Self>, round: u64) -> Dealt {
        let (crowd, host) = (self.clone(), &self.play.host);
        let dealt = host.compute(move || crowd.deal(crowd.script.round(round))).await;
        let get_ready = |(client, hand): (&Client, &Hand)| {
            let (client, auctions) = (client.clone(), hand.auctions.clone());
            host.spawn(async move { while !client.get_ready(round, &auctions).await {} })
        };
        let tasks: Vec<_> = self.clients.iter().zip(&dealt.hands).map(get_ready).collect();
        join_all(tasks).await;
        dealt
    }

    fn deal(&self, Round { auctions, rows, window_ms }: Round) -> Dealt {
        let interface = self.play.interface();
        let mut by_party: BTreeMap<Party, Vec<Row>> = BTreeMap::new();
        rows.into_iter().for_each(|row| by_party.entry(row.party).or_default().push(row));
        let mut shards_naming: BTreeMap<u64, BTreeSet<u16>> = BTreeMap::new();
        for Listing { auction, parameters, .. } in &auctions {
            for word in parameters {
                shards_naming.entry(*word).or_default().insert(self.play.program.shard_of(*auction));
            }
        }
        let is_slice = self.script.company().is_some();
        let hand = |client: &Client| {
            let mut own = by_party.remove(&client.party()).unwrap_or_default();
            own.sort_by_key(|row| row.at_ms);
            let auctions: BTreeSet<_> = own.iter().map(|row| row.auction).collect();
            let mut shards = shards_naming.remove(&client.party().to_word()).unwrap_or_default();
            shards.extend(auctions.iter().map(|auction| self.play.program.shard_of(*auction)));
            let focus = Focus { shards: is_slice.then(|| shards.into_iter().collect()), ..Focus::OWN };
            let mut rows = vec![Vec::new(); interface.stages.len()];
            own.into_iter().for_each(|row| rows[usize::from(interface.inputs[row.input].stage)].push(row));
            Hand { rows, auctions: auctions.into_iter().collect(), focus }
        };
        let mut hands: Vec<_> = self.clients.iter().map(hand).collect();
        // An auction may have no bidder and name nobody. The first party sees to it that each has a result.
        let all = auctions.iter().map(|listing| listing.auction);
        let also = if is_slice { Interest::These(all.collect()) } else { Interest::All };
        hands[0].focus = Focus { also, shards: None };
        Dealt { auctions: auctions.into(), window_ms, hands }
    }

    pub async fn play_round(
        self: Arc<Self>,
        round: u64,
        dealt: Option<Dealt>,
        schedule: Option<Schedule>,
    ) -> Result<PlayedRound> {
        let (play, host) = (&self.play, &self.play.host);
        let window = |stage| Window { deployment: self.deployment, round, stage };
        let mut dealt = match (dealt, schedule) {
            (Some(dealt), _) => dealt,
            (None, schedule) => {
                // Well before it opens, and well after the last close, so as not to disturb either.
                let opens = schedule.map(|it| play.span(it, window(0)).0 - it.period * 2 / 3);
                host.sleep_until(opens.unwrap_or_default()).await;
                let preparing = play.by(host.now(), async { Ok(self.prepare(round).await) });
                preparing.await.with_context(|| format!("while waiting for round {round} to open"))?
            }
        };
        let mut stages = Vec::new();
        for stage in 0..play.program.form.stages {
            stages.push(self.clone().play_window(window(stage), &mut dealt, schedule));
        }
        let in_flight = if schedule.is_some() { stages.len() } else { 1 };
        let stages: Vec<_> = stream::iter(stages).buffered(in_flight).try_collect().await?;
        let (bidding, heard): (Vec<_>, Vec<Heard>) = stages.into_iter().unzip();

        if let Some(Heard { results, .. }) = heard.last() {
            let marks = self.clients.iter().zip(results);
            let marks: Vec<_> =
                marks.map(|(client, it)| client.mark_read(&it.published.head.statement)).collect();
            try_join_all(marks).await?;
        }
        let (engine, Bidding { saved, figures, .. }) = (play.engine.clone(), Bidding::sum(bidding));
        host.compute(move || collate(&engine, round, dealt.auctions, &heard, saved, figures)).await
    }

    /// How much later than `scheduled` the clients were told that a window closes.
    async fn delay_of(&self, window: Window, scheduled: Time) -> Result<Duration> {
        let told = try_join_all(self.clients.iter().map(|client| client.moved_close(window))).await?;
        let latest = told.into_iter().flatten().max();
        Ok(latest.unwrap_or(scheduled).since(scheduled))
    }

    fn play_window(
        self: Arc<Self>,
        window: Window,
        dealt: &mut Dealt,
        schedule: Option<Schedule>,
    ) -> impl Future<Output = Result<(Bidding, Heard)>> + use<> {
        let stage = usize::from(window.stage);
        let take = |hand: &mut Hand| (std::mem::take(&mut hand.rows[stage]), hand.focus.clone());
        let (rows, foci): (Vec<_>, Vec<_>) = dealt.hands.iter_mut().map(take).unzip();
        let out_of_ms = dealt.window_ms[stage];
        async move {
            let (play, host) = (&self.play, &self.play.host);
            let clients = || self.clients.iter().cloned();
            let follow = |(client, focus)| host.spawn(hear(play.clone(), client, window, focus));
            let hearing = try_join_all(clients().zip(foci).map(follow).collect::<Vec<_>>());
            let span = schedule.map(|schedule| play.span(schedule, window));
            let pace = span.map_or(Pace::FullSpeed, |(opens, closes)| Pace::Clock {
                opens,
                lasts: closes.since(opens),
                out_of_ms,
            });
            let send = |(client, rows)| host.spawn(bid(play.clone(), client, window, rows, pace));
            let bidding = try_join_all(clients().zip(rows).map(send).collect::<Vec<_>>());

            let outcome = async {
                if let Some((_, close)) = span {
                    play.tell(Happening::Closes { window, at: close });
                    let (bidding, results) = play.by(close, try_join(bidding, hearing)).await?;
                    let mut bidding = Bidding::sum(bidding);
                    bidding.figures.close_moved_us = self.delay_of(window, close).await?.as_micros() as u64;
                    return Ok((bidding, Heard { close, results }));
                }
                let bidding = Bidding::sum(play.by(host.now(), bidding).await?);
                let close = bidding.last_verdict.unwrap_or(host.now());
                play.tell(Happening::Closes { window, at: close });
                let admin = play.admin.clone();
                let _closing = host.spawn(async move { admin.close(window).await });
                anyhow::Ok((bidding, Heard { close, results: play.by(close, hearing).await? }))
            };
            outcome.await.with_context(|| format!("in round {}, stage {}", window.round, window.stage))
        }
    }
}

async fn start_client(play: Arc<Play>, party: Party, key: SecretKey) -> Result<Client> {
    let listener = play.listener.clone();
    let config = Config {
        keep_rounds: 1,
        engine: Some(play.engine.clone()),
        observer: Some(Arc::new(move |party, event| listener(Happening::Client { party, event }))),
        ..Config::new(play.cluster.clone(), play.program.name.clone(), key)
    };
    let host = (play.host_of)(party);
    loop {
        match Client::start(host.clone(), config.clone()).await {
            // The party is admitted, so those who deny it are behind.
            Err(Error::Unknown) => {}
            outcome => return Ok(outcome?),
        }
    }
}

/// Sends one party's rows of one window, each when it is due.
async fn bid(play: Arc<Play>, client: Client, window: Window, rows: Vec<Row>, pace: Pace) -> Result<Bidding> {
    let (mut bidding, mut under_way) = (Bidding::default(), VecDeque::new());
    let mut rows = rows.into_iter().peekable();
    while let Some(first) = rows.next() {
        let at_ms = first.at_ms;
        let alike = std::iter::from_fn(|| rows.next_if(|row| row.at_ms == at_ms && !play.singly));
        let moment: Vec<_> = [first].into_iter().chain(alike).collect();
        bidding.figures.bids_sent += moment.len() as u64;
        let submit = |due| submit(play.clone(), client.clone(), window, moment, due);
        under_way.push_back(match pace {
            Pace::FullSpeed => Either::Left(ready(submit(play.host.now()).await)),
            // A task of its own, so that no sheet waits for the party's earlier ones to be made.
            Pace::Clock { opens, lasts, out_of_ms } => {
                let micros = lasts.as_micros() * u128::from(at_ms) / u128::from(out_of_ms.max(1));
                let due = opens + Duration::from_micros(micros.try_into().unwrap_or(u64::MAX));
                play.host.sleep_until(due).await;
                Either::Right(play.host.spawn(submit(due)))
            }
        });
        let is_full = matches!(pace, Pace::FullSpeed) && under_way.len() >= MOMENTS_IN_FLIGHT;
        if let Some(oldest) = under_way.pop_front_if(|_| is_full) {
            bidding.settle(oldest.await?).await?;
        }
    }
    for moment in under_way {
        bidding.settle(moment.await?).await?;
    }
    Ok(bidding)
}

/// The rows of one moment, on their way.
struct Submitted {
    rows: Vec<Row>,
    tickets: Vec<Ticket>,
    due: Time,
}

/// Sends the rows that the party may send.
async fn submit(
    play: Arc<Play>,
    client: Client,
    window: Window,
    mut rows: Vec<Row>,
    due: Time,
) -> Result<Submitted> {
    let interface = play.interface();
    let order = |row: &Row| Order {
        auction: row.auction,
        input: row.input as u8,
        slot: row.slot,
        version: Some(row.version),
        value: row
            .words
            .as_ref()
            .map(|words| interface.words_to_json(&interface.inputs[row.input].shape, words)),
    };
    let tickets = loop {
        match client.submit(window, rows.iter().map(order).collect()).await {
            Err(Error::Orders(complaints)) => {
                for (place, reason) in complaints.into_iter().rev() {
                    play.tell(Happening::Rejected { row: rows.remove(place), reason });
                }
            }
            tickets => break tickets?,
        }
    };
    tickets
        .iter()
        .for_each(|it| play.tell(Happening::Placed { party: client.party(), sheet: it.sheet, due }));
    Ok(Submitted { rows, tickets, due })
}

impl Bidding {
    async fn settle(&mut self, Submitted { rows, tickets, due }: Submitted) -> Result<()> {
        let mut rows: Vec<_> = rows.into_iter().map(Some).collect();
        for mut ticket in tickets {
            let (carried, verdict) = (std::mem::take(&mut ticket.orders), ticket.verdict().await?);
            self.figures.sheets_sent += 1;
            self.last_verdict = self.last_verdict.max(Some(verdict.at));
            match verdict.fate {
                Fate::Saved => {
                    self.figures.bids_saved += carried.len() as u64;
                    self.figures.receipt.note(verdict.at.since(due), carried.len() as u64);
                    self.saved.extend(carried.into_iter().filter_map(|place| rows[place].take()));
                }
                Fate::Refused(_) => {}
                Fate::Forgotten => {
                    bail!("the operators forgot a window before a bidder had heard of its sheet")
                }
            }
        }
        Ok(())
    }

    fn sum(parts: Vec<Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.saved.extend(part.saved);
            sum.figures.add(&part.figures);
            sum.last_verdict = sum.last_verdict.max(part.last_verdict);
        }
        sum
    }
}
