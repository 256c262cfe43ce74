//! The public shape of a list in every lane.

use bulkhead_circuit::Route;
use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

/// Cuts rows into one run for each lane.
pub struct Segments {
    /// Where each run starts, and then where the last ends.
    offsets: Vec<u32>,
    owners: OnceLock<Route>,
    pairing: OnceLock<Pairing>,
}

/// One level of a tournament in every segment: neighbours meet, and an odd row out gets a bye.
#[derive(Clone)]
pub struct Pairing {
    /// The shape of the next level.
    pub next: Arc<Segments>,
    /// From this level to the next: the earlier row of each pair, and the byes.
    pub heads: Route,
    /// From the next level to the pairs.
    pub paired: Route,
    /// From this level to the pairs: the later row of each.
    pub tails: Route,
}

/// Appends the sizes of so many groups that have `rows` between them. The larger come last.
fn split_evenly(rows: u32, groups: u32, sizes: &mut Vec<u32>) {
    let Some(size) = rows.checked_div(groups) else {
        return;
    };
    let smaller = groups - rows % groups;
    sizes.extend((0..groups).map(|group| size + u32::from(group >= smaller)));
}

impl Segments {
    pub fn new(lengths: impl IntoIterator<Item = u32>) -> Self {
        let lengths = lengths.into_iter();
        let mut offsets = Vec::with_capacity(1 + lengths.size_hint().0);
        let mut end = 0;
        offsets.push(end);
        for length in lengths {
            end += length;
            offsets.push(end);
        }
        Self::from_offsets(offsets)
    }

    pub fn from_offsets(offsets: Vec<u32>) -> Self {
        Self {
            offsets,
            owners: OnceLock::new(),
            pairing: OnceLock::new(),
        }
    }

    pub fn lanes(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn rows(&self) -> usize {
        self.offsets[self.lanes()] as usize
    }

    pub fn offsets(&self) -> &[u32] {
        &self.offsets
    }

    pub fn run(&self, lane: usize) -> Range<u32> {
        self.offsets[lane]..self.offsets[lane + 1]
    }

    pub fn runs(&self) -> impl ExactSizeIterator<Item = Range<u32>> + Clone {
        self.offsets.array_windows().map(|&[start, end]| start..end)
    }

    pub fn lengths(&self) -> impl ExactSizeIterator<Item = u32> + Clone {
        self.runs().map(|run| run.end - run.start)
    }

    pub fn longest(&self) -> u32 {
        self.lengths().max().unwrap_or(0)
    }

    /// Each length that a run has, rising, and how many runs have it.
    pub fn tally(&self) -> impl Iterator<Item = (u32, usize)> + use<> {
        let mut counts = vec![0; self.longest() as usize + 1];
        for length in self.lengths() {
            counts[length as usize] += 1;
        }
        (0..).zip(counts).filter(|&(_, count)| count > 0)
    }

    /// Of a binary tree over the longest run.
    pub fn levels(&self) -> u32 {
        self.longest().next_power_of_two().ilog2()
    }

    /// Cuts each run into the fewest groups of at most `most(length)` rows, as evenly as can be.
    /// Returns each lane's groups, and each group's rows.
    pub fn cut(&self, most: impl Fn(u32) -> u32) -> (Segments, Segments) {
        let mut groups_of_lanes = Vec::with_capacity(self.lanes());
        let mut sizes = Vec::new();
        for length in self.lengths() {
            // Most runs of a sender's own rows are such.
            if length == 1 {
                groups_of_lanes.push(1);
                sizes.push(1);
                continue;
            }
            let groups = length.div_ceil(most(length));
            groups_of_lanes.push(groups);
            split_evenly(length, groups, &mut sizes);
        }
        (Self::new(groups_of_lanes), Self::new(sizes))
    }

    /// As [`Self::cut`], but each row that a rising route takes is a group of its own.
    pub fn cut_around(&self, apart: &Route, most: u32) -> (Segments, Segments) {
        let mut apart = apart.indices().iter().copied().peekable();
        let mut groups_of_lanes = Vec::with_capacity(self.lanes());
        let mut sizes = Vec::new();
        for mut run in self.runs() {
            let earlier_groups = sizes.len();
            while !run.is_empty() {
                let single = apart.next_if(|&row| row < run.end);
                let length = single.unwrap_or(run.end) - run.start;
                split_evenly(length, length.div_ceil(most), &mut sizes);
                sizes.extend(single.map(|_| 1));
                run.start += length + 1;
            }
            groups_of_lanes.push((sizes.len() - earlier_groups) as u32);
        }
        (Self::new(groups_of_lanes), Self::new(sizes))
    }

    /// As [`Self::cut`], but only a run's last group has fewer than `size` rows.
    pub fn cut_from_the_front(&self, size: u32) -> (Segments, Segments) {
        let groups = Self::new(self.lengths().map(|length| length.div_ceil(size)));
        let starts = self.runs().flat_map(|run| run.step_by(size as usize));
        let offsets = starts.chain([self.rows() as u32]).collect();
        (groups, Self::from_offsets(offsets))
    }

    /// From the lanes to the rows: each row's lane.
    pub fn owners(&self) -> &Route {
        self.owners.get_or_init(|| {
            let mut owners = Vec::with_capacity(self.rows());
            for (lane, run) in (0..).zip(self.runs()) {
                owners.resize(run.end as usize, lane);
            }
            Route::new(self.lanes(), owners)
        })
    }

    /// From the lanes to those that have a row.
    pub fn occupied(&self) -> Route {
        Route::keeping(self.lengths().map(|length| length > 0))
    }

    /// The runs of the lanes that a route takes, and the route of their rows.
    pub fn take(&self, route: &Route) -> (Segments, Route) {
        let runs = route.indices().iter().map(|&lane| self.run(lane as usize));
        let taken = Self::new(runs.clone().map(|run| run.end - run.start));
        let mut rows = Vec::with_capacity(taken.rows());
        for run in runs {
            rows.extend(run);
        }
        (taken, Route::new(self.rows(), rows))
    }

    /// The rows of each segment whose places in it pass a test, which also gets the segment's
    /// length.
    pub fn rows_where(&self, test: impl Fn(u32, u32) -> bool) -> Route {
        let mut rows = vec![0; self.rows()];
        let mut kept = 0;
        for run in self.runs() {
            for place in 0..run.end - run.start {
                // Every row is written, and overwritten unless it passes. That spares a branch.
                rows[kept] = run.start + place;
                kept += usize::from(test(place, run.end - run.start));
            }
        }
        rows.truncate(kept);
        Route::new(self.rows(), rows)
    }

    /// Worked out once, since a program often reduces many lists of one shape.
    pub fn pair_up(&self) -> Pairing {
        self.pairing.get_or_init(|| self.find_pairs()).clone()
    }

    fn find_pairs(&self) -> Pairing {
        let next = Self::new(self.lengths().map(|length| length.div_ceil(2)));
        let pairs = self.rows() - next.rows();
        let mut heads = Vec::with_capacity(next.rows());
        let mut paired = Vec::with_capacity(pairs);
        for (run, next) in self.runs().zip(next.runs()) {
            heads.extend((0..next.end - next.start).map(|place| run.start + 2 * place));
            paired.extend(next.start..next.start + (run.end - run.start) / 2);
        }
        let tails = paired
            .iter()
            .map(|&pair| heads[pair as usize] + 1)
            .collect();
        let [heads, tails] = [heads, tails].map(|rows| Route::new(self.rows(), rows));
        Pairing {
            heads,
            paired: Route::new(next.rows(), paired),
            tails,
            next: Arc::new(next),
        }
    }
}
