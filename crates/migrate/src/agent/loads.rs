//! Loads. An agent posted its live ones round by round, and the exchange knew none of them.
//!
//! They become drafts, which run only once the owner resumes them. Another device may have cancelled one, or may resume
//! it too, and only the owner knows. References that have ended stay known, so that no old file posts them again.

use super::{
    archive::Archive,
    events::Told,
    files::{self, OldFolder},
};
use anyhow::Result;
use bulkhead_agent::model::loads::{Draft, Load, LoadState, Loads, Span};
use bulkhead_protocol::load::Reference;
use serde::Deserialize;
use serde_json::{Map, Value};
use std::collections::BTreeMap;

/// The postings of so many of an archive's last rounds may have results that it lacks.
const LAST_ROUNDS: u64 = 4;

#[derive(Deserialize)]
pub(super) struct Entry {
    load: Value,
    inputs: Map<String, Value>,
    /// `CLUSTER-dDEPLOYMENT-ROLE-NUMBER`.
    market: String,
}

/// By reference.
pub(super) type Entries = BTreeMap<u64, Entry>;

#[derive(Deserialize)]
struct Change {
    dropped: Vec<u64>,
    added: Vec<Entry>,
    /// The fields of a load that change.
    lives: Vec<(u64, Map<String, Value>)>,
    #[serde(default)]
    revised: Vec<Entry>,
}

impl Entry {
    pub fn is_of(&self, archive: &Archive) -> bool {
        self.market
            .starts_with(&format!("{}-{}-", archive.origin, archive.deployment))
    }

    fn reference(&self) -> u64 {
        self.load["reference"].as_u64().unwrap_or_default()
    }
}

pub(super) async fn read(old: &(impl OldFolder + ?Sized), party: &str) -> Result<Entries> {
    let mut entries = Entries::new();
    for change in files::changes(old, &format!("{party}/loads.jsonl")).await? {
        let change: Change = serde_json::from_value(change)?;
        for reference in change.dropped {
            entries.remove(&reference);
        }
        entries.extend(change.added.into_iter().map(|it| (it.reference(), it)));
        for (reference, life) in change.lives {
            if let Some(load) = entries
                .get_mut(&reference)
                .and_then(|it| it.load.as_object_mut())
            {
                load.extend(life);
            }
        }
        entries.extend(change.revised.into_iter().map(|it| (it.reference(), it)));
    }
    Ok(entries)
}

pub(super) fn convert(load: Value) -> Result<Load> {
    let mut load = files::with_text_reference(load);
    if matches!(load["state"].as_str(), Some("waiting" | "open" | "held")) {
        load["state"] = "draft".into();
    }
    load["cancel_requested"] = (load["cancel_requested"] == true).into();
    load["pending"] = false.into();
    Ok(serde_json::from_value(load)?)
}

/// A reference was refused under every version of the rule once it had ended under any, so each market gets all the ends.
pub(super) async fn import(
    old: &(impl OldFolder + ?Sized),
    archive: &Archive,
    entries: &Entries,
    told: &[Told],
) -> Result<Loads> {
    let mut ended = ended_postings(old, told).await?;
    let mut loads = Loads::default();
    for entry in entries.values() {
        let load = convert(entry.load.clone())?;
        let reference = load.reference.clone();
        if let Some(run) = load.run.filter(|_| entry.is_of(archive)) {
            let postings = loads.earlier_postings.entry(run.round).or_default();
            postings.insert(run.auction, reference.clone());
        }
        // Its agent may have stopped between an award and its note of that.
        let is_awarded = ended
            .get(&reference)
            .is_some_and(|it| it.state == LoadState::Awarded);
        if is_awarded {
            ended.insert(
                reference,
                Load {
                    state: LoadState::Awarded,
                    ..load
                },
            );
        } else if load.state != LoadState::Draft {
            ended.insert(reference, load);
        } else if entry.is_of(archive) {
            ended.remove(&reference);
            let draft = Draft {
                load,
                inputs: entry.inputs.clone(),
                unread_round: entry.load["unread_round"].as_u64().unwrap_or(0),
            };
            loads.drafts.insert(reference, draft);
        }
    }
    ended.into_values().for_each(|it| loads.put(it));
    let last = archive
        .files("postings")
        .map(|it| it.round)
        .max()
        .unwrap_or(0);
    for file in archive
        .files("postings")
        .filter(|it| it.round + LAST_ROUNDS > last)
    {
        let postings = files::archived(old, &file.path).await?.unwrap_or_default();
        for posting in postings.as_array().into_iter().flatten() {
            if let Some((auction, reference)) = posting["outcome"]["auction"]
                .as_u64()
                .zip(posting["reference"].as_u64())
            {
                let postings = loads.earlier_postings.entry(file.round).or_default();
                postings.insert(auction as u32, reference.into());
            }
        }
    }
    Ok(loads)
}

/// The references that the party's awards have, and those that its list of used references calls ended.
async fn ended_postings(
    old: &(impl OldFolder + ?Sized),
    told: &[Told],
) -> Result<BTreeMap<Reference, Load>> {
    let mut ended = BTreeMap::new();
    for name in old.list("references").await? {
        // The list only saved asking the operators, so its release passed over damage too.
        let summaries = files::changes(old, &format!("references/{name}")).await;
        for summary in summaries.unwrap_or_default() {
            for (number, fate) in summary["fates"].as_object().into_iter().flatten() {
                let reference = Reference::new(number)?;
                let state = match fate[1].as_str() {
                    Some("awarded") => LoadState::Awarded,
                    Some("unknown") => LoadState::Unknown,
                    Some("cancelled") => LoadState::Cancelled,
                    _ => LoadState::Expired,
                };
                let load = Load::new(
                    reference.clone(),
                    String::new(),
                    Value::Null,
                    Span::default(),
                );
                let may_be_awarded =
                    |it: &Load| matches!(it.state, LoadState::Awarded | LoadState::Unknown);
                if !ended.get(&reference).is_some_and(may_be_awarded) {
                    ended.insert(reference, Load { state, ..load });
                }
            }
        }
    }
    ended.retain(|_, load| load.state != LoadState::Expired);
    let none = Loads::default();
    for award in told.iter().filter_map(|it| it.event.award()) {
        ended.extend(
            none.ended_by(award)
                .into_iter()
                .map(|it| (it.reference.clone(), it)),
        );
    }
    Ok(ended)
}
