//! An operator's signatures on a plan, and what a quorum's add up to.

use crate::Plan;
use anyhow::{Result, ensure};
use bulkhead_control::message::Published;
use bulkhead_primitives::{
    Certificate, Digest, OperatorId, SecretKey, Shard, Signature, Statement, Window, merkle,
};
use bulkhead_protocol::{
    genesis::SignedGenesis,
    ledger::Ledger,
    sighting::{SIGHTING_SHEETS_MAX, SheetSighting, SightedSheet, Sighting},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// On the new genesis. From format 11, also on each carried head, and then on the sighting of each group
/// of sheets.
#[derive(Clone, Serialize, Deserialize)]
pub struct Consent {
    pub(crate) signer: OperatorId,
    pub(crate) signatures: Vec<Signature>,
    /// On the new genesis.
    pub(crate) by_root: Option<Signature>,
}

/// All of a plan that needs signatures, with them.
pub(crate) struct Certified {
    pub genesis: SignedGenesis,
    pub published: BTreeMap<Window, Published>,
    pub books: BTreeMap<Shard, Vec<SightedSheet>>,
}

/// Those of exactly a quorum that have signed all these digests, in rising order of operator.
pub(crate) fn quorum_of<'a>(
    consents: &'a [Consent],
    digests: &[Digest],
    ledger: &Ledger,
) -> Result<Vec<&'a Consent>> {
    let roster = ledger.roster();
    let mut whole = BTreeMap::new();
    for consent in consents {
        // Whoever has found the lost disks has their identity keys.
        if let Some(root) = ledger.root(consent.signer)
            && !consent
                .by_root
                .is_some_and(|it| root.verify(&digests[0], &it))
        {
            continue;
        }
        let mut pairs = digests.iter().zip(&consent.signatures);
        // A cheater could sign the genesis truly, and spoil one head's certificate.
        if consent.signatures.len() == digests.len()
            && pairs.all(|(digest, it)| roster.verify(consent.signer, digest, it))
        {
            whole.insert(consent.signer, consent);
        }
    }
    let quorum = roster.committee().quorum();
    ensure!(
        whole.len() >= quorum,
        "it takes {quorum} operators' signatures on this plan, and there are {}",
        whole.len()
    );
    Ok(whole.into_values().take(quorum).collect())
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
        Consent {
            signer,
            signatures,
            by_root: None,
        }
    }

    pub(crate) fn certify(&self, consents: &[Consent]) -> Result<Certified> {
        let roster = self.ledger.roster();
        let committee = roster.committee();
        let signers = quorum_of(consents, &self.digests_to_sign(), &self.ledger)?;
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
