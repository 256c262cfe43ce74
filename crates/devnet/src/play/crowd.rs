//! The bidders' part in a play.

use super::{
    Happening, Play, PlayedRound, Round, Script,
    collate::{Heard, Hearing, collate, hear},
    member::{Member, Visit},
};
use crate::report::Figures;
use anyhow::{Context, Result, bail};
use bulkhead_client::{Client, Error, Fate, Focus, Order, Ticket};
use bulkhead_host::Task;
use bulkhead_primitives::{AuctionId, DeploymentId, Party, SecretKey, Time, Window};
use bulkhead_protocol::{bidder::Interest, motion::Schedule};
use bulkhead_workload::{Listing, Row};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    channel::oneshot,
    future::{Either, join_all, try_join, try_join_all},
    stream,
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use tokio::sync::Semaphore;

const ROWS_A_TASK: usize = 2048;
const CONNECTING_AT_ONCE: usize = 256;
/// More visitors at once would only queue for the processor.
const TURNS_MAX: usize = 256;
/// At full speed, a party goes on while the sheets of fewer moments than this are unsettled.
const MOMENTS_IN_FLIGHT: usize = 1_024;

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
    window_ms: Vec<u64>,
    /// For each member.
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
enum BidTiming {
    FullSpeed,
    Clock {
        opens: Time,
        lasts: Duration,
        out_of_ms: u64,
    },
}

/// What became of some bids.
#[derive(Default)]
struct Bidding {
    saved: Vec<Row>,
    bids_sent: u64,
    sheets_sent: u64,
    /// For each saved sheet, how long it waited for its receipts, and how many bids it carried.
    /// A histogram for each party would take far more memory.
    waits: Vec<(Duration, u64)>,
    close_moved: Duration,
    last_verdict: Option<Time>,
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
    pub fn stay_ready(&self) -> Vec<Task<Infallible>> {
        let follow = |client: Client| {
            self.play
                .host
                .spawn(async move { client.stay_ready().await })
        };
        self.residents().cloned().map(follow).collect()
    }

    /// Has every resident fetch what is public about a round, and its pad keys. No bid is touched
    /// yet.
    pub async fn prepare(self: &Arc<Self>, round: u64) -> Dealt {
        let crowd = self.clone();
        let host = &self.play.host;
        let dealt = host
            .compute(move || crowd.deal(crowd.script.round(round)))
            .await;
        let mut tasks = Vec::new();
        for (member, hand) in self.members.iter().zip(&dealt.hands) {
            let Some(client) = member.resident().cloned() else {
                continue;
            };
            let auctions = hand.auctions.clone();
            tasks.push(
                host.spawn(async move { while !client.get_ready(round, &auctions).await {} }),
            );
        }
        join_all(tasks).await;
        dealt
    }

    fn deal(
        &self,
        Round {
            auctions,
            rows,
            window_ms,
        }: Round,
    ) -> Dealt {
        let interface = self.play.interface();
        let mut by_party: BTreeMap<Party, Vec<Row>> = BTreeMap::new();
        for row in rows {
            by_party.entry(row.party).or_default().push(row);
        }
        let mut shards_naming: BTreeMap<u64, BTreeSet<u16>> = BTreeMap::new();
        for Listing {
            auction,
            parameters,
            ..
        } in &auctions
        {
            for word in parameters {
                shards_naming
                    .entry(*word)
                    .or_default()
                    .insert(self.play.program.shard_of(*auction));
            }
        }
        let is_slice = self.script.company().is_some();
        let hand = |member: &Arc<Member>| {
            let mut own = by_party.remove(&member.party).unwrap_or_default();
            own.sort_by_key(|row| row.at_ms);
            let auctions: BTreeSet<_> = own.iter().map(|row| row.auction).collect();
            let mut shards = shards_naming
                .remove(&member.party.to_word())
                .unwrap_or_default();
            shards.extend(
                auctions
                    .iter()
                    .map(|auction| self.play.program.shard_of(*auction)),
            );
            let mut focus = Focus::OWN;
            if is_slice {
                focus.shards = Some(shards.into_iter().collect());
            }
            let mut rows = vec![Vec::new(); interface.stages.len()];
            for row in own {
                rows[usize::from(interface.inputs[row.input].stage)].push(row);
            }
            Hand {
                rows,
                auctions: auctions.into_iter().collect(),
                focus,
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
        hands[0].focus = Focus { also, shards: None };
        Dealt {
            auctions: auctions.into(),
            window_ms,
            hands,
        }
    }

    pub async fn play_round(
        self: Arc<Self>,
        round: u64,
        dealt: Option<Dealt>,
        schedule: Option<Schedule>,
    ) -> Result<PlayedRound> {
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
                // Well before it opens, and well after the last close, so as not to disturb either.
                let opens = schedule.map(|it| play.span(it, window(0)).0 - it.period * 2 / 3);
                host.sleep_until_wall_clock(opens.unwrap_or_default()).await;
                let preparing = play.by(host.wall_clock(), async { Ok(self.prepare(round).await) });
                preparing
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

        if let Some(Heard { results, .. }) = heard.last() {
            let head = &results[0].published.head.statement;
            let marks: Vec<_> = self
                .residents()
                .map(|client| client.mark_read(head))
                .collect();
            try_join_all(marks).await?;
        }
        let engine = play.engine.clone();
        let bidding = Bidding::sum(bidding);
        host.compute(move || {
            let figures = bidding.figures();
            collate(
                &engine,
                round,
                dealt.auctions,
                &heard,
                bidding.saved,
                figures,
            )
        })
        .await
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

            let outcome = async {
                if let Some((_, close)) = span {
                    play.tell(Happening::Closes { window, at: close });
                    let (bidding, results) = play.by(close, try_join(bidding, hearing)).await?;
                    let mut bidding = Bidding::sum(bidding);
                    bidding.close_moved = self.delay_of(window, close).await?;
                    return Ok((bidding, Heard { close, results }));
                }
                let bidding = Bidding::sum(play.by(host.wall_clock(), bidding).await?);
                let close = bidding.last_verdict.unwrap_or(host.wall_clock());
                play.tell(Happening::Closes { window, at: close });
                let admin = play.admin.clone();
                let _closing = host.spawn(async move { admin.close(window).await });
                let results = play.by(close, hearing).await?;
                anyhow::Ok((bidding, Heard { close, results }))
            };
            outcome
                .await
                .with_context(|| format!("in round {}, stage {}", window.round, window.stage))
        }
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

/// Sends one party's rows of one window, each when it is due.
async fn bid(
    play: Arc<Play>,
    member: Arc<Member>,
    window: Window,
    rows: Vec<Row>,
    timing: BidTiming,
) -> Result<Bidding> {
    let mut bidding = Bidding::default();
    let mut under_way = VecDeque::new();
    // At full speed a visitor sends all in one visit.
    let mut _whole_visit = None;
    if matches!(timing, BidTiming::FullSpeed) && !rows.is_empty() {
        _whole_visit = Some(member.visit().await?);
    }
    let mut rows = rows.into_iter().peekable();
    while let Some(first) = rows.next() {
        let at_ms = first.at_ms;
        let mut moment = vec![first];
        while !play.singly
            && let Some(row) = rows.next_if(|row| row.at_ms == at_ms)
        {
            moment.push(row);
        }
        bidding.bids_sent += moment.len() as u64;
        let submit = |due| submit(play.clone(), member.clone(), window, moment, due);
        under_way.push_back(match timing {
            BidTiming::FullSpeed => {
                let submitted = submit(play.host.wall_clock()).await?;
                Either::Left(submitted.settle())
            }
            // A task of its own, so that no sheet waits for the party's earlier ones to be made.
            BidTiming::Clock {
                opens,
                lasts,
                out_of_ms,
            } => {
                let micros = lasts.as_micros() * u128::from(at_ms) / u128::from(out_of_ms.max(1));
                let due = opens + Duration::from_micros(micros.try_into().unwrap_or(u64::MAX));
                play.host.sleep_until_wall_clock(due).await;
                let submitting = submit(due);
                Either::Right(
                    play.host
                        .spawn(async move { submitting.await?.settle().await }),
                )
            }
        });
        let is_full =
            matches!(timing, BidTiming::FullSpeed) && under_way.len() >= MOMENTS_IN_FLIGHT;
        if is_full && let Some(oldest) = under_way.pop_front() {
            bidding.add(oldest.await?);
        }
    }
    for moment in under_way {
        bidding.add(moment.await?);
    }
    Ok(bidding)
}

/// The rows of one moment, on their way.
struct Submitted {
    visit: Arc<Visit>,
    rows: Vec<Row>,
    tickets: Vec<Ticket>,
    due: Time,
}

/// Sends the rows that the party may send.
async fn submit(
    play: Arc<Play>,
    member: Arc<Member>,
    window: Window,
    mut rows: Vec<Row>,
    due: Time,
) -> Result<Submitted> {
    let visit = member.visit().await?;
    let client = &visit.client;
    let tickets = loop {
        match client.replay(window, orders(&play, &rows).await).await {
            Err(Error::Orders(complaints)) => {
                for (index, reason) in complaints.into_iter().rev() {
                    play.tell(Happening::Rejected {
                        row: rows.remove(index),
                        reason,
                    });
                }
            }
            tickets => break tickets?,
        }
    };
    for ticket in &tickets {
        play.tell(Happening::Placed {
            party: client.party(),
            sheet: ticket.sheet,
            due,
        });
    }
    Ok(Submitted {
        visit,
        rows,
        tickets,
        due,
    })
}

/// Many rows are turned into JSON on several threads, since that time counts in the wait for their
/// receipts.
async fn orders(play: &Arc<Play>, rows: &[Row]) -> Vec<Order> {
    if rows.len() <= ROWS_A_TASK {
        return rows.iter().map(|row| order(play, row)).collect();
    }
    let mut tasks = Vec::new();
    for some in rows.chunks(ROWS_A_TASK) {
        let shared = play.clone();
        let some = some.to_vec();
        tasks.push(play.host.compute(move || {
            some.iter()
                .map(|row| order(&shared, row))
                .collect::<Vec<_>>()
        }));
    }
    join_all(tasks).await.into_iter().flatten().collect()
}

fn order(play: &Play, row: &Row) -> Order {
    let interface = play.interface();
    let shape = &interface.inputs[row.input].shape;
    let value = row
        .words
        .as_ref()
        .map(|words| interface.words_to_json(shape, words));
    Order {
        auction: row.auction,
        input: row.input as u8,
        slot: row.slot,
        version: Some(row.version),
        value,
    }
}

/// What became of the rows of one moment.
#[derive(Default)]
struct Settled {
    saved: Vec<Row>,
    sheets: u64,
    /// For each saved sheet, how long it waited for its receipts, and how many bids it carried.
    waits: Vec<(Duration, u64)>,
    last_verdict: Option<Time>,
}

impl Submitted {
    async fn settle(self) -> Result<Settled> {
        let mut settled = Settled::default();
        let mut rows: Vec<_> = self.rows.into_iter().map(Some).collect();
        for mut ticket in self.tickets {
            let carried = std::mem::take(&mut ticket.orders);
            let verdict = ticket.verdict().await?;
            settled.sheets += 1;
            settled.last_verdict = settled.last_verdict.max(Some(verdict.at));
            match verdict.fate {
                Fate::Saved => {
                    settled
                        .waits
                        .push((verdict.at.since(self.due), carried.len() as u64));
                    settled
                        .saved
                        .extend(carried.into_iter().filter_map(|index| rows[index].take()));
                }
                Fate::Refused(_) => {}
                Fate::Contested => bail!("a sheet whose versions were given is contested"),
                Fate::Forgotten => {
                    bail!("the operators forgot a window before a bidder had heard of its sheet")
                }
            }
        }
        self.visit.wind_up().await?;
        Ok(settled)
    }
}

impl Bidding {
    fn add(&mut self, moment: Settled) {
        self.saved.extend(moment.saved);
        self.sheets_sent += moment.sheets;
        self.waits.extend(moment.waits);
        self.last_verdict = self.last_verdict.max(moment.last_verdict);
    }

    fn sum(parts: Vec<Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.saved.extend(part.saved);
            sum.bids_sent += part.bids_sent;
            sum.sheets_sent += part.sheets_sent;
            sum.waits.extend(part.waits);
            sum.close_moved = sum.close_moved.max(part.close_moved);

            sum.last_verdict = sum.last_verdict.max(part.last_verdict);
        }
        sum
    }

    fn figures(&self) -> Figures {
        let mut figures = Figures {
            bids_sent: self.bids_sent,
            sheets_sent: self.sheets_sent,
            close_moved_us: self.close_moved.as_micros() as u64,
            ..Figures::default()
        };
        for &(wait, bids) in &self.waits {
            figures.bids_saved += bids;
            figures.receipt.note(wait, bids);
        }
        figures
    }
}
