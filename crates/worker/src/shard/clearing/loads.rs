//! A window's part in the life of loads: it gives their runs the terms that rest, hands those on, and
//! records which runs have ended their loads. [`bulkhead_protocol::resting`] has the rules.
//!
//! A row rests under a pad of its own, which nobody holds. It is opened under that pad once in each
//! seed epoch, and otherwise copied. So no window needs other seeds than its own and those of the
//! window before, and a load that runs once has nothing opened.

use crate::shard::{
    clearing::{
        carry_transfer::{self, SHARDS_AT_ONCE, Section},
        table::{Counted, Table},
    },
    failure::CannotCompute,
    local::LocalShard,
};
use bulkhead_engine::Engine;
use bulkhead_host::{DiskError, Host};
use bulkhead_language::interface::Award;
use bulkhead_mpc_core::{CircuitsSerial, MpcBackend, PadCache, Rows, Seeds};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    input_schema::InputSchema,
    ledger::WindowState,
    load::{RoundLoads, RunEnd},
    resting::{Changes, Keeper, KeptTerms, LoadRecord, RestingLoad, RestingRow, RowPad},
    shards::Routing,
    view::FeedState,
};
use futures::{StreamExt, stream};
use std::{collections::BTreeSet, sync::Arc};

/// Rows take three times their size while they are in shares, so they are opened in such lots.
const LOT_BYTES: usize = 8 << 20;

/// What a window knows of loads before it has any bid.
#[derive(Default)]
pub struct Inherited {
    listed: Arc<RoundLoads>,
    /// In a later stage it has all that the stage before recorded, but for the news.
    record: LoadRecord,
    /// `None` in a later stage, which has no terms.
    terms: Option<(KeptTerms, Pads)>,
}

/// This operator's shares of the pads that rows are under, and of those that they go under.
struct Pads {
    posted: PadCache,
    rested: PadCache,
    sent: PadCache,
    resting: PadCache,
    is_new_epoch: bool,
}

impl Pads {
    async fn new(local: &LocalShard, previous: Window, window: Window) -> Self {
        let both = |view: &Arc<FeedState>| view.seeds_of(previous).zip(view.seeds_of(window));
        let (earlier, own) = local.process.view.find(both).await;
        let view = local.process.view();
        let for_bids = |seeds: &Arc<Seeds>, window: Window| {
            let owners = view.deployment(window.deployment).pad_owners(window.round);
            PadCache::for_bids(seeds.clone(), window.deployment, owners)
        };
        Self {
            is_new_epoch: earlier.epoch() != own.epoch(),
            posted: for_bids(&earlier, previous),
            sent: for_bids(&own, window),
            rested: PadCache::for_resting(earlier, window.deployment),
            resting: PadCache::for_resting(own, window.deployment),
        }
    }

    /// Appends our shares of the row's secret part.
    fn share(&self, row: &RestingRow, pad: &RowPad, to: &mut Rows) {
        let (cache, sheet) = match pad {
            RowPad::Resting => {
                return self
                    .rested
                    .of(row.party)
                    .share_resting(&row.name, &row.ciphertext, to);
            }
            RowPad::Posted(sheet) => (&self.posted, sheet),
            RowPad::Sent(sheet) => (&self.sent, sheet),
        };
        let pads = match sheet.later_key {
            Some(key) => cache.of_later_key(row.party, key),
            None => cache.of(row.party),
        };
        let part = (sheet.offset as usize, &row.ciphertext[..]);
        pads.share_parts(sheet.start, [part], to);
    }
}

/// Waits until the round's loads are listed, and for whatever the window before has left of them.
pub async fn inherit(local: Arc<LocalShard>, window: Window) -> Result<Inherited, CannotCompute> {
    let Some((listed, routing)) = listing(&local, window).await? else {
        return Ok(Inherited::default());
    };
    let mut inherited = Inherited {
        listed: listed.clone(),
        ..Inherited::default()
    };
    if window.stage == 0 {
        inherited.record.news = LoadRecord::news_in(&listed, &routing, local.index);
    }
    let Some(previous) = local.previous(window) else {
        return Ok(inherited);
    };
    if window.stage > 0 {
        let announcement = local.archive.announcement(previous).await;
        let earlier = &announcement.result_index.results.loads;
        inherited.record.run_ends = earlier.run_ends.clone();
        inherited.record.resting = earlier.resting.clone();
        return Ok(inherited);
    }

    let keeper = Keeper::new(&listed, &routing, local.index);
    let mut terms = keeper.posted();
    if listed.resting > 0 {
        take_over(&local, previous, window, &keeper, &mut terms).await?;
    }
    inherited.terms = Some((terms, Pads::new(&local, previous, window).await));
    Ok(inherited)
}

/// `None` if nobody could post for the round.
async fn listing(
    local: &LocalShard,
    window: Window,
) -> Result<Option<(Arc<RoundLoads>, Routing)>, CannotCompute> {
    let once_listed = |view: &Arc<FeedState>| {
        let deployment = view.deployment(window.deployment);
        // To take a forgotten round for one without loads would drop terms that our peers have.
        if deployment.stand(window) == WindowState::Forgotten {
            return Some(Err(CannotCompute::ListingForgotten));
        }
        let listed = deployment.loads_of(window.round).cloned();
        let listing = || Ok(listed.zip(deployment.routing(window.round)));
        deployment.has_loads_for(window.round).then(listing)
    };
    local.process.view.find(once_listed).await
}

/// Adds the terms that fall to this shard, from whichever shards of the window before have them.
///
/// A load counts as having no terms only once every shard has been searched, however long that takes.
async fn take_over(
    local: &LocalShard,
    previous: Window,
    window: Window,
    keeper: &Keeper<'_>,
    terms: &mut KeptTerms,
) -> Result<(), CannotCompute> {
    let takes =
        |entry: &[u8], from| RestingLoad::load_of(entry).is_ok_and(|it| keeper.takes(it, from));
    let decode = |entry: &[u8]| RestingLoad::decode(entry).map_err(|_| CannotCompute::BadTerms);
    if local.sharding(previous).has(local.index) {
        let announcement = local.archive.announcement(previous).await;
        for entry in &announcement.result_index.results.loads.resting.0 {
            if takes(entry, local.index) {
                terms.inherit(decode(entry)?);
            }
        }
    }

    let searches_all = keeper.lacks_any(terms);
    let shards = local.sharding(window).count();
    let is_searched =
        |index: &u16| *index != local.index && (searches_all || index % shards == local.index);
    let others = Vec::from_iter((0..local.sharding(previous).count()).filter(is_searched));
    let search = |index| async move {
        let is_wanted = |entry: &[u8]| takes(entry, index);
        carry_transfer::fetch(local, previous.shard(index), Section::Resting, &is_wanted).await
    };
    let mut searches = stream::iter(others)
        .map(search)
        .buffer_unordered(SHARDS_AT_ONCE);
    while let Some(entries) = searches.next().await {
        if !entries.is_empty() {
            tracing::info!(
                path = "terms-moved",
                loads = entries.len(),
                "took over terms from another shard"
            );
        }
        for entry in entries {
            terms.inherit(decode(&entry)?);
        }
    }
    Ok(())
}

impl Inherited {
    pub fn listed(&self) -> &Arc<RoundLoads> {
        &self.listed
    }

    /// Gives each run the terms of its load.
    pub fn add_to(&self, table: &mut Table) {
        let Some((terms, pads)) = &self.terms else {
            return;
        };
        let mut shares = Rows::default();
        for (auction, row, pad) in terms.of_runs(&self.listed) {
            shares.clear();
            pads.share(row, pad, &mut shares);
            table.add_resting(auction, row, &shares);
        }
    }

    /// Applies the posters' changes to their terms. This is heavy work, unless every run is its load's last.
    pub async fn amend(
        mut self,
        host: &Host,
        counted: &Counted,
        overdrawn: BTreeSet<Party>,
        schema: &InputSchema,
        engine: &Engine,
    ) -> Result<Amended, DiskError> {
        let Some((terms, _)) = &mut self.terms else {
            return Ok(Amended(self));
        };
        let listed = &self.listed;
        let mut changes = Changes::new(overdrawn);
        if listed.runs.iter().any(|run| !run.is_last) {
            let may_rest = engine.resting_inputs();
            counted
                .visit(host, |fragment| {
                    changes.add(fragment, listed, schema, &may_rest)
                })
                .await?;
        }
        let spent = terms.amend(listed, changes).into_iter();
        self.record.run_ends = spent.map(|it| (it, RunEnd::TermsSpent)).collect();
        Ok(Amended(self))
    }
}

/// The terms that may be needed again, some of them still under pads that the next window may lack.
pub struct Amended(Inherited);

impl Amended {
    /// Puts every row under its resting pad of this epoch. It takes no triple.
    pub async fn hand_on(self, serial: CircuitsSerial, mpc: &mut impl MpcBackend) -> LoadRecord {
        let Inherited {
            mut record, terms, ..
        } = self.0;
        let Some((mut terms, pads)) = terms else {
            return record;
        };
        let mut moving = Vec::from_iter(terms.rows_mut());
        moving.retain(|(_, pad)| pads.is_new_epoch || *pad != RowPad::Resting);
        let longest = moving.iter().map(|(row, _)| row.ciphertext.len()).max();
        let lot_length = (LOT_BYTES / longest.unwrap_or(0).max(1)).max(1);
        for lot in moving.chunks_mut(lot_length) {
            let mut masked = Rows::default();
            for (row, pad) in lot.iter() {
                pads.share(row, pad, &mut masked);
                // The new pad goes on while the row is in shares, so no operator ever sees it bare.
                let secret = masked.tail(row.ciphertext.len());
                pads.resting
                    .mask_resting(row.party, &row.name, serial, secret);
            }
            let mut opened = bytes::Bytes::from(bulkhead_engine::open(&masked, mpc).await);
            for (row, _) in lot {
                row.ciphertext = opened.split_to(row.ciphertext.len());
            }
        }
        record.resting = terms.hand_on();
        record
    }
}

/// Why this stage makes an auction its load's last, if it does.
pub fn run_end(tells_awards: bool, award: Option<Award>) -> Option<RunEnd> {
    // Under a rule that does not tell, any run may have awarded the load.
    if !tells_awards {
        return Some(RunEnd::Untold);
    }
    award.map(|award| RunEnd::Awarded(award.winner))
}
