//! An operator that keeps asking for carries must not keep bidders from stored results.

use bulkhead_client::{Client, Config, Focus};
use bulkhead_host::Task;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Window, codec};
use bulkhead_worker::wire::{CARRY_LIMITS, Greeting};
use bulkhead_workload::Arbitrary;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const TWO_STAGES: &str = "
committee 7 tolerating 2;
party Payer;

program accounts(account: u8) {
    state per account;
    state balance: u64 {read: nobody, trust: all} = 0;
    stage paying;
    input deposit: u64? from Payer {read: Payer, trust: Payer};
    balance += (endorse deposit to {trust: all}).or(0);
    stage drawing;
    input draw: u64? from Payer {read: Payer, trust: Payer};
    balance -= (endorse draw to {trust: all}).or(0);
    output left to Payer = declassify balance to {read: Payer};
}";
const CHEATER: OperatorId = OperatorId(6);

/// Keeps four requests under way at every peer, for the two oldest carries that are still served.
/// It gives bidders no reply.
struct CarryFlood {
    is_flooding: Arc<AtomicBool>,
    oldest_round: Arc<AtomicU64>,
    floods: Vec<Task>,
}

impl Meddler for CarryFlood {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if insider.me != CHEATER || !insider.identity.is_worker {
            return vec![message];
        }
        if let Some(deployment) = insider.ledger.as_ref().and_then(|it| it.deployment(0)) {
            let round = deployment.first_in_backlog().round.saturating_sub(1);
            self.oldest_round.store(round, Relaxed);
        }
        if self.floods.is_empty() && self.is_flooding.load(Relaxed) {
            for peer in 0..6 {
                for later in [0, 1, 0, 1] {
                    self.floods.push(self.flood(insider, peer, later));
                }
            }
        }
        match message {
            Message::Reply(_) => Vec::new(),
            message => vec![message],
        }
    }
}

impl CarryFlood {
    fn flood(&self, insider: &Insider, peer: usize, later: u64) -> Task {
        let host = insider.host.clone();
        let key = insider.identity.key.clone();
        let contact = insider.identity.cluster.operators[peer].clone();
        let is_flooding = self.is_flooding.clone();
        let oldest_round = self.oldest_round.clone();
        insider.host.spawn(async move {
            while is_flooding.load(Relaxed) {
                let window = Window {
                    deployment: 0,
                    round: oldest_round.load(Relaxed) + later,
                    stage: 1,
                };
                let connecting =
                    host.connect(&contact.gateways[0], &key, &contact.key, CARRY_LIMITS);
                let mut link = connecting.await.unwrap();
                link.sender
                    .send(codec::encode(&Greeting::Carry(window.shard(0))));
                link.receiver.recv().await;
            }
        })
    }
}

/// How long a bidder that has been away waits for the results of round 0, if it is a minute at most.
fn wait_for_old_results(seed: u64, floods: bool) -> Option<Duration> {
    let plan = Arbitrary {
        rounds: 6,
        auctions: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(TWO_STAGES, |interface| plan.generate(interface))
        .unwrap();
    // The flood has a gap whenever a window closes. Real windows are ten minutes apart.
    scenario.exchange_mut().period = Duration::from_secs(70);
    // It stands for the time that a record takes to read and decode, which is free here.
    scenario.flush_time_max = Duration::from_millis(50);
    scenario.cheats.insert(CHEATER, Vec::new());
    let is_flooding = Arc::<AtomicBool>::default();
    let shared = is_flooding.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(CarryFlood {
            is_flooding: shared.clone(),
            oldest_round: Arc::default(),
            floods: Vec::new(),
        })
    }));

    let mut wait = None;
    stage(seed, scenario, async |cluster: &Cluster| {
        let has_read_round_5 = || {
            let facts = cluster.history.facts();
            facts.results.keys().any(|(window, _)| window.round == 5)
        };
        while !has_read_round_5() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        is_flooding.store(floods, Relaxed);
        cluster.world.sleep(Duration::from_secs(2)).await;

        let exchange = &cluster.scenario.exchanges[0];
        let key = exchange.keys.values().next().unwrap().clone();
        let config = Config::new(cluster.contacts.clone(), exchange.program.name.clone(), key);
        let host = cluster.world.machine("returning").boot();
        let client = Client::start(host.clone(), config).await.unwrap();
        let start = cluster.world.elapsed();
        let reading = client.results(Window::first(0), &Focus::OWN);
        if host
            .timeout(Duration::from_secs(60), reading)
            .await
            .is_some()
        {
            wait = Some(cluster.world.elapsed() - start);
        }
        is_flooding.store(false, Relaxed);
    })
    .unwrap();
    println!("seed {seed}, flood {floods}: the results of round 0 took {wait:?}");
    wait
}

#[test]
fn a_flood_of_requests_for_carries_keeps_no_bidder_from_stored_results() {
    let waits = [0, 1].map(|seed| wait_for_old_results(seed, true));
    assert!(waits.iter().all(Option::is_some));
}

/// The control.
#[test]
fn a_bidder_that_was_away_reads_stored_results() {
    assert!(wait_for_old_results(0, false).is_some());
}
