use crate::home;
use anyhow::Result;
use bulkhead_agent::Agent;
use bulkhead_client::Focus;
use bulkhead_devnet::local;
use bulkhead_host::{Runtime, Threads};
use std::path::PathBuf;

/// Bid from a web page, or from any program by plain HTTP
///
/// Holds one bidder's key, and offers a page and a JSON API to its owner on this machine until
/// Ctrl-C. Prints the address of the page, which is a file in HOME. A program connects to the socket
/// HOME/agent.sock. The API is described there at /openapi.json.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The bidder's folder, from `bulkhead bidder HOME init`
    home: PathBuf,
    /// The port on 127.0.0.1 through which the page reaches the agent [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// Fetch the public results of every auction, and not only of those that concern this party
    // It gains the results of auctions in which the party had no part. What that costs was not
    // measured. It is off because most parties need only their own, and operators send each party
    // what it asks for. Turn it on to watch the whole market (journal 135).
    #[arg(long)]
    all: bool,
}

pub fn run(Arguments { home, port, all }: Arguments) -> Result<()> {
    let (config, _lock) = home::open(&home)?;
    let runtime = Runtime::new(Threads { light: 2, heavy: 2 })?;
    runtime.block_on(async {
        let interruption = local::interruption()?;
        let agent = Agent::open(runtime.host(&home), config, &home, port.unwrap_or(0)).await?;
        let address = agent.write_page()?;
        crate::print_line(format!("Open {address}"))?;
        let focus = if all { Focus::EVERYTHING } else { Focus::OWN };
        tokio::select! {
            biased;
            () = interruption => Ok(()),
            Err(error) = agent.run(focus) => Err(error),
        }
    })
}
