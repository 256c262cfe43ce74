//! Hashes the code that picks a mask, or the value that it covers, for each version of the circuits.

mod libraries;
mod sources;
mod tokens;

use anyhow::{Result, ensure};
use sources::Sources;
use std::{env, fs, path::Path, process::Command};
use tokens::Version;

fn main() -> Result<()> {
    let crates = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("..");
    let read = |file: &Path| {
        println!("cargo::rerun-if-changed={}", file.display());
        fs::read_to_string(file)
    };
    let rustc = Command::new(env::var("RUSTC")?).arg("--version").output()?;
    ensure!(rustc.status.success(), "rustc does not tell its version");
    let rustc = String::from_utf8(rustc.stdout)?;
    for (version, name) in [(Version::Newest, "newest"), (Version::Previous, "previous")] {
        let sources = Sources {
            crates: &crates,
            read: &read,
            rustc: rustc.trim(),
            version,
        };
        fs::write(Path::new(&env::var("OUT_DIR")?).join(name), sources.hash()?)?;
    }
    Ok(())
}
