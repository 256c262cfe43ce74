//! Which of this operator's workers has which shard. No I/O.
//!
//! A shard that moves arrives on an empty disk, and rebuilds from 5 of its 6 peers. Were three
//! operators to move the same shard at once, none could. So a shard moves only while a quorum of
//! *other* operators say that they serve it, and only after we have been saying for a while that we
//! do not: of two operators that decide at once, at least one then hears of the other.
//!
//! - A lost worker's shards go to the least loaded of its siblings.
//! - A draining worker's shards go likewise, and a worker with two shards more than a sibling gives
//!   one up. Before such a move we give notice, and if the way is not clear we withdraw it for a
//!   random time. A move that only evens out the load also waits until the shard is served where it
//!   is: after two moves in a row, no disk has all of it.
//! - A spare gets the shard of a lost or draining worker, and no other for which a sibling has room.
//!   If too few spares are left although all workers are there, one whose shards fit elsewhere gives them up.
//! - An ended shard may come back. So it leaves a spare, which cannot mirror its own shards, a worker
//!   that would then lack the room, and one that has another of its deployment.
//! - No shard moves to a worker that has not the memory and the disk for it beside its own.
//!
//! No one disk is believed about where a shard is, since any may be a backup. Every worker keeps a
//! copy of the homes and shows it when it calls, and for each shard the latest [`Stamp`] counts.
//! Once our own disk has proved new or old, no worker starts on an old shard before all have called,
//! or have had the time to. A restart begins that wait anew.

#[cfg(test)]
mod histories;

use bulkhead_deployment::demand::Demand;
use bulkhead_primitives::{DeploymentId, Instant};
use bulkhead_protocol::feed::{Home, Homes, Stamp};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// One shard of every window of a deployment.
pub(crate) type ShardKey = (DeploymentId, u16);

/// What outlasts a restart.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub homes: BTreeMap<ShardKey, String>,
    stamps: BTreeMap<ShardKey, Stamp>,
    pub draining: BTreeSet<String>,
    /// The shards that no unpublished round has. They only serve old records, and count as no load.
    #[serde(skip)]
    pub ended: BTreeSet<ShardKey>,
    /// The deployments whose shards have ended for good. A motion can bring any other shard back.
    #[serde(skip)]
    pub finished: BTreeSet<DeploymentId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Alive,
    /// Not heard from, but not yet for long.
    Awaited,
    Lost,
}

/// What is known when shards are placed.
pub struct Survey<'a> {
    pub now: Instant,
    /// The configured ones first, in their order.
    pub workers: &'a [(&'a str, Health)],
    /// Whether the shard can move without leaving it short of operators.
    pub may_move: &'a dyn Fn(ShardKey) -> bool,
    /// Whether its home has caught up with it, or there is nothing to catch up with.
    pub is_at_home: &'a dyn Fn(ShardKey) -> bool,
    /// Of each shard of a deployment.
    pub demand: &'a dyn Fn(DeploymentId) -> Demand,
    /// What each worker has.
    pub room: Demand,
    /// How many workers are to be kept without a shard.
    pub spares: usize,
}

/// The workers that get a shard only if its own is lost or draining.
struct Reserve<'a> {
    spares: Vec<&'a str>,
    /// It is giving up its shards, to become a spare.
    to_free: Option<&'a str>,
}

impl Reserve<'_> {
    fn contains(&self, worker: &str) -> bool {
        self.spares.contains(&worker) || self.to_free == Some(worker)
    }
}

impl Survey<'_> {
    /// A worker that has nothing else to do is as good a home as the shard can have.
    fn fits(&self, shard: ShardKey, beside: impl Iterator<Item = ShardKey>) -> bool {
        let mut taken = Demand::default();
        for (deployment, _) in beside {
            taken = taken.plus((self.demand)(deployment));
        }
        taken == Demand::default() || taken.plus((self.demand)(shard.0)).is_within(self.room)
    }
}

impl Layout {
    fn stamp(&self, shard: ShardKey) -> Stamp {
        self.stamps.get(&shard).copied().unwrap_or_default()
    }

    /// Makes the shard's present home count over all that it had before.
    pub fn restamp(&mut self, shard: ShardKey, ledger_height: u64) {
        self.stamps
            .insert(shard, self.stamp(shard).next(ledger_height));
    }

    pub fn stamped_homes(&self) -> Homes {
        let mut homes = Homes::new();
        for (&shard, worker) in &self.homes {
            let worker = worker.clone();
            let stamp = self.stamp(shard);
            homes.insert(shard, Home { worker, stamp });
        }
        homes
    }

    /// Takes a home from a worker's copy if ours is earlier, and says whether it was.
    pub fn learn(&mut self, shard: ShardKey, home: &Home) -> bool {
        if self.homes.contains_key(&shard) && home.stamp <= self.stamp(shard) {
            return false;
        }
        self.homes.insert(shard, home.worker.clone());
        self.stamps.insert(shard, home.stamp);
        true
    }

    fn load(&self, worker: &str) -> usize {
        self.busy_shards(worker).count()
    }

    fn busy_shards(&self, worker: &str) -> impl Iterator<Item = ShardKey> {
        self.unfinished_shards(worker)
            .filter(|shard| !self.ended.contains(shard))
    }

    fn unfinished_shards(&self, worker: &str) -> impl Iterator<Item = ShardKey> {
        let own = self.homes.iter().filter(move |(_, home)| *home == worker);
        own.map(|(shard, _)| *shard)
            .filter(|(deployment, _)| !self.finished.contains(deployment))
    }

    /// The last few that have no work and could take some, and first those to which none can return. So
    /// a worker whose shard has gone to a spare comes back as the spare.
    pub fn spares<'a>(&self, workers: &[(&'a str, Health)], count: usize) -> Vec<&'a str> {
        let is_idle = |(worker, health): &&(&str, Health)| {
            *health != Health::Lost && !self.draining.contains(*worker) && self.load(worker) == 0
        };
        let idle = workers.iter().rev().filter(is_idle);
        let mut spares = Vec::from_iter(idle.map(|(worker, _)| *worker));
        spares.sort_by_cached_key(|worker| self.unfinished_shards(worker).count());
        spares.truncate(count);
        spares
    }

    fn reserve<'a>(&self, survey: &Survey<'a>) -> Reserve<'a> {
        let spares = self.spares(survey.workers, survey.spares);
        let to_free = self.worker_to_free(&spares, survey);
        Reserve { spares, to_free }
    }

    /// One that is to become a spare, since shards that moved apart have used one up.
    fn worker_to_free<'a>(&self, spares: &[&str], survey: &Survey<'a>) -> Option<&'a str> {
        let is_there = |(worker, health): &(&str, Health)| {
            *health == Health::Alive && !self.draining.contains(*worker)
        };
        // A worker that is away comes back as the spare.
        if spares.len() == survey.spares || !survey.workers.iter().all(is_there) {
            return None;
        }
        let mut workers = Vec::from_iter(survey.workers.iter().rev().map(|(worker, _)| *worker));
        workers.retain(|worker| !spares.contains(worker));
        workers.sort_by_cached_key(|worker| self.load(worker));
        (workers.into_iter()).find(|worker| self.can_free(worker, spares, survey))
    }

    /// If only some of its shards left, the next moves would even the load out again.
    fn can_free(&self, worker: &str, spares: &[&str], survey: &Survey) -> bool {
        let mut trial = self.clone();
        for shard in self.busy_shards(worker) {
            let is_fit = |other: &str, _| {
                other != worker && !spares.contains(&other) && trial.has_room(other, shard, survey)
            };
            let Some(target) = trial.least_loaded(survey, is_fit) else {
                return false;
            };
            trial.homes.insert(shard, target.into());
        }
        true
    }

    /// How many of a deployment's shards the worker has, ended or not.
    fn count_shards(&self, worker: &str, deployment: DeploymentId) -> usize {
        let homes = self.homes.range((deployment, 0)..=(deployment, u16::MAX));
        homes.filter(|(_, home)| *home == worker).count()
    }

    pub fn has_room(&self, worker: &str, shard: ShardKey, survey: &Survey) -> bool {
        self.ended.contains(&shard) || survey.fits(shard, self.busy_shards(worker))
    }

    /// Whether the worker would have room for the shard if all ended ones came back.
    fn has_room_for_return(&self, worker: &str, shard: ShardKey, survey: &Survey) -> bool {
        let others = self.unfinished_shards(worker).filter(|it| *it != shard);
        survey.fits(shard, others)
    }

    fn least_loaded<'a>(
        &self,
        survey: &Survey<'a>,
        fit: impl Fn(&str, Health) -> bool,
    ) -> Option<&'a str> {
        let candidates = survey
            .workers
            .iter()
            .filter(|(worker, health)| fit(worker, *health) && !self.draining.contains(*worker));
        let mut loads = BTreeMap::<&str, usize>::new();
        for (shard, home) in &self.homes {
            *loads.entry(home).or_default() += usize::from(!self.ended.contains(shard));
        }
        candidates
            .map(|(worker, _)| *worker)
            .min_by_key(|worker| loads.get(worker).unwrap_or(&0))
    }

    /// For when all that are left are draining. Such a worker goes on serving until a sibling comes,
    /// whereas a shard without a home would be served by nobody, and show in no status.
    fn last_resort<'a>(&self, survey: &Survey<'a>) -> Option<&'a str> {
        let workers = survey.workers.iter();
        let left = workers.filter(|(_, health)| *health != Health::Lost);
        left.map(|(worker, _)| *worker)
            .min_by_key(|worker| self.load(worker))
    }

    /// Gives a home to a shard that has none, if there is any worker. With nothing amiss the
    /// outcome depends only on the configuration.
    pub fn settle(&mut self, shard: ShardKey, survey: &Survey) -> bool {
        if self.homes.contains_key(&shard) {
            return false;
        }
        let is_there = |_: &str, health| health != Health::Lost;
        let is_fit =
            |worker: &str, health| is_there(worker, health) && self.has_room(worker, shard, survey);
        let spares = self.spares(survey.workers, survey.spares);
        let is_best = |worker: &str, health| is_fit(worker, health) && !spares.contains(&worker);
        let home = self
            .least_loaded(survey, is_best)
            .or_else(|| self.least_loaded(survey, is_fit))
            .or_else(|| self.least_loaded(survey, is_there));
        let Some(home) = home.or_else(|| self.last_resort(survey)) else {
            return false;
        };
        self.homes.insert(shard, home.into());
        true
    }

    /// The same for a shard whose home we may have forgotten, and that no worker has told us. A
    /// worker that is alive and has room comes first.
    fn settle_again(&mut self, shard: ShardKey, survey: &Survey) {
        let is_fit =
            |worker: &str, health| health == Health::Alive && self.has_room(worker, shard, survey);
        // If no live worker has room, the shard was with one that is away.
        let has_room = |worker: &str, _| self.has_room(worker, shard, survey);
        let spares = self.spares(survey.workers, survey.spares);
        let is_best = |worker: &str, health| is_fit(worker, health) && !spares.contains(&worker);
        let best = self.least_loaded(survey, is_best);
        let alive = best.or_else(|| self.least_loaded(survey, is_fit));
        if let Some(home) = alive.or_else(|| self.least_loaded(survey, has_room)) {
            self.homes.entry(shard).or_insert_with(|| home.into());
        }
        self.settle(shard, survey);
    }

    /// The largest go first, since small ones that are spread out may leave none of them a place.
    pub fn settle_all_again(&mut self, mut shards: Vec<ShardKey>, survey: &Survey) {
        shards.sort_by_cached_key(|(deployment, _)| {
            Reverse((survey.demand)(*deployment).millionths_of(survey.room))
        });
        for shard in shards {
            self.settle_again(shard, survey);
        }
    }

    /// Where a shard had better be, and whether it is out of service where it is.
    fn better_home<'a>(
        &self,
        shard: ShardKey,
        reserve: &Reserve,
        survey: &Survey<'a>,
    ) -> Option<(&'a str, bool)> {
        // Demands take some work to add up, and as a rule nothing wants to move.
        self.better_home_among(shard, reserve, survey, |_| true)?;
        let has_room = |worker: &str| self.has_room(worker, shard, survey);
        self.better_home_among(shard, reserve, survey, has_room)
    }

    fn better_home_among<'a>(
        &self,
        shard: ShardKey,
        reserve: &Reserve,
        survey: &Survey<'a>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Option<(&'a str, bool)> {
        let home = self.homes.get(&shard)?;
        let fit = |worker: &str, health| health == Health::Alive && is_wanted(worker);
        let target = || self.least_loaded(survey, fit);
        let no_spare = |suits: &dyn Fn(&str) -> bool| {
            self.least_loaded(survey, |worker, health| {
                fit(worker, health) && !reserve.contains(worker) && suits(worker)
            })
        };
        match survey.workers.iter().find(|(worker, _)| worker == home)?.1 {
            Health::Lost => Some((target()?, true)),
            Health::Awaited => None,
            // It may never catch up. Its disk is still there to hand over what it has.
            Health::Alive if self.draining.contains(home) => Some((target()?, false)),
            Health::Alive if !(survey.is_at_home)(shard) => None,
            Health::Alive if self.finished.contains(&shard.0) => None,
            Health::Alive if self.ended.contains(&shard) => {
                let could_return = |worker: &str| self.has_room_for_return(worker, shard, survey);
                if reserve.spares.contains(&home.as_str()) || !could_return(home) {
                    return Some((no_spare(&could_return)?, false));
                }
                if self.count_shards(home, shard.0) == 1 {
                    return None;
                }
                let is_apart = |worker: &str| self.count_shards(worker, shard.0) == 0;
                Some((no_spare(&|it| is_apart(it) && could_return(it))?, false))
            }
            Health::Alive if reserve.to_free == Some(home) => Some((no_spare(&|_| true)?, false)),
            // The usual case. It is asked of every shard at every tick, so it must not search the workers.
            Health::Alive if self.load(home) <= 1 => None,
            Health::Alive => {
                let target = no_spare(&|_| true)?;
                let is_overloaded = self.load(home) > self.load(target) + 1;
                is_overloaded.then_some((target, false))
            }
        }
    }
}

/// Decides when shards move.
pub(crate) struct Mover {
    /// Long enough for what we say to reach every peer, as a rule.
    notice: Duration,
    leaving: BTreeSet<ShardKey>,
    due: Instant,
}

impl Mover {
    pub fn new(notice: Duration) -> Self {
        Self {
            notice,
            leaving: BTreeSet::new(),
            due: Instant::default(),
        }
    }

    /// If so, peers must be told that we do not serve it.
    pub fn is_leaving(&self, shard: ShardKey) -> bool {
        self.leaving.contains(&shard)
    }

    /// Moves what is due to move, and says which.
    pub fn step(
        &mut self,
        layout: &mut Layout,
        survey: &Survey,
        random: &mut impl Rng,
    ) -> Vec<ShardKey> {
        let is_due = survey.now >= self.due;
        let moved = rearrange(layout, survey, |shard, stranded| {
            stranded || is_due && self.is_leaving(shard)
        });
        if is_due && self.leaving.is_empty() {
            self.leaving = rearrange(&mut layout.clone(), survey, |_, _| true)
                .into_iter()
                .collect();
            self.due = survey.now + self.notice;
        } else if is_due {
            self.leaving.clear();
            self.due = survey.now + random.random_range(Duration::ZERO..=4 * self.notice);
        }
        moved
    }
}

fn rearrange(
    layout: &mut Layout,
    survey: &Survey,
    allowed: impl Fn(ShardKey, bool) -> bool,
) -> Vec<ShardKey> {
    let mut moved = Vec::new();
    let mut reserve = layout.reserve(survey);
    for shard in Vec::from_iter(layout.homes.keys().copied()) {
        if let Some((target, stranded)) = layout.better_home(shard, &reserve, survey)
            && allowed(shard, stranded)
            && (survey.may_move)(shard)
        {
            layout.homes.insert(shard, target.into());
            moved.push(shard);
            reserve = layout.reserve(survey);
        }
    }
    moved
}

#[cfg(test)]
mod tests {
    use super::{Health::*, *};
    use rand::{SeedableRng, rngs::StdRng};

    fn loads_after(workers: &[(&str, Health)], draining: &[&str], may_move: bool) -> Vec<usize> {
        loads_when(workers, draining, may_move, true)
    }

    fn loads_when(
        workers: &[(&str, Health)],
        draining: &[&str],
        may_move: bool,
        is_at_home: bool,
    ) -> Vec<usize> {
        let mut layout = Layout::default();
        let first = Survey {
            now: Instant::default(),
            workers: &[("a", Awaited), ("b", Alive)],
            may_move: &|_| true,
            is_at_home: &|_| true,
            spares: 0,
            demand: &|_| Demand::default(),
            room: Demand::default(),
        };
        assert!((0..6).all(|index| layout.settle((0, index), &first)));
        layout.draining = draining.iter().map(|worker| worker.to_string()).collect();
        let (mut mover, mut random) = (
            Mover::new(Duration::from_secs(1)),
            StdRng::from_seed([0; 32]),
        );
        for second in 0..20 {
            let survey = Survey {
                now: Instant::default() + Duration::from_secs(second),
                workers,
                may_move: &|_| may_move,
                is_at_home: &|_| is_at_home,
                spares: 0,
                demand: &|_| Demand::default(),
                room: Demand::default(),
            };
            mover.step(&mut layout, &survey, &mut random);
        }
        workers
            .iter()
            .map(|(worker, _)| layout.load(worker))
            .collect()
    }

    #[test]
    fn a_draining_worker_gets_a_new_shard_only_if_no_other_is_there() {
        for (sibling, home) in [(Awaited, "b"), (Lost, "a")] {
            let survey = Survey {
                now: Instant::default(),
                workers: &[("a", Alive), ("b", sibling)],
                may_move: &|_| true,
                is_at_home: &|_| true,
                spares: 0,
                demand: &|_| Demand::default(),
                room: Demand::default(),
            };
            let mut layout = Layout::default();
            layout.draining.insert("a".into());
            assert!(layout.settle((0, 0), &survey), "the shard has no home");
            assert_eq!(layout.homes[&(0, 0)], home);
        }
    }

    #[test]
    fn a_forgotten_shard_waits_for_a_lost_worker_if_no_live_one_has_room() {
        let whole = Demand {
            memory_bytes: 1,
            disk_bytes: 1,
        };
        let survey = Survey {
            now: Instant::default(),
            workers: &[("a", Alive), ("b", Lost)],
            may_move: &|_| true,
            is_at_home: &|_| true,
            spares: 0,
            demand: &|_| whole,
            room: whole,
        };
        let mut layout = Layout::default();
        layout.settle_again((0, 0), &survey);
        layout.settle_again((1, 0), &survey);
        assert_eq!([layout.load("a"), layout.load("b")], [1, 1]);
    }

    /// Two workers with room for 4, and shards of deployments that take 2, 2, 4 and 1.
    fn survey_of_sizes() -> Survey<'static> {
        Survey {
            now: Instant::default(),
            workers: &[("a", Alive), ("b", Alive)],
            may_move: &|_| true,
            is_at_home: &|_| true,
            spares: 0,
            demand: &|deployment| Demand {
                memory_bytes: [2, 2, 4, 1][deployment as usize],
                disk_bytes: 0,
            },
            room: Demand {
                memory_bytes: 4,
                disk_bytes: 0,
            },
        }
    }

    #[test]
    fn small_forgotten_shards_leave_room_for_a_large_one() {
        let mut layout = Layout::default();
        layout.settle_all_again(vec![(0, 0), (1, 0), (2, 0)], &survey_of_sizes());
        assert_eq!(layout.load(&layout.homes[&(2, 0)]), 1, "{layout:?}");
    }

    #[test]
    fn a_new_shard_goes_to_a_worker_that_has_room_though_that_has_more_shards() {
        let mut layout = Layout::default();
        for (shard, home) in [((2, 0), "a"), ((3, 0), "b"), ((3, 1), "b")] {
            layout.homes.insert(shard, home.into());
        }
        layout.settle((0, 0), &survey_of_sizes());
        assert_eq!(layout.homes[&(0, 0)], "b");
    }

    /// Four workers have a shard each, and three of them are lost.
    #[test]
    fn a_worker_takes_over_only_the_shards_that_it_has_room_for() {
        let sized = |memory_bytes, disk_bytes| Demand {
            memory_bytes,
            disk_bytes,
        };
        for (demand, kept) in [(sized(2, 2), 4), (sized(4, 1), 2), (sized(1, 8), 1)] {
            let mut survey = Survey {
                now: Instant::default(),
                workers: &[("a", Alive), ("b", Alive), ("c", Alive), ("d", Alive)],
                may_move: &|_| true,
                is_at_home: &|_| true,
                spares: 0,
                demand: &|_| demand,
                room: sized(8, 8),
            };
            let mut layout = Layout::default();
            assert!((0..4).all(|index| layout.settle((0, index), &survey)));
            survey.workers = &[("a", Alive), ("b", Lost), ("c", Lost), ("d", Lost)];
            rearrange(&mut layout, &survey, |_, _| true);
            assert_eq!(layout.load("a"), kept, "{demand:?}");
        }
    }

    #[test]
    fn shards_follow_the_workers() {
        assert_eq!(
            loads_after(&[("a", Awaited), ("b", Alive)], &[], true),
            [3, 3]
        );
        assert_eq!(
            loads_after(&[("a", Alive), ("b", Alive), ("c", Alive)], &[], true),
            [2, 2, 2]
        );
        assert_eq!(loads_after(&[("a", Lost), ("b", Alive)], &[], true), [0, 6]);
        assert_eq!(
            loads_after(&[("a", Alive), ("b", Alive)], &["b"], true),
            [6, 0]
        );
    }

    #[test]
    fn a_shard_that_is_still_rebuilding_moves_only_if_its_worker_is_lost_or_drained() {
        let workers = [("a", Alive), ("b", Alive), ("c", Alive)];
        assert_eq!(loads_when(&workers, &[], true, false), [3, 3, 0]);
        assert_eq!(loads_when(&workers, &["b"], false, false), [3, 3, 0]);
        assert_eq!(loads_when(&workers, &["b"], true, false), [3, 0, 3]);
        assert_eq!(
            loads_when(&[("a", Lost), ("b", Alive)], &[], true, false),
            [0, 6]
        );
    }

    #[test]
    fn a_shard_that_peers_could_not_rebuild_waits_for_its_own_disk() {
        assert_eq!(
            loads_after(&[("a", Lost), ("b", Alive)], &[], false),
            [3, 3]
        );
    }

    #[test]
    fn an_ended_shard_goes_back_to_an_idle_worker_that_is_no_spare() {
        for (spares, home) in [(0, "b"), (1, "a")] {
            let mut layout = Layout::default();
            layout.homes.extend([0, 1].map(|it| ((0, it), "a".into())));
            layout.ended.insert((0, 1));
            let survey = Survey {
                spares,
                ..survey_of_sizes()
            };
            rearrange(&mut layout, &survey, |_, _| true);
            assert_eq!(Vec::from_iter(layout.homes.values()), ["a", home]);
            assert_eq!(rearrange(&mut layout, &survey, |_, _| true), []);
        }
    }

    /// No move could mend that while two other operators are down.
    #[test]
    fn an_empty_worker_is_the_spare_before_one_that_has_an_ended_shard() {
        let mut layout = Layout::default();
        layout.homes.insert((0, 0), "a".into());
        layout.homes.insert((0, 1), "c".into());
        layout.ended.insert((0, 1));
        let workers = [("a", Alive), ("b", Alive), ("c", Alive)];
        assert_eq!(layout.spares(&workers, 1), ["b"]);
    }
}
