use crate::{files, home};
use anyhow::{Result, ensure};
use bulkhead_agent::{Agent, Remote};
use bulkhead_client::{Config, Focus};
use bulkhead_devnet::local;
use bulkhead_host::{Runtime, Threads};
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

/// Bid from a web page, or from any program by plain HTTP
///
/// Holds a bidder's key, and offers a page and a JSON API to its owner on this machine until
/// Ctrl-C. Prints the address of the page, which is a file in HOME. A program connects to the socket
/// HOME/agent.sock. The API is described there at /openapi.json.
///
/// Paste the address into the browser, since other users can see a command's arguments. If a
/// sandboxed browser cannot read HOME, copy page.html to a place that only you can write to. From
/// another machine, use such a copy and an SSH tunnel with the same port at both ends.
///
/// Run it under a supervisor. After a failed write, as on a full disk, it takes no more changes,
/// and exits with 1 once it can write again or the next result comes.
///
/// If it stops and names a damaged file journal-agent-*-state-*, remove that file. Your awards,
/// events and loads come back, and you make your standing bids, tokens, webhook and settings again.
/// If it names another journal, keep the folder, and go on from a new one with the same key.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The bidder's folder, from `bulkhead bidder HOME init`. Several share the process, each with its own socket and page
    #[arg(required = true, value_name = "HOME")]
    homes: Vec<PathBuf>,
    /// The port on 127.0.0.1 through which the page reaches the agent [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// Fetch the public results of every auction, if the rule outputs anything to all
    // It gains the results of auctions in which the party had no part. What that costs was not
    // measured. It is off because most parties need only their own, and operators send each party
    // what it asks for. Turn it on to watch the whole market (journal 135).
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    sharing: Sharing,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Colleagues and phones")]
struct Sharing {
    /// Also serve whoever has a token from the owner, over TLS, as in 192.168.1.20:7443
    // It lets several people bid for one party. It is off because it opens a port to other machines.
    // Turn it on where colleagues share an agent (journal 750).
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<SocketAddr>,
    /// The host name or address by which they reach this machine [default: that of --listen]
    #[arg(long, value_name = "HOST", requires = "listen")]
    name: Option<String>,
    /// A chain of certificates in PEM [default: one that the agent signs itself, in HOME/agent.pem]
    ///
    /// Remove agent.pem after a change of name or address. For `curl --cacert`, `openssl x509 -in
    /// agent.pem` prints the certificate without its key.
    #[arg(long, value_name = "FILE", requires_all = ["listen", "certificate_key"])]
    certificate: Option<PathBuf>,
    /// The certificate's key in PEM
    #[arg(long, value_name = "FILE", requires = "certificate")]
    certificate_key: Option<PathBuf>,
}

impl Sharing {
    fn remote(self) -> Result<Option<Remote>> {
        let Some(listen) = self.listen else {
            return Ok(None);
        };
        ensure!(
            self.name.is_some() || !listen.ip().is_unspecified(),
            "give --name too: the host name or address by which colleagues reach this machine"
        );
        Ok(Some(Remote {
            listen,
            name: self.name.unwrap_or_else(|| listen.ip().to_string()),
            certificate: self.certificate.zip(self.certificate_key),
        }))
    }
}

/// How each folder is served.
struct Service {
    threads: Threads,
    port: u16,
    remote: Option<Remote>,
    focus: Focus,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        homes,
        port,
        all,
        sharing,
    } = arguments;
    let remote = sharing.remote()?;
    let service = |threads, port, remote| Service {
        threads: Threads {
            light: threads,
            heavy: threads,
        },
        port,
        remote,
        focus: if all { Focus::EVERYTHING } else { Focus::OWN },
    };
    if let [home] = &homes[..] {
        return service(2, port.unwrap_or(0), remote).hold(home);
    }
    ensure!(
        port.is_none() && remote.is_none(),
        "--port and --listen are for one folder; give that one an agent of its own"
    );
    let service = service(1, 0, None);
    thread::scope(|scope| {
        let hold = |home: &Path| {
            let report = |error: &_| eprintln!("{}: {error:#}", home.display());
            service.hold(home).inspect_err(report).is_ok()
        };
        let held = Vec::from_iter(homes.iter().map(|home| scope.spawn(move || hold(home))));
        let failed = held
            .into_iter()
            .map(|it| it.join())
            .filter(|it| !matches!(it, Ok(true)))
            .count();
        ensure!(failed == 0, "{failed} of the folders could not be served");
        Ok(())
    })
}

impl Service {
    fn hold(&self, home: &Path) -> Result<()> {
        let _lock =
            home::hold_unless_served(home, Duration::MAX)?.ok_or_else(|| files::in_use(home))?;
        home::with_present_key(home, Duration::MAX, |config| self.serve(config, home))
    }

    fn serve(&self, config: Config, home: &Path) -> Result<()> {
        // Its end stops every task of the folder, so none that has the old key can meet those of the next.
        let runtime = Runtime::new(self.threads)?;
        runtime.on_idle(super::worker::return_freed_memory);
        runtime.block_on(async {
            let interruption = local::interruption()?;
            let mut agent = Agent::open(runtime.host(home), config, home, self.port).await?;
            if let Some(remote) = self.remote.clone() {
                let site = agent.share(remote).await?;
                eprintln!(
                    "Colleagues with a token can reach {}. Its certificate has the SHA-256 fingerprint {}.",
                    site.url, site.fingerprint
                );
            }
            let address = agent.write_page()?;
            // A program that has read the first address may be gone when a new key brings the next.
            crate::print_line_and_go_on(format!("Open {address}"))?;
            tokio::select! {
                biased;
                () = interruption => Ok(()),
                Err(error) = agent.run(self.focus.clone()) => Err(error),
            }
        })
    }
}
