//! Sending one party's rows through its client, and noting what became of them.

use super::{
    Happening, Play,
    member::{Member, Visit},
};
use crate::{
    departures::{Unsaved, reason_of},
    report::Figures,
};
use anyhow::{Result, bail, ensure};
use bulkhead_client::{Error, Fate, Order, Ticket};
use bulkhead_primitives::{AuctionId, Time, Window};
use bulkhead_workload::Row;
use futures::future::{Either, join_all};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// See [`Figures::slow_lead`].
const SLOW_RECEIPTS: Duration = Duration::from_millis(500);
const ROWS_A_TASK: usize = 2048;
/// At full speed, a party goes on while the sheets of fewer moments than this are unsettled.
const MOMENTS_IN_FLIGHT: usize = 1_024;

/// When a row is due.
#[derive(Clone, Copy)]
pub(super) enum BidTiming {
    FullSpeed,
    Clock {
        opens: Time,
        lasts: Duration,
        out_of_ms: u64,
    },
}

/// What became of some bids.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Bidding {
    pub saved: Vec<Row>,
    bids_sent: u64,
    sheets_sent: u64,
    /// For each saved sheet, how long it waited for its receipts, and how many bids it carried.
    /// A histogram for each party would take far more memory.
    waits: Vec<(Duration, u64)>,
    unsaved: Vec<Unsaved>,
    /// By the clock: how long after it was due each sheet left.
    departures: Vec<Duration>,
    /// By the clock: how long before the close some bids were due whose receipts were slow, and how many.
    slow: Vec<(Duration, u64)>,
    close_moved: Duration,
    pub last_verdict: Option<Time>,
}

/// Sends one party's rows of one window, each when it is due.
pub(super) async fn bid(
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
    let mut sequence = Sequence::new();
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
        let mut turn = None;
        if play.chooses_versions {
            turn = Some(sequence.turn(&moment).await?);
        }
        let submit = |due| submit(play.clone(), member.clone(), window, moment, due, turn);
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
                Either::Right(play.host.spawn(async move {
                    let mut settled = submitting.await?.settle().await?;
                    let lead = (opens + lasts).since(due);
                    let slow = settled.waits.iter().filter(|it| it.0 > SLOW_RECEIPTS);
                    settled.slow = slow.map(|&(_, bids)| (lead, bids)).collect();
                    Ok(settled)
                }))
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
    // At full speed, sheets queue on purpose.
    if matches!(timing, BidTiming::FullSpeed) {
        bidding.departures.clear();
    }
    Ok(bidding)
}

/// Keeps one party's amendments in the script's order while its client chooses the versions. Other
/// moments are signed side by side.
struct Sequence {
    /// The script's latest version in each auction, input and slot.
    versions: BTreeMap<(AuctionId, usize, u8), u64>,
    signing: Arc<Semaphore>,
}

impl Sequence {
    fn new() -> Self {
        Self {
            versions: BTreeMap::new(),
            signing: Arc::new(Semaphore::new(MOMENTS_IN_FLIGHT)),
        }
    }

    /// Waits until all that these rows amend is signed. The turn is held until they are signed too.
    async fn turn(&mut self, moment: &[Row]) -> Result<OwnedSemaphorePermit> {
        let mut amends = false;
        for row in moment {
            let earlier = self
                .versions
                .insert((row.auction, row.input, row.slot), row.version);
            ensure!(
                earlier < Some(row.version),
                "clients cannot choose the versions: those of a bid in auction {} do not rise with time",
                row.auction
            );
            amends |= earlier.is_some();
        }
        if amends {
            drop(self.signing.acquire_many(MOMENTS_IN_FLIGHT as u32).await?);
        }
        Ok(self.signing.clone().acquire_owned().await?)
    }
}

/// The rows of one moment, on their way.
struct Submitted {
    visit: Arc<Visit>,
    rows: Vec<Row>,
    tickets: Vec<Ticket>,
    /// What is known so far of any that will not be saved.
    blank: Unsaved,
    /// The rows that the client would not sign.
    rejected: Option<Unsaved>,
}

/// Sends the rows that the party may send.
async fn submit(
    play: Arc<Play>,
    member: Arc<Member>,
    window: Window,
    mut rows: Vec<Row>,
    due: Time,
    _turn: Option<OwnedSemaphorePermit>,
) -> Result<Submitted> {
    let visit = member.visit().await?;
    let client = &visit.client;
    let blank = Unsaved {
        party: play.interface().party_name(member.party),
        round: window.round,
        rows: 0,
        due_us: due,
        given_us: play.host.wall_clock(),
        left_us: None,
        close_us: Time::NEVER,
        reason: String::new(),
    };
    let mut rejected = None;
    let tickets = loop {
        match client.replay(window, orders(&play, &rows).await).await {
            Err(Error::Orders(complaints)) => {
                for (index, reason) in complaints.into_iter().rev() {
                    let rejected = rejected.get_or_insert_with(|| blank.clone());
                    rejected.rows += 1;
                    rejected.reason.clone_from(&reason);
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
        blank,
        rejected,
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
        version: (!play.chooses_versions).then_some(row.version),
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
    unsaved: Vec<Unsaved>,
    departures: Vec<Duration>,
    slow: Vec<(Duration, u64)>,
    last_verdict: Option<Time>,
}

impl Submitted {
    async fn settle(self) -> Result<Settled> {
        let due = self.blank.due_us;
        let mut settled = Settled::default();
        settled.unsaved.extend(self.rejected);
        let mut rows: Vec<_> = self.rows.into_iter().map(Some).collect();
        for mut ticket in self.tickets {
            let carried = std::mem::take(&mut ticket.orders);
            let sheet = ticket.sheet;
            let verdict = ticket.verdict().await?;
            let left = self.visit.departures.take(&sheet);
            settled.departures.extend(left.map(|it| it.since(due)));
            settled.sheets += 1;
            settled.last_verdict = settled.last_verdict.max(Some(verdict.at));
            match verdict.fate {
                Fate::Saved => {
                    settled
                        .waits
                        .push((verdict.at.since(due), carried.len() as u64));
                    settled
                        .saved
                        .extend(carried.into_iter().filter_map(|index| rows[index].take()));
                }
                Fate::Refused(_) => settled.unsaved.push(Unsaved {
                    rows: carried.len() as u64,
                    left_us: left,
                    reason: reason_of(verdict.fate),
                    ..self.blank.clone()
                }),
                Fate::Contested => bail!("a sheet is contested, though its party has one process"),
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
        self.unsaved.extend(moment.unsaved);
        self.departures.extend(moment.departures);
        self.slow.extend(moment.slow);
        self.last_verdict = self.last_verdict.max(moment.last_verdict);
    }

    pub fn sum(parts: Vec<Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.saved.extend(part.saved);
            sum.bids_sent += part.bids_sent;
            sum.sheets_sent += part.sheets_sent;
            sum.waits.extend(part.waits);
            sum.unsaved.extend(part.unsaved);
            sum.departures.extend(part.departures);
            sum.slow.extend(part.slow);
            sum.close_moved = sum.close_moved.max(part.close_moved);
            sum.last_verdict = sum.last_verdict.max(part.last_verdict);
        }
        sum
    }

    /// For one window, once that is over.
    pub fn note_close(&mut self, scheduled: Time, moved_by: Duration) {
        self.close_moved = moved_by;
        for sheet in &mut self.unsaved {
            sheet.close_us = scheduled + moved_by;
        }
    }

    pub fn figures(&self) -> Figures {
        let mut figures = Figures {
            bids_sent: self.bids_sent,
            sheets_sent: self.sheets_sent,
            close_moved_us: self.close_moved.as_micros() as u64,
            unsaved: self.unsaved.clone(),
            ..Figures::default()
        };
        for &(wait, bids) in &self.waits {
            figures.bids_saved += bids;
            figures.receipt.note(wait, bids);
        }
        for &delay in &self.departures {
            figures.departure.note(delay, 1);
        }
        for &(lead, bids) in &self.slow {
            figures.slow_lead.note(lead, bids);
        }
        figures
    }
}
