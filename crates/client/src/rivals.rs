//! Whether another process of the party outranks a sheet: rules V5 and V6 of `docs/protocol.md`.
//!
//! A process signs under its range without asking anybody, so that it can take bids while the
//! operators are out of reach. It may then have missed that another process has reserved a higher
//! one. So while a sheet is on its way, it asks what the workers have granted since.
//!
//! If it ends before the sheet has a fate, the next process on its folder asks in its place. That one
//! journals what it is shown before it reserves anything, since its own range would look like a
//! rival's from then on.
//!
//! A sheet that may be outranked is never signed again under a higher range. Nothing shows whether
//! the other's bid was given before or after ours, and if after, that would overturn an amendment
//! which has been reported as saved. The user is told, and decides.

use crate::{
    journal::{SheetWithValues, Subject},
    own_sheets::OwnSheets,
    submitter::show_to_its_signer,
    subscription::Subscription,
    versions::Ranges,
};
use bulkhead_primitives::{Instant, Shard};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    incarnation::Scope,
    sheet::SheetId,
    timing,
    versions::{Confirming, VersionRange},
};
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

pub(crate) struct Rivals {
    pub own_sheets: Arc<OwnSheets>,
    pub ranges: Arc<Ranges>,
    pub subscription: Arc<Subscription>,
    pub readings: Mutex<BTreeMap<Shard, Weak<Readings>>>,
}

/// The readings for verdicts in one shard. They take turns, and each serves all who asked before it began.
#[derive(Default)]
pub(crate) struct Readings {
    begun: AtomicU64,
    /// The number of the last that ended, and what it found.
    last: tokio::sync::Mutex<(u64, Vec<Arc<SheetWithValues>>)>,
}

/// Whether the workers show that another process has reserved above a sheet's range.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rivalry {
    RuledOut,
    Shown,
    /// They show none, but have started since the range was granted.
    Unknown,
}

/// What the operators show of the party's other processes.
pub(crate) enum Finding {
    /// None has reserved a higher range.
    NoRival,
    /// One has. It may have signed anything, in a sheet that cheaters hide.
    HigherRange,
    /// The grants do not settle it, but these are all the party's saved sheets, and perhaps others.
    Sheets(Vec<Arc<SheetWithValues>>),
}

impl Rivals {
    /// For sheets that have been signed by now under this range. No later process than its own may
    /// have reserved from this folder.
    pub async fn check(&self, shard: Shard, range: VersionRange) -> Rivalry {
        let OwnSheets {
            host,
            rpc,
            roster,
            key,
            ..
        } = &*self.own_sheets;
        let scope = Scope::of(shard);
        let nonce = host.rng().random();
        let is_answer = move |reply: &Reply| matches!(reply, Reply::LastGrant { nonce: of, .. } if *of == nonce);
        let request = Request::LastGrant {
            scope,
            range,
            nonce,
        };
        let mut inquiry = rpc.ask_all(&request, is_answer);
        let mut confirming = Confirming::new(roster, scope, range);
        let mut stragglers_due = Instant::NEVER;
        loop {
            let (operator, reply) = tokio::select! {
                biased;
                () = host.sleep_until(stragglers_due) => break,
                answer = inquiry.next() => answer,
            };
            if let Reply::LastGrant { answer, .. } = &*reply {
                confirming.hear(operator, answer);
                let end = confirming
                    .incarnations()
                    .end_of(operator, answer.incarnation);
                show_to_its_signer(end, rpc);
            }
            // Cheaters may show a higher range all the same, which a dead process has only asked for.
            if confirming.is_confirmed() {
                return Rivalry::RuledOut;
            }
            // With fewer answers, cheaters could keep a rival from us.
            if !confirming.is_answered() {
                continue;
            }
            if confirming.is_hopeless() {
                self.ranges.give_up(range.floor);
                break;
            }
            // This wait only keeps two cheaters from raising a doubt about every bid.
            stragglers_due = stragglers_due.min(host.now() + rpc.timeout(timing::RETRY));
        }
        if confirming.has_rival(key) || self.ranges.has_rival(shard, range, roster, key) {
            return Rivalry::Shown;
        }
        Rivalry::Unknown
    }

    /// The grants say nothing of a version that a caller gave. So the party's sheets must be read if ours
    /// goes on from one, as another process's may too, or if it was chosen before we had read them.
    pub async fn conclude(&self, shard: Shard, rivalry: Rivalry, must_read: bool) -> Finding {
        match rivalry {
            Rivalry::RuledOut if !must_read => Finding::NoRival,
            // Once the set is agreed, five operators show every sheet in it, and no other can count.
            Rivalry::Shown if !self.is_agreed(shard).await => Finding::HigherRange,
            _ => self.read_sheets(shard).await,
        }
    }

    async fn is_agreed(&self, shard: Shard) -> bool {
        self.subscription.until(|_| true).await.open > shard.window
    }

    async fn read_sheets(&self, shard: Shard) -> Finding {
        tracing::info!(path = "range-unconfirmed", %shard, "looking for another process's bids");
        let readings = self.readings_in(shard);
        let too_early = readings.begun.load(SeqCst);
        let mut last = readings.last.lock().await;
        if last.0 <= too_early {
            let number = readings.begun.fetch_add(1, SeqCst) + 1;
            let sheets = self.own_sheets.at_operators(shard, BTreeSet::new()).await;
            *last = (number, sheets);
        }
        Finding::Sheets(last.1.clone())
    }

    fn readings_in(&self, shard: Shard) -> Arc<Readings> {
        let mut all = self.readings.lock();
        all.retain(|_, readings| readings.strong_count() > 0);
        let readings = all.get(&shard).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(shard, Arc::downgrade(&readings));
        readings
    }
}

/// The slots and postings for which a sheet that was not signed on this folder may have a higher version.
pub(crate) struct Contest {
    is_everywhere: bool,
    highest: BTreeMap<Subject, u64>,
}

impl Contest {
    pub fn new(finding: &Finding, is_ours: impl Fn(&SheetId) -> bool) -> Self {
        let mut highest = BTreeMap::new();
        if let Finding::Sheets(sheets) = finding {
            let foreign = sheets.iter().filter(|sheet| !is_ours(&sheet.id));
            for (subject, version) in foreign.flat_map(|it| it.versions()) {
                let highest = highest.entry(subject).or_default();
                *highest = version.max(*highest);
            }
        }
        Self {
            is_everywhere: matches!(finding, Finding::HigherRange),
            highest,
        }
    }

    pub fn touches(&self, ours: &SheetWithValues) -> bool {
        let is_outranked = |(subject, version)| self.highest.get(&subject) >= Some(&version);
        self.is_everywhere || ours.versions().any(is_outranked)
    }
}
