//! Whether this operator's workers have the memory and the disk for what a motion adds. No I/O.
//!
//! A capacity must fit a worker by itself. Beyond that, the [`Demand`]s of all the shards that one
//! worker has, of every deployment, must fit it together.

use crate::placement::Layout;
use bulkhead_deployment::{demand::Demand, sizing::part_for_a_shard};
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::{
    ledger::{Deployment, Ledger, Rejection},
    limits::Capacity,
    motion::Change,
};
use std::{cmp::Reverse, collections::BTreeMap};

pub(crate) struct Room<'a> {
    pub ledger: &'a Ledger,
    pub layout: &'a Layout,
    /// How many can be given a shard.
    pub workers: usize,
    /// What each of them has.
    pub worker: Demand,
    /// Its first round that is not published.
    pub unpublished: &'a dyn Fn(&Deployment) -> u64,
    /// Whether it is retired, and has nothing left to compute.
    pub is_finished: &'a dyn Fn(&Deployment) -> bool,
}

impl Room<'_> {
    /// `pending` are the other changes that we have approved, which the log may yet enact. Any two
    /// motions have an honest approver in common, so they cannot both be given the same room.
    pub fn check(&self, change: &Change, pending: Vec<&Change>) -> Result<(), String> {
        let capacity = match change {
            Change::Deploy { program, .. } => {
                self.check_capacity(program.capacity, program.shards)?;
                program.capacity
            }
            Change::Limit {
                deployment,
                capacity: Some(capacity),
                ..
            } => {
                self.check_capacity(*capacity, self.known(*deployment)?.next_sharding().count())?;
                *capacity
            }
            Change::Reshard {
                shards, capacity, ..
            } => {
                self.check_capacity(*capacity, *shards)?;
                *capacity
            }
            Change::Succeed(succession) => {
                let shards = self.known(succession.deployment)?.next_sharding().count();
                self.check_capacity(succession.program.capacity, shards)?;
                succession.program.capacity
            }
            Change::Limit { deployment, .. }
            | Change::Registrar { deployment, .. }
            | Change::Admit { deployment, .. }
            | Change::List { deployment, .. } => self.known(*deployment)?.capacity(),
            Change::Revoke { .. }
            | Change::Reschedule { .. }
            | Change::Retire { .. }
            | Change::Expect { .. }
            | Change::Offer { .. }
            | Change::Roster(_)
            | Change::SwitchCircuits { .. }
            | Change::RaiseProtocol { .. }
            | Change::Auditor { .. }
            | Change::MoveCircuits { .. } => return Ok(()),
        };
        if capacity == Capacity::UNLIMITED {
            return Ok(());
        }
        let before = self.fullest_worker(&pending, self.put_to_work_by(change));
        let after = self.fullest_worker(&[&[change], pending.as_slice()].concat(), None);
        // A worker that is too full already must not keep a rule from listing its usual rounds.
        let allowed = self.worker.max(before);
        if after.memory_bytes > allowed.memory_bytes {
            return Err(format!(
                "the shards of all deployments could take {} MiB of one worker's memory, and this operator's \
                 `memory_mib` is {}; raise that and restart its nodes, lower quotas with `admin limit`, or retire a deployment",
                after.memory_bytes.div_ceil(1 << 20),
                self.worker.memory_bytes >> 20
            ));
        }
        if after.disk_bytes > allowed.disk_bytes {
            return Err(format!(
                "the shards of all deployments could take {} MiB of one worker's disk, and this operator's \
                 `disk_mib` is {}; raise that and restart its nodes, lower quotas with `admin limit`, or retire a deployment",
                after.disk_bytes.div_ceil(1 << 20),
                self.worker.disk_bytes >> 20
            ));
        }
        Ok(())
    }

    /// The deployment that gets its first parties by this change. New rules do not end each other's
    /// approvals, so only now is it certain whether there is room for it.
    fn put_to_work_by(&self, change: &Change) -> Option<DeploymentId> {
        let id = match change {
            Change::Admit { deployment, .. } => *deployment,

            Change::Registrar { deployment, .. } if change.takes_room() => *deployment,
            _ => return None,
        };
        self.ledger
            .deployment(id)?
            .admissions()
            .is_empty()
            .then_some(id)
    }

    /// A node that is behind in the log must not approve what it cannot judge.
    fn known(&self, id: DeploymentId) -> Result<&Deployment, String> {
        let deployment = self.ledger.deployment(id);
        deployment.ok_or(Rejection::UnknownDeployment.to_string())
    }

    fn demand_of(&self, deployment: &Deployment) -> Demand {
        Demand::from_round(deployment, (self.unpublished)(deployment))
    }

    fn check_capacity(&self, capacity: Capacity, shards: u16) -> Result<(), String> {
        let memory_bytes = part_for_a_shard(self.worker.memory_bytes, self.workers, shards);
        if capacity.memory_bytes > memory_bytes {
            return Err(format!(
                "the capacity needs {} MiB for each shard, and this operator's `memory_mib` leaves {} MiB for each; \
                 state less with --memory, and an --auction-budget of a quarter of that at most",
                capacity.memory_bytes.div_ceil(1 << 20),
                memory_bytes >> 20
            ));
        }
        let disk_bytes = part_for_a_shard(self.worker.disk_bytes, self.workers, shards);
        if capacity.disk_bytes > disk_bytes {
            return Err(format!(
                "the capacity needs {} MiB of disk for each shard, and this operator's `disk_mib` leaves {} MiB \
                 for each; state less with --disk, or raise that and restart its nodes",
                capacity.disk_bytes.div_ceil(1 << 20),
                disk_bytes >> 20
            ));
        }
        Ok(())
    }

    /// The most that any worker could be asked for, whether or not these changes are enacted.
    fn fullest_worker(&self, changes: &[&Change], left_out: Option<DeploymentId>) -> Demand {
        // A change that frees room may never be enacted, so no other may count on it. A limit can do
        // either, and can undo another, so each is also tried alone.
        let mut additions = Vec::new();
        let mut limits = Vec::new();
        for &change in changes {
            match change {
                Change::Deploy { .. } | Change::Admit { .. } | Change::List { .. } => {
                    additions.push(change);
                }
                Change::Limit { .. }
                | Change::Reshard { .. }
                | Change::Registrar { .. }
                | Change::Succeed(_) => limits.push(change),
                Change::Revoke { .. }
                | Change::Reschedule { .. }
                | Change::Retire { .. }
                | Change::Expect { .. }
                | Change::Offer { .. }
                | Change::Roster(_)
                | Change::SwitchCircuits { .. }
                | Change::RaiseProtocol { .. }
                | Change::Auditor { .. }
                | Change::MoveCircuits { .. } => {}
            }
        }
        let mut limited = BTreeMap::<DeploymentId, Demand>::new();
        let mut shard_counts = BTreeMap::<DeploymentId, u16>::new();
        for enacted in limits.chunks(1).chain([limits.as_slice()]) {
            let outcome = additions.iter().chain(enacted).copied();
            for deployment in self.ledger.deployments_after(outcome) {
                let most = limited.entry(deployment.id).or_default();
                *most = most.max(self.demand_of(&deployment));
                let shards = shard_counts.entry(deployment.id).or_default();
                while !deployment.has_shard_ended(*shards, (self.unpublished)(&deployment)) {
                    *shards += 1;
                }
            }
        }

        let mut of_homes = BTreeMap::<&str, Demand>::new();
        let mut homeless = Vec::new();
        for changed in self.ledger.deployments_after(additions) {
            if Some(changed.id) == left_out {
                continue;
            }
            let mut demand = self.demand_of(&changed).max(limited[&changed.id]);
            if let Some(unchanged) = self.ledger.deployment(changed.id) {
                if (self.is_finished)(unchanged) {
                    continue;
                }
                demand = demand.max(self.demand_of(unchanged));
            }
            for index in 0..shard_counts[&changed.id] {
                match self.layout.homes.get(&(changed.id, index)) {
                    Some(home) => {
                        let sum = of_homes.entry(home).or_default();
                        *sum = sum.plus(demand);
                    }
                    None => homeless.push(demand),
                }
            }
        }
        self.fullest_after_placing(homeless, of_homes.into_values().collect())
    }

    /// `taken` has what each worker with a shard needs. A new shard goes where it fits, if it fits anywhere.
    fn fullest_after_placing(&self, homeless: Vec<Demand>, mut taken: Vec<Demand>) -> Demand {
        let fullness = |demand: &Demand| demand.millionths_of(self.worker);
        let usable = self.workers.max(1);
        // If some can be given no shard, those are taken to be the emptiest.
        taken.sort_by_key(|it| Reverse(fullness(it)));
        taken.resize(taken.len().max(usable), Demand::default());
        for demand in homeless {
            if let Some(emptiest) = taken[..usable].iter_mut().min_by_key(|it| fullness(it)) {
                *emptiest = emptiest.plus(demand);
            }
        }
        taken.into_iter().fold(Demand::default(), Demand::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_protocol::{
        account::{Appointment, Mandate, RoleBudget},
        fixtures::{self, CAPACITY, QUOTA, bidder_key, party},
        limits::Quota,
        motion::{Bidder, Program, Schedule},
    };

    const GIB: u64 = 1 << 30;
    const WORKER: Demand = Demand {
        memory_bytes: 8 * GIB,
        disk_bytes: 100 * GIB,
    };
    const LEAST: Quota = Quota {
        bids: 1,
        sheets: 1,
        ..QUOTA
    };

    /// Deployment 0 is finished, and takes nothing.
    fn check(ledger: &Ledger, change: &Change, pending: &[&Change]) -> Result<(), String> {
        let room = Room {
            ledger,
            layout: &Layout::default(),
            workers: 1,
            worker: WORKER,
            unpublished: &|_| 0,
            is_finished: &|deployment| deployment.id == 0,
        };
        room.check(change, pending.to_vec())
    }

    fn enact(ledger: &mut Ledger, change: Change) {
        assert_eq!(check(ledger, &change, &[]), Ok(()));
        ledger.replay(&fixtures::motion(ledger, change)).unwrap();
    }

    fn deploy(ledger: &Ledger, shards: u16, memory_bytes: u64, disk_bytes: u64) -> Change {
        let program = Box::new(Program {
            name: format!("rule-{}", ledger.deployments().len()),
            shards,
            batch_bytes: 1 << 20,
            capacity: Capacity {
                memory_bytes,
                disk_bytes,
                ..CAPACITY
            },
            ..ledger.deployments()[0].program.clone()
        });
        let schedule = Schedule::BY_HAND;
        Change::Deploy { program, schedule }
    }

    /// Six parties fill a capacity.
    fn bidders(parties: u32) -> Vec<Bidder> {
        let bidder = |party| Bidder {
            party,
            key: bidder_key(party).public().clone(),
            quota: QUOTA,
        };
        (0..parties).map(party).map(bidder).collect()
    }

    fn admit(deployment: DeploymentId, parties: u32) -> Change {
        Change::Admit {
            deployment,
            bidders: bidders(parties),
        }
    }

    #[test]
    fn two_deployments_are_not_both_given_all_of_a_worker() {
        for (memory_bytes, disk_bytes, setting) in [
            (WORKER.memory_bytes, GIB, "`memory_mib`"),
            (GIB, WORKER.disk_bytes, "`disk_mib`"),
        ] {
            let mut ledger = fixtures::ledger(1);
            for _ in 0..2 {
                let change = deploy(&ledger, 1, memory_bytes, disk_bytes);
                enact(&mut ledger, change);
            }
            let said = check(&ledger, &admit(2, 4), &[&admit(1, 4)]).unwrap_err();
            assert!(said.contains(setting), "{said}");
            enact(&mut ledger, admit(1, 4));
            assert_eq!(check(&ledger, &admit(2, 4), &[]), Err(said));
            enact(&mut ledger, admit(2, 1));
        }
    }

    #[test]
    fn new_shards_are_priced_on_the_workers_that_have_most_room() {
        let mut ledger = fixtures::ledger(1);
        let change = deploy(&ledger, 1, WORKER.memory_bytes, GIB);
        enact(&mut ledger, change);
        enact(&mut ledger, admit(1, 4));
        let mut layout = Layout::default();
        layout.homes.insert((1, 0), "busy".into());
        let room = Room {
            ledger: &ledger,
            layout: &layout,
            workers: 3,
            worker: WORKER,
            unpublished: &|_| 0,
            is_finished: &|deployment| deployment.id == 0,
        };
        let reshard = Change::Reshard {
            deployment: 1,
            shards: 3,
            capacity: ledger.deployments()[1].capacity(),
        };
        assert_eq!(room.check(&reshard, Vec::new()), Ok(()));
        let another = deploy(&ledger, 1, WORKER.memory_bytes, GIB);
        let mut ledger = ledger.clone();
        enact(&mut ledger, another);
        let room = Room {
            ledger: &ledger,
            ..room
        };
        let said = room.check(&reshard, vec![&admit(2, 4)]).unwrap_err();
        assert!(said.contains("`memory_mib`"), "{said}");
    }

    #[test]
    fn the_parties_that_a_registrar_may_admit_need_room_as_any_others_do() {
        let mut ledger = fixtures::ledger(1);
        for _ in 0..2 {
            let change = deploy(&ledger, 1, WORKER.memory_bytes, GIB);
            enact(&mut ledger, change);
        }
        let appoint = |deployment, parties| {
            let budget = vec![RoleBudget {
                name: "carrier".into(),
                role: 0,
                parties,
                quota: QUOTA,
            }];
            let key = bidder_key(party(99)).public().clone();
            let mandate = Some(Mandate {
                suspensions_max: 0,
                key,
                first_number: 100,
                budget,
            });
            let appointment = Appointment {
                serial: 0,
                mandate,
                revoke_from: None,
                lifts_suspensions: false,
            };
            Change::Registrar {
                deployment,
                appointment,
            }
        };
        let said = check(&ledger, &admit(2, 4), &[&appoint(1, 4)]).unwrap_err();
        enact(&mut ledger, appoint(1, 4));
        assert_eq!(check(&ledger, &admit(2, 4), &[]), Err(said.clone()));
        assert_eq!(check(&ledger, &appoint(2, 4), &[]), Err(said));
        enact(&mut ledger, appoint(2, 1));
    }

    #[test]
    fn a_dearer_version_needs_room_as_more_parties_do() {
        let mut ledger = fixtures::ledger(1);
        for memory_bytes in [WORKER.memory_bytes, GIB] {
            let change = deploy(&ledger, 1, memory_bytes, GIB);
            enact(&mut ledger, change);
        }
        enact(&mut ledger, admit(2, 4));
        let succeed = |ledger: &Ledger, memory_bytes| {
            let succession =
                fixtures::succession(ledger, 2, |it| it.capacity.memory_bytes = memory_bytes);
            Change::Succeed(succession.into())
        };
        let dear = succeed(&ledger, WORKER.memory_bytes);
        let said = check(&ledger, &admit(1, 4), &[&dear]).unwrap_err();
        enact(&mut ledger, admit(1, 4));
        assert_eq!(check(&ledger, &dear, &[]), Err(said));
        assert_eq!(check(&ledger, &succeed(&ledger, GIB), &[]), Ok(()));
    }

    /// The pending limit may never be enacted, or be enacted first.
    #[test]
    fn a_pending_limit_that_lowers_quotas_makes_no_room() {
        let mut ledger = fixtures::ledger(1);
        for _ in 0..2 {
            let change = deploy(&ledger, 1, WORKER.memory_bytes, GIB);
            enact(&mut ledger, change);
        }
        enact(&mut ledger, admit(1, 4));
        enact(&mut ledger, admit(2, 1));
        let limit = |times| {
            let quota = Quota {
                bids: times * QUOTA.bids,
                sheets: times * QUOTA.sheets,
                ..QUOTA
            };
            Change::Limit {
                deployment: 2,
                capacity: None,
                roles: Vec::new(),
                quotas: vec![(party(0), quota)],
            }
        };
        let said = check(&ledger, &limit(4), &[]).unwrap_err();
        assert_eq!(check(&ledger, &limit(4), &[&limit(1)]), Err(said));

        let lowering = Change::Limit {
            deployment: 1,
            capacity: None,
            roles: Vec::new(),
            quotas: Vec::from_iter((0..4).map(|number| (party(number), LEAST))),
        };
        let mut newcomers = admit(1, 6);
        if let Change::Admit { bidders, .. } = &mut newcomers {
            bidders.drain(..4);
        }
        let said = check(&ledger, &newcomers, &[]).unwrap_err();
        assert_eq!(check(&ledger, &newcomers, &[&lowering]), Err(said));
    }

    #[test]
    fn a_lowered_capacity_frees_no_room_that_open_rounds_hold() {
        for (memory_bytes, disk_bytes) in [(WORKER.memory_bytes, GIB), (GIB, WORKER.disk_bytes)] {
            let mut ledger = fixtures::ledger(1);
            for _ in 0..2 {
                let change = deploy(&ledger, 1, memory_bytes, disk_bytes);
                enact(&mut ledger, change);
            }
            enact(&mut ledger, admit(1, 4));
            let said = check(&ledger, &admit(2, 4), &[]).unwrap_err();
            for divisor in [3, 6] {
                let capacity = Capacity {
                    bids: CAPACITY.bids / divisor,
                    sheets: CAPACITY.sheets / divisor,
                    memory_bytes: memory_bytes / divisor,
                    disk_bytes: disk_bytes / divisor,
                    ..CAPACITY
                };
                let lowering = Change::Limit {
                    deployment: 1,
                    capacity: Some(capacity),
                    roles: Vec::new(),
                    quotas: Vec::from_iter((0..4).map(|number| (party(number), LEAST))),
                };
                enact(&mut ledger, lowering);
                assert_eq!(check(&ledger, &admit(2, 4), &[]), Err(said.clone()));
            }
        }
    }

    #[test]
    fn a_capacity_for_a_larger_disk_is_not_approved() {
        let ledger = fixtures::ledger(1);
        let said = check(&ledger, &deploy(&ledger, 2, GIB, 51 * GIB), &[]).unwrap_err();
        assert!(said.contains("`disk_mib` leaves 51200 MiB"), "{said}");
    }

    /// However small its budget and its capacity, each may take 80 MiB for a batch.
    #[test]
    fn a_worker_gets_no_more_shards_than_it_has_room_for_their_smallest_batches() {
        let ledger = fixtures::ledger(1);
        let with_shards = |shards| check(&ledger, &deploy(&ledger, shards, 4 << 20, GIB), &[]);
        assert_eq!(with_shards(25), Ok(()));
        let said = with_shards(100).unwrap_err();
        assert!(said.contains("could take 32000 MiB"), "{said}");
    }
}
