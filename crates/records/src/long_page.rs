//! A page of several pieces. It has one result, and nearly all of it is that result's outputs.
//!
//! Each party's is different. So only the few bytes around the outputs are kept for it, and the outputs are
//! taken from the encoded result.

use bulkhead_primitives::{
    Outcome, Party,
    codec::{self, encoded_bytes},
};
use bulkhead_protocol::results::{AuctionResult, ProvedResults};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Serialize, Deserialize)]
pub struct LongPage {
    pieces: u64,
    segments: Vec<Segment>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Segment {
    Own(Bytes),
    /// These bytes of the encoded result.
    Shared(Range<usize>),
}

impl LongPage {
    /// The excerpt has only the party's view of this result.
    pub fn new(result: &AuctionResult, party: Party, excerpt: &ProvedResults, pieces: u64) -> Self {
        let whole = codec::encode(excerpt);
        let own = |range: Range<usize>| Segment::Own(Bytes::copy_from_slice(&whole[range]));
        let view = &excerpt.results[0];
        let Outcome::Result { public, private } = &view.outcome else {
            let segments = vec![own(0..whole.len())];
            return Self { pieces, segments };
        };
        // Both encodings have the public bytes, the number of private outputs, and then those.
        let shown_bytes: usize = private.iter().map(encoded_bytes).sum();
        let after_view = (&view.blamed, &view.rest, &excerpt.places, &excerpt.proof);
        let shown_end = whole.len() - encoded_bytes(&after_view);
        let public_end = shown_end - encoded_bytes(private);

        let all = result.private();
        let after_outputs = (result.openings_bytes, &result.blamed, &result.withheld);
        let all_end = encoded_bytes(result) - encoded_bytes(&after_outputs);
        let shared_public_end = all_end - encoded_bytes(&all);
        let later = all[result.shown_to(party).end..].iter();
        let shared_shown_end = all_end - later.map(encoded_bytes).sum::<usize>();
        let segments = vec![
            own(0..public_end - public.len()),
            Segment::Shared(shared_public_end - public.len()..shared_public_end),
            own(public_end..shown_end - shown_bytes),
            Segment::Shared(shared_shown_end - shown_bytes..shared_shown_end),
            own(shown_end..whole.len()),
        ];
        Self { pieces, segments }
    }

    /// What one piece is made of. `None` if there is no such piece.
    pub fn piece(&self, number: u64) -> Option<Vec<Segment>> {
        if number >= self.pieces {
            return None;
        }
        let page_bytes: usize = self.segments.iter().map(Segment::len).sum();
        let boundary = |number: u64| (page_bytes as u64 * number / self.pieces) as usize;
        let mut parts = Vec::new();
        let mut start = 0;
        for segment in &self.segments {
            let offset = |number| boundary(number).saturating_sub(start).min(segment.len());
            let wanted = offset(number)..offset(number + 1);
            parts.push(match segment {
                Segment::Own(bytes) => Segment::Own(bytes.slice(wanted)),
                Segment::Shared(all) => {
                    Segment::Shared(all.start + wanted.start..all.start + wanted.end)
                }
            });
            start += segment.len();
        }
        Some(parts)
    }
}

impl Segment {
    fn len(&self) -> usize {
        match self {
            Self::Own(bytes) => bytes.len(),
            Self::Shared(range) => range.len(),
        }
    }
}
