//! Draws orders, faults and closes from a seed. It aims by what the ledger has listed, and expects nothing.

use super::{
    history::*,
    stage::{RULE, Stage},
};
use crate::tests::{exchange::Setup, folder::in_market};
use bulkhead_host::Rng;
use bulkhead_protocol::limits::Quota;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use std::time::Duration;

/// A kind of order.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Kind {
    /// Posts or changes one load. If that has ended, it mostly gives `again`.
    Put,
    /// A new file of loads, with or without `replace`.
    File,
    /// An earlier file once more, without `replace`.
    FileAgain,
    /// Gives `again` the id of a live load, or the one that an answer has advised.
    EarlyAgain,
    Terms,
    /// Leaves out one of the two inputs.
    HalfTerms,
    ReserveAsBid,
    Cancel,
    ShipperWithdrawsAll,
    /// One bid or withdrawal.
    Bid,
    FileOfBids,
    FileOfBidsAgain,
    CarrierWithdrawsAll,
    /// An earlier request once more, under its name.
    Repeat,
    /// New terms or details, under a name from an earlier round.
    OldName,
    /// Saves or removes the standing bid.
    Standing,
    /// Both of the shipper's devices start with drafts, and this resumes one.
    Resume,
}

/// What makes orders harder to get right.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Trouble {
    TwoDevices,
    /// A request is sent before the last is answered, or beside a close.
    Overlap,
    SlowBodies,
    /// `wait_ms=0`.
    NoWait,
    Cuts,
    /// Power cuts, some of them followed by an old disk.
    Restarts,
    SmallQuota,
    /// A change, or a file that is sent again, leaves out the span.
    NoSpans,
    /// Some loads run in every third round.
    Intervals,
}

#[derive(Clone, Copy)]
pub struct Mix {
    /// One that is named twice is drawn twice as often.
    pub kinds: &'static [Kind],
    pub troubles: &'static [Trouble],
}

impl Mix {
    /// If it does not, its first loads must last to the end.
    fn posts(&self) -> bool {
        let posting = [Kind::Put, Kind::File, Kind::EarlyAgain];
        posting.iter().any(|it| self.kinds.contains(it))
    }
}

const ROUNDS: u64 = 7;
const STEPS_IN_A_ROUND_MAX: u32 = 12;

/// Every reserve is above this, and every bid that is meant to win is below.
const RESERVES_FROM: u32 = 10_000;
const LOSING_BIDS_FROM: u32 = 20_000;

/// A device that was cut off has the calendar again so long afterwards.
const TIME_TO_REDIAL: Duration = Duration::from_secs(30);

struct Driver {
    mix: Mix,
    random: Rng,
    stage: Stage,
    /// The last value that was drawn. None is drawn twice.
    serial: u32,
    /// Mistakes lie between orders for one load, so most orders are for the same as the last.
    focus: Reference,
    shipper: Device,
    carrier: Device,
}

/// The same mix and seed give the same history.
pub fn play(mix: Mix, seed: u64) -> History {
    let mut history = History {
        has_small_quota: mix.troubles.contains(&Trouble::SmallQuota),
        ..History::default()
    };
    let mut quota = Quota::UNLIMITED;
    if history.has_small_quota {
        quota.postings = REFERENCES.len() as u64;
    }
    let mut serial = 0;
    if mix.kinds.contains(&Kind::Resume) {
        let draft = |reference| (new_row(&mut serial, reference), 2 * ROUNDS);
        history.drafts = REFERENCES.map(draft).into();
    }
    let setup = Setup {
        source: RULE,
        quota,
        ..Setup::default()
    };
    in_market(seed, setup, async |market| {
        let driver = Driver {
            mix,
            random: Rng::seed_from_u64(seed),
            stage: Stage::new(market, history).await,
            serial,
            focus: REFERENCES[0],
            shipper: Device::Office,
            carrier: Device::Dispatch,
        };
        driver.run().await
    })
}

fn new_terms(serial: &mut u32) -> Terms {
    *serial += 1;
    [Some(RESERVES_FROM + *serial), Some(*serial)]
}

fn new_row(serial: &mut u32, reference: Reference) -> Row {
    let terms = new_terms(serial);
    Row {
        reference,
        miles: *serial,
        terms,
    }
}

/// The id in "to tender it again, give `again=7`".
fn advised_id(request: &Request, reference: Reference) -> Option<u64> {
    let answer = request.answer.as_ref()?.1.to_string();
    let (_, about_ours) = answer.split_once(&format!("load {reference} "))?;
    let (_, rest) = about_ours.split_once("`again=")?;
    rest.split('`').next()?.parse().ok()
}

impl Driver {
    async fn run(mut self) -> History {
        if !self.mix.kinds.contains(&Kind::Resume) {
            let mut posting = self.posting(Form::File, REFERENCES.into());
            if let Some(span) = posting.span.as_mut().filter(|_| !self.mix.posts()) {
                span.last = 2 * ROUNDS;
            }
            let request = self.request(Order::Post(posting));
            self.stage.send(request);
            self.stage.settle().await;
            // A driver whose files were all refused would find nothing wrong.
            let first = &self.stage.history.lock().requests[0];
            assert!(matches!(first.status(), Some(200 | 202 | 412)), "{first}");
        }
        for _ in 0..ROUNDS {
            for _ in 0..self.random.random_range(0..=STEPS_IN_A_ROUND_MAX) {
                self.step().await;
            }
            self.close().await;
        }
        // The second close shows the terms of what was signed last.
        self.stage.settle().await;
        for _ in 0..2 {
            self.pause(100..200).await;
            let began = self.stage.begin_close().await;
            self.stage.await_listing(began).await;
        }
        self.stage.into_history().await
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.random.random_bool(chance)
    }

    fn meets(&mut self, trouble: Trouble, chance: f64) -> bool {
        self.mix.troubles.contains(&trouble) && self.chance(chance)
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> Option<T> {
        among.choose(&mut self.random).cloned()
    }

    fn span_of_millis(&mut self, millis: std::ops::Range<u64>) -> Duration {
        Duration::from_micros(
            self.random
                .random_range(millis.start * 1000..millis.end * 1000)
                + 1,
        )
    }

    async fn pause(&mut self, millis: std::ops::Range<u64>) {
        let span = self.span_of_millis(millis);
        self.stage.world().sleep(span).await;
    }

    async fn step(&mut self) {
        if self.stage.cut_device().is_some() && self.chance(0.1) {
            self.mend().await;
        } else if self.stage.cut_device().is_none() && self.meets(Trouble::Cuts, 0.15) {
            let device = self.device_in_use();
            let is_whole = self.chance(0.8);
            self.stage.cut(device, is_whole);
            // Only after some seconds does the device know.
            if self.chance(0.5) {
                self.pause(2_000..5_000).await;
            }
        } else if self.meets(Trouble::Restarts, 0.06) {
            let device = self.device_in_use();
            match self.random.random_range(0..4) {
                0 => self.stage.back_up(device),
                draw => self.stage.restart(device, draw == 1).await,
            }
        } else if let Some(number) = self.send_order().await {
            let request = self.stage.history.lock().requests[number].clone();
            let is_slow = !request.body_delay.is_zero();
            if self.meets(Trouble::Overlap, if is_slow { 0.9 } else { 0.35 }) {
                return;
            }
            let is_cut_off = self.stage.cut_device() == Some(request.device);
            let patience = Duration::from_millis(if is_cut_off { 300 } else { 30_000 });
            self.stage.await_end(number, patience).await;
            if self.chance(0.5) {
                self.pause(20..200).await;
            }
        }
    }

    async fn mend(&mut self) {
        // The longer time outlasts a request's patience.
        let is_long = self.chance(0.15);
        self.pause(if is_long { 21_000..26_000 } else { 0..8_000 })
            .await;
        self.stage.mend();
    }

    async fn close(&mut self) {
        // What has waited for the links is then signed in this round.
        if self.stage.cut_device().is_some() && self.chance(0.6) {
            self.mend().await;
            self.stage.settle().await;
        }
        if self.meets(Trouble::Overlap, 0.4) {
            self.send_order().await;
            self.pause(0..8).await;
        } else {
            self.pause(50..200).await;
        }
        let began = self.stage.begin_close().await;
        if self.meets(Trouble::Overlap, 0.4) {
            self.send_order().await;
        }
        self.stage.await_listing(began).await;
        if !self.meets(Trouble::Overlap, 0.3) {
            self.pause(100..300).await;
        }
    }

    fn device_in_use(&mut self) -> Device {
        let history = self.stage.history.lock();
        let last = history.requests.last();
        let last = last.map_or(self.shipper, |it| it.device);
        drop(history);
        if self.meets(Trouble::TwoDevices, 0.3) {
            last.sibling()
        } else {
            last
        }
    }

    /// `None` if no kind that was drawn had anything to be about.
    async fn send_order(&mut self) -> Option<usize> {
        self.pause(0..4).await;
        if self.chance(0.3) {
            self.focus = self.pick(&REFERENCES)?;
        }
        if self.meets(Trouble::TwoDevices, 0.35) {
            self.shipper = self.shipper.sibling();
            self.carrier = self.carrier.sibling();
        }
        let request = (0..10).find_map(|_| {
            let kind = self.pick(self.mix.kinds)?;
            self.draw(kind)
        })?;
        Some(self.stage.send(request))
    }

    /// It is sent by the party whose order it is, or else by the shipper.
    fn request(&mut self, order: Order) -> Request {
        let is_standing = matches!(order, Order::SaveStanding { .. } | Order::RemoveStanding);
        let is_bid = matches!(order, Order::Bid { .. } | Order::FileOfBids { .. });
        let names = |kind| self.mix.kinds.contains(&kind);
        let is_named = (names(Kind::Repeat) || names(Kind::OldName)) && self.chance(0.7);
        let is_slow = self.meets(Trouble::SlowBodies, 0.2);
        self.serial += 1;
        Request {
            device: if is_standing || is_bid {
                self.carrier
            } else {
                self.shipper
            },
            restores: 0,
            order,
            name: Some(self.serial).filter(|_| is_named && !is_standing),
            waits: is_standing || !self.meets(Trouble::NoWait, 0.2),
            body_delay: if is_slow {
                self.span_of_millis(10..300)
            } else {
                Duration::ZERO
            },
            advised: None,
            sent: Moment::ZERO,
            ended: None,
            answer: None,
        }
    }

    fn draw(&mut self, kind: Kind) -> Option<Request> {
        let round = self.stage.round();
        let focus = self.focus;
        let order = match kind {
            Kind::Put => Order::Post(self.posting(Form::Single, vec![focus])),
            Kind::File => {
                let form = self.pick(&[Form::File, Form::FileWithReplace])?;
                let references = self.some_references();
                Order::Post(self.posting(form, references))
            }
            Kind::FileAgain => {
                let is_file = |it: &Posting| it.form != Form::Single;
                let file = self.recent(|it| match &it.order {
                    Order::Post(posting) => Some(posting.clone()).filter(is_file),
                    _ => None,
                })?;
                Order::Post(Posting {
                    form: Form::File,
                    span: file.span.filter(|_| !self.meets(Trouble::NoSpans, 0.3)),
                    ..file
                })
            }
            Kind::EarlyAgain => return self.early_again(),
            Kind::Terms => Order::Terms(focus, new_terms(&mut self.serial)),
            Kind::HalfTerms => {
                let mut terms = new_terms(&mut self.serial);
                terms[self.random.random_range(0..INPUTS.len())] = None;
                Order::Terms(focus, terms)
            }
            Kind::ReserveAsBid => {
                let (auction, reference) = self.auction()?;
                let [reserve, _] = new_terms(&mut self.serial);
                Order::ReserveAsBid {
                    round,
                    auction,
                    reference,
                    reserve: reserve.filter(|_| self.chance(0.5)),
                }
            }
            Kind::Cancel if self.chance(0.7) => Order::Cancel(focus),
            Kind::Cancel => Order::CancelAll(self.some_references()),
            Kind::ShipperWithdrawsAll => Order::WithdrawAll { round },
            Kind::Bid => Order::Bid {
                round,
                auction: self.auction()?.0,
                price: Some(self.price()).filter(|_| self.chance(0.7)),
            },
            Kind::FileOfBids => {
                self.auction()?;
                let auctions = self.stage.auctions().into_iter();
                let prices = auctions.map(|(it, _)| (it, self.price())).collect();
                Order::FileOfBids { round, prices }
            }
            Kind::FileOfBidsAgain => self.recent(|it| match it.order {
                Order::FileOfBids { round: its, .. } if its == round => Some(it.order.clone()),
                _ => None,
            })?,
            Kind::CarrierWithdrawsAll => {
                return Some(Request {
                    device: self.carrier,
                    ..self.request(Order::WithdrawAll { round })
                });
            }
            Kind::Repeat => return self.repeat(),
            Kind::OldName => return self.under_old_name(),
            Kind::Standing if self.chance(0.2) => Order::RemoveStanding,
            // The guide has the owner save it again on each new device.
            Kind::Standing if self.chance(0.4) => self.recent(|it| {
                matches!(it.order, Order::SaveStanding { .. }).then(|| it.order.clone())
            })?,
            Kind::Standing => Order::SaveStanding {
                price: self.price(),
                cap: self.random.random_range(1..4),
            },
            Kind::Resume => Order::Resume(focus),
        };
        Some(self.request(order))
    }

    /// One of the last three requests of which `take` makes something.
    fn recent<T: Clone>(&mut self, take: impl FnMut(&Request) -> Option<T>) -> Option<T> {
        let history = self.stage.history.lock();
        let recent = Vec::from_iter(history.requests.iter().rev().filter_map(take).take(3));
        drop(history);
        self.pick(&recent)
    }

    fn some_references(&mut self) -> Vec<Reference> {
        let all = REFERENCES.into_iter();
        Vec::from_iter(all.filter(|it| *it == self.focus || self.chance(0.4)))
    }

    fn auction(&mut self) -> Option<(u32, Reference)> {
        let auctions = self.stage.auctions();
        let of_focus = auctions.iter().find(|(_, it)| *it == self.focus);
        of_focus.copied().or_else(|| self.pick(&auctions))
    }

    /// Most lose, so that loads last.
    fn price(&mut self) -> u32 {
        self.serial += 1;
        let wins = self.chance(0.3) && self.mix.posts();
        self.serial + if wins { 0 } else { LOSING_BIDS_FROM }
    }

    /// The id of the reference's latest load, and whether that is live.
    fn latest_load(&self, reference: Reference) -> Option<(u64, bool)> {
        let history = self.stage.history.lock();
        let mut live = history.closes.last()?.live.iter();
        if let Some(load) = live.find(|it| it.reference == reference) {
            return Some((load.id, true));
        }
        let mut ends = history.closes.iter().flat_map(|it| &it.ends);
        let end = ends.rfind(|(it, end)| it.reference == reference && *end != Ending::Refused);
        Some((end?.0.id, false))
    }

    fn posting(&mut self, form: Form, references: Vec<Reference>) -> Posting {
        let round = self.stage.round();
        let first = round + if self.chance(0.25) { 2 } else { 1 };
        let span = Span {
            first,
            last: first + self.random.random_range(1..8),
            every: if self.meets(Trouble::Intervals, 0.6) {
                3
            } else {
                1
            },
        };
        let ended = self.latest_load(self.focus).filter(|(_, is_live)| !is_live);
        let is_change = self.latest_load(self.focus).is_some() && ended.is_none();
        let rows = references.into_iter();
        Posting {
            form,
            rows: rows.map(|it| new_row(&mut self.serial, it)).collect(),
            span: Some(span)
                .filter(|_| !self.meets(Trouble::NoSpans, if is_change { 0.5 } else { 0.15 })),
            is_private: Some(self.chance(0.6)).filter(|_| self.chance(0.4)),
            again: ended.map(|(id, _)| id).filter(|_| self.chance(0.85)),
        }
    }

    fn early_again(&mut self) -> Option<Request> {
        let focus = self.focus;
        let advice = self.recent(|it| Some((advised_id(it, focus)?, it.ended)));
        let (id, advised) = match advice.filter(|_| self.chance(0.7)) {
            Some(advice) => advice,
            None => (self.latest_load(focus)?.0, None),
        };
        let posting = Posting {
            again: Some(id),
            ..self.posting(Form::File, vec![focus])
        };
        Some(Request {
            advised,
            ..self.request(Order::Post(posting))
        })
    }

    /// Only the last request under a name is repeated, and only once it has ended.
    fn repeat(&mut self) -> Option<Request> {
        let mut names = Vec::new();
        let first = self.recent(|it| {
            let is_last = !names.contains(&it.name?);
            names.extend(it.name);
            (is_last && it.ended.is_some()).then(|| it.clone())
        })?;
        let is_elsewhere = self.meets(Trouble::TwoDevices, 0.15);
        Some(Request {
            device: if is_elsewhere {
                first.device.sibling()
            } else {
                first.device
            },
            name: first.name,
            advised: first.advised,
            ..self.request(first.order)
        })
    }

    /// In its own round a name's values are ignored, so the device must know that the round is over.
    fn under_old_name(&mut self) -> Option<Request> {
        let now = self.stage.world().elapsed();
        let history = self.stage.history.lock();
        let close = history.closes.last()?.during.clone();
        let mut faults = history.faults.iter().filter(|it| it.device == self.shipper);
        let may_lag = faults.any(|it| now.saturating_sub(it.during.end) < TIME_TO_REDIAL);
        let in_use = (history.requests.iter()).filter(|it| it.during().end >= close.start);
        let in_use = Vec::from_iter(in_use.map(|it| it.name));
        drop(history);
        if may_lag || now < close.end + Duration::from_millis(100) {
            return None;
        }
        let device = self.shipper;
        let is_free = |it: &Request| it.device == device && !in_use.contains(&it.name);
        let name = self.recent(|it| it.name.filter(|_| is_free(it)))?;
        let kind = self.pick(&[Kind::Put, Kind::Terms])?;
        Some(Request {
            name: Some(name),
            ..self.draw(kind)?
        })
    }
}
