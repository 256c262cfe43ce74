use anyhow::Result;
use bulkhead_lsp::{Connection, serve};

/// Serve an editor: errors while typing, and a value's label and mechanism on hover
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
