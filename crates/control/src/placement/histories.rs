//! Random histories of one operator: losses, returns, drains, deployments and changes of shards, of
//! which the next may come while shards are still moving.

use super::{Health::*, *};
use rand::{SeedableRng, rngs::StdRng};

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const ROOM: u64 = 12;
const SEEDS: u64 = 3_000;

#[derive(Debug)]
struct Rule {
    /// Of each shard.
    size: u64,
    is_finished: bool,
}

#[derive(Debug)]
struct Operator {
    layout: Layout,
    workers: Vec<(&'static str, Health)>,
    spares: usize,
    rules: Vec<Rule>,
}

fn of_size(memory_bytes: u64) -> Demand {
    Demand {
        memory_bytes,
        disk_bytes: 0,
    }
}

impl Operator {
    fn size(&self, deployment: DeploymentId) -> u64 {
        let rule = &self.rules[deployment as usize];
        if rule.is_finished { 0 } else { rule.size }
    }

    fn survey<T>(&mut self, held: &[ShardKey], act: impl FnOnce(&mut Layout, &Survey) -> T) -> T {
        let mut layout = self.layout.clone();
        let survey = Survey {
            now: Instant::default(),
            workers: &self.workers,
            may_move: &|shard| !held.contains(&shard),
            is_at_home: &|_| true,
            demand: &|deployment| of_size(self.size(deployment)),
            room: of_size(ROOM),
            spares: self.spares,
        };
        let outcome = act(&mut layout, &survey);
        self.layout = layout;
        outcome
    }

    /// Those that have rounds, or can get some again.
    fn shards_of(&self, worker: &str) -> Vec<ShardKey> {
        let mut shards = Vec::from_iter(self.layout.homes.keys().copied());
        shards.retain(|it| self.layout.homes[it] == worker && self.size(it.0) > 0);
        shards
    }

    fn taken(&self, worker: &str) -> u64 {
        let shards = self.layout.busy_shards(worker);
        shards.map(|it| self.size(it.0)).sum()
    }

    fn taken_if_all_return(&self, worker: &str) -> u64 {
        let shards = self.shards_of(worker).into_iter();
        shards.map(|it| self.size(it.0)).sum()
    }

    fn is_overfull(&self) -> bool {
        NAMES.iter().any(|it| self.taken(it) > ROOM)
    }

    fn usable(&self) -> Vec<&'static str> {
        let mut workers = self.workers.clone();
        workers.retain(|(it, health)| *health == Alive && !self.layout.draining.contains(*it));
        workers.into_iter().map(|(worker, _)| worker).collect()
    }

    /// Does nothing if that would overfill a worker, since such a motion is declined.
    fn reshard(&mut self, id: DeploymentId, shards: u16) {
        let before = self.layout.clone();
        for index in 0..4 {
            if index < shards {
                self.layout.ended.remove(&(id, index));
                self.survey(&[], |layout, survey| layout.settle((id, index), survey));
            } else {
                self.layout.ended.insert((id, index));
            }
        }
        if self.is_overfull() {
            self.layout = before;
        }
    }

    fn suffer(&mut self, random: &mut StdRng) {
        let worker = random.random_range(0..self.workers.len());
        let name = NAMES[worker];
        let rule = random.random_range(0..=self.rules.len());
        match random.random_range(0..10) {
            0 if self.usable().len() > 1 => self.workers[worker].1 = Lost,
            1 => self.workers[worker].1 = Awaited,
            2 => self.layout.draining.extend([name.into()]),
            3 if rule < self.rules.len() => {
                self.reshard(rule as DeploymentId, 0);
                self.rules[rule].is_finished = true;
                self.layout.finished.insert(rule as DeploymentId);
            }
            4..=6 => {
                if rule == self.rules.len() {
                    self.rules.push(Rule {
                        size: [1, 1, 3, 7][random.random_range(0..4)],
                        is_finished: false,
                    });
                }
                if !self.rules[rule].is_finished {
                    self.reshard(rule as DeploymentId, random.random_range(1..=4));
                }
            }
            _ => {
                self.workers[worker].1 = Alive;
                self.layout.draining.remove(name);
            }
        }
    }

    fn move_all_but(&mut self, held: &[ShardKey]) -> Result<usize, &'static str> {
        let moved = self.survey(held, |it, survey| rearrange(it, survey, |_, _| true));
        if moved.iter().any(|it| held.contains(it)) {
            return Err("a shard has moved that its peers could not rebuild");
        }
        if self.is_overfull() {
            return Err("a move has overfilled a worker");
        }
        Ok(moved.len())
    }

    fn come_to_rest(&mut self) -> Result<(), &'static str> {
        for _ in 0..20 {
            if self.move_all_but(&[])? == 0 {
                self.check_homes()?;
                return self.check_spares();
            }
        }
        Err("shards move for ever")
    }

    fn check_homes(&self) -> Result<(), &'static str> {
        let usable = self.usable();
        let spares = self.layout.spares(&self.workers, self.spares);
        for &(home, health) in self.workers.iter().filter(|it| it.1 != Awaited) {
            for shard in self.shards_of(home) {
                let size = self.size(shard.0);
                if health == Lost || self.layout.draining.contains(home) {
                    if usable.iter().any(|it| self.taken(it) + size <= ROOM) {
                        return Err("a shard stays on a lost or draining worker");
                    }
                    continue;
                }
                let could_return_elsewhere = usable.iter().any(|it| {
                    *it != home
                        && !spares.contains(it)
                        && self.taken_if_all_return(it) + size <= ROOM
                });
                if !self.layout.ended.contains(&shard) || !could_return_elsewhere {
                    continue;
                }
                if spares.contains(&home) {
                    return Err("a spare has a shard that it cannot mirror");
                }
                if self.taken_if_all_return(home) > ROOM {
                    return Err("a shard has no room to return, though a sibling has");
                }
            }
        }
        Ok(())
    }

    fn check_spares(&self) -> Result<(), &'static str> {
        let spares = self.layout.spares(&self.workers, self.spares);
        let mut others = self.usable();
        if others.len() < self.workers.len() || spares.len() == self.spares {
            return Ok(());
        }
        others.retain(|it| !spares.contains(it));
        let mut taken = Vec::from_iter(others.iter().map(|it| self.taken(it)));
        taken.sort();
        if taken[0] + taken[1] <= ROOM {
            return Err("a spare is missing, though one worker could do the work of two");
        }
        Ok(())
    }

    fn live(&mut self, random: &mut StdRng) -> Result<(), &'static str> {
        for _ in 0..random.random_range(1..40) {
            self.suffer(random);
            let mut held = Vec::from_iter(self.layout.homes.keys().copied());
            held.retain(|_| random.random());
            self.move_all_but(&held)?;
            if random.random() {
                self.come_to_rest()?;
            }
        }
        self.layout.draining.clear();
        self.workers.iter_mut().for_each(|it| it.1 = Alive);
        self.come_to_rest()
    }
}

#[test]
fn after_any_history_each_shard_has_a_worker_and_room_and_the_operator_has_its_spares() {
    let mut first_failures = BTreeMap::new();
    for seed in 0..SEEDS {
        let mut random = StdRng::seed_from_u64(seed);
        let names = &NAMES[..random.random_range(2..=NAMES.len())];
        let mut operator = Operator {
            layout: Layout::default(),
            workers: names.iter().map(|it| (*it, Alive)).collect(),
            spares: random.random_range(0..names.len().min(3)),
            rules: Vec::new(),
        };
        if let Err(failure) = operator.live(&mut random) {
            let describe = || format!("seed {seed}: {operator:?}");
            first_failures.entry(failure).or_insert_with(describe);
        }
    }
    assert!(first_failures.is_empty(), "{first_failures:#?}");
}
