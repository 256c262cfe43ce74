//! Which bids of an agreed set stand.
//!
//! A party's highest version in a slot stands, unless it is a withdrawal. A party with two sheets
//! in the set that give the same version in the same slot has equivocated, and none of its bids in
//! that auction stands. What else follows from that is for the program to say.

use bulkhead_primitives::Party;

/// One line of one sheet, in one auction. Lines sort in bidder order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BidEntry<Content> {
    pub party: Party,
    pub input: u8,
    pub slot: u8,
    pub version: u64,
    pub withdrawn: bool,
    pub content: Content,
}

/// Takes an auction's lines, sorted, and each sheet's only once. Calls `stands` for every standing
/// bid in that order, and returns the equivocators.
pub fn resolve<Content>(
    lines: &[BidEntry<Content>],
    mut stands: impl FnMut(&BidEntry<Content>),
) -> Vec<Party> {
    let same_slot =
        |one: &BidEntry<_>, other: &BidEntry<_>| (one.input, one.slot) == (other.input, other.slot);
    let mut equivocators = Vec::new();
    for own in lines.chunk_by(|one, other| one.party == other.party) {
        let has_equivocated = own
            .windows(2)
            .any(|pair| same_slot(&pair[0], &pair[1]) && pair[0].version == pair[1].version);
        // To choose between the two would let the order of the sheets decide a result.
        if has_equivocated {
            equivocators.push(own[0].party);
            continue;
        }
        let latest = own.chunk_by(same_slot).filter_map(<[_]>::last);
        for line in latest {
            if !line.withdrawn {
                stands(line);
            }
        }
    }
    equivocators
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(lines: &[(u32, u8, u64, Option<char>)]) -> (String, Vec<u32>) {
        let line = |&(number, slot, version, content): &(_, _, _, Option<char>)| BidEntry {
            party: Party { number, role: 0 },
            input: 0,
            slot,
            version,
            withdrawn: content.is_none(),
            content,
        };
        let mut standing = String::new();
        let guilty = resolve(&lines.iter().map(line).collect::<Vec<_>>(), |line| {
            standing.extend(line.content)
        });
        (standing, guilty.iter().map(|party| party.number).collect())
    }

    #[test]
    fn the_highest_version_replaces_or_withdraws() {
        let replaced = [
            (0, 0, 1, Some('a')),
            (0, 0, 7, Some('b')),
            (0, 1, 1, Some('c')),
        ];
        assert_eq!(outcome(&replaced), ("bc".into(), vec![]));
        let withdrawn = [(0, 0, 1, Some('a')), (0, 0, 2, None), (1, 0, 2, Some('b'))];
        assert_eq!(outcome(&withdrawn), ("b".into(), vec![]));
    }

    #[test]
    fn a_later_version_does_not_undo_an_equivocation() {
        let lines = [
            (0, 0, 1, None),
            (0, 0, 1, Some('a')),
            (0, 0, 2, Some('b')),
            (1, 0, 1, Some('c')),
        ];
        assert_eq!(outcome(&lines), ("c".into(), vec![0]));
    }
}
