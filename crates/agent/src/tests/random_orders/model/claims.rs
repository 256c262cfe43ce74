//! What each answer claims of its request, by the table of codes in `docs/api.md` and the promises about names.

use super::Breach;
use crate::tests::random_orders::history::*;
use std::{ops::Range, time::Duration};

/// A device may be out of touch for so long after a fault.
const AFTERMATH: Duration = Duration::from_secs(30);
/// On whole links, a sheet that is signed is saved within this time.
const TIME_TO_SAVE: Duration = Duration::from_millis(50);
/// Without a fault, only a wait for another request or a timeout takes longer.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);
/// A name is known for so many rounds after its own.
const ROUNDS_OF_A_NAME: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    Counts,
    /// It was pending, contested or unanswered.
    MayCount,
    Refused,
    /// An earlier request under its name stands for it.
    Repeat,
}

#[derive(Debug, Clone)]
pub struct Claim {
    pub fate: Fate,
    /// If it has an effect, it has it within this time.
    pub during: Range<Moment>,
    /// And in no later round.
    pub last_round: u64,
}

pub fn overlap(one: &Range<Moment>, other: &Range<Moment>) -> bool {
    one.start <= other.end && other.start <= one.end
}

impl History {
    /// Whether the device was, or may still have been, out of touch at some time in this span.
    pub fn is_disturbed(&self, device: Device, during: &Range<Moment>) -> bool {
        let since = during.start.saturating_sub(AFTERMATH)..during.end;
        let mut faults = self.faults.iter().filter(|it| it.device == device);
        faults.any(|it| overlap(&it.during, &since))
    }

    /// Whether the device may have been wrong about which round was open.
    pub fn is_near_a_close(&self, during: &Range<Moment>) -> bool {
        let since = during.start.saturating_sub(TIME_TO_SAVE)..during.end;
        self.closes.iter().any(|it| overlap(&it.during, &since))
    }

    /// A subject to tell a breach of the whole request under.
    fn subject_of(&self, request: &Request) -> Subject {
        let rounds = 0..=self.closes.len() as u64;
        let auctions = 0..REFERENCES.len() as u32;
        let slots_of =
            |round| (auctions.clone()).map(move |auction| Subject::Slot { round, auction });
        let mut all = (REFERENCES.map(Subject::Load).into_iter()).chain(rounds.flat_map(slots_of));
        all.find(|it| request.touches(*it))
            .unwrap_or(Subject::StandingBid)
    }
}

/// A cancellation is answered with its loads, so its answer cannot say that it is a repeat.
fn is_cancellation(request: &Request) -> bool {
    matches!(request.order, Order::Cancel(_) | Order::CancelAll(_))
}

fn is_saved(request: &Request) -> bool {
    request.status() == Some(200) || (is_cancellation(request) && request.status() == Some(202))
}

/// A withdrawal of terms may have to leave the load's waiting change as it is. Its answer then says so.
pub fn is_for_the_auction_alone(request: &Request) -> bool {
    let error = request.field("error").as_str();
    matches!(request.order, Order::ReserveAsBid { reserve: None, .. })
        && error.is_some_and(|it| it.contains("for the open auction alone"))
}

fn by_code(history: &History, request: &Request) -> Claim {
    let during = request.during();
    let last_round = history.latest_round_at(during.end);
    let claim = |fate, during| Claim {
        fate,
        during,
        last_round,
    };
    if is_saved(request) || is_for_the_auction_alone(request) {
        return claim(Fate::Counts, during);
    }
    // "The agent keeps sending it", and here nothing was in its way.
    let until_saved = during.start..during.end + TIME_TO_SAVE;
    let is_unhindered = !history.has_small_quota
        && !history.is_disturbed(request.device, &until_saved)
        && !history.is_near_a_close(&until_saved);
    match request.status() {
        Some(202) if is_unhindered => claim(Fate::Counts, until_saved),
        Some(409) if request.field("status") != "unknown" => claim(Fate::Refused, during),
        Some(400 | 403 | 404 | 413 | 422 | 503) => claim(Fate::Refused, during),
        _ => {
            let close = history.closes.get(last_round as usize);
            let end = close.map_or(Moment::MAX, |it| it.during.end);
            claim(Fate::MayCount, during.start..end)
        }
    }
}

/// Whether the device of `repeat` must know that `first` has the name.
fn must_know(history: &History, first: &Request, repeat: &Request) -> bool {
    let rounds =
        history.latest_round_at(repeat.during().end) - history.earliest_round_at(first.sent);
    if (first.device, first.restores) == (repeat.device, repeat.restores) {
        let is_taken = matches!(first.status(), Some(200 | 202)) || is_for_the_auction_alone(first);
        return is_taken && rounds <= ROUNDS_OF_A_NAME;
    }
    // Another folder learns of a name from the operators, who have only what was signed in full.
    let is_signed_whole = match &first.order {
        Order::Post(posting) => posting.form == Form::Single,
        order => matches!(order, Order::Terms(..) | Order::Bid { .. }),
    };
    let is_in_touch = !history.is_disturbed(repeat.device, &repeat.during());
    is_saved(first) && is_signed_whole && rounds == 0 && is_in_touch
}

/// Revises the claims of a named request and of those that it repeats. Fails with what is false in its answer.
fn heed_name(history: &History, claims: &mut [Claim], number: usize) -> Result<(), String> {
    let request = &history.requests[number];
    let is_first = |index: &usize| {
        let earlier = &history.requests[*index];
        let has_effect = matches!(claims[*index].fate, Fate::Counts | Fate::MayCount);
        has_effect && (earlier.name, &earlier.order) == (request.name, &request.order)
    };
    let firsts = Vec::from_iter((0..number).filter(is_first));
    let is_called_repeat = request.field("repeat") == true;
    let known = (firsts.iter()).find(|it| must_know(history, &history.requests[**it], request));
    if known.is_none() && !is_called_repeat {
        let cannot_say = is_cancellation(request) || is_for_the_auction_alone(request);
        let may_be_repeat = cannot_say && !firsts.is_empty();
        if may_be_repeat && claims[number].fate == Fate::Counts {
            claims[number].fate = Fate::MayCount;
        }
        return Ok(());
    }
    claims[number].fate = Fate::Repeat;
    if let ([first], true) = (&firsts[..], is_called_repeat && is_saved(request)) {
        claims[*first].fate = Fate::Counts;
    }
    let Some(&first) = known.or(firsts.first()) else {
        return Err(format!("#{number} is called a repeat, and repeats nothing"));
    };
    let was_saved = is_saved(&history.requests[first]);
    let is_true = match request.status() {
        None => true,
        Some(503) => history.is_disturbed(request.device, &request.during()),
        // It may tell how the load has ended since.
        Some(status) if is_cancellation(request) => matches!(status, 200 | 202 | 409),
        Some(200) => is_called_repeat,
        // A folder that has taken the sheet back, or has restarted, may have to ask for its receipts.
        Some(202) => is_called_repeat && (!was_saved || !request.waits || known.is_none()),
        Some(_) => !was_saved && !request.field("status").is_null(),
    };
    if !is_true {
        return Err(format!("#{number} does not tell the fate of #{first}"));
    }
    Ok(())
}

/// One for each request.
pub fn read(history: &History, breaches: &mut Vec<Breach>) -> Vec<Claim> {
    let mut claims = Vec::from_iter(history.requests.iter().map(|it| by_code(history, it)));
    for (number, request) in history.requests.iter().enumerate() {
        let during = request.during();
        let mut report = |promise, detail| {
            breaches.push(Breach {
                promise,
                subject: history.subject_of(request),
                moment: during.end,
                detail,
            });
        };
        if request.name.is_some()
            && let Err(detail) = heed_name(history, &mut claims, number)
        {
            report("a name stands for its first request", detail);
        }
        if request.status() == Some(500) {
            report("no request fails", format!("#{number} got 500"));
        }
        let took = during.end - during.start;
        if took > ANSWER_TIME_MAX && !history.is_disturbed(request.device, &during) {
            let detail = format!("#{number} took {took:.1?}");
            report("no request waits without cause", detail);
        }
    }
    claims
}
