//! Works out `CIRCUITS_HASH`, which names all that could pick a mask or the value that it covers.
//!
//! Nobody lists those things, since any list would come to miss one: a price in the engine counts,
//! and so do the way that a worker fills its batches and the order in which `sort_unstable` leaves
//! equal items. The hash covers the worker, every crate of ours that it depends on, the locked
//! versions of all others, and the compiler's version. It leaves out the target and the profile, so
//! operators may build for different machines.

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

fn main() -> Result<()> {
    let root = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("../..");
    let workspace = read_manifest(&root)?;
    let mut folders = BTreeSet::new();
    add_crate(&root, &workspace, "bulkhead-worker", &mut folders)?;

    let mut sources = vec!["Cargo.toml".to_owned(), "Cargo.lock".to_owned()];
    for folder in folders {
        for name in ["Cargo.toml", "build.rs", "src"] {
            let source = format!("{folder}/{name}");
            if root.join(&source).exists() {
                sources.push(source);
            }
        }
    }

    let mut hasher = Sha256::new();
    let version = Command::new(env::var("RUSTC")?).arg("--version").output()?;
    anyhow::ensure!(version.status.success(), "rustc does not say its version");
    hash_item(&mut hasher, "rustc", &version.stdout);
    for source in sources {
        println!("cargo::rerun-if-changed={}", root.join(&source).display());
        hash_tree(&mut hasher, &root, &source)?;
    }
    fs::write(
        PathBuf::from(env::var("OUT_DIR")?).join("circuits_hash"),
        hasher.finalize(),
    )?;
    Ok(())
}

fn read_manifest(folder: &Path) -> Result<toml::Table> {
    Ok(fs::read_to_string(folder.join("Cargo.toml"))?.parse()?)
}

/// Adds the folders of a crate and of those that it depends on, as far as they lie in this
/// workspace.
fn add_crate(
    root: &Path,
    workspace: &toml::Table,
    name: &str,
    folders: &mut BTreeSet<String>,
) -> Result<()> {
    let declared = workspace["workspace"]["dependencies"].get(name);
    let Some(folder) = declared.and_then(|declared| declared.get("path")?.as_str()) else {
        return Ok(());
    };
    if !folders.insert(folder.to_owned()) {
        return Ok(());
    }
    let manifest = read_manifest(&root.join(folder))?;
    let mut lists = vec![manifest.get("dependencies")];
    if let Some(targets) = manifest.get("target").and_then(toml::Value::as_table) {
        lists.extend(targets.values().map(|target| target.get("dependencies")));
    }
    for list in lists.into_iter().flatten() {
        for (dependency, declared) in list.as_table().context("dependencies are a table")? {
            anyhow::ensure!(
                declared.get("path").is_none(),
                "declare {dependency} in the workspace's manifest"
            );
            add_crate(root, workspace, dependency, folders)?;
        }
    }
    Ok(())
}

/// Hashes a file, or all the files under a folder. `source` is relative to `root`.
fn hash_tree(hasher: &mut Sha256, root: &Path, source: &str) -> Result<()> {
    let path = root.join(source);
    if !path.is_dir() {
        hash_item(hasher, source, &fs::read(path)?);
        return Ok(());
    }
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(path)? {
        names.insert(entry?.file_name().to_string_lossy().into_owned());
    }
    for name in names {
        // Editors and file managers leave hidden files about.
        if !name.starts_with('.') {
            hash_tree(hasher, root, &format!("{source}/{name}"))?;
        }
    }
    Ok(())
}

fn hash_item(hasher: &mut Sha256, name: &str, content: &[u8]) {
    for part in [name.as_bytes(), content] {
        hasher.update((part.len() as u64).to_le_bytes());
        hasher.update(part);
    }
}
