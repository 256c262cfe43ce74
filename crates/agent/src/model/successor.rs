//! What a rule's new version does differently, and the owner's acceptance of it.

use super::program::{Description, Release};
use bulkhead_protocol::motion::Program;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
    /// As in the offer. With a hash it may be left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    deployment: Option<String>,
    /// The program's. It is needed to accept the status's `unaccepted_rule`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hash: Option<String>,
}

impl Acceptance {
    pub fn is_of(&self, program: &Program) -> bool {
        (self.deployment.is_some() || self.hash.is_some())
            && self.deployment.iter().all(|it| *it == program.name)
            && self.hash.iter().all(|it| *it == program.hash.to_string())
    }
}

impl Offer {
    pub fn between(old: &Description, new: Description, first_round: Option<u64>) -> Self {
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
