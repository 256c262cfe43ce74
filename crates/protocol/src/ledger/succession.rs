//! Which process speaks for each operator in the log, and which blocks change that.
//!
//! The log is a series of *consensus epochs*. The first block that holds a valid announcement of a control
//! node is the last of its epoch, so within one epoch the ledger names one process for each operator. Only
//! that process votes. A replaced one may still be running, but all that it signs names an epoch in which
//! its successor signs nothing.

use super::{Entry, Ledger, is_next};
use crate::incarnation::{Incarnation, Life, Scope};
use bulkhead_primitives::{OperatorId, Roster, Signed, codec};
use bytes::Bytes;

/// The part of the ledger that says where consensus epochs end.
///
/// The log needs that answer before it can check the next block, and it runs ahead of the whole ledger.
/// So it keeps one of these. It takes exactly the announcements that a [`Ledger`] takes.
#[derive(Debug, Clone)]
pub struct Succession {
    roster: Roster,
    /// The life of each operator's control node.
    lives: Vec<Life>,
}

impl Succession {
    /// As things stand at genesis.
    pub fn new(roster: &Roster) -> Self {
        Self { roster: roster.clone(), lives: vec![0; roster.committee().size()] }
    }

    /// Whether the next block of the log, which has these entries, is the last of its consensus epoch.
    #[must_use]
    pub fn ends_epoch(&self, entries: &[Bytes]) -> bool {
        announcements(entries).any(|announcement| self.takes(&announcement))
    }

    /// Takes the entries of an epoch's last block. No other block changes anything.
    pub fn apply(&mut self, entries: &[Bytes]) {
        for announcement in announcements(entries) {
            if self.takes(&announcement) {
                self.lives[announcement.signer.index()] = announcement.statement.life;
            }
        }
    }

    fn takes(&self, announcement: &Signed<Incarnation>) -> bool {
        let Some(&life) = self.lives.get(announcement.signer.index()) else { return false };
        is_next(announcement.statement.life, life).is_ok() && announcement.verify(&self.roster)
    }
}

fn announcements(entries: &[Bytes]) -> impl Iterator<Item = Signed<Incarnation>> {
    entries.iter().filter_map(|bytes| match codec::decode(bytes) {
        Ok(Entry::Incarnation(announcement)) if announcement.statement.scope == Scope::Control => {
            Some(announcement)
        }
        _ => None,
    })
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
    /// Whether this process is the one that votes for `operator` in the ledger's consensus epoch.
    #[must_use]
    pub fn names(&self, operator: OperatorId, process: Process) -> bool {
        match self.incarnation(Scope::Control, operator) {
            None => process == Process::Founder,
            Some(announcement) => process == Process::Successor(announcement.statement.nonce),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{ledger, operator_key};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    /// Announcements that are repeated, early, forged, by nobody, or of a worker, and a few valid ones.
    fn random_entry(ledger: &Ledger, random: &mut StdRng) -> Entry {
        let operator = OperatorId(random.random_range(0..3));
        let scopes = [Scope::Control, Scope::Shard { deployment: 0, index: 0 }];
        let scope = scopes[random.random_range(0..2)];
        let life = ledger.life(scope, operator) + random.random_range(0..3);
        let statement = Incarnation { scope, life, nonce: random.random() };
        let mut signed = Signed::new(statement, ledger.roster(), operator, &operator_key(operator));
        if random.random_bool(0.3) {
            signed.signer = OperatorId(random.random_range(0..9));
        }
        Entry::Incarnation(signed)
    }

    #[test]
    fn an_epoch_ends_exactly_where_the_ledger_names_another_process() {
        let mut random = StdRng::seed_from_u64(0);
        let mut ledger = ledger(1);
        let mut succession = Succession::new(ledger.roster());
        for _ in 0..300 {
            let before = ledger.control_lives();
            let mut block = vec![Bytes::from("no entry")];
            for _ in 0..3 {
                let entry = random_entry(&ledger, &mut random);
                ledger.apply(&entry).ok();
                block.push(codec::encode(&entry));
            }
            assert_eq!(succession.ends_epoch(&block), ledger.control_lives() != before);
            succession.apply(&block);
            assert_eq!(succession.lives, ledger.control_lives());
        }
        assert!(succession.lives[0] > 10);
    }
}
