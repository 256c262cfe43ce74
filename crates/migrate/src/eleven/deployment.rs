//! The ledger's rules for one deployment. A log may hold entries that had no effect, and only the
//! rules of its own time tell which.

use super::{
    entries::{Capacity, Change, Motion, Program, Quota},
    moves::{MoveClose, Moves, OPEN_ROUNDS},
};
use crate::twelve::protocol::{
    circuits::{Circuits, Network},
    input_schema::SenderRole,
    motion::{Schedule, Serials},
    party_seal::PartySeal,
    seal::Seal,
};
use bulkhead_primitives::{
    DeploymentId, Digest, OperatorId, Party, PublicKey, Roster, SeedEpoch, Shard, Time, Window,
};
use std::collections::{BTreeMap, BTreeSet};

const LISTED_AHEAD_FACTOR: u64 = 32;
const PARTY_SEAL_SHEETS_MAX: u64 = 1 << 14;

pub struct Admission {
    pub key: PublicKey,
    pub quotas: Vec<(u64, Quota)>,
    pub since: Window,
    pub until_round: Option<u64>,
}

impl Admission {
    fn quota(&self, round: u64) -> Option<Quota> {
        let (_, quota) = self.quotas.iter().rfind(|(from, _)| *from <= round)?;
        self.until_round
            .is_none_or(|until| round < until)
            .then_some(*quota)
    }
}

pub struct Deployment {
    pub program: Program,
    pub schedule: Schedule,
    pub serials: Serials,
    pub circuits: Circuits,
    pub auction_bids_max: u64,
    pub capacity: Capacity,
    pub admissions: BTreeMap<Party, Admission>,
    pub listings: BTreeMap<u64, Vec<Vec<u64>>>,
    pub epochs: BTreeMap<u64, SeedEpoch>,
    pub first_open: Window,
    pub first_future_round: u64,
    pub is_retired: bool,
    /// By the shard's index.
    moves: Vec<Moves>,
    state_keys: BTreeSet<Vec<u64>>,
    /// The signers, in the windows that are open.
    seals: BTreeMap<Shard, BTreeSet<OperatorId>>,
    party_seals: BTreeMap<(Shard, Party), (BTreeSet<OperatorId>, BTreeSet<Digest>)>,
    quorum: usize,
}

pub fn is_usable(network: Network) -> bool {
    network.megabits_per_second > 0 && network.round_trip_micros <= 60_000_000
}

fn sum(numbers: impl Iterator<Item = u64>) -> u64 {
    numbers.fold(0, u64::saturating_add)
}

impl Deployment {
    pub fn new(
        id: DeploymentId,
        program: Program,
        schedule: Schedule,
        epoch: SeedEpoch,
        quorum: usize,
    ) -> Self {
        Self {
            schedule,
            serials: Serials::default(),
            circuits: program.first_circuits,
            auction_bids_max: program.max_auction_bids.unwrap_or(u64::MAX),
            capacity: program.capacity,
            admissions: BTreeMap::new(),
            listings: BTreeMap::new(),
            epochs: BTreeMap::from([(0, epoch)]),
            first_open: Window::first(id),
            first_future_round: OPEN_ROUNDS,
            is_retired: false,
            moves: (0..program.shards).map(|_| Moves::default()).collect(),
            state_keys: BTreeSet::new(),
            seals: BTreeMap::new(),
            party_seals: BTreeMap::new(),
            quorum,
            program,
        }
    }

    pub fn is_open(&self, Shard { window, index }: Shard) -> bool {
        window >= self.first_open
            && window.round < self.first_future_round
            && window.stage < self.program.form.stages
            && index < self.program.shards
    }

    pub fn agreed_windows(&self) -> impl Iterator<Item = Window> {
        let first = Window::first(self.first_open.deployment);
        std::iter::successors(Some(first), |it| Some(it.next(self.program.form.stages)))
            .take_while(|window| *window < self.first_open)
    }

    /// An open window that has a seal.
    pub fn closing(&self) -> Option<Window> {
        self.seals.keys().next().map(|shard| shard.window)
    }

    /// Whether a close under this count of moves is of an open shard, and no move has undone it.
    pub fn close_stands(&self, shard: Shard, moves: u64) -> bool {
        self.is_open(shard) && moves >= self.moves[usize::from(shard.index)].count(shard.window)
    }

    pub fn close_of(&self, shard: Shard) -> Time {
        self.moves[usize::from(shard.index)].close_of(
            &self.schedule,
            shard.window,
            self.program.form.stages,
        )
    }

    pub fn auctions(&self, round: u64) -> &[Vec<u64>] {
        self.listings.get(&round).map_or(&[], Vec::as_slice)
    }

    pub fn strikes(&self, shard: Shard, party: Party, sheet: &Digest) -> bool {
        let logged = self.party_seals.get(&(shard, party));
        logged.is_some_and(|(signers, sheets)| {
            signers.len() == self.quorum && !sheets.contains(sheet)
        })
    }

    pub fn spare_sheets(&self) -> u64 {
        let quotas = self.quotas(self.first_future_round, &[]);
        self.capacity
            .sheets
            .saturating_sub(sum(quotas.values().map(|it| it.sheets)))
    }

    fn seal_count(&self, shard: Shard) -> usize {
        self.seals.get(&shard).map_or(0, BTreeSet::len)
    }

    fn quotas(&self, round: u64, changes: &[(Party, Quota)]) -> BTreeMap<Party, Quota> {
        let admissions = self.admissions.iter();
        let present = admissions.filter_map(|(party, it)| Some((*party, it.quota(round)?)));
        present.chain(changes.iter().copied()).collect()
    }

    /// The length of the listing of each round that is not open yet.
    fn listed_ahead(&self) -> impl Iterator<Item = u64> {
        let ahead = self.listings.range(self.first_future_round..);
        ahead.map(|(_, listing)| listing.len() as u64)
    }

    fn has_room_ahead(&self, capacity: Capacity, added: u64) -> bool {
        let factor = LISTED_AHEAD_FACTOR.max(2 * u64::from(self.program.shards));
        sum(self.listed_ahead()) + added <= capacity.auctions.saturating_mul(factor)
    }

    fn auctions_in_a_shard(&self, round: u64) -> u64 {
        let listed = if round < self.first_future_round {
            self.auctions(round).len() as u64
        } else {
            self.listed_ahead().max().unwrap_or(0)
        };
        listed.div_ceil(self.program.shards.into())
    }

    fn sender_entries(&self, auctions: u64, quotas: &BTreeMap<Party, Quota>) -> u64 {
        let form = &self.program.form;
        let is_open_to = |role| {
            form.inputs
                .iter()
                .any(|it| it.senders.contains(&SenderRole::Role(role)))
        };
        let senders = quotas.iter().filter(|(party, _)| is_open_to(party.role));
        sum(senders.map(|(_, quota)| auctions.min(quota.bids.saturating_mul(form.stages.into()))))
    }

    fn largest_auction(&self, quotas: &BTreeMap<Party, Quota>) -> u64 {
        let mut largest = 0;
        for input in &self.program.form.inputs {
            let slots = |(_, quota): (_, &Quota)| u64::from(quota.slots.min(input.slots));
            let bids = input.senders.iter().map(|sender| match *sender {
                SenderRole::Role(role) => {
                    sum(quotas.iter().filter(|it| it.0.role == role).map(slots))
                }
                _ => quotas.iter().map(slots).max().unwrap_or(0),
            });
            largest = largest.max(sum(bids));
        }
        largest
    }

    fn fits(&self, capacity: Capacity, round: u64, changes: &[(Party, Quota)]) -> bool {
        let quotas = self.quotas(round, changes);
        sum(quotas.values().map(|it| it.bids)) <= capacity.bids
            && sum(quotas.values().map(|it| it.sheets)) <= capacity.sheets
            && self.sender_entries(self.auctions_in_a_shard(round), &quotas)
                <= capacity.sender_entries
            && self.largest_auction(&quotas) <= self.auction_bids_max
    }

    /// `None` if a key does not fit its type, or comes twice.
    fn state_keys_of<'a>(
        &self,
        auctions: impl Iterator<Item = &'a Vec<u64>>,
    ) -> Option<BTreeSet<Vec<u64>>> {
        let mut keys = BTreeSet::new();
        let Some(words) = &self.program.form.state_key else {
            return Some(keys);
        };
        for parameters in auctions {
            let key = words.iter().map(|it| {
                parameters
                    .get(it.index)
                    .copied()
                    .filter(|word| *word <= it.max)
            });
            if !keys.insert(key.collect::<Option<_>>()?) {
                return None;
            }
        }
        Some(keys)
    }

    fn allows_listing(&self, round: u64, first: u32, added: &[Vec<u64>]) -> bool {
        let start = Window {
            round,
            stage: 0,
            ..self.first_open
        };
        let is_open = round < self.first_future_round;
        let auctions = (u64::from(first) + added.len() as u64).div_ceil(self.program.shards.into());
        let keys = self.state_keys_of(self.auctions(round).iter().chain(added));
        start >= self.first_open
            && self.seals.keys().all(|shard| shard.window.round != round)
            && (is_open
                || (!self.is_retired && self.has_room_ahead(self.capacity, added.len() as u64)))
            && added
                .iter()
                .all(|words| words.len() == self.program.form.parameters)
            && auctions <= self.capacity.auctions
            && self.auctions(round).len() == first as usize
            && self.sender_entries(auctions, &self.quotas(round, &[]))
                <= self.capacity.sender_entries
            && keys.is_some_and(|keys| {
                let all = self.state_keys.len() + keys.difference(&self.state_keys).count();
                all as u64 <= self.capacity.auctions
            })
    }

    pub fn allows(&self, motion: &Motion) -> bool {
        let future = self.first_future_round;
        let serial = match motion.change {
            Change::Reschedule(..) => self.serials.schedule,
            Change::Limit(..) => self.serials.limits,
            _ => 0,
        };
        if motion.serial != serial {
            return false;
        }
        match &motion.change {
            Change::Deploy(..) => false,
            Change::Retire(_) => true,
            Change::Revoke(_, party) => self.admissions.contains_key(party),
            Change::List(_, round, first, added) => self.allows_listing(*round, *first, added),
            Change::Admit(_, bidders) => {
                let mut parties: BTreeSet<_> = self.admissions.keys().collect();
                let mut keys: BTreeSet<_> = self.admissions.values().map(|it| &it.key).collect();
                let are_new = bidders.iter().all(|(party, key, _)| {
                    party.number <= Party::NUMBER_MAX && parties.insert(party) && keys.insert(key)
                });
                are_new && self.fits(self.capacity, future, &quotas_of(bidders))
            }
            Change::Limit(_, capacity, quotas) => {
                let capacity = capacity.unwrap_or(self.capacity);
                let is_admitted = |party| {
                    self.admissions
                        .get(party)
                        .is_some_and(|it| it.until_round.is_none())
                };
                !self.is_retired
                    && quotas.iter().all(|(party, _)| is_admitted(party))
                    && self.has_room_ahead(capacity, 0)
                    && self
                        .auctions_in_a_shard(future)
                        .max(self.state_keys.len() as u64)
                        <= capacity.auctions
                    && self.fits(capacity, future, quotas)
            }
            Change::Reschedule(_, schedule) => self.seals.keys().all(|shard| {
                schedule.close_of(shard.window, self.program.form.stages) <= self.close_of(*shard)
            }),
            Change::MoveCircuits(_, circuits, most) => {
                let needs_bound = circuits.network != self.circuits.network
                    && self.program.max_auction_bids.is_some()
                    && self.capacity.is_limited();
                is_usable(circuits.network)
                    && self.circuits.serial.0.checked_add(1) == Some(circuits.serial.0)
                    && most.map_or(!needs_bound, |most| {
                        self.largest_auction(&self.quotas(future, &[])) <= most
                    })
            }
        }
    }

    pub fn enact(&mut self, change: Change) {
        let future = self.first_future_round;
        match change {
            Change::Deploy(..) => {}
            Change::Retire(_) => self.is_retired = true,
            Change::Revoke(_, party) => {
                if let Some(admission) = self.admissions.get_mut(&party) {
                    admission.until_round.get_or_insert(future);
                }
            }
            Change::List(_, round, _, added) => {
                let keys = self.state_keys_of(added.iter());
                self.state_keys.extend(keys.unwrap_or_default());
                self.listings.entry(round).or_default().extend(added);
            }
            Change::Admit(_, bidders) => {
                let newcomers = quotas_of(&bidders);
                let last_full = (self.first_open.round..future)
                    .rfind(|round| !self.fits(self.capacity, *round, &newcomers));
                for (party, key, quota) in bidders {
                    let admission = Admission {
                        key,
                        quotas: vec![(last_full.map_or(0, |round| round + 1), quota)],
                        since: self.first_open,
                        until_round: None,
                    };
                    self.admissions.insert(party, admission);
                }
            }
            Change::Limit(_, capacity, quotas) => {
                self.serials.limits += 1;
                self.capacity = capacity.unwrap_or(self.capacity);
                for (party, quota) in quotas {
                    if let Some(admission) = self.admissions.get_mut(&party) {
                        admission.quotas.retain(|(from, _)| *from < future);
                        admission.quotas.push((future, quota));
                    }
                }
            }
            Change::Reschedule(_, schedule) => {
                self.schedule = schedule;
                self.serials.schedule += 1;
                for index in 0..self.program.shards {
                    let mut first_unsealed = self.first_open;
                    while self.seal_count(first_unsealed.shard(index)) > 0 {
                        first_unsealed = first_unsealed.next(self.program.form.stages);
                    }
                    self.moves[usize::from(index)].reschedule(first_unsealed);
                }
            }
            Change::MoveCircuits(_, circuits, most) => {
                self.circuits = circuits;
                if let Some(most) = most {
                    self.auction_bids_max =
                        most.min(self.program.max_auction_bids.unwrap_or(u64::MAX));
                }
            }
        }
    }

    pub fn take_move(&mut self, wanted: &MoveClose, roster: &Roster) {
        if self.is_open(wanted.shard) && self.seal_count(wanted.shard) == 0 {
            let close = self.close_of(wanted.shard);
            self.moves[usize::from(wanted.shard.index)].take(wanted, close, roster);
        }
    }

    pub fn take_seal(
        &mut self,
        Seal { shard, moves, .. }: Seal,
        signer: OperatorId,
        epoch: SeedEpoch,
    ) {
        let stages = self.program.form.stages;
        let previous = shard
            .window
            .previous(stages)
            .map(|it| it.shard(shard.index));
        if !self.is_open(shard)
            || self.seal_count(shard) == self.quorum
            || previous.is_some_and(|it| self.is_open(it) && self.seal_count(it) == 0)
            || moves != self.moves[usize::from(shard.index)].count(shard.window)
            || !self.seals.entry(shard).or_default().insert(signer)
        {
            return;
        }
        while (0..self.program.shards)
            .all(|index| self.seal_count(self.first_open.shard(index)) == self.quorum)
        {
            self.first_open = self.first_open.next(stages);
        }
        self.seals = self.seals.split_off(&self.first_open.shard(0));
        for moves in &mut self.moves {
            moves.drop_spent(&self.schedule, self.first_open, stages);
        }
        let horizon = self.first_open.round + OPEN_ROUNDS;
        if horizon > self.first_future_round && !self.is_retired {
            if self.epochs.values().next_back() != Some(&epoch) {
                self.epochs.insert(self.first_future_round, epoch);
            }
            self.first_future_round = horizon;
        }
    }

    pub fn take_party_seal(&mut self, seal: PartySeal, signer: OperatorId, operators: u64) {
        let revoked = self
            .admissions
            .get(&seal.party)
            .filter(|it| it.until_round.is_some());
        let Some(quota) = revoked.and_then(|it| it.quota(seal.shard.window.round)) else {
            return;
        };
        let sheets_max = quota
            .sheets
            .saturating_mul(operators)
            .min(PARTY_SEAL_SHEETS_MAX);
        if !self.is_open(seal.shard)
            || self.seal_count(seal.shard) == self.quorum
            || seal.sheets.len() as u64 > sheets_max
        {
            return;
        }
        let (signers, sheets) = self
            .party_seals
            .entry((seal.shard, seal.party))
            .or_default();
        if signers.len() < self.quorum && signers.insert(signer) {
            sheets.extend(seal.sheets);
        }
    }
}

fn quotas_of(bidders: &[(Party, PublicKey, Quota)]) -> Vec<(Party, Quota)> {
    bidders
        .iter()
        .map(|(party, _, quota)| (*party, *quota))
        .collect()
}
