//! One auction's result, as one party is shown it: rule H9 of `docs/protocol/computing.md`.
//!
//! A view has the public outputs and the party's own private output. Hashes stand for all the rest, and
//! are [salted](crate::salt). So a view shows neither who else has an output, nor how many have.
//!
//! A view cannot prove that its party has no output. One with an output is [larger](ResultView::size_bytes)
//! than one without, and the party believes the size that t + 1 operators state.

mod output_tree;
#[cfg(test)]
mod tests;
mod unsalted;

pub use output_tree::levels_for;
pub use unsalted::Stretch;

use crate::{
    extract::{ExtractedResult, ciphertext_for},
    load::LoadId,
    results::{AuctionResult, Withheld},
    salt::Salt,
};
use bulkhead_primitives::{AuctionId, Digest, Outcome, Party, merkle};
use output_tree::OutputTree;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::OnceLock};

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
    /// Without the openings of commitments, and without other parties' outputs.
    pub outcome: Outcome,
    pub blamed: Vec<Party>,
    pub rest: Rest,
}

/// Stands for all that a view leaves out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rest {
    /// For a party without a private output.
    Root(Digest),
    /// From the party's private output up to that root.
    Path { salt: Salt, siblings: Vec<Digest> },
    /// For a result from before format 13, whose digest cannot be checked without some other parties' outputs.
    Unsalted {
        openings: Option<Digest>,
        stretch: Option<Box<Stretch>>,
    },
}

/// What all who may read a result are shown of it.
#[derive(Serialize)]
struct Common<'a> {
    auction: AuctionId,
    load: Option<LoadId>,
    parameters: &'a [u64],
    guilty: Option<Party>,
    #[serde(with = "serde_bytes")]
    public: &'a [u8],
    blamed: &'a [Party],
}

impl Common<'_> {
    fn digest(&self, root: Digest) -> Digest {
        Digest::of("salted result", &(self, root))
    }

    /// At least what a view takes on the wire.
    fn size_bytes(&self, shown: &[PrivateOutput], digests: usize) -> u64 {
        let numbers = 8 + self.parameters.len() + self.blamed.len() + 2 * shown.len();
        let private_bytes: usize = shown.iter().map(|(_, bytes)| bytes.len()).sum();
        (NUMBER_BYTES * numbers + DIGEST_BYTES * digests + self.public.len() + private_bytes) as u64
    }
}

/// Who is guilty, the public bytes, and the private outputs.
fn parts(outcome: &Outcome) -> (Option<Party>, &[u8], &[PrivateOutput]) {
    match outcome {
        Outcome::Result { public, private } => (None, public, private),
        Outcome::Abort { guilty } => (Some(*guilty), &[], &[]),
    }
}

impl ResultView {
    /// The [digest](AuctionResult::digest) of the result that this is a view of. `None` if it has the wrong
    /// shape, or is another party's.
    pub fn digest(&self, party: Party) -> Option<Digest> {
        let common = self.common();
        match (&self.rest, parts(&self.outcome).2) {
            (Rest::Root(root), []) => Some(common.digest(*root)),
            (Rest::Path { salt, siblings }, [own]) if own.0 == party => {
                Some(common.digest(output_tree::climb(salt, own, siblings)?))
            }
            (Rest::Unsalted { openings, stretch }, shown) => {
                unsalted::view_digest(&common, shown, *openings, stretch.as_deref(), party)
            }
            (Rest::Root(_) | Rest::Path { .. }, _) => None,
        }
    }

    /// Whether a view that has been verified leaves open if its party has a private output.
    pub fn may_omit_own_output(&self) -> bool {
        matches!(self.rest, Rest::Root(_)) && matches!(self.outcome, Outcome::Result { .. })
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
        let digests = match &self.rest {
            Rest::Root(_) => 1,
            Rest::Path { siblings, .. } => 1 + siblings.len(),
            Rest::Unsalted { stretch, .. } => {
                unsalted::digests(stretch.as_ref().map(|it| it.proof.leaves as usize))
            }
        };
        self.common().size_bytes(parts(&self.outcome).2, digests)
    }

    fn common(&self) -> Common<'_> {
        let (guilty, public, _) = parts(&self.outcome);
        Common {
            auction: self.auction,
            load: self.load,
            parameters: &self.parameters,
            guilty,
            public,
            blamed: &self.blamed,
        }
    }
}

/// The hashes that all views of one result share. They are taken when the first is made.
///
/// Every bid may name another recipient, so its size counts in the capacity.
#[derive(Default)]
pub struct ViewCache {
    salted: OnceLock<OutputTree>,
    unsalted: OnceLock<Box<(Option<Digest>, merkle::LeaflessTree)>>,
}

impl AuctionResult {
    pub fn digest(&self) -> Digest {
        match &self.withheld {
            Some(withheld) => self.common().digest(self.output_tree(withheld).root()),
            None => unsalted::digest(&self.common(), self.private(), self.openings_digest()),
        }
    }

    pub fn view(&self, party: Party, cache: &ViewCache) -> ResultView {
        let private = self.private();
        let shown = self.shown_to(party);
        let rest = match &self.withheld {
            Some(withheld) => {
                let tree = cache.salted.get_or_init(|| self.output_tree(withheld));
                match shown.clone().next() {
                    Some(own) => tree.path(withheld, private, own),
                    None => Rest::Root(tree.root()),
                }
            }
            None => {
                let hash = || Box::new((self.openings_digest(), unsalted::tree(private)));
                let (openings, tree) = &**cache.unsalted.get_or_init(hash);
                Rest::Unsalted {
                    openings: *openings,
                    stretch: Stretch::of(tree, private, shown.clone()),
                }
            }
        };
        let Common { guilty, public, .. } = self.common();
        let outcome = match guilty {
            Some(guilty) => Outcome::Abort { guilty },
            None => Outcome::Result {
                public: public.to_vec(),
                private: private[shown].to_vec(),
            },
        };
        ResultView {
            auction: self.auction,
            load: self.load,
            parameters: self.parameters.clone(),
            outcome,
            blamed: self.blamed.clone(),
            rest,
        }
    }

    /// The [size](ResultView::size_bytes) of the party's view, without making it.
    pub fn view_size_bytes(&self, party: Party) -> u64 {
        let private = self.private();
        let shown = &private[self.shown_to(party)];
        let digests = match &self.withheld {
            Some(_) if shown.is_empty() => 1,
            Some(withheld) => 1 + output_tree::path_length(withheld, private.len()),
            None => unsalted::digests(unsalted::tree_size(private)),
        };
        self.common().size_bytes(shown, digests)
    }

    /// Which of the private outputs the party's view has.
    pub fn shown_to(&self, party: Party) -> Range<usize> {
        let private = self.private();
        let own = private.binary_search_by_key(&party, |(recipient, _)| *recipient);
        match &self.withheld {
            Some(_) => own.map_or(0..0, |own| own..own + 1),
            None => unsalted::shown(private.len(), own),
        }
    }

    /// In bidder order.
    pub fn private(&self) -> &[PrivateOutput] {
        parts(&self.outcome).2
    }

    /// The public bytes that only auditors read, and those that every view has.
    pub fn openings_and_outputs(&self) -> (&[u8], &[u8]) {
        let (_, public, _) = parts(&self.outcome);
        // A record is hashed before it is believed, so the length may be anything.
        public.split_at(public.len().min(self.openings_bytes as usize))
    }

    fn common(&self) -> Common<'_> {
        Common {
            auction: self.auction,
            load: self.load,
            parameters: &self.parameters,
            guilty: parts(&self.outcome).0,
            public: self.openings_and_outputs().1,
            blamed: &self.blamed,
        }
    }

    fn output_tree(&self, withheld: &Withheld) -> OutputTree {
        let beside = Digest::of("withheld", &(withheld, self.openings_digest()));
        OutputTree::new(withheld, self.private(), beside)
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
