//! What the examples release, and that their role programs compute what they say.

use crate::common::{self, examples};
use bulkhead_compiler::{Options, compile};
use bulkhead_engine::{Engine, rehearse};
use bulkhead_language::Source;
use bulkhead_primitives::Window;
use bulkhead_workload::Tidewater;
use std::sync::Arc;

/// Whoever changes an example has to read what it now releases, and accept that with
/// `INSTA_UPDATE=always`.
#[test]
fn release_reports() {
    for (name, text) in examples::all() {
        let report = common::accepted(&text, Options::default())
            .explain(Source {
                path: &name,
                text: &text,
            })
            .release_report();
        insta::with_settings!({snapshot_path => "releases", prepend_module_to_snapshot => false, omit_expression => true}, {
            insta::assert_snapshot!(name.replace('/', "-"), report);
        });
    }
}

#[test]
fn role_programs_equal_the_central_one() {
    examples::all()
        .iter()
        .for_each(|(name, text)| common::assert_split_equals_central(text, name));
}

#[test]
fn the_hash_follows_from_source_and_options() {
    for (name, text) in examples::all() {
        let hash = |naive| {
            compile(
                &text,
                Options {
                    naive,
                    ..Options::default()
                },
            )
            .expect(&name)
            .hash()
        };
        assert_eq!(hash(false), hash(false));
        assert_ne!(hash(false), hash(true));
    }
}

#[test]
fn the_page_fetches_nothing_and_escapes_the_source() {
    let text = format!(
        "// </pre><script>alert(1)</script>\n{}",
        include_str!("../../../examples/lane.bh")
    );
    let page = common::accepted(&text, Options::default())
        .explain(Source {
            path: "lane.bh",
            text: &text,
        })
        .html(&text);
    for forbidden in ["<script", "src=", "http", "url(", "@import"] {
        assert!(!page.contains(forbidden), "{forbidden}");
    }
    assert!(
        page.contains("<svg")
            && page.contains("<mark class=\"local\" title=")
            && page.contains("quotes.price: local")
    );
}

#[test]
fn the_estimate_of_cost_is_within_a_factor_of_two() {
    let rules = examples::all()
        .into_iter()
        .filter(|(name, _)| ["lane", "capacity", "market", "tender"].contains(&&**name));
    for (name, text) in rules {
        let engine = Engine::new(Arc::new(compile(&text, Options::default()).expect(&name)));
        let interface = engine.interface();
        let traffic = Tidewater {
            auctions: 100,
            ..Tidewater::default()
        };
        let workload = traffic.generate(interface).expect(&name);
        let batch = engine.batch_of(&workload, Window::first(0)).expect(&name);
        let estimate = engine
            .estimate(
                100,
                &batch
                    .inputs
                    .iter()
                    .map(|bids| bids.senders.len())
                    .collect::<Vec<_>>(),
            )
            .remove(0);
        let spent = &rehearse(&engine.in_one_batch(), &workload)
            .expect(&name)
            .joints[0];
        let sent_bytes =
            (3 * spent.ands + spent.opened_bits) * (interface.committee.size() as u64 - 1) / 8;
        let figures = [
            (estimate.and_gates, spent.ands),
            (estimate.exchanges, spent.exchanges),
            (estimate.sent_bytes, sent_bytes),
        ];
        println!("{name}: estimated and counted ANDs, exchanges and bytes: {figures:?}");
        assert!(
            figures
                .iter()
                .all(|&(guess, count)| guess <= 2 * count && count <= 2 * guess),
            "{name}: {figures:?}"
        );
    }
}
