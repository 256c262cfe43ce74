//! On copies of a folder in `verify/formats/12`. The cluster's tests show what users then see.

use super::{import_folder, mark_of};
use anyhow::Result;
use bulkhead_agent::{model::state::Change, store::Store};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use serde_json::{Value, json};
use std::{fs, path::PathBuf, process::Command};
use tempfile::TempDir;

const ARCHIVE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../verify/formats/12/running.tar.xz"
);

/// The carrier that has won a load under `lane`, and then accepted `lane-2`.
struct Mover {
    _copy: TempDir,
    folder: PathBuf,
    key: SecretKey,
}

impl Mover {
    fn unpack() -> Self {
        let copy = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["-xf", ARCHIVE]).current_dir(&copy);
        assert!(tar.status().unwrap().success());
        let folder = copy.path().join("site/mover");
        let seed = hex::decode(
            fs::read_to_string(folder.join("identity.key"))
                .unwrap()
                .trim(),
        );
        let key = SecretKey::from_seed(&seed.unwrap().try_into().unwrap());
        Self {
            _copy: copy,
            folder,
            key,
        }
    }

    fn import(&self) -> Result<()> {
        import_folder(&self.folder, self.key.public(), "lane")
    }

    fn with_store<T>(&self, work: impl AsyncFnOnce(&Host, &Store) -> T) -> T {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
        let host = runtime.host(&self.folder);
        runtime.block_on(async {
            let store = Store::open(&host, self.key.public()).await.unwrap();
            work(&host, &store).await
        })
    }

    fn state(&self) -> Value {
        self.with_store(async |_, store| json!(*store.state()))
    }
}

#[test]
fn an_import_that_was_cut_short_is_repeated_and_one_that_has_ended_undoes_nothing() {
    let mover = Mover::unpack();
    mover.import().unwrap();
    let first = mover.state();
    assert_eq!(
        first["moves"],
        json!({"85a7faaff73c1755-d0-p256": "lane-2"})
    );
    assert_eq!(first["market"]["name"], "85a7faaff73c1755-d2-p256");

    let mark = mark_of(mover.key.public());
    mover.with_store(async |host, _| host.destroy_journal(&mark).await.unwrap());
    mover.import().unwrap();
    assert_eq!(mover.state(), first);

    let preferences = json!({"searches": ["Reno"]});
    let change = Change::Preferences(preferences.as_object().unwrap().clone());
    mover.with_store(async |_, store| store.make(change).await.unwrap());
    mover.import().unwrap();
    assert_eq!(mover.state()["preferences"], preferences);
}

#[test]
fn a_file_that_is_edited_is_named_and_nothing_is_imported_until_it_is_mended() {
    let mover = Mover::unpack();
    let file = mover
        .folder
        .join("archive-85a7faaff73c1755-d0-p256/successor.json");
    let whole = fs::read_to_string(&file).unwrap();
    fs::write(&file, whole.replace("lane-2", "lane-3")).unwrap();
    let refusal = format!("{:#}", mover.import().unwrap_err());
    assert!(refusal.contains("successor.json is damaged"), "{refusal}");
    assert_eq!(mover.state()["moves"], json!({}));

    fs::write(&file, whole).unwrap();
    mover.import().unwrap();
    assert_ne!(mover.state()["moves"], json!({}));
}
