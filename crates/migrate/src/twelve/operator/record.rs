//! The log of a record that an auditor fetched before the migration. Only it has the vouchers of that time.

use super::log::{LogEnd, Replay};
use crate::twelve::{
    FORMAT,
    protocol::{genesis::Genesis, ledger::Entry},
};
use anyhow::{Context, Result};
use bulkhead_primitives::{Roster, codec};
use bulkhead_protocol::voucher::Voucher;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value as Json;
use std::{fs, path::Path};

pub struct RecordLog {
    genesis: Genesis,
    log: LogEnd,
}

impl RecordLog {
    /// `None` if the folder's record is of another format. Nothing is checked.
    pub fn read(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join("record.json");
        let damaged = || format!("{} is damaged", path.display());
        let cover: Json = read(&path)?.parse().with_context(damaged)?;
        let genesis = &cover["genesis"]["statement"];
        // A migrated cluster keeps the format of its founding.
        if genesis["format"] != FORMAT || !genesis["migration"].is_null() {
            return Ok(None);
        }
        let genesis = Genesis::deserialize(genesis).with_context(damaged)?;
        let image = match genesis.start() {
            Some(_) => read_lines(&folder.join("snapshot.jsonl"))?.pop(),
            None => None,
        };
        let log = LogEnd {
            summary: None,
            image,
            lots: read_lines(&folder.join("log.jsonl"))?,
        };
        Ok(Some(Self { genesis, log }))
    }

    /// That of the cluster which it claims to be of.
    pub fn roster(&self) -> Option<Roster> {
        self.genesis.roster()
    }

    /// Checks the log from the genesis on, and says whether the ledger took this very voucher.
    pub fn has_voucher(&self, voucher: &Voucher) -> Result<bool> {
        let wanted = codec::encode(voucher);
        let mut is_found = false;
        let look = |entry: &Entry| {
            if let Entry::Voucher(logged) = entry {
                is_found |= codec::encode(&logged.statement) == wanted;
            }
        };
        let followed = Replay::at_start(&self.genesis, &self.log)
            .and_then(|mut replay| replay.follow_showing(&self.log.lots, look));
        followed.context("the record is damaged")?;
        Ok(is_found)
    }
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    #[derive(Deserialize)]
    struct Line<'a> {
        encoded: &'a str,
    }
    let parse = |text| -> Result<T> {
        let line: Line = serde_json::from_str(text)?;
        Ok(codec::decode(&hex::decode(line.encoded)?)?)
    };
    let text = read(path)?;
    let things: Result<_> = text.lines().map(parse).collect();
    things.with_context(|| format!("{} is damaged", path.display()))
}
