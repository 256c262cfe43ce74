//! Founding on the word of a quorum's administrators, when the first ceremony stalls.
//!
//! Each node has a *code*, which is drawn with its folder. The administrators tell each other theirs, and
//! each gives its node the list. The genesis follows from that list alone, so no cheater has a say in
//! it, and it has no seeds: the log makes those. An honest node signs no list without its own code. So
//! the genesis is new, and nothing that an earlier cluster has signed counts under it.
//!
//! No timer may do this. Five disks that have failed to mount would then found a second cluster.

use super::Founding;
use crate::Error;
use bulkhead_primitives::{Digest, OperatorId, Signature, Statement};
use bulkhead_protocol::genesis::SignedGenesis;
use std::collections::BTreeSet;

/// Twelve digits can be read out, and never meet an earlier folder's by chance.
const CODES: u64 = 1_000_000_000_000;

impl Founding<'_> {
    pub(super) fn own_code(&self) -> u64 {
        let digest = Digest::of("founding code", &self.progress.draw.nonce);
        u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])) % CODES
    }

    pub(super) async fn choose(&mut self, codes: &BTreeSet<u64>) -> Result<(), Error> {
        // Otherwise it could be an earlier cluster's genesis, under which this operator has voted.
        if !codes.contains(&self.own_code()) || codes.len() < self.context.committee.quorum() {
            return Ok(());
        }
        let genesis = self.genesis(vec![Digest::of("founding codes", codes)], Vec::new());
        if self.progress.chosen.as_ref() != Some(&genesis) {
            self.progress.chosen = Some(genesis);
            self.progress.signed_on = self.folder;
            self.choices.clear();
            self.save().await?;
        }
        Ok(())
    }

    pub(super) fn own_choice(&self) -> Option<Signature> {
        let chosen = self.progress.chosen.as_ref()?;
        Some(self.context.key.sign(&chosen.digest(&chosen.id())))
    }

    pub(super) fn hear_choice(&mut self, from: OperatorId, signature: Signature) {
        if let Some(chosen) = &self.progress.chosen
            && chosen.keys[from.index()].verify(&chosen.digest(&chosen.id()), &signature)
        {
            self.choices.insert(from, signature);
        }
    }

    pub(super) fn chosen_by_a_quorum(&self) -> Option<SignedGenesis> {
        let chosen = self.progress.chosen.as_ref()?;
        // A peer that has founded no longer sends its own signature, but a quorum's.
        let mut shown = self.reports.values().map(|report| &report.genesis);
        if let Some(whole) = shown.find(|it| it.statement == *chosen) {
            return Some(whole.clone());
        }
        let others = self.context.committee.quorum() - 1;
        if self.choices.len() < others {
            return None;
        }
        let mut signatures = Vec::from_iter(self.choices.clone().into_iter().take(others));
        signatures.push((self.context.me, self.own_choice()?));
        signatures.sort_unstable();
        Some(SignedGenesis {
            statement: chosen.clone(),
            signatures,
            history: Default::default(),
        })
    }
}
