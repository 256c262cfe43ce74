//! Follows the statements, and adds up the memory and the results that their variables take.

use super::{
    Extent, Footprint, RECIPIENT_BYTES,
    size::{Lists, Size},
};
use crate::{Engine, bytes};
use bulkhead_compiler::Compiled;
use bulkhead_language::{
    ir::{Level, Op, Statement, Var},
    scalar::Scalar,
};
use std::collections::{BTreeMap, BTreeSet};

/// A scalar takes this much in plaintext, with the routes that move it, and three times its bits on
/// top for its shares and the gates that wait on them.
const SCALAR_BYTES: u64 = 32;
const BYTES_A_BIT: u64 = 3;
/// A list that only waits to be read takes its shares, or a word for each scalar in plaintext. We
/// count so many times that.
const WAITING_SLACK: u64 = 2;
/// Loops within loops whose lists all grow take exponential time to follow. After so many
/// statements we give up.
const STATEMENTS_FOLLOWED: u64 = 500_000;

impl Engine {
    /// `None` if the program's loops are too tangled to follow.
    pub(super) fn analyse(&self, bids: u64) -> Option<Analysis<'_>> {
        let variables = self.compiled.program.variables.len();
        let lanes = match &self.interface().group_key {
            None => vec![1],
            Some(key) if key.is_empty() => vec![1, bids.max(1)],
            // Each auction may be a group of its own.
            Some(_) => vec![bids.max(1); 2],
        };
        let mut analysis = Analysis {
            compiled: &self.compiled,
            bids,
            sizes: vec![Size::default(); variables],
            extents: vec![Extent::default(); variables],
            lanes,
            comparisons: BTreeMap::new(),
            senders: BTreeMap::new(),
            priced_recipients: BTreeSet::new(),
            alive_bytes: 0,
            followed: 0,
            footprint: Footprint::default(),
        };
        let statements: Vec<_> = self.compiled.program.stages.iter().flatten().collect();
        analysis.block(&statements, &[]);
        analysis.note_carries();
        let footprint = &mut analysis.footprint;
        footprint.memory_bytes = footprint.memory_bytes.saturating_add(self.wire_bytes());
        if analysis.has_given_up() {
            None
        } else {
            Some(analysis)
        }
    }
}

pub(super) struct Analysis<'a> {
    pub compiled: &'a Compiled,
    pub bids: u64,
    /// For each variable.
    pub sizes: Vec<Size>,
    pub extents: Vec<Extent>,
    /// Of the groups if there are any, of the top of the stage, and of each map around the current
    /// statement.
    pub lanes: Vec<u64>,
    /// The two sides of each comparison of single scalars.
    pub comparisons: BTreeMap<Var, [Var; 2]>,
    /// Each input's list of senders, with the input's slots.
    pub senders: BTreeMap<Var, u64>,
    /// The variables that each stage's outputs have gone to. All that a party gets from an auction
    /// in one stage is one entry.
    priced_recipients: BTreeSet<(u8, Var)>,
    /// Of the variables that wait to be read, in this block and those around it.
    alive_bytes: u128,
    /// How many statements so far, each weighed by its variables.
    followed: u64,
    pub footprint: Footprint,
}

/// Its operands, and all that its body reads.
pub fn reads(statement: &Statement) -> Vec<Var> {
    let mut variables = statement.op.operands();
    if let Some(body) = statement.op.body() {
        variables.extend(&body.yields);
        variables.extend(body.statements.iter().flat_map(reads));
    }
    variables
}

impl Analysis<'_> {
    pub(super) fn has_given_up(&self) -> bool {
        self.followed > STATEMENTS_FOLLOWED
    }

    pub(super) fn depth(&self) -> usize {
        self.lanes.len() - 1
    }

    pub(super) fn lanes(&self) -> u64 {
        self.lanes[self.depth()]
    }

    pub(super) fn block(&mut self, statements: &[&Statement], yields: &[Var]) {
        let end = statements.len();
        let mut last_read = BTreeMap::new();
        for (index, statement) in statements.iter().enumerate() {
            // An output is held until the stage ends.
            let until = if matches!(statement.op, Op::Output { .. }) {
                end
            } else {
                index
            };
            let variables = reads(statement);
            self.followed += 1 + variables.len() as u64 / 8;
            for var in variables {
                let last = last_read.entry(var).or_insert(until);
                *last = until.max(*last);
            }
        }
        last_read.extend(yields.iter().map(|&var| (var, end)));

        let mut freed_bytes = vec![0; end + 1];
        for (index, statement) in statements.iter().enumerate() {
            self.statement(statement);
            for var in &statement.results {
                let bytes = u128::from(self.waiting_bytes(*var));
                self.alive_bytes += bytes;
                freed_bytes[last_read.get(var).copied().unwrap_or(index)] += bytes;
            }
            let alive_bytes = u64::try_from(self.alive_bytes).unwrap_or(u64::MAX);
            self.footprint.memory_bytes = self.footprint.memory_bytes.max(alive_bytes);
            self.alive_bytes -= freed_bytes[index];
        }
        self.alive_bytes -= freed_bytes[end];
    }

    fn waiting_bytes(&self, var: Var) -> u64 {
        let size = &self.sizes[var.index()];
        let scalars = size
            .lists
            .last()
            .map_or(self.lanes[size.depth], |lists| lists.rows);
        let bits = u64::from(self.compiled.program[var].ty.scalar.bits());
        let bytes = if self.compiled.mechanism(var).is_plaintext() {
            8
        } else {
            (3 * bits).div_ceil(8)
        };
        scalars.saturating_mul(WAITING_SLACK * bytes)
    }

    fn statement(&mut self, statement: &Statement) {
        // As in the machine, what does not depend on a map's row is computed around that map.
        let home = match statement.op.level(self.compiled.interface()) {
            Some(Level::Group) => 0,
            Some(Level::Auction) => self.depth(),
            None => self.deepest_use(statement).min(self.depth()),
        };
        if let Op::Gather(value) = statement.op {
            // It is read in the lanes of the auctions, and lands in those of the groups.
            let mut gathered = self.read(value);
            let auctions = self.lanes();
            gathered.lists.insert(
                0,
                Lists {
                    longest: auctions,
                    rows: auctions,
                },
            );
            self.sizes[statement.results[0].index()] = gathered;
        }
        let inner_lanes = self.lanes.split_off(home + 1);
        let sizes = self.results(statement);
        self.define(&statement.results, sizes);
        self.note_extent(statement);
        self.note_result(&statement.op);
        self.lanes.extend(inner_lanes);
    }

    fn note_result(&mut self, op: &Op) {
        match op {
            Op::Output {
                output, to, values, ..
            } => {
                let stage = self.compiled.interface().outputs[*output].stage;
                let recipients = to
                    .map_or(0, |to| self.read(to).outer().rows)
                    .max(self.lanes());
                self.add_result_bytes(recipients, bytes::TAG);
                if let Some(to) = *to {
                    self.note_recipients(stage, to, recipients);
                }
                for &value in values {
                    self.note_written(value);
                }
            }
            Op::Keep { value, .. } => self.note_written(*value),
            _ => {}
        }
    }

    fn note_recipients(&mut self, stage: u8, to: Var, recipients: u64) {
        if !self.priced_recipients.insert((stage, to)) {
            return;
        }
        // Where bids name the recipients, one bidder can make each of them another party. Of senders
        // it adds only one to an auction, however many bids it has there.
        let is_senders = self.sizes[to.index()].is_senders;
        let entries = if is_senders { 1 } else { recipients };
        self.footprint.has_sender_entries |= is_senders;
        let added_bytes = entries.saturating_mul(RECIPIENT_BYTES);
        self.footprint.result_bytes = self.footprint.result_bytes.saturating_add(added_bytes);
    }

    fn note_carries(&mut self) {
        for &var in self.compiled.carried.iter().flatten() {
            // A group's variable is carried once for the group.
            let inner_lanes = self.lanes.split_off(self.sizes[var.index()].depth + 1);
            self.note_written(var);
            self.lanes.extend(inner_lanes);
        }
    }

    /// A list is written as its length and then its rows: see [`bytes`].
    fn note_written(&mut self, var: Var) {
        let mut count = self.lanes();
        for lists in self.read(var).lists {
            self.add_result_bytes(count, Scalar::COUNT);
            count = lists.rows;
        }
        self.add_result_bytes(count, self.compiled.program[var].ty.scalar);
    }

    fn add_result_bytes(&mut self, count: u64, scalar: Scalar) {
        let added_bytes = count.saturating_mul(bytes::width(scalar) as u64);
        self.footprint.result_bytes = self.footprint.result_bytes.saturating_add(added_bytes);
    }

    fn note_extent(&mut self, statement: &Statement) {
        let Some(first) = statement.results.first() else {
            return;
        };
        let lanes = self.lanes();
        let list = match &statement.op {
            Op::Loop { lists, .. } => lists.first().copied(),
            // These read a list where it lies.
            Op::Length(_) | Op::Gather(_) | Op::Deal { .. } => None,
            Op::Index { index, .. } if self.compiled.mechanism(*index).is_plaintext() => None,
            op => op
                .operands()
                .into_iter()
                .find(|&var| self.compiled.program[var].ty.depth > 0),
        };
        let Lists { longest, rows } = list.map(|list| self.read(list).outer()).unwrap_or_default();
        let results = statement
            .results
            .iter()
            .flat_map(|var| &self.sizes[var.index()].lists);
        let result_rows = results.map(|lists| lists.rows).max().unwrap_or(0);

        let extent = &mut self.extents[first.index()];
        extent.lanes = extent.lanes.max(lanes);
        extent.longest = extent.longest.max(longest);
        extent.rows = extent.rows.max(rows);
        extent.result_rows = extent.result_rows.max(result_rows);
    }

    /// The depth of the innermost map whose row a statement depends on. A draw or a release counts
    /// as depending on all of them, since it may not be moved.
    fn deepest_use(&self, statement: &Statement) -> usize {
        if matches!(statement.op, Op::Random | Op::Declassify { .. }) {
            return usize::MAX;
        }
        let mut used = statement.op.operands();
        let mut deepest = 0;
        if let Some(body) = statement.op.body() {
            used.extend(&body.yields);
            for inner in &body.statements {
                deepest = deepest.max(self.deepest_use(inner));
            }
        }
        used.iter()
            .map(|var| self.sizes[var.index()].depth)
            .fold(deepest, usize::max)
    }

    pub(super) fn define(&mut self, variables: &[Var], sizes: Vec<Size>) {
        let mut bytes = 0u64;
        for (&var, mut size) in variables.iter().zip(sizes) {
            let ty = self.compiled.program[var].ty;
            size.depth = self.depth();
            size.lists.resize(ty.depth.into(), Lists::default());
            let scalars = size.lists.last().map_or(self.lanes(), |lists| lists.rows);
            if ty.scalar.is_signed() {
                // A negative number is a huge one once it is cast back, however small it was
                // before.
                size.largest = u64::MAX;
                size.sum = u64::MAX;
            } else {
                size.largest = size.largest.min(ty.scalar.mask());
            }
            size.sum = size.sum.min(scalars.saturating_mul(size.largest));
            bytes = bytes.saturating_add(self.note_rows(var, &size));
            self.sizes[var.index()] = size;
        }
        self.footprint.memory_bytes = self.footprint.memory_bytes.max(bytes);
    }

    /// Returns the bytes that they take.
    fn note_rows(&mut self, var: Var, size: &Size) -> u64 {
        let rows = size
            .lists
            .iter()
            .map(|lists| lists.rows)
            .fold(self.lanes(), u64::max);
        self.footprint.rows = self.footprint.rows.max(rows);
        let bits = u64::from(self.compiled.program[var].ty.scalar.bits());
        let bytes = rows.saturating_mul(SCALAR_BYTES + BYTES_A_BIT * bits);
        self.footprint.memory_bytes = self.footprint.memory_bytes.max(bytes);
        bytes
    }

    /// A variable from around a map is copied for each row of the map.
    pub(super) fn read(&mut self, var: Var) -> Size {
        let size = &self.sizes[var.index()];
        if size.depth >= self.depth() {
            return size.clone();
        }
        let copy = size.copied(self.lanes());
        self.note_rows(var, &copy);
        copy
    }

    pub(super) fn read_all(&mut self, variables: &[Var]) -> Vec<Size> {
        variables.iter().map(|&var| self.read(var)).collect()
    }
}
