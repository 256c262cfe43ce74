//! Which rules a folder's owner has accepted, as `known_hosts` does for a host's keys.
//!
//! A folder notes the first rule that it meets under the name that it is made for. It signs nothing under another until
//! its owner has accepted that: neither under a new version, nor under a rule that has got the name of a lost one.

use crate::{Client, Error, journal::JournalNames};
use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::{Digest, Roster, codec};
use bulkhead_protocol::bidder::Welcome;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One acceptance.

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
    keys_journal: String,
    /// Those whose notes are on disk.
    accepted: Mutex<BTreeSet<Digest>>,
    writing: tokio::sync::Mutex<()>,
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
            keys_journal: names.keys_journal().into(),
            accepted: Mutex::new(notes.iter().filter_map(|it| it.hash).collect()),
            writing: Default::default(),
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
        let named = note(Some(welcome.program.hash));
        known.has_had_another = notes.first().is_some_and(|it| it.hash != named.hash);
        let is_accepted = notes.is_empty() || known.check(welcome.program.hash).is_ok();
        if is_accepted && !notes.contains(&named) {
            known.append(&named).await?;
        }
        Ok(known)
    }

    async fn append(&self, note: &Note) -> Result<(), DiskError> {
        let _alone = self.writing.lock().await;
        let (mut journal, _) = self.host.open_journal(&self.journal).await?;
        journal.append(codec::encode(note));
        journal.sync().await?;
        self.accepted.lock().extend(note.hash);
        Ok(())
    }

    pub fn check(&self, hash: Digest) -> Result<(), Error> {
        if !self.accepted.lock().contains(&hash) {
            return Err(Error::OtherRule(hash));
        }
        Ok(())
    }
}

impl Client {
    /// Fails unless the owner has accepted [this handle's version](Self::program). All signing under it then fails alike.
    pub fn check_rule_accepted(&self) -> Result<(), Error> {
        self.0.known_rule.check(self.program().hash)
    }

    /// Lets this folder sign under [this handle's version](Self::program), for good.
    pub async fn accept_rule(&self) -> Result<(), Error> {
        let known = &self.0.known_rule;
        if self.check_rule_accepted().is_err() {
            let note = Note {
                hash: Some(self.program().hash),
                keys_journal: known.keys_journal.clone(),
            };
            known.append(&note).await?;
        }
        Ok(())
    }

    /// Whether this folder may have used another rule in this one's place, which a refounding has lost.
    pub fn may_have_had_other_rule(&self) -> bool {
        self.0.known_rule.has_had_another
    }
}
