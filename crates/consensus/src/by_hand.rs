//! Finalizing blocks by hand, once too many disks are lost for the nodes to go on: rules G6 and G8.
//!
//! The administrators sign the same finalizations that their nodes would. So archives, followers and auditors
//! take these lots like any others.

use crate::{
    Block, BlockRef, ColdLog, Error, Final, Position, Verifier, View,
    archive::Archive,
    engine::{Memory, Rules, Store},
};
use bulkhead_host::Host;
use bulkhead_primitives::{OperatorId, Roster, SecretKey};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};

/// The next consensus epoch is named by the view of our block. With a fifth fault the lost machines may
/// run on, and must not reach an epoch of that name.
const VIEWS_SKIPPED: View = 1 << 32;

/// The notarizations and finalizations on a stopped node's disk. `log` must be at the end of its archive.
pub async fn read_certificates(host: &Host, log: &Verifier) -> Result<Vec<Bytes>, Error> {
    let store = Store::open(host, log.rules().epoch()).await?;
    Memory::certificates(&store, log.rules()).await
}

/// Adds those of these lots that a stopped node's archive lacks, after skipping to `start` if need be.
pub async fn extend_archive(
    host: &Host,
    roster: &Roster,
    start: &Position,
    cold: Option<ColdLog>,
    lots: impl Iterator<Item = &Final>,
) -> Result<(), Error> {
    let mut log = Verifier::at(roster, start.clone());
    let follow = |lot: &Final| {
        log.follow(lot);
        Ok(())
    };
    let mut archive = Archive::open(host, roster, start, cold.map(Arc::new), follow).await?;
    for lot in lots {
        match log.offer(lot.clone()) {
            crate::Offered::Known => {}
            crate::Offered::Next(lot) => archive.append(lot, log.position()).await?,
            _ => return Err(Error::Fork(lot.view())),
        }
    }
    archive.sync().await
}

/// The next lots of the log, as yet without certificates.
pub struct UnsignedLots {
    /// It is past the lots.
    log: Verifier,
    lots: Vec<(Rules, Final)>,
}

/// One operator's votes, one for each lot. It has none for a lot under which its key does not count.
pub type Votes = Vec<Option<Bytes>>;

impl UnsignedLots {
    /// Begins with the chain up to the highest of these blocks that some certificate shows notarized.
    ///
    /// A block that is final anywhere has an honest survivor's vote to finalize it or a descendant, and that
    /// survivor's disk has the block and its notarization. By the safety of Simplex, every later notarized
    /// block descends from it. Each ancestor of a notarized block is on an honest survivor's disk too.
    pub fn after<'a>(
        log: Verifier,
        blocks: impl Iterator<Item = &'a Block>,
        certificates: impl Iterator<Item = &'a Bytes>,
    ) -> Self {
        let blocks = BTreeMap::from_iter(blocks.map(|it| (it.block_ref(), it)));
        let chain_to = |mut top: BlockRef| {
            let mut chain = Vec::new();
            while top != log.tip() {
                let block = blocks.get(&top).filter(|it| it.parent.view < it.view)?;
                chain.push((*block).clone());
                top = block.parent;
            }
            chain.reverse();
            Some(chain)
        };
        // On a reporter's word alone, a cheater could have us leave a block that is final.
        let mut notarized = Vec::from_iter(certificates.filter_map(|it| log.rules().notarized(it)));
        notarized.sort_unstable();
        let chain = notarized.into_iter().rev().find_map(chain_to);
        let mut lots = Self {
            log,
            lots: Vec::new(),
        };
        if let Some(chain) = chain.filter(|it| !it.is_empty()) {
            lots.push(chain);
        }
        lots
    }

    /// Adds a block of this one entry.
    pub fn add_entry(&mut self, entry: Bytes) {
        let parent = self.log.tip();
        self.push(vec![Block {
            view: parent.view.saturating_add(VIEWS_SKIPPED),
            parent,
            entries: vec![entry],
        }]);
    }

    fn push(&mut self, chain: Vec<Block>) {
        let rules = self.log.rules().clone();
        let lot = self.log.cut(chain);
        self.log.follow(&lot);
        self.lots.push((rules, lot));
    }

    pub fn entries(&self) -> impl Iterator<Item = &Bytes> {
        self.lots.iter().flat_map(|(_, lot)| lot.entries())
    }

    pub fn tip(&self) -> BlockRef {
        self.log.tip()
    }

    pub fn sign(&self, key: &SecretKey) -> Votes {
        let vote = |(rules, lot): &(Rules, Final)| rules.vote_to_finalize(lot.certified()?, key);
        self.lots.iter().map(vote).collect()
    }

    /// `None` unless a quorum has signed each lot. False votes are left out.
    pub fn certify(&self, votes: &[(OperatorId, &Votes)]) -> Option<Vec<Final>> {
        let certify = |(index, (rules, lot)): (usize, &(Rules, Final))| {
            let votes = votes.iter();
            let votes = votes.filter_map(|(voter, all)| Some((*voter, all.get(index)?.as_ref()?)));
            Some(Final {
                certificate: rules.finalization(lot.certified()?, votes)?,
                ..lot.clone()
            })
        };
        self.lots.iter().enumerate().map(certify).collect()
    }
}
