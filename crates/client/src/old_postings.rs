//! What became of a party's postings in a round whose listing the ledger has forgotten.
//!
//! The records are kept for good. That of the round before has the party's sheets that counted, and so its
//! postings. The round's own has the auctions that name it as their poster. The ledger lists one party's
//! postings next to each other, in order of reference, which pairs the two.

use crate::{Client, Focus, Opened};
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::posting::{Posted, PostingFate, Resolution, Resolved, resolve};
use std::collections::BTreeMap;

impl Client {
    /// `None` if the records are lost or leave it open which auctions they became, or if the client has stopped.
    pub(crate) async fn postings_in_records(&self, round: u64) -> Option<Vec<Posted>> {
        let Some(sent_in) = self.posting_window(round) else {
            return Some(Vec::new());
        };
        let may_post = self
            .rule_of(sent_in.round)
            .await
            .program
            .form
            .may_post(self.party());
        if !may_post || sent_in < self.welcome().since {
            return Some(Vec::new());
        }
        let mut signed = Vec::new();
        let shard = self.intake_shard(sent_in);
        let reading = self.0.own_sheets.in_record(shard);
        let Some(sheets) = self.0.own_sheets.unless_lost(shard, reading).await else {
            return self.reopened_without_postings(round).then(Vec::new);
        };
        for own in sheets {
            let postings = own.sheet.header.postings.iter();
            signed.extend(postings.map(|posting| (self.party(), posting.clone())));
        }
        let mut resolved = resolve(signed);
        // A withdrawal outlasts its listing, since the party may have given that freight to somebody else.
        if self.reopened_without_postings(round) {
            resolved.retain(|it| it.resolution == Resolution::Withdrawn);
        }
        let standing = Vec::from_iter(resolved.iter().filter_map(parameters_of));
        let mut fates = self
            .fates_of(Window { round, ..sent_in }, &standing)
            .await?
            .into_iter();
        let posted = |posting: &Resolved| {
            let fate = match posting.resolution {
                Resolution::Stands(_) => fates.next()?,
                Resolution::Withdrawn => PostingFate::Withdrawn,
                Resolution::Equivocated => PostingFate::Equivocated,
            };
            Some(Posted {
                reference: posting.reference,
                version: posting.version,
                fate,
            })
        };
        resolved.iter().map(posted).collect()
    }

    /// Whether a disaster has lost the record with all that this party sent in an agreed window. Another of its
    /// folders may then have sent anything there.
    pub async fn are_sheets_lost(&self, window: Window) -> bool {
        let calendar = self.0.subscription.until(|_| true).await;
        let can_be_lost = window < calendar.first_since_disaster
            || self.roster().lineage().genesis_of(window).is_some();
        if !can_be_lost || window < self.welcome().since {
            return false;
        }
        let shard = self.intake_shard(window);
        let reading = Box::pin(self.0.own_sheets.in_record(shard));
        let sheets = self.0.own_sheets.unless_lost(shard, reading).await;
        sheets.is_none()
    }

    /// A refounding keeps the sheets that have the postings for its first void round, and lists none of them.
    pub fn reopened_without_postings(&self, round: u64) -> bool {
        let ancestors = self.roster().lineage().0.iter();
        let mut firsts = ancestors.map(|it| it.first_void_round(self.welcome().deployment));
        firsts.rfind(|first| *first <= round) == Some(round)
    }

    /// Takes the parameters of the postings that stood, in order of reference.
    async fn fates_of(&self, window: Window, standing: &[&[u64]]) -> Option<Vec<PostingFate>> {
        if standing.is_empty() {
            return Some(Vec::new());
        }
        let form = &self.rule_of(window.round).await.program.form;
        if self.rules().begins_at(window.round) {
            return Some(vec![PostingFate::NewVersion; standing.len()]);
        }
        let own = self.results(window, &Focus::OWN).await.ok()?.results;
        let auctions = pair(standing, &own, form.state_key.is_some())?;
        let mut all = Vec::new();
        if form.state_key.is_some() && !form.groups_own_state() && auctions.contains(&None) {
            all = self.results(window, &Focus::EVERYTHING).await.ok()?.results;
        }
        let holders = all
            .iter()
            .map(|it| (form.key_of(&it.parameters), it.auction));
        let holders = BTreeMap::from_iter(holders);
        let fate = |(parameters, auction): (&&[u64], Option<AuctionId>)| {
            let key = form.key_of(parameters);
            match (auction, holders.get(&key)) {
                (Some(auction), _) => PostingFate::Listed(auction),
                (None, Some(holder)) => PostingFate::KeyTaken(*holder),
                (None, None) if key.is_some() => PostingFate::TooManyKeys,
                (None, None) => PostingFate::Overdrawn,
            }
        };
        Some(standing.iter().zip(auctions).map(fate).collect())
    }
}

fn parameters_of(posting: &Resolved) -> Option<&[u64]> {
    match &posting.resolution {
        Resolution::Stands(parameters) => Some(parameters),
        Resolution::Withdrawn | Resolution::Equivocated => None,
    }
}

/// The auction that each posting became: the longest run of consecutive auctions that have their parameters.
/// Only under a rule with state can the ledger have passed over some of them.
///
/// Administrators may list auctions in a party's name too. `None` if those make a second such run, since to
/// guess would give a load another's winner.
fn pair(
    standing: &[&[u64]],
    results: &[Opened],
    may_pass_over: bool,
) -> Option<Vec<Option<AuctionId>>> {
    let mut best = Vec::new();
    let mut is_tied = false;
    for start in 0..results.len() {
        if results.len() - start < best.len() {
            break;
        }
        let mut postings = standing.iter().enumerate();
        let mut run = Vec::new();
        for (auction, result) in (results[start].auction..).zip(&results[start..]) {
            let fits = |(_, parameters): &(usize, &&[u64])| **parameters == result.parameters;
            let posting = if may_pass_over {
                postings.find(fits)
            } else {
                postings.next().filter(fits)
            };
            match posting {
                Some((index, _)) if auction == result.auction => run.push((index, auction)),
                _ => break,
            }
        }
        if run.is_empty() || (!may_pass_over && run.len() < standing.len()) {
            continue;
        }
        if run.len() >= best.len() {
            is_tied = run.len() == best.len();
            best = run;
        }
    }
    let mut auctions = vec![None; standing.len()];
    for (index, auction) in best {
        auctions[index] = Some(auction);
    }
    (!is_tied).then_some(auctions)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ending;

    /// Each auction has one word of parameters.
    fn paired(
        standing: &[u64],
        results: &[(AuctionId, u64)],
        has_state: bool,
    ) -> Option<Vec<Option<AuctionId>>> {
        let result = |&(auction, word): &(AuctionId, u64)| Opened {
            auction,
            parameters: vec![word],
            ending: Ending::Result {
                public: Vec::new(),
                private: None,
            },
            blamed: Vec::new(),
        };
        let results = Vec::from_iter(results.iter().map(result));
        pair(&Vec::from_iter(standing.chunks(1)), &results, has_state)
    }

    #[test]
    fn equal_postings_are_told_apart_by_their_order_beside_the_administrators_auctions() {
        let results = [(0, 5), (3, 5), (4, 5), (5, 6), (6, 5)];
        assert_eq!(
            paired(&[5, 5, 6], &results, false),
            Some(vec![Some(3), Some(4), Some(5)])
        );
    }

    #[test]
    fn a_posting_whose_key_was_taken_gets_no_auction() {
        assert_eq!(
            paired(&[5, 6, 6, 7], &[(8, 6), (9, 7)], true),
            Some(vec![None, Some(8), None, Some(9)])
        );
    }

    /// The records do not say which of the two the administrators have listed.
    #[test]
    #[should_panic(expected = "its award has no reference")]
    fn a_posting_is_told_from_an_equal_auction_of_the_administrators() {
        paired(&[5], &[(0, 5), (1, 5)], false).expect("its award has no reference");
    }

    #[test]
    fn nothing_is_guessed() {
        assert_eq!(paired(&[5], &[(0, 5), (1, 5)], false), None);
        assert_eq!(paired(&[5, 6], &[(0, 5)], false), Some(vec![None, None]));
    }
}
