//! The documents for a rule's author, followed to the letter.

use crate::{Turn, bulkhead};
use bulkhead_compiler::{Options, compile};
use std::{fs, path::Path};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const REFERENCE: &str = include_str!("../../../../docs/language.md");

/// Each fenced block's kind, the file that it names if any, and its text.
pub fn blocks(page: &str) -> impl Iterator<Item = (&str, &str, &str)> {
    page.split("```").skip(1).step_by(2).map(|block| {
        let (heading, text) = block.split_once('\n').unwrap();
        let (kind, file) = heading.split_once(' ').unwrap_or((heading, ""));
        (kind, file, text)
    })
}

/// Whether `shown` is `printed`, with `...` for whatever is left out.
pub fn abridges(shown: &str, printed: &str) -> bool {
    let mut pieces = shown.split("...").map(str::trim);
    let after_first = printed.trim().strip_prefix(pieces.next().unwrap());
    let rest =
        after_first.and_then(|rest| pieces.try_fold(rest, |rest, piece| Some(rest.split_once(piece)?.1)));
    rest.is_some_and(|rest| rest.is_empty() || shown.trim().ends_with("..."))
}

fn type_in(folder: &Path, command: &str, shown: &str) {
    let printed = match command.split_once(' ').unwrap() {
        ("cat", file) => fs::read(folder.join(file)).unwrap(),
        ("bulkhead", words) => {
            let output = bulkhead(words, &[]).current_dir(folder).output().unwrap();
            assert_eq!(output.status.success(), !shown.starts_with("error"), "{command}: {output:?}");
            if output.status.success() { output.stdout } else { output.stderr }
        }
        _ => panic!("the test cannot run `{command}`"),
    };
    let printed = String::from_utf8(printed).unwrap();
    assert!(abridges(shown, &printed), "`{command}` printed\n{printed}\nand not\n{shown}");
}

#[test]
fn the_tutorial_works() {
    let (_turn, folder) = (Turn::take(), tempfile::tempdir().unwrap());
    for (kind, file, text) in blocks(TUTORIAL) {
        let path = folder.path().join(file);
        match kind {
            "console" => {
                for (command, shown) in text.split("$ ").filter_map(|exchange| exchange.split_once('\n')) {
                    type_in(folder.path(), command, shown);
                }
            }
            "diff" => {
                let side = |sign| {
                    text.lines().filter_map(|line| line.strip_prefix(sign)).collect::<Vec<_>>().join("\n")
                };
                fs::write(&path, fs::read_to_string(&path).unwrap().replace(&side('-'), &side('+'))).unwrap();
            }
            _ => fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, text)).unwrap(),
        }
    }
}

#[test]
fn the_programs_in_the_reference_are_accepted() {
    let programs: Vec<_> = blocks(REFERENCE).filter(|(kind, ..)| *kind == "bh").collect();
    assert!(!programs.is_empty());
    for (_, _, text) in programs {
        assert_eq!(compile(text, Options::default()).err(), None, "{text}");
    }
}

#[test]
fn the_reference_lists_the_whole_library() {
    let names =
        bulkhead_language::STD.lines().filter_map(|line| Some(line.strip_prefix("fn ")?.split_once('(')?.0));
    let missing: Vec<_> =
        names.filter(|name| !name.starts_with('_') && !REFERENCE.contains(&format!("`{name}("))).collect();
    assert_eq!(missing, [""; 0]);
}

#[test]
fn the_readme_shows_lane_as_it_is() {
    let (_, _, shown) = blocks(include_str!("../../../../README.md")).next().unwrap();
    assert!(include_str!("../../../../examples/lane.bh").ends_with(shown));
}
