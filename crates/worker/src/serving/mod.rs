//! Serving a shard: setting its parts up, taking over from earlier processes, and opening window after window.
//!
//! Once the log has ordered this process's incarnation in the shard, each window that opens gets a task of its own
//! ([`window`]), which sees it through its lifecycle to the archive.

use crate::{
    error::Error,
    shard::{
        clearing::role::ClearingRole,
        incarnation::{self, DiskHistoryJournal},
        intake::{grant_journal::GrantJournal, loads, role::IntakeRole},
        local::{LocalShard, Neighbours},
        mailbox::Lifecycle,
        peers, reach, records_server, rules,
        server::ShardServer,
    },
    wire::{COUNTERPART_LIMITS, Greeting, MPC_LIMITS},
    worker::Worker,
};
use bulkhead_host::{Latest, Mesh, Tasks};
use bulkhead_intake::Start;
use bulkhead_primitives::{DeploymentId, Window};
use bulkhead_protocol::{
    feed::Served,
    incarnation::Incarnation,
    ledger::{Deployment, WindowState},
    view::FeedState,
};
use bulkhead_records::rules::Rules;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

mod window;

/// How long a process that another has displaced waits before it takes the shard back, if it is
/// still ours.
const DISPLACED_PAUSE: Duration = Duration::from_secs(3);

/// Serves a shard until the task is dropped.
pub async fn serve(
    worker: Arc<Worker>,
    deployment: DeploymentId,
    index: u16,
    mut served: Served,
) -> Result<(), Error> {
    let has_shard = |it: &Deployment| index < it.most_shards();
    worker
        .view
        .until(|view| view.ledger.deployment(deployment).is_some_and(has_shard))
        .await;
    let rules = Arc::<Rules>::default();
    rules::catch_up(&worker, deployment, &rules).await;
    let _loading = worker.host.spawn(rules::follow(
        worker.process.clone(),
        deployment,
        rules.clone(),
    ));
    loop {
        let (server, tasks) = open(&worker, deployment, index, &rules).await?;
        live_once(&worker, &server, served).await?;
        served = Served::Perhaps;
        tracing::warn!(
            path = "displaced",
            deployment,
            index,
            "another process has taken over a shard"
        );
        drop(server);
        drop(tasks);
        worker.host.sleep(DISPLACED_PAUSE).await;
    }
}

async fn open(
    worker: &Arc<Worker>,
    deployment: DeploymentId,
    index: u16,
    rules: &Arc<Rules>,
) -> Result<(Arc<ShardServer>, Tasks), Error> {
    let mesh = |limits, greeting: Greeting| {
        Mesh::new(
            &worker.host,
            &worker.key,
            limits,
            Some(greeting.frame(&worker.roster)),
        )
    };
    let (counterparts, notes) = mesh(
        COUNTERPART_LIMITS,
        Greeting::Counterpart { deployment, index },
    );
    let (mpc, frames) = mesh(MPC_LIMITS, Greeting::Mpc { deployment, index });
    let live = Arc::<Latest<_>>::default();
    let reach = reach::Reach::new(worker.roster.committee(), worker.me, worker.host.now());
    let reach = Arc::new(reach);
    let records_server = records_server::RecordsServer {
        process: worker.process.clone(),
        output_keys: worker.output_keys.clone(),
        counterparts: counterparts.clone(),
        live: live.clone(),
        reach: reach.clone(),
    };
    let records = records_server.open(deployment, index, rules).await?;
    let local = Arc::new(LocalShard {
        process: worker.process.clone(),
        deployment,
        index,
        counterparts,
        live,
        archive: records.archive.clone(),
        records,
        incarnation: OnceLock::new(),
    });
    let leases = neighbours(worker, deployment, |it| &it.intake.leases);
    let intake = IntakeRole::new(&local, worker.door.clone(), leases);
    let clearings = neighbours(worker, deployment, |it| &it.clearing);
    let clearing = ClearingRole::new(&local, mpc, worker.output_keys.clone(), clearings);
    let server = Arc::new(ShardServer::new(
        local.clone(),
        intake,
        clearing,
        reach.clone(),
    ));
    worker
        .posts
        .lock()
        .insert((deployment, index), Arc::downgrade(&server));

    let mut tasks = Tasks::default();
    tasks.keep(worker.host.spawn(peers::follow_routes(server.clone())));
    tasks.keep(worker.host.spawn(peers::sort_notes(server.clone(), notes)));
    tasks.keep(
        worker
            .host
            .spawn(peers::sort_frames(server.clone(), frames)),
    );
    tasks.keep(worker.host.spawn(reach.keep_asking(local.clone())));
    tasks.keep(
        worker
            .host
            .spawn(server.intake.appeals.clone().send_answers()),
    );
    tasks.keep(worker.host.spawn(server.clone().report_stored_results()));
    let cutting = server.clearing.rescuer.clone().cut_when_asked();
    tasks.keep(worker.host.spawn(cutting));
    tasks.keep(worker.spawn_vital(loads::report_all(local.clone())));
    local.records.start(&mut tasks);
    Ok((server, tasks))
}

fn neighbours<T: 'static>(
    worker: &Arc<Worker>,
    deployment: DeploymentId,
    part: fn(&ShardServer) -> &Arc<T>,
) -> Neighbours<T> {
    let worker = worker.clone();
    Arc::new(move |index| worker.server(deployment, index).map(|it| part(&it).clone()))
}

/// Opens window after window, until the log shows a later incarnation of ours.
async fn live_once(
    worker: &Arc<Worker>,
    server: &Arc<ShardServer>,
    served: Served,
) -> Result<(), Error> {
    let local = &server.local;
    let scope = local.scope();
    // The witness must have compared this journal before any window asks for its word.
    let journal = GrantJournal::open(&worker.host, local.deployment, local.index).await?;
    let known_grants = server.intake.grantor.known.clone();
    let _syncing =
        worker.spawn_vital(known_grants.keep_in(journal, server.intake.mirroring.clone()));
    // Before our announcement, so that its owner can promise nothing once the log has that.
    let mut mirror = worker.mirrors.take(local.deployment, local.index);
    let (disk_history, incarnation, incarnation_id) =
        incarnation::begin(worker, local.deployment, local.index, served).await?;
    local.incarnation.set(incarnation).ok();
    let mut view = worker.view();
    let first_fresh_round = if incarnation == 0 {
        0
    } else {
        view.deployment(local.deployment).first_future_round()
    };
    let earlier = if disk_history.is_whole() {
        Start::Restarted
    } else {
        Start::Rebuilding
    };

    let mut next = Window::first(local.deployment);
    let mut before_rejoining = Some(disk_history);
    let mut tasks = Tasks::default();
    while view.ledger.incarnation(scope, worker.me) == incarnation {
        loop {
            match view.deployment(local.deployment).stand(next) {
                WindowState::Future => break,
                _ if !local.is_in(&view, next) => {}
                WindowState::Forgotten => local.archive.require(next),
                WindowState::Agreed | WindowState::Open if local.archive.is_stored(next) => {}
                // To recover and clear it again would take the line and the cores from the open windows.
                WindowState::Agreed
                    if earlier == Start::Rebuilding && is_stored_by_peers(local, &view, next) =>
                {
                    local.archive.require(next)
                }
                WindowState::Agreed | WindowState::Open => {
                    let start = if next.round < first_fresh_round {
                        earlier
                    } else {
                        Start::Fresh
                    };
                    let rule = local.rule_of(next.round).await;
                    tasks.keep(window::open(worker, server, next, rule, incarnation, start));
                }
            }
            next = view.deployment(local.deployment).after(next);
        }
        // Once, and only now that the windows which it has to wait for are open.
        if let Some(disk_history) = before_rejoining.take() {
            server
                .inheritance
                .await_disks(&disk_history.history, incarnation_id);
            if let Some((name, mirror)) = mirror.take() {
                let inheriting =
                    server
                        .inheritance
                        .clone()
                        .inherit_mirror(name, mirror, incarnation);
                tasks.keep(worker.spawn_vital(inheriting));
            }
            let rejoining = rejoin(worker.clone(), server.clone(), disk_history, incarnation);
            tasks.keep(worker.spawn_vital(rejoining));
        }
        let backlog = view.deployment(local.deployment).first_in_backlog();
        server.clearing.rescuer.forget_before(backlog);
        view = worker.view_after(&view).await;
    }
    Ok(())
}

/// Five have stored a record before its voucher is in the log. Only a disaster can have taken it since.
fn is_stored_by_peers(local: &LocalShard, view: &FeedState, window: Window) -> bool {
    !(view.deployment(local.deployment)).takes_voucher_of(local.shard(window))
        && !view.ledger.has_outlived_disks(window)
}

/// Waits until we again have all that earlier incarnations answered for. It grants versions as soon as
/// the open windows are recovered.
async fn rejoin(
    worker: Arc<Worker>,
    server: Arc<ShardServer>,
    disk_history: DiskHistoryJournal,
    incarnation: Incarnation,
) -> Result<(), Error> {
    let local = &server.local;
    let mut relays = Tasks::default();
    for peer in worker.roster.committee().peers(worker.me) {
        relays.keep(
            worker
                .host
                .spawn(server.intake.grant_recovery.clone().relay_reports(peer)),
        );
    }
    // An agreed window brings no grants, and its sheets may take many seconds to come.
    let brings_no_grants = |it: &Lifecycle| it.is_recovered() || it.standing().is_agreed;
    for mailbox in local.mailboxes() {
        mailbox.until(brings_no_grants).await;
    }
    // This comes before the disk is called whole, so that a restart does not skip it.
    if !disk_history.is_whole() {
        server.succession.wait(local, incarnation).await;
    }
    server.intake.grantor.begin(incarnation);
    for mailbox in local.mailboxes() {
        mailbox.until(Lifecycle::is_recovered).await;
    }
    drop(relays);
    local.evidence().attest_complete();
    disk_history.set_whole().await?;
    server.inheritance.need_nothing();
    let mirroring = worker.config.has_spares.then(|| {
        let mirroring = server.intake.mirror(worker.spares.clone(), incarnation);
        worker.spawn_vital(mirroring)
    });
    await_records(local).await;
    local.records.await_vouchers().await;
    tracing::info!(
        deployment = local.deployment,
        index = local.index,
        "serving a shard"
    );
    server.set_rejoined();
    worker.serving_changed.notify_one();
    worker.report_serving();
    if let Some(mirroring) = mirroring {
        mirroring.await;
    }
    Ok(())
}

/// Waits until this disk has the record of every window that is published by now, and not lost.
///
/// A window that is only agreed is not waited for, or one that cannot be computed would keep
/// every worker from serving.
async fn await_records(local: &LocalShard) {
    // The oldest windows may take long, and more are published meanwhile.
    local.archive.complete().await;
    let unpublished = local.process.first_unpublished(local.deployment);
    // Our view may not have the entries yet that came with that news.
    local
        .process
        .view
        .until(|view| view.deployment(local.deployment).first_open() >= unpublished)
        .await;
    let mut window = Window::first(local.deployment);
    while window < unpublished {
        // A recovered intake is not enough. A window cannot always be computed again from its
        // sheets: its seeds may be erased, and nobody may give the carry before it.
        if local.is_in(&local.process.view(), window) {
            local.archive.stored_or_lost(window).await;
        }
        window = local.records.after(window);
    }
    // Until its window has left, a record would not count after a crash.
    local
        .live
        .until(|live| live.range(..unpublished).next().is_none())
        .await;
}
