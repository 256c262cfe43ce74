//! Giving the two sides of an award each other's contacts: rule H10 of `docs/protocol/computing.md`.

use crate::{Records, askers::Account, record_reader::Query, results::Results};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    bidder::Reply,
    input_schema::InputSchema,
    registry::{DIRECTORY_PAGE, DirectoryPage, DirectoryRequest, Lookup, PROFILE_BYTES},
    results::AuctionResult,
};
use std::{collections::BTreeSet, sync::Arc};

impl Records {
    /// Answers a [`Lookup::Counterparties`]. It is dropped unless we have the window's results.
    pub fn tell_counterparties(
        &self,
        window: Window,
        account: Arc<dyn Account>,
        request: DirectoryRequest,
    ) {
        match self.archive.attested(window) {
            Some(it) => self.tell_counterparties_in(&it.result_index.results, &*account, &request),
            None => self
                .archive
                .ask(window, Query::Counterparties(account, request)),
        }
    }

    pub(crate) fn tell_counterparties_in(
        &self,
        results: &Results,
        account: &dyn Account,
        request: &DirectoryRequest,
    ) {
        let Lookup::Counterparties(shard, auctions) = &request.lookup else {
            return;
        };
        let view = self.view();
        let deployment = view.deployment(self.deployment);
        let form = &deployment.program_of(shard.window.round).form;
        let asked = auctions.iter().take(DIRECTORY_PAGE);
        let places = asked.filter_map(|auction| results.place_of(*auction));
        let others = |place| other_side(&results.auctions[place as usize], form, account.party());
        let parties = BTreeSet::from_iter(places.flat_map(others));
        account.charge(parties.len().max(request.lookup.accounts_max()) * PROFILE_BYTES);
        let profile = |party| Some((party, view.ledger.profile(deployment, party)?));
        let page = DirectoryPage {
            profiles: parties.into_iter().filter_map(profile).collect(),
            ..DirectoryPage::default()
        };
        account.tell(&Reply::Directory(request.reply(page)));
    }
}

/// One side is the winner. The other is the poster, or under a rule without one, every party among the
/// parameters.
fn other_side(result: &AuctionResult, form: &InputSchema, asker: Party) -> Vec<Party> {
    let Some(winner) = result.withheld.as_ref().and_then(|it| it.winner) else {
        return Vec::new();
    };
    let owners = match &form.poster {
        Some(poster) => vec![Party::from_word(result.parameters[poster.word])],
        None => form.parties(&result.parameters).collect(),
    };
    if asker == winner {
        owners
    } else {
        Vec::from_iter(owners.contains(&asker).then_some(winner))
    }
}
