//! Telling a TCP connection that is cut off from one whose peer is slow.
//!
//! In a partition TCP backs off for minutes, and so stays idle long after the network has healed. A
//! new connection would be quicker, so the old one must end. `TCP_USER_TIMEOUT` does that, but it
//! also ends a connection whose live peer has stopped reading, one whose round trip is longer than
//! the timeout, and an idle one that loses a single keep-alive probe. So we ask the kernel how many
//! of its attempts in a row have had no answer, and how long it means to wait for the next.

#[cfg(target_os = "linux")]
use super::tcp_info::TcpInfo;
use std::{net::TcpStream, time::Duration};

/// How often a connection that has something to deliver is looked at.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The kernel counts a [`silence`] in ticks of up to 10 ms, and a tick can be late.
pub const SILENCE_ERROR_MAX: Duration = Duration::from_millis(20);

/// What has become of all that was written to a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
pub enum Delivery {
    Complete,
    /// The peer answers, even if only that it has no room, or it may still do so soon.
    UnderWay,
    /// The peer does not answer, and the kernel has backed off. On a usual network that takes 13 to
    /// 17 s, and on a slow one at least seven round trips.
    Stalled,
}

impl Delivery {
    /// Other systems do not say, so their connections are left to the kernel.
    #[cfg(not(target_os = "linux"))]
    pub fn of(_: &TcpStream) -> Self {
        Self::Complete
    }

    #[cfg(target_os = "linux")]
    pub fn of(stream: &TcpStream) -> Self {
        const UNANSWERED_MAX: u8 = 3;
        const WAIT_MAX: Duration = Duration::from_secs(12);

        let Some(info) = TcpInfo::of(stream) else {
            return Self::Complete;
        };
        if info.unanswered() >= UNANSWERED_MAX && info.wait() >= WAIT_MAX {
            Self::Stalled
        } else if info.unacknowledged_segments > 0 || info.unsent_bytes > 0 {
            Self::UnderWay
        } else {
            Self::Complete
        }
    }
}

/// Whether the peer has answered the kernel's last attempt, or still has time to. Other systems do not say.
#[cfg(not(target_os = "linux"))]
pub fn is_acknowledged(_: &TcpStream) -> bool {
    false
}

#[cfg(target_os = "linux")]
pub fn is_acknowledged(stream: &TcpStream) -> bool {
    TcpInfo::of(stream).is_some_and(|info| info.unanswered() == 0)
}

/// Whether two attempts in a row have had no answer, and nothing has for so long. Other systems do not say.
#[cfg(not(target_os = "linux"))]
pub fn is_cut_for(_: &TcpStream, _span: Duration) -> bool {
    false
}

#[cfg(target_os = "linux")]
pub fn is_cut_for(stream: &TcpStream, span: Duration) -> bool {
    TcpInfo::of(stream).is_some_and(|info| {
        let silence = Duration::from_millis(info.since_acknowledgement_came_ms.into());
        // From far away, the answer to the first keep-alive comes only after the second has left.
        let round_trip = Duration::from_micros(info.round_trip_us.into());
        info.unanswered() >= 2 && silence >= span.max(span / 2 + 2 * round_trip)
    })
}

/// No data has come for at least so long. Other systems do not say.
#[cfg(not(target_os = "linux"))]
pub fn silence(_: &TcpStream) -> Duration {
    Duration::ZERO
}

#[cfg(target_os = "linux")]
pub fn silence(stream: &TcpStream) -> Duration {
    let millis = TcpInfo::of(stream).map_or(0, |info| info.since_data_came_ms);
    Duration::from_millis(millis.into()).saturating_sub(SILENCE_ERROR_MAX)
}

/// Lets so many bytes come while nobody reads. Other systems keep their usual buffers.
#[cfg(not(target_os = "linux"))]
pub fn make_room(_: &TcpStream, _bytes: usize) -> std::io::Result<()> {
    Ok(())
}

/// `SO_RCVBUF` is capped at about 200 KB, and would stop the buffer from growing. But Linux also enlarges
/// it for a reader that wants to be woken only after so many bytes.
#[cfg(target_os = "linux")]
pub fn make_room(stream: &TcpStream, bytes: usize) -> std::io::Result<()> {
    use nix::sys::socket::setsockopt;
    setsockopt(stream, linux::WakeAfter, &bytes)?;
    Ok(setsockopt(stream, linux::WakeAfter, &1)?)
}

/// A connection's counts since it began. They wrap around.
#[derive(Clone, Copy, Default)]
pub struct Segments {
    pub sent: u32,
    /// Those sent again, less those that the peer says it got twice. So it can fall.
    pub lost: u32,
}

impl Segments {
    #[cfg(not(target_os = "linux"))]
    pub fn of(_: &TcpStream) -> Option<Self> {
        None
    }

    #[cfg(target_os = "linux")]
    pub fn of(stream: &TcpStream) -> Option<Self> {
        let info = TcpInfo::whole_of(stream)?;
        Some(Self {
            sent: info.sent_segments,
            lost: info.resent_segments.wrapping_sub(info.duplicate_segments),
        })
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(
        WakeAfter,
        SetOnly,
        libc::SOL_SOCKET,
        libc::SO_RCVLOWAT,
        usize
    );
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::super::{
        cuts::Lines,
        network::tune,
        quic::{Profile, Upgrade},
        sockets::{Class, Duplex, Sockets},
    };
    use socket2::{SockFilter, SockRef, TcpKeepalive};
    use std::{pin::pin, time::Duration};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        time::{sleep, timeout},
    };

    /// Our end as a link has it, after `adjust`, and the peer's bare one.
    async fn connection(adjust: impl FnOnce(SockRef)) -> (Duplex, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        let address = listener.local_addr().expect("an address");
        let ours = TcpStream::connect(address).await.expect("a connection");
        let (theirs, _) = listener.accept().await.expect("a caller");
        tune(&ours).expect("the options");
        adjust(SockRef::from(&ours));
        (Duplex(Sockets::new(1).open(ours, Class::Dialled)), theirs)
    }

    #[tokio::test]
    async fn the_silence_counts_from_the_last_data_that_came_whether_or_not_it_was_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        let address = listener.local_addr().expect("an address");
        let ours = std::net::TcpStream::connect(address).expect("a connection");
        let (mut theirs, _) = listener.accept().await.expect("a caller");
        for _ in 0..2 {
            let before = std::time::Instant::now();
            theirs.write_all(b"sheet").await.expect("room");
            sleep(Duration::from_millis(300)).await;
            let silence = super::silence(&ours);
            assert!(Duration::ZERO < silence && silence < before.elapsed());
        }
    }

    /// From now on the kernel drops every packet for this socket, as a partition would.
    fn cut_off(stream: &impl std::os::fd::AsFd) {
        const RETURN_CONSTANT: u16 = 0x06;
        let keep_no_byte = [SockFilter::new(RETURN_CONSTANT, 0, 0, 0)];
        let socket = SockRef::from(stream);
        socket.attach_filter(&keep_no_byte).expect("a filter");
    }

    async fn assert_ends(mut ours: Duplex) {
        // The kernel alone would take a quarter of an hour.
        let read = timeout(Duration::from_secs(90), ours.read_u8()).await;
        assert!(matches!(read, Ok(Err(_))), "the connection lives on");
    }

    #[tokio::test]
    async fn a_peer_that_stops_reading_for_half_a_minute_loses_nothing() {
        const BYTES: usize = 64 << 20;
        let (mut ours, mut theirs) = connection(|_| ()).await;
        let writing = tokio::spawn(async move { ours.write_all(&vec![7; BYTES]).await });
        sleep(Duration::from_secs(30)).await;
        let read = theirs.read_exact(&mut vec![0; BYTES]).await;
        writing.await.expect("no panic").expect("all is written");
        read.expect("all is read");
    }

    #[tokio::test]
    async fn an_idle_connection_outlives_a_lost_probe() {
        let sooner = TcpKeepalive::new().with_time(Duration::from_secs(16));
        let (mut ours, mut theirs) =
            connection(|socket| socket.set_tcp_keepalive(&sooner).expect("the option")).await;
        cut_off(&theirs);
        sleep(Duration::from_secs(24)).await;
        SockRef::from(&theirs).detach_filter().expect("a filter");
        ours.write_u8(7).await.expect("the connection lives");
        assert_eq!(theirs.read_u8().await.expect("a byte"), 7);
    }

    #[tokio::test]
    async fn a_keep_alive_brings_no_data_and_finds_a_peer_that_is_cut_off_or_has_forgotten_us() {
        let mut our_end = None;
        let (mut ours, theirs) = connection(|it| our_end = it.try_clone().ok()).await;
        let our_end = our_end.expect("a descriptor");
        let socket = ours.0.clone();
        let keep_alive_until = async |is_done: &dyn Fn() -> bool| {
            while !is_done() {
                assert!(socket.clone().send_keep_alive());
                sleep(Duration::from_millis(300)).await;
            }
        };
        let testing = async {
            cut_off(&theirs);
            keep_alive_until(&|| !socket.is_acknowledged()).await;
            SockRef::from(&theirs).detach_filter().expect("a filter");
            keep_alive_until(&|| socket.is_acknowledged()).await;
            assert!(theirs.try_read(&mut [0]).is_err());

            // We do not get the reset with which it closes.
            cut_off(&our_end);
            let linger = SockRef::from(&theirs).set_linger(Some(Duration::ZERO));
            linger.expect("the option");
            drop(theirs);
            sleep(Duration::from_millis(300)).await;
            our_end.detach_filter().expect("a filter");
            keep_alive_until(&|| socket.has_ended()).await;
            assert!(ours.read_u8().await.is_err());
        };
        // Unasked, the kernel would send its first after a minute.
        let tested = timeout(Duration::from_secs(50), testing).await;
        assert!(tested.is_ok(), "no keep-alive was sent");
    }

    /// Neither end's process does anything, or ours has filled the buffers of a peer that does not read.
    #[tokio::test]
    async fn a_watch_finds_a_cut_between_silent_processes_and_takes_no_slow_reader_for_one() {
        let lines = Lines::default();
        let peers = [0, 1, 2].map(|it| bulkhead_primitives::SecretKey::from_seed(&[it; 32]));
        let mut ends = Vec::new();
        for peer in &peers {
            let (ours, theirs) = connection(|_| ()).await;
            lines.add(peer.public(), &ours.0);
            ends.push((ours, theirs));
        }
        let watch = lines.watch();
        let more_than_fits = vec![7; 64 << 20];
        let writing = timeout(Duration::from_secs(1), ends[1].0.write_all(&more_than_fits));
        assert!(writing.await.is_err());
        cut_off(&ends[2].1);
        sleep(Duration::from_secs(5)).await;
        SockRef::from(&ends[2].1).detach_filter().expect("a filter");
        sleep(Duration::from_secs(3)).await;
        assert_eq!(watch.take(), [peers[2].public().clone()].into());
        sleep(Duration::from_secs(1)).await;
        assert_eq!(watch.take(), [].into());
    }

    #[tokio::test]
    async fn a_link_between_operators_is_due_to_move_once_it_has_lost_a_packet() {
        let (mut ours, mut theirs) = connection(|_| ()).await;
        let (upgrade, ..) = Upgrade::new(ours.0.clone());
        let mut due = pin!(upgrade.due(Profile::Operator));
        ours.write_u8(1).await.expect("room");
        assert_eq!(theirs.read_u8().await.expect("a byte"), 1);
        assert!(timeout(Duration::from_secs(3), &mut due).await.is_err());

        cut_off(&theirs);
        ours.write_u8(2).await.expect("room");
        assert!(timeout(Duration::from_secs(90), due).await.is_ok());
        let segments = ours.0.segments().expect("the connection lives");
        assert!(segments.lost > 0 && segments.sent > segments.lost);
    }

    #[tokio::test]
    async fn a_connection_ends_in_a_partition() {
        let (mut ours, theirs) = connection(|_| ()).await;
        ours.write_u8(1).await.expect("room");
        // The first watch ends, so the next write must begin another.
        sleep(super::CHECK_INTERVAL * 2).await;
        cut_off(&theirs);
        ours.write_u8(2).await.expect("room");
        assert_ends(ours).await;
    }

    #[tokio::test]
    async fn a_connection_ends_in_a_partition_from_a_peer_that_had_no_room() {
        let (mut ours, theirs) = connection(|_| ()).await;
        let more_than_fits = vec![7; 64 << 20];
        let writing = timeout(Duration::from_secs(1), ours.write_all(&more_than_fits));
        assert!(writing.await.is_err());
        cut_off(&theirs);
        assert_ends(ours).await;
    }
}
