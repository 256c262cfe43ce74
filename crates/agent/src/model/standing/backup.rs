//! The copy of a party's standing bids that the operators keep, sealed, for the device that replaces a lost one.
//!
//! Each device writes only what it has changed itself, so none drops another's. A new folder takes them all, and bids
//! with none until its owner saves it again. The device that wrote it may still be bidding, or may have been a thief's.

use super::{STANDING_BIDS_MAX, StandingBid};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Digest, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// By name, a hash of each standing bid as this folder has last seen it in the backup, or put it there.
pub type BackedUp = BTreeMap<String, String>;

/// What is sealed.
#[derive(Default, PartialEq, Clone, Serialize, Deserialize)]
pub struct Contents {
    /// The first round of the version of the rule that they are for.
    version: u64,
    /// The oldest first.
    standing: Vec<StandingBid>,
}

/// Wins are left out, since a new folder counts those since by itself.
fn hash_of(standing: &StandingBid) -> String {
    let terms = serde_json::to_string(&standing.terms).unwrap_or_default();
    Digest::of("standing bid", &(terms, standing.edition)).to_string()
}

pub fn hashes_of(all: &[StandingBid]) -> BackedUp {
    all.iter()
        .map(|it| (it.name.clone(), hash_of(it)))
        .collect()
}

impl Contents {
    /// Those of another version have ended with it.
    pub fn read(bytes: &[u8], version: u64, now: Time) -> Self {
        let read = serde_json::from_slice::<Self>(bytes).ok();
        let of_version = read.filter(|it| it.version == version);
        let mut standing = of_version.map(|it| it.standing).unwrap_or_default();
        standing.retain(|it| !it.is_expired(now));
        Self { version, standing }
    }

    /// With what has become of this folder's standing bids since they were `backed_up`.
    pub fn updated(&self, all: &[StandingBid], backed_up: &BackedUp) -> Self {
        let mut standing = self.standing.clone();
        let is_removed =
            |name| backed_up.contains_key(name) && all.iter().all(|it| it.name != *name);
        let removed = Vec::from_iter(
            self.standing
                .iter()
                .map(|it| &it.name)
                .filter(|it| is_removed(*it)),
        );
        standing.retain(|it| !removed.contains(&&it.name));
        let is_changed = |it: &&StandingBid| backed_up.get(&it.name) != Some(&hash_of(it));
        for changed in all.iter().filter(|it| !it.is_superseded).filter(is_changed) {
            match standing.iter_mut().find(|it| it.name == changed.name) {
                Some(earlier) => *earlier = changed.clone(),
                None => standing.push(changed.clone()),
            }
        }
        Self { standing, ..*self }
    }

    /// All the standing bids of a new folder that has made these by now. A thief may have written anything.
    pub fn restored_beside(&self, own: &[StandingBid], interface: &Interface) -> Vec<StandingBid> {
        let mut all = Vec::<StandingBid>::new();
        for standing in &self.standing {
            let is_new = all.iter().chain(own).all(|it| it.name != standing.name);
            if let Ok(terms) = standing.terms.clone().checked(interface)
                && is_new
                && all.len() + own.len() < STANDING_BIDS_MAX
            {
                all.push(StandingBid {
                    terms,
                    is_superseded: true,
                    is_restored: true,
                    ..standing.clone()
                });
            }
        }
        all.extend_from_slice(own);
        all
    }
}
