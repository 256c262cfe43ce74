//! Looking for lies among the vectors that an opening did not use.

use crate::{
    context::Context,
    exchange::{Received, Settled},
};
use bulkhead_primitives::{OperatorId, Signature};
use bulkhead_sharing::{Evidence, opening};

pub fn audit(context: &Context, Settled { name, right, vectors }: &Settled) {
    let (used, unused): (Vec<_>, Vec<_>) = vectors.iter().partition(|vector| right.contains(&vector.sender));
    let used: Vec<_> = used.into_iter().map(Received::point).collect();
    for vector in unused.into_iter().filter(|vector| !context.is_named(vector.sender)) {
        if opening::first_lie(context.committee, &used, vector.point()).is_none() {
            continue;
        }
        // A liar need not sign truly, and then there is no evidence. Looking for it ever more rarely keeps
        // such a liar from making us hash and verify without end.
        let lies = context.count_lie(vector.sender);
        if (lies <= 16 || lies.is_power_of_two())
            && let others = vectors.iter().filter(|other| other.sender != vector.sender).map(Received::signed)
            && let Some(evidence) = Evidence::of_opening(&context.roster, *name, vector.signed(), others)
        {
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
