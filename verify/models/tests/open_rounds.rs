//! No plan can keep an open round's saved bids and be safe from a cheating survivor.
//!
//! There are four operators, of whom the first two survive a disaster. One party saves a bid. It may
//! then withdraw it, and the old cluster may clear it. A plan sees only the two reports, so this tries
//! every function from those to whether the bid counts in the successor.

use std::collections::BTreeSet;

const OPERATORS: usize = 4;
const QUORUM: usize = 3;

/// The last of the bid's life that a disk has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Seen {
    Nothing,
    Bid,
    /// Its withdrawal, or its round's agreement. After the one the bid must not win, and after the other
    /// it must not be cleared beside other bids, since two results tell more of it than one.
    End,
}

const SEEN: [Seen; 3] = [Seen::Nothing, Seen::Bid, Seen::End];

type Reports = [Seen; 2];
/// The reports on which the bid counts.
type Plan = BTreeSet<Reports>;

struct World {
    /// The last that a quorum has synced.
    confirmed: Seen,
    reports: Reports,
    is_honest: bool,
}

fn worlds() -> impl Iterator<Item = World> {
    (0..SEEN.len().pow(OPERATORS as u32)).flat_map(|number| {
        let digit = |operator| number / SEEN.len().pow(operator as u32) % SEEN.len();
        let disks: [Seen; OPERATORS] = std::array::from_fn(|it| SEEN[digit(it)]);
        let mut sorted = disks;
        sorted.sort();
        SEEN.map(|claim| World {
            confirmed: sorted[OPERATORS - QUORUM],
            // The second survivor may hide what it has, and can forge nothing.
            reports: [disks[0], disks[1].min(claim)],
            is_honest: claim >= disks[1],
        })
    })
}

fn plans() -> Vec<Plan> {
    let mut plans = vec![Plan::new()];
    for reports in Plan::from_iter(worlds().map(|it| it.reports)) {
        for mut plan in plans.clone() {
            plan.insert(reports);
            plans.push(plan);
        }
    }
    plans
}

fn loses_a_saved_bid(plan: &Plan, world: &World) -> bool {
    // If its end has reached a survivor, the plan may go either way.
    let stands = world.confirmed == Seen::Bid && !world.reports.contains(&Seen::End);
    world.is_honest && stands && !plan.contains(&world.reports)
}

fn revives_an_ended_bid(plan: &Plan, world: &World) -> bool {
    world.confirmed == Seen::End && plan.contains(&world.reports)
}

fn is_right(plan: &Plan, world: &World) -> bool {
    !loses_a_saved_bid(plan, world) && !revives_an_ended_bid(plan, world)
}

#[test]
fn some_plan_is_right_if_the_survivors_are_honest() {
    let holds = |plan| worlds().all(|it| !it.is_honest || is_right(plan, &it));
    assert!(plans().iter().any(holds));
}

#[test]
fn no_plan_is_right_if_one_may_cheat() {
    let holds = |plan| worlds().all(|it| is_right(plan, &it));
    assert!(!plans().iter().any(holds));
}
