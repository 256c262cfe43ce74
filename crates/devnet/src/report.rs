//! What a run measured.

use crate::departures::{NOTABLE_DELAY, Summary, Unsaved};
use bulkhead_protocol::circuits::Cost;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

const NOTABLE_LAG_MS: f64 = 100.0;

/// `report.json`. Beside it, `waits.json` says for each round how often each wait occurred, in
/// microseconds. With `--cluster` the three `operator_` figures are 0.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RunReport {
    /// Rows of the workload, withdrawals and repeats among them.
    pub bids_sent: u64,
    pub bids_saved: u64,
    /// The operators against whom the log holds evidence.
    #[serde(rename = "named")]
    pub blamed: Vec<String>,
    /// From when a saved row was due until its fifth receipt was verified, with all of the bidder's
    /// own work. Without `--window`, a row is due when its party gets to it.
    pub receipt_ms: Percentiles,
    /// From an auction's scheduled close, even if an outage moved it, until the slowest party that
    /// gets it has verified and decrypted all its results. Without `--window`, it is from the last
    /// receipt. With stages, the longest counts.
    pub close_to_result_ms: Percentiles,
    /// The furthest that an outage moved any close.
    pub close_moved_ms: f64,
    /// How long the parties' tasks waited for a thread, around each close. If it is not small
    /// beside the two waits, those measure the load generator and not the cluster.
    #[serde(default)]
    pub player_lag_ms: Percentiles,
    /// From when a sheet was due until it left its client, signed and synced.
    #[serde(default)]
    pub departure_ms: Percentiles,
    /// Whether the parties' tasks waited long for threads, or sheets left long after they were due: more than one in a
    /// hundred, or one that was then not saved. Such a run does not show the cluster's limit.
    #[serde(default)]
    pub players_fell_behind: bool,
    #[serde(default)]
    pub unsaved: Vec<Unsaved>,
    /// The triples that all rounds used, by the workers' own word. It is too low if every worker of
    /// a shard has restarted or fetched a record.
    pub and_gates: u64,
    /// The most that followed one another in any window.
    pub exchanges: u64,
    /// User and system time of every node, setting up and serving the record included.
    pub operator_cpu_s: f64,
    /// The largest operator's, without what TLS and TCP add.
    pub operator_sent_bytes: u64,
    /// The largest operator's sum of its processes' peaks.
    pub operator_peak_rss_bytes: u64,
    /// The bidders whom a result shows to have cheated.
    pub named_bidders: Vec<String>,
    pub sheets_sent: u64,
    pub auctions: u64,
    pub rounds: Vec<RoundReport>,
    pub operators: Vec<Usage>,
    /// The nodes that ended without being told to.
    pub crashed: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundReport {
    pub bids_saved: u64,
    pub receipt_ms: Percentiles,
    pub close_to_result_ms: Percentiles,
    pub close_moved_ms: f64,
    #[serde(default)]
    pub players_fell_behind: bool,
}

/// What all of one operator's processes took, those that were killed among them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: f64,
    pub sent_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// What the clients measured in one round. Those of several rounds, or several machines, add up.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub bids_sent: u64,
    pub bids_saved: u64,
    pub sheets_sent: u64,
    pub auctions: u64,
    /// One sample for each saved bid.
    pub receipt: Waits,
    /// One sample for each auction, at its slowest recipient.
    pub close_to_result: Waits,
    /// One sample for each party and stage.
    #[serde(default)]
    pub close_to_party: Waits,
    #[serde(default)]
    pub unsaved: Vec<Unsaved>,
    /// By the clock, one sample for each sheet: how long after it was due it left its client.
    #[serde(default)]
    pub departure: Waits,
    /// By the clock, one sample for each bid whose receipts took over half a second: how long before the close it was due.
    #[serde(default)]
    pub slow_lead: Waits,
    /// The furthest that any client was told that a close had moved.
    pub close_moved_us: u64,
    /// Samples at an even pace, from each process that played parties.
    #[serde(default)]
    pub lag: Waits,
}

impl Figures {
    pub fn add(&mut self, other: &Self) {
        self.bids_sent += other.bids_sent;
        self.bids_saved += other.bids_saved;
        self.sheets_sent += other.sheets_sent;
        self.auctions += other.auctions;
        self.receipt.add(&other.receipt);
        self.close_to_result.add(&other.close_to_result);
        self.close_to_party.add(&other.close_to_party);
        self.unsaved.extend_from_slice(&other.unsaved);
        self.departure.add(&other.departure);
        self.slow_lead.add(&other.slow_lead);
        self.lag.add(&other.lag);
        self.close_moved_us = self.close_moved_us.max(other.close_moved_us);
    }

    /// See [`RunReport::players_fell_behind`].
    fn fell_behind(&self) -> bool {
        self.lag.percentiles().p99 > NOTABLE_LAG_MS
            || self.departure.percentiles().p99 > NOTABLE_DELAY.as_millis() as f64
            || self.unsaved.iter().any(Unsaved::was_held_up)
    }
}

impl RunReport {
    /// A report with the clients' part filled in.
    pub fn of(rounds: &[Figures]) -> Self {
        let mut all = Figures::default();
        for round in rounds.iter() {
            all.add(round);
        }
        let summary = |round: &Figures| RoundReport {
            bids_saved: round.bids_saved,
            receipt_ms: round.receipt.percentiles(),
            close_to_result_ms: round.close_to_result.percentiles(),
            close_moved_ms: round.close_moved_us as f64 / 1000.0,
            players_fell_behind: round.fell_behind(),
        };
        Self {
            bids_sent: all.bids_sent,
            bids_saved: all.bids_saved,
            sheets_sent: all.sheets_sent,
            auctions: all.auctions,
            receipt_ms: all.receipt.percentiles(),
            close_to_result_ms: all.close_to_result.percentiles(),
            close_moved_ms: all.close_moved_us as f64 / 1000.0,
            player_lag_ms: all.lag.percentiles(),
            departure_ms: all.departure.percentiles(),
            players_fell_behind: rounds.iter().any(Figures::fell_behind),
            unsaved: all.unsaved,
            rounds: rounds.iter().map(summary).collect(),
            ..Self::default()
        }
    }

    pub fn with_cost(
        self,
        Cost {
            and_gates,
            exchanges,
        }: Cost,
    ) -> Self {
        Self {
            and_gates,
            exchanges,
            ..self
        }
    }

    pub fn with_operators(self, operators: Vec<Usage>) -> Self {
        Self {
            operator_cpu_s: operators.iter().fold(0.0, |sum, usage| sum + usage.cpu_s),
            operator_sent_bytes: operators
                .iter()
                .map(|usage| usage.sent_bytes)
                .max()
                .unwrap_or(0),
            operator_peak_rss_bytes: operators
                .iter()
                .map(|usage| usage.peak_rss_bytes)
                .max()
                .unwrap_or(0),
            operators,
            ..self
        }
    }
}

impl std::fmt::Display for RunReport {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self {
            bids_saved,
            bids_sent,
            auctions,
            and_gates,
            ..
        } = self;
        writeln!(
            f,
            "bids saved        {bids_saved} of {bids_sent}, on {} sheets",
            self.sheets_sent
        )?;
        writeln!(
            f,
            "auctions cleared  {auctions}, with {and_gates} AND gates in {} exchanges",
            self.exchanges
        )?;
        writeln!(f, "five receipts     {}", self.receipt_ms)?;
        write!(f, "close to result   {}", self.close_to_result_ms)?;
        if self.close_moved_ms > 0.0 {
            write!(
                f,
                "\nclose moved       by up to {:.0} ms after an outage, which the wait includes",
                self.close_moved_ms
            )?;
        }
        if !self.unsaved.is_empty() {
            write!(f, "\nsheets unsaved    {}", Summary(&self.unsaved))?;
        }
        if self.players_fell_behind {
            write!(
                f,
                "\nthe players fell behind, so this run does not show the cluster's limit"
            )?;
            write!(f, "\ndue to left       {}", self.departure_ms)?;
            write!(f, "\nwait for a thread {}", self.player_lag_ms)?;
        }
        if self.operator_cpu_s > 0.0 {
            let sent = self.operator_sent_bytes >> 20;
            let memory = self.operator_peak_rss_bytes >> 20;
            write!(
                f,
                "\noperators         {:.1} CPU-seconds in all; ",
                self.operator_cpu_s
            )?;
            write!(f, "the busiest sent {sent} MiB and held {memory} MiB")?;
        }
        for (heading, names) in [
            ("named as cheats", &self.blamed),
            ("crashed", &self.crashed),
        ] {
            if !names.is_empty() {
                write!(f, "\n{heading:<18}{}", names.join(", "))?;
            }
        }
        Ok(())
    }
}

/// In milliseconds, by the nearest rank.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl std::fmt::Display for Percentiles {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "median {:.0} ms, p99 {:.0} ms, longest {:.0} ms",
            self.p50, self.p99, self.max
        )
    }
}

/// How often each wait occurred, in microseconds. A wait is rounded up, by less than one part in a
/// thousand.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Waits(Histogram<u64>);

/// The form that waits have in a slice's report: how many times there was each number of
/// microseconds.
type Counts = BTreeMap<u64, u64>;

const SIGNIFICANT_DIGITS: u8 = 3;
/// Far beyond any real wait, and within what a histogram can grow to hold.
const MICROS_MAX: u64 = 1 << 60;

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("it allows up to five digits"))
    }
}

impl Waits {
    pub fn note(&mut self, wait: Duration, times: u64) {
        let micros = wait.as_micros().min(MICROS_MAX.into()) as u64;
        self.0
            .record_n(micros, times)
            .expect("the histogram grows as it needs to");
    }

    pub fn add(&mut self, other: &Self) {
        self.0
            .add(&other.0)
            .expect("the histogram grows as it needs to");
    }

    pub fn percentiles(&self) -> Percentiles {
        let millis_at = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles {
            p50: millis_at(0.5),
            p99: millis_at(0.99),
            max: millis_at(1.0),
        }
    }
}

impl From<Counts> for Waits {
    fn from(counts: Counts) -> Self {
        let mut waits = Self::default();
        for (micros, times) in counts {
            waits.note(Duration::from_micros(micros), times);
        }
        waits
    }
}

impl From<Waits> for Counts {
    fn from(waits: Waits) -> Self {
        let mut counts = Self::new();
        for bucket in waits.0.iter_recorded() {
            counts.insert(bucket.value_iterated_to(), bucket.count_at_value());
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_from_two_machines_merge_into_the_percentiles_of_all() {
        let mut quick = Waits::default();
        let mut slow = Waits::default();
        for millis in 1..=98 {
            quick.note(Duration::from_millis(millis), 1);
        }
        slow.note(Duration::from_micros(123_401), 1);
        slow.note(Duration::from_secs(5), 1);
        quick.add(&slow);
        let Percentiles { p50, p99, max } = quick.percentiles();
        assert_rounded_up(p50, 50_000);
        assert_rounded_up(p99, 123_401);
        assert_rounded_up(max, 5_000_000);
    }

    #[test]
    fn percentiles_are_those_of_the_sorted_waits_even_after_a_trip_through_json() {
        for count in (1..=400).chain([2_000, 40_000]) {
            // Neighbours among the first few hundred differ by more than the rounding does, so a rank
            // that is off by one shows.
            let sorted: Vec<u64> = (1..=count).map(|rank| rank * rank * 37).collect();
            let mut waits = Waits::default();
            for micros in &sorted {
                waits.note(Duration::from_micros(*micros), 1);
            }
            let json = serde_json::to_string(&waits).unwrap();
            let waits: Waits = serde_json::from_str(&json).unwrap();

            let exact = |percent: u64| sorted[(count * percent).div_ceil(100) as usize - 1];
            let Percentiles { p50, p99, max } = waits.percentiles();
            assert_rounded_up(p50, exact(50));
            assert_rounded_up(p99, exact(99));
            assert_rounded_up(max, exact(100));
        }
    }

    /// With one sheet that was refused as late. It was due 2 s before the close.
    fn report_of_a_sheet_that_left(after_ms: u64) -> RunReport {
        let due_us = bulkhead_primitives::Time::default();
        let sheet = Unsaved {
            party: "carrier-0".into(),
            round: 0,
            rows: 1,
            due_us,
            given_us: due_us,
            left_us: Some(due_us + Duration::from_millis(after_ms)),
            close_us: due_us + Duration::from_secs(2),
            reason: "Late".into(),
        };
        let mut figures = Figures::default();
        figures.unsaved.push(sheet);
        RunReport::of(&[Figures::default(), figures])
    }

    #[test]
    fn a_report_tells_a_refusal_from_a_sheet_that_left_late() {
        let refused = report_of_a_sheet_that_left(5);
        let text = refused.to_string();
        assert!(text.contains("1 Late; 1 had left 1s or more"), "{text}");
        assert!(!refused.players_fell_behind && !text.contains("fell behind"));

        let held_up = report_of_a_sheet_that_left(1_900);
        let text = held_up.to_string();
        assert!(text.contains("1 Late; 0 had left 1s or more"), "{text}");
        assert!(held_up.players_fell_behind && text.contains("fell behind"));
        assert!(!held_up.rounds[0].players_fell_behind && held_up.rounds[1].players_fell_behind);
    }

    #[test]
    fn no_waits_give_zeros() {
        assert_eq!(Waits::default().percentiles(), Percentiles::default());
    }

    fn assert_rounded_up(millis: f64, exact_micros: u64) {
        let micros = (millis * 1000.0).round() as u64;
        let allowed = exact_micros..=exact_micros + exact_micros / 1000;
        assert!(allowed.contains(&micros), "{micros} is not in {allowed:?}");
    }
}
