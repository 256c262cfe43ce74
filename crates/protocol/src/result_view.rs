//! One auction's result, as one bidder is shown it.
//!
//! Most of a result's bytes can be of no use to a bidder: the openings of commitments, which an
//! auditor reads in the record, and other parties' private outputs. A result is hashed so that both
//! can be left out. The openings are hashed apart. Private outputs, once there are more than a few,
//! are the leaves of a Merkle tree in bidder order.
//!
//! A cheater must not pass off a bidder's output as none. So a bidder is shown either its own leaf,
//! or the neighbours between which its leaf would be.

use crate::{
    extract::{ExtractedResult, ciphertext_for},
    load::LoadId,
    page::PAGE_BYTES,
    results::AuctionResult,
};
use bulkhead_primitives::{AuctionId, Digest, Outcome, Party, merkle};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::OnceLock};

/// So many private outputs are hashed and sent together, since a proof would cost more than it
/// saves.
const FEW_RECIPIENTS: usize = 4;
/// A number, a length or a party takes at most so much on the wire.
const NUMBER_BYTES: usize = 10;
const DIGEST_BYTES: usize = 33;

type PrivateOutput = (Party, Vec<u8>);

/// The fields are those of [`AuctionResult`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultView {
    pub auction: AuctionId,
    pub load: Option<LoadId>,
    pub parameters: Vec<u64>,
    /// Without the openings, and with only some of the private outputs if there is a `stretch`.
    pub outcome: Outcome,
    pub blamed: Vec<Party>,
    pub openings: Option<Digest>,
    pub stretch: Option<Box<Stretch>>,
}

/// Where the private outputs that are shown lie among all. They are next to one another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub first: u32,
    pub proof: merkle::Proof,
}

/// What a result's digest is taken of.
#[derive(Serialize)]
struct Preimage<'a> {
    auction: AuctionId,
    parameters: &'a [u64],
    guilty: Option<Party>,
    #[serde(with = "serde_bytes")]
    public: &'a [u8],
    private: Private<'a>,
    blamed: &'a [Party],
    openings: Option<Digest>,
}

impl Preimage<'_> {
    fn digest(&self, load: Option<LoadId>) -> Digest {
        match load {
            None => Digest::of("auction result", self),
            Some(load) => Digest::of("run of a load", &(load, self)),
        }
    }
}

#[derive(Serialize)]
enum Private<'a> {
    Few(&'a [PrivateOutput]),
    Root(Digest),
}

/// Who is guilty, the public bytes, and the private outputs.
fn parts(outcome: &Outcome) -> (Option<Party>, &[u8], &[PrivateOutput]) {
    match outcome {
        Outcome::Result { public, private } => (None, public, private),
        Outcome::Abort { guilty } => (Some(*guilty), &[], &[]),
    }
}

fn leaf(output: &PrivateOutput) -> Digest {
    Digest::of("private output", output)
}

fn private_tree(private: &[PrivateOutput]) -> merkle::Tree {
    merkle::Tree::new(private.iter().map(leaf).collect())
}

/// At least what a view takes on the wire. `recipients` is the size of the tree, if it has a
/// stretch.
fn size_bytes(
    parameters: &[u64],
    blamed: &[Party],
    public: &[u8],
    shown: &[PrivateOutput],
    recipients: Option<usize>,
) -> u64 {
    let numbers = 8 + parameters.len() + blamed.len() + 2 * shown.len();
    let private_bytes: usize = shown.iter().map(|(_, bytes)| bytes.len()).sum();
    // A stretch has two ends, and so needs at most two digests from each level of the tree.
    let levels = recipients.map_or(0, |recipients| 1 + recipients.max(1).ilog2() as usize);
    let digests = 1 + 2 * levels;
    (NUMBER_BYTES * numbers + DIGEST_BYTES * digests + public.len() + private_bytes) as u64
}

impl ResultView {
    /// The [digest](AuctionResult::digest) of the result that this is a view of. `None` if its
    /// proof has the wrong shape, or if it leaves open whether `party` has a private output.
    pub fn digest(&self, party: Party) -> Option<Digest> {
        let (guilty, public, shown) = parts(&self.outcome);
        let private = match &self.stretch {
            None => Private::Few(shown),
            Some(stretch) => Private::Root(stretch.root(shown, party)?),
        };
        let Self {
            auction,
            parameters,
            blamed,
            openings,
            ..
        } = self;
        let preimage = Preimage {
            auction: *auction,
            parameters,
            guilty,
            public,
            private,
            blamed,
            openings: *openings,
        };
        Some(preimage.digest(self.load))
    }

    /// What is left for `party` once the view has been verified.
    pub fn extract(self, party: Party) -> ExtractedResult {
        let ciphertext = ciphertext_for(&self.outcome, party).map(<[u8]>::to_vec);
        let (guilty, public) = match self.outcome {
            Outcome::Result { public, .. } => (None, public),
            Outcome::Abort { guilty } => (Some(guilty), Vec::new()),
        };
        ExtractedResult {
            auction: self.auction,
            load: self.load,
            parameters: self.parameters,
            guilty,
            public,
            blamed: self.blamed,
            ciphertext,
        }
    }

    /// At least what it takes on the wire.
    pub fn size_bytes(&self) -> u64 {
        let (_, public, shown) = parts(&self.outcome);
        let recipients = self
            .stretch
            .as_ref()
            .map(|stretch| stretch.proof.leaves as usize);
        size_bytes(&self.parameters, &self.blamed, public, shown, recipients)
    }
}

impl Stretch {
    fn root(&self, shown: &[PrivateOutput], party: Party) -> Option<Digest> {
        let end = self.first.checked_add(u32::try_from(shown.len()).ok()?)?;
        let is_not_before = self.first == 0 || shown.first()?.0 <= party;
        let is_not_after = end == self.proof.leaves || shown.last()?.0 >= party;
        if !is_not_before || !is_not_after {
            // The party's own output could be among those that are left out.
            return None;
        }
        self.proof
            .root((self.first..end).zip(shown.iter().map(leaf)))
    }
}

/// The hashes that all views of one result share. They are taken when the first is made.
#[derive(Default)]
pub struct ViewCache {
    openings: OnceLock<Option<Digest>>,
    /// Every bid may name another recipient, so its size counts in the capacity.
    private: OnceLock<merkle::LeaflessTree>,
}

impl AuctionResult {
    pub fn digest(&self) -> Digest {
        let (guilty, _, private) = parts(&self.outcome);
        let private = if private.len() <= FEW_RECIPIENTS {
            Private::Few(private)
        } else {
            Private::Root(private_tree(private).root())
        };
        let preimage = Preimage {
            auction: self.auction,
            parameters: &self.parameters,
            guilty,
            public: self.openings_and_outputs().1,
            private,
            blamed: &self.blamed,
            openings: self.openings_digest(),
        };
        preimage.digest(self.load)
    }

    /// A view that is larger than a page is the same for every party, so it has to be encoded only
    /// once.
    pub fn view(&self, party: Party, cache: &ViewCache) -> ResultView {
        let (guilty, _, private) = parts(&self.outcome);
        let shown = self.shown_to(party);
        let mut stretch = None;
        if private.len() > FEW_RECIPIENTS {
            let tree = cache
                .private
                .get_or_init(|| private_tree(private).without_leaves());
            let proof = tree.prove(shown.start as u32..shown.end as u32, |index| {
                leaf(&private[index])
            });
            stretch = Some(Box::new(Stretch {
                first: shown.start as u32,
                proof,
            }));
        }
        let outcome = match guilty {
            Some(guilty) => Outcome::Abort { guilty },
            None => Outcome::Result {
                public: self.openings_and_outputs().1.to_vec(),
                private: private[shown].to_vec(),
            },
        };
        ResultView {
            auction: self.auction,
            load: self.load,
            parameters: self.parameters.clone(),
            outcome,
            blamed: self.blamed.clone(),
            openings: *cache.openings.get_or_init(|| self.openings_digest()),
            stretch,
        }
    }

    /// The [size](ResultView::size_bytes) of the party's view, without making it.
    pub fn view_size_bytes(&self, party: Party) -> u64 {
        self.size_showing(self.shown_to(party))
    }

    fn size_showing(&self, shown: Range<usize>) -> u64 {
        let (_, _, private) = parts(&self.outcome);
        let (_, public) = self.openings_and_outputs();
        let recipients = if private.len() > FEW_RECIPIENTS {
            Some(private.len())
        } else {
            None
        };
        size_bytes(
            &self.parameters,
            &self.blamed,
            public,
            &private[shown],
            recipients,
        )
    }

    fn shown_to(&self, party: Party) -> Range<usize> {
        let (_, _, private) = parts(&self.outcome);
        let all = 0..private.len();
        if private.len() <= FEW_RECIPIENTS {
            return all;
        }
        let shown = match private.binary_search_by_key(&party, |(recipient, _)| *recipient) {
            Ok(own) => own..own + 1,
            Err(after) => after.saturating_sub(1)..all.end.min(after + 1),
        };
        if self.size_showing(shown.clone()) > PAGE_BYTES {
            all
        } else {
            shown
        }
    }

    pub(crate) fn openings_and_outputs(&self) -> (&[u8], &[u8]) {
        let (_, public, _) = parts(&self.outcome);
        // A record is hashed before it is believed, so the length may be anything.
        public.split_at(public.len().min(self.openings_bytes as usize))
    }

    fn openings_digest(&self) -> Option<Digest> {
        if self.openings_bytes == 0 {
            return None;
        }
        let (openings, _) = self.openings_and_outputs();
        Some(Digest::of(
            "openings",
            &(self.openings_bytes, serde_bytes::Bytes::new(openings)),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::codec;

    fn party(number: u32) -> Party {
        Party { number, role: 0 }
    }

    /// Its recipients are the parties 1, 3, 5 and so on.
    fn result(recipients: u32) -> AuctionResult {
        let private = (0..recipients)
            .map(|index| (party(2 * index + 1), vec![index as u8; 20]))
            .collect();
        AuctionResult {
            auction: 7,
            load: Some(u64::MAX),
            parameters: vec![1, 2],
            outcome: Outcome::Result {
                public: [vec![9; 5_000], vec![1, 2, 3]].concat(),
                private,
            },
            openings_bytes: 5_000,
            blamed: vec![party(4)],
        }
    }

    fn own_output(outcome: &Outcome, party: Party) -> Option<&PrivateOutput> {
        parts(outcome)
            .2
            .iter()
            .find(|(recipient, _)| *recipient == party)
    }

    #[test]
    fn every_view_has_the_results_digest_the_partys_output_and_little_else() {
        for recipients in [0, 1, 4, 5, 8, 9, 40] {
            let whole = result(recipients);
            let cache = ViewCache::default();
            for reader in (0..=2 * recipients + 1).map(party) {
                let view = whole.view(reader, &cache);
                assert_eq!(view.digest(reader), Some(whole.digest()));
                assert_eq!(
                    own_output(&view.outcome, reader),
                    own_output(&whole.outcome, reader)
                );
                assert_eq!(parts(&view.outcome).1, [1, 2, 3]);
                assert_eq!(view.size_bytes(), whole.view_size_bytes(reader));
                assert!(
                    codec::encode(&view).len() as u64 <= view.size_bytes()
                        && view.size_bytes() < 700
                );
            }
        }
    }

    #[test]
    fn no_view_that_hides_a_partys_output_passes_for_that_party() {
        let whole = result(9);
        let cache = ViewCache::default();
        for victim in (0..9).map(|index| party(2 * index + 1)) {
            for other in (0..20).map(party) {
                let view = whole.view(other, &cache);
                if own_output(&view.outcome, victim).is_none() {
                    assert_eq!(view.digest(victim), None);
                }
            }
            let mut emptied = whole.view(victim, &cache);
            emptied.outcome = Outcome::Result {
                public: vec![1, 2, 3],
                private: Vec::new(),
            };
            assert_eq!(emptied.digest(victim), None);
            emptied.stretch = None;
            assert_ne!(emptied.digest(victim), Some(whole.digest()));
        }
    }

    #[test]
    fn the_digest_covers_what_views_leave_out() {
        let mut digests = std::collections::BTreeSet::new();
        for change in 0..7 {
            let mut changed = result(9);
            let Outcome::Result { public, private } = &mut changed.outcome else {
                unreachable!()
            };
            match change {
                0 => {}
                1 => public[0] ^= 1,
                2 => private[8].1[0] ^= 1,
                5 => changed.load = None,
                6 => changed.load = Some(1),
                3 => changed.openings_bytes = 5_003,
                _ => changed.openings_bytes = u64::MAX,
            }
            assert!(digests.insert(changed.digest()));
        }
    }
}
