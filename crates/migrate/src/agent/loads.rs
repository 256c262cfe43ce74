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
/// It also gets the live loads of the versions that the owner has left, since the folder serves those no more.
pub(super) async fn import(
    old: &(impl OldFolder + ?Sized),
    archive: &Archive,
    archives: &[Archive],
    entries: &Entries,
    told: &[Told],
) -> Result<Loads> {
    let mut ended = ended_postings(old, told).await?;
    let mut loads = Loads::default();
    let unsold = ended.extract_if(.., |_, load| load.state == LoadState::Expired);
    loads
        .posted_earlier
        .extend(unsold.map(|(reference, _)| reference));
    for entry in entries.values() {
        let load = convert(entry.load.clone())?;
        let reference = load.reference.clone();
        let is_left = |it: &Archive| it.successor.is_some() && entry.is_of(it);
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
        } else if entry.is_of(archive) || archives.iter().any(is_left) {
            ended.remove(&reference);
            let inputs = entry.inputs.clone();
            let unread_round = entry.load["unread_round"].as_u64().unwrap_or(0);
            let mut draft = Draft {
                load,
                inputs,
                unread_round,
            };
            // Each version counted its own rounds.
            if !entry.is_of(archive) {
                draft.load.span.first_round = None;
                draft.load.span.last_round = None;
            }
            loads.drafts.insert(reference, draft);
        }
    }
    ended.into_values().for_each(|it| loads.put(it));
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
                    Some("transferred") => continue,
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
    let awards = told.iter().filter_map(|it| it.event.award());
    let awarded = awards.filter_map(Load::awarded_by);
    ended.extend(awarded.map(|it| (it.reference.clone(), it)));
    Ok(ended)
}
