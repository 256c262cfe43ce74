//! A core file would keep seeds, shares, keys or bids on a disk, where nothing erases them.

use rustix::process::{Resource, Rlimit, setrlimit};

/// For this process, and all that it starts.
pub fn forbid() {
    let none = Rlimit {
        current: Some(0),
        maximum: Some(0),
    };
    if let Err(error) = setrlimit(Resource::Core, none) {
        tracing::warn!(%error, "cannot turn core files off");
    }
}
