//! Staying ready to bid, round after round. Every bidder that runs for long does it this way.

use crate::{
    Client,
    bidding::{Call, Patience},
};
use bulkhead_primitives::{Time, Window};
use bulkhead_protocol::{
    bidder::{Calendar, Interest},
    filter::Filter,
    ledger::OPEN_ROUNDS,
    page::listing_page_length,
    timing,
};
use rand::RngExt;
use std::{convert::Infallible, time::Duration};

const DELAY_BY_HAND: Duration = Duration::from_secs(1);
const DELAY_MAX: Duration = Duration::from_secs(30);

impl Client {
    /// The window to bid in, and when it closes. The clock may move on from the first that is not
    /// agreed, but only as far as the operators take bids. `None` before there is a calendar, and
    /// after a retired rule's last round.
    pub fn current_window(&self) -> Option<(Window, Time)> {
        self.current_window_by(&self.known_calendar()?)
    }

    pub(crate) fn current_window_by(&self, calendar: &Calendar) -> Option<(Window, Time)> {
        let open = calendar.open;
        let stages = &calendar.rules;
        if calendar.retired_before(open.round).is_some() {
            return None;
        }
        let mut window = open;
        while calendar.close_of(window) <= self.exchange_time() {
            let next = window.next(stages);
            let takes_bids = next.round < open.round + OPEN_ROUNDS;
            if !takes_bids || calendar.retired_before(next.round).is_some() {
                break;
            }
            window = next;
        }
        Some((window, calendar.close_of(window)))
    }

    /// Prepares for each window. Bids can then be signed even while the cluster is out of reach,
    /// and those that a lost disk held are known again. No bid waits for this: [`Self::submit`]
    /// fetches whatever it still lacks.
    pub async fn stay_ready(&self) -> Infallible {
        self.stay_ready_after(self.prepare_now().await).await
    }

    /// The first step of [`Self::stay_ready`]. Gives the window that was open.
    pub async fn prepare_now(&self) -> Window {
        self.prepare_by(&self.calendar().await).await
    }

    async fn prepare_by(&self, calendar: &Calendar) -> Window {
        if calendar.retired_before(calendar.open.round).is_none() {
            self.prepare(calendar).await;
        }
        calendar.open
    }

    /// The other steps.
    pub async fn stay_ready_after(&self, mut prepared: Window) -> Infallible {
        loop {
            prepared = self.prepare_after(prepared).await;
        }
    }

    /// As [`Self::stay_ready`], and a [basis](Self::basis) needs no operator either. That takes one more question in each window.
    pub async fn stay_ready_to_plan(&self) -> Infallible {
        let mut prepared = self.prepare_now().await;
        loop {
            if self.has_reserved(prepared) {
                self.0.driver.call(Call::Read(prepared)).await.ok();
            }
            prepared = self.prepare_after(prepared).await;
        }
    }

    async fn prepare_after(&self, prepared: Window) -> Window {
        let mut calendar = self.calendar_to_prepare_by().await;
        while calendar.open == prepared {
            calendar = self.calendar_after(&calendar).await;
        }
        self.0.host.sleep(self.delay(&calendar)).await;
        self.until_awake().await;
        self.prepare_by(&self.calendar_to_prepare_by().await).await
    }

    /// In short rounds the operators have pushed one a moment ago.
    async fn calendar_to_prepare_by(&self) -> Calendar {
        match self.known_calendar().filter(|_| self.has_short_rounds()) {
            Some(calendar) => calendar,
            None => self.calendar().await,
        }
    }

    /// How long to wait before preparing for the next window. One has just closed, so the operators
    /// are computing its results, and all bidders have heard of it at once.
    fn delay(&self, calendar: &Calendar) -> Duration {
        let is_by_hand = calendar.schedule().is_by_hand();
        let longest = if is_by_hand {
            DELAY_BY_HAND
        } else {
            DELAY_MAX.min(calendar.schedule().period / 3)
        };
        self.0.host.rng().random_range(longest / 3..=longest)
    }

    /// Waits a moment if the window before this one has only just closed. All bidders turn to the next
    /// once they have their results, and those that get theirs first would hold up the others'.
    pub(crate) async fn give_way_before(&self, window: Window) {
        let host = &self.0.host;
        let previous = window.previous(&*self.rules());
        let (Some(previous), Some(calendar)) = (previous, self.known_calendar()) else {
            return;
        };
        let close = calendar.close_of(previous);
        let now = self.exchange_time();
        if calendar.open == window && close <= now && now.since(close) < timing::DELIVERY_TIME_MAX {
            let spread = timing::delivery_spread(self.known_count(previous.round));
            let pause = host.rng().random_range(spread..=2 * spread);
            host.sleep(pause).await;
        }
    }

    /// The next round takes bids already, so the bidder is ready for it before this one closes.
    async fn prepare(&self, calendar: &Calendar) {
        let open = calendar.open;
        self.fetch_ahead(open.round).await;
        self.take_stock(open).await;
        let next = open.next(&calendar.rules);
        if calendar.retired_before(next.round).is_none() {
            if next.round > open.round {
                self.fetch_ahead(next.round).await;
            }
            self.get_ready(next.round, &[]).await;
        }
        self.recover_round(open.round, Patience::Endless).await;
    }

    /// Fetches the followed auctions that this party can bid in. A long listing is worth that only
    /// to one that is bidding.
    async fn fetch_ahead(&self, round: u64) {
        let listed = self.count_auctions(round).await;
        let rule = self.rule_of(round).await;
        let is_short = listed as usize <= listing_page_length(&rule.program.form);
        let recent = round.saturating_sub(OPEN_ROUNDS);
        if is_short || self.0.subscription.has_bid_since(recent) {
            let interest = self.interest(&rule.program.form);
            let mut filter = Filter::default();
            if interest == Interest::All {
                filter = rule.followed.lock().clone();
            }
            self.search_by(round, &interest, &filter, listed).await;
        }
    }
}
