//! What a process says of its links to other operators. Nobody signs it, and nothing is decided by
//! it.

use crate::OperatorId;
use serde::{Deserialize, Serialize};

/// All the links of one kind and one transport that a process has dialled to one operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub peer: OperatorId,
    /// Their name in the handshake, as in `bulkhead-joint/1`.
    pub kind: String,
    /// The longest among them.
    pub round_trip_us: u64,
    /// With the sums of their counts.
    pub transport: Transport,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Transport {
    /// Within one machine, or where UDP does not get through.
    Tcp { congestion_control: String },
    /// The counts are since the link began. It sends at most its window in a round trip.
    Quic {
        sent_packets: u64,
        lost_packets: u64,
        window_bytes: u64,
    },
}

impl LinkStatus {
    /// Adds another link to these if it belongs with them, and says whether it does.
    pub fn absorb(&mut self, other: &Self) -> bool {
        if self.peer != other.peer || self.kind != other.kind {
            return false;
        }
        match (&mut self.transport, &other.transport) {
            (
                Transport::Quic {
                    sent_packets,
                    lost_packets,
                    window_bytes,
                },
                Transport::Quic {
                    sent_packets: sent,
                    lost_packets: lost,
                    window_bytes: window,
                },
            ) => {
                *sent_packets += sent;
                *lost_packets += lost;
                *window_bytes = window_bytes.saturating_add(*window);
            }
            (ours, theirs) if ours == theirs => {}
            _ => return false,
        }
        self.round_trip_us = self.round_trip_us.max(other.round_trip_us);
        true
    }
}
