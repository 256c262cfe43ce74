//! What each operation makes of the bounds on its operands.

use super::{
    analysis::Analysis,
    size::{Lists, Size},
};
use bulkhead_compiler::Mechanism;
use bulkhead_language::{
    ir::{Block, Op, Statement, Var},
    scalar::Binary,
};

/// The compiler refuses a range that may be longer, unless it only numbers the rows of a list.
const LONGEST_RANGE: u64 = 4096;
/// A list that still grows ever faster after so many turns of a loop has no useful bound.
const TURNS_FOLLOWED: u64 = 8;

impl Analysis<'_> {
    pub(super) fn results(&mut self, Statement { results, op, .. }: &Statement) -> Vec<Size> {
        match op {
            Op::Input { input, .. } => {
                let slots = self.compiled.interface().inputs[*input].slots;
                self.senders.insert(results[0], slots.into());
                let bids = Lists {
                    longest: self.bids,
                    rows: self.bids,
                };
                let mut columns = vec![Size::opaque(vec![bids]); results.len()];
                // With groups, a sender may get an output in auctions in which it has no bid. The
                // rows are then those of the whole round, so each pays for an entry.
                columns[0].is_senders = self.compiled.interface().group_key.is_none();
                columns
            }
            Op::Map { lists, body } => self.map(lists, body),
            Op::Loop {
                lists,
                initial,
                body,
            } => self.repeat(lists, initial, body),
            Op::Reduce { lists, .. } | Op::Scan { lists, .. } => self
                .read_all(lists)
                .into_iter()
                .map(|list| Size::opaque(list.lists))
                .collect(),
            Op::Reach { keys, amounts, .. } => {
                self.read_all(&[*keys, *amounts]);
                vec![Size::opaque(Vec::new())]
            }
            Op::Sort { lists, .. } => self.read_all(lists),
            Op::Gather(_) => vec![self.sizes[results[0].index()].clone()],
            Op::Deal { numbers, list } => {
                // If a group's auctions go by the same numbers, no row goes to two of them.
                if self.sizes[numbers.index()].depth == 0 {
                    vec![self.sizes[list.index()].clone()]
                } else {
                    vec![self.read(*list)]
                }
            }
            Op::Group { keys, lists } => self.group(keys, lists),
            Op::List(items) => vec![self.list(items)],
            Op::Range(count) => {
                let count = self.read(*count);
                let longest = count.largest.min(LONGEST_RANGE.max(self.footprint.rows));
                let rows = count.sum.min(self.lanes().saturating_mul(longest));
                vec![Size {
                    largest: longest,
                    ..Size::opaque(vec![Lists { longest, rows }])
                }]
            }
            Op::Length(list) => {
                let list = &self.sizes[list.index()];
                let is_copied = list.depth < self.depth();
                let sum = if is_copied {
                    u64::MAX
                } else {
                    list.outer().rows
                };
                vec![Size {
                    largest: list.outer().longest,
                    sum,
                    ..Size::default()
                }]
            }
            Op::Index { list, index } => {
                // A plaintext index reads the list where it lies. A secret one needs all of it in
                // every lane.
                if self.compiled.mechanism(*index) == Mechanism::Shared {
                    self.read(*list);
                }
                vec![self.sizes[list.index()].rows().copied(self.lanes())]
            }
            Op::Flatten(list) => {
                let list = self.read(*list);
                let mut flat = list.rows();
                if let Some(joined) = flat.lists.first_mut() {
                    joined.longest = joined
                        .longest
                        .saturating_mul(list.outer().longest)
                        .min(joined.rows);
                }
                vec![flat]
            }
            Op::Less(pairs) if let [(left, right)] = pairs[..] => {
                self.comparisons.insert(results[0], [left, right]);
                vec![Size::opaque(Vec::new())]
            }
            _ => vec![self.scalar(op)],
        }
    }

    /// Values matter only because one may be the length of a range.
    fn scalar(&mut self, op: &Op) -> Size {
        let unknown = Size::opaque(Vec::new());
        match *op {
            Op::Constant(word) => Size {
                largest: word,
                ..unknown
            },
            Op::Cast(value) | Op::Annotate { value, .. } | Op::Declassify { value, .. } => {
                self.read(value)
            }
            Op::Select {
                condition,
                then,
                otherwise,
            } => {
                let one = self.read(then);
                let other = self.read(otherwise);
                let is_minimum = self.comparisons.get(&condition) == Some(&[then, otherwise]);
                if is_minimum {
                    return Size {
                        largest: one.largest.min(other.largest),
                        sum: one.sum.min(other.sum),
                        ..unknown
                    };
                }
                Size {
                    largest: one.largest.max(other.largest),
                    sum: one.sum.saturating_add(other.sum),
                    ..unknown
                }
            }
            Op::Binary(binary, left, right) => {
                let left = self.read(left);
                let right = self.read(right);
                match binary {
                    Binary::Add | Binary::SaturatingAdd => Size {
                        largest: left.largest.saturating_add(right.largest),
                        sum: left.sum.saturating_add(right.sum),
                        ..unknown
                    },
                    Binary::Multiply | Binary::SaturatingMultiply => Size {
                        largest: left.largest.saturating_mul(right.largest),
                        ..unknown
                    },
                    Binary::And => Size {
                        largest: left.largest.min(right.largest),
                        ..unknown
                    },
                    Binary::SaturatingSubtract
                    | Binary::Divide
                    | Binary::Remainder
                    | Binary::ShiftRight => Size {
                        is_senders: false,
                        ..left
                    },
                    _ => unknown,
                }
            }
            _ => unknown,
        }
    }

    fn group(&mut self, keys: &[Var], lists: &[Var]) -> Vec<Size> {
        // A group of one sender's bids has no more rows than the sender has slots.
        let slots = keys
            .iter()
            .filter_map(|key| self.senders.get(key).copied())
            .min()
            .unwrap_or(u64::MAX);
        let mut grouped = self.read_all(lists);
        for list in &mut grouped {
            let groups = list.outer();
            let members = Lists {
                longest: groups.longest.min(slots),
                ..groups
            };
            list.lists = vec![groups, members];
        }
        grouped
    }

    fn list(&mut self, items: &[Var]) -> Size {
        let length = items.len() as u64;
        let mut list = Size {
            is_senders: true,
            ..Size::default()
        };
        for item in self.read_all(items) {
            list.is_senders &= item.is_senders;
            list.lists.resize(item.lists.len(), Lists::default());
            for (all, one) in list.lists.iter_mut().zip(&item.lists) {
                all.longest = all.longest.max(one.longest);
                all.rows = all.rows.saturating_add(one.rows);
            }
            list.largest = list.largest.max(item.largest);
            list.sum = list.sum.saturating_add(item.sum);
        }
        let outer = Lists {
            longest: length,
            rows: length.saturating_mul(self.lanes()),
        };
        list.lists.insert(0, outer);
        list
    }

    fn body(&mut self, body: &Block, arguments: Vec<Size>) -> Vec<Size> {
        self.define(&body.parameters, arguments);
        let statements: Vec<_> = body.statements.iter().collect();
        self.block(&statements, &body.yields);
        let yields = self.read_all(&body.yields);
        // The next turn of a loop around this body must not take its variables for ones from
        // outside.
        let results = body
            .statements
            .iter()
            .flat_map(|statement| &statement.results);
        for var in results.chain(&body.parameters) {
            self.sizes[var.index()].depth = 0;
        }
        yields
    }

    fn map(&mut self, lists: &[Var], body: &Block) -> Vec<Size> {
        let lists = self.read_all(lists);
        let outer = lists.first().map(Size::outer).unwrap_or_default();
        self.lanes.push(outer.rows);
        let mut results = self.body(body, lists.iter().map(Size::rows).collect());
        self.lanes.pop();
        for result in &mut results {
            result.lists.insert(0, outer);
        }
        results
    }

    /// Follows a loop until the lists that it carries stop growing, or grow at a steady rate.
    fn repeat(&mut self, lists: &[Var], initial: &[Var], body: &Block) -> Vec<Size> {
        let lists = self.read_all(lists);
        let turns = lists.first().map_or(0, |list| list.outer().longest);
        let rows: Vec<_> = lists
            .iter()
            .map(|list| list.rows().copied(self.lanes()))
            .collect();
        let mut carried: Vec<_> = self
            .read_all(initial)
            .into_iter()
            .map(|it| Size::opaque(it.lists))
            .collect();
        let turns_before = self.footprint.turns;
        let mut last_growth = Vec::new();
        for turn in 1..=turns {
            let growth = self.turn(body, &mut carried, &rows);
            if growth.iter().all(|&added| added == 0) || turn == turns {
                break;
            }
            let is_steady = growth == last_growth;
            if is_steady || turn == TURNS_FOLLOWED {
                // A list that grows at no steady rate has no bound.
                let turns_left = if is_steady { turns - turn } else { u64::MAX };
                let lengths = carried.iter_mut().flat_map(Size::lengths_mut);
                for (length, &added) in lengths.zip(&growth) {
                    *length = length.saturating_add(added.saturating_mul(turns_left));
                }
                self.last_turns(body, &mut carried, &rows, &growth);
                break;
            }
            last_growth = growth;
        }
        let inner_turns = if turns == 0 { 0 } else { self.footprint.turns };
        let all_turns = turns.saturating_mul(inner_turns.saturating_add(1));
        self.footprint.turns = turns_before.saturating_add(all_turns);
        carried
    }

    /// The last turn works on the longest lists. It also tests the guess that each length grows at
    /// its `rate`: a list that began long may only now be overtaken by one that it copies, and then
    /// its own readers grow too.
    fn last_turns(&mut self, body: &Block, carried: &mut [Size], rows: &[Size], rates: &[u64]) {
        let mut tries = 0;
        loop {
            tries += 1;
            let growth = self.turn(body, carried, rows);
            if growth.iter().zip(rates).all(|(added, rate)| added <= rate) {
                return;
            }
            let lengths = carried.iter_mut().flat_map(Size::lengths_mut);
            for (length, (added, rate)) in lengths.zip(growth.iter().zip(rates)) {
                if added <= rate {
                    // This one was bounded for all turns already.
                    *length -= added;
                } else if tries >= TURNS_FOLLOWED {
                    // It can grow no further, so the search ends.
                    *length = u64::MAX;
                }
            }
        }
    }

    /// Widens the carried sizes by one turn, and returns how much each length grew. It leaves the
    /// turns of the body's own loops in the footprint.
    fn turn(&mut self, body: &Block, carried: &mut [Size], rows: &[Size]) -> Vec<u64> {
        if self.has_given_up() {
            return Vec::new();
        }
        self.footprint.turns = 0;
        let next = self.body(body, carried.iter().chain(rows).cloned().collect());
        let mut growth = Vec::new();
        for (size, next) in carried.iter_mut().zip(&next) {
            for (length, next) in size.lengths_mut().zip(next.lengths()) {
                growth.push(next.saturating_sub(*length));
                *length = next.max(*length);
            }
        }
        growth
    }
}
