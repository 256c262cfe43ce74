//! Opening the cold store that an operator's file names.

use crate::files;
use anyhow::{Context, Result, bail};
use bulkhead_cold_store::{Retention, real};
use bulkhead_protocol::operator::{ColdStore, Operator};
use std::{fs::File, path::Path, time::Duration};

/// For the node that has this data folder.
pub fn retention(operator: &Operator, data: &Path) -> Result<Option<Retention>> {
    let opened = operator
        .cold_store
        .as_ref()
        .map(|cold| open(cold, data))
        .transpose();
    opened.context("the operator's file has a [cold_store] that is of no use")
}

fn open(cold: &ColdStore, data: &Path) -> Result<Retention> {
    let store = match (&cold.folder, &cold.s3) {
        (Some(folder), None) => real::folder(folder, data)?,
        (None, Some(s3)) => real::bucket(
            &s3.endpoint,
            &s3.region,
            &s3.bucket,
            read_credentials(&s3.credentials)?,
        )?,
        _ => bail!("it must have either `folder` or `s3`"),
    };
    Ok(Retention {
        store,
        keep_rounds: cold.keep_rounds,
        scrub_time: Duration::from_secs(24 * 60 * 60) * cold.scrub_days,
    })
}

fn read_credentials(path: &Path) -> Result<real::Credentials> {
    let file = path.display();
    File::open(path).with_context(|| format!("cannot read {file}"))?;
    // The parser's own message would quote the secret.
    files::read_toml(path).ok().with_context(|| {
        format!(r#"{file} must have two lines, access_key_id = "…" and secret_access_key = "…""#)
    })
}
