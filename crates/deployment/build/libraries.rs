//! The libraries that some of the workspace's crates are built with, as `Cargo.lock` pins them.

use anyhow::{Result, ensure};
use serde::Deserialize;
use std::collections::BTreeSet;

#[derive(Deserialize)]
struct Manifest {
    dependencies: toml::Table,
}

#[derive(Deserialize)]
struct Lock {
    package: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    version: String,
    /// The workspace's own crates have none.
    source: Option<String>,
    checksum: Option<String>,
    #[serde(default)]
    dependencies: Vec<String>,
}

impl Package {
    /// A dependency is a name, with a version only if the lock has several.
    fn is(&self, dependency: &str) -> bool {
        let mut words = dependency.split(' ');
        words.next() == Some(&self.name) && words.next().is_none_or(|it| it == self.version)
    }

    /// A library from git has no checksum, but its source names the commit.
    fn identity(&self) -> String {
        let content = self.checksum.as_deref().or(self.source.as_deref());
        format!("{} {} {}", self.name, self.version, content.unwrap_or(""))
    }
}

/// Every library that one of the manifests names, and all that those use in turn.
pub fn libraries(manifests: &[String], lock: &str) -> Result<BTreeSet<String>> {
    let lock: Lock = toml::from_str(lock)?;
    let mut wanted = Vec::new();
    for manifest in manifests {
        let manifest: Manifest = toml::from_str(manifest)?;
        let names = manifest.dependencies.into_iter().map(|(name, _)| name);
        wanted.extend(names.filter(|name| !name.starts_with("bulkhead-")));
    }
    let mut found = BTreeSet::new();
    while let Some(dependency) = wanted.pop() {
        let packages = Vec::from_iter(lock.package.iter().filter(|it| it.is(&dependency)));
        ensure!(!packages.is_empty(), "Cargo.lock lacks {dependency}");
        for package in packages {
            if found.insert(package.identity()) {
                wanted.extend_from_slice(&package.dependencies);
            }
        }
    }
    Ok(found)
}
