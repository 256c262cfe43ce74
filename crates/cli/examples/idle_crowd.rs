//! Carriers of `lane` that only wait for the first round's results, for `benchmarks/reconnect.py`.
//!
//! `idle_crowd FIRST COUNT` prints their rows for `admin admit --file`. With a cluster's folder as well, it
//! runs them, and prints five times a second how many links they have.

use anyhow::{Context, Result};
use bulkhead_client::{Client, Config, Focus};
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::{Digest, SecretKey, Window};
use bulkhead_protocol::genesis::Cluster;
use futures::{StreamExt, TryStreamExt, stream};
use std::{path::PathBuf, time::Duration};

const STARTING_AT_ONCE: usize = 32;

fn key(number: u32) -> SecretKey {
    SecretKey::from_seed(&Digest::of("idle carrier", &number).0)
}

fn main() -> Result<()> {
    let mut words = std::env::args().skip(1);
    let first: u32 = words.next().context("FIRST is missing")?.parse()?;
    let count: u32 = words.next().context("COUNT is missing")?.parse()?;
    let Some(site) = words.next().map(PathBuf::from) else {
        for number in first..first + count {
            println!("carrier-{number},{}", key(number).public());
        }
        return Ok(());
    };
    let cluster: Cluster = toml::from_str(&std::fs::read_to_string(site.join("cluster.toml"))?)?;
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 })?;
    let start = |number, engine| {
        let config = Config {
            engine,
            ..Config::new(cluster.clone(), "lane".into(), key(number))
        };
        Client::start(runtime.host(site.join(format!("idle/{number}"))), config)
    };
    runtime.block_on(async {
        let one = start(first, None).await?;
        let others = stream::iter(first + 1..first + count);
        let starting = others.map(|number| start(number, Some(one.engine().clone())));
        let mut clients: Vec<Client> = starting
            .buffer_unordered(STARTING_AT_ONCE)
            .try_collect()
            .await?;
        clients.push(one);
        let host = runtime.host_without_disk();
        for client in clients.clone() {
            let window = Window::first(client.welcome().deployment);
            host.spawn(async move { client.results(window, &Focus::OWN).await })
                .detach();
        }
        loop {
            let links: usize = clients.iter().map(|client| client.reachable().len()).sum();
            println!("{links}");
            host.sleep(Duration::from_millis(200)).await;
        }
    })
}
