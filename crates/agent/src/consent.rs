//! Binds what an owner has agreed to, and has left running, to one rule.
//!
//! Within one cluster, a deployment's name and number stand for one program for good. A refounding may
//! lose a deployment, and then both can be given to another program, which releases other things.

use crate::{archive::VersionFiles, bidder::Bidder, files, platform};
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

impl Rule {
    pub fn of(client: &Client) -> Self {
        Self {
            deployment: client.program().name.clone(),
            hash: client.program().hash.to_string(),
        }
    }

    /// Gives the rule that the files were last used with. If that is another, the owner's settings for it
    /// are emptied, so this must come before they are read.
    pub async fn displace_in(version: &VersionFiles, client: &Client) -> Result<Option<Self>> {
        let present = Self::of(client);
        let mut former: Option<Self> = files::read_checked_blocking(&version.rule)?;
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
            files::write_checked(version.standing_bids.clone(), &json!([])).await?;
            files::write_checked(version.following.clone(), &json!({})).await?;
        }
        Ok(former)
    }
}

impl Bidder {
    /// Ends what [`Rule::displace_in`] began. It must be done before any load is added or posted.
    pub async fn take_files_from(
        &self,
        version: &VersionFiles,
        former: Option<Rule>,
    ) -> Result<()> {
        let rule = Rule::of(&self.client);
        match former {
            Some(former) if former == rule => return Ok(()),
            Some(_) => self.cancel_all_loads().await?,
            None => {}
        }
        let file = version.rule.clone();
        let writing = platform::write_at_start(file.clone(), files::to_checked(&file, &rule)?);
        writing
            .await
            .with_context(|| format!("cannot write {}", file.display()))
    }
}
