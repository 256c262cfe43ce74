//! What a quorum's signatures on a plan add up to.

use super::Plan;
use crate::nodes::{Consent, quorum_of};
use anyhow::Result;
use bulkhead_control::message::Published;
use bulkhead_primitives::{
    Certificate, Digest, OperatorId, SecretKey, Shard, Statement, Window, merkle,
};
use bulkhead_protocol::{
    genesis::SignedGenesis,
    sighting::{SIGHTING_SHEETS_MAX, SheetSighting, SightedSheet, Sighting},
};
use std::collections::BTreeMap;

/// All of a plan that needs signatures, with them.
pub(crate) struct Certified {
    pub genesis: SignedGenesis,
    pub published: BTreeMap<Window, Published>,
    pub books: BTreeMap<Shard, Vec<SightedSheet>>,
}

impl Plan {
    fn sighting_groups(&self) -> Vec<(Shard, merkle::Tree)> {
        let mut groups = Vec::new();
        for (shard, book) in &self.books {
            for ids in Vec::from_iter(book.keys().copied()).chunks(SIGHTING_SHEETS_MAX) {
                groups.push((*shard, merkle::Tree::new(ids.to_vec())));
            }
        }
        groups
    }

    /// In the order of a [`Consent`].
    fn digests_to_sign(&self) -> Vec<Digest> {
        let id = self.id();
        let mut digests = vec![self.ledger.genesis().digest(&id)];
        digests.extend(self.windows.values().map(|(head, _)| head.digest(&id)));
        for (shard, group) in self.sighting_groups() {
            digests.push(
                Sighting {
                    shard,
                    sheets: group.root(),
                }
                .digest(&id),
            );
        }
        digests
    }

    pub(crate) fn consent(&self, signer: OperatorId, key: &SecretKey) -> Consent {
        let signatures = self
            .digests_to_sign()
            .iter()
            .map(|it| key.sign(it))
            .collect();
        Consent { signer, signatures }
    }

    pub(crate) fn certify(&self, consents: &[Consent]) -> Result<Certified> {
        let roster = self.ledger.roster();
        let committee = roster.committee();
        let signers = quorum_of(consents, &self.digests_to_sign(), roster)?;
        let on = |position: usize| -> Vec<_> {
            let signature = |it: &&Consent| (it.signer, it.signatures[position]);
            signers.iter().map(signature).collect()
        };

        let genesis = SignedGenesis {
            statement: self.ledger.genesis().clone(),
            signatures: on(0),
            history: Default::default(),
        };
        let mut published = BTreeMap::new();
        for (position, (window, (head, shards))) in (1..).zip(&self.windows) {
            let head = Certificate {
                statement: head.clone(),
                signatures: on(position),
            };
            published.insert(
                *window,
                Published {
                    head,
                    shards: shards.clone(),
                },
            );
        }
        let mut books = BTreeMap::<_, Vec<_>>::new();
        for (position, (shard, group)) in (1 + self.windows.len()..).zip(self.sighting_groups()) {
            let signers = &on(position)[..committee.one_honest()];
            for (index, id) in (0..).zip(group.leaves()) {
                let sighting = |&(signer, signature)| SheetSighting {
                    signer,
                    signature,
                    index,
                    proof: group.prove([index]),
                };
                books.entry(shard).or_default().push(SightedSheet {
                    sheet: self.books[&shard][id].clone(),
                    sightings: signers.iter().map(sighting).collect(),
                });
            }
        }
        Ok(Certified {
            genesis,
            published,
            books,
        })
    }
}
