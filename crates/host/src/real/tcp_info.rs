//! What Linux knows of a TCP connection.
//!
//! Old kernels give less of it, and an emulator such as QEMU's user mode next to nothing, whatever kernel it names.
//! So only the length of the answer says which fields there are.

use nix::libc;
use std::{mem::offset_of, net::TcpStream, os::fd::AsRawFd, time::Duration};

/// The start of the kernel's `struct tcp_info`. What the kernel did not give is zero.
#[derive(Default)]
#[repr(C)]
pub struct TcpInfo {
    _states: [u8; 2],
    retransmits: u8,
    /// Those that ask a peer without room whether it has some now. Any answer resets the count.
    probes: u8,
    backoff: u8,
    _options: [u8; 3],
    retransmission_timeout_us: u32,
    _sizes: [u32; 3],
    pub unacknowledged_segments: u32,
    _losses_and_sendings: [u32; 6],
    pub since_data_came_ms: u32,
    pub since_acknowledgement_came_ms: u32,
    _limits: [u32; 2],
    pub round_trip_us: u32,
    _estimates: [u32; 7],
    pub resent_segments: u32,
    /// Kernels before 3.15 end here.
    _rates_and_bytes: [u32; 8],
    pub sent_segments: u32,
    _received_segments: u32,
    pub unsent_bytes: u32,
    _statistics: [u32; 17],
    /// Since Linux 4.19.
    pub duplicate_segments: u32,
}

const OLDEST_BYTES: usize = offset_of!(TcpInfo, _rates_and_bytes);
const WHOLE_BYTES: usize = size_of::<TcpInfo>();

impl TcpInfo {
    /// `None` unless it has the fields that every Linux has.
    pub fn of(stream: &TcpStream) -> Option<Self> {
        Self::of_at_least(OLDEST_BYTES, stream)
    }

    /// `None` unless it has all the fields.
    pub fn whole_of(stream: &TcpStream) -> Option<Self> {
        Self::of_at_least(WHOLE_BYTES, stream)
    }

    fn of_at_least(bytes_min: usize, stream: &TcpStream) -> Option<Self> {
        let (info, bytes) = Self::ask(stream)?;
        (bytes >= bytes_min).then_some(info)
    }

    /// Also gives the length of the answer.
    #[expect(unsafe_code, reason = "the safe interfaces panic on a short answer")]
    fn ask(stream: &TcpStream) -> Option<(Self, usize)> {
        let mut info = Self::default();
        let mut bytes = WHOLE_BYTES as libc::socklen_t;
        // SAFETY: The kernel writes at most `bytes`, which is the size of `info`. All its fields are integers, so
        // any bytes are valid. The borrow keeps the descriptor open.
        let status = unsafe {
            libc::getsockopt(
                stream.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut bytes,
            )
        };
        (status == 0).then_some((info, bytes as usize))
    }

    pub fn unanswered(&self) -> u8 {
        self.retransmits.max(self.probes)
    }

    /// Between the kernel's latest attempt and its next.
    pub fn wait(&self) -> Duration {
        let timeout = Duration::from_micros(self.retransmission_timeout_us.into());
        // A retransmission doubles the timeout itself, and a probe does not.
        if self.retransmits > 0 {
            timeout
        } else {
            timeout.saturating_mul(2u32.saturating_pow(self.backoff.into()))
        }
    }
}

const _: () = assert!(OLDEST_BYTES == 104 && WHOLE_BYTES == 220);
const _: () = assert!(offset_of!(TcpInfo, unsent_bytes) == 144);
