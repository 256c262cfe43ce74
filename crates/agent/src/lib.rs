//! A bidder's own program. It holds the key, and offers a JSON API and a web page to its owner alone.
//!
//! Bids are sealed here, and results are verified and decrypted here. The page is part of this executable, so
//! no operator ever serves code that sees a bid. No bid is written to a log.
//!
//! The agent answers from its first moment, whether or not the cluster does, and says which it is. It can be
//! killed at any moment: sheets are on disk before they are sent, and results before they are shown.

mod archive;
mod bidder;
mod bids;
mod guard;
mod orders;
mod page;
mod problem;
mod program;
mod results;
mod routes;
mod status;

use anyhow::{Context, Result};
use bidder::Seat;
use bulkhead_client::{Config, Focus};
use bulkhead_host::Host;
use guard::Guard;
use std::{
    convert::Infallible,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::net::TcpListener;

/// In the bidder's folder while the agent runs: where it listens.
const URL_FILE: &str = "agent.url";
/// Likewise: the whole header that carries the token, for `curl -H @FILE`. Any user can read a command line.
const HEADER_FILE: &str = "agent.header";

pub struct Agent {
    seat: Arc<Seat>,
    config: Config,
    listener: TcpListener,
    guard: Arc<Guard>,
    notice: Notice,
}

/// The folder in which the agent has said how to reach it. Dropping it takes that back, so that a script does
/// not send bids to whoever has the port next.
struct Notice(PathBuf);

impl Agent {
    /// Listens on the loopback interface; port 0 is any that is free. The caller has `home` to itself.
    pub async fn open(host: Host, config: Config, home: &Path, port: u16) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        let (guard, notice) = (Guard::new(listener.local_addr()?.port()), Notice(home.into()));
        let header = format!("Authorization: Bearer {}", guard.token());
        for (name, line) in [(HEADER_FILE, header), (URL_FILE, guard.url())] {
            archive::write_privately(home.join(name), (line + "\n").into()).await?;
        }
        Ok(Self {
            seat: Arc::new(Seat::new(host, &config)),
            config,
            listener,
            guard: Arc::new(guard),
            notice,
        })
    }

    /// The token is in the fragment, which a browser sends to nobody.
    pub fn page_address(&self) -> String {
        format!("{}/#{}", self.guard.url(), self.guard.token())
    }

    /// Ends once the running agent has been welcomed by the operators.
    pub fn welcomed(&self) -> impl Future<Output = ()> + use<> {
        let mut bidder = self.seat.bidder.subscribe();
        async move { drop(bidder.wait_for(Option::is_some).await) }
    }

    /// Ends only if it cannot go on: the disk has failed, or the operators have certified two histories.
    pub async fn run(self, focus: Focus) -> Result<Infallible> {
        let serving = axum::serve(self.listener, routes::all(self.seat.clone(), self.guard));
        tokio::select! {
            biased;
            outcome = self.seat.attend(self.config, &self.notice.0, focus) => outcome,
            outcome = serving => Err(outcome.err().context("the server has stopped")?.into()),
        }
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        for name in [URL_FILE, HEADER_FILE] {
            std::fs::remove_file(self.0.join(name)).ok();
        }
    }
}
