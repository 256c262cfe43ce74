use crate::{
    access::{ADMIN_KEY, open_round, start_clock},
    deployment::{Compilation, Rule, first_bidders},
    files, home, print_line,
    supervisor::keep_running,
    tables,
    values::{committee, seconds},
};
use anyhow::{Context, Result, ensure};
use bulkhead_client::Admin;
use bulkhead_devnet::local::{self, Layout, LocalCluster, Size};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::{Committee, DeploymentId, Party};
use bulkhead_protocol::{motion::Change, operator::Policy, timing};
use bulkhead_workload::Listing;
use std::{convert::Infallible, path::PathBuf, time::Duration};

/// Two rounds take bids at once, and one more is slack.
const ROUNDS_LISTED: u64 = 3;

/// Run a whole cluster on this machine until Ctrl-C
///
/// The first time, it makes the operators' keys and files in DIR and holds the ceremony. Later it
/// starts them again from their disks. A node that ends is started again. If too many
/// refuse to start at all, it fails with their reason.
///
/// With a program, it also deploys that, makes and admits some bidders in DIR/bidders/, and lists
/// auctions for each round as it comes.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where the cluster keeps its files
    dir: PathBuf,
    /// A program to deploy
    file: Option<PathBuf>,
    /// Worker processes for each operator
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1024))]
    workers: u16,
    /// 7, or 4 [default: as the program declares, or 7]
    #[arg(long, value_name = "N", value_parser = committee)]
    operators: Option<Committee>,
    /// How long each window takes bids. Without it, windows are closed by `bulkhead admin close`
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "file")]
    period: Option<Duration>,
    /// How many bidders to make in each of the program's families
    #[arg(long, value_name = "N", default_value_t = 3, requires = "file")]
    members: u16,
    /// The auctions of every round: a CSV file with a column for each parameter
    /// [default: one auction, if the program has no parameters]
    #[arg(long, value_name = "FILE", requires = "file")]
    auctions: Option<PathBuf>,
    #[command(flatten)]
    compilation: Compilation,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let rule = match &arguments.file {
        Some(file) => Some(arguments.compilation.compile_file(file)?),
        None => None,
    };
    let auctions = match (&rule, &arguments.auctions) {
        (Some(rule), Some(file)) => tables::read_auctions(file, rule.interface(), 0)?,
        (Some(rule), None) if rule.interface().parameters.is_empty() => {
            vec![Listing {
                round: 0,
                auction: 0,
                parameters: Vec::new(),
            }]
        }
        _ => Vec::new(),
    };
    let key = files::read_or_create_key(&arguments.dir.join(ADMIN_KEY))?;
    let _lock = files::lock(&arguments.dir).context("is this cluster up already?")?;

    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let interruption = local::interruption()?;
        let layout = Layout(arguments.dir.clone());
        let launcher = local::launcher(&std::env::current_exe()?);
        let local = if layout.cluster_file().exists() {
            let cluster = files::read_toml(&layout.cluster_file())?;
            LocalCluster::reopen(layout, cluster, launcher)?
        } else {
            let declared = rule.as_ref().map(|rule| rule.interface().committee);
            let committee = arguments.operators.or(declared).unwrap_or(Committee::Seven);
            let size = Size {
                committee,
                workers: arguments.workers,
            };
            LocalCluster::found(layout, size, Policy::default(), key.public(), launcher)?
        };
        let admin = Admin::of_all(&host, local.cluster(), &key)?;
        let serving = arguments.serve(&host, &admin, &local, rule.as_ref(), &auctions);
        tokio::select! {
            biased;
            () = interruption => Ok(()),
            Err(error) = keep_running(&host, &local, admin.committee()) => Err(error),
            Err(error) = serving => Err(error),
        }
    })
}

impl Arguments {
    async fn serve(
        &self,
        host: &Host,
        admin: &Admin,
        local: &LocalCluster,
        rule: Option<&Rule>,
        auctions: &[Listing],
    ) -> Result<Infallible> {
        eprintln!(
            "Starting {} processes; their logs are in {}.",
            local.nodes().len(),
            self.dir.display()
        );
        crate::access::until_ready(admin).await;
        let announce = || {
            print_line(format!(
                "The cluster is up: {}",
                local.layout().cluster_file().display()
            ))
        };
        let Some(rule) = rule else {
            announce()?;
            return std::future::pending().await;
        };
        let deployment = self.deploy(host, admin, rule).await?;
        let mut round = list_ahead(admin, deployment, auctions, 0).await;
        eprintln!(
            "`{}` is deployed, and its bidders are in {}.",
            rule.interface().name,
            self.dir.join("bidders").display()
        );
        announce()?;
        loop {
            host.sleep(timing::RETRY).await;
            round = list_ahead(admin, deployment, auctions, round).await;
        }
    }

    /// All of this may have been done before, in which case it changes nothing but the clock.
    async fn deploy(&self, host: &Host, admin: &Admin, rule: &Rule) -> Result<DeploymentId> {
        let interface = rule.interface();
        let name = &rule.interface().name;
        let wanted = interface.committee.size();
        let size = admin.committee().size();
        ensure!(
            wanted == size,
            "the program is for {wanted} operators, and this cluster has {size}"
        );
        let program =
            self.compilation
                .describe(name, rule, crate::access::most_workers(admin.cluster()));
        crate::deployment::check_disk(program.capacity)?;
        let deployed = crate::deployment::deploy_for_a_trial(admin, program.clone()).await;
        deployed.context(
            "cannot deploy; a program that has changed needs a new name or a new folder",
        )?;
        let deployment = admin.deployment(name).await;

        let mut bidders = Vec::new();
        for (role, declared) in (0..).zip(&interface.roles) {
            let members = if declared.family {
                self.members.into()
            } else {
                1
            };
            for number in 0..members {
                let party = Party { number, role };
                let folder = home::within(&self.dir, interface, party);
                let key = home::create(&folder, admin.cluster(), name)?;
                bidders.push((party, key));
            }
        }
        // A migration can change the default quotas, so the first admission is not simply repeated.
        let ledger = bulkhead_audit::fetch_ledger(admin).await?;
        let is_admitted = |(party, _): &(Party, _)| {
            let deployed = ledger.deployment_named(name);
            deployed.is_some_and(|it| it.admission(*party).is_some())
        };
        if !bidders.iter().all(is_admitted) {
            let admission = Change::Admit {
                deployment,
                bidders: first_bidders(&program, bidders),
            };
            admin.change(admission).await.context(
                "cannot admit the bidders; was --members another number the first time?",
            )?;
        }
        if let Some(period) = self.period {
            start_clock(host, admin, deployment, period).await;
        }
        Ok(deployment)
    }
}

/// Lists the rounds that are open or nearly so, from `from` on. Gives the first that is still to be
/// listed.
async fn list_ahead(
    admin: &Admin,
    deployment: DeploymentId,
    auctions: &[Listing],
    from: u64,
) -> u64 {
    let open = open_round(admin, deployment).await;
    let end = open + ROUNDS_LISTED;
    for round in from.max(open)..end {
        let parameters = auctions.iter().map(|listing| listing.parameters.clone());
        if let Err(declined) = admin.list(deployment, round, 0, parameters).await {
            eprintln!("Round {round} keeps the auctions that it has: {declined}.");
        }
    }
    from.max(end)
}
