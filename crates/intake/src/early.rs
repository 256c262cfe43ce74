//! Sightings that have come ahead of their sheets.
//!
//! A sheet needs only t of its peers' sightings beside our own, and it may never come at all. So a
//! group waits here unchecked, and costs a check only when some sheet has a use for it.
//!
//! A peer may name any number of sheets that we never get. It pushes out only its own older groups.

use crate::hashing::KeyedMap;
use bulkhead_primitives::{Committee, OperatorId, Roster, Shard};
use bulkhead_protocol::{
    sheet::Stamp,
    sighting::{CheckedSighting, GroupSighting, SIGHTING_SHEETS_MAX},
};
use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::{Arc, OnceLock, Weak},
};

/// How many sheets one peer's groups may name.
const EARLY_SHEETS_MAX: usize = 32_768;
/// A group's signature counts as so many sheets more.
const SIGNATURE_SHEETS: usize = 3;
const OPERATORS_MAX: usize = Committee::Seven.size();

const _: () = assert!(SIGHTING_SHEETS_MAX - 1 <= u8::MAX as usize);

/// A sighting as it came on its signer's link, of at most [`SIGHTING_SHEETS_MAX`] sheets.
pub(crate) struct PeerSighting {
    pub signer: OperatorId,
    /// They are numbered as they come.
    pub number: u64,
    group: GroupSighting,
    checked: OnceLock<Option<CheckedSighting>>,
}

impl PeerSighting {
    pub fn new(signer: OperatorId, number: u64, group: GroupSighting) -> Arc<Self> {
        Arc::new(Self {
            signer,
            number,
            group,
            checked: OnceLock::new(),
        })
    }

    pub fn stamps(&self) -> &[Stamp] {
        &self.group.ids
    }

    /// `None` if it is forged. Only the first call costs anything.
    pub fn checked(&self, shard: Shard, roster: &Roster) -> Option<&CheckedSighting> {
        let check = || self.group.check(shard, self.signer, roster);
        self.checked.get_or_init(check).as_ref()
    }
}

/// By signer, the latest group that names one sheet, and the sheet's index there.
#[derive(Default)]
struct Mentions {
    groups: [Option<Arc<PeerSighting>>; OPERATORS_MAX],
    positions: [u8; OPERATORS_MAX],
}

/// One signer's groups, oldest first. Each lives for as long as a sheet of it is awaited.
#[derive(Default)]
struct Queue {
    groups: VecDeque<(Weak<PeerSighting>, usize)>,
    sheets: usize,
    /// Whether one has been pushed out while a sheet of it was awaited.
    has_overflowed: bool,
}

#[derive(Default)]
pub(crate) struct EarlySightings {
    mentions: KeyedMap<Stamp, Mentions>,
    queues: [Queue; OPERATORS_MAX],
}

impl EarlySightings {
    /// Keeps the group for the sheets at these positions in it.
    pub fn add(&mut self, sighting: &Arc<PeerSighting>, positions: &[u32]) {
        let signer = sighting.signer.index();
        for &position in positions {
            let id = sighting.group.ids[position as usize];
            let mentions = self.mentions.entry(id).or_default();
            mentions.groups[signer] = Some(sighting.clone());
            mentions.positions[signer] = position as u8;
        }
        // One sheet keeps the whole group, so all of it counts.
        let sheets = sighting.group.ids.len() + SIGNATURE_SHEETS;
        let queue = &mut self.queues[signer];
        queue.groups.push_back((Arc::downgrade(sighting), sheets));
        queue.sheets += sheets;
        while self.queues[signer].sheets > EARLY_SHEETS_MAX
            && let Some((oldest, sheets)) = self.queues[signer].groups.pop_front()
        {
            self.queues[signer].sheets -= sheets;
            if let Some(oldest) = oldest.upgrade() {
                self.queues[signer].has_overflowed = true;
                self.forget(&oldest);
            }
        }
    }

    pub fn has_forgotten_any_of(&self, signer: OperatorId) -> bool {
        self.queues[signer.index()].has_overflowed
    }

    fn forget(&mut self, sighting: &PeerSighting) {
        for id in &sighting.group.ids {
            if let Entry::Occupied(mut mentions) = self.mentions.entry(*id) {
                let groups = &mut mentions.get_mut().groups;
                groups[sighting.signer.index()].take_if(|it| it.number == sighting.number);
                if groups.iter().all(Option::is_none) {
                    mentions.remove();
                }
            }
        }
    }

    /// The groups that name the sheet, each with the sheet's index there.
    pub fn take(&mut self, id: &Stamp) -> impl Iterator<Item = (Arc<PeerSighting>, u32)> + use<> {
        let Mentions { groups, positions } = self.mentions.remove(id).unwrap_or_default();
        let mentions = groups.into_iter().zip(positions);
        mentions.filter_map(|(group, position)| Some((group?, position.into())))
    }

    /// Whether the sheet would be sighted if we had it.
    pub fn suffice_for(&self, id: &Stamp, shard: Shard, roster: &Roster) -> bool {
        let groups = self.mentions.get(id).into_iter().flat_map(|it| &it.groups);
        let is_true = |it: &&Arc<PeerSighting>| it.checked(shard, roster).is_some();
        let needed = roster.committee().one_honest();
        groups.flatten().filter(is_true).take(needed).count() == needed
    }
}
