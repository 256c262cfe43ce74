use crate::files;
use std::path::PathBuf;

/// Make a key, or show the public half of one
///
/// The secret half goes into a new file, which is the one thing to back up. The public half is
/// printed.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The file to make; an existing one is never replaced
    #[arg(long, value_name = "FILE", required_unless_present = "show")]
    out: Option<PathBuf>,
    /// Print the public half of an existing key instead
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    show: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let key = match arguments.out {
        Some(path) => files::create_key(&path)?,
        None => files::read_key(&arguments.show.unwrap_or_default())?,
    };
    crate::print_line(key.public())
}
