//! Answering the [appeals](bulkhead_protocol::appeal) that a counterpart or our own intake passes on:
//! rule A3 of `docs/protocol.md`.

use super::{ShardServer, intake_driver::IntakeEvent};
use crate::{latest::Latest, wire::Note};
use bulkhead_intake::Message;
use bulkhead_primitives::{OperatorId, Party, Window};
use bulkhead_protocol::appeal::{Answer, Appeal};
use std::{collections::BTreeMap, mem, sync::Arc};

/// The answers that wait for the journal of grants, by who asked. A later one replaces an earlier.
#[derive(Default)]
pub struct UnsyncedAnswers(Latest<BTreeMap<(OperatorId, Window, Party), Answer>>);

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
        self.unsynced_answers
            .0
            .update(|answers| answers.insert((asker, window, appeal.party), answer));
    }
}

pub async fn send_answers(server: Arc<ShardServer>) {
    let unsynced = &server.unsynced_answers.0;
    loop {
        unsynced.until(|answers| !answers.is_empty()).await;
        let answers = unsynced.update(mem::take);
        if server.known_grants.sync().await.is_none() {
            return;
        }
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
