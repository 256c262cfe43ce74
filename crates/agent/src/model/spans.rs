//! The rounds in which a load runs, as a request states them. It may leave out any part.

use super::loads::Span;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::Time;

impl Span {
    pub(super) fn expiry(&self) -> Result<Option<Time>, String> {
        let Some(text) = &self.expires else {
            return Ok(None);
        };
        let time = text.parse::<jiff::Timestamp>().ok();
        let micros = time.and_then(|it| it.as_microsecond().try_into().ok());
        let advice = "`expires` must be a time with its zone, such as 2027-01-12T18:00:00Z";
        Ok(Some(Time {
            unix_micros: micros.ok_or(advice)?,
        }))
    }

    pub fn check(&self) -> Result<(), String> {
        if self.last_round.is_some() && self.first_round > self.last_round {
            return Err("`first_round` is after `last_round`".into());
        }
        if self.every == Some(0) {
            return Err("`every` must be 1 or more".into());
        }
        self.expiry().map(drop)
    }

    /// Whoever asks for further runs under a rule that outputs some party may count on that party to end them.
    pub(super) fn check_under(&self, interface: &Interface) -> Result<(), String> {
        let may_run_again = self.last_round > self.first_round
            || (self.last_round.is_none() && self.expires.is_some());
        let mut outputs = interface.outputs.iter();
        match outputs.find(|it| it.is_public() && it.is_party()) {
            Some(party) if may_run_again && interface.award_output().is_none() => Err(format!(
                "this rule does not say that `{}` is the winner, so a load can run only once. Leave out `last_round` \
                 and `expires`, or have the rule's next version output `awarded` to `operators`",
                party.name
            )),
            _ => Ok(()),
        }
    }

    /// What is left of a load's after a run. If nothing is, that run is all of it.
    pub(super) fn after_run(&self, round: u64) -> Self {
        let due = round.saturating_add(self.every.unwrap_or(1).into());
        let is_over = self.last_round.is_some_and(|last| last < due);
        Self {
            first_round: Some(if is_over { round } else { due }),
            last_round: if is_over {
                Some(round)
            } else {
                self.last_round
            },
            ..self.clone()
        }
    }

    /// That of a change, with what it leaves out from the live load's. `next_round` is the first in which it can run.
    pub(super) fn over(&self, live: &Self, next_round: u64) -> Self {
        let is_ahead = |round: &u64| *round > next_round;
        // A load that was put off stays so, unless the change has it end before then.
        let kept_first = live.first_round.filter(is_ahead);
        let kept_first = kept_first.filter(|it| self.last_round.is_none_or(|last| *it <= last));
        let first_round = self.first_round.or(kept_first);
        let every = self.every.or(live.every);
        // Both say when it ends, so either replaces both.
        if self.last_round.is_some() || self.expires.is_some() {
            return Self {
                first_round,
                every,
                ..self.clone()
            };
        }
        // With no last round it has one run, and a deadline holds for that too.
        let runs_once = live.first_round == live.last_round && live.expires.is_none();
        let start = first_round.unwrap_or(next_round);
        let last_round = live.last_round.map(|it| it.max(start).max(next_round));
        Self {
            first_round,
            every,
            last_round: last_round.filter(|_| !runs_once),
            expires: live.expires.clone(),
        }
    }

    /// Whether it states anything else than what is left of the live load's.
    pub(super) fn differs_from(&self, live: &Self, next_round: u64) -> bool {
        let start = |first: Option<u64>| first.unwrap_or(0).max(next_round);
        let has_other_start = self.first_round.is_some_and(|first| {
            start(Some(first)) != start(live.first_round)
                || live.last_round.is_some_and(|last| last < first)
        });
        has_other_start
            || (self.every.is_some() && self.every != live.every)
            || (self.last_round.is_some() && self.last_round != live.last_round)
            || (self.expires.is_some() && self.expiry() != live.expiry())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(first_round: Option<u64>, last_round: Option<u64>, expires: Option<&str>) -> Span {
        Span {
            first_round,
            every: None,
            last_round,
            expires: expires.map(String::from),
        }
    }

    const NOON: Option<&str> = Some("2099-01-01T12:00:00Z");

    #[test]
    fn a_change_keeps_what_it_leaves_out() {
        let nothing = Span::default();
        // The change, the live load, and the outcome if round 4 is the next.
        #[rustfmt::skip]
        let cases = [
            (nothing.clone(), span(Some(6), Some(9), None), span(Some(6), Some(9), None)),
            (nothing.clone(), span(Some(1), None, NOON), span(None, None, NOON)),
            (nothing.clone(), span(Some(3), Some(3), None), nothing.clone()),
            (nothing.clone(), span(Some(1), Some(3), NOON), span(None, Some(4), NOON)),
            (span(Some(4), None, None), span(Some(6), Some(6), None), span(Some(4), None, None)),
            (span(Some(12), None, None), span(Some(6), Some(9), None), span(Some(12), Some(12), None)),
            (span(None, Some(5), None), span(Some(6), None, NOON), span(None, Some(5), None)),
            (span(None, None, NOON), span(Some(6), Some(6), None), span(Some(6), None, NOON)),
        ];
        for (case, (change, live, expected)) in cases.into_iter().enumerate() {
            assert!(change.over(&live, 4) == expected, "case {case}");
        }
    }

    #[test]
    fn only_what_is_stated_and_still_ahead_can_differ() {
        let live = span(Some(2), Some(9), NOON);
        let differs = |stated: Span| stated.differs_from(&live, 4);
        assert!(!differs(Span::default()));
        assert!(!differs(span(
            Some(1),
            Some(9),
            Some("2099-01-01T13:00:00+01:00")
        )));
        assert!(differs(span(Some(5), None, None)));
        assert!(differs(span(None, Some(8), None)));
        assert!(differs(span(None, None, Some("2099-01-01T13:00:00Z"))));
        assert!(span(Some(4), None, None).differs_from(&span(Some(3), Some(3), None), 4));
    }
}
