use crate::{files, testing};
use anyhow::{Context, Result, ensure};
use std::{fs, path::PathBuf};

const RULE: &str = include_str!("new/rule.bh");
const TESTS: &str = include_str!("new/rule.test.toml");
/// Stands for the rule's name in both.
const PLACEHOLDER: &str = "new_rule";

/// Start a rule: make a folder with a small auction and its tests
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder, which must not exist. Its name is the rule's, such as spot_market
    #[arg(value_name = "NAME")]
    folder: PathBuf,
}

pub fn run(Arguments { folder }: Arguments) -> Result<()> {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    let rule = RULE.replace(PLACEHOLDER, &name);
    // The language decides what a name is, keywords included.
    let is_name = bulkhead_language::lower(&rule).is_ok_and(|rule| rule.interface.name == name);
    ensure!(
        is_name,
        "`{name}` cannot name a rule: use letters, digits and `_`, begin with a letter, and avoid \
         the language's keywords"
    );

    // This fails if the folder exists, so nobody's work is overwritten.
    fs::create_dir(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let rule_path = folder.join(format!("{name}.bh"));
    let tests_path = testing::path_beside(&rule_path);
    files::write(&rule_path, rule)?;
    files::write(&tests_path, TESTS.replace(PLACEHOLDER, &name))?;
    crate::print_line(format_args!(
        "Wrote {rule} and {tests}. Next:\n  bulkhead check {rule}\n  bulkhead test {rule}",
        rule = rule_path.display(),
        tests = tests_path.display()
    ))
}
