//! Whether the largest auction fits its budget for time, and the largest round its window.
//!
//! The largest round is the one in which every party uses up its quota, all of the pool is lent, and the registrar
//! has spent its budget.

use crate::{
    cost, crowd,
    sizing::{self, CountedQuotas},
};
use anyhow::{Result, bail, ensure};
use bulkhead_engine::{Budget, Engine};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    circuits::{Circuits, Network},
    ledger::{Deployment, RoundBounds},
    limits::{Capacity, Pool, Quota},
    motion::{Change, Program},
};
use std::{cell::RefCell, collections::BTreeMap, time::Duration};

/// Default quotas are cut in steps of this factor, so that few admissions change them.
const CUT: f64 = 0.9;
/// So many leave nothing of any capacity.
const CUTS_MAX: i32 = 256;
/// In auctions of this size a bid takes more bytes than in the largest.
const SMALL_AUCTION_BIDS: u64 = 128;
/// Default quotas leave time for so many listed auctions, whatever is listed at the moment: they must
/// not change as rounds go by.
const USUAL_LISTING: u64 = 2_000;

/// A deployment's windows, under some period and circuits.
pub struct Windows<'a> {
    deployment: &'a Deployment,
    period: Duration,
    network: Network,
    pool: Pool,
    /// `None` if the windows are closed by hand, and so have no length, or if no capacity is stated.
    engine: Option<Engine>,
    /// By the auctions and the bids of each. One can take a second, and a search meets many again.
    forecasts: RefCell<BTreeMap<(u64, Vec<usize>), Forecast>>,
}

#[derive(Clone, Copy)]
struct Forecast {
    wait_s: f64,
    /// How long the line takes for all that an operator sends, before the close too.
    line_s: f64,
}

impl Forecast {
    fn seconds_max(self) -> f64 {
        self.line_s.max(self.wait_s * (1.0 + cost::FORECAST_ERROR))
    }
}

#[derive(Default)]
struct LargestRound {
    auctions: u64,
    bids: u64,
    /// The longest of one auction, the wait with the forecast's margin, and the line.
    seconds_max: f64,
}

fn engine_for(deployment: &Deployment, circuits: &Circuits) -> Result<Engine> {
    let engine = crate::load(&deployment.program)?;
    Ok(crate::tuned(&engine, circuits))
}

/// Quotas hold until they are changed, so they must fit every schedule that is to come.
fn shortest_period(deployment: &Deployment) -> Duration {
    let open = deployment.first_open().round;
    deployment.schedules.shortest_period_from(open)
}

fn most_bids_in(engine: &Engine, time: Duration) -> u64 {
    engine.most_bids_within(Budget {
        memory_bytes: u64::MAX,
        time,
    })
}

impl<'a> Windows<'a> {
    pub fn of(deployment: &'a Deployment) -> Result<Self> {
        Self::under(
            deployment,
            shortest_period(deployment),
            &deployment.circuits(),
        )
    }

    fn under(deployment: &'a Deployment, period: Duration, circuits: &Circuits) -> Result<Self> {
        let mut engine = None;
        if period > Duration::ZERO && deployment.capacity() != Capacity::UNLIMITED {
            engine = Some(engine_for(deployment, circuits)?);
        }
        Ok(Self {
            deployment,
            period,
            network: circuits.network,
            pool: deployment.capacity().pool,
            engine,
            forecasts: RefCell::default(),
        })
    }

    /// A trial's window is held to a longer time than it has.
    fn length(&self) -> Duration {
        sizing::default_auction_time(Some(self.period))
    }

    fn future_bounds(&self, pool: Pool, changes: &[(Party, Quota)]) -> RoundBounds {
        let round = self.deployment.first_future_round();
        let listed = self.deployment.most_auctions(round);
        self.deployment
            .promised_bounds(listed, pool, round, changes)
    }

    /// With the longest listing of any round that has not closed.
    fn bounds(&self, changes: &[(Party, Quota)]) -> RoundBounds {
        let deployment = self.deployment;
        let round = deployment.first_future_round();
        let mut bounds = self.future_bounds(self.pool, changes);
        let first = deployment
            .first_open()
            .round
            .max(deployment.rules().latest().first_round);
        for open in first..round {
            let listed = deployment.auctions(open).len() as u64;
            bounds.auctions = bounds.auctions.max(self.in_one_shard(listed));
        }
        bounds
    }

    /// What defaults and pools are cut for. Where nobody posts, no listing has a say in it.
    fn planned_bounds(&self, pool: Pool, changes: &[(Party, Quota)]) -> RoundBounds {
        let mut bounds = self.future_bounds(pool, changes);
        if bounds.postings == 0 {
            bounds.auctions = 0;
        }
        bounds
    }

    fn in_one_shard(&self, auctions: u64) -> u64 {
        auctions.div_ceil(self.deployment.next_sharding().even_parts().into())
    }

    /// It spends all the quotas on auctions that are as large as the slots allow. A list may be dearer
    /// than the others that its senders have, so each is also tried without those.
    fn largest_round(&self, bounds: RoundBounds) -> LargestRound {
        let Some(engine) = self.engine.as_ref().filter(|_| bounds.largest_auction > 0) else {
            return LargestRound::default();
        };
        let interface = engine.interface();
        let mut lists = Vec::from_iter(interface.inputs.iter().enumerate());
        lists.retain(|(_, input)| !interface.is_single(input));
        let mut largest = self.round_without(engine, bounds, &[]);
        for (index, list) in &lists {
            let mut unused = Vec::new();
            for (other_index, other) in &lists {
                let shares_a_sender = other.senders.iter().any(|it| list.senders.contains(it));
                if other_index != index && shares_a_sender {
                    unused.push(*other_index);
                }
            }
            if unused.is_empty() {
                continue;
            }
            let round = self.round_without(engine, bounds, &unused);
            if round.seconds_max > largest.seconds_max {
                largest = round;
            }
        }
        largest
    }

    /// The round that spreads the quotas evenly over all inputs but the `unused` ones.
    fn round_without(
        &self,
        engine: &Engine,
        bounds: RoundBounds,
        unused: &[usize],
    ) -> LargestRound {
        let interface = engine.interface();
        let mut bids_per_input = Vec::new();
        let mut bids_per_stage = vec![0; interface.stages.len()];
        for (index, input) in interface.inputs.iter().enumerate() {
            let mut bids = cost::most_bids(interface, input, u64::MAX)
                .min(bounds.largest_auction)
                .min(bounds.bids);
            if unused.contains(&index) {
                bids = 0;
            }
            bids_per_input.push(bids as usize);
            bids_per_stage[usize::from(input.stage)] += bids;
        }
        let mut bids = bids_per_stage.into_iter().fold(1, u64::max);
        let program = &self.deployment.program;
        let counted = CountedQuotas::of(&program.form);
        let in_all_shards = |auctions: u64| {
            let clearing_shards = self.deployment.next_sharding().even_parts().into();
            auctions
                .saturating_mul(clearing_shards)
                .min(u32::MAX.into())
        };
        let forecast = |auctions: u64, bids_per_input: &[usize]| {
            let mut known = self.forecasts.borrow_mut();
            let entry = known.entry((auctions, bids_per_input.to_vec()));
            *entry.or_insert_with(|| {
                let cost = cost::of_round(engine, auctions as usize, bids_per_input);
                let megabits = self.network.megabits_per_second;
                Forecast {
                    wait_s: cost.wait.total_s,
                    line_s: cost.sent_bytes as f64 / (f64::from(megabits) * 125_000.0),
                }
            })
        };
        let all_bids = bounds.bids.saturating_mul(counted.bids);
        let mut auctions = in_all_shards(all_bids.div_ceil(bids));
        let mut longest = forecast(auctions, &bids_per_input);

        // Parties may instead spread their bids over all the auctions that are listed or can be posted.
        // With groups, the bound on one auction below covers any such round.
        let most = in_all_shards(bounds.auctions.saturating_mul(counted.auctions));
        if most > auctions && program.form.group_key.is_none() {
            let thinned = |bids: u64| bids.saturating_mul(auctions).div_ceil(most);
            let each = bids_per_input.iter().map(|it| thinned(*it as u64) as usize);
            let spread = forecast(most, &Vec::from_iter(each));
            if spread.seconds_max() > longest.seconds_max() {
                bids = thinned(bids);
                auctions = most;
                longest = spread;
            }
        }
        // Bids can steer a rule's loops into more work than made-up ones do.
        let auction_s = engine.auction_time(bounds.largest_auction).as_secs_f64();
        LargestRound {
            auctions,
            bids,
            seconds_max: auction_s.max(longest.seconds_max()),
        }
    }

    /// The part of a window that a round may take.
    fn part_taken(&self, round: &LargestRound) -> f64 {
        round.seconds_max / self.length().as_secs_f64()
    }

    fn describe(&self, round: &LargestRound) -> String {
        let mut text = format!(
            "the largest round that these quotas allow may not fit its window of {} s: {} auctions of {} bids may \
             take {:.0} s on the declared network. Lower --bids, --slots or --postings with `admin limit`, or lengthen the --period",
            self.period.as_secs_f64(),
            round.auctions,
            round.bids,
            round.seconds_max
        );
        let budget = self.deployment.registrar().budget();
        let awaited: u64 = budget.iter().map(|it| u64::from(it.parties)).sum();
        if awaited > 0 {
            text += &format!(
                " (the round includes {awaited} parties that the registrar may still admit, and `admin registrar` can give it less)"
            );
        }
        text
    }

    /// Why the largest round that the latest quotas allow may not fit its window. `None` if it fits.
    pub fn overrun(&self) -> Option<String> {
        let round = self.largest_round(self.bounds(&[]));
        if round.seconds_max <= self.period.as_secs_f64() {
            return None;
        }
        Some(self.describe(&round))
    }

    /// Refuses to go from `before` to these windows and quotas if a round could then overrun.
    pub fn check(&self, before: &Self, changes: &[(Party, Quota)]) -> Result<()> {
        let round = self.largest_round(self.bounds(changes));
        let part = self.part_taken(&round);
        // Quotas that are too high already may be lowered one at a time.
        if part > 1.0 && part > before.part_taken(&before.largest_round(before.bounds(&[]))) {
            bail!(self.describe(&round));
        }
        // Rounds that are closed by hand would keep the clock from being started.
        if before.engine.is_some() {
            self.check_quotas_of_open_rounds(before)?;
        }
        Ok(())
    }

    fn open_bounds(&self, round: u64) -> RoundBounds {
        let deployment = self.deployment;
        let listed = deployment.most_auctions(round);
        deployment.promised_bounds(listed, deployment.pool(round), round, &[])
    }

    /// A period, a network or a newcomer counts at once, and a lower quota or a revocation only after
    /// the open rounds.
    fn check_quotas_of_open_rounds(&self, before: &Self) -> Result<()> {
        let deployment = self.deployment;
        for round in (deployment.first_open().round..deployment.first_future_round()).rev() {
            // This engine says nothing of its time, and nobody is admitted to it any more.
            if deployment.runs_former_version(round) {
                continue;
            }
            let bounds = self.open_bounds(round);
            let former = before.open_bounds(round);
            if (self.period, self.network, bounds) == (before.period, before.network, former) {
                continue;
            }
            let part = self.part_taken(&self.largest_round(bounds));
            ensure!(
                part <= 1.0 || part <= before.part_taken(&before.largest_round(former)),
                "round {round} is open and keeps its quotas, with which it may not fit its window of {} s; try \
                 again when it has closed",
                self.period.as_secs_f64()
            );
        }
        Ok(())
    }

    pub fn check_quotas(&self, pool: Pool, changes: &[(Party, Quota)]) -> Result<()> {
        let after = Self {
            pool,
            ..Self::of(self.deployment)?
        };
        after.check(self, changes)
    }

    pub fn check_period(&self, period: Duration) -> Result<()> {
        Self::under(self.deployment, period, &self.deployment.circuits())?.check(self, &[])
    }

    /// Refuses to give a round so many listed auctions if it could then overrun.
    pub fn check_listing(&self, round: u64, listed: u64) -> Result<()> {
        let pool = self.deployment.pool(round);
        let bounds_of = |listed| self.deployment.promised_bounds(listed, pool, round, &[]);
        let largest = self.largest_round(bounds_of(listed));
        if self.part_taken(&largest) <= 1.0 {
            return Ok(());
        }
        // No listing is short enough for quotas that are too high in any case, and trade must go on.
        let unlisted = self.largest_round(bounds_of(0));
        ensure!(
            self.part_taken(&unlisted) > 1.0,
            "with {listed} auctions in round {round}, {}, or list fewer",
            self.describe(&largest)
        );
        Ok(())
    }

    /// The most bids in one auction that default quotas are cut for.
    pub fn auction_bids_max(&self) -> u64 {
        let budget = self.deployment.auction_bids_max();
        match &self.engine {
            // One auction must leave time for the others.
            Some(engine) => budget.min(most_bids_in(engine, self.length() / 2)),
            None => budget,
        }
    }

    /// So much of the room that the quotas leave, cut down to as much of the time that they leave.
    pub fn pool_within(&self, capacity: Capacity, changes: &[(Party, Quota)], percent: u8) -> Pool {
        let most_bids = self.auction_bids_max();
        let uncut = crowd::pool_within(self.deployment, capacity, most_bids, changes, percent);
        let after_cuts = |cuts: i32| {
            let cut = |amount: u64| (amount as f64 * CUT.powi(cuts)) as u64;
            Pool {
                bids: cut(uncut.bids),
                slots: uncut.slots.min(cut(uncut.bids)),
                postings: cut(uncut.postings),
                ..uncut
            }
        };
        let part_of = |bounds| self.part_taken(&self.largest_round(bounds));
        let part_with = |pool| {
            let bounds = self.planned_bounds(pool, changes);
            let largest_auction = bounds.largest_auction.min(SMALL_AUCTION_BIDS);
            part_of(bounds).max(part_of(RoundBounds {
                largest_auction,
                ..bounds
            }))
        };
        let taken = part_with(Pool::NONE);
        let allowed = taken + (1.0 - taken).max(0.0) * f64::from(percent) / 100.0;
        after_cuts(fewest_cuts(|cuts| part_with(after_cuts(cuts)) <= allowed))
    }

    /// By role, the quota of each member if these are all the parties: the default, cut down to what a
    /// window pays for.
    pub fn default_quotas(&self, parties: &[Party]) -> BTreeMap<u8, Quota> {
        let program = Program {
            max_auction_bids: Some(self.auction_bids_max()),
            ..self.deployment.next_program()
        };
        let capacity = self.deployment.capacity();
        let uncut = sizing::default_quotas(&program, capacity, parties.iter().copied());
        // Time is short, so none is kept for members that have not come. A quota must serve a role's
        // busiest member, whose need falls far more slowly than the role grows. So it falls only
        // with the cube root of the role's size.
        let after_cuts = |of_bids: i32, of_postings: i32| {
            let lone_members_bids = (capacity.bids as f64 * CUT.powi(of_bids)) as u64;
            let mut defaults = uncut.clone();
            for (role, quota) in &mut defaults {
                let members = parties.iter().filter(|party| party.role == *role).count();
                let divisor = cube_root(sizing::round_up(members as u64));
                quota.bids = quota.bids.min(lone_members_bids.div_ceil(divisor).max(1));
                quota.postings = (quota.postings as f64 * CUT.powi(of_postings)).ceil() as u64;
            }
            defaults
        };
        let part_with = |of_bids: i32, of_postings: i32, listed: u64| {
            let defaults = after_cuts(of_bids, of_postings);
            let quotas =
                Vec::from_iter(parties.iter().map(|party| (*party, defaults[&party.role])));
            let mut bounds = self.planned_bounds(self.pool, &quotas);
            bounds.auctions = bounds.auctions.saturating_add(self.in_one_shard(listed));
            self.part_taken(&self.largest_round(bounds))
        };
        if part_with(0, 0, USUAL_LISTING) <= 1.0 {
            return after_cuts(0, 0);
        }
        // A rule whose auctions are dear even without bids is not meant for so many.
        let is_listing_cheap = part_with(CUTS_MAX, CUTS_MAX, USUAL_LISTING) <= 0.5;
        let listed = if is_listing_cheap { USUAL_LISTING } else { 0 };
        let fits = |of_bids, of_postings| part_with(of_bids, of_postings, listed) <= 1.0;
        // If no cut helps, the refusal is to speak of the usual quotas.
        if fits(0, 0) || !fits(CUTS_MAX, CUTS_MAX) {
            return after_cuts(0, 0);
        }
        // Postings may take what the bids leave of a window.
        let of_bids = fewest_cuts(|cuts| fits(cuts, CUTS_MAX));
        after_cuts(of_bids, fewest_cuts(|cuts| fits(of_bids, cuts)))
    }
}

/// Rounded down, and at least 1. It is exact, since administrators must arrive at one motion.
fn cube_root(number: u64) -> u64 {
    let roots = (1..).take_while(|root: &u64| root.pow(3) <= number);
    roots.last().unwrap_or(1)
}

/// [`CUTS_MAX`] must be enough.
fn fewest_cuts(fits: impl Fn(i32) -> bool) -> i32 {
    if fits(0) {
        return 0;
    }
    let mut too_few = 0;
    let mut enough = CUTS_MAX;
    while enough - too_few > 1 {
        let cuts = too_few.midpoint(enough);
        if fits(cuts) {
            enough = cuts;
        } else {
            too_few = cuts;
        }
    }
    enough
}

/// A move takes the open rounds along. They keep their slots, which may hold saved bids.
pub(crate) fn check_slots_of_open_rounds(deployment: &Deployment, most_bids: u64) -> Result<()> {
    for round in (deployment.first_open().round..deployment.first_future_round()).rev() {
        let bids = deployment.bounds(round, &[]).largest_auction;
        ensure!(
            bids <= most_bids,
            "round {round} is open and keeps its slots, with which one auction can have {bids} bids. On that network \
             its budget pays for {most_bids}; try again when that round has closed"
        );
    }
    Ok(())
}

/// The change that moves a deployment to these circuits, if its quotas fit their network.
pub fn move_to(deployment: &Deployment, circuits: Circuits) -> Result<Change> {
    let mut auction_bids_max = None;
    // A move to a new release must not wait for the quotas to be right. A rehearsal has none.
    let is_retuned = circuits.network != deployment.circuits().network;
    if is_retuned && deployment.capacity() != Capacity::UNLIMITED {
        ensure!(
            !deployment.runs_former_version(deployment.first_open().round),
            "a round of the rule's former version is open; try again when it has closed"
        );
        let after = Windows::under(deployment, shortest_period(deployment), &circuits)?;
        // Without a budget for an auction there is none to keep.
        if deployment.program.max_auction_bids.is_some() {
            let engine = engine_for(deployment, &circuits)?;
            let budget = deployment.program.auction_time;
            let most_bids = most_bids_in(&engine, budget);
            let bids = after.bounds(&[]).largest_auction;
            ensure!(
                bids <= most_bids,
                "on that network an auction of {bids} bids could take {:.0} s, and its budget is {} s. Lower --slots \
                 with `admin limit` first, until one auction can have {most_bids} bids at most",
                engine.auction_time(bids).as_secs_f64(),
                budget.as_secs_f64()
            );
            check_slots_of_open_rounds(deployment, most_bids)?;
            auction_bids_max = Some(most_bids);
        }
        after.check(&Windows::of(deployment)?, &[])?;
    }
    Ok(Change::MoveCircuits {
        deployment: deployment.id,
        circuits,
        auction_bids_max,
    })
}
