//! Getting a genesis: from the disk, from the first ceremony, or from peers who are past it.
//!
//! A node with an empty disk cannot tell a new cluster from an old one, and need not. It offers its part in
//! a ceremony, and peers who have a genesis answer with that. A second one would take their signatures.
//!
//! Our draw is saved before it is sent, and our outcome before it is signed, so a crash only delays the
//! ceremony. We sign one genesis at most, so a disk lost halfway can mean that all must start again.

use crate::{
    Error, Seat,
    ceremony::{Ceremony, Draw, Outcome},
    door::{Door, Visit, WorkerLink},
    message::Message,
    vault::Vault,
};
use bulkhead_primitives::{OperatorId, Statement, codec};
use bulkhead_protocol::{
    admin::{Reply, Request, Status},
    genesis::{Genesis, Unanimous},
};
use std::collections::BTreeMap;

pub(crate) struct Founded {
    pub genesis: Unanimous<Genesis>,
    /// The genesis has a nonce that this very process drew, so no other can have acted under it.
    pub first_life: bool,
    /// The workers that called in the meantime, by address.
    pub workers: BTreeMap<String, WorkerLink>,
}

pub(crate) async fn found(seat: &Seat, vault: &mut Vault, door: &mut Door) -> Result<Founded, Error> {
    if let Some(genesis) = vault.contents.genesis.clone() {
        if genesis.statement.keys != seat.config.cluster.keys() {
            return Err(Error::Config(
                "this disk belongs to a cluster with other keys than the cluster file's",
            ));
        }
        return Ok(Founded { genesis, first_life: false, workers: BTreeMap::new() });
    }
    let drew = vault.contents.founding.is_none();
    let new_draw = || (Draw::new(seat.committee, seat.me, &mut seat.host.rng()), None);
    let (draw, signed) = vault.contents.founding.get_or_insert_with(new_draw).clone();
    vault.save().await?;
    let ceremony = Ceremony::new(seat.committee, seat.me, 0, draw);
    let (reports, workers) = Default::default();
    let mut founding = Founding { seat, door, ceremony, signed: None, reports, workers };
    if let Some(outcome) = signed {
        founding.sign(outcome);
    }
    let genesis = founding.run(vault).await?;
    let took_part = founding.signed.as_ref() == Some(&genesis.statement);
    let outcome = vault.contents.founding.take().and_then(|(_, outcome)| outcome).filter(|_| took_part);
    vault.contents.seeds.extend(outcome.map(|outcome| (0, outcome.seeds)));
    vault.contents.rebuilding = !took_part;
    vault.contents.genesis = Some(genesis.clone());
    vault.save().await?;
    founding.door.broadcast(&Message::Founded(genesis.clone()));
    let path = if took_part { "founded" } else { "control-disk-empty" };
    tracing::info!(path, genesis = %genesis.statement.id(), "has a genesis");
    Ok(Founded { genesis, first_life: drew && took_part, workers: founding.workers })
}

struct Founding<'a> {
    seat: &'a Seat,
    door: &'a mut Door,
    ceremony: Ceremony,
    signed: Option<Genesis>,
    /// The genesis that each peer says it has.
    reports: BTreeMap<OperatorId, Unanimous<Genesis>>,
    workers: BTreeMap<String, WorkerLink>,
}

impl Founding<'_> {
    async fn run(&mut self, vault: &mut Vault) -> Result<Unanimous<Genesis>, Error> {
        let mut beat = self.seat.host.sleep(self.seat.pulse());
        loop {
            tokio::select! {
                biased;
                () = &mut beat => {
                    beat = self.seat.host.sleep(self.seat.pulse());
                    self.offer(self.seat.peers());
                    self.seat.status.send_replace(self.status());
                }
                visit = self.door.next() => self.receive(visit),
            }
            if let (Some(outcome), Some((_, signed))) =
                (self.ceremony.outcome(), &mut vault.contents.founding)
            {
                *signed = Some(outcome.clone());
                vault.save().await?;
                self.sign(outcome);
            }
            if let Some(genesis) = self.genesis() {
                return Ok(genesis);
            }
        }
    }

    fn receive(&mut self, visit: Visit) {
        match visit {
            Visit::Connected(peer) => self.offer([peer]),
            Visit::Peer(from, message) => match *message {
                Message::Founding(part) if self.ceremony.hear(from, part.clone()) => {
                    self.offer(self.seat.peers())
                }
                Message::Founded(genesis) if self.is_sound(&genesis) => {
                    drop(self.reports.insert(from, genesis))
                }
                _ => {}
            },
            Visit::Admin(Request::Status, admin) => {
                admin.send(codec::encode(&Reply::Status(self.status().into())));
            }
            Visit::Worker(link) => drop(self.workers.insert(link.address.clone(), link)),
            Visit::Report(number, None) => self.workers.retain(|_, link| link.number != number),
            Visit::Admin(..) | Visit::Report(..) => {}
        }
    }

    fn offer(&self, peers: impl IntoIterator<Item = OperatorId>) {
        peers
            .into_iter()
            .for_each(|peer| self.door.send(peer, &Message::Founding(self.ceremony.part_for(peer))));
    }

    fn sign(&mut self, Outcome { nonces, commitments, seeds }: Outcome) {
        let genesis = Genesis { keys: self.seat.config.cluster.keys(), nonces, seeds: commitments };
        let roster = genesis.roster().expect("the keys were checked at the start");
        let digest = genesis.digest(roster.genesis());
        self.ceremony.signed(seeds, roster, digest, self.seat.key.sign(&digest));
        self.signed = Some(genesis);
        self.offer(self.seat.peers());
    }

    fn is_sound(&self, genesis: &Unanimous<Genesis>) -> bool {
        genesis.statement.keys == self.seat.config.cluster.keys()
            && genesis.statement.roster().is_some_and(|roster| genesis.verify(&roster))
    }

    /// One that we do not remember signing may be that of an earlier cluster with the same keys, so it takes
    /// more witnesses than can be cheaters.
    fn genesis(&self) -> Option<Unanimous<Genesis>> {
        if let (Some(statement), Some(signatures)) = (&self.signed, self.ceremony.signatures()) {
            return Some(Unanimous { statement: statement.clone(), signatures });
        }
        let witnesses =
            |genesis: &Genesis| self.reports.values().filter(|other| other.statement == *genesis).count();
        let believed = |Unanimous { statement, .. }: &&Unanimous<Genesis>| {
            self.signed.as_ref() == Some(statement) || witnesses(statement) >= self.seat.committee.witnesses()
        };
        self.reports.values().find(believed).cloned()
    }

    fn status(&self) -> Status {
        Status {
            operator: Some(self.seat.me),
            ceremony_awaits: Some(self.ceremony.awaited()),
            ..Status::default()
        }
    }
}
