use clap::CommandFactory;
use std::io::Write;

/// Print completions for a shell
///
/// For bash: `source <(bulkhead completions bash)`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Which shell
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(
        arguments.shell,
        &mut crate::Arguments::command(),
        "bulkhead",
        &mut script,
    );
    Ok(std::io::stdout().write_all(&script)?)
}
