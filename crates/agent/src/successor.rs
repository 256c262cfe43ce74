//! A rule's new version: the notice of what it does differently, and the owner's acceptance.
//!
//! The calendar names a successor only on the word of t + 1 operators. The agent then fetches its
//! source, compiles it, and works out the differences itself. Until the owner has accepted, the agent
//! only reads the successor's results, and no route can bid under it.

use crate::{
    bidder::{AgentContext, Bidder},
    caller::Caller,
    consent::Rule,
    platform,
    problem::Problem,
    program::{Description, Release},
    routes::IF_DEPLOYMENT,
};
use anyhow::Result;
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::sync::Notify;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<AgentContext>>;

/// What a rule's new version does differently. This agent has worked it out from the two sources.
#[derive(Clone, Serialize, ToSchema)]
pub struct Offer {
    /// The name under which the new version is deployed.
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
    fn is_of(&self, program: &Description) -> bool {
        self.deployment == program.deployment && self.hash.iter().all(|it| *it == program.hash)
    }
}

/// How far one version has come in being replaced.
#[derive(Default)]
pub struct Upgrade {
    offer: parking_lot::Mutex<Option<Arc<Offer>>>,
    accepted: Notify,
}

impl Upgrade {
    pub fn offer(&self) -> Option<Arc<Offer>> {
        self.offer.lock().clone()
    }
}

impl Offer {
    fn between(old: &Description, new: Description) -> Self {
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
    /// Waits until the administrators have named one.
    pub async fn await_successor(&self) -> String {
        let mut calendar = self.calendar();
        loop {
            if let Some(successor) = calendar.successor {
                return successor.name;
            }
            calendar = self.client.calendar_after(&calendar).await;
        }
    }

    /// Waits for a successor, offers it, and gives its name once the owner has accepted.
    pub async fn offer_successor(&self) -> String {
        let name = self.await_successor().await;
        let successor = self.awards.versions.await_next(self, &name).await;
        let name = successor.description.deployment.clone();
        let old = self.description.clone();
        let new = successor.description.clone();
        let offer = self.host.compute(move || Offer::between(&old, new)).await;
        *self.upgrade.offer.lock() = Some(Arc::new(offer));
        self.upgrade.accepted.notified().await;
        name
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
/// For the owner alone, and for good. From then on the API is that of the new version, whose rounds count from 0.
/// What is saved under the old one stands, and its awards still come. It is safe to repeat.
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
    let offer = bidder.upgrade.offer();
    let Some(offer) = offer.as_ref().filter(|it| acceptance.is_of(&it.program)) else {
        if acceptance.is_of(&bidder.description) {
            // A name alone may be the repeat of an acceptance of the rule that is lost.
            if acceptance.hash.is_some() {
                let accepting = bidder.client.accept_rule();
                accepting.await.map_err(anyhow::Error::from)?;
            }
            let accepted = bidder.client.check_rule_accepted();
            accepted.map_err(|why| Problem::new(StatusCode::CONFLICT, why.to_string()))?;
            return Ok(Json(acceptance));
        }
        let other = Problem::new(StatusCode::CONFLICT, "another version is on offer");
        return Err(offer.map_or_else(none_offered, |_| other));
    };
    let rule = Rule {
        deployment: offer.deployment.clone(),
        hash: offer.program.hash.clone(),
    };
    // A caller that hangs up must not leave the disk accepted and the agent as it was.
    let accept = async move {
        let successor = bidder.awards.versions.await_named(&rule.deployment).await;
        successor.client.accept_rule().await?;
        bidder.keep_acceptance(rule).await?;
        context
            .bidder
            .send_if_modified(|current| current.take_if(|it| Arc::ptr_eq(it, &bidder)).is_some());
        bidder.upgrade.accepted.notify_one();
        bidder.cancel_all_loads().await
    };
    platform::spawn(accept)
        .await
        .map_err(anyhow::Error::from)??;
    Ok(Json(acceptance))
}

/// Each version numbers its own rounds and auctions. A caller that names the version that it means
/// cannot bid in another's by accident, when the owner accepts behind its back.
pub async fn check_version(State(context): Shared, request: Request, next: Next) -> Response {
    let deployment = request.headers().get(IF_DEPLOYMENT).cloned();
    if deployment.is_none() {
        return next.run(request).await;
    }
    let bidder = match context.bidder().await {
        Ok(bidder) => bidder,
        Err(problem) => return problem.into_response(),
    };
    if deployment.is_some_and(|meant| meant != bidder.description.deployment) {
        let reason = "nothing was done, because the agent has moved to another version of the rule";
        return Problem::new(StatusCode::PRECONDITION_FAILED, reason).into_response();
    }
    MEANT.scope(bidder, next.run(request)).await
}

tokio::task_local! {
    /// The version that a request has named. It keeps to that, even if the owner accepts another meanwhile.
    pub static MEANT: Arc<Bidder>;
}
