//! The engine against the central interpreter, on random programs.

use crate::{examples::as_deployed, generator::Generator, scattered::Scattered};
use bulkhead_engine::{CostModel, Engine, rehearse_with};
use bulkhead_workload::{Arbitrary, compare, evaluate};
use std::{collections::BTreeMap, sync::Arc};

const PROGRAMS: u64 = 400;

#[test]
fn random_programs_give_the_central_results() {
    let (mut reached, mut results, mut aborts) = (BTreeMap::new(), 0, 0);
    for seed in 0..PROGRAMS {
        let compiled = Arc::new(Generator::program(seed));
        let (auctions, members) = [(1, 3), (5, 2), (70, 2), (9, 7)][seed as usize % 4];
        let plan = Arbitrary {
            auctions,
            members,
            equivocate: 0.02,
            seed,
            ..Arbitrary::default()
        };
        let workload = plan.generate(compiled.interface());
        let expected = evaluate(&compiled.program, &workload, 0).unwrap();
        let run = |engine: &Engine| {
            let rehearsal = rehearse_with(engine, &workload, Scattered::new, Scattered::unmask);
            let lines = rehearsal.unwrap().lines;
            if let Some(difference) = compare(&expected, &lines).first() {
                panic!("seed {seed}, {:?}:\n{difference}", engine.shape());
            }
            lines
        };
        let engine = Engine::new(compiled.clone());
        let deployed = as_deployed(&engine);
        let lines = run(&deployed[seed as usize % deployed.len()]);
        // No network has these prices, but they give a small batch forms that real prices keep for
        // batches of other sizes.
        let shapes = [
            CostModel::SMALL,
            CostModel::SHALLOW,
            CostModel::narrow(30),
            CostModel::WIDEST,
            CostModel::wide(5_000, 4),
        ];
        run(&engine.with_shape(shapes[seed as usize % shapes.len()]));

        compiled.program.visit(|statement| {
            let name: String = format!("{:?}", statement.op)
                .chars()
                .take_while(char::is_ascii_alphabetic)
                .collect();
            let shared = statement
                .op
                .operands()
                .iter()
                .any(|&var| !compiled.mechanism(var).is_plaintext());
            *reached.entry((name, shared)).or_insert(0) += 1;
        });
        aborts += lines.iter().filter(|line| line.guilty().is_some()).count();
        results += lines.iter().filter(|line| line.guilty().is_none()).count();
    }
    println!("{results} results and {aborts} aborts, from (operation, on shares): {reached:?}");
    assert!(results > aborts && aborts > 100);
    for name in "Binary Cast Declassify Equal Flatten Group Index Length Less List Loop Map Not Reach Reduce Scan Select Sort".split(' ') {
        for shared in [false, true] {
            assert!(reached.get(&(name.into(), shared)) > Some(&10), "{name}, on shares: {shared}");
        }
    }
}
