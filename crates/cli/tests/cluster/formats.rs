//! The folders of format 11 are refused, and left as they are.
#![cfg(target_os = "linux")]

mod protocol_13;
mod twelve;
mod versions;

use crate::{
    Expect, Running, Turn, bulkhead, files_in,
    processes::{nodes_in, until},
};
use bulkhead_protocol::genesis::FORMAT;
use std::{
    cell::RefCell,
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

pub fn format_11() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verify/formats/11")
}

/// A stopped cluster, in the folder `site`.
pub fn unpack_format_11(archive: &str) -> TempDir {
    let dir = TempDir::new().unwrap();
    Command::new("tar")
        .arg("-xf")
        .arg(format_11().join(format!("{archive}.tar.xz")))
        .current_dir(&dir)
        .succeeds();
    dir
}

pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |file: PathBuf| (file.clone(), fs::read(file).unwrap());
    let files = files_in(folder).into_iter();
    files.filter(|file| file.is_file()).map(read).collect()
}

fn assert_names_both_formats(error: &str) {
    let ours = format!("This release reads format {FORMAT}");
    assert!(
        error.contains("another format (11)")
            && error.contains(&ours)
            && error.contains("bulkhead refound"),
        "{error}"
    );
}

#[test]
fn nodes_refuse_format_11_by_name_and_change_no_byte() {
    let dir = unpack_format_11("running");
    let before = contents(dir.path());
    for operator in 0..7 {
        let config = dir
            .path()
            .join(format!("site/operator-{operator}/operator.toml"));
        for command in [
            "control",
            "worker",
            "folder --replaces 1",
            "folder --replaces 1 --index 0",
        ] {
            let error = bulkhead(&format!("{command} --config {{}}"), &[&config]).fails();
            assert_names_both_formats(&error);
        }
    }
    assert!(contents(dir.path()) == before);
}

#[test]
fn up_ends_on_format_11_with_the_nodes_reason() {
    let (_turn, dir) = (Turn::take(), unpack_format_11("running"));
    let (site, said) = (dir.path().join("site"), dir.path().join("said"));
    let before = contents(&site);
    let mut up = bulkhead("up {}", &[&site]);
    up.stderr(fs::File::create(&said).unwrap());
    let up = RefCell::new(Running(up.spawn().unwrap()));
    let status = || up.borrow_mut().0.try_wait().unwrap();
    until(|| status().is_some());

    assert_eq!(status().unwrap().code(), Some(1));
    let said = fs::read_to_string(said).unwrap();
    let (_, reason) = said.split_once("error: the cluster cannot start").unwrap();
    assert_names_both_formats(reason);
    assert_eq!(nodes_in(&site), []);
    let mut after = contents(&site);
    after.retain(|file, _| file.extension().is_none_or(|ending| ending != "log"));
    assert!(after == before);
}
