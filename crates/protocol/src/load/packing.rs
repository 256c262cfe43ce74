//! The bytes of a [report's](RoundReport) pages.
//!
//! Every load of the market goes through the log in these, so nothing is said twice. A row states only
//! how it differs from the one before, its parameters leave out their poster, and its reference gives
//! only what follows the prefix that the two share (front coding), or how far its final number is from the other's.

use super::{
    Offer, PadName, Reference, ReportedPost, ReportedRow, RoundReport, RowTerms, RunEnd, Span,
};
use crate::{input_schema::InputSchema, network::NetworkName};
use bulkhead_primitives::{AuctionId, Party, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A page ends with the item that brings it to this size.
pub const PAGE_BYTES: usize = 64 << 10;
pub const RUN_END_BYTES_MAX: u64 = 16;

/// A page is a series of these.
#[derive(Serialize, Deserialize)]
enum Item {
    /// The end of the run with the next number, after skipping so many.
    RunEnd(AuctionId, RunEnd),
    /// The same for the usual end, an award to the party with this number in the last winner's role.
    AwardedTo(AuctionId, u32),
    /// The same, skipping none.
    NextAwardedTo(u32),
    /// The rows from here on have this.
    Shape(Shape),
    /// The rows from here on are this party's, and have this pad and a version that [differs](difference) so.
    Source(Party, Option<PadName>, u64),
    /// The next row's terms start here in their pad, and not where those before it end.
    Offset(u32),
    /// The length of the shared prefix, and the rest of the reference. Then follow the row's parameters,
    /// and its terms' plaintext and ciphertext, all without lengths.
    Row(u8, Vec<u8>),
    /// The same, with the last reference but for its final number, which is so much higher.
    NumberedRow(i64),
}

/// What most rows of a round have in common.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Shape {
    post: Option<PostShape>,
    cancels: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PostShape {
    stage: u8,
    span: Span,
    network: Option<NetworkName>,
    seen: u64,
    inputs: Vec<u8>,
    is_equivocated: bool,
}

impl Shape {
    fn of(row: &ReportedRow) -> Self {
        let shape = |post: &ReportedPost| PostShape {
            stage: post.stage,
            span: post.offer.span,
            network: post.offer.network.clone(),
            seen: post.offer.seen,
            inputs: post.offer.inputs.clone(),
            is_equivocated: post.is_equivocated,
        };
        Self {
            post: row.post.as_ref().map(shape),
            cancels: row.cancels,
        }
    }
}

/// The versions of one round differ mostly in their heights, which this makes the low bits.
fn difference(one: u64, other: u64) -> u64 {
    (one ^ other).rotate_left(32)
}

/// A reference's stem, and the number that it ends in. Leading zeros belong to the stem.
fn split_number(reference: &[u8]) -> Option<(&[u8], i64)> {
    let digits = reference.iter().rev().take_while(|it| it.is_ascii_digit());
    let digits = &reference[reference.len() - digits.count()..];
    let zeros = digits.iter().take_while(|it| **it == b'0').count();
    let (stem, number) = reference.split_at(reference.len() - digits.len() + zeros);
    Some((stem, str::from_utf8(number).ok()?.parse().ok()?))
}

/// The shorter way to state a reference after the one before.
fn row_item(reference: &[u8], before: &[u8]) -> Item {
    let pairs = reference.iter().zip(before);
    let shared = pairs.take_while(|(one, other)| one == other).count();
    let spelt = Item::Row(shared as u8, reference[shared..].to_vec());
    match (split_number(reference), split_number(before)) {
        (Some((stem, number)), Some((stem_before, number_before))) if stem == stem_before => {
            let numbered = Item::NumberedRow(number - number_before);
            std::cmp::min_by_key(spelt, numbered, codec::encoded_bytes)
        }
        _ => spelt,
    }
}

/// What the items so far have said. It begins anew with each page.
#[derive(Default)]
struct Context {
    next_auction: AuctionId,
    winners_role: u8,
    shape: Shape,
    party: Option<Party>,
    pad: Option<PadName>,
    version: u64,
    offset: u32,
    reference: Vec<u8>,
}

impl Context {
    fn note_run_end(&mut self, auction: AuctionId, end: RunEnd) {
        self.next_auction = auction.saturating_add(1);
        if let RunEnd::Awarded(Some(winner)) = end {
            self.winners_role = winner.role;
        }
    }
}

/// A page that is being filled.
#[derive(Default)]
struct Packer {
    bytes: Vec<u8>,
    context: Context,
}

impl Packer {
    fn add(&mut self, item: &Item) {
        codec::append(&mut self.bytes, item);
    }

    fn add_run_end(&mut self, auction: AuctionId, end: RunEnd) {
        let skipped = auction - self.context.next_auction;
        match end {
            RunEnd::Awarded(Some(winner)) if winner.role == self.context.winners_role => {
                self.add(&match skipped {
                    0 => Item::NextAwardedTo(winner.number),
                    _ => Item::AwardedTo(skipped, winner.number),
                });
            }
            _ => self.add(&Item::RunEnd(skipped, end)),
        }
        self.context.note_run_end(auction, end);
    }

    fn add_row(&mut self, row: &ReportedRow, form: &InputSchema) {
        let terms = row.post.as_ref().and_then(|post| post.terms.as_ref());
        self.state_context_of(row, terms);
        let text = row.reference.as_str().as_bytes();
        self.add(&row_item(text, &self.context.reference));
        self.context.reference = text.to_vec();

        let parameters = row.post.iter().flat_map(|post| &post.offer.parameters);
        for (index, word) in parameters.enumerate() {
            if !form.party_words.contains(&index) {
                codec::append(&mut self.bytes, word);
            }
        }
        if let Some(terms) = terms {
            self.bytes.extend_from_slice(&terms.plaintext);
            self.bytes.extend_from_slice(&terms.ciphertext);
            self.context.offset += terms.ciphertext.len() as u32;
        }
    }

    fn state_context_of(&mut self, row: &ReportedRow, terms: Option<&RowTerms>) {
        let shape = Shape::of(row);
        if shape != self.context.shape {
            self.add(&Item::Shape(shape.clone()));
            self.context.shape = shape;
        }
        let context = &self.context;
        let pad = terms.map(|terms| terms.pad);
        let version = row.post.as_ref().map_or(context.version, |it| it.version);
        if (Some(row.party), pad, version) != (context.party, context.pad, context.version) {
            self.add(&Item::Source(
                row.party,
                pad,
                difference(version, context.version),
            ));
            self.context.party = Some(row.party);
            self.context.pad = pad;
            self.context.version = version;
            self.context.offset = 0;
        }
        if let Some(terms) = terms
            && terms.offset != self.context.offset
        {
            self.add(&Item::Offset(terms.offset));
            self.context.offset = terms.offset;
        }
    }

    fn cut_at(&mut self, page_bytes: usize) -> Option<Bytes> {
        (self.bytes.len() >= page_bytes).then(|| std::mem::take(self).bytes.into())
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

/// A page that no honest worker could have made is read up to its first flaw.
pub fn unpack(bytes: &[u8], form: &InputSchema, report: &mut RoundReport) {
    let mut unpacker = Unpacker {
        rest: bytes,
        context: Context::default(),
        form,
    };
    while unpacker.read_item(report).is_some() {}
}

struct Unpacker<'a> {
    rest: &'a [u8],
    context: Context,
    form: &'a InputSchema,
}

impl Unpacker<'_> {
    fn decode<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = codec::decode_start(self.rest).ok()?;
        self.rest = rest;
        Some(value)
    }

    fn take(&mut self, bytes: usize) -> Option<Bytes> {
        self.rest.split_off(..bytes).map(Bytes::copy_from_slice)
    }

    fn read_item(&mut self, report: &mut RoundReport) -> Option<()> {
        let item = self.decode()?;
        let context = &mut self.context;
        match item {
            Item::RunEnd(skipped, end) => self.add_run_end(skipped, end, report),
            Item::AwardedTo(skipped, number) => self.add_award(skipped, number, report),
            Item::NextAwardedTo(number) => self.add_award(0, number, report),
            Item::Shape(shape) => context.shape = shape,
            Item::Source(party, pad, difference) => {
                context.party = Some(party);
                context.pad = pad;
                context.version ^= difference.rotate_right(32);
                context.offset = 0;
            }
            Item::Offset(offset) => context.offset = offset,
            Item::Row(shared, rest) => {
                context.reference.truncate(shared.into());
                context.reference.extend(rest);
                report.rows.push(self.read_row()?);
            }
            Item::NumberedRow(step) => {
                let (stem, before) = split_number(&context.reference)?;
                let number = before.checked_add(step)?.to_string();
                context.reference = [stem, number.as_bytes()].concat();
                report.rows.push(self.read_row()?);
            }
        }
        Some(())
    }

    fn add_award(&mut self, skipped: AuctionId, number: u32, report: &mut RoundReport) {
        let role = self.context.winners_role;
        self.add_run_end(
            skipped,
            RunEnd::Awarded(Some(Party { number, role })),
            report,
        );
    }

    fn add_run_end(&mut self, skipped: AuctionId, end: RunEnd, report: &mut RoundReport) {
        let auction = self.context.next_auction.saturating_add(skipped);
        self.context.note_run_end(auction, end);
        report.run_ends.push((auction, end));
    }

    fn read_row(&mut self) -> Option<ReportedRow> {
        let party = self.context.party?;
        let post = match self.context.shape.post.clone() {
            Some(shape) => Some(self.read_post(party, shape)?),
            None => None,
        };
        Some(ReportedRow {
            party,
            reference: Reference::new(str::from_utf8(&self.context.reference).ok()?).ok()?,
            post,
            cancels: self.context.shape.cancels,
        })
    }

    fn read_post(&mut self, party: Party, shape: PostShape) -> Option<ReportedPost> {
        let mut parameters = Vec::with_capacity(self.form.parameters);
        for index in 0..self.form.parameters {
            // A load names no party but its poster.
            if self.form.party_words.contains(&index) {
                parameters.push(party.to_word());
            } else {
                parameters.push(self.decode()?);
            }
        }
        let terms = match self.context.pad {
            Some(pad) => Some(self.read_terms(party, pad, &shape.inputs)?),
            None => None,
        };
        Some(ReportedPost {
            stage: shape.stage,
            version: self.context.version,
            offer: Offer {
                parameters,
                span: shape.span,
                network: shape.network,
                seen: shape.seen,
                inputs: shape.inputs,
            },
            is_equivocated: shape.is_equivocated,
            terms,
        })
    }

    fn read_terms(&mut self, party: Party, pad: PadName, inputs: &[u8]) -> Option<RowTerms> {
        if !inputs.iter().all(|it| self.form.takes_as_terms(party, *it)) {
            return None;
        }
        let (plaintext_bytes, ciphertext_bytes) = self.form.sizes_of_terms(inputs);
        let offset = self.context.offset;
        self.context.offset = offset.checked_add(ciphertext_bytes as u32)?;
        Some(RowTerms {
            pad,
            offset,
            plaintext: self.take(plaintext_bytes)?,
            ciphertext: self.take(ciphertext_bytes)?,
        })
    }
}
