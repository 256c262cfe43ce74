//! Tests that this crate's modules form layers. Rust's visibility lets any of them use a sibling.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

/// A module's path from the crate's root.
type Module = Vec<String>;
/// Each user, with a module that it names.
type Uses = BTreeSet<(Module, Module)>;

/// Each module's code, without comments and tests.
fn read_folder(folder: &Path, parent: &Module, sources: &mut BTreeMap<Module, String>) {
    for entry in folder.read_dir().unwrap() {
        let path = entry.unwrap().path();
        let mut module = parent.clone();
        match path.file_stem().unwrap().to_str().unwrap() {
            "tests" | "golden" | "layers" => continue,
            "lib" | "mod" => {}
            name => module.push(name.into()),
        }
        if path.is_dir() {
            read_folder(&path, &module, sources);
            continue;
        }
        let source = std::fs::read_to_string(path).unwrap();
        let lines = source.lines().take_while(|line| *line != "mod tests {");
        let code = lines.filter_map(|line| line.split("//").next());
        sources.insert(module, code.map(|line| format!("{line}\n")).collect());
    }
}

/// Every path in the code, with the braces of imports multiplied out.
fn paths_in(code: &str) -> Vec<String> {
    let ends_path = |it: char| !it.is_alphanumeric() && it != '_' && it != ':';
    let mut paths = Vec::new();
    let mut prefixes = Vec::<String>::new();
    for word in code.split_inclusive(ends_path) {
        let prefix = prefixes.last().map_or("", String::as_str);
        let path = format!("{prefix}{}", word.trim_end_matches(ends_path));
        if word.ends_with("::{") {
            prefixes.push(path);
        } else if path.contains("::") && !path.ends_with("::") {
            paths.push(path);
        }
        if word.ends_with('}') {
            prefixes.pop();
        }
    }
    paths
}

fn uses() -> Uses {
    let mut sources = BTreeMap::new();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    read_folder(&root, &Module::new(), &mut sources);
    let mut uses = Uses::new();
    for (user, code) in &sources {
        for path in paths_in(code) {
            let mut used = user.clone();
            for name in path.split("::") {
                let child = [&used[..], &[name.into()]].concat();
                match name {
                    "crate" => used.clear(),
                    "super" => drop(used.pop()),
                    _ if sources.contains_key(&child) => used = child,
                    _ => break,
                }
            }
            uses.insert((user.clone(), used));
        }
    }
    uses
}

/// A use that leaves or enters a folder counts as one by or of that whole folder.
fn among_siblings((mut user, mut used): (Module, Module)) -> Option<(Module, Module)> {
    let shared = user.iter().zip(&used).take_while(|(a, b)| a == b).count();
    user.truncate(shared + 1);
    used.truncate(shared + 1);

    (user != used).then_some((user, used))
}

fn describe(uses: &Uses) -> String {
    let line = |(user, used): &(Module, Module)| {
        format!("\n[{}] uses [{}]", user.join("::"), used.join("::"))
    };
    uses.iter().map(line).collect()
}

#[test]
fn no_modules_use_each_other_in_a_circle() {
    let mut left = Uses::from_iter(uses().into_iter().filter_map(among_siblings));
    assert!(left.len() > 100, "the imports have not been found");
    loop {
        let (users, used): (BTreeSet<_>, BTreeSet<_>) = left.iter().cloned().unzip();
        let before = left.len();
        left.retain(|(from, to)| used.contains(from) && users.contains(to));
        if left.len() == before {
            break;
        }
    }
    assert!(left.is_empty(), "a circle:{}", describe(&left));
}

#[test]
fn intake_and_clearing_do_not_know_each_other() {
    let is_role = |it: &Module| ["shard::intake", "shard::clearing"].contains(&&*it.join("::"));
    let mut crossing = Uses::from_iter(uses().into_iter().filter_map(among_siblings));
    crossing.retain(|(user, used)| is_role(user) && is_role(used));
    assert!(crossing.is_empty(), "{}", describe(&crossing));
}
