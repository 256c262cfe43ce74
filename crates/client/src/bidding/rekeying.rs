//! What was pending when the party's key changed: rule R8 of `docs/protocol/inputs.md`.
//!
//! Once party seals have struck a sheet of this folder, it can never count. It is then signed under the next key, with
//! the same versions, salt and values. So it keeps its place among the party's decisions, and its request's tag.
//!
//! Nothing here is random, and no key is skipped. Every copy of the folder therefore signs the very same sheet, and
//! at most one of the copies under different keys can count. Anything else would be equivocation.

use super::context::{Context, Identity, Job, Work};
use crate::sheet::{Origin, SheetWithValues};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{PublicKey, SecretKey, SeedEpoch};
use bulkhead_protocol::{
    ledger::FormerKey,
    sheet::{Header, Sheet},
};
use std::{collections::BTreeMap, mem, sync::Arc};

#[derive(Default, Clone)]
pub(super) struct Rekeying {
    struck: Vec<Arc<SheetWithValues>>,
    /// Those of the present key.
    pad_keys: BTreeMap<SeedEpoch, Arc<PadKeys>>,
    fetches: BTreeMap<SeedEpoch, Job>,
}

/// Why a sheet has not been signed again.
enum Lack {
    PresentPads,
    /// The folder never had them, and operators give them to nobody.
    FormerPads,
}

/// The key that has signed the sheet and the one after it, unless the first is the party's present key.
fn keys_of<'a>(header: &Header, me: &'a Identity) -> Option<(&'a PublicKey, &'a SecretKey)> {
    let round = header.shard.window.round;
    let signer = FormerKey::signer(&me.former_keys, me.key.public(), round, header.later_key())?;
    let place = me.former_keys.iter().position(|it| it.key == *signer)?;
    let Some(next) = me.former_keys.get(place + 1) else {
        return Some((signer, &me.key));
    };
    let mut secrets = me.former_secrets.iter();
    Some((signer, secrets.find(|it| *it.public() == next.key)?))
}

/// Whether the sheet is signed again if party seals strike it.
pub(super) fn is_rekeyable(sheet: &SheetWithValues, me: &Identity) -> bool {
    // What another folder has signed may be a thief's.
    if sheet.origin == Origin::TakenBack {
        return false;
    }
    let header = &sheet.sheet.header;
    header.carried.is_none() && keys_of(header, me).is_some()
}

impl Rekeying {
    /// It must be [rekeyable](is_rekeyable).
    pub fn add(&mut self, struck: Option<Arc<SheetWithValues>>) {
        self.struck.extend(struck);
    }

    pub fn take_pad_keys(&mut self, epoch: SeedEpoch, keys: Arc<PadKeys>) {
        self.fetches.remove(&epoch);
        self.pad_keys.insert(epoch, keys);
    }

    /// Gives each struck sheet that need wait no longer, with its copy under the next key if there can be one.
    pub fn advance(
        &mut self,
        context: &mut Context,
    ) -> Vec<(Arc<SheetWithValues>, Option<Arc<SheetWithValues>>)> {
        let mut done = Vec::new();
        for struck in mem::take(&mut self.struck) {
            match self.sign_again(&struck, &context.me) {
                Ok(copy) => done.push((struck, Some(Arc::new(copy)))),
                Err(Lack::FormerPads) => done.push((struck, None)),
                Err(Lack::PresentPads) => {
                    let epoch = struck.sheet.header.seed_epoch();
                    let fetch = || context.job(Work::FetchPadKeys(epoch));
                    self.fetches.entry(epoch).or_insert_with(fetch);
                    self.struck.push(struck);
                }
            }
        }
        done
    }

    fn sign_again(&self, struck: &SheetWithValues, me: &Identity) -> Result<SheetWithValues, Lack> {
        let Sheet { header, sealed, .. } = &struck.sheet;
        let (former, next) = keys_of(header, me).ok_or(Lack::FormerPads)?;
        let genesis = me.roster.genesis_of(header.shard.window);
        let mut renamed = header.clone();
        renamed.name_later_key(&next.public().to_bytes());
        let mut series = header.series().clone();
        // Its rows were drawn by the former key, so they go if that is disowned.
        series.earlier_signers = series.earlier_signers.saturating_add(1);
        renamed.set_series(series);
        let mut secret = sealed.to_vec();
        if !secret.is_empty() {
            // A pad comes off as it goes on.
            let former_pads = self.pads_of(former, header, me)?;
            former_pads.encrypt(&header.digest(genesis), &mut secret);
            let next_pads = self.pads_of(next.public(), header, me)?;
            next_pads.encrypt(&renamed.digest(genesis), &mut secret);
        }
        let sheet = Sheet::sign(renamed, secret.into(), genesis, next);
        Ok(SheetWithValues {
            id: sheet.id(genesis),
            sheet,
            values: struck.values.clone(),
            origin: struck.origin,
        })
    }

    fn pads_of<'a>(
        &'a self,
        key: &PublicKey,
        header: &Header,
        me: &'a Identity,
    ) -> Result<&'a Arc<PadKeys>, Lack> {
        let epoch = header.seed_epoch();
        if key == me.key.public() {
            return self.pad_keys.get(&epoch).ok_or(Lack::PresentPads);
        }
        let of_key = me.former_pad_keys.get(&key.to_bytes());
        of_key.and_then(|it| it.get(&epoch)).ok_or(Lack::FormerPads)
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.fetches.values()
    }
}
