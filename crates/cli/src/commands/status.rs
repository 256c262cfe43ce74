use crate::{access::Operators, links, network};
use anyhow::{Result, bail};
use bulkhead_primitives::{OperatorId, Time, Window};
use bulkhead_protocol::{
    admin::{DeploymentStatus, Hindrance, PeerStatus, Phase, Request, Status, WorkerStatus},
    circuits::{Circuits, Stall},
    timing,
};
use std::{
    collections::BTreeMap,
    fmt::Display,
    time::{Duration, Instant},
};

const IF_STALLED: &str = "The bids stay saved, and five operators that can compute them are enough. \
    If no cure is named above, go back to the release that worked, or move to a mended one";
const IF_A_LINK_IS_POOR: &str = "Look for lost packets, a full line or small socket buffers at both ends. \
    Or lengthen the period with `admin schedule`";
const IF_NAMED: &str = "Results are still right. `bulkhead evidence --fetch FILE` saves the proof";

/// Show how your nodes, the other operators and the rounds are doing
///
/// It asks every operator for which it has the administrator's key, and fails unless all of them
/// are ready and no rule's rounds are stopped.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    operators: Operators,
    /// Print one JSON object for each operator that answers
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let statuses = ask(&arguments.operators)?;
    let now = Time::default() + std::time::UNIX_EPOCH.elapsed()?;
    for (operator, status) in &statuses {
        let text = match status {
            Some(status) if arguments.json => serde_json::to_string(status)?,
            Some(status) => format!("{operator}: {}", describe(status, now).join("\n  ")),
            None if arguments.json => continue,
            None => format!("{operator}: no answer {}", arguments.operators.why_silent()),
        };
        crate::print_line_and_go_on(text)?;
    }
    let mut unready = Vec::new();
    for (operator, status) in &statuses {
        if !status.as_ref().is_some_and(is_well) {
            unready.push(operator);
        }
    }
    if !unready.is_empty() {
        bail!("not ready: {}", list(unready));
    }
    Ok(())
}

/// Rounds are stopped for a moment after every deployment and restart. That gets as long to pass as
/// an operator gets to answer.
fn ask(operators: &Operators) -> Result<BTreeMap<OperatorId, Option<Status>>> {
    let start = Instant::now();
    loop {
        let statuses = operators.ask(&Request::Status)?;
        let is_too_late = start.elapsed() + timing::RETRY >= operators.patience();
        if is_too_late || !statuses.values().flatten().any(is_stopped) {
            return Ok(statuses);
        }
        std::thread::sleep(timing::RETRY);
    }
}

pub fn is_well(status: &Status) -> bool {
    status.is_ready() && !is_stopped(status)
}

/// This is no part of a control node's `/ready`, for which a script may wait before it starts the
/// workers.
fn is_stopped(status: &Status) -> bool {
    let mut deployments = status.deployments.iter();
    deployments.any(|it| !it.shards_without_quorum.is_empty())
}

fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    items
        .into_iter()
        .map(|item| item.to_string())
        .collect::<Vec<_>>()
        .join(", ")
}

pub fn describe(status: &Status, now: Time) -> Vec<String> {
    let mut lines = vec![phase(status)];
    let mut line = |heading: &str, text: String| lines.push(format!("{heading:<10}{text}"));
    for waiting in &status.waiting {
        let plea = waiting.start.plea(waiting.word);
        line("WAITING", format!("{} {plea}", waiting.address));
    }
    if let Some(awaited) = &status.ceremony_awaits {
        if awaited.is_empty() {
            line("ceremony", "waiting for others to agree".into());
        } else {
            line("ceremony", format!("waiting for {}", list(awaited)));
        }
    }
    if let Some(code) = status.founding_code {
        line(
            "code",
            format!("{code}, for `bulkhead found` if a new cluster's ceremony does not end"),
        );
    }
    if let (Some(genesis), Some(leader)) = (status.genesis, status.leader) {
        line(
            "cluster",
            format!(
                "{:.16}, epoch {}, holding the seeds of [{}]",
                genesis.to_string(),
                status.epoch,
                list(&status.seeds)
            ),
        );
        line(
            "log",
            format!(
                "final up to view {}, {} entries waiting, {leader} leads",
                status.log_tip, status.log_pending
            ),
        );
        line("peers", list(status.peers.iter().map(peer)));
        line("protocol", status.protocol.to_string());
        for text in releases(status) {
            line("release", text);
        }
    }
    let measured = status.round_trip_us.map(Duration::from_micros);
    if let Some(measured) = measured {
        line(
            "network",
            format!(
                "round trips of {} measured",
                network::milliseconds(measured)
            ),
        );
    }
    for text in links::describe(&status.links) {
        line("links", format!("control: {text}"));
    }
    for program in &status.deployments {
        line("program", deployment(program, now));
        if !program.shards_without_quorum.is_empty() {
            line("STOPPED", stopped(program));
        }
        line(
            "circuits",
            format!("{}: {}", program.name, describe_circuits(&program.circuits)),
        );
        if program.is_switching_circuits() {
            line(
                "SWITCHING",
                format!(
                    "{}: rounds before {} keep their circuits; go back to no earlier release until they are published",
                    program.name, program.circuits_since
                ),
            );
        }
        if let Some(advice) = measured.and_then(|measured| retuning(program, measured)) {
            line("MISTUNED", advice);
        }
    }
    for process in &status.workers {
        line("worker", worker(process));
        if process.alive {
            for text in links::describe(&process.links) {
                line("links", format!("{}: {text}", process.address));
            }
            for stall in &process.computing.stalls {
                line("STALLED", describe_stall(status, &process.address, stall));
            }
            if !process.computing.stalls.is_empty() {
                line("", IF_STALLED.into());
            }
        }
    }
    let outlooks = links::outlooks(status);
    let poor_links = Vec::from_iter(outlooks.iter().filter_map(links::Outlook::warning));
    for warning in &poor_links {
        line("POOR LINK", warning.clone());
    }
    if !poor_links.is_empty() {
        line("", IF_A_LINK_IS_POOR.into());
    }
    for (id, approvers) in &status.motions {
        line("motion", format!("{id}, approved by {}", list(approvers)));
    }
    if status.motions_awaiting_us > 0 {
        let count = status.motions_awaiting_us;
        line(
            "MOTIONS",
            format!("other operators await your approval of {count}; `admin pending` shows them"),
        );
    }
    if status.genesis.is_some() {
        line("folders", folders(status));
    }
    if !status.blamed.is_empty() {
        line(
            "NAMED",
            format!("the log holds evidence against {}", list(&status.blamed)),
        );
        line("", IF_NAMED.into());
    }
    lines
}

fn phase(status: &Status) -> String {
    let furthest = status
        .peers
        .iter()
        .filter_map(|peer| peer.log_tip)
        .max()
        .unwrap_or(0);
    let progress = if furthest > status.log_tip {
        format!("at view {} of {furthest}", status.log_tip)
    } else {
        "waiting for the others to record its return".into()
    };
    match status.phase {
        Phase::Ceremony => "has no genesis yet".into(),
        Phase::Rejoining => format!("rejoining, {progress}"),
        Phase::Rebuilding => format!("rebuilding an empty or old disk, {progress}"),
        Phase::CatchingUp => "voting, and fetching results or seeds".into(),
        Phase::Ready => match status.hindrance {
            None if is_stopped(status) => "votes, but rounds are stopped".into(),
            None => "ready".into(),
            Some(Hindrance::DiskHangs) => "its disk hangs".into(),
            Some(Hindrance::NoQuorum) => "hears or reaches too few peers for a quorum".into(),
            Some(Hindrance::LogCannotMove) => {
                "the log cannot move, since too few operators vote; `status` at the others shows what they wait for".into()
            }
        },
    }
}

/// The numbers that `bulkhead folder --replaces` takes. A peer's is for that operator, when its own
/// control node is dead.
fn folders(status: &Status) -> String {
    let mut own = Vec::new();
    if let Some(number) = status.folder {
        own.push(format!("control #{number}"));
    }
    for worker in &status.workers {
        if let Some(number) = worker.folder {
            own.push(format!("{} #{number}", worker.address));
        }
    }
    let peers = status
        .peers
        .iter()
        .map(|peer| format!("{} #{}", peer.operator.0, peer.folder));
    format!("{}; peers {}", list(own), list(peers))
}

/// A line for each release that the log has, and for each process of ours that runs another.
fn releases(status: &Status) -> Vec<String> {
    let mut operators = BTreeMap::<_, Vec<_>>::new();
    let mut logged_for_us = None;
    for (operator, release) in &status.releases {
        operators
            .entry(release.to_string())
            .or_default()
            .push(operator.0);
        if Some(*operator) == status.operator {
            logged_for_us = Some(release);
        }
    }
    let mut lines = Vec::new();
    for (release, operators) in operators {
        lines.push(format!("{}: {release}", list(operators)));
    }
    let workers = status.workers.iter().map(|it| (&*it.address, &it.release));
    for (process, release) in workers.chain([("control", &status.release)]) {
        if let Some(release) = release
            && Some(release) != logged_for_us
        {
            lines.push(format!("{process}: {release}; not in the log yet"));
        }
    }
    lines
}

fn peer(peer: &PeerStatus) -> String {
    match peer.round_trip_us {
        None => format!("{} (silent)", peer.operator.0),
        Some(_) if !peer.voting => format!("{} (rejoining)", peer.operator.0),
        Some(micros) => format!("{} ({:.1} ms)", peer.operator.0, micros as f64 / 1e3),
    }
}

fn deployment(status: &DeploymentStatus, now: Time) -> String {
    let DeploymentStatus {
        name,
        open,
        closes,
        close_moved_ms,
        last_round,
        auctions,
        published,
        ..
    } = status;
    let mut state = match closes.map(|unix_micros| Time { unix_micros }) {
        None => "is open until `admin close`".into(),
        Some(close) if close > now => format!("closes in {} s", close.since(now).as_secs()),
        Some(close) => format!(
            "has been waiting for seals for {} s",
            now.since(close).as_secs()
        ),
    };
    if *close_moved_ms > 0 {
        state += &format!(
            " (an outage moved its close by {} s)",
            close_moved_ms.div_ceil(1_000)
        );
    }
    if status.is_closed_by_hand {
        state += " (this operator's administrator has closed it)";
    }
    let results = match published {
        Some(Window { round, stage, .. }) => format!("results up to round {round}, stage {stage}"),
        None => "no results yet".into(),
    };
    let ending = match *last_round {
        Some(last) if last < open.round => {
            return format!("{name}: retired after round {last}; {results}");
        }
        Some(last) => format!("; retires after round {last}"),
        None => String::new(),
    };
    format!(
        "{name}: round {}, stage {} ({auctions} auctions) {state}; {results}{ending}",
        open.round, open.stage
    )
}

fn stopped(status: &DeploymentStatus) -> String {
    format!(
        "{}: rounds wait, since too few operators serve shard {}. If that lasts, each should run \
         `bulkhead status`, start what is down, and do as any WAITING line says",
        status.name,
        list(&status.shards_without_quorum)
    )
}

pub fn describe_circuits(
    Circuits {
        serial,
        hash,
        network,
    }: &Circuits,
) -> String {
    format!(
        "serial {}, hash {:.16}, for {} ms and {} Mbit/s",
        serial.0,
        hash.to_string(),
        f64::from(network.round_trip_micros) / 1e3,
        network.megabits_per_second
    )
}

fn retuning(program: &DeploymentStatus, measured: Duration) -> Option<String> {
    let declared = program.circuits.network.round_trip();
    if program.is_over() || !network::are_far_apart(declared, measured) {
        return None;
    }
    Some(format!(
        "{0} is for {1}, and {2} is measured; if that lasts, run `admin circuits {0} --for-rtt-ms {3}`",
        program.name,
        network::milliseconds(declared),
        network::milliseconds(measured),
        network::round_figure(measured)
    ))
}

fn describe_stall(status: &Status, worker: &str, Stall { shard, reason }: &Stall) -> String {
    let Window {
        deployment,
        round,
        stage,
    } = shard.window;
    let name = status
        .deployments
        .get(deployment as usize)
        .map_or("a deployment", |it| &it.name);
    format!(
        "{worker} cannot compute {name}, round {round}, stage {stage}, shard {}: {reason}",
        shard.index
    )
}

fn worker(
    WorkerStatus {
        address,
        alive,
        draining,
        shards,
        serving,
        counters,
        ..
    }: &WorkerStatus,
) -> String {
    let draining = if *draining { ", draining" } else { "" };
    let shards = shards.len();
    if !alive {
        return format!("{address}: silent{draining}, {shards} shards waiting");
    }
    let bidders = counters.bidders;
    let triples = counters.triples_ready;
    format!(
        "{address}: serving {serving} of {shards} shards{draining}, {bidders} bidders, {triples} triples in the pool"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_says_that_rounds_wait_and_what_to_type() {
        let text = describe(&links::tests::waiting_for_a_person(), Time::default()).join("\n");
        assert!(text.starts_with("the log cannot move"), "{text}");
        assert!(text.contains("type: bulkhead vouch --lost 77"), "{text}");
        assert!(
            text.contains("STOPPED   lane: rounds wait, since too few operators serve shard 0."),
            "{text}"
        );
    }

    #[test]
    fn it_says_who_runs_which_release_and_which_process_of_ours_is_ahead() {
        let old = bulkhead_deployment::this_release().clone();
        let mut new = old.clone();
        new.name = "99.0.0".into();
        let logged = [old.clone(), new.clone(), old.clone()];
        let status = Status {
            operator: Some(OperatorId(0)),
            release: Some(new.clone()),
            releases: (0..3).map(OperatorId).zip(logged).collect(),
            ..Status::default()
        };
        let expected = [
            format!("0, 2: {old}"),
            format!("1: {new}"),
            format!("control: {new}; not in the log yet"),
        ];
        assert_eq!(releases(&status), expected);
    }
}
