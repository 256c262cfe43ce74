//! An operator's signatures on a plan, and what a quorum's add up to: rule G8.

use crate::Plan;
use anyhow::{Context, Result, ensure};
use bulkhead_consensus::{Final, by_hand::Votes};
use bulkhead_primitives::{Digest, OperatorId, SecretKey, Signature};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Consent {
    signer: OperatorId,
    votes: Votes,
    by_root: Option<Signature>,
}

impl Plan {
    fn digest_for_roots(&self) -> Digest {
        Digest::of("consent to a plan", &self.id())
    }

    /// It takes the operator's root key too, if the ledger names one.
    pub(crate) fn consent(
        &self,
        signer: OperatorId,
        key: &SecretKey,
        root: Option<&SecretKey>,
    ) -> Result<Consent> {
        if let Some(named) = self.before.root(signer) {
            ensure!(
                root.map(SecretKey::public) == Some(named),
                "this takes the operator's root key, {named}. Name its file with `--root`"
            );
        }
        Ok(Consent {
            signer,
            votes: self.lots.sign(key),
            by_root: root.map(|root| root.sign(&self.digest_for_roots())),
        })
    }

    /// The plan's blocks, under a quorum's signatures.
    pub(crate) fn certify(&self, consents: &[Consent]) -> Result<Vec<Final>> {
        // Whoever has found the lost disks has their identity keys.
        let has_root = |consent: &&Consent| {
            let digest = self.digest_for_roots();
            let root = self.before.root(consent.signer);
            root.is_none_or(|root| consent.by_root.is_some_and(|it| root.verify(&digest, &it)))
        };
        let counted = consents.iter().filter(has_root);
        let votes = Vec::from_iter(counted.map(|it| (it.signer, &it.votes)));
        let quorum = self.before.roster().committee().quorum();
        self.lots.certify(&votes).with_context(|| {
            format!("it takes {quorum} operators' signatures on this plan, and there are fewer")
        })
    }
}
