//! Other processes that play a run's parties, when they are too many for the open files of one.
//!
//! The run admits every party, and writes a [`Job`] for each player. A player has a [`Crowd`] like
//! the run's own, and learns the schedule as any bidder does. It reports in [`PlayerMessage`]s, one to a
//! line of its standard output, and the run collates them as if it had heard them itself. A player
//! ends when its standard input closes, so none outlives its run.

use super::{
    Happening, Play, Round, Script, clients_max, collate::Part, crowd::Crowd, first_window,
};
use crate::{history::History, local::Launcher, run::client_threads};
use anyhow::{Context, Result, bail};
use bulkhead_client::{Admin, CheckedSignatures, Event, Fate};
use bulkhead_host::{Host, Runtime, Threads, open_file_limit};
use bulkhead_primitives::{DeploymentId, Party, SecretKey};
use bulkhead_protocol::{genesis::Cluster, motion::Program, sheet::SheetId};
use bulkhead_workload::Listing;
use futures::StreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    io::{self, BufRead, BufReader, Write},
    ops::Range,
    os::unix::{fs::OpenOptionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};
use tokio::sync::mpsc;

/// How to start the players.
pub struct Hiring {
    pub count: usize,
    pub launcher: Launcher,
    /// Besides `player` and its job.
    pub arguments: Vec<OsString>,
    /// For the bidders' disks, and the players' jobs and histories.
    pub folder: PathBuf,
    pub keeps_history: bool,
}

/// All that one player needs.
#[derive(Serialize, Deserialize)]
pub struct Job {
    cluster: Cluster,
    program: Program,
    deployment: DeploymentId,
    window: Option<Duration>,
    singly: bool,
    chooses_versions: bool,
    follows_by: Option<Range<usize>>,
    keeps_history: bool,
    posted: bool,
    timeout: Duration,
    /// How many players share the machine.
    players: usize,
    /// Each party with the seed of its key, in bidder order.
    keys: Vec<(Party, [u8; 32])>,
    /// With every auction, and these parties' rows.
    rounds: Vec<Round>,
}

/// What a player says, in this order.
#[derive(Serialize, Deserialize)]
enum PlayerMessage {
    /// Its parties are connected, and know the first round. If they post auctions, it says this
    /// once before, when the first round's are saved.
    Ready,
    /// One for each round.
    Played(Part),
    /// Its history is written, and these sheets were saved.
    Finished(Vec<SheetId>),
}

/// The running players, of which there may be none. Dropping this ends them.
#[derive(Default)]
pub(super) struct Players(Vec<Player>);

struct Player {
    process: Child,
    lines: mpsc::UnboundedReceiver<String>,
}

fn history_of(job: &Path) -> PathBuf {
    job.with_extension("jsonl")
}

impl Hiring {
    /// Where the players have written their histories, once they have finished.
    pub fn histories(&self) -> Vec<PathBuf> {
        (0..self.count)
            .map(|index| history_of(&self.job_file(index)))
            .collect()
    }

    fn job_file(&self, index: usize) -> PathBuf {
        self.folder.join(format!("player-{index}.job"))
    }

    /// Deals these parties round the players, and starts them.
    pub(super) fn hire(
        &self,
        play: &Play,
        script: &dyn Script,
        deployment: DeploymentId,
        keys: Vec<(Party, SecretKey)>,
    ) -> Result<Players> {
        let new_job = |_| Job {
            cluster: play.cluster.clone(),
            program: play.program.clone(),
            deployment,
            window: play.window,
            singly: play.singly,
            chooses_versions: play.chooses_versions,
            follows_by: play.follows_by.clone(),
            keeps_history: self.keeps_history,
            posted: play.posted,
            timeout: play.timeout,
            players: self.count,
            keys: Vec::new(),
            rounds: Vec::new(),
        };
        let mut jobs: Vec<Job> = (0..self.count).map(new_job).collect();
        let mut player_of = BTreeMap::new();
        for (index, (party, key)) in (0..self.count).cycle().zip(keys) {
            jobs[index].keys.push((party, *key.expose_seed()));
            player_of.insert(party, index);
        }
        for number in 0..script.rounds() {
            let mut round = script.round(number);
            round.auctions = script.market(number);
            let rows = std::mem::take(&mut round.rows);
            let mut shares = vec![round; self.count];
            for row in rows {
                if let Some(&index) = player_of.get(&row.party) {
                    shares[index].rows.push(row);
                }
            }
            for (job, share) in jobs.iter_mut().zip(shares) {
                job.rounds.push(share);
            }
        }

        fs::create_dir_all(&self.folder)?;
        let mut players = Players::default();
        for (index, job) in jobs.iter().enumerate() {
            let started = self.start(job, &self.job_file(index));
            players.0.push(started.context("cannot start a player")?);
        }
        Ok(players)
    }

    fn start(&self, job: &Job, file: &Path) -> Result<Player> {
        // It holds keys.
        let mut private = fs::File::options();
        private.write(true).create_new(true).mode(0o600);
        private.open(file)?.write_all(&serde_json::to_vec(job)?)?;

        let mut arguments = vec!["player".into(), file.into()];
        arguments.extend(self.arguments.iter().cloned());
        let mut process = (self.launcher)(None, arguments)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = process.stdout.take().context("it has no output")?;
        let (to_run, lines) = mpsc::unbounded_channel();
        thread::spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                to_run.send(line).ok();
            }
        });
        Ok(Player { process, lines })
    }
}

impl Players {
    pub async fn await_ready(&mut self) -> Result<()> {
        for player in &mut self.0 {
            let PlayerMessage::Ready = player.next().await? else {
                bail!("a player has not said that it is ready");
            };
        }
        Ok(())
    }

    /// Each player's part of the next round.
    pub async fn parts(&mut self) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        for player in &mut self.0 {
            let PlayerMessage::Played(part) = player.next().await? else {
                bail!("a player has left out a round");
            };
            parts.push(part);
        }
        Ok(parts)
    }

    /// Waits for the players' histories, and gives the sheets that were saved.
    pub async fn finish(mut self) -> Result<Vec<SheetId>> {
        let mut saved = Vec::new();
        for player in &mut self.0 {
            let PlayerMessage::Finished(sheets) = player.next().await? else {
                bail!("a player has played too many rounds");
            };
            saved.extend(sheets);
        }
        Ok(saved)
    }
}

impl Drop for Players {
    fn drop(&mut self) {
        for player in &mut self.0 {
            player.process.kill().ok();
        }
        for player in &mut self.0 {
            player.process.wait().ok();
        }
    }
}

impl Player {
    async fn next(&mut self) -> Result<PlayerMessage> {
        let line = self.lines.recv().await.context("a player has failed")?;
        serde_json::from_str(&line).context("cannot read what a player says")
    }
}

impl Job {
    /// Is the player of the job in this file. Each bidder runs on a host that `wrap` makes.
    pub fn work(file: &Path, wrap: impl Fn(Host) -> Host + Send + Sync + 'static) -> Result<()> {
        let bytes = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        let job: Arc<Self> = Arc::new(serde_json::from_slice(&bytes)?);
        fs::remove_file(file)?;
        let lifeline = thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            std::process::exit(0);
        });

        let all = client_threads();
        let runtime = Arc::new(Runtime::new(Threads {
            light: (2 * all.light).div_ceil(job.players),
            heavy: (2 * all.heavy).div_ceil(job.players),
        })?);
        let host = runtime.host_without_disk();
        let engine = bulkhead_deployment::load(&job.program)?;
        let history = History::default();
        let writer = history.write_to(&history_of(file), engine.clone())?;
        let saved = Arc::new(Mutex::new(Vec::new()));
        let listener = {
            let host = host.clone();
            let saved = saved.clone();
            let keeps_history = job.keeps_history;
            move |happening| {
                if let Happening::Client {
                    event:
                        Event::Settled {
                            sheet,
                            fate: Fate::Saved,
                        },
                    ..
                } = &happening
                {
                    saved.lock().push(sheet.id);
                }
                // The run writes these itself.
                if keeps_history
                    && !matches!(
                        happening,
                        Happening::Step(_) | Happening::Listed(_) | Happening::Closes { .. }
                    )
                {
                    history.note(host.wall_clock(), happening);
                }
            }
        };
        let host_of = {
            let runtime = runtime.clone();
            let engine = engine.clone();
            let file = file.to_owned();
            move |party| {
                wrap(runtime.host(file.with_file_name(engine.interface().party_name(party))))
            }
        };
        let play = Play {
            // A player administers no operator.
            admin: Admin::new(&host, &job.cluster, BTreeMap::new())?,
            host,
            host_of: Box::new(host_of),
            cluster: job.cluster.clone(),
            program: job.program.clone(),
            engine,
            window: job.window,
            singly: job.singly,
            expected_bids: None,
            chooses_versions: job.chooses_versions,
            follows_by: job.follows_by.clone(),
            posted: job.posted,
            admissions: None,
            shared_secret: None,
            checked: CheckedSignatures::shared(),
            clients_max: clients_max(open_file_limit(), job.cluster.operators.len()),
            players: None,
            timeout: job.timeout,
            listener: Arc::new(listener),
        };
        // Its parties stay connected until the run ends. Hanging up would cost the operators time
        // while other players' parties still wait for results.
        let _crowd = runtime.block_on(job.play(Arc::new(play)))?;
        writer.finish()?;
        say(&PlayerMessage::Finished(std::mem::take(&mut saved.lock())))?;
        lifeline.join().ok();
        Ok(())
    }

    async fn play(self: Arc<Self>, play: Arc<Play>) -> Result<Arc<Crowd>> {
        let key_of = |(party, seed): &(Party, _)| (*party, SecretKey::from_seed(seed));
        let keys = self.keys.iter().map(key_of).collect();
        let crowd = Crowd::connect(play.clone(), self.clone(), self.deployment, keys).await?;
        let crowd = Arc::new(crowd);
        if play.posted {
            crowd
                .post(first_window(self.deployment), Duration::ZERO)
                .await?;
            say(&PlayerMessage::Ready)?;
        }
        let first = crowd.prepare(play.first_round()).await?;
        say(&PlayerMessage::Ready)?;
        let schedule = play.await_schedule(crowd.first()).await;
        let mut rounds = crowd.clone().play_rounds(first, Some(schedule));
        while let Some(round) = rounds.next().await {
            say(&PlayerMessage::Played(round?.part))?;
        }
        Ok(crowd)
    }
}

fn say(message: &PlayerMessage) -> Result<()> {
    let line = serde_json::to_string(message)?;
    Ok(writeln!(io::stdout(), "{line}")?)
}

impl Script for Job {
    fn parties(&self) -> Vec<Party> {
        self.keys.iter().map(|(party, _)| *party).collect()
    }

    fn rounds(&self) -> u64 {
        self.rounds.len() as u64
    }

    fn auctions(&self, round: u64) -> Vec<Listing> {
        self.rounds[round as usize].auctions.clone()
    }

    fn round(&self, round: u64) -> Round {
        self.rounds[round as usize].clone()
    }

    fn hears_every_result(&self) -> bool {
        false
    }
}
