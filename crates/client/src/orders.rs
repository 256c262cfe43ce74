//! Placing bids. [`Client::submit`] checks each order and runs the sender's program on it. The rest is up to
//! [`bidding`](crate::bidding).

mod guesses;

use crate::{
    Client, Error, Listing, RequestName, Ticket,
    bidding::{
        BidDraft, Call, Content, LIGHT_ORDERS, NameMark, Naming, Patience, Submission, Value,
        WindowKeys,
    },
    sheet::Subject,
};
use bulkhead_engine::Participant;
use bulkhead_host::Rng;
use bulkhead_primitives::{AuctionId, SecretKey, SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    bidder::{Interest, Reach},
    shards::Sharding,
    sheet::{Bid, Refusal},
    versions,
};
use futures::{FutureExt, future::join};
use rand::RngExt;
use serde_json::Value as Json;
use std::{pin::pin, sync::Arc, time::Duration};

/// So many orders go through the sender's program in one heavy task.
const ORDERS_A_TASK: usize = 2048;

/// It keeps others from testing guesses against a commitment.
type Nonce = [u8; 32];

/// A bid, an amendment or a withdrawal.
#[derive(Clone, PartialEq, Eq)]
pub struct Order {
    /// The auction's number in its round.
    pub auction: AuctionId,
    /// The input's index among the program's.
    pub input: u8,
    /// Which of the party's bids for this input it is. An amendment names the same slot again.
    pub slot: u8,
    /// `None` takes a version above any that this party can have used, which is always safe. A
    /// caller that gives versions answers for them: the same order again is a resend, and another
    /// under the same version is equivocation. It may be [`versions::RANGE`] at most, which is
    /// below all that any process chooses. An input that came with a posting has version 0.
    pub version: Option<u64>,
    /// `None` withdraws.
    pub value: Option<Json>,
}

/// What one call of [`Client::submit`] works with.
struct Setting {
    client: Client,
    window: Window,
    listing: Listing,
}

impl Client {
    /// A clone for one request, which has just come and is answered only once its sheets have their fates. If versions
    /// are reserved from now on, another process contests those sheets only by signing in the same place.
    ///
    /// [`Self::submit`] and [`Self::post`] do this by themselves. It is for a caller that first [takes stock](Self::take_stock).
    #[must_use]
    pub fn for_request(&self) -> Self {
        let first_call = self.1.unwrap_or_else(|| self.0.driver.next_call());
        Self(self.0.clone(), Some(first_call), self.2.clone(), self.3)
    }

    /// Fetches what it takes to bid in these auctions, so that a later [`Self::submit`] need not.
    /// False if some are not listed yet.
    pub async fn get_ready(&self, round: u64, auctions: &[AuctionId]) -> bool {
        if !auctions.is_empty() {
            self.0.journal.open(round);
        }
        let (epoch, listing) = self.listing(round, auctions).await;
        self.pad_keys(epoch, || self.shards_of_round(round).collect())
            .await;
        auctions.iter().all(|auction| listing.contains_key(auction))
    }

    /// Fetches all that it takes to sign in this window and to choose versions there. After it, a
    /// [`Self::submit`] for auctions that have been seen listed needs no operator, unless
    /// another process of the party has reserved versions since. Under a strict quota that holds for
    /// half of the quota, or for less if other processes have taken stock in this window before.
    pub async fn take_stock(&self, window: Window) {
        // This waits for the round to open.
        self.listing(window.round, &[]).await;
        let driver = &self.0.driver;
        let call = match self.strict_quota(window.round) {
            Some(quota) => Call::Stock(window, quota),
            None => Call::Range(window),
        };
        let (_, secured) = join(self.get_ready(window.round, &[]), driver.call(call)).await;
        // The disk has failed, which the next bid will tell.
        if secured.is_err() {
            return;
        }
        self.recover_round(window.round, Patience::Short).await;
        // A sheet that was taken back may have cost us the range.
        if !self.has_reserved(window) {
            driver.call(Call::Range(window)).await.ok();
        }
    }

    /// Fails as [`Self::submit`] would, if a strict quota has no room for these orders.
    pub async fn check_quota(&self, window: Window, orders: &[Order]) -> Result<(), Error> {
        let quota = self
            .strict_quota(window.round)
            .map_or(u64::MAX, |it| it.bids);
        let bids = orders.iter().filter(|it| it.value.is_some()).count() as u64;
        let spent = self.0.driver.look(move |it| it.spent_bids(window)).await?;
        // Withdrawals go whatever becomes of the bids beside them.
        if bids > quota.saturating_sub(spent) && bids == orders.len() as u64 {
            let complaint = |index| (index, Refusal::OverBidQuota(quota).to_string());
            return Err(Error::Orders((0..orders.len()).map(complaint).collect()));
        }
        Ok(())
    }

    /// Whether this process has reserved versions for the window, and has not had to give them up since.
    pub fn has_reserved(&self, window: Window) -> bool {
        self.0.driver.has_reserved(window)
    }

    /// How a round's work is divided. This waits for the round to open.
    pub async fn sharding(&self, round: u64) -> Sharding {
        let rule = self.rule_of(round).await;
        self.0.subscription.shards.sharding(&rule.program, round)
    }

    /// The shard that takes this party's sheets, reservations and appeals. It is a guess until the calendar
    /// shows that the round has opened.
    pub fn intake_shard(&self, window: Window) -> Shard {
        self.0
            .subscription
            .shards
            .sharding(self.program(), window.round)
            .intake_shard(self.party())
            .in_window(window)
    }

    /// This party's intake shard in each stage of a round.
    pub(crate) fn shards_of_round(&self, round: u64) -> impl Iterator<Item = Shard> {
        let deployment = self.0.welcome.deployment;
        (0..self.rules().of(round).stages).map(move |stage| {
            self.intake_shard(Window {
                deployment,
                round,
                stage,
            })
        })
    }

    /// Runs this party's own program on the orders, and encrypts and signs them in as few sheets as
    /// it can. If any order is bad, none is sent.
    pub async fn submit(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        self.submit_named(window, None, orders).await
    }

    /// As [`Self::submit`], but if this folder has had a request of this name in the round, nothing is
    /// signed and the tickets are that one's.
    pub async fn submit_named(
        &self,
        window: Window,
        name: Option<RequestName>,
        orders: Vec<Order>,
    ) -> Result<Vec<Ticket>, Error> {
        check_given_versions(orders.iter().map(|order| order.version))?;
        let naming = name.map(|name| Naming::new(name, window, subjects_of(&orders)));
        if let Some(tickets) = self.repeat(window.round, naming).await? {
            return Ok(tickets);
        }
        let client = self.for_request();
        let content = client.draft_orders(window, orders).await?;
        client.sign_and_send(window, naming, content).await
    }

    /// Gives a [submission](Self::submit) up after so long, with [`Error::Unanswered`]. It has then signed nothing.
    pub async fn unless_unanswered<T>(
        &self,
        patience: Duration,
        submission: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut submission = pin!(submission);
        // Many bids are signed on another thread, which would go on without its caller.
        let giving_up = async {
            self.0.host.sleep(patience).await;
            self.0.driver.borrow().await
        };
        let _unsigned = tokio::select! {
            biased;
            outcome = &mut submission => return outcome,
            driver = giving_up => driver?,
        };
        submission.now_or_never().unwrap_or(Err(Error::Unanswered))
    }

    /// As [`Self::submit`], but a party with a [`made_up_key`] may give any version that a workload has.
    pub async fn replay(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        // A real party's processes choose versions, and one above the ranges could outrank their later bids.
        if !is_made_up(&self.0.key) {
            return self.submit(window, orders).await;
        }
        let content = self.draft_orders(window, orders).await?;
        self.sign_and_send(window, None, content).await
    }

    pub(crate) async fn draft_orders(
        &self,
        window: Window,
        orders: Vec<Order>,
    ) -> Result<Content, Error> {
        let chooses = orders.iter().any(|order| order.version.is_none());
        let (keys, drafts) = self.draft_bids(window, orders, chooses).await?;
        Ok(Content::Bids(keys, drafts))
    }

    /// `chooses` is as for [`Self::window_keys`].
    pub(crate) async fn draft_bids(
        &self,
        window: Window,
        orders: Vec<Order>,
        chooses: bool,
    ) -> Result<(WindowKeys, Vec<BidDraft>), Error> {
        let listing = self.listing_for(window.round, &orders);
        let (epoch, listing) = self.unless_key_replaced(listing).await?;
        let keys = self.window_keys(window, epoch, chooses).await?;
        let client = self.clone();
        let setting = Arc::new(Setting {
            client,
            window,
            listing,
        });
        // This is most of the work, so it is done here, where calls can overlap.
        Ok((keys, setting.draft_all(orders).await?))
    }

    /// If the pad keys must be fetched, and we are to choose versions, a range is reserved meanwhile.
    pub(crate) async fn window_keys(
        &self,
        window: Window,
        epoch: SeedEpoch,
        chooses: bool,
    ) -> Result<WindowKeys, Error> {
        // Every sheet needs these keys, so no bid goes to a rule that its owner has not seen.
        self.unless_key_replaced(self.check_rule_of(window.round))
            .await??;
        if self.is_key_replaced() {
            return Err(Error::KeyReplaced);
        }
        let needs_both = chooses && self.kept_pad_keys(epoch).is_none();
        let reserving = async {
            if needs_both {
                self.0.driver.call(Call::Range(window)).await.ok();
            }
        };
        let fetching = self.pad_keys(epoch, || [self.intake_shard(window)].into());
        let (pad_keys, ()) = join(fetching, reserving).await;
        let pad_keys = pad_keys.ok_or(Error::Expired(window))?;
        Ok(WindowKeys {
            window,
            epoch,
            pad_keys,
        })
    }

    /// The listing of the window's round must have been fetched.
    pub(crate) async fn sign_and_send(
        &self,
        window: Window,
        naming: Option<Naming>,
        content: Content,
    ) -> Result<Vec<Ticket>, Error> {
        self.send(self.submission(window, naming, content)).await
    }

    pub(crate) async fn send(&self, submission: Submission) -> Result<Vec<Ticket>, Error> {
        let window = submission.window;
        let mut tickets = self
            .0
            .driver
            .call(Call::Submit(Arc::new(submission)))
            .await?;
        self.look_for_rivals(window.round, &mut tickets).await?;
        Ok(tickets)
    }

    pub(crate) fn submission(
        &self,
        window: Window,
        naming: Option<Naming>,
        content: Content,
    ) -> Submission {
        Submission {
            window,
            rule: self.2.rule.clone(),
            ceiling: self.ceiling(window.round),
            strict_quota: self.strict_quota(window.round),
            naming,
            lasting_name: None,
            basis: self.3,
            mark: naming.map(|it| NameMark::new(it, &self.0.key)),
            first_call: self.1,
            kept_serials: None,
            content,
        }
    }

    /// The round's epoch, and those of its auctions that it takes to check these orders.
    async fn listing_for(&self, round: u64, orders: &[Order]) -> (SeedEpoch, Listing) {
        let mut auctions: Vec<_> = orders.iter().map(|order| order.auction).collect();
        auctions.sort_unstable();
        auctions.dedup();
        let (epoch, mut listing) = self.listing(round, &auctions).await;

        let inputs = &self.program().form.inputs;
        let is_of_group = |order: &&Order| {
            let input = inputs.get(usize::from(order.input));
            input.is_some_and(|input| input.of_group) && listing.contains_key(&order.auction)
        };
        // Any earlier auction may be the first of the group. No later one can be, since a listing only grows.
        if let Some(last) = orders.iter().filter(is_of_group).map(|it| it.auction).max() {
            self.search(round, &Interest::All, last).await;
            listing.append(&mut self.known_auctions(round));
        }
        (epoch, listing)
    }
}

impl Setting {
    /// Runs the sender's program on each order, on many threads if there are many.
    async fn draft_all(self: &Arc<Self>, orders: Vec<Order>) -> Result<Vec<BidDraft>, Error> {
        let mut parts = Vec::new();
        if orders.len() <= LIGHT_ORDERS {
            parts.push(self.draft_some(orders));
        } else {
            let mut orders = orders.into_iter();
            let mut tasks = Vec::new();
            while orders.len() > 0 {
                let setting = self.clone();
                let some = orders.by_ref().take(ORDERS_A_TASK).collect();
                tasks.push(self.client.0.host.compute(move || setting.draft_some(some)));
            }
            for task in tasks {
                parts.push(task.await);
            }
        }
        all_or_complaints(parts.into_iter().flatten())
    }

    fn draft_some(&self, orders: Vec<Order>) -> Vec<Result<BidDraft, String>> {
        let mut random = self.client.0.host.rng();
        orders
            .iter()
            .map(|order| self.draft(order, || random.random()))
            .collect()
    }

    fn draft(&self, order: &Order, nonce: impl FnOnce() -> Nonce) -> Result<BidDraft, String> {
        let participant = self.participant(order)?;
        let Order {
            auction,
            input,
            slot,
            version,
            ..
        } = *order;
        let mut value = None;
        if let Some(json) = &order.value {
            let engine = self.client.engine();
            let outcome = engine.prepare(&participant, input.into(), slot, json, &nonce());
            value = Some(Value {
                prepared: outcome.map_err(|error| error.to_string())?,
                json: serde_json::to_string(json).map_err(|error| error.to_string())?,
            });
        }
        let bid = Bid {
            auction,
            input,
            slot,
            version: version.unwrap_or(0),
            withdrawn: value.is_none(),
        };
        Ok(BidDraft {
            bid,
            needs_version: version.is_none(),
            value,
        })
    }

    /// This party in the order's auction, or why it may not give that order.
    fn participant(&self, order: &Order) -> Result<Participant<'_>, String> {
        let auction = order.auction;
        let window = self.window;
        let party = self.client.party();
        let Some(parameters) = self.listing.get(&auction) else {
            // Operators forget the listing of a round that is over, so the auction may well have
            // been in it.
            if let Some(calendar) = self.client.known_calendar()
                && calendar.open > window
            {
                return Err(format!("round {} has closed for this input", window.round));
            }
            return Err(format!("round {} has no auction {auction}", window.round));
        };
        let inputs = &self.client.program().form.inputs;
        let Some(input) = inputs.get(usize::from(order.input)) else {
            return Err("the program has no such input".into());
        };
        // A round's first auction takes the inputs of the group from those who are not invited to it.
        if auction == 0 && !input.of_group && self.client.reach_of(window.round, 0) == Reach::Hidden
        {
            return Err("auction 0 is not offered to this party".into());
        }
        if input.stage != window.stage {
            return Err("this input belongs to another stage".into());
        }
        if !input.may_come_from(party, parameters) {
            return Err(format!(
                "this party may not give this input in auction {auction}"
            ));
        }
        if input.of_group {
            let known = self
                .listing
                .iter()
                .map(|(number, words)| (*number, &words[..]));
            let first = self
                .client
                .engine()
                .interface()
                .first_of_group(auction, parameters, known);
            if first != auction {
                return Err(format!(
                    "this input belongs to the group, and is sent to its first auction, {first}"
                ));
            }
        }
        if input.slots == 1 && order.slot != 0 {
            return Err("this input has only slot 0".into());
        }
        if u16::from(order.slot) >= input.slots {
            return Err(format!(
                "this input has only slots 0 to {}",
                input.slots - 1
            ));
        }
        Ok(Participant {
            window,
            auction,
            parameters,
            party,
        })
    }
}

/// Each order's slot, and whether it withdraws.
pub(crate) fn subjects_of(orders: &[Order]) -> impl Iterator<Item = (Subject, bool)> {
    orders.iter().map(|order| {
        let slot = Subject::Slot(order.auction, order.input, order.slot);
        (slot, order.value.is_none())
    })
}

/// A key for a party of a workload, which either gives all its versions or none. Its seed has two equal halves, as no
/// real party's has.
pub fn made_up_key(random: &mut Rng) -> SecretKey {
    let mut seed: [u8; 32] = random.random();
    seed.copy_within(..16, 16);
    SecretKey::from_seed(&seed)
}

pub(crate) fn is_made_up(key: &SecretKey) -> bool {
    let seed = key.expose_seed();
    seed[..16] == seed[16..]
}

/// Fails unless each version that a caller gives is below all that any process chooses.
pub(crate) fn check_given_versions(given: impl Iterator<Item = Option<u64>>) -> Result<(), Error> {
    let mut complaints = Vec::new();
    for (index, version) in given.enumerate() {
        // While its sheet was on the way or hidden, a later process could not know to go above it.
        if version > Some(versions::RANGE) {
            let reason = format!("a given version may be {} at most", versions::RANGE);
            complaints.push((index, reason));
        }
    }
    if !complaints.is_empty() {
        return Err(Error::Orders(complaints));
    }
    Ok(())
}

/// What each order has come to, or else what is wrong with each bad one.
pub(crate) fn all_or_complaints<T>(
    outcomes: impl Iterator<Item = Result<T, String>>,
) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    let mut complaints = Vec::new();
    for (index, outcome) in outcomes.enumerate() {
        match outcome {
            Ok(one) => all.push(one),
            Err(reason) => complaints.push((index, reason)),
        }
    }
    if !complaints.is_empty() {
        return Err(Error::Orders(complaints));
    }
    Ok(all)
}
