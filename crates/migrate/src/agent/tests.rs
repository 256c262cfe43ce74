//! On copies of folders in `verify/formats`. The cluster's tests show what users then see.

use super::{import_folder, mark_of};
use anyhow::Result;
use bulkhead_agent::{
    model::{page::Page, state::Change},
    store::{Shelf, Store},
};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use serde_json::{Value, json};
use std::{fs, path::PathBuf, process::Command};
use tempfile::TempDir;

const FORMATS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../verify/formats");

struct Folder {
    _copy: TempDir,
    folder: PathBuf,
    key: SecretKey,
}

impl Folder {
    /// The carrier that has won a load under `lane`, and then accepted `lane-2`.
    fn of_mover() -> Self {
        Self::unpack("12/running", "mover")
    }

    fn unpack(archive: &str, folder: &str) -> Self {
        let copy = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["-xf", &format!("{FORMATS}/{archive}.tar.xz")])
            .current_dir(&copy);
        assert!(tar.status().unwrap().success());
        let folder = copy.path().join("site").join(folder);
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
    let mover = Folder::of_mover();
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
    let mover = Folder::of_mover();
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

#[test]
fn the_results_and_bids_of_an_agent_of_format_11_are_kept() {
    const MARKET: &str = "0bcef57705a6f352-d0-p512";
    let carrier = Folder::unpack("11/running", "bidders/lane/carrier-2");
    carrier.import().unwrap();
    assert_eq!(carrier.state()["market"]["name"], MARKET);
    let old = |name: String| {
        let file = carrier.folder.join(format!("archive-{MARKET}/{name}.json"));
        fs::read_to_string(file).unwrap().parse::<Value>().unwrap()
    };
    let kept = |shelf, page| {
        carrier.with_store(async |_, store| store.read::<Value>(MARKET, shelf, page).await.unwrap())
    };
    let assert_has = |new: &Value, old: &Value| {
        for (name, value) in old.as_object().unwrap() {
            assert_eq!(new[name], *value, "{name}");
        }
    };
    for round in 0..3 {
        let results = kept(Shelf::Results, Page::stage(round, 0));
        let old_results = old(format!("results-{round}-0"));
        assert_eq!(results["proof"], old_results["proof"]);
        assert_has(&results["auctions"][0], &old_results["auctions"][0]);
        assert_has(
            &kept(Shelf::Bids, Page::listing(round))[0],
            &old(format!("bids-{round}"))[0],
        );
    }
}

#[test]
fn a_folder_of_the_last_release_keeps_the_loads_and_awards_of_both_its_versions() {
    let shipper = Folder::unpack("12/versions", "shipper");
    shipper.import().unwrap();
    let loads = &shipper.state()["market"]["loads"];
    assert_eq!(loads["latest"]["101"]["state"], "awarded");
    let [left, own] = ["102", "501"].map(|it| &loads["drafts"][it]);
    assert_eq!(left["load"]["cancel_requested"], true);
    assert_eq!(own["load"]["span"]["first_round"], 50);
    assert_eq!(own["inputs"]["terms"]["reserve"], 900);
}
