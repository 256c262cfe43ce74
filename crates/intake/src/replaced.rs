//! Which sheets of an agreed set their parties have replaced: rules RP1 to RP4 of `docs/protocol/inputs.md`.

use crate::{KeptSheet, hashing::KeyedMap};
use bulkhead_host::DiskError;
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::{Deployment, FormerKey},
    series::{Ranked, Replacement},
    sheet::SheetId,
};
use std::collections::BTreeSet;

/// It reads one sheet at most of each party, and none of a party that has only one.
pub fn replaced_among<'a>(
    agreed: impl Iterator<Item = &'a KeptSheet> + Clone,
    deployment: &Deployment,
) -> Result<BTreeSet<SheetId>, DiskError> {
    let mut by_party = KeyedMap::<Party, Vec<&KeptSheet>>::default();
    for sheet in agreed.clone() {
        if sheet.summary().outline.can_replace() {
            by_party.entry(sheet.party()).or_default();
        }
    }
    let mut replaced = BTreeSet::new();
    if by_party.is_empty() {
        return Ok(replaced);
    }
    for sheet in agreed {
        if let Some(own) = by_party.get_mut(&sheet.party()) {
            own.push(sheet);
        }
    }
    for own in by_party.values().filter(|it| it.len() > 1) {
        let ranked = Vec::from_iter(own.iter().map(|it| ranked(it, deployment)));
        let read_plan = |index: usize| Ok(own[index].read()?.header.series().plan.clone());
        let replacement = Replacement::read::<DiskError>(&ranked, read_plan)?;
        for (sheet, ranked) in own.iter().zip(&ranked) {
            if replacement.covers(ranked) {
                replaced.insert(sheet.id());
            }
        }
    }
    Ok(replaced)
}

fn ranked(sheet: &KeptSheet, deployment: &Deployment) -> Ranked {
    let summary = sheet.summary();
    let signer = deployment.admission(sheet.party()).map_or(0, |it| {
        FormerKey::place(&it.former_keys, &it.key, summary.round, sheet.later_key())
    });
    Ranked::new(summary.outline, signer)
}
