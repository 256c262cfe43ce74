//! A stand-in for a worker. It follows the feed, and forges the seals and results that a real one
//! would earn.

use bulkhead_folder::{HomesCopy, OwnFolder, Owner};
use bulkhead_host::{Host, Limits, LinkKind, Sender};
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{Certificate, Digest, OperatorId, SeedEpoch, Shard, Window, codec};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    feed::{Counters, Feed, Report, Served},
    fixtures::{held_seal, operator_key, sign},
    folder::Role,
    ledger::{Entry, Ledger, WindowState},
    results::{Head, ShardResult},
};
use parking_lot::Mutex;
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const LIMITS: Limits = Limits {
    kind: LinkKind::Feed,
    frame_bytes: 1 << 24,
    queue_bytes: 1 << 24,
};

/// All that one process has been told.
#[derive(Default)]
pub struct Told {
    pub ledger: Option<Ledger>,
    pub seeds: BTreeMap<SeedEpoch, Seeds>,
    pub erased: ErasedEpochs,
    /// Its shards of deployment 0, and whether each was fresh.
    pub shards: BTreeMap<u16, bool>,
    pub routes: BTreeMap<OperatorId, Vec<String>>,
    pub routes_told: usize,
    pub heads: BTreeMap<Window, Head>,
    /// The heads that its own control node has signed.
    pub attested: BTreeMap<Window, Head>,
    pub conduct: Conduct,
    /// Whether it says that its counterparts do not answer.
    pub is_unreached: bool,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    closed: Option<Window>,
}

/// What it reports of an agreed window.
#[derive(Default, Clone, Copy)]
pub enum Conduct {
    #[default]
    Certifies,
    Computes,
    Miscomputes,
    Nothing,
}

pub async fn run(host: Host, me: OperatorId, address: String, told: Arc<Mutex<Told>>) {
    let (key, process) = (operator_key(me), Digest(host.rng().random()));
    bulkhead_folder::admit_if_empty(&host).await.unwrap();
    let mut folder = OwnFolder::open(&host, Owner::worker(key.public()))
        .await
        .unwrap();
    let homes = HomesCopy::open(&host).await.unwrap();
    let mut ticks = 0;
    loop {
        host.sleep(Duration::from_millis(50)).await;
        let Ok(mut link) = host
            .connect(&format!("c{}:1", me.0), &key, key.public(), LIMITS)
            .await
        else {
            continue;
        };
        link.sender.send(codec::encode(&Report::Hello {
            address: address.clone(),
            folder: folder.id(),
            process,
            homes: homes.get(),
        }));
        let (mut early, mut next, mut progress) = (BTreeMap::new(), 0u64, host.now());
        while let Some(Some(frame)) = host
            .timeout(Duration::from_secs(2), link.receiver.recv())
            .await
        {
            early.extend([codec::decode::<(u64, Feed)>(&frame).unwrap()]);
            while let Some(feed) = early.remove(&next) {
                if let Feed::Seat { holder, .. } = feed
                    && let Role::Claimant(claim) = folder.learn_holder(holder).await.unwrap()
                {
                    link.sender.send(codec::encode(&Report::Claim(claim)));
                }
                match &feed {
                    Feed::Homes(latest) => homes.update(latest.clone()),
                    Feed::Start { .. } => {
                        _ = link.sender.send(codec::encode(&told.lock().serving()))
                    }
                    _ => {}
                }
                ticks += u64::from(matches!(feed, Feed::Tick | Feed::Spares(_)));
                let acts = matches!(feed, Feed::Close(_))
                    || matches!(feed, Feed::Tick | Feed::Spares(_)) && ticks.is_multiple_of(2);
                told.lock().take(feed);
                if acts {
                    told.lock().report(me, &link.sender);
                }
                (next, progress) = (next + 1, host.now());
            }
            if host.now().since(progress) > Duration::from_millis(300) {
                break;
            }
        }
    }
}

impl Told {
    fn take(&mut self, feed: Feed) {
        match feed {
            Feed::Start { ledger, .. } => self.ledger = Ledger::restore(*ledger),
            Feed::Entry(entry) => self.ledger.as_mut().unwrap().replay(&entry).unwrap(),
            Feed::Seeds { epoch, seeds } => {
                drop(self.seeds.insert(epoch, codec::decode(&seeds).unwrap()))
            }
            Feed::Erase(erased) => {
                self.seeds.retain(|epoch, _| !erased.contains(*epoch));
                self.erased = erased;
            }
            Feed::Routes {
                operator, workers, ..
            } => {
                self.routes.insert(operator, workers);
                self.routes_told += 1;
            }
            Feed::Assign { index, served, .. } => {
                _ = self.shards.entry(index).or_insert(served == Served::Never)
            }
            Feed::Release { index, .. } => _ = self.shards.remove(&index),
            Feed::Close(window) => self.closed = self.closed.max(Some(window)),
            Feed::Published(publication) => {
                assert!(publication.is_covered());
                self.heads.insert(
                    publication.head.statement.window,
                    publication.head.statement,
                );
            }
            Feed::Attested(attestation) => {
                self.attested.insert(
                    attestation.head.statement.window,
                    attestation.head.statement,
                );
            }
            Feed::Seat { .. }
            | Feed::Tick
            | Feed::Spares(_)
            | Feed::Gateways(_)
            | Feed::Homes(_)
            | Feed::Unpublished(_)
            | Feed::WantResult(_)
            | Feed::Vouched(_) => {}
        }
    }

    fn serving(&self) -> Report {
        let mut shards: Vec<_> = self.shards.keys().map(|&index| (0, index)).collect();
        let unreached = if self.is_unreached {
            std::mem::take(&mut shards)
        } else {
            Vec::new()
        };
        Report::Serving { shards, unreached }
    }

    fn report(&self, me: OperatorId, control: &Sender) {
        let send = |report: Report| control.send(codec::encode(&report));
        let motions = self.ledger.as_ref().map_or(0, Ledger::motions_enacted);
        send(Report::Alive(Counters {
            motions,
            ..Counters::default()
        }));
        send(self.serving());
        let mut release = bulkhead_deployment::this_release().clone();
        release.protocols.newest = crate::releases::NEXT;
        send(Report::Release(release));
        send(Report::Room {
            memory_bytes: self.memory_bytes,
            disk_bytes: self.disk_bytes,
        });
        let Some((ledger, deployment)) = self
            .ledger
            .as_ref()
            .and_then(|ledger| Some((ledger, ledger.deployment(0)?)))
        else {
            return;
        };
        let from = self.heads.keys().fold(Window::first(0), |next, &has| {
            if has == next {
                deployment.after(has)
            } else {
                next
            }
        });
        send(Report::Unstored(
            self.shards.keys().map(|&index| from.shard(index)).collect(),
        ));
        for &index in self.shards.keys() {
            if deployment.stand(from) != WindowState::Open {
                send(Report::WantPublished { from, index });
            }
            for window in deployment.windows().filter(|window| *window >= from) {
                let shard = window.shard(index);
                if deployment.stand(window) == WindowState::Agreed {
                    let certificate = cleared(ledger, shard);
                    let wrong = ShardResult {
                        results: Digest::ZERO,
                        ..certificate.statement.clone()
                    };
                    send(match self.conduct {
                        Conduct::Certifies => Report::Cleared(certificate),
                        Conduct::Computes => Report::Computed(certificate.statement),
                        Conduct::Miscomputes => Report::Computed(wrong),
                        Conduct::Nothing => continue,
                    });
                } else if Some(window) <= self.closed
                    && ledger.seals(shard).iter().all(|seal| seal.signer != me)
                {
                    send(Report::Submit(Entry::Seal(held_seal(ledger, shard, me))));
                }
            }
        }
    }
}

fn cleared(ledger: &Ledger, shard: Shard) -> Certificate<ShardResult> {
    let (committee, results) = (ledger.roster().committee(), Digest::of("results", &shard));
    let cleared = ShardResult {
        shard,
        agreed_set: Digest::ZERO,
        results,
        carry: Digest::ZERO,
        participation: Digest::ZERO,
        record: Default::default(),
    };
    let votes: Vec<_> = committee
        .operators()
        .map(|signer| sign(ledger, signer, cleared.clone()))
        .collect();
    Certificate::gather(&cleared, &votes, committee).unwrap()
}
