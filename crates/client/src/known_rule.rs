//! Which rule a deployment's name has stood for, as `known_hosts` does for a host's name.
//!
//! Within one cluster a name stands for one rule for good. A refounding may lose the deployment, and the name can then
//! be given to a rule that releases more. So a folder notes the first rule that it meets under each name, and signs
//! nothing under another until its owner has accepted that.

use crate::{Client, Error, journal::JournalNames};
use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::{Digest, Roster, codec};
use bulkhead_protocol::bidder::Welcome;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

/// The last one in a name's journal holds.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    /// `None` for a lost rule that a release before these notes has used.
    hash: Option<Digest>,
    /// That of the pad keys under this rule.
    keys_journal: String,
}

pub(crate) struct KnownRule {
    host: Host,
    journal: String,
    present: Note,
    /// Set once `present` is the journal's last note.
    accepted: OnceCell<()>,
    has_had_another: bool,
}

async fn read(host: &Host, journal: &str) -> Result<Vec<Note>, DiskError> {
    let (_, records) = host.open_journal(journal).await?;
    let notes: Result<_, _> = records.iter().map(|record| codec::decode(record)).collect();
    notes.map_err(|error| DiskError {
        journal: journal.into(),
        reason: error.to_string(),
        is_damage: true,
    })
}

/// Whether the folder has used a deployment that is lost, and does not know under which name.
async fn has_lost_unnoted_rule(
    host: &Host,
    names: &JournalNames,
    prefix: &str,
) -> Result<bool, DiskError> {
    let mut unnoted = names.keys_of_lost_deployments().await?;
    if unnoted.is_empty() {
        return Ok(false);
    }
    for journal in host.journals().await? {
        if journal.starts_with(prefix) {
            for note in read(host, &journal).await? {
                unnoted.remove(&note.keys_journal);
            }
        }
    }
    Ok(!unnoted.is_empty())
}

impl KnownRule {
    /// A folder that `has_pad_keys` has used the present rule before.
    pub async fn open(
        host: &Host,
        roster: &Roster,
        welcome: &Welcome,
        names: &JournalNames,
        has_pad_keys: bool,
    ) -> Result<Self, DiskError> {
        let name = (roster.origin(), &welcome.program.name);
        let name = Digest::of("name of a deployment", &name).to_string();
        // Several parties may share a disk.
        let prefix = format!("rule-p{}-", welcome.party.to_word());
        let journal = format!("{prefix}{name:.32}");
        let mut notes = read(host, &journal).await?;
        let note = |hash| Note {
            hash,
            keys_journal: names.keys_journal().into(),
        };
        let mut known = Self {
            host: host.clone(),
            journal,
            present: note(Some(welcome.program.hash)),
            accepted: OnceCell::new(),
            has_had_another: false,
        };
        let mut ancestors = roster.lineage().0.iter();
        let is_deployed_since =
            ancestors.any(|it| it.void_from.len() <= welcome.deployment as usize);
        let is_first_use = notes.is_empty() && !has_pad_keys;
        if is_first_use && is_deployed_since && has_lost_unnoted_rule(host, names, &prefix).await? {
            known.append(&note(None)).await?;
            notes.push(note(None));
        }
        known.has_had_another = notes.iter().any(|it| it.hash != known.present.hash);
        match notes.last() {
            Some(last) if *last == known.present => known.accepted = ().into(),
            Some(last) if last.hash != known.present.hash => {}
            _ => known.accept().await?,
        }
        Ok(known)
    }

    async fn append(&self, note: &Note) -> Result<(), DiskError> {
        let (mut journal, _) = self.host.open_journal(&self.journal).await?;
        journal.append(codec::encode(note));
        journal.sync().await
    }

    async fn accept(&self) -> Result<(), DiskError> {
        let noting = self.accepted.get_or_try_init(|| self.append(&self.present));
        noting.await.copied()
    }
}

impl Client {
    /// Fails if the deployment's name has stood for another rule, and the owner has not accepted this one. All
    /// signing then fails alike.
    pub fn check_rule_accepted(&self) -> Result<(), Error> {
        if !self.0.known_rule.accepted.initialized() {
            return Err(Error::OtherRule(self.program().hash));
        }
        Ok(())
    }

    /// Lets the deployment's name stand for [the present rule](Self::program) from now on.
    pub async fn accept_rule(&self) -> Result<(), Error> {
        Ok(self.0.known_rule.accept().await?)
    }

    /// Whether this folder may have used another rule in this one's place, which a refounding has lost.
    pub fn may_have_had_other_rule(&self) -> bool {
        self.0.known_rule.has_had_another
    }
}
