//! The bytes of a [report's](RoundReport) pages.
//!
//! Every load of the market goes through the log in these, so nothing is said twice. What a sheet's rows
//! have in common is stated once, the parameters leave out their poster, and each reference gives only
//! what follows the prefix that it shares with the one before (front coding).

use super::{
    Offer, PadName, Reference, ReportedPost, ReportedRow, RoundReport, RowTerms, RunEnd, Span,
};
use crate::input_schema::InputSchema;
use bulkhead_primitives::{AuctionId, Party, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A page ends with the row that brings it to about this size.
pub const PAGE_BYTES: usize = 64 << 10;
pub const RUN_END_BYTES_MAX: u64 = 10;

#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// Each has the distance from the auction before, and the [code](code_of) of its end.
    run_ends: Vec<(AuctionId, u64)>,
    sheets: Vec<SheetPart>,
}

/// Rows of one party whose terms, if they have any, are in one sheet.
#[derive(Serialize, Deserialize)]
struct SheetPart {
    party: Party,
    pad: Option<PadName>,
    batches: Vec<Batch>,
}

/// Rows that differ only in their references, parameters and terms.
#[derive(Serialize, Deserialize)]
struct Batch {
    common: Common,
    /// Of the first row's terms. The others' follow without a gap.
    offset: u32,
    /// For each row, the length of the shared prefix, and the rest.
    references: Vec<(u8, Vec<u8>)>,
    words: Vec<u64>,
    plaintext: Vec<u8>,
    ciphertext: Vec<u8>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Common {
    post: Option<CommonPost>,
    cancels: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct CommonPost {
    stage: u8,
    version: u64,
    span: Span,
    seen: u64,
    inputs: Vec<u8>,
    is_equivocated: bool,
}

impl Common {
    fn of(row: &ReportedRow) -> Self {
        let common = |post: &ReportedPost| CommonPost {
            stage: post.stage,
            version: post.version,
            span: post.offer.span,
            seen: post.offer.seen,
            inputs: post.offer.inputs.clone(),
            is_equivocated: post.is_equivocated,
        };
        Self {
            post: row.post.as_ref().map(common),
            cancels: row.cancels,
        }
    }
}

const FIRST_WINNER_CODE: u64 = 3;

fn code_of(end: RunEnd) -> u64 {
    match end {
        RunEnd::Untold => 0,
        RunEnd::TermsSpent => 1,
        RunEnd::Awarded(None) => 2,
        RunEnd::Awarded(Some(winner)) => FIRST_WINNER_CODE + winner.to_word(),
    }
}

fn end_of(code: u64) -> RunEnd {
    match code {
        0 => RunEnd::Untold,
        1 => RunEnd::TermsSpent,
        2 => RunEnd::Awarded(None),
        _ => RunEnd::Awarded(Some(Party::from_word(code - FIRST_WINNER_CODE))),
    }
}

/// Whether a load has its poster in this word of its parameters.
fn names_poster(form: &InputSchema, word: usize) -> bool {
    form.party_words.contains(&word)
}

/// A page that is being filled.
#[derive(Default)]
struct Packer {
    page: Page,
    page_bytes: usize,
    last_auction: AuctionId,
    last_reference: Vec<u8>,
}

impl Packer {
    fn add_run_end(&mut self, auction: AuctionId, end: RunEnd) {
        let packed = (auction - self.last_auction, code_of(end));
        self.last_auction = auction;
        self.page_bytes += codec::encoded_bytes(&packed);
        self.page.run_ends.push(packed);
    }

    fn add_row(&mut self, row: &ReportedRow, form: &InputSchema) {
        let text = row.reference.as_str().as_bytes();
        let pairs = text.iter().zip(&self.last_reference);
        let shared = pairs.take_while(|(one, other)| one == other).count();
        let reference = (shared as u8, text[shared..].to_vec());
        self.last_reference = text.to_vec();

        let mut row_bytes = codec::encoded_bytes(&reference);
        let batch = self.batch_for(row);
        batch.references.push(reference);
        if let Some(post) = &row.post {
            for (index, word) in post.offer.parameters.iter().enumerate() {
                if !names_poster(form, index) {
                    row_bytes += codec::encoded_bytes(word);
                    batch.words.push(*word);
                }
            }
            if let Some(terms) = &post.terms {
                row_bytes += terms.plaintext.len() + terms.ciphertext.len();
                batch.plaintext.extend_from_slice(&terms.plaintext);
                batch.ciphertext.extend_from_slice(&terms.ciphertext);
            }
        }
        self.page_bytes += row_bytes;
    }

    /// The last batch if the row can join it, and otherwise a new one.
    fn batch_for(&mut self, row: &ReportedRow) -> &mut Batch {
        let terms = row.post.as_ref().and_then(|post| post.terms.as_ref());
        let pad = terms.map(|terms| terms.pad);
        let sheets = &mut self.page.sheets;
        let is_its_sheet = |part: &SheetPart| part.party == row.party && part.pad == pad;
        if !sheets.last().is_some_and(is_its_sheet) {
            let part = SheetPart {
                party: row.party,
                pad,
                batches: Vec::new(),
            };
            self.page_bytes += codec::encoded_bytes(&part);
            sheets.push(part);
        }
        let last_sheet = sheets.len() - 1;
        let batches = &mut sheets[last_sheet].batches;

        let common = Common::of(row);
        let offset = terms.map_or(0, |terms| terms.offset);
        let goes_on = |batch: &Batch| {
            batch.common == common && batch.offset + batch.ciphertext.len() as u32 == offset
        };
        if !batches.last().is_some_and(goes_on) {
            let batch = Batch {
                common,
                offset,
                references: Vec::new(),
                words: Vec::new(),
                plaintext: Vec::new(),
                ciphertext: Vec::new(),
            };
            self.page_bytes += codec::encoded_bytes(&batch);
            batches.push(batch);
        }
        let last_batch = batches.len() - 1;
        &mut batches[last_batch]
    }

    fn cut_at(&mut self, page_bytes: usize) -> Option<Bytes> {
        (self.page_bytes >= page_bytes).then(|| codec::encode(&std::mem::take(self).page))
    }
}

pub fn pack(report: &RoundReport, form: &InputSchema) -> Vec<Bytes> {
    let mut pages = Vec::new();
    let mut packer = Packer::default();
    for &(auction, end) in &report.run_ends {
        packer.add_run_end(auction, end);
        pages.extend(packer.cut_at(PAGE_BYTES));
    }
    for row in &report.rows {
        packer.add_row(row, form);
        pages.extend(packer.cut_at(PAGE_BYTES));
    }
    pages.extend(packer.cut_at(1));
    pages
}

/// A page that no honest worker could have made adds less, or nothing.
pub fn unpack(bytes: &[u8], form: &InputSchema, report: &mut RoundReport) {
    let page: Page = codec::decode(bytes).unwrap_or_default();
    let mut auction: AuctionId = 0;
    for (distance, code) in page.run_ends {
        auction = auction.saturating_add(distance);
        report.run_ends.push((auction, end_of(code)));
    }
    let mut text = Vec::new();
    for part in page.sheets {
        for batch in part.batches {
            let mut rows = Unpacker {
                party: part.party,
                pad: part.pad,
                offset: batch.offset,
                words: batch.words.into_iter(),
                plaintext: batch.plaintext.into(),
                ciphertext: batch.ciphertext.into(),
            };
            for (shared, rest) in batch.references {
                text.truncate(shared.into());
                text.extend(rest);
                report.rows.extend(rows.next(&text, &batch.common, form));
            }
        }
    }
}

/// What is left of a batch.
struct Unpacker {
    party: Party,
    pad: Option<PadName>,
    offset: u32,
    words: std::vec::IntoIter<u64>,
    plaintext: Bytes,
    ciphertext: Bytes,
}

impl Unpacker {
    fn next(&mut self, text: &[u8], common: &Common, form: &InputSchema) -> Option<ReportedRow> {
        let post = match &common.post {
            Some(post) => Some(self.next_post(post, form)?),
            None => None,
        };
        Some(ReportedRow {
            party: self.party,
            reference: Reference::new(str::from_utf8(text).ok()?).ok()?,
            post,
            cancels: common.cancels,
        })
    }

    fn next_post(&mut self, common: &CommonPost, form: &InputSchema) -> Option<ReportedPost> {
        let mut parameters = Vec::with_capacity(form.parameters);
        for index in 0..form.parameters {
            if names_poster(form, index) {
                parameters.push(self.party.to_word());
            } else {
                parameters.push(self.words.next()?);
            }
        }
        let terms = match self.pad {
            Some(pad) => Some(self.next_terms(pad, &common.inputs, form)?),
            None => None,
        };
        Some(ReportedPost {
            stage: common.stage,
            version: common.version,
            offer: Offer {
                parameters,
                span: common.span,
                seen: common.seen,
                inputs: common.inputs.clone(),
            },
            is_equivocated: common.is_equivocated,
            terms,
        })
    }

    fn next_terms(&mut self, pad: PadName, inputs: &[u8], form: &InputSchema) -> Option<RowTerms> {
        if !inputs.iter().all(|it| form.takes_as_terms(self.party, *it)) {
            return None;
        }
        let (plaintext_bytes, ciphertext_bytes) = form.sizes_of_terms(inputs);
        if plaintext_bytes > self.plaintext.len() || ciphertext_bytes > self.ciphertext.len() {
            return None;
        }
        let offset = self.offset;
        self.offset = offset.checked_add(ciphertext_bytes as u32)?;
        Some(RowTerms {
            pad,
            offset,
            plaintext: self.plaintext.split_to(plaintext_bytes),
            ciphertext: self.ciphertext.split_to(ciphertext_bytes),
        })
    }
}
