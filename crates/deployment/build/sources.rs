//! Which code picks a mask, or the value that it covers, and the hash of that code and of what builds it.
//!
//! Whatever comes before it, such as which sheets are agreed, decides results too. So that is
//! the protocol's, and changes only with the protocol version.

use super::{
    libraries::libraries,
    tokens::{Version, item, tokens},
};
use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use std::{collections::BTreeSet, io, path::Path};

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
    "protocol/src/bars",
    "protocol/src/input_schema",
    "protocol/src/later_key",
    "protocol/src/ledger/history",
    "protocol/src/load/carried",
    "protocol/src/load/round",
    "protocol/src/parameters",
    "protocol/src/resting",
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
    "worker/src/shard/clearing/carry_transfer",
    "worker/src/shard/clearing/demand",
    "worker/src/shard/clearing/pool",
];

/// The functions and constants through which those modules read the ledger, by their modules.
const ITEMS: &[(&str, &[&str])] = &[
    (
        "protocol/src/ledger/deployment",
        &["admission", "auctions", "epoch_of", "stock_cursor"],
    ),
    ("protocol/src/ledger/deployment/circuits", &["circuits_of"]),
    (
        "protocol/src/ledger/deployment/versions",
        &[
            "former_version",
            "inherits_state",
            "program_of",
            "state_kept_after",
        ],
    ),
    (
        "protocol/src/ledger/members",
        &["get", "get_if_rekeyed", "quota_in"],
    ),
    (
        "protocol/src/ledger/party_keys",
        &[
            "pad_owners",
            "reading",
            "reading_key",
            "signing",
            "signing_key",
        ],
    ),
    (
        "protocol/src/ledger/party_seals",
        &["is_quorum", "party_seals", "strikes"],
    ),
    (
        "protocol/src/ledger/pool",
        &["CEILING", "ceiling", "ceiling_of"],
    ),
    (
        "protocol/src/ledger/loads",
        &["carried_terms", "has_loads_for", "loads_of"],
    ),
    (
        "protocol/src/ledger/quotas",
        &["overdrawn", "quota", "strict_quota"],
    ),
    ("protocol/src/ledger/resharding", &["routing", "sharding"]),
    (
        "protocol/src/ledger/networks",
        &["bars", "invited_to", "private_runs", "start_of"],
    ),
    (
        "protocol/src/ledger/resumptions",
        &["branch", "branch_of", "has"],
    ),
    ("protocol/src/ledger/suspensions", &["suspended_in"]),
    ("protocol/src/network", &["has"]),
    ("protocol/src/rules", &["begins_at", "index_of", "of"]),
    ("protocol/src/suspension", &["covers"]),
    ("protocol/src/limits", &["QUOTAS_MAX"]),
    ("worker/src/shard/local", &["listing", "shard", "sharding"]),
    ("protocol/src/view", &["seeds_of"]),
];

pub struct Sources<'a> {
    pub crates: &'a Path,
    pub read: &'a dyn Fn(&Path) -> io::Result<String>,
    /// What `rustc --version` prints.
    pub rustc: &'a str,
    pub version: Version,
}

impl Sources<'_> {
    pub fn hash(&self) -> Result<[u8; 32]> {
        let mut hasher = Sha256::new();
        for module in MODULES {
            self.hash_module(&mut hasher, module)?;
        }
        hasher.update(self.hash_of_items()?);
        hasher.update(self.hash_of_tools()?);
        Ok(hasher.finalize().into())
    }

    fn tokens_of(&self, module: &str) -> Result<Vec<String>> {
        let mut file = self.crates.join(format!("{module}.rs"));
        if !file.exists() {
            file = self.crates.join(format!("{module}/mod.rs"));
        }
        let read = || tokens(&(self.read)(&file)?, self.version);
        read().with_context(|| format!("cannot hash {}", file.display()))
    }

    fn hash_module(&self, hasher: &mut Sha256, module: &str) -> Result<()> {
        let tokens = self.tokens_of(module)?;
        add(hasher, &tokens);
        let folder = module.strip_suffix("/lib").unwrap_or(module);
        for declaration in tokens.windows(3) {
            if declaration[0] == "mod" && declaration[2] == ";" {
                let inner = format!("{folder}/{}", declaration[1]);
                if !EXEMPT.contains(&inner.as_str()) {
                    self.hash_module(hasher, &inner)?;
                }
            }
        }
        Ok(())
    }

    fn hash_of_items(&self) -> Result<String> {
        let mut hasher = Sha256::new();
        for (module, names) in ITEMS {
            let tokens = self.tokens_of(module)?;
            for name in *names {
                let item =
                    item(&tokens, name).with_context(|| format!("`{name}` has left {module}"))?;
                add(&mut hasher, &item);
            }
        }
        Ok(in_hex(hasher))
    }

    /// The name, version and checksum of each library that the hashed code can reach.
    pub fn libraries(&self) -> Result<BTreeSet<String>> {
        let names = MODULES.iter().filter_map(|it| it.split('/').next());
        // The hashed code encodes, hashes and draws through `primitives`.
        let names = BTreeSet::from_iter(names.chain(["primitives"]));
        let mut manifests = Vec::new();
        for name in names {
            manifests.push((self.read)(&self.crates.join(name).join("Cargo.toml"))?);
        }
        let lock = (self.read)(&self.crates.join("../Cargo.lock"))?;
        libraries(&manifests, &lock)
    }

    /// The same tokens may compute otherwise with another Rust or library, wherever those leave behaviour open.
    fn hash_of_tools(&self) -> Result<String> {
        let mut tools = vec![self.rustc.to_owned()];
        tools.extend(self.libraries()?);
        let mut hasher = Sha256::new();
        add(&mut hasher, &tools);
        Ok(in_hex(hasher))
    }
}

fn in_hex(hasher: Sha256) -> String {
    let hash = hasher.finalize();
    hash.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn add(hasher: &mut Sha256, tokens: &[String]) {
    hasher.update((tokens.len() as u64).to_le_bytes());
    for token in tokens {
        hasher.update((token.len() as u64).to_le_bytes());
        hasher.update(token);
    }
}
