//! Answering the [appeals](bulkhead_protocol::appeal) that a counterpart or our own intake passes on:
//! rule A3 of `docs/protocol.md`.

use super::{ShardServer, intake_driver::IntakeEvent};
use crate::wire::Note;
use bulkhead_intake::Message;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::appeal::{Answer, Appeal};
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
