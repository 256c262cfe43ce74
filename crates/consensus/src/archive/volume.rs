//! The archive's files, and the writing of one volume after another.

use crate::{
    Block, Error, Final, Position, Verifier, View,
    block::{FRAMEFUL_BYTES, frameful},
};
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::{Roster, codec};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;

const PREFIX: &str = "log-final-";
const PIECE_PREFIX: &str = "log-piece-";
pub const VOLUME_BYTES: usize = 1 << 20;

/// Names a piece: the view that its lot follows, and that of its own first block.
pub type Piece = (View, View);

/// What is on the disk.
pub struct Files {
    pub host: Host,
    /// The view that each volume follows.
    pub volumes: BTreeSet<View>,
    pub pieces: BTreeSet<Piece>,
}

/// A volume that takes more lots.
pub struct Writer {
    pub follows: View,
    pub lots: Vec<Final>,
    /// Where the log stands after those.
    pub end: Position,
    /// How many checkpoints come before it.
    stretch: u64,
    journal: Journal,
    bytes: usize,
}

pub fn name(follows: View) -> String {
    format!("{PREFIX}{follows:020}")
}

pub fn piece_name((follows, first): Piece) -> String {
    format!("{PIECE_PREFIX}{follows:020}-{first:020}")
}

fn parse_piece(name: &str) -> Option<Piece> {
    let (follows, first) = name.strip_prefix(PIECE_PREFIX)?.split_once('-')?;
    Some((follows.parse().ok()?, first.parse().ok()?))
}

fn decode<T: DeserializeOwned>(records: &[Bytes]) -> Result<Vec<T>, Error> {
    let damaged = |_| Error::Damaged("a final block cannot be read".into());
    records
        .iter()
        .map(|record| codec::decode(record).map_err(damaged))
        .collect()
}

pub async fn load_piece(host: &Host, piece: Piece) -> Result<Vec<Block>, Error> {
    decode(&host.read_finished_journal(&piece_name(piece)).await?)
}

/// The lots of a volume that has no writer.
pub async fn load_volume(host: &Host, follows: View) -> Result<Vec<Final>, Error> {
    let records = host.read_finished_journal(&name(follows)).await?;
    decode(records.get(1..).unwrap_or_default())
}

/// The whole of a stored lot, which follows this view.
pub async fn whole(
    host: &Host,
    pieces: &BTreeSet<Piece>,
    follows: View,
    stored: Final,
) -> Result<Final, Error> {
    let mut blocks: Vec<Block> = Vec::new();
    for &piece in pieces.range((follows, 0)..=(follows, View::MAX)) {
        blocks.extend(load_piece(host, piece).await?);
    }
    if blocks.is_empty() {
        return Ok(stored);
    }
    let descendants = blocks.split_off(blocks.partition_point(|block| block.view <= stored.view()));
    let lot = Final {
        blocks,
        descendants,
        certificate: stored.certificate.clone(),
    };
    if lot.head() != stored {
        return Err(Error::Damaged(format!(
            "blocks are missing after view {follows}"
        )));
    }
    Ok(lot)
}

impl Files {
    pub fn among(host: &Host, journals: &[String]) -> Self {
        let volume = |name: &String| name.strip_prefix(PREFIX)?.parse().ok();
        Self {
            host: host.clone(),
            volumes: journals.iter().filter_map(volume).collect(),
            pieces: journals.iter().filter_map(|it| parse_piece(it)).collect(),
        }
    }

    /// The volume that has the next lot after a view, if any has.
    pub fn volume_after(&self, view: View) -> View {
        *self.volumes.range(..=view).next_back().unwrap_or(&0)
    }

    /// Forgets the volumes and pieces before a view, and gives their names.
    pub fn forget_before(&mut self, view: View) -> Vec<String> {
        let volumes = self.volumes.extract_if(..view, |_| true).map(name);
        let pieces = self.pieces.extract_if(..(view, 0), |_| true);
        volumes.chain(pieces.map(piece_name)).collect()
    }

    /// Makes a volume. Its first record, which is `start`, is not synced yet.
    pub async fn begin(&mut self, start: Position) -> Result<Writer, Error> {
        let follows = start.tip.view;
        let mut journal = self.host.open_journal(&name(follows)).await?.0;
        journal.append(codec::encode(&start));
        self.volumes.insert(follows);
        Ok(Writer {
            follows,
            lots: Vec::new(),
            stretch: start.checkpoints(),
            end: start,
            journal,
            bytes: 0,
        })
    }

    /// Opens the last volume before a view, and removes what a crash has left between the two.
    pub async fn resume_before(&mut self, limit: View, roster: &Roster) -> Result<Writer, Error> {
        let writer = loop {
            let Some(&follows) = self.volumes.range(..limit).next_back() else {
                break self.begin(Position::genesis(roster)).await?;
            };
            let (journal, records) = self.host.open_journal(&name(follows)).await?;
            let (start, records) = records.split_at(records.len().min(1));
            let Some(start) = decode::<Position>(start)?.pop() else {
                journal.destroy().await?;
                self.volumes.remove(&follows);
                continue;
            };
            let lots: Vec<Final> = decode(records)?;
            let stretch = start.checkpoints();
            let mut reader = Verifier::at(roster, start);
            for lot in &lots {
                reader.follow(lot);
            }
            let bytes = records.iter().map(Bytes::len).sum();
            break Writer {
                follows,
                lots,
                end: reader.position(),
                stretch,
                journal,
                bytes,
            };
        };
        // A crash came before their head was synced, and the same blocks may come back in other
        // lots.
        let headless = (writer.end.tip.view, 0)..(limit, 0);
        let headless: Vec<_> = self.pieces.extract_if(headless, |_| true).collect();
        for piece in headless {
            self.host.destroy_journal(&piece_name(piece)).await?;
        }
        Ok(writer)
    }

    pub async fn write_pieces(&mut self, follows: View, lot: &Final) -> Result<(), Error> {
        let mut rest = lot.chain().peekable();
        while let Some(first) = rest.peek() {
            let piece = (follows, first.view);
            let mut journal = self.host.open_journal(&piece_name(piece)).await?.0;
            for block in frameful(&mut rest) {
                journal.append(codec::encode(&block));
            }
            journal.sync().await?;
            self.pieces.insert(piece);
        }
        Ok(())
    }
}

impl Writer {
    /// `end` is where the log stands after the lot.
    pub async fn append(
        &mut self,
        files: &mut Files,
        mut next: Final,
        end: Position,
    ) -> Result<(), Error> {
        // A checkpoint ends a volume too, so that the disk can be pruned up to it.
        if self.bytes >= VOLUME_BYTES || self.end.checkpoints() > self.stretch {
            // A volume is whole on the disk before the next exists, so a crash leaves no gap.
            self.sync().await?;
            *self = files.begin(self.end.clone()).await?;
        }
        if next.bytes() > FRAMEFUL_BYTES {
            // The pieces are synced before their head is written, so a crash leaves no head alone.
            files.write_pieces(self.end.tip.view, &next).await?;
            next = next.head();
        }
        let record = codec::encode(&next);
        self.bytes += record.len();
        self.journal.append(record);
        self.lots.push(next);
        self.end = end;
        Ok(())
    }

    pub async fn sync(&mut self) -> Result<(), Error> {
        Ok(self.journal.sync().await?)
    }
}
