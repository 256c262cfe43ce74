mod auditors;
mod defaults;
mod earlier_admission;
mod limits;

mod listing;
mod page;
mod pool;
mod proposals;
mod registrar;
mod release;
mod roster;
mod schedule;
mod shards;
mod side_by_side;
mod successor;

pub(crate) use limits::admit_with_defaults;

use super::status::describe_circuits;
use crate::{
    access::{self, Access},
    deployment::{Compilation, Expectation},
    network::{Check, IfUndeclared},
    rule::Selection,
    staff_page,
    values::seconds,
};
use anyhow::{Context, Result, ensure};
use bulkhead_client::Admin;
use bulkhead_deployment::{
    sizing, this_release,
    time::{self, Windows},
};
use bulkhead_engine::Engine;
use bulkhead_host::Host;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{DeploymentId, Digest, Party};
use bulkhead_protocol::{
    ledger::{Deployment, Ledger},
    motion::{APPROVAL_ROUNDS, Change, Motion, Program},
    timing,
};
use schedule::Clock;
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::sync::Notify;

/// How long to wait before the log is read again.
const POLL: Duration = Duration::from_millis(50);

/// Deploy rules, admit bidders, list auctions and set the schedule
///
/// A change is made once five operators' administrators have run the same command, with the same
/// arguments, or have approved it by its id. Each command waits for that.
/// With one key for all operators, as `bulkhead up` makes,
/// once is enough.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    access: Access,
    /// How long to wait for the other operators. This operator's approval then stands for 100 more
    /// rounds, or until the log has recorded a restart of its control node
    #[arg(long = "patience", global = true, value_name = "SECONDS", default_value = "120", value_parser = seconds)]
    timeout: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Deploy a program. Each operator compiles it and checks its labels before it approves
    Deploy {
        /// The program
        file: PathBuf,
        /// What to call the deployment [default: the program's own name]
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        clock: Clock,
        #[command(flatten)]
        compilation: Compilation,
        #[command(flatten)]
        check: Check,
        #[command(flatten)]
        expectation: Expectation,
    },
    /// Say how many bids a mean auction is expected to get
    ///
    /// Workers prepare for that many as soon as a round is listed. Without it they go by the last round, and
    /// in a first one by the bids as they come. It limits nobody.
    Expect {
        /// The name under which the program is deployed
        deployment: String,
        /// 0 takes it back
        bids: u32,
    },
    /// Admit bidders by their bare keys, without accounts
    ///
    /// By default each gets an equal part of its role's share of the capacity. If a role outgrows
    /// the number of members that its share was cut for, it is cut anew for those that have the
    /// default quota.
    Admit {
        /// The name under which the program is deployed
        deployment: String,
        /// As in carrier-3=9f86d081...
        #[arg(required_unless_present = "file", value_name = "PARTY=KEY")]
        bidders: Vec<String>,
        /// A CSV file with the columns party and key. If the command is cut short, run it again
        #[arg(long, value_name = "FILE", conflicts_with = "bidders")]
        file: Option<PathBuf>,
        #[command(flatten)]
        quota: limits::QuotaOptions,
    },
    /// Show who may admit accounts and how many, or name or dismiss that registrar
    ///
    /// The quotas are those that `admit` would give if the whole budget came at once.
    /// The budget reserves none of the deployment's capacity, but it does count towards a round's
    /// time.
    Registrar(registrar::Options),
    /// List the auditors, or name or dismiss one
    ///
    /// An auditor reads the log and the records of every deployment: who has bid where, who has won,
    /// and every account. It reads no bid or private output. Each operator's key is an auditor's anyway.
    Auditor(auditors::Options),
    /// List the motions that some operators have approved, or show one in full
    Pending {
        /// The motion to show
        #[arg(value_parser = proposals::id)]
        id: Option<Digest>,
    },
    /// Approve a motion that `pending` lists
    Approve {
        /// All of its id
        #[arg(value_parser = proposals::id)]
        id: Digest,
    },
    /// Show the open motions, their history and your nodes' health in a browser, and approve there
    Page(staff_page::Options),
    /// Show the capacity and the quotas, or change them from the first round that is not yet open
    Limit {
        /// The name under which the program is deployed
        deployment: String,
        /// Whose quotas to change: a party, as in carrier-3, or a role, as in carrier, with all who join it later
        #[arg(value_name = "PARTY|ROLE")]
        parties: Vec<String>,
        #[command(flatten)]
        quota: limits::QuotaOptions,
        #[command(flatten)]
        room: limits::RoomOptions,
    },
    /// Revoke a bidder's admission
    Revoke {
        /// The name under which the program is deployed
        deployment: String,
        /// As in carrier-3
        party: String,
    },
    /// List auctions, from a CSV file with a column for each of the program's parameters
    ///
    /// It may also have the columns round and auction, as a workload's auctions.csv has. Without
    /// the latter the auctions count from 0. Auctions that parties post are numbered after those
    /// that are listed when the round before closes, so list a round ahead of that.
    List {
        /// The name under which the program is deployed
        deployment: String,
        /// The auctions
        file: PathBuf,
        /// For rows that name no round [default: the earliest that is open]
        #[arg(long)]
        round: Option<u64>,
    },
    /// Change when windows close
    Schedule {
        /// The name under which the program is deployed
        deployment: String,
        #[command(flatten)]
        clock: Clock,
        /// The round that --first-close is for. Earlier rounds keep their closes [default: the earliest that is open]
        #[arg(long)]
        round: Option<u64>,
    },
    /// Close a window now
    ///
    /// With the keys of a quorum, it closes the windows before it too, and returns once no more bids can count.
    /// With fewer, it waits for those windows, and returns once your operators have been asked.
    Close {
        /// The name under which the program is deployed
        deployment: String,
        /// Separate administrators must give it, or a late one would close the next window too
        /// [default: the earliest window that is open]
        #[arg(long)]
        round: Option<u64>,
        /// For a program with several stages, which one, from 0
        #[arg(long, default_value_t = 0, requires = "round")]
        stage: u8,
    },
    /// Move a deployment to this release's circuits, or tune them for another network
    ///
    /// Only workers of this release compute its windows from then on, those that are waiting
    /// included. Its bids, results and persistent state stay as they are.
    Circuits {
        /// The name under which the program is deployed
        deployment: String,
        #[command(flatten)]
        tuning: Tuning,
    },
    /// Move the cluster to this binary's release, with no pause
    ///
    /// That happens by itself once all operators run a new release. This command is for when only
    /// five or six do. Run with the previous binary, it goes back to that one's circuits. Rounds that
    /// are open keep theirs.
    Release,
    /// Offer a deployment's parties a new version of its rule, or begin that version
    ///
    /// The deployment keeps its parties, quotas and rounds. Each party's agent shows what the new version
    /// releases differently, and signs nothing under it until the party accepts. So offer it first, and run
    /// the same command with --begin once they have had time.
    Succeed(successor::Options),
    Root(roster::Root),
    Replace(Box<roster::Replace>),
    /// Show or change the number of shards, from the first round that is not open
    ///
    /// Start the new workers first. A shard that ends keeps serving its old records, from whichever
    /// worker has it.
    Shards {
        /// The name under which the program is deployed
        deployment: String,
        /// How many there are to be
        #[arg(value_parser = clap::value_parser!(u16).range(1..))]
        count: Option<u16>,
    },
    /// Make the rounds that are open the last
    Retire {
        /// The name under which the program is deployed
        deployment: String,
    },
}

#[derive(Debug, clap::Args)]
struct Tuning {
    /// The round trip between operators to tune for [default: as it is]
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u32).range(..=60_000))]
    for_rtt_ms: Option<u32>,
    /// The bandwidth of an operator to tune for [default: as it is]
    #[arg(long, value_name = "MBIT/S", value_parser = clap::value_parser!(u32).range(1..))]
    for_mbit: Option<u32>,
    #[command(flatten)]
    check: Check,
}

struct AdminSession {
    host: Host,
    admin: Admin,
    /// Whether it speaks for a quorum, so that nobody else has to arrive at the same motion.
    is_alone: bool,
    /// Woken when one of several motions has been enacted.
    progress: Notify,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        access,
        timeout,
        action,
    } = arguments;
    let (runtime, admin) = access.connect()?;
    let host = runtime.host_without_disk();
    let quorum = admin.committee().quorum();
    let session = AdminSession {
        host: host.clone(),
        is_alone: admin.operators().len() >= quorum,
        admin,
        progress: Notify::new(),
    };
    if let Action::Page(options) = action {
        return runtime.block_on(session.serve_page(options));
    }
    let (notice, afterwards) = if matches!(action, Action::Close { .. }) {
        let enough = session.admin.committee().one_honest();
        (
            format!(
                "This closes the window at your operators, for good. Once {enough} operators have closed it, all do."
            ),
            "`bulkhead status` shows which operators have closed the window".into(),
        )
    } else {
        (
            format!(
                "This is done once the administrators of {quorum} operators have asked for it."
            ),
            format!(
                "It may still be done: an approval stands for {APPROVAL_ROUNDS} more rounds, or until the log has recorded a restart of its control node"
            ),
        )
    };
    if !session.is_alone {
        eprintln!("{notice}");
    }
    let outcome = runtime.block_on(session.act_patiently(action, timeout));
    let done = outcome.with_context(|| {
        format!(
            "not done after {} s; it takes {quorum} operators that are up and approve. {afterwards}",
            timeout.as_secs()
        )
    })?;
    crate::print_line(done?)
}

impl AdminSession {
    /// `None` if the action makes no progress for so long.
    async fn act_patiently(&self, action: Action, patience: Duration) -> Option<Result<String>> {
        let progress = || self.host.timeout(patience, self.progress.notified());
        tokio::select! {
            biased;
            done = self.act(action) => Some(done),
            () = async { while progress().await.is_some() {} } => None,
        }
    }

    /// Gives what was done, in words.
    async fn act(&self, action: Action) -> Result<String> {
        // `close` speaks only of our own operators, and needs no others.
        if matches!(action, Action::Close { .. }) {
            return self.carry_out(action).await;
        }
        // A stale log could show a change as in force that has been undone since.
        self.admin.catch_up().await;
        let done = self.carry_out(action).await?;
        // Until five have what we report, another administrator's log could still show otherwise.
        self.admin.catch_up().await;
        Ok(done)
    }

    async fn carry_out(&self, action: Action) -> Result<String> {
        match action {
            Action::Deploy {
                file,
                name,
                clock,
                compilation,
                check,
                expectation,
            } => {
                let (deployment, mut done) =
                    self.deploy(&file, name, &clock, compilation, check).await?;
                if let Some(bids) = expectation.expect_bids {
                    done = format!("{done}; {}", self.expect(&deployment, bids).await?);
                }
                Ok(done)
            }
            Action::Expect { deployment, bids } => {
                let (deployment, _) = self.find(&deployment).await?;
                self.expect(&deployment, bids).await
            }
            Action::Admit {
                deployment,
                bidders,
                file,
                quota,
            } => {
                let done = self
                    .admit(&deployment, &bidders, file.as_deref(), quota)
                    .await?;
                self.warn_of_overrun(&deployment).await?;
                Ok(done)
            }
            Action::Limit {
                deployment,
                parties,
                quota,
                room,
            } => {
                let done = self.limit(&deployment, &parties, quota, room).await?;
                self.warn_of_overrun(&deployment).await?;
                Ok(done)
            }
            Action::Auditor(options) => self.auditor(options).await,
            Action::Registrar(options) => self.registrar(options).await,
            Action::Pending { id: None } => self.list_proposals().await,
            Action::Pending { id: Some(id) } => self.show_proposal(id).await,
            Action::Page(_) => unreachable!("the page is served until it is interrupted"),
            Action::Approve { id } => self.approve(id).await,
            Action::Revoke { deployment, party } => self.revoke(&deployment, &party).await,
            Action::List {
                deployment,
                file,
                round,
            } => self.list(&deployment, &file, round).await,
            Action::Schedule {
                deployment,
                clock,
                round,
            } => self.reschedule(&deployment, &clock, round).await,
            Action::Close {
                deployment,
                round,
                stage,
            } => self.close(&deployment, round, stage).await,
            Action::Release => self.move_to_release().await,
            Action::Circuits { deployment, tuning } => {
                self.move_circuits(&deployment, &tuning).await
            }
            Action::Succeed(options) => self.succeed(options).await,
            Action::Replace(replace) => self.replace(*replace).await,
            Action::Root(root) => self.give_root(root).await,
            Action::Shards { deployment, count } => self.reshard(&deployment, count).await,
            Action::Retire { deployment: name } => {
                let (deployment, _) = self.find(&name).await?;
                let retirement = Change::Retire {
                    deployment: deployment.id,
                };
                self.enact(&deployment, retirement).await?;
                Ok(format!("retired `{name}`"))
            }
        }
    }

    async fn deploy(
        &self,
        file: &Path,
        name: Option<String>,
        clock: &Clock,
        mut compilation: Compilation,
        check: Check,
    ) -> Result<(Deployment, String)> {
        let selection = &mut compilation.selection;
        check
            .settle(&self.host, &self.admin, selection, IfUndeclared::Refuse)
            .await?;
        self.fill_in_sizes(&mut compilation).await?;
        let default_time = sizing::default_auction_time(clock.period);
        compilation.auction_time.get_or_insert(default_time);

        let rule = compilation.compile_file(file)?;
        let name = name.unwrap_or_else(|| rule.interface().name.clone());
        let workers = access::most_workers(self.admin.cluster());
        let mut program = compilation.describe(&name, &rule, workers);
        program.first_circuits.hash =
            bulkhead_deployment::first_circuits(this_release(), &self.ledger().await?, &name)?;
        let memory_bytes = compilation.memory.unwrap_or(program.capacity.memory_bytes);
        check_budgets(&program, &rule.engine, memory_bytes)?;

        let mut done = format!("deployed `{name}`, program {}", program.hash);
        let schedule = self.schedule(clock, 0)?;
        let change = Change::Deploy {
            program: program.into(),
            schedule,
        };
        // The motion may be one that was enacted long ago.
        let deployment = self.read_back(&name, Motion { serial: 0, change }).await?;
        ensure!(
            deployment.last_round().is_none(),
            "`{name}` was deployed before, and is retired for good; give the new deployment another --name"
        );
        if deployment.schedules != schedule.into() {
            done += "; its schedule has been changed since, and stays as it is";
        }
        Ok((deployment, done))
    }

    async fn expect(&self, deployment: &Deployment, bids: u32) -> Result<String> {
        // An administrator who comes after the others must not start another motion.
        let mut expected = deployment.expected_bids;
        if expected != bids {
            let change = Change::Expect {
                deployment: deployment.id,
                bids,
            };
            expected = self.enact(deployment, change).await?.expected_bids;
        }
        let name = deployment.name();
        Ok(format!(
            "`{name}` expects {expected} bids in a mean auction"
        ))
    }

    async fn revoke(&self, deployment: &str, name: &str) -> Result<String> {
        let (deployment, interface) = self.find(deployment).await?;
        let party = party(&interface, name)?;
        let revocation = Change::Revoke {
            deployment: deployment.id,
            party,
        };
        self.enact(&deployment, revocation).await?;
        self.until_party_is_sealed(deployment.id, party).await?;
        Ok(format!("revoked {name}"))
    }

    /// Without a round, it closes the earliest window that is open.
    async fn close(&self, name: &str, round: Option<u64>, stage: u8) -> Result<String> {
        ensure!(
            self.is_alone || round.is_some(),
            "give --round, the same as the others do"
        );
        let (deployment, _) = self.find(name).await?;
        let stages = deployment
            .rules()
            .of(round.unwrap_or(deployment.first_open().round))
            .stages;
        ensure!(stage < stages, "the program's last stage is {}", stages - 1);
        let mut window = deployment.first_open();
        if let Some(round) = round {
            window.round = round;
            window.stage = stage;
        }
        if let Some(last) = deployment.last_round() {
            ensure!(
                window.round <= last,
                "round {} will never open: the rule is retired after round {last}",
                window.round
            );
        }

        // An operator cannot take a close back, and it closes all earlier windows too. So one
        // administrator's wrong round would keep its operator out of windows that stay open.
        if !self.is_alone && deployment.first_open() < window {
            eprintln!(
                "Round {}, stage {stage} is not yet the earliest open window. Nothing is asked until it is.",
                window.round
            );
            while self.find(name).await?.0.first_open() < window {
                self.host.sleep(POLL).await;
            }
        }
        self.admin.close(window).await;
        // The window may wait for other administrators, who need not act while this one does.
        if !self.is_alone {
            return Ok(format!(
                "asked to close round {}, stage {stage}. Bids may count for as long as `bulkhead status` shows it open",
                window.round
            ));
        }
        // Until the log has fixed it, bids may count, the next round has no loads, and the next `close` would find
        // this very window open.
        let mut open = deployment.first_open();
        while open <= window {
            self.host.sleep(POLL).await;
            // Only control nodes have answered, and one that loses its disk forgets what it was asked.
            self.admin.close(window).await;
            let earlier = std::mem::replace(&mut open, self.find(name).await?.0.first_open());
            if open > earlier {
                self.progress.notify_one();
            }
        }
        Ok(format!(
            "closed round {}, stage {}",
            window.round, window.stage
        ))
    }

    async fn move_circuits(&self, name: &str, tuning: &Tuning) -> Result<String> {
        // This also checks that our compiler still makes the deployed program.
        let (deployment, _) = self.find(name).await?;
        let current = deployment.circuits();
        let mut network = current.network;
        if let Some(millis) = tuning.for_rtt_ms {
            network.round_trip_micros = millis * 1_000;
        }
        if let Some(megabits) = tuning.for_mbit {
            network.megabits_per_second = megabits;
        }
        // In mid-upgrade, a retuning must not leave behind the operators on the previous release.
        let keeps_hash = network != current.network && this_release().has_circuits(current.hash);
        let hash = if keeps_hash {
            current.hash
        } else {
            this_release().circuits
        };
        // An administrator who comes after the others have moved it must not start another motion.
        if current.hash == hash && current.network == network && deployment.circuits_since() == 0 {
            return Ok(format!(
                "`{name}` is on these circuits already: {}",
                describe_circuits(&current)
            ));
        }
        // A move to a new release must not wait for the network to be right.
        if tuning.for_rtt_ms.is_some() {
            let for_mbit = Some(network.megabits_per_second);
            let mut declared = Selection {
                naive: false,
                for_rtt_ms: tuning.for_rtt_ms,
                for_mbit,
            };
            tuning
                .check
                .settle(&self.host, &self.admin, &mut declared, IfUndeclared::Refuse)
                .await?;
        }
        let circuits = current.next(hash, network);
        let change = time::move_to(&deployment, circuits)?;
        let after = self.enact(&deployment, change).await?;
        ensure!(
            after.circuits() == circuits,
            "`{name}` was moved, and has moved on since to the circuits with {}",
            describe_circuits(&after.circuits())
        );
        self.warn_of_overrun(name).await?;
        Ok(format!(
            "moved `{name}` to the circuits with {}",
            describe_circuits(&circuits)
        ))
    }

    /// For a trial's short windows, and for quotas that were too high already.
    async fn warn_of_overrun(&self, name: &str) -> Result<()> {
        let (deployment, _) = self.find(name).await?;
        if let Some(reason) = Windows::of(&deployment)?.overrun() {
            eprintln!("warning: {reason}");
        }
        Ok(())
    }

    /// Makes the next change to a deployment as we have read it, and gives the deployment as the
    /// log shows it afterwards.
    async fn enact(&self, before: &Deployment, change: Change) -> Result<Deployment> {
        self.check_beside_approved(std::slice::from_ref(&change))
            .await?;
        let serial = before.serials().next_for(&change);
        self.read_back(before.name(), Motion { serial, change })
            .await
    }

    /// Enacts a motion, and reads the log until that shows it.
    async fn read_back(&self, name: &str, motion: Motion) -> Result<Deployment> {
        let id = motion.id();
        if !self.is_alone {
            eprintln!("The others can also run `bulkhead admin approve {id}`.");
        }
        self.approver().enact(motion).await?;
        loop {
            let ledger = self.ledger().await?;
            if ledger.has_enacted(&id)
                && let Some(deployment) = ledger.deployment_named(name)
            {
                return Ok(deployment.clone());
            }
            self.host.sleep(POLL).await;
        }
    }

    /// Until then, two cheaters and one worker that lags could make a later sheet count.
    async fn until_party_is_sealed(&self, deployment: DeploymentId, party: Party) -> Result<()> {
        let mut pause = timing::BACKOFF_MIN;
        while !self.ledger().await?.is_party_sealed(deployment, party) {
            self.host.sleep(pause).await;
            if pause < timing::BACKOFF_MAX {
                pause *= 2;
                if pause >= timing::BACKOFF_MAX {
                    eprintln!(
                        "The log has the change. It is in force once {} operators have listed the \
                         party's sheets in each open shard; `bulkhead status` shows which are down.",
                        self.admin.committee().quorum()
                    );
                }
            }
        }
        Ok(())
    }

    /// From the log itself, so that no operator can make us approve something else than we mean.
    async fn ledger(&self) -> Result<Ledger> {
        bulkhead_audit::fetch_ledger(&self.admin).await
    }

    async fn find(&self, name: &str) -> Result<(Deployment, Interface)> {
        let ledger = self.ledger().await?;
        let deployment = ledger.deployment_named(name).with_context(|| {
            let names: Vec<_> = ledger.deployments().iter().map(Deployment::name).collect();
            format!(
                "nothing is deployed as `{name}`; the deployments are [{}]",
                names.join(", ")
            )
        })?;
        Ok((deployment.clone(), interface_of(deployment)?))
    }
}

/// Fails unless a program's budgets and capacity pay for some bids.
fn check_budgets(program: &Program, engine: &Engine, memory_bytes: u64) -> Result<()> {
    let most_bids = program.max_auction_bids.unwrap_or(u64::MAX);
    ensure!(
        most_bids > 0,
        "one auction may exceed the budget whatever its bids; shorten the program's ranges, \
         or raise --auction-budget or --auction-time"
    );
    let in_memory = sizing::capacity(program, engine, memory_bytes, 0);
    ensure!(
        in_memory.auctions > 0 && in_memory.bids > 0,
        "the results of one auction may not fit the memory; output less, or raise --memory"
    );
    crate::deployment::check_disk(program.capacity)?;
    if engine.auction_time(most_bids.saturating_add(1)) > program.auction_time {
        eprintln!(
            "An auction of more than {most_bids} bids could take over {} s on the declared \
             network, so the parties' slots may add up to no more.",
            program.auction_time.as_secs_f64()
        );
    }
    Ok(())
}

fn interface_of(deployment: &Deployment) -> Result<Interface> {
    let engine = bulkhead_deployment::load(&deployment.program)?;
    Ok(engine.interface().clone())
}

fn party(interface: &Interface, name: &str) -> Result<Party> {
    let example = interface.party_name(Party { number: 0, role: 0 });
    interface.party_named(name).with_context(|| {
        format!("this program has no party `{name}`; its parties have names like {example}")
    })
}
