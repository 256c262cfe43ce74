//! Comparing keys once, for all the passes of a rule that choose by them.
//!
//! A rule that allots in passes asks for the best row again and again, with the same prices and ever
//! fewer rows. The first such merge compares every two rows of a heat by the *steady* keys, and keeps
//! the verdicts. Each merge then only lays the keys that change over those, which for a filter's flag
//! takes one AND for a pair, and counts who is beaten by how many. With wide gates, the best of 49 rows
//! is known after three exchanges, however wide the keys are.
//!
//! **Invariant.** Verdicts are used again only for lists of the same lengths, whose steady keys have
//! the same [`Lineage`] and direction. Whether to keep any follows from the program and public sizes.

mod survey;
mod table;

use super::{
    Machine,
    counters::RunSums,
    idempotent::Idempotent,
    tournament::{Merge, unblanked},
};
use crate::{
    column::{Column, Origin},
    lineage::Lineage,
    segments::Segments,
};
use bulkhead_circuit::{Circuit, Cost, Number, Wire};
use bulkhead_compiler::Compiled;
use bulkhead_language::{
    ir::{Op, Statement, Var},
    scalar::{Binary, Scalar},
};
use bulkhead_mpc_core::{MpcBackend, Template};
use std::{collections::BTreeMap, sync::Arc};
pub use survey::{Key, keys_of};
use survey::{Repeat, Survey};
use table::Table;

/// The limits on a heat's size that are tried. In the largest, two layers of wide gates take all of
/// an entrant's rivals and its own flag.
const LARGEST_HEATS: [u32; 6] = [4, 7, 14, 21, 28, 49];
/// These bound a table's memory, by the bits that it compares: so many in any batch, or else so many
/// for each bid, which its footprint has room for.
const COMPARED_BITS_MAX: usize = 1 << 25;
const COMPARED_BITS_A_BID_MAX: usize = 256;

/// What a stage remembers for its repeated merges.
pub struct Rankings {
    survey: Survey,
    /// How many columns have been made sources of lineages.
    sources: u64,
    /// By series.
    kept: BTreeMap<usize, Ranking>,
}

struct Ranking {
    lists: Arc<Segments>,
    /// Of each steady key, with whether it is descending.
    lineages: Vec<(Lineage, bool)>,
    /// Each list's heats, and each heat's rows.
    next: Arc<Segments>,
    heats: Arc<Segments>,
    table: Table,
}

/// The rows of a merge, as they enter its heats.
struct Entrants {
    columns: Vec<Column>,
    /// The first key, if it is a flag that puts the rows that have it first.
    flag: Option<usize>,
    /// Where this is clear, the row that the program merges is all zeros, whatever `columns` hold.
    counts: Wire,
}

impl Rankings {
    pub fn new(compiled: &Compiled, stage: &[Statement]) -> Self {
        Self {
            survey: Survey::of(compiled, stage),
            sources: 0,
            kept: BTreeMap::new(),
        }
    }

    /// Makes a variable's column a source, if it needs a lineage and has none.
    pub fn note_defined(&mut self, var: Var, column: &mut Column) {
        if self.survey.is_traced(var) && column.lineage().is_none() {
            self.sources += 1;
            column.set_origin(Origin::Traced(Lineage::source(self.sources, column.lanes)));
        }
    }

    /// Notes in the result of an operation on scalars what a merge will ask of it.
    pub fn note_computed(&self, var: Var, op: &Op, operands: &[Column], result: &mut Column) {
        if self.survey.is_blanked(var)
            && let (Op::Select { .. }, [flag, value, otherwise]) = (op, operands)
            && otherwise.as_uniform() == Some(0)
        {
            let flag = flag.clone();
            let value = value.clone();
            result.set_origin(Origin::Blanked { flag, value });
        } else if self.survey.is_traced(var)
            && let Some(lineages) = operands.iter().map(Column::lineage).collect()
            && let Some(lineage) = Lineage::computed(op, result.scalar, lineages)
        {
            result.set_origin(Origin::Traced(lineage));
        }
    }
}

impl<J: MpcBackend> Machine<'_, J> {
    /// Plays the first stage of a merge from a table, and returns the shape of the rows that are
    /// left. `None` if it has no table, and none would pay. `result` is the merge's first.
    pub(super) fn play_ranked(
        &mut self,
        result: Var,
        merge: &Merge,
        lists: &Arc<Segments>,
        rows: &mut Vec<Column>,
    ) -> Option<Arc<Segments>> {
        let repeat = self.rankings.survey.repeats.get(&result)?.clone();
        let kept = self.rankings.kept.remove(&repeat.series);
        let entrants = Entrants::of(self.circuit, rows, repeat.keys[0]);
        let (changing, steady) = repeat.keys.split_at(repeat.changing);
        let lineage =
            |key: &Key| Some((entrants.columns[key.column].lineage()?, key.is_descending));
        let lineages: Vec<_> = steady.iter().map(lineage).collect::<Option<_>>()?;

        let ranking = if repeat.is_first {
            let largest = self.cheapest_heats(&repeat, merge, lists, rows, &entrants)?;
            let (next, heats) = lists.cut(|_| largest);
            let key = entrants.key(self.circuit, steady);
            Ranking {
                lists: lists.clone(),
                lineages,
                table: Table::of_ties(&heats).under(self.circuit, &key),
                next: Arc::new(next),
                heats: Arc::new(heats),
            }
        } else {
            let kept = kept?;
            // Verdicts on other keys, or on the same keys in other places, would change the winner.
            if kept.lineages != lineages || kept.lists.offsets() != lists.offsets() {
                return None;
            }
            kept
        };
        let key = entrants.key(self.circuit, changing);
        let defeats = ranking
            .table
            .under(self.circuit, &key)
            .defeats(self.circuit);
        *rows = entrants.placed(self.circuit, merge, &ranking.heats, &defeats);
        let next = ranking.next.clone();
        if repeat.merges_left > 1 {
            self.rankings.kept.insert(repeat.series, ranking);
        }
        Some(next)
    }

    /// The limit on a heat's size with which a series costs least. `None` if tournaments cost less.
    fn cheapest_heats(
        &mut self,
        repeat: &Repeat,
        merge: &Merge,
        lists: &Segments,
        rows: &[Column],
        entrants: &Entrants,
    ) -> Option<u32> {
        let shape = self.circuit.shape();
        let bits = |column: usize| entrants.columns[column].varying_bits() as usize;
        let (changing, steady) = repeat.keys.split_at(repeat.changing);
        let [changing_bits, steady_bits] =
            [changing, steady].map(|keys| keys.iter().map(|key| bits(key.column)).sum::<usize>());
        // A further stage needs the winners' keys. Without one, the gates that keep a field run only
        // if the program reads it. A public field is free, and the flag is known beforehand.
        let keeping = |is_last_stage: bool| {
            let mut secret_bits = 0;
            for field in &merge.fields {
                let is_read = field.iter().any(|&it| repeat.is_read[it]);
                let is_needed = !is_last_stage || is_read && entrants.flag != Some(field[0]);
                if is_needed && entrants.columns[field[0]].is_shared() {
                    secret_bits += bits(field[0]);
                }
            }
            match secret_bits {
                0 => Cost::default(),
                _ => shape.keeping(1, secret_bits, merge.places * lists.rows()),
            }
        };
        let compared_bits_max = COMPARED_BITS_MAX.max(COMPARED_BITS_A_BID_MAX * self.bids);
        let in_every_merge = |cost: Cost| shape.total(cost) * u128::from(repeat.merges_left);

        let mut best = None;
        let mut best_cost = in_every_merge(merge.cost(lists, rows, 1, self.circuit, self.bids));
        for largest in LARGEST_HEATS {
            let (next, heats) = lists.cut(|_| largest);
            let pairs: usize = heats
                .lengths()
                .map(|size| (size * (size - 1) / 2) as usize)
                .sum();
            if pairs * (steady_bits + changing_bits) > compared_bits_max {
                break;
            }
            let each = shape.comparison(changing_bits.max(1), pairs, 0)
                + shape.conjunction(heats.longest() as usize, lists.rows())
                + keeping(next.longest() <= 1)
                + merge.cost(&next, rows, merge.places, self.circuit, self.bids);
            let cost = shape.total(shape.comparison(steady_bits, pairs, 0)) + in_every_merge(each);
            if cost < best_cost {
                best = Some(largest);
                best_cost = cost;
            }
            if largest >= lists.longest() {
                break;
            }
        }
        best
    }
}

impl Entrants {
    /// Rows that were zeroed under their flag enter as they were before. Their keys are then the same
    /// in every pass, what was public still is, and the gates that zero them never run.
    fn of(circuit: &mut Circuit, rows: &[Column], first: Key) -> Self {
        let flag = first.is_flag(rows).then_some(first.column);
        match unblanked(circuit, rows, first) {
            Some(columns) => Self {
                columns,
                flag,
                counts: rows[first.column].wires(circuit).remove(0),
            },
            None => Self {
                columns: rows.to_vec(),
                flag,
                counts: Wire::ONE,
            },
        }
    }

    /// One number whose unsigned order is that of these keys.
    fn key(&self, circuit: &mut Circuit, keys: &[Key]) -> Number {
        let mut number = Number::new();
        for key in keys.iter().rev() {
            let ranks = self.columns[key.column].ranks(circuit).into_iter();
            number.extend(ranks.map(|bit| if key.is_descending { !bit } else { bit }));
        }
        number
    }

    /// For each of so many places, whether an entrant lands in it.
    fn places(&self, circuit: &mut Circuit, defeats: &[Wire], places: usize) -> Vec<Wire> {
        // One more defeat keeps a row that does not count from the first place, and takes no layer.
        let defeats = [defeats, &[!&self.counts]].concat();
        let in_groups = circuit.shape().is_wide() && places <= 2;
        let mut lands = if in_groups {
            none_or_one(circuit, &defeats)[..places].to_vec()
        } else {
            circuit.exactly(&defeats, places)
        };
        for later in &mut lands[1..] {
            *later = circuit.all(&[later.clone(), self.counts.clone()]);
        }
        lands
    }

    /// One row for each heat, with each entrant in the place that its number of defeats gives it.
    fn placed(
        &self,
        circuit: &mut Circuit,
        merge: &Merge,
        heats: &Arc<Segments>,
        defeats: &[Wire],
    ) -> Vec<Column> {
        let sums = RunSums::of(heats);
        let mut merged = self.columns.clone();
        let places = self.places(circuit, defeats, merge.places);
        for (place, lands) in places.into_iter().enumerate() {
            // Whether anybody comes first is known before who does.
            let is_taken = match place {
                0 => any_in_each(circuit, heats, &self.counts),
                _ => sums.xor(circuit, &lands),
            };
            for field in merge.fields.iter().filter(|field| place < field.len()) {
                let head = &self.columns[field[0]];
                let mut bits = head.wires(circuit);
                let kept = circuit.keep(&lands, &bits);
                for (bit, kept) in bits.iter_mut().zip(kept) {
                    *bit = if bit.as_constant() == Some(true) {
                        is_taken.clone()
                    } else if place == 0 && self.flag == Some(field[0]) {
                        any_in_each(circuit, heats, bit)
                    } else {
                        // One row at most lands in a place, so the XOR of all that are kept is that row.
                        sums.xor(circuit, &kept)
                    };
                }
                merged[field[place]] = Column::from_wires(head.scalar, heats.lanes(), bits);
            }
        }
        merged
    }
}

/// Whether none of up to 49 flags is set, in two layers, and whether exactly one is, in three. Its many
/// small groups take half the products of [`Circuit::exactly`], which hurries the second place too.
fn none_or_one(circuit: &mut Circuit, flags: &[Wire]) -> [Wire; 2] {
    let mut any_in_each = Vec::new();
    let mut odd_ones = Wire::ZERO;
    for group in 0..Template::FAN_IN_MAX.min(flags.len()) {
        let members: Vec<_> = flags[group..]
            .iter()
            .step_by(Template::FAN_IN_MAX)
            .cloned()
            .collect();
        let exactly = circuit.exactly(&members, 2);
        any_in_each.push(!&exactly[0]);
        odd_ones = circuit.xor(&odd_ones, &exactly[1]);
    }
    let groups = circuit.exactly(&any_in_each, 2);
    let is_alone = if flags.len() > Template::FAN_IN_MAX {
        odd_ones
    } else {
        Wire::ONE
    };
    [groups[0].clone(), circuit.and(&groups[1], &is_alone)]
}

/// For each heat, whether any of its rows has a flag.
fn any_in_each(circuit: &mut Circuit, heats: &Arc<Segments>, flag: &Wire) -> Wire {
    let mut rows = [Column::from_wires(
        Scalar::Bool,
        heats.rows(),
        vec![flag.clone()],
    )];
    let mut lists = heats.clone();
    let any = Idempotent::Bitwise(vec![Binary::Or]);
    while lists.longest() > 1 && flag.as_constant().is_none() {
        lists = Arc::new(any.play(circuit, &lists, &mut rows));
    }
    rows[0].wires(circuit).remove(0)
}
