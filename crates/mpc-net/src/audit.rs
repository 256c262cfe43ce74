//! Looking for lies among the vectors that an opening did not use.

use crate::{
    context::Context,
    exchange::{Received, Settled},
};
use bulkhead_mpc_core::{Evidence, folding, opening};
use bulkhead_primitives::{OperatorId, Signature};

/// After so many lies of one peer, evidence is looked for only at each power of two.
const LIES_ALWAYS_PURSUED: u32 = 16;

pub fn audit(
    context: &Context,
    Settled {
        name,
        right,
        vectors,
        unfolder,
    }: &Settled,
) {
    let (used, unused): (Vec<_>, Vec<_>) = vectors
        .iter()
        .partition(|vector| right.contains(&vector.sender));
    let used: Vec<_> = used.into_iter().map(Received::point).collect();
    for vector in unused {
        if context.is_blamed(vector.sender) {
            continue;
        }
        let lie = match unfolder {
            Some(_) => folding::first_lie(context.committee, &used, vector.point()),
            None => opening::first_lie(context.committee, &used, vector.point()),
        };
        if lie.is_none() {
            continue;
        }
        // A liar need not sign truly, and then there is no evidence. Looking for it ever more
        // rarely keeps such a liar from making us hash and verify without end.
        let lies = context.count_lie(vector.sender);
        if lies > LIES_ALWAYS_PURSUED && !lies.is_power_of_two() {
            continue;
        }
        let others = vectors
            .iter()
            .filter(|other| other.sender != vector.sender)
            .map(Received::signed);
        let evidence = match unfolder {
            Some(own) => Evidence::of_fold(&context.roster, *name, own, vector.signed(), others),
            None => Evidence::of_opening(&context.roster, *name, vector.signed(), others),
        };
        if let Some(evidence) = evidence {
            context.accuse(evidence);
        }
    }
}

impl Received {
    pub fn point(&self) -> (OperatorId, &[u8]) {
        (self.sender, &self.shares)
    }

    fn signed(&self) -> (OperatorId, Signature, &[u8]) {
        (self.sender, self.signature, &self.shares)
    }
}
