//! Whom the fetcher asks, and when, in virtual time.

use bulkhead_host::{Answers, Fetch, Fetcher, Host, Overlap};
use bulkhead_primitives::{Instant, OperatorId};
use bulkhead_simulator::Simulation;
use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};

const HEDGED: Overlap = Overlap::HedgedAfter(Duration::from_secs(10));
const PAUSE: Duration = Duration::from_secs(100);

/// What an operator does when it is asked. Times are in seconds.
#[derive(Clone, Copy)]
enum Source {
    Answers { after: u64 },
    Fails { after: u64 },
    AnswersInLap(u32),
    Stalls,
}

/// The second, the lap and the operator of an attempt.
type Start = (u64, u32, u8);

/// Asks its sources in order. The data is the number of the operator that gave it.
struct Script {
    host: Host,
    began: Instant,
    overlap: Overlap,
    sources: Vec<Source>,
    /// How long it takes to choose each source but the first.
    choosing: Duration,
    starts: Mutex<Vec<Start>>,
}

impl Script {
    fn new(host: Host, overlap: Overlap, sources: &[Source]) -> Self {
        Self {
            began: host.now(),
            host,
            overlap,
            sources: sources.to_vec(),
            choosing: Duration::ZERO,
            starts: Mutex::default(),
        }
    }

    fn second(&self) -> u64 {
        self.host.now().since(self.began).as_secs()
    }
}

impl Fetch for Script {
    type Data = u8;
    type Offer = Source;

    fn overlap(&self) -> Overlap {
        self.overlap
    }

    fn pause(&self) -> Duration {
        PAUSE
    }

    async fn choose(&self, _: u32, asked: &BTreeSet<OperatorId>) -> Option<(OperatorId, Source)> {
        if !asked.is_empty() {
            self.host.sleep(self.choosing).await;
        }
        let mut sources = (0..).map(OperatorId).zip(self.sources.iter().copied());
        sources.find(|(operator, _)| !asked.contains(operator))
    }

    async fn attempt(&self, lap: u32, operator: OperatorId, source: Source) -> Option<u8> {
        self.starts.lock().push((self.second(), lap, operator.0));
        let (seconds, outcome) = match source {
            Source::Answers { after } => (after, Some(operator.0)),
            Source::Fails { after } => (after, None),
            Source::AnswersInLap(ready) if lap >= ready => (0, Some(operator.0)),
            Source::AnswersInLap(_) => (0, None),
            Source::Stalls => return std::future::pending().await,
        };
        self.host.sleep(Duration::from_secs(seconds)).await;
        outcome
    }
}

/// Who gave the data, in which second, and every attempt that was started.
fn fetch(overlap: Overlap, sources: &[Source]) -> (u8, u64, Vec<Start>) {
    Simulation::new(0).run(async |world| {
        let host = world.host();
        let script = Script::new(host.clone(), overlap, sources);
        let sender = Fetcher::new(&host, &script).run().await;
        (sender, script.second(), script.starts.into_inner())
    })
}

#[test]
fn a_prompt_source_is_the_only_one_asked() {
    for overlap in [Overlap::OneAtATime, HEDGED] {
        let sources = [Source::Answers { after: 9 }; 3];
        assert_eq!(fetch(overlap, &sources), (0, 9, vec![(0, 1, 0)]));
    }
}

#[test]
fn a_failure_brings_in_the_next_source_at_once() {
    for overlap in [Overlap::OneAtATime, HEDGED] {
        let sources = [Source::Fails { after: 2 }, Source::Answers { after: 1 }];
        assert_eq!(fetch(overlap, &sources), (1, 3, vec![(0, 1, 0), (2, 1, 1)]));
    }
}

#[test]
fn one_at_a_time_never_overlaps() {
    let sources = [Source::Fails { after: 500 }, Source::Answers { after: 1 }];
    let starts = vec![(0, 1, 0), (500, 1, 1)];
    assert_eq!(fetch(Overlap::OneAtATime, &sources), (1, 501, starts));
}

#[test]
fn each_silent_source_costs_one_hedge() {
    let sources = [Source::Stalls, Source::Stalls, Source::Answers { after: 1 }];
    let starts = vec![(0, 1, 0), (10, 1, 1), (20, 1, 2)];
    assert_eq!(fetch(HEDGED, &sources), (2, 21, starts));
}

#[test]
fn a_slow_source_can_win_during_a_later_attempt_a_pause_or_a_later_lap() {
    for after in [15, 50, 500] {
        let sources = [Source::Answers { after }, Source::Stalls];
        let starts = vec![(0, 1, 0), (10, 1, 1)];
        assert_eq!(fetch(HEDGED, &sources), (0, after, starts));
    }
}

#[test]
fn a_slow_source_can_win_while_the_next_is_being_chosen() {
    Simulation::new(0).run(async |world| {
        let host = world.host();
        let sources = [Source::Answers { after: 15 }, Source::Stalls];
        let mut script = Script::new(host.clone(), HEDGED, &sources);
        script.choosing = Duration::from_secs(60);
        assert_eq!(Fetcher::new(&host, &script).run().await, 0);
        assert_eq!(script.second(), 15);
    });
}

#[test]
fn a_silent_source_is_asked_once_and_does_not_hold_up_the_others_next_turn() {
    let sources = [Source::Stalls, Source::AnswersInLap(3)];
    let starts = vec![(0, 1, 0), (10, 1, 1), (110, 2, 1), (210, 3, 1)];
    assert_eq!(fetch(HEDGED, &sources), (1, 210, starts));
}

#[test]
fn a_failure_does_not_shorten_the_pause() {
    let sources = [Source::AnswersInLap(2), Source::Fails { after: 30 }];
    let starts = vec![(0, 1, 0), (0, 1, 1), (110, 2, 0)];
    assert_eq!(fetch(HEDGED, &sources), (0, 110, starts));
}

#[test]
fn a_single_lap_has_the_given_number_and_ends_when_all_have_failed() {
    Simulation::new(0).run(async |world| {
        let host = world.host();
        let sources = [Source::Fails { after: 1 }, Source::AnswersInLap(5)];
        let script = Script::new(host.clone(), Overlap::OneAtATime, &sources);
        assert_eq!(Fetcher::new(&host, &script).run_lap(4).await, None);
        assert_eq!(*script.starts.lock(), [(0, 4, 0), (1, 4, 1)]);
        assert_eq!(Fetcher::new(&host, &script).run_lap(5).await, Some(1));
    });
}

#[test]
fn all_at_once_takes_the_quickest_and_its_lap_ends_with_the_last_failure() {
    let sources = [
        Source::Stalls,
        Source::Answers { after: 5 },
        Source::Answers { after: 2 },
    ];
    let starts = vec![(0, 1, 0), (0, 1, 1), (0, 1, 2)];
    assert_eq!(fetch(Overlap::AllAtOnce, &sources), (2, 2, starts));

    let sources = [Source::Fails { after: 30 }, Source::AnswersInLap(2)];
    let starts = vec![(0, 1, 0), (0, 1, 1), (130, 2, 0), (130, 2, 1)];
    assert_eq!(fetch(Overlap::AllAtOnce, &sources), (1, 130, starts));
}

#[test]
fn a_fetch_is_given_up_only_at_the_end_of_a_lap_and_without_hope() {
    Simulation::new(0).run(async |world| {
        let host = world.host();
        let script = Script::new(
            host.clone(),
            Overlap::AllAtOnce,
            &[Source::Fails { after: 30 }],
        );
        let fetching = Fetcher::new(&host, &script).run_until(|| script.second() > 140);
        assert_eq!(fetching.await, None);
        assert_eq!(script.second(), 160);
    });
}

#[test]
fn only_an_awaited_peers_latest_answer_is_kept() {
    Simulation::new(0).run(async |world| {
        let answers = Answers::default();
        let [asked, other] = [0, 1].map(OperatorId);
        answers.hear(asked, "unasked");
        let awaited = answers.expect(asked);
        answers.hear(other, "another's");
        assert_eq!(world.host().timeout(PAUSE, awaited.next()).await, None);
        assert!(answers.awaits(asked) && !answers.awaits(other));
        answers.hear(asked, "stale");
        answers.hear(asked, "latest");
        assert_eq!(awaited.next().await, "latest");
        answers.hear(asked, "late");
        let fitting = awaited.next_if(|it| *it != "late");
        assert_eq!(world.host().timeout(PAUSE, fitting).await, None);
        drop(awaited);
        assert!(!answers.awaits(asked));
    });
}
