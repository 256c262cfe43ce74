//! Who may read which of a shard's results: rule H9 of `docs/protocol/computing.md`.

use crate::results::Results;
use bulkhead_engine::Engine;
use bulkhead_primitives::{Outcome, Party};
use bulkhead_protocol::input_schema::InputSchema;

/// For each party, the auctions in which it is a parameter or gets an output, and those whose public
/// outcome names it. Those in which it has bid are in the results' participation.
///
/// Bids choose the recipients, who need not even be admitted. So its size follows the number of
/// such pairs, which the capacity pays for, and never the number of parties times that of auctions.
#[derive(Default)]
pub struct Audience {
    /// Each parameter, recipient and publicly named party, with the place of its auction. Sorted.
    pub(crate) named: Vec<(Party, u32)>,
    /// Whether the rule outputs anything to all, so that any party may read any result.
    pub is_public: bool,
    /// Whether any auction may concern any party.
    pub is_everybody: bool,
}

impl Audience {
    /// `engine` is `None` while the rule is being loaded, or if this release cannot load it.
    pub fn new(results: &Results, form: &InputSchema, engine: Option<&Engine>) -> Self {
        let mut named = Vec::new();
        let mut has_public_outputs = false;
        for (place, result) in (0..).zip(&results.auctions) {
            let mut add = |party| named.push((party, place));
            form.parties(&result.parameters).for_each(&mut add);
            result.private().iter().for_each(|(party, _)| add(*party));
            // A winner or a guilty party need not have a bid: another's bid, a constant or persistent state
            // can name it. Only what every party may read is looked at, so being sent a result shows nothing.
            match (&result.outcome, engine) {
                (Outcome::Abort { guilty }, _) => add(*guilty),
                (Outcome::Result { public, .. }, Some(engine)) => {
                    engine
                        .public_parties(public)
                        .into_iter()
                        .flatten()
                        .for_each(add);
                }
                (Outcome::Result { .. }, None) => {}
            }
            has_public_outputs |= !result.openings_and_outputs().1.is_empty();
        }
        named.sort_unstable();
        named.shrink_to_fit();
        Self {
            named,
            is_public: engine.map_or(has_public_outputs, |it| it.interface().outputs_to_all()),
            // We cannot read whom an outcome names, and a party must not miss its own.
            is_everybody: engine.is_none() && has_public_outputs,
        }
    }

    pub fn names(&self, party: Party, place: u32) -> bool {
        self.named.binary_search(&(party, place)).is_ok()
    }

    /// Rising, and some more than once.
    pub fn of(&self, party: Party) -> impl Iterator<Item = u32> {
        let start = self.named.partition_point(|(other, _)| *other < party);
        self.named[start..]
            .iter()
            .take_while(move |(other, _)| *other == party)
            .map(|(_, index)| *index)
    }
}
