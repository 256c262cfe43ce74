//! Getting a genesis: from the disk, from the first ceremony, or from peers who are past it.
//!
//! A node with an empty disk cannot tell a new cluster from an old one, and need not. It offers its
//! part in a ceremony, and peers who have a genesis answer with that. A second one would take their
//! signatures.
//!
//! Our draw is saved before it is sent, and each outcome before it is signed, so a crash only
//! delays the ceremony. A peer that loses its disk halfway comes back with another draw, and we
//! sign again. More than one genesis may thus get every signature, and there is no log yet to
//! choose between them. So:
//!
//! 1. A node *locks* on the first complete genesis that it signed itself or that t + 1 peers show.
//!    It saves that, tells all, and signs and locks nothing else. A peer's lost disk has no say.
//! 2. It *founds* on a genesis once a quorum has locked on it, or t + 1 have founded on it.
//!
//! Two quorums share an honest operator, so all who found do so on the same one.
//!
//! One cheater can stall that. The administrators then choose a genesis themselves (`by_word`).

mod by_word;

use crate::{
    Error, NodeContext,
    ceremony::{Ceremony, Draw, Outcome},
    endpoint::{Endpoint, Inbound, WorkerLink},
    message::{ControlMessage, Part},
    node::attest_votes,
    vault::Vault,
};
use bulkhead_consensus::ConsensusEpoch;
use bulkhead_folder::OwnFolder;
use bulkhead_primitives::{Digest, OperatorId, Signature, Statement, codec};
use bulkhead_protocol::{
    admin::{Reply, Request, Status},
    folder::FolderId,
    genesis::{FORMAT, Genesis, SignedGenesis},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// We keep the seeds of all that we sign. A cheater who uses these up has only held up the
/// ceremony.
const OUTCOMES_MAX: usize = 64;

/// Our side of the first ceremony, as the vault keeps it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    draw: Draw,
    signed: Vec<Outcome>,
    /// The id that our folder had when we signed the last of those.
    signed_on: FolderId,
    locked: Option<SignedGenesis>,
    /// By our administrator. We then have no more part in the ceremony.
    chosen: Option<Genesis>,
}

pub(crate) struct Founded {
    pub genesis: SignedGenesis,
    /// The genesis has a nonce that this very process drew, so no other can have acted under it.
    pub first_incarnation: bool,
    /// The workers that called in the meantime, by address.
    pub workers: BTreeMap<String, WorkerLink>,
}

pub(crate) async fn found(
    context: &NodeContext,
    folder: &mut OwnFolder,
    vault: &mut Vault,
    endpoint: &mut Endpoint,
) -> Result<Founded, Error> {
    if let Some(genesis) = vault.contents.genesis.clone() {
        if genesis.statement.keys != context.config.cluster.first_keys() {
            return Err(Error::Config(
                "this disk belongs to a cluster with other keys than the cluster file's",
            ));
        }
        folder.join(genesis.statement.id()).await?;
        return Ok(Founded {
            genesis,
            first_incarnation: false,
            workers: BTreeMap::new(),
        });
    }
    let drew = vault.contents.founding.is_none();
    // Either the genesis will have this draw, so that nobody has voted under it yet, or the vault
    // will say that it is rebuilding.
    if drew {
        attest_votes(&context.host, ConsensusEpoch::FIRST);
    }
    let progress = vault.contents.founding.clone().unwrap_or_else(|| Progress {
        draw: Draw::new(context.committee, context.me, &mut context.host.rng()),
        signed: Vec::new(),
        signed_on: folder.id(),
        locked: None,
        chosen: None,
    });
    let everybody = context.committee.operators().collect();
    let ceremony = Ceremony::new(
        context.committee,
        context.me,
        everybody,
        0,
        progress.draw.clone(),
    );

    let mut founding = Founding {
        context,
        folder: folder.id(),
        endpoint,
        vault,
        progress,
        ceremony,
        signing: None,
        reports: BTreeMap::new(),
        choices: BTreeMap::new(),
        workers: BTreeMap::new(),
    };
    founding.save().await?;
    let genesis = founding.run().await?;
    let seeds = founding
        .progress
        .outcome_of(&genesis.statement)
        .map(|outcome| outcome.seeds.clone());
    let signed_on = founding.progress.signed_on;
    let workers = founding.workers;
    folder.join(genesis.statement.id()).await?;
    let took_part =
        seeds.is_some() || founding.progress.chosen.as_ref() == Some(&genesis.statement);
    // A folder that has been admitted again since it signed may be a backup, and the founder's seat
    // long gone. It claims the seat that it was admitted for, like any old disk.
    if took_part && signed_on == folder.id() {
        folder.become_founder().await?;
    }
    vault.contents.founding = None;
    if let Some(seeds) = seeds {
        vault.contents.seeds.insert(0, seeds);
    }
    vault.contents.rebuilding = !took_part;
    vault.contents.genesis = Some(genesis.clone());
    vault.save().await?;
    endpoint.broadcast(&ControlMessage::Founded(genesis.clone()));
    let path = if took_part {
        "founded"
    } else {
        "control-disk-empty"
    };
    tracing::info!(path, genesis = %genesis.statement.id(), "has a genesis");
    Ok(Founded {
        genesis,
        first_incarnation: drew && took_part,
        workers,
    })
}

impl Progress {
    fn outcome_of(&self, genesis: &Genesis) -> Option<&Outcome> {
        self.signed.iter().find(|outcome| {
            outcome.nonces == genesis.nonces && outcome.commitments == genesis.seeds
        })
    }
}

struct Founding<'a> {
    context: &'a NodeContext,
    folder: FolderId,
    endpoint: &'a mut Endpoint,
    vault: &'a mut Vault,
    progress: Progress,
    ceremony: Ceremony,
    /// The genesis for which the ceremony is gathering signatures.
    signing: Option<Genesis>,
    reports: BTreeMap<OperatorId, PeerLock>,
    /// The signatures on the genesis that our administrator has chosen.
    choices: BTreeMap<OperatorId, Signature>,
    workers: BTreeMap<String, WorkerLink>,
}

/// The genesis on which a peer has locked.
struct PeerLock {
    genesis: SignedGenesis,
    has_founded: bool,
}

impl Founding<'_> {
    async fn run(&mut self) -> Result<SignedGenesis, Error> {
        let mut heartbeat = self.context.host.sleep(self.context.heartbeat());
        loop {
            tokio::select! {
                biased;
                () = &mut heartbeat => {
                    heartbeat = self.context.host.sleep(self.context.heartbeat());
                    self.tell(self.context.peers());
                    self.context.status.send_replace(self.status());
                }
                inbound = self.endpoint.next() => self.receive(inbound).await?,
            }
            if let Some(genesis) = self.chosen_by_a_quorum() {
                return Ok(genesis);
            }
            if self.progress.locked.is_none() && self.progress.chosen.is_none() {
                self.sign().await?;
                self.lock().await?;
            }
            if let Some(genesis) = self.settled() {
                return Ok(genesis.clone());
            }
        }
    }

    async fn save(&mut self) -> Result<(), Error> {
        self.vault.contents.founding = Some(self.progress.clone());
        self.vault.save().await
    }

    async fn receive(&mut self, inbound: Inbound) -> Result<(), Error> {
        match inbound {
            Inbound::Connected(peer) => self.tell([peer]),
            Inbound::Peer(from, message) => match *message {
                ControlMessage::Founding(part) => self.hear_part(from, part),
                ControlMessage::Chosen(signature) => self.hear_choice(from, signature),
                ControlMessage::Locked(genesis) => self.hear_report(
                    from,
                    PeerLock {
                        genesis,
                        has_founded: false,
                    },
                ),
                ControlMessage::Founded(genesis) => self.hear_report(
                    from,
                    PeerLock {
                        genesis,
                        has_founded: true,
                    },
                ),
                _ => {}
            },
            Inbound::Admin(request @ (Request::Status | Request::Found(_)), admin) => {
                if let Request::Found(codes) = request {
                    self.choose(&codes).await?;
                }
                _ = admin.send(codec::encode(&Reply::Status(self.status().into())))
            }
            Inbound::Worker(link) => _ = self.workers.insert(link.address.clone(), link),
            Inbound::Report(number, None) => self.workers.retain(|_, link| link.number != number),
            Inbound::Admin(..) | Inbound::Gateway(_) | Inbound::Report(..) => {}
        }
        Ok(())
    }

    fn hear_part(&mut self, from: OperatorId, part: Part) {
        if let Some(genesis) = &self.signing
            && genesis.nonces[from.index()] != part.nonce
        {
            self.signing = None;
            tracing::info!(path = "founding-again", %from, "a peer has drawn afresh");
            self.ceremony.reopen();
        }
        if self.ceremony.hear(from, part) {
            self.tell(self.context.peers());
        }
    }

    fn hear_report(&mut self, from: OperatorId, report: PeerLock) {
        let PeerLock { genesis, .. } = &report;
        if genesis.statement.keys == self.context.config.cluster.first_keys()
            && genesis
                .statement
                .roster()
                .is_some_and(|roster| genesis.verify(&roster))
        {
            self.reports.insert(from, report);
        }
    }

    fn tell(&self, peers: impl IntoIterator<Item = OperatorId>) {
        for peer in peers {
            let message = match (self.own_choice(), &self.progress.locked) {
                (Some(signature), _) => ControlMessage::Chosen(signature),
                (None, Some(genesis)) => ControlMessage::Locked(genesis.clone()),
                (None, None) => ControlMessage::Founding(self.ceremony.part_for(peer)),
            };
            self.endpoint.send(peer, &message);
        }
    }

    fn genesis(&self, nonces: Vec<Digest>, seeds: Vec<Digest>) -> Genesis {
        let keys = self.context.config.cluster.first_keys();
        Genesis {
            format: FORMAT,
            keys,
            roots: self.context.config.cluster.roots(),
            nonces,
            seeds,
            predecessor: None,
            migration: None,
        }
    }

    async fn sign(&mut self) -> Result<(), Error> {
        let Some(outcome) = self.ceremony.outcome() else {
            return Ok(());
        };
        let genesis = self.genesis(outcome.nonces.clone(), outcome.commitments.clone());
        if self.progress.outcome_of(&genesis).is_none() {
            if self.progress.signed.len() == OUTCOMES_MAX {
                return Ok(());
            }
            self.progress.signed.push(outcome);
            self.progress.signed_on = self.folder;
            self.save().await?;
        }
        let roster = genesis
            .roster()
            .expect("the keys were checked at the start");
        let digest = genesis.digest(roster.genesis());
        self.ceremony.sign(roster, vec![digest], &self.context.key);
        self.signing = Some(genesis);
        self.tell(self.context.peers());
        Ok(())
    }

    /// Whether a genesis that this peer shows is one to lock on.
    fn is_credible(&self, peer: OperatorId, genesis: &Genesis) -> bool {
        // One that we do not remember signing may be that of an earlier cluster with the same keys,
        // so it takes more backers than can be cheaters.
        if self.backers(genesis).count() >= self.context.committee.one_honest() {
            return true;
        }
        // If we have since signed with another draw of this peer's, it speaks from a disk that is
        // gone. Others may have locked on the later genesis, and neither would get a quorum.
        let latest = self.progress.signed.last();
        self.progress.outcome_of(genesis).is_some()
            && latest.is_some_and(|it| it.nonces[peer.index()] == genesis.nonces[peer.index()])
    }

    async fn lock(&mut self) -> Result<(), Error> {
        let shown = self
            .reports
            .iter()
            .find(|(peer, report)| self.is_credible(**peer, &report.genesis.statement))
            .map(|(_, report)| report.genesis.clone());
        self.progress.locked = shown;
        if self.progress.locked.is_none()
            && let Some(statement) = self.signing.clone()
            && let Some(signatures) = self.ceremony.signatures(0)
        {
            self.progress.locked = Some(SignedGenesis {
                history: Default::default(),
                statement,
                signatures: self.context.committee.operators().zip(signatures).collect(),
            });
        }
        // Synced before anybody hears of it, or after a crash we could lock on a second genesis.
        if self.progress.locked.is_some() {
            self.save().await?;
            self.tell(self.context.peers());
        }
        Ok(())
    }

    fn backers(&self, genesis: &Genesis) -> impl Iterator<Item = &PeerLock> {
        self.reports
            .values()
            .filter(move |report| report.genesis.statement == *genesis)
    }

    fn settled(&self) -> Option<&SignedGenesis> {
        let committee = self.context.committee;
        let ours = self.progress.locked.as_ref();
        for PeerLock { genesis, .. } in self.reports.values() {
            let statement = &genesis.statement;
            let mut locks = self.backers(statement).count();
            if ours.is_some_and(|ours| ours.statement == *statement) {
                locks += 1;
            }
            let founders = self.backers(statement).filter(|report| report.has_founded);
            let is_locked = locks >= committee.quorum() && self.progress.chosen.is_none();
            if is_locked || founders.count() >= committee.one_honest() {
                return Some(genesis);
            }
        }
        None
    }

    fn status(&self) -> Status {
        let awaited = match &self.progress.locked {
            _ if self.progress.chosen.is_some() => {
                let peers = self.context.peers();
                peers.filter(|it| !self.choices.contains_key(it)).collect()
            }
            Some(ours) => {
                let agrees = |peer: &OperatorId| {
                    self.reports
                        .get(peer)
                        .is_some_and(|report| report.genesis.statement == ours.statement)
                };
                self.context.peers().filter(|peer| !agrees(peer)).collect()
            }
            None => self.ceremony.awaited(),
        };
        Status {
            operator: Some(self.context.me),
            founding_code: Some(self.own_code()),
            ceremony_awaits: Some(awaited),
            worker_memory_bytes: self.context.config.policy.memory_bytes(),
            worker_disk_bytes: self.context.config.policy.disk_bytes(),
            ..Status::default()
        }
    }
}
