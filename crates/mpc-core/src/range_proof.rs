//! A part of a string, shown to belong to that string's plain BLAKE3 hash.
//!
//! BLAKE3 is itself a Merkle tree over chunks of 1 KiB. So a sender hashes its vector once, at full
//! speed, and only an accuser ever pays for the tree.

use blake3::{
    CHUNK_LEN, Hasher,
    hazmat::{HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root},
};
use bulkhead_primitives::Digest;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeProof {
    /// The whole chunks that the part touches.
    chunks: Vec<u8>,
    /// The largest subtrees that it does not touch, from left to right.
    siblings: Vec<Digest>,
}

impl RangeProof {
    pub fn new(string: &[u8], part: Range<usize>) -> Self {
        let shown = widen(&part, string.len());
        let mut siblings = Vec::new();
        hash(
            0..string.len(),
            true,
            &shown,
            &string[shown.clone()],
            &mut |subtree| {
                let sibling = subtree_hash(subtree.start, &string[subtree]);
                siblings.push(sibling);
                Some(sibling)
            },
        );
        Self {
            chunks: string[shown].to_vec(),
            siblings,
        }
    }

    /// That part of the string which has this length and hash, if this proof shows it and nothing
    /// more.
    pub fn read(&self, length: usize, expected: &Digest, part: Range<usize>) -> Option<&[u8]> {
        if part.is_empty() || part.end > length {
            return None;
        }
        let shown = widen(&part, length);
        if self.chunks.len() != shown.len() {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let mut next_sibling = |_| siblings.next().copied();
        let root = hash(0..length, true, &shown, &self.chunks, &mut next_sibling)?;
        // Spare siblings would let an accuser pad its evidence, which goes into the log.
        if root != *expected || siblings.next().is_some() {
            return None;
        }
        Some(&self.chunks[part.start - shown.start..part.end - shown.start])
    }
}

fn widen(part: &Range<usize>, length: usize) -> Range<usize> {
    part.start / CHUNK_LEN * CHUNK_LEN..part.end.next_multiple_of(CHUNK_LEN).min(length)
}

fn subtree_hash(offset: usize, bytes: &[u8]) -> Digest {
    Digest(
        Hasher::new()
            .set_input_offset(offset as u64)
            .update(bytes)
            .finalize_non_root(),
    )
}

/// The hash of a subtree, from the `shown` range's `chunks` and from `sibling` for all that is
/// outside it.
fn hash(
    subtree: Range<usize>,
    is_root: bool,
    shown: &Range<usize>,
    chunks: &[u8],
    sibling: &mut impl FnMut(Range<usize>) -> Option<Digest>,
) -> Option<Digest> {
    if subtree.end <= shown.start || shown.end <= subtree.start {
        return sibling(subtree);
    }
    if subtree.len() <= CHUNK_LEN {
        let chunk = &chunks[subtree.start - shown.start..subtree.end - shown.start];
        return Some(if is_root {
            Digest::of_bytes(chunk)
        } else {
            subtree_hash(subtree.start, chunk)
        });
    }
    let middle = subtree.start + left_subtree_len(subtree.len() as u64) as usize;
    let Digest(left) = hash(subtree.start..middle, false, shown, chunks, sibling)?;
    let Digest(right) = hash(middle..subtree.end, false, shown, chunks, sibling)?;
    let parent = if is_root {
        merge_subtrees_root(&left, &right, Mode::Hash).into()
    } else {
        merge_subtrees_non_root(&left, &right, Mode::Hash)
    };
    Some(Digest(parent))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excerpt_shows_its_own_part_and_no_other() {
        for length in [192, 1024, 1152, 3072, 9 * 1024 + 192] {
            let string: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let hash = Digest::of_bytes(&string);
            for part in (0..=length - 192)
                .step_by(192)
                .map(|start| start..start + 192)
            {
                let mut excerpt = RangeProof::new(&string, part.clone());
                assert_eq!(
                    excerpt.read(length, &hash, part.clone()),
                    Some(&string[part.clone()])
                );
                assert_eq!(
                    excerpt.read(length, &hash, part.start + 1024..part.end + 1024),
                    None
                );
                excerpt.chunks[0] ^= 1;
                assert_eq!(excerpt.read(length, &hash, part), None);
            }
        }
    }
}
