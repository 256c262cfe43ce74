//! How long each example takes to compile, from source to role programs:
//! `cargo bench -p bulkhead-compiler`.
//!
//! The compiler is never told how many bidders there are, so there is no size to vary.

#[path = "../tests/common/examples.rs"]
mod examples;

use bulkhead_compiler::{Options, compile};
use std::{hint::black_box, process::ExitCode, time::Instant};

const RUNS: usize = 21;
const BUDGET_MS: f64 = 100.0;

fn main() -> ExitCode {
    println!(
        "{:<34} {:>9} {:>10} {:>10}",
        "example", "variables", "median ms", "worst ms"
    );
    let mut slowest: f64 = 0.0;
    for (name, source) in examples::all() {
        let mut variables = 0;
        let mut times_ms = [(); RUNS].map(|()| {
            let start = Instant::now();
            let compiled =
                compile(black_box(&source), Options::default()).expect("examples are accepted");
            variables = compiled.program.variables.len();
            start.elapsed().as_secs_f64() * 1e3
        });
        times_ms.sort_by(f64::total_cmp);
        println!(
            "{name:<34} {variables:>9} {:>10.2} {:>10.2}",
            times_ms[RUNS / 2],
            times_ms[RUNS - 1]
        );
        slowest = slowest.max(times_ms[RUNS / 2]);
    }
    if slowest < BUDGET_MS {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
