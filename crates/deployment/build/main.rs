//! Hashes the code that picks a mask, or the value that it covers, for each version of the circuits.
//!
//! Whatever comes before that code, such as which sheets are agreed, decides results too. So it is
//! the protocol's, and changes only with the protocol version.

mod tokens;

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use std::{env, fs, path::Path};
use tokens::{Version, tokens};

/// These modules are hashed, with all that they declare. Paths are from `crates`.
const MODULES: &[&str] = &[
    "circuit/src/lib",
    "deployment/src/tuning",
    "engine/src/lib",
    "language/src/interface",
    "language/src/ir",
    "language/src/scalar",
    "mpc-core/src/lib",
    "mpc-net/src/lib",
    "protocol/src/input_schema",
    "protocol/src/shards",
    "protocol/src/shuffle",
    "protocol/src/standing",
    "protocol/src/stock",
    "worker/src/shard/clearing",
];

/// But for these. They decide when things are made, sent or kept, and never which or in what order
/// they are used. A new module is hashed until somebody lists it here.
const EXEMPT: &[&str] = &[
    "engine/src/forecast",
    "engine/src/rehearsal",
    "language/src/ir/print",
    "mpc-net/src/exchange",
    "mpc-net/src/retry_timer",
    "mpc-net/src/sent",
    "mpc-net/src/supply",
    "worker/src/shard/clearing/attempts",
    "worker/src/shard/clearing/carry_transfer",
    "worker/src/shard/clearing/failure",
    "worker/src/shard/clearing/pool",
];

fn main() -> Result<()> {
    let crates = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("..");
    for (version, name) in [(Version::Newest, "newest"), (Version::Previous, "previous")] {
        let mut hasher = Sha256::new();
        for module in MODULES {
            hash_module(&mut hasher, &crates, module, version)?;
        }
        fs::write(
            Path::new(&env::var("OUT_DIR")?).join(name),
            hasher.finalize(),
        )?;
    }
    Ok(())
}

fn hash_module(hasher: &mut Sha256, crates: &Path, module: &str, version: Version) -> Result<()> {
    let mut file = crates.join(format!("{module}.rs"));
    if !file.exists() {
        file = crates.join(format!("{module}/mod.rs"));
    }
    println!("cargo::rerun-if-changed={}", file.display());
    let read = || tokens(&fs::read_to_string(&file)?, version);
    let tokens = read().with_context(|| format!("cannot hash {}", file.display()))?;
    hasher.update((tokens.len() as u64).to_le_bytes());
    for token in &tokens {
        hasher.update((token.len() as u64).to_le_bytes());
        hasher.update(token);
    }
    let folder = module.strip_suffix("/lib").unwrap_or(module);
    for declaration in tokens.windows(3) {
        if declaration[0] == "mod" && declaration[2] == ";" {
            let inner = format!("{folder}/{}", declaration[1]);
            if !EXEMPT.contains(&inner.as_str()) {
                hash_module(hasher, crates, &inner, version)?;
            }
        }
    }
    Ok(())
}
