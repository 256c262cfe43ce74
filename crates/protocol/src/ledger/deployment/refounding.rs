//! The ledger from which a cluster of format 11 goes on, put together from its parts.

use super::Deployment;
use crate::{
    circuits::Circuits,
    close::Cause,
    ledger::{Admission, State},
    limits::{Capacity, Quota},
    motion::{Program, Schedule, Serials},
    snapshot::Image,
};
use bulkhead_primitives::{Digest, OperatorId, Party, PublicKey, SeedEpoch, Time, Window, codec};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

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
            last_round: old.is_retired.then(|| old.first_future_round - 1),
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
            new.loads.note_unchained(*round);
        }
        for round in old.first_open.round..=old.first_future_round {
            let sheets = new
                .bounds(round, &[])
                .sheets
                .saturating_add(old.spare_sheets);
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
