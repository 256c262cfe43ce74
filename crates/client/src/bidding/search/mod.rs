//! An exhaustive search of the real machine: processes of one party on two folders, which crash.
//!
//! They all amend one load. The search tries every order of their calls, syncs and exchanges, within a
//! [`Budget`], and checks [`World::check`] in every state. The planted bugs `search-*` take the mends of old
//! bugs out, and it must find each.
//!
//! An exchange reaches a whole quorum at once, and workers never restart. The simulated tests cover the rest.

mod process;
mod workers;

use super::{
    Call, CallId, Content, Effect, JobId, JournalRecord, PostDraft, Submission, WindowKeys,
};
use crate::{
    observer::Event,
    sheet::{Fate, SheetWithValues},
};
use bulkhead_primitives::{Digest, Window, golden};
use bulkhead_protocol::{sheet::SheetId, versions::RANGE};
use process::Process;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};
use workers::Workers;

const WINDOW: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};

/// How often each thing may still happen.
#[derive(Default, Clone, Copy, serde::Serialize)]
struct Budget {
    posts: u8,
    /// Posts that say when they began, and so need outrank only what was signed by then.
    requests: u8,
    crashes: u8,
    /// Crashes that lose the folder too.
    wipes: u8,
    /// Exchanges whose answers come at any later time.
    delays: u8,
    /// Waits that are long enough for an appeal, and for signing unread.
    timeouts: u8,
    catch_ups: u8,
    /// Otherwise a process misses the news of every other's grant.
    overhearings: u8,
}

#[derive(Debug, Clone, Copy)]
enum Action {
    Post,
    Request,
    CatchUp,
    Sync,
    /// The oldest sheets that have left reach a quorum, and its answers come back.
    Submit,
    Serve(JobId),
    ServeSlowly(JobId),
    DeliverSlowAnswers,
    Overhear,
    Timeout,
    Crash,
    Wipe,
}

/// What the search knows of a sheet.
#[derive(Default, Clone, serde::Serialize)]
struct History {
    signed_after: BTreeSet<SheetId>,
    /// Set once it has left its process. A cheater may then hide it, and bring it out at the close.
    version: Option<u64>,
    fate: Option<Fate>,
}

#[derive(Clone)]
struct World {
    budget: Budget,
    workers: Arc<Workers>,
    /// The live one on each folder.
    processes: Vec<Arc<Process>>,
    sheets: BTreeMap<SheetId, History>,
    /// By folder and call, what had been signed when each waiting request began.
    requests: BTreeMap<(usize, CallId), BTreeSet<SheetId>>,
    /// Whether the party has had only one folder.
    is_alone: bool,
}

impl World {
    fn new(folders: usize, budget: Budget) -> Self {
        let workers = Workers::new();
        let me = Arc::new(workers.identity());
        let start = |folder| {
            Arc::new(Process::start(
                me.clone(),
                Digest::of("folder", &folder),
                Vec::new(),
            ))
        };
        Self {
            budget,
            processes: (0..folders).map(start).collect(),
            workers: Arc::new(workers),
            sheets: BTreeMap::new(),
            requests: BTreeMap::new(),
            is_alone: folders == 1,
        }
    }

    /// What will happen sooner or later, unless the process crashes.
    fn due_actions(&self, folder: usize) -> Vec<Action> {
        let process = &self.processes[folder];
        let mut actions: Vec<_> = process
            .unserved_jobs()
            .map(|job| Action::Serve(job.id))
            .collect();
        actions.extend(process.syncs.front().map(|_| Action::Sync));
        actions.extend(process.submissions.front().map(|_| Action::Submit));
        actions.extend(
            process
                .slow_answers
                .as_ref()
                .map(|_| Action::DeliverSlowAnswers),
        );
        actions
    }

    /// Each with the budget that it leaves.
    fn actions(&self, folder: usize) -> Vec<(Action, Budget)> {
        let process = &self.processes[folder];
        let mut actions: Vec<_> = self
            .due_actions(folder)
            .into_iter()
            .map(|it| (it, self.budget))
            .collect();
        let mut allow = |action, count: fn(&mut Budget) -> &mut u8| {
            let mut budget = self.budget;
            if *count(&mut budget) > 0 {
                *count(&mut budget) -= 1;
                actions.push((action, budget));
            }
        };
        allow(Action::Post, |it| &mut it.posts);
        allow(Action::Request, |it| &mut it.requests);
        allow(Action::CatchUp, |it| &mut it.catch_ups);
        if process.has_acted {
            allow(Action::Overhear, |it| &mut it.overhearings);
            allow(Action::Crash, |it| &mut it.crashes);
            allow(Action::Wipe, |it| &mut it.wipes);
        }
        if process.bidding.jobs().next().is_some() {
            allow(Action::Timeout, |it| &mut it.timeouts);
        }
        if process.slow_answers.is_none() {
            for job in process.unserved_jobs() {
                allow(Action::ServeSlowly(job.id), |it| &mut it.delays);
            }
        }
        actions
    }

    fn act(&mut self, folder: usize, action: Action) -> Result<(), &'static str> {
        let process = Arc::make_mut(&mut self.processes[folder]);
        match action {
            Action::Post => process.call("post", post(None)),
            Action::Request => {
                let call = process.calls + 1;
                let signed = self.sheets.keys().copied().collect();
                self.requests.insert((folder, call), signed);
                process.call("request", post(Some(call)));
            }
            Action::CatchUp => process.call("catch up", Call::TakeBack(WINDOW, BTreeSet::new())),
            Action::Sync => process.sync(),
            Action::Submit => {
                let (sheets, questions) = process.submissions.pop_front().unwrap();
                process.hear(Arc::make_mut(&mut self.workers).take(folder, &sheets, &questions));
            }
            Action::Serve(job) | Action::ServeSlowly(job) => {
                let answers =
                    Arc::make_mut(&mut self.workers).serve(folder, &process.take_job(job));
                match action {
                    Action::Serve(_) => process.hear(answers),
                    _ => process.slow_answers = Some(answers),
                }
            }
            Action::DeliverSlowAnswers => {
                let answers = process.slow_answers.take().unwrap();
                process.hear(answers);
            }
            Action::Overhear => process.hear(Arc::make_mut(&mut self.workers).last_grant()),
            Action::Timeout => process.wait(),
            Action::Crash => *process = process.successor(process.durable_records().to_vec()),
            Action::Wipe => {
                self.is_alone = false;
                *process = process.successor(Vec::new());
            }
        }
        if matches!(action, Action::Crash | Action::Wipe) {
            self.requests.retain(|(of, _), _| *of != folder);
        }
        for effect in mem::take(&mut process.seen) {
            self.note(folder, &effect)?;
        }
        Ok(())
    }

    fn note(&mut self, folder: usize, effect: &Effect) -> Result<(), &'static str> {
        match effect {
            Effect::Return(call, Ok(outcome)) => {
                for id in outcome.orders_by_sheet.keys() {
                    let before_request = self.requests.remove(&(folder, *call));
                    let signed_after =
                        before_request.unwrap_or_else(|| self.sheets.keys().copied().collect());
                    self.sheets.insert(
                        *id,
                        History {
                            signed_after,
                            ..History::default()
                        },
                    );
                }
            }
            Effect::Return(_, Err(_)) => return Err("a good post is rejected"),
            Effect::Submit { sheets, .. } | Effect::Resend(_, sheets) => {
                for sheet in sheets {
                    self.note_departure(folder, sheet)?;
                }
            }
            // A process that has only taken a sheet back promises nothing of its rank.
            Effect::Report(Event::Settled { sheet, fate }) if sheet.origin.range().is_some() => {
                self.sheets.get_mut(&sheet.id).unwrap().fate = Some(*fate);
            }
            _ => {}
        }
        Ok(())
    }

    fn note_departure(
        &mut self,
        folder: usize,
        sheet: &SheetWithValues,
    ) -> Result<(), &'static str> {
        let mut records = self.processes[folder].durable_records().iter();
        if !records.any(|record| matches!(record, JournalRecord::Sheet(it) if it.id == sheet.id)) {
            return Err("a sheet has left before it was durable");
        }
        let version = sheet.versions().map(|(_, version)| version).max();
        // No caller gives a version here, so there is none to jump over.
        if sheet
            .origin
            .range()
            .is_some_and(|range| version > Some(range.floor + RANGE))
        {
            return Err("a version lies beyond its range");
        }
        self.sheets.get_mut(&sheet.id).unwrap().version = version;
        Ok(())
    }

    fn check(&self) -> Result<(), &'static str> {
        for sheet in self.sheets.values().filter(|it| it.version.is_some()) {
            let alike = self
                .sheets
                .values()
                .filter(|it| it.version == sheet.version);
            if alike.count() > 1 {
                return Err("two sheets have one version");
            }
            for earlier in sheet.signed_after.iter().map(|id| &self.sheets[id]) {
                if sheet.fate == Some(Fate::Saved) && earlier.version > sheet.version {
                    return Err("a saved sheet is outranked by an earlier one");
                }
            }
            if self.is_alone && sheet.fate == Some(Fate::Contested) {
                return Err("a sheet is contested by its own folder");
            }
        }
        for (folder, process) in self.processes.iter().enumerate() {
            if process.is_waiting() && self.due_actions(folder).is_empty() {
                return Err("a call or a sheet waits for nothing that will come");
            }
        }
        Ok(())
    }

    /// A process's state follows from all that has happened to it.
    fn fingerprint(&self) -> Digest {
        let processes: Vec<_> = self
            .processes
            .iter()
            .map(|it| (it.history, &it.slow_answers))
            .collect();
        Digest::of(
            "state",
            &(
                self.budget,
                self.workers.fingerprint(),
                processes,
                &self.sheets,
                &self.requests,
            ),
        )
    }
}

static RULE: std::sync::LazyLock<Arc<crate::rule_versions::Rule>> =
    std::sync::LazyLock::new(|| {
        let ledger = bulkhead_protocol::fixtures::ledger(1);
        crate::rule_versions::Rule::new(ledger.deployments()[0].program.clone())
    });

fn post(first_call: Option<CallId>) -> Call {
    let post = PostDraft {
        reference: 7.into(),
        version: None,
        offer: None,
        terms: Vec::new(),
    };
    let keys = WindowKeys {
        window: WINDOW,
        epoch: 0,
        // A cancellation has nothing to encrypt.
        pad_keys: Arc::new(vec![golden::sample(); 21].try_into().unwrap()),
    };
    Call::Submit(Arc::new(Submission {
        kept_serials: None,
        mark: None,
        window: WINDOW,
        rule: RULE.clone(),
        ceiling: None,
        strict_quota: None,
        naming: None,
        lasting_name: None,
        basis: None,
        first_call,
        content: Content::Loads(
            keys,
            vec![super::ChangeDraft {
                reference: None,
                post: Some(post),
                bids: Vec::new(),
            }],
        ),
    }))
}

#[derive(Default)]
struct Search {
    visited: BTreeSet<Digest>,
    path: Vec<(usize, Action)>,
    fates: Vec<Fate>,
}

impl Search {
    fn visit(&mut self, world: &World) {
        if !self.visited.insert(world.fingerprint()) {
            return;
        }
        for fate in world.sheets.values().filter_map(|sheet| sheet.fate) {
            if !self.fates.contains(&fate) {
                self.fates.push(fate);
            }
        }
        for folder in 0..world.processes.len() {
            for (action, budget) in world.actions(folder) {
                let mut next = World {
                    budget,
                    ..world.clone()
                };
                self.path.push((folder, action));
                if let Err(fault) = next.act(folder, action).and_then(|()| next.check()) {
                    panic!("{fault}, after {:?}", self.path);
                }
                self.visit(&next);
                self.path.pop();
            }
            // The folders are alike until one has been used.
            if self.path.is_empty() {
                break;
            }
        }
    }
}

/// Gives the fates that some sheet has had.
fn search(folders: usize, budget: Budget) -> Vec<Fate> {
    let mut search = Search::default();
    search.visit(&World::new(folders, budget));
    println!("{} states", search.visited.len());
    search.fates
}

fn search_rivals(budget: Budget) {
    let fates = search(2, budget);
    assert!(fates.contains(&Fate::Saved) && fates.contains(&Fate::Contested));
}

#[test]
fn rivals_that_amend_in_turn() {
    search_rivals(Budget {
        posts: 3,
        ..Budget::default()
    });
}

#[test]
fn rivals_that_reserve_within_their_requests() {
    search_rivals(Budget {
        requests: 3,
        ..Budget::default()
    });
}

#[test]
fn rivals_that_crash_and_lose_their_folders() {
    search_rivals(Budget {
        posts: 2,
        crashes: 1,
        wipes: 1,
        ..Budget::default()
    });
}

#[test]
fn rivals_that_overhear_each_other_appeal_and_sign_unread() {
    search_rivals(Budget {
        posts: 2,
        timeouts: 1,
        overhearings: 1,
        ..Budget::default()
    });
}

#[test]
fn rivals_whose_readings_overtake_their_grants() {
    search_rivals(Budget {
        posts: 2,
        delays: 1,
        catch_ups: 1,
        ..Budget::default()
    });
}

#[test]
fn a_lone_folder_whose_processes_crash() {
    let budget = Budget {
        posts: 2,
        crashes: 2,
        ..Budget::default()
    };
    assert_eq!(search(1, budget), [Fate::Saved]);
}

#[test]
fn requests_of_rivals_that_crash_and_lose_their_folders() {
    search_rivals(Budget {
        requests: 2,
        crashes: 1,
        wipes: 1,
        ..Budget::default()
    });
}

#[test]
fn requests_of_rivals_that_overhear_each_other_appeal_and_sign_unread() {
    search_rivals(Budget {
        requests: 2,
        timeouts: 1,
        overhearings: 1,
        ..Budget::default()
    });
}

#[test]
fn requests_of_rivals_whose_readings_overtake_their_grants() {
    search_rivals(Budget {
        requests: 2,
        delays: 1,
        catch_ups: 1,
        ..Budget::default()
    });
}

#[test]
fn requests_of_a_lone_folder_whose_processes_crash() {
    let budget = Budget {
        requests: 2,
        crashes: 2,
        ..Budget::default()
    };
    assert_eq!(search(1, budget), [Fate::Saved]);
}
