//! The ledger from which a refounded cluster starts.
//!
//! After a disaster that is the old ledger, whole, but for what is named here. That of format 11 has
//! another form, and so is put together from its parts.

#[cfg(test)]
mod tests;

use super::{Deployment, OPEN_ROUNDS};
use crate::{
    circuits::{Circuits, CircuitsSerial},
    close::{Cause, Moves},
    genesis::{Genesis, Predecessor},
    incarnation::Scope,
    ledger::{Admission, Ledger, State},
    limits::{Capacity, Quota},
    motion::{Program, Schedule, Serials},
    snapshot::Image,
};
use bulkhead_primitives::{
    Ancestor, Digest, OperatorId, Party, PublicKey, SeedEpoch, Time, Window, codec,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// More motions than the old cluster can have enacted beyond the log that we were shown.
const SERIALS_SKIPPED: u32 = 1 << 16;

impl Ledger {
    /// The genesis and the image from which the successor starts, given each deployment's first void
    /// round: rule G7. `None` if it voids a round that an image does not remember, or keeps one that
    /// is not agreed.
    pub fn successor(&self, void_from: Vec<u64>, losses: Digest) -> Option<(Genesis, Image)> {
        let ancestor = Ancestor {
            genesis: *self.roster.genesis(),
            void_from,
            new_keys: self.roster_history().new_keys(),
        };
        let image = self.image_after_disaster(&ancestor)?;
        let mut ancestors = self.roster.lineage().clone();
        ancestors.0.push(ancestor);
        let predecessor = Predecessor {
            genesis: *self.roster.genesis(),
            origin: *self.roster.origin(),
            start: image.id(),
            carried: losses,
            ancestors,
        };
        let genesis = Genesis {
            predecessor: Some(Box::new(predecessor)),
            ..self.genesis().clone()
        };
        Some((genesis, image))
    }

    fn image_after_disaster(&self, ancestor: &Ancestor) -> Option<Image> {
        let mut next = self.clone();
        next.forget_old_windows();
        // The old cluster may have cleared a void round, and so have spent its pads.
        next.state.awaits_seeds = true;
        let epoch = next.epoch();
        let state = &mut next.state;
        for deployment in &mut state.deployments {
            let round = ancestor.first_void_round(deployment.id);
            if !(deployment.first_remembered.round..=deployment.first_open.round).contains(&round) {
                return None;
            }
            deployment.void_from(round, epoch);
            state
                .additions
                .later_key_seals
                .void_from(deployment.first_open);
        }
        // The log and the folders begin anew. A shard's incarnations count on, since they name the
        // books of the windows that are yet to be computed.
        state.checkpoints = 0;
        state.worker_seats.clear();
        state
            .incarnations
            .retain(|(scope, _), _| *scope != Scope::Control);
        Some(Image::new(codec::encode(state)))
    }
}

impl Deployment {
    /// Opens this round again, under another epoch and with no bids.
    fn void_from(&mut self, round: u64, epoch: SeedEpoch) {
        // The windows that are kept have their old seeds, and may have been computed under circuits
        // that we were not shown.
        let mut circuits = self.circuits();
        circuits.serial = CircuitsSerial(circuits.serial.0.saturating_add(SERIALS_SKIPPED));
        self.circuits.move_all_rounds(circuits);
        let first = Window {
            deployment: self.id,
            round,
            stage: 0,
        };
        self.first_open = first;
        self.first_remembered = self.first_remembered.min(first);
        self.first_future_round = self.first_future_round.min(round + OPEN_ROUNDS);
        self.epochs.retain(|from, _| *from < round);
        self.epochs.insert(round, epoch);
        self.seals.retain(|shard, _| shard.window < first);
        self.party_seals.retain(|shard, _| shard.window < first);
        self.continuations.clear();
        let last_kept = first.previous(self.rules());
        self.vouched.retain(|_, window| {
            *window = last_kept.unwrap_or(first).min(*window);
            last_kept.is_some()
        });
        if let Some(refounded) = &mut self.refounded {
            refounded.first_open = refounded.first_open.min(first);
        }
        // A key that is revoked or replaced stays only in the rounds in which it may have saved bids.
        let barred = self.admissions.iter().filter(|(_, it)| it.is_barred(round));
        for party in Vec::from_iter(barred.map(|(party, _)| *party)) {
            self.admissions.amend(party, |admission| {
                admission.until_round = admission.until_round.map(|until| until.min(round));
                for former in &mut admission.former_keys {
                    former.until_round = former.until_round.min(round);
                    former.until_window = former.until_window.min(first);
                }
            });
        }

        // A posted auction must not run without its poster's terms, which were in a void round.
        self.groups.retain(|of, _| *of < round);
        for (of, listing) in self.listings.split_off(&round) {
            let posted = self.posted_auctions(of);
            let listed = (0..).zip(listing.iter());
            let stays = listed.filter(|(auction, _)| !posted.contains(auction));
            self.list(of, &Vec::from_iter(stays.map(|(_, words)| words.clone())));
        }
        self.void_postings_from(round);

        // Nothing closes until the administrators say so, since bidders must have time to bid again.
        self.schedule = Schedule::BY_HAND;
        self.moves = Moves::default();
    }
}

/// What a refounding keeps of a ledger of format 11. Incarnations and seats begin anew, as the log does.
pub struct CarriedLedger {
    /// Above any that the old ledger had, since versions are ordered by heights.
    pub height: u64,
    /// The commitments to the seeds of each epoch.
    pub epochs: Vec<Vec<Digest>>,
    pub deployments: Vec<CarriedDeployment>,
    pub blamed: BTreeSet<OperatorId>,
}

/// A deployment whose agreed windows are all published, and whose open ones have no seal.
pub struct CarriedDeployment {
    pub program: Program,
    /// The hash by which the open rounds' sheets name the program.
    pub former_hash: Digest,
    pub schedule: Schedule,
    /// Where an outage had put the first open window's close.
    pub moved_close: Option<Time>,
    pub serials: Serials,
    /// The serial must be new, so that no gate's mask is used again.
    pub circuits: Circuits,
    pub auction_bids_max: u64,
    pub capacity: Capacity,
    /// The room for sheets that no quota had taken. As much stays free.
    pub spare_sheets: u64,
    pub parties: BTreeMap<Party, CarriedParty>,
    /// Of every round, since the keys of persistent state follow from them.
    pub listings: BTreeMap<u64, Vec<Vec<u64>>>,
    /// The epoch of the rounds from each of these on.
    pub epochs: BTreeMap<u64, SeedEpoch>,
    /// From this one on, the operators still have the seeds that a voucher takes.
    pub first_to_vouch_for: Window,
    pub first_open: Window,
    pub first_future_round: u64,
    pub is_retired: bool,
}

/// See [`Admission`].
pub struct CarriedParty {
    pub key: PublicKey,
    pub quotas: Vec<(u64, Quota)>,
    pub since: Window,
    pub until_round: Option<u64>,
}

/// Where a deployment stood when its cluster was refounded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Refounded {
    former_hash: Digest,
    /// See [`Deployment::first_in_log`].
    first_open: Window,
    first_future_round: u64,
}

impl CarriedLedger {
    pub fn into_image(self) -> Image {
        let state = State {
            height: self.height,
            epochs: self.epochs,
            deployments: self
                .deployments
                .into_iter()
                .map(Deployment::carried)
                .collect(),
            blamed: self.blamed,
            ..State::default()
        };
        Image::new(codec::encode(&state))
    }
}

impl Deployment {
    fn carried(old: CarriedDeployment) -> Self {
        let mut new = Self {
            serials: old.serials,
            circuits: super::CircuitsByRound::new(old.circuits),
            auction_bids_max: old.auction_bids_max,
            capacity: old.capacity,
            epochs: old.epochs,
            first_open: old.first_open,
            first_future_round: old.first_future_round,
            retired: old.is_retired,
            refounded: Some(Refounded {
                former_hash: old.former_hash,
                first_open: old.first_to_vouch_for,
                first_future_round: old.first_future_round,
            }),
            ..Self::new(old.first_open.deployment, old.program, old.schedule, 0)
        };
        if let Some(close) = old.moved_close {
            new.moves.add(old.first_open, close, Cause::Outage);
        }
        for (party, carried) in old.parties {
            let admission = Admission {
                key: carried.key,
                former_keys: Vec::new(),
                quotas: carried.quotas,
                since: carried.since,
                until_round: carried.until_round,
                registered_at: None,
            };
            new.admissions.insert(party, admission);
        }
        for (round, auctions) in &old.listings {
            new.list(*round, auctions);
        }
        for round in old.first_open.round..=old.first_future_round {
            let sheets = new.load(round, &[]).sheets.saturating_add(old.spare_sheets);
            new.capacity.sheets = new.capacity.sheets.max(sheets);
        }
        // So nobody computes an old window again. Whoever lacks its record fetches that.
        new.forget_before(old.first_open);
        new
    }

    /// The first window that gets a voucher in the log. Format 11 made none.
    pub fn first_in_log(&self) -> Window {
        self.refounded
            .map_or(Window::first(self.id), |it| it.first_open)
    }

    /// The hash by which a [carried](crate::sheet::Carried) sheet names the program, if the round can
    /// have any.
    pub fn carried_program(&self, round: u64) -> Option<Digest> {
        let refounded = self.refounded?;
        (round < refounded.first_future_round).then_some(refounded.former_hash)
    }
}
