//! Placing an operator's nodes on its hosts.

use anyhow::{Context, Result};
use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
};

/// One operator's machines. There is at least one.
#[derive(Debug, Clone)]
pub struct Hosts(Vec<String>);

impl Hosts {
    /// Reads `HOST[,HOST...]`.
    pub fn parse(text: &str) -> Result<Self, String> {
        let hosts = text.split(',').map(|host| parse_host(host.trim()));
        Ok(Self(hosts.collect::<Result<_, _>>()?))
    }

    pub fn are_loopback(&self) -> bool {
        let is_loopback = |host: &String| {
            host == "localhost" || as_address(host).is_some_and(|address| address.is_loopback())
        };
        self.0.iter().all(is_loopback)
    }
}

fn parse_host(host: &str) -> Result<String, String> {
    if host.parse::<Ipv6Addr>().is_ok() {
        return Ok(format!("[{host}]"));
    }
    let is_name = !host.is_empty()
        && (host.chars()).all(|it| it.is_ascii_alphanumeric() || ['.', '-', '_'].contains(&it));
    if is_name || as_address(host).is_some() {
        return Ok(host.into());
    }
    Err(format!(
        "`{host}` is no host. Give a name or an IP address, as in a.example, and the port with --port"
    ))
}

fn as_address(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

/// The host in `host:port`.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// What a node binds, if that is not its address. A host's own name often resolves, on that host, to
/// an address that others cannot reach.
pub fn listen(address: &str) -> Option<String> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name = host != "localhost" && as_address(host).is_none();
    is_name.then(|| format!("0.0.0.0:{port}"))
}

#[derive(Debug, clap::Args)]
pub struct Placing {
    /// Worker processes on each of an operator's hosts
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    workers_per_host: u16,
    /// The first port to use on each host
    #[arg(long, default_value_t = 7000)]
    port: u16,
    /// How many ports of each host have been given out.
    #[arg(skip)]
    taken: BTreeMap<String, u32>,
}

impl Placing {
    /// Gives the addresses of the control node, which is on the first host, and of the workers, which
    /// go to each host in turn.
    pub fn place(&mut self, Hosts(hosts): &Hosts) -> Result<(String, Vec<String>)> {
        let control = self.next_address(&hosts[0])?;
        let count = hosts.len() * usize::from(self.workers_per_host);
        let turns = hosts.iter().cycle().take(count);
        let workers = turns.map(|host| self.next_address(host));
        Ok((control, workers.collect::<Result<_>>()?))
    }

    fn next_address(&mut self, host: &str) -> Result<String> {
        let taken = self.taken.entry(host.into()).or_default();
        let port = u16::try_from(u32::from(self.port) + *taken).ok();
        let port = port.with_context(|| format!("{host} has run out of ports; lower --port"))?;
        *taken += 1;
        Ok(format!("{host}:{port}"))
    }
}
