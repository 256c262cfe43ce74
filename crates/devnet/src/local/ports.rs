//! Free ports, on a machine where other runs look for them at the same moment.
//!
//! A port must stay ours while its node is down. So we take ports below the range that the kernel
//! gives to outgoing connections, and hold the *UDP* port of the same number as a lock that other
//! runs respect and that goes with our process.

use anyhow::{Result, ensure};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};

const LOWEST: u16 = 10_000;
const FIRST_EPHEMERAL: u16 = 32_768;

pub(super) struct Port {
    pub number: u16,
    _lock: UdpSocket,
}

pub(super) fn claim(count: usize) -> Result<Vec<Port>> {
    let range =
        std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let ephemeral = range
        .split_whitespace()
        .next()
        .and_then(|first| first.parse().ok());
    let end = match ephemeral {
        Some(first) if first > LOWEST + 2_000 => first,
        _ => FIRST_EPHEMERAL,
    };
    let start = rand::random_range(LOWEST..end);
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
