//! Turns all that the engine asks and tells into one queue.

use super::{
    Proof, Rules,
    gate::{Gate, Output},
    rules::{Certificate, Payload},
};
use crate::{BlockRef, View};
use bulkhead_primitives::{Digest, OperatorId};
use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::Encode;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        scheme::ed25519::Scheme,
        types::{Activity, Attributable, Context},
    },
    types::Round,
};
use commonware_cryptography::{blake3, ed25519::PublicKey};
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::{NZUsize, channel::ring};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::sync::{mpsc, oneshot};

pub(crate) enum Call {
    /// We lead this view.
    Propose(Turn),
    /// Is there such a block, with this parent?
    Verify {
        block_ref: BlockRef,
        parent: BlockRef,
        answer: oneshot::Sender<bool>,
    },
    /// Say when this notarized block is on our disk.
    Certify {
        block_ref: BlockRef,
        answer: oneshot::Sender<bool>,
    },
    /// The engine is in this view or a later one, and the certificate would bring a peer there.
    Entered {
        view: View,
        certificate: Bytes,
    },
    Finalized(Proof),
    /// This frame holds a vote of ours that is on our disk.
    Voted(Bytes),
    /// A participant has given up on a view.
    Quit {
        view: View,
        voter: OperatorId,
    },
    /// How long a vote took to reach our disk.
    Flushed(Duration),
    /// A peer sent something that no honest operator would.
    Misbehaved(OperatorId),
}

pub(crate) struct Turn {
    pub view: View,
    pub parent: BlockRef,
    answer: oneshot::Sender<Payload>,
}

impl Turn {
    pub fn is_over(&self) -> bool {
        self.answer.is_closed()
    }

    pub fn propose(self, digest: Digest) {
        self.answer.send(blake3::Digest(digest.0)).ok();
    }
}

#[derive(Clone)]
pub(super) struct Caller {
    pub rules: Rules,
    pub gate: Gate,
    pub calls: mpsc::UnboundedSender<Call>,
    /// The latest view of a [`Call::Entered`], which may still be waiting at the gate.
    pub view: Arc<AtomicU64>,
}

impl Caller {
    fn call(&self, call: Call) -> Feedback {
        self.calls
            .send(call)
            .map_or(Feedback::Closed, |()| Feedback::Ok)
    }

    fn ask<T>(
        &self,
        question: impl FnOnce(oneshot::Sender<T>) -> Call,
    ) -> std::future::Ready<oneshot::Receiver<T>> {
        let (answer, answered) = oneshot::channel();
        self.call(question(answer));
        std::future::ready(answered)
    }

    fn passed(&self, certificate: Certificate) -> Feedback {
        let view = self.rules.view(certificate.view()) + 1;
        self.view.fetch_max(view, SeqCst);
        self.gate.pass(Output::Call(Call::Entered {
            view,
            certificate: certificate.encode(),
        }));
        Feedback::Ok
    }
}

impl Automaton for Caller {
    type Context = Context<Payload, PublicKey>;
    type Digest = Payload;

    fn propose(
        &mut self,
        context: Self::Context,
    ) -> impl Future<Output = oneshot::Receiver<Payload>> + Send {
        let view = self.rules.view(context.view());
        let parent = self.rules.block_ref(context.parent.0, context.parent.1);
        self.ask(|answer| {
            Call::Propose(Turn {
                view,
                parent,
                answer,
            })
        })
    }

    fn verify(
        &mut self,
        context: Self::Context,
        payload: Payload,
    ) -> impl Future<Output = oneshot::Receiver<bool>> + Send {
        let block_ref = self.rules.block_ref(context.view(), payload);
        let parent = self.rules.block_ref(context.parent.0, context.parent.1);
        self.ask(|answer| Call::Verify {
            block_ref,
            parent,
            answer,
        })
    }
}

impl CertifiableAutomaton for Caller {
    fn certify(
        &mut self,
        round: Round,
        payload: Payload,
    ) -> impl Future<Output = oneshot::Receiver<bool>> + Send {
        self.ask(|answer| Call::Certify {
            block_ref: self.rules.block_ref(round.view(), payload),
            answer,
        })
    }
}

impl Relay for Caller {
    type Digest = Payload;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// A block is sent as it is made, before the engine hears of it.
    fn broadcast(&mut self, _: Payload, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Caller {
    type Activity = Activity<Scheme, Payload>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Certification(notarization) => {
                self.passed(Certificate::Notarization(notarization))
            }
            Activity::Nullification(nullification) => {
                self.passed(Certificate::Nullification(nullification))
            }
            Activity::Finalization(finalization) => {
                self.gate.pass(Output::Call(Call::Finalized(Proof::of(
                    &finalization,
                    &self.rules,
                ))));
                self.passed(Certificate::Finalization(finalization))
            }
            Activity::Nullify(vote) => match self.rules.voter(vote.signer()) {
                Some(voter) => self.call(Call::Quit {
                    view: self.rules.view(vote.view()),
                    voter,
                }),
                None => Feedback::Ok,
            },
            // A double vote is not guilt: a lost disk could explain it.
            _ => Feedback::Ok,
        }
    }
}

impl Blocker for Caller {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.rules
            .operator(&peer)
            .map_or(Feedback::Ok, |peer| self.call(Call::Misbehaved(peer)))
    }

    /// Nobody is blocked for long enough to matter to the engine.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NZUsize!(1)).1
    }
}
