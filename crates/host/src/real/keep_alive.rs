//! TCP's keep-alives, which find a peer that has vanished and wake neither process.
//!
//! Linux has no call that sends one. But it looks at a connection as soon as its limit on silence is
//! changed, so a short limit that is soon taken back does the same.

use socket2::{SockRef, TcpKeepalive};
use std::{io, net::TcpStream, time::Duration};

/// Unasked they are rare, since a gateway has thousands of idle links.
const SILENCE_BEFORE_PROBES: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const LOST_PROBES_MAX: u32 = 12;

/// The least that the kernel takes. A link that has just brought something needs no test.
const SILENCE_IN_A_HURRY: Duration = Duration::from_secs(1);
/// Many of the kernel's ticks, and too short for a second keep-alive.
pub const HURRY_TIME: Duration = Duration::from_millis(100);

pub fn set_usual(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(SILENCE_BEFORE_PROBES)
            .with_interval(PROBE_INTERVAL)
            .with_retries(LOST_PROBES_MAX),
    )
}

/// One for each second of silence. The connection lasts as long without an answer as any other.
pub fn set_watchful(stream: &TcpStream) -> io::Result<()> {
    let patience = SILENCE_BEFORE_PROBES + PROBE_INTERVAL * LOST_PROBES_MAX;
    SockRef::from(stream).set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(SILENCE_IN_A_HURRY)
            .with_interval(SILENCE_IN_A_HURRY)
            .with_retries(patience.as_secs() as u32),
    )
}

/// Has the kernel send one now, if it can. [`set_usual`] must follow after [`HURRY_TIME`].
pub fn hurry(stream: &TcpStream) -> bool {
    let soon = TcpKeepalive::new().with_time(SILENCE_IN_A_HURRY);
    cfg!(target_os = "linux") && SockRef::from(stream).set_tcp_keepalive(&soon).is_ok()
}
