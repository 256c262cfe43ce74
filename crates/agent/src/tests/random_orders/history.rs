//! All that one run has sent, been answered and seen. The driver writes it, and the model judges it.

use serde_json::Value;
use std::{fmt, ops::Range, time::Duration};

/// Virtual time since the start.
pub type Moment = Duration;

pub const REFERENCES: [&str; 3] = ["PO-1", "PO-2", "PO-3"];
pub type Reference = &'static str;

/// The names of the poster's two inputs.
pub const INPUTS: [&str; 2] = ["reserve", "transit"];
/// A value for each of [`INPUTS`].
pub type Terms = [Option<u32>; 2];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Device {
    Office,
    Laptop,
    Dispatch,
    Cab,
}

impl Device {
    pub const ALL: [Self; 4] = [Self::Office, Self::Laptop, Self::Dispatch, Self::Cab];

    pub fn is_shippers(self) -> bool {
        matches!(self, Self::Office | Self::Laptop)
    }

    /// The party's other device.
    pub fn sibling(self) -> Self {
        Self::ALL[self as usize ^ 1]
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Span {
    pub first: u64,
    pub last: u64,
    pub every: u64,
}

/// No two rows have the same miles or terms, unless one is the other sent again.
#[derive(Debug, Clone, PartialEq)]
pub struct Row {
    pub reference: Reference,
    pub miles: u32,
    pub terms: Terms,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Form {
    /// `PUT` of one load.
    Single,
    File,
    FileWithReplace,
}

/// What is `None` was left out of the request.
#[derive(Debug, Clone, PartialEq)]
pub struct Posting {
    pub form: Form,
    pub rows: Vec<Row>,
    pub span: Option<Span>,
    pub is_private: Option<bool>,
    pub again: Option<u64>,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Order {
    Post(Posting),
    Terms(Reference, Terms),
    /// The poster's reserve or its withdrawal, by the route for bids.
    ReserveAsBid {
        round: u64,
        auction: u32,
        reference: Reference,
        reserve: Option<u32>,
    },
    Cancel(Reference),
    CancelAll(Vec<Reference>),
    Resume(Reference),
    /// `None` withdraws.
    Bid {
        round: u64,
        auction: u32,
        price: Option<u32>,
    },
    /// With each auction's price.
    FileOfBids {
        round: u64,
        prices: Vec<(u32, u32)>,
    },
    WithdrawAll {
        round: u64,
    },
    SaveStanding {
        price: u32,
        cap: u32,
    },
    RemoveStanding,
}

/// Something of which only the last word counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Load(Reference),
    Slot { round: u64, auction: u32 },
    StandingBid,
}

#[derive(Clone)]
pub struct Request {
    pub device: Device,
    /// How often the device's disk had been set back by then.
    pub restores: u32,
    pub order: Order,
    /// Its `Idempotency-Key`.
    pub name: Option<u32>,
    /// False under `wait_ms=0`.
    pub waits: bool,
    /// How long after the connection its body came.
    pub body_delay: Duration,
    /// If its `again` is an id that an answer has advised: when that answer came.
    pub advised: Option<Moment>,
    pub sent: Moment,
    /// When it was answered, or its device crashed.
    pub ended: Option<Moment>,
    pub answer: Option<(u16, Value)>,
}

/// A load as the ledger has it.
#[derive(Debug, Clone, PartialEq)]
pub struct Listed {
    pub id: u64,
    pub reference: Reference,
    pub miles: u32,
    pub is_private: bool,
    pub last_round: u64,
    /// Set if it runs in the round that has just been listed.
    pub auction: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Ending {
    Awarded,
    Cancelled,
    Expired,
    TermsSpent,
    /// The row made no load.
    Refused,
}

/// What an auction has run with, by the rule's own outputs.
#[derive(Debug, Clone)]
pub struct Outcome {
    pub auction: u32,
    pub reference: Reference,
    pub terms: Terms,
    pub offer: Option<u32>,
    pub is_awarded: bool,
}

/// The end of a round.
#[derive(Debug, Clone)]
pub struct Close {
    /// From the administrator's word until the next round was listed.
    pub during: Range<Moment>,
    pub outcomes: Vec<Outcome>,
    pub ends: Vec<(Listed, Ending)>,
    /// After the next round's listing.
    pub live: Vec<Listed>,
}

/// A cut or a restart.
pub struct Fault {
    pub device: Device,
    pub what: &'static str,
    pub during: Range<Moment>,
}

/// What one of the shipper's devices shows once all is at rest.
pub struct View {
    pub device: String,
    pub loads: Vec<Value>,
    pub events: Vec<Value>,
}

#[derive(Default)]
pub struct History {
    /// Whether the quota of postings is small enough to be met.
    pub has_small_quota: bool,
    /// Both of the shipper's devices had these from the start. Each is to run in every round up to the given one.
    pub drafts: Vec<(Row, u64)>,
    /// In the order of their connections.
    pub requests: Vec<Request>,
    /// By round.
    pub closes: Vec<Close>,
    pub faults: Vec<Fault>,
    pub views: Vec<View>,
}

impl Request {
    pub fn during(&self) -> Range<Moment> {
        self.sent..self.ended.unwrap_or(Moment::MAX)
    }

    pub fn status(&self) -> Option<u16> {
        self.answer.as_ref().map(|(status, _)| *status)
    }

    /// Null if the answer has no such field, or there is no answer.
    pub fn field(&self, name: &str) -> &Value {
        (self.answer.as_ref()).map_or(&Value::Null, |(_, body)| &body[name])
    }

    pub fn touches(&self, subject: Subject) -> bool {
        match (&self.order, subject) {
            (Order::Post(posting), Subject::Load(ours)) => {
                posting.rows.iter().any(|row| row.reference == ours)
            }
            (
                Order::Terms(reference, _)
                | Order::ReserveAsBid { reference, .. }
                | Order::Cancel(reference)
                | Order::Resume(reference),
                Subject::Load(ours),
            ) => *reference == ours,
            (Order::CancelAll(references), Subject::Load(ours)) => references.contains(&ours),
            (Order::WithdrawAll { .. }, Subject::Load(_)) => self.device.is_shippers(),
            (Order::WithdrawAll { round }, Subject::Slot { round: ours, .. }) => {
                *round == ours && !self.device.is_shippers()
            }
            (&Order::Bid { round, auction, .. }, _) => subject == Subject::Slot { round, auction },
            (&Order::FileOfBids { round, ref prices }, _) => {
                (prices.iter()).any(|&(auction, _)| subject == Subject::Slot { round, auction })
            }
            (Order::SaveStanding { .. } | Order::RemoveStanding, Subject::StandingBid) => true,
            _ => false,
        }
    }
}

impl History {
    /// The earliest round that can have been open at this moment.
    pub fn earliest_round_at(&self, moment: Moment) -> u64 {
        self.closes.partition_point(|it| it.during.end < moment) as u64
    }

    /// The latest round that can have been open at this moment.
    pub fn latest_round_at(&self, moment: Moment) -> u64 {
        self.closes.partition_point(|it| it.during.start <= moment) as u64
    }

    /// All that bears on a subject up to a moment, a line for each event.
    pub fn trace(&self, subject: Subject, until: Moment) -> String {
        let mut lines = Vec::new();
        let mut devices = Vec::new();
        for (number, request) in self.requests.iter().enumerate() {
            if request.touches(subject) {
                lines.push((request.sent, format!("#{number} {request}")));
                devices.push(request.device);
            }
        }
        for fault in self.faults.iter().filter(|it| devices.contains(&it.device)) {
            let (device, what, end) = (fault.device, fault.what, fault.during.end);
            let line = format!("{device:?} is {what} until {end:.3?}");
            lines.push((fault.during.start, line));
        }
        for (round, close) in self.closes.iter().enumerate() {
            let line = format!("round {round} closes{}", close.about(round as u64, subject));
            lines.push((close.during.start, line));
        }
        lines.retain(|(moment, _)| *moment <= until);
        lines.sort();
        let line = |(moment, text): (Moment, String)| format!("{moment:>10.3?} {text}\n");
        lines.into_iter().map(line).collect()
    }
}

impl Close {
    fn about(&self, round: u64, subject: Subject) -> String {
        let is_ours = |reference| subject == Subject::Load(reference);
        let mut text = format!(" by {:.3?}", self.during.end);
        for outcome in &self.outcomes {
            let auction = outcome.auction;
            let is_our_slot = subject == Subject::Slot { round, auction };
            if is_our_slot || is_ours(outcome.reference) || subject == Subject::StandingBid {
                text += &format!("; ran with {outcome:?}");
            }
        }
        for (load, ending) in self.ends.iter().filter(|(it, _)| is_ours(it.reference)) {
            text += &format!("; id {} is {ending:?}", load.id);
        }
        for load in self.live.iter().filter(|it| is_ours(it.reference)) {
            text += &format!("; next {load:?}");
        }
        text
    }
}

impl fmt::Display for Request {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let call = self.call();
        write!(out, "{:?}: {} {}", self.device, call.method, call.path)?;
        if !call.body.is_null() {
            write!(out, " {}", call.body)?;
        }
        if let Some(name) = self.name {
            write!(out, " named {name}")?;
        }
        if !self.body_delay.is_zero() {
            write!(out, ", its body {:?} late", self.body_delay)?;
        }
        if let Some(moment) = self.advised {
            write!(out, ", as advised at {moment:.3?}")?;
        }
        write!(out, "\n{:>14}", "-> ")?;
        match &self.answer {
            Some((status, body)) => write!(out, "{status} {:.240}", body.to_string())?,
            None => write!(out, "no answer")?,
        }
        write!(out, " at {:.3?}", self.during().end)
    }
}
