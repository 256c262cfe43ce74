//! Watches the order of steps inside Simplex, on which the [gate](super::gate) rests.
//!
//! Three of four operators run, so that each one's vote is in every certificate, and the fourth's
//! views are given up. Frames are held back at random, so that an engine's own vote is sometimes
//! the one that completes a quorum. Each output is looked at in the engine's own task, so no luck
//! of scheduling can hide a fault.

use super::{
    Actors, Call, Floor, Rules, Store, TICK, blake3,
    calls::Caller,
    gate::{Gate, Output},
};
use crate::{Channel, ConsensusEpoch, LogMessage};
use bulkhead_primitives::{Digest, OperatorId, Roster, SecretKey, codec};
use bulkhead_simulator::{Simulation, World};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// A vote ends with its signature.
const SIGNATURE_BYTES: usize = 64;

/// All that one engine has let out.
struct Watch {
    store: Store,
    /// Everything so far that could carry a signature.
    sent: Vec<Bytes>,
    /// Its votes, and whether each was written and sent in the right order.
    votes: Vec<(Bytes, Result<(), &'static str>)>,
    unsent: Vec<(Vec<OperatorId>, Channel, Bytes)>,
}

impl Watch {
    fn see(&mut self, output: Output) {
        match output {
            Output::Frame(to, frame) => {
                let Ok(LogMessage::Engine(_, channel, frame)) = codec::decode(&frame) else {
                    return;
                };
                if channel == Channel::Votes
                    && self.votes.iter().all(|(earlier, _)| *earlier != frame)
                {
                    self.votes.push((frame.clone(), self.judge(&frame)));
                }
                self.sent.push(frame.clone());
                self.unsent.push((to, channel, frame));
            }
            Output::Call(Call::Entered { certificate, .. }) => self.sent.push(certificate),
            Output::Call(Call::Finalized(proof)) => self.sent.push(proof.certificate),
            Output::Call(_) => {}
        }
    }

    fn judge(&self, vote: &[u8]) -> Result<(), &'static str> {
        if !self.store.holds(signature(vote)) {
            return Err("a vote was sent before it was written");
        }
        if self.carriers(vote) > 0 {
            return Err("a certificate carried a vote before the vote was sent");
        }
        Ok(())
    }

    fn carriers(&self, vote: &[u8]) -> usize {
        let carries = |sent: &&Bytes| {
            sent.windows(SIGNATURE_BYTES)
                .any(|window| window == signature(vote))
        };
        self.sent
            .iter()
            .filter(|sent| sent[..] != *vote)
            .filter(carries)
            .count()
    }
}

fn signature(vote: &[u8]) -> &[u8] {
    &vote[vote.len() - SIGNATURE_BYTES..]
}

struct Voter {
    actors: Actors,
    calls: mpsc::UnboundedReceiver<Call>,
    watch: Arc<Mutex<Watch>>,
}

impl Voter {
    async fn start(world: &World, rules: &Rules, key: &SecretKey) -> Self {
        let host = world.machine(&key.public().to_string()).boot();
        let store = Store::open(&host, ConsensusEpoch::FIRST).await.unwrap();
        let disk = store.host();
        let watch = Watch {
            store,
            sent: Vec::new(),
            votes: Vec::new(),
            unsent: Vec::new(),
        };
        let watch = Arc::new(Mutex::new(watch));
        let watching = watch.clone();
        let gate = Gate::with_outlet(move |output| watching.lock().see(output));
        let (caller, calls) = mpsc::unbounded_channel();
        let caller = Caller {
            rules: rules.clone(),
            gate,
            calls: caller,
            view: Arc::default(),
        };
        let actors = Actors::start(&disk, &caller, key, Floor::Genesis(blake3::Digest([0; 32])));
        Self {
            actors,
            calls,
            watch,
        }
    }

    /// Answers the engine's next question, if it has one. Every block is good.
    fn answer(&mut self) {
        match self.calls.try_recv() {
            Ok(Call::Propose(turn)) => {
                let digest = Digest::of("test block", &turn.view);
                turn.propose(digest);
            }
            Ok(Call::Verify { answer, .. } | Call::Certify { answer, .. }) => _ = answer.send(true),
            _ => {}
        }
    }
}

async fn run(world: World) {
    let keys: Vec<_> = (0..4)
        .map(|seed| SecretKey::from_seed(&[seed; 32]))
        .collect();
    let roster = Roster::new(
        Digest::ZERO,
        keys.iter().map(|key| key.public().clone()).collect(),
    )
    .unwrap();
    let rules = Rules::new(&roster);
    let mut voters = Vec::new();
    for key in &keys[..3] {
        voters.push(Voter::start(&world, &rules, key).await);
    }

    let mut random = world.rng();
    for step in 1..=1500 {
        let from = random.random_range(0..voters.len());
        if random.random() {
            voters[from].answer();
        } else {
            let unsent = std::mem::take(&mut voters[from].watch.lock().unsent);
            for (recipients, channel, frame) in unsent {
                let others = recipients.iter().filter(|to| to.index() != from);
                for voter in others.filter_map(|to| voters.get(to.index())) {
                    voter.actors.inlets[channel as usize]
                        .push(OperatorId(from as u8), frame.clone());
                }
            }
        }
        if step % 100 == 0 {
            for voter in &voters {
                voter.actors.time.advance(TICK);
            }
        }
        world.sleep(Duration::from_millis(1)).await;
    }

    for voter in &voters {
        let watch = voter.watch.lock();
        let mut kinds_carried = BTreeSet::new();
        for (vote, verdict) in &watch.votes {
            assert_eq!(*verdict, Ok(()));
            if watch.carriers(vote) > 0 {
                kinds_carried.insert(vote[0]);
            }
        }
        assert_eq!(
            kinds_carried.len(),
            3,
            "certificates carried votes to notarize, nullify and finalize"
        );
    }
}

#[test]
fn simplex_writes_each_vote_and_then_sends_it_before_anything_else_can_carry_it() {
    for seed in 0..5 {
        Simulation::new(seed).run(run);
    }
}
