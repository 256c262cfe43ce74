//! Free ports, on a machine where other runs look for them at the same moment.
//!
//! A port must stay ours while its node is down. So we take ports below the range that the kernel
//! gives to outgoing connections, and hold the *UDP* port of the same number as a lock that other
//! runs respect and that goes with our process. A cluster that is stopped has no lock, so one user's
//! runs also take the ports in turn, and none comes back to them soon.

use anyhow::{Result, ensure};
use rustix::{fs::OFlags, process::getuid};
use std::{
    env,
    fs::File,
    io::{self, Seek, Write},
    net::{Ipv4Addr, TcpListener, UdpSocket},
    os::unix::fs::OpenOptionsExt,
};

const LOWEST: u16 = 10_000;
/// The tests' stored clusters have their fixed ports above this.
const END: u16 = 23_000;

pub(super) struct Port {
    pub number: u16,
    _lock: UdpSocket,
}

/// How many ports were claimed before these. A file has a byte for each, since appending needs no lock.
fn take_turn(count: usize) -> io::Result<u64> {
    let path = env::temp_dir().join(format!("bulkhead-ports-{}", getuid().as_raw()));
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    let mut options = File::options();
    options.append(true).create(true).mode(0o600);
    let mut tally = options
        .custom_flags(flags.bits().cast_signed())
        .open(path)?;
    tally.write_all(&vec![0; count])?;
    Ok(tally.stream_position()?.saturating_sub(count as u64))
}

pub(super) fn claim(count: usize) -> Result<Vec<Port>> {
    let range =
        std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let ephemeral = range
        .split_whitespace()
        .next()
        .and_then(|first| first.parse().ok());
    let end = match ephemeral {
        Some(first) if first > LOWEST + 2_000 => END.min(first),
        _ => END,
    };
    let turn = take_turn(count).unwrap_or_else(|_| rand::random());
    let start = LOWEST + (turn % u64::from(end - LOWEST)) as u16;
    let take = |number| {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        Some(Port {
            number,
            _lock: lock,
        })
    };
    let ports: Vec<_> = (start..end)
        .chain(LOWEST..start)
        .filter_map(take)
        .take(count)
        .collect();
    ensure!(
        ports.len() == count,
        "cannot find {count} free ports on 127.0.0.1"
    );
    Ok(ports)
}

#[cfg(test)]
mod tests {
    use super::take_turn;

    #[test]
    fn a_turn_comes_after_all_the_ports_of_the_one_before() {
        let first = take_turn(14).unwrap();
        assert!(take_turn(14).unwrap() >= first + 14);
    }
}
