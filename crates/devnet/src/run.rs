//! One whole run: start a cluster, play a workload, stop the cluster, and write down what happened.

use crate::{
    history::{self, History},
    local::{self, Launcher, Layout, LocalCluster, Size},
    play::{
        Admissions, Happening, Hiring, Listener, Outcome, Play, Script, clients_max, play_workload,
    },
    progress::Progress,
    report::{RunReport, Usage},
};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_audit::PublicRecord;
use bulkhead_client::{Admin, CheckedSignatures, Event, Fate};
use bulkhead_engine::Engine;
use bulkhead_host::{Host, Runtime, Threads, open_file_limit};
use bulkhead_primitives::{OperatorId, SecretKey, Time};
use bulkhead_protocol::{
    admin::Phase, circuits::Cost, genesis::Cluster, motion::Program, operator::Policy,
    sheet::SheetId,
};
use bulkhead_workload::{ResultRow, Row, Workload};
use futures::{
    FutureExt,
    channel::oneshot,
    future::{LocalBoxFuture, Shared},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ffi::OsString,
    fs,
    net::Ipv4Addr,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::watch;

/// Marks a folder as one that a run made, and that the next may remove.
const SCRATCH_MARK: &str = "made-by-a-run";

pub struct Run {
    /// From `bulkhead_deployment::describe`.
    pub program: Program,
    pub engine: Engine,
    pub workload: Arc<Workload>,
    pub out: PathBuf,
    pub venue: Venue,
    pub window: Option<Duration>,
    pub singly: bool,
    /// See [`Play::expected_bids`].
    pub expected_bids: Option<u32>,
    /// See [`Play::chooses_versions`].
    pub chooses_versions: bool,
    /// See [`Play::follows_by`].
    pub follows_by: Option<Range<usize>>,
    /// See [`Play::posted`].
    pub posted: bool,
    /// See [`Play::admissions`].
    pub admissions: Option<Admissions>,
    /// How many other processes play the parties. See [`crate::staffing`].
    pub players: usize,
    /// Starts the players, and the nodes of a local cluster.
    pub launcher: Launcher,
    pub timeout: Duration,
}

pub enum Venue {
    Local {
        address: Ipv4Addr,
        workers: u16,
        policy: Policy,
    },
    Running {
        cluster: Cluster,
        admins: BTreeMap<OperatorId, SecretKey>,
    },
}

/// What it takes to interfere with a run.
#[derive(Clone)]
pub struct Scene {
    pub host: Host,
    pub admin: Admin,
    /// `None` for a cluster that was already running.
    pub local: Option<Arc<LocalCluster>>,
    first_close: Shared<oneshot::Receiver<Time>>,
    rounds_heard: watch::Receiver<BTreeSet<u64>>,
}

impl Scene {
    /// When the first window closes. By the clock that is known before it opens, and at full speed
    /// just before the operators are told.
    pub async fn first_close(&self) -> Time {
        self.first_close.clone().await.unwrap_or(Time::NEVER)
    }

    /// Waits until some bidder has verified results of this round.
    pub async fn first_result_of(&self, round: u64) {
        self.rounds_heard
            .clone()
            .wait_for(|rounds| rounds.contains(&round))
            .await
            .ok();
    }
}

/// Interferes with a run. An error from either method ends it.
pub trait Director {
    /// The ceremony is over at every operator. Nothing is deployed until this ends.
    fn founded<'a>(&'a self, _scene: &'a Scene) -> LocalBoxFuture<'a, Result<()>> {
        async { Ok(()) }.boxed_local()
    }

    /// Runs next, beside the rest of the run, and is dropped once the record has been fetched.
    fn alongside<'a>(&'a self, _scene: &'a Scene) -> LocalBoxFuture<'a, Result<()>> {
        async { Ok(()) }.boxed_local()
    }

    /// Makes, of a real host, the one that a bidder runs on.
    fn bidder_host(&self, _scene: &Scene, host: Host) -> Host {
        host
    }

    /// Where the bidders have their folders, if not beside the nodes'.
    fn bidders_folder(&self) -> Option<PathBuf> {
        None
    }

    /// The arguments with which `player` does the same in another process, or `None` if it cannot.
    fn player_arguments(&self) -> Option<Vec<OsString>> {
        Some(Vec::new())
    }
}

/// Lets a run be.
impl Director for () {}

pub struct Finished {
    pub report: RunReport,
    pub agreed: Workload,
    pub lines: Vec<ResultRow>,
}

/// Everything that listens to a run.
struct Audience {
    history: History,
    progress: Progress,
    first_close: Mutex<Option<oneshot::Sender<Time>>>,
    rounds_heard: watch::Sender<BTreeSet<u64>>,
    saved: Mutex<Vec<SheetId>>,
}

impl Run {
    pub fn run(self, director: &dyn Director) -> Result<Finished> {
        let scratch = self
            .clear_out()
            .with_context(|| format!("cannot use {}", self.out.display()))?;
        let workload = &self.workload;
        let (closes, first_close) = oneshot::channel();
        let results = (workload.auctions.len() * workload.interface.stages.len()) as u64;
        let first = Script::parties(&**workload).first().copied();
        let hiring = self.hiring(director, &scratch);
        // The listener hears only of this process's parties.
        let is_heard_of = |row: &&Row| hiring.is_none() || Some(row.party) == first;
        let bids = workload.rows.iter().filter(is_heard_of).count() as u64;
        let audience = Arc::new(Audience {
            history: History::default(),
            progress: Progress::new(bids, results, first),
            first_close: Mutex::new(Some(closes)),
            rounds_heard: watch::Sender::default(),
            saved: Mutex::default(),
        });
        let history_file = self.out.join("history.jsonl");
        let writer = audience
            .history
            .write_to(&history_file, self.engine.clone())?;

        let runtime = Arc::new(Runtime::new(client_threads())?);
        let outcome = runtime.block_on(async {
            let interruption = local::interruption()?;
            let scene = self.set_scene(
                runtime.host_without_disk(),
                &scratch,
                first_close.shared(),
                &audience,
            )?;
            let outcome = tokio::select! {
                biased;
                () = interruption => Err(anyhow::anyhow!("interrupted")),
                Err(error) = watch_over(&scene, &audience.progress) => Err(error),
                outcome = self.perform(&runtime, &scene, director, &audience, &scratch) => outcome,
            };
            let mut usage = Vec::new();
            let mut crashed = Vec::new();
            if let Some(local) = &scene.local {
                usage = local.stop();
                crashed.extend(local.crashed().iter().map(ToString::to_string));
            }
            let (outcome, record, cost) = outcome?;
            anyhow::Ok((outcome, record, cost, usage, crashed))
        });
        audience.progress.finish();
        let history = writer.finish();
        let (outcome, record, cost, usage, crashed) = outcome?;
        history?;
        if let Some(hiring) = hiring {
            history::merge_into(&history_file, &hiring.histories())
                .context("cannot merge the players' histories")?;
        }
        let mut saved: BTreeSet<_> = audience.saved.lock().iter().copied().collect();
        saved.extend(&outcome.played.saved_elsewhere);
        let finished = self.write_out(outcome, &record, cost, usage, crashed)?;
        ensure!(
            saved == record.sheet_ids(),
            "the sheets that were saved are not those in the agreed sets"
        );
        Ok(finished)
    }

    fn hiring(&self, director: &dyn Director, scratch: &Path) -> Option<Hiring> {
        if self.players == 0 {
            return None;
        }
        Some(Hiring {
            count: self.players,
            launcher: self.launcher.clone(),
            arguments: director.player_arguments()?,
            folder: bidders_folder(director, scratch),
            keeps_history: true,
        })
    }

    /// Removes what an earlier run left, and gives the folder for the nodes' and bidders' disks.
    fn clear_out(&self) -> Result<PathBuf> {
        let scratch = self.out.join("disks");
        if scratch.join(SCRATCH_MARK).exists() {
            for folder in [scratch.clone(), self.out.join("record")] {
                if folder.exists() {
                    fs::remove_dir_all(folder)?;
                }
            }
            for file in ["results.jsonl", "report.json", "waits.json"] {
                fs::remove_file(self.out.join(file)).ok();
            }
        }
        ensure!(
            !scratch.exists(),
            "it has a folder `disks` that no run made"
        );
        fs::create_dir_all(&scratch)?;
        fs::write(scratch.join(SCRATCH_MARK), "")?;
        Ok(scratch)
    }

    fn set_scene(
        &self,
        host: Host,
        scratch: &Path,
        first_close: Shared<oneshot::Receiver<Time>>,
        audience: &Audience,
    ) -> Result<Scene> {
        let committee = self.workload.interface.committee;
        let (admin, local) = match &self.venue {
            Venue::Running { cluster, admins } => {
                let wanted = committee.size();
                let size = cluster.operators.len();
                ensure!(
                    wanted == size,
                    "the program is for {wanted} operators, and the cluster has {size}"
                );
                (Admin::new(&host, cluster, admins.clone())?, None)
            }
            Venue::Local {
                address,
                workers,
                policy,
            } => {
                let key = SecretKey::generate(&mut host.rng());
                let size = Size {
                    committee,
                    workers: *workers,
                };
                let layout = Layout(std::path::absolute(scratch)?);
                let local = LocalCluster::found_at(
                    *address,
                    layout,
                    size,
                    *policy,
                    key.public(),
                    self.launcher.clone(),
                )?;
                (
                    Admin::of_all(&host, local.cluster(), &key)?,
                    Some(Arc::new(local)),
                )
            }
        };
        Ok(Scene {
            host,
            admin,
            local,
            first_close,
            rounds_heard: audience.rounds_heard.subscribe(),
        })
    }

    async fn perform(
        &self,
        runtime: &Arc<Runtime>,
        scene: &Scene,
        director: &dyn Director,
        audience: &Arc<Audience>,
        scratch: &Path,
    ) -> Result<(Outcome, PublicRecord, Cost)> {
        let listener = audience.clone().listener(scene.host.clone());
        if scene.local.is_some() {
            listener(Happening::Step("holding the seed ceremony"));
            let everyone = scene.admin.committee().size();
            let ready = scene.admin.until(everyone, |status| match status.phase {
                Phase::Ready => Some(()),
                _ => None,
            });
            scene
                .host
                .timeout(self.timeout, ready)
                .await
                .context("the ceremony did not finish")?;
        }
        director.founded(scene).await?;

        let interface = &self.workload.interface;
        let bidders = bidders_folder(director, scratch);
        let host_of = |party| {
            let host = runtime.host(bidders.join(interface.party_name(party)));
            (party, director.bidder_host(scene, host))
        };
        let hosts: BTreeMap<_, _> = Workload::parties(&self.workload).map(host_of).collect();
        let play = Play {
            host: scene.host.clone(),
            host_of: Box::new(move |party| hosts[&party].clone()),
            cluster: scene.admin.cluster().clone(),
            admin: scene.admin.clone(),
            program: self.program.clone(),
            engine: self.engine.clone(),
            window: self.window,
            singly: self.singly,
            expected_bids: self.expected_bids,
            chooses_versions: self.chooses_versions,
            follows_by: self.follows_by.clone(),
            posted: self.posted,
            admissions: self.admissions,
            shared_secret: None,
            checked: CheckedSignatures::shared(),
            clients_max: clients_max(open_file_limit(), scene.admin.committee().size()),
            players: self.hiring(director, scratch),
            timeout: self.timeout,
            listener,
        };
        let rounds = async {
            let play = match scene.local {
                Some(_) => play,
                None => play.with_circuits_of_cluster().await?,
            };
            play_workload(play, self.workload.clone()).await
        };
        let playing = async {
            let outcome = match rounds.await {
                Ok(outcome) => outcome,
                Err(error) => return Err(with_stall(&scene.admin, error).await),
            };
            let cost = outcome.played.cost().await;
            if scene.local.is_none() {
                outcome.played.retire().await?;
            }
            let record = outcome.played.record().await?;
            if scene.local.is_none() {
                outcome.played.dismiss_auditor().await?;
            }
            Ok((outcome, record, cost))
        };
        tokio::select! {
            biased;
            Err(error) = director.alongside(scene) => Err(error),
            outcome = playing => outcome,
        }
    }

    fn write_out(
        &self,
        outcome: Outcome,
        record: &PublicRecord,
        cost: Cost,
        usage: Vec<Usage>,
        crashed: Vec<String>,
    ) -> Result<Finished> {
        let Outcome {
            agreed,
            lines,
            blamed,
            figures,
            ..
        } = outcome;
        let report = RunReport {
            blamed: record
                .ledger()?
                .blamed()
                .iter()
                .map(OperatorId::to_string)
                .collect(),
            named_bidders: blamed
                .into_iter()
                .map(|party| agreed.interface.party_name(party))
                .collect(),
            crashed,
            ..RunReport::of(&figures)
                .with_cost(cost)
                .with_operators(usage)
        };
        let write = |name: &str, text: String| {
            let path = self.out.join(name);
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
        };
        write(
            "results.jsonl",
            lines.iter().map(|line| format!("{line}\n")).collect(),
        )?;
        agreed.write(&self.out.join("agreed"))?;
        record.write(&self.out.join("record"), &self.engine)?;
        write("waits.json", serde_json::to_string(&figures)? + "\n")?;
        write("report.json", serde_json::to_string_pretty(&report)? + "\n")?;
        Ok(Finished {
            report,
            agreed,
            lines,
        })
    }
}

fn bidders_folder(director: &dyn Director, scratch: &Path) -> PathBuf {
    (director.bidders_folder()).unwrap_or_else(|| scratch.join("bidders"))
}

impl Audience {
    fn listener(self: Arc<Self>, host: Host) -> Listener {
        Arc::new(move |happening| {
            match &happening {
                Happening::Closes { window, at } if window.stage == 0 => {
                    if let Some(first_close) = self.first_close.lock().take() {
                        first_close.send(*at).ok();
                    }
                }
                Happening::Client {
                    event:
                        Event::Settled {
                            sheet,
                            fate: Fate::Saved,
                        },
                    ..
                } => {
                    self.saved.lock().push(sheet.id);
                }
                Happening::Results { published, .. } => {
                    let round = published.head.statement.window.round;
                    self.rounds_heard
                        .send_if_modified(|rounds| rounds.insert(round));
                }
                _ => {}
            }
            self.progress.note(&happening);
            self.history.note(host.wall_clock(), happening);
        })
    }
}

/// Adds to a play's failure the reason that some worker gives for a window that it cannot compute,
/// if any does.
async fn with_stall(admin: &Admin, error: anyhow::Error) -> anyhow::Error {
    let statuses = admin.statuses(Duration::from_secs(1)).await;
    let workers = statuses.values().flat_map(|status| &status.workers);
    match workers.flat_map(|worker| &worker.computing.stalls).next() {
        Some(stall) => error.context(format!(
            "a worker cannot compute {}: {}",
            stall.shard, stall.reason
        )),
        None => error,
    }
}

/// The clients' work comes in bursts, and all of it is light.
pub fn client_threads() -> Threads {
    let Threads { heavy: cores, .. } = Threads::default();
    Threads {
        light: (cores / 2).max(2),
        heavy: (cores / 2).max(2),
    }
}

/// Draws the progress, and fails at once if so many nodes have crashed that the run cannot end.
async fn watch_over(scene: &Scene, progress: &Progress) -> Result<Infallible> {
    let mut is_founded = false;
    loop {
        for _ in 0..5 {
            scene.host.sleep(Progress::REFRESH).await;
            progress.draw();
        }
        let Some(local) = &scene.local else { continue };
        for ended in local.check() {
            progress.warn(&ended.obituary);
        }
        let down = local
            .crashed()
            .into_iter()
            .filter(|node| local.process_id(*node).is_none());
        let down: BTreeSet<_> = down.map(|node| node.operator).collect();
        if !down.is_empty() && !is_founded {
            is_founded = scene
                .host
                .timeout(Duration::from_secs(5), scene.admin.genesis())
                .await
                .is_some();
        }
        // The first ceremony needs everybody.
        let tolerated = if is_founded {
            scene.admin.committee().faults()
        } else {
            0
        };
        if down.len() > tolerated {
            bail!(
                "too many nodes have crashed; their logs are in {}",
                local.layout().0.display()
            );
        }
    }
}
