//! Plays a cheating bidder's part of a workload, over links of its own. It retries nothing.
//!
//! The party's real client still runs, with nothing to send, because the checks need to see what it
//! is told.

use super::{cluster::Cluster, exchange::Exchange, history::History};
use crate::cheaters::bidders::{ForgedBid, Rogue, Trick, false_loads, overdraw, own_words};
use bulkhead_engine::Participant;
use bulkhead_host::{Dial, Event, Events, Host, Limits, LinkKind, Sender};
use bulkhead_mpc_core::{HeldPadKeys, PadKeys};
use bulkhead_primitives::{Committee, Digest, OperatorId, Party, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    genesis::Contact,
    motion::Schedule,
    sheet::{Bid, Header},
};
use bulkhead_workload::Row;
use bytes::Bytes;
use futures::future::join_all;
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 8 << 20,
    queue_bytes: 8 << 20,
};
/// How long it listens for the answers to a question.
const TIMEOUT: Duration = Duration::from_millis(250);

pub struct Player {
    host: Host,
    history: History,
    exchange: Arc<Exchange>,
    party: Party,
    genesis: Digest,
    committee: Committee,
    accomplices: Vec<OperatorId>,
    links: Vec<(Sender, Events)>,
}

impl Player {
    pub fn new(cluster: &Cluster, exchange: &Arc<Exchange>, party: Party, genesis: Digest) -> Self {
        let host = cluster.world.host();
        let dial = |contact: &Contact| {
            host.dial(Dial {
                address: contact.gateways[0].clone(),
                key: exchange.keys[&party].clone(),
                peer: contact.key.clone(),
                limits: LIMITS,
                greeting: Some(codec::encode(&Request::Hello {
                    deployment: exchange.program.name.clone(),
                    wants_code: true,
                })),
            })
        };
        Self {
            links: cluster.contacts.operators.iter().map(dial).collect(),
            host,
            history: cluster.history.clone(),
            exchange: exchange.clone(),
            party,
            genesis,
            committee: cluster.scenario.committee,
            accomplices: cluster.scenario.cheats.keys().copied().collect(),
        }
    }

    pub async fn run(mut self, trick: Trick, schedule: Schedule) {
        for window in self.exchange.windows() {
            let close = schedule.close_of(window, self.exchange.program.form.stages);
            self.host
                .sleep_until_wall_clock(close - schedule.period / 2)
                .await;
            self.take_part(trick, window).await;
        }
        // The links end with us, and may still have sheets on them.
        self.host.sleep(schedule.period).await;
    }

    async fn take_part(&mut self, trick: Trick, window: Window) -> Option<()> {
        let (epoch, pad_keys) = self.pad_keys(window.round).await?;
        for shard in (0..self.exchange.program.shards).map(|index| window.shard(index)) {
            let program = self.exchange.program.hash;
            let party = self.party;
            let lines = self.lines(shard, trick);
            let mut rogue = Rogue {
                genesis: self.genesis,
                committee: self.committee,
                accomplices: self.accomplices.clone(),
                key: self.exchange.keys[&party].clone(),
                pad_keys: pad_keys.clone(),
                header: Header {
                    program,
                    epoch,
                    shard,
                    party,
                    salt: [0; 16],
                    bids: Vec::new(),
                    clear: Bytes::new(),
                    loads: Vec::new(),
                    carried_rows: None,
                    carried: None,
                    series: None,
                },
                random: self.host.rng(),
            };
            let mut sheets = if lines.is_empty() {
                Vec::new()
            } else {
                trick.play(&mut rogue, lines)
            };
            let exchange = &self.exchange;
            if exchange.takes_posts_of(party, window)
                && shard.index
                    == exchange
                        .program
                        .first_sharding()
                        .intake_shard(party)
                        .index()
            {
                let random = &mut self.host.rng();
                let mut draw = |party| exchange.draw_parameters(party, random);
                if trick == Trick::Overdraw {
                    let quota = exchange.quota.postings;
                    sheets.extend(overdraw::post(&mut rogue, quota, || draw(party)));
                } else {
                    let last_round = exchange
                        .has_lasting_loads
                        .then(|| exchange.workload.rounds - 1);
                    sheets.extend(false_loads::play(&mut rogue, last_round, draw));
                }
            }
            for (filled, operators) in sheets {
                let frame = codec::encode(&Request::Submit(vec![filled.sheet.clone()]));
                self.history.sent(Arc::new(filled));
                for operator in operators {
                    self.links[operator.index()].0.send(frame.clone());
                }
            }
        }
        Some(())
    }

    async fn pad_keys(&mut self, round: u64) -> Option<(u32, PadKeys)> {
        let listings = self
            .ask(Request::Auctions {
                round,
                wanted: Vec::new(),
            })
            .await;
        let epoch = listings.into_iter().find_map(|(_, reply)| match reply {
            Reply::Auctions {
                round: of, epoch, ..
            } if of == round => Some(epoch),
            _ => None,
        })?;
        let held = |(operator, reply)| match reply {
            Reply::PadKeys { epoch: of, keys } if of == epoch => {
                Some((operator, codec::decode(&keys).ok()?))
            }
            _ => None,
        };
        let answers = self.ask(Request::PadKeys { epoch }).await;
        let answers: Vec<(_, HeldPadKeys)> = answers.into_iter().filter_map(held).collect();
        Some((
            epoch,
            PadKeys::agreed(
                self.committee,
                answers.iter().map(|(from, keys)| (*from, keys)),
            )?,
        ))
    }

    /// Gives every reply that comes in the next moment, whatever it is to.
    async fn ask(&mut self, request: Request) -> Vec<(OperatorId, Reply)> {
        let host = &self.host;
        let frame = &codec::encode(&request);
        for (sender, _) in &self.links {
            sender.send(frame.clone());
        }
        let links = self.committee.operators().zip(&mut self.links);
        let listening = links.map(|(operator, (_, events))| listen(host, operator, events));
        join_all(listening.collect::<Vec<_>>())
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// The party's rows for a shard, in a sheet's order.
    fn lines(&self, shard: Shard, trick: Trick) -> Vec<ForgedBid> {
        let Exchange {
            workload, program, ..
        } = &*self.exchange;
        if trick == Trick::Gatecrash {
            let is_barred = |row: &&Row| workload.interface.inputs[row.input].barred_by.poster;
            let sample = workload
                .rows
                .iter()
                .filter(is_barred)
                .find(|it| it.words.is_some());
            let is_home = program.first_sharding().intake_shard(self.party).index() == shard.index;
            let own = sample.filter(|_| is_home).map(|it| Row {
                party: self.party,
                ..it.clone()
            });
            return Vec::from_iter(own.map(|row| self.line(shard.window, &row)));
        }
        let rows = workload.rows.iter().filter(|row| {
            (row.party, row.round, workload.stage(row))
                == (self.party, shard.window.round, shard.window.stage)
                && program.first_sharding().intake_shard(row.party).index() == shard.index
        });
        let rows: BTreeMap<_, _> = rows
            .map(|row| ((row.auction, row.input, row.slot, row.version), row))
            .collect();
        if trick == Trick::Overdraw {
            // Nobody overdraws by withdrawing.
            let bids = rows.into_values().filter(|row| row.words.is_some());
            return self.multiply(shard.window, &Vec::from_iter(bids));
        }
        let mut lines = Vec::new();
        for row in rows.into_values() {
            let mut line = self.line(shard.window, row);
            if let Trick::OwnWords(words) = trick {
                self.forge(&mut line, shard.window, row, words);
            }
            lines.push(line);
        }
        lines
    }

    /// Copies of the rows in ever other slots and versions, as many as the trick sends.
    fn multiply(&self, window: Window, rows: &[&Row]) -> Vec<ForgedBid> {
        let exchange = &self.exchange;
        let count = overdraw::rows(exchange.quota.bids, window.round, self.committee);
        let mut lines = Vec::new();
        for (version, row) in (0..count).zip(rows.iter().cycle()) {
            let slots = exchange.program.form.inputs[row.input].slots;
            let copy = Row {
                slot: (version % u64::from(slots)) as u8,
                version,
                ..(*row).clone()
            };
            lines.push(self.line(window, &copy));
        }
        lines
    }

    fn forge(&self, line: &mut ForgedBid, window: Window, row: &Row, words: &[u64]) {
        let Exchange {
            workload, engine, ..
        } = &*self.exchange;
        let parameters = &workload.listings(row.round)[row.auction as usize].parameters;
        let seat = Participant {
            window,
            auction: row.auction,
            parameters,
            party: row.party,
        };
        let Some(bid) = &row.words else { return };
        let Some(forgery) = own_words::forge(engine, &seat, row.input, row.slot, bid, words) else {
            return;
        };
        let counted = Row {
            words: forgery.honest.map(Vec::into_boxed_slice),
            ..row.clone()
        };
        line.value = workload.json(&counted).map(|value| value.to_string());
        line.prepared = Some(forgery.prepared);
    }

    fn line(&self, window: Window, row: &Row) -> ForgedBid {
        let Exchange {
            workload, engine, ..
        } = &*self.exchange;
        let Row {
            auction,
            input,
            slot,
            version,
            party,
            ..
        } = *row;
        let parameters = &workload.listings(row.round)[auction as usize].parameters;
        let seat = Participant {
            window,
            auction,
            parameters,
            party,
        };
        let value = workload.json(row);
        let prepare = || {
            engine
                .prepare(
                    &seat,
                    input,
                    slot,
                    value.as_ref()?,
                    &self.host.rng().random(),
                )
                .ok()
        };
        let prepared = prepare();
        let again = prepare();
        // Only a commitment makes the plaintext part depend on the nonce.
        let is_committed = match (&prepared, again) {
            (Some(one), Some(other)) => one.clear != other.clear,
            _ => false,
        };
        let withdrawn = prepared.is_none();
        let value = if withdrawn {
            None
        } else {
            value.map(|value| value.to_string())
        };
        let bid = Bid {
            auction,
            input: input as u8,
            slot,
            version,
            withdrawn,
        };
        ForgedBid {
            bid,
            is_committed,
            value,
            prepared,
        }
    }
}

async fn listen(
    host: &Host,
    operator: OperatorId,
    events: &mut Events,
) -> Vec<(OperatorId, Reply)> {
    let mut replies = Vec::new();
    let gather = async {
        loop {
            if let Event::Frame(frame) = events.recv().await
                && let Ok(reply) = codec::decode(&frame)
            {
                replies.push((operator, reply));
            }
        }
    };
    host.timeout::<()>(TIMEOUT, gather).await;
    replies
}
