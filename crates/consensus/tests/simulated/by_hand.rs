//! Blocks that administrators finalize by hand.

use crate::{
    ALL,
    cluster::{Cluster, announcement, key, roster},
    epochs::finalizes,
    millis, simulate,
};
use bulkhead_consensus::{
    Channel, Final, LogMessage, Position, Verifier,
    by_hand::{UnsignedLots, read_certificates},
    refounding::read_log,
};
use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::fixtures;
use bytes::Bytes;

const SURVIVORS: usize = 3;

fn resumption() -> Bytes {
    codec::encode(&fixtures::resumption(&fixtures::ledger(1)))
}

/// The entry becomes final at the other four, and no survivor learns that. Gives the log as the survivors resume it.
async fn resume_after(cluster: &Cluster, entry: Bytes) -> Vec<Final> {
    cluster.lose(|_, to, message| {
        let is_proof = matches!(
            message,
            LogMessage::Finals(_)
                | LogMessage::Engine(_, Channel::Certificates | Channel::Resolver, _)
        );
        to < SURVIVORS && (is_proof || finalizes(message).is_some())
    });
    cluster.submit(6, entry.clone());
    cluster.until(|| cluster.has(6, &entry)).await;
    assert!((0..SURVIVORS).all(|it| !cluster.has(it, &entry)));
    ALL.iter().for_each(|it| cluster.machine(*it).crash());

    let roster = roster();
    let (mut blocks, mut certificates) = (Vec::new(), Vec::new());
    for survivor in 0..SURVIVORS {
        let host = cluster.machine(survivor).boot();
        let (log, pending) = read_log(&host, &roster, &Position::genesis(&roster), None)
            .await
            .unwrap();
        assert!(log.is_empty());
        blocks.extend(pending);
        certificates.extend(
            read_certificates(&host, &Verifier::new(&roster))
                .await
                .unwrap(),
        );
    }
    let mut lots = UnsignedLots::after(Verifier::new(&roster), blocks.iter(), certificates.iter());
    lots.add_entry(resumption());
    let votes = Vec::from_iter((2..7).map(|it| (OperatorId(it as u8), lots.sign(&key(it)))));
    let votes = Vec::from_iter(votes.iter().map(|(voter, votes)| (*voter, votes)));
    assert!(
        lots.certify(&votes[1..]).is_none(),
        "four signatures are enough"
    );
    lots.certify(&votes).unwrap()
}

#[test]
fn a_block_that_is_final_only_on_the_lost_disks_is_kept() {
    // The second ends its consensus epoch, so the resumption is finalized in the next.
    for entry in [Bytes::from("an entry"), announcement(6, 1, [7; 16])] {
        simulate(4, async |cluster| {
            let log = resume_after(&cluster, entry.clone()).await;
            let mut verifier = Verifier::new(&roster());
            log.iter().for_each(|lot| verifier.extend(lot).unwrap());
            let entries = Vec::from_iter(log.iter().flat_map(Final::entries).cloned());
            assert_eq!(
                entries,
                [entry.clone(), resumption()],
                "a final block is lost"
            );
        });
    }
}

/// Every judge here takes any entry, so each leader proposes it.
#[test]
fn no_node_votes_for_a_resumption() {
    simulate(2, async |cluster| {
        cluster.submit(0, resumption());
        cluster.world.sleep(millis(5_000)).await;
        assert!(cluster.world.paths().contains_key("block-refused"));
        assert!(ALL.iter().all(|it| !cluster.has(*it, &resumption())));
    });
}
