pub mod examples;

use bulkhead_compiler::{Options, Split};
use bulkhead_engine::{Engine, rehearse};
use bulkhead_language::{Diagnostic, Source};
use bulkhead_workload::{Arbitrary, can_be_checked, differences};
use std::sync::Arc;

pub fn accepted(source: &str, options: Options) -> Split {
    Split::of(source, options).unwrap_or_else(|errors| {
        panic!(
            "{}",
            Diagnostic::render_all(
                &errors,
                Source {
                    path: "test.bh",
                    text: source
                },
                false
            )
        )
    })
}

/// Runs the role programs on the real engine, with and without selection.
pub fn assert_split_equals_central(source: &str, title: &str) {
    for naive in [false, true] {
        let split = accepted(
            source,
            Options {
                naive,
                ..Options::default()
            },
        );
        let workload = Arbitrary {
            equivocate: 0.05,
            ..Arbitrary::default()
        }
        .generate(&split.central().interface);
        let got = rehearse(&Engine::new(Arc::new(split.project())), &workload)
            .expect(title)
            .lines;
        if can_be_checked(split.central()) {
            let differences =
                differences(split.central(), &workload, &got).expect("its lists are short");
            assert!(
                differences.is_empty(),
                "{title}, naive: {naive}: {differences:#?}"
            );
        }
    }
}
