//! Answering the [appeals](bulkhead_protocol::appeal) that a counterpart or our own intake passes on:
//! rules A3 and A6 of `docs/protocol.md`.

use super::{ShardServer, intake_driver::IntakeEvent};
use crate::{wire::Note, worker::Worker};
use bulkhead_intake::Message;
use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_protocol::{
    appeal::{Answer, Appeal},
    bidder::Calendar,
    facts_appeal::FactsAppeal,
};
use std::sync::Arc;

impl ShardServer {
    pub(super) fn answer_appeal(&self, asker: OperatorId, appeal: &Appeal) {
        let window = appeal.shard.window;
        // As under V2, nothing is granted for a round before it opens.
        if appeal.shard != self.shard(window) || self.mailbox(window).is_none() {
            return;
        }
        // Held from before the ledger is read until the grant is known, for `send_grants`.
        let mut grants = self.grants.lock();
        let Some(grants) = &mut *grants else {
            return;
        };
        let view = self.worker.view();
        let answer = self
            .known_grants
            .read(|known| grants.answer_appeal(appeal, known, &view.ledger, &self.worker.key));
        let Some(answer) = answer else {
            return;
        };
        if let Answer::Granted(_) = answer {
            self.known_grants.add(appeal.party, &appeal.wanted);
        }
        self.known_grants
            .answer_appeal_when_synced((asker, window, appeal.party), answer);
    }

    pub(super) fn state_facts(&self, asker: OperatorId, appeal: FactsAppeal) {
        let window = appeal.shard.window;
        // A round has no seed epoch before it opens.
        let Some(mailbox) = self.mailbox(window) else {
            return;
        };
        if appeal.shard != self.shard(window) {
            return;
        }
        let view = self.worker.view();
        let deployment = view.deployment(self.deployment);
        let Some(seeds) = view.seeds.get(&deployment.epoch_of(window.round)) else {
            return;
        };
        let Worker {
            roster, me, key, ..
        } = &*self.worker;
        let held = seeds.pad_keys(deployment.id, appeal.party);
        let facts = appeal.answer(&Calendar::of(deployment), &held, roster);
        let facts = Box::new(Signed::new(facts, roster, *me, key));
        if asker == *me {
            mailbox
                .intake_driver
                .send(IntakeEvent::OwnFacts(facts))
                .ok();
        } else {
            self.tell(asker, &Note::Intake(window, Message::Facts(facts)));
        }
    }
}

pub async fn send_answers(server: Arc<ShardServer>) {
    loop {
        let answers = server.known_grants.take_synced_answers().await;
        for ((asker, window, party), answer) in answers {
            let answer = Box::new(answer);
            if asker != server.worker.me {
                server.tell(asker, &Note::Intake(window, Message::Answer(party, answer)));
            } else if let Some(mailbox) = server.mailbox(window) {
                let event = IntakeEvent::OwnAnswer(party, answer);
                mailbox.intake_driver.send(event).ok();
            }
        }
    }
}
