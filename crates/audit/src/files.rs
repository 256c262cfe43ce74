//! The record as a folder.
//!
//! ```text
//! record.json                       the genesis, the deployment, and where the log ends
//! snapshot.jsonl                    the ledger that the genesis starts from, if it names one
//! log.jsonl                         one line for each lot of final blocks
//! d0-r0-s0-0/certificate.json       one shard's head, seals, books, struck sheets, and who bid where
//! d0-r0-s0-0/sheets.jsonl           its agreed set
//! d0-r0-s0-0/results.jsonl          its results, in order of auction
//! ```
//!
//! In each line, `encoded` is the thing itself, and the rest is for people. A record has one
//! spelling only: a folder is checked by writing out again what was read from it, and comparing.

use crate::engines::Engines;
use crate::{PublicRecord, log::Replay};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_consensus::Final;
use bulkhead_engine::Engine;
use bulkhead_primitives::{DeploymentId, Digest, Outcome, Shard, codec};
use bulkhead_protocol::{
    genesis::{FORMAT, SignedGenesis},
    record::Record,
    results::AuctionResult,
    sheet::Sheet,
    snapshot::Image,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};
use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

#[derive(Serialize, Deserialize)]
struct Cover {
    deployment: DeploymentId,
    log_ends: u64,
    genesis: SignedGenesis,
}

fn line(mut gloss: Json, thing: &impl Serialize) -> String {
    gloss["encoded"] = hex::encode(codec::encode(thing)).into();
    format!("{gloss}\n")
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    #[derive(Deserialize)]
    struct Line<'a> {
        encoded: &'a str,
    }
    let parse = |text: &str| -> Result<T> {
        let line: Line = serde_json::from_str(text)?;
        let bytes = hex::decode(line.encoded)?;
        Ok(codec::decode(&bytes)?)
    };
    let mut things = Vec::new();
    for (line, number) in read(path)?.lines().zip(1..) {
        let thing = parse(line)
            .with_context(|| format!("{}, line {number}, is damaged", path.display()))?;
        things.push(thing);
    }
    Ok(things)
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

impl PublicRecord {
    /// `engine` runs a version of the deployed rule.
    pub fn write(&self, folder: &Path, engine: &Engine) -> Result<()> {
        let engines = Engines::beside(self.deployed(&self.replay()?.ledger)?, engine)?;
        self.spell(&engines, |name, text| {
            let path = folder.join(name);
            let written = fs::create_dir_all(path.parent().unwrap_or(folder))
                .and_then(|()| fs::write(&path, text));
            written.with_context(|| format!("cannot write {}", path.display()))
        })
    }

    /// A record without its shards. Nothing is checked.
    pub fn read_log(folder: &Path) -> Result<Self> {
        let path = folder.join("record.json");
        let cover = serde_json::from_str(&read(&path)?)
            .with_context(|| format!("{} is damaged", path.display()));
        let Cover {
            deployment,
            genesis,
            ..
        } = cover?;
        let format = genesis.statement.present_format();
        ensure!(
            format == FORMAT,
            "this record is in another format ({format}) than this release reads. Audit it with the release that wrote it"
        );
        let starting = match genesis.statement.start() {
            Some(_) => read_lines(&folder.join("snapshot.jsonl"))?
                .pop()
                .map(Image::new),
            None => None,
        };
        Ok(Self {
            starting,
            genesis,
            deployment,
            log: read_lines(&folder.join("log.jsonl"))?,
            shards: Vec::new(),
        })
    }

    /// Reads the shards that the log calls for. Only the genesis and the log are checked.
    pub fn read_folder(folder: &Path) -> Result<Self> {
        Ok(Self::read(folder)?.0)
    }

    pub(crate) fn read(folder: &Path) -> Result<(Self, Replay)> {
        let mut record = Self::read_log(folder)?;
        let replay = record.replay()?;
        let shards = replay
            .agreed_shards(record.deployed(&replay.ledger)?)
            .map(|shard| read_shard(folder, shard));
        record.shards = shards.collect::<Result<_>>()?;
        Ok((record, replay))
    }

    /// Fails unless the folder holds this record, byte for byte, and nothing else.
    pub(crate) fn compare(&self, folder: &Path, engines: &Engines) -> Result<()> {
        let mut unclaimed = files_in(folder)?;
        self.spell(engines, |name, text| {
            let path = folder.join(name);
            ensure!(read(&path)? == text, "{} has been altered", path.display());
            unclaimed.remove(&path);
            Ok(())
        })?;
        if let Some(path) = unclaimed.first() {
            bail!("{} is no part of the record", path.display());
        }
        Ok(())
    }

    fn spell(
        &self,
        engines: &Engines,
        mut file: impl FnMut(PathBuf, String) -> Result<()>,
    ) -> Result<()> {
        let log_ends = self.log.last().map_or(0, Final::view);
        let cover = Cover {
            deployment: self.deployment,
            log_ends,
            genesis: self.genesis.clone(),
        };
        file(
            "record.json".into(),
            serde_json::to_string_pretty(&cover)? + "\n",
        )?;
        if let Some(image) = &self.starting {
            file(
                "snapshot.jsonl".into(),
                line(json!({"image": image.id().digest}), image.bytes()),
            )?;
        }
        let log_line = |it: &Final| {
            line(
                json!({"view": it.view(), "entries": it.entries().count()}),
                it,
            )
        };
        file("log.jsonl".into(), self.log.iter().map(log_line).collect())?;

        let genesis = self.genesis.statement.id();
        for Record {
            publication,
            seals,
            struck,
            loads,
            books,
            sheets,
            struck_sheets,
            results,
            carry,
            participation,
        } in &self.shards
        {
            let folder = PathBuf::from(publication.cleared.shard.to_string());
            let head = &publication.head;
            let engine = engines.of(head.statement.window.round);
            let gloss = json!({
                "head": head.statement.link(),
                "previous": head.statement.previous,
                "certified_by": head.signatures.iter().map(|(signer, _)| signer).collect::<Vec<_>>(),
                "sealed_by": seals.iter().map(|seal| seal.signer).collect::<Vec<_>>(),
            });
            file(
                folder.join("certificate.json"),
                line(
                    gloss,
                    &(
                        publication,
                        seals,
                        struck,
                        struck_sheets,
                        books,
                        carry,
                        participation,
                        loads,
                    ),
                ),
            )?;
            file(
                folder.join("sheets.jsonl"),
                sheets
                    .iter()
                    .map(|it| sheet_line(engine, &genesis, it))
                    .collect(),
            )?;
            let lines = results.iter().map(|result| result_line(engine, result));
            file(folder.join("results.jsonl"), lines.collect::<Result<_>>()?)?;
        }
        Ok(())
    }
}

fn sheet_line(engine: &Engine, genesis: &Digest, sheet: &Sheet) -> String {
    let party = engine.interface().party_name(sheet.header.party);
    let mut gloss =
        json!({"sheet": sheet.id(genesis), "party": party, "bids": sheet.header.bids_and_terms()});
    // Versions are strings, since they go beyond what JSON's readers keep exactly.
    let series = sheet.header.series();
    if series.floor > 0 {
        gloss["floor"] = series.floor.to_string().into();
    }
    if let Some(plan) = &series.plan {
        let runs = plan.keeps.iter();
        let keeps = Vec::from_iter(runs.map(|it| [it.start(), it.end()].map(u64::to_string)));
        gloss["plan"] = json!({"serial": plan.serial.to_string(), "keeps": keeps});
    }
    if series.disowns {
        gloss["disowns"] = true.into();
    }
    line(gloss, sheet)
}

fn result_line(engine: &Engine, result: &AuctionResult) -> Result<String> {
    let mut gloss = match &result.outcome {
        Outcome::Result { public, .. } => {
            json!({"auction": result.auction, "public": engine.public(public)?})
        }
        Outcome::Abort { guilty } => {
            json!({"auction": result.auction, "guilty": engine.interface().party_name(*guilty)})
        }
    };
    if let Some(load) = result.load {
        gloss["load"] = load.into();
    }
    Ok(line(gloss, result))
}

fn read_shard(record: &Path, shard: Shard) -> Result<Record> {
    let folder = record.join(shard.to_string());
    let certificate = read_lines(&folder.join("certificate.json"))?.pop();
    let (publication, seals, struck, struck_sheets, books, carry, participation, loads) =
        certificate.with_context(|| format!("{shard} has no certificate"))?;
    let sheets = read_lines(&folder.join("sheets.jsonl"))?;
    let results = read_lines(&folder.join("results.jsonl"))?;
    Ok(Record {
        publication,
        seals,
        struck,
        loads,
        books,
        sheets,
        struck_sheets,
        results,
        carry,
        participation,
    })
}

fn files_in(folder: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut files = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.extend(files_in(&entry.path())?);
        } else {
            files.insert(entry.path());
        }
    }
    Ok(files)
}
