//! `history.jsonl`: all that each client sent and got. docs/history.md describes the lines.
//!
//! A client only notes the time and hands over what it already holds. A thread of its own does the
//! rest.

use crate::play::Happening;
use anyhow::{Context, Result};
use bulkhead_client::{Ending, Event, Fate, Published, SheetWithValues};
use bulkhead_engine::Engine;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Digest, Party, Time, codec};
use bulkhead_protocol::{load::LoadRow, receipt::Basis, sheet::Refusal};
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::{self, File},
    io::{BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

const WRITE_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Vec<(Time, Happening)>>>);

/// Writes a history to a file as it grows.
pub struct Writer {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl History {
    pub fn note(&self, at: Time, happening: Happening) {
        self.0.lock().push((at, happening));
    }

    /// Writes what has been noted since the last call.
    pub fn drain(&self, engine: &Engine, to: &mut impl Write) -> Result<()> {
        let happenings = std::mem::take(&mut *self.0.lock());
        let mut page = Page {
            engine,
            interface: engine.interface(),
            to,
            at: Time::default(),
        };
        for (at, happening) in happenings {
            page.at = at;
            page.write(happening)?;
        }
        Ok(())
    }

    pub fn write_to(&self, path: &Path, engine: Engine) -> Result<Writer> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let mut file = BufWriter::new(file);
        let history = self.clone();
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            // No real bidder does this work, so it gives way to the parties and to local operators.
            #[cfg(target_os = "linux")]
            rustix::process::nice(5).ok();
            while stopped.recv_timeout(WRITE_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                history.drain(&engine, &mut file)?;
                file.flush()?;
            }
            history.drain(&engine, &mut file)?;
            Ok(file.flush()?)
        });
        Ok(Writer { stop, thread })
    }
}

impl Writer {
    pub fn finish(self) -> Result<()> {
        drop(self.stop);
        self.thread
            .join()
            .ok()
            .context("the history's writer failed")?
            .context("cannot write the history")
    }
}

/// Merges other processes' histories into the one at `path`, by time, and deletes them. Each
/// process's lines keep their order.
pub fn merge_into(path: &Path, others: &[PathBuf]) -> Result<()> {
    let own = path.with_extension("own");
    fs::rename(path, &own)?;
    let parts: Vec<&PathBuf> = [&own].into_iter().chain(others).collect();
    let mut sources = Vec::new();
    for part in &parts {
        sources.push(BufReader::new(File::open(part)?).lines());
    }
    let mut earliest = BinaryHeap::new();
    let mut read_next = |source: usize, earliest: &mut BinaryHeap<_>| {
        if let Some(line) = sources[source].next().transpose()? {
            let at_us = time_of(&line).context("a line of a history has no time")?;
            earliest.push(Reverse((at_us, source, line)));
        }
        anyhow::Ok(())
    };
    for source in 0..parts.len() {
        read_next(source, &mut earliest)?;
    }
    let mut merged = BufWriter::new(File::create(path)?);
    while let Some(Reverse((_, source, line))) = earliest.pop() {
        writeln!(merged, "{line}")?;
        read_next(source, &mut earliest)?;
    }
    merged.flush()?;
    for part in parts {
        fs::remove_file(part)?;
    }
    Ok(())
}

fn time_of(line: &str) -> Option<u64> {
    let (at_us, _) = line.strip_prefix(r#"{"at_us":"#)?.split_once(',')?;
    at_us.parse().ok()
}

/// The first 64 bits, which is how the history names a sheet.
fn short(digest: &Digest) -> String {
    hex::encode(&digest.0[..8])
}

fn shorts<'a>(digests: impl IntoIterator<Item = &'a Digest>) -> Json {
    digests.into_iter().map(short).collect()
}

pub(crate) fn reason(refusal: Refusal) -> String {
    format!("{refusal:?}")
        .chars()
        .take_while(char::is_ascii_alphabetic)
        .collect()
}

struct Page<'a, W> {
    engine: &'a Engine,
    interface: &'a Interface,
    to: &'a mut W,
    at: Time,
}

impl<W: Write> Page<'_, W> {
    fn write(&mut self, happening: Happening) -> Result<()> {
        let interface = self.interface;
        match happening {
            Happening::Step(what) => self.line("step", None, json!({"what": what})),
            Happening::Listed(auctions) => {
                let shape = interface.parameter_shape();
                for listing in auctions.iter() {
                    let fields = json!({
                        "round": listing.round,
                        "auction": listing.auction,
                        "parameters": interface.words_to_json(&shape, &listing.parameters),
                    });
                    self.line("listed", None, fields)?;
                }
                Ok(())
            }
            Happening::Closes { window, at } => self.line(
                "closes",
                None,
                json!({"round": window.round, "stage": window.stage, "close_us": at}),
            ),
            Happening::Placed { party, sheet, due } => self.line(
                "placed",
                Some(party),
                json!({"sheet": short(&sheet), "due_us": due}),
            ),
            Happening::Rejected { row, reason } => {
                let input = &interface.inputs[row.input].name;
                let fields = json!({"round": row.round, "auction": row.auction, "input": input,
                    "slot": row.slot, "version": row.version, "reason": reason});
                self.line("rejected", Some(row.party), fields)
            }
            Happening::Client { party, event } => self.event(party, event),
            Happening::Results { party, published } => self.results(party, &published),
        }
    }

    fn event(&mut self, party: Party, event: Event) -> Result<()> {
        let (kind, fields) = match event {
            Event::Sent(sheet) => return self.sent(party, &sheet),
            Event::Connected => return Ok(()),
            Event::Resent { operator, sheets } => (
                "resent",
                json!({"operator": operator, "sheets": shorts(&sheets)}),
            ),
            Event::Receipt {
                operator,
                receipt,
                valid,
            } => {
                let (incarnation, seen) = match &receipt.promise.statement.basis {
                    Basis::Book { incarnation, seen } => (Some(incarnation), &seen[..]),
                    Basis::AgreedSet => (None, &[][..]),
                };
                let seen: Vec<_> = seen
                    .iter()
                    .map(|it| (it.signer, it.statement.incarnation))
                    .collect();
                let sheets = shorts(receipt.sheets.iter().map(|(_, id)| id));
                (
                    "receipt",
                    json!({"operator": operator, "sheets": sheets, "valid": valid, "life": incarnation, "seen": seen,
                        "signed": hex::encode(codec::encode(&*receipt))}),
                )
            }
            Event::Refusal {
                operator,
                sheets,
                reason: why,
            } => (
                "refusal",
                json!({"operator": operator, "sheets": shorts(&sheets), "reason": reason(why)}),
            ),
            Event::Settled { sheet, fate } => match fate {
                Fate::Saved => ("saved", json!({"sheet": short(&sheet.id)})),
                Fate::Refused(why) => (
                    "refused",
                    json!({"sheet": short(&sheet.id), "reason": reason(why)}),
                ),
                Fate::Contested => ("contested", json!({"sheet": short(&sheet.id)})),
                Fate::Forgotten => ("forgotten", json!({"sheet": short(&sheet.id)})),
            },
            Event::CloseMoved { window, close } => (
                "moved",
                json!({"round": window.round, "stage": window.stage, "moved_to_us": close}),
            ),
            Event::Excerpt {
                operator,
                shard,
                results,
                valid,
            } => {
                let fields = json!({"operator": operator, "round": shard.window.round, "stage": shard.window.stage,
                    "shard": shard.index, "results": results, "valid": valid});
                ("excerpt", fields)
            }
        };
        self.line(kind, Some(party), fields)
    }

    /// Most of a history is bids, so they are written without a detour through JSON values.
    fn sent(&mut self, party: Party, filled: &SheetWithValues) -> Result<()> {
        self.begin("sent", Some(party))?;
        let header = &filled.sheet.header;
        let sheet = short(&filled.id);
        let round = header.shard.window.round;
        let stage = header.shard.window.stage;
        let shard = header.shard.index;
        write!(
            self.to,
            r#","sheet":"{sheet}","round":{round},"stage":{stage},"shard":{shard},"bids":["#
        )?;
        for (index, (bid, value)) in header.bids.iter().zip(&filled.values).enumerate() {
            let comma = if index == 0 { "" } else { "," };
            let input = &self.interface.inputs[usize::from(bid.input)].name;
            write!(
                self.to,
                r#"{comma}{{"auction":{},"input":"{input}","slot":{},"#,
                bid.auction, bid.slot
            )?;
            match value {
                Some(value) => write!(self.to, r#""version":{},"value":{value}}}"#, bid.version)?,
                None => write!(
                    self.to,
                    r#""version":{},"withdrawn":{}}}"#,
                    bid.version, bid.withdrawn
                )?,
            }
        }
        write!(self.to, "]")?;
        if !header.loads.is_empty() {
            let postings: Json = header.loads.iter().map(|it| self.posting(it)).collect();
            write!(self.to, r#","postings":{postings}"#)?;
        }
        Ok(writeln!(self.to, "}}")?)
    }

    fn posting(&self, posting: &LoadRow) -> Json {
        let mut row =
            json!({"reference": posting.reference, "version": posting.version, "parameters": null});
        if let Some(offer) = &posting.offer {
            let shape = self.interface.parameter_shape();
            row["parameters"] = self.interface.words_to_json(&shape, &offer.parameters);
            row["first_round"] = offer.span.first_round.into();
            row["last_round"] = offer.span.last_round.into();
            row["every"] = offer.span.every.into();
            row["seen"] = offer.seen.into();
            row["inputs"] = offer.inputs.clone().into();
        }
        row
    }

    fn results(&mut self, party: Party, published: &Published) -> Result<()> {
        let head = &published.head.statement;
        let interface = self.interface;
        let signers: Vec<_> = published
            .head
            .signatures
            .iter()
            .map(|(signer, _)| signer)
            .collect();
        let round = head.window.round;
        let stage = head.window.stage;
        let fields = json!({"round": round, "stage": stage, "head": short(&head.link()),
            "previous": short(&head.previous), "auctions": head.auctions, "signers": signers,
            "signed": hex::encode(codec::encode(&published.head))});
        self.line("published", Some(party), fields)?;
        for result in &published.results {
            let mut fields = json!({"round": round, "stage": stage, "auction": result.auction});
            match &result.ending {
                Ending::Abort { guilty } => {
                    fields["outcome"] = "abort".into();
                    fields["guilty"] = interface.party_name(*guilty).into();
                }
                Ending::Result { public, private } => {
                    fields["outcome"] = "result".into();
                    fields["public"] = self.engine.public(public)?.into();
                    fields["private"] = private.clone().into();
                }
            }
            fields["named"] = result
                .blamed
                .iter()
                .map(|party| interface.party_name(*party))
                .collect();
            self.line("result", Some(party), fields)?;
        }
        Ok(())
    }

    fn line(&mut self, kind: &str, party: Option<Party>, fields: Json) -> Result<()> {
        self.begin(kind, party)?;
        // The line's own brace is open already, so that of the fields is left out.
        Ok(writeln!(self.to, ",{}", &fields.to_string()[1..])?)
    }

    fn begin(&mut self, kind: &str, party: Option<Party>) -> Result<()> {
        write!(
            self.to,
            r#"{{"at_us":{},"event":"{kind}""#,
            self.at.unix_micros
        )?;
        if let Some(party) = party {
            write!(
                self.to,
                r#","party":"{}""#,
                self.interface.party_name(party)
            )?;
        }
        Ok(())
    }
}
