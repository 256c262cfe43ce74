//! Which process speaks for each operator in the log, and which blocks change that.
//!
//! The log is a series of *consensus epochs*. The first block that holds a valid announcement of a
//! control node, a valid checkpoint, a valid key change or a resumption, is the last of its epoch. So within one epoch
//! the ledger names one process for each operator.
//! Only that process votes. A replaced one may still be running, but all that it signs
//! names an epoch in which its successor signs nothing.

use super::{
    Entry, Ledger, Rejection, checkpoints::allows_checkpoint, is_next, price::Kind, require,
    rosters::after_key_change,
};
use crate::{
    folder::{Folder, FolderId, NewGeneration},
    incarnation::{Announced, NewIncarnation, Scope},
};
use bulkhead_primitives::{Digest, OperatorId, PublicKey, Roster, Term, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How many addresses an operator's workers may ever have. A seat is never forgotten, so a cheater
/// could fill the ledger.
pub const WORKER_SEATS_MAX: usize = 4096;

/// The one test of a control node's announcement, for the log and for the ledger. If they differed,
/// an epoch could end and nobody start the next. `latest` is `None` in the operator's first
/// incarnation.
pub(super) fn allows_announcement(
    new: &NewIncarnation,
    latest: Option<&NewIncarnation>,
) -> Result<(), Rejection> {
    let current = latest.map_or(0, |latest| latest.incarnation);
    is_next(new.incarnation, current)?;
    let folder = new.folder.ok_or(Rejection::Invalid("it names no folder"))?;
    let holder = control_folder(latest);
    // A folder that has been replaced must never get the seat back by restarting.
    if folder == holder || folder.succeeds(Some(holder)) {
        Ok(())
    } else {
        Err(Rejection::OutOfTurn)
    }
}

fn control_folder(latest: Option<&NewIncarnation>) -> Folder {
    latest
        .and_then(|latest| latest.folder)
        .unwrap_or(Folder::FOUNDER)
}

/// The part of the ledger that says where consensus epochs end.
///
/// The log needs that answer before it can check the next block, and it runs ahead of the whole
/// ledger. So it keeps one of these. It takes exactly the entries that a [`Ledger`] takes.
#[derive(Debug, Clone)]
pub struct EpochBoundary {
    roster: Roster,
    ends: EpochEnds,
}

/// What the entries that have ended consensus epochs add up to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochEnds {
    /// The latest announcement of each operator's control node.
    latest: Vec<Option<NewIncarnation>>,
    checkpoints: u64,
    /// Each key that has replaced another, in order.
    new_keys: Vec<(OperatorId, PublicKey)>,
}

impl EpochEnds {
    pub fn checkpoints(&self) -> u64 {
        self.checkpoints
    }

    pub fn new_keys(&self) -> &[(OperatorId, PublicKey)] {
        &self.new_keys
    }
}

impl EpochBoundary {
    /// As things stand before the log's first block.
    pub fn new(roster: &Roster) -> Self {
        if let Some(start) = roster.log_start() {
            let ends = codec::decode(&start.epoch_ends).expect("a genesis has encoded them");
            return Self::after(roster, ends);
        }
        let predecessor = roster.lineage().0.last();
        let ends = EpochEnds {
            latest: vec![None; roster.committee().size()],
            checkpoints: 0,
            new_keys: predecessor.map_or(Vec::new(), |it| it.new_keys.clone()),
        };
        Self::after(roster, ends)
    }

    /// `roster` may be that of any time.
    pub fn after(roster: &Roster, ends: EpochEnds) -> Self {
        let mut roster = roster.of_founders();
        for (operator, key) in &ends.new_keys {
            roster = roster
                .with_key(*operator, key, Term::Unknown)
                .unwrap_or(roster);
        }
        Self { roster, ends }
    }

    /// Those who vote on the next block. It does not know the terms of retired keys.
    pub fn voters(&self) -> &Roster {
        &self.roster
    }

    pub fn ends(&self) -> &EpochEnds {
        &self.ends
    }

    /// Whether the next block of the log, which has these entries, is the last of its consensus
    /// epoch.
    #[must_use]
    pub fn ends_epoch(&self, entries: &[Bytes]) -> bool {
        candidates(entries).any(|entry| self.takes(&entry))
    }

    /// Takes the entries of an epoch's last block. No other block changes anything.
    pub fn apply(&mut self, entries: &[Bytes]) {
        for entry in candidates(entries) {
            if !self.takes(&entry) {
                continue;
            }
            match entry {
                Entry::Incarnation(new) => {
                    self.ends.latest[new.signer.index()] = Some(new.statement)
                }
                Entry::KeyChange(new) => {
                    let mut ends = self.ends.clone();
                    ends.new_keys
                        .push((new.statement.operator, new.statement.key));
                    *self = Self::after(&self.roster, ends);
                }
                Entry::Resumption(resumption) => {
                    for latest in &mut self.ends.latest {
                        *latest = Some(resumption.replacement_of(latest.as_ref()));
                    }
                }
                _ => self.ends.checkpoints += 1,
            }
        }
    }

    fn takes(&self, entry: &Entry) -> bool {
        match entry {
            Entry::Incarnation(new) if new.statement.scope == Scope::Control => {
                let Some(latest) = self.ends.latest.get(new.signer.index()) else {
                    return false;
                };
                allows_announcement(&new.statement, latest.as_ref()).is_ok()
                    && new.verify(&self.roster)
            }
            Entry::Checkpoint(new) => {
                allows_checkpoint(&new.statement, self.ends.checkpoints).is_ok()
                    && new.verify(&self.roster)
            }
            Entry::KeyChange(new) => {
                after_key_change(&self.roster, &new.statement, Term::Unknown).is_ok()
                    && new.verify(&self.roster)
            }
            Entry::Resumption(_) => true,
            _ => false,
        }
    }
}

/// The entries of the kinds that can end an epoch. Others may be a megabyte long, and are not worth
/// decoding.
fn candidates(entries: &[Bytes]) -> impl Iterator<Item = Entry> {
    entries
        .iter()
        .filter(|bytes| {
            matches!(
                Kind::of(bytes),
                Some(Kind::Incarnation | Kind::Checkpoint | Kind::KeyChange | Kind::Resumption)
            )
        })
        .filter_map(|bytes| codec::decode(bytes).ok())
}

/// One run of a control node, from its start to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    /// It drew its operator's nonce in the genesis.
    Founder,
    /// It announces itself under this nonce.
    Successor([u8; 16]),
}

impl Ledger {
    /// It changes with exactly those blocks that end a consensus epoch.
    pub fn epoch_ends(&self) -> EpochEnds {
        let changes = self.roster_history().changes.iter();
        let changes = changes.map(|it| &it.certificate.statement);
        let operators = self.roster.committee().operators();
        EpochEnds {
            latest: operators
                .map(|it| self.control_announcement(it).cloned())
                .collect(),
            checkpoints: self.checkpoints(),
            new_keys: changes.map(|it| (it.operator, it.key.clone())).collect(),
        }
    }

    /// Whether this process is the one that votes for `operator` in the ledger's consensus epoch.
    #[must_use]
    pub fn names(&self, operator: OperatorId, process: Process) -> bool {
        match self.control_announcement(operator) {
            None => process == Process::Founder,
            Some(announcement) => process == Process::Successor(announcement.nonce),
        }
    }

    /// The latest announcement of an operator's control node. `None` in its first incarnation.
    pub fn control_announcement(&self, operator: OperatorId) -> Option<&NewIncarnation> {
        self.announcement(Scope::Control, operator)
            .map(|signed| &signed.statement)
            .or(self.named_by_resumption(operator))
    }

    /// The folder that holds the seat of an operator's control node.
    pub fn control_folder(&self, operator: OperatorId) -> Folder {
        control_folder(self.control_announcement(operator))
    }

    /// Whether this ledger shows that a control node's disk is not the one on which its operator
    /// last ran. Nobody can vouch for such a disk.
    #[must_use]
    pub fn refutes_disk(
        &self,
        operator: OperatorId,
        folder: FolderId,
        announced: &Announced,
    ) -> bool {
        let has_missed_an_incarnation = self
            .control_announcement(operator)
            .is_some_and(|latest| announced.has_missed(latest));
        has_missed_an_incarnation || self.control_folder(operator).id != folder
    }

    /// The folder that holds one of an operator's [worker seats](crate::folder::worker_seat), if
    /// any ever has.
    pub fn worker_folder(&self, operator: OperatorId, seat: Digest) -> Option<Folder> {
        self.state.worker_seats.get(&operator)?.get(&seat).copied()
    }

    pub(super) fn allows_claim(
        &self,
        operator: OperatorId,
        claim: &NewGeneration,
    ) -> Result<(), Rejection> {
        let holder = self.worker_folder(operator, claim.seat);
        if holder.is_none() {
            let seats = self
                .state
                .worker_seats
                .get(&operator)
                .map_or(0, |seats| seats.len());
            // A thief may have used up those of an earlier key.
            let keys = 1 + self.state.rosters.changes_of(operator);
            require(
                seats < WORKER_SEATS_MAX * keys,
                "the operator's workers have had too many addresses",
            )?;
        }
        if claim.folder.succeeds(holder) {
            Ok(())
        } else {
            Err(Rejection::OutOfTurn)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{checkpoint, ledger, operator_key, sign},
        folder::worker_seat,
    };
    use bulkhead_primitives::Signed;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    /// Announcements that are repeated, early, forged, by nobody, of a worker or from a wrong
    /// folder, and a few valid ones. Some are checkpoints instead.
    fn random_entry(ledger: &Ledger, random: &mut StdRng) -> Entry {
        if random.random_bool(0.03) {
            let mut entry = checkpoint(ledger);
            if let Entry::Checkpoint(certificate) = &mut entry {
                match random.random_range(0..3) {
                    0 => certificate.signatures[0].1 = certificate.signatures[1].1,
                    1 => certificate.statement.serial -= 1,
                    _ => {}
                }
            }
            return entry;
        }
        let operator = OperatorId(random.random_range(0..3));
        let scopes = [
            Scope::Control,
            Scope::Shard {
                deployment: 0,
                index: 0,
            },
        ];
        let scope = scopes[random.random_range(0..2)];
        let incarnation = ledger.incarnation(scope, operator) + random.random_range(0..3);
        let holder = ledger.control_folder(operator);
        let generation = holder.generation + random.random_range(0..4) - 1;
        let folders = [
            Some(holder),
            Some(Folder {
                generation,
                id: random.random(),
            }),
            None,
        ];
        let folder = folders[random.random_range(0..3)];
        let statement = NewIncarnation {
            scope,
            incarnation,
            nonce: random.random(),
            folder,
        };
        let mut signed = Signed::new(
            statement,
            ledger.roster(),
            operator,
            &operator_key(operator),
        );
        if random.random_bool(0.3) {
            signed.signer = OperatorId(random.random_range(0..9));
        }
        Entry::Incarnation(signed)
    }

    #[test]
    fn an_epoch_ends_exactly_where_the_ledger_names_another_process_or_takes_a_checkpoint() {
        let mut random = StdRng::seed_from_u64(0);
        let mut ledger = ledger(1);
        let mut boundary = EpochBoundary::new(ledger.roster());
        for _ in 0..900 {
            let before = (ledger.control_incarnations(), ledger.checkpoints());
            let mut block = vec![Bytes::from("no entry")];
            for _ in 0..3 {
                let entry = random_entry(&ledger, &mut random);
                ledger.apply(&entry).ok();
                block.push(codec::encode(&entry));
            }
            assert_eq!(
                boundary.ends_epoch(&block),
                (ledger.control_incarnations(), ledger.checkpoints()) != before
            );
            boundary.apply(&block);
            assert_eq!(*boundary.ends(), ledger.epoch_ends());
        }
        assert!(ledger.checkpoints() > 10);
        assert!(ledger.control_incarnations()[0] > 10);
        assert!(ledger.control_folder(OperatorId(0)).generation > 2);
    }

    const OPERATOR: OperatorId = OperatorId(2);

    fn folder(generation: u32) -> Folder {
        Folder {
            generation,
            id: [generation as u8; 16],
        }
    }

    fn announce(ledger: &mut Ledger, folder: Folder) -> Result<(), Rejection> {
        let incarnation = ledger.incarnation(Scope::Control, OPERATOR) + 1;
        let statement = NewIncarnation {
            scope: Scope::Control,
            incarnation,
            nonce: [0; 16],
            folder: Some(folder),
        };
        ledger.apply(&Entry::Incarnation(sign(ledger, OPERATOR, statement)))
    }

    fn claim(ledger: &mut Ledger, address: &str, folder: Folder) -> Result<(), Rejection> {
        let claim = NewGeneration {
            seat: worker_seat(address),
            folder,
        };
        ledger.apply(&Entry::Seat(sign(ledger, OPERATOR, claim)))
    }

    #[test]
    fn a_replaced_folder_begins_no_incarnation_of_a_control_node() {
        let mut ledger = ledger(1);
        assert_eq!(announce(&mut ledger, Folder::FOUNDER), Ok(()));
        assert_eq!(announce(&mut ledger, folder(2)), Ok(()));
        assert_eq!(
            announce(&mut ledger, Folder::FOUNDER),
            Err(Rejection::OutOfTurn)
        );
        assert_eq!(
            announce(
                &mut ledger,
                Folder {
                    id: [9; 16],
                    ..folder(2)
                }
            ),
            Err(Rejection::OutOfTurn)
        );
        assert_eq!(announce(&mut ledger, folder(2)), Ok(()));
    }

    #[test]
    fn nor_does_its_claim_to_a_workers_seat_count_again() {
        let mut ledger = ledger(1);
        assert_eq!(claim(&mut ledger, "a:1", folder(1)), Ok(()));
        assert_eq!(claim(&mut ledger, "a:1", folder(2)), Ok(()));
        assert_eq!(
            claim(&mut ledger, "a:1", folder(1)),
            Err(Rejection::OutOfTurn)
        );
        assert_eq!(claim(&mut ledger, "b:1", folder(1)), Ok(()));
        assert_eq!(
            ledger.worker_folder(OPERATOR, worker_seat("a:1")),
            Some(folder(2))
        );
        assert_eq!(
            ledger.worker_folder(OperatorId(3), worker_seat("a:1")),
            None
        );
    }

    #[test]
    fn a_cheater_cannot_fill_the_ledger_with_seats() {
        let mut ledger = ledger(1);
        let seats =
            (0..WORKER_SEATS_MAX).map(|port| (worker_seat(&format!("a:{port}")), folder(1)));
        ledger
            .state
            .worker_seats
            .insert(OPERATOR, std::sync::Arc::new(seats.collect()));
        assert!(claim(&mut ledger, "b:1", folder(1)).is_err());
        assert_eq!(claim(&mut ledger, "a:1", folder(2)), Ok(()));
    }
}
