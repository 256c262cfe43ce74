//! A whole committee in one place, for tests.

use crate::{
    BlockName, CircuitsSerial, Seeds, Shares, Template, TripleLayout,
    opening::{self, VectorName},
    proof::{TripleProof, VerifierShares},
    triples::Block,
};
use bulkhead_primitives::{
    Committee, Digest, OperatorId, Roster, SecretKey, Shard, Signed, Statement, Window,
};
use std::sync::Arc;

pub const COMMITTEES: [Committee; 2] = [Committee::Four, Committee::Seven];
pub const SHARD: Shard = Shard {
    window: Window {
        deployment: 0,
        round: 0,
        stage: 0,
    },
    index: 0,
};
pub const VECTOR: VectorName = VectorName {
    shard: SHARD,
    epoch: 0,
    serial: CircuitsSerial(0),
    inputs: Digest::ZERO,
    stream: 0,
    index: 0,
};

/// The first block of a template.
pub fn block_of(template: Template) -> BlockName {
    BlockName::new(
        SHARD,
        0,
        CircuitsSerial(0),
        TripleLayout::SMALL,
        0,
        template,
        0,
    )
}

pub fn triples() -> BlockName {
    block_of(Template::AND)
}

pub struct Everyone {
    pub committee: Committee,
    pub roster: Roster,
    pub keys: Vec<SecretKey>,
    pub seeds: Vec<Arc<Seeds>>,
}

impl Everyone {
    pub fn new(committee: Committee) -> Self {
        let keys: Vec<_> = committee
            .operators()
            .map(|operator| SecretKey::from_seed(&[operator.0; 32]))
            .collect();
        let roster = Roster::new(
            Digest::ZERO,
            keys.iter().map(|key| key.public().clone()).collect(),
        )
        .unwrap();
        let seeds = Seeds::dealt(Digest::ZERO, committee, 0, 1)
            .into_iter()
            .map(Arc::new)
            .collect();
        Self {
            committee,
            roster,
            keys,
            seeds,
        }
    }

    pub fn sign<T: Statement>(&self, signer: usize, statement: T) -> Signed<T> {
        Signed::new(
            statement,
            &self.roster,
            OperatorId(signer as u8),
            &self.keys[signer],
        )
    }

    pub fn blocks(&self, name: BlockName) -> Vec<Block> {
        self.seeds
            .iter()
            .map(|seeds| Block::new(seeds, name))
            .collect()
    }

    pub fn random(&self, number: u8, words: usize) -> Vec<Shares> {
        let name = Digest([number; 32]);
        self.seeds
            .iter()
            .map(|seeds| seeds.random_bits(SHARD.window).draw(&name, words))
            .collect()
    }

    /// Panics unless every operator's shares are right.
    pub fn reveal(&self, shares: &[Shares]) -> Vec<u64> {
        let vectors: Vec<_> = shares.iter().map(vector).collect();
        let all = opening::interpolate(
            self.committee,
            self.committee.faults(),
            shares.len(),
            &numbered(&vectors),
        );
        all.unwrap().words().take(shares[0].words()).collect()
    }

    /// What everyone but the prover answers.
    pub fn answers(
        &self,
        claim: &Signed<TripleProof>,
        products: &[u8],
    ) -> Vec<Signed<VerifierShares>> {
        let blocks = self.blocks(claim.statement.block);
        let answer = |verifier: OperatorId| {
            let block = &blocks[verifier.index()];
            let checked = block.check(&self.roster, claim, products).unwrap();
            self.sign(verifier.index(), block.answer(&[checked]).remove(0))
        };
        self.committee.peers(claim.signer).map(answer).collect()
    }

    pub fn upholds(&self, claim: &Signed<TripleProof>, answers: &[Signed<VerifierShares>]) -> bool {
        claim.statement.is_upheld(
            self.committee,
            answers
                .iter()
                .map(|answer| (answer.signer, &answer.statement)),
        )
    }
}

pub fn vector(shares: &Shares) -> Vec<u8> {
    let mut vector = Vec::new();
    opening::pack(shares, 0..shares.groups(), &mut vector);
    vector
}

pub fn numbered(vectors: &[Vec<u8>]) -> Vec<(OperatorId, &[u8])> {
    (0..)
        .map(OperatorId)
        .zip(vectors.iter().map(Vec::as_slice))
        .collect()
}
