//! What is carried over: rule G2. It is a pure function of the reports, and believes none of them.

use crate::{
    convert::{self, same},
    eleven::{self, Site, SiteReport, compiled, history::readdress},
    twelve::protocol::limits,
};
use anyhow::{Context, Result, anyhow, ensure};
use bulkhead_deployment::this_release;
use bulkhead_engine::Engine;
use bulkhead_primitives::{Digest, OperatorId, Shard, Signed, Window, merkle};
use bulkhead_protocol::{
    genesis::{FORMAT, Genesis, Predecessor},
    ledger::{CarriedDeployment, CarriedLedger, CarriedParty, Ledger},
    motion::Program,
    results::{Head, ShardResult},
    sheet::{Sheet, SheetId, are_signed},
    sighting::{SightedSheet, are_all_sighted},
    snapshot::Image,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

/// More entries than any ledger can have been ahead of every disk.
const HEIGHT_MARGIN: u64 = 1 << 16;

pub struct Plan {
    pub(crate) old: eleven::Ledger,
    pub(crate) ledger: Ledger,
    pub(crate) image: Image,
    pub(crate) windows: BTreeMap<Window, (Head, Vec<ShardResult>)>,
    /// By intake shard.
    pub(crate) books: BTreeMap<Shard, BTreeMap<SheetId, Sheet>>,
    pub(crate) reporters: BTreeSet<OperatorId>,
}

impl Plan {
    /// `compiled` gives the old compiler's program with a hash. `ignore` hears of each report that is
    /// false, and so left out.
    pub fn of(
        site: &Site,
        reports: Vec<Signed<SiteReport>>,
        compiled: impl Fn(Digest) -> Result<Vec<u8>>,
        mut ignore: impl FnMut(OperatorId, anyhow::Error),
    ) -> Result<Self> {
        let mut old = eleven::Ledger::replay(&site.genesis, &[])?;
        let mut sound = BTreeMap::new();
        for report in reports {
            if !report.verify(&old.roster) {
                ignore(
                    report.signer,
                    anyhow!("that operator has not signed it for this cluster"),
                );
                continue;
            }
            // Certified logs are prefixes of each other, so only a longer one is worth checking.
            if report
                .statement
                .log
                .last()
                .is_some_and(|lot| lot.view() > old.tip.view)
            {
                match eleven::Ledger::replay(&site.genesis, &report.statement.log) {
                    Ok(longer) if longer.tip.view > old.tip.view => old = longer,
                    Ok(_) => {}
                    Err(error) => {
                        ignore(report.signer, error);
                        continue;
                    }
                }
            }
            sound.insert(report.signer, report.statement);
        }
        let quorum = old.roster.committee().quorum();
        ensure!(
            sound.len() >= quorum,
            "a plan takes the reports of {quorum} operators, and there are {}",
            sound.len()
        );

        let mut deployments = Vec::new();
        for deployment in &old.deployments {
            // It may have been agreed and computed on disks that we are not shown.
            if let Some(window) = deployment.closing() {
                return Err(unsettled(
                    &old,
                    window,
                    "was closing when the cluster stopped",
                ));
            }
            let name = &deployment.program.name;
            let first_with_seeds = first_with_seeds(&old, deployment, &sound);
            let carried = compiled(deployment.program.hash)
                .and_then(|it| carry(deployment, &it, first_with_seeds));
            deployments.push(
                carried.with_context(|| format!("cannot carry the compiled rule of {name}"))?,
            );
        }
        let carried = CarriedLedger {
            height: old.entries + HEIGHT_MARGIN,
            epochs: old.epochs.clone(),
            deployments,
            blamed: old.blamed.clone(),
        };
        let image = carried.into_image();
        let ledger_with = |carried| {
            let origin = *old.roster.genesis();
            let predecessor = Predecessor {
                genesis: origin,
                origin,
                start: image.id(),
                carried,
                ancestors: Default::default(),
            };
            let genesis = Genesis {
                format: FORMAT,
                roots: Vec::new(),
                keys: site.genesis.keys.clone(),
                nonces: site.genesis.nonces.clone(),
                seeds: site.genesis.seeds.clone(),
                predecessor: Some(Box::new(predecessor)),
                migration: None,
            };
            Ledger::from_image(genesis, &image).context("the old ledger does not fit today's")
        };
        let windows = published_windows(&old, &sound)?;
        let books = open_books(&old, &ledger_with(Digest::ZERO)?, &sound);
        Ok(Self {
            ledger: ledger_with(Digest::of("carried over", &(&windows, &books)))?,
            old,
            image,
            windows,
            books,
            reporters: sound.into_keys().collect(),
        })
    }

    /// That of the new genesis, which covers all that is carried.
    pub fn id(&self) -> Digest {
        *self.ledger.roster().genesis()
    }

    /// Whether a sheet of an old book is carried, or is struck by a revocation.
    pub(crate) fn accounts_for(&self, sheet: &Sheet) -> bool {
        let id = sheet.id(self.old.roster.genesis());
        let window = sheet.header.shard.window;
        let mut books = self.books.range(window.shard(0)..=window.shard(u16::MAX));
        is_struck(&self.old, sheet, &id) || books.any(|(_, book)| book.contains_key(&id))
    }
}

/// The refusal of a cluster that was stopped in the middle of something.
pub(crate) fn unsettled(old: &eleven::Ledger, window: Window, what: &str) -> anyhow::Error {
    let name = old
        .deployment(window.deployment)
        .map_or("", |it| &it.program.name);
    anyhow!(
        "round {} of {name} {what}. Start every operator's nodes with the old release, wait until that \
         round is published, and stop them well before the next close. Then every operator reports again",
        window.round
    )
}

/// The window after the last whose seeds are erased.
fn first_with_seeds(
    old: &eleven::Ledger,
    deployment: &eleven::Deployment,
    reports: &BTreeMap<OperatorId, SiteReport>,
) -> Window {
    let mut first = deployment.first_open;
    for (&round, &epoch) in deployment.epochs.iter().rev() {
        let erasers = reports.values().filter(|it| it.erased.contains(epoch));
        // On fewer words than these, cheaters could deny every old award its proof.
        if erasers.count() >= old.roster.committee().one_honest() {
            break;
        }
        first = first.min(Window {
            round,
            stage: 0,
            ..first
        });
    }
    first
}

fn carry(
    old: &eleven::Deployment,
    compiled: &[u8],
    first_to_vouch_for: Window,
) -> Result<CarriedDeployment> {
    let former = &old.program;
    let engine = Engine::new(Arc::new(compiled::convert(compiled, former.hash)?));
    let program = Program {
        first_circuits: same(&former.first_circuits),
        capacity: same(&former.capacity.carried_over()),
        max_auction_bids: former.max_auction_bids,
        batch_bytes: former.batch_bytes,
        stream_bids_min: former.stream_bids_min,
        auction_bytes: former.auction_bytes,
        auction_time: former.auction_time,
        batch_bids_max: former.batch_bids_max,
        // However long it is, since no compiler of today gives it.
        compiled: Some(bulkhead_primitives::codec::encode(engine.program())),
        ..bulkhead_deployment::describe(
            &former.name,
            &former.source,
            &engine,
            former.shards,
            former.shape,
        )
    };
    bulkhead_deployment::load(&program)?;

    // A party had its sheets in every shard, and now has them all in one.
    let quota = |&(round, old): &(u64, eleven::entries::Quota)| {
        let sheets = old.sheets.saturating_mul(former.shards.into());
        (
            round,
            convert::quota(limits::Quota {
                bids: old.bids,
                sheets,
                slots: old.slots,
                postings: 0,
                borrows: false,
            }),
        )
    };
    let parties = old.admissions.iter().map(|(party, admission)| {
        let carried = CarriedParty {
            key: admission.key.clone(),
            quotas: admission.quotas.iter().map(quota).collect(),
            since: admission.since,
            until_round: admission.until_round,
        };
        (*party, carried)
    });
    let scheduled = old.schedule.close_of(old.first_open, former.form.stages);
    let closes = (0..former.shards).map(|index| old.close_of(old.first_open.shard(index)));
    Ok(CarriedDeployment {
        program,
        former_hash: former.hash,
        schedule: same(&old.schedule),
        moved_close: closes.max().filter(|close| *close > scheduled),
        serials: same(&old.serials),
        // The old release has made triples for the open windows, under other circuits.
        circuits: same(
            &old.circuits
                .next(this_release().circuits, old.circuits.network),
        ),
        auction_bids_max: old.auction_bids_max,
        capacity: same(&old.capacity.carried_over()),
        spare_sheets: old.spare_sheets(),
        parties: parties.collect(),
        listings: old.listings.clone(),
        epochs: old.epochs.clone(),
        first_to_vouch_for,
        first_open: old.first_open,
        first_future_round: old.first_future_round,
        is_retired: old.is_retired,
    })
}

pub(crate) fn tree(shards: &[ShardResult]) -> merkle::Tree {
    merkle::Tree::new(shards.iter().map(ShardResult::leaf).collect())
}

fn published_windows(
    old: &eleven::Ledger,
    reports: &BTreeMap<OperatorId, SiteReport>,
) -> Result<BTreeMap<Window, (Head, Vec<ShardResult>)>> {
    let mut backers = BTreeMap::<_, BTreeSet<_>>::new();
    let mut vouched = BTreeMap::new();
    for (operator, report) in reports {
        for shards in &report.windows {
            let backers = backers
                .entry(Digest::of("carried window", shards))
                .or_default();
            backers.insert(operator);
            // One of them is honest, so the results are true and somebody will serve the records.
            if backers.len() >= old.roster.committee().one_honest()
                && let Some(first) = shards.first()
            {
                vouched.insert(first.shard.window, shards);
            }
        }
    }
    let mut windows = BTreeMap::new();
    for deployment in &old.deployments {
        let mut previous = Digest::ZERO;
        for window in deployment.agreed_windows() {
            let Some(&shards) = vouched.get(&window) else {
                return Err(unsettled(
                    old,
                    window,
                    "has closed, but too few of these reports have its results",
                ));
            };
            let auctions = deployment.auctions(window.round).len() as u32;
            let head = Head {
                window,
                previous,
                auctions,
                shards: tree(shards).root(),
                branch: None,
                closed: None,
            };
            previous = head.link();
            windows.insert(window, (head, shards.clone()));
        }
    }
    Ok(windows)
}

fn is_struck(old: &eleven::Ledger, sheet: &Sheet, id: &SheetId) -> bool {
    let shard = sheet.header.shard;
    old.deployment(shard.window.deployment)
        .is_some_and(|it| it.strikes(shard, sheet.header.party, id))
}

/// Every reported sheet that a close of the old cluster could have let in.
fn open_books(
    old: &eleven::Ledger,
    new: &Ledger,
    reports: &BTreeMap<OperatorId, SiteReport>,
) -> BTreeMap<Shard, BTreeMap<SheetId, Sheet>> {
    let random = &mut rand::rng();
    let mut books = BTreeMap::<_, BTreeMap<_, _>>::new();
    let mut taken = BTreeSet::new();
    for SightedSheet { sheet, sightings } in reports.values().flat_map(|it| &it.sheets) {
        let id = sheet.id(old.roster.genesis());
        let shard = sheet.header.shard;
        let Some(deployment) = old.deployment(shard.window.deployment) else {
            continue;
        };
        if taken.contains(&id) || !deployment.is_open(shard) || is_struck(old, sheet, &id) {
            continue;
        }
        // Otherwise a cheater could bring in a sheet that a revoked party has signed since.
        if !are_all_sighted([(id, &sightings[..])], shard, &old.roster, random) {
            continue;
        }
        let sheet = readdress(sheet.clone(), deployment.program.shards);
        // Sightings do not cover the party's signature, so a cheater's copy may have a false one.
        let inspected = Vec::from_iter(sheet.clone().inspect(new));
        if are_signed(&inspected, new, random) == [true] {
            taken.insert(id);
            books
                .entry(sheet.header.shard)
                .or_default()
                .insert(id, sheet);
        }
    }
    books
}

impl fmt::Display for Plan {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let reporters: Vec<_> = self.reporters.iter().map(|it| it.0.to_string()).collect();
        writeln!(to, "reports of operators {}", reporters.join(", "))?;
        for deployment in self.ledger.deployments() {
            let parties = deployment.admissions();
            let books = self
                .books
                .iter()
                .filter(|(shard, _)| shard.window.deployment == deployment.id);
            writeln!(
                to,
                "{}: {} parties ({} revoked), {} published rounds, {} sheets of bids in open rounds{}",
                deployment.program.name,
                parties.len(),
                parties.revoked().len(),
                deployment.first_open().round,
                books.map(|(_, book)| book.len()).sum::<usize>(),
                if deployment.last_round().is_some() {
                    ", retired"
                } else {
                    ""
                },
            )?;
        }
        write!(to, "plan {}", self.id())
    }
}
