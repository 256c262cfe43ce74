//! What the examples release, and that their role programs compute what they say.

mod common;
#[path = "common/examples.rs"]
mod examples;

use bulkhead_compiler::{Options, compile};
use bulkhead_language::Source;

/// Whoever changes an example has to read what it now releases, and accept that with `INSTA_UPDATE=always`.
#[test]
fn release_reports() {
    for (name, text) in examples::all() {
        let report = common::accepted(&text, Options::default())
            .explain(Source { path: &name, text: &text })
            .release_report();
        insta::with_settings!({snapshot_path => "releases", prepend_module_to_snapshot => false, omit_expression => true}, {
            insta::assert_snapshot!(name.replace('/', "-"), report);
        });
    }
}

#[test]
fn role_programs_equal_the_central_one() {
    examples::all().iter().for_each(|(name, text)| common::assert_split_equals_central(text, name));
}

#[test]
fn the_hash_follows_from_source_and_options() {
    for (name, text) in examples::all() {
        let hash = |naive| compile(&text, Options { naive, ..Options::default() }).expect(&name).hash();
        assert_eq!(hash(false), hash(false));
        assert_ne!(hash(false), hash(true));
    }
}

#[test]
fn the_page_fetches_nothing_and_escapes_the_source() {
    let text = format!("// </pre><script>alert(1)</script>\n{}", include_str!("../../../examples/lane.bh"));
    let page = common::accepted(&text, Options::default())
        .explain(Source { path: "lane.bh", text: &text })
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
