//! Hashes the code that picks a mask, or the value that it covers, for each version of the circuits.

mod sources;
mod tokens;

use anyhow::Result;
use sources::Sources;
use std::{env, fs, path::Path};
use tokens::Version;

fn main() -> Result<()> {
    let crates = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("..");
    let read = |file: &Path| {
        println!("cargo::rerun-if-changed={}", file.display());
        fs::read_to_string(file)
    };
    for (version, name) in [(Version::Newest, "newest"), (Version::Previous, "previous")] {
        let sources = Sources {
            crates: &crates,
            read: &read,
            version,
        };
        fs::write(Path::new(&env::var("OUT_DIR")?).join(name), sources.hash()?)?;
    }
    Ok(())
}
