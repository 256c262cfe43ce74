//! Programs that were written to leak, or to be cheated, by someone who had read the compiler.
//!
//! - `refused.attacks` must not compile. Each title starts with the code of its error.
//! - `foiled.attacks` compile, and must show a coalition nothing but its outputs. That is stricter
//!   than the test of random programs, which takes whatever a `declassify` yields as released.
//! - [`cheats`] and [`sizes`] play bidders who do not follow their programs, or who flood an
//!   auction.

mod cheats;
mod sizes;

use crate::random_programs::{central, committee};
use bulkhead_compiler::{Options, Split};
use bulkhead_engine::Engine;
use bulkhead_language::{Diagnostic, Source};
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, ResultRow, Row, Workload, compare};
use central::Coalition;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value as Json, json};
use std::sync::Arc;

fn program(body: &str) -> String {
    format!(
        "committee 7 tolerating 2; family Carrier; family Shipper; party Alice; party Bob;
program case(shipper: Shipper, rival: Shipper, miles: u16) {{
  input reserve: u32? from shipper {{read: shipper, trust: shipper}};
  input offers: [{{price: u32, transit: u8}}] from Carrier {{read: sender, trust: sender}};
  let (reserve, offers) = endorse (reserve, offers) to {{trust: all}};
{body}}}"
    )
}

fn rendered(errors: &[Diagnostic], text: &str) -> String {
    Diagnostic::render_all(
        errors,
        Source {
            path: "case.bh",
            text,
        },
        false,
    )
}

fn accepted(body: &str, naive: bool) -> (Split, Engine) {
    let text = program(body);
    let split = Split::of(
        &text,
        Options {
            naive,
            ..Options::default()
        },
    )
    .unwrap_or_else(|errors| panic!("{}", rendered(&errors, &text)));
    let engine = Engine::new(Arc::new(split.project()));
    (split, engine)
}

/// Titles and bodies.
fn cases(file: &str) -> impl Iterator<Item = (&str, &str)> {
    file.split("=== ").filter_map(|case| case.split_once('\n'))
}

#[test]
fn these_are_refused() {
    let wrong = |(title, body): (&str, &str)| match Split::of(&program(body), Options::default()) {
        Ok(_) => Some(format!("{title}: accepted")),
        Err(errors)
            if errors
                .iter()
                .any(|error| title.starts_with(&format!("{}:", error.code))) =>
        {
            None
        }
        Err(errors) => Some(format!("{title}:\n{}", rendered(&errors, &program(body)))),
    };
    let wrong: Vec<_> = cases(include_str!("refused.attacks"))
        .filter_map(wrong)
        .collect();
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn these_show_nothing_but_their_outputs() {
    for ((title, body), naive) in
        cases(include_str!("foiled.attacks")).flat_map(|it| [(it, false), (it, true)])
    {
        let (split, engine) = accepted(body, naive);
        let changes: usize = (0..12)
            .map(|seed| hidden_changes(title, &split, &engine, seed))
            .sum();
        assert!(
            changes > 0,
            "{title}: no secret could be changed, so nothing was tested"
        );
    }
}

/// Changes others' bids, one after another, wherever that leaves a coalition's outputs alone. Its
/// view must stay too.
fn hidden_changes(title: &str, split: &Split, engine: &Engine, seed: u64) -> usize {
    let plan = Arbitrary {
        seed,
        auctions: 2,
        members: 3,
        ..Arbitrary::default()
    };
    let (mut workload, mut rng) = (
        plan.generate(&split.central().interface),
        StdRng::seed_from_u64(seed),
    );
    let is_single = |party: &Party| !workload.interface.roles[usize::from(party.role)].family;
    let bidders: Vec<_> = workload
        .parties()
        .filter(|party| is_single(party) || party.number == 0)
        .collect();
    let coalition = Coalition {
        bidders,
        operators: 2,
    };

    let expected = central::run(split.central(), &workload, &coalition).lines;
    assert_eq!(
        compare(
            &expected,
            &committee::results(engine, &workload, &mut rng)[0]
        ),
        [],
        "{title}"
    );
    let view = committee::view(engine, &workload, &coalition.bidders, &mut rng);
    let (outputs, mut changes) = (outputs_to(&coalition, split, &workload), 0);
    let is_secret = |row: &Row| row.words.is_some() && !coalition.bidders.contains(&row.party);
    let secrets: Vec<_> = (0..workload.rows.len())
        .filter(|&place| is_secret(&workload.rows[place]))
        .collect();
    for (&place, &next) in secrets.iter().zip(secrets.iter().cycle().skip(1)) {
        let is_swap = rng.random();
        let changed = if is_swap {
            swapped(&workload, place, next)
        } else {
            altered(&workload, place, &mut rng)
        };
        if outputs_to(&coalition, split, &changed) == outputs {
            // Swaps do not count: alone, they would hide the leak of a sum.
            (workload, changes) = (changed, changes + usize::from(!is_swap));
        }
    }
    assert!(
        committee::view(engine, &workload, &coalition.bidders, &mut rng) == view,
        "{title}: seed {seed} leaks"
    );
    changes
}

/// With other bits in one field of one bid.
fn altered(workload: &Workload, place: usize, rng: &mut StdRng) -> Workload {
    let mut changed = workload.clone();
    let columns = workload.interface.inputs[workload.rows[place].input]
        .shape
        .columns();
    let column = rng.random_range(..columns.len());
    if let Some(words) = &mut changed.rows[place].words {
        words[column] ^= rng.random_range(1..=columns[column].scalar.mask());
    }
    changed
}

/// With two bids for one input in each other's places. That moves a filter's gaps, and keeps their
/// number.
fn swapped(workload: &Workload, one: usize, other: usize) -> Workload {
    let (mut changed, rows) = (workload.clone(), &workload.rows);
    if rows[one].input == rows[other].input {
        changed.rows[one].words.clone_from(&rows[other].words);
        changed.rows[other].words.clone_from(&rows[one].words);
    }
    changed
}

fn outputs_to(coalition: &Coalition, split: &Split, workload: &Workload) -> Vec<Json> {
    let names: Vec<_> = coalition
        .bidders
        .iter()
        .map(|&party| workload.interface.party_name(party))
        .collect();
    let lines = central::run(split.central(), workload, coalition).lines;
    let own = |line: &ResultRow| {
        let private: Vec<_> = names.iter().map(|name| line.private()?.get(name)).collect();
        json!([line.guilty(), line.public(), private])
    };
    lines.iter().map(own).collect()
}

#[test]
fn the_report_does_not_take_a_carrier_for_the_shipper_whose_name_it_has() {
    let body = "let shipper = offers.first().or_zero().sender;
        output reserve to shipper = declassify reserve to {read: shipper};";
    let report = accepted(body, false)
        .0
        .explain(Source {
            path: "case.bh",
            text: &program(body),
        })
        .release_report();
    assert!(
        report.contains("sent to `shipper` (worked out on line 6; can be any Carrier)"),
        "{report}"
    );
}
