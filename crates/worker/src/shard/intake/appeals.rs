//! Answering the [appeals](bulkhead_protocol::appeal) that a counterpart or our own intake passes on:
//! rules A3 and A6 of `docs/protocol/inputs.md`.

use super::{
    grantor::Grantor,
    queues::{IntakeEvent, Queues},
};
use crate::{process::Process, shard::local::LocalShard, wire::Note};
use bulkhead_intake::IntakeMessage;
use bulkhead_primitives::{OperatorId, Party, Signed};
use bulkhead_protocol::{
    appeal::{Answer, Appeal, Grant},
    bidder::Calendar,
    facts_appeal::{Facts, FactsAppeal},
    ledger::Ledger,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// More than an intake has open. A cheater may name any party.
const ANSWERS_KEPT_MAX: usize = 1024;

/// The last answer that we have signed for each party. All seven operators pass on the same appeal,
/// and may repeat it, so most questions need neither a check nor a signature.
#[derive(Default)]
struct SignedAnswers {
    grants: BTreeMap<Party, Signed<Grant>>,
    facts: BTreeMap<Party, Signed<Facts>>,
}

fn keep<T>(answers: &mut BTreeMap<Party, T>, party: Party, answer: T) {
    if answers.len() >= ANSWERS_KEPT_MAX {
        answers.clear();
    }
    answers.insert(party, answer);
}

pub struct Appeals {
    local: Arc<LocalShard>,
    grantor: Arc<Grantor>,
    queues: Arc<Queues>,
    signed: Mutex<SignedAnswers>,
}

impl Appeals {
    pub fn new(local: &Arc<LocalShard>, grantor: &Arc<Grantor>, queues: &Arc<Queues>) -> Self {
        Self {
            local: local.clone(),
            grantor: grantor.clone(),
            queues: queues.clone(),
            signed: Mutex::default(),
        }
    }

    pub fn answer(&self, asker: OperatorId, appeal: &Appeal) {
        let window = appeal.shard.window;
        // As under V2, nothing is granted for a round before it opens.
        if appeal.shard != self.local.shard(window) || self.queues.get(window).is_none() {
            return;
        }
        // Held from before the ledger is read until the grant is known, for `send_grants`.
        let mut grants = self.grantor.grants.lock();
        let Some(grants) = &mut *grants else {
            return;
        };
        let view = self.local.process.view();
        let answer = self.grant_again(appeal, &view.ledger).or_else(|| {
            self.grantor.known.read(|known| {
                grants.answer_appeal(appeal, known, &view.ledger, &self.local.process.key)
            })
        });
        let Some(answer) = answer else {
            return;
        };
        if let Answer::Granted(grant) = &answer {
            self.grantor.known.add(appeal.party, &appeal.wanted);
            keep(&mut self.signed.lock().grants, appeal.party, grant.clone());
        }
        self.grantor
            .known
            .answer_appeal_when_synced((asker, window, appeal.party), answer);
    }

    /// It is as if the first answer had been slow, so a rival that has come since changes nothing.
    fn grant_again(&self, appeal: &Appeal, ledger: &Ledger) -> Option<Answer> {
        let answers = self.signed.lock();
        let grant = answers.grants.get(&appeal.party)?;
        // After anybody's restart, the old grant may stand together with no others.
        let operators = ledger.roster().committee().operators();
        let incarnations =
            operators.map(|operator| ledger.incarnation(self.local.scope(), operator));
        let is_current = incarnations.eq(grant.statement.incarnations.iter().copied());
        (is_current && grant.statement.appeal == *appeal).then(|| Answer::Granted(grant.clone()))
    }

    pub fn state_facts(&self, asker: OperatorId, appeal: FactsAppeal) {
        let window = appeal.shard.window;
        // A round has no seed epoch before it opens.
        let Some(queue) = self.queues.get(window) else {
            return;
        };
        if appeal.shard != self.local.shard(window) {
            return;
        }
        let view = self.local.process.view();
        let deployment = view.deployment(self.local.deployment);
        let Some(seeds) = view.seeds.get(&deployment.epoch_of(window.round)) else {
            return;
        };
        let Process {
            roster, me, key, ..
        } = &*self.local.process;
        let calendar = Calendar::of(deployment);
        let kept = self.signed.lock().facts.get(&appeal.party).cloned();
        let is_current = |kept: &Signed<Facts>| {
            kept.statement.appeal == appeal && kept.statement.calendar == calendar.digest()
        };
        let facts = kept.filter(is_current).unwrap_or_else(|| {
            // Only the present key signs, under its own pads in every round (AC9).
            let owner = deployment.pad_owners(u64::MAX)(appeal.party);
            let held = seeds.pad_keys(deployment.id, owner);
            Signed::new(appeal.answer(&calendar, &held, roster), roster, *me, key)
        });
        keep(&mut self.signed.lock().facts, appeal.party, facts.clone());
        let facts = Box::new(facts);
        if asker == *me {
            queue.send(IntakeEvent::OwnFacts(facts));
        } else {
            self.local
                .tell(asker, &Note::Intake(window, IntakeMessage::Facts(facts)));
        }
    }

    pub async fn send_answers(self: Arc<Self>) {
        loop {
            let answers = self.grantor.known.take_synced_answers().await;
            for ((asker, window, party), answer) in answers {
                let answer = Box::new(answer);
                if asker != self.local.process.me {
                    self.local.tell(
                        asker,
                        &Note::Intake(window, IntakeMessage::Answer(party, answer)),
                    );
                } else if let Some(queue) = self.queues.get(window) {
                    let event = IntakeEvent::OwnAnswer(party, answer);
                    queue.send(event);
                }
            }
        }
    }
}
