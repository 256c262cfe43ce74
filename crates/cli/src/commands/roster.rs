use crate::{access::Access, files, print_line, print_line_and_go_on, values::seconds};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bulkhead_client::{Admin, roster};
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::{OperatorId, SeedEpoch};
use bulkhead_protocol::{
    genesis::Cluster,
    ledger::Deployment,
    roster::{Directory, Rotation, SignedRotation},
    timing,
};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};

/// Replace a stolen or lost identity key, and follow such changes
///
/// To replace an operator, see `bulkhead admin replace`. docs/runbook.md has both procedures.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    access: Access,
    /// How long to wait for the operators
    #[arg(long = "patience", global = true, value_name = "SECONDS", default_value = "120", value_parser = seconds)]
    timeout: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Sign for a new identity key with the root key. It needs the cluster's file, and no network
    Sign {
        /// The operator's number, from 0
        operator: u8,
        /// The operator's root key
        #[arg(long, value_name = "FILE")]
        root: PathBuf,
        /// The new identity key, from `bulkhead keygen`
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Where to write the rotation, which is no secret
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Have the log take a signed rotation, and update the cluster's file
    ///
    /// It needs no key, and none of the operator's own nodes. Those that run under the old key stop
    /// with exit code 3. Repeating it does no harm.
    Rotate {
        /// What `sign` has written
        file: PathBuf,
    },
    /// Rewrite the cluster's file with the operators' present keys and addresses. It needs no key
    Update,
    /// Say what retired keys still know. It fails for as long as they count among the two faults
    Status,
}

pub fn run(
    Arguments {
        access,
        timeout,
        action,
    }: Arguments,
) -> Result<()> {
    let cluster = access.cluster()?;
    let threads = Threads { light: 1, heavy: 1 };
    let late = || {
        format!(
            "not done after {} s; too few operators are up",
            timeout.as_secs()
        )
    };
    match action {
        Action::Sign {
            operator,
            root,
            key,
            out,
        } => sign(&cluster, OperatorId(operator), &root, &key, &out),
        Action::Rotate { file } => {
            let signed: SignedRotation = serde_json::from_str(&files::read_text(&file)?)
                .with_context(|| {
                    format!(
                        "{} is not what `bulkhead roster sign` writes",
                        file.display()
                    )
                })?;
            let Rotation { operator, to, .. } = signed.rotation.clone();
            let runtime = Runtime::new(threads)?;
            let host = runtime.host_without_disk();
            let rotating = host.timeout(timeout, roster::rotate(&host, cluster, signed));
            let outcome = runtime
                .block_on(rotating)
                .with_context(|| late() + ". It may still be done, so run this again")?;
            let directory =
                outcome.map_err(|reason| anyhow!("the operators refuse the rotation: {reason}"))?;
            save(&access, &directory)?;
            ensure!(
                directory.cluster().keys().contains(&to),
                "{operator} has had the key {to}, and another has replaced it"
            );
            print_line(format!(
                "{operator} has the key {to}. Start its nodes with that key and this cluster file. \
                 `bulkhead roster status` says what the old key still knows"
            ))
        }
        Action::Update => {
            let runtime = Runtime::new(threads)?;
            let host = runtime.host_without_disk();
            let asking = host.timeout(timeout, roster::latest(&host, cluster));
            save(&access, &runtime.block_on(asking).with_context(late)??)
        }
        Action::Status => {
            let (runtime, admin) = access.connect()?;
            let host = runtime.host_without_disk();
            runtime
                .block_on(host.timeout(timeout, status(&admin)))
                .with_context(late)?
        }
    }
}

fn sign(
    cluster: &Cluster,
    operator: OperatorId,
    root: &Path,
    key: &Path,
    out: &Path,
) -> Result<()> {
    let size = cluster.operators.len();
    let contact = cluster.operators.get(operator.index());
    let contact =
        contact.with_context(|| format!("this cluster's {size} operators are numbered from 0"))?;
    let root = files::read_key(root)?;
    let new = files::read_key(key)?;
    let mut used = cluster
        .operators
        .iter()
        .flat_map(|it| it.former.iter().chain([&it.key]))
        .chain([root.public()]);
    ensure!(
        used.all(|it| it != new.public()),
        "{} is not a new key; make one with `bulkhead keygen`",
        key.display()
    );
    // It could be one of the keys.
    ensure!(!out.exists(), "{} exists already", out.display());
    let rotation = Rotation {
        operator,
        from: contact.key.clone(),
        to: new.public().clone(),
    };
    let signed = rotation.sign(&cluster.first_keys(), &root, &new);
    files::write_durably(out, serde_json::to_string(&signed)? + "\n")?;
    print_line(format!(
        "signed. Nothing changes until you run `bulkhead roster rotate {}`",
        out.display()
    ))
}

fn save(access: &Access, directory: &Directory) -> Result<()> {
    let file = access.cluster_file();
    if *directory.cluster() == access.cluster()? {
        return print_line_and_go_on(format!("{} is up to date", file.display()));
    }
    files::write_durably(file, toml::to_string(directory.cluster())?)?;
    print_line_and_go_on(format!("{} now has the present keys", file.display()))
}

async fn status(admin: &Admin) -> Result<()> {
    admin.catch_up().await;
    let ledger = bulkhead_audit::fetch_ledger(admin).await?;
    for logged in ledger.roster_history().changes.iter() {
        let change = &logged.certificate.statement;
        let how = if change.newcomer.is_some() {
            "was replaced by a newcomer with"
        } else {
            "rotated to"
        };
        print_line_and_go_on(format!("{} {how} the key {}", change.operator, change.key))?;
    }
    let Some(epoch) = ledger.first_unexposed_epoch() else {
        bail!("a change is under way, and the old key has had the seeds of every round so far");
    };
    if ledger.roster().serial() == 0 {
        return print_line("no key has been retired");
    }
    for deployment in ledger.deployments().iter().filter(|it| !it.has_ended()) {
        print_line_and_go_on(format!(
            "`{}`: no retired key has had the seeds of round {} or any later one",
            deployment.program.name,
            first_round_from(deployment, epoch)
        ))?;
    }
    let statuses = admin.statuses(timing::SUSPECT_AFTER).await;
    let have_erased = statuses
        .values()
        .filter(|it| it.seeds.first().is_some_and(|first| *first >= epoch));
    ensure!(
        have_erased.count() >= admin.quorum() && ledger.first_needed_epoch() >= epoch,
        "the earlier seeds are not erased yet, so the last retired key still counts among the faults"
    );
    print_line(
        "the earlier seeds are erased here. Any operator that is down erases its own when it is back",
    )
}

/// The first round whose seeds are of this epoch or a later one.
fn first_round_from(deployment: &Deployment, epoch: SeedEpoch) -> u64 {
    let last_earlier =
        (0..deployment.first_future_round()).rfind(|it| deployment.epoch_of(*it) < epoch);
    last_earlier.map_or(0, |round| round + 1)
}
