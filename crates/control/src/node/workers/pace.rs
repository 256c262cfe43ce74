//! Moving a shard from a worker that stays slow to a spare that is idle.
//!
//! While two operators are down, every result waits for the slowest of all other workers. A spare that
//! has the mirror can go on with a shard whatever its worker does (rule Z4), so a wrong judgement here
//! costs some handshakes and nothing else.

use crate::{node::ControlNode, placement::ShardKey};
use bulkhead_primitives::{Instant, Time, Window};
use bulkhead_protocol::{circuits::Pace, timing};
use std::time::Duration;

/// A slow worker takes so many times as long for a gate as its usual sibling. Shards differ by far less.
const SLOW_FACTOR: f64 = 1.5;
/// A smaller loss of its threads' time is not worth a move.
const LOSS_MIN: Duration = Duration::from_millis(500);
/// The shard's bidders must have found the spare, and its triples be made, before the rush.
const TIME_TO_CLOSE_MIN: Duration = timing::NEAR_CLOSE.saturating_mul(2);
/// The slow worker becomes the spare, so the next such move may well be for the worse.
const REST: Duration = Duration::from_secs(60 * 60);

impl ControlNode {
    /// Gives the shard that it has moved, if any.
    pub(super) fn relieve_a_slow_worker(&mut self, now: Instant) -> Option<ShardKey> {
        if now < self.workers.next_relief || self.is_clearing() {
            return None;
        }
        let layout = &self.vault.contents.layout;
        let alive = || self.workers.all.iter().filter(|it| it.is_alive(now));
        let all = Vec::from_iter(alive().flat_map(|it| &it.computing.paces).copied());
        let (shard, spare) = alive().find_map(|worker| {
            // If only some of its shards left, the operator would have no spare.
            let shard = layout.only_shard(&worker.address)?;
            let latest = self.calm_since(shard)?;
            if !stays_slow(shard, latest, &worker.computing.paces, &all) {
                return None;
            }
            let spares = self.spares();
            let mut idle = alive().filter(|it| spares.contains(&it.address));
            let spare = idle.find(|it| it.mirrors.contains(&shard))?;
            Some((shard, spare.address.clone()))
        })?;
        let from = self.vault.contents.layout.homes.insert(shard, spare);
        tracing::warn!(
            path = "slow-worker-relieved",
            worker = from,
            "a worker is far slower than its siblings"
        );
        self.workers.next_relief = now + REST;
        Some(shard)
    }

    /// The window that closed last, if its records are stored and the next close is far.
    fn calm_since(&self, (deployment, _): ShardKey) -> Option<Window> {
        let deployment = self.ledger.deployment(deployment)?;
        let open = deployment.first_open();
        let close = deployment.close_of(open);
        // A close by hand may come at any moment.
        let is_far =
            close != Time::NEVER && close >= self.context.host.wall_clock() + TIME_TO_CLOSE_MIN;
        if !is_far || self.first_unstored_here(deployment) < open {
            return None;
        }
        open.previous(deployment.rules())
    }
}

/// Whether a worker was slow in the `latest` window, and in those before that it remembers. A machine
/// whose host is busy is often slow for one close, and fast at the next.
fn stays_slow(shard: ShardKey, latest: Window, own: &[Pace], all: &[Pace]) -> bool {
    let is_ours = |pace: &&Pace| (pace.shard.window.deployment, pace.shard.index) == shard;
    let own = Vec::from_iter(own.iter().filter(is_ours));
    own.len() == Pace::WINDOWS_KEPT
        && own.iter().any(|pace| pace.shard.window == latest)
        && own.iter().all(|pace| is_slow(pace, all))
}

fn is_slow(own: &Pace, all: &[Pace]) -> bool {
    let is_sibling = |it: &&Pace| it.shard.window == own.shard.window && it.shard != own.shard;
    // A sibling with less to do would take no less time, since much of it does not depend on the gates.
    let in_our_place = |it: &Pace| {
        let more_work = own.and_gates.max(1) as f64 / it.and_gates.max(1) as f64;
        it.busy.as_secs_f64() * more_work.max(1.0)
    };
    let mut times = Vec::from_iter(all.iter().filter(is_sibling).map(in_our_place));
    times.sort_by(f64::total_cmp);
    let busy = own.busy.as_secs_f64();
    let median = times.get(times.len() / 2);
    median
        .is_some_and(|usual| busy >= SLOW_FACTOR * usual && busy - usual >= LOSS_MIN.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn window(round: u64) -> Window {
        Window {
            round,
            ..Window::first(0)
        }
    }

    /// Each round has each shard's milliseconds and gates. Judges shard 0 after round 1.
    fn judge(rounds: &[&[(u64, u64)]]) -> bool {
        let mut all = Vec::new();
        for (round, shards) in (2 - rounds.len() as u64..).zip(rounds) {
            for (index, &(millis, and_gates)) in (0..).zip(*shards) {
                all.push(Pace {
                    shard: window(round).shard(index),
                    busy: Duration::from_millis(millis),
                    and_gates,
                });
            }
        }
        stays_slow((0, 0), window(1), &all, &all)
    }

    #[test]
    fn a_worker_is_slow_only_if_it_has_lost_much_time_twice_on_no_more_work() {
        let slow: &[_] = &[(4_000, 100), (2_000, 100), (2_400, 105), (4_000, 100)];
        let usual: &[_] = &[(2_900, 100), (2_000, 100), (2_000, 100)];
        assert!(judge(&[slow, slow]));
        assert!(!judge(&[slow]));
        assert!(!judge(&[usual, slow]) && !judge(&[slow, usual]));

        let has_more_work: &[_] = &[(4_000, 200), (2_000, 100)];
        let has_less_work: &[_] = &[(2_000, 10), (2_000, 100)];
        let loses_little: &[_] = &[(400, 100), (100, 100)];
        let has_no_sibling: &[_] = &[(4_000, 100)];
        for shards in [has_more_work, has_less_work, loses_little, has_no_sibling] {
            assert!(!judge(&[shards, shards]), "{shards:?}");
        }
    }
}
