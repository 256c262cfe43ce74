//! Deploys a program on a cluster, and plays a workload through one real client for each party.
//!
//! By the clock, each bid is prepared and signed when it is due and not before, whatever became of
//! those ahead of it, and its wait counts from then. At full speed each party sends as fast as it
//! can, and a window is closed once every sheet of it is settled.

mod collate;
mod crowd;
mod lag;
mod member;
mod organiser;
mod players;
mod posting;
mod script;
mod sending;

pub use member::clients_max;
pub use players::{Hiring, Job};
pub use posting::Numbering;
pub use script::{Company, Round, Script};

use crate::report::Figures;
use anyhow::{Context, Result};
use bulkhead_client::{Admin, CheckedSignatures, Event, Published};
use bulkhead_engine::Engine;
use bulkhead_host::{Host, Rng};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{
    AuctionId, DeploymentId, Digest, Party, PublicKey, SecretKey, Time, Window,
};
use bulkhead_protocol::{
    admin::Request,
    circuits::Cost,
    genesis::Cluster,
    ledger::Deployment,
    motion::{Change, Program, Schedule},
    sheet::SheetId,
};
use bulkhead_workload::{Listing, ResultRow, Row, Workload};
use crowd::Crowd;
use futures::StreamExt;
use players::Players;
use rand::SeedableRng;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// How long to wait for operators to say how they are doing.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Play {
    pub host: Host,
    /// Where each party's client runs. Parties may share a host, and its disk.
    pub host_of: Box<dyn Fn(Party) -> Host + Send + Sync>,
    pub cluster: Cluster,
    /// For a quorum of the operators, or more.
    pub admin: Admin,
    /// From `bulkhead_deployment::describe`.
    pub program: Program,
    pub engine: Engine,
    /// How long each window takes bids; `None` for full speed.
    pub window: Option<Duration>,
    /// Sends each bid as a sheet of its own.
    pub singly: bool,
    /// What the administrators say that a mean auction will get.
    pub expected_bids: Option<u32>,
    /// Has each client choose its versions, as an agent does. The script's then give only the order.
    pub chooses_versions: bool,
    /// A parameter's words. Each party follows only the values that its own auctions have there,
    /// unless those are too many.
    pub follows_by: Option<Range<usize>>,
    /// Has the auctions posted by their parties, and not listed by the administrators. Each round
    /// of the script is then played one round later, under the numbers that the ledger gives.
    pub posted: bool,
    /// Gives the parties their quotas, within the program's capacity. Without it, nothing limits them.
    pub admissions: Option<Admissions>,
    /// What the parties' keys follow from, so that one slice can admit those of all. Without it they are random.
    pub shared_secret: Option<Digest>,
    /// For all the clients of this process.
    pub checked: CheckedSignatures,
    /// How many clients may run at once. If there are more parties, some take turns.
    pub clients_max: usize,
    /// Other processes, which then play every party but the first. Only by the clock.
    pub players: Option<Hiring>,
    /// How long any one step may be overdue before the play is given up.
    pub timeout: Duration,
    pub listener: Listener,
}

#[derive(Clone, Copy)]
pub struct Admissions {
    pub plan: AdmissionPlan,
    /// The length of the rounds that the quotas are cut for, if the play's are shortened.
    pub period: Option<Duration>,
}

/// The changes that admit these parties, in their order.
pub type AdmissionPlan = fn(&Deployment, &[(Party, PublicKey)]) -> Result<Vec<Change>>;

/// Is called on the clients' own tasks, so it must be quick.
pub type Listener = Arc<dyn Fn(Happening) + Send + Sync>;

pub enum Happening {
    /// What is being done now, in words.
    Step(&'static str),
    Listed(Arc<[Listing]>),
    /// By the clock this comes long ahead, and at full speed just before the operators are told.
    Closes {
        window: Window,
        at: Time,
    },
    /// A party has made a sheet of bids that were due then.
    Placed {
        party: Party,
        sheet: SheetId,
        due: Time,
    },
    /// A party's own client would not send a row.
    Rejected {
        row: Row,
        reason: String,
    },
    Client {
        party: Party,
        event: Event,
    },
    /// A party has verified and decrypted its results.
    Results {
        party: Party,
        published: Arc<Published>,
    },
}

/// Its round and its auctions' numbers are the ledger's.
pub struct PlayedRound {
    pub round: u64,
    pub auctions: Arc<[Listing]>,
    pub numbering: Numbering,
    /// The rows whose sheets were saved, which are those in the agreed sets.
    pub saved: Vec<Row>,
    /// What the clients received, put together.
    pub lines: Vec<ResultRow>,
    /// What they received of other slices' auctions.
    pub lines_elsewhere: Vec<ResultRow>,
    /// For each line of either kind, the wait of its slowest recipient.
    pub waits: BTreeMap<AuctionId, Duration>,
    pub blamed: BTreeSet<Party>,
    pub figures: Figures,
}

/// What is left after a play. The crowd stays connected while it is held.
pub struct Played {
    pub deployment: DeploymentId,
    /// The sheets that were saved in other processes, of which the listener has not heard.
    pub saved_elsewhere: Vec<SheetId>,
    first_key: PublicKey,
    crowd: Arc<Crowd>,
    play: Arc<Play>,
}

/// Plays every round, and hands each to `keep` in order.
pub async fn play(
    play: Play,
    script: Arc<dyn Script>,
    mut keep: impl FnMut(PlayedRound),
) -> Result<Played> {
    let play = Arc::new(play);
    let mut keys = play.keys_of(script.parties());
    anyhow::ensure!(!keys.is_empty(), "the workload has no parties");

    let deployment = play
        .step("deploying the program", play.deploy(&*script))
        .await?;
    play.step(
        "admitting the bidders",
        play.admit(deployment, &*script, &keys),
    )
    .await?;
    let first_key = keys[0].1.public().clone();
    // An auction may concern nobody, and the first party must hear of each.
    if !play.interface().outputs_to_all() {
        play.name_auditor(&first_key).await?;
    }
    let mut players = Players::default();
    if let Some(hiring) = &play.players {
        players = hiring.hire(&play, &*script, deployment, keys.split_off(1))?;
    }
    let connecting = Crowd::connect(play.clone(), script.clone(), deployment, keys);
    let crowd = Arc::new(play.step("connecting the bidders", connecting).await?);
    if play.posted {
        let posting = async {
            crowd.post(first_window(deployment), Duration::ZERO).await?;
            players.await_ready().await?;
            play.close_first_round(deployment, &script).await
        };
        play.step("posting the auctions", posting).await?;
    } else {
        play.step("listing the auctions", play.list(deployment, &script))
            .await?;
    }
    let preparation_start = play.host.now();
    let preparing = async {
        let first = crowd.prepare(play.first_round()).await?;
        players.await_ready().await?;
        Ok(first)
    };
    let first = play.step("fetching pad keys", preparing).await?;
    let preparation = play.host.now().since(preparation_start);
    let scheduling = play.schedule(deployment, script.company(), crowd.first(), preparation);
    let schedule = play.step("setting the clock", scheduling).await?;

    play.tell(Happening::Step("bidding"));
    let mut rounds = crowd.clone().play_rounds(first, schedule);
    while let Some(round) = rounds.next().await {
        let mut round = round?;
        for part in players.parts().await? {
            round.part.add(part);
        }
        let engine = play.engine.clone();
        let collating = play.host.compute(move || collate::collate(&engine, round));
        keep(collating.await?);
    }
    Ok(Played {
        deployment,
        saved_elsewhere: players.finish().await?,
        first_key,
        crowd,
        play,
    })
}

fn first_window(deployment: DeploymentId) -> Window {
    Window {
        deployment,
        round: 0,
        stage: 0,
    }
}

/// A whole workload, once it has been played.
pub struct Outcome {
    pub played: Played,
    /// The workload, cut down to the rows in the agreed sets.
    pub agreed: Workload,
    pub lines: Vec<ResultRow>,
    pub blamed: BTreeSet<Party>,
    /// For each round.
    pub figures: Vec<Figures>,
}

pub async fn play_workload(setting: Play, workload: Arc<Workload>) -> Result<Outcome> {
    let mut agreed = workload.keeping(|_| false);
    agreed.rounds += setting.first_round();
    agreed.auctions.clear();
    let mut lines = Vec::new();
    let mut blamed = BTreeSet::new();
    let mut figures = Vec::new();
    let keep = |round: PlayedRound| {
        agreed.auctions.extend_from_slice(&round.auctions);
        agreed.rows.extend(round.saved);
        lines.extend(round.lines);
        blamed.extend(round.blamed);
        figures.push(round.figures);
    };
    let played = play(setting, workload, keep).await?;
    Ok(Outcome {
        played,
        agreed,
        lines,
        blamed,
        figures,
    })
}

impl Played {
    /// Ends the deployment, so that a cluster that goes on running does not clear its empty rounds
    /// for ever.
    pub async fn retire(&self) -> Result<()> {
        self.play
            .step("retiring the deployment", self.play.retire(self.deployment))
            .await
    }

    /// For a cluster that goes on running, once the [record](Self::record) is fetched.
    pub async fn dismiss_auditor(&self) -> Result<()> {
        let key = self.first_key.clone();
        let dismissal = async {
            Ok(self
                .play
                .admin
                .change(Change::Auditor {
                    key,
                    is_named: false,
                })
                .await?)
        };
        self.play.step("dismissing the auditor", dismissal).await
    }

    /// What all the rounds took to compute, by the operators' own word. For each shard it is that
    /// of the worker that has computed most, since one that restarted or adopted a record has seen
    /// less.
    pub async fn cost(&self) -> Cost {
        let admin = &self.play.admin;
        let statuses = admin
            .survey(&Request::Status, admin.committee().quorum(), STATUS_TIMEOUT)
            .await;
        let mut shards = BTreeMap::<u16, Cost>::new();
        for worker in statuses.values().flat_map(|status| &status.workers) {
            for &(deployment, index, cost) in &worker.computing.costs {
                let known = shards.entry(index).or_default();
                if deployment == self.deployment && cost.and_gates >= known.and_gates {
                    *known = cost;
                }
            }
        }
        let mut total = Cost::default();
        for cost in shards.into_values() {
            total.add(cost);
        }
        total
    }

    /// The first party fetches it, as an auditor.
    pub async fn record(&self) -> Result<bulkhead_audit::PublicRecord> {
        self.play.name_auditor(&self.first_key).await?;
        let fetching = bulkhead_audit::fetch(&self.play.host, &self.play.admin, self.crowd.first());
        self.play.step("fetching the record", fetching).await
    }
}

impl Play {
    fn tell(&self, happening: Happening) {
        (self.listener)(happening);
    }

    fn keys_of(&self, parties: Vec<Party>) -> Vec<(Party, SecretKey)> {
        let mut random = self.host.rng();
        let with_key = |party| {
            if let Some(secret) = self.shared_secret {
                random = Rng::from_seed(Digest::of("a played party", &(secret, party)).0);
            }
            (party, bulkhead_client::made_up_key(&mut random))
        };
        parties.into_iter().map(with_key).collect()
    }

    /// The round in which the script's first is played.
    fn first_round(&self) -> u64 {
        self.posted.into()
    }

    fn interface(&self) -> &Interface {
        self.engine.interface()
    }

    async fn step<T>(
        &self,
        what: &'static str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.tell(Happening::Step(what));
        self.by(self.host.wall_clock(), work)
            .await
            .with_context(|| format!("while {what}"))
    }

    /// Waits for work that can be done from `due` on, until the timeout passes.
    async fn by<T>(&self, due: Time, work: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self
            .host
            .timeout(due.since(self.host.wall_clock()) + self.timeout, work)
            .await;
        let seconds = self.timeout.as_secs();
        let quorum = self.admin.committee().quorum();
        outcome.with_context(|| {
            format!("gave up after {seconds} s; are {quorum} operators up and in touch?")
        })?
    }

    /// When a window opens and closes.
    fn span(&self, schedule: Schedule, window: Window) -> (Time, Time) {
        let close = schedule.close_of(window, self.program.form.stages);
        (close - schedule.period, close)
    }
}
