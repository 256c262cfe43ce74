//! What a version of a rule tells of its secret state, and to whom.
//!
//! Parties sealed what is in that state under the releases of the version that they had accepted. A later version must
//! not tell more of it, since they have no say in that one.

use bulkhead_compiler::{
    Options, Split,
    explain::{Line, Recipient, Release, Secret, Who},
};
use bulkhead_language::Source;

pub struct Releases(Vec<Release>);

impl Releases {
    /// `None` if this compiler does not take the source.
    pub fn of(text: &str, options: Options) -> Option<Self> {
        let split = Split::of_deployed(text, options).ok()?;
        Some(Self(split.explain(Source { path: "", text }).releases))
    }

    /// Whether each release that depends on the variable is one that `old` made too, or goes to a
    /// recipient whom `old` told the variable itself.
    pub fn tell_no_more_than(&self, old: Option<&Self>, variable: &str) -> bool {
        let before = Vec::from_iter(old.into_iter().flat_map(|it| it.of_state(variable)));
        self.of_state(variable).all(|(release, recipient)| {
            let mut told = before.iter().filter(|(_, known)| *known == recipient);
            told.any(|(old, _)| is_same(old, release) || is_whole(old, variable))
        })
    }

    fn of_state<'a>(&'a self, variable: &'a str) -> impl Iterator<Item = (&'a Release, Recipient)> {
        let is_it =
            move |secret: &Secret| matches!(secret, Secret::State { name, .. } if name == variable);
        let releases = self.0.iter().filter(move |it| it.secrets.iter().any(is_it));
        releases.flat_map(|release| {
            release
                .recipients
                .iter()
                .map(move |it| (release, without_lines(it)))
        })
    }
}

fn is_same(old: &Release, new: &Release) -> bool {
    old.content == new.content
        && old.as_sent == new.as_sent
        && (new.conditional || !old.conditional)
}

fn is_whole(release: &Release, variable: &str) -> bool {
    release.content.expression.as_deref() == Some(variable) && !release.conditional
}

/// A new version's lines have other numbers.
fn without_lines(recipient: &Recipient) -> Recipient {
    let mut recipient = recipient.clone();
    for party in &mut recipient.parties {
        if let Who::Computed { line, .. } = party {
            *line = Line::default();
        }
    }
    recipient
}
