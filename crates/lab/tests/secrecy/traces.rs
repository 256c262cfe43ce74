//! No bid is ever written down in plaintext, anywhere but on its bidder's own disk.

use super::{
    masks::{SOURCE, restart_workers, workload},
    recording::Recording,
};
use bulkhead_lab::{
    cheaters::Cheat,
    simulate::{Cluster, Member, Scenario},
};
use bulkhead_primitives::{OperatorId, codec};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    fmt::{Debug, Write},
    sync::Arc,
    time::Duration,
};
use tracing::{
    Event, Metadata, Subscriber,
    field::{Field, Visit},
    span::{Attributes, Id, Record},
};

/// The higher is also a private output, and the secret that is carried on.
const BIDS: [u64; 2] = [0x1c3b_5a79_9786_a5b4, 0x7d4e_2f10_c9a8_6b35];

fn spellings(bid: u64) -> Vec<Vec<u8>> {
    let (little, big) = (bid.to_le_bytes(), bid.to_be_bytes());
    let hex = |bytes: [u8; 8]| bytes.map(|byte| format!("{byte:02x}")).concat();
    let listed = |separator| little.map(|byte| byte.to_string()).join(separator);
    let escaped = little.escape_ascii().to_string();
    let texts = [
        bid.to_string(),
        hex(little),
        hex(big),
        listed(", "),
        listed(","),
        escaped,
    ];
    [little.to_vec(), big.to_vec(), codec::encode(&bid).to_vec()]
        .into_iter()
        .chain(texts.map(Vec::from))
        .collect()
}

fn has_a_bid<'a>(strings: impl IntoIterator<Item = &'a Vec<u8>>) -> bool {
    let spellings: Vec<_> = BIDS.into_iter().flat_map(spellings).collect();
    let starts_one = |rest: &[u8]| {
        spellings
            .iter()
            .any(|it| rest[0] == it[0] && rest.starts_with(it))
    };
    strings
        .into_iter()
        .any(|string| (0..string.len()).any(|start| starts_one(&string[start..])))
}

/// Every field of every event and span, at every level.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<String>>);

impl Visit for Log {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        writeln!(self.0.lock(), "{field}={value:?}").unwrap();
    }
}

impl Subscriber for Log {
    fn enabled(&self, _: &Metadata) -> bool {
        true
    }

    fn new_span(&self, span: &Attributes) -> Id {
        span.record(&mut self.clone());
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, values: &Record) {
        values.record(&mut self.clone());
    }

    fn event(&self, event: &Event) {
        event.record(&mut self.clone());
    }

    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

#[derive(Default)]
struct Traces {
    operators_files: BTreeSet<Vec<u8>>,
    bidders_files: BTreeSet<Vec<u8>>,
    /// Every metric is a field of a status.
    statuses: BTreeSet<Vec<u8>>,
}

impl Traces {
    /// Files come and go, so it looks several times in each window.
    async fn gather(&mut self, cluster: &Cluster) {
        loop {
            for member in cluster.members() {
                let files = cluster
                    .machine(&member)
                    .image()
                    .folders
                    .into_values()
                    .flat_map(|it| it.into_values());
                match member {
                    Member::Node(_) => self.operators_files.extend(files),
                    Member::Bidder(_) => self.bidders_files.extend(files),
                }
            }
            let statuses = cluster.admin.statuses(Duration::from_millis(100)).await;
            self.statuses.extend(
                statuses
                    .values()
                    .map(|status| serde_json::to_vec(status).unwrap()),
            );
            cluster.world.sleep(Duration::from_millis(900)).await;
        }
    }
}

#[test]
fn no_bid_is_in_any_frame_log_status_or_error_or_on_an_operators_disk() {
    let mut scenario = Scenario::calm()
        .deploying(SOURCE, |interface| workload(interface, BIDS))
        .unwrap();
    // A liar and lost disks bring out the warnings.
    scenario.cheats.insert(OperatorId(0), vec![Cheat::TwoFaced]);
    let (log, mut traces) = (Log::default(), Traces::default());
    let recording = Recording::of(0, scenario, async |cluster| {
        let _logging = tracing::subscriber::set_default(log.clone());
        futures::join!(traces.gather(cluster), restart_workers(cluster));
    });

    let log = log.0.lock();
    assert!(
        ["signed a lie", "formed a batch", "submitted"]
            .iter()
            .all(|it| log.contains(it))
    );
    assert!(!has_a_bid([&log.as_bytes().to_vec()]), "a log has a bid");
    let frames: BTreeSet<_> = recording
        .frames
        .iter()
        .map(|frame| frame.message.encode().to_vec())
        .collect();
    assert!(!has_a_bid(&frames), "a frame has a bid");
    assert!(
        !traces.statuses.is_empty() && !has_a_bid(&traces.statuses),
        "a status has a bid"
    );
    assert!(
        !has_a_bid(&traces.operators_files),
        "an operator's disk has a bid"
    );

    // The controls: the search finds a bid where there is one, and the files searched are where
    // sheets are kept.
    assert!(has_a_bid(&traces.bidders_files));
    let sealed = &recording.staged.audits[0].0.shards[0].sheets[0].sealed;
    assert!(
        traces
            .operators_files
            .iter()
            .any(|file| file.windows(sealed.len()).any(|part| part == sealed))
    );
}
