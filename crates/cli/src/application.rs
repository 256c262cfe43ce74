//! Reading the applications in a file.

use anyhow::{Context, Result, ensure};
use bulkhead_client::account::application::{BEGIN, find_all};
use bulkhead_protocol::account::Declaration;
use std::{fs, io::Read, path::Path};

/// Enough for 200,000 applications.
const FILE_BYTES_MAX: u64 = 256 << 20;

/// All that a file has, each with its first line. `None` stands for one that is damaged.
pub fn read(file: &Path) -> Result<Vec<(usize, Option<Declaration>)>> {
    let shown = file.display();
    let mut bytes = Vec::new();
    fs::File::open(file)
        .and_then(|it| it.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {shown}"))?;
    ensure!(
        bytes.len() as u64 <= FILE_BYTES_MAX,
        "{shown} is over {} MiB; split it",
        FILE_BYTES_MAX >> 20
    );
    // An application is ASCII, whatever the text around it is.
    let found = find_all(&String::from_utf8_lossy(&bytes));
    ensure!(
        !found.is_empty(),
        "{shown} has no line {BEGIN}; if it shows one, save it as plain text in UTF-8"
    );
    Ok(found)
}
