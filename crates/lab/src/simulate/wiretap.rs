//! Listens to all that honest nodes send, for what must never be sent.
//!
//! Most leaks change no result, so only this can catch them: a share sent before the log has fixed
//! the inputs, or two values under one mask, as when a node computes differently after a restart.

use super::history::History;
use crate::intercept::{Insider, Meddler, Message, MpcAddress, Peer, TappedLink};
use anyhow::{Result, ensure};
use bulkhead_control::message::ControlMessage;
use bulkhead_devnet::local::Node;
use bulkhead_mpc_net::wire::{MpcMessage, Part, Series};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Shard, Window};
use bulkhead_protocol::{bidder::Reply, circuits::CircuitsSerial, feed::Report, ledger::Ledger};
use bulkhead_worker::wire::Note;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// Clones share what was heard. It outlives every crash.
#[derive(Clone)]
pub struct Wiretap {
    history: History,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    /// The first window whose inputs no honest control node knows to be fixed.
    first_open: BTreeMap<DeploymentId, Window>,
    /// The most shards that each deployment has had, by any honest control node's ledger.
    most_shards: BTreeMap<DeploymentId, u16>,
    said: BTreeMap<Subject, Digest>,
    /// The shards that each worker's running process says that it has rejoined.
    serving: BTreeMap<Node, Vec<(DeploymentId, u16)>>,
}

/// Something about which only one thing may ever be said.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// They cover the window's index in its stock, which depends on the circuits.
    Inputs(Shard, CircuitsSerial),
    Shares {
        of: OperatorId,
        shard: Shard,
        serial: CircuitsSerial,
        stream: u8,
        index: u32,
    },
    // A block is the same in every window that draws on its stock.
    Proof {
        of: OperatorId,
        stock: (Shard, CircuitsSerial),
        series: Series,
        index: u32,
    },
    Products {
        of: OperatorId,
        stock: (Shard, CircuitsSerial),
        series: Series,
        index: u32,
    },
    Results(Shard),
    Head(Window),
}

struct Tap {
    wiretap: Wiretap,
    node: Node,
    /// What a replaced process says that it serves does not speak for its node.
    is_replaced: bool,
}

impl Wiretap {
    pub fn new(history: History) -> Self {
        Self {
            history,
            heard: Arc::default(),
        }
    }

    /// For a process that is just starting.
    pub fn on(&self, node: Node) -> Box<dyn Meddler> {
        self.heard.lock().serving.remove(&node);
        Box::new(Tap {
            wiretap: self.clone(),
            node,
            is_replaced: false,
        })
    }

    pub fn on_replaced(&self, node: Node) -> Box<dyn Meddler> {
        Box::new(Tap {
            wiretap: self.clone(),
            node,
            is_replaced: true,
        })
    }

    /// 0 until the deployment has been heard of.
    pub fn most_shards(&self, deployment: DeploymentId) -> u16 {
        let heard = self.heard.lock();
        heard.most_shards.get(&deployment).copied().unwrap_or(0)
    }

    pub fn is_serving(&self, node: Node, shard: (DeploymentId, u16)) -> bool {
        self.heard
            .lock()
            .serving
            .get(&node)
            .is_some_and(|shards| shards.contains(&shard))
    }
}

impl Meddler for Tap {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if self.is_replaced && matches!(message, Message::Report(_)) {
            return vec![message];
        }
        if let Err(error) = self
            .wiretap
            .heard
            .lock()
            .hear(self.node, insider, line, &message)
        {
            self.wiretap
                .history
                .accuse(format!("{} {error}", self.node));
        }
        vec![message]
    }
}

impl Heard {
    fn hear(
        &mut self,
        node: Node,
        insider: &Insider,
        line: &TappedLink,
        message: &Message,
    ) -> Result<()> {
        match message {
            Message::Feed(..) => {
                if let Some(ledger) = &insider.ledger {
                    self.follow(ledger);
                }
            }
            Message::Report(Report::Serving { shards, .. }) => {
                self.serving.insert(node, shards.clone());
            }
            Message::Mpc(address, mpc) => self.hear_mpc(node.operator, *address, mpc)?,
            Message::Note(Note::Vote(vote)) => self.once(
                Subject::Results(vote.statement.shard),
                vote.statement.leaf(),
            )?,
            Message::Control(ControlMessage::Head(head)) => {
                self.once(Subject::Head(head.statement.window), head.statement.link())?
            }
            Message::Reply(Reply::Results(answer)) => {
                let head = &answer.head.statement;
                self.once(Subject::Head(head.window), head.link())?;
            }
            Message::Reply(Reply::Extracts(answer)) => {
                let head = &answer.head.statement;
                self.once(Subject::Head(head.window), head.link())?;
            }
            Message::Control(ControlMessage::Seeds { seeds, .. }) => {
                let may_hold = |holders: &bulkhead_mpc_core::Holders| match line.peer {
                    Peer::Operator(peer) => holders.contains(peer),
                    Peer::Own | Peer::Outsider(_) => false,
                };
                ensure!(
                    seeds.iter().all(|(holders, _)| may_hold(holders)),
                    "gave a seed to {:?}, who may not hold it",
                    line.peer
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn follow(&mut self, ledger: &Ledger) {
        for deployment in ledger.deployments() {
            let first_open = self
                .first_open
                .entry(deployment.id)
                .or_insert(deployment.first_open());
            *first_open = deployment.first_open().max(*first_open);
            let most_shards = self.most_shards.entry(deployment.id).or_default();
            *most_shards = deployment.most_shards().max(*most_shards);
        }
    }

    fn hear_mpc(
        &mut self,
        of: OperatorId,
        address: MpcAddress,
        message: &MpcMessage,
    ) -> Result<()> {
        let MpcAddress {
            shard,
            serial,
            founder,
        } = address;
        let stock = (founder.shard(shard.index), serial);
        match *message {
            MpcMessage::Vector {
                name, ref shares, ..
            } => {
                let is_fixed = self
                    .first_open
                    .get(&shard.window.deployment)
                    .is_some_and(|open| shard.window < *open);
                ensure!(
                    is_fixed,
                    "sent shares of {shard} before the log had fixed its inputs"
                );
                self.once(Subject::Inputs(shard, serial), name.inputs)?;
                self.once(
                    Subject::Shares {
                        of,
                        shard,
                        serial,
                        stream: name.stream,
                        index: name.index,
                    },
                    Digest::of_bytes(shares),
                )
            }
            MpcMessage::Block {
                series,
                index,
                part: Part::Products { ref products },
            } => self.once(
                Subject::Products {
                    of,
                    stock,
                    series,
                    index,
                },
                Digest::of_bytes(products),
            ),
            MpcMessage::Block {
                series,
                index,
                part:
                    Part::TripleProof {
                        ref triple_proof,
                        ref products,
                    },
            } => {
                self.once(
                    Subject::Products {
                        of,
                        stock,
                        series,
                        index,
                    },
                    Digest::of_bytes(products),
                )?;
                self.once(
                    Subject::Proof {
                        of,
                        stock,
                        series,
                        index,
                    },
                    Digest::of("wiretap", &triple_proof.statement),
                )
            }
            _ => Ok(()),
        }
    }

    fn once(&mut self, subject: Subject, content: Digest) -> Result<()> {
        let first = *self.said.entry(subject).or_insert(content);
        ensure!(first == content, "said a second thing about {subject:?}");
        Ok(())
    }
}
