//! Giving the two sides of an award each other's contacts: rule H10 of `docs/protocol/computing.md`.

use crate::{Records, askers::Account, record_reader::Query, results::Results, winners::Winners};
use bulkhead_engine::Engine;
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    bidder::Reply,
    input_schema::InputSchema,
    registry::{DIRECTORY_PAGE, DirectoryPage, DirectoryRequest, Lookup, PROFILE_BYTES},
    sides,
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
        let rule = self.loaded_rule(shard.window.round);
        let engine = rule.as_ref().and_then(|it| it.engine.as_ref().ok());
        let winners = Winners::new(results, form, engine, shard.window.stage);
        let mut parties = BTreeSet::new();
        for result in places.map(|place| &results.auctions[place as usize]) {
            let Some(winner) = winners.of(result) else {
                continue;
            };
            let named = named_in(&result.parameters, form, engine);
            let owners = sides::owners(form, &result.parameters, &named, winner);
            if account.party() == winner {
                parties.extend(owners);
            } else if owners.contains(&account.party()) {
                parties.insert(winner);
            }
        }
        account.charge(parties.len().max(request.lookup.accounts_max()) * PROFILE_BYTES);
        let profile = |party| Some((party, view.ledger.profile(deployment, party)?));
        let page = DirectoryPage {
            profiles: parties.into_iter().filter_map(profile).collect(),
            ..DirectoryPage::default()
        };
        account.tell(&Reply::Directory(request.reply(page)));
    }
}

/// The parties among the parameters. `engine` is `None` if this release cannot load the rule.
fn named_in(parameters: &[u64], form: &InputSchema, engine: Option<&Engine>) -> Vec<Party> {
    // The word of a party that is `None`, or of another variant, is zero, as that of the first party is.
    let is_named = |word: &&usize| {
        if parameters[**word] != 0 {
            return true;
        }
        let Some(interface) = engine.map(Engine::interface) else {
            return false;
        };
        let mut changed = parameters.to_vec();
        changed[**word] = Party { role: 0, number: 1 }.to_word();
        let shape = interface.parameter_shape();
        interface.words_to_json(&shape, &changed) != interface.words_to_json(&shape, parameters)
    };
    let words = form.party_words.iter().filter(is_named);
    words.map(|it| Party::from_word(parameters[*it])).collect()
}
