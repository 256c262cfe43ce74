//! A party audits a running deployment through the gateways, beside cheaters and floods.

use super::{CHEATERS, lane};
use bulkhead_audit::{Findings, audit_as_party, fetch_as_party};
use bulkhead_client::{Client, Config};
use bulkhead_devnet::local::Node;
use bulkhead_host::{Host, Limits, LinkKind};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Party, SecretKey, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    genesis::Contact,
    limits::Quota,
    log::{Answer, Question},
    motion::{Bidder, Change},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

pub const PATIENCE: Duration = Duration::from_secs(60);

/// Changes the answers that these operators' gateways give.
#[derive(Clone)]
struct Rewrite {
    operators: Vec<OperatorId>,
    rewrite: Arc<dyn Fn(Answer) -> Option<Answer> + Send + Sync>,
}

impl Meddler for Rewrite {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, sent: Message) -> Vec<Message> {
        match sent {
            Message::Reply(Reply::Log(question, answer))
                if self.operators.contains(&insider.me) =>
            {
                let reply = |answer| Message::Reply(Reply::Log(question, answer));
                (self.rewrite)(answer).map(reply).into_iter().collect()
            }
            sent => vec![sent],
        }
    }
}

fn rewrite(
    scenario: &mut Scenario,
    operators: &[OperatorId],
    rewrite: impl Fn(Answer) -> Option<Answer> + Send + Sync + 'static,
) {
    let meddler = Rewrite {
        operators: operators.to_vec(),
        rewrite: Arc::new(rewrite),
    };
    let meddler = move || Box::new(meddler.clone()) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(meddler));
}

fn with_period(seconds: u64) -> Scenario {
    let mut scenario = lane();
    scenario.exchange_mut().period = Duration::from_secs(seconds);
    scenario
}

/// A party, once the first round is published.
pub async fn party(cluster: &Cluster) -> Client {
    while cluster.history.facts().results.is_empty() {
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
    let exchange = &cluster.scenario.exchanges[0];
    let key = exchange.keys.values().next().unwrap().clone();
    let config = Config {
        engine: Some(exchange.engine.clone()),
        ..Config::new(cluster.contacts.clone(), exchange.program.name.clone(), key)
    };
    let host = cluster.world.machine("auditor").boot();
    Client::start(host, config).await.unwrap()
}

pub fn run(scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) {
    let script = async |cluster: &Cluster| {
        script(cluster).await;
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}

async fn findings_of_the_administrator(cluster: &Cluster, client: &Client) -> Findings {
    let host = cluster.world.host();
    let record = bulkhead_audit::fetch(&host, &cluster.admin, client).await;
    record.unwrap().audit(client.engine()).unwrap()
}

/// The honest operators are far away, so the cheaters' answers always come first.
fn finds_the_truth_beside(lie: fn(Answer) -> Option<Answer>) {
    let mut scenario = with_period(20);
    rewrite(&mut scenario, &CHEATERS, lie);
    run(scenario, async |cluster| {
        cluster.world.set_distances(|from, to| {
            let is_cheater =
                |name: &str| CHEATERS.iter().any(|it| name.starts_with(&it.to_string()));
            let is_far = to == "auditor" && !is_cheater(from);
            Duration::from_millis(if is_far { 200 } else { 0 })
        });
        let client = party(cluster).await;
        let start = cluster.world.elapsed();
        let (record, findings) = fetch_as_party(&client, PATIENCE).await.unwrap();
        assert!(cluster.world.elapsed() - start < Duration::from_secs(5));
        assert!(findings.windows == 1 && findings.bids > 0);
        assert_eq!(findings, record.audit(client.engine()).unwrap());
        assert_eq!(findings, audit_as_party(&client, PATIENCE).await.unwrap());
        assert_eq!(
            findings,
            findings_of_the_administrator(cluster, &client).await
        );
    });
}

/// True lots, but too few.
fn cut_short(answer: Answer) -> Option<Answer> {
    let Answer::Lots { mut lots, .. } = answer else {
        return Some(answer);
    };
    lots.truncate(1);
    Some(Answer::Lots { tip: 0, lots })
}

#[test]
fn two_gateways_cannot_cut_the_log_short() {
    finds_the_truth_beside(cut_short);
}

#[test]
fn two_silent_gateways_hold_up_no_audit() {
    finds_the_truth_beside(|_| None);
}

#[test]
fn nor_do_two_that_promise_more_and_give_forgeries() {
    finds_the_truth_beside(|answer| match answer {
        Answer::Genesis(mut genesis) => {
            genesis.signatures.reverse();
            Some(Answer::Genesis(genesis))
        }
        Answer::Lots { mut lots, .. } => {
            for lot in &mut lots {
                let mut bytes = lot.to_vec();
                bytes[lot.len() / 2] ^= 1;
                *lot = bytes.into();
            }
            let tip = u64::MAX;
            Some(Answer::Lots { tip, lots })
        }
        piece => Some(piece),
    });
}

/// Two honest operators answer as if they had missed the round. Only the other three show it.
#[test]
fn a_party_that_hears_only_cheaters_and_laggards_says_that_the_log_may_be_cut_short() {
    let laggards = [OperatorId(2), OperatorId(3)];
    let mut scenario = with_period(20);
    rewrite(&mut scenario, &[CHEATERS, laggards].concat(), cut_short);
    rewrite(&mut scenario, &[4, 5, 6].map(OperatorId), |_| None);
    run(scenario, async |cluster| {
        let client = party(cluster).await;
        let outcome = audit_as_party(&client, Duration::from_secs(5)).await;
        assert!(outcome.unwrap_err().to_string().contains("cut short"));
    });
}

#[test]
fn a_party_audits_while_two_control_nodes_are_down_and_waits_for_a_third_that_restarts() {
    run(with_period(20), async |cluster| {
        let client = party(cluster).await;
        let controls = [4, 5, 6].map(|number| {
            Member::Node(Node {
                operator: OperatorId(number),
                worker: None,
            })
        });
        for control in &controls {
            cluster.machine(control).kill();
        }
        let restart = async {
            cluster.world.sleep(Duration::from_secs(3)).await;
            cluster.boot(&controls[0]);
        };
        let (findings, ()) = tokio::join!(biased; audit_as_party(&client, PATIENCE), restart);
        assert!(findings.unwrap().windows >= 1);
        cluster.boot(&controls[1]);
        cluster.boot(&controls[2]);
    });
}

/// Asks without a pause for answers, and hangs up every few seconds.
async fn pester(host: Host, key: SecretKey, contact: Contact, gateway: usize, name: String) {
    const LIMITS: Limits = Limits {
        kind: LinkKind::Bidder,
        frame_bytes: 64 << 20,
        queue_bytes: 1 << 20,
    };
    let address = &contact.gateways[gateway % contact.gateways.len()];
    let hello = codec::encode(&Request::Hello {
        deployment: name,
        wants_code: true,
    });
    loop {
        let link = host.connect(address, &key, &contact.key, LIMITS).await;
        let link = link.unwrap();
        link.sender.send(hello.clone());
        for nonce in 0..20 {
            let question = Question::Lots { after: 0, nonce };
            link.sender.send(codec::encode(&Request::Log(question)));
            host.sleep(Duration::from_millis(200)).await;
        }
    }
}

/// The flood is aimed at one of the five operators that answer, so the audit needs its turns there.
/// Those are so far apart that the log has always grown meanwhile.
#[test]
fn a_flood_of_640_parties_of_which_200_audit_gets_40_answers_a_second_and_an_audit_gets_its_turns()
{
    const VICTIM: OperatorId = OperatorId(3);
    let mut scenario = with_period(20);
    scenario.workers = 2;
    rewrite(&mut scenario, &CHEATERS, |_| None);
    let answers = Arc::new(AtomicU64::new(0));
    let counter = answers.clone();
    rewrite(&mut scenario, &[VICTIM], move |answer| {
        counter.fetch_add(1, Relaxed);
        Some(answer)
    });
    run(scenario, async |cluster| {
        let client = party(cluster).await;
        let random = &mut cluster.world.rng();
        let keys: Vec<_> = (0..640).map(|_| SecretKey::generate(random)).collect();
        let bidder = |(number, key): (u32, &SecretKey)| Bidder {
            party: Party {
                number,
                ..client.party()
            },
            key: key.public().clone(),
            quota: Quota::UNLIMITED,
        };
        let admit = |bidders| {
            cluster.admin.change(Change::Admit {
                deployment: 0,
                bidders,
            })
        };
        admit((1000..).zip(&keys).map(bidder).collect())
            .await
            .unwrap();
        // The others get no answer at all.
        let naming = keys[..200]
            .iter()
            .map(|key| cluster.admin.name_auditor(key.public()));
        for named in naming {
            named.await.unwrap();
        }
        cluster.world.sleep(Duration::from_secs(1)).await;

        let host = cluster.world.machine("flood").boot();
        let contact = &cluster.contacts.operators[VICTIM.index()];
        let start_party = |(gateway, key): (usize, &SecretKey)| {
            let name = client.program().name.clone();
            host.spawn(pester(
                host.clone(),
                key.clone(),
                contact.clone(),
                gateway,
                name,
            ))
        };
        let _flood: Vec<_> = keys.iter().enumerate().map(start_party).collect();
        let start = cluster.world.elapsed();
        let keep_growing = async {
            for number in 2000.. {
                let key = SecretKey::generate(&mut cluster.world.rng());
                admit(vec![bidder((number, &key))]).await.unwrap();
                cluster.world.sleep(Duration::from_secs(1)).await;
            }
        };
        let audit = async {
            cluster.world.sleep(Duration::from_secs(2)).await;
            audit_as_party(&client, PATIENCE).await
        };
        tokio::select! {
            biased;
            () = keep_growing => unreachable!(),
            findings = audit => assert!(findings.unwrap().windows >= 1),
        }
        let seconds = (cluster.world.elapsed() - start).as_secs_f64();
        let rate = answers.load(Relaxed) as f64 / seconds;
        assert!((20.0..=41.0).contains(&rate), "{rate} answers a second");
    });
}

/// A control node rests in proportion to how long a read took, and one may take very long.
#[test]
fn a_disk_that_hung_during_an_audit_holds_up_no_later_one() {
    let mut scenario = with_period(200);
    rewrite(&mut scenario, &CHEATERS, |_| None);
    run(scenario, async |cluster| {
        let client = party(cluster).await;
        let control = |number| {
            cluster.machine(&Member::Node(Node {
                operator: OperatorId(number),
                worker: None,
            }))
        };
        let victim = control(3);
        cluster.world.sleep(Duration::from_secs(5)).await;
        // The read will wait behind the writing of a block that the victim has missed.
        let peers = [0, 1, 2, 4, 5, 6].map(control);
        for peer in &peers {
            cluster.world.cut(peer, &victim);
        }
        let bidders = vec![Bidder {
            party: Party {
                number: 1000,
                ..client.party()
            },
            key: SecretKey::generate(&mut cluster.world.rng())
                .public()
                .clone(),
            quota: Quota::UNLIMITED,
        }];
        let admit = cluster.admin.change(Change::Admit {
            deployment: 0,
            bidders,
        });
        cluster
            .world
            .host()
            .timeout(Duration::from_secs(2), admit)
            .await;
        victim.set_disk_hanging(true);
        for peer in &peers {
            cluster.world.mend(peer, &victim);
        }
        cluster.world.sleep(Duration::from_secs(5)).await;
        assert!(audit_as_party(&client, PATIENCE / 4).await.is_err());
        victim.set_disk_hanging(false);
        let findings = audit_as_party(&client, PATIENCE).await;
        assert!(findings.unwrap().windows >= 1);
    });
}
