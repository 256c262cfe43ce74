//! A fault as the command line names it: `KIND:OPERATOR[@SECONDS[+DURATION]]`.

use crate::cheaters::Cheat;
use anyhow::{Context, Error, Result, bail, ensure};
use bulkhead_primitives::{Committee, OperatorId, Time};
use serde::{Deserialize, Serialize};
use std::{str::FromStr, time::Duration};

/// How long an operator that has lost its disk stays away, unless the fault says.
const TIME_TO_REPLACE_A_DISK: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Fault {
    pub kind: Kind,
    pub target: Target,
    pub start: Start,
    /// `None` lasts.
    pub span: Option<Duration>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Start {
    /// At its end.
    Ceremony,
    /// So many seconds after the first round's close.
    Seconds(f64),
    /// As soon as a bidder has results of this round, which the operators may not have stored yet.
    ResultOf(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Kill,
    Pause,
    Isolate,
    Partition,
    /// A power cut that closes no connection.
    Blackout,
    Slow,
    SlowDisk,
    /// Looks alive, and as leader of the log keeps the block with a window's seals to itself.
    Stall,
    Wipe,
    Rollback,
    /// The folder that the last wipe replaced is started again, and its successor is away
    /// meanwhile.
    Revive,
    Cheat(Cheat),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Operator(OperatorId),
    Group(Group),
    Worker(OperatorId, u16),
    /// Whoever is to make the log's next block when the fault strikes. For a stall, the next block
    /// of seals.
    Leader,
}

/// Some operators, one bit for each.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group(u8);

impl Group {
    /// Of a committee of any size.
    pub const ALL: Self = Self(u8::MAX);

    pub fn contains(self, operator: OperatorId) -> bool {
        self.0 >> operator.0 & 1 == 1
    }

    pub fn insert(&mut self, operator: OperatorId) {
        self.0 |= 1 << operator.0;
    }

    pub fn members(self) -> impl Iterator<Item = OperatorId> {
        (0..8)
            .map(OperatorId)
            .filter(move |operator| self.contains(*operator))
    }
}

impl FromStr for Group {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut group = Self::default();
        for number in text.split(',') {
            let operator = OperatorId(number.parse()?);
            ensure!(
                Committee::Seven.contains(operator),
                "no cluster has an operator {number}"
            );
            group.insert(operator);
        }
        Ok(group)
    }
}

impl Fault {
    /// There are no seals before the first close, so a stall up to then may as well be ready from
    /// the start.
    pub fn holds_from_the_ceremony(&self) -> bool {
        match self.start {
            Start::Ceremony => true,
            Start::Seconds(start_s) => self.kind == Kind::Stall && start_s <= 0.0,
            Start::ResultOf(_) => false,
        }
    }

    pub fn moment(start_s: f64, first_close: Time) -> Time {
        let distance = Duration::try_from_secs_f64(start_s.abs()).unwrap_or(Duration::MAX);
        if start_s < 0.0 {
            first_close - distance
        } else {
            first_close + distance
        }
    }
}

impl Kind {
    fn all() -> impl Iterator<Item = (&'static str, Self)> {
        let mishaps = [
            ("kill", Self::Kill),
            ("pause", Self::Pause),
            ("isolate", Self::Isolate),
            ("partition", Self::Partition),
            ("blackout", Self::Blackout),
            ("slow", Self::Slow),
            ("slow-disk", Self::SlowDisk),
            ("stall", Self::Stall),
            ("wipe", Self::Wipe),
            ("rollback", Self::Rollback),
            ("revive", Self::Revive),
        ];
        mishaps.into_iter().chain(
            Cheat::ALL
                .iter()
                .map(|&cheat| (cheat.name(), Self::Cheat(cheat))),
        )
    }

    pub fn names() -> String {
        Self::all()
            .map(|(name, _)| name)
            .collect::<Vec<_>>()
            .join(", ")
    }
}

impl FromStr for Kind {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match Self::all().find(|(known, _)| *known == name) {
            Some((_, kind)) => Ok(kind),
            None => bail!("the kinds of fault are {}", Self::names()),
        }
    }
}

impl FromStr for Target {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split_once('.') {
            None if text == "leader" => Self::Leader,
            None if text == "all" => Self::Group(Group::ALL),
            None if text.contains(',') => Self::Group(text.parse()?),
            None => Self::Operator(OperatorId(text.parse()?)),
            Some((operator, worker)) => {
                Self::Worker(OperatorId(operator.parse()?), worker.parse()?)
            }
        })
    }
}

impl FromStr for Start {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some(round) = text.strip_prefix("result") {
            return Ok(Self::ResultOf(round.parse()?));
        }
        let seconds: f64 = text.parse()?;
        ensure!(seconds.is_finite(), "it is not finite");
        Ok(Self::Seconds(seconds))
    }
}

impl FromStr for Fault {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, rest) = text
            .split_once(':')
            .context("a fault is KIND:OPERATOR[@SECONDS[+DURATION]]")?;
        let kind: Kind = name.parse()?;
        let (target, times) = split(rest, '@');
        let mut start = Start::Ceremony;
        let mut span = None;
        if let Some(times) = times {
            let (start_text, span_text) = split(times.trim_start_matches('+'), '+');
            start = start_text
                .parse()
                .context("SECONDS must be a number, or like `result1`")?;
            if let Some(text) = span_text {
                span = Some(parse_span(text).context("DURATION must be a number of seconds")?);
            }
        }
        if span.is_none() && matches!(kind, Kind::Wipe | Kind::Rollback) {
            span = Some(TIME_TO_REPLACE_A_DISK);
        }
        let target = target.parse().context(
            "OPERATOR is a number, `leader`, `all`, a list like `0,1,2`, or like `3.1` for a worker",
        )?;
        let is_worker = matches!(target, Target::Worker(..));
        ensure!(
            !(is_worker && kind == Kind::Blackout),
            "a blackout strikes whole operators"
        );
        ensure!(
            !(is_worker && kind == Kind::Stall),
            "no worker leads the log, so none can stall it"
        );
        Ok(Self {
            kind,
            target,
            start,
            span,
        })
    }
}

fn parse_span(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn split(text: &str, at: char) -> (&str, Option<&str>) {
    match text.split_once(at) {
        Some((before, after)) => (before, Some(after)),
        None => (text, None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_of_a_fault_is_read() {
        let Fault {
            kind,
            target,
            start,
            span,
        } = "two-faced:3.1@-0.5+2".parse().unwrap();
        assert_eq!(
            (kind, target),
            (
                Kind::Cheat(Cheat::TwoFaced),
                Target::Worker(OperatorId(3), 1)
            )
        );
        assert_eq!(
            (start, span),
            (Start::Seconds(-0.5), Some(Duration::from_secs(2)))
        );
        assert_eq!(
            "kill:all@result1+2".parse::<Fault>().unwrap().start,
            Start::ResultOf(1)
        );
    }

    #[test]
    fn only_a_lost_disk_comes_back_by_itself() {
        let span = |text: &str| text.parse::<Fault>().unwrap().span;
        assert_eq!(
            (span("kill:leader@1"), span("wipe:2")),
            (None, Some(TIME_TO_REPLACE_A_DISK))
        );
    }

    #[test]
    fn nonsense_is_refused() {
        for text in [
            "kill",
            "maim:1",
            "kill:x",
            "kill:1@",
            "kill:1@nan",
            "kill:1@result",
            "kill:1@0+-1",
            "kill:1.2.3",
            "partition:1,9",
            "partition:1,",
            "blackout:1.0",
        ] {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
