use std::{fs, path::Path};

/// Every program under `examples/`, by its path there without the ending.
pub fn all() -> Vec<(String, String)> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
    let (mut found, mut folders) = (Vec::new(), vec![root.clone()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder)
            .expect("the examples are there")
            .flatten()
            .map(|entry| entry.path())
        {
            if path.is_dir() {
                folders.push(path);
            } else if path.extension().is_some_and(|ending| ending == "bh") {
                let name = path
                    .strip_prefix(&root)
                    .unwrap_or(&path)
                    .with_extension("")
                    .display()
                    .to_string();
                found.push((name, fs::read_to_string(path).expect("an example is text")));
            }
        }
    }
    found.sort();
    found
}
