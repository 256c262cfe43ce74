//! The bidders' part in a play.

use super::{
    Happening, Play, Round, Script,
    collate::{Heard, Hearing, Part, hear},
    lag,
    member::Member,
    posting::{self, Numbering},
    sending::{BidTiming, Bidding, bid},
};
use crate::report::Waits;
use anyhow::{Context, Result};
use bulkhead_client::{Client, Focus};
use bulkhead_host::Task;
use bulkhead_primitives::{AuctionId, DeploymentId, Party, SecretKey, Time, Window};
use bulkhead_protocol::{
    bidder::Interest,
    filter::{Condition, Filter, VALUES_MAX},
    motion::Schedule,
};
use bulkhead_workload::{Listing, Row};
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    channel::oneshot,
    future::{join_all, try_join, try_join_all},
    stream,
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::Duration,
};
use tokio::sync::Semaphore;

/// How many rounds may be under way at once by the clock. Only a cluster that has stalled falls
/// this far back.
const ROUNDS_IN_FLIGHT: usize = 8;
const CONNECTING_AT_ONCE: usize = 256;
/// More visitors at once would only queue for the processor.
const TURNS_MAX: usize = 256;
/// More parties than this in one process do not all ask for the next round's auctions at once, but
/// over [`ASKING_TIME`]. No real ones would.
const ASKING_AT_ONCE: usize = 1_000;
const ASKING_TIME: Duration = Duration::from_secs(2);
/// A client that has just started asks a dozen questions, and not one.
const STARTING_TIME: Duration = Duration::from_secs(8);
/// So many also leave the processor alone for this long once they have their results, since other
/// processes' parties may still be waiting for theirs.
const REST: Duration = Duration::from_secs(2);

pub(super) struct Crowd {
    play: Arc<Play>,
    script: Arc<dyn Script>,
    deployment: DeploymentId,
    /// In bidder order. The first is resident.
    members: Vec<Arc<Member>>,
}

/// A round, dealt out to the parties.
pub(super) struct Dealt {
    auctions: Arc<[Listing]>,
    numbering: Numbering,
    window_ms: Vec<u64>,
    /// For each member.
    hands: Vec<Hand>,
}

/// A round, as this crowd has played it.
pub(super) struct CrowdRound {
    pub round: u64,
    pub auctions: Arc<[Listing]>,
    pub numbering: Numbering,
    pub part: Part,
}

struct Hand {
    /// For each stage, in order of sending.
    rows: Vec<Vec<Row>>,
    /// Where it bids, rising.
    auctions: Vec<AuctionId>,
    focus: Focus,
}

impl Hand {
    fn filter(&self, words: &Range<usize>, market: &BTreeMap<AuctionId, Vec<u64>>) -> Filter {
        let value_of = |auction| market[auction][words.clone()].to_vec();
        let values = BTreeSet::from_iter(self.auctions.iter().map(value_of));
        let mut filter = Filter::default();
        if values.len() <= VALUES_MAX {
            let words = words.clone();
            filter.conditions.push(Condition { words, values });
        }
        filter
    }
}

impl Crowd {
    pub async fn connect(
        play: Arc<Play>,
        script: Arc<dyn Script>,
        deployment: DeploymentId,
        keys: Vec<(Party, SecretKey)>,
    ) -> Result<Self> {
        let residents = choose_residents(&play, &script, &keys).await;
        let room = play.clients_max.saturating_sub(residents.len());
        let turns = Arc::new(Semaphore::new(room.clamp(1, TURNS_MAX)));
        let join = |(party, key)| {
            let turns = if residents.contains(&party) {
                None
            } else {
                Some(turns.clone())
            };
            play.host
                .spawn(Member::join(play.clone(), party, key, turns))
        };
        let members = stream::iter(keys)
            .map(join)
            .buffered(CONNECTING_AT_ONCE)
            .try_collect()
            .await?;
        Ok(Self {
            play,
            script,
            deployment,
            members,
        })
    }

    pub fn first(&self) -> &Client {
        self.members[0]
            .resident()
            .expect("the first party is always chosen to be resident")
    }

    fn residents(&self) -> impl Iterator<Item = &Client> {
        self.members.iter().filter_map(|member| member.resident())
    }

    /// Has every resident follow the calendar and the listings as an agent does, while the tasks
    /// are held.
    fn stay_ready(&self) -> Vec<Task<Infallible>> {
        let prepared = self.first_window_of(self.play.first_round());
        let follow = |client: Client| {
            let staying = async move { client.stay_ready_after(prepared).await };
            self.play.host.spawn(staying)
        };
        self.residents().cloned().map(follow).collect()
    }

    fn first_window_of(&self, round: u64) -> Window {
        Window {
            round,
            ..Window::first(self.deployment)
        }
    }

    fn is_large(&self) -> bool {
        self.play.window.is_some() && self.members.len() > ASKING_AT_ONCE
    }

    /// Has every resident fetch what is public about a round, and its pad keys. No bid is touched
    /// yet.
    pub async fn prepare(self: &Arc<Self>, round: u64) -> Result<Dealt> {
        let host = &self.play.host;
        let numbering = self.find_numbering(round).await?;
        let crowd = self.clone();
        let dealing = move || {
            let mut scripted = crowd.script.round(round - crowd.play.first_round());
            scripted.renumber(round, |auction| numbering.number_of(auction));
            crowd.deal(scripted, numbering)
        };
        let dealt = host.compute(dealing).await;
        if self.play.posted {
            self.play.tell(Happening::Listed(dealt.auctions.clone()));
        }
        let mut market = BTreeMap::new();
        if self.play.follows_by.is_some() {
            for listing in self.script.market(round - self.play.first_round()) {
                market.insert(
                    dealt.numbering.number_of(listing.auction),
                    listing.parameters,
                );
            }
        }
        let mut tasks = Vec::new();
        let mut spacing = Duration::ZERO;
        if self.is_large() {
            let is_first = round == self.play.first_round();
            spacing =
                if is_first { STARTING_TIME } else { ASKING_TIME } / self.members.len() as u32;
        }
        let mut turn = host.now();
        for (member, hand) in self.members.iter().zip(&dealt.hands) {
            let Some(client) = member.resident().cloned() else {
                continue;
            };
            if let Some(words) = &self.play.follows_by {
                client.follow(hand.filter(words, &market));
            }
            let auctions = hand.auctions.clone();
            // An agent runs before it bids. In later rounds `stay_ready` sees to this.
            let is_agent = self.play.window.is_some() || self.play.chooses_versions;
            let is_starting = is_agent && round == self.play.first_round();
            let window = self.first_window_of(round);
            tasks.push(host.spawn(async move {
                if is_starting {
                    await_open(&client, window).await;
                    client.prepare_now().await;
                }
                while !client.get_ready(round, &auctions).await {}
            }));
            turn = turn + spacing;
            if turn > host.now() {
                host.sleep_until(turn).await;
            }
        }
        join_all(tasks).await;
        Ok(dealt)
    }

    async fn find_numbering(&self, round: u64) -> Result<Numbering> {
        if !self.play.posted {
            return Ok(Numbering::AsScripted);
        }
        let script = self.script.clone();
        let host = &self.play.host;
        let market = host.compute(move || script.market(round - 1)).await;
        self.first().await_listing(round).await;
        let listed = self.first().auctions(round, Interest::All).await;
        host.compute(move || Numbering::find(&market, &listed))
            .await
    }

    /// Posts the auctions of the next round over `span`, if this is the window for that.
    pub async fn post(&self, window: Window, span: Duration) -> Result<()> {
        if !self.play.posted || window.stage != 0 || window.round >= self.script.rounds() {
            return Ok(());
        }
        let script = self.script.clone();
        let host = &self.play.host;
        let auctions = host.compute(move || script.market(window.round)).await;
        posting::post(&self.play, &self.members, window, auctions, span).await
    }

    fn deal(
        &self,
        Round {
            auctions,
            rows,
            window_ms,
        }: Round,
        numbering: Numbering,
    ) -> Dealt {
        let interface = self.play.interface();
        let mut by_party: BTreeMap<Party, Vec<Row>> = BTreeMap::new();
        for row in rows {
            by_party.entry(row.party).or_default().push(row);
        }
        let is_slice = self.script.company().is_some();
        let hand = |member: &Arc<Member>| {
            let mut own = by_party.remove(&member.party).unwrap_or_default();
            own.sort_by_key(|row| row.at_ms);
            let auctions: BTreeSet<_> = own.iter().map(|row| row.auction).collect();
            let mut rows = vec![Vec::new(); interface.stages.len()];
            for row in own {
                rows[usize::from(interface.inputs[row.input].stage)].push(row);
            }
            Hand {
                rows,
                auctions: auctions.into_iter().collect(),
                focus: Focus::OWN,
            }
        };
        let mut hands: Vec<_> = self.members.iter().map(hand).collect();
        // An auction may have no bidder and name nobody. The first party sees to it that each has a
        // result.
        let all = auctions.iter().map(|listing| listing.auction);
        let also = if is_slice {
            Interest::These(all.collect())
        } else {
            Interest::All
        };
        if self.script.hears_every_result() {
            hands[0].focus = Focus { also };
        }
        Dealt {
            auctions: auctions.into(),
            numbering,
            window_ms,
            hands,
        }
    }

    /// Plays every round, the first of which is dealt already, and gives them in order.
    pub fn play_rounds(
        self: Arc<Self>,
        first: Dealt,
        schedule: Option<Schedule>,
    ) -> impl Stream<Item = Result<CrowdRound>> {
        let (staying_ready, in_flight) = match schedule {
            Some(_) => (self.stay_ready(), ROUNDS_IN_FLIGHT),
            None => (Vec::new(), 1),
        };
        let first_round = self.play.first_round();
        let rounds = first_round..first_round + self.script.rounds();
        let mut first = Some(first);
        let start = move |round| {
            // The stream holds these tasks.
            let _ = &staying_ready;
            let playing = self.clone().play_round(round, first.take(), schedule);
            self.play.host.spawn(playing)
        };
        stream::iter(rounds).map(start).buffered(in_flight)
    }

    async fn play_round(
        self: Arc<Self>,
        round: u64,
        dealt: Option<Dealt>,
        schedule: Option<Schedule>,
    ) -> Result<CrowdRound> {
        let play = &self.play;
        let host = &self.play.host;
        let window = |stage| Window {
            deployment: self.deployment,
            round,
            stage,
        };
        let mut dealt = match (dealt, schedule) {
            (Some(dealt), _) => dealt,
            (None, schedule) => {
                let mut start = host.wall_clock();
                if let Some(schedule) = schedule {
                    (start, _) = play.span(schedule, window(0));
                    // Well before it opens, and well after the last close, so as not to disturb
                    // either. But posted auctions may be listed only as it opens.
                    if !play.posted {
                        start = start - schedule.period * 2 / 3;
                    }
                }
                host.sleep_until_wall_clock(start).await;
                play.by(host.wall_clock(), self.prepare(round))
                    .await
                    .with_context(|| format!("while waiting for round {round} to open"))?
            }
        };
        let mut stages = Vec::new();
        for stage in 0..play.program.form.stages {
            stages.push(
                self.clone()
                    .play_window(window(stage), &mut dealt, schedule),
            );
        }
        let in_flight = if schedule.is_some() { stages.len() } else { 1 };
        let stages: Vec<_> = stream::iter(stages)
            .buffered(in_flight)
            .try_collect()
            .await?;
        let (bidding, heard): (Vec<_>, Vec<Heard>) = stages.into_iter().unzip();

        if self.is_large() {
            host.sleep(REST).await;
        }
        if let Some(Heard { results, .. }) = heard.last() {
            let head = &results[0].published.head.statement;
            let marks: Vec<_> = self
                .residents()
                .map(|client| client.mark_read(head))
                .collect();
            try_join_all(marks).await?;
        }
        let part = Part {
            bidding: Bidding::sum(bidding),
            stages: heard,
        };
        Ok(CrowdRound {
            round,
            auctions: dealt.auctions,
            numbering: dealt.numbering,
            part,
        })
    }

    /// How much later than `scheduled` the clients were told that a window closes.
    async fn delay_of(&self, window: Window, scheduled: Time) -> Result<Duration> {
        let asking: Vec<_> = self
            .residents()
            .map(|client| client.moved_close(window))
            .collect();
        let told = try_join_all(asking).await?;
        let latest = told.into_iter().flatten().max();
        Ok(latest.unwrap_or(scheduled).since(scheduled))
    }

    /// Residents wait for their results from now on. Visitors come for theirs once there are some,
    /// since a turn that was spent waiting would keep others from bidding.
    fn hear_all(
        &self,
        window: Window,
        foci: Vec<Focus>,
    ) -> impl Future<Output = Result<Vec<Hearing>>> + use<> {
        let (announce, published) = oneshot::channel::<()>();
        let published = published.shared();
        let mut announce = Some(announce);
        let mut tasks = Vec::new();
        for (member, focus) in self.members.iter().cloned().zip(foci) {
            let play = self.play.clone();
            let published = published.clone();
            // Only the first member has this, and drops it when it has heard.
            let announce = announce.take();
            tasks.push(self.play.host.spawn(async move {
                let _announce = announce;
                if let Some(client) = member.resident() {
                    return hear(play, client.clone(), window, focus).await;
                }
                published.await.ok();
                let visit = member.visit().await?;
                let hearing = hear(play, visit.client.clone(), window, focus).await?;
                visit
                    .client
                    .mark_read(&hearing.published.head.statement)
                    .await?;
                Ok(hearing)
            }));
        }
        try_join_all(tasks)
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
            let play = &self.play;
            let host = &self.play.host;
            let hearing = self.hear_all(window, foci);
            let span = schedule.map(|schedule| play.span(schedule, window));
            let timing = match span {
                Some((opens, closes)) => BidTiming::Clock {
                    opens,
                    lasts: closes.since(opens),
                    out_of_ms,
                },
                None => BidTiming::FullSpeed,
            };
            let send = |(member, rows)| host.spawn(bid(play.clone(), member, window, rows, timing));
            let bidding = try_join_all(
                self.members
                    .iter()
                    .cloned()
                    .zip(rows)
                    .map(send)
                    .collect::<Vec<_>>(),
            );
            let bidding = async {
                let mut posting_span = Duration::ZERO;
                if let Some((opens, closes)) = span {
                    host.sleep_until_wall_clock(opens).await;
                    if self.is_large() {
                        posting_span = closes.since(host.wall_clock()) * 9 / 10;
                    }
                }
                let (bidding, ()) = try_join(bidding, self.post(window, posting_span)).await?;
                Ok(bidding)
            };

            let outcome = async {
                if let Some((_, close)) = span {
                    play.tell(Happening::Closes { window, at: close });
                    let playing = play.by(close, try_join(bidding, hearing));
                    let (played, lag) = lag::measure(host, close, playing).await;
                    let (bidding, results) = played?;
                    let mut bidding = Bidding::sum(bidding);
                    bidding.note_close(close, self.delay_of(window, close).await?);
                    return Ok((
                        bidding,
                        Heard {
                            close,
                            results,
                            lag,
                        },
                    ));
                }
                let mut bidding = Bidding::sum(play.by(host.wall_clock(), bidding).await?);
                let close = bidding.last_verdict.unwrap_or(host.wall_clock());
                bidding.note_close(close, Duration::ZERO);
                play.tell(Happening::Closes { window, at: close });
                let admin = play.admin.clone();
                let _closing = host.spawn(async move { admin.close(window).await });
                let results = play.by(close, hearing).await?;
                let lag = Waits::default();
                anyhow::Ok((
                    bidding,
                    Heard {
                        close,
                        results,
                        lag,
                    },
                ))
            };
            outcome
                .await
                .with_context(|| format!("in round {}, stage {}", window.round, window.stage))
        }
    }
}

async fn await_open(client: &Client, window: Window) {
    let mut calendar = client.calendar().await;
    while calendar.open < window {
        calendar = client.calendar_after(&calendar).await;
    }
}

/// Everybody, if there is room. If not, the first party and the busiest of the first round.
async fn choose_residents(
    play: &Play,
    script: &Arc<dyn Script>,
    keys: &[(Party, SecretKey)],
) -> BTreeSet<Party> {
    let mut parties: Vec<Party> = keys.iter().map(|(party, _)| *party).collect();
    if parties.len() > play.clients_max {
        play.tell(Happening::Step(
            "too few open files for every party: the less busy will take turns",
        ));
        let script = script.clone();
        let mut rows_of = BTreeMap::<Party, usize>::new();
        for row in play.host.compute(move || script.round(0)).await.rows {
            *rows_of.entry(row.party).or_default() += 1;
        }
        parties[1..].sort_by_key(|party| Reverse(rows_of.get(party).copied()));
        let turns = TURNS_MAX.min(play.clients_max / 2);
        parties.truncate((play.clients_max - turns).max(1));
    }
    parties.into_iter().collect()
}
