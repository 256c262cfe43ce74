//! One deployed program: its bidders, its auctions, and how far its windows have come.

pub mod circuits;
pub mod cut_rounds;
pub mod refounding;

use super::{
    Admission, LISTED_TOO_FAR_AHEAD, Members, Registrar, Rejection, UNUSABLE_NETWORK,
    postings::Postings, require, require_now, state_keys::StateKeys,
};
use crate::twelve::protocol::{
    circuits::Circuits,
    close::{MoveClose, Moves},
    limits::Capacity,
    motion::{Program, Schedule, Serials, Successor},
    party_seal::PartySeals,
    seal::Seal,
    shards::ShardPlan,
    stock::{Continuation, Continuations},
};
use bulkhead_primitives::{
    AuctionId, Committee, DeploymentId, OperatorId, Party, PublicKey, SeedEpoch, Shard, Signed,
    Time, Window,
};
use circuits::CircuitsByRound;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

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
    pub program: Program,
    pub schedule: Schedule,
    pub serials: Serials,
    pub circuits: CircuitsByRound,
    pub auction_bids_max: u64,
    pub moves: Moves,
    pub shard_plan: ShardPlan,
    pub capacity: Capacity,
    /// For each round that was open when the capacity became too small for its quotas, the last
    /// one that they fitted. Each round that was in the backlog then counts as too large.
    pub former_capacities: BTreeMap<u64, Capacity>,
    pub admissions: Members,
    pub registrar: Registrar,
    pub listings: BTreeMap<u64, Arc<Vec<Vec<u64>>>>,
    /// For each round, the first auction of each group, by the group's key.
    pub groups: BTreeMap<u64, Arc<BTreeMap<Vec<u64>, AuctionId>>>,
    pub postings: Postings,
    pub state_keys: Arc<StateKeys>,
    pub seals: BTreeMap<Shard, Vec<Signed<Seal>>>,
    pub party_seals: BTreeMap<Shard, Arc<BTreeMap<Party, Arc<PartySeals>>>>,
    pub continuations: BTreeMap<Shard, Continuations>,
    /// For each shard's index, the latest window whose voucher is in the log.
    pub vouched: BTreeMap<u16, Window>,
    /// The epoch of the rounds from each of these on.
    pub epochs: BTreeMap<u64, SeedEpoch>,
    pub first_remembered: Window,
    pub first_open: Window,
    pub first_future_round: u64,
    /// For each operator, the first round that was not open when it last replaced a node's folder.
    pub replaced_before: BTreeMap<OperatorId, u64>,
    pub retired: bool,
    pub successor: Option<Successor>,
    pub refounded: Option<refounding::Refounded>,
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
    pub fn new(id: DeploymentId, program: Program, schedule: Schedule, epoch: SeedEpoch) -> Self {
        Self {
            id,
            shard_plan: ShardPlan::default(),
            capacity: program.capacity,
            former_capacities: BTreeMap::new(),
            circuits: CircuitsByRound::new(program.first_circuits),
            auction_bids_max: program.max_auction_bids.unwrap_or(u64::MAX),
            admissions: Members::new(&program),
            program,
            schedule,
            registrar: Registrar::default(),
            serials: Serials::default(),
            moves: Moves::default(),
            listings: BTreeMap::new(),
            groups: BTreeMap::new(),
            postings: Postings::default(),
            state_keys: Arc::default(),
            seals: BTreeMap::new(),
            party_seals: BTreeMap::new(),
            continuations: BTreeMap::new(),
            vouched: BTreeMap::new(),
            epochs: BTreeMap::from([(0, epoch)]),
            first_remembered: Window::first(id),
            first_open: Window::first(id),
            first_future_round: OPEN_ROUNDS,
            replaced_before: BTreeMap::new(),
            retired: false,
            successor: None,
            refounded: None,
        }
    }

    pub fn is_possible_at(&self, height: u64) -> bool {
        let stages = self.program.form.stages;
        let is_ours = |window: Window| window.deployment == self.id && window.stage < stages;
        let counts = [
            self.first_open.round,
            self.serials.schedule,
            self.serials.limits,
        ];
        if counts.into_iter().any(|count| count > height) {
            return false;
        }
        let horizon = self.first_open.round.max(1)..=self.first_open.round + OPEN_ROUNDS;
        self.program.shards > 0
            && self.shard_plan.is_possible()
            && is_ours(self.first_remembered)
            && is_ours(self.first_open)
            && self.first_remembered <= self.first_open
            && horizon.contains(&self.first_future_round)
            && self.admissions.iter().all(|(_, it)| it.has_a_quota())
            && self.state_keys.is_possible()
            && self.are_postings_possible()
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

    pub fn first_remembered(&self) -> Window {
        self.first_remembered
    }

    pub fn first_open(&self) -> Window {
        self.first_open
    }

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

    pub fn note_replacement(&mut self, operator: OperatorId) {
        self.replaced_before
            .insert(operator, self.first_future_round);
    }

    pub fn last_round(&self) -> Option<u64> {
        if self.retired {
            Some(self.first_future_round - 1)
        } else {
            None
        }
    }

    pub fn has_ended(&self) -> bool {
        self.retired && self.first_open.round >= self.first_future_round
    }

    pub fn windows(&self) -> impl Iterator<Item = Window> {
        std::iter::successors(Some(self.first_remembered), |window| {
            Some(self.after(*window))
        })
        .take_while(|window| window.round < self.first_future_round)
    }

    pub fn after(&self, window: Window) -> Window {
        window.next(self.program.form.stages)
    }

    pub fn close_of(&self, window: Window) -> Time {
        self.moves
            .close_of(&self.schedule, window, self.program.form.stages)
    }

    pub fn serials(&self) -> Serials {
        self.serials
    }

    pub fn epoch_of(&self, round: u64) -> SeedEpoch {
        self.epochs
            .range(..=round)
            .next_back()
            .map_or(0, |(_, epoch)| *epoch)
    }

    pub fn circuits(&self) -> Circuits {
        self.circuits.latest
    }

    pub fn auction_bids_max(&self) -> u64 {
        self.auction_bids_max
    }

    pub fn admission(&self, party: Party) -> Option<&Admission> {
        self.admissions.get(party)
    }

    pub fn party_with_key(&self, key: &PublicKey) -> Option<Party> {
        self.admissions.with_key(key)
    }

    pub fn auctions(&self, round: u64) -> &[Vec<u64>] {
        self.listings
            .get(&round)
            .map_or(&[], |listing| listing.as_slice())
    }

    pub fn auctions_max(&self, round: u64) -> u64 {
        self.capacity
            .auctions
            .saturating_mul(self.sharding(round).even_parts().into())
    }

    pub fn most_auctions(&self, round: u64) -> u64 {
        if round < self.first_future_round {
            return self.auctions(round).len() as u64;
        }
        let ahead = self.listings.range(self.first_future_round..);
        let lengths = ahead.map(|(_, listing)| listing.len() as u64);
        lengths.max().unwrap_or(0)
    }

    pub fn listed_ahead(&self) -> u64 {
        let ahead = self.listings.range(self.first_future_round..);
        ahead.map(|(_, listing)| listing.len() as u64).sum()
    }

    pub fn listed_ahead_max(&self, capacity: Capacity) -> u64 {
        let factor = LISTED_AHEAD_FACTOR.max(2 * u64::from(self.next_sharding().count()));
        capacity.auctions.saturating_mul(factor)
    }

    pub fn seals(&self, shard: Shard) -> &[Signed<Seal>] {
        self.seals.get(&shard).map_or(&[], Vec::as_slice)
    }

    fn has_seal(&self, window: Window) -> bool {
        let next_seal = self.seals.range(window.shard(0)..).next();
        next_seal.is_some_and(|(shard, _)| shard.window == window)
    }

    pub fn revoke(&mut self, party: Party) {
        self.admissions.amend(party, |admission| {
            admission.until_round.get_or_insert(self.first_future_round);
        });
    }

    pub fn allows_listing(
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
        let fit = |words: &Vec<u64>| words.len() == self.program.form.parameters;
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
        if !self.has_postings_for(round) {
            let promised = self.postings_quota(round - 1);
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
                self.has_room_to_clear(self.capacity, &self.load_of(auctions, round, &[]))?;
                self.allows_state_keys(round, parameters)
            }
            std::cmp::Ordering::Greater => {
                Err(Rejection::Invalid("those auctions are listed already"))
            }
        }
    }

    pub fn list(&mut self, round: u64, parameters: &[Vec<u64>]) {
        self.register_state_keys(parameters);
        let first_added = self.auctions(round).len() as AuctionId;
        for (auction, words) in (first_added..).zip(parameters) {
            if let Some(key) = self.program.form.group_of(words) {
                let groups = Arc::make_mut(self.groups.entry(round).or_default());
                groups.entry(key).or_insert(auction);
            }
        }
        Arc::make_mut(self.listings.entry(round).or_default()).extend_from_slice(parameters);
    }

    pub fn allows_circuits(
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
        let largest_auction = self.load(self.first_future_round, &[]).largest_auction;
        require_now(
            auction_bids_max.is_none_or(|most| largest_auction <= most),
            "with the parties' slots, one auction could exceed the deployment's budget on that network",
        )
    }

    pub fn move_circuits(&mut self, circuits: Circuits, auction_bids_max: Option<u64>) {
        self.circuits.move_all_rounds(circuits);
        if let Some(most) = auction_bids_max {
            // The prices in memory and on disk rest on the program's own bound.
            self.auction_bids_max = most.min(self.program.max_auction_bids.unwrap_or(u64::MAX));
        }
    }

    pub fn retire(&mut self) {
        self.retired = true;
    }

    pub fn allows_schedule(&self, schedule: &Schedule) -> Result<(), Rejection> {
        for (shard, _) in self.seals.range(self.first_open.shard(0)..) {
            let new_close = schedule.close_of(shard.window, self.program.form.stages);
            require_now(
                new_close <= self.close_of(shard.window),
                "that would put off the close of a window that is being sealed; try again when it is agreed",
            )?;
        }
        Ok(())
    }

    pub fn reschedule(&mut self, schedule: Schedule) {
        self.schedule = schedule;
        self.serials.schedule += 1;
        self.moves.cancel();
        let mut first_unsealed = self.first_open;
        while self.has_seal(first_unsealed) {
            first_unsealed = self.after(first_unsealed);
        }
        self.moves.void_seals(first_unsealed);
    }

    pub fn allows_move(&self, wanted: &MoveClose, committee: Committee) -> Result<(), Rejection> {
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

    pub fn move_close(&mut self, wanted: &MoveClose) {
        let window = wanted.shard.window;
        self.moves.add(window, wanted.new_close(), wanted.cause());
        // Their signers will give receipts again. Party seals stay, since a revoked party gets none.
        self.seals.retain(|shard, _| shard.window < window);
    }

    pub fn allows_seal(&self, seal: &Signed<Seal>, quorum: usize) -> Result<(), Rejection> {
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
        if let Some(previous) = shard.window.previous(self.program.form.stages)
            && self.stand(previous) == WindowState::Open
            && self.seals(previous.shard(shard.index)).is_empty()
        {
            return Err(Rejection::OutOfTurn);
        }
        // The first seal ends the round's listing, and a saved posting must be in it.
        if !self.has_postings_for(shard.window.round) {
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

    pub fn add_seal(&mut self, seal: Signed<Seal>, quorum: usize, epoch: SeedEpoch) {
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
        }
        self.moves
            .drop_spent(&self.schedule, self.first_open, self.program.form.stages);
        let horizon = self.first_open.round + OPEN_ROUNDS;
        if horizon > self.first_future_round && !self.retired {
            // New seeds apply only to rounds that open now. Bidders have used the open rounds'
            // pads.
            if epoch != self.epoch_of(self.first_future_round) {
                self.epochs.insert(self.first_future_round, epoch);
            }
            self.first_future_round = horizon;
        }
    }

    pub fn takes_voucher_of(&self, shard: Shard) -> bool {
        self.vouched.get(&shard.index) < Some(&shard.window)
    }

    pub fn add_voucher_of(&mut self, shard: Shard) {
        self.vouched.insert(shard.index, shard.window);
    }

    pub fn allows_continuation(&self, vote: &Signed<Continuation>) -> Result<(), Rejection> {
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

    pub fn add_continuation(&mut self, vote: &Signed<Continuation>, votes_needed: usize) {
        self.continuations
            .entry(vote.statement.shard)
            .or_default()
            .add(vote, votes_needed);
    }

    pub fn forget_before(&mut self, window: Window) {
        self.first_remembered = window.clamp(self.first_remembered, self.first_open);
        self.seals = self.seals.split_off(&self.first_remembered.shard(0));
        self.party_seals = self.party_seals.split_off(&self.first_remembered.shard(0));
        self.continuations = self
            .continuations
            .split_off(&self.first_remembered.shard(0));
        self.listings = self.listings.split_off(&self.first_remembered.round);
        self.groups = self.groups.split_off(&self.first_remembered.round);
        self.postings.forget_before(self.first_remembered.round);
    }
}
