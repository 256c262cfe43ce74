//! Rules G5 to G9: one window among four operators, of whom two seem to have lost their disks.
//!
//! Those two machines are only cut off, so they run on for ever, while their administrators sign and join on
//! new disks. One of them may come back in time to report. One survivor may cheat: it takes part in every
//! branch, and hides whatever it likes. Any plan that some reports give may be put before anybody at any time.
//!
//! A bid is saved already. Its withdrawal is on its way, and so is the block that agrees the window. Four
//! operators bear two faults here, as seven bear four. `open_rounds.rs` shows that no plan bears one more.

use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::{BTreeMap, BTreeSet};

const OPERATORS: usize = 4;
const QUORUM: usize = 3;
const REPORTS_MIN: usize = 2;
const CHEATER: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    FencesBeforeReporting,
    TakesEnoughReports,
    ExtendsWhatIsNotarized,
    JoinsOnce,
    AwaitsEverySurvivor,
    NamesPadsByBranch,
    RenamesWhatIsNotFinal,
    NamesGatesByResumption,
}

struct Disaster {
    /// The operators before this one can report.
    first_lost: usize,
    has_cheater: bool,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Plan {
    /// The operators before this one are its survivors.
    survivors: usize,
    agreement: Agreement,
}

/// What a report or a plan has of a block that agrees the window. A plan takes the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Agreement {
    None,
    /// An earlier block, which was notarized and then left behind. Its set differs by a sheet that was not saved.
    PassedOver,
    Notarized,
    Final,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Operator {
    has_withdrawal: bool,
    has_notarized: bool,
    /// Its disk has the block and the notarization.
    has_finalized: bool,
    has_delivered: bool,
    report: Option<Agreement>,
    is_fenced: bool,
    joined: BTreeSet<Plan>,
    /// Whether its book has the withdrawal, once its worker has recovered.
    recovered: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    operators: [Operator; OPERATORS],
    /// Whether the notarized block's agreed set has the withdrawal.
    notarized: Option<bool>,
    /// The same for the block that agrees the window after a resumption.
    agreed_anew: BTreeMap<Plan, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    GiveReceipt(usize),
    Notarize(usize),
    Finalize(usize),
    Deliver(usize),
    Report(usize),
    /// Those who have no disk and the cheater sign anything, so signatures are left out.
    Finish(usize, Plan),
    Recover(usize),
    /// By the seals of all operators but one.
    AgreeAnew(Plan, usize),
}

#[derive(Clone, Copy, PartialEq)]
struct Inputs {
    has_withdrawal: bool,
    is_passed_over: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Mask {
    /// On an output, a carry or a random value.
    Pad(Option<Plan>),
    Gate(Option<Plan>),
}

impl Disaster {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn cheats(&self, operator: usize) -> bool {
        self.has_cheater && operator == CHEATER
    }

    fn honest(&self) -> impl Iterator<Item = usize> {
        (0..OPERATORS).filter(|it| !self.cheats(*it))
    }

    /// The cheater is always among them.
    fn has_quorum(&self, state: &State, holds: impl Fn(&Operator) -> bool) -> bool {
        let counts = |it: &usize| self.cheats(*it) || holds(&state.operators[*it]);
        (0..OPERATORS).filter(counts).count() >= QUORUM
    }

    fn plans(&self) -> Vec<Plan> {
        let least = match self.has(Safeguard::TakesEnoughReports) {
            true => REPORTS_MIN,
            false => 1,
        };
        let agreements = [
            Agreement::None,
            Agreement::PassedOver,
            Agreement::Notarized,
            Agreement::Final,
        ];
        let all = |survivors| {
            agreements.map(|agreement| Plan {
                survivors,
                agreement,
            })
        };
        (least..=self.first_lost).flat_map(all).collect()
    }

    fn is_planned(&self, state: &State, plan: Plan) -> bool {
        let honest = self.honest().filter(|it| *it < plan.survivors);
        let reports: Option<Vec<_>> = honest.map(|it| state.operators[it].report).collect();
        let Some(reports) = reports else {
            return false;
        };
        let shown = reports.into_iter().max().unwrap_or(Agreement::None);
        let cheater_can_show = match plan.agreement {
            _ if !self.has_cheater => false,
            Agreement::Final => self.has_quorum(state, |it| it.has_finalized),
            _ => state.notarized.is_some(),
        };
        plan.agreement == shown || (plan.agreement > shown && cheater_can_show)
    }

    /// Whether the plan's administrators were right to count on it.
    fn is_within_the_bound(&self, plan: Plan) -> bool {
        let cheaters = usize::from(self.has_cheater);
        plan.survivors >= REPORTS_MIN + cheaters || !self.has(Safeguard::TakesEnoughReports)
    }

    fn running(&self, state: &State) -> Vec<Plan> {
        let mut plans = self.plans();
        plans.retain(|plan| self.has_quorum(state, |it| it.joined.contains(plan)));
        plans
    }

    /// Whether the withdrawal counts where the lost machines have computed the window, if they have.
    fn old_result(&self, state: &State) -> Option<bool> {
        let is_delivered = state.operators.iter().any(|it| it.has_delivered);
        state.notarized.filter(|_| is_delivered)
    }

    /// The same after each resumption that has computed it.
    fn new_results(&self, state: &State) -> Vec<(Plan, bool)> {
        let result = |plan: Plan| match plan.agreement {
            Agreement::None => Some((plan, *state.agreed_anew.get(&plan)?)),
            _ => Some((plan, state.notarized?)),
        };
        self.running(state).into_iter().filter_map(result).collect()
    }

    fn owed_results(&self, state: &State) -> impl Iterator<Item = (Plan, bool)> {
        let results = self.new_results(state).into_iter();
        results.filter(|(plan, _)| self.is_within_the_bound(*plan))
    }

    fn is_withdrawal_saved(&self, state: &State) -> bool {
        self.has_quorum(state, |it| it.has_withdrawal)
    }

    fn keeps_pads(&self, plan: Plan) -> bool {
        match self.has(Safeguard::RenamesWhatIsNotFinal) {
            true => plan.agreement == Agreement::Final,
            false => plan.agreement != Agreement::None,
        }
    }

    /// Each mask that has been used, with the inputs and the circuits under it. Each branch may have moved
    /// to circuits of its own.
    fn uses(&self, state: &State) -> Vec<(Mask, (Inputs, Option<Plan>))> {
        let mut uses = Vec::new();
        if let Some(has_withdrawal) = self.old_result(state) {
            let inputs = Inputs {
                has_withdrawal,
                is_passed_over: false,
            };
            uses.push((Mask::Pad(None), (inputs, None)));
            uses.push((Mask::Gate(None), (inputs, None)));
        }
        for (plan, has_withdrawal) in self.new_results(state) {
            let inputs = Inputs {
                has_withdrawal,
                is_passed_over: plan.agreement == Agreement::PassedOver,
            };
            let named_by = |safeguard| Some(plan).filter(|_| self.has(safeguard));
            let branch = named_by(Safeguard::NamesPadsByBranch).filter(|it| !self.keeps_pads(*it));
            uses.push((Mask::Pad(branch), (inputs, None)));
            let resumption = named_by(Safeguard::NamesGatesByResumption);
            uses.push((Mask::Gate(resumption), (inputs, Some(plan))));
        }
        uses
    }

    fn recover(&self, state: &State, me: usize) -> Option<bool> {
        let plan = *state.operators[me].joined.first()?;
        let mut heard = Vec::from_iter(0..plan.survivors);
        if !self.has(Safeguard::AwaitsEverySurvivor) {
            heard.drain(..plan.survivors.saturating_sub(REPORTS_MIN));
        }
        heard.retain(|it| !self.cheats(*it));
        let mut books = heard.iter().map(|it| &state.operators[*it]);
        if !books.clone().all(|it| it.joined.contains(&plan)) {
            return None;
        }
        let has_own = me < plan.survivors && state.operators[me].has_withdrawal;
        Some(has_own || books.any(|it| it.has_withdrawal))
    }

    fn agree_anew(&self, state: &State, plan: Plan, left_out: usize) -> Option<bool> {
        let mut has_withdrawal = false;
        for sealer in self.honest().filter(|it| *it != left_out) {
            let sealer = &state.operators[sealer];
            has_withdrawal |= sealer.recovered.filter(|_| sealer.joined.contains(&plan))?;
        }
        Some(has_withdrawal)
    }
}

impl Model for Disaster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for me in self.honest() {
            if !state.operators[me].is_fenced {
                let old = [
                    Step::GiveReceipt,
                    Step::Notarize,
                    Step::Finalize,
                    Step::Deliver,
                ];
                steps.extend(old.map(|it| it(me)));
            }
            if me < self.first_lost {
                steps.push(Step::Report(me));
            }
            steps.extend(self.plans().into_iter().map(|it| Step::Finish(me, it)));
            steps.push(Step::Recover(me));
        }
        for plan in self.running(state) {
            if plan.agreement == Agreement::None && !state.agreed_anew.contains_key(&plan) {
                steps.extend((0..OPERATORS).map(|it| Step::AgreeAnew(plan, it)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            // Its seal is in the block.
            Step::GiveReceipt(it) if state.operators[it].has_notarized => return None,
            Step::GiveReceipt(it) => next.operators[it].has_withdrawal = true,
            Step::Notarize(it) => {
                next.operators[it].has_notarized = true;
                if self.has_quorum(&next, |it| it.has_notarized) {
                    let is_sealed = |it: &Operator| it.has_notarized && it.has_withdrawal;
                    let has_withdrawal = next.operators.iter().any(is_sealed);
                    next.notarized.get_or_insert(has_withdrawal);
                }
            }
            Step::Finalize(it) => next.operators[it].has_finalized = state.notarized.is_some(),
            Step::Deliver(it) => {
                next.operators[it].has_delivered = self.has_quorum(state, |it| it.has_finalized);
            }
            Step::Report(it) => {
                let me = &mut next.operators[it];
                let shows_notarized = self.has(Safeguard::ExtendsWhatIsNotarized);
                let shows = match (me.has_delivered, me.has_finalized && shows_notarized) {
                    (true, _) => Agreement::Final,
                    (false, true) => Agreement::Notarized,
                    (false, false) => Agreement::None,
                };
                me.report.get_or_insert(shows);
                me.is_fenced |= self.has(Safeguard::FencesBeforeReporting);
            }
            Step::Finish(it, plan) => {
                let me = &mut next.operators[it];
                let has_joined = self.has(Safeguard::JoinsOnce) && !me.joined.is_empty();
                if has_joined || !self.is_planned(state, plan) {
                    return None;
                }
                me.joined.insert(plan);
                me.is_fenced |= it < plan.survivors;
            }
            Step::Recover(it) if state.operators[it].recovered.is_some() => return None,
            Step::Recover(it) => next.operators[it].recovered = Some(self.recover(state, it)?),
            Step::AgreeAnew(plan, left_out) => {
                let has_withdrawal = self.agree_anew(state, plan, left_out)?;
                next.agreed_anew.insert(plan, has_withdrawal);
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
                let mut owed = model.owed_results(state);
                model.old_result(state).is_none()
                    || owed.all(|(plan, _)| plan.agreement >= Agreement::Notarized)
            }),
            Property::<Self>::always(ONE_HEAD, |model, state| {
                let is_certified = model.has_quorum(state, |it| it.has_delivered);
                let mut owed = model.owed_results(state);
                !is_certified || owed.all(|(plan, _)| model.keeps_pads(plan))
            }),
            Property::<Self>::always(SAVED_COUNTS, |model, state| {
                let mut owed = model.owed_results(state);
                !model.is_withdrawal_saved(state) || owed.all(|(_, counts)| counts)
            }),
            Property::<Self>::always(ONE_BRANCH, |model, state| model.running(state).len() <= 1),
            Property::<Self>::sometimes("an agreed window is finished", |model, state| {
                let mut results = model.new_results(state).into_iter();
                model.old_result(state).is_none()
                    && results.any(|(plan, _)| plan.agreement != Agreement::None)
            }),
            Property::<Self>::sometimes("an open window is agreed anew", |_, state| {
                state.agreed_anew.values().any(|counts| *counts)
            }),
        ]
    }
}

const MASKS: &str = "no mask covers two values, however many faults there are";
const ONE_RESULT: &str = "a window has one agreed set";
const ONE_HEAD: &str = "a window that may have a certified head keeps its pads";
const SAVED_COUNTS: &str = "a saved sheet counts";
const ONE_BRANCH: &str = "only one plan runs";

#[test]
fn a_resumption_keeps_all_that_was_saved_and_reuses_no_mask() {
    for (first_lost, has_cheater) in [(2, false), (3, false), (2, true), (3, true)] {
        let model = Disaster {
            first_lost,
            has_cheater,
            without: None,
        };
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, first_lost, has_cheater, broken) in [
        (Safeguard::FencesBeforeReporting, 2, false, ONE_RESULT),
        (Safeguard::TakesEnoughReports, 2, false, SAVED_COUNTS),
        (Safeguard::ExtendsWhatIsNotarized, 2, false, ONE_RESULT),
        (Safeguard::JoinsOnce, 3, true, ONE_BRANCH),
        (Safeguard::AwaitsEverySurvivor, 3, true, SAVED_COUNTS),
        (Safeguard::NamesPadsByBranch, 2, true, MASKS),
        (Safeguard::RenamesWhatIsNotFinal, 2, true, MASKS),
        (Safeguard::NamesGatesByResumption, 2, false, MASKS),
    ] {
        let model = Disaster {
            first_lost,
            has_cheater,
            without: Some(safeguard),
        };
        let until_broken = HasDiscoveries::AnyOf([broken].into());
        let checker = model.checker().finish_when(until_broken).spawn_bfs().join();
        checker.assert_any_discovery(broken);
    }
}
