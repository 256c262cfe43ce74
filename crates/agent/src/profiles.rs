//! Who the other parties are.
//!
//! The API has no way to ask for one party, since the operators would see it, and it might be a secret winner.
//! Results and awards come with their parties' profiles.

use crate::{
    bidder::{AgentContext, Bidder, TIMEOUT},
    problem::Problem,
};
use axum::{
    Json,
    extract::{Path, State},
};
use bulkhead_primitives::{Instant, Party};
use bulkhead_protocol::account;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::Mutex;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

/// How old a profile on the board may be. That in an award is read anew.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// Who a party is. It wrote this itself, so show it only as text. A field may be empty.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The registrar has accepted this.
    pub company: String,
    /// Such as a USDOT or MC number. The registrar has accepted this.
    pub carrier_number: String,
    pub contact: String,
    pub phone: String,
    pub email: String,
}

/// The profiles of parties that listings have named, each with when it was read.
#[derive(Default)]
pub struct ListedProfiles(Mutex<BTreeMap<Party, (Instant, Option<account::Profile>)>>);

impl From<account::Profile> for Profile {
    fn from(profile: account::Profile) -> Self {
        Self {
            company: profile.company,
            carrier_number: profile.carrier_number,
            contact: profile.contact,
            phone: profile.phone,
            email: profile.email,
        }
    }
}

impl Profile {
    /// Each under the name of its column.
    pub fn cells(&self) -> [(&'static str, &str); 5] {
        [
            ("company", &self.company),
            ("carrier number", &self.carrier_number),
            ("contact", &self.contact),
            ("phone", &self.phone),
            ("email", &self.email),
        ]
    }
}

impl Bidder {
    pub fn by_name(
        &self,
        profiles: impl IntoIterator<Item = (Party, account::Profile)>,
    ) -> BTreeMap<String, Profile> {
        let named = |(party, profile)| (self.interface().party_name(party), Profile::from(profile));
        profiles.into_iter().map(named).collect()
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

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new().routes(routes!(profiles))
}

/// Who is behind an open round's auctions
///
/// This party's profile, and those of all whom the parameters of the followed auctions name. A party that was admitted by a bare key has none.
#[utoipa::path(get, path = "/v1/rounds/{round}/profiles", params(("round" = u64, Path)), responses(
    (status = OK, description = "By party", body = BTreeMap<String, Profile>),
    (status = CONFLICT, description = "The round is not open", body = Problem),
))]
async fn profiles(
    State(context): State<Arc<AgentContext>>,
    Path(round): Path<u64>,
) -> Result<Json<BTreeMap<String, Profile>>, Problem> {
    let bidder = context.bidder_in(round).await?;
    bidder
        .check_open(bidder.window(round, bidder.stages() - 1))
        .await?;
    let listing = bidder.listing(round).await?;
    let client = bidder.client.clone();
    let naming = bidder.host.compute(move || {
        let named = listing
            .values()
            .flat_map(|it| client.parties_in_parameters(it));
        named.chain([client.party()]).collect()
    });
    let reading = bidder.listed_profiles(naming.await);
    let profiles = bidder.host.timeout(TIMEOUT, reading).await;
    profiles.map(Json).ok_or_else(Problem::unreachable)
}
