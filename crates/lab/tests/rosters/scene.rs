//! A rule with secret state, and the steps of the runbook's two procedures.

use bulkhead_client::{Client, Config, roster};
use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, Scenario, Staged, stage};
use bulkhead_primitives::{Digest, OperatorId, Party, SecretKey};
use bulkhead_protocol::{
    ledger::Ledger,
    motion::Change,
    roster::{Addresses, RosterChange, Rotation, SignedRotation},
};
use bulkhead_workload::{Listing, Row, Workload};
use std::time::Duration;

const SAVINGS: &str = "
committee 7 tolerating 2;
party Payer;
family Payee;

program savings(payee: Payee) {
    state per payee;
    state balance: u64 {read: nobody, trust: all} = 0;
    input deposit: u64? from Payer {read: Payer, trust: Payer};
    balance += (endorse deposit to {trust: all}).or(0);
    output saved to payee = declassify balance to {read: payee};
}";
pub const PAYER: Party = Party { role: 0, number: 0 };
pub const PAYEE: Party = Party { role: 1, number: 0 };
pub const DEPOSIT: u64 = 0x0022_3344_5566_7788;
pub const PLACE: OperatorId = OperatorId(2);

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Procedure {
    Rotation,
    Replacement,
}

/// The payer bids in every round, and the simulation checks each balance.
pub fn savings(rounds: u64) -> Scenario {
    let listing = |round| Listing {
        round,
        auction: 0,
        parameters: vec![PAYEE.to_word()],
    };
    let row = |round| Row {
        round,
        auction: 0,
        input: 0,
        party: PAYER,
        slot: 0,
        version: 1,
        at_ms: 0,
        words: Some([DEPOSIT].into()),
    };
    let deploying = Scenario::calm().deploying(SAVINGS, |interface| Workload {
        interface: interface.clone(),
        members: vec![1, 1],
        rounds,
        window_ms: vec![0],
        auctions: (0..rounds).map(listing).collect(),
        rows: (0..rounds).map(row).collect(),
    });
    deploying.unwrap()
}

/// The script begins once a round is published, and must end before the last one is.
pub fn play(seed: u64, mut scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) -> Staged {
    scenario.retires_keys = true;
    let staged = stage(seed, scenario, async |cluster| {
        until_published(cluster, 0).await;
        script(cluster).await;
        tracing::info!(path = "script-ended");
    });
    let staged = staged.unwrap();
    assert_eq!(staged.took("script-ended"), 1, "the script has not ended");
    assert_eq!(staged.took("results-differ"), 0);
    staged
}

pub async fn until_published(cluster: &Cluster, round: u64) {
    let is_published = |status: &bulkhead_protocol::admin::Status| {
        (status.deployments.first()?.published?.round >= round).then_some(())
    };
    cluster.admin.agreed(is_published).await;
}

pub async fn until_ledger(cluster: &Cluster, holds: impl Fn(&Ledger) -> bool) -> Ledger {
    loop {
        let ledger = bulkhead_audit::fetch_ledger(&cluster.admin).await.unwrap();
        if holds(&ledger) {
            return ledger;
        }
        cluster.world.sleep(Duration::from_millis(300)).await;
    }
}

pub async fn until_confirmed(cluster: &Cluster) -> Ledger {
    until_ledger(cluster, |it| it.first_unexposed_epoch() > Some(0)).await
}

pub async fn until_rejoined(cluster: &Cluster, operator: OperatorId) {
    while !cluster.has_rejoined(operator).await {
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
}

pub fn key(name: &str, operator: OperatorId) -> SecretKey {
    SecretKey::from_seed(&Digest::of("a test's key", &(name, operator)).0)
}

pub fn control(operator: OperatorId) -> Node {
    Node {
        operator,
        worker: None,
    }
}

/// A simulated cluster is founded without root keys.
pub async fn give_root(cluster: &Cluster, operator: OperatorId) {
    let root = key("root", operator).public().clone();
    let change = RosterChange::Root {
        operator,
        replaces: None,
        root,
    };
    cluster
        .admin
        .change(Change::Roster(change.into()))
        .await
        .unwrap();
}

pub fn rotation(cluster: &Cluster, operator: OperatorId, root: &SecretKey) -> SignedRotation {
    let new = key("new", operator);
    let rotation = Rotation {
        operator,
        from: cluster.files_of(operator).0.public().clone(),
        to: new.public().clone(),
    };
    rotation.sign(&cluster.contacts.first_keys(), root, &new)
}

pub fn replacement(cluster: &Cluster, operator: OperatorId) -> Change {
    let contact = cluster.contacts.operators[operator.index()].clone();
    Change::Roster(Box::new(RosterChange::Replace {
        operator,
        key: key("new", operator).public().clone(),
        root: key("newcomer's root", operator).public().clone(),
        addresses: Addresses {
            control: contact.control,
            gateways: contact.gateways,
        },
    }))
}

/// Has the log retire the operator's key, and installs the new one for its nodes' next boot.
pub async fn change_key(cluster: &Cluster, operator: OperatorId, procedure: Procedure) {
    let host = cluster.world.host();
    let file = || cluster.contacts.clone();
    if procedure == Procedure::Rotation {
        give_root(cluster, operator).await;
        let signed = rotation(cluster, operator, &key("root", operator));
        roster::rotate(&host, file(), signed).await.unwrap();
    } else {
        // A restart ends its node's approval, and the administrator asks again.
        cluster
            .admin
            .change(replacement(cluster, operator))
            .await
            .unwrap();
    }
    let new = key("new", operator);
    loop {
        if let Ok(latest) = roster::latest(&host, file()).await
            && latest.cluster().keys().contains(new.public())
        {
            return cluster.install(operator, new, latest.cluster().clone());
        }
        host.sleep(Duration::from_millis(100)).await;
    }
}

/// An operator that has rotated keeps its disks. A newcomer has machines of its own.
pub fn start_nodes(cluster: &Cluster, operator: OperatorId, procedure: Procedure) {
    for node in cluster.nodes_of(operator) {
        if procedure == Procedure::Replacement {
            cluster.abandon(node);
        }
        cluster.boot(&Member::Node(node));
    }
}

/// A party that has the founders' cluster file, on the machine of this name.
pub async fn client(cluster: &Cluster, party: Party, machine: &str) -> Client {
    let exchange = &cluster.scenario.exchanges[0];
    let name = exchange.program.name.clone();
    let mut config = Config::new(
        cluster.contacts.clone(),
        name,
        exchange.keys[&party].clone(),
    );
    config.engine = Some(exchange.engine.clone());
    Client::start(cluster.world.machine(machine).boot(), config)
        .await
        .unwrap()
}
