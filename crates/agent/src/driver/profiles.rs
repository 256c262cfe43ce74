//! Who the other parties are.
//!
//! The API has no way to ask for one party, since the operators would see it, and it might be a secret winner.
//! Results and awards come with their parties' profiles.

use super::{Bidder, TIMEOUT};
use crate::model::{problem::Problem, results::Profile};
use bulkhead_primitives::{Instant, Party};
use bulkhead_protocol::account;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::sync::Mutex;

/// How old a profile on the board may be. That in an award is read anew.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// The profiles of parties that listings have named, each with when it was read.
#[derive(Default)]
pub struct ListedProfiles(Mutex<BTreeMap<Party, (Instant, Option<account::Profile>)>>);

impl Bidder {
    pub fn by_name(
        &self,
        profiles: impl IntoIterator<Item = (Party, account::Profile)>,
    ) -> BTreeMap<String, Profile> {
        let named = |(party, profile)| (self.interface().party_name(party), Profile::from(profile));
        profiles.into_iter().map(named).collect()
    }

    /// This party's, and those of all whom an open round's followed auctions name.
    pub async fn profiles_in(&self, round: u64) -> Result<BTreeMap<String, Profile>, Problem> {
        self.check_open(self.window(round, self.stages() - 1))
            .await?;
        let listing = self.listing(round).await?;
        let client = self.client.clone();
        let naming = self.host.compute(move || {
            let named = listing
                .values()
                .flat_map(|it| client.parties_in_parameters(it));
            named.chain([client.party()]).collect()
        });
        let reading = self.listed_profiles(naming.await);
        let profiles = self.host.timeout(TIMEOUT, reading).await;
        profiles.ok_or_else(Problem::unreachable)
    }

    async fn listed_profiles(&self, parties: BTreeSet<Party>) -> BTreeMap<String, Profile> {
        let mut known = self.listed_profiles.0.lock().await;
        let now = self.host.now();
        known.retain(|_, (read_at, _)| now.since(*read_at) < KEPT_FOR);
        let mut missing = parties.clone();
        missing.retain(|party| !known.contains_key(party));
        let mut found = self.client.profiles(&missing).await;
        for party in missing {
            known.insert(party, (now, found.remove(&party)));
        }
        let find = |party| Some((party, known.get(&party)?.1.clone()?));
        self.by_name(parties.into_iter().filter_map(find))
    }
}
