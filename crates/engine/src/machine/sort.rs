//! Sorting and grouping. Plaintext keys only choose a route; shared ones take a sorting network.

use super::{
    BITS_AT_ONCE_MAX, Machine,
    frame::Frame,
    pipeline::{Pipeline, without_copies},
};
use crate::{Error, column::Column, data::Data, segments::Segments};
use bulkhead_circuit::{Circuit, Number, Route, Wire};
use bulkhead_language::ir::Var;
use bulkhead_mpc_core::MpcBackend;
use std::sync::Arc;

impl<J: MpcBackend> Machine<'_, J> {
    pub(super) async fn sort(
        &mut self,
        keys: &[Var],
        lists: &[Var],
        frame: &Arc<Frame>,
    ) -> Result<Vec<Data>, Error> {
        let (segments, _) = self.table(keys, frame)?;
        let others: Vec<_> = lists
            .iter()
            .copied()
            .filter(|list| !keys.contains(list))
            .collect();
        let ties_show = self
            .columns(&others, frame)?
            .iter()
            .any(|other| other.as_uniform().is_none());
        let keys = self.columns(keys, frame)?;
        let lists = self.columns(lists, frame)?;
        let sorted = if keys.iter().any(Column::is_shared) {
            self.sort_in_shares(&segments, &keys, &lists, ties_show)
                .await
        } else {
            let order = order(&segments, &keys)?;
            lists
                .iter()
                .map(|list| list.take(self.circuit, &order))
                .collect()
        };
        Ok(sorted
            .into_iter()
            .map(|rows| Data::from(rows).nested(&segments))
            .collect())
    }

    pub(super) fn group(
        &mut self,
        keys: &[Var],
        lists: &[Var],
        frame: &Arc<Frame>,
    ) -> Result<Vec<Data>, Error> {
        let (segments, _) = self.table(keys, frame)?;
        let keys = self.columns(keys, frame)?;
        let order = order(&segments, &keys)?;

        let mut starts_group = vec![false; segments.rows() + 1];
        for &row in segments.offsets() {
            starts_group[row as usize] = true;
        }
        for key in &keys {
            let key = key.take(self.circuit, &order);
            let words = key.words()?;
            // A row starts a group if any of its keys differs from that of the row before.
            for (starts, [before, word]) in starts_group[1..].iter_mut().zip(words.array_windows())
            {
                *starts |= before != word;
            }
        }
        let starts = Route::keeping(starts_group.into_iter()).indices().to_vec();
        let groups_before = |row: &u32| starts.partition_point(|start| start < row) as u32;
        let outer_offsets = segments.offsets().iter().map(groups_before).collect();
        let outer = Arc::new(Segments::from_offsets(outer_offsets));
        let groups = Arc::new(Segments::from_offsets(starts));

        let lists = self.columns(lists, frame)?;
        let grouped = |list: &Column| {
            Data::from(list.take(self.circuit, &order))
                .nested(&groups)
                .nested(&outer)
        };
        Ok(lists.iter().map(grouped).collect())
    }

    /// Batcher's odd-even merge sort, cut off at each list's own length.
    ///
    /// A network is not stable, so where ties could be told apart, each row's first place joins its
    /// key as the least significant part. While blocks of 2^k rows are merged only k bits of that
    /// differ, and the others fold away as public.
    async fn sort_in_shares(
        &mut self,
        segments: &Segments,
        keys: &[Column],
        lists: &[Column],
        ties_show: bool,
    ) -> Vec<Column> {
        let merges = segments.longest().next_power_of_two().ilog2();
        let places: Vec<_> = segments
            .lengths()
            .flat_map(|length| 0..length.into())
            .collect();
        let place_bits = if ties_show { merges as usize } else { 0 };
        let mut wires = self.circuit.public_number(&places, place_bits);
        wires.extend(keys.iter().rev().flat_map(|key| key.ranks(self.circuit)));
        let key_width = wires.len();
        wires.extend(lists.iter().flat_map(|list| list.wires(self.circuit)));
        let pipeline = Pipeline::cheapest(self.circuit.shape(), segments, &wires, key_width);
        let sources = without_copies(&mut wires, key_width);

        // Which rows are compared follows from the public lengths alone, so it reveals no order.
        for merge in 0..merges {
            for distance in (0..=merge).rev().map(|level| 1 << level) {
                let ends = comparators(segments, 1 << merge, distance);
                self.exchange(&mut wires, key_width, &ends, pipeline).await;
            }
        }
        let mut wires = sources.into_iter().map(|source| source.read(&wires));
        let mut sorted = Vec::with_capacity(lists.len());
        for list in lists {
            let number = wires.by_ref().take(list.scalar.bits() as usize).collect();
            sorted.push(Column::from_wires(list.scalar, list.lanes, number));
        }
        sorted
    }

    /// Swaps the rows at the ends of each comparator where their keys, the first wires, are out of
    /// order.
    async fn exchange(
        &mut self,
        wires: &mut [Wire],
        key_width: usize,
        ends: &[Route; 2],
        pipeline: Option<Pipeline>,
    ) {
        let [low, high] = at_ends(self.circuit, &wires[..key_width], ends);
        let (swap, unswapped) = match pipeline {
            None => (self.circuit.less(&high, &low, &Wire::ZERO), wires),
            Some(pipeline) => {
                let (key, rest) = wires.split_at_mut(key_width);
                let (swap, changes) = pipeline.compare(self.circuit, &low, &high);
                change_ends(self.circuit, key, changes, ends);
                self.end_step().await;
                (swap, rest)
            }
        };
        for part in unswapped.chunks_mut(BITS_AT_ONCE_MAX) {
            swap_ends(self.circuit, part, &swap, ends);
            self.end_step().await;
        }
    }
}

/// The two ends of the comparators that are `distance` long, while sorted runs of `half` rows are
/// merged.
fn comparators(segments: &Segments, half: u32, distance: u32) -> [Route; 2] {
    let lows = segments.rows_where(|place, length| {
        let partner = place + distance;
        let first_step = distance == half;
        let block = place & !(2 * half - 1);
        // A block that has no second half is in order already.
        let merging = (block + half < length) & (partner < length.min(block + 2 * half));
        merging & ((place & distance == 0) == first_step)
    });
    let partners = lows.indices().iter().map(|row| row + distance).collect();
    let highs = Route::new(segments.rows(), partners);
    [lows, highs]
}

/// The wires at the low ends of the comparators, and at their high ends.
fn at_ends(circuit: &mut Circuit, wires: &[Wire], ends: &[Route; 2]) -> [Number; 2] {
    ends.each_ref()
        .map(|end| wires.iter().map(|wire| circuit.take(wire, end)).collect())
}

/// Swaps the two ends of each comparator where `swap` holds.
fn swap_ends(circuit: &mut Circuit, wires: &mut [Wire], swap: &Wire, ends: &[Route; 2]) {
    let [low, high] = at_ends(circuit, wires, ends);
    let differences = circuit.bitwise(&low, &high, Circuit::xor);
    let changes = circuit.keep(swap, &differences);
    change_ends(circuit, wires, changes, ends);
}

/// XOR with their difference turns each end into the other.
fn change_ends(circuit: &mut Circuit, wires: &mut [Wire], changes: Number, ends: &[Route; 2]) {
    for (wire, change) in wires.iter_mut().zip(changes) {
        for end in ends {
            let change = circuit.place(&change, end);
            *wire = circuit.xor(wire, &change);
        }
    }
}

/// The route that sorts each segment stably by plaintext keys.
fn order(segments: &Segments, keys: &[Column]) -> Result<Route, Error> {
    let mut order: Vec<u32> = (0..segments.rows() as u32).collect();
    let mut ranked: Vec<u64> = Vec::new();
    // Each pass is stable, so the key that is sorted by last counts most.
    for key in keys.iter().rev().filter(|key| key.as_uniform().is_none()) {
        let words = key.words()?;
        let rank = |row: &u32| key.scalar.rank(words[*row as usize]);
        for run in segments.runs() {
            let rows = &mut order[run.start as usize..run.end as usize];
            if !rows.is_sorted_by_key(rank) {
                // One word for each row sorts fastest. Its low half is the row's place, for ties.
                if key.scalar.bits() > u32::BITS || key.scalar.is_signed() {
                    rows.sort_by_key(rank);
                    continue;
                }
                ranked.extend(
                    (0..)
                        .zip(&*rows)
                        .map(|(at, row)| words[*row as usize] << 32 | at),
                );
                ranked.sort_unstable();
                for word in &mut ranked {
                    *word = rows[*word as u32 as usize].into();
                }
                for (row, sorted) in rows.iter_mut().zip(ranked.drain(..)) {
                    *row = sorted as u32;
                }
            }
        }
    }
    Ok(Route::new(segments.rows(), order))
}
