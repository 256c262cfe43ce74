//! One auction's bids, as shares. Those that the table has no room for wait in sorted runs in a
//! scratch file.

use bulkhead_host::{DiskError, Spool, Spooled};
use bulkhead_primitives::{Party, codec};
use bulkhead_protocol::{input_schema::InputSpec, standing::BidEntry};
use bytes::Bytes;
use std::ops::RangeInclusive;

const RUN_LINES: usize = if cfg!(test) { 3 } else { 1 << 12 };
/// Amendments can make an auction's lines far more than its bids. So they are read back for some
/// parties at a time, which have about so many.
const PART_LINES: usize = if cfg!(test) { 4 } else { 1 << 18 };

#[derive(Clone, Default)]
pub struct BidRows {
    pub lines: Vec<BidEntry<Source>>,
    /// For each bid, its plaintext bytes and then its three planes.
    pub rows: Vec<u8>,
    pub sorted: usize,
    runs: Vec<Run>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    /// The fragment's index among all that the table has.
    pub fragment: u32,
    pub row: usize,
}

#[derive(Clone)]
struct Run {
    parties: RangeInclusive<Party>,
    lines: usize,
    /// A list of [`RunRow`]s, and their rows one after another.
    bytes: Spooled,
}

/// Party, input, slot, version, whether it is withdrawn, and fragment.
type RunRow = (Party, u8, u8, u64, bool, u32);

fn row_bytes<Content>(line: &BidEntry<Content>, inputs: &[InputSpec]) -> usize {
    let form = &inputs[usize::from(line.input)];
    if line.withdrawn {
        0
    } else {
        form.plaintext_bytes + 3 * form.ciphertext_bytes
    }
}

impl BidRows {
    /// In memory and on disk.
    pub fn count(&self) -> usize {
        self.lines.len() + self.runs.iter().map(|run| run.lines).sum::<usize>()
    }

    pub fn in_memory(&self) -> Self {
        Self {
            lines: self.lines.clone(),
            rows: self.rows.clone(),
            sorted: self.sorted,
            runs: Vec::new(),
        }
    }

    pub fn is_sorted(&self) -> bool {
        self.sorted == self.lines.len()
    }

    pub fn sort(&mut self) {
        if self.sorted == 0 {
            self.lines.sort_unstable();
        } else if !self.is_sorted() {
            // This sort is the one that makes use of a sorted start.
            self.lines.sort();
        }
        self.sorted = self.lines.len();
    }

    /// Moves all that is in memory to the spool.
    pub fn spill(&mut self, inputs: &[InputSpec], spool: &Spool) {
        self.sort();
        for lines in self.lines.chunks(RUN_LINES) {
            let mut run_lines: Vec<RunRow> = Vec::new();
            let mut rows = Vec::new();
            for line in lines {
                run_lines.push((
                    line.party,
                    line.input,
                    line.slot,
                    line.version,
                    line.withdrawn,
                    line.content.fragment,
                ));
                rows.extend_from_slice(&self.rows[line.content.row..][..row_bytes(line, inputs)]);
            }
            let bytes = spool.keep(codec::encode(&(run_lines, Bytes::from(rows))));
            self.runs.push(Run {
                parties: lines[0].party..=lines[lines.len() - 1].party,
                lines: lines.len(),
                bytes,
            });
        }
        *self = Self {
            runs: std::mem::take(&mut self.runs),
            ..Self::default()
        };
    }

    /// Gives the lines whose fragments count, in order, in parts that each have all the lines of their
    /// parties.
    pub fn in_parts(
        mut self,
        inputs: &[InputSpec],
        counts: impl Fn(u32) -> bool,
        mut take: impl FnMut(&Self),
    ) -> Result<(), DiskError> {
        if self.runs.is_empty() {
            self.sort();
            self.lines.retain(|line| counts(line.content.fragment));
            take(&self);
            return Ok(());
        }
        let starts = self.part_starts();
        for (index, start) in starts.iter().enumerate() {
            // `None` sorts first, so the first part has no lower bound.
            let end = starts.get(index + 1).copied().flatten();
            let is_before_end = |party: Party| end.is_none_or(|end| party < end);
            let is_wanted = |line: &BidEntry<Source>| {
                Some(line.party) >= *start
                    && is_before_end(line.party)
                    && counts(line.content.fragment)
            };
            let mut part = Self::default();
            part.extend(&self, inputs, is_wanted);
            for run in &self.runs {
                if Some(*run.parties.end()) >= *start && is_before_end(*run.parties.start()) {
                    part.extend(&run.read(inputs)?, inputs, is_wanted);
                }
            }
            part.sort();
            take(&part);
        }
        Ok(())
    }

    fn part_starts(&mut self) -> Vec<Option<Party>> {
        self.runs.sort_by_key(|run| *run.parties.start());
        let mut starts = vec![None];
        let mut lines = 0;
        for run in &self.runs {
            let start = Some(*run.parties.start());
            if lines >= PART_LINES && starts.last() != Some(&start) {
                starts.push(start);
                lines = 0;
            }
            lines += run.lines;
        }
        starts
    }

    fn extend(
        &mut self,
        other: &Self,
        inputs: &[InputSpec],
        is_wanted: impl Fn(&BidEntry<Source>) -> bool,
    ) {
        for line in other.lines.iter().filter(|line| is_wanted(line)) {
            self.lines.push(BidEntry {
                content: Source {
                    row: self.rows.len(),
                    ..line.content
                },
                ..*line
            });
            self.rows
                .extend_from_slice(&other.rows[line.content.row..][..row_bytes(line, inputs)]);
        }
    }
}

impl Run {
    fn read(&self, inputs: &[InputSpec]) -> Result<BidRows, DiskError> {
        let (run_lines, rows): (Vec<RunRow>, Bytes) =
            codec::decode(&self.bytes.read()?).map_err(DiskError::of_scratch)?;
        let mut lines = Vec::new();
        let mut row = 0;
        for (party, input, slot, version, withdrawn, fragment) in run_lines {
            let line = BidEntry {
                party,
                input,
                slot,
                version,
                withdrawn,
                content: Source { fragment, row },
            };
            row += row_bytes(&line, inputs);
            lines.push(line);
        }
        Ok(BidRows {
            lines,
            rows: rows.into(),
            ..BidRows::default()
        })
    }
}
