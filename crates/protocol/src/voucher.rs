//! Vouchers, with which a party proves a private output to anyone: rules T1 to T4.
//!
//! A result holds a private output as a ciphertext under a one-time pad, so by itself it fits any
//! plaintext. Once a window is published, the holders of each seed commit to that seed's
//! [part](PadPart) of every pad. Five operators then sign one root over the commitments of *all*
//! seeds, which goes into the log. To disclose an output is to open one commitment for each seed.
//!
//! For each recipient and seed there is a tree over the recipient's outputs in the shard, which the
//! recipient can rebuild from its output keys. The roots for all seeds make the recipient's *leaf*.
//! The leaves are cut into *pages*, so that no message or reading grows with their number. Each page
//! is a tree, and the voucher has the root over the pages.
//!
//! In a round that opened under protocol 15, a page's tree has one width however few its leaves are, so that a
//! proof does not count the recipients. A salt ends such a page, and picks the leaves' places.

use crate::{
    motion::Program,
    results::{AuctionResult, Head, ShardResult},
    salt::ShardSalt,
    scattered::ScatteredTree,
};
use bulkhead_mpc_core::{Holders, OutputPads, PadPart};
use bulkhead_primitives::{
    AuctionId, Certificate, Committee, Digest, OperatorId, Outcome, Party, Roster, Statement,
    Window, merkle,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

/// How many recipients each page has but the last. A voucher without any has one empty page.
pub const PAGE_RECIPIENTS: usize = 1 << 13;
/// An encoded [`VoucherPage`] is never longer: its leaves, each with its length, and room for its
/// certificate and path.
pub const PAGE_BYTES_MAX: usize = PAGE_RECIPIENTS * (1 + size_of::<Digest>()) + (4 << 10);

/// No plain tree over a page is so wide, so the two cannot pass for each other.
const SCATTERED_LEVELS: u32 = PAGE_RECIPIENTS.ilog2() + 1;

/// "These results are of this program, and these are the pads of their private outputs."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub cleared: ShardResult,
    /// See [`program_digest`].
    pub program: Digest,
    /// The Merkle root of the pages' roots. The pages have each recipient's [`leaf`], in [their order](outputs_by_recipient).
    pub pads: Digest,
}

impl Statement for Voucher {
    const DOMAIN: &'static str = "voucher";

    fn window(&self) -> Option<Window> {
        Some(self.cleared.shard.window)
    }
}

/// Unlike [`Program::hash`], it covers the name and the text of the source.
pub fn program_digest(program: &Program) -> Digest {
    Digest::of("vouched program", program)
}

/// Some of a voucher's leaves, as the operators keep and send them. It needs no seeds any more.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherPage {
    pub certificate: Certificate<Voucher>,
    pub number: u32,
    /// And after them its salt, if it has one.
    pub leaves: Vec<Digest>,
    /// From the page up to the voucher.
    pub path: merkle::Proof,
}

impl VoucherPage {
    /// How many the voucher has.
    pub fn pages(&self) -> u32 {
        self.path.leaves
    }

    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        if self.leaves.len() > PAGE_RECIPIENTS + 1 || !self.certificate.verify(roster) {
            return false;
        }
        if self.plain_tree().is_some() {
            return true;
        }
        !self.leaves.is_empty() && self.has_root(scatter(&self.leaves).root())
    }

    /// Of the leaf at this index in the page, which must have been verified.
    pub fn place(&self, index: u32) -> Place {
        let leaf = match self.plain_tree() {
            Some(tree) => (index, tree.prove([index])),
            None => scatter(&self.leaves).prove(index as usize),
        };
        let page = (self.number, self.path.clone());
        Place { leaf, page }
    }

    /// `None` unless the voucher is for a page without a salt.
    fn plain_tree(&self) -> Option<merkle::Tree> {
        let tree = merkle::Tree::new(self.leaves.clone());
        self.has_root(tree.root()).then_some(tree)
    }

    fn has_root(&self, root: Digest) -> bool {
        self.path.root([(self.number, root)]) == Some(self.certificate.statement.pads)
    }
}

/// The last of the leaves is the salt.
fn scatter(leaves: &[Digest]) -> ScatteredTree {
    let secret = Digest::of("secret of a voucher's page", leaves);
    ScatteredTree::new(secret, SCATTERED_LEVELS, leaves)
}

/// Where a recipient's leaf is in a voucher.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its place in its page's tree, and its path there.
    pub leaf: (u32, merkle::Proof),
    /// The page's number, and its path.
    pub page: (u32, merkle::Proof),
}

impl Place {
    /// What [`Voucher::pads`] is if this leaf is here.
    pub fn root(&self, leaf: Digest) -> Option<Digest> {
        let (index, in_page) = &self.leaf;
        let (number, among_pages) = &self.page;
        among_pages.root([(*number, in_page.root([(*index, leaf)])?)])
    }
}

/// A voucher's leaves, as its maker finishes them page by page. The default is for a round of protocol 14.
#[derive(Default)]
pub struct Leaves {
    salt: Option<ShardSalt>,
    pages: Vec<Vec<Digest>>,
    roots: Vec<Digest>,
}

impl Leaves {
    pub fn salted(salt: ShardSalt) -> Self {
        Self {
            salt: Some(salt),
            ..Self::default()
        }
    }

    pub fn pages(&self) -> u32 {
        self.pages.len() as u32
    }

    pub fn add_page(&mut self, mut leaves: Vec<Digest>) {
        let root = match self.salt {
            Some(salt) => {
                leaves.push(salt.cover(Digest::of("page of a voucher", &self.pages())));
                scatter(&leaves).root()
            }
            None => merkle::Tree::new(leaves.clone()).root(),
        };
        self.roots.push(root);
        self.pages.push(leaves);
    }

    pub fn root(&self) -> Digest {
        merkle::Tree::new(self.roots.clone()).root()
    }

    pub fn into_pages(self, certificate: &Certificate<Voucher>) -> Vec<VoucherPage> {
        let tree = merkle::Tree::new(self.roots);
        let page = |(number, leaves)| VoucherPage {
            certificate: certificate.clone(),
            number,
            leaves,
            path: tree.prove([number]),
        };
        (0..).zip(self.pages).map(page).collect()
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
    /// Of the party's leaf. `None` if it has no outputs.
    pub place: Option<Place>,
}

/// The auction and the length of each private output that one party has in one shard, rising.
pub type Outputs = Vec<(AuctionId, u64)>;

/// In the order of a voucher's leaves. That follows from the salt, or a leaf's place would show how many
/// parties with lower numbers have outputs.
pub fn outputs_by_recipient(results: &[AuctionResult], salt: ShardSalt) -> Vec<(Party, Outputs)> {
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
    let mut outputs = Vec::from_iter(outputs);
    if salt.is_salted() {
        outputs.sort_by_cached_key(|(party, _)| salt.cover(Digest::of("recipient", party)));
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

/// For one seed, the root of each recipient's tree, in the order of the leaves.
pub type Column = Vec<Digest>;

/// The whole columns of one operator's own seeds: rule T1.
pub struct OwnColumns {
    committee: Committee,
    recipients: Vec<Party>,
    columns: BTreeMap<Holders, Column>,
}

impl OwnColumns {
    pub fn new(committee: Committee, operator: OperatorId) -> Self {
        let held = Holders::including(committee, operator);
        Self {
            committee,
            recipients: Vec::new(),
            columns: held.map(|holders| (holders, Column::new())).collect(),
        }
    }

    /// Takes the next recipient, with its [`trees`].
    pub fn add(&mut self, recipient: Party, trees: &[merkle::Tree]) {
        self.recipients.push(recipient);
        for (column, tree) in self.columns.values_mut().zip(trees) {
            column.push(tree.root());
        }
    }

    /// One page of one column. `None` if there is no such page.
    pub fn column(&self, holders: Holders, page: u32) -> Option<Column> {
        Some(self.columns.get(&holders)?[self.rows(page)?].to_vec())
    }

    /// A page, with our own columns alone. `None` if there is no such page.
    pub fn page(&self, page: u32) -> Option<Columns> {
        let rows = self.rows(page)?;
        let mut own = BTreeMap::new();
        for (holders, column) in &self.columns {
            own.insert(*holders, column[rows.clone()].to_vec());
        }
        let recipients = self.recipients[rows].to_vec();
        Some(Columns::new(self.committee, recipients, own))
    }

    fn rows(&self, page: u32) -> Option<Range<usize>> {
        let start = (page as usize).checked_mul(PAGE_RECIPIENTS)?;
        if page > 0 && start >= self.recipients.len() {
            return None;
        }
        Some(start..self.recipients.len().min(start + PAGE_RECIPIENTS))
    }
}

/// One page of the columns that one operator has, on its way to a voucher: rule T2.
pub struct Columns {
    committee: Committee,
    recipients: Vec<Party>,
    known: BTreeMap<Holders, Column>,
    offered: BTreeMap<(Holders, OperatorId), Column>,
}

impl Columns {
    /// `own` are those of the operator's own seeds.
    fn new(committee: Committee, recipients: Vec<Party>, own: BTreeMap<Holders, Column>) -> Self {
        Self {
            committee,
            recipients,
            known: own,
            offered: BTreeMap::new(),
        }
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
    /// Of the recipient's leaf.
    pub place: Place,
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
        if self.place.root(leaf(party, &roots)) != Some(voucher.pads) {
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
    use bulkhead_primitives::{codec, golden::sample};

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
    fn every_recipient_is_in_one_page_however_many_there_are() {
        let trees = vec![merkle::Tree::new(Vec::new()); 15];
        for (recipients, pages) in [(0, 1), (1, 1), (8192, 1), (8193, 2), (130_000, 16)] {
            let mut own = OwnColumns::new(Committee::Seven, OperatorId(0));
            let all: Vec<_> = (0..recipients).map(Party::from_word).collect();
            for party in &all {
                own.add(*party, &trees);
            }
            let found: Vec<_> = (0..).map_while(|page| own.page(page)).collect();
            assert_eq!(found.len(), pages);
            let paged: Vec<_> = found.into_iter().flat_map(|it| it.recipients).collect();
            assert!(paged == all);
        }
    }

    #[test]
    fn a_page_verifies_only_whole_and_in_its_own_place() {
        assert_pages_verify_only_whole(Leaves::default());
        assert_pages_verify_only_whole(Leaves::salted(sample()));
    }

    fn assert_pages_verify_only_whole(mut leaves: Leaves) {
        let ledger = fixtures::ledger(1);
        let leaf = |index: usize| Digest::of("leaf", &index);
        leaves.add_page((0..PAGE_RECIPIENTS).map(leaf).collect());
        leaves.add_page(vec![leaf(1), leaf(2), leaf(3)]);
        let statement = Voucher {
            pads: leaves.root(),
            ..sample()
        };
        let sign = |signer| fixtures::sign(&ledger, signer, statement.clone());
        let votes: Vec<_> = Committee::Seven.operators().map(sign).collect();
        let certificate = Certificate::gather(&statement, &votes, Committee::Seven).unwrap();
        let pages = leaves.into_pages(&certificate);
        assert!(pages.iter().all(|page| page.verify(ledger.roster())));
        assert!(codec::encoded_bytes(&pages[0]) + 32 * size_of::<Digest>() < PAGE_BYTES_MAX);
        assert_eq!(pages[1].place(2).root(leaf(3)), Some(statement.pads));

        let forgeries: [fn(&mut VoucherPage); 6] = [
            |page| page.leaves.clear(),
            |page| page.leaves.swap(0, 1),
            |page| page.number = 0,
            |page| page.leaves.truncate(2),
            |page| page.path.leaves = 3,
            |page| page.certificate.signatures.truncate(4),
        ];
        for forge in forgeries {
            let mut page = pages[1].clone();
            forge(&mut page);
            assert!(!page.verify(ledger.roster()));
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
        assert_eq!(columns.known.get(&holders), None);

        let truth = vec![Digest([2; 32])];
        for honest in [2, 3, 4] {
            columns.offer(OperatorId(honest), holders, truth.clone());
        }
        assert_eq!(columns.known.get(&holders), Some(&truth));
    }
}
