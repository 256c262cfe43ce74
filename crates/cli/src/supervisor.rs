//! A node's tie to the `bulkhead run`, `demo` or `up` that started it. A node started any other way
//! has none.
//!
//! The supervisor holds the node's standard input open, and the node ends when it closes. Each line
//! on it asks how many bytes the node has sent, which the node answers on standard output.

use anyhow::Result;
use bulkhead_devnet::local::LocalCluster;
use bulkhead_host::Host;
use std::{
    convert::Infallible,
    io::{self, Write},
    time::Duration,
};

/// Set by a supervisor in its nodes' environment.
const SUPERVISED: &str = "BULKHEAD_SUPERVISED";

/// The supervisor's side: starts again any node that ends.
pub async fn keep_running(host: &Host, local: &LocalCluster) -> Result<Infallible> {
    loop {
        host.sleep(Duration::from_secs(1)).await;
        for (node, obituary) in local.check() {
            eprintln!("{obituary}\nStarting it again.");
            local.start(node)?;
        }
    }
}

/// The node's side.
pub fn attend(host: &Host) {
    if std::env::var_os(SUPERVISED).is_none() {
        return;
    }
    // A node that is paused reads nothing, so it takes the kernel to end it.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL)).ok();

    let host = host.clone();
    std::thread::spawn(move || {
        for _ in io::stdin().lines().map_while(Result::ok) {
            writeln!(io::stdout(), "{}", host.sent_bytes()).ok();
        }
        std::process::exit(0);
    });
}
