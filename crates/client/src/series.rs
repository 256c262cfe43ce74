//! Replacing many of the party's sheets at once: rules RP1 to RP5 of `docs/protocol/inputs.md`.

use crate::{
    Client, Error, Fate, Order, Progress, RequestName, Ticket,
    bidding::{Call, Content, Naming, Notice, Submission},
    orders::check_given_versions,
    sheet::Subject,
};
use bulkhead_primitives::{Digest, Shard, Window};
use bulkhead_protocol::{
    series::{Ranked, Replacement, TOMBSTONES_MAX, Tombstone},
    sheet::{Header, Refusal},
};
use futures::future::join_all;
use std::{collections::BTreeSet, sync::Arc};

/// What a folder's standing bids count against their caps before they bid in a window.
pub struct Counted {
    /// The party's sheets of the round, without the standing bids that the next plan will replace.
    pub sheets: Vec<Progress>,
    window: Window,
}

/// A name holds for a round, so each later stage has one of its own.
fn naming_of_floor(name: RequestName, window: Window) -> Naming {
    let name = match window.stage {
        0 => name,
        stage => name.with(&stage),
    };
    Naming::new(name, window, [(Subject::Floor, true)].into_iter())
}

fn header_of(progress: &Progress) -> &Header {
    &progress.sheet.sheet.header
}

fn has_receipts(progress: &Progress) -> bool {
    matches!(progress.fate, Some(Fate::Saved | Fate::Contested))
}

fn is_on_its_way(progress: &Progress) -> bool {
    progress.fate.is_none() && !progress.objection.is_some_and(Refusal::is_objection)
}

impl Counted {
    /// Whether the party has withdrawn all its bids in the window. That holds for the slots without one too.
    pub fn has_floor(&self) -> bool {
        let may_count =
            |it: &&Progress| !it.is_replaced && !matches!(it.fate, Some(Fate::Refused(_)));
        let mut headers = self.sheets.iter().filter(may_count).map(header_of);
        headers.any(|it| it.shard.window == self.window && it.series().floor > 0)
    }

    /// The serials of its sheets of standing bids. A sheet that we have not seen is not among them, even if one of
    /// these names it, since we cannot have counted its bids.
    fn serials(&self) -> Vec<u64> {
        let headers = self.sheets.iter().map(header_of);
        let of_window = headers.filter(|it| it.shard.window == self.window);
        Vec::from_iter(of_window.filter_map(|it| Some(it.series().plan.as_ref()?.serial)))
    }
}

impl Client {
    /// Those of a round that take sheets, as far as we know.
    pub async fn open_windows(&self, round: u64) -> Vec<Window> {
        let calendar = self.0.subscription.until(|_| true).await;
        let open = calendar.open;
        let stages = 0..calendar.rules.of(round).stages;
        let windows = stages.map(|stage| Window {
            round,
            stage,
            ..open
        });
        let is_open = |it: &Window| *it >= open && calendar.retired_before(round).is_none();
        windows.filter(is_open).collect()
    }

    /// Withdraws every bid that the party has made in the round's open windows, from any folder, whether or not this
    /// one knows of it. Loads stay. It needs no quota.
    pub async fn withdraw_all(&self, round: u64) -> Result<Vec<Ticket>, Error> {
        self.withdraw_all_named(round, None).await
    }

    /// The same, but a repeat signs nothing in a window where the first request has. It has that one's tickets, also
    /// after the close.
    pub async fn withdraw_all_named(
        &self,
        round: u64,
        name: Option<RequestName>,
    ) -> Result<Vec<Ticket>, Error> {
        let client = self.for_request();
        let open = self.open_windows(round).await;
        let mut tickets = Vec::new();
        for Shard { window, .. } in Vec::from_iter(self.shards_of_round(round)) {
            let naming = name.map(|it| naming_of_floor(it, window));
            if let Some(first) = self.repeat(round, naming).await? {
                tickets.extend(first);
            } else if open.contains(&window) {
                tickets.push(client.give_notice(window, Notice::Floor, naming).await?);
            }
        }
        Ok(tickets)
    }

    /// Whether this folder has signed the last window's part of such a request.
    pub async fn has_withdrawn_all(&self, last: Window, name: RequestName) -> Result<bool, Error> {
        let naming = naming_of_floor(name, last);
        Ok(self.repeat(last.round, Some(naming)).await?.is_some())
    }

    /// Has nothing count that the party's former keys have signed in the open windows, whoever held them. Once that is
    /// saved, the party has a fresh quota there. There is no ticket if no former key has had a part in one.
    pub async fn disown(&self) -> Result<Vec<Ticket>, Error> {
        let open = self.calendar().await.open;
        let mut tickets = Vec::new();
        for round in open.round..self.first_round_of_key() {
            for window in self.open_windows(round).await {
                tickets.push(self.give_notice(window, Notice::Disowning, None).await?);
            }
        }
        Ok(tickets)
    }

    /// What stands for this name among the party's [tombstones](Self::tombstones). Every key of the party makes the
    /// same of it, and nobody else can test a guess.
    pub fn tombstone_of(&self, name: &str) -> Tombstone {
        let first = self.0.welcome.former_keys.first();
        let mut keys = self.0.former_keys.iter();
        let key = first.and_then(|first| keys.find(|it| *it.public() == first.key));
        let seed = key.unwrap_or(&self.0.key).expose_seed();
        let digest = Digest::of("tombstone", &(seed, name));
        std::array::from_fn(|index| digest.0[index])
    }

    /// Leaves these with the operators, for the party's other folders and for its backups. It needs no quota.
    pub async fn send_tombstones(
        &self,
        window: Window,
        tombstones: &[Tombstone],
    ) -> Result<Vec<Ticket>, Error> {
        let mut tickets = Vec::new();
        for some in tombstones.chunks(TOMBSTONES_MAX) {
            let notice = Notice::Tombstones(some.to_vec());
            tickets.push(self.give_notice(window, notice, None).await?);
        }
        Ok(tickets)
    }

    /// Asks a quorum for those that the party has sent in a round that has opened. Every saved one is among them.
    pub async fn tombstones(&self, round: u64) -> BTreeSet<Tombstone> {
        self.sharding(round).await;
        let read = |shard| self.0.own_sheets.at_operators(shard, BTreeSet::new());
        let sheets = join_all(self.shards_of_round(round).map(read)).await;
        let series = sheets.iter().flatten().map(|it| it.sheet.header.series());
        series.flat_map(|it| it.tombstones.clone()).collect()
    }

    async fn give_notice(
        &self,
        window: Window,
        notice: Notice,
        naming: Option<Naming>,
    ) -> Result<Ticket, Error> {
        let listing = self.listing(window.round, &[]);
        let (epoch, _) = self.unless_key_replaced(listing).await?;
        if self.is_key_replaced() {
            return Err(Error::KeyReplaced);
        }
        let content = Content::Notice(epoch, notice);
        // A notice has no input, so it needs no acceptance of the round's version.
        let client = self.under(window.round).await?;
        let mut tickets = client.sign_and_send(window, naming, content).await?;
        tickets.pop().ok_or(Error::Stopped)
    }

    /// By what this folder has. To have all that is saved, [take stock](Self::take_stock) and then
    /// [catch up](Self::catch_up).
    pub async fn counted(&self, window: Window) -> Result<Counted, Error> {
        let mut sheets = self.sheets(window.round).await?;
        let is_of_window = |it: &Progress| header_of(it).shard.window == window;
        let plan_of = |it: &Progress| header_of(it).series().plan.clone();
        // Two plans that know nothing of each other may each fill a cap, so only the highest is taken over.
        let is_live =
            |it: &Progress| has_receipts(it) || (is_on_its_way(it) && plan_of(it).is_some());
        let live = sheets.iter().filter(|it| is_of_window(it) && is_live(it));
        let replacement = self.replacement_by(live);
        sheets.retain(|it| {
            let places_standing_bids = plan_of(it).is_some() && !header_of(it).only_withdraws();
            let is_kept = || is_live(it) && !replacement.covers(&self.ranked(it));
            !is_of_window(it) || !places_standing_bids || is_kept()
        });
        Ok(Counted { sheets, window })
    }

    /// As [`Self::submit`], for bids that no person has asked for one by one. They replace all such bids of the party
    /// but the `counted` ones, hidden ones too. With no orders, that is all that it does.
    pub async fn submit_standing(
        &self,
        counted: &Counted,
        orders: Vec<Order>,
    ) -> Result<Vec<Ticket>, Error> {
        check_given_versions(orders.iter().map(|order| order.version))?;
        let content = self.draft_orders(counted.window, orders).await?;
        let submission = Submission {
            kept_serials: Some(counted.serials()),
            ..self.submission(counted.window, None, content)
        };
        let call = Call::Submit(Arc::new(submission));
        self.0.driver.call(call).await
    }

    /// Sets [`Progress::is_replaced`] among all the sheets of a round.
    pub(crate) fn mark_replaced(&self, sheets: &mut [Progress]) {
        let with_series = sheets
            .iter()
            .map(header_of)
            .filter(|it| it.series.is_some());
        for window in BTreeSet::from_iter(with_series.map(|it| it.shard.window)) {
            let is_of_window = |it: &Progress| header_of(it).shard.window == window;
            let saved = sheets
                .iter()
                .filter(|it| is_of_window(it) && has_receipts(it));
            let replacement = self.replacement_by(saved);
            for sheet in sheets.iter_mut().filter(|it| is_of_window(it)) {
                let ranked = self.ranked(sheet);
                sheet.is_replaced = replacement.covers(&ranked) || replacement.disowns(&ranked);
            }
        }
    }

    /// Whether a later key has disowned this one of a round's sheets.
    pub fn is_disowned(&self, sheet: &Progress, of_round: &[Progress]) -> bool {
        let shard = header_of(sheet).shard;
        let saved = (of_round.iter()).filter(|it| header_of(it).shard == shard && has_receipts(it));
        self.replacement_by(saved).disowns(&self.ranked(sheet))
    }

    fn replacement_by<'a>(&self, sheets: impl Iterator<Item = &'a Progress>) -> Replacement {
        let headers = Vec::from_iter(sheets.map(header_of).filter(|it| it.series.is_some()));
        Replacement::of(&headers, &self.0.welcome.former_keys, self.0.key.public())
    }

    fn ranked(&self, sheet: &Progress) -> Ranked {
        let former_keys = &self.0.welcome.former_keys;
        Ranked::of(header_of(sheet), former_keys, self.0.key.public())
    }
}
