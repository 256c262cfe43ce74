//! Binds what an owner has agreed to, and has left running, to one rule.
//!
//! Within one cluster, a deployment's name and number stand for one program for good. A refounding may
//! lose a deployment, and then both can be given to another program, which releases other things.

use crate::{archive::Archive, bidder::Bidder, files, platform};
use anyhow::{Context, Result};
use bulkhead_client::Client;
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub deployment: String,
    /// Of the compiled program.
    pub hash: String,
}

/// The successor that the owner has accepted, as it is on disk.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Accepted {
    Rule {
        rule: Rule,
        /// How many there had been when the name was last seen to stand for that rule.
        refoundings: usize,
    },
    /// As releases before protocol 13 wrote it.
    Name(String),
}

impl Rule {
    pub fn of(client: &Client) -> Self {
        Self {
            deployment: client.program().name.clone(),
            hash: client.program().hash.to_string(),
        }
    }

    /// Gives the rule that the archive was last used with. If that is another, the owner's settings for it
    /// are emptied, so this must come before they are read.
    pub async fn displace_in(archive: &Archive, client: &Client) -> Result<Option<Self>> {
        let present = Self::of(client);
        let mut former: Option<Self> = files::read_checked_blocking(&archive.rule_file())?;
        // An earlier release noted no rule.
        if former.is_none() && client.may_have_had_other_rule() {
            former = Some(Self {
                deployment: present.deployment.clone(),
                hash: String::new(),
            });
        }
        if let Some(lost) = former.as_ref().filter(|it| **it != present) {
            tracing::warn!(
                "a refounding has lost the rule that was `{}`, so its standing bids and loads have ended",
                lost.deployment
            );
            files::write_checked(archive.standing_bids_file(), &json!([])).await?;
            files::write_checked(archive.following_file(), &json!({})).await?;
            files::write_checked(archive.successor_file(), &None::<Accepted>).await?;
        }
        Ok(former)
    }
}

impl Accepted {
    fn name(&self) -> &str {
        match self {
            Self::Rule { rule, .. } => &rule.deployment,
            Self::Name(name) => name,
        }
    }

    fn refoundings(&self) -> usize {
        match self {
            Self::Rule { refoundings, .. } => *refoundings,
            Self::Name(_) => 0,
        }
    }
}

impl Bidder {
    /// Ends what [`Rule::displace_in`] began. It must be done before any load is added or posted.
    pub async fn take_archive_from(&self, former: Option<Rule>) -> Result<()> {
        let rule = Rule::of(&self.client);
        match former {
            Some(former) if former == rule => return Ok(()),
            Some(_) => self.cancel_all_loads().await?,
            None => {}
        }
        let file = self.archive.rule_file();
        let writing = platform::write_at_start(file.clone(), files::to_checked(&file, &rule)?);
        writing
            .await
            .with_context(|| format!("cannot write {}", file.display()))
    }

    /// A refounding may have lost it since.
    pub fn accepted_successor(&self) -> Result<Option<Accepted>> {
        Ok(files::read_checked_blocking(&self.archive.successor_file())?.flatten())
    }

    /// The accepted successor's name, if it is known to stand for the same rule in this cluster.
    pub fn certain_successor(&self) -> Result<Option<String>> {
        let accepted = self.accepted_successor()?;
        let certain = accepted.filter(|it| it.refoundings() == self.refoundings());
        Ok(certain.map(|it| it.name().to_owned()))
    }

    pub async fn keep_acceptance(&self, rule: Rule) -> Result<()> {
        let refoundings = self.refoundings();
        let accepted = Accepted::Rule { rule, refoundings };
        files::write_checked(self.archive.successor_file(), &accepted).await
    }

    /// Carries an acceptance over a refounding, or ends it if its rule is lost.
    pub async fn review_acceptance(&self) -> Result<()> {
        let accepted = self.accepted_successor()?;
        let Some(accepted) = accepted.filter(|it| it.refoundings() != self.refoundings()) else {
            return Ok(());
        };
        let versions = self.awards.versions.all().await;
        let is_name_in_doubt = self.client.has_known_lost_deployment().await?;
        let kept = versions.iter().find(|it| match &accepted {
            Accepted::Rule { rule, .. } => *rule == Rule::of(&it.client),
            Accepted::Name(name) => *name == it.description.deployment && !is_name_in_doubt,
        });
        if let Some(successor) = kept {
            return self.keep_acceptance(Rule::of(&successor.client)).await;
        }
        tracing::warn!(
            "after a refounding, the acceptance of `{}` no longer holds; back under `{}`",
            accepted.name(),
            self.description.deployment
        );
        // The owner was told that they stop.
        self.standing.remove_all().await?;
        self.cancel_all_loads().await?;
        files::write_checked(self.archive.successor_file(), &None::<Accepted>).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::path::Path;

    #[test]
    fn an_earlier_releases_acceptance_is_certain_only_in_the_first_cluster() {
        let path = Path::new("archive/successor.json");
        let bytes = files::to_checked(path, &"lane-2").unwrap();
        let accepted: Accepted = files::from_checked(path, &bytes).unwrap();
        assert_eq!((accepted.name(), accepted.refoundings()), ("lane-2", 0));
    }
}
