//! One machine's share of a load that is too large for one, generated a round at a time.
//!
//! The parties and the auctions are split into equal runs, and each slice's parties bid in its own auctions, as
//! unevenly as Tidewater's do. So a slice knows every bid of its auctions, and checks their results alone. The
//! operators see one deployment, each of whose shards has auctions of every slice.

use crate::play::{Company, PlayedRound, Round, Script};
use bulkhead_language::{interface::Interface, ir::Program, scalar::Scalar};
use bulkhead_primitives::Party;
use bulkhead_workload::{Difference, Listing, Tidewater, UnknownRule, Workload, compare, evaluate};
use std::{ops::Range, thread};

pub struct Slice {
    whole: Tidewater,
    interface: Interface,
    index: u32,
    of: u32,
}

impl Slice {
    /// `index` is below `of`, which is at most the number of carriers, of shippers and of auctions.
    pub fn new(whole: Tidewater, interface: &Interface, index: u32, of: u32) -> Result<Self, UnknownRule> {
        Tidewater { rounds: 0, ..whole }.generate(interface)?;
        Ok(Self { whole, interface: interface.clone(), index, of })
    }

    fn share(&self, total: u32) -> Range<u32> {
        let start = |index: u32| (u64::from(total) * u64::from(index) / u64::from(self.of)) as u32;
        start(self.index)..start(self.index + 1)
    }

    fn members(&self, role: u8) -> Range<u32> {
        let is_carrier = self.interface.role_named("carrier") == Some(role);
        self.share(if is_carrier { self.whole.carriers } else { self.whole.shippers })
    }

    fn generate(&self, round: u64) -> Workload {
        let Tidewater { auctions, carriers, shippers, seed, .. } = self.whole;
        let [auctions, carriers, shippers] = [auctions, carriers, shippers].map(|total| self.share(total));
        let own = Tidewater {
            rounds: 1,
            auctions: auctions.len() as u32,
            carriers: carriers.len() as u32,
            shippers: shippers.len() as u32,
            seed: seed ^ round << 40 ^ u64::from(self.index) << 20,
            ..self.whole
        };
        let mut workload = own.generate(&self.interface).expect("the rule was known when the slice was made");
        let roles = 0..self.interface.roles.len() as u8;
        let offsets: Vec<_> = roles.map(|role| self.members(role).start).collect();
        let shift = |party: Party| Party { number: party.number + offsets[usize::from(party.role)], ..party };
        for row in &mut workload.rows {
            (row.round, row.auction, row.party) = (round, row.auction + auctions.start, shift(row.party));
        }
        let columns = self.interface.parameter_shape().columns();
        for listing in &mut workload.auctions {
            (listing.round, listing.auction) = (round, listing.auction + auctions.start);
            let words = listing.parameters.iter_mut().zip(&columns);
            for (word, _) in words.filter(|(_, column)| column.scalar == Scalar::Party) {
                *word = shift(Party::from_word(*word)).to_word();
            }
        }
        workload
    }
}

impl Script for Slice {
    fn parties(&self) -> Vec<Party> {
        let roles = 0..self.interface.roles.len() as u8;
        let mut parties: Vec<_> =
            roles.flat_map(|role| self.members(role).map(move |number| Party { number, role })).collect();
        parties.sort_unstable();
        parties
    }

    fn rounds(&self) -> u64 {
        self.whole.rounds
    }

    fn auctions(&self, round: u64) -> Vec<Listing> {
        self.generate(round).auctions
    }

    fn round(&self, round: u64) -> Round {
        let Workload { auctions, rows, window_ms, .. } = self.generate(round);
        Round { auctions, rows, window_ms }
    }

    fn company(&self) -> Option<Company> {
        Some(Company { conducts: self.index == 0, slices: self.of, auctions: self.whole.auctions.into() })
    }
}

/// Compares a round's results with the central program's on the saved bids, using every core.
/// The program must keep no state from round to round.
pub fn check(central: &Program, mut played: PlayedRound) -> Vec<Difference> {
    played.saved.sort_unstable_by_key(|row| row.auction);
    let PlayedRound { round, auctions, saved, lines, .. } = &played;
    let expect = |some: &[Listing]| {
        let start = |auction| saved.partition_point(|row| row.auction < auction);
        let rows = saved[start(some[0].auction)..start(some[some.len() - 1].auction + 1)].to_vec();
        let (interface, auctions) = (central.interface.clone(), some.to_vec());
        let part =
            Workload { interface, members: vec![], rounds: round + 1, window_ms: vec![], auctions, rows };
        evaluate(central, &part, 0)
    };
    let each = auctions.len().div_ceil(thread::available_parallelism().map_or(1, usize::from)).max(1);
    let expected: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = auctions.chunks(each).map(|some| scope.spawn(move || expect(some))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap_or_default()).collect()
    });
    compare(&expected, lines)
}
