//! Every shard of an operator must get a long carry, however many ask for it at once.

use super::{until_read, worker};
use bulkhead_host::Host;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Scenario, stage},
};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Committee, OperatorId, SecretKey, Window, codec};
use bulkhead_protocol::{resting::HandOver, results::Publication, timing};
use bulkhead_worker::wire::{CARRY_LIMITS, Greeting};
use bulkhead_workload::{Arbitrary, Listing};
use futures::future::{join, join_all};
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// Each auction keeps 32 KiB.
const HOARD: &str = "
committee 4 tolerating 1;
party Payer;

program hoard(account: u32) {
    state per account;
    state rows: [[u64; 1024]; 4] = [[18446744073709551615; 1024]; 4];
    input deposit: u64? from Payer {read: all, trust: Payer};
    output shown to all = rows[0][0] ^ (endorse deposit to {trust: all}).or(0);
}";
const AUCTIONS_A_MIB: u32 = 32;
/// The operator whose shards the test plays.
const READER: OperatorId = OperatorId(3);

struct KeyThief(Arc<OnceLock<SecretKey>>);

impl Meddler for KeyThief {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
        if insider.me == READER {
            self.0.get_or_init(|| insider.identity.key.clone());
        }
        vec![it]
    }
}

/// Runs `script` once round 0 has left a carry of so many MiB, with the reader's key.
fn after_a_carry_of(mib: u32, script: impl AsyncFnOnce(&Cluster, &SecretKey)) {
    let workload = |interface: &Interface| {
        let plan = Arbitrary {
            rounds: 1,
            auctions: 1,
            ..Arbitrary::default()
        };
        let mut workload = plan.generate(interface);
        let listing = |auction: u32| Listing {
            round: 0,
            auction,
            parameters: vec![auction.into()],
        };
        workload.auctions = (0..mib * AUCTIONS_A_MIB).map(listing).collect();
        workload.rounds = 2;
        workload
    };
    let calm = Scenario {
        committee: Committee::Four,
        ..Scenario::calm()
    };
    let mut scenario = calm.deploying(HOARD, workload).unwrap();
    scenario.exchange_mut().period = Duration::from_secs(300);
    scenario.cheats.insert(READER, Vec::new());
    let key = Arc::<OnceLock<_>>::default();
    let loot = key.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(KeyThief(loot.clone()))));
    let script = async |cluster: &Cluster| {
        until_read(cluster, 0).await;
        cluster.world.sleep(Duration::from_secs(5)).await;
        script(cluster, key.get().unwrap()).await;
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}

/// One attempt to read the carry from operator 0, as a worker makes it.
async fn read(cluster: &Cluster, host: &Host, key: &SecretKey, patience: Duration) -> Option<()> {
    let contact = &cluster.contacts.operators[0];
    let connecting = host.connect(&contact.gateways[0], key, &contact.key, CARRY_LIMITS);
    let mut link = connecting.await.ok()?;
    let greeting = Greeting::Carry(Window::first(0).shard(0));
    link.sender.send(codec::encode(&greeting));
    let frame = host.timeout(patience, link.receiver.recv()).await??;
    let (_, HandOver { carry: pages, .. }): (Publication, _) = codec::decode(&frame).unwrap();
    for _ in pages {
        link.sender.send(codec::encode(&true));
        link.receiver.recv().await?;
    }
    Some(())
}

/// Four transfers cost more than a reader waits for.
#[test]
fn those_who_give_up_on_a_carry_do_not_keep_their_operator_in_debt() {
    after_a_carry_of(96, async |cluster, key| {
        let host = cluster.world.machine("shards").boot();
        let shard = async |_| {
            while read(cluster, &host, key, timing::STEP_TIMEOUT)
                .await
                .is_none()
            {
                host.sleep(timing::HEDGE).await;
            }
        };
        // Their allowance covers them in 45 s.
        let all = host.timeout(Duration::from_secs(150), join_all((0..16).map(shard)));
        assert!(all.await.is_some(), "some shards never get the carry");
    });
}

#[test]
fn a_carry_is_sent_although_its_record_takes_long_to_read() {
    after_a_carry_of(1, async |cluster, key| {
        let world = &cluster.world;
        // Nothing is in its memory then.
        cluster.machine(&worker(0)).kill();
        cluster.boot(&worker(0));
        world.sleep(Duration::from_secs(30)).await;
        let disk = cluster.machine(&worker(0));
        disk.set_disk_hanging(true);
        let slow_reading = async {
            world.sleep(2 * timing::STEP_TIMEOUT).await;
            disk.set_disk_hanging(false);
        };
        let host = world.machine("shards").boot();
        let start = world.elapsed();
        let reading = async {
            let carry = read(cluster, &host, key, Duration::from_secs(120)).await;
            (carry, world.elapsed() - start)
        };
        let ((carry, wait), ()) = join(reading, slow_reading).await;
        assert!(carry.is_some(), "the worker gave up after {wait:?}");
        assert!(wait > timing::STEP_TIMEOUT, "no record was read");
    });
}
