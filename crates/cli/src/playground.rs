//! What `bulkhead demo --serve` runs: a cluster, made-up rivals who bid in every round, and an
//! agent for the user.
//!
//! If the program is `posted by` somebody, the made-up parties post its auctions. Round 0 then only
//! takes the postings for round 1, and once the clock is set no administrator does anything more.
//!
//! On a folder that it has used before it goes on where it stopped, so every step can be repeated.

use crate::{
    access::{self, ADMIN_KEY},
    deployment::{Rule, first_bidders},
    files, home,
    supervisor::keep_running,
};
use anyhow::{Context, Result, ensure};
use bulkhead_agent::{Agent, NAMES_FILE, Remote};
use bulkhead_client::{Admin, Client, Config, Focus, NewLoad, Order, Post, PostOptions, Progress};
use bulkhead_devnet::local::{self, Layout, LocalCluster, Size};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::{AuctionId, DeploymentId, Party, Window};
use bulkhead_protocol::{
    admin::Status,
    bidder::Interest,
    load::Reference,
    motion::{Change, Program},
    operator::Policy,
};
use bulkhead_workload::{Arbitrary, LoadBoard, Row, Tidewater, Workload};
use futures::future::try_join_all;
use std::{
    collections::BTreeMap, convert::Infallible, net::SocketAddr, path::PathBuf, time::Duration,
};

/// In each of the program's families.
const MEMBERS: u32 = LoadBoard::MEMBERS;
/// Two rounds take bids at once, and one more is slack.
const ROUNDS_LISTED: u64 = 3;

pub struct Playground {
    pub rule: Rule,
    pub program: Program,
    pub folder: PathBuf,
    /// Whom the user plays.
    pub party: Party,
    pub port: u16,
    /// Where colleagues reach the agent, if they may.
    pub listen: Option<SocketAddr>,
    pub workers: u16,
    pub period: Duration,
    pub auctions: u32,
    pub bids: u32,
    pub seed: u64,
    /// In days since 1970. Made-up loads are picked up in the week after it.
    pub today: u64,
}

struct Cast {
    rivals: Vec<Client>,
    /// The agent's own client. The demo posts made-up auctions through it, and never bids.
    user: Client,
    /// How many made-up auctions one party may post in a round.
    postings_max: u32,
}

impl Cast {
    fn all(&self) -> impl Iterator<Item = &Client> {
        self.rivals.iter().chain([&self.user])
    }
}

impl Playground {
    /// Until Ctrl-C.
    pub fn run(self) -> Result<()> {
        let layout = Layout(std::path::absolute(&self.folder)?);
        let interface = self.rule.interface();
        let parties: Vec<_> = self.draw(0).parties().collect();
        ensure!(
            parties.contains(&self.party),
            "the demo's parties are numbered from 0 to {}",
            MEMBERS - 1
        );
        let key = files::read_or_create_key(&self.folder.join(ADMIN_KEY))?;
        let _lock = files::lock(&self.folder).context("is this demo running already?")?;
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
            let local = if layout.cluster_file().exists() {
                let cluster = files::read_toml(&layout.cluster_file())?;
                LocalCluster::reopen(layout, cluster, launcher)?
            } else {
                LocalCluster::found(layout, size, Policy::default(), key.public(), launcher)?
            };
            let admin = Admin::of_all(&host, local.cluster(), &key)?;
            tokio::select! {
                biased;
                () = interruption => Ok(()),
                Err(error) = keep_running(&host, &local, admin.committee()) => Err(error),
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
        let (deployment, postings_max) = self.deploy(admin, parties).await.with_context(|| {
            let folder = self.folder.display();
            format!(
                "cannot set the demo up; if {folder} was first used with another --rule, \
                 --auctions or --workers, give those again; if another build of bulkhead made it, \
                 use that build; or give --out a new folder"
            )
        })?;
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
        let home = self.home(self.party);
        let (config, _lock) = home::open(&home)?;
        let names = home.join(NAMES_FILE);
        if let Some(board) = self.load_board(0)
            && !names.exists()
        {
            std::fs::write(names, serde_json::to_vec_pretty(&board.names())?)?;
        }
        let mut agent = Agent::open(runtime.host(&home), config, &home, self.port).await?;
        if let Some(listen) = self.listen {
            let remote = Remote {
                listen,
                name: listen.ip().to_string(),
                certificate: None,
            };
            agent.share(remote).await?;
        }
        let address = agent.write_page()?;
        let welcomed = agent.welcomed();
        let playing = async {
            let user = welcomed.await.context("the agent has stopped")?;
            let cast = Cast {
                rivals,
                user,
                postings_max,
            };
            let first = self.open(&host, admin, deployment, &cast).await?;
            self.announce(cast.rivals.len(), &address)?;
            let Some(first) = first else {
                eprintln!("The others bid no more: the rule is retired, or you have left it.");
                return std::future::pending().await;
            };
            self.play(admin, first, &cast).await
        };
        tokio::select! {
            biased;
            outcome = agent.run(Focus::OWN) => outcome,
            outcome = playing => outcome,
        }
    }

    fn home(&self, party: Party) -> PathBuf {
        home::within(&self.folder, self.rule.interface(), party)
    }

    /// Also gives [`Cast::postings_max`].
    async fn deploy(&self, admin: &Admin, parties: &[Party]) -> Result<(DeploymentId, u32)> {
        access::until_ready(admin).await;
        crate::deployment::deploy_for_a_trial(admin, self.program.clone()).await?;
        let deployment = admin.deployment(&self.program.name).await;
        let mut keys = Vec::new();
        for &party in parties {
            // The user's folder may have moved on to a new version of the rule.
            let key = match home::read(&self.home(party)) {
                Ok(config) => config.key.public().clone(),
                Err(_) => home::create(&self.home(party), admin.cluster(), &self.program.name)?,
            };
            keys.push((party, key));
        }
        // One made-up party may post most of a round, and give its terms for each posting. A rule
        // with much state has no room for all of them to do so, and only the ledger knows how much.
        let mut postings_max = self.auctions;
        loop {
            let mut bidders = first_bidders(&self.program, keys.clone());
            for bidder in &mut bidders {
                if self.program.form.may_post(bidder.party) {
                    bidder.quota.postings += u64::from(postings_max);
                    bidder.quota.bids += u64::from(postings_max);
                    bidder.quota.is_default = false;
                }
            }
            let admission = Change::Admit {
                deployment,
                bidders,
            };
            match admin.change(admission).await {
                Ok(_) => return Ok((deployment, postings_max.max(1))),
                Err(_) if postings_max > 0 && self.is_posted() => postings_max /= 2,
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn is_posted(&self) -> bool {
        self.program.form.poster.is_some()
    }

    /// Has the rivals bid in the first window that has auctions, and only then starts the clock.
    /// Gives that window, unless the game is over.
    async fn open(
        &self,
        host: &Host,
        admin: &Admin,
        deployment: DeploymentId,
        cast: &Cast,
    ) -> Result<Option<Window>> {
        let of_deployment = |status: &Status| {
            let status = status.deployments.get(deployment as usize)?;
            Some((status.open, status.closes.is_some(), status.is_over()))
        };
        let (_, is_scheduled, is_over) = admin.agreed(of_deployment).await;
        if is_over || cast.user.welcome().deployment != deployment {
            return Ok(None);
        }
        if is_scheduled {
            // Or the rounds that were due while the demo was stopped would all close now.
            access::start_clock(host, admin, deployment, self.period).await;
        }
        let (mut window, ..) = admin.agreed(of_deployment).await;
        if !self.is_posted() {
            for round in window.round..window.round + ROUNDS_LISTED - 1 {
                self.list(admin, deployment, round).await;
            }
        } else if window.round == 0 {
            self.post(1, cast).await?;
            while window.round == 0 {
                admin.close(window).await;
                try_join_all(cast.rivals.iter().map(|rival| read_results(rival, window))).await?;
                window = window.next(self.program.form.stages);
            }
        }
        self.fill(admin, window, cast).await?;
        access::start_clock(host, admin, deployment, self.period).await;
        Ok(Some(window))
    }

    /// Fills each window after the first as it opens.
    async fn play(&self, admin: &Admin, first: Window, cast: &Cast) -> Result<Infallible> {
        let mut window = first;
        loop {
            try_join_all(cast.rivals.iter().map(|rival| read_results(rival, window))).await?;
            window = window.next(self.program.form.stages);
            if cast
                .user
                .calendar()
                .await
                .retired_before(window.round)
                .is_some()
            {
                return std::future::pending().await;
            }
            self.fill(admin, window, cast).await?;
            eprintln!("The others have bid in round {}.", window.round);
        }
    }

    /// Sees to a later round's auctions, and has the rivals bid in this window.
    async fn fill(&self, admin: &Admin, window: Window, cast: &Cast) -> Result<()> {
        let mut workload = self.draw(window.round);
        if self.is_posted() {
            if window.stage == 0 {
                self.post(window.round + 1, cast).await?;
            }
            let made_up = self.made_up(window.round, cast).await?;
            match self.load_board(window.round) {
                // It goes by the listing, which has the user's loads too, and may be from before a
                // restart.
                Some(mut board) => {
                    let listing = cast.user.auctions(window.round, Interest::All).await;
                    workload.rows.clear();
                    for (&auction, parameters) in listing.iter() {
                        if made_up.contains_key(&auction) {
                            workload.rows.extend(board.terms(auction, parameters));
                        }
                        let offers = board.offers(auction, parameters);
                        workload.rows.extend(offers.unwrap_or_default());
                    }
                }
                None => renumber(&mut workload, &made_up),
            }
        } else if window.stage == 0 {
            let round = window.round + ROUNDS_LISTED - 1;
            self.list(admin, window.deployment, round).await;
        }
        try_join_all(
            cast.rivals
                .iter()
                .map(|rival| bid(rival, window, &workload)),
        )
        .await?;
        Ok(())
    }

    async fn list(&self, admin: &Admin, deployment: DeploymentId, round: u64) {
        let auctions = self.draw(round).auctions;
        let parameters = auctions.into_iter().map(|listing| listing.parameters);
        // If this machine has slept, the round is over and stays empty.
        admin.list(deployment, round, 0, parameters).await.ok();
    }

    /// Has each party post the made-up auctions of `round` that name it.
    async fn post(&self, round: u64, cast: &Cast) -> Result<()> {
        let auctions = self.draw(round).auctions;
        let post_own = async |client: &Client| {
            let mut posts = Vec::new();
            for listing in &auctions {
                if self
                    .program
                    .form
                    .allows_posting(client.party(), &listing.parameters)
                {
                    let load = NewLoad {
                        parameters: listing.parameters.clone(),
                        first_round: Some(round),
                        ..NewLoad::default()
                    };
                    posts.push(Post::of(made_up_reference(round, listing.auction)?, load));
                }
            }
            posts.truncate(cast.postings_max as usize);
            // It may have posted before the demo was stopped.
            let seen = round - 1;
            let earlier = client.pending_rows(seen).await?;
            let is_made_up = |reference| made_up_auction(round, reference).is_some();
            if posts.is_empty() || earlier.iter().any(|it| is_made_up(&it.row.reference)) {
                return Ok(());
            }
            // If this machine has slept, or the rule is retired, the round stays empty.
            let Ok(posted) = client.post(posts, PostOptions { seen, name: None }).await else {
                return Ok(());
            };
            let tickets = posted.tickets;
            try_join_all(tickets.into_iter().map(|ticket| ticket.verdict())).await?;
            anyhow::Ok(())
        };
        try_join_all(cast.all().map(post_own)).await?;
        Ok(())
    }

    /// For each of a round's auctions that is made up, its number in the workload.
    async fn made_up(&self, round: u64, cast: &Cast) -> Result<BTreeMap<AuctionId, AuctionId>> {
        let may_post = |client: &&Client| self.program.form.may_post(client.party());
        let mut drawn = BTreeMap::new();
        for client in cast.all().filter(may_post) {
            for live in client
                .loads_since(round.saturating_sub(1), round)
                .await?
                .began
            {
                let auction = live.last_run.map(|it| it.auction);
                drawn.extend(auction.zip(made_up_auction(round, &live.load.reference)));
            }
        }
        Ok(drawn)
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

    /// `None` unless the rule has the loads and offers of `freight`.
    fn load_board(&self, round: u64) -> Option<LoadBoard<'_>> {
        let seed = self.seed.wrapping_add(round);
        LoadBoard::new(
            self.rule.interface(),
            self.party,
            self.today,
            self.bids,
            seed,
        )
    }

    /// One round: like real freight traffic for the rules that it is known for, and otherwise by
    /// types alone.
    fn draw(&self, round: u64) -> Workload {
        if let Some(workload) = self
            .load_board(round)
            .and_then(|mut board| board.round(self.auctions))
        {
            return workload;
        }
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

fn made_up_reference(round: u64, auction: AuctionId) -> Result<Reference> {
    Ok(Reference::new(&format!("DEMO-{round}-{auction}"))?)
}

/// The inverse of [`made_up_reference`].
fn made_up_auction(round: u64, reference: &Reference) -> Option<AuctionId> {
    let number = reference.as_str().strip_prefix(&format!("DEMO-{round}-"))?;
    number.parse().ok()
}

/// Aims a made-up round's bids at the numbers that its postings were given. Those for an auction that
/// was not listed are dropped.
fn renumber(workload: &mut Workload, made_up: &BTreeMap<AuctionId, AuctionId>) {
    let by_reference = made_up
        .iter()
        .map(|(auction, reference)| (*reference, *auction));
    let numbers: BTreeMap<_, _> = by_reference.collect();
    workload.rows.retain_mut(|row| {
        let Some(&auction) = numbers.get(&row.auction) else {
            return false;
        };
        row.auction = auction;
        true
    });
}

/// Sends a rival's part of a workload, and waits for its fate.
async fn bid(rival: &Client, window: Window, workload: &Workload) -> Result<()> {
    let has_bids = |it: &Progress| {
        let header = &it.sheet.sheet.header;
        header.shard.window == window && !header.bids.is_empty()
    };
    // After a restart it must not sign other values as the same versions.
    if rival.sheets(window.round).await?.iter().any(has_bids) {
        return Ok(());
    }
    let is_due = |row: &&Row| row.party == rival.party() && workload.stage(row) == window.stage;
    let order = |row: &Row| Order {
        auction: row.auction,
        input: row.input as u8,
        slot: row.slot,
        version: Some(row.version),
        value: workload.json(row),
    };
    let orders = workload.rows.iter().filter(is_due).map(order).collect();
    let tickets = match rival.submit(window, orders).await {
        Ok(tickets) => tickets,
        // The round has stayed empty, or the quota is too small. The demo goes on without these bids.
        Err(error) => {
            let round = window.round;
            eprintln!("A made-up party cannot bid in round {round}: {error}");
            return Ok(());
        }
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
