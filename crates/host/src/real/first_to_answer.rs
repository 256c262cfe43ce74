//! Connecting to a name with several addresses, of which some may drop packets ("happy eyeballs", RFC 8305).

use futures::{StreamExt, stream::FuturesUnordered};
use std::{io, net::SocketAddr, time::Duration};
use tokio::{net::TcpStream, time::timeout};

/// How long an address has to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);
/// A peer chooses its own name's addresses, and each attempt holds a descriptor.
const ATTEMPTS_AT_ONCE_MAX: usize = 4;

pub async fn connect(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut untried = by_alternating_family(addresses).into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    loop {
        if attempts.len() < ATTEMPTS_AT_ONCE_MAX {
            attempts.extend(untried.next().map(TcpStream::connect));
        }
        let outcome = if untried.len() == 0 {
            Ok(attempts.next().await)
        } else {
            timeout(HEAD_START, attempts.next()).await
        };
        match outcome {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_elapsed) => {}
        }
    }
}

/// It is usually all of IPv6, or all of IPv4, that fails.
fn by_alternating_family(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let mut seen_of_family = [0, 0];
    let mut ranked = Vec::new();
    for address in addresses {
        let seen = &mut seen_of_family[usize::from(address.is_ipv6())];
        ranked.push((*seen, *address));
        *seen += 1;
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_other_family_is_tried_second() {
        let addresses = ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"];
        let ordered = by_alternating_family(&addresses.map(|it| it.parse().unwrap()));
        let ports = Vec::from_iter(ordered.iter().map(SocketAddr::port));
        assert_eq!(ports, [1, 4, 2, 3]);
    }
}
