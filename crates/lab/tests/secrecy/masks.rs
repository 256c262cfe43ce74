//! No mask is used on two things.
//!
//! Two deployments of one program get the very same bids, in every auction and every round, while
//! operators crash, frames are lost and the seeds are renewed. A label that left anything out would
//! then put the same mask on the same value, and the two would look alike. That a retry under one
//! label sends the same bytes is checked in every simulation, by the wiretap.

use super::recording::Recording;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, MpcAddress, Peer, TappedLink},
    simulate::{Cluster, Member, Scenario},
};
use bulkhead_language::interface::Interface;
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::{OperatorId, Outcome, Party, Shard};
use bulkhead_workload::{Listing, Row, Workload};
use std::{collections::BTreeSet, time::Duration};

/// It has sealed bids, gates, private outputs and a secret that it carries from round to round.
pub const SOURCE: &str = "
committee 7 tolerating 2;
family Member;

program highest(one: Member, other: Member, book: u8) {
    state per book;
    state record: u64 {read: nobody, trust: all} = 0;
    input first: u64? from one {read: one, trust: one};
    input second: u64? from other {read: other, trust: other};
    let (first, second) = endorse (first.or(0), second.or(0)) to {trust: all};

    let higher = if first > second { first } else { second };
    record = if higher > record { higher } else { record };
    output highest to one | other = declassify record to {read: one | other};
}";
const ROUNDS: u64 = 5;
const AUCTIONS: u32 = 3;
/// Long enough that two pieces are never alike by chance.
const PIECE_BYTES: usize = 8;

pub fn workload(interface: &Interface, bids: [u64; 2]) -> Workload {
    let members = [0, 1].map(|number| Party { role: 0, number });
    let places =
        || (0..ROUNDS).flat_map(|round| (0..AUCTIONS).map(move |auction| (round, auction)));
    let rows = |(round, auction)| {
        [0, 1].map(|input| {
            let words = Some([bids[input]].into());
            Row {
                round,
                auction,
                input,
                party: members[input],
                slot: 0,
                version: 1,
                at_ms: 0,
                words,
            }
        })
    };
    let listing = |(round, auction)| {
        let parameters = vec![
            members[0].to_word(),
            members[1].to_word(),
            u64::from(auction),
        ];
        Listing {
            round,
            auction,
            parameters,
        }
    };
    Workload {
        interface: interface.clone(),
        members: vec![2],
        rounds: ROUNDS,
        window_ms: vec![0],
        auctions: places().map(listing).collect(),
        rows: places().flat_map(rows).collect(),
    }
}

/// Restarts one worker after another just after a window closes, every other one on an empty disk.
pub async fn restart_workers(cluster: &Cluster) {
    for (round, operator) in (0..ROUNDS).zip(2..) {
        let is_saved = || {
            let facts = cluster.history.facts();
            facts
                .fates
                .keys()
                .any(|id| facts.sheets[id].sheet.header.shard.window.round == round)
        };
        while !is_saved() {
            cluster.world.sleep(Duration::from_millis(1)).await;
        }
        cluster
            .world
            .sleep(cluster.scenario.exchanges[0].period / 2 + Duration::from_millis(40))
            .await;
        let worker = Member::Node(Node {
            operator: OperatorId(operator),
            worker: Some(0),
        });
        if round % 2 == 1 {
            cluster.machine(&worker).wipe();
        }
        cluster.boot(&worker);
    }
}

/// Loses the first copy of each peer's second vector in every window, so that it has to be asked
/// for again.
#[derive(Default)]
struct Loser(BTreeSet<(Shard, Peer)>);

impl Meddler for Loser {
    fn incoming(&mut self, _: &mut Insider, line: &TappedLink, message: Message) -> Vec<Message> {
        match &message {
            Message::Mpc(MpcAddress { shard, .. }, MpcMessage::Vector { name, .. })
                if name.index == 1 && self.0.insert((*shard, line.peer.clone())) =>
            {
                Vec::new()
            }
            _ => vec![message],
        }
    }
}

/// Everything that became known under a mask, in pieces.
fn masked(recording: &Recording) -> Vec<[u8; PIECE_BYTES]> {
    let mut strings = Vec::new();
    for record in recording
        .staged
        .audits
        .iter()
        .flat_map(|(record, _)| &record.shards[..ROUNDS as usize])
    {
        assert_eq!(record.sheets.len(), 2);
        strings.extend(record.sheets.iter().map(|sheet| sheet.sealed.to_vec()));
        strings.extend(
            recording
                .openings(record.shard().window)
                .gates
                .into_values(),
        );
        // A carry ends in its secret.
        strings.extend(
            record
                .carry
                .0
                .iter()
                .map(|carry| carry[carry.len() - PIECE_BYTES..].to_vec()),
        );
        for result in &record.results {
            let Outcome::Result { private, .. } = &result.outcome else {
                panic!("nobody aborts")
            };
            strings.extend(private.iter().map(|(_, bytes)| bytes.clone()));
        }
    }
    assert!(strings.iter().all(|string| string.len() >= PIECE_BYTES));
    strings
        .iter()
        .flat_map(|string| string.as_chunks().0)
        .copied()
        .collect()
}

fn repeats(pieces: &[[u8; PIECE_BYTES]]) -> usize {
    pieces.len() - pieces.iter().collect::<BTreeSet<_>>().len()
}

#[test]
fn the_same_bids_never_look_alike_across_crashes_retries_rounds_epochs_and_deployments() {
    let record = || {
        let deploy = |scenario: Scenario| {
            scenario
                .deploying(SOURCE, |it| workload(it, [7, 7]))
                .unwrap()
        };
        let mut scenario = deploy(deploy(Scenario::calm()));
        (scenario.weather.loss, scenario.policy.epoch_s) = (0.002, 6);
        scenario
            .meddlers
            .push(Box::new(|| Box::new(Loser::default())));
        Recording::of(0, scenario, restart_workers)
    };
    let recording = record();
    for path in [
        "shard-restarted",
        "shard-rebuilding",
        "joint-ask-vectors",
        "new-epoch",
    ] {
        assert!(recording.staged.took(path) > 0, "{path}");
    }
    let pieces = masked(&recording);
    assert_eq!(repeats(&pieces), 0);

    // The control: a second cluster that draws the same seeds uses every mask again.
    assert_eq!(
        repeats(&[masked(&record()), pieces.clone()].concat()),
        pieces.len()
    );
}
