//! Which edits keep the hash of a version of the circuits.

#[path = "../build/libraries.rs"]
mod libraries;
#[path = "../build/sources.rs"]
mod sources;
#[path = "../build/tokens.rs"]
mod tokens;

use tokens::{Version, tokens};

const RELEASED: &str = "fn price(a: u64) -> u64 { let b = a + 1; cost(a && b, 2) }";

fn is_released(source: &str, version: Version) -> bool {
    tokens(source, version).unwrap() == tokens(RELEASED, Version::Newest).unwrap()
}

#[test]
fn comments_layout_and_tests_change_nothing() {
    let source = "//! A module.
        /// A price.
        fn price(a: u64) -> u64 {
            let b = a+1; // Why.
            cost(
                a && b,
                2,
            )
        }
        #[cfg(test)]
        mod tests { fn more() {} }";
    assert!(is_released(source, Version::Newest));
}

#[test]
fn any_other_edit_changes_both_versions() {
    for (old, new) in [
        ("2", "3"),
        ("a && b", "b && a"),
        ("a && b", "a & &b"),
        ("fn", "#[cfg(not(test))] mod more {} fn"),
        ("fn", "#[cfg(test)] mod tests; const MORE: u8 = 1; fn"),
        ("a + 1", "changed!(version, a + 2, 1 + a)"),
    ] {
        let source = RELEASED.replace(old, new);
        assert!(!is_released(&source, Version::Newest), "{source}");
        assert!(!is_released(&source, Version::Previous), "{source}");
    }
}

#[test]
fn a_marked_edit_keeps_the_previous_version_and_its_marks_can_go_later() {
    let marked = RELEASED.replace(
        "a + 1",
        "bulkhead_circuit::changed!(self.version, better(a, 1), a + 1)",
    ) + "crate::added! { mod better; }";
    assert!(is_released(&marked, Version::Previous));
    let unmarked = RELEASED.replace("a + 1", "better(a, 1)") + "mod better;";
    assert_eq!(
        tokens(&marked, Version::Newest).unwrap(),
        tokens(&unmarked, Version::Previous).unwrap()
    );
}

#[test]
fn a_marked_operand_is_refused_since_it_would_mean_something_else_unmarked() {
    for operand in [
        "2 * changed!(v, 0, a + 1)",
        "changed!(v, 0, a + 1).pow(2)",
        "a == changed!(v, a, a || a)",
    ] {
        assert!(tokens(&RELEASED.replace("a + 1", operand), Version::Previous).is_err());
    }
}

/// Of the real sources, with one edit in one file.
fn hash_with(edited: &str, old: &str, new: &str) -> [u8; 32] {
    hash_by("rustc 1.95.0 (59807616e 2026-04-14)", edited, old, new)
}

fn hash_by(rustc: &str, edited: &str, old: &str, new: &str) -> [u8; 32] {
    let read = |file: &std::path::Path| {
        let source = std::fs::read_to_string(file)?;
        Ok(if file.ends_with(edited) {
            assert!(source.contains(old), "{edited} lacks {old}");
            source.replace(old, new)
        } else {
            source
        })
    };
    let sources = sources::Sources {
        crates: &std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join(".."),
        read: &read,
        rustc,
        version: Version::Newest,
    };
    sources.hash().unwrap()
}

#[test]
fn an_edit_to_how_the_clearing_reads_the_ledger_changes_the_hash() {
    let stock = hash_with("nothing.rs", "", "");
    for (file, old, new) in [
        (
            "ledger/quotas.rs",
            "count > quota.bids",
            "count >= quota.bids",
        ),
        (
            "ledger/party_keys.rs",
            "until_round <= round",
            "until_round < round",
        ),
        ("ledger/deployment.rs", "confirmed.serial == serial", "true"),
        (
            "resting.rs",
            "RESTING_VERSION: u64 = 0",
            "RESTING_VERSION: u64 = 1",
        ),
        ("src/bars.rs", "&& self.suspended", "|| self.suspended"),
        ("src/network.rs", "&party).is_ok()", "&party).is_err()"),
        ("src/suspension.rs", "round < until", "round <= until"),
        (
            "ledger/networks.rs",
            "self.start_of(round))",
            "self.first_open())",
        ),
        ("ledger/suspensions.rs", "it.covers(window)", "true"),
        ("ledger/history.rs", "Bound::Excluded", "Bound::Included"),
        ("ledger/resumptions.rs", "branches.rfind", "branches.find"),
        (
            "src/later_key.rs",
            "|_| Version::Newest",
            "|_| Version::Previous",
        ),
        (
            "shard/local.rs",
            "auctions_of(self.index)",
            "auctions_of(0)",
        ),
    ] {
        assert_ne!(hash_with(file, old, new), stock, "{new}");
    }
    assert_eq!(
        hash_with("ledger/quotas.rs", "is admitted already", "is here"),
        stock
    );
}

#[test]
fn another_rust_changes_the_hash() {
    let by = |rustc| hash_by(rustc, "nothing.rs", "", "");
    assert_ne!(by("rustc 1.96.0"), hash_with("nothing.rs", "", ""));
    assert_ne!(by("rustc 1.96.0"), by("rustc 1.96.1"));
}

#[test]
fn so_does_another_version_of_a_library_if_the_hashed_code_can_reach_it() {
    let stock = hash_with("nothing.rs", "", "");
    let with_another = |library: &str| {
        let entry = format!("name = \"{library}\"\nversion = \"");
        hash_with("Cargo.lock", &entry, &format!("{entry}9"))
    };
    // The last is only a library's library.
    for library in ["rustc-hash", "aes", "rpds", "postcard", "futures-util"] {
        assert_ne!(with_another(library), stock, "{library}");
    }
    assert_eq!(with_another("mail-parser"), stock);
}

/// Without them, results would wait in mid-upgrade. Each release puts its format and its first hash here.
#[test]
fn this_release_runs_the_circuits_of_the_last() {
    let (last_format, last_circuits) = (13, "e42820c9b104b242");
    // A migration stops all nodes, and moves every round to the new circuits.
    let is_migrated = bulkhead_protocol::genesis::FORMAT > last_format;
    let title = bulkhead_deployment::release();
    assert!(is_migrated || title.contains(last_circuits), "{title}");
}

/// The next rustc may put equal items in another order, and must give the same results.
#[test]
fn no_circuit_depends_on_an_order_that_the_standard_library_leaves_open() {
    let crates = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let mut paths = vec![crates.join("circuit/src"), crates.join("engine/src")];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let source = std::fs::read_to_string(&path).unwrap();
        for token in tokens(&source, Version::Newest).unwrap() {
            let is_open = ["sort_unstable_by", "select_nth", "BinaryHeap"]
                .iter()
                .any(|it| token.starts_with(it));
            assert!(!is_open, "{} uses {token}", path.display());
        }
    }
}

/// The hash goes by `Cargo.lock`, so it is true only of a build that has just those versions.
#[test]
fn a_build_that_ignores_the_lock_takes_the_hashed_libraries_all_the_same() {
    const HEADING: &str = "[target.'cfg(any())'.dependencies]\n";
    let crates = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let sources = sources::Sources {
        crates: &crates,
        read: &|file| std::fs::read_to_string(file),
        rustc: "",
        version: Version::Newest,
    };
    let mut pins = String::new();
    for library in sources.libraries().unwrap() {
        // What follows a plus is no part of a requirement.
        let mut words = library.split([' ', '+']);
        let name = words.next().unwrap();
        let version = words.next().unwrap();
        let key = format!("{name}-{}", version.replace('.', "-"));
        pins += &format!(
            "{key} = {{ package = \"{name}\", version = \"={version}\", default-features = false }}\n"
        );
    }
    let file = crates.join("pins/Cargo.toml");
    let manifest = std::fs::read_to_string(&file).unwrap();
    let (head, pinned) = manifest.split_once(HEADING).unwrap();
    if std::env::var_os("PIN_GOLDEN").is_some() {
        return std::fs::write(file, format!("{head}{HEADING}{pins}")).unwrap();
    }
    assert!(
        pinned == pins,
        "the pins are not those of Cargo.lock: run `make golden`"
    );
}
