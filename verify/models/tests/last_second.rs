//! Whether a close stands, when workers stand still or are cut off in its last seconds: rules O1 to O3 of
//! `docs/protocol/inputs.md`.
//!
//! There are three honest workers and a cheater, and time goes in tenths of a second. Each honest worker has one
//! fault at most. A paused one notes no arrival, and a request after the close then makes its unread sheets late.
//! A cut holds frames back until TCP sends them again. The cheater takes no sheet, says that it is able, and denies
//! every outage. So one honest worker that closes is enough for a close to stand: with the cheater it refutes the others.
//!
//! Lag, distance and wrong clocks are left out, and the lab searches those. `tails` shows what becomes of a sheet that
//! was timed, and `one_close` how a move is agreed.

const HONEST: usize = 3;
/// With the cheater they are a quorum.
const HONEST_OF_QUORUM: usize = 2;

/// In tenths of a second from the close.
type Time = i32;
const FIRST: Time = -40;
const LAST: Time = 60;
const LAST_SECOND: Time = 10;
const LAST_MOMENT: Time = 2;
const SUSPECTED_AFTER: Time = 7;
const OUTAGE_AFTER: Time = 20;
const FIRST_RESEND: Time = 2;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    AShortSilenceCounts,
    ACutHasAnAftermath,
    TheCloseWaitsForHeartbeats,
    NobodyInDoubtDeniesAnOutage,
    AnOldDenialClosesNothing,
    AWorkerTellsOfItsOwnPause,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    None,
    Pause(Time, Time),
    Cut(Time, Time),
}

impl Fault {
    fn runs_at(self, time: Time) -> bool {
        !matches!(self, Self::Pause(start, end) if (start..end).contains(&time))
    }

    fn cuts_at(self, time: Time) -> bool {
        matches!(self, Self::Cut(start, end) if (start..end).contains(&time))
    }

    fn length(self) -> Time {
        match self {
            Self::None => 0,
            Self::Pause(start, end) | Self::Cut(start, end) => end - start,
        }
    }

    /// Whether the worker knows that a sheet which left then came before the close.
    fn times(self, sent: Time) -> bool {
        (arrival(sent, &[self])..0).any(|time| time >= -LAST_SECOND && self.runs_at(time))
    }
}

/// Of a frame between ends that have these faults.
fn arrival(sent: Time, ends: &[Fault]) -> Time {
    let mut attempt = sent;
    let mut pause = FIRST_RESEND;
    while ends.iter().any(|it| it.cuts_at(attempt)) {
        attempt += pause;
        pause *= 2;
    }
    attempt
}

#[derive(Clone, Copy)]
struct Heartbeat {
    arrival: Time,
    /// Its sender had heard from the recipient since the recipient saw an outage.
    is_fresh: bool,
    denies_outage: bool,
    has_missed_close: bool,
    has_seen_outage: bool,
}

#[derive(Default)]
struct Worker {
    /// By sender.
    unread: [Vec<Heartbeat>; HONEST],
    heard_at: [Time; HONEST],
    has_missed_close: [bool; HONEST],
    has_told_of_outage: [bool; HONEST],
    has_seen_outage: bool,
    /// By its last heartbeat.
    denies_our_outage: [bool; HONEST],
}

struct Rules {
    without: Option<Safeguard>,
}

impl Rules {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn misses_close(&self, began: Time, ended: Time) -> bool {
        let length = ended - began;
        let shortest = if self.has(Safeguard::AShortSilenceCounts) {
            SUSPECTED_AFTER
        } else {
            OUTAGE_AFTER
        };
        let aftermath = if self.has(Safeguard::ACutHasAnAftermath) {
            (2 * length).min(OUTAGE_AFTER)
        } else {
            LAST_SECOND
        };
        length >= shortest && began < -LAST_MOMENT && ended + aftermath >= 0
    }

    fn hear(&self, worker: &mut Worker, from: usize, now: Time) {
        worker.has_missed_close[from] |= self.misses_close(worker.heard_at[from], now);
        worker.heard_at[from] = now;
    }

    /// Gives whether the worker closes, and whether it denies an outage.
    fn step(&self, worker: &mut Worker, me: usize, now: Time) -> (bool, bool) {
        self.hear(worker, me, now);
        for peer in 0..HONEST {
            let come = worker.unread[peer]
                .iter()
                .take_while(|it| it.arrival <= now);
            let count = come.count();
            for heartbeat in Vec::from_iter(worker.unread[peer].drain(..count)) {
                self.hear(worker, peer, now);
                worker.has_missed_close[peer] |=
                    heartbeat.has_missed_close && self.has(Safeguard::AWorkerTellsOfItsOwnPause);
                worker.has_told_of_outage[peer] |= heartbeat.has_seen_outage;
                worker.denies_our_outage[peer] = heartbeat.is_fresh && heartbeat.denies_outage;
            }
        }
        let present = (0..HONEST).filter(|it| !worker.has_missed_close[*it]);
        let mut heard = Vec::from_iter(present.map(|it| worker.heard_at[it]));
        heard.sort_unstable();
        let until = heard.into_iter().nth_back(HONEST_OF_QUORUM - 1);
        let until = until.unwrap_or(FIRST - OUTAGE_AFTER);
        worker.has_seen_outage |= now - until >= OUTAGE_AFTER;
        if worker.has_seen_outage {
            let is_recent = |peer: usize| {
                worker.heard_at[peer] >= -LAST_MOMENT
                    || !self.has(Safeguard::AnOldDenialClosesNothing)
            };
            // The cheater's denial is the second.
            let is_refuted = (0..HONEST).any(|it| worker.denies_our_outage[it] && is_recent(it));
            return (now >= 0 && is_refuted, false);
        }
        let is_in_doubt = self.has(Safeguard::NobodyInDoubtDeniesAnOutage)
            && worker.has_missed_close.contains(&true)
            && now.min(0) - until > LAST_MOMENT;
        let has_lasted = until >= -LAST_MOMENT || !self.has(Safeguard::TheCloseWaitsForHeartbeats);
        (now >= 0 && has_lasted, !is_in_doubt)
    }

    /// When an honest worker closes. If none does, all have seen an outage, and their reports move the close.
    fn closes_at(&self, faults: [Fault; HONEST]) -> Option<Time> {
        let mut workers = [(); HONEST].map(|()| Worker {
            heard_at: [FIRST; HONEST],
            ..Worker::default()
        });
        for now in FIRST..LAST {
            // Nobody is left to deny it, and no denial is in force.
            let is_witness = |it: &Worker| {
                it.has_seen_outage && it.unread.iter().flatten().all(|it| !it.denies_outage)
            };
            if workers
                .iter()
                .all(|it| is_witness(it) && !it.denies_our_outage.contains(&true))
            {
                return None;
            }
            for me in (0..HONEST).filter(|it| faults[*it].runs_at(now)) {
                let (closes, denies_outage) = self.step(&mut workers[me], me, now);
                if closes {
                    return Some(now);
                }
                let is_turn = now % 2 == 0 || now > -OUTAGE_AFTER;
                for peer in (0..HONEST).filter(|it| is_turn && *it != me) {
                    let first = workers[peer].unread[me].first().map(|it| it.arrival);
                    let heartbeat = Heartbeat {
                        // It waits for one that is being resent.
                        arrival: arrival(
                            now.max(first.unwrap_or(now)),
                            &[faults[me], faults[peer]],
                        ),
                        is_fresh: workers[me].has_told_of_outage[peer],
                        denies_outage,
                        has_missed_close: workers[me].has_missed_close[me],
                        has_seen_outage: workers[me].has_seen_outage,
                    };
                    workers[peer].unread[me].push(heartbeat);
                }
            }
        }
        panic!("nobody decides: {faults:?}");
    }

    /// Faults under which a close stands although too few have timed a timely sheet.
    fn find_lost_sheet(&self) -> Option<[Fault; HONEST]> {
        // One bit for each moment at which a timely sheet can leave.
        let untimed = |fault: Fault| {
            let sendings = (FIRST..=-LAST_SECOND).filter(|sent| !fault.times(*sent));
            sendings.map(|sent| 1_u64 << -sent).sum::<u64>()
        };
        let faults = Vec::from_iter(faults().map(|it| (it, untimed(it))));
        let pairs = faults
            .iter()
            .flat_map(|one| faults.iter().map(move |other| (*one, *other)));
        // Any two faults, and a third worker that has none or shares the first. Two that miss a sheet can lose it.
        let cases = pairs.flat_map(|((one, of_one), (other, of_other))| {
            let apart = (of_one & of_other != 0).then_some([one, other, Fault::None]);
            apart
                .into_iter()
                .chain((of_one != 0).then_some([one, other, one]))
        });
        cases.into_iter().find(|it| self.closes_at(*it).is_some())
    }
}

/// Pauses and cuts of 0.2 to 2.5 s, from every moment of the last 3 s.
fn faults() -> impl Iterator<Item = Fault> + Clone {
    let spans = (-30..0).flat_map(|start| (2..=25).map(move |length| (start, start + length)));
    spans.flat_map(|(start, end)| [Fault::Pause(start, end), Fault::Cut(start, end)])
}

const RULES: Rules = Rules { without: None };

#[test]
fn a_close_stands_only_if_enough_honest_workers_have_timed_every_timely_sheet() {
    assert_eq!(RULES.find_lost_sheet(), None);
}

/// So the cheater gets no more time for its bids, whatever it knows of that worker.
#[test]
fn one_honest_workers_fault_does_not_put_the_close_off() {
    for fault in faults() {
        assert_eq!(RULES.closes_at([fault, Fault::None, Fault::None]), Some(0));
    }
}

#[test]
fn nor_does_half_a_second_in_which_all_stand_still_move_it() {
    for fault in faults().filter(|it| matches!(it, Fault::Pause(..)) && it.length() < 5) {
        assert!(RULES.closes_at([fault; HONEST]).is_some(), "{fault:?}");
    }
}

#[test]
fn each_safeguard_is_needed() {
    for safeguard in [
        Safeguard::AShortSilenceCounts,
        Safeguard::ACutHasAnAftermath,
        Safeguard::TheCloseWaitsForHeartbeats,
        Safeguard::NobodyInDoubtDeniesAnOutage,
        Safeguard::AnOldDenialClosesNothing,
        Safeguard::AWorkerTellsOfItsOwnPause,
    ] {
        let without = Some(safeguard);
        let lost = Rules { without }.find_lost_sheet();
        assert!(lost.is_some(), "{safeguard:?} is not needed");
    }
}
