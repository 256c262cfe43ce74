//! What the processes of an operator have in common: their configuration, their monitor and their
//! end.

mod metrics;

pub use metrics::{of_control, of_worker};

use crate::files;
use anyhow::{Context, Result};
use axum::{
    Router,
    http::{StatusCode, header::CONTENT_TYPE},
    routing::get,
};
use bulkhead_agent::HttpPort;
use bulkhead_cold_store::ColdStore;
use bulkhead_host::{Host, PlainListener, Runtime};
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::operator::{Operator, Process};
use std::{convert::Infallible, path::Path, sync::Arc};
use tokio::signal::unix::{SignalKind, signal};

/// The exit code of a node that has been replaced, and is not to be started again.
pub const RETIRED: u8 = 3;

const MONITOR_CONNECTIONS_MAX: usize = 64;

pub fn read_operator(path: &Path) -> Result<(Operator, SecretKey)> {
    let operator = files::read_toml::<Operator>(path)?.read_from(path);
    if operator.policy.grace {
        tracing::warn!(
            path = "grace-ignored",
            "`grace = true` has no effect, since it could lose a saved bid. Delete that line from {}. \
             A node that reboots while others are away waits for them, or for `bulkhead vouch`",
            path.display()
        );
    }
    let key = files::read_key(&operator.key).context("this takes the operator's identity key")?;
    Ok((operator, key))
}

/// An option that service files may still pass.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct FormerOptions {
    /// It has no effect, since no node makes a folder.
    // It gains nothing, and there is no reason to turn it on. It is accepted so that older service
    // files still start (journal 335).
    #[arg(long, hide = true)]
    no_new_folder: bool,
}

/// A host on the node's folder, which no node ever makes.
pub fn host(runtime: &Runtime, process: &Process) -> Result<Host> {
    bulkhead_migrate::nodes::check_is_not_halfway(&process.folder)?;
    runtime.host_in_existing(&process.folder).with_context(|| {
        format!(
            "cannot use {}. Mount its disk, or make a new folder with `bulkhead folder`",
            process.folder.display()
        )
    })
}

/// Why a supervisor ends whose nodes have all ended with [`RETIRED`].
#[derive(Debug, thiserror::Error)]
#[error("every node here has been replaced, and has said above how to go on")]
pub struct AllRetired;

/// Whether a node has stopped because another folder holds its seat, or another key its place.
pub fn is_retired(error: &anyhow::Error) -> bool {
    error.is::<AllRetired>()
        || matches!(
            of_folder(error),
            Some(bulkhead_folder::Error::Retired { .. } | bulkhead_folder::Error::KeyRetired)
        )
}

/// Whether a folder was refused because another release wrote it.
pub fn is_of_other_format(error: &anyhow::Error) -> bool {
    matches!(
        of_folder(error),
        Some(bulkhead_folder::Error::OtherFormat(_))
    )
}

fn of_folder(error: &anyhow::Error) -> Option<&bulkhead_folder::Error> {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(bulkhead_control::Error::Folder(error)), _)
        | (_, Some(bulkhead_worker::Error::Folder(error))) => Some(error),
        _ => error.downcast_ref(),
    }
}

/// Zero where the system does not say.
pub fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib = line.and_then(|line| line.trim().strip_suffix(" kB")?.parse::<u64>().ok());
    kib.unwrap_or(0) << 10
}

/// How a process is doing.
pub struct Reading {
    pub ready: bool,
    /// In the OpenMetrics text format, which Prometheus reads.
    pub metrics: String,
}

/// Runs a node until it fails or is asked to stop. Whatever it has promised is on its disk already,
/// so stopping takes no more than dropping it.
pub async fn run<E: Into<anyhow::Error>>(
    process: &Process,
    cold_store: Option<ColdStore>,
    node: impl Future<Output = Result<Infallible, E>>,
    read: impl Fn() -> Reading + Send + Sync + 'static,
) -> Result<()> {
    let (mut terminate, mut interrupt) = (
        signal(SignalKind::terminate())?,
        signal(SignalKind::interrupt())?,
    );
    let _lock = files::lock(&process.folder)?;
    tokio::select! {
        biased;
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        Err(error) = monitor(process, cold_store, Arc::new(read)) => return Err(error),
        Err(error) = node => return Err(error.into()),
    }
    tracing::info!("stopping, as asked");
    Ok(())
}

async fn monitor(
    process: &Process,
    cold_store: Option<ColdStore>,
    read: Arc<dyn Fn() -> Reading + Send + Sync>,
) -> Result<()> {
    let Some(address) = &process.monitor else {
        return Ok(());
    };
    let read_too = read.clone();
    let readiness = async move || match read_too().ready {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    };
    let folder = process.folder.clone();
    let page = async move || {
        let page = metrics::of_process(&folder, cold_store.as_ref()) + &read().metrics;
        ([(CONTENT_TYPE, metrics::CONTENT_TYPE)], page)
    };
    let routes = Router::new()
        .route("/health", get(async || "alive\n"))
        .route("/ready", get(readiness))
        .route("/metrics", get(page));
    let listener = tokio::net::TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot serve the monitor on {address}"))?;
    let port = HttpPort(PlainListener::new(listener, MONITOR_CONNECTIONS_MAX));
    Ok(axum::serve(port, routes).await?)
}
