//! What `bulkhead demo --serve` runs: a cluster, made-up rivals who bid in every round, and an
//! agent for the user.

use crate::{
    access::ADMIN_KEY,
    deployment::{Rule, first_bidders},
    files, home,
    supervisor::keep_running,
};
use anyhow::{Context, Result, ensure};
use bulkhead_agent::Agent;
use bulkhead_client::{Admin, Client, Config, Focus, Order};
use bulkhead_devnet::local::{self, Layout, LocalCluster, Size};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::{DeploymentId, Party, Window};
use bulkhead_protocol::{
    motion::{Change, Program, Schedule},
    operator::Policy,
};
use bulkhead_workload::{Arbitrary, Row, Tidewater, Workload};
use futures::{FutureExt, future::try_join_all};
use std::{collections::VecDeque, convert::Infallible, path::PathBuf, time::Duration};
use tokio::sync::Notify;

/// In each of the program's families.
const MEMBERS: u32 = 6;
/// Two rounds take bids at once, and one more is slack.
const ROUNDS_LISTED: u64 = 3;

pub struct Playground {
    pub rule: Rule,
    pub program: Program,
    pub folder: PathBuf,
    /// Whom the user plays.
    pub party: Party,
    pub port: u16,
    pub workers: u16,
    pub period: Duration,
    pub auctions: u32,
    pub bids: u32,
    pub seed: u64,
}

impl Playground {
    /// Until Ctrl-C.
    pub fn run(self) -> Result<()> {
        let layout = Layout(std::path::absolute(&self.folder)?);
        let interface = self.rule.interface();
        ensure!(
            !layout.cluster_file().exists(),
            "{} has a cluster in it already; give --out a new folder",
            self.folder.display()
        );
        let parties: Vec<_> = self.draw(0).parties().collect();
        ensure!(
            parties.contains(&self.party),
            "the demo's parties are numbered from 0 to {}",
            MEMBERS - 1
        );
        let key = files::read_or_create_key(&self.folder.join(ADMIN_KEY))?;
        let runtime = Runtime::new(Threads { light: 2, heavy: 2 })?;
        let host = runtime.host_without_disk();
        runtime.block_on(async {
            let interruption = local::interruption()?;
            let size = Size {
                committee: interface.committee,
                workers: self.workers,
            };
            let launcher = local::launcher(&std::env::current_exe()?);
            eprintln!(
                "Starting {} operators in {}.",
                size.committee.size(),
                self.folder.display()
            );
            let local =
                LocalCluster::found(layout, size, Policy::default(), key.public(), launcher)?;
            let admin = Admin::of_all(&host, local.cluster(), &key)?;
            tokio::select! {
                biased;
                () = interruption => Ok(()),
                Err(error) = keep_running(&host, &local) => Err(error),
                Err(error) = self.serve(&runtime, &admin, &parties) => Err(error),
            }
        })
    }

    async fn serve(
        &self,
        runtime: &Runtime,
        admin: &Admin,
        parties: &[Party],
    ) -> Result<Infallible> {
        let deployment = self.deploy(admin, parties).await?;
        let start = async |party| {
            let (config, _) = home::open(&self.home(party))?;
            let config = Config {
                engine: Some(self.rule.engine.clone()),
                keep_rounds: 2,
                ..config
            };
            anyhow::Ok(Client::start(runtime.host(self.home(party)), config).await?)
        };
        let others = parties.iter().copied().filter(|it| *it != self.party);
        let rivals = try_join_all(others.map(start)).await?;

        let host = runtime.host_without_disk();
        let started = Notify::new();
        let serve_user = async {
            started.notified().await;
            let home = self.home(self.party);
            let (config, _lock) = home::open(&home)?;
            let agent = Agent::open(runtime.host(&home), config, &home, self.port).await?;
            let address = agent.write_page()?;
            let welcomed = agent.welcomed();
            let announcing = welcomed.map(|()| self.announce(rivals.len(), &address));
            let (never, ()) = tokio::try_join!(agent.run(Focus::OWN), announcing)?;
            Ok(never)
        };
        tokio::select! {
            biased;
            outcome = serve_user => outcome,
            outcome = self.play(&host, admin, deployment, &rivals, &started) => outcome,
        }
    }

    fn home(&self, party: Party) -> PathBuf {
        home::within(&self.folder, self.rule.interface(), party)
    }

    async fn deploy(&self, admin: &Admin, parties: &[Party]) -> Result<DeploymentId> {
        crate::access::until_ready(admin).await;
        admin
            .change(Change::Deploy {
                program: self.program.clone().into(),
                schedule: Schedule::BY_HAND,
            })
            .await?;
        let deployment = admin.deployment(&self.program.name).await;
        let mut keys = Vec::new();
        for &party in parties {
            let key = home::create(&self.home(party), admin.cluster(), &self.program.name)?;
            keys.push((party, key));
        }
        let bidders = first_bidders(&self.program, keys);
        admin
            .change(Change::Admit {
                deployment,
                bidders,
            })
            .await?;
        Ok(deployment)
    }

    /// Lists each round ahead of time, and has the rivals bid as each window opens. The clock
    /// starts once they have bid in the first.
    async fn play(
        &self,
        host: &Host,
        admin: &Admin,
        deployment: DeploymentId,
        rivals: &[Client],
        started: &Notify,
    ) -> Result<Infallible> {
        let mut window = Window::first(deployment);
        let mut rounds = VecDeque::new();
        let mut listed = 0;
        loop {
            while listed < window.round + ROUNDS_LISTED {
                let workload = self.draw(listed);
                let parameters = workload
                    .auctions
                    .iter()
                    .map(|listing| listing.parameters.clone());
                // If this machine has slept, the round is over and stays empty.
                admin.list(deployment, listed, 0, parameters).await.ok();
                rounds.push_back(workload);
                listed += 1;
            }
            try_join_all(rivals.iter().map(|rival| bid(rival, window, &rounds[0]))).await?;
            if window == Window::first(deployment) {
                let schedule = Schedule {
                    round: 0,
                    close: host.wall_clock() + self.period,
                    period: self.period,
                };
                admin
                    .change(Change::Reschedule {
                        deployment,
                        schedule,
                    })
                    .await?;
                started.notify_one();
            }
            try_join_all(rivals.iter().map(|rival| read_results(rival, window))).await?;
            window = window.next(self.program.form.stages);
            if window.stage == 0 {
                rounds.pop_front();
            }
        }
    }

    fn announce(&self, rivals: usize, address: &str) -> Result<()> {
        let party = self.rule.interface().party_name(self.party);
        let seconds = self.period.as_secs_f64();
        eprintln!(
            "You are {party}, among {rivals} made-up parties. A window closes every {seconds} s."
        );
        eprintln!(
            "Your folder is {}. Ctrl-C ends it all.",
            self.home(self.party).display()
        );
        eprintln!("If your browser may not read that folder, give --out one in your home.");
        crate::print_line(format!("Open {address}"))
    }

    /// One round: like real freight traffic for the rules that it is known for, and otherwise by
    /// types alone.
    fn draw(&self, round: u64) -> Workload {
        let auctions = self.auctions;
        let bids = self.bids;
        let seed = self.seed.wrapping_add(round);
        let freight = Tidewater {
            auctions,
            bids,
            seed,
            carriers: MEMBERS,
            shippers: MEMBERS,
            ..Tidewater::default()
        };
        let interface = self.rule.interface();
        // State is only seen to last if the same keys come back.
        let seed = if interface.state_key.is_some() {
            self.seed
        } else {
            seed
        };
        let anything = Arbitrary {
            rounds: 1,
            auctions,
            seed,
            members: MEMBERS,
            ..Arbitrary::default()
        };
        freight
            .generate(interface)
            .unwrap_or_else(|_| anything.generate(interface))
    }
}

/// Sends a rival's part of a workload, and waits for its fate.
async fn bid(rival: &Client, window: Window, workload: &Workload) -> Result<()> {
    let is_due = |row: &&Row| row.party == rival.party() && workload.stage(row) == window.stage;
    let order = |row: &Row| Order {
        auction: row.auction,
        input: row.input as u8,
        slot: row.slot,
        version: Some(row.version),
        value: workload.json(row),
    };
    let orders = workload.rows.iter().filter(is_due).map(order).collect();
    // The only orders that it can refuse are those for a round that stayed empty.
    let Ok(tickets) = rival.submit(window, orders).await else {
        return Ok(());
    };
    try_join_all(tickets.into_iter().map(|ticket| ticket.verdict())).await?;
    Ok(())
}

/// A client holds on to a round until its results are read.
async fn read_results(rival: &Client, window: Window) -> Result<()> {
    let published = rival
        .results(window, &Focus::OWN)
        .await
        .context("a rival cannot read its results")?;
    Ok(rival.mark_read(&published.head.statement).await?)
}
