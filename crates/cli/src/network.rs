//! Holds the network that a program is compiled for against the one that the operators measure.
//!
//! The declared network picks mechanisms and is in the program's hash, so a wrong one stays for
//! good. A measurement never goes into the hash of `admin deploy`, since separate administrators
//! would each arrive at another.

use crate::rule::Selection;
use anyhow::{Context, Result, bail};
use bulkhead_client::Admin;
use bulkhead_compiler::Network;
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::{OperatorId, SecretKey};
use bulkhead_protocol::{admin::Request, genesis::Cluster};
use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

/// Below this the circuits are the same narrow ones, and a busy machine's delays are as large.
const SLACK: Duration = Duration::from_millis(10);
/// What is suggested, so that administrators who measure much the same are told the same.
const ROUND_FIGURES_MS: [u32; 16] = [
    1, 15, 20, 30, 40, 60, 80, 100, 150, 200, 300, 400, 600, 1000, 2000, 4000,
];
/// Nobody measures bandwidth. This is suggested for operators that are not on one local network.
const USUAL_MEGABITS: u32 = 1_000;
/// A round trip that seems too long is asked for so many times, in case a machine was only busy.
const LOOKS: u32 = 6;
const LOOK_GAP: Duration = Duration::from_millis(500);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Check {
    /// Accept a declared network that is far from what the operators measure
    // It lets a rule be deployed for a network that the operators do not have now. That gain was
    // not measured. It is off because a wrong figure is dear: `lane` took 92 exchanges in place of
    // 22. Turn it on if the measurement misleads, as before operators move (journal 186).
    #[arg(long)]
    any_network: bool,
}

/// Whether either is more than about twice the other.
pub fn are_far_apart(declared: Duration, measured: Duration) -> bool {
    declared.max(measured) > 2 * declared.min(measured) + SLACK
}

/// The nearest round figure, in milliseconds.
pub fn round_figure(measured: Duration) -> u32 {
    let distance = |millis: &u32| measured.abs_diff(Duration::from_millis((*millis).into()));
    ROUND_FIGURES_MS
        .into_iter()
        .min_by_key(distance)
        .unwrap_or(1)
}

pub fn milliseconds(span: Duration) -> String {
    format!("{:.1} ms", span.as_secs_f64() * 1e3)
}

fn round_trip_of(network: Network) -> Duration {
    Duration::from_micros(network.round_trip_micros.into())
}

fn is_on_loopback(cluster: &Cluster) -> bool {
    let is_loopback = |address: &str| {
        address.starts_with("localhost:")
            || address
                .parse::<SocketAddr>()
                .is_ok_and(|it| it.ip().is_loopback())
    };
    cluster
        .operators
        .iter()
        .all(|operator| is_loopback(&operator.control))
}

/// The median of what the administrator's operators measure. It waits until enough of them have a
/// figure.
async fn measure(host: &Host, admin: &Admin, expected: Duration) -> Duration {
    let needed = admin.committee().quorum().min(admin.operators().len());
    let mut shortest = BTreeMap::new();
    let mut asked = needed;
    let mut looks = 0;
    loop {
        for (operator, status) in admin.survey(&Request::Status, asked, SURVEY_TIMEOUT).await {
            if let Some(micros) = status.round_trip_us {
                let least = shortest.entry(operator).or_insert(micros);
                *least = micros.min(*least);
            }
        }
        if shortest.len() < needed {
            // The first to answer may be cheaters that withhold their figure.
            asked = admin.operators().len();
        } else {
            let mut figures: Vec<u64> = shortest.values().copied().collect();
            figures.sort_unstable();
            let median = Duration::from_micros(figures[figures.len() / 2]);
            looks += 1;
            if median <= expected || !are_far_apart(expected, median) || looks == LOOKS {
                return median;
            }
        }
        host.sleep(LOOK_GAP).await;
    }
}

/// What a command does when it is given no network, and the operators are far from each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IfUndeclared {
    /// Others run the same command, and must arrive at the same hash.
    Refuse,
    UseMeasured,
}

impl Check {
    /// Checks the declared network, or fills it in. Says on standard error what it has come to.
    pub async fn settle(
        self,
        host: &Host,
        admin: &Admin,
        selection: &mut Selection,
        if_undeclared: IfUndeclared,
    ) -> Result<()> {
        if self.any_network {
            return Ok(());
        }
        let measured = measure(host, admin, round_trip_of(selection.options().network)).await;
        if if_undeclared == IfUndeclared::UseMeasured {
            fill_in(selection, measured);
        }
        judge(selection, measured, is_on_loopback(admin.cluster()))?;
        let network = selection.options().network;
        eprintln!(
            "The operators measure round trips of {}. The program is for {} and {} Mbit/s.",
            milliseconds(measured),
            milliseconds(round_trip_of(network)),
            network.megabits_per_second
        );
        Ok(())
    }

    /// The same, for a command that has no connection to the cluster yet.
    pub fn settle_now(
        self,
        cluster: &Cluster,
        keys: BTreeMap<OperatorId, SecretKey>,
        timeout: Duration,
        selection: &mut Selection,
        if_undeclared: IfUndeclared,
    ) -> Result<()> {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
        let host = runtime.host_without_disk();
        let admin = Admin::new(&host, cluster, keys)?;
        let settling = host.timeout(
            timeout,
            self.settle(&host, &admin, selection, if_undeclared),
        );
        runtime
            .block_on(settling)
            .context("too few operators are up and in touch with each other")?
    }
}

fn fill_in(selection: &mut Selection, measured: Duration) {
    if are_far_apart(round_trip_of(Network::default()), measured) {
        selection.for_rtt_ms.get_or_insert(round_figure(measured));
        selection.for_mbit.get_or_insert(USUAL_MEGABITS);
    }
}

fn judge(selection: &Selection, measured: Duration, is_on_loopback: bool) -> Result<()> {
    let declared = round_trip_of(selection.options().network);
    // A cluster on one machine is a rehearsal, and may try the circuits for any network that is
    // further away.
    if is_on_loopback && declared >= measured {
        return Ok(());
    }
    let is_local = !are_far_apart(round_trip_of(Network::default()), measured);
    let usual_megabits = if is_local {
        Network::default().megabits_per_second
    } else {
        USUAL_MEGABITS
    };
    let megabits = selection.for_mbit.unwrap_or(usual_megabits);
    if are_far_apart(declared, measured) {
        bail!(
            "the operators measure round trips of {}, and this is for {}.\n\
             Pass --for-rtt-ms {} --for-mbit {megabits}, or in place of {megabits} the least that any operator can send.\n\
             Everyone must pass the same figures. If those agreed on do not suit this operator, add --any-network.",
            milliseconds(measured),
            milliseconds(declared),
            round_figure(measured),
        );
    }
    if !is_local && selection.for_mbit.is_none() {
        bail!(
            "the operators are {} apart, so the bandwidth of a local network is not assumed.\n\
             Pass --for-mbit {megabits}, or the least that any operator can send. Everyone must pass the same figure.",
            milliseconds(measured)
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn declaring(for_rtt_ms: Option<u32>, for_mbit: Option<u32>) -> Selection {
        Selection {
            naive: false,
            for_rtt_ms,
            for_mbit,
        }
    }

    #[test]
    fn whatever_is_measured_the_suggested_figures_are_accepted() {
        for micros in (0..4_000_000).step_by(250) {
            let measured = Duration::from_micros(micros);
            let suggested = declaring(Some(round_figure(measured)), Some(USUAL_MEGABITS));
            judge(&suggested, measured, false).unwrap();
            let mut picked = declaring(None, None);
            fill_in(&mut picked, measured);
            judge(&picked, measured, false).unwrap();
        }
    }

    #[test]
    fn administrators_who_measure_differently_accept_one_figure() {
        for millis in [30, 60, 120] {
            judge(
                &declaring(Some(60), Some(1_000)),
                Duration::from_millis(millis),
                false,
            )
            .unwrap();
        }
    }

    #[test]
    fn only_a_cluster_on_loopback_may_declare_itself_further_apart_than_it_is() {
        let far = declaring(Some(60), None);
        let measured = Duration::from_micros(300);
        judge(&far, measured, true).unwrap();
        assert!(
            judge(&far, measured, false)
                .unwrap_err()
                .to_string()
                .contains("--for-rtt-ms 1 ")
        );
    }
}
