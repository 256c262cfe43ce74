//! What each link got, and whether it is good enough for the rules that are deployed.
//!
//! All of this is for people to read. Nothing is decided by it.

use crate::network::milliseconds;
use bulkhead_host::LinkKind;
use bulkhead_primitives::{
    OperatorId,
    link::{LinkStatus, Transport},
};
use bulkhead_protocol::admin::{DeploymentStatus, Status, WorkerStatus};
use std::{collections::BTreeMap, time::Duration};

/// How long one worker's links to one peer would take over a window of one deployment.
pub struct Outlook<'a> {
    pub deployment: &'a DeploymentStatus,
    pub worker: &'a str,
    pub peer: OperatorId,
    pub bytes: u64,
    pub bytes_a_second: f64,
    pub seconds: f64,
    /// Of the time from one close to the next. Above 1, rounds pile up.
    pub share_of_window: f64,
}

/// For each deployment that closes by the clock, and has had bids at a worker since that started.
pub fn outlooks(status: &Status) -> Vec<Outlook<'_>> {
    let mut outlooks = Vec::new();
    for deployment in &status.deployments {
        if deployment.period_ms == 0 || deployment.is_over() {
            continue;
        }
        for worker in status.workers.iter().filter(|worker| worker.alive) {
            for peer in &status.peers {
                outlooks.extend(outlook(status, deployment, worker, peer.operator));
            }
        }
    }
    outlooks
}

fn outlook<'a>(
    status: &Status,
    deployment: &'a DeploymentStatus,
    worker: &'a WorkerStatus,
    peer: OperatorId,
) -> Option<Outlook<'a>> {
    let bytes = bytes_a_peer(deployment, worker);
    let link = worker
        .links
        .iter()
        .find(|link| link.peer == peer && link.kind == LinkKind::Mpc.alpn())?;
    if bytes == 0 {
        return None;
    }
    // An operator's declared bandwidth goes to all its peers, from all its workers.
    let all_bytes: f64 = status
        .workers
        .iter()
        .map(|worker| bytes_a_peer(deployment, worker) as f64)
        .sum();
    let declared = deployment.circuits.network.bytes_a_second() as f64 / status.peers.len() as f64;
    let mut bytes_a_second = declared * bytes as f64 / all_bytes;
    let round_trip_s = link.round_trip_us.max(1) as f64 / 1e6;
    if let Transport::Quic { window_bytes, .. } = link.transport {
        bytes_a_second = bytes_a_second.min(window_bytes.max(1) as f64 / round_trip_s);
    }
    let costs = worker
        .computing
        .costs
        .iter()
        .filter(|(id, ..)| *id == deployment.id);
    let exchanges = costs.map(|(.., cost)| cost.exchanges).max().unwrap_or(0);
    let seconds = exchanges as f64 * round_trip_s / 2.0 + bytes as f64 / bytes_a_second;
    let share_of_window = seconds * 1e3 / deployment.period_ms as f64;
    Some(Outlook {
        deployment,
        worker: &worker.address,
        peer,
        bytes,
        bytes_a_second,
        seconds,
        share_of_window,
    })
}

fn bytes_a_peer(deployment: &DeploymentStatus, worker: &WorkerStatus) -> u64 {
    let demands = worker
        .computing
        .demands
        .iter()
        .filter(|(id, ..)| *id == deployment.id);
    demands.fold(0, |sum, (.., bytes)| bytes.saturating_add(sum))
}

impl Outlook<'_> {
    pub fn warning(&self) -> Option<String> {
        if self.share_of_window <= 1.0 {
            return None;
        }
        Some(format!(
            "{} to {}: a round of {} takes about {:.0} s ({:.0} MB at {:.1} Mbit/s), and its window is {} s",
            self.worker,
            self.peer,
            self.deployment.name,
            self.seconds,
            self.bytes as f64 / 1e6,
            self.bytes_a_second / 125_000.0,
            self.deployment.period_ms as f64 / 1e3
        ))
    }
}

/// One line for each transport that a process's links got, with the worst figures among those
/// links.
pub fn describe(links: &[LinkStatus]) -> Vec<String> {
    let mut groups = BTreeMap::<String, Vec<&LinkStatus>>::new();
    for link in links {
        groups.entry(transport_name(link)).or_default().push(link);
    }
    let mut lines = Vec::new();
    for (transport, links) in groups {
        let mut peers: Vec<_> = links.iter().map(|link| link.peer.0.to_string()).collect();
        peers.sort();
        peers.dedup();
        let longest_us = links.iter().map(|link| link.round_trip_us).max();
        let longest = Duration::from_micros(longest_us.unwrap_or(0));
        let mut line = format!(
            "{transport} to {}; up to {}",
            peers.join(", "),
            milliseconds(longest)
        );
        if let Some(loss) = links.iter().filter_map(|link| loss(link)).reduce(f64::max) {
            line += &format!(" and {:.2}% lost", 100.0 * loss);
        }
        lines.push(line);
    }
    lines
}

pub fn transport_name(link: &LinkStatus) -> String {
    match &link.transport {
        Transport::Quic { .. } => "QUIC".into(),
        Transport::Tcp { congestion_control } => format!("TCP ({congestion_control})"),
    }
}

/// The share of its packets that a link has lost since it began. TCP does not say.
pub fn loss(link: &LinkStatus) -> Option<f64> {
    match link.transport {
        Transport::Quic {
            sent_packets,
            lost_packets,
            ..
        } => Some(lost_packets as f64 / sent_packets.max(1) as f64),
        Transport::Tcp { .. } => None,
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use bulkhead_primitives::{Digest, Window};
    use bulkhead_protocol::{
        admin::PeerStatus,
        circuits::{Circuits, CircuitsSerial, Computing, Cost, Network},
    };

    fn mpc_link(peer: u8, transport: Transport) -> LinkStatus {
        let kind = LinkKind::Mpc.alpn().into();
        LinkStatus {
            peer: OperatorId(peer),
            kind,
            round_trip_us: 60_000,
            transport,
        }
    }

    fn quic(lost_packets: u64, window_bytes: u64) -> Transport {
        Transport::Quic {
            sent_packets: 1_000,
            lost_packets,
            window_bytes,
        }
    }

    /// A round sends each peer 30 MB in 30 exchanges. The link to operator 2 carries 2 Mbit/s.
    pub fn with_one_poor_link() -> Status {
        let network = Network {
            round_trip_micros: 60_000,
            megabits_per_second: 1_000,
        };
        let deployment = DeploymentStatus {
            circuits_since: 0,
            id: 0,
            name: "lane".into(),
            shards: 1,
            circuits: Circuits {
                serial: CircuitsSerial(0),
                hash: Digest::ZERO,
                network,
            },
            open: Window::first(0),
            closes: None,
            period_ms: 60_000,
            close_moved_ms: 0,
            last_round: None,
            auctions: 1,
            published: None,
            serials: Default::default(),
            motions_in_force: 0,
            is_closed_by_hand: false,
            shards_without_quorum: Vec::new(),
        };
        let worker = WorkerStatus {
            release: None,
            address: "a:7001".into(),
            folder: None,
            alive: true,
            draining: false,
            shards: Vec::new(),
            serving: 0,
            counters: Default::default(),
            computing: Computing {
                costs: vec![(
                    0,
                    0,
                    Cost {
                        and_gates: 0,
                        exchanges: 30,
                    },
                )],
                demands: vec![(0, 0, 20_000_000), (0, 1, 10_000_000)],
                ..Computing::default()
            },
            links: vec![
                mpc_link(1, quic(0, 2_000_000)),
                mpc_link(2, quic(90, 15_000)),
                mpc_link(
                    3,
                    Transport::Tcp {
                        congestion_control: "cubic".into(),
                    },
                ),
            ],
        };
        let peer = |number| PeerStatus {
            operator: OperatorId(number),
            round_trip_us: Some(60_000),
            folder: Default::default(),
            voting: true,
            log_tip: None,
        };
        let peers = (1..7).map(peer).collect();
        Status {
            deployments: vec![deployment],
            workers: vec![worker],
            peers,
            ..Status::default()
        }
    }

    fn warnings(status: &Status) -> Vec<String> {
        outlooks(status)
            .iter()
            .filter_map(Outlook::warning)
            .collect()
    }

    pub fn waiting_for_a_person() -> Status {
        use bulkhead_protocol::admin::{Hindrance, Phase, StartCode, Waiting, Word};
        let mut status = with_one_poor_link();
        status.phase = Phase::Ready;
        status.hindrance = Some(Hindrance::LogCannotMove);
        status.deployments[0].shards_without_quorum = vec![0];
        status.waiting = vec![Waiting {
            address: "a:7001".into(),
            start: StartCode(77),
            word: Word::Lost,
        }];
        status
    }

    #[test]
    fn only_a_link_that_cannot_carry_a_round_within_its_window_is_called_poor() {
        let mut status = with_one_poor_link();
        assert_eq!(
            warnings(&status),
            [
                "a:7001 to operator-2: a round of lane takes about 121 s (30 MB at 2.0 Mbit/s), and its window is 60 s"
            ]
        );
        status.deployments[0].period_ms = 600_000;
        assert_eq!(warnings(&status), [""; 0]);
        status.deployments[0].circuits.network.megabits_per_second = 2;
        assert_eq!(warnings(&status).len(), 3);
        // Windows that are closed by hand have no length.
        status.deployments[0].period_ms = 0;
        assert_eq!(warnings(&status), [""; 0]);
    }

    #[test]
    fn each_transport_is_shown_with_its_peers() {
        assert_eq!(
            describe(&with_one_poor_link().workers[0].links),
            [
                "QUIC to 1, 2; up to 60.0 ms and 9.00% lost",
                "TCP (cubic) to 3; up to 60.0 ms"
            ]
        );
    }
}
