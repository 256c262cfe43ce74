use super::*;
use std::{fs, path::Path};

impl Numbered for u64 {
    fn set_id(&mut self, id: u64) {
        *self = id;
    }
}

/// Starts, adds one item, and gives its id.
async fn add(folder: &Path, source: &str) -> u64 {
    let list = Batches::open(folder.into(), false).unwrap();
    list.add(source.into(), vec![0_u64]).await.unwrap();
    list.latest()
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for name in files::list_private_folder(from).unwrap() {
        fs::copy(from.join(&name), to.join(&name)).unwrap();
    }
}

#[tokio::test]
async fn no_restore_of_a_backup_gives_an_id_again_or_takes_one_that_it_has_lost() {
    let home = tempfile::tempdir().unwrap();
    let [folder, backup] = ["list", "backup"].map(|it| home.path().join(it));
    assert_eq!(add(&folder, "a").await, 1);
    copy(&folder, &backup);
    let original = platform::identity(&folder.join(stamp::FILE)).unwrap();
    let mut lost = vec![add(&folder, "b").await];
    assert_eq!(lost, [2]);
    while lost.len() < 3 {
        fs::remove_dir_all(&folder).unwrap();
        copy(&backup, &folder);
        // The times of files are coarse, and this test may be faster than one tick.
        if platform::identity(&folder.join(stamp::FILE)).unwrap() == original {
            fs::rename(folder.join(stamp::FILE), home.path().join("spent")).unwrap();
            continue;
        }
        let id = add(&folder, "c").await;
        assert_eq!(add(&folder, "d").await, id + 1);
        let list = Batches::open(folder.clone(), false).unwrap();
        assert!([0, 1, id, id + 1].iter().all(|it| list.has_given(*it)));
        assert!(!lost.iter().any(|it| list.has_given(*it)), "{lost:?} {id}");
        assert_eq!(list.after(1).await.unwrap().first, id);
        lost.push(id);
    }
}
