//! A limit on the checker's work, so that no program can make it hang.
//!
//! Lowering limits the number of variables. What can still blow up is counted here: long labels,
//! which cost about the square of their product to join, and wide sorts, in which every key flows
//! into every column.

use super::Label;
use bulkhead_language::{
    Diagnostic, Span,
    ir::{Op, Principal, Program},
};

/// In comparisons of one member of a coalition with another, or so.
const EFFORT_MAX: u64 = 1 << 31;
const SORT_FLOWS_MAX: usize = 1 << 20;

#[derive(Debug, Clone, Default)]
pub struct Effort(u64);

impl Effort {
    pub fn is_exhausted(&self) -> bool {
        self.0 > EFFORT_MAX
    }

    pub fn compare(&mut self, one: &Label, other: &Label) {
        self.spend(length(one) * length(other), 1);
    }

    pub fn join(&mut self, one: &Label, other: &Label) {
        self.spend(length(one) * length(other), 2);
    }

    pub fn read(&mut self, who: &Principal) {
        self.spend(2 + leaves(who), 4);
    }

    fn spend(&mut self, size: usize, power: u32) {
        self.0 = self.0.saturating_add((size as u64).saturating_pow(power));
    }
}

fn length(label: &Label) -> usize {
    let coalitions = label
        .readers
        .coalitions()
        .iter()
        .chain(label.corrupters.coalitions());
    coalitions
        .map(|coalition| 1 + coalition.members.len())
        .sum()
}

fn leaves(who: &Principal) -> usize {
    match who {
        Principal::Either(parts) | Principal::Together(parts) => parts.iter().map(leaves).sum(),
        _ => 1,
    }
}

pub fn exhausted() -> Diagnostic {
    Diagnostic::new(
        "too-large",
        Span::default(),
        "the labels of this program are too long to check",
    )
    .help("name a role in place of many single parties")
}

pub fn check_sorts(program: &Program) -> Result<(), Vec<Diagnostic>> {
    let mut flows = 0;
    let mut last = None;
    program.visit(|statement| {
        if let Op::Sort { keys, lists } | Op::Group { keys, lists } = &statement.op {
            flows += keys.len() * lists.len();
            if last.is_none() && flows > SORT_FLOWS_MAX {
                last = Some(statement.site);
            }
        }
    });
    last.map_or(Ok(()), |site| {
        let error = Diagnostic::new(
            "too-large",
            program.authored(site),
            "this sorts too many fields by too many keys",
        );
        Err(vec![error.help("sort by a shorter key")])
    })
}
