//! The cluster in `verify/formats/11`, carried over to today's format.

use anyhow::Result;
use bulkhead_host::{Runtime, Threads};
use bulkhead_migrate::eleven::{Plan, Site};
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::operator::Operator;
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

pub struct Cluster {
    folder: TempDir,
    pub runtime: Runtime,
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verify/formats/11")
}

pub fn refusal<T>(outcome: Result<T>) -> String {
    format!("{:#}", outcome.err().expect("it was not refused"))
}

impl Cluster {
    fn unpack(name: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.arg("-xf")
            .arg(fixtures().join(format!("{name}.tar.xz")));
        assert!(tar.current_dir(&folder).status().unwrap().success());
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
        Self { folder, runtime }
    }

    /// Operators 0 to 4 have carried their folders over, and none has started.
    pub fn converted() -> Self {
        let cluster = Self::unpack("running");
        let compiled = |hash| {
            Ok(fs::read(
                fixtures().join(format!("compiled/{hash}.compiled")),
            )?)
        };
        let reports = (0..5).map(|it| cluster.site(it).report().unwrap().0);
        let plan = Plan::of(&cluster.site(0), reports.collect(), compiled, |_, _| {}).unwrap();
        let consents = Vec::from_iter((0..5).map(|it| cluster.site(it).sign(&plan).unwrap()));
        (0..5).for_each(|it| cluster.site(it).finish(&plan, &consents).unwrap());
        cluster
    }

    pub fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join("site").join(within)
    }

    pub fn key(&self, owner: &str) -> SecretKey {
        let text = fs::read_to_string(self.path(owner).join("identity.key")).unwrap();
        SecretKey::from_seed(&hex::decode(text.trim()).unwrap().try_into().unwrap())
    }

    fn site(&self, operator: u8) -> Site<'_> {
        let owner = format!("operator-{operator}");
        let file = self.path(&owner).join("operator.toml");
        let config: Operator = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
        Site::open(&self.runtime, &config.read_from(&file), self.key(&owner)).unwrap()
    }
}
