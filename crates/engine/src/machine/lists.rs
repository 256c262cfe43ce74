//! Making lists, and taking them apart.

use super::{Body, Machine, counters::Chains, frame::Frame, scalars};
use crate::{
    Error,
    column::Column,
    data::{Data, check_rows},
    segments::Segments,
};
use bulkhead_circuit::{Circuit, Cost, CostModel, Route, Wire};
use bulkhead_language::{
    ir::{Type, Var},
    scalar::Scalar,
};
use bulkhead_mpc_core::MpcBackend;
use std::sync::Arc;

impl<J: MpcBackend> Machine<'_, J> {
    /// The shape that some parallel lists share, and their rows.
    pub(super) fn table(
        &mut self,
        lists: &[Var],
        frame: &Arc<Frame>,
    ) -> Result<(Arc<Segments>, Vec<Data>), Error> {
        let lists = self.read_all(lists, frame)?;
        let Some(first) = lists.first() else {
            return Err(Error::Invalid("an operation has no list"));
        };
        let segments = first.segments()?.clone();
        Ok((segments, lists.iter().map(Data::rows).collect()))
    }

    pub(super) async fn map(
        &mut self,
        lists: &[Var],
        body: Body<'_>,
        frame: &Arc<Frame>,
    ) -> Result<Vec<Data>, Error> {
        let (segments, rows) = self.table(lists, frame)?;
        let inner = frame.of_rows(&segments);
        let results = self.run_body(body, &inner, rows).await?;
        Ok(results
            .into_iter()
            .map(|rows| rows.nested(&segments))
            .collect())
    }

    pub(super) fn list(
        &mut self,
        items: &[Var],
        ty: Type,
        frame: &Arc<Frame>,
    ) -> Result<Data, Error> {
        let lanes = frame.lanes as u32;
        let length = items.len() as u32;
        check_rows([u64::from(lanes) * u64::from(length)])?;
        let items = self.read_all(items, frame)?;
        let item_type = Type {
            depth: ty.depth - 1,
            ..ty
        };
        let item_by_item = Data::concatenate(self.circuit, item_type, &items)?;
        let order = (0..lanes).flat_map(|lane| (0..length).map(move |item| item * lanes + lane));
        let lane_by_lane = Route::new(item_by_item.lanes(), order.collect());
        let rows = item_by_item.take(self.circuit, &lane_by_lane)?;
        let segments = Segments::new((0..lanes).map(|_| length));
        Ok(rows.nested(&Arc::new(segments)))
    }

    pub(super) fn range(&mut self, count: Var, frame: &Arc<Frame>) -> Result<Data, Error> {
        let count = self.read(count, frame)?.column;
        let counts = count.words()?;
        check_rows(counts.iter().copied())?;
        let words = counts.iter().flat_map(|&count| 0..count).collect();
        let rows = Column::plaintext(Scalar::COUNT, words);
        let segments = Segments::new(counts.iter().map(|&count| count as u32));
        Ok(Data::from(rows).nested(&Arc::new(segments)))
    }

    pub(super) fn length(&mut self, list: Var, frame: &Arc<Frame>) -> Result<Data, Error> {
        let (list, depth) = self.at_home(list)?;
        let words = list.segments()?.lengths().map(u64::from).collect();
        let lengths = Data::from(Column::plaintext(Scalar::COUNT, words));
        match frame.route_from(depth) {
            Some(route) => lengths.take(self.circuit, route),
            None => Ok(lengths),
        }
    }

    pub(super) fn flatten(&mut self, list: Var, frame: &Arc<Frame>) -> Result<Data, Error> {
        let list = self.read(list, frame)?;
        let outer = list.segments()?;
        let rows = list.rows();
        let inner = rows.segments()?.offsets();
        let offsets = outer.offsets().iter().map(|&row| inner[row as usize]);
        let joined = Segments::from_offsets(offsets.collect());
        Ok(rows.rows().nested(&Arc::new(joined)))
    }

    /// A plaintext index reads the list where it lies, so a `Map` of lookups does not copy it for
    /// every row.
    pub(super) fn index(
        &mut self,
        list: Var,
        index: Var,
        frame: &Arc<Frame>,
    ) -> Result<Data, Error> {
        let index = self.read(index, frame)?.column;
        if index.is_shared() {
            let list = self.read(list, frame)?;
            return Ok(self.secret_index(&list, &index)?.into());
        }
        let (list, depth) = self.at_home(list)?;
        let places = index.words()?;
        let segments = list.segments()?;
        let owners = frame.route_from(depth).map(Route::indices);
        let row = |lane: usize| {
            let run = segments.run(owners.map_or(lane, |owners| owners[lane] as usize));
            // An index past the end must not reach into the next list, which may be another
            // auction's.
            if places[lane] >= run.len() as u64 {
                return None;
            }
            Some(run.start + places[lane] as u32)
        };
        let rows = Route::new(segments.rows(), (0..frame.lanes).filter_map(row).collect());
        let found = Route::keeping((0..frame.lanes).map(|lane| row(lane).is_some()));
        Ok(list
            .rows()
            .take(self.circuit, &rows)?
            .place(self.circuit, &found))
    }

    /// Each bit of the index, from the lowest, halves the list, unless it is cheaper to match all
    /// of them at once.
    fn secret_index(&mut self, list: &Data, index: &Column) -> Result<Column, Error> {
        let circuit = &mut *self.circuit;
        // Lengths are public, so choosing among inner lists would show which one was chosen.
        let [segments] = &list.nesting[..] else {
            return Err(Error::Invalid("a secret decides a length"));
        };
        if matching_pays(circuit.shape(), segments, &list.column) {
            return Ok(index_by_matching(circuit, segments, &list.column, index));
        }
        let flag = |wire: Wire| Column::from_wires(Scalar::Bool, index.lanes, vec![wire]);
        let mut segments = segments.clone();
        let mut rows = list.column.clone();
        let mut bits = index.wires(circuit).into_iter();
        while segments.longest() > 1 {
            let pairing = segments.pair_up();
            let odd = flag(bits.next().unwrap_or(Wire::ZERO)).take(circuit, pairing.next.owners());
            let even_rows = rows.take(circuit, &pairing.heads);
            let odd_rows = rows
                .take(circuit, &pairing.tails)
                .place(circuit, &pairing.paired);
            rows = scalars::select(circuit, &odd, &odd_rows, &even_rows)?;
            segments = pairing.next;
        }
        let beyond = flag(circuit.any(bits.as_slice()));
        let row = rows.place(circuit, &segments.occupied());
        let zero = Column::uniform(row.scalar, row.lanes, 0);
        scalars::select(circuit, &beyond, &zero, &row)
    }
}

fn matching_pays(shape: CostModel, lists: &Segments, rows: &Column) -> bool {
    let keeping = shape.keeping(1, rows.varying_bits() as usize, lists.rows());
    let halving = Cost {
        layers: lists.levels() + 1,
        ..keeping
    };
    let matching = shape.conjunction(lists.levels() as usize + 1, lists.rows()) + keeping;
    shape.total(matching) < shape.total(halving)
}

/// Keeps the row whose place equals the index. At most one does, so the XOR of a list is that row,
/// or zero.
fn index_by_matching(
    circuit: &mut Circuit,
    lists: &Segments,
    rows: &Column,
    index: &Column,
) -> Column {
    let mut index = index.wires(circuit);
    let place_bits = lists.levels() as usize;
    index.resize(index.len().max(place_bits), Wire::ZERO);
    let places: Vec<u64> = lists
        .lengths()
        .flat_map(|length| 0..length.into())
        .collect();
    let places = circuit.public_number(&places, place_bits);

    let is_beyond = circuit.any(&index[place_bits..]);
    let mut misses = vec![circuit.take(&is_beyond, lists.owners())];
    for (wanted, own) in index.iter().zip(&places) {
        let wanted = circuit.take(wanted, lists.owners());
        misses.push(circuit.xor(&wanted, own));
    }
    let is_chosen = !circuit.any(&misses);
    let bits = rows.wires(circuit);
    let kept = circuit.keep(&is_chosen, &bits);

    let chains = Chains::new(lists);
    let occupied = lists.occupied();
    let chosen = kept
        .iter()
        .map(|bits| chains.parities(circuit, bits))
        .collect();
    Column::from_wires(rows.scalar, occupied.lanes(), chosen).place(circuit, &occupied)
}
