//! Properties of random programs. `PROGRAMS=5000 cargo test --test all random_programs -- --nocapture`
//! tries more of them, and prints how often each construct and mechanism was reached.

pub mod central;
pub mod committee;
mod generator;
mod releases;
mod sway;

use crate::common::examples;
use bulkhead_compiler::{Mechanism, Options, Split};
use bulkhead_engine::Engine;
use bulkhead_language::{Source, ir::Op, scalar::Binary};
use bulkhead_workload::{Arbitrary, Workload, compare};
use central::Coalition;
use generator::Generator;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, sync::Arc};

const OPERATIONS: &str = "Constant Not Cast Equal Less Select List Range Length Index Flatten Map Reduce Scan Loop \
    Sort Group Annotate Endorse Declassify Random Parameter Auction Input Recall Keep Output Abort Gather Deal";

/// Pieces of source that show an enum, a string, a date, an amount or a poster in an accepted
/// program.
const REAL_DATA: [&str; 12] = [
    "posted by",
    "across posters",
    ": Money = ",
    "dollars per mile",
    "match ",
    " is Flatbed",
    "Load.Reefer(v",
    ".city",
    ".day",
    ": Load = ",
    ": string(12) = ",
    ": date = ",
];

const KEYED: &str = "with_ranks with_ranks_within with_totals_before totals_by_key counts_by_key \
    first_of_each_key min_of_each_key join_by_key";

#[derive(Default)]
struct Counts(BTreeMap<String, usize>);

impl Counts {
    fn add(&mut self, what: impl Into<String>, count: usize) {
        *self.0.entry(what.into()).or_default() += count;
    }

    fn require(&self, wanted: impl IntoIterator<Item = String>) {
        self.0
            .iter()
            .for_each(|(what, count)| println!("{count:>8}  {what}"));
        wanted
            .into_iter()
            .for_each(|what| assert!(self.0.get(&what) > Some(&0), "never reached: {what}"));
    }

    fn constructs(&mut self, split: &Split, source: &str) {
        split.central().visit(|statement| match &statement.op {
            Op::Binary(binary, ..) => self.add(format!("operation {binary:?}"), 1),
            op => self.add(
                format!(
                    "operation {}",
                    format!("{op:?}").split([' ', '(']).next().unwrap_or("")
                ),
                1,
            ),
        });
        for function in KEYED.split(' ') {
            let calls = source.matches(&format!(".{function}(")).count();
            self.add(format!("calls of {function}"), calls);
        }
        let explanation = split.explain(Source {
            path: "drawn.bh",
            text: source,
        });
        explanation
            .mechanisms
            .iter()
            .for_each(|mechanism| self.add(format!("programs using {mechanism}"), 1));
        let compiled = split.project();
        self.add(
            "senders that compute",
            compiled
                .senders
                .iter()
                .filter(|it| !it.statements.is_empty())
                .count(),
        );
        self.add(
            "recipients that compute",
            compiled
                .recipients
                .iter()
                .filter(|it| !it.statements.is_empty())
                .count(),
        );
        self.add("later stages", compiled.program.stages.len() - 1);
    }
}

/// Every fifth is compiled naively. After them come half as many with enums, strings, dates and
/// amounts, and then a fifth as many with groups.
fn programs(
    first_seed: u64,
    counts: &mut Counts,
    mut check: impl FnMut(&mut Counts, &str, &Split, u64),
) {
    let programs =
        std::env::var("PROGRAMS").map_or(150, |count| count.parse().expect("PROGRAMS is a number"));
    let first_with_groups = first_seed + programs + programs / 2;
    for seed in first_seed..first_with_groups + programs / 5 {
        let mut generator = Generator::new(seed);
        if seed >= first_with_groups {
            generator = Generator::with_groups(seed);
        } else if seed >= first_seed + programs {
            generator = generator.with_real_data();
        }
        let source = generator.program();
        for construct in REAL_DATA {
            counts.add(construct, source.matches(construct).count());
        }
        generator
            .refusals
            .iter()
            .for_each(|(code, &count)| counts.add(format!("statements refused as {code}"), count));
        let options = Options {
            naive: seed % 5 == 0,
            ..Options::default()
        };
        let split =
            Split::of(&source, options).unwrap_or_else(|errors| panic!("{source}\n{errors:?}"));
        counts.add("programs", 1);
        check(counts, &source, &split, seed);
    }
}

#[test]
fn role_programs_equal_the_central_one_in_any_order_of_messages() {
    let mut counts = Counts::default();
    programs(0, &mut counts, |counts, source, split, seed| {
        counts.constructs(split, source);
        let plan = Arbitrary {
            seed,
            auctions: 3,
            members: 3,
            slots: 2,
            equivocate: 0.03,
            ..Arbitrary::default()
        };
        let workload = plan.generate(&split.central().interface);
        let expected = central::run(
            split.central(),
            &workload,
            &Coalition {
                bidders: Vec::new(),
                operators: 0,
            },
        )
        .lines;
        counts.add(
            "aborts",
            expected
                .iter()
                .filter(|line| line.guilty().is_some())
                .count(),
        );
        let engine = Engine::new(Arc::new(split.project()));
        for got in committee::results(&engine, &workload, &mut StdRng::seed_from_u64(seed)) {
            let differences = compare(&expected, &got);
            assert!(
                differences.is_empty(),
                "seed {seed}:\n{source}\n{}",
                differences[0]
            );
        }
        if engine.has_groups() {
            let size = workload.rows.len().max(plan.auctions as usize);
            let bound = engine.footprint(size as u64).rows;
            assert!(engine.most_rows_built() <= bound, "seed {seed}:\n{source}");
        }
    });
    let operations = OPERATIONS
        .split_whitespace()
        .map(String::from)
        .chain(Binary::ALL.map(|it| format!("{it:?}")));
    let mechanisms = Mechanism::ALL.map(|mechanism| format!("programs using {mechanism}"));
    let others = [
        "senders that compute",
        "recipients that compute",
        "later stages",
        "aborts",
    ]
    .map(String::from);
    counts.require(
        KEYED
            .split(' ')
            .map(|function| format!("calls of {function}")),
    );
    counts.require(
        operations
            .map(|name| format!("operation {name}"))
            .chain(mechanisms)
            .chain(REAL_DATA.map(String::from))
            .chain(others),
    );
}

#[test]
fn a_coalition_sees_nothing_but_what_is_released_to_it() {
    const SAME: &str = "secrets changed with the same releases, and so the same view";
    const SEEN: &str = "secrets changed with other releases, and another view";
    let mut counts = Counts::default();
    programs(1 << 32, &mut counts, |counts, source, split, seed| {
        let (program, mut rng) = (split.central(), StdRng::seed_from_u64(seed));
        let engine = Engine::new(Arc::new(split.project()));
        for trial in 0..4 {
            let plan = Arbitrary {
                seed: seed + trial,
                auctions: 2,
                members: 3,
                slots: 2,
                ..Arbitrary::default()
            };
            let workload = plan.generate(&program.interface);
            let bidders = workload
                .parties()
                .filter(|_| rng.random_bool(0.4))
                .collect();
            let coalition = Coalition {
                bidders,
                operators: program.interface.committee.faults(),
            };
            let released = central::run(program, &workload, &coalition).released;
            let view = committee::view(&engine, &workload, &coalition.bidders, &mut rng);
            let (same, other) = vary(&workload, &mut rng, |it| {
                central::run(program, it, &coalition).released == released
            });
            // A change to a bid that was replaced or withdrawn would prove nothing.
            let everyone = Coalition {
                bidders: workload.parties().collect(),
                operators: 0,
            };
            let all_known = |workload| central::run(program, workload, &everyone).released;
            if let Some(same) = same
                .as_ref()
                .filter(|same| all_known(same) != all_known(&workload))
            {
                let alike = committee::view(&engine, same, &coalition.bidders, &mut rng) == view;
                assert!(
                    alike,
                    "seed {seed}, trial {trial} leaks to {:?}:\n{source}",
                    coalition.bidders
                );
                counts.add(SAME, 1);
            }
            let differs = other.is_some_and(|other| {
                committee::view(&engine, &other, &coalition.bidders, &mut rng) != view
            });
            counts.add(SEEN, differs.into());
        }
    });
    counts.require([SAME, SEEN, "statements refused as leak"].map(String::from));
}

/// Changes one field of each bid after another, and keeps every change after which `releases_alike`
/// holds. Returns the outcome if any was kept, and a workload for which it did not hold if there
/// was one.
fn vary(
    workload: &Workload,
    rng: &mut StdRng,
    releases_alike: impl Fn(&Workload) -> bool,
) -> (Option<Workload>, Option<Workload>) {
    let (mut same, mut other) = (None, None);
    for (place, row) in workload
        .rows
        .iter()
        .enumerate()
        .filter(|(_, row)| row.words.is_some())
    {
        let columns = workload.interface.inputs[row.input].shape.columns();
        let column = rng.random_range(..columns.len());
        let mut changed = same.as_ref().unwrap_or(workload).clone();
        if let Some(words) = &mut changed.rows[place].words {
            words[column] ^= rng.random_range(1..=columns[column].scalar.mask());
        }
        let outcome = if releases_alike(&changed) {
            &mut same
        } else {
            &mut other
        };
        *outcome = Some(changed);
    }
    (same, other)
}

#[test]
fn a_program_with_one_wrong_unit_is_refused() {
    let mut counts = Counts::default();
    programs(0, &mut counts, |counts, source, _, seed| {
        let Some((rule, _)) = source.split_once("#file") else {
            return;
        };
        let places: Vec<_> = rule.match_indices(" dollars").map(|it| it.0).collect();
        let Some(&place) = places.get(seed as usize % places.len().max(1)) else {
            return;
        };
        let (before, after) = source.split_at(place);
        let twin = format!("{before}{}", after.replacen("dollars", "miles", 1));
        let errors = Split::of(&twin, Options::default()).expect_err(&twin);
        assert_eq!(errors[0].code, "type", "{twin}");
        counts.add("twins refused", 1);
    });
    counts.require(["twins refused".into()]);
}
