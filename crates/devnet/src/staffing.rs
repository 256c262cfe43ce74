//! How many processes a run needs, so that every party stays connected within the limit on open
//! files. No I/O.
//!
//! The limit binds three kinds of process. A *player* holds its parties' links and journals. A
//! worker holds a link from each party that has chosen it as its gateway. The run itself holds
//! pipes to all the others.

use crate::play::clients_max;
use anyhow::{Result, bail};

/// A worker's links to the other operators and to its control node, with room to spare.
const WORKER_OWN_LINKS: usize = 40;
/// The run's own client and administrator, its runtime and its outputs.
const RUN_OWN_FILES: usize = 64;

pub struct Demand {
    pub parties: usize,
    pub operators: usize,
    pub workers: Workers,
}

/// How many workers each operator has.
#[derive(Clone, Copy)]
pub enum Workers {
    AsNeeded,
    Exactly(u16),
    /// The cluster is not the run's own.
    Elsewhere,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Staff {
    /// None, if the run can play every party itself.
    pub players: usize,
    /// For each operator of the run's own cluster.
    pub workers: u16,
}

impl Demand {
    /// The fewest processes that will do, if each may have so many open files. The error says what
    /// would help.
    pub fn staff(&self, files_max: usize) -> Result<Staff> {
        if let Some(staff) = self.fit(files_max) {
            return Ok(staff);
        }
        let parties = self.parties;
        let files_min = (files_max..).find(|files| self.fit(*files).is_some());
        let mut remedy = format!("a hard limit of {}", files_min.unwrap_or(usize::MAX));
        let freely = Self {
            workers: Workers::AsNeeded,
            ..*self
        };
        if let Some(Staff { workers, .. }) = freely.fit(files_max) {
            remedy += &format!(", or {workers} workers");
        }
        bail!(
            "{parties} parties cannot all stay connected with {files_max} open files for each \
             process; that takes {remedy}"
        )
    }

    fn fit(&self, files_max: usize) -> Option<Staff> {
        let each = clients_max(files_max, self.operators);
        let least_workers = match self.workers {
            Workers::Exactly(workers) => workers,
            Workers::AsNeeded | Workers::Elsewhere => 1,
        };
        if self.parties <= each {
            return Some(Staff {
                players: 0,
                workers: least_workers,
            });
        }
        if each == 0 {
            return None;
        }
        // The first party stays with the run.
        let players = (self.parties - 1).div_ceil(each);
        let holds_links = |workers: &u16| self.links_of_a_worker(*workers) <= files_max / 4 * 3;
        let workers = match self.workers {
            Workers::AsNeeded => (1..=1024).find(holds_links)?,
            Workers::Exactly(workers) => Some(workers).filter(holds_links)?,
            Workers::Elsewhere => 0,
        };
        // Each process takes two pipes, and a node also the lock on its port.
        let nodes = self.operators * (1 + usize::from(workers));
        if RUN_OWN_FILES + 2 * players + 3 * nodes > files_max {
            return None;
        }
        Some(Staff {
            players,
            workers: workers.max(least_workers),
        })
    }

    /// Parties fall to workers at random, so this allows four standard deviations above the mean.
    fn links_of_a_worker(&self, workers: u16) -> usize {
        let workers = usize::from(workers);
        let mean = self.parties.div_ceil(workers);
        let parties = self.parties.min(mean + 4 * mean.isqrt());
        let siblings = 2 * (workers - 1);
        parties + siblings + WORKER_OWN_LINKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn staff(parties: usize, workers: Workers, files_max: usize) -> Result<(usize, u16), String> {
        let demand = Demand {
            parties,
            operators: 7,
            workers,
        };
        match demand.staff(files_max) {
            Ok(staff) => Ok((staff.players, staff.workers)),
            Err(shortage) => Err(shortage.to_string()),
        }
    }

    #[test]
    fn a_lower_limit_takes_more_players_and_more_workers() {
        assert_eq!(staff(640, Workers::AsNeeded, 20_000), Ok((0, 1)));
        assert_eq!(staff(13_000, Workers::AsNeeded, 20_000), Ok((8, 1)));
        assert_eq!(staff(13_000, Workers::AsNeeded, 4_096), Ok((37, 5)));
        assert_eq!(staff(13_000, Workers::AsNeeded, 1_024), Ok((147, 23)));
        assert_eq!(staff(13_000, Workers::Elsewhere, 1_024), Ok((147, 1)));
    }

    #[test]
    fn a_shortage_says_what_would_help() {
        let too_few_workers = staff(13_000, Workers::Exactly(1), 4_096).unwrap_err();
        assert!(
            too_few_workers.ends_with("a hard limit of 17388, or 5 workers"),
            "{too_few_workers}"
        );
        let too_few_files = staff(13_000, Workers::AsNeeded, 512).unwrap_err();
        assert!(
            too_few_files.ends_with("a hard limit of 932"),
            "{too_few_files}"
        );
    }
}
