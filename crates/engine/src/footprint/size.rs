//! The abstract values: bounds that stand in for what a variable holds.

/// Bounds on what a variable holds, in all the lanes of the body that computes it.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Size {
    /// How many maps are around that body.
    pub depth: usize,
    /// One for each level of nesting, outermost first.
    pub lists: Vec<Lists>,
    /// No scalar in it is larger.
    pub largest: u64,
    /// Nor is the sum of all its scalars larger than this.
    pub sum: u64,
    /// Each scalar in it is the sender of one of the auction's bids, and so no bid has chosen it.
    pub is_senders: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Lists {
    pub longest: u64,
    /// Of all the lists together. With groups this is far less than their number times the longest.
    pub rows: u64,
}

impl Size {
    /// Of which nothing is known but its lengths.
    pub fn opaque(lists: Vec<Lists>) -> Self {
        Self {
            depth: 0,
            lists,
            largest: u64::MAX,
            sum: u64::MAX,
            is_senders: false,
        }
    }

    pub fn outer(&self) -> Lists {
        self.lists.first().copied().unwrap_or_default()
    }

    /// Its rows, each in a lane of its own.
    pub fn rows(&self) -> Self {
        Self {
            lists: self.lists.iter().skip(1).copied().collect(),
            ..*self
        }
    }

    /// A copy of any one of its lanes in each of so many.
    pub fn copied(&self, lanes: u64) -> Self {
        let mut copy = Self {
            sum: u64::MAX,
            ..self.clone()
        };
        let mut rows = lanes;
        for lists in &mut copy.lists {
            rows = rows
                .saturating_mul(lists.longest)
                .min(lanes.saturating_mul(lists.rows));
            lists.rows = rows;
        }
        copy
    }

    pub fn lengths(&self) -> impl Iterator<Item = u64> {
        self.lists
            .iter()
            .flat_map(|lists| [lists.longest, lists.rows])
    }

    pub fn lengths_mut(&mut self) -> impl Iterator<Item = &mut u64> {
        self.lists
            .iter_mut()
            .flat_map(|lists| [&mut lists.longest, &mut lists.rows])
    }
}
