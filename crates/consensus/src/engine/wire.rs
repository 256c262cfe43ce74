//! The engine's three channels, carried by our mesh.

use super::{
    Call, Rules,
    gate::{Gate, Output},
};
use crate::{Channel, LogMessage};
use bulkhead_primitives::{
    OperatorId, codec,
    work::{self, Work},
};
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::NZUsize;
use std::{io, num::NonZeroUsize, sync::Arc, time::SystemTime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Several times the largest certificate.
pub(crate) const FRAME_BYTES_MAX: usize = 4096;
const WAITING_PER_PEER_MAX: NonZeroUsize = NZUsize!(256);

type Arrival = (PublicKey, Bytes, OwnedSemaphorePermit);

/// The way into one channel. Each peer has its own share of it, and loses what does not fit.
pub(super) struct Inlet {
    rules: Rules,
    queue: mpsc::UnboundedSender<Arrival>,
    room: Vec<Arc<Semaphore>>,
}

#[derive(Debug)]
pub(super) struct Inbound(mpsc::UnboundedReceiver<Arrival>);

#[derive(Clone)]
pub(super) struct Outbound {
    rules: Rules,
    gate: Gate,
    channel: Channel,
}

pub(super) struct Addressed<'a> {
    outbound: &'a Outbound,
    recipients: Vec<PublicKey>,
}

pub(super) fn connect(
    rules: &Rules,
    gate: &Gate,
    channel: Channel,
) -> (Inlet, (Outbound, Inbound)) {
    let (queue, arrivals) = mpsc::unbounded_channel();
    let room = rules
        .keys()
        .iter()
        .map(|_| Arc::new(Semaphore::new(WAITING_PER_PEER_MAX.get())))
        .collect();
    let outbound = Outbound {
        rules: rules.clone(),
        gate: gate.clone(),
        channel,
    };
    (
        Inlet {
            rules: rules.clone(),
            queue,
            room,
        },
        (outbound, Inbound(arrivals)),
    )
}

impl Inlet {
    pub fn push(&self, from: OperatorId, frame: Bytes) {
        if frame.len() <= FRAME_BYTES_MAX
            && let Ok(room) = self.room[from.index()].clone().try_acquire_owned()
        {
            self.queue
                .send((self.rules.keys()[from.index()].clone(), frame, room))
                .ok();
        }
    }
}

impl Receiver for Inbound {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<(PublicKey, IoBuf)> {
        let (from, frame, _) = self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        // Simplex verifies with code of its own. Most frames are votes, with one signature.
        work::charge(Work::Verify, 1);
        Ok((from, frame.into()))
    }

    fn capacity(&self) -> NonZeroUsize {
        WAITING_PER_PEER_MAX
    }
}

impl LimitedSender for Outbound {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let recipients = match recipients {
            Recipients::All => self.rules.keys().to_vec(),
            Recipients::Some(keys) => keys,
            Recipients::One(key) => vec![key],
        };
        Ok(Addressed {
            outbound: self,
            recipients,
        })
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.recipients.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let Outbound {
            rules,
            gate,
            channel,
        } = self.outbound;
        let frame = codec::encode(&LogMessage::Engine(
            rules.epoch(),
            *channel,
            message.into().coalesce().into(),
        ));
        if *channel == Channel::Votes {
            gate.note_vote();
            gate.pass(Output::Call(Call::Voted(frame.clone())));
            if gate.holds_votes {
                return Unreliable::new(Feedback::Ok);
            }
        }
        gate.pass(Output::Frame(
            self.recipients
                .iter()
                .filter_map(|key| rules.operator(key))
                .collect(),
            frame,
        ));
        Unreliable::new(Feedback::Ok)
    }
}
