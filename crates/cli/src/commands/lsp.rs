use anyhow::Result;
use bulkhead_lsp::{Connection, serve};

/// Serve an editor: errors, labels on hover, completion, definitions, rename and quick fixes
///
/// Speaks the Language Server Protocol on standard input and output. editors/README.md has the
/// settings.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Some editors pass this. It is the only way in any case
    #[arg(long, hide = true)]
    stdio: bool,
}

pub fn run(_: Arguments) -> Result<()> {
    let (connection, threads) = Connection::stdio();
    serve(&connection)?;
    drop(connection);
    Ok(threads.join()?)
}
