//! Which of a party's *postings* an auction was. Format 12 ran each as a plain auction, whose result has no reference.
//!
//! It listed one party's postings next to each other, by rising reference. If it has passed over some, those with
//! equal parameters still pair up in order.

use super::{
    awards::Award,
    loads::{Load, LoadState},
    results::AuctionResult,
};
use bulkhead_protocol::load::Reference;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

const TRANSFER_VERSION: u64 = u64::MAX;

/// What a party has signed for one round, and the operators have not refused.
#[derive(Default)]
pub struct Postings {
    /// By reference and version. `None` withdraws.
    pub rows: BTreeMap<(u64, u64), Option<Value>>,
}

/// The postings and auctions of a round that have the same parameters.
#[derive(Default)]
struct Alike {
    /// Those whose last row has them, rising.
    listed: Vec<u64>,
    /// Those of which any row has them.
    signed: BTreeSet<u64>,
    auctions: BTreeSet<u32>,
}

/// By their parameters as text.
pub struct Pairing(BTreeMap<String, Alike>);

impl Postings {
    /// Those that may have run.
    pub fn references(&self) -> BTreeSet<Reference> {
        let posted = self.rows.iter().filter(|(_, it)| it.is_some());
        posted.map(|((it, _), _)| Reference::from(*it)).collect()
    }

    /// Those whose last row is a withdrawal. One with the highest version only moved a load to a later version of the rule.
    pub fn cancelled(&self) -> BTreeSet<Reference> {
        let rows = self
            .rows
            .iter()
            .filter(|((_, version), _)| *version < TRANSFER_VERSION);
        let last = BTreeMap::from_iter(rows.map(|((reference, _), it)| (*reference, it)));
        let withdrawn = last.into_iter().filter(|(_, it)| it.is_none());
        withdrawn.map(|(reference, _)| reference.into()).collect()
    }

    pub fn pair_with(&self, results: &[AuctionResult]) -> Pairing {
        let mut all = BTreeMap::<_, Alike>::new();
        let mut listed = Vec::new();
        let mut rows = self.rows.iter().peekable();
        while let Some((&(reference, _), parameters)) = rows.next() {
            let Some(parameters) = parameters else {
                continue;
            };
            let alike = all.entry(parameters.to_string()).or_default();
            alike.signed.insert(reference);
            if rows.peek().is_none_or(|((next, _), _)| *next != reference) {
                alike.listed.push(reference);
                listed.push(parameters);
            }
        }
        let run = only_run(&listed, results);
        for result in run.unwrap_or(results).iter().filter(|it| it.load.is_none()) {
            if let Some(alike) = all.get_mut(&result.parameters.to_string()) {
                alike.auctions.insert(result.auction);
            }
        }
        Pairing(all)
    }
}

/// The auctions in a row that have just these parameters. `None` unless there is exactly one such row.
fn only_run<'a>(listed: &[&Value], results: &'a [AuctionResult]) -> Option<&'a [AuctionResult]> {
    let fits = |run: &&[AuctionResult]| {
        let mut pairs = (run[0].auction..).zip(listed).zip(*run);
        pairs.all(|((auction, parameters), it)| {
            it.auction == auction && it.parameters == **parameters && it.load.is_none()
        })
    };
    let mut runs = results.windows(listed.len().max(1)).filter(fits);
    runs.next().filter(|_| runs.next().is_none())
}

impl Pairing {
    /// `None` if the auction was no posting, or if the administrators or a refusal have left that in doubt.
    pub fn reference_of(&self, award: &Award) -> Option<String> {
        let alike = self.0.get(&award.parameters.to_string())?;
        let place = alike.auctions.iter().position(|it| *it == award.auction)?;
        (alike.listed.len() == alike.auctions.len()).then(|| alike.listed[place].to_string())
    }

    /// What an award has made of the postings.
    pub fn ended_by(&self, award: &Award) -> Vec<Load> {
        if let Some(awarded) = Load::awarded_by(award) {
            return vec![awarded];
        }
        let suspect = |reference: &u64| {
            let as_its_own = Award {
                reference: Some(reference.to_string()),
                ..award.clone()
            };
            Some(Load {
                state: LoadState::Unknown,
                reason: Some("an auction just like it was awarded".into()),
                ..Load::awarded_by(&as_its_own)?
            })
        };
        let alike = self.0.get(&award.parameters.to_string());
        let alike = alike.filter(|it| it.auctions.contains(&award.auction));
        let signed = alike.into_iter().flat_map(|it| &it.signed);
        signed.filter_map(suspect).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::{
        loads::{Effect, UnlistedRows},
        state::State,
    };
    use serde_json::json;

    /// Each row is a reference, a version and its miles. Gives an award of each auction, and what it would end.
    fn awards(rows: &[(u64, u64, Option<u32>)], listed_miles: &[u32]) -> Vec<(Award, Vec<Load>)> {
        let row = |&(reference, version, miles): &(u64, u64, Option<u32>)| {
            ((reference, version), miles.map(|it| json!({"miles": it})))
        };
        let rows = rows.iter().map(row).collect();
        let fields = Vec::from_iter(listed_miles.iter().enumerate().map(|(auction, miles)| {
            json!({"auction": auction, "parameters": {"miles": miles}, "named": [], "outputs": {},
                "id": 0, "time": "", "deployment": "lane", "round": 1, "stage": 0})
        }));
        let results: Vec<_> = serde_json::from_value(json!(fields)).unwrap();
        let awards: Vec<Award> = serde_json::from_value(json!(fields)).unwrap();
        let pairing = Postings { rows }.pair_with(&results);
        let ended = |mut award: Award| {
            award.reference = pairing.reference_of(&award);
            let loads = pairing.ended_by(&award);
            (award, loads)
        };
        awards.into_iter().map(ended).collect()
    }

    fn ends(rows: &[(u64, u64, Option<u32>)], listed_miles: &[u32]) -> Value {
        let line = |it: &Load| format!("{} {}", it.reference, it.state);
        let all = awards(rows, listed_miles).into_iter();
        all.map(|(_, ended)| Value::from_iter(ended.iter().map(line)))
            .collect()
    }

    #[test]
    fn equal_postings_pair_up_by_their_numbers_and_last_rows() {
        let rows = [
            (10, 1, Some(5)),
            (9, 1, Some(5)),
            (7, 1, Some(5)),
            (7, 2, Some(6)),
            (8, 1, Some(5)),
            (8, 2, None),
        ];
        assert_eq!(
            ends(&rows, &[1, 6, 5, 5]),
            json!([[], ["7 awarded"], ["9 awarded"], ["10 awarded"]])
        );
    }

    /// Bug 1327.
    #[test]
    fn its_neighbours_tell_a_posting_from_an_equal_auction_of_the_administrators() {
        let rows = [(1, 1, Some(5)), (2, 1, Some(6))];
        assert_eq!(
            ends(&rows, &[5, 5, 6, 6]),
            json!([[], ["1 awarded"], ["2 awarded"], []])
        );
    }

    #[test]
    fn beside_an_equal_auction_of_the_administrators_each_posting_may_have_been_awarded() {
        let both = json!(["1 unknown", "2 unknown"]);
        assert_eq!(
            ends(&[(1, 1, Some(5)), (2, 1, Some(5))], &[5, 5, 5]),
            json!([both, both, both])
        );
    }

    /// Bug 1327. Format 12 did not record which of these auctions were the postings, so each way must be safe.
    #[test]
    fn an_award_that_fits_two_postings_names_neither_and_keeps_both_from_a_second_award() {
        let rows = [(1, 1, Some(5)), (2, 1, Some(5))];
        for (award, ended) in awards(&rows, &[5, 5, 5]) {
            assert_eq!(award.reference, None);
            let mut state = State::default();
            for change in state.market.end_elsewhere(&ended) {
                state.apply(change);
            }
            for reference in [1, 2] {
                let load = state
                    .market
                    .loads
                    .get(&reference.into(), &UnlistedRows::new());
                let load = load.expect("a posting that may have been awarded is forgotten");
                assert_eq!(load.state, LoadState::Unknown);
                let unasked = load.effect_of_posting(&BTreeSet::new());
                assert!(
                    matches!(unasked, Effect::TendersAgain(it) if it.contains("may have been awarded"))
                );
                assert!(matches!(load.effect_of_posting(&[0].into()), Effect::New));
            }
        }
    }
}
