//! Rules G5 to G11: one round among four operators, of whom two seem to have lost their disks.
//!
//! Those two machines are only cut off, so they go on in the old cluster for ever, while their
//! administrators sign and join on new disks. Of the two survivors, one may cheat: it takes part in
//! every cluster, and reports or hides whatever is certified. Any plan that some reports give may be
//! put before anybody at any time.
//!
//! A survivor may lose power at any step, and reports only what it had synced. Its shard may move to a
//! spare at any step, which leaves the round's books or record in a folder that is no longer its home.
//!
//! The round may have an earlier stage, which is published and on every disk. The steps are then its last stage's.

use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::{BTreeMap, BTreeSet};

const OPERATORS: usize = 4;
const QUORUM: usize = 3;
const REPORTS_MIN: usize = 2;
/// The operators before this one have kept their disks.
const FIRST_LOST: usize = 2;
const CHEATER: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    SyncsBeforeDelivering,
    ReportsEveryFolder,
    FencesBeforeReporting,
    TakesEnoughReports,
    VoidsWhatIsNotAgreed,
    JoinsOnce,
    MakesNewSeeds,
    RenewsEarlyOutputKeys,
    SkipsSerials,
    BidderRemembers,
    CutsAfterAStage,
    LostIsNotUnsold,
}

struct Disaster {
    has_cheater: bool,
    has_earlier_stage: bool,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cluster {
    Old,
    /// A successor that finishes the round.
    Keeping,
    /// A successor that declares the round void, and takes new bids for it.
    Voiding,
    /// A successor that keeps the earlier stage, and has no result for the last.
    Cutting,
}

const PLANS: [Cluster; 3] = [Cluster::Keeping, Cluster::Voiding, Cluster::Cutting];

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Operator {
    has_voted_for_close: bool,
    /// Its disk has the proof that the round is agreed.
    has_synced_agreement: bool,
    has_moved_shard: bool,
    /// The serial under which its old machine has computed the round.
    has_computed: Option<u8>,
    /// Whether its report shows the round agreed, with its books or its record.
    report: Option<bool>,
    is_fenced: bool,
    joined: BTreeSet<Cluster>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    operators: [Operator; OPERATORS],
    /// The old cluster has moved to other circuits, which no report shows.
    has_moved_circuits: bool,
    /// The clusters that the bidder has used, in order.
    bidder: Vec<Cluster>,
    /// A load of the round has run again by itself.
    has_reposted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    VoteForClose(usize),
    SyncAgreement(usize),
    MoveShard(usize),
    Compute(usize),
    MoveCircuits,
    Report(usize),
    /// The two who have no disk and the cheater sign anything, so signatures are left out.
    Finish(usize, Cluster),
    Welcome(Cluster),
    Repost,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Mask {
    /// On an output or a carry, under the seeds that this cluster made.
    Pad(Cluster),
    EarlyPad(Cluster),
    Gate {
        seeds: Cluster,
        serial: u8,
    },
}

impl Disaster {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn honest(&self) -> impl Iterator<Item = usize> {
        (0..OPERATORS).filter(|it| !self.has_cheater || *it != CHEATER)
    }

    /// The cheater is always among them.
    fn count(&self, state: &State, holds: impl Fn(&Operator) -> bool) -> usize {
        let honest = self.honest().filter(|it| holds(&state.operators[*it]));
        honest.count() + usize::from(self.has_cheater)
    }

    fn is_agreed(&self, state: &State) -> bool {
        self.count(state, |it| it.has_voted_for_close) >= QUORUM
    }

    fn is_planned(&self, state: &State, plan: Cluster) -> bool {
        let mut needed = 1;
        if self.has(Safeguard::TakesEnoughReports) {
            needed = REPORTS_MIN;
        }
        if plan != Cluster::Keeping {
            let cuts = self.has_earlier_stage && self.has(Safeguard::CutsAfterAStage);
            return cuts == (plan == Cluster::Cutting)
                && self.count(state, |it| it.report == Some(false)) >= needed;
        }
        let is_shown = self.is_agreed(state) && self.count(state, |it| it.report == Some(true)) > 0;
        self.count(state, |it| it.report.is_some()) >= needed
            && (is_shown || !self.has(Safeguard::VoidsWhatIsNotAgreed))
    }

    /// The bids on which a cluster computes: the agreed ones, those of the surviving books, or new ones.
    fn inputs(&self, state: &State, cluster: Cluster) -> Cluster {
        let is_shown = self.has(Safeguard::VoidsWhatIsNotAgreed)
            || state.operators.iter().any(|it| it.report == Some(true));
        if cluster == Cluster::Keeping && is_shown {
            return Cluster::Old;
        }
        cluster
    }

    fn publishes(&self, state: &State, cluster: Cluster) -> bool {
        let takes_part = |it: &Operator| match cluster {
            Cluster::Old => it.has_computed.is_some(),
            _ => it.joined.contains(&cluster),
        };
        self.count(state, takes_part) >= QUORUM
    }

    /// Each mask that an honest operator has used, with the inputs and the circuits under it.
    fn uses(&self, state: &State) -> Vec<(Mask, (Cluster, u8))> {
        let mut uses = Vec::new();
        for operator in &state.operators {
            if let Some(serial) = operator.has_computed {
                let seeds = Cluster::Old;
                uses.push((Mask::Pad(seeds), (seeds, 0)));
                uses.push((Mask::EarlyPad(seeds), (seeds, 0)));
                uses.push((Mask::Gate { seeds, serial }, (seeds, serial)));
            }
            for &cluster in operator.joined.iter().filter(|it| **it != Cluster::Cutting) {
                let inputs = self.inputs(state, cluster);
                let renewed_by = |safeguard| match cluster {
                    Cluster::Voiding if self.has(safeguard) => cluster,
                    _ => Cluster::Old,
                };
                let seeds = renewed_by(Safeguard::MakesNewSeeds);
                let early = renewed_by(Safeguard::RenewsEarlyOutputKeys);
                let serial = 1 + u8::from(self.has(Safeguard::SkipsSerials));
                uses.push((Mask::Pad(seeds), (inputs, 0)));
                uses.push((Mask::EarlyPad(early), (inputs, 0)));
                uses.push((Mask::Gate { seeds, serial }, (inputs, 0)));
            }
        }
        uses
    }
}

impl Model for Disaster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([
            Step::MoveCircuits,
            Step::Repost,
            Step::Welcome(Cluster::Old),
        ]);
        steps.extend(PLANS.map(Step::Welcome));
        for operator in self.honest() {
            steps.extend([Step::VoteForClose(operator), Step::Compute(operator)]);
            steps.extend(PLANS.map(|plan| Step::Finish(operator, plan)));
            if operator < FIRST_LOST {
                steps.extend(
                    [Step::SyncAgreement, Step::MoveShard, Step::Report].map(|it| it(operator)),
                );
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::VoteForClose(it)
            | Step::SyncAgreement(it)
            | Step::MoveShard(it)
            | Step::Compute(it)
                if state.operators[it].is_fenced =>
            {
                return None;
            }
            Step::VoteForClose(it) => next.operators[it].has_voted_for_close = true,
            Step::SyncAgreement(_) | Step::Compute(_) if !self.is_agreed(state) => return None,
            Step::SyncAgreement(it) => next.operators[it].has_synced_agreement = true,
            Step::MoveShard(it) => next.operators[it].has_moved_shard = true,
            Step::Compute(it) => {
                // What a lost disk has synced makes no difference.
                let is_unsynced = it < FIRST_LOST && !state.operators[it].has_synced_agreement;
                if is_unsynced && self.has(Safeguard::SyncsBeforeDelivering) {
                    return None;
                }
                next.operators[it].has_computed = Some(state.has_moved_circuits.into());
            }
            Step::MoveCircuits if self.count(state, |it| !it.is_fenced) < QUORUM => return None,
            Step::MoveCircuits => next.has_moved_circuits = true,
            Step::Report(it) => {
                let me = &mut next.operators[it];
                let finds_round = !me.has_moved_shard || self.has(Safeguard::ReportsEveryFolder);
                me.report
                    .get_or_insert(me.has_synced_agreement && finds_round);
                me.is_fenced |= self.has(Safeguard::FencesBeforeReporting);
            }
            Step::Finish(it, plan) => {
                let me = &mut next.operators[it];
                let has_joined = self.has(Safeguard::JoinsOnce) && !me.joined.is_empty();
                if has_joined || !self.is_planned(state, plan) {
                    return None;
                }
                me.joined.insert(plan);
                me.is_fenced |= it < FIRST_LOST;
            }
            Step::Repost if self.has(Safeguard::LostIsNotUnsold) => return None,
            Step::Repost => next.has_reposted |= self.publishes(state, Cluster::Cutting),
            Step::Welcome(cluster) => {
                let serves = |it: &Operator| match cluster {
                    Cluster::Old => !it.is_fenced,
                    _ => it.joined.contains(&cluster),
                };
                let has_left = state.bidder.iter().any(|it| *it != Cluster::Old);
                let is_refused =
                    cluster == Cluster::Old && has_left && self.has(Safeguard::BidderRemembers);
                if is_refused || state.bidder.len() == 2 || self.count(state, serves) < REPORTS_MIN
                {
                    return None;
                }
                next.bidder.push(cluster);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(MASKS, |model, state| {
                let mut covered = BTreeMap::new();
                let mut uses = model.uses(state).into_iter();
                uses.all(|(mask, value)| *covered.entry(mask).or_insert(value) == value)
            }),
            Property::<Self>::always(ONE_RESULT, |model, state| {
                let both = [Cluster::Old, Cluster::Keeping];
                !both.iter().all(|it| model.publishes(state, *it))
                    || model.inputs(state, Cluster::Keeping) == Cluster::Old
            }),
            Property::<Self>::always(ONE_SUCCESSOR, |model, state| {
                PLANS
                    .iter()
                    .filter(|it| model.publishes(state, **it))
                    .count()
                    <= 1
            }),
            Property::<Self>::always(STAGE_STANDS, |model, state| {
                !(model.has_earlier_stage && model.publishes(state, Cluster::Voiding))
            }),
            Property::<Self>::always(ONE_AWARD, |model, state| {
                !(state.has_reposted && model.publishes(state, Cluster::Old))
            }),
            Property::<Self>::always(RESULTS_KEPT, |model, state| {
                let both = [Cluster::Old, Cluster::Voiding];
                model.has_cheater || !both.iter().all(|it| model.publishes(state, *it))
            }),
            Property::<Self>::always(
                NO_RETURN,
                |_, state| !matches!(state.bidder[..], [first, Cluster::Old] if first != Cluster::Old),
            ),
            Property::<Self>::sometimes("an agreed round is finished", |model, state| {
                model.publishes(state, Cluster::Keeping) && !model.publishes(state, Cluster::Old)
            }),
            Property::<Self>::sometimes("an open round is run again or cut", |model, state| {
                model.publishes(state, Cluster::Voiding) || model.publishes(state, Cluster::Cutting)
            }),
        ]
    }
}

const MASKS: &str = "no mask covers two values";
const ONE_RESULT: &str = "a round that is not declared void has one result";
const ONE_SUCCESSOR: &str = "only one successor runs";
const RESULTS_KEPT: &str = "honest survivors keep every result";
const STAGE_STANDS: &str = "a published stage does not run again";
const ONE_AWARD: &str = "no load with an award that stands runs again";
const NO_RETURN: &str = "a bidder never returns to the predecessor";

#[test]
fn a_disaster_reuses_no_mask_and_declares_what_it_loses() {
    for (has_cheater, has_earlier_stage) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let model = Disaster {
            has_cheater,
            has_earlier_stage,
            without: None,
        };
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, has_cheater, broken) in [
        (Safeguard::SyncsBeforeDelivering, false, RESULTS_KEPT),
        (Safeguard::ReportsEveryFolder, false, RESULTS_KEPT),
        (Safeguard::FencesBeforeReporting, false, RESULTS_KEPT),
        (Safeguard::TakesEnoughReports, false, RESULTS_KEPT),
        (Safeguard::VoidsWhatIsNotAgreed, true, ONE_RESULT),
        (Safeguard::VoidsWhatIsNotAgreed, false, MASKS),
        (Safeguard::JoinsOnce, true, ONE_SUCCESSOR),
        (Safeguard::MakesNewSeeds, false, MASKS),
        (Safeguard::RenewsEarlyOutputKeys, false, MASKS),
        (Safeguard::SkipsSerials, true, MASKS),
        (Safeguard::BidderRemembers, false, NO_RETURN),
        (Safeguard::CutsAfterAStage, false, STAGE_STANDS),
        (Safeguard::LostIsNotUnsold, true, ONE_AWARD),
    ] {
        let model = Disaster {
            has_cheater,
            has_earlier_stage: [STAGE_STANDS, ONE_AWARD].contains(&broken),
            without: Some(safeguard),
        };
        let until_broken = HasDiscoveries::AnyOf([broken].into());
        let checker = model.checker().finish_when(until_broken).spawn_bfs().join();
        checker.assert_any_discovery(broken);
    }
}
