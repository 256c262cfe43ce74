//! A bidder signs garbled copies of its sheets. The honest operators are all given the same ones,
//! since no sheet counts that fewer than three have had.

use super::{garble::garbled, scenario, seeds, within_memory};
use bulkhead_host::Rng;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Exchange, stage},
};
use bulkhead_primitives::Digest;
use bulkhead_protocol::{bidder::Request, sheet::Sheet};
use rand::SeedableRng;
use std::sync::Arc;

/// Three for each of seven operators.
const COPIES: usize = 21;

struct Scribbler(Vec<Arc<Exchange>>);

impl Meddler for Scribbler {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Request(Request::Submit(sheets)) = &message else {
            return vec![message];
        };
        let mut copies = Vec::new();
        for sheet in sheets {
            let mut random = Rng::from_seed(Digest::of("copies", sheet).0);
            copies.extend((0..COPIES).filter_map(|_| self.copy(insider, sheet, &mut random)));
        }
        let submit = |copy| Message::Request(Request::Submit(vec![copy]));
        [message]
            .into_iter()
            .chain(copies.into_iter().map(submit))
            .collect()
    }
}

impl Scribbler {
    fn copy(&self, insider: &Insider, sheet: &Sheet, random: &mut Rng) -> Option<Sheet> {
        let key = &self.0[sheet.header.shard.window.deployment as usize].keys[&sheet.header.party];
        let Sheet { header, sealed, .. } = garbled(sheet, random)?;
        Some(Sheet::sign(
            header,
            sealed,
            insider.ledger.as_ref()?.roster().genesis(),
            key,
        ))
    }
}

/// Some copies are sound sheets of unknown bids, so the central program cannot say what the results
/// should be. The simulator finds that out last, when every bidder has read every result and the
/// record has been verified.
#[test]
fn signed_nonsense_stops_no_round() {
    for seed in seeds(0..6) {
        let mut scenario = scenario(seed);
        let exchanges = scenario.exchanges.clone();
        scenario
            .meddlers
            .push(Box::new(move || Box::new(Scribbler(exchanges.clone()))));
        let error = within_memory(seed, || stage(seed, scenario, async |_| ()))
            .err()
            .expect("a copy counts");
        assert!(
            error.to_string().starts_with("nobody sent sheet"),
            "seed {seed} failed: {error:#}"
        );
    }
}
