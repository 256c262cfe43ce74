//! Switches and counts for measuring which traffic keeps busy operators busy.

use std::sync::{
    LazyLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

static SWITCHES: LazyLock<String> = LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default());
static COUNTS: [AtomicU64; 80] = [const { AtomicU64::new(0) }; 80];
static PRINTER: LazyLock<()> = LazyLock::new(|| {
    std::thread::spawn(|| {
        while is_on('t') {
            std::thread::sleep(std::time::Duration::from_secs(1));
            let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let line = format!("COUNTS {now} {} {COUNTS:?}\n", std::process::id());
            eprint!("{line}");
        }
    });
});

pub fn is_on(switch: char) -> bool {
    SWITCHES.contains(switch)
}

/// Kinds: first questions, all questions, sheets sent again, dials, roll calls.
pub fn count(kind: usize, more: usize) {
    LazyLock::force(&PRINTER);
    COUNTS[kind].fetch_add(more as u64, Relaxed);
}
thread_local! { pub static OVERLOADED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) }; }
