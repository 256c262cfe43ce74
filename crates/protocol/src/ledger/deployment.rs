//! One deployed program: its bidders, its auctions, and how far its windows have come.

mod circuits;
mod cut_rounds;
mod refounding;
mod rescheduling;
mod resuming;
mod retirement;
mod versions;

pub use refounding::{CarriedDeployment, CarriedLedger, CarriedParty};

use super::{
    Admission, LISTED_TOO_FAR_AHEAD, Members, Registrar, Rejection, UNUSABLE_NETWORK, loads::Loads,
    networks::AllNetworks, require, require_now, state_keys::StateKeys, suspensions::Suspensions,
};
use crate::{
    circuits::{Circuits, CircuitsSerial},
    close::{MoveClose, Moves},
    limits::{Capacity, QuotaChoice},
    motion::{Program, Schedule, Serials},
    parameters::Parameters,
    party_seal::PartySeals,
    schedules::Schedules,
    seal::{Seal, median_clock},
    shards::ShardPlan,
    stock::{Continuation, Continuations},
};
use bulkhead_mpc_core::StockCursor;
use bulkhead_primitives::{
    AuctionId, Committee, DeploymentId, OperatorId, Party, PublicKey, SeedEpoch, Shard, Signed,
    Time, Window,
};
use circuits::CircuitsByRound;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use versions::Versions;

/// The next round takes bids while this one closes, so nobody waits for the log in between.
pub const OPEN_ROUNDS: u64 = 2;
/// Of itself a worker closes no window until it has stored the record of the one this many rounds
/// before. So memory stays flat however slow the clearing is, and the log alone shows that older
/// windows will never be computed again.
pub const BACKLOG_ROUNDS: u64 = 3;
/// How many agreed rounds a copy of the ledger keeps, for whoever is still computing or reading
/// them.
pub const REMEMBERED_ROUNDS: u64 = 4;
/// The rounds that are not open yet may list so many times the auctions that one shard has room for.
/// A listing alone takes under a hundredth of the memory that the capacity charges for an auction.
const LISTED_AHEAD_FACTOR: u64 = 32;
const _: () = assert!(REMEMBERED_ROUNDS > BACKLOG_ROUNDS);

/// Clones share what is large and seldom changes, so that a worker can copy its ledger for each
/// entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment {
    pub id: DeploymentId,
    /// The latest version of the rule. A round runs [its own](Self::program_of).
    pub program: Program,
    versions: Versions,
    pub schedules: Schedules,
    pub(super) serials: Serials,
    circuits: CircuitsByRound,
    auction_bids_max: u64,
    /// See [`Change::Expect`](crate::motion::Change::Expect).
    pub expected_bids: u32,
    moves: Moves,
    pub(super) shard_plan: ShardPlan,
    pub(super) capacity: Capacity,
    /// For each round that was open when the capacity became too small for its quotas, the last
    /// one that they fitted. Each round that was in the backlog then counts as too large.
    pub(super) former_capacities: BTreeMap<u64, Capacity>,
    pub(super) admissions: Members,
    pub(super) registrar: Registrar,
    pub(super) role_limits: BTreeMap<u8, QuotaChoice>,
    pub(super) listings: BTreeMap<u64, Arc<Vec<Parameters>>>,
    /// For each round, the first auction of each group, by the group's key.
    groups: BTreeMap<u64, Arc<BTreeMap<Vec<u64>, AuctionId>>>,
    pub(super) loads: Loads,
    pub(super) state_keys: Arc<StateKeys>,
    seals: BTreeMap<Shard, Vec<Signed<Seal>>>,
    pub(super) party_seals: BTreeMap<Shard, Arc<BTreeMap<Party, Arc<PartySeals>>>>,
    continuations: BTreeMap<Shard, Continuations>,
    /// For each shard's index, the latest window whose voucher is in the log.
    vouched: BTreeMap<u16, Window>,
    /// The epoch of the rounds from each of these on.
    epochs: BTreeMap<u64, SeedEpoch>,
    first_remembered: Window,
    first_open: Window,
    first_future_round: u64,
    first_since_disaster: Window,
    /// For each operator, the first round that was not open when it last replaced a node's folder.
    replaced_before: BTreeMap<OperatorId, u64>,
    last_round: Option<u64>,
    refounded: Option<refounding::Refounded>,
    pub(super) networks: AllNetworks,
    pub(super) suspensions: Suspensions,
}

/// How far a window has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WindowState {
    /// Its epoch is not fixed, so it takes no bids.
    Future,
    Open,
    /// Every shard is full, and so are those of every window before it. Only now are its inputs
    /// final, and may anything be computed on them.
    Agreed,
    /// Agreed, and dropped from this copy of the ledger.
    Forgotten,
}

impl Deployment {
    pub(super) fn new(
        id: DeploymentId,
        program: Program,
        schedule: Schedule,
        epoch: SeedEpoch,
    ) -> Self {
        Self {
            id,
            shard_plan: ShardPlan::default(),
            capacity: program.capacity,
            former_capacities: BTreeMap::new(),
            circuits: CircuitsByRound::new(program.first_circuits),
            auction_bids_max: program.max_auction_bids.unwrap_or(u64::MAX),
            expected_bids: 0,
            admissions: Members::new(program.shards),
            versions: Versions::new(&program),
            program,
            schedules: schedule.into(),
            registrar: Registrar::default(),
            role_limits: BTreeMap::new(),
            serials: Serials::default(),
            moves: Moves::default(),
            listings: BTreeMap::new(),
            groups: BTreeMap::new(),
            loads: Loads::default(),
            state_keys: Arc::default(),
            seals: BTreeMap::new(),
            party_seals: BTreeMap::new(),
            continuations: BTreeMap::new(),
            vouched: BTreeMap::new(),
            epochs: BTreeMap::from([(0, epoch)]),
            first_remembered: Window::first(id),
            first_open: Window::first(id),
            first_future_round: OPEN_ROUNDS,
            first_since_disaster: Window::first(id),
            replaced_before: BTreeMap::new(),
            last_round: None,
            refounded: None,
            networks: AllNetworks::default(),
            suspensions: Suspensions::default(),
        }
    }

    pub(super) fn expect(&mut self, bids: u32) {
        self.expected_bids = bids;
        self.serials.limits += 1;
    }

    /// Whether a log of so many entries could have left its sizes and counts as they are.
    pub(super) fn is_possible_at(&self, height: u64) -> bool {
        let is_ours = |window: Window| window.deployment == self.id && self.has_stage(window);
        let counts = [
            self.first_open.round,
            self.serials.schedule,
            self.serials.limits,
        ];
        if counts.into_iter().any(|count| count > height) {
            return false;
        }
        let horizon = self.first_open.round.max(1)..=self.first_open.round + OPEN_ROUNDS;
        self.are_versions_possible()
            && self.program.shards > 0
            && self.shard_plan.is_possible()
            && is_ours(self.first_remembered)
            && is_ours(self.first_open)
            && self.first_remembered <= self.first_open
            && horizon.contains(&self.first_future_round)
            && self.admissions.iter().all(|(_, it)| it.has_a_quota())
            && self.state_keys.is_possible()
            && self.are_loads_possible()
    }

    pub fn stand(&self, window: Window) -> WindowState {
        if window < self.first_remembered {
            WindowState::Forgotten
        } else if window < self.first_open {
            WindowState::Agreed
        } else if window.round < self.first_future_round {
            WindowState::Open
        } else {
            WindowState::Future
        }
    }

    /// The earliest window that this copy of the ledger has not forgotten.
    pub fn first_remembered(&self) -> Window {
        self.first_remembered
    }

    /// The earliest window that is not agreed.
    pub fn first_open(&self) -> Window {
        self.first_open
    }

    /// The log shows that t + 1 operators have stored every shard's record of all windows before
    /// this one. Only one of them need be honest, since a worker that is behind closes all the same
    /// once t + 1 peers have.
    ///
    /// A later window may have to be computed again even if it is published, since results are
    /// published before they are on any disk. All that it is computed from must be kept until then.
    pub fn first_in_backlog(&self) -> Window {
        Window {
            deployment: self.id,
            round: self.first_open.round.saturating_sub(BACKLOG_ROUNDS),
            stage: 0,
        }
    }

    pub fn first_future_round(&self) -> u64 {
        self.first_future_round
    }

    /// Whether the operator has replaced a node's folder since a round opened that is still open.
    /// The old node may run on, cut off, and have that round's bids taken by an old ledger.
    pub fn is_open_to_replaced_node(&self, operator: OperatorId) -> bool {
        let replaced_before = self.replaced_before.get(&operator);
        replaced_before.is_some_and(|round| self.first_open.round < *round)
    }

    pub(super) fn note_replacement(&mut self, operator: OperatorId) {
        self.replaced_before
            .insert(operator, self.first_future_round);
    }

    /// Every window that is agreed or open, in order.
    pub fn windows(&self) -> impl Iterator<Item = Window> {
        std::iter::successors(Some(self.first_remembered), |window| {
            Some(self.after(*window))
        })
        .take_while(|window| window.round < self.first_future_round)
    }

    pub fn after(&self, window: Window) -> Window {
        window.next(self.rules())
    }

    /// When a window that is not agreed closes: by the schedule, or later after an outage.
    pub fn close_of(&self, window: Window) -> Time {
        self.moves.close_of(&self.schedules, window, self.rules())
    }

    /// Whether an outage has put off the close of some window that is not agreed.
    pub fn has_moved_close(&self) -> bool {
        let stages = self.rules();
        let mut open = self.windows().filter(|window| *window >= self.first_open);
        open.any(|window| self.close_of(window) != self.schedules.close_of(window, stages))
    }

    /// That of the earliest open round.
    pub fn schedule(&self) -> Schedule {
        self.schedules.of(self.first_open.round)
    }

    pub fn serials(&self) -> Serials {
        self.serials
    }

    pub fn moves(&self) -> &Moves {
        &self.moves
    }

    /// Final for any round that is not in the future.
    pub fn epoch_of(&self, round: u64) -> SeedEpoch {
        self.epochs
            .range(..=round)
            .next_back()
            .map_or(0, |(_, epoch)| *epoch)
    }

    /// The epochs of this round and of all later ones that have opened.
    pub fn epochs_from(&self, round: u64) -> impl Iterator<Item = SeedEpoch> {
        let later = self.epochs.range(round..).map(|(_, epoch)| *epoch);
        later.chain([self.epoch_of(round)])
    }

    /// The latest. A window is computed under [those of its round](Self::circuits_of).
    pub fn circuits(&self) -> Circuits {
        self.circuits.latest
    }

    /// The most bids that one input may have in one auction, under the present circuits.
    pub fn auction_bids_max(&self) -> u64 {
        self.auction_bids_max
    }

    pub fn admission(&self, party: Party) -> Option<&Admission> {
        self.admissions.get(party)
    }

    /// Every party that has ever been admitted.
    pub fn admissions(&self) -> &Members {
        &self.admissions
    }

    pub fn party_with_key(&self, key: &PublicKey) -> Option<Party> {
        self.admissions.with_key(key)
    }

    /// Each auction's parameters. The list only grows, and not while the round has a seal.
    pub fn auctions(&self, round: u64) -> &[Parameters] {
        self.listings
            .get(&round)
            .map_or(&[], |listing| listing.as_slice())
    }

    /// Whether an auction is listed, and no earlier one is in its group.
    ///
    /// A sheet may ask this of every auction, before its signature or its quota is checked. So it
    /// must not search the listing.
    pub fn is_first_of_group(&self, round: u64, auction: AuctionId) -> bool {
        self.first_of_group(round, auction) == Some(auction)
    }

    /// `None` if the auction is not listed, or the program has no groups.
    pub fn first_of_group(&self, round: u64, auction: AuctionId) -> Option<AuctionId> {
        let parameters = self.auctions(round).get(auction as usize)?;
        let key = self.program_of(round).form.group_of(parameters)?;
        self.groups.get(&round)?.get(&key).copied()
    }

    /// How many auctions a round may list. They fall into the shards in turn.
    pub fn auctions_max(&self, round: u64) -> u64 {
        self.capacity_of_version(round)
            .auctions
            .saturating_mul(self.sharding(round).even_parts().into())
    }

    /// How many auctions a round lists. For one that is not open yet, the most that any such lists.
    pub fn most_auctions(&self, round: u64) -> u64 {
        if round < self.first_future_round {
            return self.auctions(round).len() as u64;
        }
        let ahead = self.listings.range(self.first_future_round..);
        let lengths = ahead.map(|(_, listing)| listing.len() as u64);
        lengths.max().unwrap_or(0)
    }

    /// How many auctions the rounds that are not open yet have together.
    pub fn listed_ahead(&self) -> u64 {
        let ahead = self.listings.range(self.first_future_round..);
        ahead.map(|(_, listing)| listing.len() as u64).sum()
    }

    /// How many they may have under a capacity. That is two full rounds at least, however many
    /// shards there are.
    pub fn listed_ahead_max(&self, capacity: Capacity) -> u64 {
        let factor = LISTED_AHEAD_FACTOR.max(2 * u64::from(self.next_sharding().count()));
        capacity.auctions.saturating_mul(factor)
    }

    /// When the last shard of an agreed window closed, by the operators' clocks. `None` once the window is forgotten.
    pub fn closed_at(&self, window: Window) -> Option<Time> {
        if self.stand(window) != WindowState::Agreed {
            return None;
        }
        let shards = self.sharding(window.round).shards_of(window);
        shards.map(|it| median_clock(self.seals(it))).max()?
    }

    pub fn seals(&self, shard: Shard) -> &[Signed<Seal>] {
        self.seals.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Whether any of the window's shards has a seal.
    fn has_seal(&self, window: Window) -> bool {
        let next_seal = self.seals.range(window.shard(0)..).next();
        next_seal.is_some_and(|(shard, _)| shard.window == window)
    }

    /// Where a shard takes its first triples under this serial. It may change once while the window
    /// is open, and is final when the window is agreed. `None` if the window is forgotten.
    pub fn stock_cursor(&self, shard: Shard, serial: CircuitsSerial) -> Option<StockCursor> {
        if self.stand(shard.window) == WindowState::Forgotten {
            return None;
        }
        let logged = self.continuations.get(&shard);
        match logged.and_then(|logged| logged.confirmed.as_ref()) {
            Some(confirmed) if confirmed.serial == serial => Some(confirmed.cursor.clone()),
            _ => Some(StockCursor::founding(shard.window)),
        }
    }

    pub fn is_revoked(&self, party: Party) -> bool {
        let admission = self.admission(party);
        admission.is_some_and(|it| it.until_round.is_some())
    }

    pub(super) fn revoke(&mut self, party: Party) {
        self.admissions.amend(party, |admission| {
            admission.until_round.get_or_insert(self.first_future_round);
        });
    }

    pub(super) fn allows_listing(
        &self,
        round: u64,
        first: AuctionId,
        parameters: &[Vec<u64>],
    ) -> Result<(), Rejection> {
        let start = Window {
            deployment: self.id,
            round,
            stage: 0,
        };
        require(start >= self.first_open, "the round has closed")?;
        require(
            self.last_round().is_none_or(|last| round <= last),
            "the deployment is retired before that round",
        )?;
        let fit = |words: &Vec<u64>| words.len() == self.program_of(round).form.parameters;
        require(
            parameters.iter().all(fit),
            "an auction has the wrong number of parameters",
        )?;
        // Some bidders can bid no more. But a move may yet delete the seals.
        require_now(!self.has_seal(start), "the round is closing")?;
        let auctions = u64::from(first) + parameters.len() as u64;
        require_now(
            auctions <= self.auctions_max(round),
            "the round would have more auctions than the capacity",
        )?;
        if !self.has_loads_for(round) {
            let promised = self.postings_promised_for(round);
            require_now(
                auctions.saturating_add(promised) <= self.auctions_max(round),
                "the rest of the round's capacity is kept for the quotas of postings",
            )?;
        }
        match self.auctions(round).len().cmp(&(first as usize)) {
            std::cmp::Ordering::Less => Err(Rejection::OutOfTurn),
            std::cmp::Ordering::Equal => {
                // Nothing unlists an auction, so a round that is open must not need this room.
                require_now(
                    round < self.first_future_round
                        || self.listed_ahead() + parameters.len() as u64
                            <= self.listed_ahead_max(self.capacity),
                    LISTED_TOO_FAR_AHEAD,
                )?;
                let bounds = self.bounds_of(auctions, round, &[]);
                self.has_room_to_clear(self.capacity_of_version(round), round, &bounds)?;
                self.allows_state_keys(round, parameters)
            }
            std::cmp::Ordering::Greater => {
                Err(Rejection::Invalid("those auctions are listed already"))
            }
        }
    }

    pub(super) fn list(&mut self, round: u64, parameters: &[impl AsRef<[u64]>]) {
        self.register_state_keys(round, parameters);
        let first_added = self.auctions(round).len() as AuctionId;
        for (auction, words) in (first_added..).zip(parameters) {
            if let Some(key) = self.program_of(round).form.group_of(words.as_ref()) {
                let groups = Arc::make_mut(self.groups.entry(round).or_default());
                groups.entry(key).or_insert(auction);
            }
        }
        let added = parameters.iter().map(|it| Parameters::from(it.as_ref()));
        Arc::make_mut(self.listings.entry(round).or_default()).extend(added);
    }

    /// A serial must never stand for two sets of circuits, so it only ever rises.
    pub(super) fn allows_circuits(
        &self,
        circuits: &Circuits,
        auction_bids_max: Option<u64>,
    ) -> Result<(), Rejection> {
        require(circuits.network.is_usable(), UNUSABLE_NETWORK)?;
        require(
            circuits.serial > self.circuits().serial,
            "the deployment has moved to other circuits since",
        )?;
        if *circuits != self.circuits().next(circuits.hash, circuits.network) {
            return Err(Rejection::OutOfTurn);
        }
        // The ledger cannot price an auction, and the old bound holds only on the old network. A
        // rehearsal has no quotas to bound.
        let needs_bound = circuits.network != self.circuits().network
            && self.program.max_auction_bids.is_some()
            && self.capacity() != Capacity::UNLIMITED;
        require_now(
            auction_bids_max.is_some() || !needs_bound,
            "a move to another network must name the most bids that one auction may have there",
        )?;
        let largest_auction = self.bounds(self.first_future_round, &[]).largest_auction;
        require_now(
            auction_bids_max.is_none_or(|most| largest_auction <= most),
            "with the parties' slots, one auction could exceed the deployment's budget on that network",
        )
    }

    pub(super) fn move_circuits(&mut self, circuits: Circuits, auction_bids_max: Option<u64>) {
        self.circuits.move_all_rounds(circuits);
        if let Some(most) = auction_bids_max {
            // The prices in memory and on disk rest on the program's own bound.
            self.auction_bids_max = most.min(self.program.max_auction_bids.unwrap_or(u64::MAX));
        }
    }

    pub(super) fn allows_move(
        &self,
        wanted: &MoveClose,
        committee: Committee,
    ) -> Result<(), Rejection> {
        let window = wanted.shard.window;
        require(self.has_shard(wanted.shard), "there is no such shard")?;
        require(
            self.stand(window) == WindowState::Open,
            "the window is not open",
        )?;
        // Five operators have closed before one seal gets in, so that shard has had its rush.
        require(
            self.seals(wanted.shard).is_empty(),
            "the shard has been sealed",
        )?;
        let close = self.close_of(window);
        if !wanted.is_sufficient(close, self.moves.count(window), committee) {
            return Err(Rejection::Unsigned);
        }
        require(
            wanted.new_close() > close,
            "a close can only move to a later time",
        )
    }

    pub(super) fn move_close(&mut self, wanted: &MoveClose) {
        let window = wanted.shard.window;
        self.moves.add(window, wanted.new_close(), wanted.cause());
        // Their signers will give receipts again. Party seals stay, since a revoked party gets none.
        self.seals.retain(|shard, _| shard.window < window);
    }

    pub(super) fn allows_seal(&self, seal: &Signed<Seal>, quorum: usize) -> Result<(), Rejection> {
        let Seal { shard, moves, .. } = seal.statement;
        require(self.has_shard(shard), "there is no such shard")?;
        let seals = self.seals(shard);
        // The first quorum of different signers makes the agreed set, and no later seal may add to
        // it.
        let is_wanted =
            seals.len() < quorum && seals.iter().all(|logged| logged.signer != seal.signer);
        match self.stand(shard.window) {
            WindowState::Future => return Err(Rejection::OutOfTurn),
            WindowState::Open if is_wanted => {}
            _ => return Err(Rejection::Repeated),
        }
        // A move that this shard asks for in the previous window would put this one off too.
        if let Some(previous) = shard.window.previous(self.rules())
            && self.stand(previous) == WindowState::Open
            && self.seals(previous.shard(shard.index)).is_empty()
        {
            return Err(Rejection::OutOfTurn);
        }
        // The first seal ends the round's listing, and the loads that are due must be in it.
        if !self.has_loads_for(shard.window.round) {
            return Err(Rejection::OutOfTurn);
        }
        if self.awaits_ended_shards(shard.window.round) {
            return Err(Rejection::OutOfTurn);
        }
        // Since a move, the signer may have given receipts for sheets that are not under this seal.
        if moves != self.moves.count(shard.window) {
            return Err(Rejection::Superseded);
        }
        Ok(())
    }

    pub(super) fn add_seal(&mut self, seal: Signed<Seal>, quorum: usize, epoch: SeedEpoch) {
        self.seals
            .entry(seal.statement.shard)
            .or_default()
            .push(seal);
        // A window is agreed only when all its shards are full. Otherwise one shard's results
        // could guide a bid in another.
        while self
            .sharding(self.first_open.round)
            .shards_of(self.first_open)
            .all(|shard| self.seals(shard).len() == quorum)
        {
            self.first_open = self.after(self.first_open);
            self.forget_keys_of_dropped_state();
        }
        self.moves
            .drop_spent(&self.schedules, self.first_open, &self.versions.plan);
        let horizon = self.horizon();
        if horizon > self.first_future_round {
            // New seeds apply only to rounds that open now. Bidders have used the open rounds'
            // pads.
            if epoch != self.epoch_of(self.first_future_round) {
                self.epochs.insert(self.first_future_round, epoch);
            }
            self.first_future_round = horizon;
        }
    }

    /// The log takes a shard's vouchers in order, so keys that leak later cannot add one for the
    /// past.
    pub fn takes_voucher_of(&self, shard: Shard) -> bool {
        self.vouched.get(&shard.index) < Some(&shard.window)
    }

    pub(super) fn add_voucher_of(&mut self, shard: Shard) {
        self.vouched.insert(shard.index, shard.window);
    }

    pub(super) fn allows_continuation(&self, vote: &Signed<Continuation>) -> Result<(), Rejection> {
        let Continuation { shard, cursor, .. } = &vote.statement;
        require(self.has_shard(*shard), "there is no such shard")?;
        // An agreed window may have used its masks already, and a later one's predecessor has not
        // been computed.
        if shard.window != self.first_open || self.stand(shard.window) != WindowState::Open {
            return Err(Rejection::OutOfTurn);
        }
        let is_same_epoch =
            self.epoch_of(cursor.founder.round) == self.epoch_of(shard.window.round);
        require(is_same_epoch, "a stock ends with its epoch")?;
        match self.continuations.get(shard) {
            Some(logged) if !logged.takes_vote_of(vote.signer) => Err(Rejection::Repeated),
            _ => Ok(()),
        }
    }

    pub(super) fn add_continuation(&mut self, vote: &Signed<Continuation>, votes_needed: usize) {
        self.continuations
            .entry(vote.statement.shard)
            .or_default()
            .add(vote, votes_needed);
    }

    pub(super) fn forget_before(&mut self, window: Window) {
        self.first_remembered = window.clamp(self.first_remembered, self.first_open);
        self.seals = self.seals.split_off(&self.first_remembered.shard(0));
        self.party_seals = self.party_seals.split_off(&self.first_remembered.shard(0));
        self.continuations = self
            .continuations
            .split_off(&self.first_remembered.shard(0));
        self.listings = self.listings.split_off(&self.first_remembered.round);
        self.groups = self.groups.split_off(&self.first_remembered.round);
        self.loads.forget_before(self.first_remembered.round);
        self.networks.forget_before(self.first_remembered);
        self.suspensions.forget_before(self.first_remembered);
    }
}
