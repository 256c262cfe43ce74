//! Which bids of an agreed set stand.
//!
//! A party's highest version in a slot stands, unless it is a withdrawal. A party with two sheets
//! in the set that give the same version in the same slot has equivocated, and none of its bids in
//! that auction stands. What else follows from that is for the program to say.
//!
//! An input that belongs to a group of auctions is resolved apart from all others. Dropping an
//! equivocator's bid there could lift a limit that it had set itself, so a bid of zeros stands. One
//! that has only withdrawn has set none.
//!
//! A party that has [overdrawn](crate::limits::QUOTAS_MAX) its quota counts as an equivocator in
//! every auction in which it has a line. Nothing of its stands in the whole round, so it needs no
//! zeros either, which could be as many as its lines.
//!
//! A line that is [barred](crate::bars) is as if it had never been sent.

use crate::{bars::AuctionBars, input_schema::InputSchema};
use bulkhead_primitives::Party;
use std::collections::BTreeSet;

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

/// A bid that stands.
pub enum Stands<'a, Content> {
    Sent(&'a BidEntry<Content>),
    /// In slot 0, for a party that equivocated on this input of a group.
    Zeros {
        party: Party,
        input: u8,
    },
}

/// As [`resolve`], for a program that may have inputs of a group. The bids of each input come in
/// bidder order. Returns, rising, those who equivocated on the auction's own inputs or are
/// `overdrawn`.
pub fn resolve_in<Content: Copy>(
    schema: &InputSchema,
    lines: &[BidEntry<Content>],
    overdrawn: &BTreeSet<Party>,
    bars: AuctionBars,
    stands: impl FnMut(Stands<Content>),
) -> Vec<Party> {
    if bars.are_none() {
        return resolve_admitted(schema, lines, overdrawn, stands);
    }
    let counts = |line: &&BidEntry<Content>| {
        // An input of the group would otherwise get it named in an auction that it must not see.
        let is_stranger = overdrawn.contains(&line.party) && !bars.shows_to(line.party);
        !is_stranger && bars.admits(line.party, &schema.inputs[usize::from(line.input)])
    };
    let admitted = Vec::from_iter(lines.iter().filter(counts).copied());
    resolve_admitted(schema, &admitted, overdrawn, stands)
}

fn resolve_admitted<Content: Copy>(
    schema: &InputSchema,
    lines: &[BidEntry<Content>],
    overdrawn: &BTreeSet<Party>,
    mut stands: impl FnMut(Stands<Content>),
) -> Vec<Party> {
    let is_of_group = |line: &BidEntry<Content>| schema.inputs[usize::from(line.input)].of_group;
    let is_special =
        |line: &BidEntry<Content>| is_of_group(line) || overdrawn.contains(&line.party);
    if schema.group_key.is_none() || !lines.iter().any(is_special) {
        return resolve(lines, |line| stands(Stands::Sent(line)));
    }
    let mut equivocators = BTreeSet::new();
    let mut of_group = Vec::new();
    let mut own = Vec::new();
    for line in lines {
        if overdrawn.contains(&line.party) {
            equivocators.insert(line.party);
        } else if is_of_group(line) {
            of_group.push(*line);
        } else {
            own.push(*line);
        }
    }
    for given in
        of_group.chunk_by(|one, other| (one.party, one.input) == (other.party, other.input))
    {
        // Withdrawals do not count towards overdrawing, so they must not add bids to the round.
        if given.iter().all(|line| line.withdrawn) {
            continue;
        }
        for party in resolve(given, |line| stands(Stands::Sent(line))) {
            stands(Stands::Zeros {
                party,
                input: given[0].input,
            });
        }
    }
    equivocators.extend(resolve(&own, |line| stands(Stands::Sent(line))));
    equivocators.into_iter().collect()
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
    fn withdrawals_alone_give_a_group_no_bid_of_zeros() {
        let mut schema = crate::fixtures::ledger(1).deployments()[0]
            .program
            .form
            .clone();
        schema.group_key = Some(Vec::new());
        schema.inputs[0].of_group = true;
        let zeros = |withdrawn: [bool; 2]| {
            let lines = withdrawn.map(|withdrawn| BidEntry {
                party: Party { number: 0, role: 0 },
                input: 0,
                slot: 0,
                version: 1,
                withdrawn,
                content: (),
            });
            let mut zeros = 0;
            let bars = crate::bars::Bars::default();
            resolve_in(&schema, &lines, &BTreeSet::new(), bars.of(0), |stands| {
                zeros += usize::from(matches!(stands, Stands::Zeros { .. }));
            });
            zeros
        };
        assert_eq!([[false, true], [true, true]].map(zeros), [1, 0]);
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
