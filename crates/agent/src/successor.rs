//! A rule's new version: the notice of what it does differently, and the owner's acceptance.
//!
//! The calendar names a version only on the word of t + 1 operators. The agent then fetches its source,
//! compiles it, and works out the differences itself. Until the owner has accepted it, the client signs
//! nothing in its rounds.

use crate::{
    bidder::{AgentContext, Bidder, describe},
    caller::Caller,
    problem::Problem,
    program::{Description, Release},
    routes::IF_DEPLOYMENT,
};
use anyhow::Result;
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Request, State},
    http::{HeaderValue, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bulkhead_client::Client;
use bulkhead_protocol::bidder::Calendar;
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, sync::Arc};
use tokio::sync::Notify;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<AgentContext>>;

/// What a rule's new version does differently. This agent has worked it out from the two sources.
#[derive(Clone, Serialize, ToSchema)]
pub struct Offer {
    /// The new version's name.
    pub deployment: String,
    /// What only the new version releases, or releases otherwise.
    new_releases: Vec<Release>,
    /// What only the present version releases in that way.
    dropped_releases: Vec<Release>,
    /// What only the new version makes public in any case, or takes on trust.
    new_terms: Vec<String>,
    /// As a unified diff. A value that is described alike may still be worked out differently.
    source_changes: String,
    program: Description,
    /// The first round that runs it. Null until the administrators have fixed that.
    first_round: Option<u64>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acceptance {
    /// As in the offer.
    deployment: String,
    /// The program's. It is needed only to accept the status's `unaccepted_rule`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    hash: Option<String>,
}

impl Acceptance {
    fn is_of(&self, client: &Client) -> bool {
        let program = client.program();
        self.deployment == program.name
            && self.hash.iter().all(|it| *it == program.hash.to_string())
    }
}

/// The version that waits for the owner's acceptance, if one does.
#[derive(Default)]
pub struct Upgrade {
    offer: parking_lot::Mutex<Option<(Client, Arc<Offer>)>>,
    /// The coming versions that the owner has accepted.
    accepted: parking_lot::Mutex<Vec<Client>>,
    changed: Notify,
}

impl Upgrade {
    pub fn offer(&self) -> Option<Arc<Offer>> {
        self.offer.lock().as_ref().map(|(_, offer)| offer.clone())
    }

    pub fn has_accepted(&self, name: &str) -> bool {
        self.accepted
            .lock()
            .iter()
            .any(|it| it.program().name == name)
    }
}

impl Offer {
    fn between(old: &Description, new: Description, first_round: Option<u64>) -> Self {
        let only_in = |one: &Description, other: &Description| {
            let mut releases = one.releases.clone();
            // Each cancels one only, or a second release could hide behind a first that reads alike.
            for release in &other.releases {
                let wanted = wording(release);
                if let Some(index) = releases.iter().position(|it| wording(it) == wanted) {
                    releases.remove(index);
                }
            }
            releases
        };
        let mut new_terms = new.public_anyway.clone();
        new_terms.retain(|term| !old.public_anyway.contains(term));
        if without_lines(&new.assumption) != without_lines(&old.assumption) {
            new_terms.push(new.assumption.clone());
        }
        let changes = similar::TextDiff::from_lines(&old.source, &new.source);
        let source_changes = changes.unified_diff().to_string();
        Self {
            deployment: new.deployment.clone(),
            new_releases: only_in(&new, old),
            dropped_releases: only_in(old, &new),
            new_terms,
            source_changes,
            program: new,
            first_round,
        }
    }
}

fn wording(release: &Release) -> Vec<String> {
    let mut sentences = vec![release.content.clone(), without_lines(&release.text)];
    sentences.extend(release.swayed_by.iter().map(|it| without_lines(it)));
    sentences
}

/// A comment that is added at the top must not make every release look new.
fn without_lines(sentence: &str) -> String {
    let mut pieces = sentence.split("line ");
    let mut plain = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        plain += "line ";
        plain += piece.trim_start_matches(|it: char| it.is_ascii_digit());
    }
    plain
}

impl Bidder {
    /// Keeps the offer up to date. Ends only if a version cannot be read.
    pub async fn offer_successors(&self) -> Result<Infallible> {
        loop {
            let known = self.calendar();
            let news = async {
                let mut calendar = known.clone();
                while (&calendar.rules, calendar.offer) == (&known.rules, known.offer) {
                    calendar = self.client.calendar_after(&calendar).await;
                }
            };
            let offering = async {
                // Whatever is wrong with a version that is yet to come, the present one goes on.
                if let Err(error) = self.renew_offer(&known).await {
                    tracing::error!("the rule's new version cannot be offered: {error:#}");
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.upgrade.changed.notified() => {}
                () = news => {}
                () = offering => {}
            }
        }
    }

    /// Offers the first version from this one on that is not accepted, beside the last one that is.
    async fn renew_offer(&self, calendar: &Calendar) -> Result<()> {
        let versions = calendar.rules.versions();
        let (past, coming) = versions.split_at(calendar.rules.index_of(self.first_round()));
        let begun = coming.iter().map(|it| (it.program, Some(it.first_round)));
        let mut accepted = Vec::new();
        let mut waiting = None;
        for (digest, first_round) in begun.chain(calendar.offer.map(|it| (it, None))) {
            let client = self.client.under_program(digest).await?;
            if client.check_rule_accepted().is_ok() {
                accepted.push(client);
            } else if waiting.is_none() {
                waiting = Some((client, first_round));
            }
        }
        let mut offer = None;
        if let Some((new, first_round)) = waiting {
            let mut known = accepted.first().cloned();
            for version in past.iter().rev() {
                if known.is_none() {
                    let client = self.client.under_program(version.program).await?;
                    known = client.check_rule_accepted().is_ok().then_some(client);
                }
            }
            // Otherwise the rule has taken a lost one's name, and there is nothing to compare it with.
            if let Some(old) = known {
                let old = describe(&self.host, &old).await?;
                let description = describe(&self.host, &new).await?;
                let comparing = move || Offer::between(&old, description, first_round);
                offer = Some((new, Arc::new(self.host.compute(comparing).await)));
            }
        }
        *self.upgrade.accepted.lock() = accepted;
        *self.upgrade.offer.lock() = offer;
        Ok(())
    }
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(successor))
        .routes(routes!(accept_successor))
}

fn none_offered() -> Problem {
    Problem::new(StatusCode::NOT_FOUND, "no new version is on offer")
}

/// The rule's new version, and what it releases differently
#[utoipa::path(get, path = "/v1/successor", responses(
    (status = OK, description = "It waits for the owner's acceptance", body = Offer),
    (status = NOT_FOUND, description = "None is on offer", body = Problem),
))]
async fn successor(State(context): Shared) -> Result<Json<Offer>, Problem> {
    let offer = context.bidder().await?.upgrade.offer();
    Ok(Json(Offer::clone(&*offer.ok_or_else(none_offered)?)))
}

/// Accept the rule's new version
///
/// For the owner alone, and for good. The API is that of the new version from its first round on. It is safe to repeat.
#[utoipa::path(post, path = "/v1/successor/accept", request_body = Acceptance, responses(
    (status = OK, description = "The acceptance is on disk", body = Acceptance),
    (status = NOT_FOUND, description = "None is on offer", body = Problem),
    (status = CONFLICT, description = "Another is on offer", body = Problem),
))]
async fn accept_successor(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Acceptance>, Problem> {
    caller.check_owner()?;
    let acceptance: Acceptance =
        serde_json::from_slice(&body).map_err(|error| Problem::invalid(error.to_string()))?;
    let bidder = context.bidder().await?;
    let upgrade = &bidder.upgrade;
    let offered = upgrade
        .offer
        .lock()
        .as_ref()
        .map(|(client, _)| client.clone());
    let mut candidates = Vec::from_iter(offered.clone());
    candidates.extend(upgrade.accepted.lock().iter().cloned());
    candidates.push(bidder.client.clone());
    let Some(index) = candidates.iter().position(|it| acceptance.is_of(it)) else {
        let other = Problem::new(StatusCode::CONFLICT, "another version is on offer");
        return Err(offered.map_or_else(none_offered, |_| other));
    };
    let client = candidates.swap_remove(index);
    // A name alone may be the repeat of an acceptance of a rule that a refounding has lost.
    let is_name_in_doubt = bidder.refoundings() > 0 || offered.is_none();
    if acceptance.hash.is_none() && is_name_in_doubt && client.check_rule_accepted().is_err() {
        let reason = "nothing was accepted: give the program's `hash` too";
        return Err(Problem::new(StatusCode::CONFLICT, reason));
    }
    client.accept_rule().await.map_err(anyhow::Error::from)?;
    upgrade.offer.lock().take_if(|(it, _)| acceptance.is_of(it));
    upgrade.accepted.lock().push(client);
    upgrade.changed.notify_one();
    bidder.standing.look_again();
    Ok(Json(acceptance))
}

/// Another version may read the same bid otherwise. A caller that names the version that it means
/// cannot bid in another's by accident, when that begins behind its back.
pub async fn check_version(State(context): Shared, request: Request, next: Next) -> Response {
    let deployment = request.headers().get(IF_DEPLOYMENT).cloned();
    if deployment.is_none() {
        return next.run(request).await;
    }
    let bidder = match context.welcomed().await {
        Ok(bidder) => bidder,
        Err(problem) => return problem.into_response(),
    };
    let Some(meant) = deployment else {
        return next.run(request).await;
    };
    // A coming version's first round is open beside the present one's last.
    let is_coming = meant
        .to_str()
        .is_ok_and(|it| bidder.upgrade.has_accepted(it));
    if meant != bidder.description.deployment && !is_coming {
        return other_version().into_response();
    }
    MEANT.scope(meant, next.run(request)).await
}

/// Fails if the request has named another version than this.
pub fn check_meant(bidder: &Bidder) -> Result<(), Problem> {
    match MEANT.try_get() {
        Ok(meant) if meant != bidder.description.deployment => Err(other_version()),
        _ => Ok(()),
    }
}

fn other_version() -> Problem {
    let reason = "nothing was done, because that runs another version of the rule";
    Problem::new(StatusCode::PRECONDITION_FAILED, reason)
}

tokio::task_local! {
    /// The version that a request has named.
    static MEANT: HeaderValue;
}
