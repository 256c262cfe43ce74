//! The page of `bulkhead --help`, which lists the subcommands by who uses them.

use crate::commands::GROUPS;
use clap::{
    Command, Error,
    error::{ContextKind, ContextValue, ErrorKind},
};

/// Subcommands that people may look for here, and that `bulkhead-lab` has.
const IN_THE_LAB: [&str; 3] = ["load", "merge", "simulate"];

/// Clap has headings for options, but not for subcommands.
pub fn with_groups(command: Command) -> Command {
    let styles = command.get_styles();
    let (bold, literal) = (styles.get_header(), styles.get_literal());
    let mut page = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for group in GROUPS {
        page += &format!("\n{bold}{}{bold:#} ({})\n", group.heading, group.page);
        let members = group.names.iter();
        let members = members.filter_map(|name| command.find_subcommand(name));
        for member in members.filter(|member| !member.is_hide_set()) {
            let about = member.get_about().cloned().unwrap_or_default();
            page += &format!("  {literal}{:<13}{literal:#}{about}\n", member.get_name());
        }
    }
    page += "\n`bulkhead COMMAND --help` says more, and `bulkhead --version` names the release.";
    command.help_template(page)
}

/// Tells whoever asks for one of the lab's subcommands where that is.
pub fn with_directions(error: Error) -> Error {
    match error.get(ContextKind::InvalidSubcommand) {
        Some(ContextValue::String(name)) if IN_THE_LAB.contains(&name.as_str()) => Error::raw(
            ErrorKind::InvalidSubcommand,
            format!(
                "`{name}` is a command of `bulkhead-lab`. Run `bulkhead-lab {name}` with the same \
                 arguments. The package has that program, and so has `cargo install --locked --path crates/lab`.\n"
            ),
        ),
        _ => error,
    }
}
