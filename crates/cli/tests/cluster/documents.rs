//! The documents, followed to the letter.

use crate::{Expect, Running, Turn, bulkhead, example};
use bulkhead_compiler::{Options, compile};
use clap::CommandFactory;
use std::{fs, path::Path, process::Command};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const RUNNING: &str = include_str!("../../../../docs/running.md");
const EXAMPLES: &str = include_str!("../../../../examples/README.md");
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
    let rest = after_first
        .and_then(|rest| pieces.try_fold(rest, |rest, piece| Some(rest.split_once(piece)?.1)));
    rest.is_some_and(|rest| rest.is_empty() || shown.trim().ends_with("..."))
}

fn type_in(folder: &Path, command: &str, shown: &str) {
    let printed = match command.split_once(' ').unwrap() {
        ("cat", file) => fs::read(folder.join(file)).unwrap(),
        ("bulkhead", words) => {
            let output = bulkhead(words, &[]).current_dir(folder).output().unwrap();
            assert_eq!(
                output.status.success(),
                !shown.lines().any(|line| line.starts_with("error")),
                "{command}: {output:?}"
            );
            if output.status.success() {
                output.stdout
            } else {
                [output.stdout, output.stderr].concat()
            }
        }
        _ => panic!("the test cannot run `{command}`"),
    };
    let printed = String::from_utf8(printed).unwrap();
    assert!(
        abridges(shown, &printed),
        "`{command}` printed\n{printed}\nand not\n{shown}"
    );
}

#[test]
fn the_tutorial_works() {
    let _turn = Turn::take();
    let folder = tempfile::tempdir().unwrap();
    for (kind, file, text) in blocks(TUTORIAL) {
        let path = folder.path().join(file);
        match kind {
            "console" => {
                for (command, shown) in text
                    .split("$ ")
                    .filter_map(|exchange| exchange.split_once('\n'))
                {
                    type_in(folder.path(), command, shown);
                }
            }
            "diff" => {
                let side = |sign| {
                    text.lines()
                        .filter_map(|line| line.strip_prefix(sign))
                        .collect::<Vec<_>>()
                        .join("\n")
                };
                fs::write(
                    &path,
                    fs::read_to_string(&path)
                        .unwrap()
                        .replace(&side('-'), &side('+')),
                )
                .unwrap();
            }
            _ => fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(&path, text))
                .unwrap(),
        }
    }
}

#[test]
fn the_programs_in_the_reference_are_accepted() {
    let programs: Vec<_> = blocks(REFERENCE)
        .filter(|(kind, ..)| *kind == "bh")
        .collect();
    assert!(!programs.is_empty());
    for (_, _, text) in programs {
        assert_eq!(compile(text, Options::default()).err(), None, "{text}");
    }
}

#[test]
fn the_reference_lists_the_whole_library() {
    let names = bulkhead_language::STD
        .lines()
        .filter_map(|line| Some(line.strip_prefix("fn ")?.split_once('(')?.0));
    let missing: Vec<_> = names
        .filter(|name| !name.starts_with('_') && !REFERENCE.contains(&format!("`{name}(")))
        .collect();
    assert_eq!(missing, [""; 0]);
}

#[test]
fn the_readme_shows_lane_as_it_is() {
    let (_, _, shown) = blocks(include_str!("../../../../README.md"))
        .next()
        .unwrap();
    assert!(include_str!("../../../../examples/lane.bh").ends_with(shown));
}

/// The commands that are set in by four spaces, up to the first heading.
fn indented(page: &str) -> impl Iterator<Item = &str> {
    page.lines()
        .take_while(|line| !line.starts_with("## "))
        .filter_map(|line| line.strip_prefix("    "))
}

/// As typed in a folder that has the repository's examples.
fn typed(folder: &Path, line: &str) -> Command {
    std::os::unix::fs::symlink(example("lane").with_file_name(""), folder.join("examples")).ok();
    let mut shell = Command::new("sh");
    shell.args([
        "-c",
        &line.replacen("bulkhead", "exec \"$0\"", 1),
        env!("CARGO_BIN_EXE_bulkhead"),
    ]);
    shell.current_dir(folder);
    shell
}

#[test]
fn bidding_by_hand_works() {
    let _turn = Turn::take();
    let folder = tempfile::tempdir().unwrap();
    let (mut cluster, mut printed) = (None, String::new());
    for line in indented(RUNNING.split_once("## Bidding by hand").unwrap().1) {
        match line.starts_with("bulkhead up") {
            true => cluster = Some(Running::up(typed(folder.path(), line))),
            false => printed = typed(folder.path(), line).succeeds(),
        }
    }
    assert!(
        cluster.is_some() && printed.contains(r#""winner":"carrier-0""#),
        "{printed}"
    );
}

#[test]
fn an_example_runs_on_made_up_bids_that_replace_no_others() {
    let _turn = Turn::take();
    let folder = tempfile::tempdir().unwrap();
    let printed: String = indented(EXAMPLES)
        .map(|line| typed(folder.path(), line).succeeds())
        .collect();
    assert!(printed.contains("auctions cleared"), "{printed}");
    let generate = indented(EXAMPLES).next().unwrap();
    assert!(
        typed(folder.path(), generate)
            .fails()
            .contains("holds a workload already")
    );
}

#[test]
fn the_help_lists_every_command_once_in_a_short_line() {
    let help = bulkhead("--help", &[]).succeeds();
    let all = bulkhead::Arguments::command();
    for command in all.get_subcommands() {
        let start = format!("  {} ", command.get_name());
        let lines = Vec::from_iter(help.lines().filter(|line| line.starts_with(&start)));
        assert_eq!(lines.len(), usize::from(!command.is_hide_set()), "{start}");
        assert!(lines.iter().all(|line| line.len() <= 110), "{lines:?}");
    }
}

#[test]
fn whoever_asks_for_a_command_of_the_lab_is_sent_there() {
    let output = bulkhead("load lane.bh --name big", &[]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("Run `bulkhead-lab load` with"), "{said}");
}

#[test]
fn every_argument_has_help() {
    let mut commands = vec![bulkhead::Arguments::command()];
    while let Some(command) = commands.pop() {
        for argument in command.get_arguments() {
            assert!(
                argument.get_help().is_some(),
                "{} of {}",
                argument.get_id(),
                command.get_name()
            );
        }
        commands.extend(command.get_subcommands().cloned());
    }
}
