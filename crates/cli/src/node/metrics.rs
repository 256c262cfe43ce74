//! A node's status as Prometheus metrics. All of it is public, or about the node alone: no bid is
//! in reach.

use super::Reading;
use crate::links;
use bulkhead_cold_store::ColdStore;
use bulkhead_primitives::link::{LinkStatus, Transport};
use bulkhead_protocol::{
    admin::{DeploymentStatus, PeerStatus, Status},
    feed::Counters,
    release::Release,
};
use bulkhead_worker::{Histogram, Waits};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};
use std::{fmt, path::Path};

/// The media type of a page. Prometheus picks its parser by it.
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The metrics of one reading, in the order in which they are shown.
#[derive(Debug, Default)]
struct Page(Vec<Family>);

#[derive(Debug)]
struct Family {
    /// A name that ends in `_total` is a counter, and one that ends in `_wait_seconds` a histogram.
    name: &'static str,
    help: &'static str,
    samples: Vec<Sample>,
}

#[derive(Debug)]
struct Sample {
    labels: Vec<(&'static str, String)>,
    value: Value,
}

impl Family {
    fn release(&mut self, labels: &[(&'static str, &str)], release: &Release) {
        let circuits = format!("{:.16}", release.circuits.to_string());
        let own = [("release", &*release.name), ("circuits", &circuits)];
        self.sample(&[labels, &own].concat(), 1_u8);
    }

    fn sample(&mut self, labels: &[(&'static str, &str)], value: impl Into<Value>) {
        let labels = labels.iter().map(|&(label, key)| (label, key.to_owned()));
        self.samples.push(Sample {
            labels: labels.collect(),
            value: value.into(),
        });
    }
}

#[derive(Debug, Clone, Copy)]
enum Value {
    Whole(u64),
    Real(f64),
    Waits(Histogram),
}

impl From<f64> for Value {
    fn from(value: f64) -> Self {
        Self::Real(value)
    }
}

macro_rules! whole {
    ($($integer:ty),*) => {$(
        impl From<$integer> for Value {
            fn from(value: $integer) -> Self {
                Self::Whole(value as u64)
            }
        }
    )*};
}
whole!(u8, u16, u32, u64, usize);

impl Value {
    fn encode(self, kind: MetricType, encoder: &mut MetricEncoder) -> fmt::Result {
        match (kind, self) {
            (_, Self::Waits(Histogram { counts, sum })) => {
                let bounds = Histogram::BOUNDS_MS.map(|bound| bound as f64 / 1e3);
                let buckets: Vec<_> = bounds
                    .into_iter()
                    .chain([f64::INFINITY])
                    .zip(counts)
                    .collect();
                let count = counts.iter().sum();
                encoder.encode_histogram::<NoLabelSet>(sum.as_secs_f64(), count, &buckets, None)
            }
            (MetricType::Counter, Self::Whole(value)) => {
                encoder.encode_counter::<NoLabelSet, _, u64>(&value, None)
            }
            (MetricType::Counter, Self::Real(value)) => {
                encoder.encode_counter::<NoLabelSet, _, u64>(&value, None)
            }
            // The library's gauges are signed.
            (_, Self::Whole(value)) => {
                encoder.encode_gauge(&i64::try_from(value).unwrap_or(i64::MAX))
            }
            (_, Self::Real(value)) => encoder.encode_gauge(&value),
        }
    }
}

impl Collector for Page {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for family in &self.0 {
            // The encoder puts the suffix back on each sample.
            let (name, kind) = match family.name.strip_suffix("_total") {
                Some(stem) => (stem, MetricType::Counter),
                None if family.name.ends_with("_wait_seconds") => {
                    (family.name, MetricType::Histogram)
                }
                None => (family.name, MetricType::Gauge),
            };
            let mut encoder = encoder.encode_descriptor(name, family.help, None, kind)?;
            for Sample { labels, value } in &family.samples {
                if labels.is_empty() {
                    value.encode(kind, &mut encoder)?;
                } else {
                    value.encode(kind, &mut encoder.encode_family(labels)?)?;
                }
            }
        }
        Ok(())
    }
}

impl Page {
    fn text(self) -> String {
        let mut page = self.unfinished_text();
        text::encode_eof(&mut page).expect("a string takes any text");
        page
    }

    fn unfinished_text(self) -> String {
        let mut registry = Registry::with_prefix("bulkhead");
        registry.register_collector(Box::new(self));
        let mut page = String::new();
        text::encode_registry(&mut page, &registry).expect("a string takes any text");
        page
    }

    fn family(&mut self, name: &'static str, help: &'static str) -> &mut Family {
        self.0.push(Family {
            name,
            help,
            samples: Vec::new(),
        });
        self.0.last_mut().expect("it was just pushed")
    }

    fn one(&mut self, name: &'static str, help: &'static str, value: impl Into<Value>) {
        self.family(name, help).sample(&[], value);
    }

    fn each<V: Into<Value>>(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        values: impl Iterator<Item = (String, V)>,
    ) {
        let family = self.family(name, help);
        for (key, value) in values {
            family.sample(&[(label, &key)], value);
        }
    }

    /// For the links of the control node, and of each worker that reports.
    fn each_link(
        &mut self,
        name: &'static str,
        help: &'static str,
        status: &Status,
        read: fn(&LinkStatus) -> Option<f64>,
    ) {
        let family = self.family(name, help);
        let mut processes = vec![("control", &status.links)];
        for worker in status.workers.iter().filter(|worker| worker.alive) {
            processes.push((&worker.address, &worker.links));
        }
        for (process, its_links) in processes {
            for link in its_links {
                let Some(value) = read(link) else { continue };
                let peer = link.peer.0.to_string();
                let transport = links::transport_name(link);
                let labels = [
                    ("process", process),
                    ("operator", &peer),
                    ("kind", &link.kind),
                    ("transport", &transport),
                ];
                family.sample(&labels, value);
            }
        }
    }

    fn releases(&mut self, status: &Status) {
        let help = "The release that an operator last told the log that it runs.";
        let family = self.family("operator_release", help);
        for (operator, release) in &status.releases {
            family.release(&[("operator", &operator.0.to_string())], release);
        }
        let help = "Workers whose release lacks the circuits of a deployment that is not retired.";
        let family = self.family("workers_without_circuits", help);
        for deployment in status
            .deployments
            .iter()
            .filter(|it| it.last_round.is_none())
        {
            let alive = status.workers.iter().filter(|worker| worker.alive);
            let releases = alive.filter_map(|worker| worker.release.as_ref());
            let lacking = releases.filter(|it| !it.has_circuits(deployment.circuits.hash));
            family.sample(&[("deployment", &deployment.name)], lacking.count());
        }
    }

    fn links(&mut self, status: &Status) {
        let help = "A link's round trip. On TCP, that of its handshake.";
        self.each_link("link_round_trip_seconds", help, status, |link| {
            Some(link.round_trip_us as f64 / 1e6)
        });
        self.each_link(
            "link_sent_packets_total",
            "Packets sent by QUIC.",
            status,
            |link| match link.transport {
                Transport::Quic { sent_packets, .. } => Some(sent_packets as f64),
                Transport::Tcp { .. } => None,
            },
        );
        self.each_link(
            "link_lost_packets_total",
            "Packets that QUIC has lost.",
            status,
            |link| match link.transport {
                Transport::Quic { lost_packets, .. } => Some(lost_packets as f64),
                Transport::Tcp { .. } => None,
            },
        );
        self.each_link(
            "link_congestion_window_bytes",
            "What QUIC may send in one round trip.",
            status,
            |link| match link.transport {
                Transport::Quic { window_bytes, .. } => Some(window_bytes as f64),
                Transport::Tcp { .. } => None,
            },
        );

        let name = "link_share_of_period";
        let family = self.family(name, "The time that a link would take over a window, as a share of the period. Above 1, rounds pile up.");
        for outlook in links::outlooks(status) {
            let peer = outlook.peer.0.to_string();
            let labels = [
                ("process", outlook.worker),
                ("operator", &peer),
                ("deployment", &outlook.deployment.name),
            ];
            family.sample(&labels, outlook.share_of_window);
        }
    }
}

/// The start of every node's page.
pub fn of_process(folder: &Path, cold_store: Option<&ColdStore>) -> String {
    let mut page = Page::default();
    page.one(
        "resident_bytes",
        "The memory that this process holds.",
        super::resident_bytes(),
    );
    page.family("release", "The release that this process runs.")
        .release(&[], bulkhead_deployment::this_release());
    if let Ok(disk) = rustix::fs::statvfs(folder) {
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        let help = "The size of the file system that has this node's folder.";
        page.one("disk_size_bytes", help, bytes(disk.f_blocks));
        let help = "What this node may still write there.";
        page.one("disk_free_bytes", help, bytes(disk.f_bavail));
    }
    if let Some(usage) = cold_store.map(ColdStore::usage) {
        let help = "Bytes written to the cold store, and read back.";
        page.one("cold_store_written_bytes_total", help, usage.written_bytes);
        let help = "Other bytes read from the cold store.";
        page.one("cold_store_read_bytes_total", help, usage.read_bytes);
        let help = "Calls that the cold store failed.";
        page.one("cold_store_failures_total", help, usage.failures);
        let help = "How often the cold store lacked something that it had taken.";
        page.one("cold_store_losses_total", help, usage.losses);
        let help = "Windows and volumes that were read only to check them.";
        page.one("cold_store_scrubbed_total", help, usage.scrubbed);
    }
    page.unfinished_text()
}

pub fn of_control(status: &Status) -> Reading {
    let mut page = Page::default();
    let ready = status.is_ready();
    page.one(
        "ready",
        "Whether this node has caught up and takes its full part.",
        u8::from(ready),
    );
    page.one(
        "sent_bytes_total",
        "Bytes written to links.",
        status.sent_bytes,
    );
    page.one("epoch", "The epoch of the newest seeds.", status.epoch);
    page.one(
        "ceremony_running",
        "Whether a ceremony is waiting for someone.",
        u8::from(status.ceremony_awaits.is_some()),
    );
    page.one(
        "log_tip",
        "The view of the log's last final block.",
        status.log_tip,
    );
    page.one("log_view", "The view that the log is in.", status.log_view);
    page.one(
        "log_pending_entries",
        "Entries that wait for a block.",
        status.log_pending,
    );
    page.one(
        "pending_motions",
        "Motions approved here and not yet enacted.",
        status.motions.len(),
    );
    page.one(
        "motions_awaiting_approval",
        "Motions that other operators approve, and this one does not.",
        status.motions_awaiting_us,
    );
    page.one(
        "named_operators",
        "Operators against whom the log holds evidence.",
        status.blamed.len(),
    );

    let peers = |read: fn(&PeerStatus) -> Option<f64>| {
        status
            .peers
            .iter()
            .filter_map(move |peer| Some((peer.operator.0.to_string(), read(peer)?)))
    };
    let voting = peers(|peer| Some(u8::from(peer.voting && peer.round_trip_us.is_some()).into()));
    page.each(
        "peer_voting",
        "Whether a peer answers, and says that it votes.",
        "operator",
        voting,
    );
    let round_trips = peers(|peer| Some(peer.round_trip_us? as f64 / 1e6));
    page.each(
        "peer_round_trip_seconds",
        "The last round trip to a peer.",
        "operator",
        round_trips,
    );
    if let Some(micros) = status.round_trip_us {
        let help = "The round trip to the slowest of the nearest quorum.";
        page.one("measured_round_trip_seconds", help, micros as f64 / 1e6);
    }
    let declared = |it: &DeploymentStatus| {
        (
            it.name.clone(),
            it.circuits.network.round_trip().as_secs_f64(),
        )
    };
    let help = "The round trip that a deployment's circuits are tuned for.";
    page.each(
        "declared_round_trip_seconds",
        help,
        "deployment",
        status.deployments.iter().map(declared),
    );

    let deployments = |read: fn(&DeploymentStatus) -> u64| {
        status
            .deployments
            .iter()
            .map(move |it| (it.name.clone(), read(it)))
    };
    page.each(
        "agreed_rounds",
        "Rounds whose inputs are fixed.",
        "deployment",
        deployments(|it| it.open.round),
    );
    let published = deployments(|it| it.published.map_or(0, |window| window.round + 1));
    page.each(
        "published_rounds",
        "Rounds with certified results, of any stage.",
        "deployment",
        published,
    );
    page.each(
        "shards_without_quorum",
        "Shards that too few operators serve. Rounds wait for them.",
        "deployment",
        deployments(|it| it.shards_without_quorum.len() as u64),
    );
    let help = "A process waits for its administrator. Read `bulkhead status` before you type the command.";
    let family = page.family("awaits_administrator", help);
    for waiting in &status.waiting {
        let command = waiting.start.command(waiting.word);
        family.sample(
            &[("process", &waiting.address), ("command", &command)],
            1_u8,
        );
    }

    let workers = || {
        status
            .workers
            .iter()
            .map(|worker| (worker.address.clone(), worker))
    };
    page.each(
        "worker_alive",
        "Whether a worker reports.",
        "worker",
        workers().map(|(key, it)| (key, u8::from(it.alive))),
    );
    page.each(
        "worker_shards",
        "Shards placed on a worker.",
        "worker",
        workers().map(|(key, it)| (key, it.shards.len())),
    );
    page.each(
        "worker_serving",
        "Shards for which a worker takes bids.",
        "worker",
        workers().map(|(key, it)| (key, it.serving)),
    );
    page.links(status);
    page.releases(status);
    Reading {
        ready,
        metrics: page.text(),
    }
}

pub fn of_worker(ready: bool, counters: &Counters, waits: &Waits) -> Reading {
    let mut page = Page::default();
    page.one(
        "ready",
        "Whether this node has caught up and takes its full part.",
        u8::from(ready),
    );
    page.one(
        "sent_bytes_total",
        "Bytes written to links.",
        counters.sent_bytes,
    );
    let help =
        "From a sheet's arrival at its shard to this worker's receipt, for a sample of the sheets.";
    page.one("receipt_wait_seconds", help, Value::Waits(waits.receipts));
    let help = "From this worker's close of a shard until it has the certified results.";
    page.one("result_wait_seconds", help, Value::Waits(waits.results));
    page.one("bidders", "Bidders who are connected.", counters.bidders);
    page.one(
        "sheets_taken_total",
        "Sheets taken from bidders.",
        counters.sheets_taken,
    );
    page.one(
        "sheets_refused_total",
        "Sheets refused.",
        counters.sheets_refused,
    );
    page.one(
        "bids_cleared_total",
        "Bids computed on.",
        counters.bids_cleared,
    );
    page.one(
        "and_gates_total",
        "ANDs computed on shares.",
        counters.and_gates,
    );
    page.one(
        "triples_ready",
        "ANDs for which triples are in the pool.",
        counters.triples_ready,
    );
    page.one(
        "shards_stalled",
        "Shards with a window that cannot be computed here.",
        counters.shards_stalled,
    );
    page.one(
        "shards_computed_total",
        "Shards of windows computed here.",
        counters.shards_computed,
    );
    page.one(
        "shards_adopted_total",
        "Shards of windows whose results came from a peer.",
        counters.shards_adopted,
    );
    Reading {
        ready,
        metrics: page.text(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_that_wait_for_a_person_show_in_the_metrics_with_what_to_type() {
        let Reading { ready, metrics } = of_control(&links::tests::waiting_for_a_person());
        assert!(!ready);
        for sample in [
            r#"bulkhead_awaits_administrator{process="a:7001",command="bulkhead vouch --lost 77"} 1"#,
            r#"bulkhead_shards_without_quorum{deployment="lane"} 1"#,
        ] {
            assert!(metrics.contains(sample), "{sample} is not in {metrics}");
        }
    }

    #[test]
    fn a_poor_link_and_one_that_stayed_on_tcp_show_in_the_metrics() {
        let metrics = of_control(&links::tests::with_one_poor_link()).metrics;
        for sample in [
            r#"bulkhead_link_share_of_period{process="a:7001",operator="2",deployment="lane"} 2.01"#,
            r#"bulkhead_link_share_of_period{process="a:7001",operator="1",deployment="lane"} 0.03"#,
            r#"operator="3",kind="bulkhead-joint/1",transport="TCP (cubic)"} 0.06"#,
        ] {
            assert!(metrics.contains(sample), "{sample} is not in\n{metrics}");
        }
    }

    #[test]
    fn a_wait_counts_in_every_bucket_that_it_is_within() {
        let mut waits = Waits::default();
        for millis in [100, 101, 400_000] {
            waits.results.add(std::time::Duration::from_millis(millis));
        }
        let metrics = of_worker(true, &Counters::default(), &waits).metrics;
        for (bound, count) in [
            ("0.05", 0),
            ("0.1", 1),
            ("0.25", 2),
            ("300.0", 2),
            ("+Inf", 3),
        ] {
            let sample = format!("bulkhead_result_wait_seconds_bucket{{le=\"{bound}\"}} {count}\n");
            assert!(metrics.contains(&sample), "{sample} is not in\n{metrics}");
        }
    }

    #[test]
    fn a_page_has_whole_numbers_escaped_labels_and_counters_that_keep_their_suffix() {
        let mut page = Page::default();
        page.one("sent_bytes_total", "Bytes.", 7_u64);
        page.each(
            "rounds",
            "Rounds.",
            "deployment",
            [("a\"\n".to_owned(), 1_u64)].into_iter(),
        );
        let expected = r#"# HELP bulkhead_sent_bytes Bytes.
# TYPE bulkhead_sent_bytes counter
bulkhead_sent_bytes_total 7
# HELP bulkhead_rounds Rounds.
# TYPE bulkhead_rounds gauge
bulkhead_rounds{deployment="a\"\n"} 1
# EOF
"#;
        assert_eq!(page.text(), expected);
    }
}
