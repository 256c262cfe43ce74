//! Vouchers, with which a party proves a private output to anyone: rules T1 to T4.
//!
//! A result holds a private output as a ciphertext under a one-time pad, so by itself it fits any
//! plaintext. Once a window is published, the holders of each seed commit to that seed's
//! [part](PadPart) of every pad. Five operators then sign one root over the commitments of *all*
//! seeds, which goes into the log. To disclose an output is to open one commitment for each seed.
//!
//! The tree has three levels. For each recipient and seed there is a tree over the recipient's
//! outputs in the shard, which the recipient can rebuild from its pad keys. The roots for all seeds
//! make the recipient's *leaf*. The voucher has the root over those leaves.

use crate::{
    motion::Program,
    results::{AuctionResult, Head, ShardResult},
};
use bulkhead_mpc_core::{Holders, OutputPads, PadPart};
use bulkhead_primitives::{
    AuctionId, Certificate, Committee, Digest, OperatorId, Outcome, Party, Roster, Statement,
    Window, merkle,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A shard with more recipients gets no voucher, since a digest for each would not fit in a frame.
pub const RECIPIENTS_MAX: usize = 120_000;

/// "These results are of this program, and these are the pads of their private outputs."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub cleared: ShardResult,
    /// See [`program_digest`].
    pub program: Digest,
    /// The Merkle root of each recipient's [`leaf`], in bidder order.
    pub pads: Digest,
}

impl Statement for Voucher {
    const DOMAIN: &'static str = "voucher";
}

/// Unlike [`Program::hash`], it covers the name and the text of the source.
pub fn program_digest(program: &Program) -> Digest {
    Digest::of("vouched program", program)
}

/// A voucher as the operators keep it. It needs no seeds any more.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredVoucher {
    pub certificate: Certificate<Voucher>,
    pub leaves: Vec<Digest>,
}

impl StoredVoucher {
    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        self.certificate.verify(roster)
            && merkle::Tree::new(self.leaves.clone()).root() == self.certificate.statement.pads
    }
}

/// What one operator says to a party that wants to prove one auction's result. Nothing in it need
/// be believed, since the party checks the proof that it makes from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherExcerpt {
    pub head: Certificate<Head>,
    pub voucher: Certificate<Voucher>,
    /// The [size](crate::result_view::ResultView::size_bytes) of the party's view of the result.
    pub view_bytes: u64,
    /// All the party's outputs in the shard.
    pub outputs: Outputs,
    /// The index of the party's leaf, and its path. `None` if it has no outputs.
    pub place: Option<(u32, merkle::Proof)>,
}

/// The auction and the length of each private output that one party has in one shard, rising.
pub type Outputs = Vec<(AuctionId, u64)>;

pub fn outputs_by_recipient(results: &[AuctionResult]) -> BTreeMap<Party, Outputs> {
    let mut outputs = BTreeMap::<Party, Outputs>::new();
    for result in results {
        let Outcome::Result { private, .. } = &result.outcome else {
            continue;
        };
        for (party, ciphertext) in private {
            let output = (result.auction, ciphertext.len() as u64);
            outputs.entry(*party).or_default().push(output);
        }
    }
    outputs
}

/// For each of the seeds of `pads`, the tree of commitments to its parts of these outputs' pads.
pub fn trees(pads: &OutputPads, window: Window, outputs: &Outputs) -> Vec<merkle::Tree> {
    let mut commitments = vec![Vec::with_capacity(outputs.len()); pads.seeds()];
    for &(auction, length) in outputs {
        let parts = pads.parts(window, auction, length as usize);
        for (of_seed, part) in commitments.iter_mut().zip(parts) {
            of_seed.push(part.commitment(window, auction));
        }
    }
    commitments.into_iter().map(merkle::Tree::new).collect()
}

/// `roots` has those of a party's [`trees`], for every seed.
pub fn leaf(party: Party, roots: &[Digest]) -> Digest {
    Digest::of("recipient's pads", &(party, roots))
}

/// For one seed, the root of each recipient's tree, in bidder order.
pub type Column = Vec<Digest>;

/// The columns that one operator has, on its way to a voucher: rule T2.
pub struct Columns {
    committee: Committee,
    recipients: Vec<Party>,
    known: BTreeMap<Holders, Column>,
    offered: BTreeMap<(Holders, OperatorId), Column>,
}

impl Columns {
    /// `own` are those of the operator's own seeds.
    pub fn new(
        committee: Committee,
        recipients: Vec<Party>,
        own: BTreeMap<Holders, Column>,
    ) -> Self {
        Self {
            committee,
            recipients,
            known: own,
            offered: BTreeMap::new(),
        }
    }

    pub fn get(&self, holders: Holders) -> Option<&Column> {
        self.known.get(&holders)
    }

    /// Whether this operator could still give a column that is lacking.
    pub fn awaits(&self, operator: OperatorId) -> bool {
        Holders::including(self.committee, operator).any(|holders| {
            !self.known.contains_key(&holders) && !self.offered.contains_key(&(holders, operator))
        })
    }

    pub fn offer(&mut self, from: OperatorId, holders: Holders, column: Column) {
        let is_holder = Holders::including(self.committee, from).any(|held| held == holders);
        if !is_holder || self.known.contains_key(&holders) || column.len() != self.recipients.len()
        {
            return;
        }
        let others = holders.members().filter(|holder| *holder != from);
        let alike = others.filter(|holder| self.offered.get(&(holders, *holder)) == Some(&column));
        // One of t + 1 holders is honest. If t sufficed, cheaters could have a false pad vouched for.
        if 1 + alike.count() >= self.committee.one_honest() {
            self.known.insert(holders, column);
        } else {
            self.offered.insert((holders, from), column);
        }
    }

    /// `None` until there is a column for every seed.
    pub fn leaves(&self) -> Option<Vec<Digest>> {
        let columns = Holders::all(self.committee).map(|holders| self.known.get(&holders));
        let columns: Vec<&Column> = columns.collect::<Option<_>>()?;
        let mut leaves = Vec::with_capacity(self.recipients.len());
        for (index, party) in self.recipients.iter().enumerate() {
            let roots: Vec<Digest> = columns.iter().map(|column| column[index]).collect();
            leaves.push(leaf(*party, &roots));
        }
        Some(leaves)
    }
}

/// The pad of one private output, with its paths up to a voucher.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    /// The output's index among those of its recipient in the shard.
    pub output: u32,
    /// For each seed, the part and its path in that seed's tree.
    pub parts: Vec<(PadPart, merkle::Proof)>,
    /// The index of the recipient's leaf, and its path.
    pub place: (u32, merkle::Proof),
}

impl Disclosure {
    /// `None` if the excerpt shows no output in this auction.
    pub fn new(pads: &OutputPads, excerpt: &VoucherExcerpt, auction: AuctionId) -> Option<Self> {
        let window = excerpt.voucher.statement.cleared.shard.window;
        let outputs = &excerpt.outputs;
        let output = outputs.iter().position(|(of, _)| *of == auction)?;
        let (_, length) = outputs[output];
        let trees = trees(pads, window, outputs);
        let paths = trees.iter().map(|tree| tree.prove([output as u32]));
        let parts = pads.parts(window, auction, length as usize);
        Some(Self {
            output: output as u32,
            parts: parts.into_iter().zip(paths).collect(),
            place: excerpt.place.clone()?,
        })
    }

    /// The plaintext of a party's output. `None` unless the voucher is for this very pad.
    pub fn open(
        &self,
        voucher: &Voucher,
        party: Party,
        auction: AuctionId,
        ciphertext: &[u8],
    ) -> Option<Vec<u8>> {
        let window = voucher.cleared.shard.window;
        let mut plaintext = ciphertext.to_vec();
        let mut roots = Vec::new();
        for (part, path) in &self.parts {
            roots.push(path.root([(self.output, part.commitment(window, auction))])?);
            for (byte, pad) in plaintext.iter_mut().zip(&part.stream) {
                *byte ^= pad;
            }
        }
        // The leaf covers the number of parts and the length of each, so those need no check.
        let (index, path) = &self.place;
        if path.root([(*index, leaf(party, &roots))]) != Some(voucher.pads) {
            return None;
        }
        Some(plaintext)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures,
        ledger::{Entry, Ledger, Rejection},
    };
    use bulkhead_primitives::golden::sample;

    #[test]
    fn the_log_takes_one_voucher_for_a_shard_and_none_for_its_past() {
        let mut ledger = fixtures::ledger(2);
        let entry = |ledger: &Ledger, round, index, keys: [u8; 5]| {
            let shard = Window {
                round,
                ..Window::first(0)
            }
            .shard(index);
            let mut statement = sample::<Voucher>();
            statement.cleared.shard = shard;
            let mut signatures = Vec::new();
            for (signer, key) in (0..).zip(keys) {
                let vote = fixtures::sign(ledger, OperatorId(key), statement.clone());
                signatures.push((OperatorId(signer), vote.signature));
            }
            Entry::Voucher(Box::new(Certificate {
                statement,
                signatures,
            }))
        };
        let five = [0, 1, 2, 3, 4];
        for (round, index, keys, expected) in [
            (1, 0, [0, 1, 2, 0, 1], Err(Rejection::Unsigned)),
            (1, 0, five, Ok(())),
            (1, 0, five, Err(Rejection::Repeated)),
            (0, 0, five, Err(Rejection::Repeated)),
            (0, 1, five, Ok(())),
            (2, 0, five, Ok(())),
        ] {
            let entry = entry(&ledger, round, index, keys);
            assert_eq!(ledger.apply(&entry), expected);
        }
    }

    #[test]
    fn a_column_takes_three_of_its_own_holders() {
        let committee = Committee::Seven;
        let holders = Holders::all(committee).next().unwrap();
        let mut columns = Columns::new(committee, vec![Party::from_word(0)], BTreeMap::new());
        let lie = vec![Digest([1; 32])];
        // Operators 5 and 6 do not hold this seed.
        for liar in [0, 0, 1, 1, 5, 6] {
            columns.offer(OperatorId(liar), holders, lie.clone());
        }
        assert_eq!(columns.get(holders), None);

        let truth = vec![Digest([2; 32])];
        for honest in [2, 3, 4] {
            columns.offer(OperatorId(honest), holders, truth.clone());
        }
        assert_eq!(columns.get(holders), Some(&truth));
    }
}
