//! The shuffle, which takes bids from the shard of their party to the shard of their auction.
//!
//! A shard takes the sheets of its own parties, for any auctions, and clears its own auctions, for
//! any parties. So each sheet is cut into one [`Fragment`] for each shard that it has bids for.
//!
//! A fragment is still ciphertext. It takes no seed to make one, it releases nothing, and the
//! fragments of an agreed set are the same at every operator. So a worker whose sibling is down can
//! have them from other operators.

use crate::{
    load::CarriedTerms,
    salt::ShardSalt,
    shards::Routing,
    sheet::{Bid, CheckedSheet},
};
use bulkhead_primitives::{AuctionId, Digest, Party};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Those of one sheet's bids that one shard clears.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// The sheet's number in the stream that has this fragment.
    pub sheet: u32,
    pub party: Party,
    /// The digest of the sheet's header, which selects its pad.
    pub header: Digest,
    pub rows: Vec<Row>,
    /// The plaintext part of each row that is not a withdrawal, one after another.
    #[serde(with = "serde_bytes")]
    pub plaintext: Vec<u8>,
    /// The same for the secret parts.
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
    /// See [`Self::of_overdrawn`].
    pub is_overdrawn: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub bid: Bid,
    /// Where its secret part starts in the sheet's ciphertext, and so in the pad.
    pub offset: u32,
}

impl Fragment {
    /// Cuts up the sheet with this number. The fragments are by the shard that clears them. `None`
    /// unless all its auctions are listed.
    pub fn split(
        number: u32,
        sheet: &CheckedSheet,
        routing: &Routing,
        carried: &CarriedTerms,
    ) -> Option<BTreeMap<u16, Self>> {
        let empty = || Self {
            sheet: number,
            party: sheet.header.party,
            header: *sheet.header_digest(),
            rows: Vec::new(),
            plaintext: Vec::new(),
            ciphertext: Vec::new(),
            is_overdrawn: false,
        };
        let mut fragments = BTreeMap::new();
        let mut plaintext_start = 0;
        let mut offset = 0;
        for row in carried.rows(&sheet.header, routing.form()) {
            if let Some(bid) = row.bid {
                let plaintext = &sheet.header.clear[plaintext_start..][..row.plaintext_bytes];
                let ciphertext = &sheet.sealed[offset..][..row.ciphertext_bytes];

                let clearing = routing.clearing_shard(bid.auction)?.index();
                let fragment = fragments.entry(clearing).or_insert_with(empty);
                fragment.rows.push(Row {
                    bid,
                    offset: offset as u32,
                });
                fragment.plaintext.extend_from_slice(plaintext);
                fragment.ciphertext.extend_from_slice(ciphertext);
            }
            plaintext_start += row.plaintext_bytes;
            offset += row.ciphertext_bytes;
        }
        bulkhead_circuit::changed!(
            crate::later_key::circuits_for(sheet.header.later_key()),
            Some(Self::with_later_key(fragments, sheet)),
            Some(fragments)
        )
    }

    bulkhead_circuit::added! {
        /// The shard that clears may be behind in the log, so each fragment says whose pad it has.
        fn with_later_key(
            mut fragments: BTreeMap<u16, Self>,
            sheet: &CheckedSheet,
        ) -> BTreeMap<u16, Self> {
            for fragment in fragments.values_mut() {
                fragment.plaintext.extend(sheet.header.later_key().into_iter().flatten());
            }
            fragments
        }

        /// That of its sheet. It follows the rows' plaintext.
        pub fn later_key(&self, schema: &crate::input_schema::InputSchema) -> Option<&[u8; 32]> {
            let (of_rows, key) = self.plaintext.split_last_chunk()?;
            let sizes = self.rows.iter().map(|row| schema.sizes_of(&row.bid).0);
            (sizes.sum::<usize>() == of_rows.len()).then_some(key)
        }
    }

    /// Tells a clearing shard that none of the party's bids stands. Only the intake shard sees them all.
    pub fn of_overdrawn(number: u32, party: Party) -> Self {
        Self {
            sheet: number,
            party,
            header: Digest::ZERO,
            rows: Vec::new(),
            plaintext: Vec::new(),
            ciphertext: Vec::new(),
            is_overdrawn: true,
        }
    }
}

/// For each party, those of one shard's auctions in which the agreed sets have a bid of its, rising.
/// Those of the round's earlier stages count too, unless the window is from before format 13.
///
/// It says who may read which results. The sheets that show it are in other shards' records, so it is
/// certified with the results.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participation(pub Vec<(Party, Vec<AuctionId>)>);

impl Participation {
    pub fn of(&self, party: Party) -> &[AuctionId] {
        let own = self.0.binary_search_by_key(&party, |(party, _)| *party);
        own.map_or(&[], |own| &self.0[own].1)
    }

    pub fn digest(&self, salt: ShardSalt) -> Digest {
        salt.cover(Digest::of("participation", self))
    }

    /// Adds that of the stage before.
    #[must_use]
    pub fn after(self, earlier: &Self) -> Self {
        let mut builder = ParticipationBuilder(self.0.into_iter().collect());
        for (party, auctions) in &earlier.0 {
            builder.add(*party, auctions.iter().copied());
        }
        builder.finish()
    }
}

/// Makes a [`Participation`] from bids in any order.
#[derive(Default)]
pub struct ParticipationBuilder(BTreeMap<Party, Vec<AuctionId>>);

impl ParticipationBuilder {
    pub fn add(&mut self, party: Party, auctions: impl IntoIterator<Item = AuctionId>) {
        self.0.entry(party).or_default().extend(auctions);
    }

    pub fn finish(self) -> Participation {
        let mut parties = Vec::new();
        for (party, mut auctions) in self.0.into_iter().filter(|(_, it)| !it.is_empty()) {
            auctions.sort_unstable();
            auctions.dedup();
            auctions.shrink_to_fit();
            parties.push((party, auctions));
        }
        Participation(parties)
    }
}
