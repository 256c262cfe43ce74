//! The carrier's standing bid, by `docs/board.md`: on every device it keeps its last saved price and cap, and it stops
//! once it is removed. Nobody bids by hand beside it.

use super::{
    Breach,
    claims::{Claim, Fate},
};
use crate::tests::random_orders::history::*;

const PROMISE: &str = "a standing bid keeps its last price and cap";

pub fn check(history: &History, claims: &[Claim]) -> Result<(), Breach> {
    let all = history.requests.iter().zip(claims);
    let all =
        all.filter(|(it, claim)| it.touches(Subject::StandingBid) && claim.fate != Fate::Refused);
    let all = Vec::from_iter(all);
    // When each order was surely no longer the last word.
    let overruled_at = |request: &Request| {
        let is_later = |later: &Request| {
            later.sent > request.during().end
                || (later.device == request.device && later.sent > request.sent)
        };
        let later = (all.iter()).filter(|(it, claim)| claim.fate == Fate::Counts && is_later(it));
        later.map(|(it, _)| it.during().end).min()
    };

    let mut wins = Vec::new();
    let mut opened = Moment::ZERO;
    for close in &history.closes {
        for outcome in &close.outcomes {
            let Some(offer) = outcome.offer else { continue };
            let breach = |detail| Breach {
                promise: PROMISE,
                subject: Subject::StandingBid,
                moment: close.during.end,
                detail,
            };
            // A removal leaves the bids that are placed, so the round in which it was overruled is spared.
            let stands = |it: &Request| {
                it.sent < close.during.end && overruled_at(it).is_none_or(|it| it >= opened)
            };
            let save = (all.iter().rev()).find_map(|(request, _)| match request.order {
                Order::SaveStanding { price, cap } if price == offer && stands(request) => {
                    Some((*request, cap))
                }
                _ => None,
            });
            let Some((save, cap)) = save else {
                return Err(breach(format!("it bid {offer} after that was overruled")));
            };
            if !outcome.is_awarded {
                continue;
            }
            wins.push(close.during.start);
            // A bare key has no backup, so a device counts from its own first save.
            let own = all
                .iter()
                .filter(|(it, _)| it.device == save.device && it.sent <= save.sent);
            let removals = all
                .iter()
                .filter(|(it, _)| it.order == Order::RemoveStanding);
            let removed = removals
                .map(|(it, _)| it.sent)
                .filter(|it| *it < close.during.end)
                .max();
            let saved =
                own.filter(|(it, claim)| claim.fate == Fate::Counts && Some(it.sent) > removed);
            let since = saved.map(|(it, _)| it.during().end).min();
            let won = wins
                .iter()
                .filter(|it| since.is_some_and(|since| **it > since))
                .count();
            if won > cap as usize {
                return Err(breach(format!("it has won {won} under a cap of {cap}")));
            }
        }
        opened = close.during.start;
    }
    Ok(())
}
