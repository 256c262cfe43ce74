//! Every frame that a node sends or gets, as the message that it is.

use bulkhead_control::message as control;
use bulkhead_primitives::{Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    circuits::CircuitsSerial,
    feed::{Feed, Report},
};
use bulkhead_worker::wire;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub enum Message {
    /// Between control nodes.
    Log(bulkhead_consensus::LogMessage),
    Control(control::ControlMessage),
    /// Between a control node and its workers.
    Feed(u64, Feed),
    Report(Report),
    /// Between workers of different operators.
    Note(wire::Note),
    Mpc(MpcAddress, bulkhead_mpc_net::wire::MpcMessage),
    /// Between a worker and a bidder.
    Request(Request),
    Reply(Reply),
    /// A greeting, a frame of an administrator or a sibling, or something that does not decode.
    Other(Bytes),
}

/// Which computation a frame belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MpcAddress {
    pub shard: Shard,
    pub serial: CircuitsSerial,
    /// Of the stock that the sender draws on.
    pub founder: Window,
}

/// What the frames that go one way on a link are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stream {
    /// The next frame will say.
    ControlGreeting,
    WorkerGreeting,
    Log,
    Control,
    Feed,
    Reports,
    Notes,
    /// For the shard of this index.
    Mpc(u16),
    Requests,
    Replies,
    Other,
}

/// After a disaster, the cluster's mark follows it.
pub(super) fn greeting<T: serde::de::DeserializeOwned>(
    frame: &[u8],
) -> Result<T, codec::Malformed> {
    Ok(codec::decode_start(frame)?.0)
}

impl Stream {
    /// What the frames after this one are.
    pub(super) fn after(self, frame: &Bytes) -> Self {
        match self {
            Self::ControlGreeting => match greeting(frame) {
                Ok(control::Greeting::Log) => Self::Log,
                Ok(control::Greeting::Control) => Self::Control,
                Err(_) => Self::Other,
            },
            Self::WorkerGreeting => match greeting(frame) {
                Ok(wire::Greeting::Counterpart { .. }) => Self::Notes,
                Ok(wire::Greeting::Mpc { index, .. }) => Self::Mpc(index),
                _ => Self::Other,
            },
            settled => settled,
        }
    }

    pub(super) fn decode(self, frame: Bytes) -> Message {
        let message = match self {
            Self::Log => codec::decode(&frame).ok().map(Message::Log),
            Self::Control => codec::decode(&frame).ok().map(Message::Control),
            Self::Feed => codec::decode(&frame)
                .ok()
                .map(|(sequence, feed)| Message::Feed(sequence, feed)),
            Self::Reports => codec::decode(&frame).ok().map(Message::Report),
            Self::Notes => codec::decode(&frame).ok().map(Message::Note),
            Self::Mpc(index) => wire::MpcHeader::split(&frame).and_then(|(header, rest)| {
                let address = MpcAddress {
                    shard: header.window.shard(index),
                    serial: header.serial,
                    founder: header.founder,
                };
                Some(Message::Mpc(
                    address,
                    bulkhead_mpc_net::wire::MpcMessage::decode(rest).ok()?,
                ))
            }),
            Self::Requests => codec::decode(&frame).ok().map(Message::Request),
            Self::Replies => codec::decode(&frame).ok().map(Message::Reply),
            Self::ControlGreeting | Self::WorkerGreeting | Self::Other => None,
        };
        message.unwrap_or(Message::Other(frame))
    }
}

impl Message {
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Log(message) => codec::encode(message),
            Self::Control(message) => codec::encode(message),
            Self::Feed(sequence, feed) => codec::encode(&(sequence, feed)),
            Self::Report(report) => codec::encode(report),
            Self::Note(note) => codec::encode(note),
            Self::Mpc(address, message) => {
                let header = wire::MpcHeader {
                    window: address.shard.window,
                    serial: address.serial,
                    founder: address.founder,
                };
                message.encode(&codec::encode(&header))
            }
            Self::Request(request) => codec::encode(request),
            Self::Reply(reply) => codec::encode(reply),
            Self::Other(frame) => frame.clone(),
        }
    }
}
