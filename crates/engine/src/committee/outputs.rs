//! From a stage's deliveries to the bytes of each auction's result, as [`crate::bidder`] reads
//! them.

use crate::{
    Error,
    bytes::{self, Finished, TAG},
    machine::{Delivery, Effects},
};
use bulkhead_compiler::Compiled;
use bulkhead_language::interface::{Award, Interface};
use bulkhead_mpc_core::{MpcBackend, Rows};
use bulkhead_primitives::{AuctionId, Party};
use std::ops::Range;

pub struct Outputs<'a> {
    interface: &'a Interface,
    award_output: Option<usize>,
    /// In the program's order.
    parcels: Vec<Parcel>,
}

/// A delivery whose gates have run.
struct Parcel {
    output: usize,
    to: Option<Finished>,
    when: Option<Finished>,
    values: Vec<Finished>,
}

impl Parcel {
    fn new(compiled: &Compiled, delivery: &Delivery) -> Result<Self, Error> {
        let Delivery {
            output,
            to,
            when,
            values,
        } = delivery;
        // An output without a recipient is published, so it must be one that is declared no secret.
        if compiled.interface().outputs[*output].is_private() != to.is_some() {
            return Err(Error::Invalid("an output has the wrong recipient"));
        }
        let values = match to {
            None => values
                .iter()
                .map(Finished::plaintext)
                .collect::<Result<_, _>>()?,
            Some(_) => values.iter().map(Finished::shared).collect(),
        };
        // Who gets an output, and whether, shows in the result. So neither may be in shares.
        let to = to.as_ref().map(Finished::plaintext).transpose()?;
        let when = when.as_ref().map(Finished::plaintext).transpose()?;
        Ok(Self {
            output: *output,
            to,
            when,
            values,
        })
    }

    /// 1 if each row of a list goes to its own party, and 0 if the whole lane goes to one or to
    /// all.
    fn level(&self) -> usize {
        self.to.as_ref().map_or(0, |to| to.nesting.len())
    }

    /// The lane itself, or its rows: those of them that are to be handed over.
    fn places(&self, lane: usize) -> impl Iterator<Item = usize> {
        let mut indexes = lane..lane + 1;
        if let Some(to) = &self.to
            && let Some(segments) = to.nesting.first()
        {
            let rows = segments.run(lane);
            indexes = rows.start as usize..rows.end as usize;
        }
        indexes.filter(|&index| {
            self.when
                .as_ref()
                .is_none_or(|when| when.planes[0][index] != 0)
        })
    }
}

impl<'a> Outputs<'a> {
    pub fn new(compiled: &'a Compiled, effects: &Effects) -> Result<Self, Error> {
        let parcels = effects
            .deliveries
            .iter()
            .map(|delivery| Parcel::new(compiled, delivery));
        Ok(Self {
            interface: compiled.interface(),
            award_output: compiled.interface().award_output(),
            parcels: parcels.collect::<Result<_, _>>()?,
        })
    }

    pub fn award(&self, lane: usize) -> Option<Award> {
        let output = self.award_output?;
        let parcel = self.parcels.iter().find(|it| it.output == output)?;
        let place = parcel.places(lane).next()?;
        let columns = parcel.values.iter().map(|value| value.planes[0][place]);
        self.interface.outputs[output].award_in(&Vec::from_iter(columns))
    }

    pub fn write_public(&self, lane: usize, to: &mut Vec<u8>) {
        for parcel in &self.parcels {
            // Every party can ask for these bytes, so what is for the operators stays out.
            let is_public = self.interface.outputs[parcel.output].is_public();
            if !is_public || parcel.places(lane).count() == 0 {
                continue;
            }
            bytes::put(to, TAG, parcel.output as u64);
            for value in &parcel.values {
                value.write_clear(lane, to);
            }
        }
    }

    /// Appends one string for each recipient, under its pad, and says where each lies. A pad masks
    /// one string only, so all that a party gets from an auction goes together.
    pub fn write_private(
        &self,
        lane: usize,
        auction: AuctionId,
        masked: &mut Rows,
        mpc: &mut impl MpcBackend,
    ) -> Vec<(Party, Range<usize>)> {
        let mut entries = Vec::new();
        for parcel in &self.parcels {
            let Some(to) = &parcel.to else { continue };
            for index in parcel.places(lane) {
                let recipient = Party::from_word(to.planes[0][index]);
                entries.push((recipient, parcel, index));
            }
        }
        // The sort is stable, so each recipient's outputs stay in the program's order.
        entries.sort_by_key(|&(party, ..)| party);

        let mut strings = Vec::new();
        for entries in entries.chunk_by(|a, b| a.0 == b.0) {
            let (recipient, ..) = entries[0];
            let start = masked.bytes();
            for &(_, parcel, index) in entries {
                bytes::put_public(masked, TAG, parcel.output as u64);
                for value in &parcel.values {
                    value.write_shares(parcel.level(), index, masked);
                }
            }
            // The pad goes on while the string is still in shares, so no operator ever sees it
            // bare.
            mpc.add_output_pad(recipient, auction, masked.tail(masked.bytes() - start));
            strings.push((recipient, start..masked.bytes()));
        }
        strings
    }
}
